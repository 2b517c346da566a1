//! Gives the time that requests leave unused to [reading ahead](crate::read_ahead), and answers
//! requests from what that has stored.

use std::sync::Arc;
use std::time::Duration;

use cofit_kernels::Scratch;
use tokio::runtime::Handle;
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use super::WorkerContext;
use crate::BoxError;
use crate::designs::ResolvedTask;
use crate::memory_budget::Stage;
use crate::memory_needs::{RequestNeeds, run_bytes};
use crate::messages::{PinnedChunk, TaskOutput};
use cofit_transport::blocking::{DedicatedThread, run_blocking};

/// How long a worker does without reading ahead after that has failed.
const FAILURE_PAUSE: Duration = Duration::from_secs(60);
/// A reader leaves one part in this many of the memory to the requests, since they cannot wait for it.
const SPARE_PARTS: usize = 8;

impl WorkerContext {
    /// Starts reading ahead, until the result is dropped. One task more than there are threads lets the
    /// disk work while all of them compute.
    pub(crate) fn use_idle_time(self: &Arc<Self>) -> JoinSet<()> {
        (0..=self.threads).map(|task| self.clone().keep_reading_ahead(task == 0)).collect()
    }

    async fn keep_reading_ahead(self: Arc<Self>, mut logs_failure: bool) {
        let (mut progress, mut thread) = (self.progress.subscribe(), Default::default());
        loop {
            self.read_ahead.turns.idle().await;
            progress.mark_unchanged();
            match self.read_next_chunks(&mut thread).await {
                Ok(true) => yield_now().await,
                Ok(false) => drop(progress.changed().await),
                Err(error) => {
                    if std::mem::take(&mut logs_failure) {
                        tracing::info!("cannot read ahead while idle: {error}");
                    }
                    sleep(FAILURE_PAUSE).await;
                }
            }
        }
    }

    /// Reads a chunk or two ahead. Returns `false` if none is wanted, or there is no room. The reader has a thread,
    /// its buffers, and the memory that its last claims needed.
    async fn read_next_chunks(
        self: &Arc<Self>,
        (thread, scratch, last_bytes): &mut (DedicatedThread, Scratch, usize),
    ) -> Result<bool, BoxError> {
        // A claim that is given up would keep its chunks from being read ahead.
        let spare_bytes = self.memory.limit_bytes / SPARE_PARTS;
        let reserve = |bytes| self.memory.try_reserve(Stage::Idle, bytes, spare_bytes);
        if reserve(*last_bytes).is_none() {
            *scratch = Scratch::default();
            return Ok(false);
        }
        let this = self.clone();
        let claim = move || this.read_ahead.claim(this.source.store.inventory());
        let claimed = run_blocking(claim).await?;
        let needs = claimed.iter().map(|claim| RequestNeeds {
            records: None,
            tasks: claim.tasks.iter().map(|it| (it.design.size(), &it.task)),
        });
        *last_bytes = run_bytes(self.store_size, needs);
        let reservation = (!claimed.is_empty()).then(|| reserve(*last_bytes));
        let Some(reservation) = reservation.flatten() else { return Ok(false) };
        let mut claims = Vec::new();
        for claim in claimed {
            let mut wanted = self.source.variants_of(claim.chunk);
            wanted.retain(|it| {
                claim.tasks.iter().any(|one| one.variants().binary_search(it).is_ok())
            });
            let records = self.fetch(claim.chunk, wanted).await?;
            claims.push((claim, records));
        }
        let (read_ahead, runtime) = (self.read_ahead.clone(), Handle::current());
        let mut memory = std::mem::take(scratch);
        let read = move || (read_ahead.read(&claims, runtime, &mut memory), memory);
        let outcome;
        (outcome, *scratch) = thread.run(read).await;
        drop(reservation);
        outcome.map(|()| true)
    }

    /// Returns a place for each task's output. Those that were read ahead are filled in, and are removed
    /// from `tasks`.
    pub(super) async fn take_up_reads(
        self: &Arc<Self>,
        chunk: PinnedChunk,
        tasks: &mut Vec<ResolvedTask>,
    ) -> Result<Vec<Option<TaskOutput>>, BoxError> {
        self.read_ahead.observe(chunk, tasks);
        if !self.read_ahead.knows(chunk, tasks) {
            return Ok(tasks.iter().map(|_| None).collect());
        }
        for attempt in self.read_ahead.attempts(chunk, tasks) {
            let _permit = self.bulk.thread_permits.acquire().await?;
            self.read_ahead.turns.finish(&attempt).await;
        }
        let (this, asked) = (self.clone(), tasks.clone());
        let take_up = move |task| this.read_ahead.take_up(chunk, &task).map(TaskOutput::Partials);
        let outputs = run_blocking(move || Vec::from_iter(asked.into_iter().map(take_up))).await;
        let mut is_left = outputs.iter().map(Option::is_none);
        tasks.retain(|_| is_left.next() == Some(true));
        Ok(outputs)
    }
}
