//! Keeps what each site stores in step with the ledger, also after the site was away or was restored.
//!
//! A site is shown its own encrypted withdrawals, the losses that may have taken some of them, the
//! scans whose columns it can delete, and the approvals that belong in its audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, SiteName, SiteSet};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::{SealedWithdrawals, StoppedScans, ToSite};
use cofit_protocol::{Admitted, Certified, Freeze, Plan, ScanId, Verdict, keys};
use cofit_transport::Sender;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::ledger_view::{LedgerEvent, LedgerStatus, LedgerView, RegisteredScan, ScanRegistry};
use crate::lock;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The most bytes of one site's withdrawals, which allow 30,000 edits of its list.
const MAX_WITHDRAWAL_BYTES: usize = 64 << 20;
/// A site is shown no further approval while this much is waiting to be sent to it.
const MAX_BACKLOG_BYTES: usize = 64 << 10;

/// The latest that a site has sent on one link about its withdrawals.
#[derive(Default)]
pub(crate) struct WithdrawalReports {
    /// The label of the site's parts.
    pub label: watch::Sender<Option<Digest>>,
    /// The part that the ledger's copy lacks. Each one includes those before it.
    pub lacking: watch::Sender<Option<SealedWithdrawals>>,
    pub stopped: watch::Sender<Option<StoppedScans>>,
}

/// Exchanges the ledger's records with the sites.
pub(crate) struct SiteRecords {
    view: Arc<LedgerView>,
    /// The scans that each site last said a withdrawal has stopped, and the link on which it said so.
    stopped_scans: watch::Sender<BTreeMap<SiteName, (StoppedScans, Sender)>>,
}

impl SiteRecords {
    pub(crate) fn new(view: Arc<LedgerView>) -> Self {
        Self { view, stopped_scans: watch::Sender::default() }
    }

    /// Returns what a site has reported on its present link. Since an earlier one, it may
    /// have got other genotypes or another key.
    pub(crate) fn present_report(&self, site: &SiteName) -> Option<StoppedScans> {
        let reports = self.stopped_scans.borrow();
        reports.get(site).filter(|(_, link)| !link.is_closed()).map(|(it, _)| it.clone())
    }

    /// Serves one link to `site`. It never returns.
    pub(crate) async fn keep_in_step(
        &self,
        site: &SiteName,
        link: Sender,
        reports: &WithdrawalReports,
    ) {
        // A view that is behind, or of a ledger that was rolled back, could lack a withdrawal.
        let mut status = self.view.status.subscribe();
        loop {
            drop(status.wait_for(|status| *status == LedgerStatus::Verified).await);
            if self.view.catch_up().await.is_ok() {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        tokio::select! {
            biased;
            // This comes first, since a new link begins jobs once it has been shown its withdrawals.
            () = self.show_losses(&link) => {}
            () = self.show_withdrawals_and_ends(site, &link, reports) => {}
            () = self.show_approvals(&link) => {}
            () = self.record_withdrawals(site, reports) => {}
            () = self.note_stopped_scans(site, &link, reports) => {}
        }
    }

    /// Shows a loss without waiting for its publication, and so before any scan that follows it.
    async fn show_losses(&self, link: &Sender) {
        let mut losses = self.view.losses.subscribe();
        loop {
            let all = losses.borrow_and_update().clone();
            if !all.is_empty() {
                link.send(&ToSite::Losses(all));
            }
            losses.changed().await.expect("the coordinator keeps its view");
        }
    }

    async fn show_withdrawals_and_ends(
        &self,
        site: &SiteName,
        link: &Sender,
        reports: &WithdrawalReports,
    ) {
        let label = *reports
            .label
            .subscribe()
            .wait_for(Option::is_some)
            .await
            .expect("the reports outlive this borrow");
        let label = label.expect("it has been waited for");
        let former_names = self.view.charter().names_of(site).into_iter().map(|(_, name)| name);
        let names = BTreeSet::from_iter(former_names.chain([site.clone()]));
        let (mut changes, mut status) =
            (self.view.registry.subscribe(), self.view.status.subscribe());
        let (mut shown_parts, mut shown_ends) = (None::<Vec<_>>, BTreeSet::new());
        loop {
            let is_published;
            let watermark = self.view.witnessed.subscribe();
            {
                let registry = changes.borrow_and_update();
                let parts = || registry.withdrawals_of(&names, &label);
                let is_verified = *status.borrow_and_update() == LedgerStatus::Verified;
                // A site takes what it is shown for the whole copy, and for safe from any lost disk.
                is_published = *self.view.witnessed.borrow() >= registry.last_withdrawal;
                if is_verified
                    && is_published
                    && shown_parts.as_ref().is_none_or(|shown| parts().ne(shown))
                {
                    link.send(&ToSite::Withdrawals(
                        shown_parts.insert(parts().cloned().collect()).clone(),
                    ));
                }
                let mut ends = BTreeSet::new();
                // A database that is old or half refilled can have a cancel without its resume.
                for scan in registry.scans.values().filter(|_| is_verified) {
                    // A scan that is resumed can end again.
                    let end = (scan.id.clone(), scan.controls.next_number());
                    if scan.needs_no_columns()
                        && scan.request.body.sites.contains(site)
                        && shown_ends.insert(end)
                    {
                        ends.insert(scan.id.clone());
                    }
                }
                if !ends.is_empty() {
                    link.send(&ToSite::ScansEnded(ends));
                }
            }
            // A subscription hastens the next round, so it is kept only while one is awaited.
            let watermark = (!is_published).then_some(watermark);
            let scans = changes.borrow().scans.len();
            crate::pacing::pause_after_walk(scans).await;
            tokio::select! {
                biased;
                Some(()) = async { watermark?.changed().await.ok() } => {}
                _ = changes.changed() => {}
                _ = status.changed() => {}
            }
        }
    }

    async fn show_approvals(&self, link: &Sender) {
        let (mut registry, mut shown) = (self.view.registry.subscribe(), BTreeMap::new());
        loop {
            let mut unshown = Vec::new();
            for scan in registry.borrow_and_update().scans.values() {
                let all = &scan.admission.signed_approvals;
                if !all.is_empty() {
                    let before = shown.insert(scan.id.clone(), all.len()).unwrap_or(0);
                    unshown.extend(all.iter().skip(before).cloned());
                }
            }
            for approval in unshown {
                while link.backlog_bytes() > MAX_BACKLOG_BYTES {
                    sleep(RETRY_PAUSE).await;
                }
                link.send(&ToSite::RecordedApproval(Box::new(approval)));
            }
            let scans = registry.borrow().scans.len();
            crate::pacing::pause_after_walk(scans).await;
            registry.changed().await.expect("the coordinator keeps its registry");
        }
    }

    async fn record_withdrawals(&self, site: &SiteName, reports: &WithdrawalReports) {
        let (mut lacking, mut status) = (reports.lacking.subscribe(), self.view.status.subscribe());
        loop {
            let part = lacking.borrow_and_update().clone();
            if let Some(part) = part
                && let Err(error) = self.record_part(site, part).await
            {
                tracing::debug!(%site, "cannot record its withdrawals yet: {error}");
                sleep(RETRY_PAUSE).await;
                continue;
            }
            // A refill can drop the part before it is published, and the site sends it only once.
            tokio::select! {
                biased;
                _ = lacking.changed() => {}
                _ = status.changed() => {}
            }
        }
    }

    async fn record_part(
        &self,
        site: &SiteName,
        part: SealedWithdrawals,
    ) -> Result<(), LedgerError> {
        // An empty ledger may be about to be restored, and an entry would give it a history of its own.
        drop(self.view.head.subscribe().wait_for(|head| head.sequence > 0).await);
        self.view.catch_up().await?;
        {
            let registry = self.view.registry.borrow();
            let parts = registry.withdrawals.get(site).map_or(&[][..], Vec::as_slice);
            if parts.contains(&part) {
                return Ok(());
            }
            // A tiny part counts as a kilobyte, for the room that its entry takes.
            let bytes = parts.iter().chain([&part]).map(|part| part.0.len().max(1024));
            if bytes.sum::<usize>() > MAX_WITHDRAWAL_BYTES {
                tracing::error!(%site, "has sent more withdrawals than the ledger keeps for a site");
                return Ok(());
            }
        }
        let event = LedgerEvent::Withdrawals(site.clone(), part);
        self.view.append(None, vec![event.entry(None)]).await?;
        self.view.catch_up().await
    }

    async fn note_stopped_scans(
        &self,
        site: &SiteName,
        link: &Sender,
        reports: &WithdrawalReports,
    ) {
        let mut stopped = reports.stopped.subscribe();
        loop {
            if let Some(now) = stopped.borrow_and_update().clone() {
                self.stopped_scans
                    .send_modify(|all| drop(all.insert(site.clone(), (now, link.clone()))));
            }
            stopped.changed().await.expect("the reports outlive this borrow");
        }
    }

    /// Waits until a site says that somebody has withdrawn from the columns of one of the scan's plans.
    pub(crate) async fn stopping_site(&self, id: &ScanId, freeze: &Freeze) -> SiteName {
        let (mut stopped, mut registry) =
            (self.stopped_scans.subscribe(), self.view.registry.subscribe());
        let mut plans = BTreeMap::new();
        loop {
            let reported = |(site, (report, _)): (&SiteName, &(StoppedScans, _))| {
                let frozen = freeze.genotypes.get(freeze.sites.index_of(site)?)?;
                let columns = report.scans.get(id).filter(|_| report.genotypes.matches(frozen))?;
                Some((site.clone(), columns.clone()))
            };
            let reports = Vec::from_iter(stopped.borrow_and_update().iter().filter_map(reported));
            let is_reported = !reports.is_empty();
            for (site, columns) in reports {
                for sites in self.view.scan(id).map(|scan| scan.site_sets).unwrap_or_default() {
                    if !plans.contains_key(&sites) {
                        plans.extend(self.admitted(id, &sites).await.map(|it| (sites.clone(), it)));
                    }
                    let pinned =
                        plans.get(&sites).into_iter().flat_map(|it| it.columns_at(&sites, &site));
                    if pinned
                        .map(|it| it.to_string())
                        .any(|it| columns.iter().any(|start| it.starts_with(start)))
                    {
                        return site;
                    }
                }
            }
            tokio::select! {
                biased;
                _ = stopped.changed() => {}
                _ = registry.changed(), if is_reported => {}
            }
        }
    }

    /// Returns what the scan's plan for `sites` admits, if that plan can be read now.
    async fn admitted(&self, id: &ScanId, sites: &SiteSet) -> Option<Box<Admitted>> {
        let bytes = self.view.document(&keys::plan(id, sites)).await.ok()?;
        let plan = Certified::<Plan>::from_bytes(&bytes)
            .ok()?
            .verify_published(&self.view.charter())
            .ok()?;
        if let Verdict::Admitted(admitted) = plan.verdict { Some(admitted) } else { None }
    }
}

impl LedgerView {
    /// Returns whether the ledger has encrypted withdrawals or decisions of `site`, under any of its names.
    pub(crate) fn has_sealed_parts(&self, site: &SiteName) -> bool {
        let former_names = self.charter().names_of(site);
        let (mut names, registry) =
            (former_names.iter().map(|it| &it.1).chain([site]), self.registry.borrow());
        names.any(|name| registry.withdrawals.contains_key(name))
    }

    /// Keeps the withdrawals of a `registry` that is being dropped.
    pub(crate) fn remember_withdrawals(&self, registry: ScanRegistry) {
        let mut earlier = lock(&self.earlier_withdrawals);
        for (site, mut parts) in registry.withdrawals {
            let kept = earlier.entry(site).or_default();
            parts.retain(|part| !kept.contains(part));
            kept.append(&mut parts);
        }
    }

    /// Returns an entry for each withdrawal that was once read from the database, and that it now lacks.
    pub(crate) fn dropped_withdrawals(&self) -> Vec<Entry> {
        let (registry, mut entries) = (self.registry.borrow(), Vec::new());
        for (site, parts) in lock(&self.earlier_withdrawals).iter() {
            let present = registry.withdrawals.get(site).map_or(&[][..], Vec::as_slice);
            for part in parts.iter().filter(|part| !present.contains(part)) {
                entries.push(LedgerEvent::Withdrawals(site.clone(), part.clone()).entry(None));
            }
        }
        entries
    }
}

impl ScanRegistry {
    /// Returns the parts that have a site's label, whatever its name was when it sent them. It also
    /// returns the others under its name, from which the site learns that it has lost a key.
    fn withdrawals_of(
        &self,
        names: &BTreeSet<SiteName>,
        label: &Digest,
    ) -> impl Iterator<Item = &SealedWithdrawals> {
        self.withdrawals.iter().flat_map(move |(sender, parts)| {
            parts.iter().filter(move |part| names.contains(sender) || part.has_label(label))
        })
    }
}

impl RegisteredScan {
    /// Returns whether the sites should delete the scan's columns. A cancelled scan that is resumed
    /// computes them again.
    fn needs_no_columns(&self) -> bool {
        use ScanState::{Cancelled, Complete, Failed, Refused};
        self.is_closed_by_loss || matches!(self.state(), Complete | Failed | Refused | Cancelled)
    }
}
