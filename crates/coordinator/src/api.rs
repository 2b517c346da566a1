//! Answers analysts' requests.
//!
//! Scans and their rows are read from the ledger, so any coordinator can answer for any scan,
//! whichever one drives it. Answers show only what is [published](crate::published).

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{Analysis, SiteName, SiteSet};
use cofit_ledger::{Entry, LedgerError, PublishedCount};
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{
    FreezeSummary, Overview, Reply, Request, RequestError, Response, ScanState, ScanStatus,
    Snapshot,
};
use cofit_protocol::retirement::ArchiveRequest;
use cofit_protocol::site::Job;
use cofit_protocol::{
    AnnotatedList, DatedPosition, Freeze, FreezeRequest, ScanFilter, ScanId, Signable, Signed,
    TraitsRequest, keys,
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Coordinator;
use crate::ledger_view::{LedgerEvent, LedgerStatus, RegisteredScan};
use crate::recording::after_recording;
use crate::request_limits::SiteRequest;
use crate::scan::{ProgressStats, SiteWait, WaitCause, duplicate_gateway_notice};
use crate::sites::{CertifiedOutput, JobAttempts, UploadedBytes};
use crate::slots::WAITS_FOR_SLOT;

/// The most bytes of batches or statuses in one reply, beyond its last.
const MAX_PAGE_BYTES: usize = 8 << 20;
/// How many statuses are made before a page's size is checked.
const SCANS_PER_READ: usize = 128;
/// How many scans of a list read their progress at once.
const MAX_STATUSES_AT_ONCE: usize = 16;
const UNKNOWN_KEY: &str = "your key is no analyst's key in the newest charter";

/// Answers one request, provided that the sites have confirmed the ledger's position.
pub(crate) async fn answer(
    coordinator: &Coordinator,
    analyst: &PublicKey,
    request: Request,
) -> Response {
    let charter = coordinator.charter();
    let analyst = charter.analyst_with_key(analyst).ok_or_else(|| rejected(UNKNOWN_KEY))?;
    let handler = RequestHandler { coordinator, analyst: &analyst.name, key: &analyst.key };
    handler.check_signer(&request)?;
    let request = match request {
        Request::AcceptLoss(signed) => return crate::loss::accept(coordinator, signed).await,
        Request::Remembered(position) => {
            let heard = coordinator.hear_position(&position, &analyst.name).await;
            return heard.map(|()| Reply::Done).map_err(request_error);
        }
        // A client needs the charter to trust a new key, even to hear that the ledger is invalid.
        Request::Charter => return Ok(Reply::Charter(Box::new((*charter).clone()))),
        request => request,
    };
    let (has_effect, resets) = (request.has_effect(), coordinator.view.resets());
    if coordinator.has_rivals() && coordinator.replication.lost().is_some() {
        coordinator.wait_until_current().await?;
    }
    let answer = async {
        handler.check_ledger_status()?;
        let obstacle = coordinator.confirm_read(&request).await?;
        coordinator.view.catch_up().await.map_err(request_error)?;
        // What has just been read may revoke the key.
        coordinator.charter().analyst_with_key(handler.key).ok_or_else(|| rejected(UNKNOWN_KEY))?;
        let is_checked_against_scans = matches!(
            request,
            Request::Submit(_)
                | Request::ScanControl(_)
                | Request::Approve(..)
                | Request::ControlScans(_)
                | Request::ApproveScans(_)
        );
        match handler.serve(request).await {
            Err(RequestError::Rejected(reason)) if is_checked_against_scans => {
                Err(coordinator.confirm_rejection(reason).await)
            }
            response => response.map(|reply| with_obstacle(reply, obstacle)),
        }
    };
    let answer = answer.await;
    if coordinator.view.resets() != resets {
        return Err(RequestError::Unavailable("the ledger was refilled meanwhile".into()));
    }
    // The status is checked again, because serving the request may have revealed a rollback.
    match (handler.check_ledger_status(), answer) {
        (Err(error), Ok(_)) if has_effect => Err(after_recording(error)),
        (_, answer @ Err(RequestError::Unconfirmed(_))) => answer,
        (Err(_), answer @ Err(RequestError::Unavailable(_))) if has_effect => answer,
        (status, answer) => status.and(answer),
    }
}

/// Marks every status in `reply` as unconfirmed, if there is an `obstacle`.
fn with_obstacle(mut reply: Reply, obstacle: Option<String>) -> Reply {
    match (&mut reply, &obstacle) {
        (Reply::Status(status), Some(obstacle)) => status.mark_unconfirmed(obstacle),
        (Reply::Snapshot(snapshot), Some(obstacle)) => snapshot.status.mark_unconfirmed(obstacle),
        (Reply::List(statuses, _), Some(obstacle)) => {
            statuses.iter_mut().for_each(|status| status.mark_unconfirmed(obstacle));
        }
        _ => {}
    }
    reply
}

/// Serves requests on behalf of one authenticated analyst.
struct RequestHandler<'a> {
    coordinator: &'a Coordinator,
    analyst: &'a str,
    key: &'a PublicKey,
}

pub(crate) fn rejected(reason: impl ToString) -> RequestError {
    RequestError::Rejected(reason.to_string())
}

impl RequestHandler<'_> {
    fn check_ledger_status(&self) -> Result<(), RequestError> {
        let status = self.coordinator.view.status.borrow().clone();
        match &status {
            LedgerStatus::Verified => Ok(()),
            LedgerStatus::Invalid(reason) => Err(RequestError::LedgerFault(reason.clone())),
            LedgerStatus::Unverified => Err(RequestError::Unavailable(format!(
                "the coordinator {}",
                self.coordinator.replication.obstacle()
            ))),
        }
    }

    async fn serve(&self, request: Request) -> Response {
        let Coordinator { view, site_connections, .. } = self.coordinator;
        let charter = self.coordinator.charter();
        let freeze = view.published().registry.freeze;
        Ok(match request {
            Request::Overview => Reply::Overview(Overview {
                freeze: self.coordinator.freezes.usable(freeze).await.map_err(request_error)?,
                sites: charter
                    .site_set()
                    .iter()
                    .map(|site| site_connections.health(site))
                    .collect(),
            }),
            Request::PutListPart(part) => {
                self.coordinator.check_room()?;
                let key = keys::list_part(&keys::list_part_digest(&part));
                // A ledger begins with the charter.
                if view.head.borrow().sequence == 0 {
                    self.coordinator.record_charter().await.map_err(request_error)?;
                }
                view.append(None, vec![Entry::Document { key, body: part.into_vec() }])
                    .await
                    .map_err(request_error)?;
                Reply::Done
            }
            Request::AcceptLoss(..) | Request::Charter | Request::Remembered(_) => {
                unreachable!("it is answered whatever the ledger's status")
            }
            Request::Freeze(request, list) => self.freeze(request, list).await?,
            Request::Traits(request) => self.traits(request).await?,
            Request::WithKey(key) => {
                let scan = view.registry.borrow().with_request_key(self.analyst, &key).cloned();
                if let Some(scan) = &scan {
                    self.coordinator.confirm_entry(scan.submitted).await?;
                }
                Reply::WithKey(scan.map(|scan| Box::new(Signed::clone(&scan.request))))
            }
            Request::Freezes => Reply::Freezes(view.published().registry.freezes.clone()),
            Request::Confirm => self.coordinator.confirm_request().await.map(|()| Reply::Done)?,
            Request::LacksRows => {
                Reply::LacksRows(self.coordinator.lacks_rows().await.map_err(request_error)?)
            }
            Request::Position => {
                let upto = *view.witnessed.borrow();
                Reply::Position(Box::new(self.signed_position(upto).await?))
            }
            Request::Submit(requests) => {
                Reply::Submitted(self.coordinator.submit(self.analyst, &requests).await?)
            }
            Request::UsedKeys(mut keys) => {
                let published = view.published();
                let used = published.registry.request_keys(self.analyst);
                keys.retain(|key| used.contains(key));
                Reply::UsedKeys(keys)
            }
            Request::ControlNumber(id) => {
                Reply::ControlNumber(self.scan(&id)?.controls.next_number())
            }
            Request::ScanControl(request) => {
                self.coordinator.control(self.scan(&request.body.scan)?, request).await?
            }
            Request::Approve(id, approval) => {
                crate::pause::point("approval", &id).await;
                self.coordinator.approve(vec![(self.scan(&id)?, approval)]).await?
            }
            Request::ControlNumbers(ids) => {
                let number = |id| Ok(self.scan(id)?.controls.next_number());
                Reply::ControlNumbers(ids.iter().map(number).collect::<Result<_, RequestError>>()?)
            }
            Request::ControlScans(all) => {
                let all = all.into_iter().map(|it| Ok((self.scan(&it.body.scan)?, it)));
                self.coordinator.control_all(all.collect::<Result<_, RequestError>>()?).await?
            }
            Request::ApproveScans(all) => {
                let all = all.into_iter().map(|(id, approval)| Ok((self.scan(&id)?, approval)));
                self.coordinator.approve(all.collect::<Result<_, RequestError>>()?).await?
            }
            Request::Rebuild(request) => self.coordinator.rebuild(request).await?,
            Request::Status(id) | Request::Progress(id) => {
                let recorded = self.scan(&id)?;
                let (scan, upto) = self.published_part(&recorded);
                Reply::Status(Box::new(self.status(scan, upto).await.map_err(request_error)?))
            }
            Request::List(filter, skip) | Request::KnownScans(filter, skip) => {
                self.page(self.listed(&filter), skip).await.map_err(request_error)?
            }
            Request::Study(name, skip) | Request::StudyProgress(name, skip) => {
                let scans = view.registry.borrow().study(&name);
                if let Some(last) = scans.iter().map(|scan| scan.submitted).max() {
                    self.coordinator.confirm_entry(last).await?;
                }
                self.page(scans.into_iter().map(|it| it.id).collect(), skip)
                    .await
                    .map_err(request_error)?
            }
            Request::Rows { scans, variants } => self.coordinator.look_up(scans, &variants).await?,
            Request::BatchesOfRows(rows) => self.coordinator.signed_batches(rows).await?,
            Request::Snapshot(id) => Reply::Snapshot(Box::new(self.snapshot(&id).await?)),
            Request::Batches { scan, after, upto } => {
                if upto > view.watermark().await.map_err(request_error)? {
                    return Err(RequestError::Unavailable(
                        "those batches are not witnessed yet".into(),
                    ));
                }
                let read = self.coordinator.batches(&scan.0, after, upto, MAX_PAGE_BYTES);
                match self.coordinator.unless_retired(&scan, read).await.map_err(request_error)? {
                    Ok(all) => Reply::Batches(
                        all.into_iter().map(|(at, body)| (at, body.into())).collect(),
                    ),
                    Err(notice) => Reply::Retired(notice),
                }
            }
            Request::Archive(scan, request) => {
                Reply::Archive(self.coordinator.serve_archive(self.analyst, &scan, request).await?)
            }
            Request::Document(key) => Reply::Document(
                self.coordinator.view.document(&key).await.map_err(request_error)?.into(),
            ),
            Request::Variants(freeze, query) => {
                let excerpt = self.coordinator.excerpts.answer(self.coordinator, freeze, &query);
                Reply::Variants(excerpt.await.map_err(request_error)?)
            }
            Request::WebLogin => Reply::WebLogin(match self.coordinator.web_login.get() {
                Some(login) => Some(login(*self.key).await.map_err(RequestError::Unavailable)?),
                None => None,
            }),
        })
    }

    /// Returns a scan as it is recorded, which may be more than is published.
    fn scan(&self, id: &ScanId) -> Result<RegisteredScan, RequestError> {
        self.coordinator
            .view
            .scan(id)
            .ok_or_else(|| rejected(format!("there is no scan {id}; see `cofit scan list`")))
    }

    /// Returns what is published of a scan, and the watermark at that moment.
    fn published_part(&self, recorded: &RegisteredScan) -> (RegisteredScan, u64) {
        let published = self.coordinator.view.published();
        (published.part_of(recorded), published.upto)
    }

    /// Appends entries to the ledger, and waits for the sites to store them.
    async fn record_entries(&self, entries: Vec<Entry>) -> Response {
        self.coordinator.record_charter().await.map_err(request_error)?;
        self.coordinator.record_request(entries).await?;
        self.coordinator.confirm_job().await?;
        Ok(Reply::Done)
    }

    /// Checks that a signed request is signed with the key of this link, which is a current one.
    fn check_signer(&self, request: &Request) -> Result<(), RequestError> {
        match request {
            Request::Freeze(signed, _) => self.check_signature(signed),
            Request::Submit(all) => all.iter().try_for_each(|signed| self.check_signature(signed)),
            Request::Traits(signed) => self.check_signature(signed),
            Request::ScanControl(signed) => self.check_signature(signed),
            Request::Approve(_, signed) => self.check_signature(signed),
            Request::ControlScans(all) => all.iter().try_for_each(|it| self.check_signature(it)),
            Request::ApproveScans(all) => all.iter().try_for_each(|it| self.check_signature(&it.1)),
            Request::Rebuild(signed) => self.check_signature(signed),
            Request::AcceptLoss(signed) => self.check_signature(signed),
            Request::Archive(_, ArchiveRequest::Retire(signed)) => self.check_signature(signed),
            Request::Overview
            | Request::Archive(..)
            | Request::PutListPart(_)
            | Request::Status(_)
            | Request::List(..)
            | Request::KnownScans(..)
            | Request::ControlNumber(_)
            | Request::ControlNumbers(_)
            | Request::Snapshot(_)
            | Request::Batches { .. }
            | Request::Document(_)
            | Request::WebLogin
            | Request::Charter
            | Request::Remembered(_)
            | Request::WithKey(_)
            | Request::UsedKeys(_)
            | Request::Freezes
            | Request::Confirm
            | Request::Position
            | Request::LacksRows
            | Request::Study(..)
            | Request::Progress(_)
            | Request::StudyProgress(..)
            | Request::Rows { .. }
            | Request::BatchesOfRows(_)
            | Request::Variants(..) => Ok(()),
        }
    }

    fn check_signature<T: Signable>(&self, request: &Signed<T>) -> Result<(), RequestError> {
        // Such a request carries bytes that its signature need not cover.
        if request.is_from_earlier_release() {
            return Err(rejected("the request is in an earlier release's format; make it again"));
        }
        match request.current_analyst(&self.coordinator.charter()) {
            Ok(signer) if signer == self.analyst => Ok(()),
            _ => Err(rejected("the request is not signed with your key")),
        }
    }

    fn not_ready(&self, sites: &SiteSet) -> SiteSet {
        sites
            .iter()
            .filter(|site| !self.coordinator.site_connections.health(site).is_ready())
            .cloned()
            .collect()
    }

    async fn freeze(&self, request: Signed<FreezeRequest>, list: AnnotatedList) -> Response {
        self.coordinator.check_room()?;
        let charter = self.coordinator.charter();
        let behind = charter.sites_behind(|edition| {
            (edition.terms(), edition.model()) == (charter.terms(), charter.model())
        });
        if !behind.is_empty() {
            return Err(RequestError::Unavailable(format!(
                "a freeze needs every site to accept the amended charter, with \
                 `cofit charter accept`; not yet: {behind}"
            )));
        }
        if let Some(advice) = self
            .coordinator
            .advice_on_leaving_sites(&self.coordinator.replication.summary().lagging)
        {
            return Err(RequestError::Unavailable(advice));
        }
        let sites = charter.site_set();
        let not_ready = self.not_ready(&sites);
        if !not_ready.is_empty() {
            let reason =
                format!("a freeze needs every site with its workers; not ready: {not_ready}");
            return Err(RequestError::Unavailable(reason));
        }
        self.coordinator.wait_for_leaving_sites().await.map_err(request_error)?;
        // Until the list's parts are published, they would go with a database that is set aside.
        self.coordinator.confirm_job().await?;
        let hashes = self.coordinator.excerpts.check_list(self.coordinator, &request.body).await?;
        self.coordinator.accept_freeze(&request).await?;
        let (event_key, uploaded) =
            (format!("frozen/{}", request.body.digest()), UploadedBytes::default());
        let purpose = (SiteRequest::Freeze, request.digest());
        let earlier = crate::earlier_freezes::summarise(self.coordinator, &request.body).await;
        let job = Job::Freeze(Box::new(request), list, Box::new(earlier.map_err(request_error)?));
        let mut attempts = JobAttempts::new(&sites, job, None, &uploaded);
        let job = self.coordinator.epochs.complete(&mut attempts);
        let CertifiedOutput::<Freeze> { certified, record } =
            self.coordinator.while_answering(purpose, &sites, job).await?.map_err(rejected)?;
        let digest = certified.digest();
        let entries = [
            Entry::Document { key: keys::freeze(&digest), body: certified.to_bytes() },
            LedgerEvent::Frozen(FreezeSummary { digest, variants: record.eligibility.variants() })
                .entry(Some(event_key)),
        ];
        self.record_entries(hashes.into_iter().chain(entries).collect()).await
    }

    /// Lists the traits of those privacy groups whose sites are all ready, and answer in time.
    async fn traits(&self, request: Signed<TraitsRequest>) -> Response {
        let (charter, uploaded) = (self.coordinator.charter(), UploadedBytes::default());
        let not_ready = self.not_ready(&charter.site_set());
        let mut sites = charter.whole_groups(&charter.site_set(), |site| not_ready.contains(site));
        if sites.is_empty() {
            let reason = "listing the traits needs every site of a privacy group";
            return Err(RequestError::Unavailable(format!("{reason}; not ready: {not_ready}")));
        }
        let purpose = (SiteRequest::Traits, request.digest());
        loop {
            let job = Job::Traits(request.clone().into());
            let mut attempts = JobAttempts::new(&sites, job, None, &uploaded);
            let job = self.coordinator.epochs.complete(&mut attempts);
            let fault = match self.coordinator.while_answering(purpose, &sites, job).await {
                Ok(list) => return Ok(Reply::Traits(list.map_err(rejected)?.certified)),
                Err(fault) => fault,
            };
            drop(attempts);
            tracing::warn!(site = %fault.site, "has not answered a request for its traits");
            sites = charter.whole_groups(&sites, |other| *other == fault.site);
            if sites.is_empty() {
                return Err(fault.into());
            }
        }
    }

    /// Returns the scans that pass `filter`, in the order of submission.
    fn listed(&self, filter: &ScanFilter) -> Vec<ScanId> {
        let registry = self.coordinator.view.registry.borrow();
        let mut scans = Vec::from_iter(registry.scans.values().filter(|scan| {
            let (request, study) = (&scan.request.body, scan.request.body.study());
            filter.matches(
                &scan.id,
                request.labels.name.as_deref(),
                study.as_ref().map(|it| &*it.name),
            )
        }));
        scans.sort_by_key(|scan| scan.submitted);
        scans.into_iter().map(|scan| scan.id.clone()).collect()
    }

    /// Returns the statuses of the scans from the place `skip` on, until they fill a page.
    async fn page(&self, scans: Vec<ScanId>, skip: usize) -> Result<Reply, LedgerError> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        for ids in scans.get(skip..).unwrap_or_default().chunks(SCANS_PER_READ) {
            let scans = ids.iter().filter_map(|id| self.coordinator.view.scan(id));
            for status in self.statuses(scans.collect()).await? {
                if bytes >= MAX_PAGE_BYTES {
                    return Ok(Reply::List(page, true));
                }
                bytes += postcard::to_stdvec(&status).expect("our own types serialise").len();
                page.push(status);
            }
        }
        Ok(Reply::List(page, false))
    }

    async fn statuses(&self, scans: Vec<RegisteredScan>) -> Result<Vec<ScanStatus>, LedgerError> {
        let (scans, upto) = {
            let published = self.coordinator.view.published();
            (Vec::from_iter(scans.iter().map(|scan| published.part_of(scan))), published.upto)
        };
        let progress = self.coordinator.view.listed_progress(&scans, upto).await?;
        let statuses = stream::iter(scans.into_iter().zip(progress))
            .map(|(scan, progress)| self.status_with(scan, progress, upto));
        statuses.buffered(MAX_STATUSES_AT_ONCE).try_collect().await
    }

    async fn snapshot(&self, id: &ScanId) -> Result<Snapshot, RequestError> {
        let view = &self.coordinator.view;
        let recorded = self.scan(id)?;
        if recorded.submitted > view.published().upto {
            self.coordinator.confirm_entry(recorded.submitted).await?;
        }
        let (scan, upto) = self.published_part(&recorded);
        let (request, site_sets) = ((*scan.request).clone(), scan.site_sets.clone());
        let has_had_refusals = scan.has_had_refusals;
        let status = self.status(scan, upto).await.map_err(request_error)?;
        if status.state.has_ended() && status.state != ScanState::Complete {
            // Only the claims would show that a damaged index hides this scan's last batches.
            view.check_claims(&id.0).await.map_err(request_error)?;
        }
        let accepted_losses = view.registry.borrow().accepted_losses.clone();
        let head = self.signed_position(upto).await?;
        Ok(Snapshot { head, accepted_losses, request, site_sets, status, upto, has_had_refusals })
    }

    /// Signs that the ledger is published up to entry `upto`, for the analyst to remember.
    async fn signed_position(&self, upto: u64) -> Result<DatedPosition, RequestError> {
        let Coordinator { view, identity, replication, .. } = self.coordinator;
        let position = view.witnessed_form(view.position_at(upto).await.map_err(request_error)?);
        Ok(DatedPosition::new(
            position,
            replication.confirmed_ms(),
            &identity.get(),
            &self.coordinator.charter(),
        ))
    }

    async fn status(&self, scan: RegisteredScan, upto: u64) -> Result<ScanStatus, LedgerError> {
        let progress = self.coordinator.view.progress(&scan.id, upto).await?;
        self.status_with(scan, progress, upto).await
    }

    async fn status_with(
        &self,
        scan: RegisteredScan,
        mut progress: PublishedCount,
        upto: u64,
    ) -> Result<ScanStatus, LedgerError> {
        let (view, request) = (&self.coordinator.view, &scan.request.body);
        let cohort = self.coordinator.cohort(&scan).await?;
        let variants = if request.dry_run { 0 } else { request.variants.count() };
        let mut note = ProgressStats::from_note(&progress.note, &request.sites)?;
        // No hash covers the stored count, so what the hashed entries say comes first.
        progress.published = match scan.state() {
            ScanState::Complete => variants,
            _ => progress.published.max(note.counts.total()),
        };
        let state = scan.state();
        let mut bytes_up: BTreeMap<SiteName, u64> =
            request.sites.iter().map(|site| (site.clone(), 0)).collect();
        bytes_up.append(&mut note.bytes_up);
        let waits =
            if state.has_ended() { Vec::new() } else { self.waits(&scan, progress.published) };
        let lacks_slot = !state.has_ended() && self.coordinator.scans.slots.is_left_out(&scan.id);
        // Another coordinator may have given it the slot of a scan that is finishing there.
        let may_run = !lacks_slot || self.coordinator.charter().coordinators.len() > 1;
        let is_progressing = state == ScanState::Running
            && may_run
            && scan.site_sets.iter().any(|sites| {
                self.not_ready(sites).is_empty()
                    && !waits.iter().any(|wait| sites.contains(&wait.site))
            });
        let left = variants.saturating_sub(progress.published) as f64;
        let variants_per_second = note.variants_per_second.filter(|&rate| {
            is_progressing
                && !self.coordinator.scans.publications.has_outlived(&scan.id, left / rate)
        });
        let counts = Some(note.counts).filter(|counts| counts.total() == progress.published);
        let approvals = view.published().registry.approvals_of(&scan);
        let archives =
            view.published().registry.archived.get(&scan.id).map(|it| it.archives().into());
        let mut notices = scan.notices.clone();
        notices.extend(note.counts.notices().into_iter().filter(|_| state.has_ended()));
        let why_waiting = || {
            let causes = waits.iter().map(SiteWait::to_string);
            let causes: Vec<_> = self.lack_of_witnesses().into_iter().chain(causes).collect();
            let turn = (lacks_slot && variants_per_second.is_none()).then(|| WAITS_FOR_SLOT.into());
            view.write_error().or((!causes.is_empty()).then(|| causes.join("; "))).or(turn)
        };
        let unconfirmed = self.unconfirmed_change(&scan, upto);
        let ended = scan.terminal_status.filter(|_| state.has_ended());
        let reason = ended.map_or_else(why_waiting, |terminal_status| terminal_status.reason);
        let reasons = unconfirmed.into_iter().chain(reason);
        let reason = reasons.reduce(|first, second| format!("{first}; {second}"));
        let waiting_for =
            waits.first().map(|wait| wait.site.clone()).or(self.slowest_site(&request.sites));
        let sites = request.sites.iter().filter(|_| !state.has_ended());
        let health = sites.map(|site| self.coordinator.site_connections.health(site));
        let link_notices = Vec::from_iter(health.flat_map(|site| {
            let duplicate =
                site.has_duplicate_gateway.then(|| duplicate_gateway_notice(&site.name));
            duplicate.into_iter().chain(site.lossy_link.map(|link| link.describe(&site.name)))
        }));
        let family = cohort.as_ref().map(|cohort| cohort.family()).or(request.analysis.family);
        let has_last_row = state == ScanState::Complete && variants > 0;
        let allows_all_checks = has_last_row
            && request.analysis.conditioning.is_empty()
            && self.coordinator.freezes.has_all_autosomes(request).await;
        let is_noted =
            |sites| request.reduction_notice(sites).is_some_and(|it| notices.contains(&it));
        Ok(ScanStatus {
            checks: cofit_protocol::Checks::of(has_last_row, &notices, allows_all_checks),
            was_reduced: scan.site_sets.iter().any(is_noted),
            model: Analysis { family, ..request.analysis.clone() }.to_string(),
            coding: request.analysis.options.coding.to_string(),
            definition: scan.definition,
            study: request.study(),
            freeze: request.freeze,
            state,
            unconfirmed: false,
            reason,
            dry_run: request.dry_run,
            variants,
            people: cohort.as_ref().map(|cohort| cohort.people),
            cases: cohort.as_ref().and_then(|cohort| cohort.cases),
            controls: cohort.and_then(|cohort| cohort.controls()),
            published: progress.published,
            estimates: counts.map(|counts| counts.estimates),
            withheld: counts.map(|counts| counts.withheld),
            withheld_by_rule: counts.map(|counts| counts.withheld_by_rule()),
            refused: if state == ScanState::Incomplete {
                variants.saturating_sub(progress.published)
            } else {
                0
            },
            bytes_up,
            waiting_for: waiting_for.filter(|_| !state.has_ended()),
            phenotype: request.analysis.phenotype.clone(),
            id: scan.id,
            analyst: scan.analyst,
            priority: scan.priority,
            notices: [notices, link_notices].concat(),
            name: request.labels.name.clone(),
            approvals,
            archives: archives.unwrap_or_default(),
            hold: scan.admission.hold,
            variants_per_second,
            seconds_left: variants_per_second
                .map(|variants_per_second| (left / variants_per_second).ceil() as u64),
        })
    }

    /// Says that a scan's submission is not published, or that a change of its state is overdue.
    fn unconfirmed_change(&self, published: &RegisteredScan, upto: u64) -> Option<String> {
        const CAVEAT: &str = "is not confirmed until half of the sites have stored it";
        let view = &self.coordinator.view;
        let is_stalled = view.published().is_stalled();
        let recorded = is_stalled.then(|| view.scan(&published.id)).flatten();
        let change = recorded.filter(|it| it.state() != published.state()).map(|recorded| {
            let state = recorded.state();
            let cause = recorded.terminal_status.and_then(|status| status.reason);
            let cause = cause.map(|cause| format!(" ({cause})")).unwrap_or_default();
            format!("its change to {state}{cause} {CAVEAT}")
        });
        let submission = (published.submitted > upto).then(|| format!("its submission {CAVEAT}"));
        submission.into_iter().chain(change).reduce(|first, second| format!("{first}; {second}"))
    }

    /// Returns the sites that keep an unfinished scan waiting: those that its driver has recorded,
    /// and any others that this coordinator finds not ready.
    fn waits(&self, scan: &RegisteredScan, published: u64) -> Vec<SiteWait> {
        let mut waits = scan.waits.clone();
        waits.retain(|wait| !wait.cause.is_outdated(published));
        self.coordinator.scans.slots.inherit_waits(scan, &mut waits);
        for site in scan.request.body.sites.iter() {
            let cause = WaitCause::of_unready(&self.coordinator.site_connections.health(site));
            // Only a full disk is more telling than what the driver has seen.
            if cause == Some(WaitCause::DiskError) {
                waits.retain(|wait| wait.site != *site);
            }
            if let Some(cause) = cause.filter(|_| waits.iter().all(|wait| wait.site != *site)) {
                waits.push(SiteWait { site: site.clone(), cause, waited: Duration::ZERO });
            }
        }
        waits
    }

    /// Says which sites are away, if too few are left to witness new rows.
    fn lack_of_witnesses(&self) -> Option<String> {
        let all = self.coordinator.charter().site_set();
        let is_away = |site: &&SiteName| !self.coordinator.site_connections.health(site).reachable;
        let away: SiteSet = all.iter().filter(is_away).cloned().collect();
        (2 * away.len() > all.len()).then(|| {
            format!("publishing a row takes half of the sites as witnesses, and {away} are away")
        })
    }

    /// Returns a site that is not ready, or else the one with the most pending rounds.
    fn slowest_site(&self, sites: &SiteSet) -> Option<SiteName> {
        let healths = sites.iter().map(|site| self.coordinator.site_connections.health(site));
        let behind = healths.filter(|site| !site.is_ready() || site.pending_rounds > 0);
        behind.max_by_key(|site| (!site.is_ready(), site.pending_rounds)).map(|site| site.name)
    }
}

/// Tells the analyst whether a request that met this ledger error is worth sending again.
pub(crate) fn request_error(error: LedgerError) -> RequestError {
    match error {
        LedgerError::DiskFull(_) => RequestError::LedgerFault(error.to_string()),
        _ => RequestError::Unavailable(error.to_string()),
    }
}
