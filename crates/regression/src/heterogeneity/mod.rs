//! Tests whether a variant's effect differs between the sites, by a score form of Cochran's Q.
//!
//! Exact terms would show single sites: with three, each could solve for the others' scores, and one
//! unusual site would supply most of Q. So each term is capped and rounded, and many sites must have one.
//! `journal/heterogeneity.md` has the reasons for the limits.

mod site_score;

use cofit_core::SecureSum;
use cofit_core::sum::Forecast;

pub use self::site_score::{PublishedEffect, SiteScoreTest};
use crate::p_value::chi_square_tail;

/// The number of sites that must have a term before their sum is opened.
pub const MIN_HETEROGENEITY_SITES: usize = 8;
/// The largest term of one site, which is that of a Z of 3.
const MAX_SITE_TERM: f64 = 9.0;

/// The test of one variant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HeterogeneityTest {
    /// The sum of the sites' terms.
    pub q: u32,
    /// The number of sites that have a term, less one.
    pub freedom: u32,
}

impl HeterogeneityTest {
    /// Returns the chi-square tail of Q.
    pub fn p_value(self) -> f64 {
        chi_square_tail(self.q.into(), self.freedom)
    }
}

/// Takes this site's [statistic](SiteScoreTest::statistic) for each variant, and returns the tests of
/// those for which enough sites have one. No site uploads a term for any other.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn test_heterogeneity(
    mine: &[Option<f64>],
    sum: &mut impl SecureSum,
) -> Vec<Option<HeterogeneityTest>> {
    let sites = sum.site_count() as u64;
    let votes = mine.iter().map(|own| (own.is_some().into(), Forecast::AtMost(sites)));
    let counts = sum.sum_fields(votes.collect()).await;
    let is_tested = |count: i64| count >= MIN_HETEROGENEITY_SITES as i64;

    let term = |(own, _): (&Option<f64>, _)| {
        let term = own.map_or(0.0, |statistic| statistic.min(MAX_SITE_TERM).round());
        (term as i64, Forecast::AtMost(sites * MAX_SITE_TERM as u64))
    };
    let terms = mine.iter().zip(&counts).filter(|&(_, &count)| is_tested(count)).map(term);
    let mut totals = sum.sum_fields(terms.collect()).await.into_iter();
    let test = |count: i64| {
        let q = is_tested(count).then(|| totals.next())??;
        Some(HeterogeneityTest { q: q as u32, freedom: count.min(sites as i64) as u32 - 1 })
    };
    counts.into_iter().map(test).collect()
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    /// Returns the test of one variant, given each site's statistic.
    fn published(statistics: &[Option<f64>]) -> Option<HeterogeneityTest> {
        let sites = local_sums(statistics.len()).into_iter().zip(statistics);
        let run = |(mut sum, &own)| async move { test_heterogeneity(&[own], &mut sum).await[0] };
        block_on(join_all(sites.map(run)))[0]
    }

    #[test]
    fn a_sum_over_seven_sites_stays_closed_however_many_abstain() {
        let among_fourteen = |count| Vec::from_iter((0..14).map(|at| (at < count).then_some(2.0)));
        assert_eq!(published(&among_fourteen(7)), None);
        assert_eq!(published(&among_fourteen(8)), Some(HeterogeneityTest { q: 16, freedom: 7 }));
    }

    #[test]
    fn two_sums_that_differ_at_one_site_give_neither_its_digits_nor_a_large_score() {
        let q = |own| published(&[&[Some(1.0); 7][..], &[Some(own)]].concat()).unwrap().q;
        assert_eq!([1.51, 2.49, 8.6, 400.0].map(q), [9, 9, 16, 16]);
    }
}
