//! `cofit demo` generates synthetic cohorts, starts a local cluster and runs one scan on it.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use cofit_core::durable::require_earlier_output;
use cofit_protocol::analyst::ScanState;
use cofit_report::{Format, Report, Results, read_provenance, write_export};
use serde_json::json;

use crate::local::ledger_place::local_scratch_directory;
use crate::local::{self, LocalCluster, UpArgs};
use crate::output::{Printer, table};
use crate::scan::{SubmitArgs, follow, requests};

/// The number of strongest associations that the demo prints.
const TOP_HITS: usize = 8;

const DEFAULT_OUT: &str = "cofit-demo.tsv";

/// The options of `cofit demo`.
#[derive(clap::Args)]
pub(crate) struct DemoArgs {
    /// Where to write the results. The report goes beside them, as .html
    #[arg(long, value_name = "FILE", default_value = DEFAULT_OUT)]
    out: PathBuf,
    /// Start from array genotypes, which each site imputes from a custodian's reference panel
    #[arg(long)]
    impute: bool,
    /// Keep the synthetic data and the stopped cluster in this new folder
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

/// Runs the demo. The cluster is stopped afterwards, even if the scan fails or is interrupted.
pub(crate) async fn run(args: DemoArgs, output: &Printer) -> Result<()> {
    let report = args.out.with_extension("html");
    for path in [&args.out, &report] {
        require_earlier_output(path, "an earlier demo's", |_| is_demo_export(&args.out))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let scratch = tempfile::tempdir()?;
    let folder = args.keep.as_deref().unwrap_or(scratch.path());
    let (data, state) = (folder.join("data"), folder.join("cluster"));
    eprintln!("1. Generating a synthetic consortium");
    let synth =
        cofit_synth::SynthArgs { arrays: args.impute, ..cofit_synth::SynthArgs::new(data.clone()) };
    eprintln!("{}", cofit_synth::run(synth)?);

    eprintln!("2. Starting a coordinator, and a gateway and a worker for each site");
    if args.impute {
        eprintln!("   A custodian pools its panel into a model, and each site imputes from that");
    }
    let covariates =
        if args.impute { &cofit_synth::ARRAY_COVARIATES[..] } else { &cofit_synth::COVARIATES };
    // Listen before the first node starts, so that an interrupt leaves no node running.
    let mut interrupt = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::interrupt())?;
    let up = [OsStr::new("up"), data.as_os_str(), "--state".as_ref(), state.as_os_str()];
    let ledger = cofit_ledger::network_file_system(&state).and_then(|_| local_scratch_directory());
    let elsewhere = ledger.iter().flat_map(|it| ["--ledger".as_ref(), it.path().as_os_str()]);
    let cluster = local::up(&UpArgs::parse_from(up.into_iter().chain(elsewhere))).await?;
    let results = tokio::select! {
        results = scan(&cluster, covariates, &args.out) => results,
        _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
    };
    cluster.stop()?;

    let results = results?;
    let is_file = args.out.is_file() && !args.out.starts_with("/dev") && report != args.out;
    let plotted = match is_file {
        true => Report::new(&results)
            .write_html(&report)
            .map(|()| format!("\nThe Manhattan plot is in {}", report.display()))?,
        false => String::new(),
    };
    let causal =
        if args.impute { describe_causal_variant(&data, &results)? } else { String::new() };
    let (rows, out) = (results.published(), args.out.display());
    output.print(
        &format!(
            "\nTop hits:\n{}\n{causal}All {rows} rows, each signed by every site, are in {out}{plotted}",
            top_hits(&results)
        ),
        &json!({ "out": args.out.to_string_lossy(), "published": rows }),
    )
}

/// Returns whether `path` has the demo's own name, or is an export of the demo's model.
fn is_demo_export(path: &Path) -> bool {
    let models = [&cofit_synth::COVARIATES[..], &cofit_synth::ARRAY_COVARIATES];
    path.ends_with(DEFAULT_OUT)
        || read_provenance(path).is_some_and(|earlier| {
            earlier.field("phenotype") == Some(cofit_synth::DISEASE)
                && models.iter().any(|it| earlier.field("covariates") == Some(&it.join(",")))
        })
}

/// Runs the demo's scan to completion, and exports its results to `out`.
async fn scan(cluster: &LocalCluster, covariates: &[&str], out: &Path) -> Result<Results> {
    let covariates = covariates.join(",");
    let options = ["--pheno", cofit_synth::DISEASE, "--covar", &covariates, "--site-intercepts"];
    eprintln!("3. cofit scan submit {}", options.join(" "));
    let mut analyst = cluster.analyst()?;
    let args = SubmitArgs::parse_from(["submit"].iter().chain(&options));
    let request = requests(&mut analyst, &args).await?.remove(0);
    let id = analyst.submit(request).await?;
    let status = follow(&mut analyst, &id).await?;
    if status.state != ScanState::Complete {
        bail!("the scan is {}: {}", status.state, status.reason.unwrap_or_default());
    }
    let (results, evidence, missing) = analyst.results_with_evidence(&id).await?;
    ensure!(missing.is_none(), cofit_client::Error::MissingRows);
    write_export(&results, Format::Tsv, out, |digest| analyst.sign_evidence(evidence, digest))?;
    Ok(results)
}

/// Compares the simulated effect of the untyped causal variant with the scan's estimate of it.
fn describe_causal_variant(data: &Path, results: &Results) -> Result<String> {
    let loci = std::fs::read_to_string(data.join("true_loci.tsv"))?;
    let line = loci.lines().find_map(|line| line.strip_prefix(cofit_synth::DISEASE));
    let (id, effect) =
        line.and_then(|line| line.trim().split_once('\t')).context("nothing was planted")?;
    let variant = (0..results.list.len()).find(|&variant| results.list.get(variant).id == id);
    let found = variant
        .and_then(|variant| results.estimate(variant))
        .context("the planted variant has no estimate")?;
    Ok(format!(
        "{id} is on no site's array. Its planted effect of {effect} was found as {:.3} (SE {:.3}, LOG10P {:.1})\n",
        found.beta, found.se, found.log10p
    ))
}

/// Formats the variants with the smallest p-values as a table.
fn top_hits(results: &Results) -> String {
    let mut hits: Vec<_> =
        (0..results.list.len()).filter_map(|v| Some((v, results.estimate(v)?))).collect();
    hits.sort_by(|(_, a), (_, b)| b.log10p.total_cmp(&a.log10p));
    let rows = hits.into_iter().take(TOP_HITS).map(|(variant, estimate)| {
        let variant = results.list.get(variant);
        [
            variant.chromosome.to_owned(),
            variant.position.to_string(),
            variant.id.to_owned(),
            variant.alternate.to_owned(),
            format!("{:+.4}", estimate.beta),
            format!("{:.4}", estimate.se),
            format!("{:.1}", estimate.log10p),
        ]
    });
    table(
        [["CHROM", "POS", "ID", "ALT", "BETA", "SE", "LOG10P"].map(String::from)]
            .into_iter()
            .chain(rows),
    )
}
