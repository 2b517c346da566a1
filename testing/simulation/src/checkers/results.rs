//! The promises that a client can check from what it was told.

use cofit_core::Outcome;
use cofit_protocol::OnSiteLoss;
use cofit_protocol::analyst::ScanState;

use super::{Verdict, require};
use crate::trace::Trace;
use crate::world::{World, scanned_variants};

pub fn durable(trace: &Trace) -> Verdict {
    let was_turned_back = trace.counts.contains_key("fault: OldLedger");
    for (id, scan) in &trace.scans {
        for rejection in &scan.rejections {
            let is_honest_stop = was_turned_back && rejection.contains("Nothing is served from it");
            require!(
                is_honest_stop || rejection.contains("disk is full"),
                "scan {id}: {rejection}"
            );
        }
        for (earlier, later) in scan.looks.iter().zip(scan.looks.iter().skip(1)) {
            for (variant, row) in &earlier.rows {
                let now = later.rows.get(variant);
                require!(
                    now == Some(row),
                    "variant {variant} of scan {id} was {row:?}, and is {now:?}"
                );
            }
        }
        for look in &scan.looks {
            let (counted, served) = (look.status.published, look.rows.len() as u64);
            require!(
                counted <= served,
                "scan {id} counted {counted} rows, and then served {served}"
            );
            for variant in look.rows.keys() {
                let mut commits = trace
                    .commits
                    .iter()
                    .filter(|(at, scan, v)| v == variant && scan == id && *at <= look.at);
                require!(
                    commits.next().is_some(),
                    "variant {variant} of scan {id} was served uncommitted"
                );
            }
        }
    }
    Ok(())
}

pub fn exact(world: &World, trace: &Trace) -> Verdict {
    for scan in trace.scans.values() {
        let family = scan.request.analysis.family.expect("the client names it");
        for (&variant, row) in scan.looks.iter().flat_map(|look| &look.rows) {
            let people = row.sites.iter().flat_map(|site| &world.people[site]);
            require!(
                people.count() == row.people as usize,
                "variant {variant} has the wrong N: {row:?}"
            );
            let pooled = world.answer(&row.sites, family, variant);
            let is_right = match (row.outcome, pooled) {
                (Outcome::Fitted(_, fit), Some((beta, se))) => {
                    (fit.beta - beta).abs().max((fit.se - se).abs()) <= 1e-6
                }
                (Outcome::Withheld, _) => !passes_gate(world, row, variant),
                _ => false,
            };
            require!(is_right, "variant {variant} is {row:?}, and pooled {pooled:?}");
        }
    }
    Ok(())
}

/// Only the rare variants come near the gate, and their commoner homozygote is 0.
fn passes_gate(world: &World, row: &crate::trace::SeenRow, variant: u32) -> bool {
    let carriers =
        |site| world.people[site].iter().filter(|person| person.dosages[&variant] >= 0.5).count();
    row.sites.iter().map(|site| carriers(site).min(2)).sum::<usize>() >= 6
}

pub fn declared(world: &World, trace: &Trace) -> Verdict {
    for (id, scan) in &trace.scans {
        let request = &scan.request;
        for look in &scan.looks {
            let could_be_lost = |site| {
                trace.troubled.get(site).is_some_and(|&at| at + request.site_timeout <= look.at)
            };
            for row in look.rows.values().filter(|row| row.sites != request.sites) {
                let sites = &row.sites;
                require!(
                    request.on_site_loss == OnSiteLoss::Reduce,
                    "scan {id} ran on {sites} unasked"
                );
                require!(
                    world.is_union_of_groups(sites),
                    "scan {id} ran on {sites}, which splits a group"
                );
                require!(
                    request.sites.difference(sites).any(could_be_lost),
                    "scan {id} dropped sites that were well"
                );
            }
            if !look.refused.is_empty() {
                let reason = &look.status.reason;
                require!(
                    !trace.troubled.is_empty(),
                    "scan {id} refused batches for no fault: {reason:?}"
                );
                let accounted_for = look.rows.len() + look.refused.len();
                require!(
                    accounted_for == scanned_variants().count(),
                    "scan {id} stopped with variants unaccounted for"
                );
            }
        }
    }
    Ok(())
}

pub fn live(trace: &Trace) -> Verdict {
    for (id, scan) in &trace.scans {
        let last = scan.looks.last().map(|look| &look.status);
        require!(scan.finished, "scan {id} never finished: {last:?}");
        for look in scan.looks.iter().filter(|look| look.status.state == ScanState::Complete) {
            require!(
                look.rows.len() == scanned_variants().count(),
                "scan {id} is complete without all its rows"
            );
        }
    }
    Ok(())
}
