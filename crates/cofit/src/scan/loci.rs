//! `cofit scan loci`, which writes the lead variant and the nearest gene of each significant locus.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::Analyst;
use cofit_client::stepwise::{lacking_names, member_name};
use cofit_report::signals::Signal;
use cofit_report::summary::{GENOME_WIDE_LOG10P, loci};
use cofit_report::{Genes, Results, TableRow, write_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::{ScanIdArg, full_id, stepwise};
use crate::last_copy::require_replaceable;
use crate::output::Printer;

/// The columns that `--stepwise` adds.
const SET_COLUMNS: [&str; 5] = ["CREDIBLE_SET", "PIP", "FLAGS", "N_LACKING", "LACKING"];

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
    /// Find each locus's independent signals and their 95% credible sets, by conditional scans.
    /// Repeating the command reuses those that have run
    #[arg(long)]
    stepwise: bool,
}

/// Writes the loci in genome order.
pub(super) async fn run(analyst: &mut Analyst, args: LociArgs, output: &Printer) -> Result<()> {
    output.keep_out_of(&args.out);
    check_table_name(&args.out, args.genes.as_slice())?;
    let read = |path: &PathBuf| Genes::read(path).with_context(|| path.display().to_string());
    let genes = args.genes.as_ref().map(read).transpose()?;
    let id = full_id(analyst, &args.scan.id).await?;
    require_rows(analyst, &id).await?;
    if let Some(genes) = &genes {
        let freeze = analyst.status(&id).await?.freeze;
        match genes.check_build(cofit_client::genome_build(analyst, freeze).await?.as_deref()) {
            Ok(true) => {}
            Ok(false) => eprintln!(
                "notice: the genes' build was not checked, as their file or the freeze names none"
            ),
            Err(problem) => bail!("{problem}; pass a file of that build as --genes"),
        }
    }
    let results = match args.stepwise {
        true => analyst.results(&id).await?,
        false => analyst.significant_results(&id).await?,
    };
    require_replaceable(analyst, &results, &args.out).await?;
    print_notices(&results, &id);
    let loci = match args.stepwise {
        true => stepwise::signals(analyst, &id, &results).await?,
        false => leads(&results),
    };
    let mut lines = Vec::new();
    for (locus, signals) in (1_u32..).zip(&loci) {
        for (number, signal) in (1_u32..).zip(signals) {
            let lead = results.list.get(signal.lead);
            let gene = genes.as_ref().and_then(|it| it.nearest(lead.chromosome, lead.position));
            let numbers = [locus, number].map(|it| it.to_string());
            lines.push((numbers, signal.lead, set_cells(&results, signal), gene));
        }
    }
    ensure!(
        genes.is_none() || lines.is_empty() || lines.iter().any(|(.., gene)| gene.is_some()),
        "--genes has no gene on the chromosome of any locus; it must name them like 1 or chr1"
    );
    let mut after = vec!["GENE", "HET_Q", "HET_DF", "HET_P"];
    if args.stepwise {
        after.extend(SET_COLUMNS);
    }
    let rows = lines.iter().map(|([locus, signal], lead, set, gene)| TableRow {
        before: vec![Some(locus), Some(signal)],
        results: &results,
        variant: *lead,
        after: [gene, &None, &None, &None]
            .into_iter()
            .chain(set)
            .take(after.len())
            .map(Option::as_deref)
            .collect(),
    });
    write_table(&args.out, (&["LOCUS", "SIGNAL"], &after), &[&results], rows)?;
    let signals = if args.stepwise { format!("; signals: {}", lines.len()) } else { String::new() };
    let flagged = loci.iter().flatten().filter(|signal| !signal.flags.is_empty()).count();
    let signals =
        if flagged > 0 { format!("{signals}, of which flagged: {flagged}") } else { signals };
    let text = format!("significant loci: {}{signals}; see {}", loci.len(), args.out.display());
    output.print(
        &text,
        &json!({ "out": args.out.to_string_lossy(), "loci": loci.len(), "signals": lines.len(), "flagged": flagged }),
    )
}

/// Returns each locus's lead as its only signal, in genome order.
fn leads(results: &Results) -> Vec<Vec<Signal>> {
    let mut leads = Vec::from_iter(loci(results, GENOME_WIDE_LOG10P).iter().map(|it| it.lead));
    leads.sort_unstable();
    leads.into_iter().map(|lead| vec![Signal::new(lead, Vec::new())]).collect()
}

/// Returns a signal's cells in the [`SET_COLUMNS`].
fn set_cells(results: &Results, signal: &Signal) -> [Option<String>; 5] {
    let cells = signal.credible_set.iter().map(|&(variant, probability)| {
        (member_name(&results.list, variant), format!("{probability:.6}"))
    });
    let (ids, probabilities): (Vec<String>, Vec<String>) = cells.unzip();
    let flags = signal.flags.iter().map(|flag| flag.label().into()).collect();
    let (count, lacking) =
        (vec![signal.lacking.len().to_string()], lacking_names(&results.list, signal));
    [ids, probabilities, flags, count, lacking]
        .map(|cells| (!cells.is_empty()).then(|| cells.join(",")))
}
