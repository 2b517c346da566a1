//! Decides which batch an analyst's scans run next, and which of them take part.
//!
//! The scans run each batch in one job, so that workers decode each chunk once for all of them. This
//! is known in databases as a shared or circular scan: a scan that starts later begins at the others'
//! position, and wraps around at the end.
//!
//! A batch gets only a few rounds, so that slowly converging variants do not delay the rest. Those
//! are deferred, and all scans' deferred variants are gathered into jobs that run until they converge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_protocol::site::{IterationBudget, MAX_GROUP_MEMBERS};
use cofit_protocol::{BATCH_VARIANTS, Selection};
use tokio::time::Instant;

use super::MemberId;
use super::window::Load;

/// For how long after its first job a pass still pauses for scans that are being admitted. It covers
/// a script that submits its scans with one command each.
const MAX_PAUSE_AGE: Duration = Duration::from_secs(5);
/// A job takes no further member once a site is expected to upload this much for it.
const MAX_JOB_BYTES: usize = 8 << 20;
/// Nor does it once a round would be this large if every row needed full Newton-Raphson rounds. This
/// is half of the largest message that a link accepts.
const MAX_ROUND_BYTES: usize = 128 << 20;
/// The number of deferred variants, over all scans, that is worth the many rounds of a job.
const MIN_GATHERED_VARIANTS: usize = 4 * BATCH_VARIANTS as usize;

/// What a scan has left to fit.
pub(in crate::scan) struct ScanWork {
    /// The batches that no job has taken.
    pub batches: BTreeSet<u32>,
    /// Returns the variants to fit in a batch.
    pub variants_of: Box<dyn Fn(u32) -> Selection + Send>,
    /// Returns the bytes that a site is expected to upload for a row, while a job holds it.
    pub row_bytes: Box<dyn Fn(IterationBudget) -> usize + Send>,
    pub priority: i32,
    /// Whether the scan must finish one batch alone before it shares a job. This keeps a scan that a
    /// site declines again and again from making the others' jobs start again.
    pub is_on_trial: bool,
}

/// The variants of each member of a job.
pub(super) type Parts = Vec<(MemberId, Selection)>;

/// The scans of one analyst, and their position in the genome.
#[derive(Default)]
pub(super) struct Pass {
    scans: BTreeMap<MemberId, ScanInPass>,
    in_admission: BTreeSet<MemberId>,
    /// The batch from which the search for the next batch starts.
    cursor: u32,
    last_join: Option<Instant>,
    first_job: Option<Instant>,
    /// The jobs that have been made and whose rows are not yet in the ledger.
    pub load: Load,
}

struct ScanInPass {
    work: ScanWork,
    deferred: Vec<VariantIndex>,
    /// The numbers of those jobs that the scan is in. It has no use for their bytes.
    load: Load,
}

impl ScanInPass {
    fn has_had_every_batch(&self) -> bool {
        self.work.batches.is_empty() && self.load.jobs(IterationBudget::FirstPass) == 0
    }

    /// Returns as many of `variants` as fit in one round of full Newton-Raphson, and defers the rest.
    /// Only a model with hundreds of columns has any.
    fn defer_excess(&mut self, variants: Selection) -> Selection {
        let row_bytes = (self.work.row_bytes)(IterationBudget::UntilConverged);
        let max_rows = (MAX_ROUND_BYTES / row_bytes.max(1)).max(1);
        if variants.count() <= max_rows as u64 {
            return variants;
        }
        self.deferred.extend(variants.iter().skip(max_rows));
        variants.iter().take(max_rows).collect()
    }

    fn next_batch(&self, cursor: u32) -> Option<u32> {
        self.work.batches.range(cursor..).next().or(self.work.batches.first()).copied()
    }
}

impl Pass {
    /// Notes a scan that is being admitted.
    pub(super) fn reserve(&mut self, id: MemberId) {
        self.in_admission.insert(id);
    }

    pub(super) fn join(&mut self, id: MemberId, work: ScanWork) {
        self.in_admission.remove(&id);
        self.scans.insert(id, ScanInPass { work, deferred: Vec::new(), load: Load::default() });
        self.last_join = Some(Instant::now());
    }

    pub(super) fn leave(&mut self, id: MemberId) {
        self.in_admission.remove(&id);
        self.scans.remove(&id);
        self.first_job.take_if(|_| self.scans.is_empty());
    }

    pub(super) fn set_priority(&mut self, id: MemberId, priority: i32) {
        self.scans.entry(id).and_modify(|scan| scan.work.priority = priority);
    }

    pub(super) fn is_unused(&self) -> bool {
        self.scans.is_empty() && self.in_admission.is_empty() && self.load.is_idle()
    }

    /// Returns whether all of a scan's rows are in the ledger.
    pub(super) fn is_finished(&self, id: MemberId) -> bool {
        self.scans.get(&id).is_some_and(|scan| {
            scan.work.batches.is_empty() && scan.deferred.is_empty() && scan.load.is_idle()
        })
    }

    /// Returns whether the pass is new and should wait for scans that are being admitted. It waits
    /// for as long as one joins it in every period of `patience`.
    pub(super) fn awaits_admission(&self, patience: Duration) -> bool {
        !self.in_admission.is_empty()
            && self.first_job.is_none_or(|at| at.elapsed() < MAX_PAUSE_AGE)
            && self.last_join.is_some_and(|at| at.elapsed() < patience)
    }

    /// Returns the scans that may run a batch: of those that have one left, the ones with the
    /// highest priority.
    fn runnable(&self) -> impl Iterator<Item = (MemberId, &ScanInPass)> {
        let may_run = |scan: &ScanInPass| {
            !scan.work.batches.is_empty() && (!scan.work.is_on_trial || scan.load.is_idle())
        };
        let left = self.scans.iter().filter(move |(_, scan)| may_run(scan));
        let priority = left.clone().map(|(_, scan)| scan.work.priority).max();
        left.filter(move |(_, scan)| Some(scan.work.priority) == priority).map(|(&id, s)| (id, s))
    }

    pub(super) fn runnable_count(&self) -> usize {
        self.runnable().count()
    }

    /// Takes the next batch that a runnable scan needs, for all that need it. Returns their parts
    /// and the job's bytes.
    pub(super) fn next_batch(&mut self) -> Option<(Parts, usize)> {
        let (cursor, budget) = (self.cursor, IterationBudget::FirstPass);
        let on_trial = self.runnable().find(|(_, scan)| scan.work.is_on_trial);
        let is_trial = on_trial.is_some();
        let candidates: Vec<_> =
            on_trial.map_or_else(|| self.runnable().collect(), |one| vec![one]);
        let next = candidates.iter().filter_map(|(_, scan)| scan.next_batch(cursor));
        let batch = next.min_by_key(|batch| batch.wrapping_sub(cursor))?;
        let needs_it = candidates.iter().filter(|(_, scan)| scan.work.batches.contains(&batch));
        let ids: Vec<_> = needs_it.map(|&(id, _)| id).collect();
        let (parts, bytes) = self.make_job(&ids, budget, |scan| {
            scan.work.batches.remove(&batch);
            (scan.work.variants_of)(batch)
        });
        if !is_trial {
            self.cursor = batch + u32::from(parts.len() == ids.len());
        }
        self.first_job.get_or_insert_with(Instant::now);
        Some((parts, bytes))
    }

    /// Takes the deferred variants of all scans, if there are enough or a scan needs only those to
    /// finish. Returns their parts and the job's bytes.
    pub(super) fn next_deferred(&mut self) -> Option<(Parts, usize)> {
        let waiting = || self.scans.iter().filter(|(_, scan)| !scan.deferred.is_empty());
        let is_due = |scan: &ScanInPass| {
            scan.deferred.len() >= BATCH_VARIANTS as usize || scan.has_had_every_batch()
        };
        let gathered: usize = waiting().map(|(_, scan)| scan.deferred.len()).sum();
        if gathered < MIN_GATHERED_VARIANTS && !waiting().any(|(_, scan)| is_due(scan)) {
            return None;
        }
        let ids: Vec<_> = waiting().map(|(&id, _)| id).collect();
        Some(self.make_job(&ids, IterationBudget::UntilConverged, |scan| {
            scan.deferred.sort_unstable();
            scan.deferred.drain(..scan.deferred.len().min(BATCH_VARIANTS as usize)).collect()
        }))
    }

    /// Takes variants from each of `ids` in turn, until the job is full.
    fn make_job(
        &mut self,
        ids: &[MemberId],
        budget: IterationBudget,
        take: impl Fn(&mut ScanInPass) -> Selection,
    ) -> (Parts, usize) {
        let (mut parts, mut bytes, mut worst_bytes) = (Vec::new(), 0, 0);
        for id in ids.iter().take(MAX_GROUP_MEMBERS) {
            let has_room = bytes < MAX_JOB_BYTES && worst_bytes < MAX_ROUND_BYTES;
            let Some(scan) = self.scans.get_mut(id).filter(|_| has_room) else {
                break;
            };
            let variants = take(scan);
            let variants = scan.defer_excess(variants);
            let rows = variants.count() as usize;
            bytes += rows * (scan.work.row_bytes)(budget);
            worst_bytes += rows * (scan.work.row_bytes)(IterationBudget::UntilConverged);
            scan.load.add(budget, 0);
            parts.push((*id, variants));
        }
        (parts, bytes)
    }

    /// Notes that a scan's rows from one job are in the ledger, apart from the `deferred` ones.
    pub(super) fn note_published(
        &mut self,
        id: MemberId,
        budget: IterationBudget,
        deferred: &[VariantIndex],
    ) {
        let Some(scan) = self.scans.get_mut(&id) else { return };
        scan.load.remove(budget, 0);
        scan.deferred.extend(deferred);
        scan.work.is_on_trial = false;
    }
}

#[cfg(test)]
mod tests;
