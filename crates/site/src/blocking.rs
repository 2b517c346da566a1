//! Keeps long computations and disk waits off the runtime's threads, which must stay free to send
//! the links' heartbeats.
//!
//! On a single-threaded runtime both functions run the work in place instead. The simulation uses
//! such a runtime, and this keeps it deterministic.

use std::future::poll_fn;
use std::pin::pin;

use tokio::runtime::{Handle, RuntimeFlavor};

fn is_multi_threaded() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread
}

/// Runs `work` on the runtime's blocking pool and returns its result.
///
/// # Panics
///
/// Resumes the panic if `work` panics.
///
/// # Cancel safety
///
/// If the future is dropped, `work` still runs to its end, and its result is discarded.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if !is_multi_threaded() {
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

/// Runs a future that computes for a long time between its awaits, by polling it inside
/// [`tokio::task::block_in_place`].
pub(crate) async fn block_in_place_future<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    if !is_multi_threaded() {
        return future.await;
    }
    poll_fn(|context| tokio::task::block_in_place(|| future.as_mut().poll(context))).await
}
