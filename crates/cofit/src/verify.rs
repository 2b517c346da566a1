use std::path::PathBuf;

use anyhow::{Context, Result};
use cofit_protocol::ScanId;
use cofit_report::{Mismatch, compare, read_provenance};
use serde_json::json;

use crate::config::Profile;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A file that `cofit scan results` wrote
    file: PathBuf,
    /// The scan that it should be of. By default its provenance says, or every scan is tried
    #[arg(long, value_name = "ID")]
    scan: Option<String>,
}

pub async fn run(args: Args, profile: &Profile, output: &Output) -> Result<()> {
    let mut analyst = profile.analyst()?;
    let named = args.scan.or_else(|| Some(read_provenance(&args.file)?.scan));
    let candidates: Vec<ScanId> = match named {
        Some(scan) => vec![ScanId(scan)],
        None => analyst.list().await?.into_iter().rev().map(|status| status.id).collect(),
    };
    let mut nearest: Option<Mismatch> = None;
    for id in candidates {
        match compare(&analyst.results(&id).await?, &args.file) {
            Ok(checked) => {
                let (rows, lacking) = (checked.rows, checked.lacking);
                let mut text =
                    format!("all {rows} published rows are as the sites signed them, in scan {id}");
                if lacking > 0 {
                    text += &format!("\nthe scan has {lacking} more, which the file lacks");
                }
                return output
                    .either(&text, &json!({ "id": id, "rows": rows, "lacking": lacking }));
            }
            Err(mismatch) => {
                nearest = nearest.into_iter().chain([mismatch]).max_by_key(|m| m.rows_matched)
            }
        }
    }
    Err(nearest.context("the consortium has no scans to check this file against")?.into())
}
