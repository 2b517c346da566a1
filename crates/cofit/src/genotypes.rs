//! From the sites' genotype files to a freeze.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Subcommand;
use cofit_genotypes::VariantList;
use serde_json::json;

use crate::config::{GatewayConfig, Loaded, Profile, WorkerConfig};
use crate::output::Output;

#[derive(Subcommand)]
pub enum VariantsCommand {
    /// List the variants in a site's genotype files
    List(ListArgs),
    /// Merge the sites' lists into the consortium's
    Union(ListArgs),
}

#[derive(clap::Args)]
pub struct ListArgs {
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    settings: ImportSettings,
    /// Overrides the `threads` setting
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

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

#[derive(clap::Args)]
pub struct FreezeArgs {
    /// The consortium's variant list, which every site has imported against
    #[arg(long, value_name = "FILE")]
    variants: PathBuf,
}

pub fn variants(command: VariantsCommand, output: &Output) -> Result<()> {
    let (list, out) = match command {
        VariantsCommand::List(args) => (VariantList::of_files(&args.files)?, args.out),
        VariantsCommand::Union(args) => {
            let lists: Result<Vec<_>, _> =
                args.files.iter().map(|f| VariantList::read_tsv(f)).collect();
            (VariantList::union(&lists?), args.out)
        }
    };
    list.write_tsv(&out).with_context(|| format!("cannot write {}", out.display()))?;
    output.either(
        &format!("{} variants in {}", list.len(), out.display()),
        &json!({ "variants": list.len() }),
    )
}

pub fn import(args: ImportArgs, output: &Output) -> Result<()> {
    let ImportArgs { settings, threads } = args;
    let importer = if let Some(gateway) = settings.gateway {
        let mut config = Loaded::<GatewayConfig>::read(&gateway)?;
        config.settings.threads = threads.or(config.settings.threads);
        config.store_importer()?
    } else {
        let mut config = Loaded::<WorkerConfig>::read(&settings.worker.unwrap_or_default())?;
        config.settings.threads = threads.or(config.settings.threads);
        config.store_importer()?
    };
    match importer
        .context("the settings have no [genotypes] table with `files` and `variants`")?
        .import_if_stale()?
    {
        Some(report) => output.show(&report),
        None => output.either(&"the store already holds these files", &json!({})),
    }
}

pub async fn freeze(args: FreezeArgs, profile: &Profile, output: &Output) -> Result<()> {
    let list = VariantList::read_tsv(&args.variants)?;
    let freeze = profile.analyst()?.freeze(&list).await?;
    output.either(
        &format!("freeze {:.12} holds {} variants", freeze.digest, freeze.variants),
        &json!({ "freeze": freeze.digest.to_string(), "variants": freeze.variants }),
    )
}
