//! Which scans are in memory: those that somebody looks at, as far as there is room.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_client::{Error, FrozenVariants, freeze, frozen};
use cofit_protocol::ScanId;
use cofit_protocol::analyst::Snapshot;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::desk::Desk;
use crate::lock;
use crate::mirror::Mirror;

/// In variants. A list takes about 40 bytes for each, and so does a scan, so this is 1.1 GB: one
/// list of nine million and two of its scans.
const ROOM: u32 = 28_000_000;
/// A larger list and one scan of it would take the coordinator to 2 GB.
const MAX_VARIANTS: u32 = 18_000_000;
/// Small scans count as this many, since each has a thread.
const LEAST: u32 = 1_500_000;
const MAX_MIRRORS: usize = 32;
/// How long a scan stays after the last look, and how long when another waits for its room.
const LINGER: Duration = Duration::from_secs(120);
const LINGER_WHEN_FULL: Duration = Duration::from_secs(3);

pub struct Shelf {
    mirrors: Mutex<BTreeMap<ScanId, Arc<Mirror>>>,
    /// Held while room is made, so that no two scans each get half of what they need.
    lists: tokio::sync::Mutex<Vec<Weak<List>>>,
    room: Arc<Semaphore>,
    waiting: AtomicUsize,
}

struct List {
    frozen: FrozenVariants,
    _room: OwnedSemaphorePermit,
}

/// A freeze's list, and the right to hold one scan's rows.
pub struct Room {
    list: Arc<List>,
    _rows: OwnedSemaphorePermit,
}

impl Room {
    pub fn frozen(&self) -> &FrozenVariants {
        &self.list.frozen
    }
}

impl Default for Shelf {
    fn default() -> Self {
        Self {
            mirrors: Mutex::default(),
            lists: tokio::sync::Mutex::default(),
            room: Arc::new(Semaphore::new(ROOM as usize)),
            waiting: AtomicUsize::new(0),
        }
    }
}

impl Shelf {
    /// The scan's mirror, which starts to fill if it is new.
    pub async fn look_at(
        self: &Arc<Self>,
        id: ScanId,
        mut desk: Desk,
    ) -> Result<Arc<Mirror>, Error> {
        // Every time, so that nothing is shown from a ledger that has turned out to be old.
        desk.status(&id).await?;
        let mut mirrors = lock(&self.mirrors);
        if let Some(mirror) = mirrors.get(&id) {
            *lock(&mirror.last_look) = Instant::now();
            return Ok(mirror.clone());
        }
        if mirrors.len() == MAX_MIRRORS {
            return Err(Error::Unavailable("too many scans are open; try again shortly".into()));
        }
        let mirror = Arc::new(Mirror::new(id.clone()));
        mirrors.insert(id, mirror.clone());
        let kept = self.clone().keep(mirror.clone(), desk);
        tokio::task::spawn_blocking(|| Handle::current().block_on(kept));
        Ok(mirror)
    }

    async fn keep(self: Arc<Self>, mirror: Arc<Mirror>, desk: Desk) {
        let unwatched = async {
            let linger = || if self.waiting.load(Relaxed) > 0 { LINGER_WHEN_FULL } else { LINGER };
            while lock(&mirror.last_look).elapsed() < linger() {
                sleep(LINGER_WHEN_FULL / 6).await;
            }
        };
        tokio::select! {
            () = unwatched => {}
            () = mirror.follow(&self, desk) => {}
        }
        lock(&self.mirrors).remove(&mirror.id);
    }

    /// Says in `trouble` if it has to wait.
    pub async fn make_room(
        &self,
        desk: &mut Desk,
        scan: &Snapshot,
        trouble: &Mutex<Option<String>>,
    ) -> Result<Room, Error> {
        let (digest, mut lists) = (scan.request.body.freeze, self.lists.lock().await);
        lists.retain(|list| list.strong_count() > 0);
        let known = lists.iter().filter_map(Weak::upgrade).find(|l| l.frozen.digest == digest);
        let list = match known {
            Some(list) => list,
            None => {
                let variants = freeze(desk, digest).await?.census.variants();
                if variants > MAX_VARIANTS {
                    return Err(Error::Rejected(format!(
                        "a freeze of over {MAX_VARIANTS} variants would take too much of the \
                         coordinator's memory; run `cofit scan report` instead"
                    )));
                }
                let room = self.take(variants, trouble).await;
                let list = Arc::new(List { frozen: frozen(desk, digest).await?, _room: room });
                lists.push(Arc::downgrade(&list));
                list
            }
        };
        Ok(Room { _rows: self.take(list.frozen.list.len(), trouble).await, list })
    }

    /// One list and one scan always fit, if they are alone.
    async fn take(&self, variants: u32, trouble: &Mutex<Option<String>>) -> OwnedSemaphorePermit {
        let size = variants.clamp(LEAST, ROOM / 2);
        if let Ok(room) = self.room.clone().try_acquire_many_owned(size) {
            return room;
        }
        *lock(trouble) = Some("waiting for memory, which other open scans have for now".into());
        let _waiting = Waiting::on(&self.waiting);
        let room = self.room.clone().acquire_many_owned(size).await;
        *lock(trouble) = None;
        room.expect("the semaphore is never closed")
    }
}

/// Counts for as long as it lives, since a wait can be given up.
struct Waiting<'a>(&'a AtomicUsize);

impl<'a> Waiting<'a> {
    fn on(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
