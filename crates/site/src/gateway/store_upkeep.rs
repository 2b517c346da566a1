//! Imports the shared store while the gateway runs: at its start, if the store no longer opens, or if
//! the charter pins a new panel model. Damage to single chunks is repaired by the worker pool,
//! or by the scrub if no scan reads them.
//!
//! The gateway serves the ledger meanwhile, since the consortium's results may depend on this site's copy.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cofit_core::durable;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::GatewayState;
use crate::StoreImporter;
use crate::blocking::run_blocking;

/// The pause after a failed import, which doubles with each further failure. The value is a choice.
const MIN_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The longest that the return of a site's files goes unnoticed. The value is a choice.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);

/// The file in which a gateway says why the import at its start has failed, until that succeeds.
pub struct ImportFailure(PathBuf);

impl ImportFailure {
    /// Names the file of the gateway that has this `state_dir`.
    pub fn new(state_dir: &Path) -> Self {
        Self(state_dir.join("import-failure"))
    }

    /// Returns the import's error, if there is one.
    pub fn read(&self) -> Option<String> {
        std::fs::read_to_string(&self.0).ok()
    }

    /// Forgets an earlier start's error.
    pub fn clear(&self) {
        std::fs::remove_file(&self.0).ok();
    }
}

/// Brings the store up to date, and then keeps it so while it runs the `worker_pool`.
pub(super) async fn run(site: Arc<GatewayState>, worker_pool: impl Future<Output = ()>) {
    let failure = ImportFailure::new(&site.settings.state_dir);
    failure.clear();
    site.pairing.has_store.store(site.settings.importer.is_none(), Ordering::SeqCst);
    let Some(importer) = &site.settings.importer else { return worker_pool.await };
    let model = importer.panel_model();
    import_at_start(importer, &failure).await;
    site.pairing.has_store.store(true, Ordering::SeqCst);
    let scrub = importer.clone().keep_scrubbing();
    tokio::join!(biased; worker_pool, keep_store(&site, importer, model), scrub);
}

/// Tries again and again to do what [`StoreImporter::import_if_stale`] does.
async fn import_at_start(importer: &Arc<StoreImporter>, failure: &ImportFailure) {
    let mut pause = MIN_RETRY_PAUSE;
    loop {
        let importer = importer.clone();
        let Err(error) = run_blocking(move || importer.import_if_stale()).await else {
            return failure.clear();
        };
        tracing::error!("the site takes part in no scan until its import succeeds: {error}");
        // The log has the error too, if the disk is full.
        durable::write(&failure.0, error.to_string().as_bytes()).ok();
        sleep(pause).await;
        pause = MAX_RETRY_PAUSE.min(2 * pause);
    }
}

/// Keeps the store readable and up to date for ever. `model` is the panel model that was pinned
/// before the gateway's first import.
async fn keep_store(site: &GatewayState, importer: &Arc<StoreImporter>, mut model: Option<String>) {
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
