//! `cofit key` and `cofit charter`, which create and change keys and the consortium's charter.

mod amend;
pub(crate) mod policy;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use cofit_core::{DisclosureThresholds, Policy, SiteName};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{Charter, Custodian, Member};
use serde_json::json;

use crate::output::Printer;

/// The subcommands of `cofit key`.
#[derive(Subcommand)]
pub(crate) enum KeyCommand {
    /// Write a new secret key, and print its public key
    New {
        /// Where to write the secret key
        file: PathBuf,
    },
    /// Print the public key of a secret one
    Show {
        /// The secret key
        file: PathBuf,
    },
    /// Write a successor to a key, and print its public key. A site's freeze and scans stay valid
    Rotate {
        /// The current secret key
        old: PathBuf,
        /// Where to write its successor
        new: PathBuf,
    },
}

/// The subcommands of `cofit charter`.
#[derive(Subcommand)]
pub(crate) enum CharterCommand {
    /// Write a charter, with as many privacy groups as the rules allow
    Init(InitArgs),
    /// Check a charter, and print the fingerprint that members compare
    Check {
        /// The charter
        file: PathBuf,
        /// Also list how it differs from this earlier charter
        #[arg(long, value_name = "FILE")]
        against: Option<PathBuf>,
    },
    /// Add analysts, approvers, coordinators or registered covariates
    Add(amend::AddArgs),
    /// Give members new keys. The old keys can no longer connect, but their signatures stay valid
    Rotate(amend::RotateArgs),
    /// Remove a key, so that its signatures are invalid. Revoking an analyst's current key removes
    /// the analyst
    Revoke(amend::RevokeArgs),
}

/// The options of `cofit charter init`.
#[derive(clap::Args)]
pub(crate) struct InitArgs {
    /// Where to write the charter
    #[arg(long, value_name = "FILE", default_value = "charter.toml")]
    out: PathBuf,
    /// The consortium's name
    #[arg(long)]
    name: String,
    /// A site, its public key and roughly how many participants it has
    #[arg(long, required = true, value_name = "NAME,KEY,PEOPLE")]
    site: Vec<String>,
    /// An analyst and their public key
    #[arg(long, required = true, value_name = "NAME,KEY")]
    analyst: Vec<String>,
    /// A coordinator, its public key and its address
    #[arg(long, required = true, value_name = "NAME,KEY,HOST:PORT")]
    coordinator: Vec<String>,
    /// The reference panel's custodian, with the digest of its model, if any site imputes
    #[arg(long, value_name = "NAME,KEY,HOST:PORT,MODEL")]
    custodian: Option<String>,
    /// Someone who may approve held scans: an analyst's name, or a new name and its public key
    #[arg(long, value_name = "NAME[,KEY]")]
    approver: Vec<String>,
    /// The checks on scans: standard for vetted analysts, or strict for several hundred thousand
    /// people with a committee. docs/disclosure.md compares them
    #[arg(long, value_parser = PossibleValuesParser::new(["standard", "strict"]).try_map(|name| name.parse::<Policy>()))]
    policy: Policy,
    #[command(flatten)]
    rules: policy::RuleArgs,
}

/// Runs a subcommand of `cofit key`, and prints the public key.
pub(crate) fn run_key(command: KeyCommand, output: &Printer) -> Result<()> {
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
    output.print(&identity.public(), &json!({ "key": identity.public() }))
}

/// Runs a subcommand of `cofit charter`. It prints the charter's fingerprint, and after a change
/// also the differences and what the members must do next.
pub(crate) fn run(command: CharterCommand, output: &Printer) -> Result<()> {
    let amended = |(old, new)| (Some(old), new);
    let (old, charter) = match command {
        CharterCommand::Init(args) => (None, init(&args)?.into()),
        CharterCommand::Check { file, against } => (
            against.as_deref().map(crate::config::read_charter).transpose()?,
            crate::config::read_charter(&file)?,
        ),
        CharterCommand::Add(args) => amended(amend::add(&args)?),
        CharterCommand::Rotate(args) => amended(amend::rotate(&args)?),
        CharterCommand::Revoke(args) => amended(amend::revoke(&args)?),
    };
    let groups: String =
        charter.groups.iter().map(|group| format!("group        {group}\n")).collect();
    let fingerprint = charter.fingerprint().to_string();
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
            (_, false) => {
                "Give every member this file, and restart the nodes. The freeze stays valid."
            }
            (_, true) => {
                "Give every member this file, and restart the nodes. Then run `cofit freeze`."
            }
        };
        (object["changes"], object["needs_freeze"]) = (json!(changes), json!(refreeze));
    }
    output.print(&text, &object)
}

/// Writes a new charter, with privacy groups formed from the sites' sizes.
fn init(args: &InitArgs) -> Result<Charter> {
    ensure!(!args.out.exists(), "{} exists; edit it, or choose another --out", args.out.display());
    let (mut sites, mut sizes) = (vec![], vec![]);
    for site in &args.site {
        let [name, key, people] = fields(site, "--site NAME,KEY,PEOPLE")?;
        sites.push(Member::new(name, public_key(key)?));
        sizes.push((
            SiteName::from(name),
            people
                .parse()
                .with_context(|| format!("--site {name}: PEOPLE must be a whole number"))?,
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
    let rules = args.rules.apply(DisclosureThresholds::of(args.policy))?;
    let mut charter = Charter {
        name,
        groups: cofit_disclosure::form_groups(&sizes, &rules),
        registered: args.rules.registered(),
        approvers: Vec::new(),
        rules,
        sites,
        analysts,
        coordinators,
        custodian,
    };
    amend::add_approvers(&mut charter, &args.approver)?;
    charter.check()?;
    crate::config::write(&args.out, &charter)?;
    let everyone = sizes.iter().map(|&(_, people)| people as f64).sum::<f64>();
    let costs = policy::describe_costs(&charter, everyone as u64);
    for paragraph in costs.into_iter().chain(policy::small_group_warning(&charter)) {
        eprintln!("{paragraph}\n");
    }
    if let Some((site, _)) = sizes.iter().find(|&&(_, people)| people as f64 > 0.8 * everyone) {
        eprintln!("warning: {site} has over 80% of the people, so sums say much about it alone");
    }
    Ok(charter)
}

/// Splits an option's value into exactly `N` comma-separated fields. `form` is for the error.
fn fields<'a, const N: usize>(value: &'a str, form: &str) -> Result<[&'a str; N]> {
    let fields: Vec<_> = value.split(',').collect();
    fields.try_into().ok().with_context(|| format!("{value:?} is not of the form {form}"))
}

fn public_key(text: &str) -> Result<PublicKey> {
    text.parse().context("give a key as `cofit key show` prints it")
}
