//! `cofit verify` checks an exported file against the rows that the sites signed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_client::Analyst;
use cofit_core::{Outcome, Row};
use cofit_protocol::ScanId;
use cofit_report::{Checked, Mismatch, compare, read_provenance};
use serde_json::json;

use crate::config::AnalystProfile;
use crate::output::Printer;

/// The options of `cofit verify`.
#[derive(clap::Args)]
pub(crate) struct VerifyArgs {
    /// A file that `cofit scan results` wrote
    file: PathBuf,
    /// The scan to check it against [default: the one in its provenance, or else every scan]
    #[arg(long, value_name = "ID")]
    scan: Option<String>,
    /// Accept a file from which rows were removed, such as a list of top hits
    #[arg(long)]
    filtered: bool,
}

/// Succeeds if the file matches a scan. Otherwise it reports the mismatch with the scan that
/// matched the most rows.
pub(crate) async fn run(
    args: VerifyArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let mut analyst = profile.analyst()?;
    let named = args.scan.or_else(|| Some(read_provenance(&args.file)?.scan));
    let candidates: Vec<ScanId> = match named {
        Some(scan) => vec![crate::scan::full_id(&mut analyst, &scan).await?],
        None => analyst.list().await?.into_iter().rev().map(|status| status.id).collect(),
    };
    let mut nearest: Option<Mismatch> = None;
    for id in candidates {
        let results = analyst.results(&id).await?;
        match compare(&results, &args.file) {
            Ok(Checked { rows, lacking, superseded, .. }) => {
                let holds_estimates_only = rows + lacking < results.published();
                drop(results);
                ensure!(
                    lacking == 0
                        || args.filtered
                        || is_earlier_export(
                            &mut analyst,
                            &id,
                            &args.file,
                            rows,
                            holds_estimates_only
                        )
                        .await?,
                    "{}: its rows are right, but {lacking} of scan {id} were removed from it; \
                     if that was meant, pass --filtered",
                    args.file.display()
                );
                let mut text =
                    format!("all {rows} published rows are as the sites signed them, in scan {id}");
                if lacking > 0 {
                    text += &format!("\nthe scan has {lacking} more, which the file lacks");
                }
                if superseded > 0 {
                    text += &format!("\n{superseded} of those are REFUSED here; export it again");
                }
                let object =
                    json!({ "id": id, "rows": rows, "lacking": lacking, "superseded": superseded });
                return output.print(&text, &object);
            }
            Err(mismatch) => {
                nearest = nearest.into_iter().chain([mismatch]).max_by_key(|m| m.rows_matched)
            }
        }
    }
    Err(nearest.context("the consortium has no scans to check this file against")?.into())
}

/// Returns whether a file that lacks rows was exported while the scan was still running. Such a
/// file holds exactly the batches up to some position in the ledger.
async fn is_earlier_export(
    analyst: &mut Analyst,
    id: &ScanId,
    file: &Path,
    rows: u64,
    holds_estimates_only: bool,
) -> Result<bool> {
    let is_held = |row: &&Row| !holds_estimates_only || matches!(row.outcome, Outcome::Fitted(..));
    let mut seen = 0;
    let earlier = analyst.results_until(id, |batch| {
        seen += batch.iter().filter(is_held).count() as u64;
        seen >= rows
    });
    Ok(rows == 0 || compare(&earlier.await?, file).is_ok_and(|checked| checked.lacking == 0))
}
