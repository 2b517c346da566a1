//! `cofit verify` checks an exported file against the rows that the sites signed, which it takes
//! from the file's sidecar or else from the running consortium.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_client::{Analyst, CheckedBatch, ProvenExport, prove, read_results};
use cofit_core::{Outcome, Row};
use cofit_protocol::ScanId;
use cofit_report::{
    Checked, Mismatch, Sidecar, compare, read_provenance, read_sidecar, sidecar_path,
};
use serde_json::json;

use crate::config::{AnalystProfile, read_charter};
use crate::output::Printer;

/// The options of `cofit verify`.
#[derive(clap::Args)]
pub(crate) struct VerifyArgs {
    /// A file that `cofit scan results` wrote, with FILE.provenance.json beside it
    file: PathBuf,
    /// The charter that you trust, in any edition [default: the profile's]
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// The scan to check it against [default: the one in its provenance, or else every scan]
    #[arg(long, value_name = "ID")]
    scan: Option<String>,
    /// Accept a file from which rows were removed, such as a list of top hits
    #[arg(long)]
    filtered: bool,
    /// Ask the running consortium and ignore the sidecar, as for a file that has none
    #[arg(long, conflicts_with = "charter")]
    online: bool,
}

/// Succeeds if the file's rows are those that the sites signed.
pub(crate) async fn run(
    args: VerifyArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let path = sidecar_path(&args.file);
    let sidecar = if args.online { Ok(None) } else { read_sidecar(&args.file) };
    match sidecar.with_context(|| format!("cannot read {}", path.display()))? {
        Some(sidecar) => against_sidecar(&args, sidecar, profile, output),
        None => {
            let lack = format!(
                "{} is missing or has no signatures, so only the running consortium can check the file",
                path.display()
            );
            ensure!(
                args.charter.is_none(),
                "{lack}; export it again, or use a profile instead of --charter"
            );
            if !args.online {
                eprintln!("notice: {lack}");
            }
            against_ledger(args, profile, output).await
        }
    }
}

fn against_sidecar(
    args: &VerifyArgs,
    sidecar: Sidecar,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let charter = match &args.charter {
        Some(path) => read_charter(path)?,
        None => profile.charter().context("pass the charter that you trust as --charter FILE")?,
    };
    let ProvenExport { results, request, exporter } = prove(&sidecar, &charter)
        .with_context(|| format!("{} cannot be trusted", sidecar_path(&args.file).display()))?;
    warn_of_mixture(sidecar.provenance.mixture().or(results.provenance.mixture()));
    drop(sidecar);
    let (id, file) = (request.id(), args.file.display());
    if let Some(wanted) = &args.scan {
        ensure!(id.0.starts_with(wanted), "{file} is an export of scan {id}, not of {wanted}");
    }
    let Checked { rows, refused, superseded, lacking, has_every_status } =
        compare(&results, &args.file)?;
    ensure!(superseded == 0, "{file}: {superseded} rows are REFUSED, but the sites signed results");
    let lacking = lacking + if has_every_status { results.refused() - refused } else { 0 };
    ensure!(lacking == 0 || args.filtered, removed(&args.file, lacking, &id));

    let unpublished = request.body.variants.count().saturating_sub(results.published());
    let mut text = all_signed(rows, lacking, &id) + &format!("\nmodel: {}", request.body.analysis);
    if unpublished > 0 {
        text += &format!("\n{unpublished} variants had no result when {exporter} exported it");
    }
    let is_earlier = request.is_from_earlier_release();
    if is_earlier {
        text += &format!(
            "\ncofit 0.1.0 ran this scan, and its sites signed only the columns from N_CALLED to \
             STATUS; {exporter}, who exported it, vouches for the others and for the model"
        );
    }
    let object = json!({
        "id": id, "rows": rows, "lacking": lacking, "superseded": 0, "unpublished": unpublished,
        "exporter": exporter, "sites_signed_every_column": !is_earlier,
    });
    output.print(&text, &object)
}

fn warn_of_mixture(notice: Option<&str>) {
    notice.into_iter().for_each(|notice| eprintln!("notice: {notice}"));
}

fn removed(file: &Path, lacking: u64, id: &ScanId) -> String {
    format!(
        "{}: its rows are right, but {lacking} of scan {id} were removed from it; \
         if that was meant, pass --filtered",
        file.display()
    )
}

fn all_signed(rows: u64, lacking: u64, id: &ScanId) -> String {
    let text = format!("all {rows} published rows are as the sites signed them, in scan {id}");
    if lacking > 0 {
        format!("{text}\nthe scan has {lacking} more, which the file lacks")
    } else {
        text
    }
}

/// Succeeds if the file matches a scan in the ledger. Otherwise it reports the mismatch with the
/// scan that matched the most rows.
async fn against_ledger(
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
    let mut unreadable = None;
    for id in candidates {
        let results = match analyst.results(&id).await {
            Err(error @ cofit_client::Error::Unavailable(_)) => return Err(error.into()),
            Err(error) => {
                let context = format!("scan {id} cannot be read, and no other matches the file");
                unreadable.get_or_insert(anyhow::Error::from(error).context(context));
                continue;
            }
            Ok(results) => results,
        };
        match compare(&results, &args.file) {
            Ok(Checked { rows, lacking, superseded, has_every_status, .. }) => {
                warn_of_mixture(results.provenance.mixture());
                drop(results);
                let is_whole = lacking == 0
                    || args.filtered
                    || is_earlier_export(&mut analyst, &id, &args.file, rows, has_every_status)
                        .await?;
                ensure!(is_whole, removed(&args.file, lacking, &id));
                let mut text = all_signed(rows, lacking, &id);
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
    unreadable.map_or(Ok(()), Err)?;
    Err(nearest.context("the consortium has no scans to check this file against")?.into())
}

/// Returns whether a file that lacks rows was exported while the scan was still running. Such a
/// file holds exactly the batches up to some position in the ledger.
async fn is_earlier_export(
    analyst: &mut Analyst,
    id: &ScanId,
    file: &Path,
    rows: u64,
    has_every_status: bool,
) -> Result<bool> {
    let is_held = |row: &&Row| has_every_status || matches!(row.outcome, Outcome::Fitted(..));
    let mut seen = 0;
    let earlier = read_results(analyst, id, |batch: CheckedBatch| {
        seen += batch.rows.iter().filter(is_held).count() as u64;
        seen >= rows
    });
    Ok(rows == 0 || compare(&earlier.await?.0, file).is_ok_and(|checked| checked.lacking == 0))
}
