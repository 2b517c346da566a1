//! `cofit study approve`, which signs the holds of a study that its approver was shown.
//!
//! Each signature is the approval of one scan's hold, so it lifts what `cofit scan approve` would.

use std::time::Duration;

use anyhow::{Result, ensure};
use cofit_client::Analyst;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use serde_json::json;

use super::status::{self, name};
use crate::output::Printer;
use crate::shown::{ShownHolds, holds};

/// How long the command waits for the sites to ask for their consents. The value is a choice.
const MAX_WAIT_FOR_VERDICTS: Duration = Duration::from_secs(120);

/// Approves the holds that were last shown, and prints them.
pub(super) async fn run(
    analyst: &mut Analyst,
    study: &str,
    reason: &str,
    output: &Printer,
) -> Result<()> {
    let (scans, shown) = (analyst.study(study).await?, ShownHolds::to_analyst(analyst, study));
    ensure!(
        scans.iter().all(|scan| scan.variants > 0),
        "study {study} has had only a dry run; its analyst must submit it first"
    );
    // A hold stays in the status while its scan is checked again.
    let is_open = |scan: &&ScanStatus| scan.state == ScanState::Held || !scan.state.has_ended();
    let present = holds(scans.iter().filter(is_open));
    let seen = shown.read()?.unwrap_or_default();
    let (signed, unseen): (Vec<_>, Vec<_>) = (scans.iter())
        .filter(|scan| present.contains_key(&scan.id.0))
        .partition(|scan| seen.contains_key(&scan.id.0));
    let named = signed.iter().map(|scan| (scan.id.clone(), seen[&scan.id.0]));
    let causes = analyst.approve_study(study, &Vec::from_iter(named), reason).await?;

    let line = |(scan, cause): (&&ScanStatus, &String)| {
        format!("Approved {} ({}; {}), which was {cause}\n\n", name(scan), scan.id, scan.model)
    };
    let mut text: String = signed.iter().zip(&causes).map(line).collect();
    let approved: Vec<&ScanId> = signed.iter().map(|scan| &scan.id).collect();
    if approved.is_empty() && unseen.is_empty() {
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
    Ok(())
}
