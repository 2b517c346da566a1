//! The resolved model, and the columns that it selects from one site's phenotype table.

use cofit_core::{Analysis, Columns, Covariate, Family};
use serde::{Deserialize, Serialize};

use crate::records::SampleRecords;
use crate::table::TableErrorKind;
use crate::{PhenotypeTable, TableError};

/// An analysis together with its family and categorical levels, as
/// [`resolve_model`](crate::resolve_model) decided them. It is the same at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResolvedModel {
    pub(crate) analysis: Analysis,
    pub(crate) family: Family,
    /// The levels of each categorical covariate. The first of each is the reference level.
    pub(crate) levels: Vec<Vec<String>>,
    pub(crate) notices: Vec<String>,
}

impl ResolvedModel {
    /// Returns whether the regression is linear or logistic.
    pub fn family(&self) -> Family {
        self.family
    }

    /// Returns warnings for the analyst, such as which sites lack a column.
    pub fn notices(&self) -> &[String] {
        &self.notices
    }
}

/// Builds this site's columns for `model`, with one dummy column for each level but the reference.
/// `samples` are the IIDs in the store's order.
///
/// # Errors
///
/// Returns a [`TableError`] if a needed column or the offsets cannot be read, or if a binary trait
/// is no longer coded 0/1.
pub fn columns(
    table: &PhenotypeTable,
    samples: &[String],
    model: &ResolvedModel,
) -> Result<Columns, TableError> {
    let ResolvedModel { analysis, family, levels, .. } = model;
    let SampleRecords { outcome, covariates, categorical, offsets, male, eligible, complete } =
        SampleRecords::read(table, samples, analysis)?.with_offsets(table, samples, analysis)?;
    let is_not_binary = |(&y, &is): (&f64, &bool)| is && y != 0.0 && y != 1.0;
    if *family == Family::Logistic && outcome.iter().zip(&complete).any(is_not_binary) {
        return Err(table.error(TableErrorKind::NotBinary(analysis.phenotype.clone())));
    }
    let named = analysis.covariates.iter().cloned().zip(covariates);
    let mut covariates: Vec<_> = named.map(|(name, values)| Covariate { name, values }).collect();
    for ((name, labels), levels) in analysis.categorical.iter().zip(categorical).zip(levels) {
        covariates.extend(levels.iter().skip(1).map(|level| Covariate {
            name: format!("{name}={level}"),
            values: labels.iter().map(|label| f64::from(label.as_ref() == Some(level))).collect(),
        }));
    }
    let offset = |(chromosome, values)| {
        let name = format!("offset of {} on chromosome {chromosome}", analysis.phenotype);
        (chromosome, Covariate { name, values })
    };
    let mut columns = Columns {
        family: *family,
        site_intercepts: analysis.site_intercepts,
        analysed: complete,
        eligible,
        outcome,
        covariates,
        offsets: offsets.into_iter().map(offset).collect(),
        male,
    };
    columns.restore_invariants();
    Ok(columns)
}
