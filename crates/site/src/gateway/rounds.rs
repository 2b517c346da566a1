use cofit_masking::{Contribution, Masked, Rounds};
use cofit_protocol::site::{Reply, Ticket};
use cofit_study::SecureSum;
use tokio::sync::mpsc;

use super::outlet::Outlet;

/// One job's secure sums, over a link to a coordinator.
pub struct LinkedSum {
    pub outlet: Outlet,
    pub ticket: Ticket,
    pub seat: usize,
    pub seats: usize,
    pub rounds: Rounds,
    pub round: u32,
    pub totals: mpsc::Receiver<(u32, Masked)>,
}

impl LinkedSum {
    /// Returns only with a total that has passed its check. Otherwise the job just stops here.
    async fn sum(&mut self, mine: Contribution) -> Contribution {
        let masked = self.rounds.mask(mine);
        self.outlet.reply(self.ticket, Reply::Upload { round: self.round, masked });
        while let Some((round, total)) = self.totals.recv().await {
            if round != self.round {
                continue;
            }
            self.round += 1;
            match self.rounds.open(&total) {
                Ok(total) => return total,
                Err(error) => {
                    tracing::error!(coordinator = %self.outlet.coordinator, "bad total: {error}");
                    self.outlet.reply(self.ticket, Reply::Broken(error.to_string()));
                    break;
                }
            }
        }
        std::future::pending().await
    }
}

impl SecureSum for LinkedSum {
    fn seats(&self) -> usize {
        self.seats
    }

    fn seat(&self) -> usize {
        self.seat
    }

    async fn words(&mut self, mine: Vec<i64>) -> Vec<i64> {
        match self.sum(Contribution::Words(mine)).await {
            Contribution::Words(total) => total,
            Contribution::Reals(_) => unreachable!("a checked total has its upload's shape"),
        }
    }

    async fn reals(&mut self, mine: Vec<f64>) -> Vec<f64> {
        match self.sum(Contribution::Reals(mine)).await {
            Contribution::Reals(total) => total,
            Contribution::Words(_) => unreachable!("a checked total has its upload's shape"),
        }
    }
}
