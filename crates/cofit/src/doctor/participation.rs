//! The doctor's checks for the states in which a running site declines every scan.

use cofit_disclosure::checks::{History, HistoryError};
use cofit_importer::{StoreIdentity, StoreState};
use cofit_protocol::HealthReport;
use cofit_site::gateway::{history_secret, store_fingerprints};

use super::{CharterMember, Findings};
use crate::config::{GatewayConfig, Loaded};

/// Checks that the gateway and its workers have the same genotypes, and that the newest freeze pins them.
pub(super) fn frozen_genotypes(
    config: &Loaded<GatewayConfig>,
    site: &CharterMember,
    report: &HealthReport,
    findings: &mut Findings,
) {
    let Some(frozen) = report.frozen_genotypes else { return };
    // A store that does not hold the site's files is replaced when the gateway starts.
    let has_own_store = match config.store_importer() {
        Ok(Some(importer)) => importer.state().is_ok_and(|state| state != StoreState::Stale),
        _ => config.settings.imputation.is_some(),
    };
    let store = StoreIdentity::read(&config.store()).filter(|_| has_own_store);
    let stored = store.and_then(|store| store_fingerprints(&site.identity, &store));
    match stored.or(report.reported_genotypes) {
        Some(own) if report.reported_genotypes.is_some_and(|workers| workers != own) => findings.fail(
            "store",
            "the gateway and its workers hold different versions of the genotypes, so the site declines freezes",
            "give every machine the same files, list, declarations and exclusions, and restart the nodes that had others",
        ),
        Some(present) if !present.matches(&frozen) => findings.fail(
            "freeze",
            "this site's genotypes or its key are not those of the freeze, so it declines every scan",
            "have an analyst run `cofit freeze`, or put the earlier ones back",
        ),
        Some(_) => findings.ok("freeze", "it pins this site's present genotypes"),
        None => {}
    }
}

/// Checks that the site can read its history of scans.
pub(super) fn history(
    config: &Loaded<GatewayConfig>,
    CharterMember { charter, identity, .. }: &CharterMember,
    findings: &mut Findings,
) {
    let directory = config.path(&config.settings.history_dir).join("checks");
    // Opening a history would create this folder.
    let exists = directory.join("records").exists();
    let Some(name) = charter.site_using(&identity.public()).filter(|_| exists) else { return };
    let names = charter.names_of(&name);
    let history = History::open_renamed(&directory, history_secret(identity), name, names);
    let Some(history) = findings.require("history", history, "fix `history_dir`") else { return };
    match history.check() {
        Ok(()) => findings.ok("history", "this site can read all of it"),
        Err(HistoryError::Damaged(path)) => findings.warn(
            "history",
            format!("{} is damaged", path.display()),
            "check the disk; the next scan fetches a copy from another site, or says that none has one",
        ),
        Err(error) if charter.rules.policy.has_checks() => findings.fail(
            "history",
            format!("this site declines every scan: {error}"),
            "run `cofit history consent --config FILE changes`, and have an approver run \
             `cofit history rebuild`",
        ),
        Err(_) => {}
    }
}
