//! Counts a site's lost time for the scans that wait for a slot, and so have no driver to count it.
//!
//! A site that keeps a running scan waiting also keeps the scans behind it waiting. Each of those is
//! charged what the running scan has recorded, but no more than the time that it has been queued.

use std::collections::BTreeMap;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::ScanId;
use tokio::time::Instant;

use crate::scan::SiteWait;

/// When each scan was first seen without a slot, and what its sites have cost it since.
#[derive(Default)]
pub(crate) struct QueuedScans(BTreeMap<ScanId, (Instant, Vec<SiteWait>)>);

impl QueuedScans {
    /// Charges the `queued` scans with the waits that the scans with a slot now have.
    pub(crate) fn charge<'a>(
        &mut self,
        queued: impl IntoIterator<Item = (&'a ScanId, &'a SiteSet)>,
        waits: impl IntoIterator<Item = &'a SiteWait>,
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
            let (since, waits) =
                self.0.entry(id.clone()).or_insert_with(|| (Instant::now(), Vec::new()));
            let own = longest.values().filter(|wait| sites.contains(&wait.site));
            *waits = own
                .map(|&wait| SiteWait { waited: wait.waited.min(since.elapsed()), ..wait.clone() })
                .collect();
        }
    }

    /// Forgets all scans but those that are still waiting for a driver.
    pub(crate) fn retain(&mut self, is_waiting: impl Fn(&ScanId) -> bool) {
        self.0.retain(|id, _| is_waiting(id));
    }

    /// Returns the waits with which a scan's driver starts.
    pub(crate) fn take(&mut self, id: &ScanId) -> Vec<SiteWait> {
        self.0.remove(id).map(|(_, waits)| waits).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
        queued.charge([(&early, &sites), (&last, &sites)], []);
        tokio::time::advance(Duration::from_secs(90)).await;
        queued.charge([(&late, &sites)], []);
        tokio::time::advance(Duration::from_secs(10)).await;
        queued.charge([(&early, &sites), (&late, &sites), (&last, &sites)], &waits);
        assert_eq!(queued.take(&early), [wait("a", WaitCause::Unreachable, 50)]);
        assert_eq!(queued.take(&late), [wait("a", WaitCause::Unreachable, 10)]);
        queued.charge([(&last, &sites)], []);
        assert_eq!(queued.take(&last), []);
    }
}
