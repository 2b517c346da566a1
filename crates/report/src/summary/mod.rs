//! What a reader wants to know of a scan, without its millions of rows.

mod inflation;
mod loci;
mod tally;
mod thin;

pub use inflation::{Inflation, Quantile, inflation, inflation_by_frequency, quantiles};
pub use loci::{LOCUS_GAP, Locus, loci};
pub use tally::{Caveat, StatusCounts, Stretch, caveat, stretches};
pub use thin::{Point, thin, thin_points};

/// -log10 of 5e-8.
pub const GENOME_WIDE: f64 = 7.301029995663981;
