//! Takes and renews the ledger's leases, which give one coordinator at a time the right to drive a
//! scan or to run an admission.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cofit_ledger::{Lease, LedgerError};
use tokio::time::sleep;

use crate::Coordinator;

/// How long a dead coordinator's scans wait before another can take them. This affects only speed:
/// safety depends on the lease's fencing token.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(10);
/// How often a lease is renewed. Several renewals can fail before it expires.
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(2500);

impl Coordinator {
    /// Takes or renews the lease `name`, or returns `None` if another coordinator holds it.
    pub(crate) async fn take_lease(&self, name: &str) -> Result<Option<Lease>, LedgerError> {
        let lease = self.view.ledger.lease(name, &self.name, LEASE_DURATION).await;
        lease
            .map(|lease| lease.filter(|lease| !self.is_replaced_in(lease.term)))
            .inspect(|_| self.view.forget_old_write_error())
            .or_else(|error| self.view.record_write_error(Err(error)))
    }

    /// Returns whether another process of this coordinator has begun `term`. It has the same name, and
    /// so gets the same tokens. If the charter lists no other coordinator, nobody else begins a term.
    fn is_replaced_in(&self, term: u64) -> bool {
        let is_replaced = term > self.replication.term.load(SeqCst) && !self.has_rivals();
        if is_replaced && self.replaced_in_term.swap(term, SeqCst) != term {
            tracing::error!("another process has replaced this one, so it drives no scan; end it");
        }
        is_replaced
    }

    /// Invalidates the lease `name` whoever holds it, so that nothing more is written under it.
    ///
    /// Renewing a lease in its holder's name gives its token, and taking a free one replaces that.
    pub(crate) async fn revoke_lease(&self, name: &str) -> Result<(), LedgerError> {
        let ledger = &self.view.ledger;
        let leases = ledger.leases().await?;
        let holder = leases.iter().find(|(held, _)| held == name).map_or(&self.name, |(_, by)| by);
        match ledger.lease(name, holder, LEASE_DURATION).await? {
            Some(lease) => ledger.release(&lease).await,
            // Another coordinator has taken it since, which has invalidated the earlier token.
            None => Ok(()),
        }
    }

    /// Runs `work` while renewing the lease, and then releases the lease.
    ///
    /// # Errors
    ///
    /// Cancels `work` and returns [`LedgerError::Fenced`] if the lease is lost.
    pub(crate) async fn while_holding<T>(
        &self,
        lease: &Lease,
        work: impl Future<Output = T>,
    ) -> Result<T, LedgerError> {
        let lost = async {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                // While reads hang, so does the work, and the lease must pass to another coordinator.
                self.view.ledger.head().await.ok();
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
        // If the release fails, the lease expires by itself.
        self.view.ledger.release(lease).await.ok();
        Ok(outcome)
    }
}
