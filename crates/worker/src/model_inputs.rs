//! The form in which a gateway gives a scan's model to its workers.
//!
//! A design has a dozen whitened columns that no other scan has, although most scans have the same
//! covariates. So each covariate travels once, and a worker computes the design as its gateway does.

use cofit_core::{Columns, Digest, SiteValues};
use cofit_regression::{Ancestry, DesignChoices, NullModel};
use serde::{Deserialize, Serialize};

use super::compressed;
use super::memory_needs::ModelSize;
use super::messages::PartId;

/// All that one scan's design is computed from.
#[derive(Serialize, Deserialize)]
pub struct ModelInputs {
    /// The pooled null fit.
    pub null: NullModel,
    /// The scan's columns, without the values of its numeric covariates.
    #[serde(with = "compressed::columns")]
    pub columns: Columns,
    /// The parts that hold those values, in order. They may have values for people who are not analysed.
    pub covariates: Vec<PartId>,
    /// The part that holds the ancestry.
    pub ancestry: PartId,
    /// What the gateway has found out about the design, and the secret that rounds its columns.
    pub choices: DesignChoices,
    /// What decides the design's memory.
    pub size: ModelSize,
}

/// All that the [`Ancestry`] of some planes is computed from. Its orthonormal columns would not compress.
#[derive(Serialize, Deserialize)]
pub struct AncestryInputs {
    /// The secret from which the planes' dither is derived.
    pub secret: Digest,
    /// Whether each sample takes part in the planes.
    #[serde(with = "compressed::flags")]
    pub members: Vec<bool>,
    /// The parts that hold its columns, which are usually covariates too.
    pub columns: Vec<PartId>,
    /// Whether each sample's dosage is halved, if any may be.
    pub halved: Option<Vec<bool>>,
}

impl AncestryInputs {
    /// Computes the ancestry from the values of its `columns`. It has the same bits on every processor.
    pub fn ancestry(&self, columns: impl IntoIterator<Item = Vec<f64>>) -> Ancestry {
        Ancestry::new(self.secret, self.members.clone(), columns, self.halved.clone())
    }
}

/// Iterates over the names and values of the numeric covariates, the shared ones first.
pub fn covariates_mut(columns: &mut Columns) -> impl Iterator<Item = (&str, &mut Vec<f64>)> {
    let shared = columns.covariates.iter_mut().map(|it| (&it.name[..], &mut it.values));
    shared.chain(columns.site_covariates.iter_mut().filter_map(|it| match &mut it.values {
        SiteValues::Numbers(values) => Some((&it.name[..], values)),
        _ => None,
    }))
}
