//! The priority queue of tasks that wait for a worker.

use std::collections::BTreeMap;

use tokio::time::Instant;

use crate::worker::messages::PinnedChunk;

/// Identifies a task that has been submitted to the scheduler.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TaskId(pub u64);

/// Tasks on one chunk that are sent to a worker as one request, so that the chunk is read once.
#[derive(Clone)]
pub(super) struct TaskGroup {
    /// The lowest priority value among the tasks.
    priority: u64,
    pub chunk: PinnedChunk,
    /// Whether the group is a single query. Otherwise it consists of fits.
    pub is_query: bool,
    pub tasks: Vec<TaskId>,
}

impl TaskGroup {
    /// Creates a group of one task.
    pub(super) fn new(priority: u64, chunk: PinnedChunk, is_query: bool, task: TaskId) -> Self {
        Self { priority, chunk, is_query, tasks: vec![task] }
    }

    /// Returns whether the two groups have a task in common.
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        self.chunk == other.chunk && self.tasks.iter().any(|id| other.tasks.contains(id))
    }
}

/// The groups that wait for a worker, lowest priority value first, so that batches in progress
/// finish before new ones start.
#[derive(Default)]
pub(super) struct TaskQueue {
    fits: TaskGroups,
    queries: TaskGroups,
    /// The priority under which each chunk's group is in `fits`.
    fit_priorities: BTreeMap<PinnedChunk, u64>,
}

/// Groups by priority and chunk, each with the earliest time at which it may be sent.
type TaskGroups = BTreeMap<(u64, PinnedChunk), (TaskGroup, Instant)>;

impl TaskQueue {
    /// Queues a group to be sent at `not_before` or later. A group of fits is merged with any that
    /// is queued for the same chunk, and the result has the lower priority value and the earlier
    /// time.
    pub(super) fn push(&mut self, mut group: TaskGroup, mut not_before: Instant) {
        if group.is_query {
            self.queries.insert((group.priority, group.chunk), (group, not_before));
            return;
        }
        let queued = self
            .fit_priorities
            .get(&group.chunk)
            .and_then(|&priority| self.fits.remove(&(priority, group.chunk)));
        if let Some((queued, queued_not_before)) = queued {
            group.tasks.extend(queued.tasks);
            group.tasks.sort_unstable();
            group.tasks.dedup();
            (group.priority, not_before) =
                (group.priority.min(queued.priority), not_before.min(queued_not_before));
        }
        self.fit_priorities.insert(group.chunk, group.priority);
        self.fits.insert((group.priority, group.chunk), (group, not_before));
    }

    /// Removes the first group of queries, or of fits, that is due and that `is_eligible` accepts.
    pub(super) fn pop(
        &mut self,
        now: Instant,
        is_query: bool,
        is_eligible: impl Fn(&TaskGroup) -> bool,
    ) -> Option<TaskGroup> {
        let groups = if is_query { &mut self.queries } else { &mut self.fits };
        let (&key, _) = groups
            .iter()
            .find(|(_, (group, not_before))| *not_before <= now && is_eligible(group))?;
        let (group, _) = groups.remove(&key)?;
        if !group.is_query {
            self.fit_priorities.remove(&group.chunk);
        }
        Some(group)
    }

    /// Returns the next time after `now` at which a group becomes due.
    pub(super) fn next_ready_time(&self, now: Instant) -> Option<Instant> {
        let all = self.fits.values().chain(self.queries.values());
        all.map(|&(_, not_before)| not_before).filter(|&not_before| not_before > now).min()
    }

    /// Drops the tasks that are no longer wanted, and any group that this leaves empty.
    pub(super) fn retain(&mut self, is_wanted: impl Fn(&TaskId) -> bool) {
        for groups in [&mut self.fits, &mut self.queries] {
            groups.retain(|_, (group, _)| {
                group.tasks.retain(&is_wanted);
                !group.tasks.is_empty()
            });
        }
        self.fit_priorities
            .retain(|&chunk, &mut priority| self.fits.contains_key(&(priority, chunk)));
    }
}
