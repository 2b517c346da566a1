//! Keeps the scans that browsers are viewing in memory, and evicts those that are idle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cofit_client::Error;
use cofit_core::Digest;
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::ScanStatus;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinError;
use tokio::time::sleep;

use crate::cache_budget::CacheBudget;
use crate::index_folder::IndexFolder;
use crate::local_client::LocalClient;
use crate::replica::ScanReplica;

/// The maximum number of scans that are loaded or waiting for memory. Each has a thread.
const MAX_REPLICAS: usize = 32;
/// How long a scan stays in memory after its last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The idle timeout while another scan is waiting for memory.
const IDLE_TIMEOUT_WHEN_FULL: Duration = Duration::from_secs(3);

/// The replicas and the variant lists that were requested recently, and the indexes.
pub(crate) struct ScanCache {
    pub indexes: Arc<IndexFolder>,
    replicas: Mutex<BTreeMap<ScanId, Arc<ScanReplica>>>,
    budget: CacheBudget,
    /// Lets one request at a time load a variant list, which takes a thread.
    list_loader: Arc<tokio::sync::Mutex<()>>,
}

impl ScanCache {
    pub(crate) fn new(indexes: IndexFolder) -> Self {
        let (replicas, budget, list_loader) = Default::default();
        Self { indexes: Arc::new(indexes), replicas, budget, list_loader }
    }

    /// Returns a freeze's verified variant list.
    pub(crate) async fn list(
        self: &Arc<Self>,
        freeze: Digest,
        mut client: LocalClient,
    ) -> Result<Arc<VariantList>, Error> {
        if let Some(list) = self.budget.loaded_list(freeze) {
            return Ok(list);
        }
        let (cache, turn) = (self.clone(), self.list_loader.clone().lock_owned().await);
        let load = move || {
            let _turn = turn;
            Handle::current().block_on(cache.budget.list(&mut client, freeze))
        };
        let stopped = |error: JoinError| Error::Unavailable(error.to_string());
        tokio::task::spawn_blocking(load).await.map_err(stopped)?
    }

    /// Keeps a list in memory, or starts to load it unless another is being loaded.
    pub(crate) fn preload_list(self: &Arc<Self>, freeze: Digest, client: LocalClient) {
        if self.budget.loaded_list(freeze).is_none() && self.list_loader.try_lock().is_ok() {
            let cache = self.clone();
            tokio::spawn(async move { cache.list(freeze, client).await });
        }
    }

    /// Frees the lists and the plots that are no longer in use. It never returns.
    pub(crate) async fn keep_unloading(&self) {
        loop {
            sleep(IDLE_TIMEOUT_WHEN_FULL / 6).await;
            let is_full = self.budget.has_waiters();
            // Every open scan uses its freeze's list.
            if self.budget.unload_lists(if is_full { Duration::ZERO } else { IDLE_TIMEOUT }) {
                self.indexes.unload_plots();
            }
        }
    }

    /// Drops a scan's replica without waiting for it to become idle.
    pub(crate) fn unload(&self, id: &ScanId) {
        self.replicas.lock().remove(id);
    }

    /// Returns the replica of a scan whose status the coordinator has just given to `client`. A new
    /// one starts empty, and loads in the background.
    pub(crate) fn get_or_load(
        self: &Arc<Self>,
        status: &ScanStatus,
        client: LocalClient,
    ) -> Result<Arc<ScanReplica>, Error> {
        let id = status.id.clone();
        let mut replicas = self.replicas.lock();
        let basis = (client.coordinator.recorded_losses(), status.approvals.clone());
        replicas.retain(|held, replica| *held != id || replica.basis == basis);
        if let Some(replica) = replicas.get(&id) {
            replica.note_access(&client);
            return Ok(replica.clone());
        }
        if replicas.len() == MAX_REPLICAS {
            return Err(Error::Unavailable("too many scans are open; try again shortly".into()));
        }
        let replica = Arc::new(ScanReplica::new(id.clone(), basis, client.analyst()));
        replicas.insert(id, replica.clone());
        let kept = self.clone().update_until_idle(replica.clone(), client);
        tokio::task::spawn_blocking(|| Handle::current().block_on(kept));
        Ok(replica)
    }

    async fn update_until_idle(self: Arc<Self>, replica: Arc<ScanReplica>, client: LocalClient) {
        let is_current = || self.replicas.lock().values().any(|held| Arc::ptr_eq(held, &replica));
        let expired = async {
            let idle_timeout =
                || if self.budget.has_waiters() { IDLE_TIMEOUT_WHEN_FULL } else { IDLE_TIMEOUT };
            let idle_time = || replica.last_access.lock().elapsed();
            while idle_time() < idle_timeout() && is_current() {
                sleep(IDLE_TIMEOUT_WHEN_FULL / 6).await;
            }
        };
        tokio::select! {
            () = expired => {}
            () = replica.keep_updated(&self.budget, &self.indexes, client) => {}
        }
        self.replicas.lock().retain(|_, held| !Arc::ptr_eq(held, &replica));
    }
}
