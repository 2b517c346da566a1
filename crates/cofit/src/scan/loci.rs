//! `cofit scan loci`, which writes the lead variant and the nearest gene of each significant locus.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cofit_client::Analyst;
use cofit_report::summary::{GENOME_WIDE_LOG10P, loci};
use cofit_report::{Genes, TableRow, write_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::{ScanIdArg, full_id};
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
    print_notices(&results, &id);
    let mut leads = Vec::from_iter(loci(&results, GENOME_WIDE_LOG10P).iter().map(|it| it.lead));
    leads.sort_unstable();
    let describe = |(number, lead): (u32, u32)| {
        let variant = results.list.get(lead);
        let gene = genes.as_ref().and_then(|it| it.nearest(variant.chromosome, variant.position));
        (number.to_string(), lead, gene)
    };
    let loci = Vec::from_iter((1..).zip(leads).map(describe));
    ensure!(
        genes.is_none() || loci.is_empty() || loci.iter().any(|(.., gene)| gene.is_some()),
        "--genes has no gene on the chromosome of any locus; it must name them like 1 or chr1"
    );
    let rows = loci.iter().map(|(number, lead, gene)| TableRow {
        before: vec![Some(number), Some("1")],
        results: &results,
        variant: *lead,
        after: vec![gene.as_deref()],
    });
    let headings = (&["LOCUS", "SIGNAL"][..], &["GENE", "HET_Q", "HET_DF", "HET_P"][..]);
    write_table(&args.out, headings, &[&results], rows)?;
    let text = format!("significant loci: {}; see {}", loci.len(), args.out.display());
    output.print(&text, &json!({ "out": args.out, "loci": loci.len() }))
}
