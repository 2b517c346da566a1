//! A site's dosages on disk: one data file of chunks, and an index that is written last.

mod chunk;
mod index;
mod reader;
mod writer;

pub use chunk::{Chunk, VariantSummary};
pub use index::{Inventory, Shard};
pub use reader::Store;
pub use writer::StoreWriter;
