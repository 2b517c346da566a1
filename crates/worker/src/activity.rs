//! Tells when a worker has had nothing to do for some time.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// Counts the requests that a worker is executing.
#[derive(Default)]
pub(crate) struct Activity(watch::Sender<usize>);

/// Counts one request until it is dropped.
pub(crate) struct Busy(watch::Sender<usize>);

impl Activity {
    pub(crate) fn begin(&self) -> Busy {
        self.0.send_modify(|running| *running += 1);
        Busy(self.0.clone())
    }

    /// Returns once no request has been running for `limit`.
    pub(crate) async fn idle_for(&self, limit: Duration) {
        let mut running = self.0.subscribe();
        loop {
            running.wait_for(|&running| running == 0).await.expect("`self` has a sender");
            if timeout(limit, running.changed()).await.is_err() {
                return;
            }
        }
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.send_modify(|running| *running -= 1);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn idleness_counts_from_the_end_of_the_last_request() {
        let (activity, start, seconds) = (Activity::default(), Instant::now(), Duration::from_secs);
        let work = async {
            // The first request outlasts the limit, and the second takes no time.
            for length in [60, 0] {
                sleep(seconds(9)).await;
                let _busy = activity.begin();
                sleep(seconds(length)).await;
            }
        };
        let idle = async {
            activity.idle_for(seconds(10)).await;
            start.elapsed()
        };
        assert_eq!(tokio::join!(idle, work).0, seconds(9 + 60 + 9 + 10));
    }
}
