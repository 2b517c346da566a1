//! Spawns tasks that are aborted when their handles are dropped (structured concurrency).

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::task::JoinHandle;

/// Spawns a task that lives no longer than its handle.
///
/// Nodes start their tasks this way, so dropping a node's root future stops the whole node.
///
/// # Panics
///
/// Panics if it is called outside a Tokio runtime.
pub fn spawn<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> AbortOnDrop<T> {
    AbortOnDrop(tokio::spawn(future))
}

/// A task's handle, which aborts the task when it is dropped.
///
/// Awaiting the handle returns the task's result, or resumes its panic.
#[must_use = "the task stops when this is dropped"]
#[derive(Debug)]
pub struct AbortOnDrop<T>(JoinHandle<T>);

impl<T> AbortOnDrop<T> {
    /// Returns whether the task has completed or panicked.
    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<T> Future for AbortOnDrop<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match ready!(Pin::new(&mut self.0).poll(context)) {
            Ok(value) => Poll::Ready(value),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and will drop the awaiting task next.
            Err(_) => Poll::Pending,
        }
    }
}

impl<T> Drop for AbortOnDrop<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
