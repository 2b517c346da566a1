//! The sums that a worker returns for one variant, over one site's analysed samples.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::Variation;
use crate::linalg::{PackedTriangle, add_scaled, compensated_total};

/// The counts for one variant, over the analysed samples whose dosage is not missing.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DosageCounts {
    /// The number of samples with a dosage.
    pub called: u32,
    /// The sum of their dosages.
    pub dosage: f64,
    /// The number of samples with a dosage of at least 0.5, which carry the alternate allele.
    pub away_from_zero: u32,
    /// The number of samples with a dosage of at most 1.5, which carry the reference allele.
    pub away_from_two: u32,
    /// What the site counts towards the minimum-carrier filter: its [`Self::carriers`], up to the
    /// number that the task calls enough, and within the [`CarrierLimit`](crate::CarrierLimit).
    pub counted_carriers: u32,
    /// How much the dosages vary.
    pub variation: Variation,
    /// The code of a dosage of 1, if the site stores the variant as whole codes.
    pub denominator: Option<NonZeroU16>,
}

impl DosageCounts {
    /// Counts `dosages`, in which NaN marks a missing value, and replaces each NaN by zero. The counted
    /// carriers and the variation are left at zero.
    pub fn of(dosages: &mut [f64]) -> Self {
        let mut counts = Self::default();
        for dosage in dosages.iter_mut() {
            counts.called += u32::from(!dosage.is_nan());
            counts.away_from_zero += u32::from(*dosage >= 0.5);
            counts.away_from_two += u32::from(*dosage <= 1.5);
            *dosage = if dosage.is_nan() { 0.0 } else { *dosage };
        }
        Self { dosage: compensated_total(dosages), ..counts }
    }

    /// Returns the mean of the dosages, or zero if there are none.
    pub fn mean(&self) -> f64 {
        self.dosage / f64::from(self.called.max(1))
    }

    /// Returns the number of samples that carry the site's minor allele.
    pub fn carriers(&self) -> u32 {
        let mostly_zero = self.dosage <= f64::from(self.called);
        if mostly_zero { self.away_from_zero } else { self.away_from_two }
    }
}

/// The unweighted cross products of a genotype column g with the design X, the outcome y and itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct CrossProducts {
    /// The vector X'g.
    pub with_columns: Vec<f64>,
    /// The product y'g.
    pub with_outcome: f64,
    /// The sum of squares g'g.
    pub with_itself: f64,
}

/// The logistic log-likelihood and its first two derivatives at a
/// [`NewtonPoint`](crate::NewtonPoint).
///
/// The coordinates are the design's columns and then the genotype.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evaluation {
    /// The negative log-likelihood.
    pub loss: f64,
    /// The gradient of the log-likelihood.
    pub score: Vec<f64>,
    /// The Fisher information matrix.
    pub information: PackedTriangle,
}

impl Evaluation {
    /// Adds `factor` times `other` to every sum.
    pub fn add_scaled(&mut self, factor: f64, other: &Self) {
        self.loss += factor * other.loss;
        add_scaled(&mut self.score, factor, &other.score);
        add_scaled(self.information.packed_mut(), factor, other.information.packed());
    }
}
