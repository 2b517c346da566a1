//! Decides which submissions with a request key are the same one.
//!
//! A trait that is submitted alone has the label `KEY`, and one of several has `KEY/TRAIT`. Both
//! forms get one key in the ledger, which stores one event for each key. So simultaneous
//! submissions give one scan, in either form and at any coordinator.

use cofit_protocol::ScanRequest;

use crate::ledger_view::{RegisteredScan, ScanRegistry};

/// A longer key is not extended with its trait, since it could not be a label in that form, and the
/// ledger's index limits its keys.
const MAX_KEY_BYTES: usize = 2048;

/// Returns a request's key in the form `KEY/TRAIT`.
fn key_with_trait(request: &ScanRequest) -> Option<String> {
    let key = request.labels.request_key.as_ref()?;
    let suffix = format!("/{}", request.analysis.phenotype);
    let is_kept = key.ends_with(&suffix) || key.len() + suffix.len() > MAX_KEY_BYTES;
    Some(if is_kept { key.clone() } else { format!("{key}{suffix}") })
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

    /// Returns the ledger's key for a submission, or `None` if it has no request key.
    pub(crate) fn event_key(&self, analyst: &str, request: &ScanRequest) -> Option<String> {
        let (label, long) = (request.labels.request_key.as_ref()?, key_with_trait(request)?);
        // An analyst may use `study` and `study/height` as two keys, for two models of height.
        let is_taken = self.sharing_key(analyst, request).iter().any(|scan| {
            let other = &scan.request.body;
            other.labels.request_key.as_ref() != Some(label) && !other.asks_the_same_as(request)
        });
        Some(match is_taken {
            false => format!("request/{analyst}/{long}"),
            true => format!("second-request/{analyst}/{label}"),
        })
    }
}
