//! Shares a worker's threads between requests and reading ahead.
//!
//! A request never waits for a reader. Instead, a reader stops within its chunk whenever the requests leave it
//! no thread. It goes on once one is free, or once a request wants that chunk.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use crate::precedence::{Precedence, Rank};

/// Counts what wants a worker's threads.
pub(crate) struct Turns {
    threads: usize,
    load: watch::Sender<Load>,
    /// Orders the requests among themselves.
    pub precedence: Arc<Precedence>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    /// The requests that have arrived and have no response yet.
    requests: usize,
    /// The readers that are computing.
    readers: usize,
}

/// Counts one request until it is dropped.
pub(crate) struct RequestTurn(Arc<Turns>);

/// One reader's work on the chunks that it has claimed together.
pub(crate) struct Attempt {
    is_wanted: AtomicBool,
    /// Has no permits, and is closed when the attempt ends.
    end: Semaphore,
}

impl Attempt {
    pub(super) fn new() -> Self {
        Self { is_wanted: AtomicBool::new(false), end: Semaphore::new(0) }
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.is_wanted.load(SeqCst)
    }

    pub(super) fn end(&self) {
        self.end.close();
    }
}

impl Turns {
    pub(super) fn new(threads: usize) -> Self {
        Self { threads, load: watch::Sender::default(), precedence: Precedence::new(threads) }
    }

    pub(crate) fn begin_request(self: &Arc<Self>) -> RequestTurn {
        self.load.send_modify(|load| load.requests += 1);
        RequestTurn(self.clone())
    }

    /// Returns once the requests leave a thread unused.
    pub(crate) async fn idle(&self) {
        let is_idle = |load: &Load| load.requests < self.threads;
        self.load.subscribe().wait_for(is_idle).await.expect("`self` has a sender");
    }

    /// Lets an attempt go on whatever else runs, and waits for its end. The caller gives it its own thread.
    pub(crate) async fn finish(&self, attempt: &Attempt) {
        attempt.is_wanted.store(true, SeqCst);
        self.load.send_modify(|_| ());
        let _closed = attempt.end.acquire().await;
    }

    /// Runs a reader's `work` on this thread, and blocks whenever it is not its turn. A thread of the `runtime`
    /// itself never blocks, since no request can make progress meanwhile.
    pub(crate) fn read<T>(
        self: &Arc<Self>,
        attempt: &Arc<Attempt>,
        runtime: Handle,
        work: impl FnOnce() -> T,
    ) -> T {
        if Handle::try_current().is_ok() {
            return work();
        }
        let (this, attempt, for_request) = (self.clone(), attempt.clone(), OnceCell::new());
        let pause = move || {
            let load = *this.load.borrow();
            if attempt.is_wanted() {
                for_request.get_or_init(|| this.precedence.enter(Rank::Bulk)).pause();
            } else if load.requests + load.readers > this.threads {
                this.load.send_modify(|load| load.readers -= 1);
                runtime.block_on(this.resume(&attempt));
            }
        };
        self.load.send_modify(|load| load.readers += 1);
        pause();
        let result = cofit_kernels::with_pauses(pause, work);
        self.load.send_modify(|load| load.readers -= 1);
        result
    }

    /// Waits for a reader's turn, and counts it.
    async fn resume(&self, attempt: &Attempt) {
        let mut changes = self.load.subscribe();
        let enter = |load: &mut Load| {
            let may_run = load.requests + load.readers < self.threads || attempt.is_wanted();
            load.readers += usize::from(may_run);
            may_run
        };
        while !self.load.send_if_modified(enter) {
            changes.changed().await.expect("`self` has a sender");
        }
    }
}

impl Drop for RequestTurn {
    fn drop(&mut self) {
        self.0.load.send_modify(|load| load.requests -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a reader, and returns once it has had to stop.
    async fn stopped_reader(turns: &Arc<Turns>) -> (Arc<Attempt>, std::thread::JoinHandle<()>) {
        let (attempt, mut changes) = (Arc::new(Attempt::new()), turns.load.subscribe());
        let (this, own, runtime) = (turns.clone(), attempt.clone(), Handle::current());
        let thread = std::thread::spawn(move || this.read(&own, runtime, || own.end()));
        changes.changed().await.unwrap();
        changes.wait_for(|load| load.readers == 0).await.unwrap();
        (attempt, thread)
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_reader_stands_still_until_a_thread_is_free_or_its_chunk_is_wanted() {
        let turns = Arc::new(Turns::new(1));
        let request = turns.begin_request();
        let [wanted, other] = [stopped_reader(&turns).await, stopped_reader(&turns).await];
        assert!(!wanted.0.end.is_closed());
        turns.finish(&wanted.0).await;
        wanted.1.join().unwrap();
        assert!(!other.0.end.is_closed());
        drop(request);
        other.1.join().unwrap();
        assert!(other.0.end.is_closed() && turns.load.borrow().readers == 0);
    }
}
