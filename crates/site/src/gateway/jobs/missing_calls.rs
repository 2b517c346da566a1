//! Has the workers find the site's patterns of missing calls, which every admission needs.
//!
//! A freeze finds them and saves them. If that file is lost, admissions read the chunks that they test.

use std::collections::BTreeSet;

use cofit_core::Digest;
use cofit_disclosure::MissingCalls;

use super::site_job::unreadable;
use super::{DeclineReason, GatewayState};
use crate::gateway::cache_file;
use crate::gateway::worker_pool::SiteManifest;

/// The most chunks whose patterns are in memory at once.
const MAX_CHUNKS_AT_ONCE: usize = 256;

/// The digest of the genotypes, the chunks that have been read, and what was found in them.
type Saved = (Digest, BTreeSet<u32>, MissingCalls);

/// Returns the patterns of at least these `chunks`. This blocks the thread.
pub(super) async fn find(
    site: &GatewayState,
    manifest: &SiteManifest,
    chunks: impl Iterator<Item = u32>,
) -> Result<MissingCalls, DeclineReason> {
    let path = site.settings.state_dir.join("missing-calls");
    let saved = cache_file::read::<Saved>(&path).filter(|it| it.0 == manifest.digest);
    let (_, mut read, mut found) = saved.unwrap_or_default();
    if read.len() == manifest.chunks().len() {
        return Ok(found);
    }
    let unread = Vec::from_iter(chunks.filter(|&it| read.insert(it)).map(|it| manifest.chunk(it)));
    if unread.is_empty() {
        return Ok(found);
    }
    let _computation = site.computing.begin();
    for chunks in unread.chunks(MAX_CHUNKS_AT_ONCE) {
        tokio::select! {
            biased;
            parts = site.pool.missing_calls(chunks) => parts.into_iter().for_each(|it| found.merge(it)),
            chunk = site.pool.unreadable_chunk(|number| chunks.iter().any(|it| it.number == number)) => {
                return Err(unreadable(chunk));
            }
        }
    }
    if let Err(error) = cache_file::write(&path, &(manifest.digest, read, &found)) {
        tracing::warn!("cannot save {}: {error}", path.display());
    }
    Ok(found)
}
