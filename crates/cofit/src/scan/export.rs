//! `cofit scan results` and `cofit scan report`, which write a scan's results as files for other
//! programs and as a report for people.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use cofit_client::{Analyst, snapshot};
use cofit_core::{Analysis, Digest, RowCounts};
use cofit_genotypes::usual_build_name;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, Snapshot};
use cofit_report::{Format, Report, Results, safe_destination, write_export};
use serde_json::json;

use super::{ScanIdArg, full_id};
use crate::last_copy::{has_lost_rows, require_replaceable};
use crate::output::Printer;

/// The options of `cofit scan results`.
#[derive(clap::Args)]
pub(crate) struct ResultsArgs {
    #[command(flatten)]
    scan: ScanIdArg,
    /// The file to write, such as height.tsv or height.tsv.gz
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    format: FormatArgs,
}

/// The options that say how results are written.
#[derive(clap::Args)]
pub(crate) struct FormatArgs {
    /// By default tsv, or parquet for a file that ends in .parquet
    #[arg(long, value_enum)]
    pub format: Option<ExportFormat>,
    #[command(flatten)]
    metadata: MetadataArgs,
}

/// The options that say what no scan records.
#[derive(clap::Args)]
pub(crate) struct MetadataArgs {
    /// The genome build of the consortium's positions, such as GRCh38, for the metadata. It must be
    /// the one to which the variant list is anchored
    #[arg(long, value_name = "BUILD")]
    assembly: Option<String>,
    /// The value of the column sex that means male, for the metadata of a scan of one sex
    /// [default: 1, as in PLINK]
    #[arg(long, value_name = "VALUE")]
    male_code: Option<String>,
}

/// The values of `--format`.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(crate) enum ExportFormat {
    /// Every row, tab-separated; bgzipped and indexed if FILE ends in .gz
    Tsv,
    /// The GWAS Catalog's GWAS-SSF: the estimates, bgzipped and indexed, with metadata
    Ssf,
    /// Every row, in the columns of tsv
    Parquet,
}

/// The options of `cofit scan report`.
#[derive(clap::Args)]
pub(crate) struct ReportArgs {
    #[command(flatten)]
    scan: ScanIdArg,
    /// NAME.html for the report, or NAME.png or NAME.svg for the Manhattan plot, with the QQ plot
    /// in NAME-qq.png or NAME-qq.svg. May be repeated [default: ID.html]
    #[arg(long, value_name = "FILE")]
    out: Vec<PathBuf>,
}

fn extension(path: &Path) -> &str {
    path.extension().and_then(|extension| extension.to_str()).unwrap_or_default()
}

/// Checks the name of a table that is always tab-separated text, and is made from these `inputs`.
pub(crate) fn check_table_name(out: &Path, inputs: &[impl AsRef<Path>]) -> Result<()> {
    if ["parquet", "csv", "xlsx"].contains(&extension(out)) {
        bail!("the table is tab-separated text; end {} in .tsv or .tsv.gz", out.display());
    }
    Ok(cofit_core::durable::require_not_input(out, inputs)?)
}

/// Fails if the scan has no rows and is not about to get any.
pub(super) async fn require_rows(analyst: &mut Analyst, id: &ScanId) -> Result<()> {
    analyst.status(id).await?.why_not_exportable().map_or(Ok(()), |why| Err(anyhow::anyhow!(why)))
}

/// Prints the scan's notices, and one more if it is not complete, because missing rows are easy to
/// overlook in a file of millions.
pub(super) fn print_notices(results: &Results, id: &ScanId) {
    let state = results.provenance.field("state").unwrap_or_default();
    if state != ScanState::Complete.to_string() {
        eprintln!("notice: the scan is {state}, so it lacks rows; see `cofit scan status {id}`");
    }
    let notices: BTreeSet<_> =
        results.notices.iter().cloned().chain(results.counts().notices()).collect();
    notices.iter().for_each(|notice| eprintln!("notice: {notice}"));
}

/// Exports the rows that have been published so far.
pub(crate) async fn results(
    analyst: &mut Analyst,
    args: ResultsArgs,
    output: &Printer,
) -> Result<()> {
    output.keep_out_of(&args.out);
    let id = full_id(analyst, &args.scan.id).await?;
    let snapshot = snapshot(analyst, &id).await?;
    if let Some(why) = snapshot.status.why_not_exportable() {
        // Only a status has the sites confirm a hold.
        require_rows(analyst, &id).await?;
        bail!(why);
    }
    let Exported { text, object, problem } =
        export(analyst, snapshot, &args.out, &args.format).await?;
    output.print(&text, &object)?;
    problem.map_or(Ok(()), |problem| bail!(problem))
}

/// What to tell the analyst about a file that has been written.
pub(crate) struct Exported {
    pub text: String,
    pub object: serde_json::Value,
    /// Why the file is not what was asked for, if it is not.
    pub problem: Option<String>,
}

impl MetadataArgs {
    /// Fails if `--assembly` is not the build to which the list of this freeze is anchored.
    pub(crate) async fn check(&self, analyst: &mut Analyst, freeze: Digest) -> Result<()> {
        match &self.assembly {
            Some(stated) => check_assembly(analyst, freeze, stated).await,
            None => Ok(()),
        }
    }

    /// Adds the fields of GWAS-SSF's metadata to the `results` of an analysis, whose list may have a known `build`.
    pub(crate) fn add_to(&self, results: &mut Results, analysis: &Analysis, build: Option<String>) {
        let sex =
            super::deposited_sex::only_sex(analysis, self.male_code.as_deref()).map(String::from);
        let fields = [("assembly", self.assembly.clone().or(build)), ("sex", sex)];
        let known = fields.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
        results.provenance.fields.extend(known);
    }
}

async fn check_assembly(analyst: &mut Analyst, freeze: Digest, stated: &str) -> Result<()> {
    match cofit_client::genome_build(analyst, freeze).await? {
        Some(build) if usual_build_name(stated) != Some(&build) => bail!(
            "--assembly is {stated}, but the scan's variant list is anchored to {build}; pass \
             `--assembly {build}`"
        ),
        Some(_) => {}
        None => eprintln!("notice: --assembly was not checked, as no freeze records the build"),
    }
    Ok(())
}

/// Writes a scan's published rows to `asked`, or beside it if that file may have more.
pub(crate) async fn export(
    analyst: &mut Analyst,
    snapshot: Snapshot,
    asked: &Path,
    FormatArgs { format, metadata }: &FormatArgs,
) -> Result<Exported> {
    let id = &snapshot.request.id();
    let (assembly, analysis) = (&metadata.assembly, snapshot.request.body.analysis.clone());
    metadata.check(analyst, snapshot.request.body.freeze).await?;
    let (mut results, evidence, missing) = analyst.results_as_of(snapshot).await?;
    print_notices(&results, id);
    if *format == Some(ExportFormat::Ssf) {
        metadata.add_to(&mut results, &analysis, None);
    } else {
        results.provenance.fields.extend(assembly.clone().map(|build| ("assembly".into(), build)));
    }
    let (published, refused) = (results.published(), results.refused());
    let by_name =
        if extension(asked) == "parquet" { ExportFormat::Parquet } else { ExportFormat::Tsv };
    let format = format.unwrap_or(by_name);
    let kind = match format {
        ExportFormat::Tsv => Format::Tsv,
        ExportFormat::Parquet => Format::Parquet,
        ExportFormat::Ssf => Format::Ssf,
    };
    let lacks_rows = missing.is_some() || has_lost_rows(analyst, &results, asked).await?;
    let out = safe_destination(&results, asked, lacks_rows);
    let rows =
        write_export(&results, kind, &out, |digest| analyst.sign_evidence(evidence, digest))?;
    let RowCounts { estimates, withheld, .. } = results.counts();
    let mut text = format!(
        "{published} published rows ({estimates} with estimates, {withheld} withheld) and {refused} \
         refused rows in {}",
        out.display()
    );
    if format == ExportFormat::Ssf {
        text = format!("{rows} of {published} published rows in {}", out.display());
        if rows < published {
            eprintln!("notice: GWAS-SSF takes only estimates, for alleles of A, C, G and T");
        }
        if ["approved_by", "ledger_loss"].iter().any(|it| results.provenance.field(it).is_some()) {
            eprintln!(
                "notice: the sidecar may name an approver, so leave it out of a public deposit"
            );
        }
        if assembly.is_none() || !out.to_string_lossy().ends_with(".tsv.gz") {
            eprintln!("notice: for the GWAS Catalog, pass --assembly and name the file .tsv.gz");
        }
    }
    // The count is null if rows may be missing, but none is known to be.
    let count = missing.unwrap_or(0);
    let object = json!({ "out": out.to_string_lossy(), "rows": rows, "published": published,
        "estimates": estimates, "withheld": withheld, "refused": refused, "missing": count });
    let (out_name, asked_name) = (out.display(), asked.display());
    let kept =
        format!("{asked_name} was left as it is, since it may be the last copy of some rows");
    let problem = match missing {
        Some(known) => Some(format!(
            "{out_name} lacks {known} published rows: {}{}",
            cofit_client::Error::MissingRows,
            if out == asked { String::new() } else { format!("; {kept}") }
        )),
        None if out == asked => None,
        None => Some(format!(
            "the ledger has lost rows since the earlier export; {kept}, and the rows of scan {id} \
             are in {out_name}"
        )),
    };
    Ok(Exported { text, object, problem })
}

/// Writes the HTML report or the plots, according to the extension of each output file.
pub(crate) async fn report(
    analyst: &mut Analyst,
    args: ReportArgs,
    output: &Printer,
) -> Result<()> {
    let ReportArgs { scan, mut out } = args;
    let id = full_id(analyst, &scan.id).await?;
    if out.is_empty() {
        out.push(format!("{id}.html").into());
    }
    if let Some(odd) = out.iter().find(|path| !["html", "png", "svg"].contains(&extension(path))) {
        bail!("cannot tell what {} should be; end its name in .html, .png or .svg", odd.display());
    }
    require_rows(analyst, &id).await?;
    let results = analyst.results(&id).await?;
    print_notices(&results, &id);
    let report = Report::new(&results);
    let mut outputs = Vec::new();
    for path in out {
        if extension(&path) == "html" {
            outputs.push((None, path));
            continue;
        }
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let beside = path.with_file_name(format!("{stem}-qq.{}", extension(&path)));
        outputs.extend([(Some(&report.manhattan), path), (Some(&report.qq), beside)]);
    }
    for (_, path) in &outputs {
        require_replaceable(analyst, &results, path).await?;
    }
    for (figure, path) in &outputs {
        match figure {
            None => report.write_html(path)?,
            Some(figure) if extension(path) == "png" => figure.write_png(path)?,
            Some(figure) => figure.write_svg(path)?,
        }
    }
    let (lambda, loci) = (report.inflation.map(|found| found.lambda), report.loci.len());
    let inflation = lambda.map_or("unknown".into(), |lambda| format!("{lambda:.3}"));
    let files: Vec<_> = outputs.iter().map(|(_, path)| path.display().to_string()).collect();
    output.print(
        &format!(
            "significant loci: {loci}; genomic inflation: {inflation}; see {}",
            files.join(", ")
        ),
        &json!({ "out": files, "loci": loci, "inflation": lambda, "variants": report.status_counts }),
    )
}
