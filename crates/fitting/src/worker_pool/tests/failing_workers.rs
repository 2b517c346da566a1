//! Shows in virtual time what becomes of tasks whose workers fail or leave.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cofit_protocol::site::MissingChunks;
use cofit_regression::{GroupWorkers, Partials, SampleGroup, Task, Work};
use cofit_transport::Link;
use tokio::time::{sleep, timeout};

use super::model_site::{ModelSite, join, register_models, shard, start_pool, start_pool_in};
use crate::worker_pool::WorkerPool;
use crate::worker_pool::crashes::watch_crashes;
use crate::worker_pool::scheduler::PoolEvent;
use cofit_importer::worker_link::WorkerId;
use cofit_worker::messages::{RequestId, TaskOutput, ToWorker, Urgency, WorkerResponse};

const HOUR: Duration = Duration::from_secs(3600);

/// Returns the next query on a worker's link, with the number of its chunk.
async fn next_query(link: &mut Link) -> (RequestId, u32) {
    loop {
        if let ToWorker::Describe(request, chunk, _) = link.receiver.recv().await.unwrap() {
            return (request, chunk.number);
        }
    }
}

fn respond(pool: &WorkerPool, worker: u64, request: RequestId, succeeds: bool) {
    let outputs = succeeds.then(|| vec![TaskOutput::Summary(Vec::new())]).ok_or("no file".into());
    let response = WorkerResponse { request, outputs, read_ahead: None, shows_speed: false };
    drop(pool.events.send(PoolEvent::Responded(WorkerId(worker), response)));
}

/// Runs a job that reads one chunk.
async fn read(pool: &WorkerPool, chunk: u32) -> Result<(), String> {
    let chunks = [pool.manifest().await.chunk(chunk)];
    watch_crashes(async { drop(pool.summaries(&chunks, 1, None).await) }).await
}

#[tokio::test(start_paused = true)]
async fn only_the_job_whose_task_keeps_ending_the_worker_is_declined() {
    let pool = start_pool();
    let site = pool.clone();
    tokio::spawn(async move {
        for worker in 0.. {
            let [_near, mut link] = join(&site, worker, shard(0, 1, 2), false);
            while let (request, 1) = next_query(&mut link).await {
                respond(&site, worker, request, true);
            }
            drop(site.events.send(PoolEvent::Left(WorkerId(worker))));
            sleep(HOUR / 20).await;
        }
    });
    let both = async { tokio::join!(biased; read(&pool, 0), read(&pool, 1)) };
    let (fatal, sound) = timeout(HOUR, both).await.unwrap();
    assert!(fatal.unwrap_err().contains("during the same request"));
    assert_eq!(sound, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_lost_shard_is_reported_and_holds_up_only_the_jobs_that_need_it() {
    let site = ModelSite::start(8, 4, |_, _| 1.0).await;
    let pool = site.pool.clone();
    drop(pool.events.send(PoolEvent::Left(WorkerId(5))));
    let run = async |job: u32| {
        tokio::select! {
            () = site.run_job(job) => true,
            () = pool.awaits_missing_chunk(|chunk| chunk / 4 == job) => false,
        }
    };
    let have_ended = timeout(HOUR / 60, futures::future::join_all((0..4).map(run))).await;
    assert_eq!(have_ended.unwrap(), [true, false, true, false]);
    assert_eq!(*pool.missing_chunks().borrow(), MissingChunks { chunks: vec![5, 13], threads: 7 });
    assert_eq!(*pool.capacity().borrow(), 0);

    let _back = join(&pool, 8, shard(5, 8, 16), false);
    sleep(Duration::from_millis(1)).await;
    assert_eq!(*pool.missing_chunks().borrow(), MissingChunks::default());
    assert!(timeout(HOUR, pool.awaits_missing_chunk(|_| true)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn stand_ins_share_a_lost_shard_evenly_and_keep_their_shares_when_another_is_lost() {
    let pool = start_pool();
    let mut links =
        Vec::from_iter((0..5).map(|id| join(&pool, id.into(), shard(id, 5, 5000), true)));
    let mut shares_without = async |lost: u64| {
        drop(pool.events.send(PoolEvent::Left(WorkerId(lost))));
        sleep(HOUR).await;
        let mut shares = Vec::new();
        for [_, link] in &mut links[..3] {
            let mut share = BTreeSet::new();
            while let Ok(message) = timeout(Duration::ZERO, link.receiver.recv()).await {
                if let ToWorker::StandIn(_, chunks) = message.unwrap() {
                    share = BTreeSet::from_iter(chunks);
                }
            }
            shares.push(share);
        }
        shares
    };
    let (first, second) = (shares_without(4).await, shares_without(3).await);
    assert!(first.iter().all(|share| (200..300).contains(&share.len())));
    assert!(first.iter().zip(&second).all(|(before, after)| before.is_subset(after)));
    assert_eq!(second.iter().map(BTreeSet::len).sum::<usize>(), 2000);
}

#[tokio::test(start_paused = true)]
async fn a_worker_without_the_files_keeps_its_rebuilt_chunks_until_their_shard_is_back() {
    let pool = start_pool();
    let mut links = [0, 1].map(|id| join(&pool, id.into(), shard(id, 2, 8), false));
    let mut is_told_to_delete = async || {
        sleep(HOUR).await;
        let mut is_told = false;
        while let Ok(message) = timeout(Duration::ZERO, links[0][1].receiver.recv()).await {
            is_told |= matches!(message.unwrap(), ToWorker::StandIn(..));
        }
        is_told
    };
    is_told_to_delete().await;
    drop(pool.events.send(PoolEvent::Left(WorkerId(1))));
    assert!(!is_told_to_delete().await);
    let _back = join(&pool, 2, shard(1, 2, 8), false);
    assert!(is_told_to_delete().await);
}

#[tokio::test(start_paused = true)]
async fn a_first_read_goes_to_the_worker_that_has_counted_its_chunk_unless_that_hangs() {
    let pool = start_pool();
    let mut links = [0, 1, 2].map(|id| join(&pool, id, shard(0, 1, 1), false));
    let models = register_models(&pool).await;
    let start = |work| {
        let (mut session, models) = (pool.start_batch(Urgency::Bulk), models.clone());
        tokio::spawn(async move {
            session.workers(&models).run(vec![(0, Task::new(vec![0], work))]).await
        })
    };
    let mut next_fit = async || {
        let fits = links.iter_mut().map(|[_, link]| {
            Box::pin(async {
                loop {
                    if let ToWorker::Fit(request, ..) = link.receiver.recv().await.unwrap() {
                        return request;
                    }
                }
            })
        });
        let (request, worker, _) = futures::future::select_all(fits).await;
        (worker as u64, request)
    };
    // The first worker to be asked answers late, so the counts come from another than the usual choice.
    let counting = start(Work::Count { group: SampleGroup::All, enough: 1 });
    let [late, counter] = [next_fit().await, next_fit().await];
    for (worker, request) in [counter, late] {
        let outputs = Ok(vec![TaskOutput::Partials(Partials::Counts(vec![Default::default()]))]);
        let response = WorkerResponse { request, outputs, read_ahead: None, shows_speed: false };
        drop(pool.events.send(PoolEvent::Responded(WorkerId(worker), response)));
    }
    counting.await.unwrap();
    let _reading = start(Work::Expand(Vec::new()));
    assert_eq!(next_fit().await.0, counter.0);
    assert_ne!(timeout(HOUR, next_fit()).await.unwrap().0, counter.0);
}

#[tokio::test(start_paused = true)]
async fn a_lost_shard_counts_as_missing_until_its_stand_in_has_opened_the_files() {
    let pool = start_pool();
    let [_near, mut link] = join(&pool, 0, shard(0, 2, 4), true);
    let _dead = join(&pool, 1, shard(1, 2, 4), true);
    drop(pool.events.send(PoolEvent::Left(WorkerId(1))));
    for succeeds in [false, true] {
        let request = loop {
            match link.receiver.recv().await.unwrap() {
                ToWorker::StandIn(request, chunks) if !chunks.is_empty() => break request,
                _ => {}
            }
        };
        sleep(HOUR / 6).await;
        assert_eq!(pool.missing_chunks().borrow().chunks, [1, 3]);
        respond(&pool, 0, request, succeeds);
    }
    sleep(Duration::from_millis(1)).await;
    assert!(pool.missing_chunks().borrow().chunks.is_empty() && *pool.capacity().borrow() == 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_restarts_without_a_shard_goes_on_with_the_others_if_they_are_the_same() {
    let folder = Arc::new(tempfile::tempdir().unwrap());
    let before = start_pool_in(folder.clone());
    let _links = [0, 1].map(|id| join(&before, id.into(), shard(id, 2, 4), false));
    sleep(HOUR).await;
    let mut changed = shard(0, 2, 4);
    changed.chunks[1].1 = Default::default();
    for (store, missing) in [(shard(0, 2, 4), vec![1, 3]), (changed, Vec::new())] {
        let after = start_pool_in(folder.clone());
        let _link = join(&after, 0, store, false);
        sleep(HOUR).await;
        assert_eq!(after.known_manifest().is_some(), !missing.is_empty());
        assert_eq!(after.missing_chunks().borrow().chunks, missing);
        assert_eq!(*after.capacity().borrow(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stand_in_gets_the_chunks_again_on_which_it_has_failed() {
    let pool = start_pool();
    let [_near, mut link] = join(&pool, 0, shard(0, 2, 4), true);
    let _dead = join(&pool, 1, shard(1, 2, 4), true);
    drop(pool.events.send(PoolEvent::Left(WorkerId(1))));
    let site = pool.clone();
    tokio::spawn(async move {
        for count in 0.. {
            let request = loop {
                match link.receiver.recv().await.unwrap() {
                    ToWorker::StandIn(request, _) => respond(&site, 0, request, true),
                    ToWorker::Describe(request, ..) => break request,
                    _ => {}
                }
            };
            respond(&site, 0, request, count >= 2);
            // The second failure comes when the worker no longer stands in.
            sleep(Duration::from_secs(1)).await;
        }
    });
    let both = async { tokio::join!(biased; read(&pool, 1), read(&pool, 3)) };
    assert_eq!(timeout(HOUR, both).await, Ok((Ok(()), Ok(()))));
}
