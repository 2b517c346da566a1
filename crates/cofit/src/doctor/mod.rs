//! `cofit doctor` checks the settings, files and connections of one node or analyst.
//!
//! The node may be running or not, and is not disturbed. Findings give counts of participants,
//! never their ids, so that a report can be shared.

mod addresses;
mod earlier_import;
mod earlier_imputation;
mod editions;
mod files;
mod findings;
mod ledger_copy;
mod links;
mod model;
mod participation;
mod phenotypes;
mod site;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_masking::Identity;
use cofit_protocol::CharterChain;
use cofit_transport::ProxyRules;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::addresses::Node;
use self::findings::Findings;
use crate::config::{
    AnalystConfig, AnalystProfile, CoordinatorConfig, CustodianConfig, GatewayConfig, Loaded,
};
use crate::output::Printer;
use crate::private_folders::PrivateFolders;

/// The options of `cofit doctor`.
#[derive(clap::Args)]
pub(crate) struct DoctorArgs {
    /// The settings of a gateway, worker, coordinator or custodian. By default, the profile
    file: Option<PathBuf>,
}

/// Runs every check that applies and prints the findings. It fails if any check failed.
pub(crate) async fn run(
    args: DoctorArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let path = args.file.or(profile.path.clone());
    let path = path.context("name the settings to check, as in `cofit doctor gateway.toml`")?;
    let mut findings = Findings::default();
    examine(&path, &mut findings).await;
    output.print_value(&findings)?;
    ensure!(!findings.has_failures(), "fix what failed, and run `cofit doctor` again");
    Ok(())
}

/// Infers the role from the settings that only that role has, and runs its checks.
///
/// Here and in the checks, `None` means that a recorded failure prevented the remaining checks.
async fn examine(path: &Path, findings: &mut Findings) -> Option<()> {
    let table = Loaded::<toml::Table>::read(path);
    let table = findings.require("settings", table, SEE_SETTINGS)?.settings;
    let has = |names: &[&str]| names.iter().any(|&name| table.contains_key(name));
    if has(&["gateway", "gateway_key"]) {
        site::worker(&settings(path, "a worker", findings)?, findings).await
    } else if has(&["phenotypes", "worker_keys", "history_dir"]) {
        gateway(&settings(path, "a gateway", findings)?, findings).await
    } else if has(&["release_log", "panel"]) {
        custodian(&settings(path, "a custodian", findings)?, findings).await
    } else if has(&["ledger", "listen"]) {
        let config = settings::<CoordinatorConfig>(path, "a coordinator", findings)?;
        if cofit_ledger::has_password(&config.settings.ledger) {
            files::secret_settings(path, findings);
        }
        coordinator(&config, findings).await
    } else if has(&["groups"]) {
        findings.fail("settings", "this is a charter", "run `cofit charter check` on it instead");
        None
    } else {
        analyst(&settings(path, "an analyst", findings)?, findings).await
    }
}

const SEE_SETTINGS: &str = "docs/settings.md lists every setting";

/// Parses the file as the settings of `role`.
fn settings<T: DeserializeOwned + Serialize>(
    path: &Path,
    role: &str,
    findings: &mut Findings,
) -> Option<Loaded<T>> {
    let config = findings.require("settings", Loaded::<T>::read(path), SEE_SETTINGS)?;
    findings.ok("settings", format!("{} describes {role}", path.display()));
    if crate::presence::runs_with_other_settings(path, &config.settings) {
        let finding = "they were edited after the node started, and it still uses the earlier ones";
        findings.warn("settings", finding, "restart the node");
    }
    Some(config)
}

/// A secret key, and the charter that lists it.
struct CharterMember {
    charter: CharterChain,
    identity: Identity,
    proxy: ProxyRules,
}

impl CharterMember {
    fn with_proxy(self, setting: Option<&str>) -> Self {
        Self { proxy: ProxyRules::new(setting), ..self }
    }
}

/// Checks that the charter lists the key as the current key of a member with this role.
fn membership(
    role: &str,
    charter: &Path,
    key: &Path,
    findings: &mut Findings,
) -> Option<CharterMember> {
    let identity = files::key(key, findings);
    let remedy = "get the consortium's charter, and name it in the `charter` setting";
    let seen = crate::charter::file::latest(charter).filter(|_| role == "analyst");
    let charter = findings.require("charter", crate::config::read_charter(charter), remedy)?;
    let charter = seen.map_or(charter.clone(), |seen| charter.following_sites(&seen));
    let (mut key, fingerprint) = (identity.as_ref()?.public(), charter.fingerprint());
    // An analyst's charter may be older than their key, which the coordinators are then asked about.
    if role == "analyst" && charter.user_of(&key).is_none() {
        key = identity.as_ref()?.predecessor().map_or(key, |(former, _)| former);
    }
    let proven = charter.with_proof_by(identity.as_ref()?);
    let Some((_, name)) = proven.user_of(&key).filter(|&(held_as, _)| held_as == role) else {
        findings.fail(
            "charter",
            format!("no {role} of {} has this key now", charter.name),
            "after a rotation, put the new key and the new charter in place together (at a \
             coordinator, by amending its own file); otherwise send the public key above to \
             whoever keeps the charter",
        );
        return None;
    };
    findings.ok("charter", format!("{role} {name} of {}, fingerprint {fingerprint}", charter.name));
    Some(CharterMember { charter, identity: identity?, proxy: ProxyRules::default() })
}

async fn analyst(config: &Loaded<AnalystConfig>, findings: &mut Findings) -> Option<()> {
    let AnalystConfig { charter, key, proxy, .. } = &config.settings;
    let member = membership("analyst", &config.path(charter), &config.path(key), findings)?;
    let mut member = member.with_proxy(proxy.as_deref());
    editions::follow(&mut member, findings).await;
    links::coordinators(&member, findings).await;
    Some(())
}

async fn gateway(config: &Loaded<GatewayConfig>, findings: &mut Findings) -> Option<()> {
    let GatewayConfig { charter, key, listen, state_dir, history_dir, .. } = &config.settings;
    files::owned(&[state_dir, history_dir].map(|it| config.path(it)), findings);
    let folders =
        findings.require("worker_group", PrivateFolders::of_gateway(config), SEE_SETTINGS);
    if let Some(folders) = folders {
        files::private(&folders, findings);
    }
    let member = membership("site", &config.path(charter), &config.path(key), findings);
    let member = member.map(|site| site.with_proxy(config.settings.proxy.as_deref()));
    let proposed = crate::config::read_charter(&crate::reload::proposal_path(config));
    match member.as_ref().zip(proposed.ok()) {
        Some((site, proposed)) if proposed.extends(&site.charter) => {
            let remedy = "read it with `cofit charter accept --gateway FILE`";
            findings.warn("charter", "an amendment awaits this site's decision", remedy);
        }
        Some((site, proposed)) if proposed.diverges_from(&site.charter) => findings.fail(
            "charter",
            "the coordinators' charter is on another branch, so no amendment reaches this site",
            "read it with `cofit charter accept --gateway FILE --switch-branch`",
        ),
        _ => {}
    }
    let variants = site::gateway(config, findings);
    let node = Node { role: "gateway", key: config.path(key), member: member.as_ref() };
    node.check("listen", listen, findings).await;
    if let Some(address) = &config.settings.metrics {
        node.check("metrics", address, findings).await;
    }
    if let Some(imputation) = &config.settings.imputation {
        node.check("imputation.address", &imputation.address, findings).await;
    }
    let member = member?;
    participation::history(config, &member, findings);
    let report = links::coordinators(&member, findings).await;
    if let Some(report) = &report {
        participation::frozen_genotypes(config, &member, report, findings);
    }
    let freeze = report.and_then(|report| report.freeze);
    if let Some((freeze, variants)) = freeze.zip(variants).filter(|(f, v)| f.variants != *v) {
        findings.warn(
            "freeze",
            format!("it holds {} variants, and this site's list {variants}", freeze.variants),
            "unless a new freeze is coming, get the consortium's list and run `cofit import`",
        );
    }
    if config.settings.imputation.is_some() {
        links::custodian(&member, findings).await;
    }
    Some(())
}

async fn coordinator(config: &Loaded<CoordinatorConfig>, findings: &mut Findings) -> Option<()> {
    let CoordinatorConfig { charter, key, listen, .. } = &config.settings;
    let member = membership("coordinator", &config.path(charter), &config.path(key), findings);
    let aside = crate::charter::file::diverged_path(&config.path(charter));
    if aside.exists() {
        let mut problem =
            format!("{} was made by amending an old edition, and is not in use", aside.display());
        if let (Some(member), Ok(branch)) = (&member, crate::config::read_charter(&aside)) {
            for holder in member.charter.keys_revoked_by(&branch) {
                problem += &format!("; {holder} still has a key that it revoked");
            }
        }
        findings.fail(
            "charter",
            problem,
            "list what the charter lacks of it with `cofit charter check` on it and --against the \
             charter, make those changes again, and delete it",
        );
    }
    files::owned(&[config.ledger_url().into(), crate::web::files(config).index], findings);
    files::private(&PrivateFolders::of_coordinator(config), findings);
    files::ledger(&config.ledger_url(), findings).await;
    let node = Node { role: "coordinator", key: config.path(key), member: member.as_ref() };
    node.check("listen", listen, findings).await;
    if let Some(address) = &config.settings.metrics {
        node.check("metrics", address, findings).await;
    }
    findings.require("web", crate::web::listener(config), SEE_SETTINGS);
    links::coordinators(&member?, findings).await;
    Some(())
}

async fn custodian(config: &Loaded<CustodianConfig>, findings: &mut Findings) -> Option<()> {
    let CustodianConfig { charter, key, listen, state_dir, release_log, panel, map, .. } =
        &config.settings;
    let member = membership("custodian", &config.path(charter), &config.path(key), findings);
    for (setting, path) in [("panel", panel), ("map", map), ("release_log", release_log)] {
        files::readable(setting, &config.path(path), findings);
    }
    files::owned(&[state_dir, release_log].map(|it| config.path(it)), findings);
    files::private(&PrivateFolders::of_custodian(config), findings);
    files::writable("state_dir", &config.path(state_dir), 0, findings);
    let node = Node { role: "custodian", key: config.path(key), member: member.as_ref() };
    node.check("listen", listen, findings).await;
    model::check(config, &member?, findings);
    Some(())
}
