//! The queue of requests that wait for one of a worker's threads.
//!
//! A thread takes several requests at once, and computes them in one *fused run* over the samples.
//! Streaming the design through the processor's caches costs more than computing a variant or two.
//! A batch of deferred variants, which has a few from each of many chunks, is therefore far cheaper
//! in one run than in many.

use std::collections::VecDeque;

use cofit_core::CHUNK_VARIANTS;

/// The most variants that are fused into one run. Beyond it, their records and sums no longer fit
/// in the L2 cache. Tuned by timing ten concurrent scans: a run of four whole chunks was 6% slower.
const MAX_RUN_VARIANTS: usize = 3 * CHUNK_VARIANTS as usize / 2;

/// A first-in, first-out queue of requests, from which a thread takes a group at a time.
pub(crate) struct RunQueue<T> {
    /// The waiting requests, oldest first, each with its number of variants.
    requests: VecDeque<(usize, T)>,
}

impl<T> Default for RunQueue<T> {
    fn default() -> Self {
        Self { requests: VecDeque::new() }
    }
}

impl<T> RunQueue<T> {
    /// Adds a request that computes `variants` variants.
    pub(crate) fn push(&mut self, variants: usize, request: T) {
        self.requests.push_back((variants, request));
    }

    /// Removes the requests for one fused run: the oldest, and later ones that fit within
    /// [`MAX_RUN_VARIANTS`]. It takes at most one thread's share of the queue, to leave the others
    /// work.
    pub(crate) fn pop_group(&mut self, threads: usize) -> Vec<T> {
        let share = self.requests.len().div_ceil(threads);
        let (mut group, mut variants_left) = (Vec::new(), MAX_RUN_VARIANTS);
        for (variants, request) in std::mem::take(&mut self.requests) {
            if group.is_empty() || (group.len() < share && variants <= variants_left) {
                variants_left = variants_left.saturating_sub(variants);
                group.push(request);
            } else {
                self.requests.push_back((variants, request));
            }
        }
        group
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn groups(threads: usize, requests: &[usize]) -> Vec<Vec<usize>> {
        let mut queue = RunQueue::default();
        requests.iter().for_each(|&variants| queue.push(variants, variants));
        let all = std::iter::repeat_with(|| queue.pop_group(threads));
        all.take_while(|group| !group.is_empty()).collect()
    }

    #[test]
    fn small_requests_are_fused_and_whole_chunks_are_not() {
        assert_eq!(
            groups(1, &[128, 127, 2, 30, 500, 90]),
            [&[128, 2, 30][..], &[127], &[500], &[90]]
        );
    }

    #[test]
    fn a_thread_leaves_work_for_the_others() {
        assert_eq!(groups(2, &[1, 2, 3, 4]), [&[1, 2][..], &[3], &[4]]);
    }
}
