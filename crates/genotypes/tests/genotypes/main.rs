//! The crate from outside. Needs plink2, bcftools, bgzip and Debian's shapeit4-example.

mod bad_files;
mod by_hand;
mod importing;
mod lists;
mod storing;
mod support;
mod written_by_others;
