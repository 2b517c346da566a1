//! `cofit meta`, the fixed-effects meta-analysis of disjoint scans and other cohorts' files.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use cofit_client::strata::{Stratum, check_combinable};
use cofit_client::{Analyst, snapshot};
use cofit_core::Coding;
use cofit_report::combine::{MetaAnalysis, SummaryFile, Target};
use cofit_report::exported_scans;
use serde_json::json;

use super::{CombinedArgs, Fetched, print_notices};
use crate::config::AnalystProfile;
use crate::output::{Printer, table};

/// The options of `cofit meta`.
#[derive(clap::Args)]
pub(crate) struct MetaArgs {
    #[command(flatten)]
    combined: CombinedArgs,
    /// Another cohort's results from REGENIE, SAIGE, plink2 or METAL, or in GWAS-SSF. May be repeated
    #[arg(long = "with", value_name = "FILE")]
    files: Vec<PathBuf>,
}

/// Writes the table, and prints what each input gave.
pub(crate) async fn run(args: MetaArgs, profile: &AnalystProfile, output: &Printer) -> Result<()> {
    let MetaArgs { combined: args, files: paths } = args;
    args.check_names(&paths, output)?;
    let files = paths.iter().map(|path| SummaryFile::open(path)).collect::<Result<Vec<_>, _>>()?;
    for (place, path) in paths.iter().enumerate() {
        for other in &paths[..place] {
            let (one, same) = (other.display(), path.display());
            ensure!(
                !are_copies(other, path)?,
                "{one} and {same} are the same, so their people overlap; give one"
            );
        }
    }
    let analyst = &mut profile.analyst()?;
    let strata = args.strata(analyst).await?;
    let exported = exported_strata(analyst, &paths).await?;
    check_combinable(strata.iter().chain(&exported)).map_err(|problem| anyhow!(problem))?;
    let analysis = strata[0].request.analysis.clone();
    let coding = analysis.options.coding;
    let model = analysis.model_kind(strata[0].family);
    ensure!(
        coding == Coding::Additive || files.is_empty(),
        "a {coding} effect cannot be turned to the other allele, so --with takes only additive scans"
    );
    let scans = Vec::from_iter(strata.into_iter().map(|scan| (scan.name.clone(), scan)));
    let Fetched { list, inputs, mut notices } = args.fetch(analyst, &scans).await?;

    let mut meta = MetaAnalysis { list: list.clone(), inputs, scans: scans.len(), model, coding };
    let frequencies = if files.is_empty() { Vec::new() } else { meta.frequencies()? };
    let mut reports = Vec::new();
    for file in files {
        let (input, report) =
            file.align(&Target { list: &list, frequencies: &frequencies, model })?;
        meta.inputs.push(input);
        notices.extend(report.notices.iter().cloned());
        reports.push(report);
    }
    notices.extend(meta.doubts()?);
    print_notices(&notices);
    let rows = meta.write_table(&args.out)?;
    if let Some(path) = &args.report {
        meta.write_report(path, &format!("Meta-analysis of {}", analysis.phenotype), &notices)?;
    }

    let inputs = || {
        meta.inputs.iter().enumerate().map(|(place, input)| {
            (
                input,
                scans.get(place).map(|it| &it.1.id),
                place.checked_sub(scans.len()).map(|it| &reports[it]),
            )
        })
    };
    let lines = inputs().map(|(input, _, report)| {
        let counts = [input.people, Some(input.estimates), report.map(|it| it.unlisted)];
        let [people, used, unlisted] = counts.map(|it| it.map_or("NA".into(), |it| it.to_string()));
        [input.label.clone(), people, used, unlisted]
    });
    let header = ["input", "people", "estimates", "not in the list"].map(String::from);
    let objects = inputs().map(|(input, scan, report)| {
        json!({ "label": input.label, "scan": scan, "people": input.people, "estimates": input.estimates, "file": report })
    });
    let lines = table([header].into_iter().chain(lines));
    output.print(
        &format!("{lines}{rows} rows of a fixed-effects meta-analysis in {}", args.written()),
        &json!({ "out": args.out.to_string_lossy(), "rows": rows, "inputs": Vec::from_iter(objects) }),
    )
}

/// Returns this consortium's scans of which the files say that they are exports, each named after its file.
async fn exported_strata(analyst: &mut Analyst, paths: &[PathBuf]) -> Result<Vec<Stratum>> {
    let mut strata = Vec::new();
    for path in paths {
        for (id, _) in exported_scans(path) {
            let Some(known) = analyst.list().await?.into_iter().find(|scan| scan.id.0 == id) else {
                continue;
            };
            let scan = snapshot(analyst, &known.id).await?;
            if let Some(mut stratum) = Stratum::read(analyst, &scan).await? {
                stratum.name = format!("{} (exported as {})", stratum.name, path.display());
                strata.push(stratum);
            }
        }
    }
    Ok(strata)
}

/// Returns whether two regular files have the same bytes.
fn are_copies(one: &Path, other: &Path) -> io::Result<bool> {
    if !one.is_file() || !other.is_file() || one.metadata()?.len() != other.metadata()?.len() {
        return Ok(false);
    }
    let (mut one, mut other) =
        (BufReader::new(File::open(one)?), BufReader::new(File::open(other)?));
    loop {
        let (a, b) = (one.fill_buf()?, other.fill_buf()?);
        let length = a.len().min(b.len());
        if length == 0 || a[..length] != b[..length] {
            return Ok(length == 0);
        }
        one.consume(length);
        other.consume(length);
    }
}
