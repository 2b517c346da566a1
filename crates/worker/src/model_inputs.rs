//! The form in which a gateway gives a scan's model to its workers.
//!
//! A design has a dozen whitened columns that no other scan has, although most scans have the same
//! covariates. So each covariate travels once, and a worker computes the design as its gateway does.

use cofit_core::{Columns, SiteValues};
use cofit_regression::{DesignChoices, NullModel};
use serde::{Deserialize, Serialize};

use super::messages::PartId;

/// All that one scan's design is computed from.
#[derive(Serialize, Deserialize)]
pub struct ModelInputs {
    /// The pooled null fit.
    pub null: NullModel,
    /// The scan's columns, without the values of its numeric covariates.
    #[serde(with = "short_outcome")]
    pub columns: Columns,
    /// The parts that hold those values, in order. They may have values for people who are not analysed.
    pub covariates: Vec<PartId>,
    /// The part that holds the ancestry.
    pub ancestry: PartId,
    /// What the gateway has found out about the design, and the secret that rounds its columns.
    pub choices: DesignChoices,
    /// The design's samples times its columns.
    pub design_numbers: usize,
}

/// Serialises columns with one byte for each outcome, if all are 0 or 1. The outcome is most of what each
/// worker is sent for a scan.
mod short_outcome {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub(super) fn serialize<S: Serializer>(columns: &Columns, to: S) -> Result<S::Ok, S::Error> {
        let mut columns = columns.clone();
        let mut cases = Vec::from_iter(columns.outcome.iter().map(|&value| value == 1.0));
        let is_same = |(&is, value): (&bool, &f64)| f64::from(is).to_bits() == value.to_bits();
        match cases.iter().zip(&columns.outcome).all(is_same) {
            true => columns.outcome.clear(),
            false => cases.clear(),
        }
        (columns, cases).serialize(to)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Columns, D::Error> {
        let (mut columns, cases) = <(Columns, Vec<bool>)>::deserialize(from)?;
        columns.outcome.extend(cases.into_iter().map(f64::from));
        Ok(columns)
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
