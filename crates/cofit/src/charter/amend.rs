//! Amends a charter by adding members and by rotating or revoking keys, and compares two charters.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cofit_masking::PublicKey;
use cofit_protocol::{Charter, CharterChain, Coordinator, Member};

use super::{fields, public_key};

/// The options of `cofit charter add`.
#[derive(clap::Args)]
pub(crate) struct AddArgs {
    /// The charter, which is changed in place
    file: PathBuf,
    /// A new analyst and their public key
    #[arg(long, value_name = "NAME,KEY", required_unless_present_any = ["coordinator", "approver", "register"])]
    analyst: Vec<String>,
    /// A new approver: an analyst's name, or a new name and its public key
    #[arg(long, value_name = "NAME[,KEY]")]
    approver: Vec<String>,
    /// More covariates to register
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    register: Vec<String>,
    /// A new coordinator, its public key and its address
    #[arg(long, value_name = "NAME,KEY,HOST:PORT")]
    coordinator: Vec<String>,
}

/// The options of `cofit charter rotate`.
#[derive(clap::Args)]
pub(crate) struct RotateArgs {
    /// The charter, which is changed in place
    file: PathBuf,
    /// A site and its new public key
    #[arg(long, value_name = "NAME,KEY", required_unless_present_any = ["analyst", "coordinator"])]
    site: Vec<String>,
    /// An analyst and their new public key
    #[arg(long, value_name = "NAME,KEY")]
    analyst: Vec<String>,
    /// A coordinator and its new public key
    #[arg(long, value_name = "NAME,KEY")]
    coordinator: Vec<String>,
}

/// The options of `cofit charter revoke`.
#[derive(clap::Args)]
pub(crate) struct RevokeArgs {
    /// The charter, which is changed in place
    file: PathBuf,
    /// An analyst's current public key, or a former key of any member
    key: String,
}

/// A charter before and after a change.
type Amendment = (CharterChain, CharterChain);

/// Applies `change` to the charter in `file`, and writes the result back if it is valid.
fn amend(file: &Path, change: impl FnOnce(&mut Charter) -> Result<()>) -> Result<Amendment> {
    let old = crate::config::read_charter(file)?;
    let mut new = (*old).clone();
    change(&mut new)?;
    let new = old.amended(new)?;
    cofit_core::durable::write(file, new.to_toml().as_bytes())?;
    Ok((old, new))
}

/// Parses the value of `--analyst NAME,KEY`.
pub(crate) fn analyst(option: &str) -> Result<Member> {
    let [name, key] = fields(option, "--analyst NAME,KEY")?;
    Ok(Member::new(name, public_key(key)?))
}

/// Parses the value of `--coordinator NAME,KEY,HOST:PORT`.
pub(crate) fn coordinator(option: &str) -> Result<Coordinator> {
    let [name, key, address] = fields(option, "--coordinator NAME,KEY,HOST:PORT")?;
    let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(
        has_port,
        "coordinator {name}'s address {address:?} needs a port, as in {address}:7400"
    );
    Ok(Coordinator::new(name, address, public_key(key)?))
}

/// Adds analysts and coordinators to a charter file.
pub(crate) fn add(args: &AddArgs) -> Result<Amendment> {
    amend(&args.file, |charter| {
        for option in &args.analyst {
            charter.analysts.push(analyst(option)?);
        }
        for option in &args.coordinator {
            charter.coordinators.push(coordinator(option)?);
        }
        charter.registered.extend(crate::scan::expand_ranges(&args.register));
        add_approvers(charter, &args.approver)
    })
}

/// Adds the approvers that `--approver NAME[,KEY]` options name. One with a key is a new analyst.
pub(crate) fn add_approvers(charter: &mut Charter, options: &[String]) -> Result<()> {
    for option in options {
        let name = option.split_once(',').map_or(option.as_str(), |(name, _)| name);
        if name != option {
            charter.analysts.push(analyst(option)?);
        }
        if !charter.is_approver(name) {
            charter.approvers.push(name.into());
        }
    }
    Ok(())
}

/// A mutable view of one member's current and former keys, whatever its role.
struct KeyHolder<'a> {
    role: &'static str,
    name: &'a str,
    key: &'a mut PublicKey,
    former_keys: &'a mut Vec<PublicKey>,
}

/// Iterates over the sites, analysts and coordinators.
fn holders(charter: &mut Charter) -> impl Iterator<Item = KeyHolder<'_>> {
    let sites = charter.sites.iter_mut().map(|member| ("site", member));
    let analysts = charter.analysts.iter_mut().map(|member| ("analyst", member));
    let members = sites.chain(analysts).map(|(role, Member { name, key, former_keys })| {
        KeyHolder { role, name, key, former_keys }
    });
    members.chain(charter.coordinators.iter_mut().map(
        |Coordinator { name, key, former_keys, .. }| KeyHolder {
            role: "coordinator",
            name,
            key,
            former_keys,
        },
    ))
}

/// Gives members new keys, and keeps each replaced key as a former key.
pub(crate) fn rotate(args: &RotateArgs) -> Result<Amendment> {
    let roles =
        [("site", &args.site), ("analyst", &args.analyst), ("coordinator", &args.coordinator)];
    amend(&args.file, |charter| {
        for (role, options) in roles {
            for option in options {
                let [name, key] = fields(option, "NAME,KEY")?;
                let holder = holders(charter).find(|held| (held.role, held.name) == (role, name));
                let holder = holder.with_context(|| format!("the charter has no {role} {name}"))?;
                holder.former_keys.push(std::mem::replace(holder.key, public_key(key)?));
            }
        }
        Ok(())
    })
}

/// Removes a former key, or the analyst whose current key it is. The current key of a site or
/// coordinator cannot be revoked until it has been rotated.
pub(crate) fn revoke(args: &RevokeArgs) -> Result<Amendment> {
    let key = public_key(&args.key)?;
    amend(&args.file, |charter| {
        let holds = |holder: &KeyHolder| *holder.key == key || holder.former_keys.contains(&key);
        let holder = holders(charter).find(holds).context("the charter does not list this key")?;
        match holder {
            KeyHolder { key: current, former_keys, .. } if *current != key => {
                former_keys.retain(|former| *former != key)
            }
            KeyHolder { role: "analyst", name, .. } => {
                let name = name.to_owned();
                charter.approvers.retain(|approver| *approver != name);
                charter.analysts.retain(|analyst| analyst.key != key)
            }
            KeyHolder { role, name, .. } => bail!(
                "{role} {name} needs a key; first replace this one with \
                 `cofit charter rotate --{role} {name},NEW_KEY`"
            ),
        }
        Ok(())
    })
}

/// Describes a charter with one fact on each line, for [`changes`] to compare. The charter is
/// destructured in full, so that a new field cannot be left out by accident.
fn clauses(charter: &Charter) -> BTreeSet<String> {
    let mut charter = charter.clone();
    let Charter {
        name,
        groups,
        registered,
        approvers,
        rules,
        coordinators,
        custodian,
        sites: _,
        analysts: _,
    } = &charter;
    let mut clauses = BTreeSet::from([format!("consortium {name:?}")]);
    clauses.extend(groups.iter().map(|group| format!("group {group}")));
    clauses.extend(registered.iter().map(|covariate| format!("registered covariate {covariate}")));
    clauses.extend(approvers.iter().map(|approver| format!("approver {approver}")));
    let rules = toml::to_string(rules).expect("rules are plain data");
    clauses.extend(rules.lines().map(|rule| format!("rule {rule}")));
    clauses
        .extend(coordinators.iter().map(|c| format!("coordinator {} at {:?}", c.name, c.address)));
    clauses.extend(custodian.iter().map(|c| {
        format!("custodian {} at {:?}, key {}, model {}", c.name, c.address, c.key, c.model)
    }));
    for KeyHolder { role, name, key, former_keys } in holders(&mut charter) {
        clauses.insert(format!("{role} {name}, key {key}"));
        clauses.extend(former_keys.iter().map(|key| format!("{role} {name}, former key {key}")));
    }
    clauses
}

/// Lists the differences between two charters as lines that start with `-` or `+`.
pub(crate) fn changes(old: &Charter, new: &Charter) -> Vec<String> {
    let (old, new) = (clauses(old), clauses(new));
    let removed = old.difference(&new).map(|clause| format!("- {clause}"));
    removed.chain(new.difference(&old).map(|clause| format!("+ {clause}"))).collect()
}

/// Returns whether the change invalidates the current freeze. A freeze stays valid while the
/// charter's terms and imputation model are unchanged, and every site key is still listed.
pub(crate) fn needs_freeze(old: &Charter, new: &Charter) -> bool {
    let still_counts = |site: &Member| {
        let now = new.site(&site.name.as_str().into());
        now.is_some_and(|now| site.keys().all(|key| now.keys().any(|kept| kept == key)))
    };
    old.terms() != new.terms() || old.model() != new.model() || !old.sites.iter().all(still_counts)
}
