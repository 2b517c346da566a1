//! The queue of requests that wait for one of a worker's threads.
//!
//! A thread takes several requests at once, and computes them in one *fused run* over the samples.
//! Streaming the design through the processor's caches costs more than computing a variant or two.
//! A batch of deferred variants, which has a few from each of many chunks, is therefore far cheaper
//! in one run than in many.

use std::collections::BTreeMap;

use cofit_core::CHUNK_VARIANTS;

/// The most variants that are fused into one run. Beyond it, their records and sums no longer fit
/// in the L2 cache. Tuned by timing ten concurrent scans: a run of four whole chunks was 6% slower.
const MAX_RUN_VARIANTS: usize = 3 * CHUNK_VARIANTS as usize / 2;

/// Identifies a request in its queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

/// The waiting requests, from which a thread takes a group at a time.
pub(crate) struct RunQueue<T> {
    /// Each request with its number of variants, oldest first.
    requests: BTreeMap<Ticket, (usize, T)>,
    tickets: u64,
}

impl<T> Default for RunQueue<T> {
    fn default() -> Self {
        Self { requests: BTreeMap::new(), tickets: 0 }
    }
}

impl<T> RunQueue<T> {
    /// Adds a request that computes `variants` variants.
    pub(crate) fn push(&mut self, variants: usize, request: T) -> Ticket {
        self.tickets += 1;
        self.requests.insert(Ticket(self.tickets), (variants, request));
        Ticket(self.tickets)
    }

    /// Removes the requests for one fused run: the `first`, and others that fit within [`MAX_RUN_VARIANTS`].
    /// It takes at most one thread's share of the queue, to leave the others work, and none if the first has gone.
    pub(crate) fn pop_group(&mut self, first: Ticket, threads: usize) -> Vec<T> {
        let share = self.requests.len().div_ceil(threads);
        let Some((variants, first)) = self.requests.remove(&first) else { return Vec::new() };
        let mut variants_left = MAX_RUN_VARIANTS.saturating_sub(variants);
        let others = self.requests.extract_if(.., |_, (variants, _)| {
            variants_left.checked_sub(*variants).map(|left| variants_left = left).is_some()
        });
        std::iter::once(first).chain(others.take(share - 1).map(|(_, (_, it))| it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn groups(threads: usize, requests: &[usize]) -> Vec<Vec<usize>> {
        let mut queue = RunQueue::default();
        let tickets = Vec::from_iter(requests.iter().map(|&it| queue.push(it, it)));
        let all = tickets.into_iter().map(|ticket| queue.pop_group(ticket, threads));
        all.filter(|group| !group.is_empty()).collect()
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
