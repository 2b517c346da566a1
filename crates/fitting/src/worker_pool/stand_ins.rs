//! Decides which workers stand in for the chunks that no responsive worker stores.
//!
//! A worker that has the site's genotype files can read any chunk from them, more slowly than from a
//! store. It verifies each against the manifest, so standing in changes no result. It keeps the chunk on its
//! own disk until the absent worker returns, so a chunk should stay with one stand-in.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::format::Stored;
use cofit_core::{Digest, durable};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::manifest::SiteManifest;
use super::worker_state::WorkerState;
use cofit_importer::worker_link::WorkerId;
use cofit_transport::blocking::run_blocking;
use cofit_worker::messages::{PinnedChunk, RequestId};

/// Others stand in up to this long after the workers have changed. Most restarts are quicker, and
/// opening the files takes a pass over all variants. The value is a choice.
const STAND_IN_DELAY: Duration = Duration::from_secs(10);

/// What a worker can do for the site: whether it answers, and whether it can read the files.
type Abilities = (WorkerId, bool, bool);

/// Watches the workers, and shares out the chunks that they lack.
pub(super) struct StandIns {
    /// The last manifest that shards covered, also if that was before a restart. Without it the digests
    /// of an absent worker's chunks would be unknown.
    remembered: Option<Arc<SiteManifest>>,
    /// The manifest whose chunks were last shared out.
    pub shared: Option<Arc<SiteManifest>>,
    /// The file that keeps the remembered one.
    path: PathBuf,
    writing: JoinSet<()>,
    /// The workers as they were last seen.
    seen: Vec<Abilities>,
    /// When the chunks are next shared out, if the workers have changed since the last time.
    due: Option<Instant>,
}

impl StandIns {
    /// Starts without workers. A missing or damaged file at `path` is ignored.
    pub(super) fn new(path: PathBuf) -> Self {
        let kept = std::fs::read(&path).ok().and_then(|it| SiteManifest::from_stored(&it).ok());
        let (remembered, writing) = (kept.map(Arc::new), JoinSet::new());
        Self { remembered, shared: None, path, writing, seen: Vec::new(), due: None }
    }

    /// Remembers a manifest that shards cover.
    pub(super) fn remember(&mut self, manifest: &Arc<SiteManifest>) {
        let (path, manifest) =
            (self.path.clone(), self.remembered.insert(manifest.clone()).clone());
        while self.writing.try_join_next().is_some() {}
        self.writing.spawn(run_blocking(move || {
            let bytes = manifest.to_stored();
            if std::fs::read(&path).ok().as_ref() != Some(&bytes)
                && let Err(error) = durable::write(&path, &bytes)
            {
                tracing::warn!("cannot write {}: {error}", path.display());
            }
        }));
    }

    /// Shares out the chunks of the site's `manifest`, or else of the remembered one, if the workers
    /// have changed. Returns whether it has done so, in messages with the id `request`.
    ///
    /// A worker that returns gets its chunks back at once. Others take over only after a delay.
    pub(super) fn review(
        &mut self,
        workers: &mut BTreeMap<WorkerId, WorkerState>,
        manifest: Option<Arc<SiteManifest>>,
        request: RequestId,
        now: Instant,
    ) -> bool {
        let abilities = |(&id, it): (_, &WorkerState)| (id, !it.is_hung(now), it.can_stand_in(now));
        let present = Vec::from_iter(workers.iter().map(abilities));
        let has_changed = std::mem::replace(&mut self.seen, present) != self.seen;
        let is_due = self.due.take_if(|due| *due <= now).is_some();
        if has_changed && !is_due {
            self.due.get_or_insert(now + STAND_IN_DELAY);
        }
        let is_under_way = workers.values().any(WorkerState::is_stand_in);
        if !(is_due || has_changed && is_under_way) {
            return false;
        }
        let Some(manifest) = manifest.or_else(|| self.remembered.clone()) else { return false };
        let lacking = lacking_chunks(workers, &manifest, now);
        let mut shares = share_out(workers, &manifest, &lacking, now);
        for (id, worker) in workers {
            // An empty share would make a worker without the files delete chunks that it cannot read again.
            match worker.is_hung(now) || !(worker.can_stand_in(now) || lacking.is_empty()) {
                true => (worker.stands_in_for, worker.preparing_for) = Default::default(),
                false => worker.ask_to_stand_in(request, shares.remove(id).unwrap_or_default()),
            }
        }
        self.shared = Some(manifest);
        true
    }
}

/// Returns the chunks that no responsive worker stores.
fn lacking_chunks(
    workers: &BTreeMap<WorkerId, WorkerState>,
    manifest: &SiteManifest,
    now: Instant,
) -> Vec<PinnedChunk> {
    let (mut lacking, responsive) =
        (manifest.chunks().to_vec(), responsive(workers, manifest, now));
    lacking.retain(|chunk| !responsive.iter().any(|(_, it)| it.stores(*chunk)));
    lacking
}

fn responsive<'a>(
    workers: &'a BTreeMap<WorkerId, WorkerState>,
    manifest: &SiteManifest,
    now: Instant,
) -> Vec<(&'a WorkerId, &'a WorkerState)> {
    let identity = manifest.identity();
    workers.iter().filter(|(_, it)| !it.is_hung(now) && it.store.agrees_with(&identity)).collect()
}

/// Gives each of the `lacking` chunks to a worker that has the files, in proportion to
/// their threads.
///
/// The method is weighted rendezvous hashing (Thaler and Ravishankar 1998) on the workers' names. So a chunk
/// moves only if its stand-in leaves or a new one wins it, also across restarts.
fn share_out(
    workers: &BTreeMap<WorkerId, WorkerState>,
    manifest: &SiteManifest,
    lacking: &[PinnedChunk],
    now: Instant,
) -> BTreeMap<WorkerId, BTreeSet<PinnedChunk>> {
    let mut shares = BTreeMap::<_, BTreeSet<_>>::new();
    let mut responsive = responsive(workers, manifest, now);
    responsive.retain(|(_, it)| it.can_stand_in(now));
    let (chunks, count) = (lacking.len(), responsive.len());
    if chunks == 0 || count == 0 {
        return shares;
    }
    tracing::warn!(
        "no worker that answers has {chunks} of the chunks, so {count} others read them from the \
         genotype files, which is slower the first time; start the absent worker again"
    );
    let word = |digest: Digest| u64::from_le_bytes(digest.0.as_chunks().0[0]);
    let seeds = responsive.iter().map(|(_, it)| word(Digest::of("cofit stand-in", &it.name)));
    let seeds = Vec::from_iter(seeds);
    for &chunk in lacking {
        let key = word(Digest::of_bytes("cofit stand-in's chunk", &chunk.number.to_le_bytes()));
        let score = |index: usize| {
            // An odd factor and the leading bits of the product make a multiply-shift hash.
            let uniform = (seeds[index] | 1).wrapping_mul(key) as f64 / u64::MAX as f64;
            uniform.ln() / f64::from(responsive[index].1.threads)
        };
        let scores = (0..count).map(|index| (score(index), index));
        let (_, best) = scores.max_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a stand-in");
        shares.entry(*responsive[best].0).or_default().insert(chunk);
    }
    shares
}
