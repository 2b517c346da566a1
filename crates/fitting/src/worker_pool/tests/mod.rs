//! Shows in virtual time that a slow worker with a shard of its own costs its site only its share.

mod failing_workers;
mod job_order;
mod model_site;
mod uneven_site;

use futures::StreamExt;
use model_site::{Costs, ModelSite, Speeds};

const WORKERS: u32 = 8;
const JOBS: u32 = 300;

/// Checks that all jobs end within a tenth more than the time that `capacity` usual workers compute for.
async fn assert_runs_like(capacity: f64, speeds: Speeds) {
    let site = ModelSite::start(WORKERS, JOBS, speeds).await;
    let limit = (JOBS * Costs::FREE_COPIES.of_job()).mul_f64(1.1 / capacity);
    let ends = tokio::time::timeout(limit, site.run(4 * WORKERS as usize)).await;
    assert_eq!(ends.map(|ends| ends.len()), Ok(JOBS as usize), "within {limit:?}");
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_requests_are_overdue_still_lends_its_chunks() {
    assert_runs_like(7.0, |worker, _| if worker == 0 { 0.0 } else { 1.0 }).await;
}

#[tokio::test(start_paused = true)]
async fn workers_that_are_slow_in_turn_cost_only_their_share() {
    let speeds: Speeds = |worker, time| match time.as_secs() / 30 % 4 {
        turn if turn == u64::from(worker % 4) => 0.5,
        _ => 1.0,
    };
    assert_runs_like(7.0, speeds).await;
}

#[tokio::test(start_paused = true)]
async fn a_site_owes_nothing_once_others_have_done_a_hung_workers_tasks() {
    let site = ModelSite::start(2, 1, |worker, _| worker.into()).await;
    site.run(1).await;
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert!(!site.is_silent());
}

/// Returns how long 100 jobs with these `costs` take if one worker has 40% of the others' speed, as a share of
/// the time that it needs for its own shard.
async fn share_of_slow_shards_time(costs: &'static Costs) -> f64 {
    let speeds: Speeds = |worker, _| if worker == 0 { 0.4 } else { 1.0 };
    let site = ModelSite::with_costs(costs, WORKERS, 100, speeds).await;
    let ends = site.run(4 * WORKERS as usize).await;
    ends[99].div_duration_f64((100 * costs.of_job() / WORKERS).div_f64(0.4))
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_one_core_lends_only_what_costs_more_than_the_copy() {
    let share = share_of_slow_shards_time(&Costs::ONE_CORE).await;
    assert!(share < 0.6, "{share}");
    let share = share_of_slow_shards_time(&Costs::STOCKED).await;
    assert!(share < 1.15, "{share}");
}

#[tokio::test(start_paused = true)]
async fn the_others_share_the_chunks_that_have_waited_for_one_worker() {
    let site = ModelSite::with_costs(&Costs::ONE_CORE, WORKERS, JOBS, |_, _| 1.0).await;
    let (start, chunks) = (tokio::time::Instant::now(), (0..4 * JOBS).step_by(WORKERS as usize));
    let jobs = futures::stream::iter(chunks).map(|chunk| site.visit(chunk..chunk + 1));
    jobs.buffer_unordered(4 * WORKERS as usize).count().await;
    let share = start.elapsed().div_duration_f64(JOBS * Costs::ONE_CORE.of_job() / WORKERS);
    assert!(share < 0.5, "{share}");
}
