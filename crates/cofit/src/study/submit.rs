//! `cofit study submit`, which submits a scan for each row of a study's file.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use cofit_client::{Analyst, require_whole_study};
use cofit_core::{Condition, Digest, Expression, Filter};
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_protocol::{ScanRequest, StudyRow};
use serde_json::{Map, Value, json};

use super::options::ScanOptions;
use super::{file, status};
use crate::output::{Printer, table};
use crate::scan::{ListFile, note_disk_need, requests, requests_on_earlier};

/// The text that follows the options in `cofit study submit --help`.
pub(super) const EXAMPLE: &str = "\
FILE is a table with a header. Its columns are name, pheno, and any long option above:

  name        pheno      stratum       covar
  ldl-afr     rint(ldl)  ancestry=AFR  NA
  ckd-women   ckd        sex=2         age,PC1-PC9

An empty cell or NA takes the command line's value, and a flag's cell is yes or no.";

/// The options of `cofit study submit`.
#[derive(clap::Args)]
pub(crate) struct StudySubmitArgs {
    /// A table with a row for each scan
    file: ListFile,
    /// The study's name, which no other study may have
    #[arg(long)]
    name: String,
    /// Ask for the sites' verdict on every scan, and run nothing
    #[arg(long)]
    dry_run: bool,
    /// Analyse only the people who have every trait of the study, so that their gaps hold no scan
    #[arg(long)]
    same_people: bool,
    #[command(flatten)]
    options: ScanOptions,
}

/// Submits the study and prints its scans' ids, or for a dry run the sites' verdicts. Nothing is
/// submitted unless every row is sound.
pub(super) async fn run(
    analyst: &mut Analyst,
    args: StudySubmitArgs,
    output: &Printer,
) -> Result<()> {
    let study = &args.name;
    StudyRow::check_name(study).map_err(|problem| anyhow!("--name: {problem}"))?;
    let path = args.file.path.display();
    let earlier = if args.dry_run { None } else { earlier_freeze(analyst, study).await? };
    let (mut all, mut lifetimes) = (Vec::new(), Vec::new());
    for row in file::parse(args.file.text()?).with_context(|| path.to_string())? {
        let place = format!("{path}: line {}", row.line);
        let (request, lifetime) = request(analyst, row, &args, earlier).await.context(place)?;
        all.push(request);
        lifetimes.push(lifetime);
    }
    if args.same_people {
        keep_same_people(&mut all).context("--same-people")?;
    }
    if earlier.is_some() {
        eprintln!(
            "notice: study {study} is of an earlier freeze; `cofit study rerun` scans the present one"
        );
    }
    submit(analyst, study, all, &lifetimes, output).await
}

/// Makes each of the `requests` leave out whoever lacks the trait of any of them.
fn keep_same_people(requests: &mut [ScanRequest]) -> Result<()> {
    let mut columns = BTreeSet::new();
    for ScanRequest { analysis, .. } in &*requests {
        let expression = Expression::parse(&analysis.phenotype);
        let inputs = expression.map_or_else(|_| vec![&*analysis.phenotype], |it| it.columns());
        columns.extend(inputs.into_iter().map(String::from));
    }
    for ScanRequest { analysis, .. } in requests {
        let filters =
            columns.iter().map(|it| Filter { column: it.clone(), condition: Condition::Present });
        analysis.filters.extend(filters);
        analysis.check_size().map_err(anyhow::Error::msg)?;
    }
    Ok(())
}

/// Submits `all` requests as `study`, each with its lifetime, and prints the result.
pub(super) async fn submit(
    analyst: &mut Analyst,
    study: &str,
    mut all: Vec<ScanRequest>,
    lifetimes: &[Duration],
    output: &Printer,
) -> Result<()> {
    StudyRow::label(study, &mut all);
    note_disk_need(&all);
    let mut scans = Vec::new();
    while let Some(alike) = lifetimes[scans.len()..].chunk_by(|a, b| a == b).next() {
        let (done, next) = (scans.len(), &all[scans.len()..][..alike.len()]);
        analyst.request_lifetime = Some(alike[0]);
        let ids = analyst.submit_some(next).await.map_err(|error| match done {
            0 => anyhow!(error),
            _ => anyhow!("{error}. {done} scans were submitted; the same command adds the rest"),
        })?;
        scans.extend(next.iter().map(|it| it.labels.name.clone().unwrap_or_default()).zip(ids));
    }
    let ids = Map::from_iter(scans.iter().map(|(name, id)| (name.clone(), Value::from(&*id.0))));
    if !all.iter().any(|request| request.dry_run) {
        let rows = scans.into_iter().map(|(name, id)| [id.0, name]);
        return output.print(&table(rows), &json!({ "scans": ids }));
    }
    let mut verdicts = Vec::new();
    for (_, id) in &scans {
        verdicts.push(analyst.wait(id, |_| {}).await?);
    }
    output.print(
        &status::describe(study, &verdicts),
        &json!({ "scans": ids, "verdicts": verdicts }),
    )?;
    let is_admitted = |scan: &ScanStatus| scan.state == ScanState::Complete;
    ensure!(verdicts.iter().all(is_admitted), "dry run of {study}: {}", status::tally(&verdicts));
    Ok(())
}

/// Returns the freeze of a study that was submitted before the present one. It keeps that freeze, on
/// which it can gain no scans.
pub(super) async fn earlier_freeze(analyst: &mut Analyst, study: &str) -> Result<Option<Digest>> {
    // A new study is recorded even while the sites are away, and cannot confirm that its name is free.
    if analyst.known_scans(&cofit_protocol::ScanFilter::Study(study.into())).await?.is_empty() {
        return Ok(None);
    }
    let scans = analyst.scans_of_study(study).await?;
    match scans.first().filter(|scan| !scan.dry_run) {
        Some(scan) if !analyst.is_present_freeze(scan.freeze).await? => {
            require_whole_study(study, &scans)?;
            Ok(Some(scan.freeze))
        }
        _ => Ok(None),
    }
}

/// Builds a row's request as `cofit scan submit` would, and returns it with its lifetime.
async fn request(
    analyst: &mut Analyst,
    row: file::Row,
    study: &StudySubmitArgs,
    earlier_freeze: Option<Digest>,
) -> Result<(ScanRequest, Duration)> {
    let args = row.options.parse(&study.options)?;
    let requests = match earlier_freeze {
        Some(freeze) => requests_on_earlier(analyst, &args, freeze).await?,
        None => requests(analyst, &args).await?,
    };
    let Ok([mut request]) = <[_; 1]>::try_from(requests) else {
        anyhow::bail!("its pheno names several traits; give each a row");
    };
    request.analysis.check_size().map_err(anyhow::Error::msg)?;
    (request.labels.name, request.dry_run) = (Some(row.name), study.dry_run);
    Ok((request, args.expires_in))
}
