//! Has the workers find the site's patterns of missing calls, which admissions and batches need.
//!
//! A freeze finds them and saves them. If that file is lost, jobs read the chunks that their scans test.

use std::collections::BTreeSet;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_disclosure::MissingCalls;
use cofit_protocol::Selection;
use futures::StreamExt;

use super::site_job::unreadable;
use super::{DeclineReason, GatewayState};
use crate::gateway::cache_file;
use crate::gateway::worker_pool::SiteManifest;

/// The digest of the genotypes, the chunks that have been read, and what was found in them.
type Saved = (Digest, BTreeSet<u32>, Arc<MissingCalls>);

/// The last patterns that were used. All jobs share them, since they can be large.
#[derive(Default)]
pub(in crate::gateway) struct PatternCache(parking_lot::Mutex<Arc<Saved>>);

/// Returns the patterns of at least these `variants`. This blocks the thread.
pub(super) async fn find(
    site: &GatewayState,
    manifest: &SiteManifest,
    variants: &[&Selection],
) -> Result<Arc<MissingCalls>, DeclineReason> {
    let (path, cache) = (site.settings.state_dir.join("missing-calls"), &site.missing_calls.0);
    let mut known = cache.lock().clone();
    if known.0 != manifest.dosage_digest() {
        known = cache_file::read::<Saved>(&path)
            .filter(|it| it.0 == manifest.dosage_digest())
            .unwrap_or_default()
            .into();
        *cache.lock() = known.clone();
    }
    let unread = Vec::from_iter(manifest.chunks().iter().copied().filter(|chunk| {
        let range = chunk.number * CHUNK_VARIANTS..(chunk.number + 1) * CHUNK_VARIANTS;
        !known.1.contains(&chunk.number) && variants.iter().any(|it| it.overlaps(&range))
    }));
    if unread.is_empty() {
        return Ok(known.2.clone());
    }
    let mut found = MissingCalls::clone(&known.2);
    let _computation = site.computing.begin();
    // The patterns depend on the order in which they are merged, and rows depend on them. So the chunks
    // are taken in order here, and not by whichever worker has them.
    let merging = site.pool.missing_calls(&unread).for_each(|part| {
        found.merge(part.unpack(manifest.samples.len()));
        std::future::ready(())
    });
    let is_unread = |number| unread.binary_search_by_key(&number, |it| it.number).is_ok();
    tokio::select! {
        biased;
        chunk = site.pool.unreadable_chunk(is_unread) => return Err(unreadable(chunk)),
        () = merging => {}
    }
    found.sort();
    let read = known.1.iter().copied().chain(unread.iter().map(|it| it.number)).collect();
    let saved: Arc<Saved> = Arc::new((manifest.dosage_digest(), read, found.into()));
    *cache.lock() = saved.clone();
    if let Err(error) = cache_file::write(&path, &saved) {
        tracing::warn!("cannot save {}: {error}", path.display());
    }
    Ok(saved.2.clone())
}
