//! An analysis with everything settled, and the columns that it makes of a site's table.

use cofit_core::{Analysis, Columns, Covariate, Family};
use serde::{Deserialize, Serialize};

use crate::records::Records;
use crate::table::Fault;
use crate::{PhenotypeTable, TableError};

/// The same at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResolvedModel {
    pub(crate) analysis: Analysis,
    pub(crate) family: Family,
    /// Of each categorical covariate. The first is the reference.
    pub(crate) levels: Vec<Vec<String>>,
    pub(crate) notices: Vec<String>,
}

impl ResolvedModel {
    pub fn family(&self) -> Family {
        self.family
    }

    /// What the analyst should know, such as which sites lack a column.
    pub fn notices(&self) -> &[String] {
        &self.notices
    }
}

/// `people` are the IIDs in the store's order.
pub fn columns(
    table: &PhenotypeTable,
    people: &[String],
    recipe: &ResolvedModel,
) -> Result<Columns, TableError> {
    let ResolvedModel { analysis, family, levels, .. } = recipe;
    let Records { outcome, covariates, categorical, offsets, male, eligible, complete } =
        Records::read(table, people, analysis)?.with_offsets(table, people, analysis)?;
    let is_not_binary = |(&y, &is): (&f64, &bool)| is && y != 0.0 && y != 1.0;
    if *family == Family::Logistic && outcome.iter().zip(&complete).any(is_not_binary) {
        return Err(table.error(Fault::NotBinary(analysis.phenotype.clone())));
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
