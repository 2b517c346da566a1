use std::collections::{BTreeMap, BTreeSet};

/// Shares out the chunks that are still to be imputed.
///
/// Neighbouring chunks come from one window, which a worker computes once. So each worker goes on
/// from where it is for as long as it can, and starts anew as far as possible from the others.
pub struct Rota {
    missing: BTreeSet<u32>,
    /// By worker, the run that it was given last.
    runs: BTreeMap<u64, Vec<u32>>,
    run_chunks: usize,
}

impl Rota {
    pub fn new(missing: Vec<u32>, run_chunks: usize) -> Self {
        Self { missing: missing.into_iter().collect(), runs: BTreeMap::new(), run_chunks }
    }

    pub fn remaining(&self) -> usize {
        self.missing.len()
    }

    pub fn is_missing(&self, chunk: u32) -> bool {
        self.missing.contains(&chunk)
    }

    pub fn finish(&mut self, chunk: u32) {
        self.missing.remove(&chunk);
    }

    pub fn leave(&mut self, worker: u64) {
        self.runs.remove(&worker);
    }

    /// Empty only when every chunk is finished.
    pub fn next_run(&mut self, worker: u64) -> Vec<u32> {
        let last = self.runs.remove(&worker).and_then(|run| run.last().copied());
        let taken: BTreeSet<u32> = self.runs.values().flatten().copied().collect();
        let free_from = |start: u32| -> Vec<u32> {
            let free =
                self.missing.range(start..).copied().take_while(|chunk| !taken.contains(chunk));
            free.take(self.run_chunks).collect()
        };
        let onward = last.map(free_from).filter(|run| !run.is_empty());
        let run = onward.or_else(|| self.farthest_start(&taken).map(free_from));
        // With nothing free, a second worker races the first, which may be stuck.
        let run =
            run.unwrap_or_else(|| self.missing.iter().copied().take(self.run_chunks).collect());
        self.runs.insert(worker, run.clone());
        run
    }

    /// The start of the longest free stretch, or its middle if another worker is coming up behind.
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
    fn workers_keep_apart_and_take_over_from_the_stuck_and_the_gone() {
        let mut rota = Rota::new((0..42).collect(), 2);
        assert_eq!([0, 1, 2].map(|worker| rota.next_run(worker)[0]), [0, 22, 12]);
        rota.leave(1);
        // Worker 0 never answers.
        let (mut run, mut done) = (vec![12, 13], Vec::new());
        while !run.is_empty() {
            run.iter().for_each(|&chunk| rota.finish(chunk));
            done.extend(run);
            run = rota.next_run(2);
        }
        assert!(done[..30].iter().copied().eq(12..42) && done[40..] == [0, 1]);
        assert_eq!((done.len(), rota.remaining()), (42, 0));
    }
}
