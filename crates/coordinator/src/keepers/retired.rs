//! Has the sites move the rows of retired scans to their archives, and counts their copies of recalled ones.
//!
//! A site does not take the coordinator's word for a retirement. It is shown the approver's signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::ArchiveStep;
use cofit_protocol::keeping::{KEEPERS, KeeperReply, KeeperRequest, RowSet};
use cofit_protocol::retirement::{BodyList, Retirement};
use cofit_protocol::{ScanId, Signed};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::archives::Asker;
use super::link::KeeperLink;
use super::{Holding, Keepers};
use crate::ledger_view::{LedgerStatus, RegisteredScan};
use crate::{Coordinator, lock};

/// How often the sites' reports are searched for retired scans.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How long after the last retirement or takeover all sites report again. The value is a choice.
const REPORT_DELAY: Duration = Duration::from_secs(30);
/// How long a site that has not deleted a scan is left alone. The value is a choice.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

/// Deletes the sites' copies of retired scans while this coordinator leads. It never returns.
pub(crate) async fn delete_retired(coordinator: Arc<Coordinator>) {
    let (view, mut failed) = (&coordinator.view, BTreeMap::<SiteName, Instant>::new());
    let (mut known, mut reports_due) = ((false, BTreeSet::new()), None);
    loop {
        sleep(POLL_INTERVAL).await;
        let retired = view.retired_scans();
        // A replaced leader may have given rows to a site that had already reported to this one.
        let state = (coordinator.replication.summary().is_leading, retired.clone());
        if std::mem::replace(&mut known, state) != known {
            reports_due = (known.0 && !retired.is_empty()).then(|| Instant::now() + REPORT_DELAY);
        }
        if reports_due.take_if(|due| *due <= Instant::now()).is_some() {
            for keeper in lock(&coordinator.keepers.sites).values() {
                drop(keeper.link.ask(KeeperRequest::Report));
            }
        }
        for (scan, mut links) in coordinator.keepers.holders(&retired) {
            failed.retain(|_, at| at.elapsed() < RETRY_PAUSE);
            links.retain(|link| !failed.contains_key(&link.site));
            if links.is_empty() || !coordinator.may_delete(&scan) {
                continue;
            }
            // Another coordinator may have published a recall.
            let Some(registered) = view.scan(&scan) else { continue };
            let (Ok(()), Ok(bodies)) =
                (coordinator.wait_until_current().await, coordinator.body_list(&registered).await)
            else {
                break;
            };
            let deletions = links.iter().map(|link| coordinator.delete_at(link, &scan, &bodies));
            for (link, is_deleted) in links.iter().zip(join_all(deletions).await) {
                if !is_deleted && link.is_open() && coordinator.may_delete(&scan) {
                    tracing::warn!(site = %link.site, %scan, "has not deleted a retired scan; its `archive_dir`, its disk, its clock or its charter may be the cause");
                    failed.insert(link.site.clone(), Instant::now());
                }
            }
        }
    }
}

impl Coordinator {
    fn may_delete(&self, scan: &ScanId) -> bool {
        self.replication.summary().is_leading
            && *self.view.status.borrow() == LedgerStatus::Verified
            && self.view.retirement(scan).is_some_and(|it| it.check(&self.charter()).is_ok())
    }

    /// Returns whether the site at `link` has deleted all of a scan's `bodies`.
    async fn delete_at(&self, link: &KeeperLink, scan: &ScanId, bodies: &BodyList) -> bool {
        loop {
            crate::pause::point("delete-retired", &link.site).await;
            let retirement = self.view.retirement(scan).filter(|_| self.may_delete(scan));
            let Some(retirement) = retirement else { return false };
            // A recall may begin before the site has reported, and must not count this copy.
            self.keepers.edit_holdings(&link.site, scan, |holding| {
                *holding = Holding::default();
                true
            });
            let request = KeeperRequest::Retire(Box::new((*retirement).clone()), bodies.clone());
            match link.ask_archive(request).await {
                Some(KeeperReply::Unfinished) => {}
                Some(KeeperReply::Done) => break,
                _ => return false,
            }
        }
        self.keepers.edit_holdings(&link.site, scan, |_| false);
        tracing::info!(site = %link.site, %scan, "deleted its copy of a retired scan");
        true
    }
}

impl Keepers {
    /// Has the keepers of `scan` write its `bodies` to their own archives. Returns how many more must still do so.
    ///
    /// # Errors
    ///
    /// Returns the sites that cannot, unless the others are enough.
    pub(crate) async fn archive(
        &self,
        scan: &RegisteredScan,
        retirement: &Signed<Retirement>,
        bodies: &BodyList,
    ) -> Result<usize, SiteSet> {
        if let short @ 1.. = self.hasten(scan, bodies.last().map_or(0, |&(sequence, _)| sequence)) {
            return Ok(short);
        }
        let members = self.charter.get().site_set();
        let mut links =
            self.holders(&[scan.id.0.clone()].into()).remove(&scan.id).unwrap_or_default();
        links.retain(|link| members.contains(&link.site));
        let request = KeeperRequest::Archive(Box::new(retirement.clone()), bodies.clone());
        let count = self.count_archived(&links, request, bodies).await;
        match count.short {
            0 => {
                _ = self.note_archives(
                    (&scan.id, ArchiveStep(retirement.body.step)),
                    &count,
                    Asker::Approver,
                )
            }
            _ if !count.refused.is_empty() => return Err(count.refused),
            _ => {}
        }
        Ok(count.short)
    }

    /// Returns the available sites that have any rows of each of these `scans`.
    fn holders(&self, scans: &BTreeSet<String>) -> BTreeMap<ScanId, Vec<Arc<KeeperLink>>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for keeper in lock(&self.sites).values().filter(|it| !scans.is_empty() && it.is_available())
        {
            let held = keeper.holdings.keys().map(|set| &set.scan).filter(|it| scans.contains(*it));
            for scan in BTreeSet::from_iter(held) {
                holders.entry(ScanId(scan.clone())).or_default().push(keeper.link.clone());
            }
        }
        holders
    }

    /// Edits what `site` has of `scan`, and forgets each holding for which `edit` returns false.
    fn edit_holdings(&self, site: &SiteName, scan: &ScanId, edit: impl Fn(&mut Holding) -> bool) {
        if let Some(keeper) = lock(&self.sites).get_mut(site) {
            keeper.holdings.retain(|set, holding| set.scan != scan.0 || edit(holding));
            keeper.silent_sources.retain(|set, _| set.scan != scan.0);
        }
    }

    /// Has the keepers of `scan` look again for the rows that nobody had. Returns how many more of them must get
    /// all of its entries up to `last`.
    pub(crate) fn hasten(&self, scan: &RegisteredScan, last: u64) -> usize {
        let (members, mut sites) = (self.charter.get().site_set(), lock(&self.sites));
        let (mut short, mut was_waiting) = (0, false);
        for set in scan.site_sets.iter().map(|signers| RowSet::new(&scan.id, signers)) {
            let mut copies = 0;
            for (_, keeper) in sites.iter_mut().filter(|(site, _)| members.contains(site)) {
                let is_available = keeper.is_available();
                let Some(holding) = keeper.holdings.get_mut(&set) else { continue };
                was_waiting |= holding.retry.take().is_some();
                copies += usize::from(is_available && holding.checked >= last);
            }
            short = short.max(members.len().min(KEEPERS).saturating_sub(copies));
        }
        if was_waiting {
            self.changes.send_replace(());
        }
        short
    }
}
