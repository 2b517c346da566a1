//! The rebuild job, by which consenting sites accept their corrections and withdrawals.

use std::collections::BTreeSet;

use cofit_core::{Digest, SecureSum, SiteSet};

use super::column::{ColumnSource, ScanDefinition};
use super::coverage::outlasts_withdrawals;
use super::distance::update_span;
use super::edits::{Edits, find_edits};
use super::evaluate::Evaluator;
use super::history::{
    Body, Edit, Event, History, HistoryEntry, HistoryError, HistoryRecord, Known, PrivatePart,
    Standing, Values, View, agree,
};
use super::job::NewColumn;
use super::messages::gather;
use super::pair::{group_flags, sites_in_group};
use super::share::dominates_its_group;
use crate::Consortium;
use crate::counts::count_sites;

/// The result of a rebuild.
#[derive(Clone, Debug, PartialEq)]
pub struct Rebuilt {
    /// The record, which this site has stored.
    pub record: HistoryRecord,
    /// The sites whose data had changed, and which consented.
    pub accepted: SiteSet,
    /// The sites whose data have changed, but which did not consent.
    pub without_consent: SiteSet,
    /// The names of the columns that changed at this site. They are for its own operator only.
    pub changed_here: Vec<String>,
}

/// What a rebuild is told about single scans.
#[derive(Clone, Copy, Default)]
pub struct RebuildScans<'a> {
    /// Those that ran before there was a history. They are entered unchecked, as today's files give them.
    pub carry_over: &'a [ScanDefinition],
    /// The ids of those of them for which this site's files give other columns than were scanned. Their
    /// values count as lost here, until a later rebuild accepts the change.
    pub changed_here: &'a [String],
    /// The ids of the scans with whose lost people no later scan need be compared, by the approver's word.
    pub given_up: &'a [String],
}

/// Recomputes every column of the history from the sites' present files.
///
/// A site that `consents` keeps both the original and the recomputed digests, and from then
/// on counts either as unchanged. It also replaces the stored values, which
/// erases those of people who have withdrawn. A column that the files no longer yield keeps its other
/// stored values. `consents` is asked once the files have been read, so
/// that it can tell whether they are still those to which the operator consented.
///
/// Each `request` is applied once, so a replay returns the first result.
///
/// # Errors
///
/// Fails at this site alone if it cannot use its history. The job must then be abandoned.
pub async fn rebuild(
    consortium: &Consortium<'_>,
    history: &mut History,
    source: &impl ColumnSource,
    request: Digest,
    consents: impl FnOnce() -> bool,
    scans: RebuildScans<'_>,
    sum: &mut impl SecureSum,
) -> Result<Rebuilt, HistoryError> {
    agree(history, sum).await?;
    if let Some(id) = history.rebuild_record(request) {
        return Ok(Rebuilt::of(history.read(&id.to_string())?, Vec::new()));
    }
    let view = View::of(history);
    let evaluator = Evaluator::new(consortium, history, &view, source)?;
    let entries: Vec<&Known> = view.entries.iter().collect();
    // Who was scanned must be known before the withdrawn are taken out.
    evaluator.recompute_lost(view.entries.iter().filter(|it| it.entry.spec.is_analysed_people()));
    let Edits { now: recomputed, scanned, edits } =
        find_edits(&view, &evaluator, evaluator.recompute(&entries, true), scans.given_up);
    evaluator.values.as_ref().map(Values::check_writes).transpose()?;
    let changed =
        entries.iter().zip(recomputed.iter().zip(&edits)).filter(|&(known, (&digest, &edit))| {
            known.current != digest
                || (known.last_edit == Some(Edit::Emptied)) != (edit == Edit::Emptied)
        });
    let mut changed_here: BTreeSet<String> =
        changed.map(|(known, _)| known.entry.spec.name.clone()).collect();
    let given_up = entries.iter().zip(&scanned).filter(|(known, now)| known.scanned != **now);
    changed_here.extend(given_up.map(|(known, _)| known.entry.spec.name.clone()));
    changed_here.extend(scans.changed_here.iter().map(|id| format!("those of scan {id}")));
    let has_changed =
        !changed_here.is_empty() || view.needs_rebuild || evaluator.has_pending_withdrawals();

    let stays_approved = outlasts_withdrawals(&view, &evaluator);
    // No consent covers a change since release 0.1.0, which only this rebuild brings to light.
    let consent = has_changed && scans.changed_here.is_empty() && consents();
    let answers = gather(has_changed.then_some(consent), sum).await?;
    let sites_with = |wanted| {
        let sites = consortium.sites.iter().zip(&answers);
        sites.filter(|(_, answer)| **answer == Some(wanted)).map(|(site, _)| site.clone()).collect()
    };
    let (accepted, without_consent) = (sites_with(true), sites_with(false));
    let entered: BTreeSet<_> =
        history.bodies().flat_map(|b| &b.scans).map(|s| (&s.id, &s.sites)).collect();
    let absent = consortium.absent_sites();
    let (present, postponed): (Vec<_>, Vec<_>) = scans
        .carry_over
        .iter()
        .filter(|scan| !entered.contains(&(&scan.id, &scan.sites)))
        .partition(|scan| scan.sites.is_disjoint(&absent));
    let event =
        Event::Rebuild { request, accepted, without_consent, carried_over: postponed.is_empty() };
    let mut body = Body::new(consortium, history.next_number(), event);
    let mut part =
        enter_scans(consortium, &evaluator, &present, view.blur_secret, &mut body, sum).await?;
    for (entry, digests) in body.entries.iter().zip(&mut part.digests) {
        digests.take_if(|_| {
            entry.scan.is_some_and(|at| scans.changed_here.contains(&body.scans[at].id))
        });
    }
    part.has_reread_sets = consent || !has_changed;
    if consent {
        part.stays_approved = stays_approved;
        part.edits = edits;
        let sets = entries.iter().zip(scanned).filter(|it| it.0.entry.spec.is_analysed_people());
        part.scanned = sets.map(|(known, digest)| (known.reference(), digest)).collect();
        let mut recomputed = recomputed.into_iter();
        let by_record = entries.chunk_by(|a, b| a.record == b.record);
        part.recomputed =
            by_record.map(|r| (r[0].record, recomputed.by_ref().take(r.len()).collect())).collect();
    }
    if consent || view.withdrawals.is_none() && !view.needs_rebuild {
        part.withdrawals = Some(evaluator.withdrawals());
    }
    let parts = gather(history.seal(&part, &body, 0), sum).await?;
    let record = history.commit(body, parts)?;

    let view = View::of(history);
    let evaluator = Evaluator::new(consortium, history, &view, source)?;
    if let Some(values) = &evaluator.values {
        update_span(view.entries.iter(), evaluator.scope(), None, &[], &evaluator, values)?;
        values.retain(view.stored_digests())?;
    }
    Ok(Rebuilt::of(record, changed_here.into_iter().collect()))
}

impl Rebuilt {
    fn of(record: HistoryRecord, changed_here: Vec<String>) -> Self {
        let (accepted, without_consent) = match record.body.event.clone() {
            Event::Rebuild { accepted, without_consent, .. } => (accepted, without_consent),
            Event::Admission | Event::Freeze(_) => Default::default(),
        };
        Self { record, accepted, without_consent, changed_here }
    }
}

/// Adds the columns of `scans` to `body` without checking them, and returns this site's part.
async fn enter_scans(
    consortium: &Consortium<'_>,
    evaluator: &Evaluator<'_>,
    scans: &[&ScanDefinition],
    blur_secret: Digest,
    body: &mut Body,
    sum: &mut impl SecureSum,
) -> Result<PrivatePart, HistoryError> {
    let (mut part, mut columns) = (PrivatePart::default(), Vec::new());
    for (index, scan) in evaluator.scans(scans, sum).await?.into_iter().enumerate() {
        body.scans.push(scans[index].clone());
        for (position, spec) in scan.specs.into_iter().enumerate() {
            let summary = scan.summaries.as_ref().and_then(|all| all.get(position).copied());
            part.digests.push(summary.map(|summary| summary.digests));
            columns.push(NewColumn {
                scan: Some(index),
                spec,
                summary: summary.unwrap_or_default(),
            });
        }
    }
    let dominates = dominates_its_group(consortium, &columns, blur_secret, sum).await;
    let flags =
        columns.iter().zip(dominates).flat_map(|(c, does)| group_flags(consortium, c, does));
    let totals = count_sites(flags.collect(), sum).await;
    let counts = Vec::from_iter(totals.as_chunks().0.iter().copied().map(sites_in_group));
    for (column, nonzero) in columns.into_iter().zip(counts.chunks(consortium.groups.len())) {
        let NewColumn { scan, spec, .. } = column;
        let standing = Standing::exempt(&spec);
        body.entries.push(HistoryEntry { scan, spec, nonzero: nonzero.to_vec(), standing });
    }
    Ok(part)
}
