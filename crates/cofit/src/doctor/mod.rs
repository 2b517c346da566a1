//! `cofit doctor`: all that can be checked about one node, whether it runs or not. It disturbs
//! nothing, and its findings give counts of people, never their ids.

mod files;
mod findings;
mod links;
mod site;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_masking::Identity;
use cofit_protocol::Charter;
use serde::de::DeserializeOwned;

use self::findings::Findings;
use crate::config::{
    AnalystConfig, CoordinatorConfig, CustodianConfig, GatewayConfig, Loaded, Profile,
};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The settings of a gateway, worker, coordinator or custodian. By default, the profile
    file: Option<PathBuf>,
}

pub async fn run(args: Args, profile: &Profile, output: &Output) -> Result<()> {
    let path = args.file.or(profile.0.clone());
    let path = path.context("name the settings to check, as in `cofit doctor gateway.toml`")?;
    let mut findings = Findings::default();
    examine(&path, &mut findings).await;
    output.show(&findings)?;
    ensure!(findings.are_sound(), "mend what failed, and run `cofit doctor` again");
    Ok(())
}

/// The role is told from the settings that only it has.
async fn examine(path: &Path, findings: &mut Findings) -> Option<()> {
    let table = Loaded::<toml::Table>::read(path);
    let table = findings.require("settings", table, SEE_SETTINGS)?.settings;
    let has = |names: &[&str]| names.iter().any(|&name| table.contains_key(name));
    if has(&["gateway", "gateway_key"]) {
        site::worker(&settings(path, "a worker", findings)?, findings).await
    } else if has(&["phenotypes", "worker_keys", "history_dir", "archive"]) {
        gateway(&settings(path, "a gateway", findings)?, findings).await
    } else if has(&["release_log", "custody", "panel"]) {
        custodian(&settings(path, "a custodian", findings)?, findings).await
    } else if has(&["ledger", "listen"]) {
        coordinator(&settings(path, "a coordinator", findings)?, findings).await
    } else if has(&["groups"]) {
        findings.fail("settings", "this is a charter", "run `cofit charter check` on it instead");
        None
    } else {
        analyst(&settings(path, "an analyst", findings)?, findings).await
    }
}

const SEE_SETTINGS: &str = "docs/settings.md lists every setting";

fn settings<T: DeserializeOwned>(
    path: &Path,
    role: &str,
    findings: &mut Findings,
) -> Option<Loaded<T>> {
    let config = findings.require("settings", Loaded::read(path), SEE_SETTINGS)?;
    findings.ok("settings", format!("{} describes {role}", path.display()));
    Some(config)
}

/// A key, and the charter that lists it.
struct Membership {
    charter: Charter,
    identity: Identity,
}

fn membership(
    role: &str,
    charter: &Path,
    key: &Path,
    findings: &mut Findings,
) -> Option<Membership> {
    let identity = files::key(key, findings);
    let remedy = "get the consortium's charter, and name it in the `charter` setting";
    let charter = findings.require("charter", crate::config::read_charter(charter), remedy)?;
    let (key, fingerprint) = (identity.as_ref()?.public(), charter.digest());
    let Some((_, name)) = charter.holder_of(&key).filter(|&(held_as, _)| held_as == role) else {
        findings.fail(
            "charter",
            format!("no {role} of {} has this key now", charter.name),
            "after a rotation, put the new key and the new charter in place together; \
             otherwise send the public key above to whoever keeps the charter",
        );
        return None;
    };
    findings.ok("charter", format!("{role} {name} of {}, fingerprint {fingerprint}", charter.name));
    Some(Membership { charter, identity: identity? })
}

async fn analyst(config: &Loaded<AnalystConfig>, findings: &mut Findings) -> Option<()> {
    let AnalystConfig { charter, key } = &config.settings;
    let member = membership("analyst", &config.path(charter), &config.path(key), findings)?;
    links::coordinators(&member, findings).await;
    Some(())
}

async fn gateway(config: &Loaded<GatewayConfig>, findings: &mut Findings) -> Option<()> {
    let GatewayConfig { charter, key, listen, .. } = &config.settings;
    let member = membership("site", &config.path(charter), &config.path(key), findings);
    let variants = site::gateway(config, findings);
    links::address("listen", listen, findings).await;
    let member = member?;
    let freeze = links::coordinators(&member, findings).await;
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
    files::ledger(&config.ledger_url(), findings).await;
    links::address("listen", listen, findings).await;
    links::coordinators(&member?, findings).await;
    Some(())
}

async fn custodian(config: &Loaded<CustodianConfig>, findings: &mut Findings) -> Option<()> {
    let CustodianConfig { charter, key, listen, state_dir, release_log, panel, map, .. } =
        &config.settings;
    membership("custodian", &config.path(charter), &config.path(key), findings);
    for (setting, path) in [("panel", panel), ("map", map), ("release_log", release_log)] {
        files::readable(setting, &config.path(path), findings);
    }
    files::writable("state_dir", &config.path(state_dir), 0, findings);
    links::address("listen", listen, findings).await;
    Some(())
}
