//! The part of the distance check that compares a trait or a covariate with combinations of earlier columns.
//!
//! Scans can be scaled and added, so a column must not equal such a combination in all but a few people.
//! Each site regresses it on the columns of the [same people](super::same_people), and a Cox model's
//! hazards on their [risk sets](super::risk_sets).
//!
//! Each site has its own coefficients, so none is opened. The sites open how many of them find that most
//! people cancel, and only then how many people remain.
//!
//! The strict policy's votes cover shared columns, so there this applies only to site covariates.

use std::collections::BTreeSet;

use cofit_core::SecureSum;

use super::remainder::Remainder;
use super::same_people::Regressions;
use super::{MIN_DIFFERING_PEOPLE, risk_sets};
use crate::checks::column::{ColumnSpec, Role};
use crate::checks::coverage::repeated_entries;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::HistoryError;
use crate::checks::job::{CheckJob, Target};
use crate::checks::outlier::MIN_LEVEL_PEOPLE;
use crate::checks::pair::Pairs;
use crate::counts::{Counts, count_sites};

/// Returns those of the sorted `columns` with which a combination of scans leaves only a few people. It takes
/// up to three rounds.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeSet<usize>, HistoryError> {
    let spec = |column: usize| &job.columns[column].spec;
    let applies =
        |&it: &usize| (spec(it).role.is_local() || !job.is_strict()) && !spec(it).is_variant();
    let tested = Vec::from_iter(columns.iter().copied().filter(applies));
    let Some(values) = evaluator.values.as_ref() else { return Ok(BTreeSet::new()) };
    let is_repeat = |&column: &usize| repeated_entries(job, pairs, column).next().is_some();
    let repeats = count_sites(tested.iter().map(is_repeat).collect(), sum).await;
    let new = tested.iter().zip(&repeats).filter(|it| *it.1 == 0).map(|it| *it.0);
    let new = Vec::from_iter(new);
    if new.is_empty() {
        return Ok(BTreeSet::new());
    }
    let is_set: fn(&ColumnSpec) -> bool = |spec| spec.role == Role::Analysed;
    let plain = Vec::from_iter(
        new.iter().copied().filter(|&it| !is_set(spec(it)) && !spec(it).is_hazard()),
    );
    let regressions = Regressions { job, pairs, columns, evaluator, values };
    let mut found = Vec::from_iter(regressions.remainders(&plain)?);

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
    Ok(with_few_people(job, found, sum).await)
}

/// Returns the columns of which one of the remainders `found` is of only a few people.
async fn with_few_people(
    job: &CheckJob<'_>,
    found: Vec<(usize, Remainder)>,
    sum: &mut impl SecureSum,
) -> BTreeSet<usize> {
    // A site covariate has its own coefficient, so other sites' people hide nobody.
    let is_local = |(column, _): &(usize, Remainder)| job.columns[*column].spec.role.is_local();
    let is_notable = |it: &(usize, Remainder)| {
        it.1.cancels && (!is_local(it) || (1..MIN_LEVEL_PEOPLE).contains(&it.1.people))
    };
    let sites = count_sites(found.iter().map(is_notable).collect(), sum).await;
    let notable = found.into_iter().zip(sites).filter(|it| it.1 > 0).map(|it| it.0);
    let (mut failed, shared): (Vec<_>, Vec<_>) = notable.partition(is_local);
    if !shared.is_empty() {
        let mut people = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
        shared.iter().for_each(|it| people.push(it.1.people));
        let people = people.sum(sum).await;
        let are_few = |&(at, _): &(usize, _)| (1..MIN_DIFFERING_PEOPLE).contains(&people.get(at));
        failed.extend(shared.into_iter().enumerate().filter(are_few).map(|it| it.1));
    }
    failed.into_iter().map(|it| it.0).collect()
}
