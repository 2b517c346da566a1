//! The site's half: from phased array genotypes and a model to dosages, in a VCF or in the site's store.

mod array;
mod matching;
mod store;
mod vcf;
pub(crate) mod window;

pub use array::ArrayGenotypes;
pub use matching::Matching;
pub use store::Imputer;
pub use vcf::impute_into_vcf;
