//! What the ledger's events say about the history of scans, and about each scan's admission.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SiteSet};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::history::{Approval, CoveredColumn};
use cofit_protocol::{CharterChain, ScanId, Signed};
use serde::{Deserialize, Serialize};

use crate::ledger_view::{RegisteredScan, ScanRegistry, TerminalStatus};

/// A change to a [`HistoryIndex`] or a [`ScanAdmission`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum AdmissionEvent {
    /// The update with this digest holds a new record of the history.
    Recorded { record: Digest, update: Digest },
    /// The sites decided on a scan, in a job that began at this [`HistoryIndex::revision`].
    Decided { scan: ScanId, sites: SiteSet, revision: u64, result: Decided },
    /// An approver released a held scan.
    Approved(ScanId, Signed<Approval>),
    /// The held scans are checked again, because a site's operator consented to one, after an upgrade, or
    /// because a study that has some has been judged in several jobs.
    Consented,
    /// The sites rebuilt their histories.
    Rebuilt,
    /// An approver released a scan that had been admitted since they read its hold.
    ApprovedLate(ScanId, Signed<Approval>),
}

/// The effect of a decision on its scan.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Decided {
    /// The update with this digest admits the scan.
    Admitted(Digest),
    /// The update with this digest holds the scan, which an approver can release.
    Held(Digest, String),
    /// The scan is held for a cause that a further approval would not remove.
    Waiting(String),
    /// The scan loses its approval, and is checked again.
    ApprovalLapsed,
    /// The scan is refused, or has failed.
    Ended(TerminalStatus),
}

/// Where the ledger keeps the history of scans.
#[derive(Default)]
pub(crate) struct HistoryIndex {
    /// The digest of the update that holds each record, by the record's id.
    pub records: BTreeMap<Digest, Digest>,
    /// Counts the approvals, consents and rebuilds. A hold that was decided before the latest of
    /// them is ignored, so that its scan is checked again.
    pub revision: u64,
    /// Whether the history has ever been rebuilt.
    pub was_rebuilt: bool,
}

/// How far one scan has come through admission.
#[derive(Clone, Default)]
pub(crate) struct ScanAdmission {
    /// The digest of the latest update that admits the scan, for each site set.
    pub admitted: BTreeMap<SiteSet, Digest>,
    /// The digest of the latest update that held the scan. It stays while the scan is checked
    /// again, so that an approver can sign several scans in a row.
    pub hold: Option<Digest>,
    /// The approval that the sites have yet to accept.
    pub approval: Option<Signed<Approval>>,
    /// Who has approved the scan, and why.
    pub approvals: Vec<String>,
    /// Those approvals as they were signed, for the sites' audit logs.
    pub signed_approvals: Vec<Signed<Approval>>,
}

impl ScanAdmission {
    fn list_approval(&mut self, approval: &Signed<Approval>, charter: &CharterChain) {
        let approver = approval.past_analyst(charter).unwrap_or("(revoked)");
        let note = format!("{approver}: {}", approval.body.reason);
        if !self.approvals.contains(&note) {
            self.approvals.push(note);
            self.signed_approvals.push(approval.clone());
        }
    }
}

impl ScanRegistry {
    /// Applies one event.
    pub(crate) fn apply_admission(
        &mut self,
        sequence: u64,
        event: AdmissionEvent,
        charter: &CharterChain,
    ) {
        match event {
            AdmissionEvent::Recorded { record, update } => {
                self.history.records.entry(record).or_insert(update);
            }
            AdmissionEvent::Decided { scan, sites, revision, result } => {
                let is_current = revision == self.history.revision;
                let Some(scan) = self.scans.get_mut(&scan) else { return };
                let was_approved = scan.admission.approval.is_some();
                scan.decide(sites, result, is_current);
                // An approved scan may have brought consents that other scans need.
                if was_approved && scan.admission.hold.is_none() {
                    self.check_held_scans_again(sequence);
                }
            }
            AdmissionEvent::Approved(scan, approval) => {
                let Some(scan) = self.scans.get_mut(&scan) else { return };
                scan.admission.list_approval(&approval, charter);
                // A late copy of an earlier approval does not displace that of the latest hold.
                let is_latest = |a: &Signed<Approval>| Some(a.body.hold) == scan.admission.hold;
                if is_latest(&approval) || !scan.admission.approval.as_ref().is_some_and(is_latest)
                {
                    scan.admission.approval = Some(approval);
                }
                self.check_held_scans_again(sequence);
            }
            AdmissionEvent::ApprovedLate(scan, approval) => {
                let Some(scan) = self.scans.get_mut(&scan) else { return };
                scan.admission.list_approval(&approval, charter);
            }
            AdmissionEvent::Consented => self.check_held_scans_again(sequence),
            AdmissionEvent::Rebuilt => {
                self.history.was_rebuilt = true;
                self.check_held_scans_again(sequence);
            }
        }
    }

    /// Returns who has approved a scan and why, and then the approvals of other scans that cover it.
    pub(crate) fn approvals_of(&self, scan: &RegisteredScan) -> Vec<String> {
        let others = scan.notices.iter().filter_map(|text| CoveredColumn::approved_scan_in(text));
        let others = BTreeSet::from_iter(others).into_iter();
        let covering =
            others.filter_map(|id| self.scans.get(&ScanId(id.into()))).flat_map(|other| {
                let approvals = other.admission.approvals.iter();
                approvals.map(|approval| format!("{approval} (for scan {})", other.id))
            });
        scan.admission.approvals.iter().cloned().chain(covering).collect()
    }

    /// Returns whether these `events` give the last of a study's scans its first decision, while earlier jobs have held
    /// others. Those holds do not yet list their differences from the scans that came after them.
    pub(super) fn has_holds_to_list_again(&self, events: &[AdmissionEvent]) -> bool {
        let decided = BTreeSet::from_iter(events.iter().filter_map(|event| match event {
            AdmissionEvent::Decided { scan, .. } => Some(scan),
            _ => None,
        }));
        let is_new = |scan: &&RegisteredScan| {
            scan.awaits_admission() && scan.admission.hold.is_none() && !scan.request.body.dry_run
        };
        let new = decided.iter().filter_map(|id| self.scans.get(id)).filter(is_new);
        let studies = BTreeSet::from_iter(new.filter_map(|it| Some(it.request.body.study()?.name)));
        studies.iter().any(|name| {
            let others = Vec::from_iter(
                self.naming_study(name)
                    .map(|it| it.1)
                    .filter(|scan| !scan.request.body.dry_run && !decided.contains(&scan.id)),
            );
            others.iter().any(|scan| scan.state() == ScanState::Held)
                && !others.iter().any(|scan| scan.awaits_admission())
        })
    }

    fn check_held_scans_again(&mut self, sequence: u64) {
        self.history.revision += 1;
        for scan in self.scans.values_mut() {
            if scan.state() == ScanState::Held && !scan.request.body.dry_run {
                (scan.terminal_status, scan.opened) = (None, sequence);
            }
        }
    }

    /// Iterates over the scans that release 0.1.0 planned.
    pub(super) fn earlier_scans(&self) -> impl Iterator<Item = &RegisteredScan> {
        let scans = self.scans.values();
        scans
            .filter(|scan| scan.request.is_from_earlier_release() && !scan.request.body.dry_run)
            .filter(|scan| !scan.site_sets.is_empty())
    }
}

impl RegisteredScan {
    /// Returns whether the scan waits for a decision on the sites that it asked for.
    pub(crate) fn awaits_admission(&self) -> bool {
        let sites = &self.request.body.sites;
        self.terminal_status.is_none()
            && !self.admission.admitted.contains_key(sites)
            && !self.request.is_from_earlier_release()
    }

    /// Returns whether the scan's recorded waits include a site's decline.
    pub(crate) fn is_declined(&self) -> bool {
        self.waits.iter().any(|wait| wait.cause.is_decline())
    }

    fn decide(&mut self, sites: SiteSet, result: Decided, is_current: bool) {
        // Another coordinator may have planned the scan while this decision was made.
        if self.site_sets.contains(&sites) {
            return;
        }
        let held = |reason| TerminalStatus { state: ScanState::Held, reason: Some(reason) };
        let admission = &mut self.admission;
        let status = match result {
            Decided::Admitted(update) => {
                if sites == self.request.body.sites {
                    (admission.hold, admission.approval) = (None, None);
                    self.terminal_status.take_if(|status| status.state == ScanState::Held);
                }
                admission.admitted.insert(sites, update);
                return;
            }
            Decided::Ended(status) => status,
            _ if !is_current => return admission.admitted.retain(|on, _| *on != sites),
            Decided::ApprovalLapsed => return admission.approval = None,
            Decided::Waiting(reason) => held(reason),
            Decided::Held(update, reason) => {
                // An approval stays, since the scan is then held by a check that it did not name.
                admission.hold = Some(update);
                held(reason)
            }
        };
        admission.admitted.remove(&sites);
        self.waits.clear();
        self.terminal_status.get_or_insert(status);
    }
}
