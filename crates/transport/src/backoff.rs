//! Exponential backoff between attempts to connect to a peer.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// The pause after a link that had lasted is lost. It doubles with each attempt that fails quickly.
const MIN_PAUSE: Duration = Duration::from_millis(50);
/// The longest pause between attempts, and so the longest that a peer's return goes unnoticed.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Spaces out a node's attempts to reach one peer, and keeps a repeated error from filling the log.
pub struct Backoff {
    peer: String,
    pause: Duration,
    attempt_began: Instant,
    last_error: String,
}

impl Backoff {
    /// Starts the backoff for the peer that logs and metrics call `peer`, and reports its link as
    /// down.
    pub fn new(peer: &str) -> Self {
        let (peer, last_error) = (peer.to_owned(), String::new());
        link_gauge(&peer).set(0);
        Self { peer, pause: MIN_PAUSE, attempt_began: Instant::now(), last_error }
    }

    /// Reports that an attempt ended in `error`, and sleeps until the next one is due.
    ///
    /// An attempt that lasted longer than `MAX_PAUSE` resets the pause. The error is logged after
    /// such an attempt, or if it differs from the previous one.
    pub async fn wait(&mut self, error: String) {
        link_gauge(&self.peer).set(0);
        let lasted_long = self.attempt_began.elapsed() > MAX_PAUSE;
        if lasted_long || error != self.last_error {
            tracing::warn!(peer = %self.peer, "no link: {error}");
        }
        self.pause = if lasted_long { MIN_PAUSE } else { MAX_PAUSE.min(2 * self.pause) };
        sleep(self.pause).await;
        (self.last_error, self.attempt_began) = (error, Instant::now());
    }
}

/// Returns the gauge that is 1 while the link to `peer` is up. The caller sets it once it has
/// connected, and [`Backoff::wait`] clears it.
pub fn link_gauge(peer: &str) -> metrics::Gauge {
    metrics::gauge!("cofit_link_up", "peer" => peer.to_owned())
}
