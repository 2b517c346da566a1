//! Rule 3: three or more scans that are safe in pairs, such as men, women and everyone, where one
//! person's sex is not recorded.
//!
//! A combination that singles out a site or a person cancels exactly at every other site. So each
//! site looks, alone, for the earlier scans that add up to the new one among its own people. Only
//! those few are then examined together, and no Gram matrix of the whole history is ever opened.

use std::cmp::Reverse;
use std::sync::Arc;

use cofit_core::{Digest, SecureSum};

use super::exposure::is_veiled;
use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::weights::{Examined, examine};
use crate::Refusal;
use crate::geometry::{Matrix, Order, Sketch, Sketches, eliminate};
use crate::history::{Part, Record};

/// The most scans that are examined together: those that the sites name, and the latest of those
/// that no one site can tell from earlier ones.
const MAX_NAMED: usize = 20;
const MAX_RECOMBINING: usize = 10;
/// How many of the latest scans are sketched after a restart, or when the sketches are full.
const RESKETCHED: usize = 1800;

/// `new_people` says that no earlier scan had the same people.
pub(super) async fn check(
    inquiry: &mut Inquiry<'_>,
    new_people: bool,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    if !inquiry.limits.weighs_columns() {
        return Ok(());
    }
    let mut scans = inquiry.earlier();
    scans.retain(|record| record.name.is_some());
    let scans = &scans[..];
    sketch_history(inquiry, scans).await;
    let (named, people_explained) = name_related(inquiry);
    let mine = scans.iter().map(|record| u64::from(named.contains(&record.id)));
    let mut votes =
        inquiry.count(mine.chain([u64::from(!people_explained)]).collect(), 1, sum).await?;
    let unexplained_sites = votes.pop().unwrap_or(0);
    inquiry.record.recombines_sites = new_people && unexplained_sites == 0;

    let mut related: Vec<usize> = (0..scans.len()).filter(|&at| votes[at] > 0).collect();
    related.sort_by_key(|&at| Reverse((votes[at], at)));
    related.truncate(MAX_NAMED);
    if inquiry.record.recombines_sites {
        let recombining = (0..scans.len()).rev().filter(|&at| scans[at].recombines_sites);
        related.extend(recombining.take(MAX_RECOMBINING));
    }
    related.sort();
    related.dedup();
    let mut related: Vec<_> = related.iter().map(|&at| scans[at].clone()).collect();
    let limits = inquiry.limits.near_exact();
    if related.iter().any(|record| is_veiled(inquiry.consortium, record)) {
        // A veil hides a site, but not a person.
        judge_together(inquiry, related.clone(), Limits { share: 1.0, ..limits }, sum).await?;
        related.retain(|record| !is_veiled(inquiry.consortium, record));
    }
    judge_together(inquiry, related, limits, sum).await
}

async fn judge_together(
    inquiry: &mut Inquiry<'_>,
    related: Vec<Arc<Record>>,
    limits: Limits,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    if related.is_empty() {
        return Ok(());
    }
    let scans = related.len() + 2;
    let examined = examine(inquiry, &[Case::Combined(related)], sum).await;
    super::judge(inquiry, &examined, limits, sum).await?;
    let Examined { case, total, .. } = &examined[0];
    if leaves_few_people(total, scans, limits.people) {
        let min_difference = inquiry.consortium.rules.min_difference;
        return Err(Refusal::FewPeopleDiffer { against: case.against(), min_difference });
    }
    Ok(())
}

async fn sketch_history(inquiry: &mut Inquiry<'_>, scans: &[Arc<Record>]) {
    if inquiry.history.sketches.is_full() {
        inquiry.history.sketches = Sketches::default();
    }
    let everyone = Digest::of("cofit everyone", &inquiry.everyone.analysed);
    if !inquiry.history.sketches.has(&everyone) {
        let sketch = Sketch::new(&inquiry.everyone.analysed.to_vec(), |_| 1.0);
        inquiry.history.sketches.absorb(vec![(everyone, sketch)]);
    }
    let mut wanted = scans[scans.len().saturating_sub(RESKETCHED)..].to_vec();
    wanted.retain(|record| !inquiry.history.sketches.has(&record.id));
    for records in wanted.chunks(12) {
        let mut batch = Vec::new();
        for record in records {
            batch.extend(sketch(&inquiry.load(record)).map(|sketch| (record.id, sketch)));
        }
        if inquiry.fault.is_none() {
            inquiry.history.sketches.absorb(batch);
        }
        tokio::task::yield_now().await;
    }
}

/// Who is analysed, and their outcome.
fn sketch(part: &Part) -> [Sketch; 2] {
    let people = part.analysed.to_vec();
    let outcome =
        |at: u32| part.columns.last().map_or(0.0, |y| y.values.by_place[at as usize] - y.mean);
    [Sketch::new(&people, |_| 1.0), Sketch::new(&people, outcome)]
}

/// The scans that add up to the new one here, and whether any do so for who is analysed.
fn name_related(inquiry: &Inquiry<'_>) -> (Vec<Digest>, bool) {
    let sketches = &inquiry.history.sketches;
    // With nearly as many columns as people, anything is a combination of everything.
    if 2 * sketches.rank() as u64 > inquiry.everyone.analysed.count() {
        return (Vec::new(), true);
    }
    let few_people = (inquiry.limits.people / 2).max(2) as f64;
    let slack = (few_people / inquiry.part.analysed.count().max(1) as f64).min(0.01);
    let [people, outcome] = sketch(&inquiry.part).map(|sketch| sketches.explain(sketch, slack));
    let people_explained = people.is_some();
    (people.into_iter().chain(outcome).flatten().collect(), people_explained)
}

/// Rule 1 for strata: whether the first `scans` columns, the new scan's last among them, are a
/// whole and its parts with a few people left over.
fn leaves_few_people(total: &Matrix, scans: usize, min_difference: u64) -> bool {
    let people = Matrix::from_fn(scans, scans, |i, j| total[(i, j)]);
    let found = eliminate(&people, &people.diagonal(), 1e-9, Order::AsGiven);
    let relation = found.remainders.column(scans - 1);
    let terms = |sign: f64| relation.iter().filter(|&&weight| weight * sign > 0.5).count();
    // Half, so that the blur never refuses what rule 1 allowed.
    (0.25..min_difference as f64 / 2.0).contains(&found.leftovers[scans - 1])
        && terms(1.0).min(terms(-1.0)) == 1
}
