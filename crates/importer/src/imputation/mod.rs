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
use cofit_genotypes::{Declarations, EncodedChunk, Exclusions, ImportTest, VariantList};
use cofit_imputation::site::ArrayDeclarations;
use serde::{Deserialize, Serialize};

pub use scheduler::ImputationScheduler;
pub use worker::ImputingWorker;

use crate::BoxError;

/// A site's array, with what its gateway's settings say about it.
pub struct SiteArray<'a> {
    path: &'a Path,
    /// The site's declarations.
    pub declared: ArrayDeclarations,
    /// The list's variants that the site leaves out.
    excluded: Vec<u32>,
}

impl<'a> SiteArray<'a> {
    /// Applies the site's settings to the array at `path`.
    ///
    /// # Errors
    ///
    /// Fails if the table of sexes cannot be read, or if an excluded name is not on the `list`.
    pub fn new(
        path: &'a Path,
        declared: &Declarations,
        exclusions: &Exclusions,
        list: &VariantList,
    ) -> Result<Self, BoxError> {
        if !declared.accepts(ImportTest::Exclude)
            && let Some(problem) = exclusions.unmatched(list, &Default::default())
        {
            return Err(format!("{problem}. A site that imputes must name listed variants, or waive this test with `accept = [\"exclude\"]`").into());
        }
        let excluded = (0..list.len()).filter(|&v| exclusions.contains(list.get(v))).collect();
        Ok(Self { path, declared: ArrayDeclarations::read(declared, path)?, excluded })
    }
}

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
    declared: ArrayDeclarations,
}

/// A worker's answer to a run: its chunks in order, or the reason why it failed.
type ImputedRun = Result<Vec<EncodedChunk>, String>;

impl ImputationInputs {
    fn new(
        model: Digest,
        list: Digest,
        samples: &[String],
        SiteArray { path, declared, excluded }: &SiteArray,
    ) -> Result<Self, BoxError> {
        let samples = Digest::of("cofit array people", samples);
        Ok(Self {
            model,
            list,
            samples,
            array: array_digest(path)?,
            excluded: excluded.clone(),
            declared: declared.clone(),
        })
    }
}

fn array_digest(array: &Path) -> Result<Digest, BoxError> {
    Ok(crate::store_source::contents(array)?)
}

/// Returns where a site keeps its copy of the panel's model.
pub fn model_path(store: &Path) -> PathBuf {
    store.join("panel-model")
}
