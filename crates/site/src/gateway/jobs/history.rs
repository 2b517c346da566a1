//! What the jobs on the history of scans have in common: they lock it, restore its lost records from
//! the ledger, and end in a signed update.

use std::collections::BTreeSet;
use std::sync::Arc;

use cofit_core::sum::SharedSum;
use cofit_core::{Digest, SecureSum, SiteSet, side_by_side};
use cofit_disclosure::checks::{History, HistoryError, HistoryRecord, agree};
use cofit_protocol::history::{HistoryJob, HistoryOutcome, HistoryTask, HistoryUpdate};
use cofit_protocol::site::Reply;
use tokio::sync::MutexGuard;

use super::site_job::{SiteJob, has_columns_from};
use super::{DeclineReason, GatewayState, VerifiedScan, admit, freeze, rebuild};
use crate::blocking::block_in_place_future;
use crate::gateway::audit::AuditedSender;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::failed_read::watch_reads;
use crate::gateway::rounds::JobHandle;
use crate::gateway::rounds::RemoteSum;

/// The most lost records that a site asks for at once, so that all requests fit one gather.
const MAX_LACKING: usize = 4096;

/// The new record of the history, if there is one, and what the sites decided.
pub(super) type HistoryJobResult = (Option<HistoryRecord>, HistoryOutcome);

/// Why a job on the history ends before it has decided anything.
pub(super) enum Interruption {
    /// This site declines.
    Declined(DeclineReason),
    /// Some site lacks each of these records of the ledger.
    Lacking(Vec<Digest>),
}

impl<T: Into<DeclineReason>> From<T> for Interruption {
    fn from(reason: T) -> Self {
        Self::Declined(reason.into())
    }
}

/// A job that uses the history of scans.
pub(super) struct VerifiedHistoryJob {
    pub job: HistoryJob,
    /// The verified request of each candidate, if the job is an admission.
    pub scans: Vec<Arc<VerifiedScan>>,
}

impl SiteJob for VerifiedHistoryJob {
    fn subject(&self) -> Digest {
        Digest::of("cofit history job", &self.job)
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        self.scans.first().map(|scan| &*scan.freeze)
    }

    fn reads(&self, chunk: u32) -> bool {
        self.scans.is_empty() || self.scans.iter().any(|scan| has_columns_from(scan, chunk))
    }

    fn honours_withdrawals(&self) -> bool {
        !matches!(self.job.task, HistoryTask::Freeze(_))
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let handle = &sum.handle();
        let (sender, job) = (&handle.sender, &self.job);
        let run = HistoryRun { site: &sender.site, sender, handle, sites: &sites, job };
        let record = block_in_place_future(watch_reads(run.run(&self.scans, sum))).await;
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for VerifiedHistoryJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.job.task {
            HistoryTask::Admit { .. } => write!(f, "the admission of {} scans", self.scans.len()),
            HistoryTask::Rebuild { .. } => f.write_str("a rebuild of the history"),
            HistoryTask::Freeze(_) => f.write_str("the acceptance of a freeze"),
        }
    }
}

/// One site's view of a job on the history.
pub(super) struct HistoryRun<'a> {
    pub site: &'a GatewayState,
    pub sender: &'a AuditedSender,
    pub handle: &'a JobHandle,
    pub sites: &'a SiteSet,
    pub job: &'a HistoryJob,
}

impl<'a> HistoryRun<'a> {
    /// Runs the job. `scans` are the verified requests of an admission's candidates.
    pub(super) async fn run(
        &self,
        scans: &[Arc<VerifiedScan>],
        sum: &mut impl SecureSum,
    ) -> Result<HistoryUpdate, DeclineReason> {
        let work = async {
            match &self.job.task {
                HistoryTask::Admit { candidates, .. } => {
                    admit::decide(self, candidates, scans, sum).await
                }
                HistoryTask::Rebuild { request, earlier } => {
                    rebuild::run(self, request, earlier, sum).await
                }
                HistoryTask::Freeze(request) => freeze::accept(self, request, sum).await,
            }
        };
        let pending_total = &self.handle.pending_total;
        let Some(outcome) = self.site.history.turns.run(self.sites, pending_total, work).await
        else {
            // This is no decline, which the coordinator would count against this site.
            tracing::warn!("another site is slow to check its history, so another job goes first");
            self.handle.reply(Reply::GaveWay);
            return std::future::pending().await;
        };
        let (record, outcome) = match outcome {
            Ok(outcome) => outcome,
            Err(Interruption::Lacking(ids)) => (None, HistoryOutcome::Lacking(ids)),
            Err(Interruption::Declined(reason)) => return Err(reason),
        };
        Ok(HistoryUpdate { sites: self.sites.clone(), record, outcome })
    }

    /// Locks the history, and completes it from the ledger and from the other sites.
    ///
    /// A job should read its files first, so that a read that hangs blocks no other job.
    pub(super) async fn history(
        &self,
        sum: &mut impl SecureSum,
    ) -> Result<MutexGuard<'a, History>, Interruption> {
        Ok(self.history_and_vote(|_| false, sum).await?.0)
    }

    /// Does the same, and finds in the same round whether `holds` is true of any site's history.
    pub(super) async fn history_and_vote(
        &self,
        holds: impl Fn(&History) -> bool,
        sum: &mut impl SecureSum,
    ) -> Result<(MutexGuard<'a, History>, bool), Interruption> {
        let mut guard = self.site.history.try_lock(self.sites, self.handle).await;
        loop {
            let lacking = guard.as_mut().map(|history| self.restore(history)).transpose()?;
            let votes = [guard.is_none(), guard.as_deref().is_some_and(&holds)].map(i64::from);
            let summary = guard.as_ref().and_then(|history| history.summary());
            let report = (summary.is_some(), summary.unwrap_or_default());
            let compare = |mut sum| async move {
                side_by_side(
                    &mut sum,
                    |mut sum| async move { sum.all_gather(lacking.unwrap_or_default()).await },
                    |mut sum| async move { super::gather(report, &mut sum).await },
                )
                .await
            };
            let vote = |mut sum: SharedSum| async move { sum.sum_i64(votes.into()).await };
            let ((lacking, reports), votes) = side_by_side(sum, compare, vote).await;
            let Some(mut history) = guard.take().filter(|_| votes[0] == 0) else {
                let consortium = self.site.consortium(self.sites);
                guard = Some(self.site.history.lock(&consortium, self.handle, sum).await);
                continue;
            };
            let lacking = lacking.concat();
            let lacking: BTreeSet<_> = lacking.as_chunks().0.iter().copied().map(Digest).collect();
            if !lacking.is_empty() {
                return Err(Interruption::Lacking(Vec::from_iter(lacking)));
            }
            if reports.iter().any(|theirs| *theirs != (true, report.1)) {
                agree(&mut history, sum).await.map_err(unusable)?;
            }
            return Ok((history, votes[1] != 0));
        }
    }

    /// Adds the records that came with the job, and returns the ids of those that only the ledger has.
    fn restore(&self, history: &mut History) -> Result<Vec<u8>, DeclineReason> {
        crate::gateway::standby_erasure::follow_rebuild(self.site, history);
        for update in &self.job.restored {
            let update = update.verify_published(self.site.charter()).map_err(|e| e.to_string())?;
            update.record.map(|record| history.insert(record)).transpose().map_err(unusable)?;
        }
        let mut lacking = Vec::new();
        for &id in &self.job.ledger_records {
            if !history.note_in_ledger(id).map_err(unusable)? {
                lacking.push(id);
            }
        }
        Ok(lacking.iter().take(MAX_LACKING).flat_map(|id| id.0).collect())
    }

    /// Writes a line to the audit log and syncs it, or declines.
    pub(super) fn audit(&self, line: &str) -> Result<(), DeclineReason> {
        match self.sender.audit_durably(line) {
            true => Ok(()),
            false => Err("it cannot write its audit log".into()),
        }
    }
}

/// Logs why this site cannot use its history, and returns that as a reason to decline.
pub(super) fn unusable(error: HistoryError) -> DeclineReason {
    tracing::error!("{error}");
    error.to_string().into()
}
