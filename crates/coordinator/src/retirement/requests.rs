//! Answers the requests by which an approver retires and recalls a scan. Each may be repeated.

use std::sync::Arc;

use cofit_ledger::{ArchiveStage, ArchiveStep, LedgerError, RecordFilter};
use cofit_protocol::analyst::{RequestError, ScanState};
use cofit_protocol::retirement::{
    ArchiveReply, ArchiveRequest, BodyList, MAX_RETIRING_READING_AGE, Retirement,
};
use cofit_protocol::{ScanId, Signed};

use super::ArchiveEvent;
use crate::Coordinator;
use crate::api::{rejected, request_error};
use crate::keepers::{ArchiveCopies, Asker, MAX_READING_AGE};
use crate::ledger_view::{LedgerEvent, RegisteredScan};

/// The most bytes of bodies in one reply, unless a single one is larger.
const MAX_PAGE_BYTES: usize = 8 << 20;
/// The most digests or missing bodies that are read at once.
const MAX_LISTED_BODIES: usize = 4096;

type Answer = Result<ArchiveReply, RequestError>;

impl Coordinator {
    /// Answers the named analyst, whose signature on any retirement has been checked.
    pub(crate) async fn serve_archive(
        &self,
        analyst: &str,
        id: &ScanId,
        request: ArchiveRequest,
    ) -> Answer {
        let scan = self.view.published().registry.scans.get(id).cloned();
        let scan = scan.filter(|it| it.state() == ScanState::Complete && !it.request.body.dry_run);
        let scan = scan.ok_or_else(|| {
            rejected(format!("scan {id} is no complete scan with rows, so it has no archive"))
        })?;
        if scan.request.body.variants.count() == 0 {
            return Err(rejected(format!(
                "scan {id} fits no variant, so it has no rows to retire"
            )));
        }
        match request {
            ArchiveRequest::List => {
                let bodies = self.body_list(&scan).await.map_err(request_error)?;
                Ok(ArchiveReply::List(bodies, self.view.registry.borrow().offered_step(id).0))
            }
            _ if !self.charter().is_approver(analyst) => {
                Err(rejected("only an approver may retire or recall a scan"))
            }
            ArchiveRequest::Bodies(after) => {
                self.whole_bodies(&scan, after).await.map_err(request_error)
            }
            ArchiveRequest::Retire(retirement) => self.retire(&scan, analyst, *retirement).await,
            ArchiveRequest::Recall => self.recall(&scan, analyst).await,
            ArchiveRequest::Upload(_) if self.view.retirement(id).is_some() => {
                Err(rejected(format!("scan {id} has been retired again meanwhile")))
            }
            ArchiveRequest::Upload(bodies) => {
                crate::pause::point("upload", bodies.first().map_or(0, |it| it.0)).await;
                let bodies = bodies.into_iter().map(|(sequence, body)| (sequence, body.into_vec()));
                self.store_bodies(bodies.collect()).await.map_err(request_error)?;
                Ok(ArchiveReply::Done)
            }
        }
    }

    /// Lists all of a complete scan's bodies.
    pub(crate) async fn body_list(&self, scan: &RegisteredScan) -> Result<BodyList, LedgerError> {
        let (view, id, mut list) = (&self.view, &scan.id.0, BodyList::new());
        view.check_claims(id).await?;
        loop {
            let after = list.last().map_or(0, |&(sequence, _)| sequence);
            let page = view.ledger.batch_digests(id, after, u64::MAX, MAX_LISTED_BODIES).await;
            let page = page.map_err(|error| view.invalidate_if_corrupt(error))?;
            if page.last().is_none_or(|(last, _)| last.sequence <= after) {
                return Ok(list);
            }
            list.extend(page.into_iter().map(|(at, digest)| (at.sequence, digest)));
        }
    }

    async fn whole_bodies(
        &self,
        scan: &RegisteredScan,
        after: u64,
    ) -> Result<ArchiveReply, LedgerError> {
        let batches = RecordFilter::Batches(scan.id.0.clone());
        let page = self.view.ledger.records(batches, after, u64::MAX, MAX_PAGE_BYTES).await;
        let page = page.map_err(|error| self.view.invalidate_if_corrupt(error))?;
        let bodies = self.bodies_of(&scan.id.0, page).await?;
        Ok(ArchiveReply::Bodies(bodies.into_iter().map(|(at, body)| (at, body.into())).collect()))
    }

    async fn retire(
        &self,
        scan: &RegisteredScan,
        approver: &str,
        retirement: Signed<Retirement>,
    ) -> Answer {
        let (id, step) = (&scan.id, ArchiveStep(retirement.body.step));
        retirement.check(&self.charter()).map_err(rejected)?;
        let bodies = self.body_list(scan).await.map_err(request_error)?;
        if (&retirement.body.scan, retirement.body.root) != (id, Retirement::root_of(id, &bodies)) {
            return Err(rejected(format!(
                "the archives do not have the ledger's rows of scan {id}"
            )));
        }
        let moved =
            || rejected(format!("scan {id} has been recalled meanwhile; run the command again"));
        let state = self.view.registry.borrow().archived.get(id).cloned();
        if self.view.registry.borrow().offered_step(id) != step {
            return Err(moved());
        }
        let (mut entries, mut reply) = (Vec::new(), ArchiveReply::Done);
        if let Some(state) = state.as_ref().filter(|it| it.step.stage() != ArchiveStage::Recalled) {
            reply = self.verify_archives(id, step, &bodies).await;
            if state.step.stage() == ArchiveStage::Recalling {
                if !matches!(reply, ArchiveReply::Done | ArchiveReply::NoKeepersArchives) {
                    return Ok(reply);
                }
                let ended = ArchiveEvent::Recall(id.clone(), state.step.next(), approver.into());
                entries.push(LedgerEvent::Archive(ended).entry(Some(state.step.next().key(&id.0))));
            }
        } else {
            match self.keepers.archive(scan, &retirement, &bodies).await {
                Ok(0) => {}
                Ok(short) => return Ok(ArchiveReply::Copying(short)),
                Err(sites) => {
                    return Err(rejected(format!(
                        "these keepers cannot write the rows to archives of their own: {sites}; ask their operators to set `archive_dir`, or to read the gateway's log"
                    )));
                }
            }
        }
        if state.as_ref().is_none_or(|state| state.retirement.signature != retirement.signature) {
            // A renewal makes no step, and so has no key.
            let key = state.is_none_or(|state| state.step != step).then(|| step.key(&id.0));
            let event = LedgerEvent::Archive(ArchiveEvent::Retired(Arc::new(retirement)));
            self.record_charter().await.map_err(request_error)?;
            entries.push(event.entry(key));
            self.record_request(entries).await?;
        }
        self.confirm_request().await?;
        self.view.retirement(id).map(|_| reply).ok_or_else(moved)
    }

    /// Has the keepers read their files of a scan that was retired before, once enough of them are there.
    async fn verify_archives(
        &self,
        scan: &ScanId,
        step: ArchiveStep,
        bodies: &BodyList,
    ) -> ArchiveReply {
        for max_age in [MAX_READING_AGE, MAX_RETIRING_READING_AGE] {
            match self.keepers.verify_archives(scan, step, bodies, max_age, Asker::Approver).await {
                ArchiveCopies::Enough => {}
                ArchiveCopies::TooFew => return ArchiveReply::TooFewArchives,
                ArchiveCopies::OnlyApprovers => return ArchiveReply::NoKeepersArchives,
                ArchiveCopies::Unverified => return ArchiveReply::Copying(1),
            }
        }
        ArchiveReply::Done
    }

    /// Takes a recall as far as it can go now. For a scan that is not retired, it only asks for lost rows.
    async fn recall(&self, scan: &RegisteredScan, approver: &str) -> Answer {
        let (view, id) = (&self.view, &scan.id);
        let step_at = |stage| {
            view.registry
                .borrow()
                .archived
                .get(id)
                .map(|it| it.step)
                .filter(|it| it.stage() == stage)
        };
        let record = async |step: ArchiveStep| {
            let event =
                LedgerEvent::Archive(ArchiveEvent::Recall(id.clone(), step, approver.into()));
            self.record_request(vec![event.entry(Some(step.key(&id.0)))]).await
        };
        if let Some(retired) = step_at(ArchiveStage::Retired) {
            self.check_room()?;
            record(retired.next()).await?;
        }
        self.confirm_request().await?;
        let recalling = step_at(ArchiveStage::Recalling);
        if view.retirement(id).is_some() {
            return Err(rejected(format!("scan {id} has been retired again meanwhile")));
        }
        self.settle_bodies(id).await.map_err(request_error)?;
        let bodies = self.body_list(scan).await.map_err(request_error)?;
        let lacking = self.lacking(id, &bodies).await.map_err(request_error)?;
        if !lacking.is_empty() {
            return Ok(ArchiveReply::Lacks(lacking));
        }
        let last = bodies.last().map_or(0, |&(sequence, _)| sequence);
        if let short @ 1.. = self.keepers.hasten(scan, last) {
            return Ok(ArchiveReply::Copying(short));
        }
        if let Some(recalling) = recalling {
            crate::pause::point("recalled", id).await;
            record(recalling.next()).await?;
            self.confirm_request().await?;
        }
        Ok(ArchiveReply::Done)
    }

    /// Returns the sequence numbers of the first of a scan's `bodies` that the database lacks.
    async fn lacking(&self, scan: &ScanId, bodies: &BodyList) -> Result<Vec<u64>, LedgerError> {
        let Some((&(first, _), &(last, _))) = bodies.first().zip(bodies.last()) else {
            return Ok(Vec::new());
        };
        let (mut after, mut lacking) = (first - 1, Vec::new());
        while after < last && lacking.is_empty() {
            let page = self.view.ledger.missing_bodies(after, MAX_LISTED_BODIES).await;
            let page = page.map_err(|error| self.view.invalidate_if_corrupt(error))?;
            after = page.last().map_or(last, |body| body.sequence.max(after + 1));
            lacking.extend(page.iter().filter(|it| it.scan == scan.0).map(|it| it.sequence));
        }
        Ok(lacking)
    }
}
