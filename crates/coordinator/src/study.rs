//! Finds a study's scans, and keeps others out of it.
//!
//! A name belongs to the first scan that uses it, other than a dry run. A later scan joins only if it
//! has the same analyst and names the same list, in which each place has one request key. So a study
//! that has all its scans can gain no other. Its keys share a [stem](crate::request_key), which orders
//! simultaneous submissions.

use cofit_protocol::{ScanRequest, StudyRow};

use crate::ledger_view::{RegisteredScan, ScanRegistry};

impl ScanRegistry {
    pub(crate) fn naming_study(
        &self,
        name: &str,
    ) -> impl Iterator<Item = (StudyRow, &RegisteredScan)> {
        let rows = self.scans.values().filter_map(|scan| Some((scan.request.body.study()?, scan)));
        rows.filter(move |(place, _)| place.name == name)
    }

    /// Returns the scans of a study in their order, or else those of its latest dry run.
    pub(crate) fn study(&self, name: &str) -> Vec<RegisteredScan> {
        let mut rows = Vec::from_iter(self.naming_study(name));
        rows.sort_by_key(|(_, scan)| scan.submitted);
        let real = rows.iter().find(|(_, scan)| !scan.request.body.dry_run);
        let Some((first, owner)) = real.or(rows.last()).cloned() else { return Vec::new() };
        rows.retain(|(place, scan)| {
            place.is_beside(&first)
                && scan.analyst == owner.analyst
                && scan.request.body.dry_run == owner.request.body.dry_run
        });
        rows.sort_by_key(|(place, _)| place.row);
        rows.dedup_by_key(|(place, _)| place.row);
        rows.into_iter().map(|(_, scan)| scan.clone()).collect()
    }

    /// Checks that a request does not use the name of another study.
    pub(crate) fn check_study(&self, analyst: &str, request: &ScanRequest) -> Result<(), String> {
        let Some(own) = request.study() else { return Ok(()) };
        StudyRow::check_name(&own.name)?;
        StudyRow::check_name(request.labels.name.as_deref().unwrap_or_default())?;
        let first = self.naming_study(&own.name).filter(|(_, scan)| !scan.request.body.dry_run);
        match first.min_by_key(|(_, scan)| scan.submitted) {
            Some((place, scan))
                if !request.dry_run && (!place.is_beside(&own) || scan.analyst != analyst) =>
            {
                Err(format!(
                    "{} has submitted a study called {}, and a study cannot change its scans, its \
                     analyst or its freeze; choose a new name",
                    scan.analyst, own.name
                ))
            }
            _ => Ok(()),
        }
    }
}
