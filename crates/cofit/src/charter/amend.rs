//! Changes to who holds which key, and what a change asks of the members.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cofit_masking::PublicKey;
use cofit_protocol::{Charter, Coordinator, Member};

use super::{fields, public_key};

#[derive(clap::Args)]
pub struct AddArgs {
    file: PathBuf,
    #[arg(long, value_name = "NAME,KEY", required_unless_present = "coordinator")]
    analyst: Vec<String>,
    #[arg(long, value_name = "NAME,KEY,HOST:PORT")]
    coordinator: Vec<String>,
}

#[derive(clap::Args)]
pub struct RotateArgs {
    file: PathBuf,
    /// A site and its new public key
    #[arg(long, value_name = "NAME,KEY", required_unless_present_any = ["analyst", "coordinator"])]
    site: Vec<String>,
    #[arg(long, value_name = "NAME,KEY")]
    analyst: Vec<String>,
    #[arg(long, value_name = "NAME,KEY")]
    coordinator: Vec<String>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    file: PathBuf,
    /// An analyst's public key, or anybody's former one
    key: String,
}

/// The charter before and after.
type Amendment = (Charter, Charter);

fn amend(file: &Path, change: impl FnOnce(&mut Charter) -> Result<()>) -> Result<Amendment> {
    let old = crate::config::read_charter(file)?;
    let mut new = old.clone();
    change(&mut new)?;
    new.check()?;
    crate::config::write(file, &new)?;
    Ok((old, new))
}

pub fn analyst(option: &str) -> Result<Member> {
    let [name, key] = fields(option, "--analyst NAME,KEY")?;
    Ok(Member::new(name, public_key(key)?))
}

pub fn coordinator(option: &str) -> Result<Coordinator> {
    let [name, key, address] = fields(option, "--coordinator NAME,KEY,HOST:PORT")?;
    let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(
        has_port,
        "coordinator {name}'s address {address:?} needs a port, as in {address}:7400"
    );
    Ok(Coordinator::new(name, address, public_key(key)?))
}

pub fn add(args: &AddArgs) -> Result<Amendment> {
    amend(&args.file, |charter| {
        for option in &args.analyst {
            charter.analysts.push(analyst(option)?);
        }
        for option in &args.coordinator {
            charter.coordinators.push(coordinator(option)?);
        }
        Ok(())
    })
}

/// One member's keys, whatever its role.
struct Holder<'a> {
    role: &'static str,
    name: &'a str,
    key: &'a mut PublicKey,
    former_keys: &'a mut Vec<PublicKey>,
}

fn holders(charter: &mut Charter) -> impl Iterator<Item = Holder<'_>> {
    let sites = charter.sites.iter_mut().map(|member| ("site", member));
    let analysts = charter.analysts.iter_mut().map(|member| ("analyst", member));
    let members = sites.chain(analysts).map(|(role, Member { name, key, former_keys })| Holder {
        role,
        name,
        key,
        former_keys,
    });
    members.chain(charter.coordinators.iter_mut().map(
        |Coordinator { name, key, former_keys, .. }| Holder {
            role: "coordinator",
            name,
            key,
            former_keys,
        },
    ))
}

pub fn rotate(args: &RotateArgs) -> Result<Amendment> {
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

pub fn revoke(args: &RevokeArgs) -> Result<Amendment> {
    let key = public_key(&args.key)?;
    amend(&args.file, |charter| {
        let holds = |holder: &Holder| *holder.key == key || holder.former_keys.contains(&key);
        let holder = holders(charter).find(holds).context("the charter does not list this key")?;
        match holder {
            Holder { key: current, former_keys, .. } if *current != key => {
                former_keys.retain(|former| *former != key)
            }
            Holder { role: "analyst", .. } => charter.analysts.retain(|analyst| analyst.key != key),
            Holder { role, name, .. } => bail!(
                "{role} {name} needs a key; shut this one out with \
                 `cofit charter rotate --{role} {name},NEW_KEY`"
            ),
        }
        Ok(())
    })
}

/// All that a charter says, a fact to a line, so that no change can hide from [`changes`].
fn clauses(charter: &Charter) -> BTreeSet<String> {
    let mut charter = charter.clone();
    let Charter { name, groups, rules, coordinators, custodian, sites: _, analysts: _ } = &charter;
    let mut clauses = BTreeSet::from([format!("consortium {name:?}")]);
    clauses.extend(groups.iter().map(|group| format!("group {group}")));
    let rules = toml::to_string(rules).expect("rules are plain data");
    clauses.extend(rules.lines().map(|rule| format!("rule {rule}")));
    clauses
        .extend(coordinators.iter().map(|c| format!("coordinator {} at {:?}", c.name, c.address)));
    clauses.extend(custodian.iter().map(|c| {
        format!("custodian {} at {:?}, key {}, model {}", c.name, c.address, c.key, c.model)
    }));
    for Holder { role, name, key, former_keys } in holders(&mut charter) {
        clauses.insert(format!("{role} {name}, key {key}"));
        clauses.extend(former_keys.iter().map(|key| format!("{role} {name}, former key {key}")));
    }
    clauses
}

pub fn changes(old: &Charter, new: &Charter) -> Vec<String> {
    let (old, new) = (clauses(old), clauses(new));
    let removed = old.difference(&new).map(|clause| format!("- {clause}"));
    removed.chain(new.difference(&old).map(|clause| format!("+ {clause}"))).collect()
}

/// A freeze stands while its terms do, and the keys that signed it still count.
pub fn needs_freeze(old: &Charter, new: &Charter) -> bool {
    let still_counts = |site: &Member| {
        let now = new.site(&site.name.as_str().into());
        now.is_some_and(|now| site.keys().all(|key| now.keys().any(|kept| kept == key)))
    };
    old.terms() != new.terms() || old.model() != new.model() || !old.sites.iter().all(still_counts)
}
