//! Decides which workers stand in for the chunks that no responsive worker stores.
//!
//! A worker that has the site's genotype files can read any chunk from them, more slowly than from a
//! store. It verifies each against the manifest, so standing in changes no result.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::durable;
use cofit_core::format::Stored;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::manifest::SiteManifest;
use super::worker_state::WorkerState;
use cofit_importer::worker_link::WorkerId;
use cofit_transport::blocking::run_blocking;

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
    /// The file that keeps it.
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
        Self { remembered, path, writing, seen: Vec::new(), due: None }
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
    /// have changed. Returns that manifest if it has done so.
    ///
    /// A worker that returns gets its chunks back at once. Others take over only after a delay.
    pub(super) fn review(
        &mut self,
        workers: &mut BTreeMap<WorkerId, WorkerState>,
        manifest: Option<Arc<SiteManifest>>,
        now: Instant,
    ) -> Option<Arc<SiteManifest>> {
        let abilities = |(&id, it): (_, &WorkerState)| (id, !it.is_hung(now), it.can_stand_in(now));
        let present = Vec::from_iter(workers.iter().map(abilities));
        let has_changed = std::mem::replace(&mut self.seen, present) != self.seen;
        let is_due = self.due.take_if(|due| *due <= now).is_some();
        if has_changed && !is_due {
            self.due.get_or_insert(now + STAND_IN_DELAY);
        }
        let is_under_way = workers.values().any(|worker| !worker.stands_in_for.is_empty());
        if !(is_due || has_changed && is_under_way) {
            return None;
        }
        let manifest = manifest.or_else(|| self.remembered.clone())?;
        share_out(workers, &manifest, now);
        Some(manifest)
    }
}

/// Gives each chunk that no responsive worker stores to one that has the files, in proportion to
/// their threads.
fn share_out(workers: &mut BTreeMap<WorkerId, WorkerState>, manifest: &SiteManifest, now: Instant) {
    workers.values_mut().for_each(|worker| worker.stands_in_for.clear());
    let mut responsive = Vec::from_iter(workers.values_mut().filter(|it| !it.is_hung(now)));
    let identity = manifest.identity();
    responsive.retain(|it| it.store.agrees_with(&identity));
    let mut lacking = manifest.chunks().to_vec();
    lacking.retain(|chunk| !responsive.iter().any(|it| it.stores(*chunk)));
    responsive.retain(|it| it.can_stand_in(now));
    let (chunks, count) = (lacking.len(), responsive.len());
    if chunks == 0 || count == 0 {
        return;
    }
    tracing::warn!(
        "no worker that answers has {chunks} of the chunks, so {count} others read them from the \
         genotype files, which is slower; start the absent worker again"
    );
    let turns = |(index, it): (usize, &&mut WorkerState)| vec![index; it.threads as usize];
    let turns = Vec::from_iter(responsive.iter().enumerate().flat_map(turns));
    for (chunk, &index) in lacking.into_iter().zip(turns.iter().cycle()) {
        responsive[index].stands_in_for.insert(chunk);
    }
}
