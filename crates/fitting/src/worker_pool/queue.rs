//! The priority queue of tasks that wait for a worker.

use std::collections::BTreeMap;

use tokio::time::Instant;

use cofit_worker::messages::{PinnedChunk, Urgency};

/// Identifies a task that has been submitted to the scheduler.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TaskId(pub u64);

/// A kind of task that has its own queue and its own slots at each worker, and so never waits behind
/// another kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    /// Copies of chunks for other workers, which take none of the holder's threads.
    Copies,
    Queries,
    Fits(Urgency),
}

impl Lane {
    /// All lanes, in the order in which they are served.
    pub(super) const ALL: [Self; 6] = [
        Self::Copies,
        Self::Queries,
        Self::Fits(Urgency::LookUp),
        Self::Fits(Urgency::FewRows),
        Self::Fits(Urgency::Deferred),
        Self::Fits(Urgency::Bulk),
    ];

    pub(super) fn is_for_fits(self) -> bool {
        matches!(self, Self::Fits(_))
    }

    /// Returns the lane whose share of a worker's memory this one uses.
    pub(super) fn of_memory(self) -> Self {
        if self == Self::Fits(Urgency::FewRows) { Self::Fits(Urgency::Bulk) } else { self }
    }
}

/// Tasks on one chunk that are sent to a worker as one request, so that the chunk is read once.
#[derive(Clone)]
pub(super) struct TaskGroup {
    /// The lowest priority value among the tasks.
    priority: u64,
    pub chunk: PinnedChunk,
    /// Only a group of fits has several tasks.
    pub lane: Lane,
    pub tasks: Vec<TaskId>,
}

impl TaskGroup {
    /// Creates a group of one task.
    pub(super) fn new(priority: u64, chunk: PinnedChunk, lane: Lane, task: TaskId) -> Self {
        Self { priority, chunk, lane, tasks: vec![task] }
    }

    /// Keeps the first `count` tasks, and returns a group of the others if there are any.
    pub(super) fn split_off(&mut self, count: usize) -> Option<Self> {
        (count < self.tasks.len()).then(|| Self { tasks: self.tasks.split_off(count), ..*self })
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
    groups: BTreeMap<Lane, TaskGroups>,
    /// The priority under which each chunk's group of fits is queued.
    fit_priorities: BTreeMap<(Lane, PinnedChunk), u64>,
}

/// A group's priority, its chunk and a query's task.
type GroupKey = (u64, PinnedChunk, Option<TaskId>);
/// Groups in order, each with the earliest time at which it may be sent.
type TaskGroups = BTreeMap<GroupKey, (TaskGroup, Instant)>;

impl TaskQueue {
    /// Queues a group to be sent at `not_before` or later. A group of fits is merged with any that
    /// is queued in its lane for the same chunk, and the result has the lower priority value and the
    /// earlier time.
    pub(super) fn push(&mut self, mut group: TaskGroup, mut not_before: Instant) {
        let groups = self.groups.entry(group.lane).or_default();
        let priority = self.fit_priorities.get(&(group.lane, group.chunk));
        let queued = priority.and_then(|&priority| groups.remove(&(priority, group.chunk, None)));
        if let Some((queued, queued_not_before)) = queued {
            group.tasks.extend(queued.tasks);
            group.tasks.sort_unstable();
            group.tasks.dedup();
            (group.priority, not_before) =
                (group.priority.min(queued.priority), not_before.min(queued_not_before));
        }
        if group.lane.is_for_fits() {
            self.fit_priorities.insert((group.lane, group.chunk), group.priority);
        }
        let query = group.tasks.first().copied().filter(|_| !group.lane.is_for_fits());
        groups.insert((group.priority, group.chunk, query), (group, not_before));
    }

    /// Returns the place of the first group in `lane` that is due and that `is_eligible` accepts.
    pub(super) fn find(
        &self,
        now: Instant,
        lane: Lane,
        is_eligible: impl Fn(&TaskGroup) -> bool,
    ) -> Option<(Lane, GroupKey)> {
        let groups = self.groups.get(&lane)?;
        let (&key, _) = groups
            .iter()
            .find(|(_, (group, not_before))| *not_before <= now && is_eligible(group))?;
        Some((lane, key))
    }

    /// Removes the group that [`Self::find`] has just found.
    pub(super) fn remove(&mut self, (lane, key): (Lane, GroupKey)) -> TaskGroup {
        let found = self.groups.get_mut(&lane).and_then(|groups| groups.remove(&key));
        let (group, _) = found.expect("the group is still queued");
        self.fit_priorities.remove(&(lane, group.chunk));
        group
    }

    /// Returns whether any fits wait in the lane and on the chunk of `group`.
    pub(super) fn has_fits(&self, group: &TaskGroup) -> bool {
        self.fit_priorities.contains_key(&(group.lane, group.chunk))
    }

    /// Returns the groups of fits, each with the time from which it has been due.
    pub(super) fn fits(&self) -> impl Iterator<Item = &(TaskGroup, Instant)> {
        let lanes = self.groups.iter().filter(|(lane, _)| lane.is_for_fits());
        lanes.flat_map(|(_, groups)| groups.values())
    }

    /// Returns the next time after `now` at which a group becomes due.
    pub(super) fn next_ready_time(&self, now: Instant) -> Option<Instant> {
        let all = self.groups.values().flat_map(BTreeMap::values);
        all.map(|&(_, not_before)| not_before).filter(|&not_before| not_before > now).min()
    }

    /// Drops the tasks that are no longer wanted, and any group that this leaves empty.
    pub(super) fn retain(&mut self, is_wanted: impl Fn(&TaskId) -> bool) {
        for groups in self.groups.values_mut() {
            groups.retain(|_, (group, _)| {
                group.tasks.retain(&is_wanted);
                !group.tasks.is_empty()
            });
        }
        self.fit_priorities.retain(|&(lane, chunk), &mut priority| {
            self.groups[&lane].contains_key(&(priority, chunk, None))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_query_about_one_chunk_is_queued_once() {
        let (mut queue, now) = (TaskQueue::default(), Instant::now());
        let chunk = PinnedChunk::whole(0, Default::default());
        for task in [1, 2, 1] {
            queue.push(TaskGroup::new(0, chunk, Lane::Queries, TaskId(task)), now);
        }
        let groups = std::iter::from_fn(|| {
            queue.find(now, Lane::Queries, |_| true).map(|it| queue.remove(it))
        });
        assert_eq!(Vec::from_iter(groups.map(|group| group.tasks[0].0)), [1, 2]);
    }
}
