//! Counts a site's lost time for the scans that wait for a slot, and so have no driver to count it.
//!
//! A site that keeps a running scan waiting also keeps the scans behind it waiting. Each of those is
//! owed what the running scan is owed, but no more than the time that it has been queued. A
//! scan whose charge has reached its timeout gets a driver without a slot, which ends or reduces it.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::ScanId;
use tokio::time::Instant;

use crate::scan::SiteWait;

/// The scans without a slot.
#[derive(Default)]
pub(crate) struct QueuedScans(BTreeMap<ScanId, QueuedScan>);

struct QueuedScan {
    /// When it was first seen without a slot.
    since: Instant,
    /// How long it had been waiting by then, as the ledger shows.
    before: Duration,
    /// What its sites have cost it since.
    waits: Vec<SiteWait>,
    /// The waits from the time when it had a slot that are not over, once they have been looked up.
    earlier: Option<Vec<SiteWait>>,
}

impl QueuedScans {
    /// Charges the `queued` scans with the waits that the scans with a slot now have. `waited_before` says
    /// how long a scan that is new here has already waited.
    pub(crate) fn charge<'a>(
        &mut self,
        queued: impl IntoIterator<Item = (&'a ScanId, &'a SiteSet)>,
        waits: impl IntoIterator<Item = &'a SiteWait>,
        waited_before: impl Fn(&ScanId) -> Duration,
    ) {
        let mut longest = BTreeMap::<&SiteName, &SiteWait>::new();
        // A decline concerns only its own scan.
        for wait in waits.into_iter().filter(|wait| !wait.cause.is_decline()) {
            let known = longest.entry(&wait.site).or_insert(wait);
            if wait.waited > known.waited {
                *known = wait;
            }
        }
        for (id, sites) in queued {
            let new = || QueuedScan {
                since: Instant::now(),
                before: waited_before(id),
                waits: Vec::new(),
                earlier: None,
            };
            let QueuedScan { since, before, waits, .. } =
                self.0.entry(id.clone()).or_insert_with(new);
            let queued_for = *before + since.elapsed();
            let own = longest.values().filter(|wait| sites.contains(&wait.site));
            *waits = own
                .map(|&wait| SiteWait { waited: wait.waited.min(queued_for), ..wait.clone() })
                .collect();
        }
    }

    /// Keeps those of the waits that a queued scan has `recorded` whose site has been at fault ever since.
    /// Only the scan itself can find out whether a decline is over.
    pub(crate) fn review_earlier(
        &mut self,
        id: &ScanId,
        recorded: &[SiteWait],
        is_at_fault: impl Fn(&SiteName) -> bool,
    ) {
        if let Some(scan) = self.0.get_mut(id) {
            let earlier = scan.earlier.get_or_insert_with(|| recorded.to_vec());
            earlier.retain(|wait| wait.cause.is_decline() || is_at_fault(&wait.site));
        }
    }

    pub(crate) fn contains(&self, id: &ScanId) -> bool {
        self.0.contains_key(id)
    }

    /// Forgets all scans but those that are still waiting for a driver.
    pub(crate) fn retain(&mut self, is_waiting: impl Fn(&ScanId) -> bool) {
        self.0.retain(|id, _| is_waiting(id));
    }

    /// Returns the waits with which a scan's driver starts.
    pub(crate) fn waits(&self, id: &ScanId) -> Vec<SiteWait> {
        let Some(scan) = self.0.get(id) else { return Vec::new() };
        scan.earlier.iter().flatten().chain(&scan.waits).cloned().collect()
    }

    /// Returns the scans that one site has cost their `timeout`.
    pub(crate) fn overdue(
        &self,
        timeout: impl Fn(&ScanId) -> Option<Duration>,
    ) -> impl Iterator<Item = &ScanId> {
        self.0.iter().filter_map(move |(id, QueuedScan { waits, .. })| {
            (waits.iter().map(|wait| wait.waited).max()? >= timeout(id)?).then_some(id)
        })
    }
}

/// Since when each site that is not ready, or whose workers are silent, has been so without a break.
#[derive(Default)]
pub(crate) struct Absences(BTreeMap<SiteName, Instant>);

impl Absences {
    /// Notes that exactly these sites are so now.
    pub(crate) fn observe<'a>(&mut self, unready: impl IntoIterator<Item = &'a SiteName>) {
        let since = |site| self.0.get(site).copied().unwrap_or_else(Instant::now);
        self.0 = unready.into_iter().map(|site| (site.clone(), since(site))).collect();
    }

    pub(crate) fn contains(&self, site: &SiteName) -> bool {
        self.0.contains_key(site)
    }

    /// Returns the part of a running scan's wait that also holds up the scans behind it.
    ///
    /// A scan that goes on without a site after `reduces_after` may keep recording that loss long
    /// after the site has recovered. Only the site's present absence counts then.
    pub(crate) fn lasting_part(
        &self,
        wait: &SiteWait,
        reduces_after: Option<Duration>,
    ) -> Option<SiteWait> {
        if reduces_after.is_none_or(|timeout| wait.waited < timeout) {
            return Some(wait.clone());
        }
        let absence = self.0.get(&wait.site)?.elapsed();
        Some(SiteWait { waited: wait.waited.min(absence), ..wait.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scan::WaitCause;

    fn wait(site: &str, cause: WaitCause, seconds: u64) -> SiteWait {
        SiteWait { site: site.into(), cause, waited: Duration::from_secs(seconds) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_scan_is_charged_only_for_faults_of_its_sites_that_last_and_only_while_queued() {
        let sites: SiteSet = ["a", "b", "c"].into_iter().map(SiteName::from).collect();
        let [early, late, last] = ["early", "late", "last"].map(|id| ScanId(id.into()));
        let waits = [
            wait("a", WaitCause::Unreachable, 20),
            wait("a", WaitCause::Unreachable, 50),
            wait("b", WaitCause::Declined { reason: "no".into(), published: 0 }, 50),
            wait("d", WaitCause::NoReply, 50),
        ];
        let mut queued = QueuedScans::default();
        queued.charge([(&early, &sites), (&last, &sites)], [], |_| Duration::ZERO);
        tokio::time::advance(Duration::from_secs(90)).await;
        queued.charge([(&late, &sites)], [], |_| Duration::ZERO);
        tokio::time::advance(Duration::from_secs(10)).await;
        queued.charge([(&early, &sites), (&late, &sites), (&last, &sites)], &waits, |_| {
            Duration::ZERO
        });
        assert_eq!(queued.waits(&early), [wait("a", WaitCause::Unreachable, 50)]);
        assert_eq!(queued.waits(&late), [wait("a", WaitCause::Unreachable, 10)]);
        let overdue = queued.overdue(|_| Some(Duration::from_secs(50)));
        assert_eq!(Vec::from_iter(overdue), [&early, &last]);
        queued.charge([(&last, &sites)], [], |_| Duration::ZERO);
        assert_eq!(queued.waits(&last), []);
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_loss_counts_only_for_as_long_as_the_site_is_now_away() {
        let (mut absences, site) = (Absences::default(), SiteName::from("a"));
        let (loss, timeout) = (wait("a", WaitCause::NoReply, 40), Some(Duration::from_secs(40)));
        for _restart in 0..2 {
            absences.observe([]);
            assert_eq!(absences.lasting_part(&loss, timeout), None);
            absences.observe([&site]);
            tokio::time::advance(Duration::from_secs(6)).await;
            absences.observe([&site]);
            let part = absences.lasting_part(&loss, timeout);
            assert_eq!(part, Some(wait("a", WaitCause::NoReply, 6)));
        }
        // These scans still wait for the site.
        for reduces_after in [None, Some(Duration::from_secs(41))] {
            assert_eq!(absences.lasting_part(&loss, reduces_after).as_ref(), Some(&loss));
        }
        tokio::time::advance(Duration::from_secs(100)).await;
        assert_eq!(absences.lasting_part(&loss, timeout), Some(loss));
    }
}
