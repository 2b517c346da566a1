//! Decides whether a site's link keeps breaking.

use std::time::Duration;

use tokio::time::Instant;

/// A link counts as unsteady while it has closed twice within this time. A link that loses only its
/// large packets lasts a little over ten seconds.
const UNSTEADY_TIME: Duration = Duration::from_secs(60);
/// How long a link stays unsteady after its coordinator has given up scans. It is then idle, so lasting
/// proves nothing. A move restarts a lost site's rejoin delays, and this outlasts all of them together.
const UNSTEADY_TIME_AFTER_YIELD: Duration = Duration::from_secs(3600);

/// What one coordinator remembers of the breaks of one site's link.
#[derive(Default)]
pub(super) struct Steadiness {
    /// When the last two connections closed, with the earlier first.
    last_closed: [Option<Instant>; 2],
    /// When the coordinator last gave up scans while this link kept breaking.
    last_yield: Option<Instant>,
}

impl Steadiness {
    pub(super) fn record_break(&mut self) {
        self.last_closed = [self.last_closed[1], Some(Instant::now())];
    }

    pub(super) fn record_yield(&mut self) {
        if self.keeps_breaking() {
            self.last_yield = Some(Instant::now());
        }
    }

    pub(super) fn is_steady(&self) -> bool {
        !self.keeps_breaking()
            && self.last_yield.is_none_or(|at| at.elapsed() > UNSTEADY_TIME_AFTER_YIELD)
    }

    fn keeps_breaking(&self) -> bool {
        self.last_closed[0].is_some_and(|at| at.elapsed() <= UNSTEADY_TIME)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_link_that_made_scans_move_stays_unsteady_while_it_is_idle() {
        let [mut bad, mut restarted_once, mut restarted_twice] = <[Steadiness; 3]>::default();
        for link in [&mut bad, &mut restarted_twice] {
            link.record_break();
            link.record_break();
            assert!(!link.is_steady());
        }
        restarted_once.record_break();
        bad.record_yield();
        restarted_once.record_yield();
        advance(Duration::from_secs(61)).await;
        assert!(restarted_once.is_steady() && restarted_twice.is_steady());
        advance(Duration::from_secs(3000)).await;
        assert!(!bad.is_steady());
        bad.record_yield();
        advance(Duration::from_secs(600)).await;
        assert!(bad.is_steady());
    }
}
