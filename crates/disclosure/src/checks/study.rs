//! Judges a study's scans together, so that one approval and one consent from each site release them all.
//!
//! An ordinary pass of the checks drops each held scan, and does not test it further. Its approval would then reveal the
//! next failure, and its admission a difference from the next held scan. So a [listing](Pass::Listing) follows, which
//! takes the held scans through every check as if all will run. It admits nothing.
//!
//! Dry runs leave no history, so their job also checks its deferred scans again, with the admitted ones placed first.

use std::collections::BTreeSet;

use cofit_core::SecureSum;

use super::admit::check_together;
use super::approval::Check;
use super::column::ColumnSource;
use super::history::{History, HistoryError};
use super::job::{CheckJob, Pass, Scan, Submission};
use super::verdict::{CheckResult, CheckVerdict, Earlier};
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
    let mut admitted_before = 0;
    loop {
        let count =
            |is: fn(&CheckVerdict) -> bool| decisions.iter().filter(|it| is(&it.verdict)).count();
        let admitted_now = count(|it| matches!(it, CheckVerdict::Admitted(_)));
        // A real job that admits nothing lists its deferred scans too, and may thereby hold them.
        if std::mem::replace(&mut admitted_before, admitted_now) == admitted_now
            && count(|it| *it == CheckVerdict::Deferred) > 0
        {
            list_holds(consortium, history, source, submissions, decisions, sum).await?;
        }
        let (mut admitted, mut deferred) = (Vec::new(), Vec::new());
        for (place, decision) in &last_pass {
            match decision.verdict {
                CheckVerdict::Deferred if decisions[*place].verdict != CheckVerdict::Deferred => {}
                CheckVerdict::Admitted(_) => admitted.push(*place),
                CheckVerdict::Deferred => deferred.push(*place),
                CheckVerdict::Held(_) | CheckVerdict::Failed(_) | CheckVerdict::Refused(_) => {}
            }
        }
        // If no scan has dropped out, the rest were deferred because the job has no room for them.
        if deferred.is_empty() || admitted.len() + deferred.len() == last_pass.len() {
            return Ok(());
        }
        let places = [admitted, deferred].concat();
        let again = Vec::from_iter(places.iter().map(|&place| submissions[place].clone()));
        let next = check_together(consortium, history, source, &again, Pass::Decision, sum)
            .await?
            .decisions;
        last_pass = places.into_iter().zip(next).collect();
        for (place, decision) in &last_pass {
            if decisions[*place].verdict == CheckVerdict::Deferred {
                decisions[*place] = decision.clone();
            }
        }
    }
}

/// Replaces the `decisions` on each study's held scans by those of a listing.
///
/// Its rounds open no more than dry runs could, which are not compared with each other.
pub(super) async fn list_holds(
    consortium: &Consortium<'_>,
    history: &mut History,
    source: &impl ColumnSource,
    submissions: &[Submission],
    decisions: &mut [CheckResult],
    sum: &mut impl SecureSum,
) -> Result<(), HistoryError> {
    let is_held = |it: &CheckResult| matches!(it.verdict, CheckVerdict::Held(_));
    let held = submissions.iter().zip(&*decisions).filter(|it| is_held(it.1));
    for study in BTreeSet::from_iter(held.filter_map(|it| it.0.study.as_ref())) {
        let (mut admitted, mut open) = (Vec::new(), Vec::new());
        let mut all =
            submissions.iter().zip(&*decisions).filter(|it| it.0.study.as_ref() == Some(study));
        let has_progressed =
            all.any(|(scan, it)| !scan.dry_run && matches!(it.verdict, CheckVerdict::Admitted(_)));
        for (place, scan) in submissions.iter().enumerate() {
            match decisions[place].verdict {
                _ if scan.study.as_ref() != Some(study) => {}
                // Any other admitted scan is in the history by now.
                CheckVerdict::Admitted(_) => admitted.extend(scan.dry_run.then_some(place)),
                // The next job may well admit it, and the study is then listed again.
                CheckVerdict::Deferred if has_progressed && scan.approval.is_none() => {}
                CheckVerdict::Held(_) | CheckVerdict::Deferred => open.push(place),
                CheckVerdict::Failed(_) | CheckVerdict::Refused(_) => {}
            }
        }
        let as_dry_run =
            |&place: &usize| Submission { dry_run: true, ..submissions[place].clone() };
        let all = Vec::from_iter(admitted.iter().chain(&open).map(as_dry_run));
        let listed = check_together(consortium, history, source, &all, Pass::Listing, sum).await?;
        for (place, decision) in
            open.into_iter().zip(listed.decisions.into_iter().skip(admitted.len()))
        {
            if is_held(&decision) {
                decisions[place] = decision;
            }
        }
    }
    Ok(())
}

/// Returns the id of an earlier scan of the job that the approval of `scan` lists, and that has not been admitted.
/// `verdicts` are those of the earlier scans.
///
/// Only the later scan's hold lists their difference, so the earlier one would be held again if it came second. The
/// distance check names no scan, so one that has failed it waits for all before it.
pub(super) fn awaited_scan<'a>(
    job: &CheckJob<'a>,
    scan: &Scan,
    verdicts: &[CheckVerdict],
) -> Option<&'a str> {
    let approval = scan.submission.approval.as_ref().filter(|_| scan.is_approved)?;
    let listed = BTreeSet::from_iter(approval.findings.iter().filter_map(|it| match &it.earlier {
        Some(Earlier::Scan { scan, .. } | Earlier::Version { scan, .. }) => Some(scan),
        _ => None,
    }));
    let is_open = |it: &CheckVerdict| matches!(it, CheckVerdict::Held(_) | CheckVerdict::Deferred);
    let open = job.scans.iter().zip(verdicts).filter(|it| is_open(it.1));
    let study = &scan.submission.study;
    let awaits_all = study.is_some() && scan.is_exempt_from(Check::Distance, None);
    let is_awaited =
        |it: &&Submission| listed.contains(&it.scan.id) || awaits_all && it.study == *study;
    open.map(|it| it.0.submission).find(is_awaited).map(|it| &*it.scan.id)
}
