//! Takes and renews the ledger's leases, which give one coordinator at a time the right to drive a
//! scan or to run an admission.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_ledger::{Lease, LedgerError};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::ledger_view::{LedgerStatus, LedgerView};
use crate::lock;
use crate::replication::Replication;

/// How long a dead coordinator's scans wait before another can take them. This affects only speed:
/// safety depends on the lease's fencing token.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(10);
/// How often a lease is renewed. Several renewals can fail before it expires.
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(2500);

/// The leases of one coordinator.
pub(crate) struct Leases {
    /// The coordinator's name, under which the ledger lists its leases.
    holder: String,
    view: Arc<LedgerView>,
    replication: Arc<Replication>,
    /// The leases under which work is running. Dropping a lease's sender cancels that work.
    held: Mutex<Vec<(Lease, oneshot::Sender<()>)>>,
    /// The last term in which this process has logged that it was replaced.
    replaced_in_term: AtomicU64,
}

impl Leases {
    pub(crate) fn new(holder: &str, view: Arc<LedgerView>, replication: Arc<Replication>) -> Self {
        let (held, replaced_in_term) = Default::default();
        Self { holder: holder.into(), view, replication, held, replaced_in_term }
    }

    /// Renews all held leases in one commit at a time, however many scans run. It never returns.
    pub(crate) async fn renew_regularly(self: Arc<Self>) {
        let Self { held: held_leases, view, holder, .. } = &*self;
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let mut held = std::mem::take(&mut *lock(held_leases));
            held.retain(|(_, work)| !work.is_closed());
            if held.is_empty() {
                self.retry_failed_write().await;
                continue;
            }
            // While reads hang, so does the work, and the leases must pass to another coordinator.
            view.ledger.head().await.ok();
            let leases = Vec::from_iter(held.iter().map(|(lease, _)| lease.clone()));
            match view.ledger.renew(&leases, holder, LEASE_DURATION).await {
                Ok(renewed) => {
                    view.forget_old_write_error();
                    let renewed =
                        BTreeMap::from_iter(renewed.iter().map(|lease| (&lease.name, lease)));
                    held.retain(|(lease, _)| renewed.get(&lease.name) == Some(&lease));
                }
                failed => drop(view.record_write_error(failed)),
            }
            lock(held_leases).append(&mut held);
        }
    }

    /// Takes or renews the lease `name`, or returns `None` if another coordinator holds it.
    pub(crate) async fn take(&self, name: &str) -> Result<Option<Lease>, LedgerError> {
        let lease = self.view.ledger.lease(name, &self.holder, LEASE_DURATION).await;
        lease
            .map(|lease| lease.filter(|lease| !self.is_replaced_in(lease.term)))
            .inspect(|_| self.view.forget_old_write_error())
            .or_else(|error| self.view.record_write_error(Err(error)))
    }

    /// Tries a small write if the last one failed, so that an idle coordinator does not go on reporting
    /// a fault that is over.
    async fn retry_failed_write(&self) {
        let is_verified = *self.view.status.borrow() == LedgerStatus::Verified;
        if is_verified
            && self.view.write_error().is_some()
            && let Ok(Some(lease)) = self.take(&format!("probe/{}", self.holder)).await
        {
            self.view.ledger.release(&lease).await.ok();
        }
    }

    /// Returns whether another process of this coordinator has begun `term`. It has the same name, and
    /// so gets the same tokens. If the charter lists no other coordinator, nobody else begins a term.
    fn is_replaced_in(&self, term: u64) -> bool {
        let is_alone = || self.view.charter().coordinators.iter().all(|it| it.name == self.holder);
        let is_replaced = term > self.replication.term.load(SeqCst) && is_alone();
        if is_replaced && self.replaced_in_term.swap(term, SeqCst) != term {
            tracing::error!("another process has replaced this one, so it drives no scan; end it");
        }
        is_replaced
    }

    /// Invalidates the lease `name` whoever holds it, so that nothing more is written under it.
    ///
    /// Renewing a lease in its holder's name gives its token, and taking a free one replaces that.
    pub(crate) async fn revoke(&self, name: &str) -> Result<(), LedgerError> {
        let ledger = &self.view.ledger;
        let leases = ledger.leases().await?;
        let holder =
            leases.iter().find(|(held, _)| held == name).map_or(&self.holder, |(_, by)| by);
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
        let (on_loss, lost) = oneshot::channel();
        lock(&self.held).push((lease.clone(), on_loss));
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            _ = lost => return Err(LedgerError::Fenced),
        };
        // If the release fails, the lease expires by itself.
        self.view.ledger.release(lease).await.ok();
        Ok(outcome)
    }
}
