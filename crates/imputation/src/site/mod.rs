//! A site's side of imputation: computes dosages from phased array genotypes and a model.
//!
//! [`impute_into_vcf`] writes them to a file, and [`Imputer`] produces chunks for the site's store.

mod array_genotypes;
mod checks;
mod finder;
mod list_matching;
mod markers;
mod matching;
mod mirrors;
mod store;
mod third_alleles;
mod vcf;
pub(crate) mod window;

pub use array_genotypes::ArrayGenotypes;
pub use matching::MarkerMatching;
pub use store::Imputer;
pub use vcf::impute_into_vcf;
