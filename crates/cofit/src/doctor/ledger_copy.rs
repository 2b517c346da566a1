//! Checks the sites' copies of the ledger: their room, and whether they have all results.

use cofit_protocol::HealthReport;
use cofit_protocol::keeping::Space;
use cofit_protocol::retirement::ArchiveHealth;
use indicatif::DecimalBytes;

use super::findings::Findings;
use crate::config::{GatewayConfig, Loaded};

const SUBJECT: &str = "ledger copy";

/// Checks the room for a site's copy, from its files.
pub(super) fn own_space(config: &Loaded<GatewayConfig>, findings: &mut Findings) {
    let (settings, quota) = (&config.settings, config.settings.ledger_quota_bytes());
    // The check of `history_dir` reports a folder that cannot be read.
    if let Ok(space) = cofit_site::ledger_copy::space_in(&config.path(&settings.history_dir), quota)
        && !warn_if_filling("this site", space, findings)
    {
        findings.ok(SUBJECT, describe("this site", space));
    }
}

/// Says whether the sites have every result. Unless a site is asking, it checks their room too.
pub(super) fn copies(report: &HealthReport, is_site: bool, findings: &mut Findings) {
    for site in report.sites.iter().filter(|_| !is_site) {
        if let Some(space) = site.ledger_space {
            warn_if_filling(site.name.as_str(), space, findings);
        }
    }
    if let Some(health) = report.archives {
        archives(health, is_site, findings);
    }
    match report.scans_lacking_copies {
        _ if !report.unreleased_sites.is_empty() && !report.is_standby => findings.warn(
            "keepers",
            format!("the hand-over of these removed sites' results is not complete: {}", report.unreleased_sites),
            "keep their gateways running, and their disks, until it is. The other sites must be connected and have room",
        ),
        None => {}
        // Another finding names the sites that lack some of the log.
        Some(0) if !report.sites_without_log.is_empty() => {}
        Some(0) => findings.ok("keepers", "the upload is complete: the sites keep every result"),
        Some(scans) => findings.warn(
            "keepers",
            format!("the upload is not complete; scans with too few copies at the sites: {scans}"),
            "keep your backups until it is. It goes on while the gateways are connected and have room",
        ),
    }
}

/// Says whether the keepers' archives have every retired scan. A site cannot mend that, and only gets a warning.
fn archives(health: ArchiveHealth, is_site: bool, findings: &mut Findings) {
    const SUBJECT: &str = "archives";
    const RETIRE: &str = "have an approver run `cofit ledger retire` for them again";
    let ArchiveHealth { too_few, only_approvers, unverified } = health;
    if too_few > 0 {
        let finding =
            format!("retired scans of which keepers' archives are missing or damaged: {too_few}");
        let record = if is_site { Findings::warn } else { Findings::fail };
        record(findings, SUBJECT, finding, format!("the coordinator's log names them; {RETIRE}"));
    }
    if only_approvers > 0 {
        let finding =
            format!("retired scans that only an approver's archives have: {only_approvers}");
        findings.warn(
            SUBJECT,
            finding,
            format!("have every site set `archive_dir`, and then {RETIRE}"),
        );
    }
    if unverified > 0 {
        let finding =
            format!("retired scans for which too few keepers have answered: {unverified}");
        findings.warn(
            SUBJECT,
            finding,
            "their gateways must be connected, and their `archive_dir` must not hang",
        );
    }
    if health == ArchiveHealth::default() {
        findings.ok(SUBJECT, "the keepers' archives have every retired scan");
    }
}

/// Warns once a copy has taken three quarters of its room, and returns whether it did.
fn warn_if_filling(site: &str, space: Space, findings: &mut Findings) -> bool {
    let is_filling = space.free_bytes <= space.used_bytes / 3;
    if is_filling {
        let remedy = "raise the gateway's `ledger_quota_mb`, or free disk space in its \
                      `history_dir`; scans wait once too few sites have room";
        findings.warn(SUBJECT, describe(site, space), remedy);
    }
    is_filling
}

fn describe(site: &str, Space { used_bytes, free_bytes }: Space) -> String {
    let (used, free) = (DecimalBytes(used_bytes), DecimalBytes(free_bytes));
    format!("{site} keeps {used} of the ledger, and has room for {free} more")
}
