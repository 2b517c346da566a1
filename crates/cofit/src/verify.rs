//! `cofit verify` checks an exported file against the rows that the sites signed, which it takes
//! from the file's sidecar or else from the running consortium.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::{CoordinatorApi, EvidenceError, ProvenExport, prove};
use cofit_core::ExtraColumn;
use cofit_protocol::{CharterChain, ScanId};
use cofit_report::{
    Checked, Mismatch, Results, SetAside, Sidecar, VariantStatus, compare, has_column,
    read_provenance, read_sidecar, sidecar_path,
};
use serde_json::json;

use crate::config::{AnalystProfile, read_charter};
use crate::output::Printer;

/// How long to wait for the charter's later editions. A sidecar is checked without them if no
/// coordinator answers.
const CHARTER_TIMEOUT: Duration = Duration::from_secs(15);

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
        Some(sidecar) => against_sidecar(&args, sidecar, profile, output).await,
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

async fn against_sidecar(
    args: &VerifyArgs,
    sidecar: Sidecar,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let charter = match &args.charter {
        Some(path) => read_charter(path)?,
        None => profile.charter().context("pass the charter that you trust as --charter FILE")?,
    };
    let described = sidecar.provenance.clone();
    let mut proven = prove(sidecar, &charter);
    if matches!(proven, Err(EvidenceError::Unsigned))
        && args.charter.is_none()
        && let Some(later) = latest_charter(profile).await
        && let Some(sidecar) = read_sidecar(&args.file)?
    {
        proven = prove(sidecar, &later);
    }
    let ProvenExport { results, request, exporter } = proven
        .with_context(|| format!("{} cannot be trusted", sidecar_path(&args.file).display()))?;
    warn_of_mixture(described.mixture().or(results.provenance.mixture()));
    let (id, file) = (request.id(), args.file.display());
    if let Some(wanted) = &args.scan {
        let is_named = request.body.labels.name.as_ref() == Some(wanted);
        ensure!(
            is_named || id.has_prefix(wanted),
            "{file} is an export of scan {id}, not of {wanted}"
        );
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
    let is_marked = results.set_aside.is_some() && has_every_status;
    if is_marked {
        text += &format!(
            "\n{exporter}, who exported it, vouches for {}; --online checks that against the freeze",
            SetAside::COLUMN
        );
    }
    let object = json!({
        "id": id, "rows": rows, "lacking": lacking, "superseded": 0, "unpublished": unpublished,
        "exporter": exporter, "sites_signed_every_column": !is_earlier && !is_marked,
    });
    output.print(&text, &object)
}

/// Returns the profile's charter with the later editions that the sites have endorsed. Releases up to
/// 0.2.0 let a new analyst export before that, so the sidecar may not show those endorsements.
async fn latest_charter(profile: &AnalystProfile) -> Option<CharterChain> {
    let mut analyst = profile.analyst().ok()?;
    analyst.retry_timeout = Duration::ZERO;
    tokio::time::timeout(CHARTER_TIMEOUT, analyst.update_charter()).await.ok();
    Some(analyst.charter().clone())
}

fn warn_of_mixture(notice: Option<&str>) {
    notice.into_iter().for_each(|notice| eprintln!("notice: {notice}"));
}

fn removed(file: &Path, lacking: u64, id: &ScanId) -> String {
    format!(
        "{}: its rows are right, but {lacking} of scan {id} were removed from it, or published \
         after it was exported; if that was meant, pass --filtered",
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

/// Succeeds if the file matches a scan in the ledger, and prefers one that it has every row of.
/// Otherwise it reports the mismatch with the scan that matched the most rows.
async fn against_ledger(
    args: VerifyArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let mut analyst = profile.analyst()?;
    let named = args.scan.or_else(|| Some(read_provenance(&args.file)?.scan));
    let is_named = named.is_some();
    let candidates: Vec<ScanId> = match named {
        Some(scan) => vec![crate::scan::full_id(&mut analyst, &scan).await?],
        None => analyst
            .known_scans(&cofit_protocol::ScanFilter::All)
            .await?
            .into_iter()
            .rev()
            .map(|status| status.id)
            .collect(),
    };
    let mut nearest: Option<Mismatch> = None;
    let mut unreadable = None;
    // Several scans of one model can have the file's rows, and more besides.
    let mut cut = Vec::new();
    for id in candidates {
        let mut results = match analyst.unchecked_results(&id).await {
            Err(error @ cofit_client::Error::Unavailable(_)) => return Err(error.into()),
            Err(error) => {
                let context = format!("scan {id} cannot be read, and no other matches the file");
                unreadable.get_or_insert(anyhow::Error::from(error).context(context));
                continue;
            }
            Ok(results) => results,
        };
        match compare_with_ledger(&mut results, &args.file) {
            Ok(checked) => {
                ensure!(
                    is_named || checked.rows + checked.refused > 0,
                    "{} has no rows, so nothing shows which scan it is from; export it again",
                    args.file.display()
                );
                if let lacking @ 1.. = lacking_beside_refusals(&results, &checked)
                    && !args.filtered
                {
                    cut.push((lacking, id));
                    continue;
                }
                let mixture = results.provenance.mixture().map(String::from);
                if checked.lacking == 0 || args.filtered {
                    return print_match(&id, checked, mixture, output);
                }
                cut.push((checked.lacking, id));
            }
            Err(mismatch) => {
                nearest = nearest.into_iter().chain([mismatch]).max_by_key(|m| m.rows_matched)
            }
        }
    }
    if !is_named {
        // Only the sites can confirm that there is no other scan to compare the file with.
        analyst.list().await?;
    }
    if let Some((lacking, id)) = cut.into_iter().min_by_key(|(rows, _)| *rows) {
        let doubt = unreadable.map_or_else(String::new, |error| format!("\n{error:#}"));
        bail!("{}{doubt}", removed(&args.file, lacking, &id));
    }
    unreadable.map_or(Ok(()), Err)?;
    Err(nearest.context("the consortium has no scans to check this file against")?.into())
}

/// Compares a file with the ledger's `results`. One that was exported before its scan was complete
/// lacks the columns of the leads.
fn compare_with_ledger(results: &mut Results, file: &Path) -> Result<Checked, Mismatch> {
    if !has_column(file, ExtraColumn::HeterogeneityQ.name()) {
        results.set_lead_columns(&[], Vec::new());
    }
    if !has_column(file, SetAside::COLUMN) && results.set_aside.take().is_some() {
        eprintln!(
            "notice: the file does not mark the rows at which a site's dosages were set aside; \
             an export by this release does"
        );
    }
    compare(results, file)
}

/// Returns how many of the scan's variants have no row in a file that has `REFUSED` rows.
///
/// Only an incomplete scan exports such rows, and then for every variant without a result. So the file
/// had a row for each variant, whatever a resume has published since. Release 0.1.0's files are exempt.
fn lacking_beside_refusals(results: &Results, checked: &Checked) -> u64 {
    if checked.refused == 0 || results.has_earlier_exports {
        return 0;
    }
    let is_asked = |&variant: &u32| results.get(variant) != VariantStatus::Unasked;
    let asked = (0..results.list.len()).filter(is_asked).count() as u64;
    asked.saturating_sub(checked.rows + checked.refused)
}

fn print_match(
    id: &ScanId,
    Checked { rows, lacking, superseded, .. }: Checked,
    mixture: Option<String>,
    output: &Printer,
) -> Result<()> {
    warn_of_mixture(mixture.as_deref());
    let mut text = all_signed(rows, lacking, id);
    if superseded > 0 {
        text += &format!("\n{superseded} of those are REFUSED here; export it again");
    }
    let object = json!({ "id": id, "rows": rows, "lacking": lacking, "superseded": superseded });
    output.print(&text, &object)
}
