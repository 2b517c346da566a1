//! Limits the memory that cached scans take, and shares each freeze's variant list among its scans.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use cofit_client::{Error, FrozenVariants, freeze, frozen};
use cofit_core::Digest;
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::Snapshot;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::local_client::LocalClient;

/// The total budget. A variant list and a scan each take about 40 bytes for each variant, so this
/// is 1.1 GB: one list of nine million variants and two of its scans.
const CAPACITY_VARIANTS: u32 = 28_000_000;
/// The largest freeze that the page loads. A larger list and one of its scans would take the
/// coordinator to 2 GB.
const MAX_FREEZE_VARIANTS: u32 = 18_000_000;
/// A smaller scan or list is charged for this many variants, because each scan also has a thread.
const MIN_CHARGED_VARIANTS: u32 = 1_500_000;

/// The memory budget of the scan cache, counted in variants.
pub(crate) struct CacheBudget {
    /// Held throughout a reservation, so that two scans cannot deadlock with half of what each needs.
    reserving: tokio::sync::Mutex<()>,
    /// The loaded variant lists, each with the time of its last use.
    lists: Mutex<Vec<(Arc<SharedList>, Instant)>>,
    capacity: Arc<Semaphore>,
    waiting: AtomicUsize,
}

struct SharedList {
    frozen: FrozenVariants,
    _permit: OwnedSemaphorePermit,
}

/// A reservation for the rows of one scan, with a share in its variant list.
pub(crate) struct CachePermit {
    list: Arc<SharedList>,
    _rows: OwnedSemaphorePermit,
}

impl CachePermit {
    pub(crate) fn frozen(&self) -> &FrozenVariants {
        &self.list.frozen
    }
}

impl Default for CacheBudget {
    fn default() -> Self {
        Self {
            reserving: tokio::sync::Mutex::default(),
            lists: Mutex::default(),
            capacity: Arc::new(Semaphore::new(CAPACITY_VARIANTS as usize)),
            waiting: AtomicUsize::new(0),
        }
    }
}

impl CacheBudget {
    /// Returns whether some scan is waiting for memory.
    pub(crate) fn has_waiters(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    /// Reserves memory for a scan, and loads its variant list unless another scan has. While it
    /// waits, it says so in `stale_reason`.
    pub(crate) async fn reserve(
        &self,
        client: &mut LocalClient,
        scan: &Snapshot,
        stale_reason: &Mutex<Option<String>>,
    ) -> Result<CachePermit, Error> {
        let _turn = self.reserving.lock().await;
        let list = self.load(client, scan.request.body.freeze, stale_reason).await?;
        Ok(CachePermit { _rows: self.acquire(list.frozen.list.len(), stale_reason).await, list })
    }

    /// Returns a freeze's variant list, if it is in memory.
    pub(crate) fn loaded_list(&self, digest: Digest) -> Option<Arc<VariantList>> {
        self.known(digest).map(|list| list.frozen.list.clone())
    }

    /// Returns a freeze's variant list, after loading it if need be.
    pub(crate) async fn list(
        &self,
        client: &mut LocalClient,
        digest: Digest,
    ) -> Result<Arc<VariantList>, Error> {
        let _turn = self.reserving.lock().await;
        Ok(self.load(client, digest, &Mutex::default()).await?.frozen.list.clone())
    }

    /// Frees the lists that no replica has, and that were not used for `idle_time`. Returns whether
    /// none is left.
    pub(crate) fn unload_lists(&self, idle_time: Duration) -> bool {
        let mut lists = self.lists.lock();
        lists.retain(|(list, used)| Arc::strong_count(list) > 1 || used.elapsed() < idle_time);
        lists.is_empty()
    }

    fn known(&self, digest: Digest) -> Option<Arc<SharedList>> {
        let mut lists = self.lists.lock();
        let (list, used) = lists.iter_mut().find(|(list, _)| list.frozen.digest == digest)?;
        *used = Instant::now();
        Some(list.clone())
    }

    async fn load(
        &self,
        client: &mut LocalClient,
        digest: Digest,
        stale_reason: &Mutex<Option<String>>,
    ) -> Result<Arc<SharedList>, Error> {
        if let Some(list) = self.known(digest) {
            return Ok(list);
        }
        let variants = freeze(client, digest).await?.variants;
        if variants > MAX_FREEZE_VARIANTS {
            return Err(Error::Rejected(format!(
                "a freeze of over {MAX_FREEZE_VARIANTS} variants would take too much of the \
                 coordinator's memory; run `cofit scan report` instead"
            )));
        }
        let permit = self.acquire(variants, stale_reason).await;
        let list = Arc::new(SharedList { frozen: frozen(client, digest).await?, _permit: permit });
        self.lists.lock().push((list.clone(), Instant::now()));
        Ok(list)
    }

    /// Waits for part of the budget. At most half is charged, so that one list and one scan always
    /// fit.
    async fn acquire(
        &self,
        variants: u32,
        stale_reason: &Mutex<Option<String>>,
    ) -> OwnedSemaphorePermit {
        let size = variants.clamp(MIN_CHARGED_VARIANTS, CAPACITY_VARIANTS / 2);
        if let Ok(permit) = self.capacity.clone().try_acquire_many_owned(size) {
            return permit;
        }
        *stale_reason.lock() =
            Some("waiting for memory, which other open scans have for now".into());
        let _waiting = WaiterGuard::new(&self.waiting);
        let permit = self.capacity.clone().acquire_many_owned(size).await;
        *stale_reason.lock() = None;
        permit.expect("the semaphore is never closed")
    }
}

/// Counts one waiting scan until it is dropped, so that a cancelled wait is uncounted too.
struct WaiterGuard<'a>(&'a AtomicUsize);

impl<'a> WaiterGuard<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
