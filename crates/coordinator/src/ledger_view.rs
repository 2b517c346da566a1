//! The coordinator's view of the ledger: which scans exist, and the state of each.
//!
//! The view is built by replaying the ledger's events in order (event sourcing), so coordinators
//! that have read to the same position agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::format::Stored;
use cofit_core::{LedgerPosition, SiteName, SiteSet};
use cofit_ledger::{Confirmed, Entry, Lease, Ledger, LedgerError, PublishedCount};
use cofit_protocol::analyst::{FreezeSummary, ScanControl, ScanState};
use cofit_protocol::site::SealedWithdrawals;
use cofit_protocol::{
    Charter, CharterChain, Cohort, ControlRequest, Endorsement, FitDefinition, LedgerGeneration,
    OnSiteLoss, ScanId, ScanRequest, Signed, WitnessedPosition,
};
use cofit_transport::Live;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::admission::{AdmissionEvent, HistoryIndex, ScanAdmission};
use crate::charter::RecordedCharter;
use crate::control::ScanControls;
use crate::lock;
use crate::loss::{AcceptedLoss, DecidedLoss, PossibleLoss};
use crate::published::Published;
use crate::retirement::{ArchiveEvent, ArchiveState};
use crate::scan::{SiteWait, WaitGrowth};

/// The longest wait for the sites to store a write. It is short because most of them may be
/// unreachable.
pub(crate) const WITNESS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a failed write is reported although later ones succeed. Writes are retried more often.
const WRITE_ERROR_MEMORY: Duration = Duration::from_secs(3);

/// A change to the [`ScanRegistry`]. The ledger stores variants by index, so add new ones only at
/// the end.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum LedgerEvent {
    /// The sites made a new freeze.
    Frozen(FreezeSummary),
    /// An analyst submitted a scan.
    Submitted(Arc<Signed<ScanRequest>>),
    /// A site set signed its plan for a scan, with a release up to 0.4.0.
    PlannedByEarlierRelease(ScanPlanned),
    /// A scan's driver finished.
    Ended(ScanId, TerminalStatus),
    /// An analyst cancelled, resumed or reprioritised a scan, with a release up to 0.2.0.
    Controlled(ScanId, ScanControl),
    /// A scan is now waiting for exactly these sites, with a release up to 0.4.0.
    Waiting(ScanId, Vec<SiteWait>),
    /// The sites made a freeze with a release whose freezes admit no new scans.
    FrozenByEarlierRelease,
    /// The charter has an edition with this index and this text.
    CharterEdition(u32, String),
    /// A member endorsed an edition of the charter.
    CharterEndorsed(Endorsement),
    /// The history of scans grew, or a scan came further through admission.
    Admission(AdmissionEvent),
    /// An approver accepted that the entries before this one are all that survive, with a release up to 0.3.0.
    LossAccepted(Box<AcceptedLoss>),
    /// Quality control gave a scan these notices, after its last row.
    Noticed(ScanId, Vec<String>),
    /// An analyst cancelled, resumed or reprioritised a scan.
    SignedControl(Box<Signed<ControlRequest>>),
    /// A coordinator carried on although the ledger may lack entries.
    PossibleLoss(PossibleLoss),
    /// A site added to the copy of its withdrawals.
    Withdrawals(SiteName, SealedWithdrawals),
    /// An analyst submitted a scan together with the named one. It counts only if the entry before
    /// this one submitted that.
    SubmittedAfter(ScanId, Arc<Signed<ScanRequest>>),
    /// An approver decided to go on with the entries before this one.
    LossDecided(Box<DecidedLoss>),
    /// The sites that this edition removes have begun to hand over their rows, or have finished.
    HandOver { edition: u32, is_done: bool },
    /// A site set signed its plan for a scan, under this definition of the fit.
    Planned(ScanPlanned, FitDefinition),
    /// These scans go on, since their sites are back. Each has the sequence number of the end that this undoes.
    SitesReturned(Vec<(ScanId, u64)>),
    /// Each of these scans is now waiting for exactly these sites.
    WaitingTogether(Vec<ScanId>, Vec<SiteWait>),
    /// A scan's rows have made a step to or from archives.
    Archive(ArchiveEvent),
}

/// What an event says about a plan.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanPlanned {
    pub scan: ScanId,
    pub sites: SiteSet,
    pub notices: Vec<String>,
    pub cohort: Option<Cohort>,
}

/// The state in which a scan ended, and the reason to show to the analyst.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TerminalStatus {
    pub state: ScanState,
    pub reason: Option<String>,
}

impl LedgerEvent {
    /// Encodes the event for the ledger. An event with a key is stored once, however often it is
    /// appended.
    pub(crate) fn entry(&self, key: Option<String>) -> Entry {
        Entry::Event { key, body: self.to_stored() }
    }
}

/// What the ledger's events say about one scan.
#[derive(Clone)]
pub(crate) struct RegisteredScan {
    pub id: ScanId,
    pub request: Arc<Signed<ScanRequest>>,
    /// The memory that the request takes.
    pub size_bytes: usize,
    pub analyst: String,
    /// The sequence number of the entry that submitted the scan.
    pub submitted: u64,
    /// The same for the entry that last resumed or released it, if any has.
    pub opened: u64,
    pub priority: i32,
    /// The site sets that have a plan for the scan, oldest first.
    pub site_sets: Vec<SiteSet>,
    /// The people analysed on the requested sites or, if those have no plan, on the first that do.
    pub cohort: Option<Cohort>,
    /// The definition of the fit under which it was planned.
    pub definition: Option<FitDefinition>,
    pub notices: Vec<String>,
    pub terminal_status: Option<TerminalStatus>,
    /// The sequence number of the entry that last said that the scan had ended.
    pub ended: u64,
    /// The sites that the scan was waiting for when its driver last said.
    pub waits: Vec<SiteWait>,
    pub wait_growth: WaitGrowth,
    /// Whether the scan has ever ended as incomplete, even if it was resumed since.
    pub has_had_refusals: bool,
    /// Whether the scan was unfinished when a loss was accepted. It can then never run again.
    pub is_closed_by_loss: bool,
    pub admission: ScanAdmission,
    pub controls: ScanControls,
}

/// The newest freeze and all scans, as of one ledger position.
#[derive(Default)]
pub(crate) struct ScanRegistry {
    pub freeze: Option<FreezeSummary>,
    /// The digest of every freeze since release 0.2.0, oldest first.
    pub freezes: Vec<cofit_core::Digest>,
    pub scans: BTreeMap<ScanId, RegisteredScan>,
    /// The scans that have ever been retired.
    pub archived: BTreeMap<ScanId, ArchiveState>,
    pub history: HistoryIndex,
    /// The parts of the copy of each site's withdrawals, by the name under which it sent them.
    pub withdrawals: BTreeMap<SiteName, Vec<SealedWithdrawals>>,
    /// The sequence number of the newest entry among `withdrawals`.
    pub last_withdrawal: u64,
    pub generation: LedgerGeneration,
    /// The sequence number of the entry that began this generation.
    pub generation_start: u64,
    /// When this generation was decided on, in milliseconds since 1970.
    pub decided_ms: u64,
    /// The end of the sites' log, if this generation began by giving that up.
    pub given_up: Option<LedgerPosition>,
    /// A description of each accepted or possible loss, oldest first.
    pub accepted_losses: Vec<String>,
}

/// Whether the database is known to contain everything that has been published.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum LedgerStatus {
    /// The coordinator is asking the sites, is being refilled by them, or is a standby.
    #[default]
    Unverified,
    /// The database has the sites' log.
    Verified,
    /// The database cannot be used, and the sites cannot refill it. Somebody must act.
    Invalid(String),
}

/// The ledger, with what this coordinator has read from it and whether it may be used.
pub(crate) struct LedgerView {
    pub ledger: Arc<dyn Ledger>,
    /// What all events say, published or not. Answers come from [`Self::published`].
    pub registry: watch::Sender<ScanRegistry>,
    pub status: watch::Sender<LedgerStatus>,
    /// Whether this is a standby whose database has the history that the sites follow.
    is_following: watch::Sender<bool>,
    /// The newest position that is known to be durable. `registry` reflects the events up to it.
    pub head: watch::Sender<LedgerPosition>,
    /// The watermark up to which rows are served. Half of the sites have stored these entries.
    pub witnessed: watch::Sender<u64>,
    /// The newest position that this coordinator has found to be published.
    published_position: Mutex<LedgerPosition>,
    published: Mutex<Published>,
    charter: Live<CharterChain>,
    pub recorded_charter: Mutex<RecordedCharter>,
    /// The hash of each entry that records a loss, among those that `registry` reflects.
    pub losses: watch::Sender<BTreeSet<cofit_core::Digest>>,
    /// The withdrawals that were read before a [reset](Self::reset). They outlive a history that is given up.
    pub earlier_withdrawals: Mutex<BTreeMap<SiteName, Vec<SealedWithdrawals>>>,
    /// The error that has shown the database to be old or damaged, until it is read afresh.
    fault: Mutex<Option<String>>,
    /// Whether a check of the whole database has found that fault, so that it will not pass.
    pub is_fault_lasting: AtomicBool,
    /// Whether the stored watermark was found beyond the head. It then says nothing of what is published.
    pub has_false_watermark: AtomicBool,
    /// The position before an event that matches its hash but cannot be decoded.
    pub before_unreadable: Mutex<Option<LedgerPosition>>,
    /// How often the view has been reset. Sequence numbers from before a reset may name other entries.
    resets: AtomicU64,
    /// Held while reading new events, so that each is applied once. It has the number of the last such read that
    /// has succeeded since the view was reset.
    reading: tokio::sync::Mutex<u64>,
    /// How many of those reads have begun.
    reads_begun: AtomicU64,
    /// Why the last write failed, and when. Analysts see it in the status of a scan that makes no progress.
    write_error: Mutex<Option<(LedgerError, Instant)>>,
    /// The progress of complete scans, which never changes, by the number of resets when it was read.
    final_progress: Mutex<BTreeMap<(u64, ScanId), PublishedCount>>,
}

impl LedgerView {
    pub(crate) fn new(ledger: Arc<dyn Ledger>, charter: Live<CharterChain>) -> Self {
        Self {
            ledger,
            charter,
            recorded_charter: Mutex::default(),
            losses: watch::Sender::default(),
            earlier_withdrawals: Mutex::default(),
            published: Mutex::default(),
            fault: Mutex::default(),
            is_fault_lasting: AtomicBool::default(),
            has_false_watermark: AtomicBool::default(),
            before_unreadable: Mutex::default(),
            resets: AtomicU64::default(),
            registry: watch::Sender::default(),
            status: watch::Sender::default(),
            is_following: watch::Sender::default(),
            head: watch::Sender::default(),
            witnessed: watch::Sender::default(),
            reading: tokio::sync::Mutex::default(),
            reads_begun: AtomicU64::default(),
            write_error: Mutex::default(),
            published_position: Mutex::default(),
            final_progress: Mutex::default(),
        }
    }

    /// Returns the charter as this coordinator knows it now.
    pub(crate) fn charter(&self) -> Arc<CharterChain> {
        self.charter.get()
    }

    pub(crate) fn scan(&self, id: &ScanId) -> Option<RegisteredScan> {
        self.registry.borrow().scans.get(id).cloned()
    }

    /// Locks the published state. Whoever also needs `registry` must borrow that first.
    pub(crate) fn published(&self) -> MutexGuard<'_, Published> {
        lock(&self.published)
    }

    /// Reads a document that is expected to exist. A missing one is reported as a temporary error,
    /// since a lagging database member can lack it.
    pub(crate) async fn document(&self, key: &str) -> Result<Vec<u8>, LedgerError> {
        let document = self.ledger.document(key).await;
        let document = document.map_err(|error| self.invalidate_if_corrupt(error))?;
        document.ok_or_else(|| {
            LedgerError::Unavailable(format!(
                "it has no document {key}. If that lasts, the ledger is damaged: have its operator \
                 run `cofit ledger check` and `cofit ledger repair`"
            ))
        })
    }

    /// Fails if a damaged index hides any batch of a scan, even the last. It reads the list of each.
    pub(crate) async fn check_claims(&self, scan: &str) -> Result<(), LedgerError> {
        let claims = self.ledger.published(scan).await;
        claims.map(drop).map_err(|error| self.invalidate_if_corrupt(error))
    }

    /// Reads how many rows a scan has up to entry `upto`.
    pub(crate) async fn progress(
        &self,
        id: &ScanId,
        upto: u64,
    ) -> Result<PublishedCount, LedgerError> {
        self.ledger.progress(&id.0, upto).await.map_err(|error| self.invalidate_if_corrupt(error))
    }

    /// Does the same for a list of scans, but reads the database only for those that may have new rows.
    pub(crate) async fn listed_progress(
        &self,
        scans: &[RegisteredScan],
        upto: u64,
    ) -> Result<Vec<PublishedCount>, LedgerError> {
        const MAX_SCANS_PER_READ: usize = 128;
        let (resets, mut listed, mut unknown) = (self.resets(), Vec::new(), Vec::new());
        for (index, scan) in scans.iter().enumerate() {
            let known = lock(&self.final_progress).get(&(resets, scan.id.clone())).cloned();
            unknown.extend((known.is_none() && !scan.site_sets.is_empty()).then_some(index));
            listed.push(known.unwrap_or_default());
        }
        for indices in unknown.chunks(MAX_SCANS_PER_READ) {
            let ids = Vec::from_iter(indices.iter().map(|&index| scans[index].id.0.clone()));
            let read = self.ledger.progress_of_each(&ids, upto).await;
            let read = read.map_err(|error| self.invalidate_if_corrupt(error))?;
            for (&index, progress) in indices.iter().zip(read) {
                let scan = &scans[index];
                if scan.state() == ScanState::Complete && scan.ended <= upto {
                    lock(&self.final_progress).insert((resets, scan.id.clone()), progress.clone());
                }
                listed[index] = progress;
            }
        }
        Ok(listed)
    }

    pub(crate) fn write_error(&self) -> Option<String> {
        lock(&self.write_error).as_ref().map(|(error, _)| error.to_string())
    }

    /// Returns whether a write has just failed for lack of room.
    pub(crate) fn is_full(&self) -> bool {
        matches!(&*lock(&self.write_error), Some((LedgerError::DiskFull(_), at)) if at.elapsed() < WRITE_ERROR_MEMORY)
    }

    /// Forgets the last error after a small write has succeeded, unless larger ones still fail.
    pub(crate) fn forget_old_write_error(&self) {
        lock(&self.write_error).take_if(|(_, at)| at.elapsed() > WRITE_ERROR_MEMORY);
    }

    /// Appends entries, unless the ledger is not verified.
    pub(crate) async fn append(
        &self,
        fence: Option<&Lease>,
        entries: Vec<Entry>,
    ) -> Result<LedgerPosition, LedgerError> {
        self.append_fenced(fence.cloned().as_slice(), entries).await
    }

    /// Does what [`Self::append`] does, under all of `fences`.
    pub(crate) async fn append_fenced(
        &self,
        fences: &[Lease],
        entries: Vec<Entry>,
    ) -> Result<LedgerPosition, LedgerError> {
        if *self.status.borrow() != LedgerStatus::Verified {
            return Err(LedgerError::Unavailable(
                "the sites have not confirmed its position yet".into(),
            ));
        }
        self.record_write_error(self.ledger.append_fenced(fences, entries).await)
    }

    /// Stores the error of a failed write for status reports, and returns the result unchanged.
    pub(crate) fn record_write_error<T>(
        &self,
        written: Result<T, LedgerError>,
    ) -> Result<T, LedgerError> {
        *lock(&self.write_error) = match &written {
            Ok(_) | Err(LedgerError::Fenced | LedgerError::AlreadyPublished) => None,
            Err(error) => Some((error.clone(), Instant::now())),
        };
        written.map_err(|error| self.invalidate_if_corrupt(error))
    }

    /// Reads any new events. If there are no new entries, it does not write to the ledger.
    pub(crate) async fn catch_up(&self) -> Result<(), LedgerError> {
        let head = self.ledger.head().await.map_err(|error| self.invalidate_if_corrupt(error))?;
        if head == *self.head.borrow() { Ok(()) } else { self.confirm(0).await }
    }

    /// Raises the watermark to at least `witnessed`, and reads any new events.
    ///
    /// It commits a write, so that what it reads is durable. On a full disk it only reads. Callers that wait together
    /// share one write (group commit), unless they raise the watermark.
    pub(crate) async fn confirm(&self, witnessed: u64) -> Result<(), LedgerError> {
        let begun_before = self.reads_begun.load(SeqCst);
        let mut last_read = self.reading.lock().await;
        if witnessed == 0 && *last_read > begun_before {
            return Ok(());
        }
        let number = self.reads_begun.fetch_add(1, SeqCst) + 1;
        let read = self.read_new_events(witnessed).await;
        read.map(|()| *last_read = number).map_err(|error| self.invalidate_if_corrupt(error))
    }

    /// Applies the events a page at a time, so that a call which fails or is dropped keeps its progress.
    async fn read_new_events(&self, witnessed: u64) -> Result<(), LedgerError> {
        let known = *self.head.borrow();
        let Confirmed { head, witnessed: stored } = match self.ledger.confirm(witnessed).await {
            Err(LedgerError::DiskFull(_)) => {
                let stored = self.ledger.confirm_by_reading().await?;
                Confirmed { witnessed: stored.witnessed.max(witnessed), ..stored }
            }
            confirmed => confirmed?,
        };
        if stored > head.sequence {
            self.has_false_watermark.store(true, SeqCst);
            self.suspend();
        }
        if head != known {
            self.require_position(known).await?;
            let mut page = self.read_events(known.sequence, head.sequence).await?;
            while let Some(&(end, _)) = page.last() {
                let next = self.read_events(end.sequence, head.sequence).await?;
                if next.is_empty() {
                    break;
                }
                self.apply_events(std::mem::replace(&mut page, next), end)?;
            }
            self.apply_events(page, head)?;
        }
        let published = if self.has_false_watermark.load(SeqCst) { witnessed } else { stored };
        self.raise_watermark(published.min(head.sequence));
        Ok(())
    }

    /// Moves the view to `end`, given all the events up to there.
    fn apply_events(
        &self,
        events: Vec<(LedgerPosition, LedgerEvent)>,
        end: LedgerPosition,
    ) -> Result<(), LedgerError> {
        if !events.is_empty() {
            let losses = Vec::from_iter(events.iter().filter(|it| it.1.is_loss()).map(|it| it.0));
            let events = Vec::from_iter(events.into_iter().map(|(at, event)| (at.sequence, event)));
            // A failure must change nothing, or the next read of these events would pass.
            let mut recorded = lock(&self.recorded_charter).clone();
            if let Err(reason) = recorded.read(&events, &self.charter) {
                self.invalidate(reason.clone());
                return Err(LedgerError::Unavailable(reason));
            }
            *lock(&self.recorded_charter) = recorded;
            for loss in losses {
                self.losses.send_if_modified(|all| all.insert(loss.hash));
            }
            let charter = self.charter.get();
            self.registry.send_modify(|registry| {
                for (sequence, event) in events {
                    self.published().push(sequence, event.clone());
                    registry.apply(sequence, event, &charter);
                }
            });
        }
        self.head.send_replace(end);
        Ok(())
    }

    fn raise_watermark(&self, sequence: u64) {
        let charter = self.charter.get();
        self.published().advance(sequence, &charter);
        self.witnessed
            .send_if_modified(|old| std::mem::replace(old, sequence.max(*old)) < sequence);
    }

    /// Raises the watermark to an entry that half of the sites have stored. If the disk is full, it
    /// rises only in memory.
    pub(crate) async fn publish(&self, sequence: u64) -> Result<(), LedgerError> {
        if sequence <= lock(&self.published_position).sequence {
            return Ok(());
        }
        self.confirm(sequence).await?;
        let position = self.position_at(sequence).await?;
        *lock(&self.published_position) = position;
        Ok(())
    }

    /// Reads the watermark, which another coordinator may just have raised.
    pub(crate) async fn watermark(&self) -> Result<u64, LedgerError> {
        let stored = self.ledger.witnessed().await.map_err(|e| self.invalidate_if_corrupt(e))?;
        Ok(stored.max(*self.witnessed.borrow()))
    }

    /// Returns the position of an entry that the view has read.
    pub(crate) async fn position_at(&self, sequence: u64) -> Result<LedgerPosition, LedgerError> {
        let head = *self.head.borrow();
        if sequence == head.sequence {
            return Ok(head);
        }
        let missing = || LedgerError::Corrupt(format!("entry {sequence} is missing"));
        let position = self.ledger.position_at(sequence).await;
        position.and_then(|it| it.ok_or_else(missing)).map_err(|e| self.invalidate_if_corrupt(e))
    }

    /// Returns whether the database has `position`, which may be that of the empty ledger.
    pub(crate) async fn has_position(&self, position: LedgerPosition) -> Result<bool, LedgerError> {
        Ok(position.sequence == 0 || self.ledger.contains(position).await?)
    }

    /// Fails unless the database still has a position that was read from it.
    pub(crate) async fn require_position(&self, known: LedgerPosition) -> Result<(), LedgerError> {
        if self.has_position(known).await? {
            return Ok(());
        }
        let entry = known.sequence;
        Err(LedgerError::Corrupt(format!("it was rolled back, and no longer has entry {entry}")))
    }

    /// Returns a published position in the form that sites and analysts remember.
    pub(crate) fn witnessed_form(&self, position: LedgerPosition) -> WitnessedPosition {
        WitnessedPosition { generation: self.registry.borrow().generation, position }
    }

    /// Forgets all that was read from the database, and returns how far it was published.
    pub(crate) async fn reset(&self) -> WitnessedPosition {
        let mut last_read = self.reading.lock().await;
        *last_read = 0;
        let published = self.witnessed_form(std::mem::take(&mut *lock(&self.published_position)));
        self.resets.fetch_add(1, SeqCst);
        self.ledger.forget_position();
        self.set_following(false);
        self.witnessed.send_replace(0);
        self.head.send_replace(LedgerPosition::default());
        self.remember_withdrawals(self.registry.send_replace(ScanRegistry::default()));
        self.losses.send_replace(BTreeSet::new());
        *lock(&self.recorded_charter) = RecordedCharter::default();
        *self.published() = Published::default();
        lock(&self.final_progress).clear();
        *lock(&self.write_error) = None;
        *lock(&self.fault) = None;
        *lock(&self.before_unreadable) = None;
        self.is_fault_lasting.store(false, SeqCst);
        self.has_false_watermark.store(false, SeqCst);
        published
    }

    pub(crate) fn resets(&self) -> u64 {
        self.resets.load(SeqCst)
    }

    /// Returns the error that has shown the database to be old or damaged, if one has.
    pub(crate) fn fault(&self) -> Option<String> {
        lock(&self.fault).clone()
    }

    /// Stops serving if `error` says that the database is old or damaged, and returns `error`. The
    /// replication task then refills it.
    pub(crate) fn invalidate_if_corrupt(&self, error: LedgerError) -> LedgerError {
        if matches!(error, LedgerError::Corrupt(_)) {
            lock(&self.fault).get_or_insert_with(|| error.to_string());
            self.suspend();
        }
        error
    }

    /// Has the database set aside and refilled, after a check has found it damaged.
    pub(crate) fn report_damage(&self, damage: LedgerError) {
        self.is_fault_lasting.store(true, SeqCst);
        self.invalidate_if_corrupt(damage);
    }

    pub(crate) fn set_status(&self, new: LedgerStatus) -> bool {
        self.status.send_if_modified(|status| std::mem::replace(status, new.clone()) != new)
    }

    pub(crate) fn set_following(&self, is_following: bool) {
        self.is_following
            .send_if_modified(|it| std::mem::replace(it, is_following) != is_following);
    }

    /// Waits until the database is known to have the sites' history, whether or not it may be served.
    pub(crate) async fn wait_for_sites_history(&self) {
        let (mut status, mut following) = (self.status.subscribe(), self.is_following.subscribe());
        tokio::select! {
            biased;
            _ = status.wait_for(|status| *status == LedgerStatus::Verified) => {}
            _ = following.wait_for(|&is_following| is_following) => {}
        }
    }

    /// Stops serving until somebody has acted on `reason`.
    pub(crate) fn invalidate(&self, reason: String) {
        if self.set_status(LedgerStatus::Invalid(reason.clone())) {
            tracing::error!("{reason}");
        }
    }

    /// Stops serving until the replication task has looked at the ledger again.
    pub(crate) fn suspend(&self) {
        self.status.send_if_modified(|status| {
            let was_verified = *status == LedgerStatus::Verified;
            if was_verified {
                *status = LedgerStatus::Unverified;
            }
            was_verified
        });
    }

    /// Starts serving, unless a fault has been found meanwhile.
    pub(crate) fn verify(&self) {
        let fault = lock(&self.fault);
        if fault.is_none() && !self.has_false_watermark.load(SeqCst) {
            self.set_status(LedgerStatus::Verified);
        }
    }

    /// Returns whether a task is in [`Self::wait_until_witnessed`].
    pub(crate) fn has_waiters(&self) -> bool {
        self.witnessed.receiver_count() > 0
    }

    /// Waits until the watermark reaches `sequence`, or for [`WITNESS_TIMEOUT`]. A timeout is not
    /// an error.
    pub(crate) async fn wait_until_witnessed(&self, sequence: u64) -> Result<(), LedgerError> {
        let mut witnessed = self.witnessed.subscribe();
        self.catch_up().await?;
        // This wakes the witness task, which may have postponed announcing the head.
        self.head.send_modify(|_| {});
        let reached = async { drop(witnessed.wait_for(|&witnessed| witnessed >= sequence).await) };
        tokio::time::timeout(WITNESS_TIMEOUT, reached).await.ok();
        Ok(())
    }
}

impl ScanRegistry {
    /// Returns the scan that this analyst submitted with this request key.
    pub(crate) fn with_request_key(&self, analyst: &str, key: &str) -> Option<&RegisteredScan> {
        self.scans.values().find(|scan| {
            scan.analyst == analyst && scan.request.body.labels.request_key.as_deref() == Some(key)
        })
    }

    pub(crate) fn apply(&mut self, sequence: u64, event: LedgerEvent, charter: &CharterChain) {
        match event {
            LedgerEvent::Frozen(freeze) => {
                self.freezes.push(freeze.digest);
                self.freeze = Some(freeze);
            }
            LedgerEvent::CharterEdition(..)
            | LedgerEvent::CharterEndorsed(_)
            | LedgerEvent::HandOver { .. } => {}
            LedgerEvent::FrozenByEarlierRelease => self.freeze = None,
            LedgerEvent::LossAccepted(loss) => self.apply_accepted_loss(sequence, &loss, charter),
            LedgerEvent::LossDecided(loss) => self.apply_decided_loss(sequence, &loss, charter),
            LedgerEvent::PossibleLoss(loss) => self.apply_possible_loss(sequence, loss),
            LedgerEvent::Withdrawals(site, part) => {
                self.last_withdrawal = sequence;
                self.withdrawals.entry(site).or_default().push(part)
            }
            LedgerEvent::Archive(event) => self.apply_archive_event(sequence, event, charter),
            LedgerEvent::Admission(event) => self.apply_admission(sequence, event, charter),
            LedgerEvent::SubmittedAfter(previous, request) => {
                if self.scans.get(&previous).is_some_and(|scan| scan.submitted + 1 == sequence) {
                    self.apply(sequence, LedgerEvent::Submitted(request), charter);
                }
            }
            LedgerEvent::Submitted(request) => {
                let scan = RegisteredScan {
                    id: request.id(),
                    analyst: request.past_analyst(charter).unwrap_or("(revoked)").to_owned(),
                    notices: notices_of_request(&request.body, charter),
                    size_bytes: request.size_bytes(),
                    request,
                    submitted: sequence,
                    opened: sequence,
                    priority: 0,
                    site_sets: Vec::new(),
                    cohort: None,
                    definition: None,
                    terminal_status: None,
                    ended: 0,
                    waits: Vec::new(),
                    wait_growth: WaitGrowth::default(),
                    has_had_refusals: false,
                    is_closed_by_loss: false,
                    admission: ScanAdmission::default(),
                    controls: ScanControls::default(),
                };
                self.scans.entry(scan.id.clone()).or_insert(scan);
            }
            LedgerEvent::PlannedByEarlierRelease(plan) => self.add_plan(plan, FitDefinition::FIRST),
            LedgerEvent::Planned(plan, definition) => self.add_plan(plan, definition),
            LedgerEvent::Noticed(scan, notices) => {
                self.update(&scan, |scan| scan.add_notices(notices))
            }
            LedgerEvent::Ended(scan, terminal_status) => self.update(&scan, |scan| {
                scan.ended = sequence;
                scan.terminate(terminal_status)
            }),
            LedgerEvent::SitesReturned(scans) => {
                for (scan, end) in scans {
                    self.update(&scan, |scan| scan.resume_after_absence(sequence, end));
                }
            }
            LedgerEvent::Controlled(scan, control) => {
                self.update(&scan, |scan| scan.apply_unsigned_control(sequence, control))
            }
            LedgerEvent::SignedControl(request) => {
                if let Some(scan) = self.scans.get_mut(&request.body.scan) {
                    scan.apply_control(sequence, *request, charter);
                }
            }
            LedgerEvent::Waiting(scan, waits) => self.set_waits(sequence, &[scan], &waits),
            LedgerEvent::WaitingTogether(scans, waits) => self.set_waits(sequence, &scans, &waits),
        }
    }

    fn set_waits(&mut self, sequence: u64, scans: &[ScanId], waits: &[SiteWait]) {
        for scan in scans {
            self.update(scan, |scan| {
                scan.wait_growth.note(sequence, waits);
                scan.waits = waits.into();
            });
        }
    }

    fn add_plan(&mut self, plan: ScanPlanned, definition: FitDefinition) {
        let ScanPlanned { scan, sites, notices, cohort } = plan;
        self.update(&scan, |scan| {
            // A plan without a cohort is a refusal, unless release 0.1.0 recorded it.
            if cohort.is_some() || scan.request.is_from_earlier_release() {
                scan.add_notices(Vec::from_iter(scan.request.body.reduction_notice(&sites)));
            }
            if sites == scan.request.body.sites || scan.cohort.is_none() {
                scan.cohort = cohort;
            }
            scan.site_sets.push(sites);
            scan.definition = Some(definition);
            scan.waits.retain(|wait| !wait.cause.is_decline());
            scan.add_notices(notices);
        });
    }

    fn update(&mut self, id: &ScanId, change: impl FnOnce(&mut RegisteredScan)) {
        self.scans.get_mut(id).filter(|scan| !scan.is_closed_by_loss).map(change);
    }
}

/// Returns what an analyst should be told about a request as soon as it is submitted.
fn notices_of_request(request: &ScanRequest, charter: &Charter) -> Vec<String> {
    let cannot_reduce =
        request.on_site_loss == OnSiteLoss::Reduce && charter.groups.contains(&request.sites);
    let notice = "the scan's sites are one privacy group, so --on-site-loss reduce acts as refuse";
    Vec::from_iter(cannot_reduce.then(|| notice.to_owned()))
}

impl RegisteredScan {
    fn add_notices(&mut self, mut notices: Vec<String>) {
        notices.retain(|notice| !self.notices.contains(notice));
        self.notices.extend(notices);
    }

    pub(crate) fn state(&self) -> ScanState {
        match &self.terminal_status {
            Some(terminal_status) => terminal_status.state,
            None if self.site_sets.is_empty() => ScanState::Queued,
            None => ScanState::Running,
        }
    }

    fn terminate(&mut self, terminal_status: TerminalStatus) {
        self.has_had_refusals |=
            self.terminal_status.get_or_insert(terminal_status).state == ScanState::Incomplete;
    }
}
