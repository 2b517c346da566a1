//! A site's dosages on disk: one data file of chunks, and an index that is written last.

mod chunk;
mod files;
mod index;
mod mender;
mod reader;
mod writer;

pub(crate) use chunk::EncodedChunk;
pub use chunk::{Chunk, VariantSummary};
pub use index::{Inventory, Shard};
pub(crate) use mender::Mender;
pub use reader::Store;
pub use writer::StoreWriter;
