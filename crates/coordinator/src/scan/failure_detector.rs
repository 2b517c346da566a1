//! When a site counts as lost, and when as back.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::analyst::SiteHealth;

use crate::sites::SiteConnections;

/// Time is counted in ticks, so a coordinator that was itself paused blames nobody for it.
const TICK: Duration = Duration::from_millis(100);
const FIRST_PROBATION: Duration = Duration::from_millis(500);
/// Asking a site that stays out again makes every site build its model again.
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(30);

pub struct FailureDetector {
    timeout: Duration,
    sites: BTreeMap<SiteName, SiteLiveness>,
}

#[derive(Default)]
struct SiteLiveness {
    /// How long the site has kept others waiting since its last useful upload. Coming back does
    /// not reset it, so a site that keeps crashing runs out its timeout.
    waited: Duration,
    useful_uploads: u64,
    /// Once it is lost: how long it has been ready without a break.
    back_for: Option<Duration>,
    losses: u32,
    declined: Option<Declined>,
}

/// A site's word that it stays out. It has a clock of its own, since the site may be useful to
/// other scans meanwhile.
struct Declined {
    reason: String,
    /// The scan's published variants. The clock runs for as long as they stay the same.
    published: u64,
    waited: Duration,
    /// Only saying it again after the timeout loses the site, and then until the scan is resumed.
    is_final: bool,
}

impl FailureDetector {
    pub fn new(sites: &SiteSet, timeout: Duration) -> Self {
        Self {
            timeout,
            sites: sites.iter().map(|site| (site.clone(), SiteLiveness::default())).collect(),
        }
    }

    pub async fn watch(&mut self, switchboard: &SiteConnections) {
        tokio::time::sleep(TICK).await;
        for (site, standing) in &mut self.sites {
            standing.tick(&switchboard.health(site), self.timeout);
        }
    }

    /// Gives the pause after which to ask the site again, unless it is now lost.
    pub fn decline(&mut self, site: &SiteName, reason: String, published: u64) -> Option<Duration> {
        let declined = &mut self.sites.entry(site.clone()).or_default().declined;
        let earlier = declined.take().filter(|earlier| earlier.published == published);
        let waited = earlier.map_or(Duration::ZERO, |earlier| earlier.waited);
        let left = self.timeout.saturating_sub(waited);
        *declined = Some(Declined { reason, published, waited, is_final: left.is_zero() });
        let pause = (waited / 4).clamp(FIRST_PROBATION, LONGEST_RETRY_PAUSE);
        (!left.is_zero()).then_some(pause.min(left + TICK))
    }

    pub fn is_lost(&self, site: &SiteName) -> bool {
        self.sites.get(site).is_some_and(|site| site.back_for.is_some() || site.refusal().is_some())
    }

    pub fn describe(&self) -> String {
        let lost = self.sites.iter().filter(|(site, _)| self.is_lost(site));
        let describe = |(site, standing): (&SiteName, &SiteLiveness)| match standing.refusal() {
            Some(reason) => format!("site {site} stays out: {reason}"),
            None => format!("site {site} was away for over {:?}", self.timeout),
        };
        lost.map(describe).collect::<Vec<_>>().join("; ")
    }
}

impl SiteLiveness {
    fn refusal(&self) -> Option<&str> {
        self.declined.as_ref().filter(|declined| declined.is_final).map(|d| d.reason.as_str())
    }

    fn tick(&mut self, health: &SiteHealth, timeout: Duration) {
        if let Some(declined) = &mut self.declined {
            declined.waited += TICK;
        }
        let was_useful = std::mem::replace(&mut self.useful_uploads, health.useful_uploads)
            != health.useful_uploads;
        match &mut self.back_for {
            None if was_useful => self.waited = Duration::ZERO,
            None if !health.is_ready() || health.owed_rounds > 0 => {
                self.waited += TICK;
                if self.waited > timeout {
                    self.back_for = Some(Duration::ZERO);
                    self.losses += 1;
                }
            }
            None => {}
            Some(back_for) => {
                *back_for = if health.is_ready() { *back_for + TICK } else { Duration::ZERO };
                // A site that looks ready and does nothing would otherwise stall the scan for good.
                if *back_for >= FIRST_PROBATION * 4_u32.pow(self.losses.min(7) - 1) {
                    (self.back_for, self.waited) = (None, Duration::ZERO);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    fn pass(
        standing: &mut SiteLiveness,
        seconds: u32,
        reachable: bool,
        owed_rounds: u32,
        useful_uploads: u64,
    ) {
        let name = "a".into();
        let health = SiteHealth {
            has_disk_trouble: false,
            name,
            reachable,
            worker_threads: 1,
            owed_rounds,
            useful_uploads,
            bytes_up: 0,
        };
        (0..10 * seconds).for_each(|_| standing.tick(&health, TIMEOUT));
    }

    #[test]
    fn a_crash_loop_runs_out_the_timeout() {
        let mut site = SiteLiveness::default();
        for _ in 0..3 {
            pass(&mut site, 1, true, 0, 0);
            assert_eq!(site.losses, 0);
            pass(&mut site, 2, false, 0, 0);
        }
        assert_eq!(site.losses, 1);
    }

    #[test]
    fn a_site_that_stays_out_is_lost_only_if_nothing_is_published_for_the_timeout() {
        let site = SiteName::from("a");
        let mut absence = FailureDetector::new(&[site.clone()].into_iter().collect(), TIMEOUT);
        for (published, is_lost) in [(0, false), (0, false), (9, false), (9, false), (9, true)] {
            let pause = absence.decline(&site, "its file changed".into(), published);
            assert_eq!((pause.is_none(), absence.is_lost(&site)), (is_lost, is_lost));
            pass(absence.sites.get_mut(&site).unwrap(), 3, true, 0, published);
        }
    }

    #[test]
    fn a_slow_site_and_a_waiting_site_are_never_lost() {
        let (mut slow, mut waiting) = (SiteLiveness::default(), SiteLiveness::default());
        for uploads in 1..20 {
            pass(&mut slow, 4, true, 9, uploads);
            pass(&mut waiting, 4, true, 0, 0);
        }
        assert_eq!((slow.losses, waiting.losses), (0, 0));
    }
}
