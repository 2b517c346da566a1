//! Secure aggregation over a link to a coordinator.
//!
//! In each round a job masks its vector and uploads it. The coordinator adds all sites' uploads and
//! returns the total, which the job verifies and unmasks. A job that was interrupted first replays
//! its [saved rounds](super::saved_rounds).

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

use crate::saved_rounds::{CannotResume, RoundFile, SavedRounds};

/// Estimates a job's memory from its upload. Between rounds it keeps the total, and about as much
/// again that it has derived from it.
const RESERVED_BYTES_PER_UPLOAD_BYTE: usize = 2;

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
    masking: MaskingSession,
    /// The number of the next round.
    round: u32,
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

    /// Passes `total` to the job if it is waiting for `round`, and drops it otherwise.
    pub fn deliver(&self, round: u32, total: Masked) {
        let mut slot = self.0.lock().expect("no holder panicked");
        if let Some((.., to_job)) = slot.take_if(|(expected, ..)| *expected == round) {
            drop(to_job.send(total));
        }
    }
}

impl Rounds {
    /// Prepares the rounds of the site at `site_index`. The job replays `first_live_round` rounds from
    /// `round_file`, and saves the later ones there.
    pub fn new(
        link: Arc<dyn JobLink>,
        site_index: usize,
        site_count: usize,
        masking: MaskingSession,
        round_file: RoundFile,
        first_live_round: u32,
    ) -> Self {
        Self {
            link,
            site_index,
            site_count,
            masking,
            round: 0,
            round_file,
            first_live_round,
            saved: SavedRounds::default(),
            is_replaying: Arc::new((first_live_round > 0).into()),
            pending_total: PendingTotal::default(),
            reservation: None,
        }
    }

    async fn cannot_resume<T>(&self) -> T {
        self.link.cannot_resume();
        std::future::pending().await
    }

    /// Reads the rounds that the job replays, and ties its masks to them. `origin` is a keyed digest of all
    /// that they depend on. This never returns if they are missing or have another origin.
    pub async fn open_saved_rounds(&mut self, origin: Digest) {
        self.saved = match SavedRounds::open(self.round_file.clone(), origin, self.first_live_round)
        {
            Ok(saved) => saved,
            Err(CannotResume) => self.cannot_resume().await,
        };
        if let Some(earlier) = self.saved.last_transcript() {
            self.masking.resume(self.first_live_round, earlier);
        }
    }

    /// Returns whether the job has replayed rounds that no live round has confirmed. Only a live round
    /// shows that all sites replayed the same attempt, so nothing may be signed before one.
    pub fn is_unconfirmed(&self) -> bool {
        self.first_live_round > 0 && self.round <= self.first_live_round
    }

    /// Runs one round, and returns the total once it has passed its check.
    ///
    /// If the check fails, this tells the coordinator and never returns. The job then does nothing
    /// more until the session drops it, so no code ever sees a wrong total. The same happens, before
    /// anything is uploaded, if [`JobLink::check_inputs`] declines.
    async fn sum(&mut self, mine: Contribution) -> Contribution {
        if let Err(reason) = self.link.check_inputs().await {
            self.link.decline(reason);
            return std::future::pending().await;
        }
        if let Some(replayed) = self.saved.replay(&mine) {
            let Ok(total) = replayed else { return self.cannot_resume().await };
            self.round += 1;
            self.is_replaying.store(self.round < self.first_live_round, Relaxed);
            return total;
        }
        self.saved.save();
        let (digest, masked) = (mine.digest(), self.masking.mask(mine));
        let needed = RESERVED_BYTES_PER_UPLOAD_BYTE * masked.size_bytes();
        self.reservation.take_if(|reservation| reservation.bytes() < needed);
        self.reservation.get_or_insert_with(|| self.link.reserve(needed));
        let total = self.pending_total.expect(self.round);
        self.link.reply(Reply::Upload { round: self.round, masked });
        self.round += 1;
        if let Ok(total) = total.await {
            match self.masking.unmask_for_saving(&total) {
                Ok((total, bytes)) => {
                    self.saved.note(digest, self.masking.transcript(), bytes);
                    return total;
                }
                Err(error) => {
                    let coordinator = self.link.coordinator();
                    tracing::error!(%coordinator, "a total failed its check: {error}");
                    self.link.reply(Reply::CheckFailed(error.to_string()));
                }
            }
        }
        std::future::pending().await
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
        self.masking.record_fields(&mine);
        let mut exchange = NarrowSum::new(mine);
        loop {
            let total = self.sum(exchange.contribution()).await;
            if let Some(totals) = exchange.accept(total) {
                self.masking.record_plaintext(true, &totals);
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
