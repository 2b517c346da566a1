//! From a site's genotype files to a lossless store that is aligned to the consortium's variants.
//!
//! [`GenotypeFile`] reads any of the formats. [`Import`] matches the files' variants to a
//! [`VariantList`] and fills a [`StoreWriter`]. Scans read the [`Store`], a [`Chunk`] at a time.

mod dosages;
mod error;
mod formats;
mod import;
mod input;
mod record;
mod simd_level;
mod store;
mod variants;

pub use dosages::{Dosages, MISSING};
pub use error::{ImportError, InputError, StoreError};
pub use formats::{
    GenotypeFile, GenotypeFormat, HaplotypeFile, NO_CALL, PhasedVariant, find_genotype_files,
    with_sidecar_files,
};
pub use import::{Import, ImportReport};
pub use input::bgzf;
pub use record::{FloatDecoder, QuantisedDecoder};
pub use simd_level::SimdLevel;
pub use store::{
    Chunk, EncodedChunk, Inventory, Shard, Store, StoreRepair, StoreWriter, VariantSummary,
};
pub use variants::{ChromosomeKey, Variant, VariantList, VariantListBuilder, chromosome_key};
