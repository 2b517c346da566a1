//! Accepts the links of the site's workers, and passes their messages to the scheduler.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cofit_genotypes::Inventory;
use cofit_transport::{Link, handshake};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::WorkerPool;
use super::scheduler::PoolEvent;
use crate::BoxError;
use cofit_importer::worker_link::{MAX_FRAME_BYTES, WorkerId};
use cofit_importer::{StoreIdentity, StoreImporter};
use cofit_transport::blocking::run_blocking;
use cofit_worker::messages::{FOREIGN_STORE, ToWorker, WorkerHello};

/// Numbers each worker that connects, and spawns the task that reads its link.
pub(super) async fn accept(
    mut links: mpsc::Receiver<Link>,
    pool: WorkerPool,
    importer: Option<Arc<StoreImporter>>,
) {
    let mut workers = JoinSet::new();
    for worker in (0..).map(WorkerId) {
        let Some(mut link) = links.recv().await else { return };
        while workers.try_join_next().is_some() {}
        let (pool, importer) = (pool.clone(), importer.clone());
        workers.spawn(async move {
            // A worker opens its store after the handshake, so no replacement is missed.
            let mut store_replaced = pool.joining.store_replaced.subscribe();
            let error = tokio::select! {
                biased;
                _ = store_replaced.changed() => "the store has been imported again".into(),
                Err(error) = serve(worker, &mut link, &pool, importer) => error,
            };
            tracing::info!(worker = worker.0, "a worker left: {error}");
            drop(pool.events.send(PoolEvent::Left(worker)));
        });
    }
}

/// Tells a worker whether its store is this site's, and if so forwards its messages until the link
/// fails. A worker with no threads is `cofit doctor`, which wants only that answer.
async fn serve(
    worker: WorkerId,
    link: &mut Link,
    pool: &WorkerPool,
    importer: Option<Arc<StoreImporter>>,
) -> Result<Infallible, BoxError> {
    handshake(link, None).await.inspect_err(|error| pool.joining.other_protocol.note(error))?;
    link.receiver.set_frame_limit(MAX_FRAME_BYTES);
    let hello: WorkerHello =
        link.receiver.recv().await.inspect_err(|_| pool.joining.failed.notify_one())?;
    let has_own_store = importer.is_none() || hello.has_files || !hello.store.is_whole();
    let is_foreign = is_foreign(&hello.store.inventory, pool, importer).await;
    if hello.threads > 0 {
        pool.joining.turned_away.note(&hello.name, is_foreign);
    }
    let slow_workers = pool.slow_workers.borrow().clone();
    link.sender.send(&ToWorker::StoreChecked { is_foreign, slow_workers });
    if is_foreign {
        tracing::warn!(key = %link.peer, "turned a worker away: {FOREIGN_STORE}");
        return Err(FOREIGN_STORE.into());
    } else if hello.threads == 0 {
        return Err("it was only checking its settings".into());
    }
    pool.joining.has_own_stores.fetch_or(has_own_store, Ordering::Relaxed);
    drop(pool.events.send(PoolEvent::Joined(worker, link.sender.clone(), hello.into())));
    loop {
        drop(pool.events.send(PoolEvent::Responded(worker, link.receiver.recv().await?)));
    }
}

/// Returns whether a worker's store has other samples or another variant list than the site's.
///
/// The site's store is the gateway's own, if it keeps one. Otherwise it is the one that the other
/// workers can read now, so a new import takes over once a worker of the old one has stopped.
/// While those are not the frozen genotypes, any worker may join, since it may have them.
async fn is_foreign(
    inventory: &Inventory,
    pool: &WorkerPool,
    importer: Option<Arc<StoreImporter>>,
) -> bool {
    if let Some(importer) = importer
        && let Some(StoreIdentity { inventory: own, .. }) =
            run_blocking(move || importer.identity()).await
    {
        return (own.list, &own.sample_ids) != (inventory.list, &inventory.sample_ids);
    }
    if pool.joining.lacks_frozen.load(Ordering::Relaxed) {
        return false;
    }
    let in_use = pool.manifest.borrow().clone().filter(|_| *pool.capacity.borrow() > 0);
    in_use.is_some_and(|own| (own.list, &own.samples) != (inventory.list, &inventory.sample_ids))
}
