//! Runs many computations over one [`SecureSum`], with their rounds merged.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use futures::channel::oneshot;
use futures::future::{Either, FutureExt, MaybeDone, maybe_done};

use super::{Fields, Forecast, SecureSum};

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
        let (mut integers, mut reals, mut has_released) = (Vec::new(), Vec::new(), false);
        let is_round = |pending: &Pending| !matches!(pending, Pending::Others(_));
        let has_round = tasks.iter().any(|(_, slot)| lock(slot).as_ref().is_some_and(is_round));
        for (_, slot) in &tasks {
            match lock(slot).take_if(|pending| is_round(pending) || !has_round) {
                Some(Pending::Others(reply)) => has_released |= reply.send(Vec::new()).is_ok(),
                Some(Pending::Integers(mine, reply)) => integers.push((mine, reply)),
                Some(Pending::Reals(mine, reply)) => reals.push((mine, reply)),
                None => {}
            }
        }
        if !has_round && !has_released {
            let outputs = tasks.iter_mut().map(|(task, _)| MaybeDone::take_output(task.as_mut()));
            return outputs.map(|output| output.expect("every task has finished")).collect();
        }
        if !integers.is_empty() {
            let (mut all, mut replies) = (Fields::default(), Vec::new());
            for (mine, reply) in integers {
                replies.push((mine.len(), reply));
                all.append(mine);
            }
            deliver(replies, sum.sum_fields(all).await);
        }
        if !reals.is_empty() {
            let all = reals.iter().flat_map(|(mine, _)| mine).copied().collect();
            let replies = reals.into_iter().map(|(mine, reply)| (mine.len(), reply)).collect();
            deliver(replies, sum.sum_f64(all).await);
        }
    }
}

/// Runs two different computations as [`in_lockstep`] does. Neither may open a total that a check in
/// the other is meant to guard.
pub async fn side_by_side<A: Future, B: Future>(
    sum: &mut impl SecureSum,
    first: impl FnOnce(SharedSum) -> A,
    second: impl FnOnce(SharedSum) -> B,
) -> (A::Output, B::Output) {
    let tasks = [Either::Left(first), Either::Right(second)];
    let outputs = in_lockstep(tasks, sum, |task, sum| match task {
        Either::Left(first) => Either::Left(first(sum).map(Either::Left)),
        Either::Right(second) => Either::Right(second(sum).map(Either::Right)),
    });
    match <[_; 2]>::try_from(outputs.await) {
        Ok([Either::Left(first), Either::Right(second)]) => (first, second),
        _ => unreachable!("the outputs are in the order of the tasks"),
    }
}

/// One task's share of the rounds of [`in_lockstep`].
pub struct SharedSum {
    site_index: usize,
    site_count: usize,
    slot: Arc<Mutex<Option<Pending>>>,
}

/// The channel that takes a task's total.
type Reply<T> = oneshot::Sender<Vec<T>>;

enum Pending {
    Integers(Fields, Reply<i64>),
    Reals(Vec<f64>, Reply<f64>),
    /// The task goes on once no other has a round.
    Others(Reply<()>),
}

fn lock(slot: &Mutex<Option<Pending>>) -> std::sync::MutexGuard<'_, Option<Pending>> {
    slot.lock().expect("no holder panicked")
}

/// Gives each task as many of the totals as it has asked for. If their number is wrong, no task gets any.
fn deliver<T: Copy>(replies: Vec<(usize, Reply<T>)>, total: Vec<T>) {
    let is_whole = replies.iter().map(|it| it.0).sum::<usize>() == total.len();
    let mut rest = if is_whole { &total[..] } else { &[] };
    for (length, reply) in replies {
        drop(reply.send(rest.split_off(..length).unwrap_or_default().to_vec()));
    }
}

impl SharedSum {
    async fn add<T>(&self, pending: impl FnOnce(Reply<T>) -> Pending) -> Vec<T> {
        let (reply, total) = oneshot::channel();
        *lock(&self.slot) = Some(pending(reply));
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
        self.sum_fields(mine.into_iter().map(|word| (word, Forecast::Any)).collect()).await
    }

    async fn sum_fields(&mut self, mine: Fields) -> Vec<i64> {
        self.add(|reply| Pending::Integers(mine, reply)).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.add(|reply| Pending::Reals(mine, reply)).await
    }

    async fn wait_for_others(&mut self) {
        self.add(Pending::Others).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;
    use crate::sum::local_sums;

    #[test]
    fn tasks_that_wait_for_the_others_go_on_together() {
        let events = &Mutex::new(String::new());
        let task = |rounds: usize, mut sum: SharedSum| async move {
            for _ in 0..rounds {
                sum.sum_i64(vec![1]).await;
                events.lock().unwrap().push('r');
            }
            if rounds != 1 {
                sum.wait_for_others().await;
                events.lock().unwrap().push('w');
            }
        };
        block_on(in_lockstep([0, 3, 1], &mut local_sums(1).remove(0), task));
        assert_eq!(*events.lock().unwrap(), "rrrrww");
    }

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
