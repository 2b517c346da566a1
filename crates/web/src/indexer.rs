//! Indexes each scan once it has ended, so that its first viewer need not wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cofit_protocol::{ScanId, ScanRows};
use tokio::time::{Instant, sleep};

use crate::AppState;
use crate::error::HttpError;
use crate::local_client::LocalClient;
use crate::scan_index::IndexKey;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before a scan whose index could not be made is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// Runs for ever. The first sign-in makes the folder, so a page that nobody uses costs nothing.
pub(crate) async fn keep_indexing(state: &Arc<AppState>) {
    let mut failures = BTreeMap::new();
    loop {
        sleep(POLL_INTERVAL).await;
        failures.retain(|_, failed: &mut Instant| failed.elapsed() < RETRY_INTERVAL);
        // Every analyst may read every scan, so it does not matter in whose name the rows are read.
        let analyst = state.coordinator.charter().analysts.first().map(|analyst| analyst.key);
        let indexes = state.cache.indexes.clone();
        let is_in_use = state.compute(move || indexes.exists()).await.unwrap_or(false);
        if let Some(analyst) = analyst.filter(|_| is_in_use) {
            index_newest_first(state, state.client(analyst), &mut failures).await.ok();
        }
    }
}

async fn index_newest_first(
    state: &Arc<AppState>,
    mut client: LocalClient,
    failures: &mut BTreeMap<IndexKey, Instant>,
) -> Result<(), HttpError> {
    let scans = state.with_indexes(client.known_scans().await?).await?;
    let ids = scans.iter().map(|(status, _)| status.id.clone()).collect();
    let indexes = state.cache.indexes.clone();
    state.compute(move || indexes.keep_only(&ids)).await?;
    for (status, _) in scans
        .into_iter()
        .rev()
        .filter(|it| it.1.is_none() && it.0.rows_despite_checks() != ScanRows::Retired)
    {
        let key = IndexKey::of(&status, &state.coordinator.recorded_losses());
        if let Some(key) = key.filter(|key| !failures.contains_key(key))
            && !index(state, &status.id, key, &client).await?
        {
            failures.insert(key, Instant::now());
        }
    }
    Ok(())
}

/// Loads the scan as a viewer would, which saves its index. Returns whether the index then exists.
async fn index(
    state: &Arc<AppState>,
    id: &ScanId,
    key: IndexKey,
    client: &LocalClient,
) -> Result<bool, HttpError> {
    loop {
        let status = client.clone().status(id).await?;
        if IndexKey::of(&status, &state.coordinator.recorded_losses()) != Some(key) {
            return Ok(false);
        }
        let replica = state.cache.get_or_load(&status, client.clone())?;
        if *replica.indexed.lock() == Some(key) || replica.has_failed.load(Ordering::Relaxed) {
            let exists = state.index(status).await?.is_some();
            if exists {
                state.cache.unload(id);
            }
            return Ok(exists);
        }
        sleep(PROGRESS_INTERVAL).await;
    }
}
