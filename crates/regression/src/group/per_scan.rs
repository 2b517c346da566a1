//! Runs the stages that are written for one scan on all members of a scan group, with their rounds
//! and their workers' tasks merged.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use cofit_core::SecureSum;
use cofit_core::sum::{SharedSum, in_lockstep};
use futures::channel::oneshot;

use super::{GroupError, GroupWorkers};
use crate::{BatchError, Partials, Task, Workers};

/// What the members have asked for since they were last served.
#[derive(Default)]
struct Requests {
    /// Each waiting member's index, its tasks, and the channel that takes their replies.
    tasks: Vec<(usize, Vec<Task>, oneshot::Sender<Vec<Partials>>)>,
    failure: Option<GroupError>,
    /// The members that have finished some rows, each with the number that it has left.
    progress: Vec<(usize, usize)>,
}

/// One member's share of the group's workers.
pub(super) struct MemberWorkers {
    member: usize,
    requests: Arc<Mutex<Requests>>,
}

impl Workers for MemberWorkers {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let (reply, partials) = oneshot::channel();
        lock(&self.requests).tasks.push((self.member, tasks, reply));
        partials.await.expect("a member is dropped together with its pending tasks")
    }

    fn note_rows_left(&mut self, rows: usize) {
        lock(&self.requests).progress.push((self.member, rows));
    }
}

fn lock(requests: &Mutex<Requests>) -> MutexGuard<'_, Requests> {
    requests.lock().expect("no holder panicked")
}

/// Runs `stage` for each member, and returns the outputs in order. `rows_left` has their numbers of rows.
///
/// # Errors
///
/// Returns the first failure, without starting another round.
pub(super) async fn for_each_member<T, F: Future<Output = Result<T, BatchError>>>(
    mut rows_left: Vec<usize>,
    sum: &mut impl SecureSum,
    workers: &mut impl GroupWorkers,
    mut stage: impl FnMut(usize, SharedSum, MemberWorkers) -> F,
) -> Result<Vec<T>, GroupError> {
    let requests = Arc::<Mutex<Requests>>::default();
    let mut stages = pin!(in_lockstep(0..rows_left.len(), sum, |member, sum| {
        let output = stage(member, sum, MemberWorkers { member, requests: requests.clone() });
        let requests = &requests;
        async move {
            let cause = match output.await {
                Ok(output) => {
                    lock(requests).progress.push((member, 0));
                    return output;
                }
                Err(cause) => cause,
            };
            lock(requests).failure.get_or_insert(GroupError { member: Some(member), cause });
            // A round waits for every member, so no further one starts.
            pending().await
        }
    }));
    loop {
        // One poll takes every member to its next round or its next tasks.
        let outputs = poll_fn(|context| match stages.as_mut().poll(context) {
            Poll::Ready(outputs) => Poll::Ready(Some(outputs)),
            Poll::Pending => {
                let requests = lock(&requests);
                let is_in_round = requests.tasks.is_empty()
                    && requests.failure.is_none()
                    && requests.progress.is_empty();
                if is_in_round { Poll::Pending } else { Poll::Ready(None) }
            }
        });
        if let Some(outputs) = outputs.await {
            return Ok(outputs);
        }
        let waiting = std::mem::take(&mut *lock(&requests));
        if let Some(failure) = waiting.failure {
            return Err(failure);
        }
        if !waiting.progress.is_empty() {
            waiting.progress.iter().for_each(|&(member, rows)| rows_left[member] = rows);
            workers.note_rows_left(rows_left.iter().sum());
        }
        if waiting.tasks.is_empty() {
            continue;
        }
        let (mut all, mut replies) = (Vec::new(), Vec::new());
        for (member, tasks, reply) in waiting.tasks {
            replies.push((tasks.len(), reply));
            all.extend(tasks.into_iter().map(|task| (member, task)));
        }
        let mut partials = workers.run(all).await.into_iter();
        for (count, reply) in replies {
            drop(reply.send(partials.by_ref().take(count).collect()));
        }
    }
}
