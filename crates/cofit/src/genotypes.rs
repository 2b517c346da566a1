//! The commands that take the sites' genotype files to a freeze: `cofit import` and `cofit freeze`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cofit_genotypes::{VariantList, trust_earlier_import};
use serde_json::json;

use crate::config::{AnalystProfile, GatewayConfig, Loaded, WorkerConfig};
use crate::output::Printer;
use crate::private_folders::PrivateFolders;
use crate::waiting::naming_silent_sites;

/// The options of `cofit import`.
#[derive(clap::Args)]
pub(crate) struct ImportArgs {
    #[command(flatten)]
    settings: ImportSettings,
    /// Overrides the `threads` setting
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Imports nothing, and declares that an earlier release read the files rightly. Use it only if
    /// they are gone. Every scan reports it
    #[arg(long)]
    trust_earlier: bool,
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

impl ImportSettings {
    fn store(self) -> Result<PathBuf> {
        Ok(match self.gateway {
            Some(gateway) => Loaded::<GatewayConfig>::read(&gateway)?.store(),
            None => {
                let config = Loaded::<WorkerConfig>::read(&self.worker.unwrap_or_default())?;
                config.path(&config.settings.store)
            }
        })
    }
}

/// The options of `cofit freeze`.
#[derive(clap::Args)]
pub(crate) struct FreezeArgs {
    /// The consortium's variant list, which every site has imported against
    #[arg(long, value_name = "FILE")]
    variants: PathBuf,
}

/// Imports the genotype files that the settings name, unless the store already holds them.
pub(crate) fn import(args: ImportArgs, output: &Printer) -> Result<()> {
    let ImportArgs { settings, threads, trust_earlier } = args;
    if trust_earlier {
        trust_earlier_import(&settings.store()?)?;
        let text = "scans may read the whole store once the site's nodes have restarted";
        return output.print(&text, &json!({}));
    }
    let mut charter = None;
    let importer = if let Some(gateway) = settings.gateway {
        let mut config = Loaded::<GatewayConfig>::read(&gateway)?;
        PrivateFolders::of_gateway(&config)?.close_for_command()?;
        config.settings.threads = threads.or(config.settings.threads);
        charter = config.charter(&config.settings.charter).ok();
        if let Some(imputation) = &config.settings.imputation {
            config.array_importer(imputation).give_up_absent_files()?;
            let text =
                "restart the gateway, whose workers then impute the store unless it is current";
            return output.print(&text, &json!({}));
        }
        config.store_importer()?
    } else {
        let mut config = Loaded::<WorkerConfig>::read(&settings.worker.unwrap_or_default())?;
        PrivateFolders::of_worker(&config).close_for_command()?;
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
