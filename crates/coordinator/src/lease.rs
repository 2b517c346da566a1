use std::time::Duration;

use cofit_ledger::{Lease, LedgerError};
use tokio::time::sleep;

use crate::Coordinator;

/// A dead coordinator's scans wait this long for another. Safety rests on the token, not on this.
pub const TERM: Duration = Duration::from_secs(10);
pub const RENEWAL: Duration = Duration::from_millis(2500);

impl Coordinator {
    pub(crate) async fn take_lease(&self, name: &str) -> Result<Option<Lease>, LedgerError> {
        let lease = self.book.ledger.lease(name, &self.name, TERM).await;
        lease.or_else(|error| self.book.note_trouble(Err(error)))
    }

    /// Runs `work` while renewing the lease, and then gives the lease back.
    pub(crate) async fn holding<T>(
        &self,
        lease: &Lease,
        work: impl Future<Output = T>,
    ) -> Result<T, LedgerError> {
        let lost = async {
            loop {
                sleep(RENEWAL).await;
                if self.take_lease(&lease.name).await.is_ok_and(|held| held.as_ref() != Some(lease))
                {
                    return;
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            () = lost => return Err(LedgerError::Fenced),
        };
        // If this fails, the lease runs out by itself.
        self.book.ledger.release(lease).await.ok();
        Ok(outcome)
    }
}
