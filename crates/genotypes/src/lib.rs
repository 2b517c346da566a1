//! From a site's genotype files to a lossless store that is aligned to the consortium's variants.

mod dosages;
mod error;
mod record;
mod store;
mod variants;

pub use dosages::{Dosages, MISSING};
pub use error::{InputError, StoreError};
pub use store::{Chunk, Inventory, Shard, Store, StoreWriter, VariantSummary};
pub use variants::{Variant, VariantList, VariantListBuilder, chromosome_key};
