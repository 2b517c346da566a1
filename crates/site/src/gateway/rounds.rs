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
use cofit_protocol::site::{JobId, Reply};
use cofit_transport::Reservation;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::audit::AuditedSender;
use super::decline::DeclineReason;
use super::failed_read::FailedRead;
use super::inputs::last_withdrawal;
use super::ledger_withdrawals::LedgerWithdrawals;
use super::row_memory::RowBudget;
use super::saved_rounds::{CannotResume, RoundFile, SavedRounds};

/// Estimates a job's memory from its upload. Between rounds it keeps the total, and about as much
/// again that it has derived from it.
const RESERVED_BYTES_PER_UPLOAD_BYTE: usize = 2;

/// One job's [`SecureSum`], computed through a coordinator.
pub(super) struct RemoteSum {
    pub sender: AuditedSender,
    pub id: JobId,
    pub site_index: usize,
    pub site_count: usize,
    pub masking: MaskingSession,
    /// The number of the next round.
    pub round: u32,
    pub round_file: RoundFile,
    /// The number of rounds that the job replays.
    pub first_live_round: u32,
    pub saved: SavedRounds,
    /// Whether the next round will be replayed.
    pub is_replaying: Arc<AtomicBool>,
    pub pending_total: PendingTotal,
    /// Counts the job's memory against the coordinator's budget, in proportion to its largest
    /// upload so far.
    pub reservation: Option<Reservation>,
    pub row_budget: Arc<RowBudget>,
    /// The withdrawal list's last edit when the job began, if the job is one that honours them.
    pub withdrawals: Option<u32>,
    pub ledger_withdrawals: Arc<LedgerWithdrawals>,
}

/// The slot through which a session gives a job the total that it is waiting for.
///
/// Any other total is dropped, so a coordinator cannot fill the gateway's memory with them.
#[derive(Clone, Default)]
pub(super) struct PendingTotal(Arc<Mutex<Option<RoundReceiver>>>);

/// The round that a job is waiting for, since when, and the channel to that job.
type RoundReceiver = (u32, Instant, oneshot::Sender<Masked>);

impl PendingTotal {
    pub(super) fn expect(&self, round: u32) -> oneshot::Receiver<Masked> {
        let (to_job, total) = oneshot::channel();
        *self.0.lock().expect("no holder panicked") = Some((round, Instant::now(), to_job));
        total
    }

    /// Returns whether the job has made its upload, and is waiting for the total.
    pub(super) fn is_awaited(&self) -> bool {
        self.0.lock().expect("no holder panicked").is_some()
    }

    /// Returns how long the job has been waiting for its present total, if it is waiting for one.
    pub(super) fn awaited_for(&self) -> Option<Duration> {
        self.0.lock().expect("no holder panicked").as_ref().map(|(_, since, _)| since.elapsed())
    }

    /// Passes `total` to the job if it is waiting for `round`, and drops it otherwise.
    pub(super) fn deliver(&self, round: u32, total: Masked) {
        let mut slot = self.0.lock().expect("no holder panicked");
        if let Some((.., to_job)) = slot.take_if(|(expected, ..)| *expected == round) {
            drop(to_job.send(total));
        }
    }
}

/// Lets a job report on its waits while its [`RemoteSum`] is borrowed.
pub(super) struct JobHandle {
    pub sender: AuditedSender,
    pub id: JobId,
    pub pending_total: PendingTotal,
    pub is_replaying: Arc<AtomicBool>,
}

impl JobHandle {
    /// Asks the coordinator to start the job afresh, and never returns.
    pub(super) async fn cannot_resume<T>(&self) -> T {
        tracing::info!("a job cannot go on from its saved rounds, and starts again");
        self.sender.reply(self.id, Reply::CannotResume);
        std::future::pending().await
    }
}

impl RemoteSum {
    pub(super) fn handle(&self) -> JobHandle {
        let (sender, pending_total) = (self.sender.clone(), self.pending_total.clone());
        JobHandle { sender, id: self.id, pending_total, is_replaying: self.is_replaying.clone() }
    }

    /// Reads the rounds that the job replays, and ties its masks to them. `origin` is as in
    /// [`SavedRounds::open`]. This never returns if they are missing or have another origin.
    pub(super) async fn open_saved_rounds(&mut self, origin: Digest) {
        self.saved = match SavedRounds::open(self.round_file.clone(), origin, self.first_live_round)
        {
            Ok(saved) => saved,
            Err(CannotResume) => self.handle().cannot_resume().await,
        };
        if let Some(earlier) = self.saved.last_transcript() {
            self.masking.resume(self.first_live_round, earlier);
        }
    }

    /// Returns whether the job has replayed rounds that no live round has confirmed. Only a live round
    /// shows that all sites replayed the same attempt, so nothing may be signed before one.
    pub(super) fn is_unconfirmed(&self) -> bool {
        self.first_live_round > 0 && self.round <= self.first_live_round
    }

    /// Tells the coordinator why this site does not finish the job.
    pub(super) fn decline(&self, reason: DeclineReason) {
        tracing::warn!("declined a job: {reason}");
        self.sender.reply(self.id, Reply::Declined(reason));
    }

    /// Waits until the ledger has every withdrawal that this site has read, and returns the last edit.
    pub(super) async fn agree_withdrawals(&self) -> Result<u32, DeclineReason> {
        self.ledger_withdrawals.agree(&self.sender).await
    }

    /// Declines if the withdrawal list has become unreadable or has grown since the job began.
    ///
    /// The job may then hold sums over somebody who has withdrawn. The coordinator starts it again,
    /// and the new job finds out whether that is so.
    async fn check_withdrawals(&mut self) -> Result<(), DeclineReason> {
        match self.withdrawals {
            Some(at_start) if last_withdrawal(&self.sender.site).await? != at_start => {
                Err("its withdrawal list has just changed, so its work starts again".into())
            }
            _ => Ok(()),
        }
    }

    /// Runs one round, and returns the total once it has passed its check.
    ///
    /// If the check fails, this tells the coordinator and never returns. The job then does nothing
    /// more until the session drops it, so no code ever sees a wrong total. The same happens, before
    /// anything is uploaded, if the withdrawals have changed or a read has failed.
    async fn sum(&mut self, mine: Contribution) -> Contribution {
        if let Err(reason) = FailedRead::of_job().check().and(self.check_withdrawals().await) {
            self.decline(reason);
            return std::future::pending().await;
        }
        if let Some(replayed) = self.saved.replay(&mine) {
            let Ok(total) = replayed else { return self.handle().cannot_resume().await };
            self.round += 1;
            self.is_replaying.store(self.round < self.first_live_round, Relaxed);
            return total;
        }
        self.saved.save();
        let (digest, masked) = (mine.digest(), self.masking.mask(mine));
        let needed = RESERVED_BYTES_PER_UPLOAD_BYTE * masked.size_bytes();
        self.reservation.take_if(|reservation| reservation.bytes() < needed);
        self.reservation.get_or_insert_with(|| self.sender.link.reserve(needed));
        let total = self.pending_total.expect(self.round);
        self.sender.reply(self.id, Reply::Upload { round: self.round, masked });
        self.round += 1;
        if let Ok(total) = total.await {
            match self.masking.unmask(&total) {
                Ok(total) => {
                    self.saved.note(digest, self.masking.transcript(), &total);
                    return total;
                }
                Err(error) => {
                    let coordinator = &self.sender.coordinator;
                    tracing::error!(%coordinator, "a total failed its check: {error}");
                    self.sender.reply(self.id, Reply::CheckFailed(error.to_string()));
                }
            }
        }
        std::future::pending().await
    }
}

impl SecureSum for RemoteSum {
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
