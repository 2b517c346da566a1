//! Gives the time that requests leave unused to [reading ahead](crate::read_ahead), and answers
//! requests from what that has stored.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::SemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::WorkerContext;
use crate::BoxError;
use crate::designs::ResolvedTask;
use crate::messages::{PinnedChunk, TaskOutput};
use crate::read_ahead::Claim;
use cofit_transport::blocking::run_blocking;

/// A site with this many samples reads ahead in any idle moment. Derived: storing a row and loading it
/// then takes under a tenth of the time of computing it.
const MIN_SAMPLES_FOR_SHORT_GAPS: usize = 50_000;
/// A smaller site waits until it has had no request for this long.
const MIN_LONG_GAP: Duration = Duration::from_secs(2);
/// In shorter gaps, a worker gets at most this many of the list's chunks ahead of its scans. Every read
/// delays the requests that arrive during it, so a worker that kept adding to its stock would never use it up.
const MAX_SHORT_GAP_LEAD_CHUNKS: u32 = 256;
/// How long a worker does without reading ahead after it has lent a chunk. It is behind, and reading
/// ahead would slow the copies for which the others wait.
const LOAN_PAUSE: Duration = Duration::from_secs(3);
/// How long a worker does without reading ahead after that has failed.
const FAILURE_PAUSE: Duration = Duration::from_secs(60);

impl WorkerContext {
    /// Starts reading ahead, until the result is dropped. One task more than there are threads lets the
    /// disk work while all of them compute.
    pub(crate) fn use_idle_time(self: &Arc<Self>) -> JoinSet<()> {
        (0..=self.threads).map(|task| self.clone().keep_reading_ahead(task == 0)).collect()
    }

    async fn keep_reading_ahead(self: Arc<Self>, mut logs_failure: bool) {
        let mut last_request = self.last_request.subscribe();
        let is_small = self.source.store.inventory().sample_ids.len() < MIN_SAMPLES_FOR_SHORT_GAPS;
        loop {
            let gap_is_long = *last_request.borrow_and_update() + MIN_LONG_GAP;
            let loan_is_old = self.last_loan.borrow().map(|at| at + LOAN_PAUSE);
            if let Some(resume) = is_small.then_some(gap_is_long).max(loan_is_old)
                && Instant::now() < resume
            {
                sleep_until(resume).await;
                continue;
            }
            let is_short_gap = Instant::now() < gap_is_long;
            let max_lead = if is_short_gap { MAX_SHORT_GAP_LEAD_CHUNKS } else { u32::MAX };
            match self.read_next_chunk(max_lead).await {
                Ok(true) => {}
                Ok(false) if is_short_gap => {
                    drop(timeout_at(gap_is_long, last_request.changed()).await)
                }
                Ok(false) => drop(last_request.changed().await),
                Err(error) => {
                    if std::mem::take(&mut logs_failure) {
                        tracing::info!("cannot read ahead while idle: {error}");
                    }
                    sleep(FAILURE_PAUSE).await;
                }
            }
        }
    }

    /// Reads one chunk ahead. Returns `false` if none is wanted, or there is no room.
    async fn read_next_chunk(self: &Arc<Self>, max_lead: u32) -> Result<bool, BoxError> {
        let this = self.clone();
        let claim =
            move || this.read_ahead.claim(this.source.store.inventory(), this.threads, max_lead);
        let Some(mut claim @ Claim { chunk, .. }) = run_blocking(claim).await? else {
            return Ok(false);
        };
        let mut wanted = self.source.variants_of(chunk);
        wanted.retain(|it| claim.tasks.iter().any(|one| one.variants().binary_search(it).is_ok()));
        let records = self.fetch(chunk, wanted).await?;
        let permit = self.idle_thread().await?;
        // A request for this chunk now waits for the results, instead of computing them too.
        let _guard = self.read_lock(chunk).await;
        let this = self.clone();
        let (results, claim) = self
            .compute(move |scratch| (this.read_ahead.compute(&mut claim, &records, scratch), claim))
            .await;
        self.is_timing_disturbed.store(true, Relaxed);
        drop(permit);
        let (this, results) = (self.clone(), results?);
        run_blocking(move || this.read_ahead.store(claim, results)).await?;
        Ok(true)
    }

    /// Waits for a thread that no request wants, not even one that is still reading its chunk.
    async fn idle_thread(&self) -> Result<SemaphorePermit<'_>, BoxError> {
        loop {
            self.bulk_requests.fewer_than(self.threads).await;
            self.bulk.waiting.fewer_than(1).await;
            let permit = self.bulk.thread_permits.acquire().await?;
            if self.bulk.waiting.count() == 0 && self.bulk_requests.count() < self.threads {
                return Ok(permit);
            }
        }
    }

    /// Returns a place for each task's output. Those that were read ahead are filled in, and are removed
    /// from `tasks`.
    pub(super) async fn take_up_reads(
        self: &Arc<Self>,
        chunk: PinnedChunk,
        tasks: &mut Vec<ResolvedTask>,
    ) -> Vec<Option<TaskOutput>> {
        self.read_ahead.observe(chunk, tasks);
        self.last_request.send_replace(Instant::now());
        if !self.read_ahead.knows(chunk, tasks) {
            return tasks.iter().map(|_| None).collect();
        }
        let _guard = self.read_lock(chunk).await;
        let (this, asked) = (self.clone(), tasks.clone());
        let take_up = move |task| this.read_ahead.take_up(chunk, &task).map(TaskOutput::Partials);
        let outputs = run_blocking(move || Vec::from_iter(asked.into_iter().map(take_up))).await;
        let mut is_left = outputs.iter().map(Option::is_none);
        tasks.retain(|_| is_left.next() == Some(true));
        outputs
    }
}
