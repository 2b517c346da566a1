//! `cofit scan withheld`, which writes each withheld row with the rule that withheld it.

use std::path::PathBuf;

use anyhow::Result;
use cofit_client::Analyst;
use cofit_core::Outcome;
use cofit_report::{TableRow, VariantStatus, write_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::{ScanIdArg, full_id};
use crate::last_copy::require_replaceable;
use crate::output::Printer;

/// The options of `cofit scan withheld`.
#[derive(clap::Args)]
pub(crate) struct WithheldArgs {
    #[command(flatten)]
    scan: ScanIdArg,
    /// The table to write, such as withheld.tsv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Writes the withheld rows in genome order, in the usual columns and one more.
pub(super) async fn run(analyst: &mut Analyst, args: WithheldArgs, output: &Printer) -> Result<()> {
    output.keep_out_of(&args.out);
    check_table_name(&args.out, &[] as &[PathBuf])?;
    let id = full_id(analyst, &args.scan.id).await?;
    require_rows(analyst, &id).await?;
    let results = &analyst.unchecked_results(&id).await?;
    require_replaceable(analyst, results, &args.out).await?;
    print_notices(results, &id);
    let rows = (0..results.list.len()).filter_map(|variant| match results.get(variant) {
        VariantStatus::Published(_, Outcome::Withheld(rule)) => {
            Some(TableRow { before: Vec::new(), results, variant, after: vec![Some(rule.name())] })
        }
        _ => None,
    });
    write_table(&args.out, (&[], &["RULE"]), &[results], rows)?;
    let withheld = results.counts().withheld;
    output.print(
        &format!("{withheld} withheld rows in {}", args.out.display()),
        &json!({ "out": args.out.to_string_lossy(), "withheld": withheld }),
    )
}
