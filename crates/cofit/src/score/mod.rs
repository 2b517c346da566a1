//! `cofit score`, which turns a public polygenic score into weights that the charter can register.
//!
//! A score whose weights are one person's genotypes makes that person stand out, and a scan of it then shows
//! their rare variants. So nothing here lets an analyst choose a weight, or which variants are kept.

mod catalog;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use cofit_client::{Analyst, ProvenExport, genome_build, prove, snapshot};
use cofit_core::{Coding, VariantIndex, durable};
use cofit_genotypes::{SCORE_FREQUENCIES, ScoreWeights, VariantList, WEIGHTS_EXTENSION, Weight};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::{Charter, RegisteredScore, ScanRequest, Signed};
use cofit_report::{VariantStatus, read_sidecar, sidecar_path};
use serde_json::json;

use self::catalog::PublicScore;
use crate::config::{AnalystProfile, read_charter};
use crate::output::Printer;
use crate::scan::full_id;

/// The subcommands of `cofit score`.
#[derive(Subcommand)]
pub(crate) enum ScoreCommand {
    /// Match a public score to the variant list, for `cofit charter add --score`
    Prepare(PrepareArgs),
    /// Check, without the consortium, that nobody has chosen a score's weights or its variants
    Check(CheckArgs),
}

/// The options of `cofit score prepare`.
#[derive(clap::Args)]
pub(crate) struct PrepareArgs {
    /// A scoring file of the PGS Catalog, or a table with its columns
    #[arg(value_name = "PGS_FILE")]
    file: PathBuf,
    /// A complete genome-wide scan, whose rows say which variants are common
    #[arg(long, value_name = "ID")]
    scan: String,
    /// The file to write. Its name without .weights becomes the score's column
    #[arg(long, value_name = "NAME.weights")]
    out: PathBuf,
    /// The consortium's scan from whose rows the weights were trained. Every use then warns of overlap
    #[arg(long, value_name = "ID")]
    trained_on: Option<String>,
}

/// The options of `cofit score check`.
#[derive(clap::Args)]
pub(crate) struct CheckArgs {
    /// The prepared weights
    #[arg(value_name = "NAME.weights")]
    file: PathBuf,
    /// Your own download of the public scoring file
    #[arg(long, value_name = "PGS_FILE")]
    public: PathBuf,
    /// The consortium's variant list
    #[arg(long, value_name = "LIST")]
    variants: PathBuf,
    /// An export of the scan with which the weights were prepared, with its sidecar beside it
    #[arg(long, value_name = "FILE")]
    export: PathBuf,
    /// The charter that you trust, in any edition
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
}

/// Runs a subcommand of `cofit score`.
pub(crate) async fn run(
    command: ScoreCommand,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    match command {
        ScoreCommand::Prepare(args) => prepare(&mut profile.analyst()?, &args, output).await,
        ScoreCommand::Check(args) => check(&args, output),
    }
}

async fn prepare(analyst: &mut Analyst, args: &PrepareArgs, output: &Printer) -> Result<()> {
    let name = name_of(&args.out).context("--out")?;
    durable::require_not_input(&args.out, &[&args.file])?;
    let id = full_id(analyst, &args.scan).await?;
    let scan = snapshot(analyst, &id).await?;
    ensure!(
        scan.status.state == ScanState::Complete && scan.status.variants > 0,
        "--scan: scan {id} is not complete, or has no variants; name a complete genome-wide one"
    );
    let trained_on = match &args.trained_on {
        Some(scan) => Some(full_id(analyst, scan).await?.0),
        None => None,
    };
    let build = genome_build(analyst, scan.request.body.freeze).await?;
    let results = analyst.results(&id).await?;
    let public = PublicScore::read(&args.file, &results.list, build.as_deref())?;
    let weights = kept_weights(&public, &scan.request, &results.list, |it| results.get(it))?;
    let score = ScoreWeights { list: results.list.digest().to_string(), trained_on, weights };
    let notes = [("source", public.id.as_deref().unwrap_or("unknown")), ("frequencies", &id.0)];
    durable::write(&args.out, score.to_text(&results.list, &notes).as_bytes())
        .with_context(|| format!("cannot write {}", args.out.display()))?;
    describe(&name, &args.out, &score, &public, output)
}

/// Returns the weights of the `public` variants that are common in a scan, whose `row` of each is given.
fn kept_weights<'a>(
    public: &PublicScore,
    request: &Signed<ScanRequest>,
    list: &VariantList,
    row: impl Fn(VariantIndex) -> VariantStatus<'a>,
) -> Result<Vec<Weight>> {
    let (id, analysis) = (request.id(), &request.body.analysis);
    ensure!(
        analysis.conditioning.is_empty() && analysis.options.coding == Coding::Additive,
        "scan {id} has --condition or --coding, which would choose the score's variants; name one without"
    );
    let mut weights = Vec::new();
    for (&variant, &weight) in &public.weights {
        let row @ VariantStatus::Published(..) = row(variant) else {
            bail!(
                "scan {id} did not cover {}, and would so choose the score's variants; name a \
                 genome-wide one",
                list.get(variant).positional_id()
            );
        };
        let frequency = row.estimate().and(row.calls()).map(|calls| calls.alt_frequency);
        let frequency = frequency.filter(|it| SCORE_FREQUENCIES.contains(it));
        weights.extend(frequency.map(|frequency| Weight { variant, weight, frequency }));
    }
    ensure!(
        weights.iter().any(|it| it.weight != 0.0),
        "no variant of the score with a weight has an estimate and a frequency of 1% in scan {id}"
    );
    Ok(weights)
}

/// Prepares the weights again from the signed rows. Leaving out the variants that disagree with one person's
/// genotypes would single that person out as well as other weights would.
fn check(args: &CheckArgs, output: &Printer) -> Result<()> {
    let (name, file) = (name_of(&args.file)?, args.file.display());
    let (score, list) = (ScoreWeights::read(&args.file)?, VariantList::read_tsv(&args.variants)?);
    ensure!(
        score.list == list.digest().to_string(),
        "{file} was prepared for another variant list than {}",
        args.variants.display()
    );
    let public = PublicScore::read(&args.public, &list, list.build())?;
    let (charter, sidecar) = (read_charter(&args.charter)?, sidecar_path(&args.export));
    let evidence =
        read_sidecar(&args.export).with_context(|| format!("cannot read {}", sidecar.display()))?;
    let evidence = evidence.with_context(|| {
        format!("{} is missing or has no signatures; ask for it with the export", sidecar.display())
    })?;
    let ProvenExport { results, request, .. } = prove(evidence, &charter)
        .with_context(|| format!("{} cannot be trusted", sidecar.display()))?;
    // The proven rows are over a list of only their own variants.
    let covered = Vec::from_iter(request.body.variants.iter());
    ensure!(
        results.published() == covered.len() as u64,
        "{} is not of a complete scan; ask for an export of the one that the weights name",
        args.export.display()
    );
    let row = |variant| {
        let place = covered.binary_search(&variant).ok().map(|it| it as VariantIndex);
        let is_same =
            |&at: &_| results.list.get(at).positional_id() == list.get(variant).positional_id();
        place.filter(is_same).map_or(VariantStatus::Unasked, |at| results.get(at))
    };
    let expected = kept_weights(&public, &request, &list, row)?;
    let mut places = 0..expected.len().max(score.weights.len());
    if let Some(at) = places.find(|&at| expected.get(at) != score.weights.get(at)) {
        let first =
            [&expected, &score.weights].into_iter().filter_map(|it| Some(it.get(at)?.variant));
        bail!(
            "{file} is not what {} and scan {} give, first at INDEX {}; do not accept it",
            args.public.display(),
            request.id(),
            first.min().expect("they differ there")
        );
    }
    describe(&name, &args.file, &score, &public, output)
}

/// Prints how much of the `public` score the weights have kept.
fn describe(
    name: &str,
    path: &Path,
    score: &ScoreWeights,
    public: &PublicScore,
    output: &Printer,
) -> Result<()> {
    let (variants, matched, kept) = (public.variants, public.weights.len(), score.weights.len());
    if 4 * kept < 3 * variants {
        eprintln!(
            "notice: under 75% of the variants are kept, so the score may predict less than published"
        );
    }
    let digest = score.digest();
    output.print(
        &format!(
            "score {name}: of {variants} variants, {matched} are listed and {kept} kept; see {}\n\
             digest {digest}",
            path.display()
        ),
        &json!({ "name": name, "out": path.to_string_lossy(), "variants": variants,
            "matched": matched, "kept": kept, "digest": digest }),
    )
}

/// Returns the name of the score in a file of weights.
fn name_of(path: &Path) -> Result<String> {
    let name = path.file_stem().and_then(|it| it.to_str()).filter(|it| Charter::is_score_name(it));
    let name = name.filter(|_| path.extension().is_some_and(|it| it == WEIGHTS_EXTENSION));
    name.map(String::from).with_context(|| {
        format!(
            "{} must be named like PGS000018.weights: a letter, and then letters, digits, '_', '-' or '.'",
            path.display()
        )
    })
}

/// Registers the weights in a file under its name, in place of any that had the name.
pub(crate) fn register(charter: &mut Charter, path: &Path) -> Result<()> {
    let (name, weights) = (name_of(path)?, ScoreWeights::read(path)?);
    let score = RegisteredScore { name, digest: weights.digest(), trained_on: weights.trained_on };
    match charter.scores.iter_mut().find(|it| it.name == score.name) {
        Some(earlier) => *earlier = score,
        None => charter.scores.push(score),
    }
    Ok(())
}

/// Registers every file of weights in `folder`, if there is one.
pub(crate) fn register_folder(charter: &mut Charter, folder: &Path) -> Result<()> {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let mut files =
        Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == WEIGHTS_EXTENSION)));
    files.sort();
    files.iter().try_for_each(|path| register(charter, path))
}
