//! Runs one job on the history of scans, and gives the sites any of its records that they have lost.

use cofit_core::{Digest, SiteSet};
use cofit_ledger::Entry;
use cofit_protocol::history::{HistoryJob, HistoryOutcome, HistoryTask, HistoryUpdate};
use cofit_protocol::site::Job;
use cofit_protocol::{Certified, keys};

use super::AdmissionEvent;
use crate::Coordinator;
use crate::ledger_view::LedgerEvent;
use crate::scan::RunError;
use crate::sites::{CertifiedOutput, JobAttempts, JobFailure, SharedJobContext, UploadedBytes};

/// The most bytes of lost records that one job carries, unless a single record is larger.
const MAX_RESTORED_BYTES: usize = 16 << 20;

impl Coordinator {
    /// Runs `task` on `sites`. It waits for disconnected sites without a time limit, so the caller
    /// must cancel it.
    pub(super) async fn run_history_job(
        &self,
        sites: &SiteSet,
        task: HistoryTask,
        context: Option<&SharedJobContext>,
        uploaded: &UploadedBytes,
    ) -> Result<CertifiedOutput<HistoryUpdate>, RunError> {
        let (mut records, has_earlier_scans) = {
            let registry = self.view.registry.borrow();
            (registry.history.records.clone(), registry.earlier_scans().next().is_some())
        };
        let mut restored = Vec::new();
        loop {
            let job = HistoryJob {
                ledger_records: records.keys().copied().collect(),
                restored: std::mem::take(&mut restored),
                has_earlier_scans,
                task: task.clone(),
            };
            let mut attempts = JobAttempts::new(sites, Job::History(job.into()), context, uploaded);
            let output = self.epochs.complete::<HistoryUpdate>(&mut attempts).await?;
            let HistoryOutcome::Lacking(lacking) = &output.record.outcome else {
                return Ok(output);
            };
            let mut bytes = 0;
            for id in lacking {
                let Some(update) = records.get(id).filter(|_| bytes < MAX_RESTORED_BYTES) else {
                    continue;
                };
                let certified = self.history_update(update).await?;
                bytes += certified.to_bytes().len();
                restored.push(certified);
                // Each record is sent once, so that this loop ends whatever the sites reply.
                records.remove(id);
            }
            if restored.is_empty() {
                let reason = "the sites ask for records that the ledger does not have";
                return Err(JobFailure::CheckFailed(reason.into()).into());
            }
        }
    }

    /// Reads an update of the history from the ledger, without checking its signatures.
    pub(crate) async fn history_update(
        &self,
        digest: &Digest,
    ) -> Result<Certified<HistoryUpdate>, RunError> {
        let bytes = self.view.document(&keys::history_update(digest)).await?;
        Ok(Certified::from_bytes(&bytes).map_err(|e| JobFailure::CheckFailed(e.to_string()))?)
    }
}

/// Returns the ledger entries that store an update, followed by `events`.
pub(super) fn entries(
    output: &CertifiedOutput<HistoryUpdate>,
    events: impl IntoIterator<Item = AdmissionEvent>,
) -> Vec<Entry> {
    let update = output.certified.digest();
    let document =
        Entry::Document { key: keys::history_update(&update), body: output.certified.to_bytes() };
    let recorded = output.record.record.iter();
    let recorded = recorded.map(|record| AdmissionEvent::Recorded { record: record.id(), update });
    let events = recorded.chain(events).map(|event| LedgerEvent::Admission(event).entry(None));
    [document].into_iter().chain(events).collect()
}
