//! Long computations and disk waits, kept off the threads that carry heartbeats.
//! A single-threaded runtime (the simulation's) runs them in place, which keeps it deterministic.

use std::future::poll_fn;
use std::pin::pin;

use tokio::runtime::{Handle, RuntimeFlavor};

fn has_spare_threads() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread
}

pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if !has_spare_threads() {
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

/// Runs a future that computes for long between its rounds.
pub async fn heavy<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    if !has_spare_threads() {
        return future.await;
    }
    poll_fn(|context| tokio::task::block_in_place(|| future.as_mut().poll(context))).await
}
