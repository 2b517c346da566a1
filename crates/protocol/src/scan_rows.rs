//! Says which rows a scan has, and whether the checks after it have passed.
//!
//! Whatever exports, combines or shows a scan matches on [`ScanRows`], and derives nothing from the status itself.

use cofit_core::DataError;
use serde::{Deserialize, Serialize};

use crate::QualityVerdicts;
use crate::analyst::{ScanState, ScanStatus};

/// The outcome of the checks that the sites make on their own data after a scan's last row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Checks {
    /// The scan has not got that far, or has no rows to check.
    NotReached,
    /// They were left out, wholly or in part, as when a site was away.
    Skipped,
    /// None failed, but the scan does not allow those that use its hits and frequencies.
    Partial,
    /// The scan allows all of them, and none failed.
    Passed,
    /// One has found an error in a site's data.
    Failed,
}

/// Which rows a scan has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ScanRows {
    /// It has none, since it is a dry run.
    DryRun,
    /// It has none, since it is a fit without a variant.
    Fit,
    /// It has none, and is not about to get any.
    NeverRan,
    /// A check has found an error in the data of its rows, or of its fit.
    Doubted,
    /// Its rows are in archives, and not in the ledger.
    Retired,
    /// It has some rows or none, and is getting more.
    Growing,
    /// It has ended without some of its rows.
    Stopped,
    /// It has all its rows, but went on without some sites for a part of them.
    Reduced,
    /// It has all its rows, on all its sites.
    Whole,
}

impl Checks {
    /// Returns the outcome for a scan with these notices. It `allows_all` checks if it has all autosomes and no conditioning.
    pub fn of(has_last_row: bool, notices: &[String], allows_all: bool) -> Self {
        if notices.iter().any(|notice| DataError::reported_by(notice).is_some()) {
            Self::Failed
        } else if !has_last_row {
            Self::NotReached
        } else if notices.iter().any(|notice| notice.starts_with(QualityVerdicts::NOT_MADE)) {
            Self::Skipped
        } else if allows_all {
            Self::Passed
        } else {
            Self::Partial
        }
    }
}

impl std::fmt::Display for Checks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::NotReached => "not made, since they follow the last row",
            Self::Skipped => "left out; see the notices",
            Self::Partial => "made in part, since some need all autosomes and no conditioning",
            Self::Passed => "passed",
            Self::Failed => "failed, so the results are probably wrong; see the notices",
        })
    }
}

impl ScanStatus {
    /// Returns which rows the scan has.
    pub fn rows(&self) -> ScanRows {
        match self.rows_despite_checks() {
            ScanRows::DryRun => ScanRows::DryRun,
            ScanRows::NeverRan => ScanRows::NeverRan,
            _ if self.checks == Checks::Failed => ScanRows::Doubted,
            rows => rows,
        }
    }

    /// Does the same for a reader who does not rely on the rows being right. It is never [`ScanRows::Doubted`].
    pub fn rows_despite_checks(&self) -> ScanRows {
        use ScanState::{Cancelled, Complete, Failed, Held, Incomplete, Queued, Refused, Running};
        match self.state {
            _ if self.dry_run => ScanRows::DryRun,
            _ if self.variants == 0 => ScanRows::Fit,
            _ if !self.archives.is_empty() => ScanRows::Retired,
            Queued | Running => ScanRows::Growing,
            _ if self.published + self.refused == 0 => ScanRows::NeverRan,
            Incomplete | Refused | Failed | Cancelled | Held => ScanRows::Stopped,
            Complete if self.was_reduced => ScanRows::Reduced,
            Complete => ScanRows::Whole,
        }
    }

    /// Says why the scan must not be exported, if it has no rows and is not about to get any. An empty
    /// file or report could be taken for a scan that found nothing.
    pub fn why_not_exportable(&self) -> Option<String> {
        use ScanRows::{Doubted, DryRun, Fit, Growing, NeverRan, Reduced, Retired, Stopped, Whole};
        let Self { id, state, reason, .. } = self;
        let reason = reason.as_ref().map_or_else(String::new, |reason| format!(": {reason}"));
        match self.rows_despite_checks() {
            DryRun => Some(format!("scan {id} is a dry run, so it has no results")),
            Fit => {
                Some(format!("scan {id} has no variants; write it with `cofit fit --scan {id}`"))
            }
            NeverRan => Some(format!(
                "scan {id} never ran, so it has no results; its state is {state}{reason}"
            )),
            Doubted | Retired | Growing | Stopped | Reduced | Whole => None,
        }
    }

    /// Says which errors were found and what to do, if the scan's rows are [doubted](ScanRows::Doubted).
    pub fn why_doubted(&self) -> Option<String> {
        let errors = self.notices.iter().filter(|notice| DataError::reported_by(notice).is_some());
        let id = &self.id;
        let can_confirm =
            |it: &String| DataError::reported_by(it) != Some(DataError::UnusedCondition);
        let confirmation = match errors.clone().any(can_confirm) {
            true => format!(", or has confirmed them with `cofit qc --confirm {id}`"),
            false => String::new(),
        };
        (self.rows() == ScanRows::Doubted).then(|| {
            format!(
                "scan {id} failed a check, so its results are probably wrong: {}. Submit it again once \
                 the site has corrected its data{confirmation}. To use the results as they are, pass \
                 `--accept-doubted {id}`",
                Vec::from_iter(errors.map(String::as_str)).join(". ")
            )
        })
    }
}
