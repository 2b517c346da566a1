//! Imports the shared store again while the gateway runs: if it no longer opens, or if the charter
//! pins a new panel model. Damage to single chunks is repaired by the worker pool.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::GatewayState;
use crate::blocking::run_blocking;

/// The pause after a failed import, which doubles with each further failure. The value is a choice.
const MIN_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The longest that the return of a site's files goes unnoticed. The value is a choice.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);

/// Keeps the store readable and up to date for ever. `model` is the panel model that was pinned
/// before the gateway's first import.
pub(super) async fn keep_store(site: Arc<GatewayState>, mut model: Option<String>) {
    let Some(importer) = &site.settings.importer else { return };
    let mut pause = MIN_RETRY_PAUSE;
    let mut confirming = JoinSet::new();
    confirming.spawn(importer.clone().confirm_when_files_return());
    loop {
        tokio::select! {
            biased;
            Some(_) = confirming.join_next() => site.pool.disconnect_workers(),
            () = site.settings.membership.charter.wait_for(|_| importer.panel_model() != model) => {}
            () = site.pool.failed_join() => {}
        }
        let (importer, pinned) = (importer.clone(), importer.panel_model());
        let is_new_model = pinned != model;
        let import = move || match is_new_model {
            true => importer.import_if_stale().map(|_| true),
            false => importer.import_if_lost(),
        };
        match run_blocking(import).await {
            Ok(false) => {}
            Ok(true) => {
                (model, pause) = (pinned, MIN_RETRY_PAUSE);
                site.pool.disconnect_workers();
            }
            Err(error) => {
                tracing::error!("cannot import the store again: {error}");
                sleep(pause).await;
                pause = MAX_RETRY_PAUSE.min(2 * pause);
            }
        }
    }
}
