//! Weighs the sites that hold a variant, where some site lacks most of its calls.
//!
//! The share check weighs the sites once for each scan, by their people and by the trait's variation.
//! Without the sites that lack a variant, one or two of the others can have nearly all of either.
//!
//! Every site sees the totals, and knows who lacks a variant. So a weight is a whole number of
//! [`MIN_SITE_SHARE`]s, and it depends on a site's calls only through a power of two.

use cofit_core::{Columns, MIN_SITE_SHARE, SecureSum};

use crate::batch::max_odds_of_calls;
use crate::null::{MIN_VOTERS, add, squares_about_mean};

/// The largest sum of squares that is added. It is far inside the range of a secure sum.
const MAX_SQUARES: f64 = 1e66;
/// The largest weight of a site. Two totals of 32,767 such weights fit in one word.
const MAX_WEIGHT: f64 = 32_767.0;
/// The bits of a total of weights.
const WEIGHT_BITS: usize = 30;
/// The bits of a count of sites.
const COUNT_BITS: usize = 15;

/// What this site has of a scan.
#[derive(Clone, Copy)]
pub(crate) struct SitePart {
    people: f64,
    /// The trait's sum of squares about the site's own mean.
    squares: f64,
}

/// A variant's number of calls at this site, and at all sites.
#[derive(Clone, Copy)]
pub(crate) struct Calls {
    pub(crate) here: f64,
    pub(crate) total: f64,
}

impl SitePart {
    pub(crate) fn of(columns: &Columns) -> Self {
        let outcome = columns.of_analysed(&columns.outcome);
        Self {
            people: outcome.len() as f64,
            squares: squares_about_mean(&outcome).min(MAX_SQUARES),
        }
    }

    /// Returns whether this site has people, and calls for at most half of them. Unless some site
    /// does, a variant has the scan's own weights and need not be weighed.
    pub(crate) fn lacks(self, called: f64) -> bool {
        self.people > 0.0 && 2.0 * called <= self.people
    }

    /// Says for each variant whether one or two sites have nearly all of its holders' people or trait,
    /// although they do not in the whole scan of `people`. It takes three rounds, if there is any variant.
    pub(crate) async fn find_dominated(
        self,
        people: f64,
        variants: &[Calls],
        sum: &mut impl SecureSum,
    ) -> Vec<bool> {
        if variants.is_empty() {
            return Vec::new();
        }
        // The null fit opens this total too.
        let squares = add(sum, vec![self.squares]).await[0];
        let shares =
            [self.people / people, if squares > 0.0 { self.squares / squares } else { 0.0 }];
        let weigh = |Calls { here, total }: Calls| {
            // Calls that all sites miss alike leave the weights as they are.
            let kept = rounded_part(here, self.people) / rounded_part(total.max(1.0), people);
            shares.map(|share| (share * kept / MIN_SITE_SHARE).min(MAX_WEIGHT) as i64)
        };
        // The first entry is the whole scan, whose weights the admission has accepted.
        let whole = Calls { here: self.people, total: people };
        let mine = Vec::from_iter([whole].iter().chain(variants).copied().map(weigh));
        let totals = add_packed(&mine, WEIGHT_BITS, sum).await;
        let max_odds = [0, 1].map(|k| max_odds_of_calls(mine[0][k] as f64, totals[0][k] as f64));
        let vote = |(mine, totals): (&[i64; 2], &[i64; 2])| {
            let (mine, totals) = (mine.map(|it| it as f64), totals.map(|it| it as f64));
            let dominates =
                |k: usize| max_odds[k].is_finite() && mine[k] > max_odds[k] * (totals[k] - mine[k]);
            let counts = |k: usize| mine[k] > 0.0 && mine[k] >= MIN_SITE_SHARE * totals[k];
            [dominates(0) || dominates(1), counts(0), counts(1)].map(i64::from)
        };
        let votes = Vec::from_iter(mine.iter().zip(&totals).map(vote));
        let votes = add_packed(&votes, COUNT_BITS, sum).await;
        let has_enough = |sites: &[i64; 3], k: usize| sites[k] >= MIN_VOTERS.into();
        let is_dominated = |sites: &[i64; 3]| {
            sites[0] > 0
                || [1, 2].iter().any(|&k| has_enough(&votes[0], k) && !has_enough(sites, k))
        };
        votes[1..].iter().map(is_dominated).collect()
    }
}

/// Returns `part / whole`, rounded up to a power of two, or zero if `part` is. Both are counts.
fn rounded_part(part: f64, whole: f64) -> f64 {
    let halvings = (whole as u64).checked_div(part as u64).map(|ratio| ratio.max(1).ilog2());
    halvings.map_or(0.0, |halvings| 1.0 / (1u64 << halvings) as f64)
}

/// Adds each entry's numbers across the sites in one word, in which each total has `bits`.
async fn add_packed<const N: usize>(
    mine: &[[i64; N]],
    bits: usize,
    sum: &mut impl SecureSum,
) -> Vec<[i64; N]> {
    let pack = |numbers: &[i64; N]| numbers.iter().rfold(0, |word, number| word << bits | number);
    let words = sum.sum_i64(mine.iter().map(pack).collect()).await;
    let unpack = |word: i64| std::array::from_fn(|i| word >> (i * bits) & ((1 << bits) - 1));
    words.into_iter().map(unpack).collect()
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    /// Takes each site's people, its sum of squares and its calls.
    fn is_dominated<const N: usize>(people: [u32; N], squares: [u32; N], calls: [u32; N]) -> bool {
        let total = |numbers: [u32; N]| f64::from(numbers.iter().sum::<u32>());
        let site = |(i, mut sum): (usize, _)| async move {
            let part = SitePart { people: people[i].into(), squares: squares[i].into() };
            let calls = Calls { here: calls[i].into(), total: total(calls) };
            part.find_dominated(total(people), &[calls], &mut sum).await[0]
        };
        let verdicts = block_on(join_all(local_sums(N).into_iter().enumerate().map(site)));
        assert_eq!(verdicts, [verdicts[0]; N]);
        verdicts[0]
    }

    #[test]
    fn a_variant_is_dominated_by_the_trait_of_one_or_two_holders() {
        let (people, calls) = ([1000; 5], [0, 30, 1000, 1000, 1000]);
        assert!(is_dominated(people, [50, 50, 250, 5, 5], calls));
        assert!(is_dominated(people, [250, 1, 250, 250, 1], calls));
        assert!(!is_dominated(people, [250, 250, 250, 30, 30], calls));
    }

    #[test]
    fn a_variant_is_dominated_by_the_people_of_two_holders() {
        let people = [1000, 1000, 1000, 9];
        assert!(is_dominated(people, [100; 4], [0, 1000, 1000, 9]));
        assert!(is_dominated(people, [100; 4], [3, 1000, 1000, 0]));
    }

    #[test]
    fn calls_that_all_sites_miss_alike_dominate_nothing() {
        let people = [60_000, 35_000, 3_000, 2_000];
        for percent in 1..=100 {
            assert!(!is_dominated(people, people, people.map(|people| people * percent / 100)));
        }
    }

    #[test]
    fn small_sites_may_hold_a_variant_by_themselves() {
        let people = [40_000, 30_000, 30_000, 300, 200, 100];
        assert!(!is_dominated(people, people, [0, 0, 0, 300, 200, 100]));
    }

    #[test]
    fn what_the_admission_has_accepted_is_no_reason() {
        let (people, calls) = ([1000; 5], [1000, 1000, 1000, 1000, 0]);
        for squares in [[5000, 1, 1, 1, 1], [5000, 5000, 1, 1, 1], [5000, 80, 80, 80, 80], [0; 5]] {
            assert!(!is_dominated(people, squares, calls));
        }
    }
}
