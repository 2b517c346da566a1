//! Checks the two promises that every change to the fits or the kernels must keep, with all sites in
//! one process: rows equal the pooled fit, and what a scan opens depends on nothing but the scan.
//!
//! `hard_rows` says how to run the first check on more cohorts.

mod cohort;
mod consortium;
mod equal_weights;
mod estimates;
mod extended;
mod faint_proxies;
mod far_levels;
mod hard_rows;
mod hostile;
mod huge_values;
mod oracle;
mod rounding;
mod same_bits;
