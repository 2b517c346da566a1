//! Keeps the scans that browsers are viewing in memory, and evicts those that are idle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cofit_client::Error;
use cofit_protocol::ScanId;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::cache_budget::CacheBudget;
use crate::local_client::LocalClient;
use crate::replica::ScanReplica;

/// The maximum number of scans that are loaded or waiting for memory. Each has a thread.
const MAX_REPLICAS: usize = 32;
/// How long a scan stays in memory after its last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The idle timeout while another scan is waiting for memory.
const IDLE_TIMEOUT_WHEN_FULL: Duration = Duration::from_secs(3);

/// The replicas of the scans that were requested recently.
#[derive(Default)]
pub(crate) struct ScanCache {
    replicas: Mutex<BTreeMap<ScanId, Arc<ScanReplica>>>,
    budget: CacheBudget,
}

impl ScanCache {
    /// Returns the scan's replica. A new one starts empty, and loads in the background.
    pub(crate) async fn get_or_load(
        self: &Arc<Self>,
        id: ScanId,
        mut client: LocalClient,
    ) -> Result<Arc<ScanReplica>, Error> {
        // Ask on every request, so that nothing is shown from a ledger that was found to be rolled
        // back.
        let status = client.status(&id).await?;
        let mut replicas = self.replicas.lock();
        let basis = (client.coordinator.recorded_losses(), status.approvals);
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
            () = replica.keep_updated(&self.budget, client) => {}
        }
        self.replicas.lock().retain(|_, held| !Arc::ptr_eq(held, &replica));
    }
}
