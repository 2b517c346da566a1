//! Keeps long computations and disk waits off the runtime's threads, which must stay free to send
//! the links' heartbeats.
//!
//! On a single-threaded runtime these functions run the work in place instead. The simulation uses
//! such a runtime, and this keeps it deterministic. They do the same on the [threads for batches](spawn_batch).

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::{OnceLock, mpsc};
use std::task::Poll;

use crate::{AbortOnDrop, spawn};
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::sync::{Semaphore, oneshot};

thread_local! {
    static IS_FOR_BATCHES: Cell<bool> = const { Cell::new(false) };
}

fn may_block() -> bool {
    IS_FOR_BATCHES.get() || Handle::current().runtime_flavor() != RuntimeFlavor::MultiThread
}

/// Spawns a batch on threads that serve no link. There are as many as the caller's runtime has.
///
/// The allocator keeps free memory for each thread. With [`block_in_place_future`], batches would pass
/// through the whole blocking pool, and leave their memory at every thread: see `journal/row-cost.md`.
pub fn spawn_batch(batch: impl Future<Output = ()> + Send + 'static) -> AbortOnDrop<()> {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    let start = || {
        Builder::new_multi_thread()
            .worker_threads(Handle::current().metrics().num_workers())
            .thread_name("batches")
            .on_thread_start(|| IS_FOR_BATCHES.set(true))
            .enable_time()
            .build()
            .expect("the threads for batches start")
    };
    let _entered = (!may_block()).then(|| RUNTIME.get_or_init(start).enter());
    spawn(batch)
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
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    start_blocking(work).await
}

/// Does what [`run_blocking`] does, but begins at once, and not when the future is first polled.
pub fn start_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> + Send {
    let done = if may_block() { Ok(work()) } else { Err(tokio::task::spawn_blocking(work)) };
    async move {
        let joined = match done {
            Ok(result) => return result,
            Err(running) => running.await,
        };
        match joined.map_err(|error| error.try_into_panic()) {
            Ok(result) => result,
            Err(Ok(panic)) => resume_unwind(panic),
            Err(Err(_shutting_down)) => std::future::pending().await,
        }
    }
}

/// A thread that does one piece of work at a time, and ends when this is dropped.
///
/// The blocking pool takes its threads in turn, and the allocator keeps free memory for each. Work that
/// allocates much would find that memory cold, or not yet mapped: see `journal/lone-scans.md`.
#[derive(Default)]
pub struct DedicatedThread(Option<mpsc::Sender<Box<dyn FnOnce() + Send>>>);

impl DedicatedThread {
    /// Does what [`run_blocking`] does, on this thread.
    pub async fn run<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if may_block() {
            return work();
        }
        let sender = self.0.get_or_insert_with(|| {
            let (sender, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
            std::thread::spawn(|| queue.into_iter().for_each(|work| work()));
            sender
        });
        let (reply, result) = oneshot::channel();
        let work = move || drop(reply.send(catch_unwind(AssertUnwindSafe(work))));
        sender.send(Box::new(work)).expect("the thread outlives its sender");
        result.await.expect("the thread replies").unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// Runs a future that computes for a long time between its awaits, by polling it inside
/// [`tokio::task::block_in_place`].
pub async fn block_in_place_future<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    if may_block() {
        return future.await;
    }
    poll_fn(|context| tokio::task::block_in_place(|| future.as_mut().poll(context))).await
}

/// Runs `future`, and holds one of the `permits` during each poll.
///
/// This limits how many futures compute at once, and so the memory of their temporary values. A
/// future that waits for other sites holds no permit, so the sites cannot deadlock.
pub async fn poll_with_permit<F: Future>(permits: &Semaphore, future: F) -> F::Output {
    let mut future = pin!(future);
    loop {
        let permit = permits.acquire().await;
        let polled = poll_fn(|context| Poll::Ready(future.as_mut().poll(context))).await;
        if let Poll::Ready(output) = polled {
            return output;
        }
        drop(permit);
        // The future has registered this task's waker, so the task sleeps until its next wake-up.
        let mut polls = [Poll::Pending, Poll::Ready(())].into_iter();
        poll_fn(|_| polls.next().unwrap_or(Poll::Ready(()))).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_dedicated_thread_does_all_its_work_and_passes_on_a_panic() {
        let (mut thread, id) = (DedicatedThread::default(), || std::thread::current().id());
        let first = thread.run(id).await;
        assert!(first != id() && first == thread.run(id).await);
        let failing = tokio::spawn(async move { thread.run(|| panic!("on purpose")).await });
        assert!(failing.await.is_err_and(|error| error.is_panic()));
    }

    #[tokio::test]
    async fn a_future_holds_a_permit_while_it_computes_but_not_while_it_waits() {
        let (permits, (sender, receiver)) = (Semaphore::new(1), tokio::sync::oneshot::channel());
        let waiting = poll_with_permit(&permits, async {
            receiver.await.unwrap();
            permits.available_permits()
        });
        let sending = poll_with_permit(&permits, async { sender.send(()).unwrap() });
        assert_eq!(tokio::join!(waiting, sending), (0, ()));
    }
}
