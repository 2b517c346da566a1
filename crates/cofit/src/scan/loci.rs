//! `cofit scan loci`, which writes the lead variant and the nearest gene of each significant locus.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cofit_client::Analyst;
use cofit_client::stepwise::member_name;
use cofit_report::signals::Signal;
use cofit_report::summary::{GENOME_WIDE_LOG10P, loci};
use cofit_report::{Genes, Results, TableRow, write_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::{ScanIdArg, full_id, stepwise};
use crate::last_copy::require_replaceable;
use crate::output::Printer;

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
    let results = analyst.results(&id).await?;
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
        after.extend(["CREDIBLE_SET", "PIP"]);
    }
    let rows = lines.iter().map(|([locus, signal], lead, [ids, pips], gene)| TableRow {
        before: vec![Some(locus), Some(signal)],
        results: &results,
        variant: *lead,
        after: [gene.as_deref(), None, None, None, ids.as_deref(), pips.as_deref()][..after.len()]
            .into(),
    });
    write_table(&args.out, (&["LOCUS", "SIGNAL"], &after), &[&results], rows)?;
    let signals = if args.stepwise { format!("; signals: {}", lines.len()) } else { String::new() };
    let text = format!("significant loci: {}{signals}; see {}", loci.len(), args.out.display());
    output.print(
        &text,
        &json!({ "out": args.out.to_string_lossy(), "loci": loci.len(), "signals": lines.len() }),
    )
}

/// Returns each locus's lead as its only signal, in genome order.
fn leads(results: &Results) -> Vec<Vec<Signal>> {
    let mut leads = Vec::from_iter(loci(results, GENOME_WIDE_LOG10P).iter().map(|it| it.lead));
    leads.sort_unstable();
    leads.into_iter().map(|lead| vec![Signal { lead, credible_set: Vec::new() }]).collect()
}

/// Returns a signal's `CREDIBLE_SET` and `PIP`.
fn set_cells(results: &Results, signal: &Signal) -> [Option<String>; 2] {
    let cells = signal.credible_set.iter().map(|&(variant, probability)| {
        (member_name(&results.list, variant), format!("{probability:.6}"))
    });
    let (ids, probabilities): (Vec<String>, Vec<String>) = cells.unzip();
    [ids, probabilities].map(|cells| (!cells.is_empty()).then(|| cells.join(",")))
}
