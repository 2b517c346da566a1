//! Records the replies that each site owes, and finds those that one scan is waiting for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cofit_core::{Digest, SiteSet};
use cofit_protocol::site::AnyId;

/// What an exchange is for, and so which scans wait for its replies.
pub(crate) enum Purpose {
    /// The key exchange of an epoch, which every scan on these sites needs.
    Keys(SiteSet),
    /// A job for the scans or other requests with these digests. Scans may wait behind it in `queue`.
    Job { scans: Vec<Digest>, queue: Option<Queue> },
}

/// A queue in which a scan can wait for other scans' jobs, without having a job of its own.
#[derive(Clone, PartialEq)]
pub(crate) enum Queue {
    /// The jobs that use the history of scans, which each site runs one at a time.
    History,
    /// The batch jobs of this site set.
    Batches(SiteSet),
}

/// Identifies one awaited reply on one connection. Later requests have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DebtId(pub u64);

/// Tells an observer whether an awaited reply has come. It never does if its job was abandoned.
#[derive(Clone, Default)]
pub(crate) struct Receipt {
    is_answered: Arc<AtomicBool>,
    /// Whether the reply takes a job further than the site has taken it before.
    pub is_progress: bool,
}

/// One awaited reply.
struct Debt {
    id: DebtId,
    exchange: AnyId,
    purpose: Arc<Purpose>,
    /// Whether the site answered this round in an earlier attempt at the job.
    is_repeat: bool,
    receipt: Receipt,
}

/// The replies that are awaited on one connection.
#[derive(Default)]
pub(crate) struct Debts(BTreeMap<DebtId, Debt>);

impl Receipt {
    pub(crate) fn mark_answered(&self) {
        self.is_answered.store(true, Relaxed);
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.is_answered.load(Relaxed)
    }
}

impl Debts {
    pub(super) fn insert(
        &mut self,
        id: DebtId,
        exchange: AnyId,
        purpose: Arc<Purpose>,
        is_repeat: bool,
    ) {
        let is_progress = !is_repeat && matches!(*purpose, Purpose::Job { .. });
        let receipt = Receipt { is_progress, ..Receipt::default() };
        self.0.insert(id, Debt { id, exchange, purpose, is_repeat, receipt });
    }

    pub(super) fn remove(&mut self, id: DebtId) -> Option<Receipt> {
        self.0.remove(&id).map(|debt| debt.receipt)
    }

    pub(super) fn count(&self) -> u32 {
        self.0.len() as u32
    }

    /// Returns the replies that are owed to the watched scans on `sites`, and those ahead of the oldest of them.
    /// A repeated round counts only if it is ahead, since a gateway whose workers hang can still
    /// answer it from the sums that it has kept.
    pub(crate) fn to_scans(
        &self,
        is_watched: impl Fn(&Digest) -> bool,
        sites: &SiteSet,
    ) -> Vec<Receipt> {
        let is_own = |debt: &Debt| match &*debt.purpose {
            Purpose::Keys(of) => of == sites,
            Purpose::Job { scans, .. } => scans.iter().any(&is_watched),
        };
        let Some(oldest) = self.0.values().find(|debt| is_own(debt)) else { return Vec::new() };
        self.receipts(|debt| debt.is_ahead_of(oldest) || (is_own(debt) && !debt.is_repeat))
    }

    /// Returns the oldest reply that is owed to a job in `wanted`, and those that are ahead of it.
    pub(crate) fn to_queue(&self, wanted: &Queue) -> Vec<Receipt> {
        let oldest = self.0.values().find(|debt| {
            matches!(&*debt.purpose, Purpose::Job { queue: Some(queue), .. } if queue == wanted)
        });
        oldest.map_or_else(Vec::new, |oldest| self.receipts(|debt| debt.is_ahead_of(oldest)))
    }

    fn receipts(&self, is_wanted: impl Fn(&Debt) -> bool) -> Vec<Receipt> {
        self.0.values().filter(|debt| is_wanted(debt)).map(|debt| debt.receipt.clone()).collect()
    }
}

impl Debt {
    /// Returns whether this is `other`, or a sound site may send it first. A link carries replies in
    /// the order of their requests, and workers serve the oldest job first. Nothing that starts later
    /// is ahead, so other requests cannot make a stuck site look busy for ever.
    fn is_ahead_of(&self, other: &Self) -> bool {
        self.id <= other.id || self.exchange <= other.exchange
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_waits_for_its_own_replies_and_earlier_work_but_not_for_later_work() {
        let (mut debts, sites) = (Debts::default(), SiteSet::default());
        let (scan, queue) = (Digest::of("a scan", &()), Queue::Batches(sites.clone()));
        let job = |scans, queue| Arc::new(Purpose::Job { scans, queue });
        debts.insert(DebtId(11), AnyId(2), job(Vec::new(), Some(queue.clone())), false);
        assert!(debts.to_scans(|it| *it == scan, &sites).is_empty());
        debts.insert(DebtId(12), AnyId(3), job(vec![scan], Some(queue.clone())), false);
        debts.insert(DebtId(13), AnyId(4), job(Vec::new(), None), false);
        debts.insert(DebtId(14), AnyId(1), job(Vec::new(), None), false);
        debts.insert(DebtId(15), AnyId(5), job(vec![scan], Some(queue.clone())), false);
        assert!(debts.to_queue(&Queue::History).is_empty());
        let (of_scan, of_queue) =
            (debts.to_scans(|it| *it == scan, &sites), debts.to_queue(&queue));
        assert_eq!((of_scan.len(), of_queue.len()), (4, 2));
        debts.remove(DebtId(13)).unwrap().mark_answered();
        assert!(!of_scan.iter().chain(&of_queue).any(Receipt::is_answered));
    }

    #[test]
    fn a_repeated_round_counts_only_if_it_is_ahead() {
        let (scan, sites) = (Digest::of("a scan", &()), SiteSet::default());
        let job = Arc::new(Purpose::Job { scans: vec![scan], queue: None });
        // The first is the oldest, the second is of an earlier job, and the last is no repeat.
        let owed = [(2, true), (1, true), (3, true), (4, false)];
        for (answered, counts) in (0..).zip([true, true, false, true]) {
            let mut debts = Debts::default();
            for (id, (exchange, is_repeat)) in (0..).zip(owed) {
                debts.insert(DebtId(id), AnyId(exchange), job.clone(), is_repeat);
            }
            let receipts = debts.to_scans(|it| *it == scan, &sites);
            debts.remove(DebtId(answered)).unwrap().mark_answered();
            assert_eq!(receipts.iter().any(Receipt::is_answered), counts, "{answered}");
        }
    }
}
