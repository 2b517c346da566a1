//! How exactly a full round must treat a rare variant's non-carriers.
//!
//! A worker can take their sums from a series about the null fit, and visit the carriers only. A
//! climb leans on that freely until it has converged, and then takes its last steps exactly.

use super::calls::Column;
use crate::NullModel;

/// Above this mean dosage of the minor allele, workers visit everyone anyway.
const RARE: f64 = 0.05;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fidelity {
    /// Good for finding the way. Nothing is published from it.
    Rough,
    /// The series leaves out less than 2e-10 of the information.
    Exact,
    /// No series.
    Plain,
}

impl Fidelity {
    /// A rough climb that has taken so many rounds may be caught between the series and the sums.
    pub const MOST_ROUGH_ROUNDS: u32 = 60;

    pub fn at_first(null: &NullModel, column: &Column) -> Self {
        let is_rare = column.minor_mean() < RARE && column.genotype.explained.is_empty();
        if null.shortcuts && is_rare { Self::Rough } else { Self::Plain }
    }

    /// For a climb that starts again.
    pub fn afresh(self) -> Self {
        if self == Self::Plain { self } else { Self::Rough }
    }

    /// The largest departure of a non-carrier's predictor for which the series may be used.
    pub fn reach(self) -> f64 {
        match self {
            Self::Rough => 0.25,
            Self::Exact => 1e-3,
            Self::Plain => 0.0,
        }
    }

    /// How far the objective or BETA's step may jump when a site stops using the series.
    pub fn jump(self) -> f64 {
        match self {
            Self::Rough => 0.02,
            Self::Exact => 1e-8,
            Self::Plain => 0.0,
        }
    }
}
