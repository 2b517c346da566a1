//! The commands about phenotypes: `cofit traits` for analysts, and `cofit phenotypes` for a site's
//! operator.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cofit_phenotypes::{PhenotypeFiles, TraitSummary};
use cofit_qc::Confirmations;
use serde_json::json;

use crate::config::{AnalystProfile, GatewayConfig, Loaded};
use crate::output::{Printer, table};

/// The subcommands of `cofit phenotypes`.
#[derive(clap::Subcommand)]
pub(crate) enum PhenotypesCommand {
    /// Declare that the phenotype files are right as they are, although the other sites have outvoted
    /// some columns, the files have lost rows or codes, or recode.txt names an absent column
    Confirm {
        /// The gateway's settings
        #[arg(long, visible_alias = "config", value_name = "FILE")]
        gateway: PathBuf,
        /// Confirm only this outvoted column or trend, by the name in the scan's failure. It can be repeated
        #[arg(long, value_name = "NAME")]
        column: Vec<String>,
    },
}

/// Runs a subcommand of `cofit phenotypes`.
pub(crate) fn run(command: PhenotypesCommand, output: &Printer) -> Result<()> {
    let PhenotypesCommand::Confirm { gateway, column: named } = command;
    let config = Loaded::<GatewayConfig>::read(&gateway)?;
    let confirm_files = || files_of(&config).confirm().map(|table| table.sample_count());
    let people = named.is_empty().then(confirm_files).transpose()?;
    let history_dir = config.path(&config.settings.history_dir);
    let columns = Confirmations::new(&history_dir)
        .confirm_outvoted(&named)
        .with_context(|| format!("cannot confirm the columns in {}", history_dir.display()))?;
    let path = config.path(&config.settings.phenotypes);
    let of_files = people.map(|it| format!("{} is confirmed, with {it} people", path.display()));
    let listed = if named.is_empty() { &columns } else { &named }.join(", ");
    let of_columns = (!listed.is_empty()).then(|| {
        format!(
            "These outvoted columns now count as true, until their codes or scales change: {listed}"
        )
    });
    let text = Vec::from_iter(of_files.into_iter().chain(of_columns)).join(". ");
    output.print(&text, &json!({ "people": people, "columns": columns }))
}

/// Prints the columns that the sites can scan.
pub(crate) async fn traits(profile: &AnalystProfile, output: &Printer) -> Result<()> {
    let mut analyst = profile.analyst()?;
    let list = analyst.traits().await?;
    let everyone = analyst.charter.site_set();
    let absent: Vec<_> = everyone.iter().filter(|site| !list.sites.contains(site)).collect();
    for site in &absent {
        eprintln!(
            "warning: site {site} is not counted, because it or a site of its privacy group is away or does not answer"
        );
    }
    let row = |TraitSummary { name, kind, sites, people, cases }: &TraitSummary| {
        let names: Vec<_> = sites.iter().map(ToString::to_string).collect();
        let sites = if sites.len() == everyone.len() { "all".into() } else { names.join(",") };
        let cases = cases.map(|cases| cases.to_string()).unwrap_or_default();
        [name.clone(), format!("{kind:?}").to_lowercase(), people.to_string(), cases, sites]
    };
    let header = ["NAME", "KIND", "PEOPLE", "CASES", "SITES"].map(String::from);
    let rows = [header].into_iter().chain(list.traits.iter().map(row));
    output.print(&table(rows), &json!({ "traits": list.traits, "absent_sites": absent }))
}

/// Returns the phenotype files that a gateway with these settings reads.
pub(crate) fn files_of(config: &Loaded<GatewayConfig>) -> PhenotypeFiles {
    let GatewayConfig { phenotypes, history_dir, state_dir, .. } = &config.settings;
    PhenotypeFiles::new(
        &config.path(phenotypes),
        &config.path(history_dir),
        &config.path(state_dir),
    )
}
