//! Fetches the rows that the database lacks, or holds damaged, from the sites that keep or archive them.
//!
//! A background task refills them all. A read does not wait for it, and fetches its own rows first.
//! Another task searches the whole database for damage that no read has met.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::maintenance::{salvage, scrub};
use cofit_ledger::{LedgerError, MissingBody, RecordFilter};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::{ScanId, bundle};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::Coordinator;
use crate::ledger_view::{LedgerStatus, LedgerView};

/// How often the database is searched for missing bodies.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The longest pause between two attempts to fetch bodies that no site has offered.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(60);
/// How long a question about missing bodies waits for them. Derived: a refill begins within it, and a
/// client does not yet try another coordinator.
const MAX_REFILL_WAIT: Duration = Duration::from_secs(3);
/// The pause between two checks of the whole database, for each of its entries. Derived: lone batches are
/// then read at about the rate at which a site verifies its copy.
const SCRUB_PAUSE_PER_ENTRY: Duration = Duration::from_millis(30);
/// The same for each thousand published variants, since a bundle is larger.
const SCRUB_PAUSE_PER_THOUSAND_ROWS: Duration = Duration::from_millis(50);
const MIN_SCRUB_PAUSE: Duration = Duration::from_secs(10);
const MAX_SCRUB_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// The most missing bodies that are listed at once.
const MAX_LISTED_BODIES: usize = 4096;
/// The most bytes that one fetch, and so one commit, is expected to have.
const MAX_FETCHED_BYTES: usize = 4 << 20;
/// The most fetches that the background task has under way, each at another keeper if possible.
const MAX_PARALLEL_FETCHES: usize = 4;

/// The outcome of a search for missing bodies.
#[derive(Default)]
struct Fetched {
    /// The bodies that were found, by sequence number.
    bodies: BTreeMap<u64, Vec<u8>>,
    /// The sites that did not answer, and may have the others.
    absent: SiteSet,
}

impl Coordinator {
    /// Returns a scan's first certified batches in a range, each with the sequence number of its entry.
    /// It never stops within an entry.
    ///
    /// It fails if the first of them waits for an absent site. A batch that no site has is left out,
    /// so that the analyst gets the other rows, and learns from the scan's count that some are lost.
    pub(crate) async fn batches(
        &self,
        scan: &str,
        mut after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(u64, Vec<u8>)>, LedgerError> {
        let (view, mut batches) = (&self.view, Vec::new());
        while batches.is_empty() && after < upto {
            let page = view.ledger.next_batches(
                RecordFilter::Batches(scan.into()),
                after,
                upto,
                max_bytes,
            );
            let page = page.await.map_err(|error| view.invalidate_if_corrupt(error))?;
            if page.is_empty() {
                view.check_claims(scan).await?;
            }
            after = page.last().map_or(upto, |last| last.position.sequence.max(after + 1));
            for (sequence, body) in self.bodies_of(scan, page).await? {
                batches
                    .extend(bundle::split(&body).into_iter().map(|it| (sequence, it.1.to_vec())));
            }
        }
        Ok(batches)
    }

    /// Runs a `read` of a scan's rows, unless they are retired before it ends. The inner error then says so.
    pub(crate) async fn unless_retired<T>(
        &self,
        scan: &ScanId,
        read: impl Future<Output = Result<T, LedgerError>>,
    ) -> Result<Result<T, String>, LedgerError> {
        if let Some(notice) = self.view.retirement_notice(scan).await? {
            return Ok(Err(notice));
        }
        let outcome = read.await;
        // Rows that were deleted meanwhile must not pass for lost ones.
        self.view.retirement_notice(scan).await?.map_or(outcome.map(Ok), |notice| Ok(Err(notice)))
    }

    /// Returns the bodies of a scan's batches, up to the first that only an absent site may have. One
    /// that nobody has is left out.
    pub(crate) async fn bodies_of(
        &self,
        scan: &str,
        page: Vec<cofit_ledger::LedgerRecord>,
    ) -> Result<Vec<(u64, Vec<u8>)>, LedgerError> {
        let missing: Vec<_> = page.iter().filter_map(|record| record.missing_body()).collect();
        let Fetched { mut bodies, absent } = self.fetch_bodies(&missing).await;
        if bodies.len() < missing.len() {
            // A coordinator that shares the database may have retired them.
            self.view.catch_up().await?;
        }
        // The rows are served even if the disk has no room for them.
        if self.store_bodies(bodies.clone()).await.is_ok() {
            self.settle_retired(&missing).await.ok();
        }
        let mut batches = Vec::new();
        for record in page {
            let sequence = record.position.sequence;
            match bodies.remove(&sequence).or_else(|| record.into_body()) {
                Some(body) => batches.push((sequence, body)),
                None if absent.is_empty() => {}
                None if !batches.is_empty() => break,
                None => {
                    return Err(LedgerError::Unavailable(format!(
                        "some rows of scan {scan} must be fetched from a site that keeps them; \
                         waiting for: {absent}"
                    )));
                }
            }
        }
        Ok(batches)
    }

    /// Returns whether the database lacks any body, even after a short wait for the refill.
    pub(crate) async fn lacks_rows(&self) -> Result<bool, LedgerError> {
        let deadline = Instant::now() + MAX_REFILL_WAIT;
        loop {
            let missing = self.view.ledger.missing_bodies(0, 1).await;
            let missing = missing.map_err(|error| self.view.invalidate_if_corrupt(error))?;
            if missing.is_empty() || Instant::now() >= deadline {
                return Ok(!missing.is_empty());
            }
            sleep(MAX_REFILL_WAIT / 10).await;
        }
    }

    /// Looks for bodies, which must all be of one scan.
    async fn fetch_bodies(&self, missing: &[MissingBody]) -> Fetched {
        let Some(first) = missing.first() else { return Fetched::default() };
        let (mut bodies, mut wanted) = (BTreeMap::new(), Vec::new());
        for (it, salvaged) in missing.iter().zip(salvage(&*self.view.ledger, missing).await) {
            match salvaged {
                Some(body) => drop(bodies.insert(it.sequence, body)),
                None => wanted.push(it),
            }
        }
        let digests: Vec<_> = wanted.iter().map(|body| body.digest).collect();
        let (mut fetched, mut absent) = self.fetch_kept(&first.scan, &digests).await;
        let id = ScanId(first.scan.clone());
        let was_retired = self.view.registry.borrow().archived.contains_key(&id);
        if fetched.contains(&None)
            && let Some(scan) = self.view.scan(&id).filter(|_| was_retired)
            && let Ok(listed) = self.body_list(&scan).await
        {
            let silent = self.keepers.fetch_archived((&id, &listed), &digests, &mut fetched).await;
            absent = absent.union(&silent).filter(|_| fetched.contains(&None)).cloned().collect();
        }
        let is_awaited = |site: &&SiteName| {
            self.charter().site(site).is_some() || !self.keepers.has_stopped_waiting()
        };
        let absent = absent.iter().filter(is_awaited).cloned().collect();
        bodies
            .extend(wanted.iter().zip(fetched).filter_map(|(it, body)| Some((it.sequence, body?))));
        Fetched { bodies, absent }
    }

    /// Writes bodies to the database, and returns their number.
    pub(crate) async fn store_bodies(
        &self,
        bodies: BTreeMap<u64, Vec<u8>>,
    ) -> Result<usize, LedgerError> {
        let count = bodies.len();
        if count > 0 {
            let filled = self.view.ledger.fill(bodies.into_iter().collect()).await;
            filled.map_err(|error| self.view.invalidate_if_corrupt(error))?;
        }
        Ok(count)
    }

    /// Fetches and stores bodies of any scans, and returns how many were not found.
    async fn refill(&self, mut missing: Vec<MissingBody>) -> Result<usize, LedgerError> {
        // An import marks the bodies of retired scans too.
        let retired = self.settle_retired(&missing).await?;
        missing.retain(|body| !retired.contains(&body.scan));
        missing.sort_by(|a, b| a.scan.cmp(&b.scan));
        let by_scan = missing.chunk_by(|a, b| a.scan == b.scan);
        let pages = by_scan.flat_map(|bodies| {
            let largest = bodies.iter().map(|body| body.expected_bytes).max().unwrap_or(1);
            bodies.chunks((MAX_FETCHED_BYTES / largest).max(1))
        });
        let fetches: Vec<_> = pages.map(|page| self.fetch_bodies(page)).collect();
        let mut fetches = stream::iter(fetches).buffer_unordered(MAX_PARALLEL_FETCHES);
        let mut left = missing.len();
        while let Some(fetched) = fetches.next().await {
            left -= self.store_bodies(fetched.bodies).await?;
        }
        // A scan may have been retired while its bodies were on their way.
        self.settle_retired(&missing).await.map(|_| left)
    }

    /// Makes the database follow the retirement of any scan of these `bodies`, and returns those scans.
    async fn settle_retired(
        &self,
        bodies: &[MissingBody],
    ) -> Result<BTreeSet<String>, LedgerError> {
        let mut scans = BTreeSet::from_iter(bodies.iter().map(|body| body.scan.clone()));
        scans.retain(|scan| self.view.retirement(&ScanId(scan.clone())).is_some());
        for scan in &scans {
            self.settle_bodies(&ScanId(scan.clone())).await?;
        }
        Ok(scans)
    }

    /// Refills every body that is marked as missing, and returns how many were not found.
    async fn refill_all(&self) -> Result<usize, LedgerError> {
        let (mut after, mut left) = (0, 0);
        loop {
            let missing = self.view.ledger.missing_bodies(after, MAX_LISTED_BODIES).await;
            let missing = missing.map_err(|error| self.view.invalidate_if_corrupt(error))?;
            let Some(last) = missing.last() else { break };
            after = last.sequence.max(after + 1);
            crate::pause::point("refill", after).await;
            left += self.refill(missing).await?;
        }
        self.keepers.lacks_rows.store(left > 0, Relaxed);
        // A standby gets new rows in this way all the time.
        if after > 0 && left == 0 && *self.view.status.borrow() == LedgerStatus::Verified {
            tracing::info!("the ledger's database has all of its rows again");
        }
        Ok(left)
    }
}

/// Refills missing bodies while the database has the sites' history, as a standby's does too. It never returns.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.view.status.subscribe();
    let (mut pause, mut last_left) = (POLL_INTERVAL, 0);
    loop {
        coordinator.view.wait_for_sites_history().await;
        status.mark_unchanged();
        pause = match coordinator.refill_all().await {
            Ok(0) => POLL_INTERVAL,
            outcome => {
                if let Ok(left) = outcome
                    && std::mem::replace(&mut last_left, left) != left
                {
                    tracing::warn!("no connected site has the rows of {left} missing batches");
                }
                (2 * pause).min(MAX_RETRY_PAUSE)
            }
        };
        if timeout(pause, status.changed()).await.is_ok() {
            pause = POLL_INTERVAL;
        }
    }
}

/// Checks the whole database now and then, and has any damage healed. It never returns.
pub(crate) async fn scrub_regularly(coordinator: Arc<Coordinator>) {
    let view = &coordinator.view;
    loop {
        view.wait_for_sites_history().await;
        crate::pause::point("scrub", view.resets()).await;
        let resets = view.resets();
        let scrubbed = scrub(&*view.ledger).await;
        let awaits_rows = scrubbed == Ok(true);
        let pause = match scrubbed {
            Ok(_) => SCRUB_PAUSE_PER_ENTRY
                .mul_f64(view.head.borrow().sequence as f64)
                .max(
                    SCRUB_PAUSE_PER_THOUSAND_ROWS
                        .mul_f64(rows_of_complete_scans(view) as f64 / 1e3),
                )
                .clamp(MIN_SCRUB_PAUSE, MAX_SCRUB_PAUSE),
            Err(damage @ LedgerError::Corrupt(_)) if view.resets() == resets => {
                view.report_damage(damage);
                MAX_RETRY_PAUSE
            }
            Err(_) => MAX_RETRY_PAUSE,
        };
        let due = Instant::now() + pause;
        while Instant::now() < due && view.resets() == resets {
            sleep(POLL_INTERVAL).await;
            if awaits_rows && view.ledger.missing_bodies(0, 1).await == Ok(Vec::new()) {
                break;
            }
        }
    }
}

fn rows_of_complete_scans(view: &LedgerView) -> u64 {
    let registry = view.registry.borrow();
    let complete = registry.scans.values().filter(|scan| scan.state() == ScanState::Complete);
    complete.map(|scan| scan.request.body.variants.count()).sum()
}
