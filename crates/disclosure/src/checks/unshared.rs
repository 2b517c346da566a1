//! Refuses a scan whose shared covariates too few sites could share, before anybody is asked to approve it.
//!
//! The null fit has the whole test, but runs only after the admission. These are the parts that need only numbers of sites.

use std::collections::BTreeSet;

use cofit_core::Analysis;

use super::column::{ColumnSpec, Role};
use super::evaluate::Evaluated;
use crate::MIN_SITES;

/// A site with this many people outweighs any sites that have under five each, so the null fit would refuse their
/// covariates. A scan that is tiny everywhere can be approved.
const MIN_DOMINANT_PEOPLE: usize = 100;

/// The covariates that a scan's request names as shared, with the position of each of their columns.
pub(super) struct SharedCovariates<'a> {
    columns: Vec<(usize, &'a str)>,
    site_intercepts: bool,
}

impl<'a> SharedCovariates<'a> {
    pub(super) fn of(analysis: Option<Analysis>, specs: &'a [ColumnSpec]) -> Self {
        let analysis = analysis.unwrap_or_default();
        let is_named = |name: &String| {
            let is_level =
                |(column, _): (&str, _)| analysis.categorical.iter().any(|it| it == column);
            analysis.covariates.contains(name) || name.split_once('=').is_some_and(is_level)
        };
        // A registered covariate has the same name among the males.
        let mut seen = BTreeSet::new();
        let named = specs.iter().enumerate().filter(|(_, spec)| {
            spec.role == Role::Covariate && is_named(&spec.name) && seen.insert(&spec.name)
        });
        let columns = named.map(|(at, spec)| (at, &*spec.name)).collect();
        Self { columns, site_intercepts: analysis.site_intercepts }
    }

    /// Returns whether this site would outweigh tiny ones, and then whether each column varies here. A site that
    /// is not `is_large` says no, so that a filter cannot ask about a few people.
    pub(super) fn votes(
        &self,
        evaluated: &Evaluated,
        is_large: bool,
    ) -> impl Iterator<Item = bool> {
        let people = evaluated.summaries.iter().flatten().next().map_or(0, |it| it.spread.people);
        let varies = self.columns.iter().map(move |&(at, _)| {
            let spread = evaluated.summaries.as_ref().map(|all| all[at].spread);
            is_large && spread.is_some_and(|it| it.min < it.max)
        });
        [people >= MIN_DOMINANT_PEOPLE].into_iter().chain(varies)
    }

    /// Returns the refusal, if there is one, given the number of large sites and the totals of the votes.
    pub(super) fn refusal(&self, large_sites: usize, totals: &[usize]) -> Option<String> {
        let (is_too_small, (&dominant_sites, varying_sites)) =
            (large_sites < MIN_SITES, totals.split_first()?);
        if is_too_small && dominant_sites == 0 {
            return None;
        }
        let failing = self.columns.iter().zip(varying_sites).filter(|(_, sites)| {
            is_too_small || self.site_intercepts && (1..MIN_SITES).contains(sites)
        });
        let names = Vec::from_iter(failing.map(|((_, name), _)| *name)).join(", ");
        let (cause, remedy) = match is_too_small {
            true => (
                "who is analysed is too few people, or people at too few sites",
                "Check the filters, and which sites have the columns (`cofit traits`)",
            ),
            false => (
                "it varies at fewer than 3 sites",
                "Drop it, or give it as a site covariate with --site-covar or --site-cat-covar",
            ),
        };
        (!names.is_empty()).then(|| {
            format!(
                "the covariate {names} is not shared: {cause}, so a total would be one or two sites' \
                 own sum. No approval allows that. {remedy}"
            )
        })
    }

    /// Returns the number of votes.
    pub(super) fn vote_count(&self) -> usize {
        1 + self.columns.len()
    }
}
