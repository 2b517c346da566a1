//! Remembers the checks after a scan that found an error at this site, and which of those its operator
//! has declared to be false alarms.
//!
//! An error in a trait shows only in a genome-wide scan with strong hits. It is just as present in a fit, a
//! region or a small stratum, so the finding stays until the trait's values change.
//!
//! The gateway writes one file, and the operator's command the other.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use cofit_core::format::Stored;
use cofit_core::{DataError, Digest, SiteWarning, durable};
use serde::{Deserialize, Serialize};

/// Each finding, by a digest of the data that it is about and by its check.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Findings(BTreeMap<(Digest, String), Finding>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Finding {
    warning: SiteWarning,
    /// The ids of the scans that have got its notice.
    scans: BTreeSet<String>,
}

impl Stored for Findings {
    const NAME: &'static str = "a site's failed checks";
    const FORMAT: u8 = 1;
}

/// The keys of the confirmed [`Findings`].
#[derive(Default, Serialize, Deserialize)]
struct Confirmed(BTreeSet<(Digest, String)>);

impl Stored for Confirmed {
    const NAME: &'static str = "a site's confirmed checks";
    const FORMAT: u8 = 1;
}

/// A site's record of its failed and its confirmed checks.
pub struct FailedChecks {
    /// The lock is held while the gateway changes this file.
    failed: Mutex<PathBuf>,
    confirmed: PathBuf,
}

/// What the checks after one scan say about one part of a site's data.
pub struct CheckedData {
    /// A keyed digest of those data. A confirmation lasts while it stays the same.
    pub version: Digest,
    /// The warnings that this scan's checks gave.
    pub warnings: Vec<SiteWarning>,
    /// What becomes of the errors that earlier scans found in the same data.
    pub earlier: EarlierErrors,
}

/// What a scan's checks say about the errors that earlier ones found.
#[derive(Clone, Copy, PartialEq)]
pub enum EarlierErrors {
    /// They could not tell, so those errors concern this scan too.
    Stand,
    /// This scan's people do not have them, but others may.
    AbsentHere,
    /// The data do not have them.
    Refuted,
}

impl FailedChecks {
    /// Describes the record in a gateway's `history_dir`.
    pub fn new(history_dir: &Path) -> Self {
        let path = |name| history_dir.join("inputs").join(name);
        Self { failed: path("failed-checks").into(), confirmed: path("confirmed-checks") }
    }

    /// Notes the errors that the checks after `scan` have found, and returns the scan's warnings. Those
    /// include the earlier errors that stand. A confirmed one is replaced by a warning that reports no error.
    pub fn settle(
        &self,
        scan: &str,
        checked: Vec<CheckedData>,
    ) -> (Vec<SiteWarning>, io::Result<()>) {
        let path = self.failed.lock().unwrap_or_else(PoisonError::into_inner);
        let (before, Confirmed(confirmed)) = (load::<Findings>(&path), load(&self.confirmed));
        let (mut after, mut settled) = (before.clone(), Vec::new());
        for CheckedData { version, mut warnings, earlier } in checked {
            let of_data = before.0.iter().filter(|(key, _)| key.0 == version);
            match earlier {
                EarlierErrors::Stand => {
                    of_data.for_each(|(_, it)| it.warning.clone().add_to(&mut warnings));
                }
                EarlierErrors::AbsentHere => {}
                EarlierErrors::Refuted => after.0.retain(|key, _| {
                    key.0 != version || warnings.iter().any(|it| it.check == key.1)
                }),
            }
            for warning in warnings {
                let key = (version, warning.check.clone());
                if DataError::reported_by(&warning.verdict).is_none() {
                    settled.push(warning);
                } else if confirmed.contains(&key) {
                    let verdict = format!(
                        "its data fail the check of {}, and its operator has confirmed that they are right",
                        warning.check
                    );
                    settled.push(SiteWarning { verdict, ..warning });
                } else {
                    let new = || Finding { warning: warning.clone(), scans: BTreeSet::new() };
                    after.0.entry(key).or_insert_with(new).scans.insert(scan.into());
                    settled.push(warning);
                }
            }
        }
        (settled, if after == before { Ok(()) } else { durable::write(&path, &after.to_stored()) })
    }

    /// Declares right the data in which the checks after `scan` found errors, and returns those findings.
    ///
    /// # Errors
    ///
    /// Fails if the confirmation cannot be saved.
    pub fn confirm(&self, scan: &str) -> io::Result<Vec<SiteWarning>> {
        let Findings(mut found) = load(&self.failed.lock().unwrap_or_else(PoisonError::into_inner));
        found.retain(|_, finding| finding.scans.contains(scan));
        if !found.is_empty() {
            let mut confirmed = load::<Confirmed>(&self.confirmed);
            confirmed.0.extend(found.keys().cloned());
            durable::write_for_node(&self.confirmed, &confirmed.to_stored())?;
        }
        Ok(found.into_values().map(|finding| finding.warning).collect())
    }
}

fn load<T: Stored + Default>(path: &Path) -> T {
    fs::read(path).ok().and_then(|it| T::from_stored(&it).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::EarlierErrors::{AbsentHere, Refuted, Stand};
    use super::*;

    #[test]
    fn an_error_stands_until_it_is_refuted_or_confirmed_or_its_data_change() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("inputs")).unwrap();
        let record = FailedChecks::new(folder.path());
        let has_error = |scan, version, is_found: bool, earlier| {
            let found = SiteWarning::new("trait sign", DataError::ReversedTrait.phrase(), "");
            let warnings = Vec::from_iter(is_found.then_some(found));
            let checked = CheckedData { version: Digest([version; 32]), warnings, earlier };
            let (warnings, saved) = record.settle(scan, vec![checked]);
            saved.unwrap();
            warnings.iter().any(|it| DataError::reported_by(&it.verdict).is_some())
        };
        assert!(has_error("a", 1, true, Stand) && has_error("b", 2, true, Stand));
        assert!(!has_error("c", 1, false, AbsentHere) && has_error("d", 1, false, Stand));
        assert!(!has_error("e", 3, false, Stand));

        assert!(record.confirm("c").unwrap().is_empty());
        assert_eq!(record.confirm("d").unwrap().len(), 1);
        assert!(!has_error("f", 1, true, Stand) && has_error("g", 2, false, Stand));
        assert!(!has_error("h", 2, false, Refuted) && !has_error("i", 2, false, Stand));
    }
}
