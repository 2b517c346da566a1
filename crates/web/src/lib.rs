//! The analysts' read-only web page, which runs inside the coordinator's process.
//!
//! It makes the same requests as an analyst's client, and verifies the same signatures. While no
//! browser is viewing a scan, it holds no results and does no work.
//!
//! A request passes through `listener` and `access` to a handler in `api`. Rows come from the
//! scan's `replica` in the `scan_cache`, and `plot_index` thins them for the screen. The browser's
//! code is in `page/`.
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
mod api;
mod assets;
mod cache_budget;
mod download;
mod error;
mod genome;
mod listener;
mod local_client;
mod plot_index;
mod replica;
mod scan_cache;
mod search;

use std::sync::Arc;

use cofit_coordinator::Coordinator;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_transport::Live;
use tokio::sync::Semaphore;

use access::{AccessControl, TokenPurpose};
pub use listener::{Certificate, SettingsError, WebListener};
use local_client::LocalClient;
use scan_cache::ScanCache;

/// The maximum number of threads for verifying signatures, searching and compressing. It leaves the
/// other cores to running scans.
const MAX_THREADS: usize = 4;
/// The number of requests that may read a scan's rows at once.
const MAX_CONCURRENT_QUERIES: usize = 2;

/// The state that all request handlers share.
struct AppState {
    coordinator: Arc<Coordinator>,
    access: AccessControl,
    cache: Arc<ScanCache>,
    queries: Arc<Semaphore>,
    /// Allows one download at a time, because each takes about 100 MB.
    downloads: Arc<Semaphore>,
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
    coordinator: Arc<Coordinator>,
    charter: Live<CharterChain>,
    identity: Live<Identity>,
) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / 2).clamp(1, MAX_THREADS);
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().ok();

    let state = Arc::new(AppState {
        access: AccessControl::new(charter, identity),
        cache: Arc::default(),
        queries: Arc::new(Semaphore::new(MAX_CONCURRENT_QUERIES)),
        downloads: Arc::new(Semaphore::new(1)),
        coordinator,
    });
    // Offer links only once the port is bound, so that no token is sent to another program.
    let socket = listener.bind().await;
    let (shared, url) = (state.clone(), listener.url.clone());
    state.coordinator.set_web_login(Box::new(move |analyst| {
        // The token is in the URL's fragment, which browsers do not send to servers or proxies.
        format!("{url}/#ticket={}", shared.access.issue_token(*analyst, TokenPurpose::SignIn))
    }));
    listener.run(socket, assets::with_page(api::routes()).with_state(state)).await
}
