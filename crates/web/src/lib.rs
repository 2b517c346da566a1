//! The analysts' read-only web page, which runs inside the coordinator's process.
//!
//! It makes the same requests as an analyst's client, and verifies the same signatures. Until
//! somebody signs in, it holds no results and does no work.
//!
//! A request passes through `listener` and `access` to a handler in `api`. A `scan_view` draws a
//! running scan from its `replica` in the `scan_cache`, which `plot_index` thins for the screen. An
//! ended scan's replica is saved as a `scan_index`, and then dropped. The browser's code is in
//! `page/`.
//!
//! # Example
//!
//! ```
//! use cofit_web::{WebListener, SettingsError};
//!
//! // The coordinator validates its settings at start-up, and passes the listener to `serve`.
//! assert!(WebListener::new("127.0.0.1:8080", None, None).is_ok());
//!
//! // Results never cross a network unencrypted.
//! let public = WebListener::new("0.0.0.0:8080", None, None);
//! assert!(matches!(public, Err(SettingsError::Unencrypted(_))));
//! ```

mod access;
mod across_scans;
mod api;
mod assets;
mod builds;
mod cache_budget;
mod changes;
mod coverage;
mod description;
mod download;
mod error;
mod genes;
mod genome;
mod index_folder;
mod indexer;
mod ledger_rows;
mod listener;
mod local_client;
mod meant_variant;
mod plot_index;
mod replica;
mod saved_links;
mod scan_cache;
mod scan_index;
mod scan_view;
mod search;
mod set_aside;
mod signals;
mod strata;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use cofit_coordinator::Coordinator;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_protocol::analyst::ScanStatus;
use cofit_transport::Live;
use tokio::sync::Semaphore;

use access::AccessControl;
use builds::FreezeBuilds;
use changes::ChangingList;
use error::HttpError;
use genes::GeneFile;
use index_folder::IndexFolder;
pub use listener::{Certificate, SettingsError, WebListener};
use local_client::LocalClient;
use saved_links::SavedLinks;
use scan_cache::ScanCache;
use scan_index::{IndexKey, ScanIndex};

/// The maximum number of threads for verifying signatures, searching and compressing. It leaves the
/// other cores to running scans.
const MAX_THREADS: usize = 4;
/// The number of requests that may read a scan's rows at once.
const MAX_CONCURRENT_QUERIES: usize = 4;

/// The files that the page uses beside the ledger.
pub struct WebFiles {
    /// The folder for the scans' indexes and the unopened sign-in links, which can all be made again.
    pub index: PathBuf,
    /// A GTF file of genes.
    pub genes: Option<PathBuf>,
}

/// The state that all request handlers share.
struct AppState {
    coordinator: Arc<Coordinator>,
    access: AccessControl,
    cache: Arc<ScanCache>,
    genes: GeneFile,
    builds: FreezeBuilds,
    set_aside: set_aside::SetAsideCache,
    lists: PolledLists,
    queries: Arc<Semaphore>,
    /// Allows one download at a time, because each takes about 100 MB.
    downloads: Arc<Semaphore>,
}

/// The lists that every open page asks for once a second.
#[derive(Default)]
struct PolledLists {
    sites: ChangingList,
    scans: ChangingList,
    headlines: ChangingList,
}

impl AppState {
    /// Returns a client that makes requests in this analyst's name.
    fn client(&self, analyst: PublicKey) -> LocalClient {
        LocalClient {
            coordinator: self.coordinator.clone(),
            charter: self.coordinator.charter(),
            analyst: Arc::new(analyst.into()),
        }
    }

    /// Runs `query` on a blocking thread, so that it cannot delay the tasks that run scans.
    async fn compute<T: Send + 'static>(
        &self,
        query: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, HttpError> {
        let permit = self.queries.clone().acquire_owned().await;
        let answer = tokio::task::spawn_blocking(move || (query(), drop(permit)).0);
        answer.await.map_err(HttpError::unavailable)
    }

    /// Returns a link with which `analyst` can sign in to the page at `url`.
    async fn login_link(
        self: Arc<Self>,
        url: String,
        analyst: PublicKey,
    ) -> Result<String, String> {
        let state = self.clone();
        let token = self.compute(move || state.access.issue_link(analyst, SystemTime::now())).await;
        // The token is in the URL's fragment, which browsers do not send to servers or proxies.
        Ok(format!("{url}/#ticket={}", token.map_err(|HttpError(_, why)| why)?))
    }

    /// Pairs each scan with its index, if it has one that matches its status.
    async fn with_indexes(
        &self,
        scans: Vec<ScanStatus>,
    ) -> Result<Vec<(ScanStatus, Option<Arc<ScanIndex>>)>, HttpError> {
        let (indexes, losses) = (self.cache.indexes.clone(), self.coordinator.recorded_losses());
        let pair = move |scan: ScanStatus| {
            let index = IndexKey::of(&scan, &losses).and_then(|key| indexes.get(&scan.id, key));
            (scan, index)
        };
        self.compute(move || scans.into_iter().map(pair).collect()).await
    }

    async fn index(&self, scan: ScanStatus) -> Result<Option<Arc<ScanIndex>>, HttpError> {
        Ok(self.with_indexes(vec![scan]).await?.pop().and_then(|(_, index)| index))
    }
}

/// Serves the page, and never returns. `identity` is the coordinator's.
///
/// It also sizes Rayon's global thread pool, unless that has already been started.
///
/// # Cancel safety
///
/// Dropping the future closes the port. Connections that are already open continue.
pub async fn serve(
    listener: WebListener,
    files: WebFiles,
    coordinator: Arc<Coordinator>,
    charter: Live<CharterChain>,
    identity: Live<Identity>,
) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / 2).clamp(1, MAX_THREADS);
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().ok();

    let state = Arc::new(AppState {
        access: AccessControl::new(charter, identity, SavedLinks(files.index.join("links"))),
        cache: Arc::new(ScanCache::new(IndexFolder::new(files.index))),
        genes: GeneFile::read(files.genes),
        builds: FreezeBuilds::default(),
        set_aside: Default::default(),
        lists: PolledLists::default(),
        queries: Arc::new(Semaphore::new(MAX_CONCURRENT_QUERIES)),
        downloads: Arc::new(Semaphore::new(1)),
        coordinator,
    });
    // Offer links only once the port is bound, so that no token is sent to another program.
    let socket = listener.bind().await;
    let (shared, url) = (state.clone(), listener.url.clone());
    state.coordinator.set_web_login(Box::new(move |analyst| {
        Box::pin(shared.clone().login_link(url.clone(), analyst))
    }));
    let routes = assets::with_page(api::routes()).with_state(state.clone());
    let upkeep = (indexer::keep_indexing(&state), state.cache.keep_unloading());
    tokio::join!(listener.run(socket, routes), upkeep.0, upkeep.1);
}
