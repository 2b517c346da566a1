//! Pools the sites' [`Derivatives`], and evaluates the Taylor polynomials of the profile
//! likelihood.
//!
//! A site's own columns are more whitened columns, which only that site has. A step needs only
//! inner products of the derivative vectors, so each site sends its own columns' terms of those.

use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::linalg::dot;
use crate::{Derivatives, SiteModel};

/// The point at which the derivatives are taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExpansionPoint {
    /// The null fit, where the covariates' score is zero and the cross information is already
    /// known.
    Null,
    /// The fit's current point.
    Current,
}

/// The precision of the numbers that only correct a step.
#[derive(Clone, Copy)]
pub(super) enum Precision {
    /// They take 32 bits each.
    Coarse,
    /// They take a whole word each.
    Fine,
}

/// The bound on each number that a site sends, after scaling has brought it near 1.
///
/// If any site has a larger number, no site uploads the variant's numbers, and it falls back to
/// Newton-Raphson. Tuned: a larger value would cost precision, and a smaller one more fallbacks.
const MAX_SCALED_SUM: f64 = 32.0;

// These are the indices of the three vectors.
pub(super) const COVARIATE_SCORE: usize = 0;
pub(super) const CROSS_INFORMATION: usize = 1;
pub(super) const CROSS_INFORMATION_SLOPE: usize = 2;
/// The pairs of vectors whose inner products are needed. At the null fit, sites send only the
/// first.
const PAIRS: [(usize, usize); 6] = [
    (CROSS_INFORMATION_SLOPE, CROSS_INFORMATION_SLOPE),
    (COVARIATE_SCORE, COVARIATE_SCORE),
    (CROSS_INFORMATION, CROSS_INFORMATION),
    (COVARIATE_SCORE, CROSS_INFORMATION),
    (COVARIATE_SCORE, CROSS_INFORMATION_SLOPE),
    (CROSS_INFORMATION, CROSS_INFORMATION_SLOPE),
];

/// The order and the encoding of the numbers that a site sends for one variant.
///
/// First come the score, the information, the own columns' terms of the inner products and, away
/// from the null fit, the gain. Then come, at the round's [`Precision`], the remainder bound, four
/// more scalars and the vectors.
pub(super) struct DerivativesLayout<'a> {
    model: &'a SiteModel,
    expansion_point: ExpansionPoint,
    local_pairs: &'static [(usize, usize)],
    pub fixed_point: FixedPointLayout,
    /// The allowance for fixed-point rounding in a total, at seven standard deviations.
    noise: f64,
}

/// The [`Derivatives`] summed over the sites. Scalars are divided by the information at the null
/// fit, and vectors by its square root.
pub(super) struct PooledDerivatives {
    pub expansion_point: ExpansionPoint,
    pub gain: f64,
    pub score: f64,
    pub information: [f64; 4],
    pub remainder_bound: f64,
    pub information_slope_bound: f64,
    pub information_change_bound: f64,
    pub noise: f64,
    /// The three vectors in this site's whitened columns. The entries for its own columns come
    /// first, and differ between the sites.
    pub vectors: [Vec<f64>; 3],
    /// The vectors' pooled inner products, which are the same at all sites.
    pub products: [[f64; 3]; 3],
}

impl<'a> DerivativesLayout<'a> {
    pub(super) fn new(
        model: &'a SiteModel,
        expansion_point: ExpansionPoint,
        precision: Precision,
        site_count: usize,
    ) -> Self {
        let (vectors, pairs) =
            if expansion_point == ExpansionPoint::Null { (1, 1) } else { (3, PAIRS.len()) };
        let local_pairs = &PAIRS[..pairs * usize::from(model.null.site_intercepts)];
        let (leading, corrections) = (
            2 + local_pairs.len() + usize::from(expansion_point == ExpansionPoint::Current),
            5 + vectors * model.null.lengths.len(),
        );
        let fixed_point = FixedPointLayout::new(
            vec![MAX_SCALED_SUM * site_count as f64; leading + corrections],
            WordCount::One,
        );
        let fixed_point = match precision {
            Precision::Coarse => fixed_point.with_32_bit_fields(leading..leading + corrections),
            Precision::Fine => fixed_point,
        };
        let noise = 4.0 * fixed_point.error(leading, 1) * (site_count as f64).sqrt();
        Self { model, expansion_point, local_pairs, fixed_point, noise }
    }

    /// Returns the indices of the vectors that are sent.
    fn sent(&self) -> std::ops::Range<usize> {
        if self.expansion_point == ExpansionPoint::Null {
            CROSS_INFORMATION_SLOPE..3
        } else {
            COVARIATE_SCORE..3
        }
    }

    /// Returns the three vectors' entries for this site's own columns.
    fn local(&self, derivatives: &Derivatives, scale: f64) -> [Vec<f64>; 3] {
        [
            &derivatives.covariate_score,
            &derivatives.cross_information,
            &derivatives.cross_information_slope,
        ]
        .map(|vector| {
            let mut own = self.model.whiten_own(vector);
            own.iter_mut().for_each(|part| *part /= scale.sqrt());
            own
        })
    }

    /// Returns the numbers that this site sends, or `None` if they are out of range. `scale` is
    /// the variant's information at the null fit.
    pub(super) fn numbers(&self, derivatives: &Derivatives, scale: f64) -> Option<Vec<f64>> {
        let (local, rank) = (self.local(derivatives, scale), f64::from(self.model.null.rank()));
        let [information, second, third, fourth] = derivatives.information.map(|sum| sum / scale);
        let mut numbers = Vec::with_capacity(self.fixed_point.numbers());
        numbers.extend([derivatives.score / scale, information]);
        numbers.extend(self.local_pairs.iter().map(|&(a, b)| dot(&local[a], &local[b])));
        if self.expansion_point == ExpansionPoint::Current {
            numbers.push(derivatives.gain / scale);
        }
        numbers.extend([derivatives.remainder_bound / scale, second, third]);
        numbers.extend(match self.expansion_point {
            ExpansionPoint::Null => [fourth, 0.0],
            ExpansionPoint::Current => [
                derivatives.information_slope_bound / rank,
                derivatives.information_change_bound / rank,
            ],
        });
        let factor = 1.0 / scale.sqrt();
        for vector in &[
            &derivatives.covariate_score,
            &derivatives.cross_information,
            &derivatives.cross_information_slope,
        ][self.sent()]
        {
            numbers.extend(vector[self.model.own_columns()..].iter().map(|part| factor * part));
        }
        numbers.iter().all(|number| number.abs() < MAX_SCALED_SUM).then_some(numbers)
    }

    /// Combines the `totals` with this site's own derivatives.
    ///
    /// At the null fit the cross information is not sent, and `known` supplies it.
    pub(super) fn pool(
        &self,
        totals: &[f64],
        mine: &Derivatives,
        scale: f64,
        known: &[f64],
    ) -> Option<PooledDerivatives> {
        let (leading, corrections) = totals.split_at(2 + self.local_pairs.len());
        let (&gain, corrections) = match self.expansion_point {
            ExpansionPoint::Null => (&0.0, corrections),
            ExpansionPoint::Current => corrections.split_first()?,
        };
        let (&[remainder_bound, second, third, a, b], shared) = corrections.split_first_chunk()?;
        let (null, local) = (&self.model.null, self.local(mine, scale));
        let (length, first) = (null.lengths.len(), self.model.own_columns());
        let mut vectors = local.map(|mut vector| {
            vector.resize(first + length, 0.0);
            vector
        });
        for (place, vector) in vectors[self.sent()].iter_mut().enumerate() {
            vector[first..].copy_from_slice(&shared[place * length..][..length]);
        }
        if self.expansion_point == ExpansionPoint::Null {
            vectors[CROSS_INFORMATION].copy_from_slice(known);
        }
        let mut products = [[0.0; 3]; 3];
        for (place, (a, b)) in PAIRS.into_iter().enumerate() {
            let of_own_columns = leading.get(2 + place).unwrap_or(&0.0);
            products[a][b] = dot(&vectors[a][first..], &vectors[b][first..]) + of_own_columns;
            products[b][a] = products[a][b];
        }
        let rounded_up = |sum: f64| f64::from(null.rank()) * (sum + self.noise);
        let is_at_null = self.expansion_point == ExpansionPoint::Null;
        Some(PooledDerivatives {
            expansion_point: self.expansion_point,
            gain,
            score: leading[0],
            information: [leading[1], second, third, if is_at_null { a } else { 0.0 }],
            remainder_bound: remainder_bound + self.noise,
            information_slope_bound: if is_at_null {
                (scale * leading[1] * null.leverage.kurtosis).sqrt()
            } else {
                rounded_up(a)
            },
            information_change_bound: if is_at_null { 0.0 } else { rounded_up(b) },
            noise: self.noise,
            vectors,
            products,
        })
    }
}

impl PooledDerivatives {
    /// Returns the covariates' step that goes with a step `t` in β, as coefficients of the three
    /// vectors.
    pub(super) fn covariate_step(t: f64) -> [f64; 3] {
        [1.0, -t, -0.5 * t * t]
    }

    /// Returns the cross information after a step `t` in β, as coefficients of the three vectors.
    pub(super) fn cross_information_after(t: f64) -> [f64; 3] {
        [0.0, 1.0, t]
    }

    /// Returns the pooled inner product of two combinations of the three vectors.
    fn product(&self, left: [f64; 3], right: [f64; 3]) -> f64 {
        let row = |row: &[f64; 3]| row[0] * right[0] + row[1] * right[1] + row[2] * right[2];
        self.products.iter().zip(left).map(|(products, left)| left * row(products)).sum()
    }

    /// Returns the pooled length of a combination of the three vectors.
    pub(super) fn length(&self, factors: [f64; 3]) -> f64 {
        self.product(factors, factors).max(0.0).sqrt()
    }

    /// Returns the profile log-likelihood after a step `t` in β, minus that of the null fit. Its
    /// derivative is the profile score.
    pub(super) fn gain_after(&self, t: f64) -> f64 {
        let ([a, b, c, d], covariate_step) = (self.information, Self::covariate_step(t));
        let curve = a / 2.0 + t * (b / 6.0 + t * (c / 24.0 + t * d / 120.0));
        self.gain
            + t * (self.score - t * curve)
            + 0.5 * self.product(covariate_step, covariate_step)
    }

    /// Returns the profile score and the profile information after a step `t` in β.
    pub(super) fn profile(&self, t: f64) -> (f64, f64) {
        let ([a, b, c, d], covariate_step, cross_information_after) =
            (self.information, Self::covariate_step(t), Self::cross_information_after(t));
        let slope = self.score - t * (a + t * (b / 2.0 + t * (c / 6.0 + t * d / 24.0)));
        let information = a + t * (b + t * (c / 2.0 + t * d / 6.0));
        let coupling = self.product([0.0, 0.0, 1.0], covariate_step)
            - self.product(cross_information_after, cross_information_after);
        (slope - self.product(cross_information_after, covariate_step), information + coupling)
    }
}
