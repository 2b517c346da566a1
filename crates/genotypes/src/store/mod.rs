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
mod pieces;
mod reader;
mod rebuilt;
mod recode;
mod repair;
mod writer;

pub use chunk::{Chunk, EncodedChunk, VariantSummary};
pub use earlier::{TRUSTED_IMPORT, UNCONFIRMED_IMPORT, trust_earlier_import};
pub use frequency::RoughFrequency;
pub use index::{IMPORTER_VERSION, Inventory, Shard};
pub use pieces::ChunkPiece;
pub use reader::Store;
pub use repair::StoreRepair;
pub use writer::StoreWriter;
