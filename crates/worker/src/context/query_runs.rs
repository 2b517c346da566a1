//! Answers the queries of a pass over the store, several at a time if the store is small.
//!
//! Such a pass would otherwise spend a quarter of its time on waking threads and sending packets.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::WorkerContext;
use crate::BoxError;
use crate::messages::{ChunkQuery, PinnedChunk, TaskOutput};

/// The chunks of one run have at most this many samples together, which takes a few milliseconds.
const MAX_RUN_SAMPLES: usize = 100_000;
/// A run takes at most a third of the queries that a thread has in flight, so that the next need not wait for more.
const MAX_RUN_QUERIES: usize = 16;

type Reply = oneshot::Sender<Result<TaskOutput, BoxError>>;

/// The queries that wait for a thread, oldest first.
#[derive(Default)]
pub(super) struct QueryQueue(Mutex<VecDeque<(PinnedChunk, ChunkQuery, Reply)>>);

impl WorkerContext {
    /// Answers a query that is part of a pass over the store.
    pub(super) async fn answer_in_run(
        self: &Arc<Self>,
        chunk: PinnedChunk,
        query: ChunkQuery,
    ) -> Result<TaskOutput, BoxError> {
        let (reply, mut answer) = oneshot::channel();
        self.queries.0.lock().push_back((chunk, query, reply));
        let mut may_be_queued = true;
        loop {
            tokio::select! {
                biased;
                output = &mut answer => return output?,
                permit = self.bulk.thread_permits.acquire(), if may_be_queued => {
                    let _permit = permit?;
                    may_be_queued = self.run_oldest_queries().await;
                }
            }
        }
    }

    /// Answers the oldest queries, and returns whether there were any. The caller must hold a thread's permit.
    async fn run_oldest_queries(self: &Arc<Self>) -> bool {
        let most = (MAX_RUN_SAMPLES / self.store_size.samples.max(1)).clamp(1, MAX_RUN_QUERIES);
        let run = {
            let mut waiting = self.queries.0.lock();
            let share = waiting.len().div_ceil(self.threads);
            Vec::from_iter(waiting.drain(..share.min(most)))
        };
        let variants = self.source.store.inventory().variants;
        let bytes = run.iter().map(|(_, query, _)| query.working_bytes(self.store_size, variants));
        let Some(bytes) = bytes.max() else { return false };
        let (context, reservation) =
            (self.clone(), self.memory.run_turn().await.reserve(bytes).await);
        let answer_all = move |_: &mut _| {
            let _reservation = reservation;
            let answer = |(chunk, query, reply): (_, ChunkQuery, _)| {
                (reply, query.answer(&context.source, chunk))
            };
            Vec::<(Reply, _)>::from_iter(run.into_iter().map(answer))
        };
        let answers = self.compute(&self.bulk, answer_all).await;
        answers.into_iter().for_each(|(reply, output)| drop(reply.send(output)));
        true
    }
}
