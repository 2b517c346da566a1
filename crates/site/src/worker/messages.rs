//! Messages between a gateway and its workers. They are plain, and never leave the site.

use cofit_core::{Digest, VariantIndex};
use cofit_disclosure::Uncalled;
use cofit_genotypes::{Inventory, VariantSummary};
use cofit_regression::{Design, Partials, Task};
use serde::{Deserialize, Serialize};

/// A design for two million people and forty covariates fits.
pub const FRAME_LIMIT: usize = 1 << 30;

pub type DesignId = u64;
pub type OrderId = u64;

/// A chunk, and the content that it must have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PinnedChunk {
    pub number: u32,
    pub digest: Digest,
}

impl PinnedChunk {
    pub fn is_in(self, inventory: &Inventory) -> bool {
        inventory.chunks.binary_search(&(self.number, self.digest)).is_ok()
    }
}

/// Generic only so that the gateway can send a design that it borrows.
#[derive(Serialize, Deserialize)]
pub enum ToWorker<D = Box<Design>> {
    Design(DesignId, D),
    Forget(DesignId),
    /// Every scan's task on one chunk, so that they share its reading.
    Fit(OrderId, PinnedChunk, Vec<(DesignId, Task)>),
    Describe(OrderId, PinnedChunk, Query),
}

/// A question about a chunk that belongs to no scan's design.
#[derive(Clone, Serialize, Deserialize)]
pub enum Query {
    Summary,
    Uncalled(Vec<VariantIndex>),
    Dosages(VariantIndex),
}

/// A worker's first message.
#[derive(Serialize, Deserialize)]
pub struct WorkerHello {
    pub threads: u32,
    pub inventory: Inventory,
}

#[derive(Serialize, Deserialize)]
pub struct WorkerResponse {
    pub order: OrderId,
    pub outputs: Result<Vec<Output>, String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Output {
    Partials(Partials),
    Summary(Vec<VariantSummary>),
    Uncalled(Vec<Uncalled>),
    /// Everybody's, NaN where missing.
    Dosages(Vec<f64>),
}

/// Orders that a worker holds at once: one to compute and one to read ahead, for each thread.
pub fn slots(threads: u32) -> usize {
    2 * threads as usize + 1
}

/// Small orders share a slot, so that enough of them wait at the worker to make a sitting.
pub fn share_of_slot(variants: usize) -> f64 {
    variants.clamp(4, 64) as f64 / 64.0
}
