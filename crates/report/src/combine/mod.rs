//! Combines estimates from disjoint sets of people: strata side by side, and fixed-effects meta-analysis.
//!
//! Each input, a scan or another cohort's [`SummaryFile`], becomes an [`Input`] in a temporary file. The
//! tables are then written in one pass over those, so memory does not grow with their number. Nothing here is
//! a pooled fit, and no site signs it.

mod arithmetic;
mod compare;
mod curve;
mod hits;
mod input;
mod likelihood;
mod meta;
mod page;
mod plausibility;
mod rows;
mod summary_file;

pub use arithmetic::{Effect, FixedEffects, StrataTests, chi_square_log10p};
pub use compare::Comparison;
use input::Sample;
pub use input::{Estimator, Input, InputRow};
pub use meta::MetaAnalysis;
pub use summary_file::{FileReport, SummaryFile, Target};
