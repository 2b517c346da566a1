//! What the custodian publishes: a signed manifest, and the chunks of blocks that it names by their digests.

mod block;
mod file;
mod manifest;
mod tree;

pub use block::{Block, Count, Edge, Locus, Pool, PooledVariant, Step};
pub use file::{Model, ModelWriter};
pub use manifest::{ChunkEntry, Manifest, Release};
pub use tree::{Node, Tree};

/// A place on a chromosome, in cM plus 0.2 per Mb. It grows even where the genetic map is flat.
pub(crate) fn place(cm: f64, position: u32) -> f64 {
    cm + 0.2e-6 * f64::from(position)
}
