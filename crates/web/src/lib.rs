//! The analysts' web page. It asks its coordinator what an analyst's own client would, checks the
//! same signatures, and changes nothing. While nobody looks, it holds no results and does no work.
//!
//! A request passes the [`listener`] and [`access`] to the [`api`]. Rows come from a [`mirror`] of
//! the scan on the [`shelf`], thinned for the screen by its [`sketch`]. The browser's part is in
//! `page/`.

mod access;
mod api;
mod assets;
mod desk;
mod download;
mod genome;
mod listener;
mod mirror;
mod search;
mod shelf;
mod sketch;

use std::sync::Arc;

use cofit_coordinator::Coordinator;
use cofit_masking::Identity;
use cofit_protocol::Charter;
use tokio::sync::Semaphore;

use access::{Access, Purpose};
pub use listener::{Certificate, Listener, SettingsError};
use shelf::Shelf;

/// For checking signatures, searching and compressing. The scans come first.
const MAX_THREADS: usize = 4;
const MAX_QUERIES: usize = 2;

struct Web {
    coordinator: Arc<Coordinator>,
    charter: Arc<Charter>,
    access: Access,
    shelf: Arc<Shelf>,
    queries: Arc<Semaphore>,
    /// One at a time, since each takes some 100 MB.
    downloads: Arc<Semaphore>,
}

/// Serves the page for ever. `identity` is the coordinator's.
pub async fn serve(
    listener: Listener,
    coordinator: Arc<Coordinator>,
    charter: Arc<Charter>,
    identity: Identity,
) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / 2).clamp(1, MAX_THREADS);
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().ok();

    let web = Arc::new(Web {
        access: Access::new(charter.clone(), identity),
        shelf: Arc::default(),
        queries: Arc::new(Semaphore::new(MAX_QUERIES)),
        downloads: Arc::new(Semaphore::new(1)),
        coordinator,
        charter,
    });
    // Links are given out only once the port is ours, so that none leads to another program.
    let socket = listener.bind().await;
    let (inviting, url) = (web.clone(), listener.url.clone());
    web.coordinator.set_web_login(Box::new(move |analyst| {
        // In the fragment, which browsers send to no server and no proxy's log.
        format!("{url}/#ticket={}", inviting.access.ticket(*analyst, Purpose::SignIn))
    }));
    listener.run(socket, assets::with_page(api::routes()).with_state(web)).await
}

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder panicked")
}
