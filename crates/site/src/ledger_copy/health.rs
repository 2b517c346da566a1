//! Keeps the latest verdict on one database of a site's copy.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::watch;

use super::CopyError;

/// Whether a database can be relied on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The latest error, unless a check has passed since.
    pub fault: Option<CopyError>,
    /// Rises whenever the database fails, recovers or is found to lack something. What the site
    /// has said about its contents is then void.
    pub revision: u64,
}

/// Holds the [`Verdict`] on a database. No method waits for the disk.
#[derive(Default)]
pub struct Health {
    verdict: watch::Sender<Verdict>,
    incidents: AtomicU64,
}

impl Health {
    /// Returns the present verdict.
    pub fn verdict(&self) -> Verdict {
        self.verdict.borrow().clone()
    }

    /// Returns a receiver that is notified of each new revision.
    pub fn subscribe(&self) -> watch::Receiver<Verdict> {
        self.verdict.subscribe()
    }

    /// Records an error. The database then takes no write until a check has passed.
    pub fn record_fault(&self, error: &CopyError) {
        self.verdict.send_if_modified(|verdict| {
            let earlier = verdict.fault.replace(error.clone());
            if earlier.as_ref() != Some(error) {
                tracing::error!("{error}");
            }
            verdict.revision += u64::from(earlier.is_none());
            earlier.is_none()
        });
    }

    pub(super) fn record_passed_check(&self) {
        self.verdict.send_if_modified(|verdict| {
            let has_recovered = verdict.fault.take().is_some();
            if has_recovered {
                tracing::info!("the site's copy of the ledger can be used again");
                verdict.revision += 1;
            }
            has_recovered
        });
    }

    /// Returns how often the database itself has failed or lacked something. Unlike the revision, this does
    /// not rise when a check is only slow, which would call for the same slow check again.
    pub(super) fn incidents(&self) -> u64 {
        self.incidents.load(SeqCst)
    }

    /// Records an error that the database itself has given.
    pub(super) fn record_incident(&self, error: &CopyError) {
        self.incidents.fetch_add(1, SeqCst);
        self.record_fault(error);
    }

    pub(super) fn record_loss(&self) {
        self.incidents.fetch_add(1, SeqCst);
        self.verdict.send_modify(|verdict| verdict.revision += 1);
    }
}
