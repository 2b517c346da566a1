//! The crate from outside. Needs plink2, bcftools, bgzip and Debian's shapeit4-example.

mod support;
mod written_by_others;
