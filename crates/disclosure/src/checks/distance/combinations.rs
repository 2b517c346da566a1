//! The part of the distance check that compares a trait or a covariate with combinations of earlier columns.
//!
//! Scans can be scaled and added, so a column must not equal such a combination in all but a few people, nor
//! a trait at all but one or two sites.
//! Each site regresses it on the columns of the [same people](super::same_people), and a Cox model's
//! hazards on their [risk sets](super::risk_sets). A trait is also regressed on single ones of [other people](other_people).
//! Sets of people are compared with those on [other sites](other_sites).
//!
//! Each site has its own coefficients, so none is opened. The sites open how many of them find that most
//! people cancel, and only then roughly how much remains, and of how many people.
//!
//! The strict policy's votes cover shared columns, so there this applies only to site covariates.

use std::collections::BTreeSet;

use cofit_core::SecureSum;

use super::remainder::Remainder;
use super::same_people::Regressions;
use super::{MIN_DIFFERING_PEOPLE, other_people, other_sites, risk_sets};
use crate::MIN_SITES;
use crate::checks::column::{ColumnSpec, Role};
use crate::checks::coverage::repeated_entries;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::HistoryError;
use crate::checks::job::{CheckJob, Target};
use crate::checks::outlier::{MAX_VARIANCE_SHARE, MIN_LEVEL_PEOPLE};
use crate::checks::pair::Pairs;
use crate::checks::share::are_dominated;
use crate::counts::count_sites;

/// A site rounds its squared residuals to a power of this, since they may be one person's.
const SQUARES_RATIO: f64 = 4.0;
/// A site's people hide nobody unless one of them has this share of all sites' squared residuals. That
/// leaves out the rounding of a file's values.
const MIN_SHARE_OF_POOLED: f64 = 0.005;
/// A site rounds its share of those squares to one part in this many.
const SHARE_STEPS: f64 = 16.0;
/// The sites' shares of a trait's residuals are weighed if some site has this share of its variation left.
const MIN_SHARE_LEFT: f64 = 0.01;
/// They are not if a site has this share left, since it may lack a term that the others have.
const MAX_SHARE_LEFT: f64 = 0.5;

/// The results of the check, which are the same at every site.
#[derive(Default)]
pub(crate) struct Combinations {
    /// The columns with which a combination of scans leaves only a few people, or one site.
    pub(crate) failed: BTreeSet<usize>,
    /// The columns that earlier ones largely explain at some site. Their result may rest on a scan that is held.
    pub(crate) explained: BTreeSet<usize>,
    /// The job's columns that were terms.
    pub(crate) terms: Vec<usize>,
}

/// Tests the sorted `columns`, in up to seven rounds.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<Combinations, HistoryError> {
    let spec = |column: usize| &job.columns[column].spec;
    let applies =
        |&it: &usize| (spec(it).role.is_local() || !job.is_strict()) && !spec(it).is_variant();
    let tested = Vec::from_iter(columns.iter().copied().filter(applies));
    let Some(values) = evaluator.values.as_ref() else { return Ok(Combinations::default()) };
    let is_repeat = |&column: &usize| repeated_entries(job, pairs, column).next().is_some();
    // The set of everyone is entered without a scan, so a set that repeats it may have no rows yet.
    let repeats_scan = |&column: &usize| {
        repeated_entries(job, pairs, column).any(|it| job.definition_in(it).is_some())
    };
    let flags = tested.iter().map(is_repeat).chain(tested.iter().map(repeats_scan));
    let repeats = count_sites(flags.collect(), sum).await;
    let [new, unscanned] = <[_; 2]>::from(repeats.split_at(tested.len())).map(|repeats| {
        Vec::from_iter(tested.iter().zip(repeats).filter(|it| *it.1 == 0).map(|it| *it.0))
    });
    let of_sites = other_sites::isolating(job, pairs, columns, &unscanned, values, sum).await;
    let with_sites = |mut results: Combinations| {
        results.explained.extend(&of_sites);
        results.failed.extend(&of_sites);
        Combinations { terms: columns.into(), ..results }
    };
    if new.is_empty() {
        return Ok(with_sites(Combinations::default()));
    }
    let is_set: fn(&ColumnSpec) -> bool = |spec| spec.role == Role::Analysed;
    let plain = Vec::from_iter(
        new.iter().copied().filter(|&it| !is_set(spec(it)) && !spec(it).is_hazard()),
    );
    let regressions = Regressions { job, pairs, columns, evaluator, values };
    let mut found = Vec::from_iter(regressions.remainders(&plain)?);
    found.extend(other_people::remainders(job, pairs, columns, &plain, evaluator, sum).await?);

    let [sets, hazards] = [is_set, ColumnSpec::is_hazard].map(|is_wanted| {
        Vec::from_iter(
            job.entries_and(columns).filter(|&it| job.spec_of(it).is_some_and(is_wanted)),
        )
    });
    for hazards in hazards {
        let is_tested = |&column: &usize| {
            let own = Target::Column(column);
            own == hazards || own > hazards && is_set(spec(column))
        };
        let tested = Vec::from_iter(new.iter().copied().filter(is_tested));
        let remainders = risk_sets::remainders(job, hazards, &sets, &tested, values)?;
        found.extend(tested.into_iter().zip(remainders));
    }
    Ok(with_sites(judge(job, found, sum).await))
}

/// Finds the columns of which one of the remainders `found` is nearly a few people's own, or a site's.
async fn judge(
    job: &CheckJob<'_>,
    found: Vec<(usize, Remainder)>,
    sum: &mut impl SecureSum,
) -> Combinations {
    let flags = found.iter().flat_map(|(column, left)| {
        let spec = &job.columns[*column].spec;
        // A site covariate has its own coefficient, so other sites' people hide nobody.
        let may_hide = spec.role.is_local() && !(1..MIN_LEVEL_PEOPLE).contains(&left.people);
        let is_trait = spec.role == Role::Outcome && !spec.is_from_times();
        let [can_tell, differs, is_unrelated] =
            [0.0, MIN_SHARE_LEFT, MAX_SHARE_LEFT].map(|it| is_trait && left.share_left >= Some(it));
        let is_explained = left.cancels || left.share_left.is_some_and(|it| it < MAX_SHARE_LEFT);
        [is_explained, left.cancels && !may_hide, can_tell, differs, is_unrelated]
    });
    let sites = count_sites(flags.collect(), sum).await;
    let (mut failed, mut counted, mut weighed) = (BTreeSet::new(), Vec::new(), Vec::new());
    let mut explained = BTreeSet::new();
    for ((column, left), &[explaining, cancelling, telling, differing, unrelated]) in
        found.into_iter().zip(sites.as_chunks().0)
    {
        explained.extend((explaining > 0).then_some(column));
        if cancelling > 0 && job.columns[column].spec.role.is_local() {
            failed.insert(column);
        } else if cancelling > 0 {
            counted.push((column, left));
        }
        weighed.extend(
            (telling >= MIN_SITES && differing > 0 && unrelated == 0)
                .then_some((column, left.share_left.map_or(0.0, |_| left.squares))),
        );
    }
    if !counted.is_empty() {
        let (columns, remainders): (Vec<_>, Vec<_>) = counted.into_iter().unzip();
        let are_few = columns.into_iter().zip(are_of_few_people(&remainders, sum).await);
        failed.extend(are_few.filter(|it| it.1).map(|it| it.0));
    }
    let (columns, weights): (Vec<_>, Vec<_>) =
        weighed.into_iter().filter(|it| !failed.contains(&it.0)).unzip();
    if !columns.is_empty() {
        let dominated =
            columns.into_iter().zip(are_dominated(&weights, job.view.blur_secret, sum).await);
        failed.extend(dominated.filter(|it| it.1).map(|it| it.0));
    }
    Combinations { failed, explained, terms: Vec::new() }
}

/// Says for each of the `remainders` whether only a few people of all sites stand out in it, and have much of it.
pub(super) async fn are_of_few_people(
    remainders: &[Remainder],
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    let coarse = |left: &Remainder| SQUARES_RATIO.powf(left.squares.log(SQUARES_RATIO).round());
    let pooled = sum.sum_f64(remainders.iter().map(coarse).collect()).await;
    let mine = remainders.iter().zip(pooled).flat_map(|(left, pooled)| {
        let people = match left.people {
            _ if left.largest_square <= MIN_SHARE_OF_POOLED * pooled => 0,
            // Rounding hides a difference that is hardly larger.
            0 => MIN_DIFFERING_PEOPLE,
            people => people,
        };
        let share =
            if (1..MIN_DIFFERING_PEOPLE).contains(&people) { coarse(left) / pooled } else { 0.0 };
        [people as i64, (SHARE_STEPS * share).round() as i64]
    });
    let totals = sum.sum_i64(mine.collect()).await;
    let are_few = |&[people, share]: &[i64; 2]| {
        people < MIN_DIFFERING_PEOPLE as i64 && share as f64 > SHARE_STEPS * MAX_VARIANCE_SHARE
    };
    totals.as_chunks().0.iter().map(are_few).collect()
}
