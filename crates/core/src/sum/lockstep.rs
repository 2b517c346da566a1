//! Runs many computations over one [`SecureSum`], with their rounds merged.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use futures::channel::oneshot;
use futures::future::{MaybeDone, maybe_done};

use super::SecureSum;

/// Runs `task` on each item, and returns the outputs in order.
///
/// Each round on `sum` carries the next vector of every unfinished task. The number of rounds
/// therefore depends on the longest task, and not on how many there are. All sites must pass the
/// same items.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn in_lockstep<I, F: Future>(
    items: impl IntoIterator<Item = I>,
    sum: &mut impl SecureSum,
    mut task: impl FnMut(I, SharedSum) -> F,
) -> Vec<F::Output> {
    let (site_index, site_count) = (sum.site_index(), sum.site_count());
    let mut tasks = Vec::new();
    for item in items {
        let slot = Arc::new(Mutex::new(None));
        let shared = SharedSum { site_index, site_count, slot: slot.clone() };
        tasks.push((Box::pin(maybe_done(task(item, shared))), slot));
    }
    loop {
        poll_fn(|context| {
            let mut is_ready = true;
            for (task, slot) in &mut tasks {
                is_ready &= task.as_mut().poll(context).is_ready() || lock(slot).is_some();
            }
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        let (mut words, mut reals) = (Vec::new(), Vec::new());
        for (_, slot) in &tasks {
            match lock(slot).take() {
                Some(Pending::Words(part)) => words.push(part),
                Some(Pending::Reals(part)) => reals.push(part),
                None => {}
            }
        }
        if words.is_empty() && reals.is_empty() {
            let outputs = tasks.iter_mut().map(|(task, _)| MaybeDone::take_output(task.as_mut()));
            return outputs.map(|output| output.expect("every task has finished")).collect();
        }
        if !words.is_empty() {
            let total = sum.sum_i64(concatenate(&words)).await;
            deliver(words, total);
        }
        if !reals.is_empty() {
            let total = sum.sum_f64(concatenate(&reals)).await;
            deliver(reals, total);
        }
    }
}

/// One task's share of the rounds of [`in_lockstep`].
pub struct SharedSum {
    site_index: usize,
    site_count: usize,
    slot: Arc<Mutex<Option<Pending>>>,
}

/// A task's vector, and the channel that takes its total.
type Part<T> = (Vec<T>, oneshot::Sender<Vec<T>>);

enum Pending {
    Words(Part<i64>),
    Reals(Part<f64>),
}

fn lock(slot: &Mutex<Option<Pending>>) -> std::sync::MutexGuard<'_, Option<Pending>> {
    slot.lock().expect("no holder panicked")
}

fn concatenate<T: Copy>(parts: &[Part<T>]) -> Vec<T> {
    parts.iter().flat_map(|(values, _)| values).copied().collect()
}

fn deliver<T>(parts: Vec<Part<T>>, total: Vec<T>) {
    let mut total = total.into_iter();
    for (values, reply) in parts {
        drop(reply.send(total.by_ref().take(values.len()).collect()));
    }
}

impl SharedSum {
    async fn add<T>(&self, mine: Vec<T>, kind: fn(Part<T>) -> Pending) -> Vec<T> {
        let (reply, total) = oneshot::channel();
        *lock(&self.slot) = Some(kind((mine, reply)));
        total.await.expect("a task is dropped together with its pending round")
    }
}

impl SecureSum for SharedSum {
    fn site_count(&self) -> usize {
        self.site_count
    }

    fn site_index(&self) -> usize {
        self.site_index
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.add(mine, Pending::Words).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.add(mine, Pending::Reals).await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;
    use crate::sum::local_sums;

    #[test]
    fn tasks_of_different_lengths_get_their_own_totals() {
        let task = |length: usize, mut sum: SharedSum| async move {
            let mut totals = sum.sum_f64(vec![0.5; length]).await;
            for round in 0..length {
                totals.push(sum.sum_i64(vec![round as i64 + 1]).await[0] as f64);
            }
            totals
        };
        let site = |mut sum| async move { in_lockstep([2, 0, 1], &mut sum, task).await };
        for outputs in block_on(join_all(local_sums(3).into_iter().map(site))) {
            assert_eq!(outputs, [vec![1.5, 1.5, 3.0, 6.0], vec![], vec![1.5, 3.0]]);
        }
    }
}
