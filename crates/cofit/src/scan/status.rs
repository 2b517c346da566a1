//! Formats the status of scans for the terminal.

use anyhow::{Result, bail};
use cofit_protocol::analyst::{ScanState, ScanStatus};
use serde_json::json;

use crate::output::{Printer, table};

/// Formats the estimated time left, if the coordinator has an estimate.
pub(crate) fn time_left(status: &ScanStatus) -> Option<String> {
    let seconds = status.seconds_left?;
    let minutes = seconds.saturating_add(30) / 60;
    Some(match (seconds, minutes) {
        (..90, _) => format!("{seconds} s"),
        (_, ..90) => format!("{minutes} min"),
        _ => format!("{} h {} min", minutes / 60, minutes % 60),
    })
}

/// Formats one scan's status, with a line for each field that has a value.
pub(crate) fn describe(status: &ScanStatus) -> String {
    let ScanStatus { id, phenotype, analyst, state, published, variants, priority, .. } = status;
    let rate = |(left, rate): (String, f64)| format!("{left}, at {rate:.0} variants a second");
    let by_rule = status.withheld_by_rule.unwrap_or_default();
    let withheld = |count| format!("{count}: {}", by_rule.describe(count));
    let lines = [
        ("scan", Some(format!("{id} of {phenotype} by {analyst}"))),
        ("name", status.name.clone()),
        ("study", status.study.as_ref().map(|place| place.name.clone())),
        ("model", Some(status.model.clone())),
        ("definition", status.definition.map(|it| format!("{it}: {}", it.summary()))),
        ("state", Some(state.to_string())),
        ("people", status.people.map(|people| people.to_string() + &cases_and_controls(status))),
        ("published", Some(progress(status, format!("{published} of {variants} variants")))),
        ("estimates", status.estimates.filter(|_| *published > 0).map(|count| count.to_string())),
        ("withheld", status.withheld.filter(|&count| count > 0).map(withheld)),
        ("checks", (status.published > 0 || is_doubted(status)).then(|| status.checks.to_string())),
        ("retired to", (!status.archives.is_empty()).then(|| status.archives.join(" and "))),
        ("time left", time_left(status).zip(status.variants_per_second).map(rate)),
        ("priority", (*priority != 0).then(|| priority.to_string())),
        ("refused", (status.refused > 0).then(|| status.refused.to_string())),
        ("reason", status.reason.clone()),
        ("waiting for", status.waiting_for.as_ref().map(|site| site.to_string())),
    ];
    let notices = status.notices.iter().map(|notice| ("notice", Some(notice.clone())));
    let approvals = status.approvals.iter().map(|approval| ("approved by", Some(approval.clone())));
    let lines = lines.into_iter().chain(approvals).chain(notices);
    table(lines.filter_map(|(name, value)| Some([name.to_owned(), value?])))
}

/// Makes one notice of those that differ only in the site that they name first.
pub(crate) fn joined_by_site(notices: &[String]) -> Vec<String> {
    let mut groups = Vec::<(&str, Vec<&str>)>::new();
    for notice in notices {
        let parts =
            notice.strip_prefix("site ").and_then(|it| Some(it.split_at(it.find([' ', ':'])?)));
        let (site, text) = parts.map_or((None, &**notice), |(site, text)| (Some(site), text));
        match groups.iter_mut().find(|it| it.0 == text) {
            Some((_, sites)) => sites.extend(site),
            None => groups.push((text, Vec::from_iter(site))),
        }
    }
    let join = |(text, sites): (&str, Vec<&str>)| match sites[..] {
        [] => text.into(),
        [site] => format!("site {site}{text}"),
        _ => format!("each of the sites {}{text}", sites.join(", ")),
    };
    groups.into_iter().map(join).collect()
}

fn is_doubted(status: &ScanStatus) -> bool {
    status.rows() == cofit_protocol::ScanRows::Doubted
}

/// Returns a scan's state for a table, in which a scan that failed a check must not look like the others.
pub(crate) fn marked_state(status: &ScanStatus) -> String {
    format!("{}{}", status.state, if is_doubted(status) { ", doubted" } else { "" })
}

fn cases_and_controls(status: &ScanStatus) -> String {
    let counts = status.cases.zip(status.controls);
    counts.map_or_else(String::new, |(cases, controls)| {
        format!(": {cases} cases and {controls} controls")
    })
}

fn progress(status: &ScanStatus, counts: String) -> String {
    match status.variants {
        _ if status.dry_run => "(a dry run)".into(),
        0 => "(a fit)".into(),
        _ => counts,
    }
}

/// Prints a table with a row for each scan.
pub(crate) fn list(scans: &[ScanStatus], output: &Printer) -> Result<()> {
    let header = [
        "ID",
        "ANALYST",
        "PHENOTYPE",
        "STATE",
        "PEOPLE",
        "CASES",
        "CONTROLS",
        "PUBLISHED",
        "PRIORITY",
        "TIME LEFT",
        "NAME",
        "STUDY",
    ];
    let count = |count: Option<u32>| count.map_or("-".into(), |count| count.to_string());
    let row = |scan: &ScanStatus| {
        [
            scan.id.to_string(),
            scan.analyst.clone(),
            scan.phenotype.clone(),
            marked_state(scan),
            count(scan.people),
            count(scan.cases),
            count(scan.controls),
            progress(scan, format!("{}/{}", scan.published, scan.variants)),
            scan.priority.to_string(),
            time_left(scan).unwrap_or_default(),
            scan.name.clone().unwrap_or_default(),
            scan.study.as_ref().map(|place| place.name.clone()).unwrap_or_default(),
        ]
    };
    let rows = [header.map(String::from)].into_iter().chain(scans.iter().map(row));
    output.print(&table(rows), &json!({ "scans": scans }))
}

/// Fails if the sites could not confirm a status, so that no script takes it for the newest.
pub(crate) fn require_confirmed(status: &ScanStatus) -> Result<()> {
    status.why_unconfirmed().map_or(Ok(()), |why| bail!("{why}"))
}

/// Prints how the scans ended, and fails unless all are complete.
pub(crate) fn print_outcomes(scans: &[ScanStatus], output: &Printer) -> Result<()> {
    let line =
        |ScanStatus { id, state, published, variants, estimates, withheld, .. }: &ScanStatus| {
            let counts = estimates.zip(*withheld).filter(|_| *published > 0);
            let counts = counts.map_or_else(String::new, |(estimates, withheld)| {
                format!(" ({estimates} with estimates, {withheld} withheld)")
            });
            format!("scan {id} is {state}: {published} of {variants} variants published{counts}\n")
        };
    let text: String = scans.iter().map(line).collect();
    match scans {
        [one] => output.print(&text, one)?,
        _ => output.print(&text, &json!({ "scans": scans }))?,
    }
    let failures: Vec<_> = scans.iter().filter_map(failure_message).collect();
    if !failures.is_empty() {
        bail!(failures.join("\n"));
    }
    Ok(())
}

/// Says why a scan is not complete, or returns `None` if it is.
fn failure_message(ScanStatus { id, state, reason, .. }: &ScanStatus) -> Option<String> {
    (*state != ScanState::Complete).then(|| match reason {
        Some(reason) => format!("scan {id} is {state}: {reason}"),
        None => format!("scan {id} is {state}; `cofit scan resume {id}` continues it"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notices_are_joined_only_if_they_differ_in_nothing_but_their_site() {
        let notices = [
            "site a: it is slow",
            "few cases",
            "site b has no x",
            "site c: it is slow",
            "site c has no y",
        ];
        assert_eq!(
            joined_by_site(&notices.map(String::from)),
            [
                "each of the sites a, c: it is slow",
                "few cases",
                "site b has no x",
                "site c has no y"
            ]
        );
    }
}
