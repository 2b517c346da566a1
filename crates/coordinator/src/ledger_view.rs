//! The coordinator's reading of the ledger: which scans exist, and how each stands.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{LedgerPosition, SiteName, SiteSet};
use cofit_ledger::{Entry, Lease, Ledger, LedgerError};
use cofit_protocol::analyst::{FreezeSummary, ScanControl, ScanState};
use cofit_protocol::{Charter, ScanId, ScanRequest, Signed};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::lock;

/// How long to wait for the sites to witness a write, when most of them may be away.
const WITNESS_PATIENCE: Duration = Duration::from_secs(3);

/// Stored in the ledger: only ever add to the end.
#[derive(Serialize, Deserialize)]
pub enum Event {
    Frozen(FreezeSummary),
    Submitted(Box<Signed<ScanRequest>>),
    Planned { scan: ScanId, sites: SiteSet, notices: Vec<String> },
    Ended(ScanId, TerminalStatus),
    Steered(ScanId, ScanControl),
    HeldUp(ScanId, SiteDeclined),
}

/// A site stays out of a scan, and is asked again until the scan's timeout.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SiteDeclined {
    pub site: SiteName,
    pub reason: String,
    /// The scan's published variants. Once there are more, this is over.
    pub published: u64,
}

impl std::fmt::Display for SiteDeclined {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { site, reason, .. } = self;
        write!(f, "site {site} stays out: {reason}. The scan waits for it until its site timeout")
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TerminalStatus {
    pub state: ScanState,
    pub reason: Option<String>,
}

impl Event {
    /// An event with a key happens once, however often it is appended.
    pub fn entry(&self, key: Option<String>) -> Entry {
        Entry::Event { key, body: postcard::to_stdvec(self).expect("our own events serialise") }
    }
}

#[derive(Clone)]
pub struct Scan {
    pub id: ScanId,
    pub request: Arc<Signed<ScanRequest>>,
    pub analyst: String,
    /// Its place in the ledger.
    pub submitted: u64,
    pub priority: i32,
    pub site_sets: Vec<SiteSet>,
    pub notices: Vec<String>,
    pub ending: Option<TerminalStatus>,
    pub holdup: Option<SiteDeclined>,
    pub has_had_refusals: bool,
}

#[derive(Default)]
pub struct ScanRegistry {
    pub freeze: Option<FreezeSummary>,
    pub scans: BTreeMap<ScanId, Scan>,
}

/// Whether this ledger is the consortium's newest.
#[derive(Clone, Default, PartialEq)]
pub enum LedgerStatus {
    /// Too few sites have said what they remember.
    #[default]
    Unverified,
    Verified,
    Invalid(String),
}

pub struct LedgerView {
    pub ledger: Arc<dyn Ledger>,
    pub contents: watch::Sender<ScanRegistry>,
    pub trust: watch::Sender<LedgerStatus>,
    /// The newest position that is known to be durable. `contents` is read up to here.
    pub head: watch::Sender<LedgerPosition>,
    /// Rows are served only up to here: enough sites would notice if these were lost.
    pub witnessed: watch::Sender<u64>,
    charter: Arc<Charter>,
    reading: tokio::sync::Mutex<()>,
    /// Why the last write failed, to show to analysts who wonder why nothing moves.
    trouble: Mutex<Option<String>>,
}

impl LedgerView {
    pub fn new(ledger: Arc<dyn Ledger>, charter: Arc<Charter>) -> Self {
        Self {
            ledger,
            charter,
            contents: watch::Sender::default(),
            trust: watch::Sender::default(),
            head: watch::Sender::default(),
            witnessed: watch::Sender::default(),
            reading: tokio::sync::Mutex::default(),
            trouble: Mutex::default(),
        }
    }

    pub fn scan(&self, id: &ScanId) -> Option<Scan> {
        self.contents.borrow().scans.get(id).cloned()
    }

    pub fn trouble(&self) -> Option<String> {
        lock(&self.trouble).clone()
    }

    pub async fn append(
        &self,
        fence: Option<&Lease>,
        entries: Vec<Entry>,
    ) -> Result<LedgerPosition, LedgerError> {
        if *self.trust.borrow() != LedgerStatus::Verified {
            return Err(LedgerError::Unavailable("the sites have not vouched for it".into()));
        }
        self.note_trouble(self.ledger.append(fence, entries).await)
    }

    pub fn note_trouble<T>(&self, written: Result<T, LedgerError>) -> Result<T, LedgerError> {
        *lock(&self.trouble) = match &written {
            Ok(_) | Err(LedgerError::Fenced | LedgerError::AlreadyPublished) => None,
            Err(error) => Some(error.to_string()),
        };
        written
    }

    /// Reads whatever is new. With nothing new, it writes nothing.
    pub async fn catch_up(&self) -> Result<(), LedgerError> {
        let head = self.ledger.head().await.map_err(|error| self.distrust_if_corrupt(error))?;
        if head == *self.head.borrow() { Ok(()) } else { self.confirm(0).await }
    }

    /// Makes a real write, so that a deposed primary cannot answer, and then reads what is new.
    pub async fn confirm(&self, witnessed: u64) -> Result<(), LedgerError> {
        let _alone = self.reading.lock().await;
        let read = self.read_on(witnessed).await;
        read.map_err(|error| self.distrust_if_corrupt(error))
    }

    /// What is published can be read from a full disk, if this book has been read that far.
    /// Another coordinator may have raised the watermark, and served rows that we must serve too.
    pub async fn even_if_full(&self, read: Result<(), LedgerError>) -> Result<(), LedgerError> {
        let Err(full @ LedgerError::DiskFull(_)) = read else { return read };
        let _alone = self.reading.lock().await;
        let witnessed = self.ledger.witnessed().await?;
        if witnessed > self.head.borrow().sequence {
            return Err(LedgerError::Unavailable(full.to_string()));
        }
        self.witnessed.send_replace(witnessed);
        Ok(())
    }

    async fn read_on(&self, witnessed: u64) -> Result<(), LedgerError> {
        let known = *self.head.borrow();
        let confirmed = self.ledger.confirm(witnessed).await?;
        if confirmed.head != known {
            self.require(known, "this coordinator").await?;
            let mut events = Vec::new();
            for (sequence, body) in
                self.ledger.events(known.sequence, confirmed.head.sequence).await?
            {
                let unreadable =
                    |_| LedgerError::Corrupt(format!("entry {sequence} is of a newer cofit"));
                events.push((sequence, postcard::from_bytes(&body).map_err(unreadable)?));
            }
            self.contents.send_if_modified(|contents| {
                let is_news = !events.is_empty();
                events.into_iter().for_each(|(at, event)| contents.apply(at, event, &self.charter));
                is_news
            });
            self.head.send_replace(confirmed.head);
        }
        self.witnessed.send_replace(confirmed.witnessed);
        Ok(())
    }

    /// Fails, and stops the coordinator for good, if the ledger lacks what `witness` has seen.
    pub async fn require(
        &self,
        position: LedgerPosition,
        witness: &str,
    ) -> Result<(), LedgerError> {
        if self.ledger.contains(position).await? {
            return Ok(());
        }
        // A deposed primary lacks it too, but cannot write.
        let head = self.ledger.confirm(0).await?.head;
        if self.ledger.contains(position).await? {
            return Ok(());
        }
        Err(self.distrust_if_corrupt(LedgerError::Corrupt(format!(
            "it has gone back in time: {witness} remembers entry {}, which is not among its {}",
            position.sequence, head.sequence
        ))))
    }

    fn distrust_if_corrupt(&self, error: LedgerError) -> LedgerError {
        if matches!(error, LedgerError::Corrupt(_))
            && !matches!(*self.trust.borrow(), LedgerStatus::Invalid(_))
        {
            let reason = format!(
                "{error}. Nothing is served from it: put back the newest copy of the ledger, \
                 and restart the coordinator"
            );
            tracing::error!("{reason}");
            self.trust.send_replace(LedgerStatus::Invalid(reason));
        }
        error
    }

    pub fn is_settling(&self) -> bool {
        self.witnessed.receiver_count() > 0
    }

    /// Waits, briefly, until enough sites would notice the loss of this entry.
    pub async fn settle(&self, sequence: u64) -> Result<(), LedgerError> {
        let mut witnessed = self.witnessed.subscribe();
        self.catch_up().await?;
        // Wakes the notary, which may have put this head's announcement off.
        self.head.send_modify(|_| {});
        let reached = async { drop(witnessed.wait_for(|&witnessed| witnessed >= sequence).await) };
        tokio::time::timeout(WITNESS_PATIENCE, reached).await.ok();
        Ok(())
    }
}

impl ScanRegistry {
    fn apply(&mut self, sequence: u64, event: Event, charter: &Charter) {
        match event {
            Event::Frozen(freeze) => self.freeze = Some(freeze),
            Event::Submitted(request) => {
                let scan = Scan {
                    id: request.body.id(),
                    analyst: request.analyst(charter).unwrap_or("(revoked)").to_owned(),
                    request: request.into(),
                    submitted: sequence,
                    priority: 0,
                    site_sets: Vec::new(),
                    notices: Vec::new(),
                    ending: None,
                    holdup: None,
                    has_had_refusals: false,
                };
                self.scans.entry(scan.id.clone()).or_insert(scan);
            }
            Event::Planned { scan, sites, mut notices } => self.update(&scan, |scan| {
                scan.site_sets.push(sites);
                scan.holdup = None;
                notices.retain(|notice| !scan.notices.contains(notice));
                scan.notices.extend(notices);
            }),
            Event::Ended(scan, ending) => self.update(&scan, |scan| scan.end(ending)),
            Event::Steered(scan, steer) => self.update(&scan, |scan| scan.steer(steer)),
            Event::HeldUp(scan, holdup) => self.update(&scan, |scan| scan.holdup = Some(holdup)),
        }
    }

    fn update(&mut self, id: &ScanId, change: impl FnOnce(&mut Scan)) {
        self.scans.get_mut(id).map(change);
    }
}

impl Scan {
    pub fn state(&self) -> ScanState {
        match &self.ending {
            Some(ending) => ending.state,
            None if self.site_sets.is_empty() => ScanState::Queued,
            None => ScanState::Running,
        }
    }

    fn end(&mut self, ending: TerminalStatus) {
        self.has_had_refusals |= self.ending.get_or_insert(ending).state == ScanState::Incomplete;
    }

    fn steer(&mut self, steer: ScanControl) {
        match (steer, self.state()) {
            (ScanControl::Prioritise(priority), _) => self.priority = priority,
            (ScanControl::Resume, ScanState::Incomplete | ScanState::Cancelled) => {
                (self.ending, self.holdup) = (None, None);
            }
            (ScanControl::Resume, _) => {}
            (ScanControl::Cancel, _) => {
                self.end(TerminalStatus { state: ScanState::Cancelled, reason: None })
            }
        }
    }
}
