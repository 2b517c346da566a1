//! Checks the promises about the results that clients receive.

use cofit_core::{Coding, Firth, Outcome, SiteSet};
use cofit_protocol::OnSiteLoss;
use cofit_protocol::analyst::ScanState;

use super::{CheckResult, require};
use crate::dataset::{Cohort, Dataset, TWINS, is_separated};
use crate::trace::{Commit, Trace};

pub(super) fn durable(trace: &Trace) -> CheckResult {
    for (id, scan) in &trace.scans {
        require!(scan.rejections.is_empty(), "scan {id}: {}", scan.rejections[0]);
        for (earlier, later) in scan.observations.iter().zip(scan.observations.iter().skip(1)) {
            require!(earlier.served <= later.served, "scan {id} serves fewer rows than it did");
            require!(
                earlier.heterogeneity.is_empty() || earlier.heterogeneity == later.heterogeneity,
                "the tests of heterogeneity of scan {id} have changed"
            );
            for (variant, row) in &earlier.rows {
                let now = later.rows.get(variant);
                require!(
                    now == Some(row),
                    "variant {variant} of scan {id} was {row:?}, and is {now:?}"
                );
            }
        }
        for observation in &scan.observations {
            let (counted, served) = (observation.status.published, observation.served as u64);
            require!(
                counted <= served,
                "scan {id} counted {counted} rows, and then served {served}"
            );
            for variant in observation.rows.keys() {
                let is_its_commit = |commit: &Commit| {
                    commit.variant == *variant && commit.scan == *id && commit.at <= observation.at
                };
                require!(
                    trace.commits.iter().any(is_its_commit),
                    "variant {variant} of scan {id} was served before it was committed"
                );
            }
        }
    }
    Ok(())
}

pub(super) fn witnessed(trace: &Trace) -> CheckResult {
    let too_early = |entry| format!("entry {entry} was served before half of the sites saved it");
    trace.served_unwitnessed.map(too_early).map_or(Ok(()), Err)
}

pub(super) fn kept(trace: &Trace) -> CheckResult {
    one_history(trace)?;
    trace.losses.first().cloned().map_or(Ok(()), Err)
}

pub(super) fn one_history(trace: &Trace) -> CheckResult {
    let mut published = trace.published.clone();
    published.sort_by_key(|position| position.sequence);
    for pair in published.windows(2) {
        let entry = pair[0].sequence;
        require!(
            trace.saved_positions.leads_to(pair[0], pair[1]),
            "two entries {entry} were published"
        );
    }
    Ok(())
}

pub(super) fn refused_as_rolled_back(trace: &Trace) -> CheckResult {
    for id in trace.scans.keys() {
        let error = trace.exports.get(id).and_then(|export| export.as_ref().err());
        require!(
            error.is_some_and(|error| error.contains("it was rolled back")),
            "the export of {id} was not refused as rolled back, despite a second history: {error:?}"
        );
    }
    trace.losses.first().cloned().map_or(Ok(()), Err)
}

pub(super) fn lasting(dataset: &Dataset, trace: &Trace) -> CheckResult {
    for (id, export) in &trace.exports {
        let estimates = export.as_ref().map_err(|error| format!("the export of {id}: {error}"))?;
        let earlier = dataset.earlier_release.estimates.get(id);
        require!(
            earlier.is_none_or(|earlier| earlier == estimates),
            "scan {id} has other estimates than the earlier release exported"
        );
    }
    if let Some(status) = &trace.upgraded_scan {
        let reason = status.as_ref().ok().and_then(|status| status.reason.as_ref());
        require!(
            reason.is_some_and(|reason| reason.contains("submit it again")),
            "the scan that was in flight during the upgrade is {status:?}"
        );
    }
    Ok(())
}

pub(super) fn exact(dataset: &Dataset, trace: &Trace) -> CheckResult {
    for scan in trace.scans.values() {
        let family = scan.request.analysis.family.expect("the client names it");
        let given = scan.request.analysis.conditioning.first().map(|named| named.variant);
        for (&variant, row) in scan.observations.iter().flat_map(|observation| &observation.rows) {
            let cohort = Cohort { sites: row.sites.clone(), has_withdrawal: scan.has_withdrawal };
            require!(
                dataset.people(&cohort).count() == row.sample_count as usize,
                "variant {variant} has the wrong N: {row:?}"
            );
            let options = &scan.request.analysis.options;
            require!(
                !options.case_frequencies
                    || are_case_frequencies(dataset, &cohort, variant, &row.extra_cells),
                "variant {variant} has the wrong frequencies in cases and controls: {row:?}"
            );
            let pooled = match row.outcome {
                // Another test compares the offsets with a dense solve. Here, no fault may change them.
                Outcome::Fitted(_, fit) if options.polygenic => {
                    dataset.first_observed((&cohort, family, variant), (fit.beta, fit.se))
                }
                _ if options.polygenic => None,
                _ if scan.request.analysis.firth == Firth::Fallback && is_separated(variant) => {
                    crate::pooled::firth(&Vec::from_iter(dataset.people(&cohort)), variant)
                }
                _ => dataset.expected_fit(&cohort, family, options.coding, given, variant),
            };
            if options.polygenic && family == cofit_core::Family::Linear && variant == 0 {
                let people = Vec::from_iter(dataset.people(&cohort));
                let both = pooled.zip(crate::pooled::fit(&people, variant, options.coding, false));
                let has_gained = both.is_some_and(|(with, without)| with.1 < 0.9 * without.1);
                require!(has_gained, "the offsets did not shrink the standard error: {both:?}");
            }
            let is_right = match (row.outcome, pooled) {
                _ if given == Some(variant) => matches!(row.outcome, Outcome::Collinear(_)),
                // What one twin leaves of the other is at most two sites' own.
                _ if given.is_some_and(|it| TWINS.contains(&it)) && TWINS.contains(&variant) => {
                    matches!(row.outcome, Outcome::Collinear(_))
                }
                _ if options.coding != Coding::Additive && !is_common(dataset, variant) => {
                    matches!(row.outcome, Outcome::Withheld(_))
                }
                (Outcome::Fitted(_, fit), Some((beta, se))) => {
                    (fit.beta - beta).abs().max((fit.se - se).abs()) <= 1e-6
                }
                // An outage must not withhold a variant that all the scan's sites would fit.
                (Outcome::Withheld(_), _) => {
                    !has_enough_carriers(dataset, &scan.request.sites, variant)
                }
                _ => false,
            };
            require!(is_right, "variant {variant} is {row:?}, and pooled {pooled:?}");
        }
    }
    Ok(())
}

pub(super) fn one_twin(trace: &Trace) -> CheckResult {
    let has_rows = |twin| {
        trace.scans.values().any(|scan| {
            scan.request.analysis.conditioning.iter().any(|named| named.variant == twin)
                && scan.observations.iter().any(|observation| observation.served > 0)
        })
    };
    require!(!TWINS.into_iter().all(has_rows), "scans ran on two nearly identical variants");
    Ok(())
}

/// Returns whether a variant is one of those that have every genotype, at every site.
fn is_common(dataset: &Dataset, variant: u32) -> bool {
    dataset.samples.values().flatten().any(|sample| sample.dosages[&variant] > 1.5)
}

/// Checks the frequencies in cases and in controls, to one allele for each site.
fn are_case_frequencies(
    dataset: &Dataset,
    cohort: &Cohort,
    variant: u32,
    cells: &[Option<f64>],
) -> bool {
    let is_close = |status: f64, frequency: f64| {
        let people = dataset.people(cohort).filter(|sample| sample.disease == status);
        let error: f64 = people.map(|sample| sample.dosages[&variant] - 2.0 * frequency).sum();
        frequency > 0.0 && error.abs() < cohort.sites.len() as f64
    };
    match *cells {
        [Some(cases), Some(controls)] => is_close(1.0, cases) && is_close(0.0, controls),
        [None, None] => !is_common(dataset, variant),
        _ => false,
    }
}

/// Applies the minimum-carrier filter. Only the rare variants come near its threshold, and their
/// major homozygote is 0.
fn has_enough_carriers(dataset: &Dataset, sites: &SiteSet, variant: u32) -> bool {
    let carriers = |site| {
        dataset.samples[site].iter().filter(|sample| sample.dosages[&variant] >= 0.5).count()
    };
    sites.iter().map(|site| carriers(site).min(2)).sum::<usize>() >= 6
}

pub(super) fn declared(trace: &Trace) -> CheckResult {
    for (id, scan) in &trace.scans {
        let request = &scan.request;
        for observation in &scan.observations {
            let could_be_lost = |site| {
                trace
                    .first_fault
                    .get(site)
                    .is_some_and(|&at| at + request.site_timeout <= observation.at)
            };
            for row in observation.rows.values().filter(|row| row.sites != request.sites) {
                let sites = &row.sites;
                require!(
                    request.on_site_loss == OnSiteLoss::Reduce,
                    "scan {id} ran on {sites} although a reduction was not allowed"
                );
                require!(
                    trace.is_union_of_groups(sites),
                    "scan {id} ran on {sites}, which splits a group"
                );
                require!(
                    trace.slow_site.as_ref().is_none_or(|slow| sites.contains(slow)),
                    "scan {id} ran on {sites}, so the slow site was lost and not the one at fault"
                );
                require!(
                    request.sites.difference(sites).any(could_be_lost),
                    "scan {id} dropped sites that had no fault"
                );
            }
            if !observation.refused.is_empty() {
                let reason = &observation.status.reason;
                require!(
                    !trace.first_fault.is_empty(),
                    "scan {id} refused batches although there was no fault: {reason:?}"
                );
                let accounted_for = observation.served + observation.refused.len();
                require!(
                    accounted_for == request.variants.iter().count(),
                    "scan {id} stopped with variants unaccounted for"
                );
            }
        }
    }
    Ok(())
}

pub(super) fn live(trace: &Trace) -> CheckResult {
    for (id, scan) in &trace.scans {
        let last = scan.observations.last().map(|observation| &observation.status);
        require!(scan.finished, "scan {id} never finished: {last:?}");
        for observation in scan
            .observations
            .iter()
            .filter(|observation| observation.status.state == ScanState::Complete)
        {
            require!(
                observation.served == scan.request.variants.iter().count(),
                "scan {id} is complete without all its rows"
            );
        }
    }
    trace.stuck.map_or(Ok(()), |stuck| Err(stuck.into()))
}
