//! Has the workers find the site's patterns of missing calls, which admissions and batches need.
//!
//! A freeze finds them and saves them. If that file is lost, jobs read the chunks that their scans test.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_disclosure::MissingCalls;
use cofit_protocol::Selection;
use cofit_worker::messages::PinnedChunk;
use futures::StreamExt;
use futures::future::BoxFuture;

use super::freeze_patterns::EarlyPatterns;
use super::site_job::unreadable;
use super::{DeclineReason, GatewayState};
use crate::gateway::cache_file;
use crate::gateway::worker_pool::SiteManifest;

/// The digest of the genotypes, the chunks that have been read, and what was found in them.
type Saved = (Digest, BTreeSet<u32>, Arc<MissingCalls>);

/// The last patterns that were used. All jobs share them, since they can be large.
#[derive(Default)]
pub(in crate::gateway) struct PatternCache(parking_lot::Mutex<Arc<Saved>>);

/// Returns what is known of the patterns in the genotypes of `manifest`. This blocks the thread.
fn load(site: &GatewayState, manifest: &SiteManifest) -> Arc<Saved> {
    let (cache, is_current) =
        (&site.missing_calls.0, |it: &Saved| it.0 == manifest.dosage_digest());
    let mut known = cache.lock().clone();
    if !is_current(&known) {
        known = cache_file::read(&path(site)).filter(is_current).unwrap_or_default().into();
        *cache.lock() = known.clone();
    }
    known
}

fn path(site: &GatewayState) -> PathBuf {
    site.settings.state_dir.join("missing-calls")
}

/// Returns whether no chunk of `manifest` has been read. This blocks the thread.
pub(super) fn are_unknown(site: &GatewayState, manifest: &SiteManifest) -> bool {
    load(site, manifest).1.is_empty()
}

/// Returns a function that adds the patterns of some chunks of `manifest` to those that have been found.
///
/// The patterns depend on the order in which they are merged, and rows depend on them. So the chunks
/// are taken in order here, and not by whichever worker has them.
pub(super) fn merger(
    site: &GatewayState,
    manifest: &SiteManifest,
) -> impl Fn(MissingCalls, Vec<PinnedChunk>) -> BoxFuture<'static, MissingCalls> + use<> {
    let (pool, people) = (site.pool.clone(), manifest.samples.len());
    move |mut found, chunks| {
        let pool = pool.clone();
        Box::pin(async move {
            let mut parts = pool.missing_calls(&chunks);
            while let Some(part) = parts.next().await {
                found.merge(part.unpack(people));
            }
            found
        })
    }
}

/// Returns the patterns of at least these `variants`. This blocks the thread.
pub(super) async fn find(
    site: &GatewayState,
    manifest: &SiteManifest,
    variants: &[&Selection],
) -> Result<Arc<MissingCalls>, DeclineReason> {
    find_with(site, manifest, variants, None).await
}

/// Does the same, and uses an `early` search if that is of exactly the chunks that have to be read.
pub(super) async fn find_with(
    site: &GatewayState,
    manifest: &SiteManifest,
    variants: &[&Selection],
    early: Option<EarlyPatterns>,
) -> Result<Arc<MissingCalls>, DeclineReason> {
    let (path, cache, known) = (path(site), &site.missing_calls.0, load(site, manifest));
    let unread = Vec::from_iter(manifest.chunks().iter().copied().filter(|chunk| {
        let range = chunk.number * CHUNK_VARIANTS..(chunk.number + 1) * CHUNK_VARIANTS;
        !known.1.contains(&chunk.number) && variants.iter().any(|it| it.overlaps(&range))
    }));
    if unread.is_empty() {
        return Ok(known.2.clone());
    }
    let _computation = site.computing.begin();
    let early = early.filter(|_| known.1.is_empty()).and_then(|it| it.finish(&unread));
    let merging = async {
        match early {
            Some(found) => found.await,
            None => merger(site, manifest)(MissingCalls::clone(&known.2), unread.clone()).await,
        }
    };
    let is_unread = |number| unread.binary_search_by_key(&number, |it| it.number).is_ok();
    let mut found = tokio::select! {
        biased;
        chunk = site.pool.unreadable_chunk(is_unread) => return Err(unreadable(chunk)),
        found = merging => found,
    };
    found.sort();
    let read = known.1.iter().copied().chain(unread.iter().map(|it| it.number)).collect();
    let saved: Arc<Saved> = Arc::new((manifest.dosage_digest(), read, found.into()));
    *cache.lock() = saved.clone();
    if let Err(error) = cache_file::write(&path, &saved) {
        tracing::warn!("cannot save {}: {error}", path.display());
    }
    Ok(saved.2.clone())
}
