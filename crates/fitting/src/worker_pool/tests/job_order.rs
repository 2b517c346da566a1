//! Shows which of the jobs' requests a busy worker is sent.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::CHUNK_VARIANTS;
use cofit_importer::worker_link::WorkerId;
use cofit_regression::{GroupWorkers, Partials, SampleGroup, Task, Work};
use cofit_transport::Link;
use cofit_worker::messages::{FitTask, TaskOutput, ToWorker, Urgency, WorkerResponse};
use tokio::time::timeout;

use super::model_site::{join, register_models, shard, start_pool};
use crate::worker_pool::scheduler::PoolEvent;
use crate::worker_pool::{BatchSession, SharedModel, WorkerPool};

const COUNT: Work = Work::Count { group: SampleGroup::All, enough: 1 };
const LATER: Work = Work::CountParts { parts: Vec::new(), enough: 1 };

/// A pool whose only worker answers when the test says so.
struct Site {
    pool: WorkerPool,
    models: Vec<Arc<SharedModel>>,
    links: [Link; 2],
}

impl Site {
    async fn start() -> Self {
        let pool = start_pool();
        let links = join(&pool, 0, shard(0, 1, 100), false);
        Self { models: register_models(&pool).await, pool, links }
    }

    /// Has `job` ask for so many `rows` of a chunk. Returns the urgency of the request if the worker is sent one,
    /// and answers that if it `is_answered`.
    async fn visit(
        &mut self,
        job: &mut BatchSession,
        (chunk, rows, work): (u32, u32, Work),
        is_answered: bool,
    ) -> Option<Urgency> {
        let first = chunk * CHUNK_VARIANTS;
        let task = Task::new((first..first + rows).collect(), work);
        let (mut workers, mut sent) = (job.workers(&self.models), None);
        let worker = async {
            while let Ok(message) = self.links[1].receiver.recv().await {
                let ToWorker::Fit(request, _, urgency, tasks) = message else { continue };
                sent = Some(urgency);
                let outputs = Ok(tasks.iter().map(empty_output).collect());
                let response =
                    WorkerResponse { request, outputs, read_ahead: None, shows_speed: true };
                if is_answered {
                    drop(self.pool.events.send(PoolEvent::Responded(WorkerId(0), response)));
                }
            }
        };
        let both = async { tokio::join!(workers.run(vec![(0, task)]), worker) };
        timeout(Duration::from_millis(10), both).await.ok();
        sent
    }
}

fn empty_output(FitTask { task, .. }: &FitTask) -> TaskOutput {
    let rows = if matches!(task.work(), Work::Count { .. }) { task.variants().len() } else { 0 };
    TaskOutput::Partials(Partials::Counts(vec![Default::default(); rows]))
}

#[tokio::test(start_paused = true)]
async fn a_jobs_last_few_rows_do_not_wait_for_other_jobs() {
    let mut site = Site::start().await;
    let mut job = site.pool.start_batch(Urgency::Bulk);
    assert!(site.visit(&mut job, (0, 128, COUNT), true).await == Some(Urgency::Bulk));
    assert!(site.visit(&mut job, (0, 17, LATER), true).await == Some(Urgency::Bulk));
    assert!(site.visit(&mut job, (0, 1, COUNT), true).await == Some(Urgency::Bulk));
    let mut later_job = site.pool.start_batch(Urgency::Bulk);
    let mut chunk = 1;
    while site.visit(&mut later_job, (chunk, 128, COUNT), false).await.is_some() {
        chunk += 1;
    }
    assert!(site.visit(&mut job, (0, 16, LATER), true).await == Some(Urgency::FewRows));
}

#[tokio::test(start_paused = true)]
async fn deferred_variants_never_get_that_precedence() {
    let mut site = Site::start().await;
    let mut job = site.pool.start_batch(Urgency::Deferred);
    site.visit(&mut job, (0, 128, COUNT), true).await;
    assert!(site.visit(&mut job, (0, 1, LATER), true).await == Some(Urgency::Deferred));
}
