//! Tests of the crate's public interface.
//!
//! They need plink2, bcftools, bgzip and Debian's shapeit4-example package.

mod alleles;
mod anchoring;
mod bad_files;
mod batch_frequencies;
mod batch_strands;
mod by_hand;
mod contract;
mod coverage;
mod declarations;
mod haploid_scale;
mod importing;
mod lists;
mod ploidy;
mod recorded_steps;
mod sequenced;
mod shared_positions;
mod split_indels;
mod stale_dosages;
mod storing;
mod support;
mod written_by_others;
