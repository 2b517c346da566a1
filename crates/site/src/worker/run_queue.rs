//! The orders that wait for a thread, which takes several at a time.
//!
//! A visit to everyone costs more for reading the design than for a variant or two. So a hard
//! batch, with a few variants from each of many chunks, is far cheaper in one sitting.

use std::collections::VecDeque;

use cofit_core::CHUNK_VARIANTS;

/// Beyond this, the variants' records and sums push each other out of the L2 cache.
const MOST_VARIANTS: usize = 3 * CHUNK_VARIANTS as usize / 2;

pub struct Waiting<T> {
    /// The oldest first, each with its number of variants.
    orders: VecDeque<(usize, T)>,
}

impl<T> Default for Waiting<T> {
    fn default() -> Self {
        Self { orders: VecDeque::new() }
    }
}

impl<T> Waiting<T> {
    pub fn push(&mut self, variants: usize, order: T) {
        self.orders.push_back((variants, order));
    }

    /// The oldest order, and others that fit beside it, up to one thread's share of all.
    pub fn next_sitting(&mut self, threads: usize) -> Vec<T> {
        let share = self.orders.len().div_ceil(threads);
        let (mut sitting, mut room) = (Vec::new(), MOST_VARIANTS);
        for (variants, order) in std::mem::take(&mut self.orders) {
            if sitting.is_empty() || (sitting.len() < share && variants <= room) {
                room = room.saturating_sub(variants);
                sitting.push(order);
            } else {
                self.orders.push_back((variants, order));
            }
        }
        sitting
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sittings(threads: usize, orders: &[usize]) -> Vec<Vec<usize>> {
        let mut waiting = Waiting::default();
        orders.iter().for_each(|&variants| waiting.push(variants, variants));
        let all = std::iter::repeat_with(|| waiting.next_sitting(threads));
        all.take_while(|sitting| !sitting.is_empty()).collect()
    }

    #[test]
    fn small_orders_sit_together_and_whole_chunks_do_not() {
        assert_eq!(
            sittings(1, &[128, 127, 2, 30, 500, 90]),
            [&[128, 2, 30][..], &[127], &[500], &[90]]
        );
    }

    #[test]
    fn a_thread_leaves_work_for_the_others() {
        assert_eq!(sittings(2, &[1, 2, 3, 4]), [&[1, 2][..], &[3], &[4]]);
    }
}
