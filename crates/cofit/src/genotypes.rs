//! The commands that take the sites' genotype files to a freeze: `cofit variants`, `cofit import`
//! and `cofit freeze`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Subcommand;
use cofit_core::durable::require_not_input;
use cofit_genotypes::{VariantList, expand_pattern};
use serde_json::json;

use crate::config::{AnalystProfile, GatewayConfig, Loaded, WorkerConfig};
use crate::output::Printer;
use crate::waiting::naming_silent_sites;

/// The subcommands of `cofit variants`.
#[derive(Subcommand)]
pub(crate) enum VariantsCommand {
    /// List the variants in a site's genotype files
    List(ListArgs),
    /// Merge the sites' lists into the consortium's
    Union(ListArgs),
}

/// The options of both subcommands of `cofit variants`.
#[derive(clap::Args)]
pub(crate) struct ListArgs {
    /// Genotype files for `list`, or the sites' variant lists for `union`
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Where to write the variant list
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// The options of `cofit import`.
#[derive(clap::Args)]
pub(crate) struct ImportArgs {
    #[command(flatten)]
    settings: ImportSettings,
    /// Overrides the `threads` setting
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

/// The settings file that describes the store to import.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct ImportSettings {
    /// A gateway's settings, for a store that its workers share
    #[arg(long, value_name = "FILE")]
    gateway: Option<PathBuf>,
    /// A worker's settings, for a shard on its own disk
    #[arg(long, value_name = "FILE")]
    worker: Option<PathBuf>,
}

/// The options of `cofit freeze`.
#[derive(clap::Args)]
pub(crate) struct FreezeArgs {
    /// The consortium's variant list, which every site has imported against
    #[arg(long, value_name = "FILE")]
    variants: PathBuf,
}

/// Writes the variant list of some genotype files, or the union of several lists.
pub(crate) fn variants(command: VariantsCommand, output: &Printer) -> Result<()> {
    let (list, out) = match command {
        VariantsCommand::List(args) => {
            let files: Vec<_> = args.files.iter().flat_map(|file| expand_pattern(file)).collect();
            require_not_input(&args.out, &files)
                .with_context(|| format!("cannot write {}", args.out.display()))?;
            (VariantList::of_files(&files)?, args.out)
        }
        VariantsCommand::Union(args) => {
            // A list may grow in place, but a VCF or a .pvar can be read as one too.
            if args.out.extension().is_none_or(|extension| extension != "tsv" && extension != "txt")
            {
                require_not_input(&args.out, &args.files)
                    .with_context(|| format!("cannot write {}", args.out.display()))?;
            }
            let lists: Result<Vec<_>, _> =
                args.files.iter().map(|f| VariantList::read_tsv(f)).collect();
            (VariantList::union(&lists?), args.out)
        }
    };
    output.keep_out_of(&out);
    list.write_tsv(&out).with_context(|| format!("cannot write {}", out.display()))?;
    output.print(
        &format!("{} variants in {}", list.len(), out.display()),
        &json!({ "variants": list.len() }),
    )
}

/// Imports the genotype files that the settings name, unless the store already holds them.
pub(crate) fn import(args: ImportArgs, output: &Printer) -> Result<()> {
    let ImportArgs { settings, threads } = args;
    let mut charter = None;
    let importer = if let Some(gateway) = settings.gateway {
        let mut config = Loaded::<GatewayConfig>::read(&gateway)?;
        config.settings.threads = threads.or(config.settings.threads);
        charter = config.charter(&config.settings.charter).ok();
        config.store_importer()?
    } else {
        let mut config = Loaded::<WorkerConfig>::read(&settings.worker.unwrap_or_default())?;
        config.settings.threads = threads.or(config.settings.threads);
        config.store_importer()?
    };
    let importer =
        importer.context("the settings have no [genotypes] table with `files` and `variants`")?;
    let (text, mut fields) = match importer.import_on_request()? {
        Some(report) => (report.to_string(), serde_json::to_value(&report)?),
        None => ("the store already holds these files".into(), json!({})),
    };
    let pinned = charter.as_ref().and_then(|charter| charter.model());
    let warnings: Vec<_> = importer.warnings(pinned)?.iter().map(ToString::to_string).collect();
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    fields["warnings"] = warnings.into();
    output.print(&text, &fields)
}

/// Asks the consortium for a freeze of the given variant list.
pub(crate) async fn freeze(
    args: FreezeArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let list = VariantList::read_tsv(&args.variants)?;
    let freeze = naming_silent_sites(profile.analyst()?, profile.analyst()?.freeze(&list)).await?;
    output.print(
        &format!("freeze {:.12} holds {} variants", freeze.digest, freeze.variants),
        &json!({ "freeze": freeze.digest.to_string(), "variants": freeze.variants }),
    )
}
