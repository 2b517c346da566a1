//! `cofit key` and `cofit charter`, which create and change keys and the consortium's charter.

mod amend;
pub(crate) mod file;
pub(crate) mod groups;
mod old_copy;
pub(crate) mod policy;
mod review;
pub(crate) mod watch;

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use cofit_core::{DisclosureThresholds, Policy, SiteName, SiteSet};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{Charter, Custodian};
use serde_json::json;

use self::review::Review;
use crate::config::read_charter;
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
    /// Write a new consortium's charter
    Init(InitArgs),
    /// Check a charter, and print the fingerprint that members compare
    Check {
        /// The charter
        file: PathBuf,
        /// Also list how it differs from this earlier charter
        #[arg(long, value_name = "FILE")]
        against: Option<PathBuf>,
    },
    /// Add sites, analysts, approvers, coordinators, registered covariates or scores
    Add(amend::AddArgs),
    /// Give members new keys. A node's old key works until it uses the new one
    Rotate(amend::RotateArgs),
    /// Remove a key, so that nothing new can be signed with it. Revoking an analyst's current key
    /// removes the analyst
    Revoke(amend::RevokeArgs),
    /// Remove sites, analysts, approvers or coordinators. Published results stay valid
    Remove(amend::RemoveArgs),
    /// Change the privacy groups, the rules, or anything else
    Amend(amend::AmendArgs),
    /// Say what new genotypes at some sites need, and pin a new imputation model if there is one
    Reimpute(amend::ReimputeArgs),
    /// Read the amendments that await your site, and accept them
    Accept(review::AcceptArgs),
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
    #[command(flatten)]
    groups: groups::GroupArgs,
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
            let outgoing = Identity::load(&old)?;
            let identity = outgoing.rotated();
            identity.save(&new)?;
            // The node must be able to read a key that root has rotated for it.
            let owner = std::fs::metadata(&old)?.uid();
            std::os::unix::fs::lchown(&new, Some(owner), None).ok();
            let copy = crate::outgoing_key::first_copy_path(&old, &identity);
            match cofit_core::durable::write(&copy, &identity.seal(&outgoing)) {
                Ok(()) => eprintln!(
                    "{} has the old key, encrypted, until its node has switched. An analyst can delete it.",
                    copy.display()
                ),
                Err(error) => eprintln!(
                    "warning: cannot write {}: {error}; give a node its new key only while it runs",
                    copy.display()
                ),
            }
            std::os::unix::fs::lchown(&copy, Some(owner), None).ok();
            identity
        }
    };
    output.print(&identity.public(), &json!({ "key": identity.public() }))
}

/// Runs a subcommand of `cofit charter`. It prints the charter's fingerprint, and after a change
/// also the differences and what the members must do next.
pub(crate) fn run(command: CharterCommand, output: &Printer) -> Result<()> {
    match command {
        CharterCommand::Init(args) => review::show(&init(&args)?.into(), None, output),
        CharterCommand::Check { file, against } => {
            let (new, old) =
                (read_charter(&file)?, against.as_deref().map(read_charter).transpose()?);
            let review = old.map(|old| Review::new(&old, &new, &SiteSet::default(), false));
            review::show(&new, review, output)
        }
        CharterCommand::Add(args) => args.target.amend(&[], output, |c| amend::add(&args, c)),
        CharterCommand::Remove(args) => args.target.amend(&[], output, |c| amend::remove(&args, c)),
        CharterCommand::Rotate(args) => {
            args.target.amend_knowing_history(&[], output, |old, c| amend::rotate(&args, old, c))
        }
        CharterCommand::Revoke(args) => args.target.amend(&[], output, |c| amend::revoke(&args, c)),
        CharterCommand::Amend(args) => {
            args.target.amend_knowing_history(&[], output, |old, c| amend::replace(&args, old, c))
        }
        CharterCommand::Reimpute(args) => {
            args.target.amend(&args.site, output, |c| amend::reimpute(&args, c))
        }
        CharterCommand::Accept(args) => review::accept(&args, output),
    }
}

/// Writes a new charter. Several privacy groups are formed from the sites' sizes.
fn init(args: &InitArgs) -> Result<Charter> {
    ensure!(!args.out.exists(), "{} exists; amend it, or choose another --out", args.out.display());
    let (mut sites, mut sizes) = (vec![], vec![]);
    for option in &args.site {
        let (site, people) = amend::site(option)?;
        sizes.push((SiteName::from(site.name.as_str()), people));
        sites.push(site);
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
        groups: args.groups.form(&sizes, &rules)?,
        registered: args.rules.registered(),
        scores: Vec::new(),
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
