//! Secure aggregation over a link to a coordinator.
//!
//! In each round a job masks its vector and uploads it. The coordinator adds all sites' uploads and
//! returns the total, which the job verifies and unmasks. A job that was interrupted first replays
//! its [saved rounds](super::saved_rounds), unless [its task has lasted](super::job_stage).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::sum::{Fields, Forecast};
use cofit_core::{Digest, SecureSum};
use cofit_masking::{Contribution, Masked, MaskingSession, NarrowSum};
use cofit_protocol::site::{DeclineReason, Reply};
use cofit_transport::Reservation;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::job_stage::{JobStage, NextAttempt};
use crate::saved_rounds::{CannotResume, RoundFile, SavedRounds};

/// Estimates a job's memory from its upload. Between rounds it keeps the total, and about as much
/// again that it has derived from it.
const RESERVED_BYTES_PER_UPLOAD_BYTE: usize = 2;
/// The plaintexts that a task keeps if it may have to upload them again: the present round's and the last one's.
const KEPT_PLAINTEXTS: usize = 2;

/// One job's link to its coordinator. It is all that the rounds know of the gateway.
pub trait JobLink: Send + Sync {
    /// Returns the coordinator's name, for the logs.
    fn coordinator(&self) -> &str;

    /// Sends a reply about the job, once it is in the audit log.
    fn reply(&self, reply: Reply);

    /// Counts `bytes` against the coordinator's memory budget until the result is dropped.
    fn reserve(&self, bytes: usize) -> Reservation;

    /// Declines if the job must upload nothing more, for example because somebody has just withdrawn.
    fn check_inputs(&self) -> BoxFuture<'_, Result<(), DeclineReason>>;

    /// Returns a keyed digest of all that the job's rounds depend on, apart from their totals.
    fn origin(&self) -> BoxFuture<'_, Digest>;

    /// Tells the coordinator why this site does not finish the job.
    fn decline(&self, reason: DeclineReason) {
        tracing::warn!("declined a job: {reason}");
        self.reply(Reply::Declined(reason));
    }

    /// Asks the coordinator to start the job afresh.
    fn cannot_resume(&self) {
        tracing::info!("a job cannot go on from its saved rounds, and starts again");
        self.reply(Reply::CannotResume);
    }
}

/// One job's [`SecureSum`], computed through a coordinator.
pub struct Rounds {
    link: Arc<dyn JobLink>,
    site_index: usize,
    site_count: usize,
    /// The keys of the present attempt. A suspended task has none.
    masking: Option<MaskingSession>,
    stage: JobStage,
    /// Whether the task is kept when its epoch ends.
    outlasts_epoch: bool,
    /// The [`JobLink::origin`] with which the task began.
    origin: Digest,
    /// The masking transcript after each round that the task has had.
    transcripts: Vec<Digest>,
    /// The plaintext of the last live round, and the digest of its total. A site that has restarted had not yet saved
    /// that round, so the next attempt runs it again.
    last_round: Option<(Contribution, Digest)>,
    round_file: RoundFile,
    /// The number of rounds that the job replays.
    first_live_round: u32,
    saved: SavedRounds,
    /// Whether the next round will be replayed.
    pub is_replaying: Arc<AtomicBool>,
    /// Where the session delivers each total.
    pub pending_total: PendingTotal,
    /// Counts the job's memory against the coordinator's budget, in proportion to its largest
    /// upload so far.
    reservation: Option<Reservation>,
}

/// The slot through which a session gives a job the total that it is waiting for.
///
/// Any other total is dropped, so a coordinator cannot fill the gateway's memory with them.
#[derive(Clone, Default)]
pub struct PendingTotal(Arc<Mutex<Option<RoundReceiver>>>);

/// The round that a job is waiting for, since when, and the channel to that job.
type RoundReceiver = (u32, Instant, oneshot::Sender<Masked>);

impl PendingTotal {
    /// Returns the channel on which the total of `round` will arrive.
    pub fn expect(&self, round: u32) -> oneshot::Receiver<Masked> {
        let (to_job, total) = oneshot::channel();
        *self.0.lock().expect("no holder panicked") = Some((round, Instant::now(), to_job));
        total
    }

    /// Returns whether the job has made its upload, and is waiting for the total.
    pub fn is_awaited(&self) -> bool {
        self.0.lock().expect("no holder panicked").is_some()
    }

    /// Returns how long the job has been waiting for its present total, if it is waiting for one.
    pub fn awaited_for(&self) -> Option<Duration> {
        self.0.lock().expect("no holder panicked").as_ref().map(|(_, since, _)| since.elapsed())
    }

    /// Notes that the job waits for no total.
    fn clear(&self) {
        self.0.lock().expect("no holder panicked").take();
    }

    /// Passes `total` to the job if it is waiting for `round`, and drops it otherwise.
    pub fn deliver(&self, round: u32, total: Masked) {
        let mut slot = self.0.lock().expect("no holder panicked");
        if let Some((.., to_job)) = slot.take_if(|(expected, ..)| *expected == round) {
            drop(to_job.send(total));
        }
    }
}

impl Rounds {
    /// Prepares the rounds of a job's `first` attempt at this site. It replays those before the first live one from
    /// `round_file`, and saves the later ones there.
    pub fn new(
        link: Arc<dyn JobLink>,
        first: NextAttempt,
        round_file: RoundFile,
        stage: JobStage,
        outlasts_epoch: bool,
    ) -> Self {
        let NextAttempt { masking, first_live_round } = first;
        Self {
            link,
            site_index: masking.site_index(),
            site_count: masking.site_count(),
            masking: Some(masking),
            stage,
            outlasts_epoch,
            origin: Digest::default(),
            transcripts: Vec::new(),
            last_round: None,
            round_file,
            first_live_round,
            saved: SavedRounds::default(),
            is_replaying: Arc::new((first_live_round > 0).into()),
            pending_total: PendingTotal::default(),
            reservation: None,
        }
    }

    /// Returns the number of the next round.
    fn round(&self) -> u32 {
        self.transcripts.len() as u32
    }

    async fn cannot_resume<T>(&self) -> T {
        self.link.cannot_resume();
        std::future::pending().await
    }

    /// Reads the rounds that the job replays, and ties its masks to them. This never returns if they are missing
    /// or have another [origin](JobLink::origin).
    pub async fn open_saved_rounds(&mut self) {
        self.origin = self.link.origin().await;
        if self.reopen().is_err() {
            self.cannot_resume().await
        }
    }

    /// Opens the present attempt's rounds, after those that the task has had.
    fn reopen(&mut self) -> Result<(), CannotResume> {
        let (file, live) = (self.round_file.clone(), self.first_live_round);
        self.saved = SavedRounds::open(file, self.origin, live)?;
        if let Some((masking, earlier)) = self.masking.as_mut().zip(self.saved.last_transcript()) {
            masking.resume(live, earlier);
        }
        self.is_replaying.store(self.round() < live, Relaxed);
        self.saved.skip(&self.transcripts[..self.round().min(live) as usize])
    }

    /// Returns at once while the attempt lasts. Otherwise it waits for the next one, and takes that as far as the
    /// task has come. It never returns if an input has changed since the task began, or a total differs.
    pub async fn take_up_attempt(&mut self) {
        while !self.stage.is_running() {
            self.masking = None;
            let NextAttempt { masking, first_live_round } = *self.stage.next_attempt().await;
            (self.masking, self.first_live_round) = (Some(masking), first_live_round);
            if self.link.origin().await != self.origin || self.reopen().is_err() {
                return self.cannot_resume().await;
            }
            let (mine, earlier_total) = match self.last_round.clone() {
                _ if self.round() <= first_live_round => continue,
                Some(last) if self.round() - 1 == first_live_round => last,
                _ => return self.cannot_resume().await,
            };
            self.check_inputs().await;
            match self.exchange(first_live_round, mine).await {
                None => {}
                Some((total, transcript)) if total.digest() == earlier_total => {
                    self.transcripts[first_live_round as usize] = transcript;
                }
                Some(_) => self.cannot_resume().await,
            }
        }
    }

    /// Returns whether the job has replayed rounds that no live round has confirmed. Only a live round
    /// shows that all sites replayed the same attempt, so nothing may be signed before one.
    pub fn is_unconfirmed(&self) -> bool {
        self.first_live_round > 0 && self.round() <= self.first_live_round
    }

    /// Tells the coordinator and never returns, if [`JobLink::check_inputs`] declines.
    async fn check_inputs(&self) {
        if let Err(reason) = self.link.check_inputs().await {
            self.link.decline(reason);
            std::future::pending().await
        }
    }

    /// Runs one round, in as many attempts as that takes, and returns the total once it has passed its check.
    ///
    /// If the check fails, this tells the coordinator and never returns. The job then does nothing
    /// more until the session drops it, so no code ever sees a wrong total. The same happens, before
    /// anything is uploaded, if [`JobLink::check_inputs`] declines.
    async fn sum(&mut self, mut mine: Contribution) -> Contribution {
        loop {
            if !self.stage.is_running() {
                Box::pin(self.take_up_attempt()).await;
            }
            self.check_inputs().await;
            if let Some(replayed) = self.saved.replay(&mine) {
                let Ok((total, transcript)) = replayed else { return self.cannot_resume().await };
                self.transcripts.push(transcript);
                self.last_round = None;
                self.is_replaying.store(self.round() < self.first_live_round, Relaxed);
                return total;
            }
            let kept = self.outlasts_epoch.then(|| mine.clone());
            if let Some((total, transcript)) = self.exchange(self.round(), mine).await {
                self.transcripts.push(transcript);
                self.last_round = kept.map(|mine| (mine, total.digest()));
                return total;
            }
            let Some(kept) = kept else { return std::future::pending().await };
            mine = kept;
        }
    }

    /// Uploads `mine` as this live `round`, and returns the checked total with the transcript after it. Returns `None`
    /// if the attempt ends first.
    async fn exchange(&mut self, round: u32, mine: Contribution) -> Option<(Contribution, Digest)> {
        let masking = self.masking.as_mut().filter(|_| self.stage.is_running())?;
        self.saved.save();
        let (digest, masked) = (mine.digest(), masking.mask(mine));
        let kept = if self.outlasts_epoch { KEPT_PLAINTEXTS } else { 0 };
        let needed = (RESERVED_BYTES_PER_UPLOAD_BYTE + kept) * masked.size_bytes();
        self.reservation.take_if(|reservation| reservation.bytes() < needed);
        self.reservation.get_or_insert_with(|| self.link.reserve(needed));
        let total = self.pending_total.expect(round);
        self.link.reply(Reply::Upload { round, masked });
        let total = tokio::select! {
            biased;
            Ok(total) = total => total,
            () = self.stage.until_interrupted() => {
                self.pending_total.clear();
                return None;
            }
        };
        match masking.unmask_for_saving(&total) {
            Ok((total, bytes)) => {
                self.saved.note(digest, masking.transcript(), bytes);
                Some((total, masking.transcript()))
            }
            Err(error) => {
                let coordinator = self.link.coordinator();
                tracing::error!(%coordinator, "a total failed its check: {error}");
                self.link.reply(Reply::CheckFailed(error.to_string()));
                std::future::pending().await
            }
        }
    }
}

impl SecureSum for Rounds {
    fn site_count(&self) -> usize {
        self.site_count
    }

    fn site_index(&self) -> usize {
        self.site_index
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        match self.sum(Contribution::Words(mine)).await {
            Contribution::Words(total) => total,
            _ => unreachable!("a checked total has its upload's shape"),
        }
    }

    async fn sum_fields(&mut self, mine: Fields) -> Vec<i64> {
        if mine.is_empty() {
            return Vec::new();
        }
        if mine.iter().all(|(_, forecast)| forecast == Forecast::Any) {
            return self.sum_i64(mine.into_values()).await;
        }
        self.masking.iter().for_each(|masking| masking.record_fields(&mine));
        let mut exchange = NarrowSum::new(mine);
        loop {
            let total = self.sum(exchange.contribution()).await;
            if let Some(totals) = exchange.accept(total) {
                self.masking.iter().for_each(|masking| masking.record_plaintext(true, &totals));
                return totals;
            }
        }
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        match self.sum(Contribution::Reals(mine)).await {
            Contribution::Reals(total) => total,
            _ => unreachable!("a checked total has its upload's shape"),
        }
    }
}
