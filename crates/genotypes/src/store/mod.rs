//! A site's dosages on disk: one data file of chunks, and an index that is written last.

mod chunk;
mod files;
mod index;
mod mender;
mod reader;
mod writer;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use chunk::{Chunk, EncodedChunk, VariantSummary};
pub use index::{Inventory, Shard};
pub use mender::StoreRepair;
pub use reader::Store;
pub use writer::StoreWriter;

/// No update under these locks can be left half done, so another thread's panic does not matter.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
