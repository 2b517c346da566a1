//! Says which scans make up a study.
//!
//! A study is a fixed list of scans under one name. Each scan states its place in the list as its
//! request key. The analyst therefore signs it, and submitting the study again runs nothing twice.

use std::fmt;

use cofit_core::Digest;
use serde::{Deserialize, Serialize};

use crate::ScanRequest;

const KEY_PREFIX: &str = "study:";
/// The longest name of a study or of its scans. It leaves room for an export's longest suffix in a
/// file name of 255 bytes.
const MAX_NAME_BYTES: usize = 180;

/// A scan's place in a study.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StudyRow {
    /// The study's name.
    pub name: String,
    /// A digest of all the study's scans, in hexadecimal.
    pub plan: String,
    /// The scan's number, from 1.
    pub row: u32,
    /// The number of scans in the study.
    pub rows: u32,
}

impl StudyRow {
    /// Labels `requests` as the study `name`, in their order. The labels of a dry run are new each
    /// time, since the verdicts can change.
    pub fn label(name: &str, requests: &mut [ScanRequest]) {
        let essence = |request: &ScanRequest| {
            let nonce = if request.dry_run { request.nonce } else { [0; 16] };
            // Another label has these options' digest, and a study of release 0.5.0 keeps its keys without them.
            let labels = crate::ScanLabels { selected_by: None, ..request.labels.clone() };
            Digest::of("cofit study row", &ScanRequest { nonce, labels, ..request.clone() })
        };
        let plan = Digest::of("cofit study", &Vec::from_iter(requests.iter().map(essence)));
        let (plan, rows) = (format!("{plan:.32}"), requests.len() as u32);
        for (row, request) in (1..).zip(requests) {
            let place = Self { name: name.into(), plan: plan.clone(), row, rows };
            request.labels.request_key = Some(place.to_string());
        }
    }

    /// Returns whether the two scans belong to the same list of scans.
    pub fn is_beside(&self, other: &Self) -> bool {
        (&self.name, &self.plan, self.rows) == (&other.name, &other.plan, other.rows)
    }

    /// Checks the name of a study or of one of its scans, which is also the name of a file.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst.
    pub fn check_name(name: &str) -> Result<(), String> {
        let is_forbidden = |c: char| c.is_control() || "/\\".contains(c);
        let has_length = (1..=MAX_NAME_BYTES).contains(&name.len());
        if has_length && !name.starts_with('.') && !name.contains(is_forbidden) {
            return Ok(());
        }
        Err(format!(
            "{name:.60?} cannot be a name; use one line of 1 to {MAX_NAME_BYTES} bytes, with no \
             slash, and no dot at its start"
        ))
    }

    fn from_key(key: &str) -> Option<Self> {
        let mut parts = key.strip_prefix(KEY_PREFIX)?.split('/');
        let (name, plan) = (parts.next()?.into(), parts.next()?.into());
        let (row, rows) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        // Each place has exactly one key, or two scans could take it.
        Some(Self { name, plan, row, rows })
            .filter(|place| (1..=rows).contains(&row) && place.to_string() == key)
    }
}

/// Formats the place as a request key.
impl fmt::Display for StudyRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, plan, row, rows } = self;
        write!(f, "{KEY_PREFIX}{name}/{plan}/{row}/{rows}")
    }
}

impl ScanRequest {
    /// Returns the scan's place in a study, if it has one.
    pub fn study(&self) -> Option<StudyRow> {
        StudyRow::from_key(self.labels.request_key.as_ref()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_has_one_key() {
        let place = StudyRow { name: "ckd".into(), plan: "ab".into(), row: 2, rows: 3 };
        assert_eq!(StudyRow::from_key("study:ckd/ab/2/3"), Some(place));
        for end in ["02/3", "+2/3", "2/3/bmi", "4/3", "0/3", "2"] {
            assert_eq!(StudyRow::from_key(&format!("study:ckd/ab/{end}")), None, "{end}");
        }
    }
}
