//! The rule on sites' shares: no site may have over 90% of a sum, and no two over 99.5%.
//!
//! The share check applies it to a scan's columns, and the gate of a batch to each variant. Both add up
//! the sites' *weights*, which are rounded so that their total shows no exact count. The limits allow for
//! that rounding, so they hold for the true weights, and a site with 86% can already be dominant.
//!
//! Only one set of rounded weights has a given total, so they are added only when [`blurred`].

use crate::{Digest, MIN_SITE_SHARE, SecureSum};

/// The fewest people with whom a site takes a part in a scan.
pub const MIN_ANALYSED_PEOPLE: usize = 5;
/// The most that one site may weigh, as a multiple of all the others together. That is 90%.
pub const MAX_ODDS: f64 = 9.0;
/// The largest share of a column's variance that one person may contribute.
pub const MAX_VARIANCE_SHARE: f64 = 0.25;
/// The ratio between neighbouring values to which weights are rounded.
const GRID_RATIO: f64 = 1.2;
/// The largest weight that is added. It is far inside the range of a secure sum.
const MAX_WEIGHT: f64 = 1e66;
/// The largest part of its weight that a site takes off before it is first added. It is a policy choice.
pub const MAX_BLUR: f64 = 0.5;
/// The same for each stage of [`compare_weights`]. The last is reached within 0.2% of a limit.
const BLUR_STAGES: [f64; 4] = [MAX_BLUR, 1.0 / 16.0, 1.0 / 512.0, 0.0];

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

/// Takes a part of up to `blur` off a `weight`. The part follows from the weight and the site's `secret`, so
/// repeats cannot be averaged.
pub fn blurred(weight: f64, blur: f64, secret: Digest) -> f64 {
    let [a, b, c, d, ..] = Digest::of("cofit blur of a weight", &(secret, weight, blur)).0;
    weight * (1.0 - blur * f64::from(u32::from_le_bytes([a, b, c, d])) / f64::from(u32::MAX))
}

/// Returns this site's share in the sum of each of its rounded `weights`, and a total that is at least half
/// of the true one.
///
/// It takes two rounds. A sum is added again, with less blur, only while some site cannot tell its share.
/// So the shares are those of the exact totals.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_weights(
    weights: &[f64],
    secret: Digest,
    sum: &mut impl SecureSum,
) -> Vec<(Share, f64)> {
    let (mut shares, mut open) =
        (vec![(Share::Negligible, 0.0); weights.len()], Vec::from_iter(0..weights.len()));
    for blur in BLUR_STAGES {
        if open.is_empty() {
            break;
        }
        let (mine, mut doubts) =
            (Vec::from_iter(open.iter().map(|&at| blurred(weights[at], blur, secret))), Vec::new());
        for ((&at, total), sent) in open.iter().zip(sum.sum_f64(mine.clone()).await).zip(mine) {
            shares[at] = (Share::of(weights[at], total - sent), total);
            doubts.push(
                (Share::of(weights[at], (total - sent) / (1.0 - blur)) != shares[at].0).into(),
            );
        }
        let mut doubts = sum.sum_i64(doubts).await.into_iter();
        open.retain(|_| doubts.next() > Some(0));
    }
    shares
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;
    use crate::sum::local_sums;

    #[test]
    fn shares_are_exact_although_the_total_is_hardly_ever() {
        let mut exact_totals = 0;
        for largest in (100..20_000).step_by(50) {
            let weights = [largest, 10, 130, 250, 400].map(|it| rounded(it.into()));
            let runs = local_sums(5).into_iter().zip(weights).map(|(mut sum, own)| async move {
                compare_weights(&[own], Digest([sum.site_index() as u8; 32]), &mut sum).await[0]
            });
            let (found, total) = (block_on(join_all(runs)), weights.iter().sum::<f64>());
            assert!(found.iter().map(|it| it.0).eq(weights.map(|it| Share::of(it, total - it))));
            exact_totals += usize::from((found[0].1 / total - 1.0).abs() < 1e-6);
        }
        assert!(exact_totals < 4, "{exact_totals} of 398");
    }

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
