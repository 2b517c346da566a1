//! The store, which holds a site's dosages on disk.
//!
//! A store is a folder with one data file of chunks, and an index. The index is written last and
//! atomically, so a store is either complete or absent. `journal/store-format.md` compares the
//! format with the alternatives.

mod chunk;
pub(crate) mod earlier;
mod files;
mod frequency;
mod index;
mod reader;
mod repair;
mod writer;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use chunk::{Chunk, EncodedChunk, VariantSummary};
pub use earlier::{TRUSTED_IMPORT, UNCONFIRMED_IMPORT, trust_earlier_import};
pub use frequency::RoughFrequency;
pub use index::{IMPORTER_VERSION, Inventory, Shard};
pub use reader::Store;
pub use repair::StoreRepair;
pub use writer::StoreWriter;

/// Locks a mutex and ignores poisoning, since a panic cannot leave any of the store's updates half
/// done.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
