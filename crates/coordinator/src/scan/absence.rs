//! When a site counts as lost, and when as back.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_protocol::analyst::SiteHealth;
use cofit_study::{SiteName, SiteSet};

use crate::sites::Switchboard;

/// Time is counted in ticks, so a coordinator that was itself paused blames nobody for it.
const TICK: Duration = Duration::from_millis(100);
const FIRST_PROBATION: Duration = Duration::from_millis(500);

pub struct Absence {
    timeout: Duration,
    sites: BTreeMap<SiteName, Standing>,
}

#[derive(Default)]
struct Standing {
    /// How long the site has kept others waiting since its last useful upload. Coming back does
    /// not reset it, so a site that keeps crashing runs out its timeout.
    waited: Duration,
    useful_uploads: u64,
    /// Once it is lost: how long it has been ready without a break.
    back_for: Option<Duration>,
    losses: u32,
    declined: Option<String>,
}

impl Absence {
    pub fn new(sites: &SiteSet, timeout: Duration) -> Self {
        Self {
            timeout,
            sites: sites.iter().map(|site| (site.clone(), Standing::default())).collect(),
        }
    }

    pub async fn watch(&mut self, switchboard: &Switchboard) {
        tokio::time::sleep(TICK).await;
        for (site, standing) in &mut self.sites {
            standing.tick(&switchboard.health(site), self.timeout);
        }
    }

    /// A site that says it stays out is lost at once, until the scan is resumed.
    pub fn decline(&mut self, site: &SiteName, reason: String) {
        self.sites.entry(site.clone()).or_default().declined = Some(reason);
    }

    pub fn is_lost(&self, site: &SiteName) -> bool {
        self.sites.get(site).is_some_and(|site| site.back_for.is_some() || site.declined.is_some())
    }

    pub fn describe(&self) -> String {
        let lost = self.sites.iter().filter(|(site, _)| self.is_lost(site));
        let describe = |(site, standing): (&SiteName, &Standing)| match &standing.declined {
            Some(reason) => format!("site {site} stays out: {reason}"),
            None => format!("site {site} was away for over {:?}", self.timeout),
        };
        lost.map(describe).collect::<Vec<_>>().join("; ")
    }
}

impl Standing {
    fn tick(&mut self, health: &SiteHealth, timeout: Duration) {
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
        standing: &mut Standing,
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
        let mut site = Standing::default();
        for _ in 0..3 {
            pass(&mut site, 1, true, 0, 0);
            assert_eq!(site.losses, 0);
            pass(&mut site, 2, false, 0, 0);
        }
        assert_eq!(site.losses, 1);
    }

    #[test]
    fn a_slow_site_and_a_waiting_site_are_never_lost() {
        let (mut slow, mut waiting) = (Standing::default(), Standing::default());
        for uploads in 1..20 {
            pass(&mut slow, 4, true, 9, uploads);
            pass(&mut waiting, 4, true, 0, 0);
        }
        assert_eq!((slow.losses, waiting.losses), (0, 0));
    }
}
