//! Shows a study's scans, and follows them to their end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use cofit_client::{Analyst, Error};
use cofit_disclosure::checks::Hold;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use indicatif::{ProgressBar, ProgressStyle};

use crate::output::table;
use crate::scan::joined_by_site;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long no coordinator may answer before the analyst is told.
const MAX_UNREPORTED_OUTAGE: Duration = Duration::from_secs(5);
/// The most scans that are named before a notice.
const MAX_NAMES: usize = 8;

pub(super) fn name(scan: &ScanStatus) -> &str {
    scan.name.as_deref().unwrap_or_default()
}

/// Returns a scan's state. A dry run that is complete has only been admitted.
fn state(scan: &ScanStatus) -> String {
    match (scan.state, scan.dry_run) {
        (ScanState::Complete, true) => "admissible".into(),
        _ => crate::scan::marked_state(scan),
    }
}

/// Counts the scans in each state, as in "2 complete, 1 held".
pub(super) fn tally(scans: &[ScanStatus]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    scans.iter().for_each(|scan| *counts.entry(state(scan)).or_default() += 1);
    Vec::from_iter(counts.iter().map(|(state, count)| format!("{count} {state}"))).join(", ")
}

/// Returns a scan's reason without its id, so that scans with one cause share one sentence.
fn reason(scan: &ScanStatus) -> Option<String> {
    Some(scan.reason.as_ref()?.replace(&scan.id.0, "ID"))
}

/// The kinds of remark below a study's table, in their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Remark {
    Reason,
    Notice,
    FewPeople,
}

/// Returns whether a scan is listed apart. An approval goes by the signed findings, and not by this text.
fn concerns_few_people(scan: &ScanStatus) -> bool {
    scan.state == ScanState::Held
        && scan.reason.as_ref().is_some_and(|it| it.contains(Hold::FEW_PEOPLE))
}

/// Replaces the ids of a study's scans in `text` by their `names`.
fn with_names(text: &str, names: &BTreeMap<&str, &str>) -> String {
    Vec::from_iter(text.split(' ').map(|word| *names.get(word).unwrap_or(&word))).join(" ")
}

/// Formats a table of the scans. What all their models have is given once, below it.
fn table_of(scans: &[ScanStatus]) -> String {
    let models = Vec::from_iter(scans.iter().map(|it| Vec::from_iter(it.model.split("; "))));
    let mut common = models.first().filter(|_| models.len() > 1).cloned().unwrap_or_default();
    common.retain(|part| models.iter().all(|it| it.contains(part)));
    let header = ["NAME", "ID", "STATE", "PEOPLE", "PUBLISHED", "MODEL"].map(String::from);
    let row = |(scan, mut model): (&ScanStatus, Vec<&str>)| {
        let people = scan.people.map_or("-".into(), |people| people.to_string());
        let published = match scan.variants {
            0 => "-".into(),
            variants => format!("{}/{variants}", scan.published),
        };
        model.retain(|part| !common.contains(part));
        [name(scan).into(), scan.id.to_string(), state(scan), people, published, model.join("; ")]
    };
    let text = table([header].into_iter().chain(scans.iter().zip(models).map(row)));
    if common.is_empty() {
        text
    } else {
        format!("{text}\nEvery model has: {}\n", common.join("; "))
    }
}

/// Formats a table of the scans, followed by each reason and notice with the scans that it concerns.
pub(super) fn describe(study: &str, scans: &[ScanStatus]) -> String {
    let mut text = table_of(scans);
    let mut remarks = BTreeMap::<_, Vec<_>>::new();
    let names = BTreeMap::from_iter(scans.iter().map(|scan| (&*scan.id.0, name(scan))));
    for scan in scans {
        let kind = if concerns_few_people(scan) { Remark::FewPeople } else { Remark::Reason };
        let reason = reason(scan).map(|reason| (kind, state(scan), with_names(&reason, &names)));
        let notices = joined_by_site(&scan.notices).into_iter();
        let notices = notices.map(|it| (Remark::Notice, "notice".into(), it));
        reason
            .into_iter()
            .chain(notices)
            .for_each(|it| remarks.entry(it).or_default().push(name(scan)));
    }
    let mut previous = Remark::Reason;
    for ((kind, label, remark), names) in remarks {
        if std::mem::replace(&mut previous, kind) != kind && kind == Remark::FewPeople {
            text += "\nEach of the following holds could expose under ten people.\n";
        }
        let names = match names.len() {
            count @ 2.. if count == scans.len() => "all scans".into(),
            count if count > MAX_NAMES && kind == Remark::Notice => {
                format!("{} and {} more", names[..MAX_NAMES / 2].join(", "), count - MAX_NAMES / 2)
            }
            _ => names.join(", "),
        };
        text += &format!("\n{names} ({label}): {remark}\n");
    }
    text += &advice(study, scans);
    text + &format!("\n{}\n", tally(scans))
}

/// Says who must do what about the held scans, if there are any.
fn advice(study: &str, scans: &[ScanStatus]) -> String {
    let held = Vec::from_iter(scans.iter().filter(|it| it.state == ScanState::Held && !it.dry_run));
    let consent = format!("`cofit history consent --config FILE --study {study}`");
    let is_approved =
        |it: &&ScanStatus| it.reason.as_ref().is_some_and(|it| it.starts_with(Hold::APPROVED));
    if held.is_empty() {
        return String::new();
    } else if held.iter().all(is_approved) {
        return format!("\nAll held scans are approved. Each site that is named runs {consent}.\n");
    }
    let flag = if scans.iter().any(concerns_few_people) { " --few-people" } else { "" };
    format!(
        "\nIf a site has joined or changed its files, or somebody has withdrawn, first ask an approver for \
         `cofit history rebuild`. For all other held scans at once, an approver runs `cofit study approve \
         {study} --reason TEXT{flag}`, and each site that is then named runs {consent}.\n"
    )
}

/// Polls a study until `is_done` holds for all of its scans at once, and rides out restarts. Releasing
/// one scan can put another back in the queue, so they cannot be followed one by one.
pub(super) async fn follow(
    analyst: &mut Analyst,
    study: &str,
    is_done: impl Fn(&ScanStatus) -> bool,
) -> Result<Vec<ScanStatus>> {
    let template = "{bar:30} {human_pos}/{human_len} rows  {msg}";
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?);
    let mut printed = BTreeSet::new();
    let mut print_once = |notice: String| {
        if printed.insert(notice.clone()) {
            bar.suspend(|| eprintln!("notice: {notice}"));
        }
    };
    analyst.retry_timeout = MAX_UNREPORTED_OUTAGE;
    loop {
        let asked = tokio::time::Instant::now();
        match analyst.progress_of_study(study).await.and_then(|it| super::submitted(study, it)) {
            Err(error @ Error::Unavailable(_)) => print_once(format!("still trying: {error}")),
            Err(error) => return Err(error.into()),
            Ok(scans) if scans.iter().all(&is_done) => {
                bar.finish_and_clear();
                return Ok(scans);
            }
            Ok(scans) => {
                let open = scans.iter().filter(|scan| !scan.state.has_ended());
                open.filter_map(reason).for_each(&mut print_once);
                let doubts = scans.iter().filter_map(ScanStatus::why_unconfirmed);
                doubts.cloned().for_each(&mut print_once);
                bar.set_length(scans.iter().map(|scan| scan.variants).sum());
                bar.set_position(scans.iter().map(|scan| scan.published).sum());
                bar.set_message(tally(&scans));
            }
        }
        // The status of a large study must not keep its coordinator busy.
        tokio::time::sleep(POLL_INTERVAL.max(4 * asked.elapsed()).min(MAX_UNREPORTED_OUTAGE)).await;
    }
}
