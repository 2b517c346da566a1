//! Gives the dry runs of a study the verdicts that its scans will get.
//!
//! A deferred scan goes to a later job, whose history has the scans that were admitted meanwhile. Dry runs
//! leave no history, so their job takes that step itself, with the admitted ones placed first.

use cofit_core::SecureSum;

use super::admit::check_together;
use super::column::ColumnSource;
use super::history::{History, HistoryError};
use super::job::Submission;
use super::verdict::{CheckResult, CheckVerdict};
use crate::Consortium;

/// Returns whether a job has only dry runs of one study. They are then compared with each other, as the
/// study's scans will be, and still leave nothing in the history.
pub fn is_dry_run_of_study<'a>(mut job: impl Iterator<Item = &'a Submission>) -> bool {
    let first = job.next().filter(|first| first.dry_run && first.study.is_some());
    first.is_some_and(|first| job.all(|other| other.dry_run && other.study == first.study))
}

/// Checks the deferred ones among a study's dry runs again, and replaces their `decisions`.
pub(super) async fn decide_deferred(
    consortium: &Consortium<'_>,
    history: &mut History,
    source: &impl ColumnSource,
    submissions: &[Submission],
    decisions: &mut [CheckResult],
    sum: &mut impl SecureSum,
) -> Result<(), HistoryError> {
    let mut last_pass = Vec::from_iter(decisions.iter().cloned().enumerate());
    loop {
        let (mut admitted, mut deferred) = (Vec::new(), Vec::new());
        for (place, decision) in &last_pass {
            match decision.verdict {
                CheckVerdict::Admitted(_) => admitted.push(*place),
                CheckVerdict::Deferred => deferred.push(*place),
                CheckVerdict::Held(_) | CheckVerdict::Failed(_) => {}
            }
        }
        // If no scan has dropped out, the rest were deferred because the job has no room for them.
        if deferred.is_empty() || admitted.len() + deferred.len() == last_pass.len() {
            return Ok(());
        }
        let places = [admitted, deferred].concat();
        let again = Vec::from_iter(places.iter().map(|&place| submissions[place].clone()));
        let next = check_together(consortium, history, source, &again, sum).await?.decisions;
        last_pass = places.into_iter().zip(next).collect();
        for (place, decision) in &last_pass {
            if decisions[*place].verdict == CheckVerdict::Deferred {
                decisions[*place] = decision.clone();
            }
        }
    }
}
