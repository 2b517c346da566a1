//! Brings the pooled mean dosage into a first read, as its last step.

use cofit_regression::{BasisSummary, Design, Expansion, ExpansionVectors};

/// What the pooled mean dosage, which centres the genotype column, changes in an expansion.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Centring {
    /// What a mean of 1 adds to the tangent's first entry.
    tangent: f64,
    /// The null score of the basis's first column.
    null_score: f64,
}

impl Centring {
    pub(super) fn new(design: &Design, summary: &BasisSummary) -> Self {
        let share = 1.0 - 0.5 * design.males.as_ref().map_or(0.0, |males| males.share);
        Self { tangent: share * summary.weight.sqrt(), null_score: summary.null_score[0] }
    }

    /// Turns an expansion for a mean of zero into that for `mean`.
    pub(crate) fn apply(
        self,
        mean: f64,
        (expansion, vectors): (&mut Expansion, ExpansionVectors<&mut [f64]>),
    ) {
        vectors.tangent[0] += mean * self.tangent;
        expansion.score -= mean * self.tangent * self.null_score;
    }
}
