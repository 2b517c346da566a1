//! The distance check of the strict policy: a new column must be far from every linear combination
//! of earlier ones, at three sites.
//!
//! Each site regresses the column on its own history and votes. No total of products is opened. A
//! column that is exactly a combination of earlier ones at every site, as women are everyone less
//! men, reveals nothing new and passes too.
//!
//! The standard policy applies a narrower check to who is analysed, which is in [`people`]. The strict
//! policy adds that for a set which a rebuild has changed, since a vote compares it only with earlier ones.
//! Traits and covariates that get no votes are tested in [`combinations`].

mod ballot;
mod called;
pub(crate) mod cases;
pub(crate) mod combinations;
mod factor;
mod other_people;
mod other_sites;
mod people;
pub(crate) mod polygenic;
mod remainder;
mod risk_sets;
mod same_people;
mod span;
pub(crate) mod subtraction;
pub(crate) mod unlisted;
mod widened;

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, SiteSet};

use self::ballot::{Combination, Voter};
pub(crate) use self::called::{Class, Classes};
pub(crate) use self::factor::{common_people, dot};
use self::people::Comparison;
pub(crate) use self::span::{KeptFactors, Scope, update_span};
use super::column::Role;
use super::evaluate::Evaluator;
use super::history::{HistoryError, Values};
use super::job::{CheckJob, Target};
use super::messages::gather_within;
use super::outlier::Spread;
use super::pair::Pairs;
use super::verdict::Voters;
use crate::MIN_SITES;
use crate::counts::count_sites;
pub(crate) use people::MIN_DIFFERING_PEOPLE;

/// The weight, in people, that must be left of a column at a site for the site's vote.
const MIN_RESIDUAL_PEOPLE: f64 = 50.0;
/// The share of its pooled weight that must also be left of a trait or an unregistered covariate.
const MIN_RESIDUAL_SHARE: f64 = 0.0025;
/// Each site rounds a column's weight down to a multiple of this before it is pooled.
const WEIGHT_STEP_PEOPLE: f64 = 100.0;

/// Returns whether a column that repeats `target` must be tested all the same, against the columns
/// before that one.
///
/// An entry may have no votes because the standard policy or release 0.1.0 admitted it, or because
/// release 0.2.0 recorded an approval without its values and variants. It is trusted only in its own
/// scan, and for a difference that sites have consented to. Under either policy, the votes for a set of
/// people do not extend to what a rebuild has made of it. The standard policy has tested no trait or
/// covariate, so none of those vouches for a set of people that it equals.
pub(crate) fn must_retest(job: &CheckJob, pairs: &Pairs, column: usize, target: Target) -> bool {
    let Some(spec) = job.spec_of(target) else { return false };
    if !job.is_strict() && spec.role != Role::Analysed {
        return true;
    }
    let Target::Entry(index) = target else { return false };
    let known = &job.view.entries[index];
    let own = job.scan_of(column).map(|scan| &scan.submission.scan.id);
    let history =
        pairs.notable_targets(column).filter(|target| !matches!(target, Target::Column(_)));
    let totals = history.map(|other| pairs.pair(column, other));
    let lacks_votes = job.is_strict()
        && known.scan().is_some_and(|scan| Some(&scan.id) != own)
        && known.voters().is_some_and(|voters| voters.0.is_empty());
    lacks_votes && !totals.clone().any(|pair| pair.is_near())
        || has_other_people(job, pairs, column, target)
}

/// Returns whether `target` lent its votes to other people than a rebuild has since made of it.
fn has_other_people(job: &CheckJob, pairs: &Pairs, column: usize, target: Target) -> bool {
    job.columns[column].spec.role == Role::Analysed
        && matches!(target, Target::Entry(index) if job.view.entries[index].voters().is_some())
        && pairs.changes.is_rebuilt(target)
        && !pairs.pair(column, Target::Zero).is_near()
}

/// Returns whether a column was first admitted by consent to a difference from an earlier one, so that
/// it could never get three votes.
fn rests_on_consent(pairs: &Pairs, column: usize) -> bool {
    let totals = pairs.notable_targets(column).map(|target| pairs.pair(column, target));
    totals.take_while(|pair| pair.differs > 0).any(|pair| pair.is_near())
}

/// How much one person's difference in a column amounts to at this site.
#[derive(Clone, Copy, Default)]
pub(crate) struct Scale {
    /// The difference that counts as one whole person, or zero for a column of zeros.
    unit: f64,
    /// The weight of the whole column, in people.
    weight: f64,
}

impl Scale {
    pub(crate) fn of(spread: &Spread, values: &[f64], analysed: &[f64]) -> Self {
        let (centre, unit) = match spread.has_three_values {
            true => (spread.mean, spread.deviation),
            false if spread.min < spread.max => (0.0, spread.max - spread.min),
            false => (0.0, spread.max.abs()),
        };
        let present = values.iter().zip(analysed).filter(|(x, is)| **is != 0.0 && !x.is_nan());
        let weight = present.map(|(x, _)| ((x - centre) / unit).powi(2).min(1.0)).sum();
        Self { unit, weight: if unit > 0.0 { weight } else { 0.0 } }
    }
}

/// The results of the distance check for the columns of a job.
pub(crate) struct Distances {
    results: Vec<Distance>,
    /// The index of each column's result. Equal columns of one job share the result of the first.
    indices: BTreeMap<usize, usize>,
    pub(crate) classes: Classes,
    /// The results among the people who have calls, each with its column.
    pub(crate) among_called: Vec<(usize, Distance)>,
    /// The results of the repeats that have [further variants](widened), and those of new or changed sets against
    /// the people who were scanned before an edit.
    pub(crate) further: BTreeMap<usize, Distance>,
}

/// The result of the distance check for one column.
pub(crate) struct Distance {
    /// The sites that voted for it, if there are three. Their votes stand even if an earlier scan of
    /// the job is held, because regressing on fewer columns leaves no less.
    pub(crate) voters: Option<Voters>,
    /// The terms of each combination that every site confirmed.
    pub(crate) combinations: Vec<Vec<Target>>,
    /// Whether it might pass if the job's earlier scans were not there.
    pub(crate) may_pass_alone: bool,
    /// An earlier set that a site has lost, if the column fails for want of a comparison with it.
    pub(crate) lost: Option<Target>,
}

impl Distances {
    /// Applies the check to these `columns` of the job.
    pub(crate) async fn sum(
        job: &CheckJob<'_>,
        pairs: &Pairs,
        columns: &[usize],
        evaluator: &Evaluator<'_>,
        values: &Values<'_>,
        sum: &mut impl SecureSum,
    ) -> Result<Self, HistoryError> {
        let classes = Classes::find(job, pairs, columns, evaluator, sum).await?;
        let everyone = (0..job.columns.len()).filter(|&column| job.columns[column].scan.is_none());
        let applies = |&c: &usize| evaluator.scope().has(job.columns[c].spec.role);
        let columns: Vec<usize> = everyone.chain(columns.iter().copied().filter(applies)).collect();
        let (tested, indices) = choose_tested(job, pairs, &columns);
        let is_set = |&column: &usize| job.columns[column].spec.role == Role::Analysed;
        let sets = Vec::from_iter(columns.iter().copied().filter(is_set));
        let among_called = classes.compare_sets(job, pairs, &sets, evaluator, values, sum).await?;
        let mut further = widened::sum(job, pairs, &sets, evaluator, values, sum).await?;
        if pairs.changes.has_edited_sets {
            let new = Vec::from_iter(sets.iter().copied().filter(|at| indices.contains_key(at)));
            let comparison =
                Comparison { scope: Scope::ScannedPeople, ..Comparison::new(&sets, &new) };
            let results = people::sum(job, pairs, comparison, evaluator, values, sum).await?;
            further.extend(new.into_iter().zip(results));
        }
        if !job.is_strict() {
            let results =
                people::sum(job, pairs, Comparison::new(&sets, &tested), evaluator, values, sum);
            return Ok(Self { results: results.await?, indices, classes, among_called, further });
        }
        let mut results = Self::vote(job, pairs, &columns, &tested, evaluator, values, sum).await?;
        let is_changed = |&column: &usize| {
            pairs.notable_targets(column).any(|target| {
                pairs.pair(column, target).differs == 0
                    && has_other_people(job, pairs, column, target)
            })
        };
        let changed = Vec::from_iter(tested.into_iter().filter(is_changed));
        let comparison = Comparison::new(&sets, &changed);
        let counted = people::sum(job, pairs, comparison, evaluator, values, sum).await?;
        for (column, counted) in changed.into_iter().zip(counted) {
            let fails = counted.voters.is_none() && counted.combinations.is_empty();
            if fails || rests_on_consent(pairs, column) {
                results[indices[&column]] = counted;
            }
        }
        Ok(Self { results, indices, classes, among_called, further })
    }

    /// Has the sites vote on the `tested` ones of these `columns`, in at most four rounds.
    async fn vote(
        job: &CheckJob<'_>,
        pairs: &Pairs,
        columns: &[usize],
        tested: &[usize],
        evaluator: &Evaluator<'_>,
        values: &Values<'_>,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<Distance>, HistoryError> {
        if tested.is_empty() {
            return Ok(Vec::new());
        }
        let weights = tested.iter().map(|&column| {
            let weight = job.columns[column].summary.scale.weight;
            if has_relative_threshold(job, column) {
                (weight / WEIGHT_STEP_PEOPLE) as i64
            } else {
                0
            }
        });
        let weights = sum.sum_i64(weights.collect()).await.into_iter();
        let thresholds = weights
            .map(|w| MIN_RESIDUAL_PEOPLE.max(MIN_RESIDUAL_SHARE * WEIGHT_STEP_PEOPLE * w as f64));
        let tests: Vec<(usize, f64)> = tested.iter().copied().zip(thresholds).collect();

        let voter = Voter::new(job, pairs, columns, evaluator, values)?;
        let ballots = gather_within(voter.ballots(&tests)?, usual_bytes(tests.len()), sum).await?;
        if ballots.iter().any(|ballots| ballots.len() != tests.len()) {
            return Err(HistoryError::Peer);
        }
        let proposals = |index: usize| -> BTreeSet<&Combination> {
            ballots.iter().filter_map(|ballots| ballots[index].proposal.as_ref()).collect()
        };
        let mut flags = Vec::new();
        for (index, &(column, threshold)) in tests.iter().enumerate() {
            flags.push(voter.might_vote_on_history_alone(column, threshold));
            flags.extend(
                proposals(index).into_iter().map(|proposal| voter.confirms(column, proposal)),
            );
        }
        let mut totals = count_sites(flags, sum).await.into_iter();
        let results = (0..tests.len()).map(|index| {
            let votes = job
                .consortium
                .sites
                .iter()
                .zip(&ballots)
                .filter(|(_, ballots)| ballots[index].vote);
            let voters: SiteSet = votes.map(|(site, _)| site.clone()).collect();
            let might_get_votes = totals.next() >= Some(MIN_SITES);
            let confirmed =
                proposals(index).into_iter().filter(|_| totals.next() == Some(ballots.len()));
            let combinations: Vec<Vec<Target>> =
                confirmed.map(|terms| terms.iter().map(|&(term, _)| term).collect()).collect();
            Distance {
                voters: (voters.len() >= MIN_SITES).then(|| Voters(vec![voters])),
                may_pass_alone: might_get_votes || !combinations.is_empty(),
                combinations,
                lost: None,
            }
        });
        Ok(results.collect())
    }

    /// Returns a column's result, or `None` if it was not tested.
    pub(crate) fn of(&self, column: usize) -> Option<&Distance> {
        self.indices.get(&column).map(|&index| &self.results[index])
    }
}

/// Returns the length of a site's votes on this many columns, with room for a few combinations.
fn usual_bytes(columns: usize) -> usize {
    32 + 2 * columns
}

/// Returns those of `columns` that need a test of their own, and which test serves each column.
fn choose_tested(
    job: &CheckJob,
    pairs: &Pairs,
    columns: &[usize],
) -> (Vec<usize>, BTreeMap<usize, usize>) {
    let (mut tested, mut indices) = (Vec::new(), BTreeMap::new());
    for &column in columns.iter().filter(|&&column| job.columns[column].scan.is_some()) {
        let repeats = |target| pairs.pair(column, target).differs == 0;
        let always_lends_votes = |target| match target {
            Target::Zero => true,
            Target::Entry(index) => {
                job.view.entries[index].voters().is_some()
                    && !must_retest(job, pairs, column, target)
            }
            Target::Column(index) => job.columns[index].scan.is_none(),
        };
        if !pairs
            .notable_targets(column)
            .any(|target| repeats(target) && always_lends_votes(target))
        {
            let first = tested.iter().position(|&earlier| repeats(Target::Column(earlier)));
            indices.insert(column, first.unwrap_or(tested.len()));
            tested.extend(first.is_none().then_some(column));
        }
    }
    (tested, indices)
}

/// Returns whether a column's threshold grows with its weight, which holds for all but who is
/// analysed and the registered covariates.
fn has_relative_threshold(job: &CheckJob, column: usize) -> bool {
    let spec = &job.columns[column].spec;
    spec.role != Role::Analysed && !spec.registered
}
