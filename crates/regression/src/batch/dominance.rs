//! Withholds a variant if one site has nearly all of its calls or of its minor alleles, since its row
//! would be nearly that site's own result.
//!
//! Each site compares its own part with a total that the row would show, and only the number of sites
//! that dominate is opened. Neither test depends on the trait, and both come before any sum with it.

use cofit_core::SecureSum;

use super::calls::{Called, GenotypeColumn};
use super::context::{BatchContext, BatchError};
use crate::{DosageCounts, SiteModel, Workers};

/// The most that one site may have, as a multiple of the others together. That is 90%, as in the share
/// check.
const MAX_ODDS: f64 = 9.0;
/// The admission has accepted each site's odds among all the scan's people, with its consent where that
/// was needed. A variant may raise them by this factor, so that chance alone withholds little.
const MAX_RISE_IN_ODDS: f64 = 2.0;
/// Two sites cannot each have more than the other, so the count of dominant sites takes one bit.
const MAX_DOMINANT_SITES: u64 = 1;

/// How one site takes part in the tests for a dominant site.
#[derive(Clone, Copy)]
pub struct DominanceTests {
    /// Whether the site consents to rows for which it has nearly all the minor alleles.
    pub allows_founder_variants: bool,
}

/// The most that a site may have of a variant's calls or minor alleles, as a multiple of the others'.
#[derive(Clone, Copy)]
pub(crate) struct MaxOdds(f64);

impl MaxOdds {
    /// Returns the limit for a site that has `own` of a scan's `people`.
    pub(crate) fn new(own: f64, people: f64) -> Self {
        Self(MAX_ODDS.max(MAX_RISE_IN_ODDS * own / (people - own)))
    }

    fn of(model: &SiteModel) -> Self {
        Self::new(model.sample_count() as f64, model.null.sample_count().into())
    }

    pub(crate) fn is_exceeded(self, own: f64, total: f64) -> bool {
        own > self.0 * (total - own)
    }

    /// Returns whether a site with these counts has too many of the minor alleles, given the pooled
    /// number of calls and their mean dosage.
    pub(crate) fn is_exceeded_by_alleles(self, own: &DosageCounts, called: f64, mean: f64) -> bool {
        let major_homozygote = if mean > 1.0 { 2.0 } else { 0.0 };
        let minor = |dosage: f64, called: f64| (dosage - major_homozygote * called).abs();
        self.is_exceeded(minor(own.dosage, own.called.into()), minor(mean * called, called))
    }
}

/// Returns whether each variant's calls are spread over the sites. If any are missing, one round asks
/// whether a site has nearly all of them.
pub(super) async fn are_calls_spread(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    called: &[Called],
) -> Result<Vec<bool>, BatchError> {
    let (model, max_odds) = (context.model, MaxOdds::of(context.model));
    let is_tested =
        |one: &&Called| model.dominance_tests.is_some() && one.calls < model.null.sample_count();
    let dominates = |one: &Called| max_odds.is_exceeded(one.own.called.into(), one.calls.into());
    let mine = called.iter().filter(is_tested).map(dominates).map(u32::from).collect();
    let mut dominant = context.add_counts(mine, MAX_DOMINANT_SITES).await?.into_iter();
    Ok(called.iter().map(|one| !is_tested(&one) || dominant.next() == Some(0)).collect())
}

/// Returns whether each variant's minor alleles are spread over the sites, or belong to one that
/// consents. `called` has this site's counts for each of the `columns`.
pub(super) async fn are_alleles_spread(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    columns: &[GenotypeColumn],
    called: &[Called],
) -> Result<Vec<bool>, BatchError> {
    let (tests, max_odds) = (context.model.dominance_tests, MaxOdds::of(context.model));
    let objects = |(column, one): (&GenotypeColumn, &Called)| {
        let mean = column.genotype.mean;
        let dominates = max_odds.is_exceeded_by_alleles(&one.own, one.calls.into(), mean);
        Some(u32::from(!tests?.allows_founder_variants && dominates))
    };
    let mine = columns.iter().zip(called).filter_map(objects).collect();
    let mut objections = context.add_counts(mine, MAX_DOMINANT_SITES).await?.into_iter();
    Ok(columns.iter().map(|_| objections.next().unwrap_or(0) == 0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tests a site that has `people` of 1,000 and `alleles` of 100, whichever allele is the minor one.
    fn dominates(people: u32, alleles: f64) -> bool {
        let test = |dosage, mean| {
            let own = DosageCounts { called: people, dosage, ..DosageCounts::default() };
            MaxOdds::new(people.into(), 1000.0).is_exceeded_by_alleles(&own, 1000.0, mean)
        };
        assert_eq!(test(alleles, 0.1), test(2.0 * f64::from(people) - alleles, 1.9));
        test(alleles, 0.1)
    }

    #[test]
    fn a_site_dominates_with_over_nine_tenths_at_over_twice_its_odds() {
        assert!(dominates(100, 91.0) && !dominates(100, 89.0));
        assert!(dominates(900, 95.0) && !dominates(900, 94.0));
        assert!(!dominates(0, 0.0));
    }
}
