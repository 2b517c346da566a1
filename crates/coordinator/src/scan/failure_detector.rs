//! Decides when a scan treats a site as lost, and when the site may rejoin.
//!
//! A site is lost once it has kept the scan waiting for the scan's site timeout without progress,
//! or if it still declines after that time. A site that is only slow is never lost.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::analyst::SiteHealth;

use crate::sites::SiteConnections;

/// The interval between observations. Time is counted in ticks instead of read from a clock, so
/// that a coordinator that was itself paused does not count the pause against the sites.
const TICK: Duration = Duration::from_millis(100);
/// How long a site must stay ready to rejoin after its first loss. Each further loss multiplies the
/// delay by four, up to the seventh. This is also the shortest pause after a site declines.
const MIN_REJOIN_DELAY: Duration = Duration::from_millis(500);
/// The longest pause before a site that declined is asked again. The pause grows to this because
/// each retry makes every site build its model again.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(30);

/// Tracks which of one scan's sites are lost.
pub(crate) struct FailureDetector {
    timeout: Duration,
    sites: BTreeMap<SiteName, SiteLiveness>,
}

/// What the detector has observed of one site.
#[derive(Default)]
struct SiteLiveness {
    /// How long the site has kept others waiting since its last useful upload. Reconnecting does
    /// not reset it, so a site that keeps crashing still reaches the timeout.
    waited: Duration,
    useful_uploads: u64,
    /// How long a site that timed out has been continuously ready, or `None` if it has not timed
    /// out.
    ready_for: Option<Duration>,
    losses: u32,
    declined: Option<DeclineTimer>,
}

/// Measures how long a site has been declining. This is separate from `SiteLiveness::waited`, which
/// the site's uploads for other scans would reset.
struct DeclineTimer {
    reason: String,
    /// How many variants the scan had published. The timer restarts when that changes.
    published: u64,
    waited: Duration,
    /// Whether the site declined again after the timeout. It is then lost until the scan is
    /// resumed.
    is_final: bool,
}

impl FailureDetector {
    pub(crate) fn new(sites: &SiteSet, timeout: Duration) -> Self {
        Self {
            timeout,
            sites: sites.iter().map(|site| (site.clone(), SiteLiveness::default())).collect(),
        }
    }

    /// Sleeps for one [`TICK`], and then observes every site.
    pub(crate) async fn tick(&mut self, site_connections: &SiteConnections) {
        tokio::time::sleep(TICK).await;
        for (site, liveness) in &mut self.sites {
            liveness.tick(&site_connections.health(site), self.timeout);
        }
    }

    /// Records that a site declined. Returns the pause before asking again, or `None` if it is now
    /// lost.
    pub(crate) fn decline(
        &mut self,
        site: &SiteName,
        reason: String,
        published: u64,
    ) -> Option<Duration> {
        let declined = &mut self.sites.entry(site.clone()).or_default().declined;
        let earlier = declined.take().filter(|earlier| earlier.published == published);
        let waited = earlier.map_or(Duration::ZERO, |earlier| earlier.waited);
        let left = self.timeout.saturating_sub(waited);
        *declined = Some(DeclineTimer { reason, published, waited, is_final: left.is_zero() });
        let pause = (waited / 4).clamp(MIN_REJOIN_DELAY, MAX_RETRY_PAUSE);
        (!left.is_zero()).then_some(pause.min(left + TICK))
    }

    pub(crate) fn is_lost(&self, site: &SiteName) -> bool {
        self.sites
            .get(site)
            .is_some_and(|site| site.ready_for.is_some() || site.final_decline().is_some())
    }

    /// Explains to the analyst why each lost site is lost.
    pub(crate) fn describe(&self) -> String {
        let lost = self.sites.iter().filter(|(site, _)| self.is_lost(site));
        let describe = |(site, liveness): (&SiteName, &SiteLiveness)| match liveness.final_decline()
        {
            Some(reason) => format!("site {site} declined: {reason}"),
            None => format!("site {site} did not respond for over {:?}", self.timeout),
        };
        lost.map(describe).collect::<Vec<_>>().join("; ")
    }
}

impl SiteLiveness {
    fn final_decline(&self) -> Option<&str> {
        self.declined.as_ref().filter(|declined| declined.is_final).map(|d| d.reason.as_str())
    }

    fn tick(&mut self, health: &SiteHealth, timeout: Duration) {
        if let Some(declined) = &mut self.declined {
            declined.waited += TICK;
        }
        let was_useful = std::mem::replace(&mut self.useful_uploads, health.useful_uploads)
            != health.useful_uploads;
        match &mut self.ready_for {
            None if was_useful => self.waited = Duration::ZERO,
            None if !health.is_ready() || health.pending_rounds > 0 => {
                self.waited += TICK;
                if self.waited > timeout {
                    self.ready_for = Some(Duration::ZERO);
                    self.losses += 1;
                }
            }
            None => {}
            Some(ready_for) => {
                *ready_for = if health.is_ready() { *ready_for + TICK } else { Duration::ZERO };
                // The delay grows exponentially. Otherwise a site that looks ready but does no work
                // would rejoin and stall the scan for ever.
                if *ready_for >= MIN_REJOIN_DELAY * 4_u32.pow(self.losses.min(7) - 1) {
                    (self.ready_for, self.waited) = (None, Duration::ZERO);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    fn advance(
        liveness: &mut SiteLiveness,
        seconds: u32,
        reachable: bool,
        pending_rounds: u32,
        useful_uploads: u64,
    ) {
        let name = "a".into();
        let health = SiteHealth {
            has_disk_error: false,
            name,
            reachable,
            worker_threads: 1,
            pending_rounds,
            useful_uploads,
            bytes_up: 0,
        };
        (0..10 * seconds).for_each(|_| liveness.tick(&health, TIMEOUT));
    }

    #[test]
    fn a_crash_loop_runs_out_the_timeout() {
        let mut site = SiteLiveness::default();
        for _ in 0..3 {
            advance(&mut site, 1, true, 0, 0);
            assert_eq!(site.losses, 0);
            advance(&mut site, 2, false, 0, 0);
        }
        assert_eq!(site.losses, 1);
    }

    #[test]
    fn a_declining_site_is_lost_only_if_nothing_is_published_for_the_timeout() {
        let site = SiteName::from("a");
        let mut detector = FailureDetector::new(&[site.clone()].into_iter().collect(), TIMEOUT);
        for (published, is_lost) in [(0, false), (0, false), (9, false), (9, false), (9, true)] {
            let pause = detector.decline(&site, "its file changed".into(), published);
            assert_eq!((pause.is_none(), detector.is_lost(&site)), (is_lost, is_lost));
            advance(detector.sites.get_mut(&site).unwrap(), 3, true, 0, published);
        }
    }

    #[test]
    fn a_slow_site_and_a_waiting_site_are_never_lost() {
        let (mut slow, mut waiting) = (SiteLiveness::default(), SiteLiveness::default());
        for uploads in 1..20 {
            advance(&mut slow, 4, true, 9, uploads);
            advance(&mut waiting, 4, true, 0, 0);
        }
        assert_eq!((slow.losses, waiting.losses), (0, 0));
    }
}
