//! `cofit scan loci`, which writes the lead variant and the nearest gene of each significant locus.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cofit_client::Analyst;
use cofit_client::stepwise::{lacking_names, member_name};
use cofit_core::{Digest, VariantIndex};
use cofit_report::signals::{Signal, Thresholds};
use cofit_report::summary::{GENOME_WIDE_LOG10P, loci};
use cofit_report::{Genes, Results, TableRow, p_text, real_text, write_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::stepwise::{Locus, Source, print_caveats, require_no_stops};
use super::thresholds::ThresholdArgs;
use super::{ScanIdArg, full_id};
use crate::fuller_table::keep_fuller_table;
use crate::last_copy::require_replaceable;
use crate::output::Printer;

/// The columns that follow a lead's usual ones.
pub(crate) const LEAD_COLUMNS: [&str; 4] = ["GENE", "HET_Q", "HET_DF", "HET_P"];
/// The columns that `--stepwise` adds to those.
pub(crate) const SIGNAL_COLUMNS: [&str; 11] = [
    "CREDIBLE_SET",
    "PIP",
    "FLAGS",
    "N_LACKING",
    "LACKING",
    "BETA_COND",
    "SE_COND",
    "P_COND",
    "LOG10P_COND",
    "CONDITIONED_ON",
    "SCAN_COND",
];

/// The options of `cofit scan loci`.
#[derive(clap::Args)]
pub(crate) struct LociArgs {
    #[command(flatten)]
    scan: ScanIdArg,
    /// The table to write, such as loci.tsv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Genes on the genome build of the variants, as GENCODE and Ensembl publish them (.gtf or .gtf.gz)
    #[arg(long, value_name = "GTF")]
    genes: Option<PathBuf>,
    /// Find each locus's independent signals and their credible sets, by conditional scans.
    /// Repeating the command reuses those that have run
    #[arg(long)]
    stepwise: bool,
    #[command(flatten)]
    thresholds: ThresholdArgs,
}

/// One line of a table of loci or of signals.
pub(crate) struct Line {
    /// The numbers of the locus and of the signal.
    pub numbers: [String; 2],
    pub lead: VariantIndex,
    /// The cells of [`LEAD_COLUMNS`], and of [`SIGNAL_COLUMNS`] for a signal.
    pub cells: Vec<Option<String>>,
}

/// Writes the loci in genome order.
pub(super) async fn run(analyst: &mut Analyst, args: LociArgs, output: &Printer) -> Result<()> {
    output.keep_out_of(&args.out);
    check_table_name(&args.out, args.genes.as_slice())?;
    let thresholds = args.thresholds.resolve(args.stepwise)?;
    let genes = args.genes.as_deref().map(read_genes).transpose()?;
    let id = full_id(analyst, &args.scan.id).await?;
    require_rows(analyst, &id).await?;
    if let Some(genes) = &genes {
        let freeze = analyst.status(&id).await?.freeze;
        check_build(analyst, genes, freeze).await?;
    }
    let results = match args.stepwise || thresholds.locus_log10p < GENOME_WIDE_LOG10P {
        true => analyst.results(&id).await?,
        false => analyst.significant_results(&id).await?,
    };
    require_replaceable(analyst, &results, &args.out).await?;
    print_notices(&results, &id);
    if !args.stepwise {
        let lines = lead_lines(&results, thresholds, genes.as_ref());
        return write(&args, &results, &lines, None, output);
    }
    let source = Source::open(analyst, &id, results, thresholds).await?;
    let loci = source.signals(analyst, |_| true).await?;
    print_caveats(&loci, "");
    let lines = signal_lines(&source.results, &loci, genes.as_ref());
    let sets = lines.iter().map(|line| line.cells[LEAD_COLUMNS.len()].as_deref());
    keep_fuller_table(&args.out, sets, require_no_stops(&loci))?;
    write(&args, &source.results, &lines, Some(&loci), output)?;
    require_no_stops(&loci)
}

/// Writes the `lines`, which are of the signals of the `searched` loci or else of leads, and says how many there are.
fn write(
    args: &LociArgs,
    results: &Results,
    lines: &[Line],
    searched: Option<&[Locus]>,
    output: &Printer,
) -> Result<()> {
    ensure!(
        args.genes.is_none() || lines.is_empty() || lines.iter().any(|it| it.cells[0].is_some()),
        "--genes has no gene on the chromosome of any locus; it must name them like 1 or chr1"
    );
    let after =
        [&LEAD_COLUMNS[..], if searched.is_some() { &SIGNAL_COLUMNS } else { &[] }].concat();
    let rows = lines.iter().map(|line| line.row(results));
    write_table(&args.out, (&["LOCUS", "SIGNAL"], &after), &[results], rows)?;
    let loci = searched.map_or(lines.len(), <[Locus]>::len);
    let all = searched.into_iter().flatten().flat_map(|it| &it.signals);
    let flagged = all.filter(|it| !it.flags.is_empty()).count();
    let signals = searched.map_or(String::new(), |_| format!("; signals: {}", lines.len()));
    let signals =
        if flagged > 0 { format!("{signals}, of which flagged: {flagged}") } else { signals };
    output.print(
        &format!("significant loci: {loci}{signals}; see {}", args.out.display()),
        &json!({ "out": args.out.to_string_lossy(), "loci": loci, "signals": lines.len(), "flagged": flagged }),
    )
}

pub(crate) fn read_genes(path: &Path) -> Result<Genes> {
    Genes::read(path).with_context(|| path.display().to_string())
}

/// Fails if the `genes` are of another build than the list of this freeze.
pub(crate) async fn check_build(
    analyst: &mut Analyst,
    genes: &Genes,
    freeze: Digest,
) -> Result<()> {
    match genes.check_build(cofit_client::genome_build(analyst, freeze).await?.as_deref()) {
        Ok(true) => {}
        Ok(false) => eprintln!(
            "notice: the genes' build was not checked, as their file or the freeze names none"
        ),
        Err(problem) => bail!("{problem}; pass a file of that build as --genes"),
    }
    Ok(())
}

impl Line {
    fn new(
        results: &Results,
        numbers: [usize; 2],
        lead: VariantIndex,
        genes: Option<&Genes>,
    ) -> Self {
        let variant = results.list.get(lead);
        let gene = genes.and_then(|it| it.nearest(variant.chromosome, variant.position));
        Self {
            numbers: numbers.map(|it| it.to_string()),
            lead,
            cells: vec![gene, None, None, None],
        }
    }

    pub(crate) fn row<'a>(&'a self, results: &'a Results) -> TableRow<'a> {
        let before = self.numbers.iter().map(|it| Some(it.as_str())).collect();
        let after = self.cells.iter().map(Option::as_deref).collect();
        TableRow { before, results, variant: self.lead, after }
    }
}

/// Returns a line for each locus's lead, in genome order.
pub(crate) fn lead_lines(
    results: &Results,
    thresholds: Thresholds,
    genes: Option<&Genes>,
) -> Vec<Line> {
    let mut leads = Vec::from_iter(loci(results, thresholds.locus_log10p).iter().map(|it| it.lead));
    leads.sort_unstable();
    (1..).zip(leads).map(|(number, lead)| Line::new(results, [number, 1], lead, genes)).collect()
}

/// Returns a line for each signal of these `loci`.
pub(crate) fn signal_lines(results: &Results, loci: &[Locus], genes: Option<&Genes>) -> Vec<Line> {
    let mut lines = Vec::new();
    for locus in loci {
        for (number, signal) in (1..).zip(&locus.signals) {
            let mut line = Line::new(results, [locus.number, number], signal.lead, genes);
            line.cells.extend(signal_cells(results, locus, signal));
            lines.push(line);
        }
    }
    lines
}

/// Returns a signal's cells in the [`SIGNAL_COLUMNS`].
fn signal_cells(results: &Results, locus: &Locus, signal: &Signal) -> [Option<String>; 11] {
    let (list, set, estimate) = (&results.list, &signal.credible_set, signal.estimate);
    let joined = |cells: Vec<String>| (!cells.is_empty()).then(|| cells.join(","));
    [
        joined(set.iter().map(|it| member_name(list, it.0)).collect()),
        joined(set.iter().map(|it| format!("{:.6}", it.1)).collect()),
        joined(signal.flags.iter().map(|flag| flag.label().into()).collect()),
        Some(signal.lacking.len().to_string()),
        joined(lacking_names(list, signal)),
        estimate.map(|it| real_text(it.beta)),
        estimate.map(|it| real_text(it.se)),
        estimate.map(|it| p_text(it.log10p)),
        estimate.map(|it| real_text(it.log10p)),
        joined(signal.given.iter().map(|&it| member_name(list, it)).collect()),
        locus.scans.get(&signal.given).map(|id| id.to_string()),
    ]
}
