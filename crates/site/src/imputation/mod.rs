//! A site with array genotypes fills its store by imputation.
//!
//! The gateway fetches the panel's model into the store's folder, which the workers share. It then
//! hands out runs of chunks, and alone writes what comes back. Any worker gives any chunk the same
//! bytes, so work may be repeated or moved, and a lost store comes back with its digests. All this
//! has links of its own, since a worker joins its gateway for scans only once there is a store.

mod chunk_assigner;
mod scheduler;
mod worker;

use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_genotypes::EncodedChunk;
use serde::{Deserialize, Serialize};

pub use scheduler::ImputationScheduler;
pub use worker::ImputingWorker;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// What a worker's inputs must be. The gateway sends it first, and then runs of chunk numbers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Inputs {
    model: Digest,
    list: Digest,
    people: Digest,
    array_bytes: u64,
}

/// A worker's answer to a run.
type Imputed = Result<Vec<EncodedChunk>, String>;

impl Inputs {
    fn new(model: Digest, list: Digest, people: &[String], array: &Path) -> Result<Self, BoxError> {
        let people = Digest::of("cofit array people", people);
        Ok(Self { model, list, people, array_bytes: array.metadata()?.len() })
    }
}

fn model_path(store: &Path) -> PathBuf {
    store.join("panel-model")
}
