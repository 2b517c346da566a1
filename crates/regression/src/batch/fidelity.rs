//! How exactly a full round must treat a rare variant's non-carriers.
//!
//! A worker can take their sums from a series about the null fit, and visit the carriers only. A
//! climb leans on that freely until it has converged, and then takes its last steps exactly.

use super::calls::Column;
use crate::SiteModel;

/// Above this mean dosage of the minor allele, workers visit everyone anyway.
const RARE: f64 = 0.05;
pub(super) const ROUGH_REACH: f64 = 0.25;
/// The error in BETA or SE that the series may leave in an exact round.
const EXACT_ERROR: f64 = 2e-8;

#[derive(Clone, Copy)]
pub(super) struct Fidelity {
    pub stage: Stage,
    /// The null fit's Σ w leverage².
    kurtosis: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// Good for finding the way. Nothing is published from it.
    Rough,
    /// For a fit whose SE is about this, or 1 if that is more.
    Exact { se: f64 },
    /// No series.
    Plain,
}

impl Fidelity {
    /// A rough climb that has taken so many rounds may be caught between the series and the sums.
    pub const MOST_ROUGH_ROUNDS: u32 = 80;

    /// If the variant is rare, its column is moved to zero for non-carriers, and `start` with it.
    /// Their sums then stay out of the genotype's information, where they would only cancel.
    pub fn at_first(model: &SiteModel, column: &mut Column, start: &mut [f64]) -> Self {
        let (null, minor) = (&model.null, column.minor_mean());
        if !(null.leans_on_homozygotes()
            && minor < RARE
            && column.genotype.projection_coefficients.is_empty())
        {
            return Self { stage: Stage::Plain, kurtosis: 0.0 };
        }
        let shift = (column.genotype.mean.round() - column.genotype.mean) / model.shape().constant;
        column.genotype.projection_coefficients = vec![0.0; start.len() - 1];
        column.genotype.projection_coefficients[0] = shift;
        column.length += minor * f64::from(null.people()).sqrt();
        start[0] += shift * start[start.len() - 1];
        Self { stage: Stage::Rough, kurtosis: null.leverage.kurtosis }
    }

    pub fn is_rough(self) -> bool {
        self.stage == Stage::Rough
    }

    /// For a climb that starts again.
    pub fn afresh(self) -> Self {
        if self.stage == Stage::Plain { self } else { Self { stage: Stage::Rough, ..self } }
    }

    /// For the last steps of a fit whose SE is about `se`.
    pub fn exact(self, se: f64) -> Self {
        Self { stage: Stage::Exact { se: se.max(1.0) }, ..self }
    }

    pub fn is_exact(self) -> bool {
        matches!(self.stage, Stage::Exact { .. })
    }

    /// Whether what the series leaves out is as good as constant while a `departure` changes so far.
    pub fn allows_moving(self, departure: f64, change: f64) -> bool {
        let Stage::Exact { se } = self.stage else { return false };
        let in_scores = se * (departure * departure / 6.0 + self.kurtosis / 2.0);
        change * departure * (in_scores + departure / 2.0) < EXACT_ERROR
    }

    /// The largest departure of a non-carrier's predictor for which the series may be used.
    ///
    /// At a departure δ the series is short of δ⁴/24 in a fitted predictor, of δ³/6 of the
    /// information, and of δ²/2 of the penalty's pull, which is at most kurtosis/2 in a predictor.
    pub fn series_radius(self) -> f64 {
        match self.stage {
            Stage::Rough => ROUGH_REACH,
            Stage::Exact { se } => {
                let relative = EXACT_ERROR / se;
                libm::cbrt(6.0 * relative).min((4.0 * relative / self.kurtosis).sqrt())
            }
            Stage::Plain => 0.0,
        }
    }

    /// How far the objective or BETA's step may jump when a site stops using the series.
    pub fn jump(self) -> f64 {
        match self.stage {
            Stage::Rough => 0.02,
            Stage::Exact { .. } => 10.0 * EXACT_ERROR,
            Stage::Plain => 0.0,
        }
    }
}
