//! Keeps what one scan of a pass has left to fit.

use std::collections::BTreeSet;
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_protocol::site::IterationBudget;
use cofit_protocol::{BATCH_VARIANTS, Selection};
use tokio::time::Instant;

use super::super::stage::Stage;
use super::{MAX_JOB_BYTES, MAX_ROUND_BYTES};
use crate::sites::JobFailure;

/// How long deferred variants wait for others to share their job. The value is a choice: their chunks are
/// still in the workers' page caches, and a scan's end leaves only a few seconds' worth.
const MAX_DEFERRED_WAIT: Duration = Duration::from_secs(10);

/// What a scan has left to fit.
pub(in crate::scan) struct ScanWork {
    /// The batches that no job has taken.
    pub batches: BTreeSet<u32>,
    /// The mean number of variants in one of those.
    pub variants_per_batch: f64,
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

/// A scan that has joined its pass.
pub(super) struct ScanInPass {
    pub work: ScanWork,
    pub stages: [StageWork; Stage::COUNT],
    /// Its part of the [weights](super::weight_of_part) of the jobs in flight.
    pub weight_in_flight: usize,
    pub has_slot: bool,
    /// The failure of the last variant that was refused.
    pub refusal: Option<JobFailure>,
    /// The number of variants refused since a job last succeeded.
    pub refusals_in_a_row: u32,
    pub has_published: bool,
}

/// One scan's unfinished work at one stage.
#[derive(Default)]
pub(super) struct StageWork {
    /// The variants that were deferred to this stage, and that no job has taken.
    pub waiting: Vec<VariantIndex>,
    /// Since when some of those have waited, if that is known.
    pub waiting_since: Option<Instant>,
    /// The number of the scan's parts in jobs whose rows are not yet in the ledger.
    pub parts: usize,
    /// What a row counts for in the window because of a gateway's room, or zero if none has run out.
    pub room_bytes: usize,
}

impl ScanInPass {
    pub(super) fn new(work: ScanWork) -> Self {
        Self {
            work,
            stages: Default::default(),
            weight_in_flight: 0,
            has_slot: true,
            refusal: None,
            refusals_in_a_row: 0,
            has_published: false,
        }
    }

    /// Returns whether the scan has a batch left, and may have another job for one.
    pub(super) fn may_run_batch(&self) -> bool {
        !self.work.batches.is_empty()
            && !self.is_ahead_of_its_excess()
            && (!self.work.is_on_trial || self.stages[Stage::FIRST_PASS.index()].parts == 0)
    }

    /// Returns what one row counts for in the window.
    pub(super) fn row_bytes(&self, stage: Stage) -> usize {
        self.stages[stage.index()].room_bytes.max((self.work.row_bytes)(stage.budget()))
    }

    pub(super) fn is_wide(&self, stage: Stage) -> bool {
        self.row_bytes(stage) > (self.work.row_bytes)(stage.budget())
    }

    /// Returns the list of variants for which a job at `stage` had no room.
    pub(super) fn excess(&mut self, stage: Stage) -> &mut Vec<VariantIndex> {
        &mut self.stages[stage.max(Stage::FIRST_PASS.next()).index()].waiting
    }

    /// Returns whether the scan's first pass should wait until jobs have taken what it had no room for.
    fn is_ahead_of_its_excess(&self) -> bool {
        self.is_wide(Stage::FIRST_PASS) && self.is_due(Stage::FIRST_PASS.next())
    }

    /// Returns whether the scan has nothing left in its first `count` stages.
    pub(super) fn has_finished_stages(&self, count: usize) -> bool {
        self.work.batches.is_empty()
            && self.stages[..count].iter().all(|stage| stage.waiting.is_empty() && stage.parts == 0)
    }

    /// Returns whether a job's worth of variants waits at `stage`, or no more can join those that do.
    pub(super) fn is_due(&self, stage: Stage) -> bool {
        let waiting = self.stages[stage.index()].waiting.len();
        waiting >= BATCH_VARIANTS as usize
            || (waiting > 0 && self.has_finished_stages(stage.index()))
    }

    /// Returns whether some variants have waited at `stage` for too long.
    pub(super) fn is_overdue(&self, stage: Stage, now: Instant) -> bool {
        self.stages[stage.index()].waiting_since.is_some_and(|at| now - at >= MAX_DEFERRED_WAIT)
    }

    /// Takes a job's worth of the variants that wait at `stage`.
    pub(super) fn take_waiting(&mut self, stage: Stage) -> Selection {
        let StageWork { waiting, waiting_since, .. } = &mut self.stages[stage.index()];
        waiting.sort_unstable();
        *waiting_since = None;
        waiting.drain(..waiting.len().min(BATCH_VARIANTS as usize)).collect()
    }

    /// Returns as many of `variants` as fit in one round of full Newton-Raphson and in a job's share of
    /// the gateways, and defers the rest. Only a model with hundreds of columns has any.
    pub(super) fn defer_excess(&mut self, stage: Stage, variants: Selection) -> Selection {
        let row_bytes = (self.work.row_bytes)(IterationBudget::UntilConverged);
        let with_room = MAX_JOB_BYTES / self.stages[stage.index()].room_bytes.max(1);
        let max_rows = (MAX_ROUND_BYTES / row_bytes.max(1)).min(with_room).max(1);
        if variants.count() <= max_rows as u64 {
            return variants;
        }
        self.excess(stage).extend(variants.iter().skip(max_rows));
        variants.iter().take(max_rows).collect()
    }

    pub(super) fn next_batch(&self, cursor: u32) -> Option<u32> {
        self.work.batches.range(cursor..).next().or(self.work.batches.first()).copied()
    }
}
