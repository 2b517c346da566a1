//! Summaries of a scan: counts by status, significant loci, genomic inflation, and points thinned
//! for plotting.

mod inflation;
mod status;
mod thin;

pub use cofit_genotypes::{GENOME_WIDE_LOG10P, Locus, MAX_LOCUS_GAP_BASES};
pub(crate) use inflation::inflation_by_frequency;
pub use inflation::{Inflation, Quantile, inflation, quantiles};
pub use status::{Caveat, CaveatRegion, StatusCounts, caveat, caveat_regions};
pub use thin::{PlotPoint, thin, thin_points};

/// Returns the loci formed by the variants whose -log10 p reaches `threshold`, the most significant
/// first.
pub fn loci(results: &crate::Results, threshold: f64) -> Vec<Locus> {
    let fitted = (0..results.list.len()).filter_map(|at| Some((at, results.estimate(at)?.log10p)));
    results.list.loci(fitted.filter(|&(_, log10p)| log10p >= threshold))
}
