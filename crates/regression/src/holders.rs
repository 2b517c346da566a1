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
/// A site's vote for a share of [`MIN_SITE_SHARE`] or more. Half that share gets half the vote.
const FULL_VOTE: i64 = 2;
/// A site rounds its share down to one part in this many. Its weight is half that, rounded up.
const STEPS: i64 = (FULL_VOTE as f64 / MIN_SITE_SHARE) as i64;
/// The most steps that a site can have. The weights of 32,767 such sites fit in [`WEIGHT_BITS`].
const MAX_STEPS: f64 = 65_534.0;
/// The bits of a total of weights.
const WEIGHT_BITS: usize = 30;
/// The bits of a total of votes.
const VOTE_BITS: usize = 20;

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
        let in_steps = |Calls { here, total }: Calls| {
            // Calls that all sites miss alike leave the weights as they are.
            let kept = rounded_part(here, self.people) / rounded_part(total.max(1.0), people);
            shares.map(|share| (share * kept * STEPS as f64).min(MAX_STEPS) as i64)
        };
        // The first entry is the whole scan, whose weights the admission has accepted.
        let whole = Calls { here: self.people, total: people };
        let steps = Vec::from_iter([whole].iter().chain(variants).copied().map(in_steps));
        let mine = Vec::from_iter(steps.iter().map(|steps| steps.map(|steps| (steps + 1) / 2)));
        let totals = add_packed(&mine, WEIGHT_BITS, sum).await;
        let max_odds = max_odds_of_calls(mine[0][1] as f64, totals[0][1] as f64);
        let vote = |at: usize| {
            // One site's share of the people has been tested on the exact calls.
            let (own, others) = (mine[at][1] as f64, (totals[at][1] - mine[at][1]) as f64);
            let dominates = max_odds.is_finite() && own > max_odds * others;
            let capped =
                |k: usize| (steps[at][k] * STEPS / (2 * totals[at][k]).max(1)).min(FULL_VOTE);
            [dominates.into(), capped(0), capped(1)]
        };
        let votes = add_packed(&Vec::from_iter((0..mine.len()).map(vote)), VOTE_BITS, sum).await;
        let are_enough = |votes: i64| votes >= FULL_VOTE * i64::from(MIN_VOTERS);
        let is_dominated = |variant: &[i64; 3]| {
            variant[0] > 0 || (1..3).any(|k| are_enough(votes[0][k]) && !are_enough(variant[k]))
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
        assert!(is_dominated(people, [250, 1, 250, 250, 0], calls));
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
