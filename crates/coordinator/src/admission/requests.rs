//! Serves the requests that release held scans: approvals, rebuilds and sites' consents.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use cofit_core::{Digest, SiteSet};
use cofit_ledger::Entry;
use cofit_protocol::analyst::{Reply, RequestError, Response, ScanState};
use cofit_protocol::history::{
    Approval, HistoryOutcome, HistoryTask, HistoryUpdate, RebuildReport, RebuildRequest, Ruling,
};
use cofit_protocol::site::ToSite;
use cofit_protocol::{Certified, FreezeRequest, Plan, ScanRequest, Signed, keys};

use super::AdmissionEvent;
use super::job::entries;
use crate::Coordinator;
use crate::api::{rejected, request_error};
use crate::ledger_view::{LedgerEvent, RegisteredScan};
use crate::request_limits::SiteRequest;
use crate::scan::RunError;
use crate::sites::{CertifiedOutput, UploadedBytes};

impl Coordinator {
    /// Records approvals in one commit, which moves every held scan back to the queue. It records none unless
    /// all are valid.
    pub(crate) async fn approve(&self, all: Vec<(RegisteredScan, Signed<Approval>)>) -> Response {
        let mut held_by_update = BTreeMap::new();
        for (scan, approval) in &all {
            approval.approver_of(&scan.request, &self.charter()).map_err(rejected)?;
            let (id, state, hold) = (&scan.id, scan.state(), approval.body.hold);
            let held = match held_by_update.entry(hold) {
                btree_map::Entry::Occupied(known) => known.into_mut(),
                btree_map::Entry::Vacant(place) => place.insert(self.held_by(&hold).await?),
            };
            if !held.contains(&approval.body.scan) {
                return Err(rejected(format!("the approval does not name a hold of scan {id}")));
            }
            if state.has_ended() && state != ScanState::Held && scan.admission.hold.is_some() {
                return Err(rejected(format!("scan {id} is {state}, and not held")));
            }
        }
        let mut entries = Vec::new();
        for (scan, approval) in all {
            let is_recorded = |old: &Signed<Approval>| old.signature == approval.signature;
            if scan.admission.hold.is_some() {
                let is_repeated = scan.admission.approval.as_ref().is_some_and(is_recorded);
                let is_needed = !is_repeated || scan.state() == ScanState::Held;
                self.site_connections.broadcast(&ToSite::Approved(Box::new(approval.clone())));
                let event = LedgerEvent::Admission(AdmissionEvent::Approved(scan.id, approval));
                entries.extend(is_needed.then(|| event.entry(None)));
            } else if !scan.admission.signed_approvals.iter().any(is_recorded) {
                // The scan was admitted meanwhile, but its approver is about to be told that this is on record.
                let key = Digest::of("cofit late approval", &(approval.digest(), approval.signer));
                let event = LedgerEvent::Admission(AdmissionEvent::ApprovedLate(scan.id, approval));
                entries.push(event.entry(Some(format!("approval/{key}"))));
            }
        }
        if !entries.is_empty() {
            self.record_request(entries).await?;
        }
        self.confirm_request().await?;
        Ok(Reply::Done)
    }

    /// Returns the digests of the requests that an update of the history holds for an approval.
    async fn held_by(&self, update: &Digest) -> Result<BTreeSet<Digest>, RequestError> {
        let update = self.history_update(update).await.map_err(request_failure)?;
        let HistoryOutcome::Decided(decisions) =
            update.verify_published(&self.charter()).map_err(rejected)?.outcome
        else {
            return Ok(BTreeSet::new());
        };
        Ok(decisions
            .into_iter()
            .filter(|it| matches!(it.ruling, Ruling::Held(..)))
            .map(|it| it.scan)
            .collect())
    }

    /// Has the approved scans that wait for a site's consent checked again.
    pub(crate) async fn note_consent(&self) -> Response {
        self.view.catch_up().await.map_err(request_error)?;
        let is_needed =
            self.view.registry.borrow().scans.values().any(|scan| {
                scan.admission.approval.is_some() && scan.state() != ScanState::Cancelled
            });
        if is_needed {
            let event = LedgerEvent::Admission(AdmissionEvent::Consented);
            self.record_request(vec![event.entry(None)]).await?;
            self.confirm_request().await?;
        }
        Ok(Reply::Done)
    }

    /// Rebuilds the history at every whole privacy group that is present, and moves every held scan
    /// back to the queue.
    pub(crate) async fn rebuild(&self, request: Signed<RebuildRequest>) -> Response {
        request.approver(&self.charter()).map_err(rejected)?;
        if !self.charter().rules.policy.has_checks() {
            return Ok(Reply::Rebuilt(RebuildReport::default()));
        }
        let all = self.charter().site_set();
        let is_away = |site: &_| !self.site_connections.health(site).is_ready();
        let sites = self.charter().whole_groups(&all, is_away);
        let earlier = self.earlier_plans(sites == all).await?;
        if sites.is_empty() || (sites != all && !earlier.is_empty()) {
            let away: SiteSet = all.iter().filter(|site| is_away(site)).cloned().collect();
            let reason = format!("this rebuild needs sites that are not ready: {away}");
            return Err(RequestError::Unavailable(reason));
        }
        let purpose = (SiteRequest::Rebuild, request.digest());
        let task = HistoryTask::Rebuild { request, earlier };
        let output = self.run_for_client(purpose, &sites, task).await?;
        let HistoryOutcome::Rebuilt(report) = &output.record.outcome else {
            return Err(rejected("the sites did not rebuild their histories"));
        };
        self.record(entries(&output, [AdmissionEvent::Rebuilt])).await.map_err(
            |error| match error {
                RequestError::LedgerFault(why) => RequestError::Unconfirmed(format!(
                    "the sites may have rebuilt their histories, but the ledger has no record of \
                     it, so run the command again once this is fixed: {why}"
                )),
                other => other,
            },
        )?;
        Ok(Reply::Rebuilt(report.clone()))
    }

    /// Has the sites accept their present genotypes, which needs an approver and their consent if
    /// those have changed.
    pub(crate) async fn accept_freeze(
        &self,
        request: &Signed<FreezeRequest>,
    ) -> Result<(), RequestError> {
        if !self.charter().rules.policy.has_checks() {
            return Ok(());
        }
        let task = HistoryTask::Freeze(request.clone());
        let purpose = (SiteRequest::Freeze, request.digest());
        let output = self.run_for_client(purpose, &self.charter().site_set(), task).await?;
        match &output.record.outcome {
            // This is only the first step of a freeze, which has no effect without the others.
            HistoryOutcome::Freeze(Ok(())) => {
                let position = self.view.append(None, entries(&output, [])).await;
                let sequence = position.map_err(request_error)?.sequence;
                self.view.wait_until_witnessed(sequence).await.map_err(request_error)
            }
            HistoryOutcome::Freeze(Err(reason)) => Err(rejected(reason)),
            _ => Err(rejected("the sites did not decide on the freeze")),
        }
    }

    /// Returns the plans of each scan of release 0.1.0. After the first rebuild they are offered only
    /// to one that `has_all_sites`, since release 0.2.0 could leave some out of the history.
    async fn earlier_plans(
        &self,
        has_all_sites: bool,
    ) -> Result<Vec<(Signed<ScanRequest>, Certified<Plan>)>, RequestError> {
        let scans: Vec<_> = {
            let registry = self.view.registry.borrow();
            let are_offered = has_all_sites || !registry.history.was_rebuilt;
            registry.earlier_scans().filter(|_| are_offered).cloned().collect()
        };
        let mut plans = Vec::new();
        for scan in scans {
            for sites in &scan.site_sets {
                let plan = self
                    .view
                    .document(&keys::plan(&scan.id, sites))
                    .await
                    .map_err(request_error)?;
                plans.push((
                    (*scan.request).clone(),
                    Certified::from_bytes(&plan).map_err(rejected)?,
                ));
            }
        }
        Ok(plans)
    }

    /// Runs a job on the history for a waiting client.
    async fn run_for_client(
        &self,
        purpose: (SiteRequest, Digest),
        sites: &SiteSet,
        task: HistoryTask,
    ) -> Result<CertifiedOutput<HistoryUpdate>, RequestError> {
        let uploaded = UploadedBytes::default();
        let job = self.run_history_job(sites, task, None, &uploaded);
        self.while_answering(purpose, sites, job).await?.map_err(request_failure)
    }

    async fn record(&self, entries: Vec<Entry>) -> Result<(), RequestError> {
        self.record_request(entries).await?;
        self.confirm_job().await
    }
}

fn request_failure(error: RunError) -> RequestError {
    match error {
        RunError::Ledger(error) => request_error(error),
        RunError::Job(failure) => rejected(failure),
    }
}
