use std::sync::{Arc, Mutex};

use cofit_core::SecureSum;
use cofit_masking::{Contribution, Masked, MaskingSession};
use cofit_protocol::site::{JobId, Reply};
use cofit_transport::Reservation;
use tokio::sync::oneshot;

use super::audit::Outlet;

/// Between rounds a job keeps its totals, and what it has worked out from them.
const KEPT_PER_UPLOAD_BYTE: usize = 2;

/// One job's secure sums, over a link to a coordinator.
pub struct LinkedSum {
    pub outlet: Outlet,
    pub ticket: JobId,
    pub site_index: usize,
    pub site_count: usize,
    pub rounds: MaskingSession,
    pub round: u32,
    pub awaited: Awaited,
    /// Stands for the job's numbers, by its largest round so far.
    pub held: Option<Reservation>,
}

/// The total that a job is waiting for. Any other is dropped, so none can be parked in our memory.
#[derive(Clone, Default)]
pub struct Awaited(Arc<Mutex<Option<Expectation>>>);

type Expectation = (u32, oneshot::Sender<Masked>);

impl Awaited {
    fn expect(&self, round: u32) -> oneshot::Receiver<Masked> {
        let (to_job, total) = oneshot::channel();
        *self.0.lock().expect("no holder panicked") = Some((round, to_job));
        total
    }

    pub fn deliver(&self, round: u32, total: Masked) {
        let mut awaited = self.0.lock().expect("no holder panicked");
        if let Some((_, to_job)) = awaited.take_if(|(awaited, _)| *awaited == round) {
            drop(to_job.send(total));
        }
    }
}

impl LinkedSum {
    /// Returns only with a total that has passed its check. Otherwise the job just stops here.
    async fn sum(&mut self, mine: Contribution) -> Contribution {
        let masked = self.rounds.mask(mine);
        let kept = KEPT_PER_UPLOAD_BYTE * masked.size_bytes();
        self.held.take_if(|held| held.bytes() < kept);
        self.held.get_or_insert_with(|| self.outlet.sender.reserve(kept));
        let total = self.awaited.expect(self.round);
        self.outlet.reply(self.ticket, Reply::Upload { round: self.round, masked });
        self.round += 1;
        if let Ok(total) = total.await {
            match self.rounds.unmask(&total) {
                Ok(total) => return total,
                Err(error) => {
                    tracing::error!(coordinator = %self.outlet.coordinator, "bad total: {error}");
                    self.outlet.reply(self.ticket, Reply::CheckFailed(error.to_string()));
                }
            }
        }
        std::future::pending().await
    }
}

impl SecureSum for LinkedSum {
    fn site_count(&self) -> usize {
        self.site_count
    }

    fn site_index(&self) -> usize {
        self.site_index
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        match self.sum(Contribution::Words(mine)).await {
            Contribution::Words(total) => total,
            Contribution::Reals(_) => unreachable!("a checked total has its upload's shape"),
        }
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        match self.sum(Contribution::Reals(mine)).await {
            Contribution::Reals(total) => total,
            Contribution::Words(_) => unreachable!("a checked total has its upload's shape"),
        }
    }
}
