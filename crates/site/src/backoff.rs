use std::time::Duration;

use tokio::time::{Instant, sleep};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Paces a node's attempts to reach a peer, and logs each new trouble once.
pub struct Redial {
    peer: String,
    pause: Duration,
    attempt_began: Instant,
    last_trouble: String,
}

impl Redial {
    pub fn new(peer: &str) -> Self {
        let (peer, last_trouble) = (peer.to_owned(), String::new());
        link_gauge(&peer).set(0);
        Self { peer, pause: FIRST_PAUSE, attempt_began: Instant::now(), last_trouble }
    }

    pub async fn after(&mut self, trouble: String) {
        link_gauge(&self.peer).set(0);
        let held_for_a_while = self.attempt_began.elapsed() > LONGEST_PAUSE;
        if held_for_a_while || trouble != self.last_trouble {
            tracing::warn!(peer = %self.peer, "no link: {trouble}");
        }
        self.pause = if held_for_a_while { FIRST_PAUSE } else { LONGEST_PAUSE.min(2 * self.pause) };
        sleep(self.pause).await;
        (self.last_trouble, self.attempt_began) = (trouble, Instant::now());
    }
}

/// 1 while the link is up. The next [`Redial::after`] puts it back to 0.
pub fn link_gauge(peer: &str) -> metrics::Gauge {
    metrics::gauge!("cofit_link_up", "peer" => peer.to_owned())
}
