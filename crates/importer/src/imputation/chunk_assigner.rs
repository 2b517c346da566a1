//! Decides which worker imputes which chunks.

use std::collections::{BTreeMap, BTreeSet};

use crate::worker_link::WorkerId;

/// Divides the chunks that are still to be imputed among the workers.
///
/// Neighbouring chunks come from the same imputation window, which a worker computes once. Each
/// worker therefore continues from its last run for as long as it can, and otherwise starts as far
/// from the others as possible.
pub(super) struct ChunkAssigner {
    missing: BTreeSet<u32>,
    /// The run that each worker was given last.
    runs: BTreeMap<WorkerId, Vec<u32>>,
    max_run_chunks: usize,
}

impl ChunkAssigner {
    /// Creates an assigner for the `missing` chunks, in runs of at most `max_run_chunks`.
    pub(super) fn new(missing: Vec<u32>, max_run_chunks: usize) -> Self {
        Self { missing: missing.into_iter().collect(), runs: BTreeMap::new(), max_run_chunks }
    }

    /// Returns the number of chunks that are not finished.
    pub(super) fn remaining(&self) -> usize {
        self.missing.len()
    }

    /// Returns whether `chunk` is wanted and not finished.
    pub(super) fn is_missing(&self, chunk: u32) -> bool {
        self.missing.contains(&chunk)
    }

    /// Marks `chunk` as finished.
    pub(super) fn finish(&mut self, chunk: u32) {
        self.missing.remove(&chunk);
    }

    /// Frees the run of a worker that has failed.
    pub(super) fn remove_worker(&mut self, worker: WorkerId) {
        self.runs.remove(&worker);
    }

    /// Assigns `worker` its next run, which is empty only when every chunk is finished.
    pub(super) fn next_run(&mut self, worker: WorkerId) -> Vec<u32> {
        let last = self.runs.remove(&worker).and_then(|run| run.last().copied());
        let taken: BTreeSet<u32> = self.runs.values().flatten().copied().collect();
        let free_from = |start: u32| -> Vec<u32> {
            let free =
                self.missing.range(start..).copied().take_while(|chunk| !taken.contains(chunk));
            free.take(self.max_run_chunks).collect()
        };
        let onward = last.map(free_from).filter(|run| !run.is_empty());
        let run = onward.or_else(|| self.farthest_start(&taken).map(free_from));
        // If every chunk is assigned, duplicate a run (speculative execution): its worker may be
        // stuck.
        let run =
            run.unwrap_or_else(|| self.missing.iter().copied().take(self.max_run_chunks).collect());
        self.runs.insert(worker, run.clone());
        run
    }

    /// Returns the start that leaves a worker the most unassigned chunks in a row. In a stretch
    /// that follows another worker's run, that is the middle, and the first half is left to that
    /// worker.
    fn farthest_start(&self, taken: &BTreeSet<u32>) -> Option<u32> {
        let missing: Vec<u32> = self.missing.iter().copied().collect();
        let starts =
            missing.split(|chunk| taken.contains(chunk)).enumerate().map(|(index, free)| {
                let skipped = if index == 0 { 0 } else { free.len() / 2 };
                &free[skipped..]
            });
        starts.max_by_key(|free| free.len())?.first().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_start_far_apart_and_take_over_from_stuck_or_lost_ones() {
        let mut assigner = ChunkAssigner::new((0..42).collect(), 2);
        assert_eq!([0, 1, 2].map(|worker| assigner.next_run(WorkerId(worker))[0]), [0, 22, 12]);
        assigner.remove_worker(WorkerId(1));
        // Worker 0 never answers.
        let (mut run, mut done) = (vec![12, 13], Vec::new());
        while !run.is_empty() {
            run.iter().for_each(|&chunk| assigner.finish(chunk));
            done.extend(run);
            run = assigner.next_run(WorkerId(2));
        }
        assert!(done[..30].iter().copied().eq(12..42) && done[40..] == [0, 1]);
        assert_eq!((done.len(), assigner.remaining()), (42, 0));
    }
}
