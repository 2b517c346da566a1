//! Lets only the oldest of a site set's batch jobs go on from their counts to their first reads.
//!
//! A row takes under a hundred bytes while it passes the filters, and about a thousand from its first read until
//! it is finished. So a coordinator can keep more jobs in flight than a gateway has memory for, and the younger ones
//! get through the filters' rounds meanwhile. A job waits only for those with lower ids. The ids are the same at all
//! sites, so no two jobs wait for each other. `journal/shorter-jobs.md` has the measurements.

use std::collections::BTreeMap;

use cofit_core::SiteSet;
use cofit_protocol::site::JobId;
use tokio::sync::watch;

/// A job reads once the older ones have fewer rows than this. They then take about 1.4 GB.
const MAX_OLDER_ROWS: usize = 1_400_000;

/// The rows of each job on one link that has not yet finished most of them.
#[derive(Clone, Default)]
pub struct FirstReadTurns(watch::Sender<BTreeMap<(SiteSet, JobId), usize>>);

/// One job's place in that order, which it keeps until this is dropped.
pub struct FirstReadTurn {
    all: FirstReadTurns,
    key: (SiteSet, JobId),
}

impl FirstReadTurns {
    /// Adds a job of so many `rows`. Those of other site sets do not count for it, since they may wait for a site
    /// that it does not need.
    pub fn join(&self, sites: SiteSet, id: JobId, rows: usize) -> FirstReadTurn {
        self.0.send_modify(|jobs| _ = jobs.insert((sites.clone(), id), rows));
        FirstReadTurn { all: self.clone(), key: (sites, id) }
    }
}

impl FirstReadTurn {
    fn is_due_among(&self, jobs: &BTreeMap<(SiteSet, JobId), usize>) -> bool {
        let older = jobs.range((self.key.0.clone(), JobId(0))..self.key.clone());
        older.map(|(_, rows)| rows).sum::<usize>() < MAX_OLDER_ROWS
    }

    /// Returns whether the job may read.
    pub(crate) fn is_due(&self) -> bool {
        self.is_due_among(&self.all.0.borrow())
    }

    /// Returns once it may.
    pub(crate) async fn until_due(&self) {
        self.all.0.subscribe().wait_for(|jobs| self.is_due_among(jobs)).await.ok();
    }
}

impl Drop for FirstReadTurn {
    fn drop(&mut self) {
        self.all.0.send_modify(|jobs| _ = jobs.remove(&self.key));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_job_waits_only_for_older_ones_of_its_site_set_in_whatever_order_they_came() {
        let turns = FirstReadTurns::default();
        let sites = |name: &str| SiteSet::from_iter([name.into()]);
        let [third, first, second] =
            [3, 1, 2].map(|id| turns.join(sites("a"), JobId(id), MAX_OLDER_ROWS / 2));
        let elsewhere = turns.join(sites("b"), JobId(4), 1);
        assert!([&first, &second, &elsewhere].iter().all(|job| job.is_due()));
        let mut waiting = Box::pin(third.until_due());
        assert!(waiting.as_mut().now_or_never().is_none());
        drop(second);
        assert!(waiting.now_or_never().is_some());
    }
}
