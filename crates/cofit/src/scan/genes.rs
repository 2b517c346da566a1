//! `cofit scan genes`, which tests each gene from the rows of its rare variants and pools.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cofit_client::strata::complete_results;
use cofit_client::{Analyst, frozen, snapshot};
use cofit_protocol::analyst::ScanState;
use cofit_report::Results;
use cofit_report::gene_tests::{GENE_WIDE_LOG10P, gene_tests, write_gene_table, write_mask_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::{ScanIdArg, full_id};
use crate::last_copy::require_replaceable;
use crate::output::{Printer, print_notice};

/// A pool with a higher `ALT_FREQ` gets a notice. It is a choice, which only the longest genes should reach.
const MAX_POOL_FREQUENCY: f64 = 0.1;

/// The options of `cofit scan genes`.
#[derive(clap::Args)]
pub(crate) struct GenesArgs {
    #[command(flatten)]
    scan: ScanIdArg,
    /// The table to write, such as genes.tsv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Also write each burden mask's row to this table, for a scan that had --masks
    #[arg(long, value_name = "FILE")]
    masks_out: Option<PathBuf>,
}

/// Writes a row for each gene.
pub(super) async fn run(analyst: &mut Analyst, args: GenesArgs, output: &Printer) -> Result<()> {
    output.keep_out_of(&args.out);
    check_table_name(&args.out, &[] as &[PathBuf])?;
    if let Some(path) = &args.masks_out {
        output.keep_out_of(path);
        check_table_name(path, &[] as &[PathBuf])?;
        ensure!(*path != args.out, "--out and --masks-out name the same file; change one");
    }
    let id = full_id(analyst, &args.scan.id).await?;
    require_rows(analyst, &id).await?;
    let scan = snapshot(analyst, &id).await?;
    let (state, freeze) = (scan.status.state, scan.request.body.freeze);
    ensure!(
        state == ScanState::Complete,
        "scan {id} is {state}, and a gene's test needs all its rows; see `cofit scan wait {id}`"
    );
    ensure!(
        args.masks_out.is_none() || scan.request.body.fits_masks(),
        "scan {id} has no masks; submit it again with --masks"
    );
    let list = frozen(analyst, freeze).await?;
    ensure!(
        list.list.genes().is_some(),
        "the scan's variant list has no genes; add them with `cofit variants pools`, freeze, and scan again"
    );
    let results = complete_results(analyst, scan, &list).await?;
    for path in args.masks_out.iter().chain([&args.out]) {
        require_replaceable(analyst, &results, path).await?;
    }
    print_notices(&results, &id);
    print_common_pools(&results);
    let tests = gene_tests(&results);
    ensure!(!tests.is_empty(), "scan {id} has no variant or pool of any gene; scan other regions");
    write_gene_table(&args.out, &results, &tests)?;
    args.masks_out.iter().try_for_each(|path| write_mask_table(path, &results, &tests))?;
    let tested = tests.iter().filter(|it| it.log10p.is_some()).count();
    let significant = tests.iter().filter(|it| it.log10p >= Some(GENE_WIDE_LOG10P)).count();
    output.print(
        &format!("genes: {}; tested: {tested}; with p below 2.5e-6: {significant}; see {}", tests.len(), args.out.display()),
        &json!({ "out": args.out.to_string_lossy(), "genes": tests.len(), "tested": tested, "significant": significant }),
    )
}

/// Names the pools that seem to have a common variant, which would drown their rare ones.
fn print_common_pools(results: &Results) {
    let genes = results.list.genes().into_iter().flat_map(|table| &table.genes);
    let pools = genes.flat_map(|gene| &gene.units).filter(|it| it.is_pool).map(|it| it.variant);
    let is_common = |pool: &_| {
        results.get(*pool).calls().is_some_and(|it| it.alt_frequency > MAX_POOL_FREQUENCY)
    };
    if let common @ [first, ..] = &Vec::from_iter(pools.filter(is_common))[..] {
        print_notice(&format!(
            "pools with an ALT_FREQ above {MAX_POOL_FREQUENCY}: {}, such as {}; if one has a common \
             variant, give that a frequency in `cofit variants pools`",
            common.len(),
            results.list.get(*first).id
        ));
    }
}
