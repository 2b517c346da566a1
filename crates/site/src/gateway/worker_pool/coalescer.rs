//! Coalesces the tasks of concurrent scans on the same batch, so that one request serves them all.
//!
//! Each scan runs its own rounds, and they end at slightly different times. An idle worker would
//! take the first scan's task alone, and then decode the same chunk again for the next. A coalescer
//! therefore holds tasks back until every job on the batch has submitted its own, or until
//! [`MAX_DELAY`] has passed. `journal/shared-pass.md` has the measurements.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

/// How long a new coalescer waits for more jobs to join. A coordinator starts all scans' jobs on a
/// batch within about this time. Set by hand, and checked by counting the scans in each
/// request.
pub(super) const JOIN_WINDOW: Duration = Duration::from_millis(25);
/// How long tasks are held back for another job, which may be waiting for a lost site. Set by
/// hand, and checked by the same count.
const MAX_DELAY: Duration = Duration::from_millis(400);

/// The coalescer of each batch that is in progress, by batch number.
pub(super) struct Coalescers<T>(Mutex<BTreeMap<u32, Weak<Coalescer<T>>>>);

/// Collects the tasks of the jobs on one batch, and passes them to `on_flush` together.
struct Coalescer<T> {
    /// The time after which the coalescer assumes that no more jobs will join.
    join_deadline: Instant,
    state: Mutex<CoalescerState<T>>,
    on_flush: Box<dyn Fn(Vec<T>) + Send + Sync>,
}

struct CoalescerState<T> {
    /// The number of jobs that are busy with a secure sum and will submit more tasks. A job that is
    /// waiting for the workers is not counted, so that it can catch up in the next round.
    expected: usize,
    /// The tasks that have been submitted since the last flush.
    held: Vec<T>,
    /// The number of flushes so far, from which a job can tell whether its tasks are still held.
    flushes: u64,
}

/// One job's membership of a coalescer. Once it is dropped, the others no longer wait for that job.
pub(super) struct CoalescerHandle<T> {
    coalescer: Arc<Coalescer<T>>,
    /// Whether this job is counted in [`CoalescerState::expected`].
    is_expected: bool,
}

impl<T> Default for Coalescers<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Coalescers<T> {
    /// Adds a job to the coalescer of `batch`, or gives it one of its own if `batch` is `None`.
    /// Only the first job's `join_window` and `on_flush` are used.
    pub(super) fn join(
        &self,
        batch: Option<u32>,
        join_window: Duration,
        on_flush: impl Fn(Vec<T>) + Send + Sync + 'static,
    ) -> CoalescerHandle<T> {
        let mut coalescers = self.0.lock().expect("no holder panicked");
        coalescers.retain(|_, coalescer| coalescer.strong_count() > 0);
        let known = batch.and_then(|batch| coalescers.get(&batch)?.upgrade());
        let coalescer = known.unwrap_or_else(|| {
            Arc::new(Coalescer {
                join_deadline: Instant::now() + join_window,
                state: Mutex::new(CoalescerState { expected: 0, held: Vec::new(), flushes: 0 }),
                on_flush: Box::new(on_flush),
            })
        });
        coalescers.extend(batch.map(|batch| (batch, Arc::downgrade(&coalescer))));
        coalescer.state().expected += 1;
        CoalescerHandle { coalescer, is_expected: true }
    }
}

impl<T> Coalescer<T> {
    fn state(&self) -> MutexGuard<'_, CoalescerState<T>> {
        self.state.lock().expect("no holder panicked")
    }

    fn flush_if(&self, should_flush: impl FnOnce(&CoalescerState<T>) -> bool) {
        let mut state = self.state();
        if !state.held.is_empty() && should_flush(&state) {
            state.flushes += 1;
            (self.on_flush)(std::mem::take(&mut state.held));
        }
    }

    fn flush_if_complete(&self) {
        self.flush_if(|state| state.expected == 0 && Instant::now() >= self.join_deadline);
    }
}

impl<T> CoalescerHandle<T> {
    /// Submits `tasks` to be flushed with those of the other jobs, and waits for their `results`.
    ///
    /// # Cancel safety
    ///
    /// If the future is dropped, the tasks stay in the coalescer and go out with its next flush.
    pub(super) async fn submit<A>(&mut self, tasks: Vec<T>, results: impl Future<Output = A>) -> A {
        let coalescer = self.coalescer.clone();
        let flushes = {
            let mut state = coalescer.state();
            state.held.extend(tasks);
            state.expected -= usize::from(std::mem::take(&mut self.is_expected));
            state.flushes
        };
        let timer = async {
            if Instant::now() < coalescer.join_deadline {
                sleep_until(coalescer.join_deadline).await;
            }
            coalescer.flush_if_complete();
            sleep(MAX_DELAY).await;
            coalescer.flush_if(|state| state.flushes == flushes);
            pending().await
        };
        let results = tokio::select! {
            biased;
            never = timer => never,
            results = results => results,
        };
        coalescer.state().expected += 1;
        self.is_expected = true;
        results
    }
}

impl<T> Drop for CoalescerHandle<T> {
    fn drop(&mut self) {
        self.coalescer.state().expected -= usize::from(self.is_expected);
        self.coalescer.flush_if_complete();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

    use super::*;

    type Flushes = UnboundedReceiver<Vec<char>>;

    fn join<const N: usize>(batches: [Option<u32>; N]) -> ([CoalescerHandle<char>; N], Flushes) {
        let (coalescers, (sender, flushes)) = (Coalescers::default(), unbounded_channel());
        let join = |batch| {
            let sender = sender.clone();
            coalescers.join(batch, JOIN_WINDOW, move |tasks| drop(sender.send(tasks)))
        };
        (batches.map(join), flushes)
    }

    fn submit_after(mut handle: CoalescerHandle<char>, task: char, after: Duration) {
        tokio::spawn(async move {
            sleep(after).await;
            handle.submit(vec![task], pending::<()>()).await;
        });
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_of_one_batch_are_flushed_together_and_others_do_not_wait() {
        let ([a, b, c, d], mut flushes) = join([Some(7), Some(7), Some(8), None]);
        submit_after(a, 'a', Duration::ZERO);
        submit_after(b, 'b', MAX_DELAY / 2);
        submit_after(c, 'c', MAX_DELAY / 8);
        submit_after(d, 'd', MAX_DELAY / 4);
        for expected in [&['c'][..], &['d'], &['a', 'b']] {
            assert_eq!(flushes.recv().await.unwrap(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_finished_job_is_not_waited_for() {
        let (([a, b], mut flushes), start) = (join([Some(7); 2]), Instant::now());
        submit_after(a, 'a', Duration::ZERO);
        sleep(MAX_DELAY / 2).await;
        drop(b);
        assert_eq!((flushes.recv().await.unwrap(), start.elapsed()), (vec!['a'], MAX_DELAY / 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stuck_job_only_delays_the_others() {
        let ([a, _stuck], mut flushes) = join([Some(7); 2]);
        submit_after(a, 'a', Duration::ZERO);
        assert_eq!(flushes.recv().await.unwrap(), ['a']);
    }
}
