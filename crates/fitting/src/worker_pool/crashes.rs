//! Finds a task that keeps ending its worker, and tells the job that submitted it.
//!
//! A worker that leaves takes many tasks with it, and mostly none is to blame. A task that has been lost
//! several times is therefore sent alone, so that further losses are its own.

use std::sync::Arc;

use tokio::sync::Notify;

/// A task is sent alone once this many workers have left while they had it.
const LOSSES_UNTIL_ALONE: u32 = 3;
/// Its job is given up after this many. Both values are choices.
const MAX_LOSSES: u32 = 6;

tokio::task_local! {
    static JOB: Arc<Notify>;
}

/// Runs `job`, and drops it with the reason to decline if one of its tasks keeps ending its worker.
pub async fn watch_crashes(job: impl Future<Output = ()>) -> Result<(), String> {
    let given_up = Arc::new(Notify::new());
    tokio::select! {
        biased;
        () = given_up.notified() => Err(format!(
            "a worker stopped or lost its link {MAX_LOSSES} times during the same request; its \
             operator should read the workers' logs, and check that each can have its `memory_mb`"
        )),
        () = JOB.scope(given_up.clone(), job) => Ok(()),
    }
}

/// Counts the workers that have left while they had one task.
#[derive(Default)]
pub(super) struct Losses {
    count: u32,
    job: Option<Arc<Notify>>,
}

impl Losses {
    /// Starts the count for a task of the calling job.
    pub(super) fn of_job() -> Self {
        Self { count: 0, job: JOB.try_with(Arc::clone).ok() }
    }

    pub(super) fn add(&mut self) {
        self.count += 1;
        if let Some(job) = self.job.as_ref().filter(|_| self.count >= MAX_LOSSES) {
            job.notify_one();
        }
    }

    /// Returns whether the task must have a request of its own, which no other may follow.
    pub(super) fn is_suspect(&self) -> bool {
        self.count >= LOSSES_UNTIL_ALONE
    }
}
