//! The sums that a worker returns for one variant, over one site's analysed samples.

use serde::{Deserialize, Serialize};

use crate::linalg::{PackedTriangle, add_scaled, compensated_total};

/// One site's derivatives of the logistic log-likelihood for one variant, at one value of β.
///
/// Summed over the sites, they give a Taylor polynomial for the profile score of β, so that a step
/// needs O(k) numbers for k covariates instead of the O(k²) information matrix.
///
/// Notation: `x` is a sample's whitened covariates, `h` its genotype residualised on `x`, `p` its
/// fitted probability, `w = p(1 - p)`, and `w'` the derivative of `w` in the linear predictor. A
/// sample's leverage is |x|². `docs/profile-rounds.md` has the derivation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Derivatives {
    /// The log-likelihood minus that of the null fit. The difference is taken for each sample, so
    /// that the two large totals never cancel.
    pub gain: f64,
    /// The genotype's score, Σ (y - p) h.
    pub score: f64,
    /// The genotype's Fisher information and its derivatives in β: Σ w h², Σ w' h³, Σ w'' h⁴ and,
    /// at the null fit only, Σ w''' h⁵.
    pub information: [f64; 4],
    /// The covariates' score, Σ (y - p) x. Empty at the null fit, where its pooled value is zero.
    pub covariate_score: Vec<f64>,
    /// The genotype-by-covariate block of the Fisher information, Σ w h x. Empty at the null fit,
    /// where the first round already gives it.
    pub cross_information: Vec<f64>,
    /// The derivative of `cross_information` in β, Σ w' h² x.
    pub cross_information_slope: Vec<f64>,
    /// An upper bound on Σ w |h|⁵, or at the null fit on Σ w h⁶. It bounds the Taylor remainder.
    pub remainder_bound: f64,
    /// An upper bound on Σ w |h| leverage. It bounds the derivative in β of the covariates'
    /// information matrix, and is not computed at the null fit.
    pub information_slope_bound: f64,
    /// An upper bound on Σ |w - null weight| leverage. It bounds how far the covariates'
    /// information matrix is from the identity.
    pub information_change_bound: f64,
}

impl Derivatives {
    /// Adds the derivatives over a disjoint set of samples.
    pub fn add(&mut self, other: &Self) {
        self.gain += other.gain;
        self.score += other.score;
        add_scaled(&mut self.information, 1.0, &other.information);
        add_scaled(&mut self.covariate_score, 1.0, &other.covariate_score);
        add_scaled(&mut self.cross_information, 1.0, &other.cross_information);
        add_scaled(&mut self.cross_information_slope, 1.0, &other.cross_information_slope);
        self.remainder_bound += other.remainder_bound;
        self.information_slope_bound += other.information_slope_bound;
        self.information_change_bound += other.information_change_bound;
    }
}

/// The sums for one variant at the null fit that can be computed before its pooled mean is known.
///
/// With them, one read of the genotypes serves the minimum-carrier filter, the allele frequency and
/// the first regression round. The cross products are weighted by the null fit, and take its
/// residual as the outcome. For a binary trait they are computed in float32.
#[derive(Clone, Serialize, Deserialize)]
pub struct NullStats {
    /// The counts of calls and carriers.
    pub counts: DosageCounts,
    /// The dosage of the site's more common homozygote, 0 or 2.
    pub major_homozygote: f64,
    /// The cross products of `dosage - major_homozygote`, taken as zero where the dosage is
    /// missing.
    pub centred: CrossProducts,
    /// The sum Σ w' (dosage - major_homozygote)³, for a binary trait.
    pub third_moment: f64,
    /// The cross products of the indicator of a missing dosage. The worker may leave them out if no
    /// dosage is missing, or if all are.
    pub missing: Option<CrossProducts>,
}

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
}

impl DosageCounts {
    /// Counts `dosages`, in which NaN marks a missing value, and replaces each NaN by zero.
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

    /// Returns the number of samples that carry the site's minor allele.
    pub fn carriers(&self) -> u32 {
        let mostly_zero = self.dosage <= f64::from(self.called);
        if mostly_zero { self.away_from_zero } else { self.away_from_two }
    }
}

/// The cross products of a genotype column g with the design X, the outcome y and itself.
///
/// They are unweighted, except in [`NullStats`].
#[derive(Clone, Serialize, Deserialize)]
pub struct CrossProducts {
    /// The vector X'g.
    pub with_columns: Vec<f64>,
    /// The product y'g.
    pub with_outcome: f64,
    /// The sum of squares g'g.
    pub with_itself: f64,
}

impl CrossProducts {
    /// Returns the cross products of a column of zeros, for a design with this many columns.
    pub fn zeros(columns: usize) -> Self {
        Self { with_columns: vec![0.0; columns], with_outcome: 0.0, with_itself: 0.0 }
    }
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
