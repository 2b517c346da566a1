//! `cofit fit`, which fits a model without a variant, and writes its covariates' estimates.

mod instrument;
pub(crate) mod table;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::agreement::check_same_data;
use cofit_client::{Analyst, require_whole_study, snapshot};
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_protocol::{DataVersion, Fit, ScanId, ScanRequest};
use cofit_report::write_plain_table;
use serde_json::json;

use crate::config::AnalystProfile;
use crate::output::{Printer, print_notice};
use crate::scan::export::check_table_name;
use crate::scan::{ModelArgs, SubmitArgs, follow, full_id, requests, requests_on_earlier};
use crate::shown::note_shown;

/// The text that follows the options in `cofit fit --help`.
pub(crate) const EXAMPLE: &str = "\
Example:
  cofit fit --pheno disease --covar 'age,sex,rint(PGS000018)' --site-pcs 10 --out disease.tsv

For many traits, submit a study with --no-variants, and write its table with --study.";

/// Why `--rint-residuals` leaves a model without estimates, in a phrase that follows the model.
pub(crate) const RESIDUALS_HAVE_NO_TERMS: &str = "has the covariates regressed out of its trait, which \
    leaves them no effect to estimate; fit rint(TRAIT) instead";

/// The options of `cofit fit`.
#[derive(clap::Args)]
pub(crate) struct FitArgs {
    /// The trait's column in the sites' phenotype files, or an expression such as rint(ldl)
    #[arg(long, value_name = "NAME", required_unless_present_any = ["scan", "study"])]
    pheno: Option<String>,
    /// Fit nothing new, and write the covariates of this earlier fit or scan
    #[arg(long, value_name = "ID", conflicts_with_all = NEW_FIT, conflicts_with = "study")]
    scan: Option<String>,
    /// Fit nothing new, and write those of every fit or scan of this study
    #[arg(long, value_name = "NAME", conflicts_with_all = NEW_FIT)]
    study: Option<String>,
    /// The table to write, such as fit.tsv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Estimate this column's causal effect on the trait, by one-sample Mendelian randomisation
    #[arg(long, value_name = "NAME", requires = "instrument")]
    exposure: Option<String>,
    /// The instrument for --exposure, such as a registered score
    #[arg(long, value_name = "NAME", requires = "exposure")]
    instrument: Option<String>,
    /// Only these sites, which must make up whole privacy groups
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    sites: Vec<String>,
    /// A name to show in lists of scans
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// Fitting again with the same key gives the same fit, and does not run it twice
    #[arg(long, value_name = "KEY")]
    request_key: Option<String>,
    #[command(flatten)]
    model: ModelArgs,
}

/// The options, and the group of options, that describe a new fit.
const NEW_FIT: [&str; 6] = ["pheno", "exposure", "sites", "name", "request_key", "ModelArgs"];

/// Writes the table of one fit or of a study's, and waits for them first.
pub(crate) async fn run(args: FitArgs, profile: &AnalystProfile, output: &Printer) -> Result<()> {
    let (analyst, out) = (&mut profile.analyst()?, &args.out);
    output.keep_out_of(out);
    check_table_name(out, &[] as &[PathBuf])?;
    if let Some(study) = &args.study {
        return write_study(analyst, study, out, output).await;
    }
    let ids = match (&args.scan, &args.pheno) {
        (Some(scan), _) => vec![full_id(analyst, scan).await?],
        (None, pheno) => {
            let pheno = pheno.clone().context("name a trait with --pheno")?;
            let options = SubmitArgs::of_fit(pheno, args.sites, args.name, args.model);
            let earlier = match &args.request_key {
                Some(key) => analyst.request_with_key(key).await?,
                None => None,
            };
            let request = match earlier {
                Some(it) => requests_on_earlier(analyst, &options, it.body.freeze).await?.remove(0),
                None => requests(analyst, &options).await?.remove(0),
            };
            let model = &request.analysis;
            ensure!(
                model.covariates.len() + model.categorical.len() + model.conditioning.len() > 0
                    || args.exposure.is_some(),
                "the model has no shared covariate, and a fit gives only their estimates; pass --covar"
            );
            let all = match args.exposure.as_ref().zip(args.instrument.as_ref()) {
                Some((exposure, score)) => instrument::requests(request, exposure, score)?,
                None => vec![request],
            };
            submit(analyst, all, args.request_key).await?
        }
    };
    let (fits, result) = (wait_for_all(analyst, &ids).await, json!({ "id": ids[0], "ids": ids }));
    let all_ids = Vec::from_iter(ids.iter().map(|it| &*it.0)).join("\n");
    let fits = fits.inspect_err(|error| _ = output.print(&all_ids, &with_error(&result, error)))?;
    let (columns, rows) = match &args.exposure {
        Some(exposure) => (&instrument::COLUMNS[..], vec![instrument::row(exposure, &fits)?]),
        None => (&table::COLUMNS[..], table::rows(&fits[0])),
    };
    write_plain_table(out, columns, rows.iter().cloned())?;
    let (mut object, people) = (result, fits[0].cohort.people);
    (object["out"], object["terms"]) = (json!(out.to_string_lossy()), json!(rows.len()));
    object["people"] = json!(people);
    let text =
        format!("fit {} of {people} people; terms: {}; see {}", ids[0], rows.len(), out.display());
    output.print(&text, &object)
}

fn with_error(object: &serde_json::Value, error: &anyhow::Error) -> serde_json::Value {
    let mut object = object.clone();
    object["error"] = json!(format!("{error:#}"));
    object
}

/// Submits `all` requests together. Each after the first has the `key` with its place appended.
async fn submit(
    analyst: &mut Analyst,
    mut all: Vec<ScanRequest>,
    key: Option<String>,
) -> Result<Vec<ScanId>> {
    for (place, request) in all.iter_mut().enumerate() {
        let numbered =
            |key: &String| if place == 0 { key.clone() } else { format!("{key}/{place}") };
        request.labels.request_key = key.as_ref().map(numbered);
    }
    // The requests are submitted in order, so those that an earlier command has submitted come first.
    let mut ids = Vec::new();
    for key in all.iter().filter_map(|it| it.labels.request_key.as_ref()) {
        let Some(earlier) = analyst.request_with_key(key).await? else { break };
        ids.push(earlier.id());
    }
    while ids.len() < all.len() {
        ids.extend(analyst.submit_some(&all[ids.len()..]).await?);
    }
    for (id, request) in ids.iter().zip(&all) {
        ensure!(
            snapshot(analyst, id).await?.request.body.asks_the_same_as(request),
            "the coordinator answered with scan {id}, which has another model; choose a new key"
        );
    }
    Ok(ids)
}

/// Returns the fit of each scan once all have ended, or says why some have none.
async fn wait_for_all(analyst: &mut Analyst, ids: &[ScanId]) -> Result<Vec<Fit>> {
    let (mut fits, mut problems) = (Vec::new(), Vec::new());
    for id in ids {
        let status = follow(analyst, id).await?;
        note_shown(analyst, &id.0, std::slice::from_ref(&status));
        let remedy = match (status.state, ids.len()) {
            (ScanState::Held, 1) => format!(". Once it has run, `cofit fit --scan {id}` writes it"),
            (ScanState::Held, _) => {
                ". An instrument takes three fits. Once all have run, repeat this command".into()
            }
            _ => String::new(),
        };
        match read(analyst, &status).await? {
            Ok(fit) => fits.push(fit),
            Err(problem) => problems.push(format!("fit {id} {problem}{remedy}")),
        }
    }
    ensure!(problems.is_empty(), problems.join("\n"));
    Ok(fits)
}

/// Returns a scan's fit, or else why it has none, in a phrase that follows its name.
async fn read(analyst: &mut Analyst, status: &ScanStatus) -> Result<Result<Fit, String>> {
    if status.dry_run {
        return Ok(Err("is a dry run".into()));
    } else if status.state != ScanState::Complete {
        let reason = status.reason.as_ref().map_or_else(String::new, |it| format!(": {it}"));
        return Ok(Err(format!("is {}{reason}", status.state)));
    }
    let scan = snapshot(analyst, &status.id).await?;
    if scan.request.body.analysis.has_offsets() {
        return Ok(Err(
            "has offsets, and so a model for each chromosome; fit it without them".into()
        ));
    } else if scan.request.body.analysis.options.rint_residuals {
        return Ok(Err(format!("has --rint-residuals, and so {RESIDUALS_HAVE_NO_TERMS}")));
    }
    match cofit_client::fit(analyst, &scan).await {
        Err(cofit_client::Error::Doubted(why)) => Ok(Err(format!("is left out: {why}"))),
        fit => Ok(fit?.ok_or("never ran on all of its sites".into())),
    }
}

/// The fits of a study that are in its table so far.
#[derive(Default)]
pub(crate) struct StudyFits {
    /// The name and the data of the first fit with each set of scores.
    scored: Vec<(String, DataVersion)>,
}

impl StudyFits {
    /// Returns the table's rows for one more scan, or else why it has none, in a phrase that follows its name.
    pub(crate) async fn rows(
        &mut self,
        analyst: &mut Analyst,
        scan: &ScanStatus,
    ) -> Result<Result<Vec<table::Row>, String>> {
        let fit = read(analyst, scan).await?;
        Ok(fit.and_then(|fit| {
            for (name, data) in &self.scored {
                check_same_data(fit.data.as_slice(), std::slice::from_ref(data), [])
                    .map_err(|how| format!("and {name} {how}; see `cofit study rerun`"))?;
            }
            let is_new = |new: &DataVersion| self.scored.iter().all(|it| it.1.scores != new.scores);
            if let Some(data) = fit.data.clone().filter(is_new) {
                self.scored.push((scan.name.clone().unwrap_or(scan.id.to_string()), data));
            }
            Ok(table::named_rows(scan, &fit).collect())
        }))
    }
}

/// Writes the terms of each scan of a study, and then fails if any has none.
async fn write_study(
    analyst: &mut Analyst,
    study: &str,
    out: &std::path::Path,
    output: &Printer,
) -> Result<()> {
    let scans = crate::study::wait_for_all(analyst, study).await?;
    require_whole_study(study, &scans)?;
    let (mut rows, mut problems, mut fits) = (Vec::new(), Vec::new(), StudyFits::default());
    let mut notices = BTreeMap::<_, Vec<_>>::new();
    for scan in &scans {
        let name = scan.name.as_ref().unwrap_or(&scan.id.0).as_str();
        match fits.rows(analyst, scan).await? {
            Ok(more) => rows.extend(more),
            Err(problem) => problems.push(format!("{name} {problem}")),
        }
        scan.notices.iter().for_each(|notice| notices.entry(notice).or_default().push(name));
    }
    for (notice, names) in notices {
        let all = (names.len() == scans.len()).then(|| "every fit".into());
        print_notice(&format!("{}: {notice}", all.unwrap_or_else(|| names.join(", "))));
    }
    if problems.len() == scans.len() {
        bail!(problems.join("\n"));
    }
    let (fits, terms) = (scans.len() - problems.len(), rows.len());
    write_plain_table(out, &[&table::NAME_COLUMNS[..], &table::COLUMNS].concat(), rows)?;
    output.print(
        &format!("fits: {fits} of {}; terms: {terms}; see {}", scans.len(), out.display()),
        &json!({ "out": out.to_string_lossy(), "fits": fits, "terms": terms }),
    )?;
    ensure!(problems.is_empty(), "the table lacks some fits:\n{}", problems.join("\n"));
    Ok(())
}
