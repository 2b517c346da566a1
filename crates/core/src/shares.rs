//! The rule on sites' shares: no site may have over 90% of a sum, and no two over 99.5%.
//!
//! The share check applies it to a scan's columns, and the gate of a batch to each variant. Both add up
//! the sites' *weights*, which are rounded so that their total shows no exact count. The limits allow for
//! that rounding, so they hold for the true weights, and a site with 86% can already be dominant.

use crate::MIN_SITE_SHARE;

/// The fewest people with whom a site takes a part in a scan.
pub const MIN_ANALYSED_PEOPLE: usize = 5;
/// The most that one site may weigh, as a multiple of all the others together. That is 90%.
const MAX_ODDS: f64 = 9.0;
/// The ratio between neighbouring values to which weights are rounded.
const GRID_RATIO: f64 = 1.2;
/// The largest weight that is added. It is far inside the range of a secure sum.
const MAX_WEIGHT: f64 = 1e66;

/// How much of a sum one site has. The sum is shared if three sites count and none is dominant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// The site has too little to hide the others' parts.
    Negligible,
    /// The site counts as one of the three that a sum needs.
    Counting,
    /// The site counts, and the sum is nearly its own.
    Dominant,
}

impl Share {
    /// Compares a site's `own` rounded weight with that of all the `others` together.
    pub fn of(own: f64, others: f64) -> Self {
        if own * GRID_RATIO > MAX_ODDS * others.max(0.0) {
            Self::Dominant
        } else if own > GRID_RATIO * MIN_SITE_SHARE * (own + others.max(0.0)) {
            Self::Counting
        } else {
            Self::Negligible
        }
    }

    /// Returns whether the site is one of the three that a sum needs.
    pub fn counts(self) -> bool {
        self != Self::Negligible
    }
}

/// Rounds a weight to the nearest power of 1.2, or leaves it at zero.
pub fn rounded(weight: f64) -> f64 {
    GRID_RATIO.powf(weight.min(MAX_WEIGHT).log(GRID_RATIO).round())
}

/// Returns the rounded weight of a site's `people`, of whom each weighs `each`.
pub fn site_weight(people: usize, each: f64) -> f64 {
    if people < MIN_ANALYSED_PEOPLE { 0.0 } else { rounded(people as f64 * each) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_hold_for_the_true_weights_however_they_are_rounded() {
        for total in (1000..1200).map(f64::from) {
            let of = |share: f64| Share::of(rounded(share * total), rounded((1.0 - share) * total));
            assert_eq!([of(0.9001), of(0.86)], [Share::Dominant, Share::Counting]);
            assert_eq!([of(0.0073), of(0.00499)], [Share::Counting, Share::Negligible]);
        }
        assert_eq!(Share::of(0.0, 0.0), Share::Negligible);
    }
}
