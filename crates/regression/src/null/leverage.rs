//! Pooled bounds on the samples' leverages, which the shortcuts and Firth's steps need.
//!
//! A sample's leverage is the squared length of its row in the whitened design, including the
//! site's own columns. One extreme person can decide a maximum or a sum of high powers, so each site
//! rounds these up coarsely before they are pooled.

use cofit_core::SecureSum;
use serde::{Deserialize, Serialize};

use super::add;
use super::null_columns::NullColumns;
use crate::linalg::{PackedTriangle, dot, squared_lengths, total};

/// The longest row is bounded by a power of two with one of these exponents. A row that is longer
/// still is treated as infinite.
const LENGTH_EXPONENTS: std::ops::RangeInclusive<i32> = -12..=24;
/// The significant bits that a site keeps of its sum of squared leverages.
const KURTOSIS_BITS: u32 = 3;
/// The most that one site adds to the kurtosis, which keeps the secure sum in range. Such a sum
/// comes with an infinite row, which turns the shortcuts off.
const MAX_SITE_KURTOSIS: f64 = 1e60;

/// The pooled bounds on the leverages at the null fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LeverageMoments {
    /// The sum of the null weights.
    pub weight: f64,
    /// An upper bound on Σ w leverage².
    pub kurtosis: f64,
    /// An upper bound on the length of any sample's shared covariates, without the intercept.
    pub longest: f64,
    /// An upper bound on the length of any sample's site covariates.
    pub longest_own: f64,
}

impl LeverageMoments {
    /// Returns what this site sends. A secure sum cannot compute a maximum, so the sites count how
    /// many of them have a row beyond each power of two.
    pub(super) fn contribution(at_null: &NullColumns) -> Vec<f64> {
        let (columns, weights) = (&at_null.columns, &at_null.weights);
        let (own, shared) = columns[1..].split_at(at_null.own.saturating_sub(1));
        let [own, shared] = [own, shared].map(|columns| squared_lengths(columns, weights.len()));
        let first = columns[0].first().copied().unwrap_or(1.0);
        let constant = match total(weights) {
            weight if at_null.own > 0 && weight > 0.0 => 1.0 / weight,
            _ => first * first,
        };
        let squared_leverages: Vec<f64> = own
            .iter()
            .zip(&shared)
            .map(|(own, shared)| (own + shared + constant).powi(2))
            .collect();
        let kurtosis = round_up(dot(weights, &squared_leverages).min(MAX_SITE_KURTOSIS));

        let mut mine = vec![total(weights), kurtosis];
        for squares in [shared, own] {
            let longest = longest(&squares);
            mine.extend(length_limits().map(|limit| f64::from(longest > limit)));
        }
        mine
    }

    /// Computes the bounds in one round, from this site's [`Self::contribution`].
    pub(super) async fn pooled(mine: Vec<f64>, sum: &mut impl SecureSum) -> Self {
        let (totals, limits) = (add(sum, mine).await, Vec::from_iter(length_limits()));
        let bound = |beyond: &[f64]| {
            limits.iter().zip(beyond).find(|(_, sites)| **sites == 0.0).map_or(1e100, |(l, _)| *l)
        };
        let (shared, own) = totals[2..].split_at(limits.len());
        let (longest, longest_own) = (bound(shared), bound(own));
        Self { weight: totals[0], kurtosis: totals[1], longest, longest_own }
    }

    /// Returns whether every row is short enough for the shortcuts' sums in float32.
    ///
    /// If all weights along some column nearly vanish, whitening makes that column huge. Float32 then
    /// holds neither the weights nor the products, and no shortcut could end a fit anyway.
    pub(super) fn suits_shortcuts(&self) -> bool {
        self.longest_row() <= libm::ldexp(1.0, *LENGTH_EXPONENTS.end() + 1)
    }

    /// Returns an upper bound on the length of any sample's covariates of both kinds.
    pub(crate) fn longest_covariates(&self) -> f64 {
        libm::hypot(self.longest, self.longest_own)
    }

    /// Returns an upper bound on the length of any sample's whole row. It uses that `kurtosis` is
    /// at least the intercept's part of the leverage.
    pub(crate) fn longest_row(&self) -> f64 {
        (self.longest * self.longest + self.longest_own * self.longest_own + self.kurtosis).sqrt()
    }
}

/// Returns this site's Σ w (1/2 - leverage) x x', which says whether Firth's objective is concave.
///
/// A site's own intercept adds the same leverage to all its people. That part is not counted against
/// the intercept itself, whose penalty is the logarithm of the site's weight and is judged separately.
pub(super) fn curvature_margin(at_null: &NullColumns) -> PackedTriangle {
    let NullColumns { columns, weights, own, .. } = at_null;
    let leverages = squared_lengths(&columns[usize::from(*own > 0)..], weights.len());
    let of_intercept = if *own > 0 { 1.0 / total(weights) } else { 0.0 };
    let terms =
        weights.iter().zip(leverages).map(|(w, leverage)| w * (0.5 - leverage - of_intercept));
    let mut margin = PackedTriangle::gram(columns, &Vec::from_iter(terms));
    margin[(0, 0)] += f64::from(*own > 0);
    margin
}

/// Iterates over the possible bounds on a row's length, in increasing order.
fn length_limits() -> impl Iterator<Item = f64> {
    std::iter::once(0.0).chain(LENGTH_EXPONENTS.map(|exponent| libm::ldexp(1.0, exponent)))
}

/// Returns the greatest of the lengths whose `squares` are given.
pub(super) fn longest(squares: &[f64]) -> f64 {
    squares.iter().copied().fold(0.0, f64::max).sqrt()
}

/// Rounds a number that is not negative up to [`KURTOSIS_BITS`] significant bits.
fn round_up(number: f64) -> f64 {
    let last_place = 1 << (f64::MANTISSA_DIGITS - KURTOSIS_BITS);
    f64::from_bits(number.to_bits().next_multiple_of(last_place))
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use cofit_core::{Columns, Covariate, Family};

    use crate::fit_null;

    #[test]
    fn the_bounds_hardly_depend_on_the_most_extreme_value() {
        let bounds = |extreme: f64| {
            let mut values: Vec<f64> = (0..2000).map(|i| f64::from(i / 2 % 7)).collect();
            values[..2].fill(extreme);
            let columns = Columns {
                family: Family::Logistic,
                analysed: vec![true; 2000],
                outcome: (0..2000).map(|i| f64::from(i % 2)).collect(),
                covariates: vec![Covariate { name: "x".into(), values }],
                ..Columns::default()
            };
            let mut sum = local_sums(1).remove(0);
            let bounds =
                futures::executor::block_on(fit_null(&columns, &mut sum)).unwrap().leverage;
            (bounds.longest, bounds.kurtosis)
        };
        assert_eq!(bounds(20.0), bounds(20.01));
        assert_eq!((bounds(20.0).0, bounds(40.0).0), (0.5, 1.0));
    }
}
