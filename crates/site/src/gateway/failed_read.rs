//! Ends a job with a decline once this site's disk has failed to read its offsets.
//!
//! Offsets are read deep within the disclosure checks, which take any error for a fault of the files:
//! they fail the scan, or count its columns as changed. The failure is therefore noted beside the job,
//! which uploads and signs nothing more. The coordinator then starts it again.

use std::sync::{Arc, OnceLock};

use cofit_phenotypes::TableError;

use super::decline::DeclineReason;

tokio::task_local! {
    static OF_JOB: FailedRead;
}

/// Runs `job`, and declines whatever its outcome if it has noted a failed read.
pub(super) async fn watch_reads<T>(
    job: impl Future<Output = Result<T, DeclineReason>>,
) -> Result<T, DeclineReason> {
    let failed_read = FailedRead::default();
    let outcome = OF_JOB.scope(failed_read.clone(), job).await;
    failed_read.check().and(outcome)
}

/// The first failed read of one job, if it has had one.
#[derive(Clone, Default)]
pub(super) struct FailedRead(Arc<OnceLock<TableError>>);

impl FailedRead {
    /// Returns the handle of the job that this task runs, which may be passed to other threads.
    pub(super) fn of_job() -> Self {
        OF_JOB.try_with(Self::clone).unwrap_or_default()
    }

    /// Remembers `error` if it is a failed read.
    pub(super) fn note(&self, error: &TableError) {
        if error.is_failed_read() {
            self.0.get_or_init(|| error.clone());
        }
    }

    /// Declines if a read has failed.
    pub(super) fn check(&self) -> Result<(), DeclineReason> {
        let decline = |error| Err(format!("its offsets cannot be used yet: {error}").into());
        self.0.get().map_or(Ok(()), decline)
    }
}
