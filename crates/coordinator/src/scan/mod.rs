//! Drives one scan: chooses its site set, gets a plan for that, and sweeps the genome.

mod batch_runner;
mod batch_scheduler;
mod failure_detector;
mod freeze_cache;
mod plan;
mod throughput;
mod window;

use std::sync::Arc;
use std::time::Duration;

use cofit_core::SiteSet;
use cofit_ledger::{Lease, LedgerError};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::JobContext;
use cofit_protocol::{OnSiteLoss, ScanId, ScanRequest, Verdict};

pub use batch_scheduler::BatchSchedulers;
use failure_detector::FailureDetector;
use freeze_cache::CachedFreeze;
pub use freeze_cache::FreezeCache;
pub use throughput::ProgressStats;

use crate::Coordinator;
use crate::ledger_view::{Event, Scan, SiteDeclined, TerminalStatus};
use crate::sites::{Failure, SharedJobContext, UploadedBytes};

const LEDGER_PAUSE: Duration = Duration::from_millis(500);

struct Driver {
    coordinator: Arc<Coordinator>,
    scan: Scan,
    lease: Lease,
    freeze: Arc<CachedFreeze>,
    brief: Arc<SharedJobContext>,
    meter: UploadedBytes,
}

/// Why a scan stopped running on one site set.
#[derive(Debug, thiserror::Error)]
enum Stop {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Job(#[from] Failure),
}

pub async fn drive(coordinator: Arc<Coordinator>, id: ScanId, lease: Lease) {
    let work = async {
        // After a failed write nobody knows what the ledger holds, so start from what it says.
        loop {
            match drive_from_ledger(&coordinator, &id, &lease).await {
                Ok(()) => return,
                Err(LedgerError::Fenced) => {
                    return tracing::warn!(scan = %id, "another coordinator took over");
                }
                Err(error) => tracing::warn!(scan = %id, "will try again: {error}"),
            }
            tokio::time::sleep(LEDGER_PAUSE).await;
        }
    };
    if coordinator.holding(&lease, work).await.is_err() {
        tracing::warn!(scan = %id, "lost its lease");
    }
}

async fn drive_from_ledger(
    coordinator: &Arc<Coordinator>,
    id: &ScanId,
    lease: &Lease,
) -> Result<(), LedgerError> {
    let book = &coordinator.book;
    book.confirm(0).await?;
    let Some(scan) = book.scan(id).filter(|scan| scan.ending.is_none()) else { return Ok(()) };
    let ending = match coordinator.freezes.get(coordinator, scan.request.body.freeze).await? {
        Err(forgery) => {
            ended(ScanState::Incomplete, format!("its freeze no longer counts: {forgery}"))
        }
        Ok(freeze) => {
            let brief = JobContext::Scan {
                freeze: freeze.brief.ticket,
                request: Box::new((*scan.request).clone()),
            };
            let brief =
                SharedJobContext::new(&coordinator.switchboard, brief, Some(freeze.brief.clone()));
            let note = book.ledger.progress(&id.0, u64::MAX).await?.note;
            let meter = UploadedBytes::new(ProgressStats::read(&note).bytes_up);
            let (coordinator, lease) = (coordinator.clone(), lease.clone());
            Arc::new(Driver { coordinator, scan, lease, freeze, brief, meter }).run().await?
        }
    };
    // Whoever learns that the scan has ended should find all of its rows served.
    book.settle(book.ledger.head().await?.sequence).await?;
    tracing::info!(scan = %id, state = %ending.state, reason = ending.reason, "ended");
    book.append(Some(lease), vec![Event::Ended(id.clone(), ending).entry(None)]).await?;
    book.catch_up().await
}

fn ended(state: ScanState, reason: String) -> TerminalStatus {
    TerminalStatus { state, reason: Some(reason) }
}

impl Driver {
    fn request(&self) -> &ScanRequest {
        &self.scan.request.body
    }

    async fn run(self: Arc<Self>) -> Result<TerminalStatus, LedgerError> {
        let mut absence = FailureDetector::new(&self.request().sites, self.request().site_timeout);
        let mut retry_pause = None;
        loop {
            let Some(sites) = self.site_set(&absence) else {
                return self.conclude(absence.describe()).await;
            };
            let attempt = async {
                if let Some(pause) = retry_pause.take() {
                    tokio::time::sleep(pause).await;
                }
                tracing::info!(scan = %self.scan.id, %sites, "running");
                self.run_on(&sites).await
            };
            let site_set_changes = async {
                while self.site_set(&absence).as_ref() == Some(&sites) {
                    absence.watch(&self.coordinator.switchboard).await;
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = attempt => outcome,
                () = site_set_changes => continue,
            };
            match outcome {
                Ok(None) => return self.conclude(absence.describe()).await,
                Ok(Some(ending)) if sites == self.request().sites => return Ok(ending),
                Ok(Some(TerminalStatus { reason, .. })) => {
                    let (lost, reason) = (absence.describe(), reason.unwrap_or_default());
                    return self
                        .conclude(format!("{lost}, and the others cannot go on alone: {reason}"))
                        .await;
                }
                Err(Stop::Job(Failure::Declined(site, reason))) => {
                    let published = self.count_published().await?;
                    retry_pause = absence.decline(&site, reason.clone(), published);
                    self.record(SiteDeclined { site, reason, published }).await?;
                }
                Err(Stop::Job(failure)) => return self.conclude(failure.to_string()).await,
                Err(Stop::Ledger(error)) => return Err(error),
            }
        }
    }

    /// The sites to run on now, if there are any.
    fn site_set(&self, absence: &FailureDetector) -> Option<SiteSet> {
        let request = self.request();
        let left =
            self.coordinator.charter.whole_groups(&request.sites, |site| absence.is_lost(site));
        let may_reduce = request.on_site_loss == OnSiteLoss::Reduce && !request.dry_run;
        (left == request.sites || (may_reduce && !left.is_empty())).then_some(left)
    }

    /// Publishes all that these sites may, unless their verdict ends the scan.
    async fn run_on(self: &Arc<Self>, sites: &SiteSet) -> Result<Option<TerminalStatus>, Stop> {
        let pass = self.coordinator.passes.over(sites);
        let place = (!self.request().dry_run).then(|| pass.reserve(&self.scan.analyst));
        let plan = self.plan(sites).await?;
        match (plan.record.verdict, place) {
            (Verdict::Refused(reason), _) => Ok(Some(ended(ScanState::Refused, reason))),
            (Verdict::Failed(reason), _) => Ok(Some(ended(ScanState::Failed, reason))),
            (Verdict::Admissible(_), _) | (Verdict::Admitted(_), None) => {
                Ok(Some(TerminalStatus { state: ScanState::Complete, reason: None }))
            }
            (Verdict::Admitted(admitted), Some(place)) => {
                self.sweep(sites, plan.certified, admitted.admissions, place).await.map(|()| None)
            }
        }
    }

    async fn count_published(&self) -> Result<u64, LedgerError> {
        Ok(self.coordinator.book.ledger.progress(&self.scan.id.0, u64::MAX).await?.published)
    }

    /// Through the ledger, so that every coordinator can tell the analyst.
    async fn record(&self, holdup: SiteDeclined) -> Result<(), LedgerError> {
        let (book, id) = (&self.coordinator.book, &self.scan.id);
        if book.scan(id).is_some_and(|scan| scan.holdup.as_ref() != Some(&holdup)) {
            tracing::warn!(scan = %id, "{holdup}");
            book.append(Some(&self.lease), vec![Event::HeldUp(id.clone(), holdup).entry(None)])
                .await?;
        }
        book.catch_up().await
    }

    /// Only the ledger says whether a scan is complete.
    async fn conclude(&self, otherwise: String) -> Result<TerminalStatus, LedgerError> {
        if self.count_published().await? == self.request().variants.count() {
            return Ok(TerminalStatus { state: ScanState::Complete, reason: None });
        }
        let (id, refused) = (&self.scan.id, self.name_unpublished().await?);
        let remedy = format!("run `cofit scan resume {id}` when that is mended");
        Ok(ended(ScanState::Incomplete, format!("{otherwise}. Refused: {refused}; {remedy}")))
    }
}
