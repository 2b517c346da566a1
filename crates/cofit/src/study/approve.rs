//! `cofit study approve`, which signs the holds of a study that its approver was shown.
//!
//! Each signature is the approval of one scan's hold, so it lifts what `cofit scan approve` would.

use std::time::Duration;

use anyhow::{Result, ensure};
use cofit_client::Analyst;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use serde_json::json;

use super::status::{self, name};
use crate::output::Printer;
use crate::shown::{ShownHolds, holds};

/// How long the command waits for the sites to ask for their consents. The value is a choice.
const MAX_WAIT_FOR_VERDICTS: Duration = Duration::from_secs(120);

/// Approves the holds that were last shown, and prints them. Those about under ten people need `few_people`.
pub(super) async fn run(
    analyst: &mut Analyst,
    study: &str,
    reason: &str,
    few_people: bool,
    output: &Printer,
) -> Result<()> {
    let (scans, shown) = (analyst.study(study).await?, ShownHolds::to_analyst(analyst, study));
    super::require_more_than_dry_run(study, &scans)?;
    // A hold stays in the status while its scan is checked again.
    let is_open = |scan: &&ScanStatus| scan.state == ScanState::Held || !scan.state.has_ended();
    let present = holds(scans.iter().filter(is_open));
    let seen = shown.read()?.unwrap_or_default();
    let (signed, unseen): (Vec<_>, Vec<_>) = (scans.iter())
        .filter(|scan| present.contains_key(&scan.id.0))
        .partition(|scan| seen.contains_key(&scan.id.0));
    let named = signed.iter().map(|scan| (scan.id.clone(), seen[&scan.id.0]));
    let causes = analyst.approve_study(study, &Vec::from_iter(named), reason, few_people).await?;

    let (mut text, mut approved, mut skipped) = (String::new(), Vec::new(), Vec::new());
    for (scan, cause) in signed.into_iter().zip(causes) {
        let Some(cause) = cause else {
            skipped.push(format!("{} ({})", name(scan), scan.id));
            continue;
        };
        text += &format!(
            "Approved {} ({}; {}), which was {cause}\n\n",
            name(scan),
            scan.id,
            scan.model
        );
        approved.push(&scan.id);
    }
    if present.is_empty() {
        eprintln!("notice: no scan of study {study} is held, so there was nothing to approve");
    }
    let is_decided = |scan: &ScanStatus| scan.hold.is_none() || scan.state.has_ended();
    let decided = status::follow(analyst, study, is_decided);
    let now = match tokio::time::timeout(MAX_WAIT_FOR_VERDICTS, decided).await {
        Ok(now) => now?,
        Err(_) => scans.clone(),
    };
    text += &format!("The study has {}; see `cofit study status {study}`.", status::tally(&now));
    if now.iter().any(|scan| scan.hold.is_some()) {
        text += &format!(
            " A site that a scan singles out consents with `cofit history consent --config FILE \
             --study {study}`."
        );
    }
    output.print(&text, &json!({ "approved": approved, "scans": now }))?;
    ensure!(
        unseen.is_empty(),
        "these scans were not approved, since you have not been shown their holds: {}; read \
         `cofit study status {study}`, and approve again",
        Vec::from_iter(unseen.into_iter().map(name)).join(", ")
    );
    ensure!(
        skipped.is_empty(),
        "these scans were not approved, since each could expose under ten people: {}; if that is \
         acceptable, repeat this command with --few-people",
        skipped.join(", ")
    );
    Ok(())
}
