//! The model that a custodian publishes: a signed manifest, and the chunks that it lists by digest.
//!
//! A chromosome is divided into short [`Block`]s. In each, the panel's haplotypes are clustered
//! into the states of a hidden Markov model, which are the leaves of a binary tree. [`Edge`]s
//! connect the trees of adjacent blocks. Where a leaf has too few people for a count, the count is
//! attached to one of its ancestors instead.

mod block;
mod count;
mod file;
mod manifest;
mod tree;

pub(crate) use block::AltProbabilityRun;
pub use block::{AllelePool, Block, Edge, ModelLocus, PooledVariant};
pub use count::PooledCount;
pub use file::{Model, ModelWriter};
pub use manifest::{ChunkEntry, Manifest, Release};
pub use tree::NodeIndex;
pub(crate) use tree::StateTree;

/// Returns a coordinate for measuring flanks: the genetic position in cM, plus 0.2 for each Mb.
///
/// The physical term keeps flanks finite where the genetic map is flat.
pub(crate) fn blended_cm(cm: f64, position: u32) -> f64 {
    cm + 0.2e-6 * f64::from(position)
}
