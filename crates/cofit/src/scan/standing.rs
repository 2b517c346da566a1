//! How scans stand, in words.

use anyhow::{Result, bail};
use cofit_protocol::analyst::{ScanState, ScanStatus};
use serde_json::json;

use crate::output::{Output, table};

pub fn time_left(status: &ScanStatus) -> Option<String> {
    let seconds = status.seconds_left?;
    let minutes = seconds.saturating_add(30) / 60;
    Some(match (seconds, minutes) {
        (..90, _) => format!("{seconds} s"),
        (_, ..90) => format!("{minutes} min"),
        _ => format!("{} h {} min", minutes / 60, minutes % 60),
    })
}

pub fn describe(status: &ScanStatus) -> String {
    let ScanStatus { id, phenotype, analyst, state, published, variants, priority, .. } = status;
    let pace = |(left, pace): (String, f64)| format!("{left}, at {pace:.0} variants a second");
    let lines = [
        ("scan", Some(format!("{id} of {phenotype} by {analyst}"))),
        ("state", Some(state.to_string())),
        ("published", Some(progress(status, format!("{published} of {variants} variants")))),
        ("time left", time_left(status).zip(status.variants_per_second).map(pace)),
        ("priority", (*priority != 0).then(|| priority.to_string())),
        ("refused", (status.refused > 0).then(|| status.refused.to_string())),
        ("reason", status.reason.clone()),
        ("waiting for", status.waiting_for.as_ref().map(|site| site.to_string())),
    ];
    let notices = status.notices.iter().map(|notice| ("notice", Some(notice.clone())));
    let lines = lines.into_iter().chain(notices);
    table(lines.filter_map(|(name, value)| Some([name.to_owned(), value?])))
}

fn progress(status: &ScanStatus, counts: String) -> String {
    if status.variants == 0 { "(a dry run)".into() } else { counts }
}

pub fn list(scans: &[ScanStatus], output: &Output) -> Result<()> {
    let header = ["ID", "ANALYST", "PHENOTYPE", "STATE", "PUBLISHED", "PRIORITY", "TIME LEFT"];
    let row = |scan: &ScanStatus| {
        [
            scan.id.to_string(),
            scan.analyst.clone(),
            scan.phenotype.clone(),
            scan.state.to_string(),
            progress(scan, format!("{}/{}", scan.published, scan.variants)),
            scan.priority.to_string(),
            time_left(scan).unwrap_or_default(),
        ]
    };
    let rows = [header.map(String::from)].into_iter().chain(scans.iter().map(row));
    output.either(&table(rows), &json!({ "scans": scans }))
}

/// Shows how scans ended, and fails unless all are complete.
pub fn conclude(scans: &[ScanStatus], output: &Output) -> Result<()> {
    let line = |ScanStatus { id, state, published, variants, .. }: &ScanStatus| {
        format!("scan {id} is {state}: {published} of {variants} variants published\n")
    };
    let text: String = scans.iter().map(line).collect();
    match scans {
        [one] => output.either(&text, one)?,
        _ => output.either(&text, &json!({ "scans": scans }))?,
    }
    let shortfalls: Vec<_> = scans.iter().filter_map(shortfall).collect();
    if !shortfalls.is_empty() {
        bail!(shortfalls.join("\n"));
    }
    Ok(())
}

fn shortfall(ScanStatus { id, state, reason, .. }: &ScanStatus) -> Option<String> {
    (*state != ScanState::Complete).then(|| match reason {
        Some(reason) => format!("scan {id} is {state}: {reason}"),
        None => format!("scan {id} is {state}; `cofit scan resume {id}` goes on with it"),
    })
}
