//! Decides which batch the scans of one freeze run next, and which of them take part.
//!
//! The scans run each batch in one job, so that workers decode each chunk once for all of them. This
//! is known in databases as a shared or circular scan: a scan that starts later begins at the others'
//! position, and wraps around at the end.
//!
//! The analyst who has the least in flight chooses each job's batches, so analysts get equal shares of the
//! window. The scans of the others in that analyst's [`company`] take part if they need the same batches.
//!
//! A batch gets only a few rounds, so that slowly converging variants do not delay the rest. Those
//! are deferred, and gathered into jobs with larger budgets. Such a job has only one scan, which
//! therefore never waits for another's hard rows.
//!
//! A scan is *wide* if a gateway has room for fewer of its rows than the window would hold, as with hundreds of
//! site columns. Each row then counts for the share of the window that it takes of that room.

mod arrivals;
mod company;
mod scan;

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_protocol::room::RowRoom;
use cofit_protocol::site::{IterationBudget, MAX_GROUP_MEMBERS, MAX_JOB_PARTS};
use cofit_protocol::{BATCH_VARIANTS, Selection};
use tokio::time::Instant;

use self::arrivals::Arrivals;
use self::company::{BatchCost, Company, companies};
use self::scan::ScanInPass;
pub(in crate::scan) use self::scan::ScanWork;
use super::stage::Stage;
use super::window::{DeferredRoom, JobSize, MAX_BYTES_IN_FLIGHT};
use super::{Ending, JobWork, MemberId};
use crate::sites::JobFailure;

/// A job takes no further member once it counts for this much in the window.
const MAX_JOB_BYTES: usize = 8 << 20;
/// Nor does it once a round would be this large if every row needed full Newton-Raphson rounds. This
/// is half of the largest message that a link accepts.
const MAX_ROUND_BYTES: usize = 128 << 20;

/// The parts that one place in the window holds if the scans are few. A lone scan's batch is too little
/// to keep a worker busy for a round trip.
const PARTS_PER_PLACE: usize = 8;
/// A job takes several batches only while one of its scans has this many left, so that a scan's end, or a
/// short scan, is still spread over many workers. That is a minimal window of full places.
const MIN_BATCHES_TO_BUNDLE: usize = 128;
/// Nor does it if a row is expected to take more than this, as with dozens of shared columns.
const MAX_BUNDLED_ROW_BYTES: usize = 140;
/// When analysts' shares are compared, a place counts for at least this many bytes, which is about a week's batch.
const MIN_PLACE_WEIGHT: usize = 1 << 20;

/// The scans of one freeze, and their positions in the genome.
#[derive(Default)]
pub(super) struct Pass {
    scans: BTreeMap<MemberId, ScanInPass>,
    analysts: BTreeMap<String, Arrivals>,
    /// For each [`Company`], the batch from which the search for the next batch starts.
    cursors: [u32; 2],
}

/// The scans that may take part in the next job.
struct Candidates {
    /// Those of the analyst whose turn it is. The job has only batches that they need.
    leading: Vec<MemberId>,
    /// Those of the whole company, the leading ones among them.
    all: Vec<MemberId>,
    company: Company,
}

/// Returns what each part of a job counts for in its analyst's share of the window.
pub(super) fn weight_of_part(work: &JobWork) -> usize {
    work.bytes.max(work.places * MIN_PLACE_WEIGHT) / work.parts.len().max(1)
}

impl Pass {
    /// Notes a scan that is being admitted.
    pub(super) fn reserve(&mut self, id: MemberId, analyst: String) {
        let arrivals = self.analysts.entry(analyst).or_default();
        let is_idle = arrivals.joined.iter().all(|id| self.scans[id].work.batches.is_empty());
        arrivals.reserve(id, is_idle);
    }

    pub(super) fn join(&mut self, id: MemberId, analyst: &str, work: ScanWork, now: Instant) {
        self.analysts.entry(analyst.into()).or_default().join(id, now);
        self.scans.insert(id, ScanInPass::new(work));
    }

    pub(super) fn leave(&mut self, id: MemberId) {
        self.scans.remove(&id);
        self.analysts.retain(|_, arrivals| {
            arrivals.leave(id);
            !arrivals.is_empty()
        });
    }

    pub(super) fn set_priority(&mut self, id: MemberId, priority: i32) {
        self.scans.entry(id).and_modify(|scan| scan.work.priority = priority);
    }

    pub(super) fn has_job(&self, id: MemberId) -> bool {
        self.scans.get(&id).is_some_and(|scan| scan.stages.iter().any(|stage| stage.parts > 0))
    }

    pub(super) fn is_unused(&self) -> bool {
        self.analysts.is_empty()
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

    /// Returns what the pass's jobs in flight count for.
    pub(super) fn weight_in_flight(&self) -> usize {
        self.scans.values().map(|scan| scan.weight_in_flight).sum()
    }

    /// Returns an analyst's scans that may run a batch: of those that have one left, the ones with the
    /// highest priority, and of those the first that fit in one job.
    ///
    /// The others take their places as they end. If all ran together, the window would hold so few batches that
    /// most shards' workers had no chunk in it.
    fn runnable(&self, analyst: &Arrivals) -> Vec<MemberId> {
        let left = analyst.joined.iter().copied().filter(|id| self.scans[id].may_run_batch());
        let priority = left.clone().map(|id| self.scans[&id].work.priority).max();
        let first = left.filter(|id| Some(self.scans[id].work.priority) == priority);
        first.take(MAX_GROUP_MEMBERS).collect()
    }

    /// Chooses the analyst whose turn it is, and the scans that may share that analyst's next job. New scans
    /// wait for others' admissions with this `patience`.
    fn candidates(&self, patience: Duration, now: Instant) -> Option<Candidates> {
        let ready = self.analysts.values().filter(|it| !it.awaits_admission(patience, now));
        let ready = ready.map(|analyst| (analyst, self.runnable(analyst)));
        let ready = Vec::from_iter(ready.filter(|(_, scans)| !scans.is_empty()));
        let weight = |analyst: &Arrivals| {
            analyst.joined.iter().map(|id| self.scans[id].weight_in_flight).sum::<usize>()
        };
        let leader = (0..ready.len()).min_by_key(|&index| weight(ready[index].0))?;
        let cost = |(_, scans): &(_, Vec<MemberId>)| {
            BatchCost::together(scans.iter().map(|id| BatchCost::of(&self.scans[id])))
        };
        let companies = companies(&Vec::from_iter(ready.iter().map(cost)));
        let (leading, company) = (ready[leader].1.clone(), companies[leader]);
        let is_on_trial = |id: &MemberId| self.scans[id].work.is_on_trial;
        if let Some(&id) = leading.iter().find(|id| is_on_trial(id)) {
            return Some(Candidates { leading: vec![id], all: vec![id], company });
        }
        let alike = ready.into_iter().zip(companies).filter(|&(_, other)| other == company);
        let all = alike.flat_map(|((_, scans), _)| scans).filter(|id| !is_on_trial(id));
        Some(Candidates { leading, all: all.collect(), company })
    }

    /// Takes the next batch, and more of them up to `size` while the scans' end is far.
    pub(super) fn next_batches(
        &mut self,
        size: JobSize,
        patience: Duration,
        now: Instant,
    ) -> Option<JobWork> {
        let candidates = self.candidates(patience, now)?;
        let mut work = self.take_batch(&candidates)?;
        let (members, first_bytes) = (Vec::from_iter(work.members()), work.bytes);
        let may_bundle = work.bytes <= MAX_BUNDLED_ROW_BYTES * work.rows() as usize
            && candidates
                .all
                .iter()
                .map(|id| &self.scans[id])
                .all(|scan| !scan.work.is_on_trial && !scan.is_wide(Stage::FIRST_PASS));
        let scans = candidates.all.len().min(MAX_GROUP_MEMBERS);
        let (per_place, mut batches) = ((PARTS_PER_PLACE / scans).max(1), 1);
        while may_bundle
            && batches < per_place * size.places
            && (batches < per_place || work.bytes + first_bytes <= size.bytes)
            && work.parts.len() + scans <= MAX_JOB_PARTS
            && members.iter().any(|id| self.scans[id].work.batches.len() >= MIN_BATCHES_TO_BUNDLE)
            && let Some(more) = self.take_batch(&candidates)
        {
            work.parts.extend(more.parts);
            work.upload_bytes += more.upload_bytes;
            work.bytes += more.bytes;
            batches += 1;
        }
        work.places = batches.div_ceil(per_place);
        // The sites want each scan's parts in ascending order, also where the cursor wraps around.
        let submitted = |id: &MemberId| self.scans[id].work.submitted;
        work.parts.sort_by_key(|(id, variants)| (submitted(id), variants.iter().next()));
        for analyst in self.analysts.values_mut() {
            if members.iter().any(|id| analyst.joined.contains(id)) {
                analyst.note_job(now);
            }
        }
        Some(work)
    }

    /// Takes the next batch that a leading scan needs, for all the candidates that need it.
    fn take_batch(&mut self, candidates: &Candidates) -> Option<JobWork> {
        let Candidates { leading, all, company } = candidates;
        let cursor = self.cursors[*company as usize];
        let next = leading.iter().filter_map(|id| self.scans[id].next_batch(cursor));
        let batch = next.min_by_key(|batch| batch.wrapping_sub(cursor))?;
        let needs_it = |id: &MemberId| self.scans[id].work.batches.contains(&batch);
        let ids = Vec::from_iter(all.iter().copied().filter(needs_it));
        let work = self.make_job(&ids, Stage::FIRST_PASS, |scan| {
            scan.work.batches.remove(&batch);
            (scan.work.variants_of)(batch)
        });
        if !self.scans[&leading[0]].work.is_on_trial {
            self.cursors[*company as usize] = batch + u32::from(work.parts.len() == ids.len());
        }
        Some(work)
    }

    /// Takes deferred variants that are due, from the scan and stage that have the fewest jobs and have waited
    /// longest. If `room` is scarce, the scan must not be wide.
    pub(super) fn next_deferred(&mut self, room: DeferredRoom, now: Instant) -> Option<JobWork> {
        let is_scarce = room == DeferredRoom::Scarce;
        let due = self.scans.iter().flat_map(|(&id, scan)| {
            let may_run = move |&stage: &Stage| {
                (scan.is_due(stage) || (room == DeferredRoom::Ample && scan.is_overdue(stage, now)))
                    && !(is_scarce && scan.is_wide(stage))
            };
            Stage::deferred().filter(may_run).map(move |stage| {
                let work = &scan.stages[stage.index()];
                (work.parts, work.waiting_since, stage, id)
            })
        });
        let (.., stage, id) = due.min().filter(|&(jobs, ..)| !is_scarce || jobs == 0)?;
        Some(self.make_job(&[id], stage, |scan| scan.take_waiting(stage)))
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
        JobWork { stage, parts, places: 1, upload_bytes, bytes }
    }

    /// Counts a job, each of whose parts has this `weight`, until [`Self::remove_job`] is called for it.
    pub(super) fn add_job(&mut self, work: &JobWork, weight: usize) {
        for id in work.members() {
            self.scans.entry(id).and_modify(|scan| {
                scan.stages[work.stage.index()].parts += 1;
                scan.weight_in_flight += weight;
            });
        }
    }

    pub(super) fn remove_job(&mut self, work: &JobWork, weight: usize) {
        for id in work.members() {
            self.scans.entry(id).and_modify(|scan| {
                scan.stages[work.stage.index()].parts -= 1;
                scan.weight_in_flight -= weight;
            });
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
    pub(super) fn note_published(
        &mut self,
        id: MemberId,
        stage: Stage,
        deferred: &[VariantIndex],
        now: Instant,
    ) {
        let Some(scan) = self.scans.get_mut(&id) else { return };
        let next = &mut scan.stages[stage.next().index()];
        next.waiting.extend(deferred);
        if !next.waiting.is_empty() {
            next.waiting_since.get_or_insert(now);
        }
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
