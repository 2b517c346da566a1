//! Tells the coordinators while the site makes a long computation that takes no rounds, so that its
//! silence does not count towards any scan's site timeout.

use cofit_protocol::site::FromSite;
use tokio::sync::watch;

use super::audit::AuditedSender;

/// Counts the long computations that are under way.
#[derive(Clone, Default)]
pub(super) struct LongComputations(watch::Sender<usize>);

/// Stands for one long computation until it is dropped.
pub(super) struct LongComputation(watch::Sender<usize>);

impl LongComputations {
    /// Notes that a computation has begun. It may wait only for the workers, whose silence is reported
    /// separately.
    pub(super) fn begin(&self) -> LongComputation {
        self.0.send_modify(|count| *count += 1);
        LongComputation(self.0.clone())
    }
}

impl Drop for LongComputation {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

/// Tells one coordinator when the first computation begins, and when the last one ends.
pub(super) async fn report(sender: AuditedSender) {
    let (mut count, mut reported) = (sender.site.computing.0.subscribe(), false);
    while count.wait_for(|&count| (count > 0) != reported).await.is_ok() {
        reported = !reported;
        sender.send(&FromSite::Computing(reported));
    }
}
