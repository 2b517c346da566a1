//! Decides how accurately a Newton-Raphson round must treat a rare variant's non-carriers.
//!
//! A worker can take their sums from a Taylor series at the null fit, and read only the carriers. A
//! fit uses the series freely until it has converged, and then takes its last steps with a bounded
//! error. `bench/accuracy.py` checks the tuned constants.

use crate::SiteModel;
use crate::batch::calls::GenotypeColumn;

/// From this mean dosage of the minor allele, workers read every sample anyway. Tuned for speed.
const MAX_RARE_MEAN_DOSAGE: f64 = 0.05;
/// The largest change of a linear predictor for which the approximate stage uses the series. Tuned.
pub(super) const APPROXIMATE_SERIES_RADIUS: f64 = 0.25;
/// The error in β or SE that the series may cause in the bounded stage. Tuned.
const MAX_SERIES_ERROR: f64 = 2e-8;

/// The limits on the use of the series for one fit.
#[derive(Clone, Copy)]
pub(super) struct ApproximationPolicy {
    pub stage: ApproximationStage,
    /// The null fit's Σ w leverage².
    kurtosis: f64,
}

/// How much error from the series a fit accepts at present.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ApproximationStage {
    /// The series is used freely to get near the maximum. Nothing is published from this stage.
    Approximate,
    /// The series may cause at most [`MAX_SERIES_ERROR`], in a fit whose SE is at most about `se`.
    Bounded { se: f64 },
    /// The series is not used.
    Exact,
}

impl ApproximationPolicy {
    /// The approximate stage ends after this many rounds, since the fit may be oscillating between
    /// points where workers use the series and points where they do not. Tuned.
    pub(super) const MAX_APPROXIMATE_ROUNDS: u32 = 80;

    /// Returns the policy for a new fit.
    ///
    /// If the variant is rare, this also shifts its column to be zero for non-carriers, and adjusts
    /// `start` to match. Their sums then stay out of the genotype's information, where they would
    /// cancel.
    pub(super) fn initial(
        model: &SiteModel,
        column: &mut GenotypeColumn,
        start: &mut [f64],
    ) -> Self {
        let (null, minor) = (&model.null, column.minor_mean());
        if !(null.uses_sparse_shortcuts()
            && minor < MAX_RARE_MEAN_DOSAGE
            && column.genotype.projection_coefficients.is_empty())
        {
            return Self { stage: ApproximationStage::Exact, kurtosis: 0.0 };
        }
        // A site's own fill may be far from the pooled mean. Its intercept then absorbs the shift, so the
        // length of what it sends does not grow.
        let fill = column.genotype.fill;
        let shift = (if fill > 1.0 { 2.0 } else { 0.0 } - fill) / model.constant;
        column.genotype.projection_coefficients = vec![0.0; start.len() - 1];
        column.genotype.projection_coefficients[0] = shift;
        column.length += minor * f64::from(null.sample_count()).sqrt();
        start[0] += shift * start[start.len() - 1];
        Self { stage: ApproximationStage::Approximate, kurtosis: null.leverage.kurtosis }
    }

    pub(super) fn is_approximate(self) -> bool {
        self.stage == ApproximationStage::Approximate
    }

    /// Returns the policy for a fit that starts again from the null fit.
    pub(super) fn restarted(self) -> Self {
        if self.stage == ApproximationStage::Exact {
            self
        } else {
            Self { stage: ApproximationStage::Approximate, ..self }
        }
    }

    /// Returns the policy for the last steps of a fit whose SE is about `se`.
    pub(super) fn bounded(self, se: f64) -> Self {
        Self { stage: ApproximationStage::Bounded { se: se.max(1.0) }, ..self }
    }

    /// Returns whether a measured remainder is still accurate enough, after linear predictors that
    /// are within `predictor_change` of the null fit have moved by up to `change`. Dropped residues have
    /// changed the relative error of any weight by up to `by_residues`.
    pub(super) fn allows_moving(
        self,
        is_firth: bool,
        [predictor_change, change, by_residues]: [f64; 3],
    ) -> bool {
        let ApproximationStage::Bounded { se } = self.stage else { return false };
        let in_penalty = if is_firth { self.kurtosis / 2.0 } else { 0.0 };
        let in_scores = se * (predictor_change * predictor_change / 6.0 + in_penalty);
        change * predictor_change * (in_scores + predictor_change / 2.0) + se * by_residues
            < MAX_SERIES_ERROR
    }

    /// Returns the largest change δ of a non-carrier's linear predictor for which the series may be
    /// used.
    ///
    /// The series has an error of δ⁴/24 in a fitted predictor, and a relative error of δ³/6 in the
    /// information. Its relative error in the score of Firth's penalty is δ²/2, and that score moves a
    /// predictor by at most kurtosis/2.
    pub(super) fn series_radius(self, is_firth: bool) -> f64 {
        match self.stage {
            ApproximationStage::Approximate => APPROXIMATE_SERIES_RADIUS,
            ApproximationStage::Bounded { se } => {
                let relative = MAX_SERIES_ERROR / se;
                let for_penalty =
                    if is_firth { (4.0 * relative / self.kurtosis).sqrt() } else { f64::INFINITY };
                libm::cbrt(6.0 * relative).min(for_penalty)
            }
            ApproximationStage::Exact => 0.0,
        }
    }

    /// Returns how far the objective or the step in β may jump when a site stops using the series.
    pub(super) fn max_discontinuity(self) -> f64 {
        match self.stage {
            ApproximationStage::Approximate => 0.02,
            ApproximationStage::Bounded { .. } => 10.0 * MAX_SERIES_ERROR,
            ApproximationStage::Exact => 0.0,
        }
    }
}
