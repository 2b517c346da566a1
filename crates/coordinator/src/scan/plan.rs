//! Obtains a scan's plan: the signed verdict of a site set on whether and how the scan may run.

use std::sync::Arc;

use cofit_core::SiteSet;
use cofit_ledger::Entry;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::{Job, JobContext};
use cofit_protocol::{
    Certified, OffsetSource, Plan, PlanOutline, ScanId, ScanRequest, SitePcsReady, Verdict, keys,
};

use super::driver::{RunError, ScanDriver, ended};
use super::stored_plans::StoredPlans;
use crate::admission::Applicant;
use crate::ledger_view::{LedgerEvent, ScanPlanned, TerminalStatus};
use crate::sites::{CertifiedOutput, JobAttempts, JobFailure, SharedJobContext};

impl ScanDriver {
    /// Returns this scan's only plan for `sites`. If the ledger has none, the sites make it first.
    /// The inner error says why the scan cannot run on them: a rerun fails the disclosure checks, the
    /// scan's plans do not agree, or new sites would join it without the earlier ones.
    pub(super) async fn plan(
        &self,
        sites: &SiteSet,
    ) -> Result<Result<CertifiedOutput<Plan>, TerminalStatus>, RunError> {
        let (coordinator, view) = (&self.coordinator, &self.coordinator.view);
        let key = keys::plan(&self.scan.id, sites);
        view.confirm(0).await?;
        if let Some(status) = self.check_plans_agree(sites).await? {
            return Ok(Err(status));
        }
        if !view.scan(&self.scan.id).is_some_and(|scan| scan.site_sets.contains(sites)) {
            let earlier = StoredPlans::read(&coordinator.view, &self.scan.id).await?;
            if let Some(reason) = earlier.obstacle_to_joining(sites) {
                return Ok(Err(ended(ScanState::Incomplete, reason)));
            }
            let CertifiedOutput { certified, record } = match self.ask_for_plan(sites).await? {
                Ok(plan) => plan,
                Err(reason) => return Ok(Err(ended(ScanState::Refused, reason))),
            };
            let PlanOutline { notices, cohort, .. } = record.outline();
            let plan =
                ScanPlanned { scan: self.scan.id.clone(), sites: sites.clone(), notices, cohort };
            let planned = LedgerEvent::Planned(plan, certified.definition());
            let document = Entry::Document { key: key.clone(), body: certified.to_bytes() };
            view.append(
                Some(&self.lease),
                vec![document, planned.entry(Some(format!("made {key}")))],
            )
            .await?;
            view.catch_up().await?;
            if let Some(status) = self.check_plans_agree(sites).await? {
                return Ok(Err(status));
            }
        }
        // The plan is read back, because an earlier append of unknown outcome may have stored
        // another.
        let plan =
            Certified::from_bytes(&coordinator.view.document(&key).await?).and_then(|certified| {
                Ok(CertifiedOutput { record: certified.verify(&coordinator.charter())?, certified })
            });
        Ok(Ok(plan.map_err(|error| JobFailure::CheckFailed(error.to_string()))?))
    }

    /// Returns how the scan ends if rows on `sites` could mix two models or two versions of the data.
    async fn check_plans_agree(&self, sites: &SiteSet) -> Result<Option<TerminalStatus>, RunError> {
        let (coordinator, id) = (&self.coordinator, &self.scan.id);
        if coordinator.view.scan(id).is_none_or(|scan| scan.site_sets.len() < 2) {
            return Ok(None);
        }
        let obstacle = StoredPlans::read(&coordinator.view, id).await?.obstacle(sites);
        Ok(obstacle.map(|reason| ended(ScanState::Incomplete, reason)))
    }

    /// Returns the context of a scan whose principal components or scores this one's admission needs. The dry runs
    /// of a study are admitted together, so each waits for those of the others.
    fn context_with_pcs(&self) -> Option<Arc<SharedJobContext>> {
        let charter = self.coordinator.charter();
        let has_pcs = |request: &ScanRequest| {
            request.analysis.options.site_pcs > 0 || charter.has_score_of(&request.analysis)
        };
        if has_pcs(self.request()) {
            return Some(self.context.clone());
        }
        let study = self.request().study().filter(|_| self.request().dry_run)?;
        let registry = self.coordinator.view.registry.borrow();
        let other = registry.scans.values().find(|scan| {
            let request = &scan.request.body;
            has_pcs(request)
                && request.dry_run
                && scan.awaits_admission()
                && (request.freeze, &request.sites)
                    == (self.request().freeze, &self.request().sites)
                && request.study().is_some_and(|place| place.is_beside(&study))
        })?;
        let (freeze, request) = (self.freeze.context.clone(), Box::new((*other.request).clone()));
        let context = JobContext::Scan { freeze: freeze.id, request };
        Some(SharedJobContext::new(&self.coordinator.site_connections, context, Some(freeze)))
    }

    /// Returns the records of the scan whose polygenic offsets this one takes, if the ledger has them.
    async fn offset_source(&self, sites: &SiteSet) -> Result<Option<Box<OffsetSource>>, RunError> {
        let view = &self.coordinator.view;
        let source = self.request().offset_source().and_then(|it| view.scan(&ScanId::of(it)));
        let Some(source) = source.filter(|it| it.site_sets.contains(sites)) else {
            return Ok(None);
        };
        let plan = Certified::from_bytes(&view.document(&keys::plan(&source.id, sites)).await?);
        let plan = plan.map_err(|error| JobFailure::CheckFailed(error.to_string()))?;
        Ok(Some(Box::new(OffsetSource { request: (*source.request).clone(), plan })))
    }

    /// Has the scan admitted, and then planned. It goes back to admission whenever its columns turn
    /// out to differ from those that were checked.
    async fn ask_for_plan(
        &self,
        sites: &SiteSet,
    ) -> Result<Result<CertifiedOutput<Plan>, String>, RunError> {
        let coordinator = &*self.coordinator;
        let (scan, freeze, uploaded) = (&self.scan.id, &*self.freeze.context, &self.uploaded);
        let applicant = Applicant { coordinator, scan, sites, freeze, uploaded };
        if let Some(context) = self.context_with_pcs() {
            crate::pause::point("site-pcs", scan).await;
            let job = Job::SitePcs { scan: context.id };
            let mut attempts = JobAttempts::new(sites, job, Some(&*context), uploaded);
            coordinator.epochs.complete::<SitePcsReady>(&mut attempts).await?;
        }
        loop {
            let mut admission = None;
            if coordinator.charter().rules.policy.has_checks() {
                match applicant.admission().await? {
                    Ok(update) => admission = Some(coordinator.history_update(&update).await?),
                    Err(reason) => return Ok(Err(reason)),
                }
            }
            crate::pause::point("plan", scan).await;
            let earlier_plans = StoredPlans::read(&coordinator.view, scan).await?.binding;
            let source = self.offset_source(sites).await?;
            let job = Job::Plan { scan: self.context.id, admission, earlier_plans, source };
            let mut attempts = JobAttempts::new(sites, job, Some(&*self.context), uploaded);
            attempts.progress = Some(self.plan_progress.clone());
            let is_look_up = self.request().is_look_up(self.freeze.record.eligibility.variants());
            let turns = &coordinator.scans.plan_turns;
            let mut turn = turns.take(sites, is_look_up, &self.scan.analyst).await;
            let plan = loop {
                let before = attempts.history.furthest_round();
                let attempt = coordinator.epochs.attempt::<Plan>(&mut attempts);
                match turn.run(attempt).await? {
                    Some(plan) => break plan,
                    None => turn.note_interruption(attempts.history.furthest_round() > before),
                }
            };
            drop(turn);
            let separated = match plan.record.verdict {
                Verdict::Separated(_) => Some(plan.certified),
                Verdict::Outdated => None,
                _ => return Ok(Ok(plan)),
            };
            if let Some(reason) = applicant.check_again(separated).await? {
                return Ok(Err(reason));
            }
        }
    }
}
