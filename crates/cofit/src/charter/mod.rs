//! Keys and the charter.

mod amend;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use cofit_core::{DisclosureThresholds, SiteName};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{Charter, Custodian, Member};
use serde_json::json;

use crate::output::Output;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Write a new secret key, and print its public key
    New { file: PathBuf },
    /// Print the public key of a secret one
    Show { file: PathBuf },
    /// Write a key to succeed another, and print its public key. A site's freeze and scans stand
    Rotate { old: PathBuf, new: PathBuf },
}

#[derive(Subcommand)]
pub enum Command {
    /// Write a charter, with as many privacy groups as the rules allow
    Init(InitArgs),
    /// Check a charter, and print the fingerprint that members compare
    Check {
        file: PathBuf,
        /// Also list how it differs from this earlier charter
        #[arg(long, value_name = "FILE")]
        against: Option<PathBuf>,
    },
    /// Add analysts or coordinators
    Add(amend::AddArgs),
    /// Give members new keys. The old ones open no connection, but what they signed still counts
    Rotate(amend::RotateArgs),
    /// Strike a key out, so that nothing it signed counts. An analyst's current key takes them along
    Revoke(amend::RevokeArgs),
}

#[derive(clap::Args)]
pub struct InitArgs {
    #[arg(long, value_name = "FILE", default_value = "charter.toml")]
    out: PathBuf,
    /// The consortium's name
    #[arg(long)]
    name: String,
    /// A site, its public key and roughly how many people it has
    #[arg(long, required = true, value_name = "NAME,KEY,PEOPLE")]
    site: Vec<String>,
    #[arg(long, required = true, value_name = "NAME,KEY")]
    analyst: Vec<String>,
    #[arg(long, required = true, value_name = "NAME,KEY,HOST:PORT")]
    coordinator: Vec<String>,
    /// The reference panel's custodian, with the digest of its model, if any site imputes
    #[arg(long, value_name = "NAME,KEY,HOST:PORT,MODEL")]
    custodian: Option<String>,
    /// min_carriers, min_difference, max_site_share, max_leverage or require_site_intercepts
    #[arg(long, value_name = "NAME=VALUE")]
    rule: Vec<String>,
}

pub fn run_key(command: KeyCommand, output: &Output) -> Result<()> {
    let identity = match command {
        KeyCommand::Show { file } => Identity::load(&file)?,
        KeyCommand::New { file } => {
            let identity = Identity::generate();
            identity.save(&file)?;
            identity
        }
        KeyCommand::Rotate { old, new } => {
            let identity = Identity::load(&old)?.rotated();
            identity.save(&new)?;
            identity
        }
    };
    output.either(&identity.public(), &json!({ "key": identity.public() }))
}

pub fn run(command: Command, output: &Output) -> Result<()> {
    let amended = |(old, new)| (Some(old), new);
    let (old, charter) = match command {
        Command::Init(args) => (None, init(&args)?),
        Command::Check { file, against } => (
            against.as_deref().map(crate::config::read_charter).transpose()?,
            crate::config::read_charter(&file)?,
        ),
        Command::Add(args) => amended(amend::add(&args)?),
        Command::Rotate(args) => amended(amend::rotate(&args)?),
        Command::Revoke(args) => amended(amend::revoke(&args)?),
    };
    let groups: String =
        charter.groups.iter().map(|group| format!("group        {group}\n")).collect();
    let fingerprint = charter.digest().to_string();
    let mut text = format!("consortium   {}\n{groups}fingerprint  {fingerprint}\n", charter.name);
    let mut object =
        json!({ "name": charter.name, "groups": charter.groups, "fingerprint": fingerprint });
    if let Some(old) = old {
        let (changes, refreeze) =
            (amend::changes(&old, &charter), amend::needs_freeze(&old, &charter));
        text += &format!(
            "\n{}\n",
            changes.iter().map(|change| format!("{change}\n")).collect::<String>()
        );
        text += match (old == charter, refreeze) {
            (true, _) => "Nothing has changed.",
            (_, false) => "Every member needs this file, and nodes a restart. The freeze stands.",
            (_, true) => {
                "Every member needs this file, and nodes a restart. Then run `cofit freeze`."
            }
        };
        (object["changes"], object["needs_freeze"]) = (json!(changes), json!(refreeze));
    }
    output.either(&text, &object)
}

fn init(args: &InitArgs) -> Result<Charter> {
    ensure!(!args.out.exists(), "{} exists; edit it, or choose another --out", args.out.display());
    let (mut sites, mut sizes) = (vec![], vec![]);
    for site in &args.site {
        let [name, key, people] = fields(site, "--site NAME,KEY,PEOPLE")?;
        sites.push(Member::new(name, public_key(key)?));
        sizes.push((
            SiteName::from(name),
            people.parse().with_context(|| format!("the people of {name}"))?,
        ));
    }
    let analysts =
        args.analyst.iter().map(|option| amend::analyst(option)).collect::<Result<_>>()?;
    let coordinators = args.coordinator.iter().map(|option| amend::coordinator(option));
    let coordinators = coordinators.collect::<Result<_>>()?;
    let custodian = args.custodian.as_deref().map(|custodian| -> Result<_> {
        let [name, key, address, model] =
            fields(custodian, "--custodian NAME,KEY,HOST:PORT,MODEL")?;
        Ok(Custodian {
            name: name.into(),
            address: address.into(),
            key: public_key(key)?,
            model: model.into(),
        })
    });
    let (name, custodian) = (args.name.clone(), custodian.transpose()?);
    let (groups, rules) = (
        cofit_disclosure::form_groups(&sizes),
        with_rules(DisclosureThresholds::default(), &args.rule)?,
    );
    let charter = Charter { name, groups, rules, sites, analysts, coordinators, custodian };
    charter.check()?;
    crate::config::write(&args.out, &charter)?;
    let everyone = sizes.iter().map(|&(_, people)| people as f64).sum::<f64>();
    if let Some((site, _)) = sizes.iter().find(|&&(_, people)| people as f64 > 0.8 * everyone) {
        eprintln!("warning: {site} has over 80% of the people, so sums say much about it alone");
    }
    Ok(charter)
}

fn fields<'a, const N: usize>(value: &'a str, form: &str) -> Result<[&'a str; N]> {
    let fields: Vec<_> = value.split(',').collect();
    fields.try_into().ok().with_context(|| format!("{value:?} is not of the form {form}"))
}

fn public_key(text: &str) -> Result<PublicKey> {
    text.parse().context("give a key as `cofit key show` prints it")
}

/// Applies `--rule NAME=VALUE` options.
pub fn with_rules(
    mut rules: DisclosureThresholds,
    settings: &[String],
) -> Result<DisclosureThresholds> {
    for setting in settings {
        let context = || format!("--rule {setting} does not have a usable value");
        match setting.split_once('=') {
            Some(("min_carriers", value)) => {
                rules.min_carriers = value.parse().with_context(context)?
            }
            Some(("min_difference", value)) => {
                rules.min_difference = value.parse().with_context(context)?
            }
            Some(("max_site_share", value)) => {
                rules.max_site_share = value.parse().with_context(context)?
            }
            Some(("max_leverage", value)) => {
                rules.max_leverage = value.parse().with_context(context)?
            }
            Some(("require_site_intercepts", value)) => {
                rules.require_site_intercepts = value.parse().with_context(context)?
            }
            _ => bail!(
                "--rule {setting}: use NAME=VALUE with min_carriers, min_difference, \
                 max_site_share, max_leverage or require_site_intercepts"
            ),
        }
    }
    Ok(rules)
}
