//! Summaries of a scan: counts by status, significant loci, genomic inflation, and points thinned
//! for plotting.

mod inflation;
mod loci;
mod status;
mod thin;

pub(crate) use inflation::inflation_by_frequency;
pub use inflation::{Inflation, Quantile, inflation, quantiles};
pub use loci::{Locus, MAX_LOCUS_GAP_BASES, loci};
pub use status::{Caveat, CaveatRegion, StatusCounts, caveat, caveat_regions};
pub use thin::{PlotPoint, thin, thin_points};

/// The conventional threshold for genome-wide significance, p = 5e-8, as -log10 p.
pub const GENOME_WIDE_LOG10P: f64 = 7.301029995663981;
