//! Amends a charter by adding an edition, in which members, keys, groups or rules have changed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cofit_core::{SiteName, SiteSet};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{Charter, CharterChain, Coordinator, Member};

use super::policy::RuleArgs;
use super::review::{self, Review};
use super::{fields, file, public_key};
use crate::config::read_charter;
use crate::output::Printer;

/// The options of `cofit charter add`.
#[derive(clap::Args)]
pub(crate) struct AddArgs {
    #[command(flatten)]
    pub target: AmendOptions,
    /// A new analyst and their public key
    #[arg(long, value_name = "NAME,KEY", required_unless_present_any = ["site", "coordinator", "approver", "register", "score"])]
    analyst: Vec<String>,
    /// A new site, its public key and roughly how many participants it has. Where there are
    /// several privacy groups, new sites form their own if they are enough, and otherwise join the smallest
    #[arg(long, value_name = "NAME,KEY,PEOPLE")]
    site: Vec<String>,
    /// A new approver: an analyst's name, or a new name and its public key
    #[arg(long, value_name = "NAME[,KEY]")]
    approver: Vec<String>,
    /// More covariates to register
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    register: Vec<String>,
    /// A polygenic score from `cofit score prepare`, which becomes a column of its file's name
    #[arg(long, value_name = "NAME.weights")]
    score: Vec<PathBuf>,
    /// A new coordinator, its public key and its address
    #[arg(long, value_name = "NAME,KEY,HOST:PORT")]
    coordinator: Vec<String>,
}

/// The options of `cofit charter rotate`.
#[derive(clap::Args)]
pub(crate) struct RotateArgs {
    #[command(flatten)]
    pub target: AmendOptions,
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
    #[command(flatten)]
    pub target: AmendOptions,
    /// An analyst's current public key, or a former key of any member
    key: String,
}

/// The options of `cofit charter remove`.
#[derive(clap::Args)]
pub(crate) struct RemoveArgs {
    #[command(flatten)]
    pub target: AmendOptions,
    /// Sites that leave. A privacy group that becomes too small is merged with another
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    site: Vec<String>,
    /// Analysts who leave. Their unfinished scans are cancelled
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    analyst: Vec<String>,
    /// Analysts who may no longer approve
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    approver: Vec<String>,
    /// Coordinators that are shut down
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    coordinator: Vec<String>,
    /// Polygenic scores that may no longer be used
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    score: Vec<String>,
}

/// The options of `cofit charter amend`.
#[derive(clap::Args)]
pub(crate) struct AmendArgs {
    #[command(flatten)]
    pub target: AmendOptions,
    /// Take the new edition from this edited copy of the charter
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Take that copy even if it undoes later editions and their revocations
    #[arg(long, requires = "from")]
    allow_old_copy: bool,
    /// Replace all privacy groups. Give the option once for each
    #[arg(long, value_name = "A,B,C")]
    group: Vec<String>,
    #[command(flatten)]
    rules: RuleArgs,
}

/// The options of `cofit charter reimpute`.
#[derive(clap::Args)]
pub(crate) struct ReimputeArgs {
    #[command(flatten)]
    pub target: AmendOptions,
    /// The sites that will replace their genotypes
    #[arg(long, required = true, value_name = "A,B,C", value_delimiter = ',')]
    pub site: Vec<String>,
    /// The digest of the custodian's new model, if it has one
    #[arg(long, value_name = "DIGEST")]
    model: Option<String>,
}

/// The options that every amending command has.
#[derive(clap::Args)]
pub(crate) struct AmendOptions {
    /// The charter, which is changed in place
    file: PathBuf,
    /// Only say what would change, and what that needs
    #[arg(long)]
    dry_run: bool,
    /// Sign the new edition with this approver's key, for the sites that delegate to approvers
    #[arg(long, value_name = "KEY_FILE")]
    sign: Option<PathBuf>,
    /// For a two-site charter of release 0.1.0, agree that scans run with no disclosure checks
    #[arg(long)]
    without_checks: bool,
}

impl AmendOptions {
    /// Adds the edition that `change` makes, if it is valid and different, and prints its review.
    pub(crate) fn amend(
        &self,
        reimputing: &[String],
        output: &Printer,
        change: impl FnOnce(&mut Charter) -> Result<()>,
    ) -> Result<()> {
        self.amend_knowing_history(reimputing, output, |_, charter| change(charter))
    }

    /// Like [`Self::amend`], for a change that is also shown all the editions so far.
    pub(crate) fn amend_knowing_history(
        &self,
        reimputing: &[String],
        output: &Printer,
        change: impl FnOnce(&CharterChain, &mut Charter) -> Result<()>,
    ) -> Result<()> {
        let mut chains = None;
        file::update(&self.file, |on_disk| {
            let old = self.with_latest_endorsements(on_disk)?;
            let new = self.amended(&old, |charter| change(&old, charter))?;
            let kept = if new == old || self.dry_run { on_disk.clone() } else { new.clone() };
            chains = Some((old, new));
            Ok(kept)
        })?;
        let (old, new) = chains.expect("the update has succeeded");
        let review = Review::new(&old, &new, &site_set(reimputing), self.dry_run);
        review::show(&new, Some(review), output)
    }

    /// Adds the endorsements that a coordinator has kept beside the file, so that whoever is sent
    /// the new edition knows which keys have retired. Fails if the file has fallen behind.
    fn with_latest_endorsements(&self, on_disk: &CharterChain) -> Result<CharterChain> {
        // A coordinator may know the file by the name of a link, or by that of its target.
        let on_disk = self.with_endorsements_beside(&self.file, on_disk)?;
        self.with_endorsements_beside(&cofit_core::durable::follow_links(&self.file)?, &on_disk)
    }

    fn with_endorsements_beside(
        &self,
        name: &Path,
        on_disk: &CharterChain,
    ) -> Result<CharterChain> {
        let Some(latest) = file::latest(name) else { return Ok(on_disk.clone()) };
        ensure!(
            !latest.extends(on_disk),
            "{} is an old copy, at edition {}, and {} has edition {}; start the coordinator, which \
             brings its charter file up to date, and amend that. If no member has the later \
             editions any more, delete the second file",
            self.file.display(),
            on_disk.editions().len(),
            file::latest_path(name).display(),
            latest.editions().len()
        );
        Ok(on_disk.with_endorsements_of(&latest))
    }

    /// Returns `old` with the edition that `change` makes, and with the approver's signature.
    fn amended(
        &self,
        old: &CharterChain,
        change: impl FnOnce(&mut Charter) -> Result<()>,
    ) -> Result<CharterChain> {
        let mut charter = Charter::clone(old);
        change(&mut charter)?;
        // Every new edition names a policy, so none may be made before that has been chosen.
        let chosen = old.check_policy_is_chosen();
        if !self.without_checks && !charter.rules.policy.has_checks() {
            chosen.map_err(anyhow::Error::msg)?;
        }
        ensure!(
            !self.without_checks || !charter.rules.policy.has_checks(),
            "--without-checks only confirms the policy none, and this charter has another; leave it out"
        );
        let is_unchanged = charter == **old && chosen.is_ok();
        let mut new = if is_unchanged { old.clone() } else { old.amended(charter)? };
        if let Some(path) = &self.sign {
            let identity = Identity::load(path)?;
            // Signing an edition that was made earlier needs an approver of the one before it.
            let before = &new.editions()[new.editions().len().saturating_sub(2)].charter;
            let signer = before.analyst_with_key(&identity.public());
            ensure!(
                signer.is_some_and(|analyst| before.is_approver(&analyst.name)),
                "{} is not an approver's key; sign with one, or leave out --sign",
                path.display()
            );
            new.endorse(&identity);
        }
        Ok(new)
    }
}

fn site_set(names: &[String]) -> SiteSet {
    names.iter().map(|name| name.as_str().into()).collect()
}

/// Fails unless the charter has a member in this role for each of `names`.
fn require(charter: &mut Charter, role: &str, names: &[String]) -> Result<()> {
    for name in names {
        let is_listed = holders(charter).any(|held| (held.role, held.name) == (role, name));
        ensure!(is_listed, "the charter has no {role} {name}; check the name");
    }
    Ok(())
}

/// Removes members, and repairs the privacy groups.
pub(crate) fn remove(args: &RemoveArgs, charter: &mut Charter) -> Result<()> {
    let RemoveArgs { site, analyst, approver, coordinator, .. } = args;
    for (role, names) in
        [("site", site), ("analyst", analyst), ("analyst", approver), ("coordinator", coordinator)]
    {
        require(charter, role, names)?;
    }
    if let Some(name) =
        args.score.iter().find(|name| charter.scores.iter().all(|it| it.name != **name))
    {
        bail!("the charter has no score {name}; check the name");
    }
    charter.scores.retain(|score| !args.score.contains(&score.name));
    charter.analysts.retain(|member| !analyst.contains(&member.name));
    charter.approvers.retain(|name| !analyst.contains(name) && !approver.contains(name));
    charter.coordinators.retain(|member| !coordinator.contains(&member.name));
    charter.change_sites(Vec::new(), &site_set(site));
    Ok(())
}

/// Replaces the groups, the rules or the whole edition.
pub(crate) fn replace(args: &AmendArgs, old: &CharterChain, charter: &mut Charter) -> Result<()> {
    if let Some(path) = &args.from {
        let edited = read_charter(path)?;
        if !args.allow_old_copy {
            super::old_copy::refuse([path, &args.target.file], &edited, old)?;
        }
        *charter = Charter::clone(&edited);
    }
    if !args.group.is_empty() {
        let group = |names: &String| names.split(',').map(SiteName::from).collect();
        charter.groups = args.group.iter().map(group).collect();
    }
    charter.rules = args.rules.apply(charter.rules)?;
    charter.registered.extend(args.rules.registered());
    Ok(())
}

/// Pins a new imputation model, if there is one. New genotypes alone do not change the charter.
pub(crate) fn reimpute(args: &ReimputeArgs, charter: &mut Charter) -> Result<()> {
    require(charter, "site", &args.site)?;
    if let Some(model) = &args.model {
        let custodian = charter.custodian.as_mut();
        custodian.context("the charter has no custodian; leave out --model")?.model = model.clone();
    }
    Ok(())
}

/// Parses the value of `--site NAME,KEY,PEOPLE`.
pub(crate) fn site(option: &str) -> Result<(Member, u64)> {
    let [name, key, people] = fields(option, "--site NAME,KEY,PEOPLE")?;
    let people =
        people.parse().with_context(|| format!("--site {name}: PEOPLE must be a whole number"))?;
    Ok((Member::new(name, public_key(key)?), people))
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

/// Adds members and registered covariates.
pub(crate) fn add(args: &AddArgs, charter: &mut Charter) -> Result<()> {
    for option in &args.analyst {
        charter.analysts.push(analyst(option)?);
    }
    for option in &args.coordinator {
        charter.coordinators.push(coordinator(option)?);
    }
    charter.registered.extend(crate::scan::expand_ranges(&args.register));
    args.score.iter().try_for_each(|path| crate::score::register(charter, path))?;
    let joining = args.site.iter().map(|option| site(option)).collect::<Result<_>>()?;
    charter.change_sites(joining, &SiteSet::default());
    add_approvers(charter, &args.approver)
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
pub(super) struct KeyHolder<'a> {
    pub role: &'static str,
    pub name: &'a str,
    pub key: &'a mut PublicKey,
    pub former_keys: &'a mut Vec<PublicKey>,
}

/// Iterates over the sites, analysts and coordinators.
pub(super) fn holders(charter: &mut Charter) -> impl Iterator<Item = KeyHolder<'_>> {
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
///
/// A revoked key's replacement that was never used is revoked too, since it would otherwise be the
/// retiring key. Only a running coordinator's file has all the endorsements, and so can tell.
pub(crate) fn rotate(args: &RotateArgs, old: &CharterChain, charter: &mut Charter) -> Result<()> {
    let names = [args.target.file.clone(), cofit_core::durable::follow_links(&args.target.file)?];
    let has_all_endorsements = names.iter().any(|name| crate::presence::keeps_endorsements(name));
    let roles =
        [("site", &args.site), ("analyst", &args.analyst), ("coordinator", &args.coordinator)];
    for (role, options) in roles {
        for option in options {
            let [name, key] = fields(option, "NAME,KEY")?;
            let holder = holders(charter).find(|held| (held.role, held.name) == (role, name));
            let holder = holder.with_context(|| format!("the charter has no {role} {name}"))?;
            let replaced = std::mem::replace(holder.key, public_key(key)?);
            if has_all_endorsements
                && replaced != *holder.key
                && old.is_unused_replacement(replaced)
            {
                eprintln!(
                    "{role} {name} has never used {replaced}, so this edition revokes that key"
                );
            } else {
                holder.former_keys.push(replaced);
            }
        }
    }
    Ok(())
}

/// Removes a former key, or the analyst whose current key it is. The current key of a site or
/// coordinator cannot be revoked until it has been rotated.
pub(crate) fn revoke(args: &RevokeArgs, charter: &mut Charter) -> Result<()> {
    let key = public_key(&args.key)?;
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
}
