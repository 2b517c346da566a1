//! Keeps a verified copy of one scan's rows up to date while it is in use, and saves its index once
//! the scan has ended.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cofit_client::{Error, ScanReader, snapshot};
use cofit_masking::PublicKey;
use cofit_protocol::{ScanId, Selection};
use cofit_report::Results;
use cofit_report::summary::{GENOME_WIDE_LOG10P, Locus, StatusCounts, inflation, loci};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockWriteGuard};
use tokio::time::{Instant, sleep};

use crate::cache_budget::{CacheBudget, CachePermit};
use crate::genome::{AxisChromosome, lay_out};
use crate::index_folder::IndexFolder;
use crate::local_client::LocalClient;
use crate::plot_index::PlotIndex;
use crate::scan_index::{BatchSpan, IndexKey, ScanIndex};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after summarising a running scan, as a multiple of the time that it took. A summary
/// reads every row, and this limits it to about 5% of a core.
const SUMMARY_PAUSE_FACTOR: u32 = 20;

/// An in-memory copy of one scan's results.
pub(crate) struct ScanReplica {
    pub id: ScanId,
    /// The ledger's recorded losses and the scan's approvals when the replica was made. Its rows
    /// and its description hold only while these stay the same.
    pub basis: (Vec<String>, Vec<String>),
    pub last_access: Mutex<Instant>,
    /// The latest viewer, in whose name the replica is updated. An earlier one may have been revoked.
    viewer: Arc<Mutex<PublicKey>>,
    /// Why the replica is not up to date, if it is not.
    pub stale_reason: Mutex<Option<String>>,
    /// Whether that reason is a failure, and not a wait for memory.
    pub has_failed: AtomicBool,
    /// Whether that reason is one that waiting does not remove, such as damage to the ledger.
    pub is_stuck: AtomicBool,
    /// Whether that reason is the coordinator's rejection of a request.
    is_refused: AtomicBool,
    /// The key of the index that was last saved, or that could not be.
    pub indexed: Mutex<Option<IndexKey>>,
    /// The rows, which are set once memory is reserved and the variant list is loaded.
    pub contents: OnceLock<Arc<RwLock<ReplicaContents>>>,
}

/// A replica's rows, and everything that is derived from them.
pub(crate) struct ReplicaContents {
    pub results: Results,
    pub genome: Vec<AxisChromosome>,
    pub plot_index: PlotIndex,
    pub summary: ScanSummary,
    pub batches: Vec<BatchSpan>,
    /// Whether the rows are exactly those of one snapshot, as an export requires.
    pub is_complete: bool,
    _permit: CachePermit,
}

#[derive(Default)]
pub(crate) struct ScanSummary {
    pub status_counts: StatusCounts,
    pub inflation: Option<f64>,
    pub loci: Vec<Locus>,
    pub scope: Option<String>,
}

/// Reads a scan's new rows from the ledger into its replica. It computes between awaits, so it
/// needs its own thread.
struct ReplicaUpdater {
    client: LocalClient,
    reader: ScanReader,
    asked: Selection,
    contents: Arc<RwLock<ReplicaContents>>,
    /// The earliest time at which to summarise a running scan again.
    summary_due: Instant,
    is_summary_stale: bool,
}

impl ScanReplica {
    pub(crate) fn new(id: ScanId, basis: (Vec<String>, Vec<String>), viewer: PublicKey) -> Self {
        let last_access = Mutex::new(Instant::now());
        Self {
            id,
            basis,
            last_access,
            viewer: Arc::new(viewer.into()),
            stale_reason: Mutex::default(),
            has_failed: AtomicBool::new(false),
            indexed: Mutex::default(),
            is_stuck: AtomicBool::new(false),
            is_refused: AtomicBool::new(false),
            contents: OnceLock::new(),
        }
    }

    /// Notes a request from an analyst whom the coordinator has just answered.
    pub(crate) fn note_access(&self, client: &LocalClient) {
        *self.last_access.lock() = Instant::now();
        let earlier = std::mem::replace(&mut *self.viewer.lock(), client.analyst());
        // The coordinator's refusal of that viewer says nothing about the scan.
        if client.charter.analyst_with_key(&earlier).is_none()
            && self.is_refused.load(Ordering::Relaxed)
        {
            self.set_failure(None);
        }
    }

    fn set_failure(&self, failure: Option<&Error>) {
        *self.stale_reason.lock() = failure.map(Error::to_string);
        self.has_failed.store(failure.is_some(), Ordering::Relaxed);
        let is_stuck = failure.is_some_and(|error| !matches!(error, Error::Unavailable(_)));
        self.is_stuck.store(is_stuck, Ordering::Relaxed);
        self.is_refused.store(matches!(failure, Some(Error::Rejected(_))), Ordering::Relaxed);
    }

    /// Loads the scan, and then polls for changes. It returns only if the replica must be made again
    /// after a repair of the ledger. Otherwise, drop the future to stop it.
    pub(crate) async fn keep_updated(
        &self,
        budget: &CacheBudget,
        indexes: &IndexFolder,
        client: LocalClient,
    ) {
        let client = LocalClient { analyst: self.viewer.clone(), ..client };
        let mut updater = loop {
            match self.open(budget, client.clone()).await {
                Ok(updater) => break updater,
                Err(error) => self.set_failure(Some(&error)),
            }
            sleep(POLL_INTERVAL).await;
        };
        self.set_failure(None);
        loop {
            let outcome = updater.catch_up(&self.id).await;
            self.set_failure(outcome.as_ref().err());
            if outcome.is_ok() {
                self.save_index(&updater, indexes).await;
            }
            if matches!(outcome, Err(Error::Untrusted(_))) {
                // A record failed verification, and continuing would leave a gap in the rows.
                return std::future::pending().await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn save_index(&self, updater: &ReplicaUpdater, indexes: &IndexFolder) {
        let Some(key) = IndexKey::of(updater.reader.status(), &self.basis.0) else { return };
        if *self.indexed.lock() != Some(key) && indexes.get(&self.id, key).is_none() {
            let contents = updater.contents.read().await;
            indexes.save(&self.id, &ScanIndex::encode(key, &contents, updater.asked.clone()));
        }
        *self.indexed.lock() = Some(key);
    }

    async fn open(
        &self,
        budget: &CacheBudget,
        mut client: LocalClient,
    ) -> Result<ReplicaUpdater, Error> {
        // The scan's own page marks doubted rows, and every other view leaves them out.
        let snapshot = snapshot(&mut client, &self.id).await?.despite_checks();
        let asked = snapshot.request.body.variants.clone();
        let permit = budget.reserve(&mut client, &snapshot, &self.stale_reason).await?;
        let (reader, results) = ScanReader::open(&mut client, snapshot, permit.frozen()).await?;
        let genome = lay_out(&results.list);
        let (plot_index, summary) = (PlotIndex::new(&genome, &results), ScanSummary::default());
        let contents = ReplicaContents {
            results,
            genome,
            plot_index,
            summary,
            batches: Vec::new(),
            is_complete: false,
            _permit: permit,
        };
        let contents = self.contents.get_or_init(|| Arc::new(RwLock::new(contents))).clone();
        Ok(ReplicaUpdater {
            client,
            reader,
            asked,
            contents,
            summary_due: Instant::now(),
            is_summary_stale: true,
        })
    }
}

/// Polls for the write lock. A queued writer would block every new reader until a long download
/// ended.
async fn write(contents: &RwLock<ReplicaContents>) -> RwLockWriteGuard<'_, ReplicaContents> {
    loop {
        match contents.try_write() {
            Ok(contents) => return contents,
            Err(_) => sleep(Duration::from_millis(5)).await,
        }
    }
}

impl ReplicaUpdater {
    async fn catch_up(&mut self, id: &ScanId) -> Result<(), Error> {
        if self.contents.read().await.is_complete {
            self.check_for_updates(id).await?;
        }
        if !self.contents.read().await.is_complete {
            self.read_rows().await?;
        }
        let is_due = self.reader.status().state.has_ended() || self.summary_due <= Instant::now();
        if self.is_summary_stale && is_due {
            let began = Instant::now();
            let summary = ScanSummary::of(&self.contents.read().await.results);
            self.summary_due = Instant::now() + began.elapsed() * SUMMARY_PAUSE_FACTOR;
            write(&self.contents).await.summary = summary;
            self.is_summary_stale = false;
        }
        Ok(())
    }

    /// Takes a new snapshot if the scan's status has changed. The status is checked first, because
    /// a snapshot costs a ledger write.
    async fn check_for_updates(&mut self, id: &ScanId) -> Result<(), Error> {
        let (now, before) = (self.client.status(id).await?, self.reader.status());
        if (now.state, now.published, now.unconfirmed)
            == (before.state, before.published, before.unconfirmed)
        {
            return Ok(());
        }
        let snapshot = snapshot(&mut self.client, id).await?;
        let mut contents = write(&self.contents).await;
        if contents.results.refused() > 0 {
            contents.plot_index.mark_all_stale();
        }
        contents.is_complete = false;
        self.reader.advance(snapshot, &mut contents.results);
        Ok(())
    }

    async fn read_rows(&mut self) -> Result<(), Error> {
        self.is_summary_stale = true;
        if self.reader.lacks_plans() {
            let mut contents = write(&self.contents).await;
            contents.plot_index.mark_all_stale();
            self.reader.read_plans(&mut self.client, &mut contents.results).await?;
        }
        while self.reader.is_behind(&self.contents.read().await.results) {
            let batches = self.reader.next_batches(&mut self.client).await?;
            let ReplicaContents { results, plot_index, batches: spans, .. } =
                &mut *write(&self.contents).await;
            for batch in batches {
                batch.add_to(results)?;
                spans.extend(BatchSpan::of(&batch));
                batch.rows.iter().for_each(|row| plot_index.mark_stale(row.variant));
            }
            plot_index.refresh(results);
        }
        let ReplicaContents { results, plot_index, is_complete, .. } =
            &mut *write(&self.contents).await;
        self.reader.conclude(results)?;
        if results.refused() > 0 {
            plot_index.mark_all_stale();
        }
        plot_index.refresh(results);
        *is_complete = true;
        Ok(())
    }
}

impl ScanSummary {
    fn of(results: &Results) -> Self {
        let inflation = inflation(results).map(|inflation| inflation.lambda);
        Self {
            status_counts: StatusCounts::of(results),
            inflation,
            loci: loci(results, GENOME_WIDE_LOG10P),
            scope: results.scope(),
        }
    }
}
