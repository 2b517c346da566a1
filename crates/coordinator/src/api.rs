//! Answers analysts. Any coordinator can answer for any scan, since it answers from the ledger.

use std::collections::BTreeMap;

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::{Entry, LedgerError};
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{
    FreezeSummary, Overview, Reply, Request, RequestError, Response, ScanControl, ScanState,
    ScanStatus, Snapshot,
};
use cofit_protocol::site::Job;
use cofit_protocol::{Freeze, FreezeRequest, ScanId, ScanRequest, Signable, Signed, keys};

use crate::Coordinator;
use crate::ledger_view::{Event, LedgerStatus, Scan, SiteDeclined};
use crate::scan::ProgressStats;
use crate::sites::{Attempts, Finished, UploadedBytes};

const PAGE_BYTES: usize = 8 << 20;

pub async fn answer(coordinator: &Coordinator, analyst: &PublicKey, request: Request) -> Response {
    let analyst =
        coordinator.charter.analyst_with_key(analyst).ok_or_else(|| rejected("not an analyst"))?;
    let desk = RequestHandler { coordinator, analyst: &analyst.name, key: &analyst.key };
    let answer = async {
        desk.check_trust()?;
        coordinator
            .book
            .even_if_full(coordinator.book.catch_up().await)
            .await
            .map_err(request_error)?;
        desk.serve(request).await
    };
    let answer = answer.await;
    // The request itself may have been what showed the ledger to be old.
    desk.check_trust().and(answer)
}

struct RequestHandler<'a> {
    coordinator: &'a Coordinator,
    analyst: &'a str,
    key: &'a PublicKey,
}

fn rejected(reason: impl ToString) -> RequestError {
    RequestError::Rejected(reason.to_string())
}

impl RequestHandler<'_> {
    fn check_trust(&self) -> Result<(), RequestError> {
        match &*self.coordinator.book.trust.borrow() {
            LedgerStatus::Verified => Ok(()),
            LedgerStatus::Invalid(reason) => Err(rejected(reason)),
            LedgerStatus::Unverified => Err(RequestError::Unavailable(format!(
                "the coordinator is waiting for the sites to vouch for its ledger; not ready: {}. \
                 If one is gone for good, name it in the coordinator's `skip_witnesses`",
                self.not_ready(&self.coordinator.charter.site_set())
            ))),
        }
    }

    async fn serve(&self, request: Request) -> Response {
        let Coordinator { book, charter, switchboard, .. } = self.coordinator;
        Ok(match request {
            Request::Overview => Reply::Overview(Overview {
                freeze: book.contents.borrow().freeze,
                sites: charter.site_set().iter().map(|site| switchboard.health(site)).collect(),
            }),
            Request::PutListPart(piece) => {
                let key = keys::list_part(&keys::list_part_digest(&piece));
                book.append(None, vec![Entry::Document { key, body: piece.into_vec() }])
                    .await
                    .map_err(request_error)?;
                Reply::Done
            }
            Request::Freeze(request) => self.freeze(request).await?,
            Request::Submit(request) => self.submit(request).await?,
            Request::ScanControl(id, steer) => self.steer(id, steer).await?,
            Request::Status(id) => {
                let scan = self.scan(&id).await?;
                Reply::Status(Box::new(
                    self.status(scan, book.ledger.witnessed().await.map_err(request_error)?)
                        .await
                        .map_err(request_error)?,
                ))
            }
            Request::List => Reply::List(self.list().await.map_err(request_error)?),
            Request::Snapshot(id) => Reply::Snapshot(Box::new(self.snapshot(&id).await?)),
            Request::Batches { scan, after, upto } => {
                if upto > book.ledger.witnessed().await.map_err(request_error)? {
                    return Err(RequestError::Unavailable(
                        "those batches are not witnessed yet".into(),
                    ));
                }
                let batches = book
                    .ledger
                    .batches(&scan.0, after, upto, PAGE_BYTES)
                    .await
                    .map_err(request_error)?;
                Reply::Batches(batches.into_iter().map(|(at, body)| (at, body.into())).collect())
            }
            Request::Document(key) => Reply::Document(
                self.coordinator.document(&key).await.map_err(request_error)?.into(),
            ),
            Request::WebLogin => {
                Reply::WebLogin(self.coordinator.invite.get().map(|invite| invite(self.key)))
            }
        })
    }

    async fn scan(&self, id: &ScanId) -> Result<Scan, RequestError> {
        let book = &self.coordinator.book;
        if book.scan(id).is_none() {
            // Only a real write shows that we are not reading from a deposed primary.
            book.confirm(0).await.map_err(|error| RequestError::Unavailable(error.to_string()))?;
        }
        book.scan(id)
            .ok_or_else(|| rejected(format!("there is no scan {id}; see `cofit scan list`")))
    }

    async fn record(&self, entries: Vec<Entry>) -> Response {
        let book = &self.coordinator.book;
        let position = book.append(None, entries).await.map_err(request_error)?;
        book.settle(position.sequence).await.map_err(request_error)?;
        Ok(Reply::Done)
    }

    fn check_signature<T: Signable>(&self, request: &Signed<T>) -> Result<(), RequestError> {
        match request.analyst(&self.coordinator.charter) {
            Ok(signer) if signer == self.analyst => Ok(()),
            _ => Err(rejected("the request is not signed with your key")),
        }
    }

    fn not_ready(&self, sites: &SiteSet) -> SiteSet {
        sites
            .iter()
            .filter(|site| !self.coordinator.switchboard.health(site).is_ready())
            .cloned()
            .collect()
    }

    async fn freeze(&self, request: Signed<FreezeRequest>) -> Response {
        self.check_signature(&request)?;
        let sites = self.coordinator.charter.site_set();
        let not_ready = self.not_ready(&sites);
        if !not_ready.is_empty() {
            let reason =
                format!("a freeze needs every site with its workers; not ready: {not_ready}");
            return Err(RequestError::Unavailable(reason));
        }
        let (once, meter) = (format!("frozen/{}", request.body.digest()), UploadedBytes::default());
        let mut attempts = Attempts::new(&sites, Job::Freeze(Box::new(request)), None, &meter);
        let finished = self.coordinator.epochs.attempt(&mut attempts).await.map_err(rejected)?;
        let Finished::<Freeze> { certified, record } = finished
            .ok_or_else(|| RequestError::Unavailable("a site was lost during the freeze".into()))?;
        let digest = certified.digest();
        self.record(vec![
            Entry::Document { key: keys::freeze(&digest), body: certified.to_bytes() },
            Event::Frozen(FreezeSummary { digest, variants: record.census.variants() })
                .entry(Some(once)),
        ])
        .await
    }

    async fn submit(&self, signed: Box<Signed<ScanRequest>>) -> Response {
        self.check_signature(&signed)?;
        let Coordinator { book, charter, .. } = self.coordinator;
        let (request, id) = (&signed.body, signed.body.id());
        charter.check_site_set(&request.sites).map_err(rejected)?;
        request.analysis.check_size().map_err(rejected)?;
        if book.scan(&id).is_none() {
            self.check_room(request)?;
            let freeze =
                book.contents.borrow().freeze.filter(|freeze| freeze.digest == request.freeze);
            let freeze =
                freeze.ok_or_else(|| rejected("there is a newer freeze; submit the scan again"))?;
            if request.variants.count() == 0 || !request.variants.is_within(freeze.variants) {
                return Err(rejected("the scan selects no variants of the freeze"));
            }
        }
        self.record(vec![Event::Submitted(signed).entry(Some(format!("scan/{id}")))]).await
    }

    /// Every coordinator keeps every request that was ever submitted, also after a restart.
    fn check_room(&self, request: &ScanRequest) -> Result<(), RequestError> {
        let contents = self.coordinator.book.contents.borrow();
        let own = contents.scans.values().filter(|scan| scan.analyst == self.analyst);
        let kept: usize = own.map(|scan| scan.request.body.size_bytes()).sum();
        if kept + request.size_bytes() > self.coordinator.peer_memory_bytes() {
            return Err(rejected(
                "your requests fill the memory that the coordinator allows one analyst; \
                 ask its operator to raise `peer_memory_mb`",
            ));
        }
        Ok(())
    }

    async fn steer(&self, id: ScanId, steer: ScanControl) -> Response {
        let scan = self.scan(&id).await?;
        match (steer, scan.state()) {
            (ScanControl::Resume, state @ (ScanState::Refused | ScanState::Failed)) => {
                Err(rejected(format!("scan {id} is {state}, which is final; submit a new one")))
            }
            (ScanControl::Cancel | ScanControl::Prioritise(_), _)
                if scan.analyst != self.analyst =>
            {
                Err(rejected(format!("scan {id} belongs to {}; ask them", scan.analyst)))
            }
            _ => self.record(vec![Event::Steered(id, steer).entry(None)]).await,
        }
    }

    async fn list(&self) -> Result<Vec<ScanStatus>, LedgerError> {
        let book = &self.coordinator.book;
        let mut scans: Vec<_> = book.contents.borrow().scans.values().cloned().collect();
        scans.sort_by_key(|scan| scan.submitted);
        let upto = book.ledger.witnessed().await?;
        let mut statuses = Vec::new();
        for scan in scans {
            statuses.push(self.status(scan, upto).await?);
        }
        Ok(statuses)
    }

    async fn snapshot(&self, id: &ScanId) -> Result<Snapshot, RequestError> {
        let book = &self.coordinator.book;
        book.even_if_full(book.confirm(0).await).await.map_err(request_error)?;
        // The watermark first: then the scan names the plan of every batch below it.
        let upto = *book.witnessed.borrow();
        let scan = self.scan(id).await?;
        let (request, site_sets) = ((*scan.request).clone(), scan.site_sets.clone());
        let has_had_refusals = scan.has_had_refusals;
        let status = self.status(scan, upto).await.map_err(request_error)?;
        Ok(Snapshot { request, site_sets, status, upto, has_had_refusals })
    }

    async fn status(&self, scan: Scan, upto: u64) -> Result<ScanStatus, LedgerError> {
        let (book, request) = (&self.coordinator.book, &scan.request.body);
        let progress = book.ledger.progress(&scan.id.0, upto).await?;
        let variants = if request.dry_run { 0 } else { request.variants.count() };
        let state = match scan.state() {
            ScanState::Complete if progress.published < variants => ScanState::Running,
            state => state,
        };
        let mut bytes_up: BTreeMap<SiteName, u64> =
            request.sites.iter().map(|site| (site.clone(), 0)).collect();
        let mut note = ProgressStats::read(&progress.note);
        bytes_up.append(&mut note.bytes_up);
        let holdup = scan.holdup.filter(|holdup| progress.published <= holdup.published);
        let is_moving = state == ScanState::Running
            && holdup.is_none()
            && scan.site_sets.iter().any(|sites| self.not_ready(sites).is_empty());
        let pace = note.variants_per_second.filter(|_| is_moving);
        let left = variants.saturating_sub(progress.published) as f64;
        let trouble =
            || self.trouble(&request.sites).or(holdup.as_ref().map(SiteDeclined::to_string));
        let reason = scan.ending.map_or_else(trouble, |ending| ending.reason);
        let waiting_for = holdup.map(|holdup| holdup.site).or(self.slowest(&request.sites));
        Ok(ScanStatus {
            state,
            reason,
            variants,
            published: progress.published,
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
            notices: scan.notices,
            variants_per_second: pace,
            seconds_left: pace.map(|pace| (left / pace).ceil() as u64),
        })
    }

    fn trouble(&self, sites: &SiteSet) -> Option<String> {
        let Coordinator { book, switchboard, .. } = self.coordinator;
        let stuck = sites.iter().find(|site| switchboard.health(site).has_disk_trouble);
        let describe = |site| {
            format!(
                "the disk of site {site} is full or failing; the scan goes on once it is mended"
            )
        };
        book.trouble().or(stuck.map(describe))
    }

    fn slowest(&self, sites: &SiteSet) -> Option<SiteName> {
        let healths = sites.iter().map(|site| self.coordinator.switchboard.health(site));
        let behind = healths.filter(|site| !site.is_ready() || site.owed_rounds > 0);
        behind.max_by_key(|site| (!site.is_ready(), site.owed_rounds)).map(|site| site.name)
    }
}

/// Tells the analyst whether a request that met this ledger error is worth sending again.
fn request_error(error: LedgerError) -> RequestError {
    match error {
        LedgerError::DiskFull(_) | LedgerError::Corrupt(_) => {
            RequestError::Rejected(error.to_string())
        }
        _ => RequestError::Unavailable(error.to_string()),
    }
}
