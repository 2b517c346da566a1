//! Decides which submissions with a request key are the same one.
//!
//! A trait that is submitted alone has the label `KEY`, and one of several has `KEY/TRAIT`. So all
//! submissions that can repeat or contradict each other have labels that agree up to the first slash.
//! Those take numbered places in the ledger, which stores one event for each place. A submission is
//! compared with all before its place, and tries the next if another takes that. So simultaneous
//! submissions have the outcome of successive ones, also at different coordinators.
//!
//! Of scans that are submitted together only the first claims a place. Each other one counts only if
//! the ledger has it directly after the one before, so all of them get their places or none does.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::Digest;
use cofit_protocol::{ScanId, ScanRequest};

use crate::ledger_view::{RegisteredScan, ScanRegistry};

/// Returns a request's key up to its first slash.
pub(crate) fn stem(request: &ScanRequest) -> Option<&str> {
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

/// One analyst's requests, by their keys.
#[derive(Default)]
pub(crate) struct KeyedRequests<'a> {
    by_key: BTreeMap<&'a str, Vec<(ScanId, &'a ScanRequest)>>,
    by_key_with_trait: BTreeMap<String, Vec<(ScanId, &'a ScanRequest)>>,
}

impl<'a> KeyedRequests<'a> {
    pub(crate) fn insert(&mut self, id: ScanId, request: &'a ScanRequest) {
        if let Some((key, long)) = request.labels.request_key.as_ref().zip(key_with_trait(request))
        {
            self.by_key.entry(key).or_default().push((id.clone(), request));
            self.by_key_with_trait.entry(long).or_default().push((id, request));
        }
    }

    /// Returns the scan that has this request's key in either form, if there is one. Fails if that
    /// scan asked for something else.
    pub(crate) fn answer(&self, request: &ScanRequest) -> Result<Option<ScanId>, String> {
        let Some((key, long)) = request.labels.request_key.as_ref().zip(key_with_trait(request))
        else {
            return Ok(None);
        };
        let same_key = self.by_key.get(&**key);
        let sharing = [same_key, self.by_key.get(&*long), self.by_key_with_trait.get(&long)];
        let sharing = sharing.into_iter().flatten().flatten();
        let same = sharing.filter(|(_, other)| other.asks_the_same_as(request)).map(|it| &it.0);
        match (same.min(), same_key.and_then(|scans| scans.first())) {
            (None, Some((id, _))) => Err(format!(
                "that request key belongs to scan {id}, which has another model, freeze, sites, \
                 variants or rule for lost sites; choose a new key"
            )),
            (same, _) => Ok(same.cloned()),
        }
    }
}

impl ScanRegistry {
    /// Returns the scans whose keys have this stem. Their number is the next place.
    ///
    /// Every analyst's scans count, since coordinators can differ on whose scan one is after its
    /// analyst's key is revoked.
    pub(crate) fn with_stem(&self, wanted: Option<&str>) -> Vec<&RegisteredScan> {
        self.scans.values().filter(|scan| stem(&scan.request.body) == wanted).collect()
    }

    /// Returns the request keys that an analyst has used.
    pub(crate) fn request_keys(&self, analyst: &str) -> BTreeSet<&String> {
        let own = self.scans.values().filter(|scan| scan.analyst == analyst);
        own.filter_map(|scan| scan.request.body.labels.request_key.as_ref()).collect()
    }
}
