//! Decides which submissions with a request key are the same one.
//!
//! A trait that is submitted alone has the label `KEY`, and one of several has `KEY/TRAIT`. So all
//! submissions that can repeat or contradict each other have labels that agree up to the first slash.
//! Those take numbered places in the ledger, which stores one event for each place. A submission is
//! compared with all before its place, and tries the next if another takes that. So simultaneous
//! submissions have the outcome of successive ones, also at different coordinators.

use cofit_core::Digest;
use cofit_protocol::ScanRequest;

use crate::ledger_view::{RegisteredScan, ScanRegistry};

/// Returns a request's key up to its first slash.
fn stem(request: &ScanRequest) -> Option<&str> {
    request.labels.request_key.as_ref()?.split('/').next()
}

/// Returns the ledger's key for a submission in this `place`, or `None` if it has no request key.
pub(crate) fn event_key(request: &ScanRequest, place: usize) -> Option<String> {
    let stem = Digest::of("cofit request key", &stem(request)?);
    Some(format!("submission/{stem}/{place}"))
}

/// Returns a request's key in the form `KEY/TRAIT`.
fn key_with_trait(request: &ScanRequest) -> Option<String> {
    let key = request.labels.request_key.as_ref()?;
    let suffix = format!("/{}", request.analysis.phenotype);
    Some(if key.ends_with(&suffix) { key.clone() } else { format!("{key}{suffix}") })
}

impl ScanRegistry {
    /// Returns the analyst's scans that have this request's key, in either form.
    pub(crate) fn sharing_key(&self, analyst: &str, request: &ScanRequest) -> Vec<&RegisteredScan> {
        let Some(long) = key_with_trait(request) else { return Vec::new() };
        let shares = |other: &ScanRequest| {
            other.labels.request_key == request.labels.request_key
                || other.labels.request_key.as_ref() == Some(&long)
                || key_with_trait(other).as_ref() == Some(&long)
        };
        let own = self.scans.values().filter(|scan| scan.analyst == analyst);
        own.filter(|scan| shares(&scan.request.body)).collect()
    }

    /// Returns the first place that this request may take.
    ///
    /// Every analyst's scans count, since coordinators can differ on whose scan one is after its
    /// analyst's key is revoked.
    pub(crate) fn next_place(&self, request: &ScanRequest) -> usize {
        self.scans.values().filter(|scan| stem(&scan.request.body) == stem(request)).count()
    }
}
