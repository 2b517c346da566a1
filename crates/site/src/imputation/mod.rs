//! Fills the store of a site that has only array genotypes, by imputing them on its workers.
//!
//! The gateway's [`ImputationScheduler`] fetches the reference panel's model into the store's
//! directory, which the workers share. It then assigns *runs* of neighbouring chunks to each
//! [`ImputingWorker`], and is the only writer of the results. Imputation is deterministic, so a run
//! may be repeated or moved to another worker, and a lost store is rebuilt with the same digests.
//!
//! Imputation uses links of its own, because a worker joins its gateway for scans only once there
//! is a store.

mod chunk_assigner;
mod scheduler;
mod worker;

use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_genotypes::EncodedChunk;
use serde::{Deserialize, Serialize};

pub use scheduler::ImputationScheduler;
pub use worker::ImputingWorker;

use crate::BoxError;

/// Identifies the files from which the gateway expects a worker to impute.
///
/// It is the gateway's first message on a link. Each later one is a run of chunk numbers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ImputationInputs {
    model: Digest,
    list: Digest,
    samples: Digest,
    /// A digest of the array's contents.
    array: Digest,
    /// The list's variants that the site leaves out, which only the gateway's settings name.
    excluded: Vec<u32>,
}

/// A worker's answer to a run: its chunks in order, or the reason why it failed.
type ImputedRun = Result<Vec<EncodedChunk>, String>;

impl ImputationInputs {
    fn new(
        model: Digest,
        list: Digest,
        samples: &[String],
        array: &Path,
        excluded: Vec<u32>,
    ) -> Result<Self, BoxError> {
        let samples = Digest::of("cofit array people", samples);
        Ok(Self { model, list, samples, array: array_digest(array)?, excluded })
    }
}

fn array_digest(array: &Path) -> Result<Digest, BoxError> {
    Ok(crate::store_source::contents(&[array.into()])?)
}

/// Returns where a site keeps its copy of the panel's model.
pub fn model_path(store: &Path) -> PathBuf {
    store.join("panel-model")
}
