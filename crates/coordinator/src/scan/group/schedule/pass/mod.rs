//! Decides which batch an analyst's scans run next, and which of them take part.
//!
//! The scans run each batch in one job, so that workers decode each chunk once for all of them. This
//! is known in databases as a shared or circular scan: a scan that starts later begins at the others'
//! position, and wraps around at the end.
//!
//! A batch gets only a few rounds, so that slowly converging variants do not delay the rest. Those
//! are deferred, and gathered into jobs with larger budgets. Such a job has only one scan, which
//! therefore never waits for another's hard rows.
//!
//! A scan is *wide* if a gateway has room for fewer of its rows than the window would hold, as with hundreds of
//! site columns. Each row then counts for the share of the window that it takes of that room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_protocol::room::RowRoom;
use cofit_protocol::site::{IterationBudget, MAX_GROUP_MEMBERS};
use cofit_protocol::{BATCH_VARIANTS, Selection};
use tokio::time::Instant;

use super::load::{Lane, Load};
use super::stage::Stage;
use super::window::MAX_BYTES_IN_FLIGHT;
use super::{Ending, JobWork, MemberId};
use crate::sites::JobFailure;

/// For how long after its first job a pass still pauses for scans that are being admitted. It covers
/// a script that submits its scans with one command each.
const MAX_PAUSE_AGE: Duration = Duration::from_secs(5);
/// A job takes no further member once it counts for this much in the window.
const MAX_JOB_BYTES: usize = 8 << 20;
/// Nor does it once a round would be this large if every row needed full Newton-Raphson rounds. This
/// is half of the largest message that a link accepts.
const MAX_ROUND_BYTES: usize = 128 << 20;

/// A job takes further batches up to this many parts. Its twenty rounds cost the nodes as much as three
/// parts' rows do, and take seconds whatever they carry.
const MAX_BUNDLED_PARTS: usize = 8;
/// It does so only for scans that have this many batches left, so that a scan's end, or a short scan,
/// is still spread over many workers. That is a minimal window of full jobs.
const MIN_BATCHES_TO_BUNDLE: usize = 128;
/// Nor does it if a row is expected to take more than this, as with dozens of shared columns.
const MAX_BUNDLED_ROW_BYTES: usize = 140;

/// What a scan has left to fit.
pub(in crate::scan) struct ScanWork {
    /// The batches that no job has taken.
    pub batches: BTreeSet<u32>,
    /// Returns the variants to fit in a batch.
    pub variants_of: Box<dyn Fn(u32) -> Selection + Send>,
    /// Returns the bytes that a site is expected to upload for a row, while a job holds it.
    pub row_bytes: Box<dyn Fn(IterationBudget) -> usize + Send>,
    pub priority: i32,
    /// The scan's place in the order of submission, in which a job lists its members.
    pub submitted: u64,
    /// Whether the scan must finish one batch alone before it shares a job. This keeps a scan that a
    /// site declines again and again from making the others' jobs start again.
    pub is_on_trial: bool,
}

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
    stages: [StageWork; Stage::COUNT],
    has_slot: bool,
    /// The failure of the last variant that was refused.
    refusal: Option<JobFailure>,
    /// The number of variants refused since a job last succeeded.
    refusals_in_a_row: u32,
    has_published: bool,
}

/// One scan's unfinished work at one stage.
#[derive(Default)]
struct StageWork {
    /// The variants that were deferred to this stage, and that no job has taken.
    waiting: Vec<VariantIndex>,
    /// The number of jobs whose rows are not yet in the ledger.
    jobs: usize,
    /// What a row counts for in the window because of a gateway's room, or zero if none has run out.
    room_bytes: usize,
}

impl ScanInPass {
    /// Returns what one row counts for in the window.
    fn row_bytes(&self, stage: Stage) -> usize {
        self.stages[stage.index()].room_bytes.max((self.work.row_bytes)(stage.budget()))
    }

    fn is_wide(&self, stage: Stage) -> bool {
        self.row_bytes(stage) > (self.work.row_bytes)(stage.budget())
    }

    /// Returns the list of variants for which a job at `stage` had no room.
    fn excess(&mut self, stage: Stage) -> &mut Vec<VariantIndex> {
        &mut self.stages[stage.max(Stage::FIRST_PASS.next()).index()].waiting
    }

    /// Returns whether the scan's first pass should wait until jobs have taken what it had no room for.
    fn is_ahead_of_its_excess(&self) -> bool {
        self.is_wide(Stage::FIRST_PASS) && self.is_due(Stage::FIRST_PASS.next())
    }

    /// Returns whether the scan has nothing left in its first `count` stages.
    fn has_finished_stages(&self, count: usize) -> bool {
        self.work.batches.is_empty()
            && self.stages[..count].iter().all(|stage| stage.waiting.is_empty() && stage.jobs == 0)
    }

    /// Returns whether a job's worth of variants waits at `stage`, or no more can join those that do.
    fn is_due(&self, stage: Stage) -> bool {
        let waiting = self.stages[stage.index()].waiting.len();
        waiting >= BATCH_VARIANTS as usize
            || (waiting > 0 && self.has_finished_stages(stage.index()))
    }

    /// Returns as many of `variants` as fit in one round of full Newton-Raphson and in a job's share of
    /// the gateways, and defers the rest. Only a model with hundreds of columns has any.
    fn defer_excess(&mut self, stage: Stage, variants: Selection) -> Selection {
        let row_bytes = (self.work.row_bytes)(IterationBudget::UntilConverged);
        let with_room = MAX_JOB_BYTES / self.stages[stage.index()].room_bytes.max(1);
        let max_rows = (MAX_ROUND_BYTES / row_bytes.max(1)).min(with_room).max(1);
        if variants.count() <= max_rows as u64 {
            return variants;
        }
        self.excess(stage).extend(variants.iter().skip(max_rows));
        variants.iter().take(max_rows).collect()
    }

    fn next_batch(&self, cursor: u32) -> Option<u32> {
        self.work.batches.range(cursor..).next().or(self.work.batches.first()).copied()
    }
}

impl Pass {
    /// Notes a scan that is being admitted. The pass counts as new if no other has a batch left.
    pub(super) fn reserve(&mut self, id: MemberId) {
        self.in_admission.insert(id);
        self.first_job.take_if(|_| self.scans.values().all(|scan| scan.work.batches.is_empty()));
    }

    pub(super) fn join(&mut self, id: MemberId, work: ScanWork, now: Instant) {
        self.in_admission.remove(&id);
        let stages = Default::default();
        let scan = ScanInPass {
            work,
            stages,
            has_slot: true,
            refusal: None,
            refusals_in_a_row: 0,
            has_published: false,
        };
        self.scans.insert(id, scan);
        self.last_join = Some(now);
    }

    pub(super) fn leave(&mut self, id: MemberId) {
        self.in_admission.remove(&id);
        self.scans.remove(&id);
        self.first_job.take_if(|_| self.scans.is_empty());
    }

    pub(super) fn set_priority(&mut self, id: MemberId, priority: i32) {
        self.scans.entry(id).and_modify(|scan| scan.work.priority = priority);
    }

    pub(super) fn has_job(&self, id: MemberId) -> bool {
        self.scans.get(&id).is_some_and(|scan| scan.stages.iter().any(|stage| stage.jobs > 0))
    }

    pub(super) fn is_unused(&self) -> bool {
        self.scans.is_empty() && self.in_admission.is_empty()
    }

    /// Returns how a scan ends, if it has nothing left to fit.
    pub(super) fn ending(&self, id: MemberId) -> Option<Ending> {
        let scan = self.scans.get(&id).filter(|scan| scan.has_finished_stages(Stage::COUNT))?;
        Some(scan.refusal.clone().map_or(Ending::Finished, Ending::WithRefusals))
    }

    /// Returns true once for each scan, when it has only deferred variants left.
    pub(super) fn take_slot_if_unneeded(&mut self, id: MemberId) -> bool {
        let scan = self.scans.get_mut(&id).filter(|scan| scan.has_finished_stages(1));
        scan.is_some_and(|scan| std::mem::take(&mut scan.has_slot))
    }

    /// Returns whether the pass is new and should wait for scans that are being admitted. It waits
    /// for as long as one joins it in every period of `patience`.
    pub(super) fn awaits_admission(&self, patience: Duration, now: Instant) -> bool {
        !self.in_admission.is_empty()
            && self.first_job.is_none_or(|at| now - at < MAX_PAUSE_AGE)
            && self.last_join.is_some_and(|at| now - at < patience)
    }

    /// Returns the scans that may run a batch: of those that have one left, the ones with the
    /// highest priority.
    fn runnable(&self) -> impl Iterator<Item = (MemberId, &ScanInPass)> {
        let may_run = |scan: &ScanInPass| {
            !scan.work.batches.is_empty()
                && !scan.is_ahead_of_its_excess()
                && (!scan.work.is_on_trial || scan.stages[Stage::FIRST_PASS.index()].jobs == 0)
        };
        let left = self.scans.iter().filter(move |(_, scan)| may_run(scan));
        let priority = left.clone().map(|(_, scan)| scan.work.priority).max();
        left.filter(move |(_, scan)| Some(scan.work.priority) == priority).map(|(&id, s)| (id, s))
    }

    /// Takes the next batch, and more of them while the job is small and the end is far.
    pub(super) fn next_batch(&mut self, now: Instant) -> Option<JobWork> {
        let mut work = self.take_batch(now)?;
        let is_long = |(_, scan): (_, &ScanInPass)| {
            scan.work.batches.len() >= MIN_BATCHES_TO_BUNDLE
                && !scan.work.is_on_trial
                && !scan.is_wide(Stage::FIRST_PASS)
        };
        let has_short_rows = work.bytes <= MAX_BUNDLED_ROW_BYTES * work.rows() as usize;
        let may_bundle = has_short_rows && work.members().all(|id| is_long((id, &self.scans[&id])));
        while may_bundle
            && work.parts.len() + self.runnable().count() <= MAX_BUNDLED_PARTS
            && self.runnable().all(is_long)
            && let Some(more) = self.take_batch(now)
        {
            work.parts.extend(more.parts);
            work.upload_bytes += more.upload_bytes;
            work.bytes += more.bytes;
        }
        Some(work)
    }

    /// Takes the next batch that a runnable scan needs, for all that need it.
    fn take_batch(&mut self, now: Instant) -> Option<JobWork> {
        let cursor = self.cursor;
        let on_trial = self.runnable().find(|(_, scan)| scan.work.is_on_trial);
        let is_trial = on_trial.is_some();
        let candidates: Vec<_> =
            on_trial.map_or_else(|| self.runnable().collect(), |one| vec![one]);
        let next = candidates.iter().filter_map(|(_, scan)| scan.next_batch(cursor));
        let batch = next.min_by_key(|batch| batch.wrapping_sub(cursor))?;
        let needs_it = candidates.iter().filter(|(_, scan)| scan.work.batches.contains(&batch));
        let ids: Vec<_> = needs_it.map(|&(id, _)| id).collect();
        let work = self.make_job(&ids, Stage::FIRST_PASS, |scan| {
            scan.work.batches.remove(&batch);
            (scan.work.variants_of)(batch)
        });
        if !is_trial {
            self.cursor = batch + u32::from(work.parts.len() == ids.len());
        }
        self.first_job.get_or_insert(now);
        Some(work)
    }

    /// Takes deferred variants that are due, from the scan and stage that have the fewest jobs. Unless
    /// the window `has_room`, they must have none, and the scan must not be wide.
    pub(super) fn next_deferred(&mut self, has_room: bool) -> Option<JobWork> {
        let due = self.scans.iter().flat_map(|(&id, scan)| {
            let may_run = move |stage| scan.is_due(stage) && (has_room || !scan.is_wide(stage));
            let stages = Stage::deferred().filter(move |&stage| may_run(stage));
            stages.map(move |stage| (scan.stages[stage.index()].jobs, stage, id))
        });
        let (_, stage, id) = due.min().filter(|&(jobs, ..)| has_room || jobs == 0)?;
        Some(self.make_job(&[id], stage, |scan| {
            let waiting = &mut scan.stages[stage.index()].waiting;
            waiting.sort_unstable();
            waiting.drain(..waiting.len().min(BATCH_VARIANTS as usize)).collect()
        }))
    }

    /// Takes variants from each of `ids` in turn, until the job is full.
    fn make_job(
        &mut self,
        ids: &[MemberId],
        stage: Stage,
        take: impl Fn(&mut ScanInPass) -> Selection,
    ) -> JobWork {
        let (mut parts, mut bytes, mut upload_bytes, mut worst_bytes) = (Vec::new(), 0, 0, 0);
        for id in ids.iter().take(MAX_GROUP_MEMBERS) {
            let has_room = bytes < MAX_JOB_BYTES && worst_bytes < MAX_ROUND_BYTES;
            let Some(scan) = self.scans.get_mut(id).filter(|_| has_room) else {
                break;
            };
            let variants = take(scan);
            let variants = scan.defer_excess(stage, variants);
            let rows = variants.count() as usize;
            bytes += rows * scan.row_bytes(stage);
            upload_bytes += rows * (scan.work.row_bytes)(stage.budget());
            worst_bytes += rows * (scan.work.row_bytes)(IterationBudget::UntilConverged);
            parts.push((*id, variants));
        }
        parts.sort_by_key(|(id, _)| self.scans[id].work.submitted);
        JobWork { stage, parts, upload_bytes, bytes }
    }

    /// Counts a job until [`Self::remove_job`] is called for it.
    pub(super) fn add_job(&mut self, lane: Lane, work: &JobWork) {
        self.load.add(lane, work.bytes);
        for id in work.members() {
            self.scans.entry(id).and_modify(|scan| scan.stages[work.stage.index()].jobs += 1);
        }
    }

    pub(super) fn remove_job(&mut self, lane: Lane, work: &JobWork) {
        self.load.remove(lane, work.bytes);
        for id in work.members() {
            self.scans.entry(id).and_modify(|scan| scan.stages[work.stage.index()].jobs -= 1);
        }
    }

    /// Notes a gateway's room for the rows of each member of `work`, which holds for later stages too.
    /// Returns whether the work is still as small as a new job, and counts for as much as that would.
    pub(super) fn fits_in(&mut self, work: &JobWork, rooms: &[RowRoom]) -> bool {
        let (mut bytes, mut room_bytes) = (0, 0);
        for ((id, variants), room) in work.parts.iter().zip(rooms) {
            let Some(scan) = self.scans.get_mut(id) else { continue };
            for stage in &mut scan.stages[work.stage.index()..] {
                stage.room_bytes = stage.room_bytes.max(MAX_BYTES_IN_FLIGHT / room.rows());
            }
            bytes += variants.count() as usize * scan.row_bytes(work.stage);
            room_bytes += variants.count() as usize * scan.stages[work.stage.index()].room_bytes;
        }
        bytes <= work.bytes && (room_bytes <= 2 * MAX_JOB_BYTES || work.rows() == 1)
    }

    /// Defers the variants of a job at `stage` that was too large.
    pub(super) fn take_back(&mut self, id: MemberId, stage: Stage, variants: &Selection) {
        self.scans.entry(id).and_modify(|scan| scan.excess(stage).extend(variants.iter()));
    }

    /// Notes that a scan's rows from a job at `stage` are in the ledger, apart from the `deferred` ones.
    pub(super) fn note_published(&mut self, id: MemberId, stage: Stage, deferred: &[VariantIndex]) {
        let Some(scan) = self.scans.get_mut(&id) else { return };
        scan.stages[stage.next().index()].waiting.extend(deferred);
        (scan.work.is_on_trial, scan.refusals_in_a_row) = (false, 0);
        scan.has_published = true;
    }

    /// Returns whether any job of a scan has succeeded since it joined.
    pub(super) fn has_published(&self, id: MemberId) -> bool {
        self.scans.get(&id).is_some_and(|scan| scan.has_published)
    }

    /// Returns an upper bound on the number of a scan's variants that wait for a job.
    pub(super) fn most_untaken(&self, id: MemberId) -> u64 {
        let Some(scan) = self.scans.get(&id) else { return 0 };
        let deferred: usize = scan.stages.iter().map(|stage| stage.waiting.len()).sum();
        (scan.work.batches.len() * BATCH_VARIANTS as usize + deferred) as u64
    }

    /// Notes that one of a scan's variants is refused, and returns how many have been in a row.
    pub(super) fn note_refusal(&mut self, id: MemberId, failure: JobFailure) -> u32 {
        let Some(scan) = self.scans.get_mut(&id) else { return 0 };
        scan.refusal = Some(failure);
        scan.refusals_in_a_row += 1;
        scan.refusals_in_a_row
    }
}

#[cfg(test)]
mod tests;
