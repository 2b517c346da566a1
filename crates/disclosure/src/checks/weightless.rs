//! The rules for a scan in which some people count in `N` and `ALT_FREQ`, but have no weight in the fit.
//!
//! Such a scan has two sets of people. Its rows give the allele count of those who *count*, and the scores of those
//! who *have weight*. Each set must differ from earlier ones in nobody or in ten people. But only the first must
//! differ at three sites, since no unweighted total over the second is ever opened. A register's rare endpoints
//! therefore all pass, whichever sites have no case of them.
//!
//! There are two exceptions. If a trait equals an earlier one at nearly every site, the scores cancel too. And a score
//! less the [cases' own allele count](super::distance::cases) is nearly the count of the people with weight.

use std::collections::BTreeSet;

use super::column::{ColumnSpec, Role};
use super::evaluate::Summary;
use super::job::{CheckJob, NewColumn, Target};
use super::pair::Pairs;
use super::versions::Pair;
use crate::MIN_SITES;

impl CheckJob<'_> {
    /// Gives the last scan, whose columns begin at `start`, its second set of people. This site has
    /// its own summary of that if it has any people without weight.
    pub(super) fn add_counted_people(&mut self, start: usize, own: Option<Summary>) {
        let NewColumn { scan, summary, .. } = self.columns[start];
        self.columns[start..].iter_mut().for_each(|it| it.spec = it.spec.beside_weightless());
        let spec = ColumnSpec::counted_people();
        self.columns.push(NewColumn { scan, spec, summary: own.unwrap_or(summary) });
    }

    /// Returns a test of whether a target's exact totals are of the same kind as those of `column`. That is not so
    /// for a set of people who count and a set of those who have weight.
    pub(crate) fn comparable_with(&self, column: usize) -> impl Fn(&Target) -> bool + Clone {
        let own = &self.columns[column].spec;
        let (has_weight, counts) = (own.is_weighted_people(), own.is_counted_people());
        move |&target| {
            let is = |kind: fn(&ColumnSpec) -> bool| self.spec_of(target).is_some_and(kind);
            !(has_weight && is(ColumnSpec::is_counted_people)
                || counts && is(ColumnSpec::is_weighted_people))
        }
    }

    /// Returns the set of those who count in the `N` of a scan, given that of the `people` in its fit.
    pub(crate) fn counted_beside(&self, people: Target) -> Target {
        if !self.spec_of(people).is_some_and(|it| it.is_weighted_people() && !it.is_among_males()) {
            return people;
        }
        let recipe = |target| self.definition_in(target).map(|it| (&it.recipe, &it.sites));
        let is_counted = |&other: &Target| {
            self.spec_of(other).is_some_and(ColumnSpec::is_counted_people)
                && recipe(other) == recipe(people)
        };
        let found = match people {
            Target::Zero => None,
            Target::Column(at) => (at..self.columns.len()).map(Target::Column).find(is_counted),
            // A set that repeats an earlier one of the same recipe has no entry of its own.
            Target::Entry(at) => (at..self.view.entries.len())
                .chain((0..at).rev())
                .map(Target::Entry)
                .find(is_counted),
        };
        found.unwrap_or(people)
    }

    /// Returns whether a column enters only sums that a fit has weighted, because some of its scan's people have no
    /// weight.
    pub(crate) fn is_only_weighted(&self, target: Target) -> bool {
        let people = self.people_in(target).and_then(|it| self.spec_of(it));
        people.is_some_and(ColumnSpec::is_weighted_people)
            && self.spec_of(target).is_some_and(|it| it.role != Role::Outcome && !it.registered)
    }
}

/// Returns the pairs that differ at one or two sites, but only in who has weight there.
pub(super) fn differing_in_weight(job: &CheckJob, pairs: &Pairs) -> BTreeSet<Pair> {
    let mut found = BTreeSet::new();
    for scan in &job.scans {
        let traits = scan.columns.clone().filter(|&it| job.columns[it].spec.role == Role::Outcome);
        let same_traits = traits.flat_map(|own| {
            pairs.notable_targets(own).filter(move |&it| pairs.pair(own, it).counts < MIN_SITES)
        });
        let with_same_trait = BTreeSet::from_iter(same_traits.filter_map(|it| job.people_in(it)));
        for column in scan.columns.clone() {
            let (ours, is_comparable) = (job.people_of(column), job.comparable_with(column));
            let is_own_weighted = job.is_only_weighted(Target::Column(column));
            let follows_from_weights = |target| {
                let theirs = job.people_in(target).filter(|&it| it < Target::Column(ours));
                theirs.is_some_and(|theirs| {
                    !with_same_trait.contains(&theirs)
                        && pairs.pair(ours, theirs).differs == pairs.pair(column, target).differs
                        && (is_own_weighted || job.is_only_weighted(target))
                })
            };
            let near = pairs.notable_targets(column).filter(|&it| pairs.pair(column, it).is_near());
            let waived = near
                .filter(|it| !is_comparable(it) || !job.is_strict() && follows_from_weights(*it));
            found.extend(waived.map(|target| (column, target)));
        }
    }
    found
}
