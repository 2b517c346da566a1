//! `cofit scan coloc`, which tests whether two scans' signals have the same causal variants.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cofit_client::Analyst;
use cofit_client::stepwise::member_name;
use cofit_genotypes::VariantList;
use cofit_report::signals::{ColocPriors, RegionSpan, Signal, colocalise};
use cofit_report::{real_text, write_plain_table};
use serde_json::json;

use super::export::{check_table_name, print_notices, require_rows};
use super::full_ids;
use super::stepwise::{Locus, Source, print_caveats, require_no_stops};
use super::thresholds::{ThresholdArgs, parse_probability};
use crate::fuller_table::keep_fuller_table;
use crate::last_copy::require_replaceable;
use crate::output::Printer;

/// The columns of a table of [`Pair`]s.
pub(crate) const COLUMNS: [&str; 13] = [
    "LEAD_1", "LEAD_2", "PP_H0", "PP_H1", "PP_H2", "PP_H3", "PP_H4", "LOCUS_1", "SIGNAL_1",
    "LOCUS_2", "SIGNAL_2", "FLAGS_1", "FLAGS_2",
];
/// The usual posterior probability above which two signals are said to be shared.
pub(crate) const MIN_SHARED_PROBABILITY: f64 = 0.8;

/// The options of `cofit scan coloc`.
#[derive(clap::Args)]
pub(crate) struct ColocArgs {
    /// The first scan's id or name
    #[arg(value_name = "ID1")]
    first: String,
    /// The second scan's id or name
    #[arg(value_name = "ID2")]
    second: String,
    /// The table to write, such as coloc.tsv
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The prior probability that a variant is causal for the first trait only [default: 1e-4]
    #[arg(long, value_name = "P", value_parser = parse_probability)]
    p1: Option<f64>,
    /// The same for the second trait only [default: 1e-4]
    #[arg(long, value_name = "P", value_parser = parse_probability)]
    p2: Option<f64>,
    /// The same for both traits [default: 1e-5]
    #[arg(long, value_name = "P", value_parser = parse_probability)]
    p12: Option<f64>,
    #[command(flatten)]
    thresholds: ThresholdArgs,
}

/// A signal of each of two scans, in regions that overlap.
pub(crate) struct Pair<'a> {
    /// Each signal, with the numbers of its locus and of itself.
    pub signals: [(&'a Signal, [usize; 2]); 2],
    /// The posterior probabilities of H0 to H4, if the signals share enough variants.
    pub posteriors: Option<[f64; 5]>,
}

/// Finds both scans' signals where their regions overlap, and writes a line for each pair.
pub(super) async fn run(analyst: &mut Analyst, args: ColocArgs, output: &Printer) -> Result<()> {
    output.keep_out_of(&args.out);
    check_table_name(&args.out, &[] as &[PathBuf])?;
    let (thresholds, usual) = (args.thresholds.resolve(true)?, ColocPriors::default());
    let priors = ColocPriors {
        first: args.p1.unwrap_or(usual.first),
        second: args.p2.unwrap_or(usual.second),
        both: args.p12.unwrap_or(usual.both),
    };
    ensure!(
        priors.both <= priors.first.min(priors.second),
        "--p12 is above --p1 or --p2, which would make a variant likelier to affect both traits than \
         one; lower it"
    );
    let ids = full_ids(analyst, &[args.first, args.second]).await?;
    ensure!(ids[0] != ids[1], "both arguments name scan {}; name two different scans", ids[0]);
    let mut results = Vec::new();
    for id in &ids {
        require_rows(analyst, id).await?;
        let rows = analyst.results(id).await?;
        require_replaceable(analyst, &rows, &args.out).await?;
        print_notices(&rows, id);
        results.push(rows);
    }
    ensure!(
        results[0].list.digest() == results[1].list.digest(),
        "scans {} and {} are of different variant lists; run the earlier one again",
        ids[0],
        ids[1]
    );
    let first = Source::open(analyst, &ids[0], results.remove(0), thresholds).await?;
    let second = Source::open(analyst, &ids[1], results.remove(0), thresholds).await?;
    let mut loci = Vec::new();
    for (id, one, other) in [(&ids[0], &first, &second), (&ids[1], &second, &first)] {
        let overlaps = |span: &RegionSpan| other.spans.iter().any(|it| it.overlaps(span));
        let found = one.signals(analyst, overlaps).await?;
        print_caveats(&found, &format!(" of {id}"));
        loci.push(found);
    }
    let pairs = pairs(&loci[0], &loci[1], priors);
    keep_fuller_table(
        &args.out,
        pairs.iter().map(|_| None),
        require_no_stops(loci.iter().flatten()),
    )?;
    write_plain_table(&args.out, &COLUMNS, pairs.iter().map(|it| it.cells(&first.results.list)))?;
    let untested = pairs.iter().filter(|it| it.posteriors.is_none()).count();
    if untested > 0 {
        eprintln!(
            "notice: pairs without an answer, because a signal has no set or lies mostly at variants \
             that the other's scan lacks: {untested}"
        );
    }
    let (count, shared) = (pairs.len(), pairs.iter().filter(|it| it.is_shared()).count());
    output.print(
        &format!(
            "pairs of signals: {count}, of which PP_H4 is above {MIN_SHARED_PROBABILITY}: {shared}; see {}",
            args.out.display()
        ),
        &json!({ "out": args.out.to_string_lossy(), "pairs": count, "shared": shared }),
    )?;
    require_no_stops(loci.iter().flatten())
}

/// Tests each pair of signals in overlapping regions, in the order of the `first` scan's.
pub(crate) fn pairs<'a>(
    first: &'a [Locus],
    second: &'a [Locus],
    priors: ColocPriors,
) -> Vec<Pair<'a>> {
    let numbered = |locus: &'a Locus| {
        (1..).zip(&locus.signals).map(move |(number, signal)| (signal, [locus.number, number]))
    };
    let mut pairs = Vec::new();
    for locus in first {
        let others = second.iter().filter(|it| it.span.overlaps(&locus.span));
        for one in numbered(locus) {
            pairs.extend(others.clone().flat_map(numbered).map(|other| Pair {
                signals: [one, other],
                posteriors: colocalise(one.0, other.0, priors),
            }));
        }
    }
    pairs
}

impl Pair<'_> {
    pub(crate) fn is_shared(&self) -> bool {
        self.posteriors.is_some_and(|it| it[4] > MIN_SHARED_PROBABILITY)
    }

    /// Returns the cells of the [`COLUMNS`].
    pub(crate) fn cells(&self, list: &VariantList) -> Vec<Option<String>> {
        let leads = self.signals.map(|it| Some(member_name(list, it.0.lead)));
        // Some readers take a subnormal number for text.
        let text = |it: f64| real_text(if it.is_normal() { it } else { 0.0 });
        let posteriors = (0..5).map(|at| self.posteriors.map(|it| text(it[at])));
        let numbers = self.signals.iter().flat_map(|it| it.1).map(|it| Some(it.to_string()));
        let flags = self.signals.map(|(signal, _)| {
            let labels = Vec::from_iter(signal.flags.iter().map(|flag| flag.label()));
            (!labels.is_empty()).then(|| labels.join(","))
        });
        leads.into_iter().chain(posteriors).chain(numbers).chain(flags).collect()
    }
}
