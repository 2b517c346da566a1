//! Obtains the sites' decision on a scan, together with all other scans that wait for one.
//!
//! This works like a database's group commit. The first driver to take a site set's turn submits
//! every waiting scan of that site set, and the other drivers find their decisions in the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{Digest, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::analyst::{MAX_SUBMISSIONS, ScanState};
use cofit_protocol::history::{Approval, Basis, Candidate, HistoryOutcome, HistoryTask, Ruling};
use cofit_protocol::{Certified, Plan, ScanId, Signed};
use tokio::time::{Instant, sleep, timeout};

use super::job::entries;
use super::state::{AdmissionEvent, Decided};
use super::turns::{AdmissionQueue, MANY_SCANS, Precedence};
use crate::ledger_view::{RegisteredScan, TerminalStatus};
use crate::scan::{RunError, StoredPlans};
use crate::sites::{JobFailure, SharedJobContext, UploadedBytes};
use crate::{Coordinator, lock};

/// The most scans in one job unless they are a study's, and the most bytes of their requests.
const MAX_CANDIDATES: usize = 64;
const MAX_CANDIDATE_BYTES: usize = 16 << 20;
/// The most columns of one job's scans. The sites compare every pair of them.
const MAX_CANDIDATE_COLUMNS: usize = 4096;
/// How long a lone scan waits for others. Once there are several, each wait is twice as long.
const GATHERING_PAUSE: Duration = Duration::from_millis(500);
/// How long a steady stream of submissions can put off a job.
const MAX_GATHERING_TIME: Duration = Duration::from_secs(6);
/// How long an approved scan waits for sites that it leaves out, before it is checked without them.
const MAX_WAIT_FOR_OUTSIDERS: Duration = Duration::from_secs(60);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A queue for each site set. Site sets do not share one, so a site that hangs delays only the scans
/// that include it.
#[derive(Default)]
pub(crate) struct AdmissionQueues {
    queues: Mutex<BTreeMap<SiteSet, Arc<AdmissionQueue>>>,
    /// The undecided scans that have already waited for other submissions. None does so twice.
    gathered: Mutex<BTreeSet<ScanId>>,
}

impl AdmissionQueues {
    fn of(&self, sites: &SiteSet) -> Arc<AdmissionQueue> {
        let mut queues = lock(&self.queues);
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(sites.clone()).or_default().clone()
    }
}

/// A scan whose driver needs a decision for one site set.
pub(crate) struct Applicant<'a> {
    pub coordinator: &'a Coordinator,
    pub scan: &'a ScanId,
    pub sites: &'a SiteSet,
    /// The context of the scan's freeze.
    pub freeze: &'a SharedJobContext,
    pub uploaded: &'a UploadedBytes,
}

impl Applicant<'_> {
    /// Returns the digest of the update that admits the scan.
    ///
    /// A scan that is held, refused or failed on the sites that it asked for is ended in the
    /// ledger, and this call then waits to be cancelled. A rerun on fewer sites is never held: the
    /// inner error says why it cannot run.
    pub(crate) async fn admission(&self) -> Result<Result<Digest, String>, RunError> {
        let view = &self.coordinator.view;
        let (queue, mut registry) =
            (self.coordinator.admissions.of(self.sites), view.registry.subscribe());
        loop {
            registry.mark_unchanged();
            let scan = self.registered()?;
            if let Some(update) = scan.admission.admitted.get(self.sites) {
                return Ok(Ok(*update));
            }
            if scan.terminal_status.is_some() {
                registry.changed().await.ok();
            } else if *self.sites != scan.request.body.sites {
                if let Some(reason) = self.check_again(None).await? {
                    return Ok(Err(reason));
                }
            } else {
                let _turn = queue.turn_of(self.scan, self.precedence(&scan)).await;
                self.take_turn(&queue).await?;
                view.catch_up().await?;
            }
        }
    }

    /// Checks this scan alone: with the recipe of `separated` if that is given, and otherwise from
    /// its request. Returns the reason if it is a rerun that cannot run.
    pub(crate) async fn check_again(
        &self,
        separated: Option<Certified<Plan>>,
    ) -> Result<Option<String>, RunError> {
        let queue = self.coordinator.admissions.of(self.sites);
        let _turn = queue.turn_of(self.scan, self.precedence(&self.registered()?)).await;
        let scan = self.registered()?;
        let basis = match (separated, scan.admission.admitted.get(self.sites)) {
            (Some(plan), _) => Basis::Separation(plan),
            (None, Some(update)) => Some(self.coordinator.history_update(update).await?)
                .filter(Certified::is_from_earlier_release)
                .map_or(Basis::Request, Basis::EarlierAdmission),
            (None, None) => Basis::Request,
        };
        let refusal = self.run(self.sites, vec![(scan, basis)]).await?;
        self.coordinator.view.catch_up().await?;
        Ok(refusal)
    }

    fn precedence(&self, scan: &RegisteredScan) -> Precedence {
        match self.coordinator.view.registry.borrow().is_look_up(scan) {
            _ if scan.is_declined() => Precedence::Declined,
            true => Precedence::LookUp,
            false => Precedence::Usual,
        }
    }

    fn registered(&self) -> Result<RegisteredScan, LedgerError> {
        let scan = self.coordinator.view.scan(self.scan);
        scan.ok_or_else(|| LedgerError::Unavailable(format!("it has no scan {}", self.scan)))
    }

    /// Runs one job for the site set while no other coordinator does, unless this scan has been
    /// decided meanwhile. The lease only saves work: the sites order the jobs themselves.
    async fn take_turn(&self, queue: &AdmissionQueue) -> Result<(), RunError> {
        let coordinator = self.coordinator;
        if !self.registered()?.awaits_admission() {
            return Ok(());
        }
        coordinator.site_connections.ready_connections(self.sites).await;
        if coordinator.charter().coordinators.len() == 1 {
            return self.decide_waiting_scans(queue).await;
        }
        let name = format!("admission/{:.16}", Digest::of("cofit site set", self.sites));
        match coordinator.leases.take(&name).await? {
            Some(lease) => coordinator
                .leases
                .while_holding(&lease, self.decide_waiting_scans(queue))
                .await
                .map_err(|_| LedgerError::Unavailable("the admission lease was lost".into()))?,
            None => {
                sleep(LEASE_POLL_INTERVAL).await;
                Ok(())
            }
        }
    }

    async fn decide_waiting_scans(&self, queue: &AdmissionQueue) -> Result<(), RunError> {
        let scans = self.gather().await?;
        let Some(own) = scans.iter().find(|scan| scan.id == *self.scan).cloned() else {
            return Ok(());
        };
        // Approved scans go first and by themselves, since their consents may release the others.
        let (approved, plain): (Vec<_>, Vec<_>) =
            scans.into_iter().partition(|scan| self.valid_approval(scan).is_some());
        let scans = if approved.is_empty() { plain } else { approved };
        let is_alone = matches!(&scans[..], [scan] if scan.id == own.id);
        let ids = Vec::from_iter(scans.iter().map(|scan| scan.id.clone()));
        let view = &self.coordinator.view;
        let needs_job = |id: &_| view.scan(id).is_some_and(|scan| scan.awaits_admission());
        let job = async {
            crate::pause::point("admission", scans.len()).await;
            self.decide(scans).await
        };
        match queue.run_unless_overtaken(&ids, needs_job, job).await {
            // One scan's problem must not stop the others, so each then tries by itself.
            Some(Err(RunError::Job(_))) if !is_alone => self.decide(vec![own]).await,
            outcome => outcome.unwrap_or(Ok(())),
        }
    }

    /// Returns a scan's approval, unless its signer is no longer an approver. The sites would decline
    /// such a job, so the scan is checked as if it had never been approved.
    fn valid_approval(&self, scan: &RegisteredScan) -> Option<Signed<Approval>> {
        let approval = scan.admission.approval.clone();
        approval.filter(|a| a.approver_of(&scan.request, &self.coordinator.charter()).is_ok())
    }

    /// Waits until submissions pause, and returns the scans that can be checked with this one.
    async fn gather(&self) -> Result<Vec<RegisteredScan>, LedgerError> {
        let (began, mut count) = (Instant::now(), 0);
        let gathered = &self.coordinator.admissions.gathered;
        loop {
            self.coordinator.view.catch_up().await?;
            let scans = self.waiting_scans()?;
            let is_new = |scan: &RegisteredScan| {
                scan.admission.hold.is_none() && !lock(gathered).contains(&scan.id)
            };
            let is_full = scans.len() >= MAX_CANDIDATES;
            let new = scans.iter().filter(|scan| is_new(scan)).count();
            if new <= count
                || is_full
                || self.is_lone_look_up(&scans)
                || began.elapsed() > MAX_GATHERING_TIME
            {
                let registry = self.coordinator.view.registry.borrow();
                let mut gathered = lock(gathered);
                gathered
                    .retain(|id| registry.scans.get(id).is_some_and(|it| it.awaits_admission()));
                gathered.extend(scans.iter().map(|scan| scan.id.clone()));
                return Ok(scans);
            }
            count = new;
            sleep(GATHERING_PAUSE * count.min(2) as u32).await;
        }
    }

    /// Returns whether the only one of `scans` is a look-up, whose analyst is waiting for it.
    fn is_lone_look_up(&self, scans: &[RegisteredScan]) -> bool {
        matches!(scans, [scan] if self.coordinator.view.registry.borrow().is_look_up(scan))
    }

    fn waiting_scans(&self) -> Result<Vec<RegisteredScan>, LedgerError> {
        let (freeze, charter) =
            (self.registered()?.request.body.freeze, &self.coordinator.charter());
        let registry = self.coordinator.view.registry.borrow();
        let mut scans: Vec<_> = registry.scans.values().filter(|s| s.awaits_admission()).collect();
        scans.retain(|scan| {
            let request = &scan.request.body;
            (request.freeze, &request.sites) == (freeze, self.sites)
                && (scan.id == *self.scan || scan.request.analyst(charter).is_ok())
        });
        // A scan that has begun on other sites is checked alone, on the data with which it began.
        let has_begun =
            |id: &ScanId| registry.scans.get(id).is_some_and(|s| !s.site_sets.is_empty());
        scans
            .retain(|scan| scan.id == *self.scan || !(has_begun(self.scan) || has_begun(&scan.id)));
        // A study's dry runs have a job to themselves, in which the sites compare them with each other.
        let dry_run_of = |scan: &RegisteredScan| {
            let study = scan.request.body.study().filter(|_| scan.request.body.dry_run);
            study.map(|place| (place.plan, scan.analyst.clone()))
        };
        let own = registry.scans.get(self.scan).and_then(dry_run_of);
        scans.retain(|scan| dry_run_of(scan) == own);
        // The sites may still be computing their PCs, unless this scan has waited for them.
        let has_pcs = |scan: &RegisteredScan| scan.request.body.analysis.options.site_pcs > 0;
        if own.is_none() && !registry.scans.get(self.scan).is_some_and(has_pcs) {
            scans.retain(|scan| !has_pcs(scan));
        }
        // A few look-ups do not share a long job.
        let look_ups = scans.iter().filter(|scan| registry.is_look_up(scan)).count();
        if own.is_none() && look_ups < MANY_SCANS && scans.len() - look_ups >= MANY_SCANS {
            let is_look_up =
                registry.scans.get(self.scan).is_some_and(|it| registry.is_look_up(it));
            scans.retain(|scan| registry.is_look_up(scan) == is_look_up);
        }
        scans.sort_by_key(|scan| scan.submitted);
        // Each analyst has an equal share of a job, so one's wide scans do not keep another's out.
        let mut columns_by_analyst = BTreeMap::<_, usize>::new();
        let mut ranked = Vec::from_iter(scans.into_iter().map(|scan| {
            let columns = columns_by_analyst.entry(&scan.analyst).or_default();
            *columns += checked_columns(scan);
            (*columns, scan)
        }));
        ranked.sort_by_key(|&(rank, _)| rank);
        let mut scans = Vec::from_iter(ranked.into_iter().map(|(_, scan)| scan));
        let (mut count, mut bytes, mut columns) = (0, 0, 0);
        scans.retain(|scan| {
            (count, bytes) = (count + 1, bytes + scan.size_bytes);
            columns += checked_columns(scan);
            let fits = count
                <= if scan.request.body.study().is_some() {
                    MAX_SUBMISSIONS
                } else {
                    MAX_CANDIDATES
                }
                && bytes < MAX_CANDIDATE_BYTES
                && columns < MAX_CANDIDATE_COLUMNS;
            fits || scan.id == *self.scan
        });
        scans.sort_by_key(|scan| scan.submitted);
        Ok(scans.into_iter().cloned().collect())
    }

    /// Checks `scans`, of which either all or none have an approval.
    async fn decide(&self, scans: Vec<RegisteredScan>) -> Result<(), RunError> {
        let coordinator = self.coordinator;
        let mut candidates = Vec::new();
        for scan in scans {
            let mut basis = Basis::Request;
            if let Some(approval) = self.valid_approval(&scan) {
                let hold = coordinator.history_update(&approval.body.hold).await?;
                // The sites may not have heard yet that an earlier approver has been revoked.
                let charter = coordinator.charter();
                let update = hold.verify_published(&charter).ok();
                let decision = update.and_then(|it| it.into_decision(scan.request.digest()));
                let has_lapsed = decision.is_some_and(|decision| {
                    matches!(decision.ruling, Ruling::Held(_, checked)
                        if !checked.has_valid_approvals(&scan.request, &charter))
                });
                if !has_lapsed {
                    basis = Basis::Approval(Box::new(approval), hold);
                }
            }
            candidates.push((scan, basis));
        }
        // A site outside an approved scan logs the approval, and may have to consent to it.
        let all = coordinator.charter().site_set();
        let is_approved = candidates.iter().any(|(_, basis)| matches!(basis, Basis::Approval(..)));
        let is_ready = |site| coordinator.site_connections.health(site).is_ready();
        if is_approved && all != *self.sites && all.iter().all(is_ready) {
            match timeout(MAX_WAIT_FOR_OUTSIDERS, self.run(&all, candidates.clone())).await {
                Err(_) | Ok(Err(RunError::Job(_))) => {}
                Ok(outcome) => return outcome.map(drop),
            }
        }
        self.run(self.sites, candidates).await.map(drop)
    }

    /// Runs the job on `job_sites` and records its decisions. Returns the reason if the candidate
    /// is a rerun that cannot run.
    async fn run(
        &self,
        job_sites: &SiteSet,
        scans: Vec<(RegisteredScan, Basis)>,
    ) -> Result<Option<String>, RunError> {
        let (coordinator, view) = (self.coordinator, &self.coordinator.view);
        let revision = {
            let registry = view.registry.borrow();
            // An approval that arrived since the scans were chosen makes any hold out of date.
            let is_unchanged = |(scan, _): &(RegisteredScan, _)| {
                let digest =
                    |scan: &RegisteredScan| scan.admission.approval.as_ref().map(|a| a.digest());
                registry.scans.get(&scan.id).is_some_and(|now| digest(now) == digest(scan))
            };
            registry.history.revision - u64::from(!scans.iter().all(is_unchanged))
        };
        let (scans, bases): (Vec<_>, Vec<_>) = scans.into_iter().unzip();
        let mut candidates = Vec::new();
        for (scan, basis) in scans.iter().zip(bases) {
            let earlier_plans = StoredPlans::read(&coordinator.view, &scan.id).await?.binding;
            candidates.push(Candidate { request: (*scan.request).clone(), basis, earlier_plans });
        }
        let task = HistoryTask::Admit { freeze: self.freeze.id, candidates };
        let output =
            coordinator.run_history_job(job_sites, task, Some(self.freeze), self.uploaded).await?;
        let decisions = match &output.record.outcome {
            HistoryOutcome::Decided(decisions) if decisions.len() == scans.len() => decisions,
            _ => {
                return Err(
                    JobFailure::CheckFailed("the sites decided on other scans".into()).into()
                );
            }
        };
        let (update, mut events, mut refusal) = (output.certified.digest(), Vec::new(), None);
        for (scan, decision) in scans.into_iter().zip(decisions) {
            let Some(result) = effect(&scan, &decision.ruling, update) else { continue };
            if *self.sites == scan.request.body.sites || matches!(result, Decided::Admitted(_)) {
                let sites = self.sites.clone();
                events.push(AdmissionEvent::Decided { scan: scan.id, sites, revision, result });
            } else if let Ruling::Held(reason, _)
            | Ruling::Waiting(reason)
            | Ruling::Refused(reason)
            | Ruling::Failed(reason) = &decision.ruling
            {
                refusal = Some(reason.clone());
            }
        }
        if view.registry.borrow().has_holds_to_list_again(&events) {
            events.push(AdmissionEvent::Consented);
        }
        view.append(None, entries(&output, events)).await?;
        Ok(refusal)
    }
}

/// Returns roughly how many columns the checks compare for a scan.
fn checked_columns(scan: &RegisteredScan) -> usize {
    let analysis = &scan.request.body.analysis;
    analysis.column_count() * analysis.checked_copies()
}

/// Returns what a ruling does to its scan, with the reason that the analyst is shown.
fn effect(scan: &RegisteredScan, ruling: &Ruling, update: Digest) -> Option<Decided> {
    let ended = |state, reason: &String| {
        Decided::Ended(TerminalStatus { state, reason: Some(reason.clone()) })
    };
    Some(match ruling {
        Ruling::Deferred => return None,
        Ruling::Admitted(_) => Decided::Admitted(update),
        Ruling::ApprovalLapsed => Decided::ApprovalLapsed,
        Ruling::Refused(reason) => {
            ended(ScanState::Refused, &cofit_protocol::near_duplicate::with_record(reason, update))
        }
        Ruling::Failed(reason) => ended(ScanState::Failed, reason),
        Ruling::Held(reason, _) | Ruling::Waiting(reason) if scan.request.body.dry_run => {
            ended(ScanState::Held, reason)
        }
        Ruling::Waiting(reason) => Decided::Waiting(reason.clone()),
        Ruling::Held(reason, checked) => {
            let lapsed = match scan.admission.approvals.is_empty() {
                true => "",
                false if !checked.approvals.is_empty() => {
                    " The earlier approval covers only what its own hold named."
                }
                false => {
                    " The earlier approval no longer applies, because the columns have changed, \
                     because an earlier release held the scan, because its signer is no longer an \
                     approver, or because no site saw it before the approver's key was replaced."
                }
            };
            let (reason, id) = (reason.trim_end_matches('.'), &scan.id);
            let command = format!("`cofit scan approve {id} --reason TEXT`");
            Decided::Held(
                update,
                format!("{reason}.{lapsed} The command to approve it is {command}"),
            )
        }
    })
}
