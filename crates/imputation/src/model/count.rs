//! The form in which a model publishes every count.

use serde::{Deserialize, Serialize};

/// The size of a group of the panel's haplotypes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PooledCount {
    /// The number of haplotypes in the group.
    pub haplotypes: u32,
    /// The number of distinct people to whom they belong, which `min_pool` bounds from below.
    pub people: u32,
}
