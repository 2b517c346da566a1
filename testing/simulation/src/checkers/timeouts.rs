//! Checks the site timeout against the injected faults, in both directions.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::ScanId;
use cofit_protocol::analyst::ScanState;
use tokio::time::Instant;

use super::{CheckResult, require};
use crate::faults::SiteOutage;
use crate::trace::{ClientObservation, ObservedScan, Trace};

/// How long after its timeout a scan may still be seen to run. It covers a rerun from its admission
/// on, the takeover of a lease, and the client's pause between two looks.
const MAX_TIME_TO_END: Duration = Duration::from_secs(30);
/// The most time for an admission and a plan that is added to a rerun's, if a site hangs.
const MAX_TIME_TO_PLAN: Duration = Duration::from_secs(10);

/// Checks that every site that a scan gave up on had been at fault for the timeout.
pub(super) fn only_lost_sites_time_out(trace: &Trace) -> CheckResult {
    for (id, scan) in &trace.scans {
        let request = &scan.request;
        let could_be_lost = |site: &SiteName, at: Instant| {
            let began = trace.first_fault.get(site);
            let lasted = trace.outage.as_ref().is_none_or(|outage| {
                outage.period.end - outage.period.start >= request.site_timeout
            });
            lasted && began.is_some_and(|&began| began + request.site_timeout <= at)
        };
        for ClientObservation { at, status, .. } in &scan.observations {
            let reason = status.reason.as_deref().unwrap_or_default();
            let is_blamed = |site: &&SiteName| {
                ["did not respond", "declined"]
                    .iter()
                    .any(|fault| reason.contains(&format!("site {site} {fault}")))
            };
            let mut blamed = request.sites.iter().filter(is_blamed);
            require!(
                status.state != ScanState::Incomplete
                    || blamed.all(|site| could_be_lost(site, *at)),
                "scan {id} gave up on a site that was not lost: {reason}"
            );
        }
        let Some(last) = scan.observations.iter().max_by_key(|seen| seen.rows.len()) else {
            continue;
        };
        for commit in trace.commits.iter().filter(|commit| commit.scan == *id) {
            let Some(row) = last.rows.get(&commit.variant) else { continue };
            let left_out =
                |group: &&SiteSet| group.is_subset(&request.sites) && !group.is_subset(&row.sites);
            for group in trace.groupings[0].iter().filter(left_out) {
                require!(
                    group.iter().any(|site| could_be_lost(site, commit.at)),
                    "scan {id} ran without {group}, although none of them was lost"
                );
            }
        }
    }
    Ok(())
}

/// Returns when a hung site first answered for each variant of `scan`. It can still do so from sums
/// that it had before, and has then paid the scan something that it owed. Later answers for the same
/// variant do not count, so jobs that keep starting again cannot put off the deadline.
fn first_answers_while_hung(trace: &Trace, outage: &SiteOutage, scan: &ScanId) -> Vec<Instant> {
    let mut first = BTreeMap::new();
    for job in trace.jobs.values().filter(|_| outage.is_hung) {
        let answer = job.first_uploads.get(&outage.site).filter(|at| outage.period.contains(at));
        let Some(&at) = answer else { continue };
        let batches = job.batch.iter().filter(|(of, _)| of == scan);
        for variant in batches.flat_map(|(_, variants)| variants.iter()) {
            let earliest = first.entry(variant).or_insert(at);
            *earliest = at.min(*earliest);
        }
    }
    first.into_values().collect()
}

/// Returns when `scan` first asked a hung site for a batch. Until then the scan was not waiting for
/// it, since the admissions and plans of these models read no genotypes.
fn first_batch_while_hung(trace: &Trace, outage: &SiteOutage, scan: &ScanId) -> Option<Instant> {
    let jobs = trace.jobs.values().filter(|job| outage.is_hung && job.sites.contains(&outage.site));
    let batches = jobs.filter(|job| job.batch.iter().any(|(of, _)| of == scan));
    batches.filter_map(|job| job.started).min().filter(|at| outage.period.contains(at))
}

/// Returns when `scan` first ran a batch without `site`.
fn first_batch_without(trace: &Trace, site: &SiteName, scan: &ScanId) -> Option<Instant> {
    let jobs = trace.jobs.values().filter(|job| !job.sites.contains(site));
    let batches = jobs.filter(|job| job.batch.iter().any(|(of, _)| of == scan));
    batches.filter_map(|job| job.started).min()
}

/// Checks that no scan waited much longer than its timeout for a site that stayed at fault.
pub(super) fn lost_sites_time_out(trace: &Trace) -> CheckResult {
    let Some(outage) = &trace.outage else { return Ok(()) };
    for (id, scan @ ObservedScan { request, observations, .. }) in &trace.scans {
        // A site that keeps restarting may still take part in some commits.
        let is_with_site = |variant| {
            let mut rows = observations.iter().filter_map(|seen| seen.rows.get(&variant));
            rows.any(|row| row.sites.contains(&outage.site))
        };
        let commits = trace.commits.iter().filter(|commit| {
            commit.at < outage.period.end && commit.scan == *id && is_with_site(commit.variant)
        });
        let answers = first_answers_while_hung(trace, outage, id);
        let starts = [outage.period.start, scan.submitted].into_iter().chain(outage.last_restart);
        let planned_by = outage.period.start.max(scan.submitted) + MAX_TIME_TO_PLAN;
        let first_batch = first_batch_while_hung(trace, outage, id);
        let mut since =
            starts.chain(answers).chain(commits.map(|commit| commit.at)).max().expect("it has two");
        let allowed = request.site_timeout + MAX_TIME_TO_END;
        // Only a scan that has by then given up on the site gets the time of its plan to finish in.
        if first_batch_without(trace, &outage.site, id).is_some_and(|at| at <= since + allowed) {
            since = first_batch.map_or(since, |at| since.max(at.min(planned_by)));
        }
        let deadline = since + allowed;
        let mut until_ended = observations.iter().take_while(|seen| !seen.status.state.has_ended());
        let late = until_ended.find(|seen| (deadline..outage.period.end).contains(&seen.at));
        require!(
            late.is_none(),
            "scan {id} still waits for site {} after {:?}: {:?}",
            outage.site,
            late.map(|seen| seen.at - since),
            late.map(|seen| &seen.status.reason)
        );
    }
    Ok(())
}
