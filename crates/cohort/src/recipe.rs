//! An analysis with everything settled, and the columns that it makes of a site's table.

use cofit_study::{Analysis, Columns, Covariate, Family};
use serde::{Deserialize, Serialize};

use crate::table::Fault;
use crate::{Table, TableError};

/// The same at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    pub(crate) analysis: Analysis,
    pub(crate) family: Family,
    pub(crate) notices: Vec<String>,
}

impl Recipe {
    pub fn family(&self) -> Family {
        self.family
    }

    /// What the analyst should know, such as which sites lack a column.
    pub fn notices(&self) -> &[String] {
        &self.notices
    }
}

/// The trait's name, then the covariates'.
pub(crate) fn names_in(analysis: &Analysis) -> Vec<&str> {
    [&analysis.phenotype].into_iter().chain(&analysis.covariates).map(String::as_str).collect()
}

/// `people` are the IIDs in the store's order.
pub fn columns(table: &Table, people: &[String], recipe: &Recipe) -> Result<Columns, TableError> {
    let Recipe { analysis, family, .. } = recipe;
    let mut numbers = table.numbers(&names_in(analysis), people)?;
    let mut analysed = vec![true; people.len()];
    for column in &numbers {
        analysed.iter_mut().zip(column).for_each(|(is, value)| *is &= !value.is_nan());
    }
    if *family == Family::Logistic {
        let outcomes = || numbers[0].iter().zip(&analysed).filter_map(|(&y, &is)| is.then_some(y));
        if outcomes().any(|y| y != 0.0 && y != 1.0) {
            return Err(table.error(Fault::NotBinary(analysis.phenotype.clone())));
        }
        // The site's own intercept would be infinite.
        if analysis.site_intercepts
            && !(outcomes().any(|y| y == 0.0) && outcomes().any(|y| y == 1.0))
        {
            analysed.fill(false);
        }
    }
    for column in &mut numbers {
        column
            .iter_mut()
            .zip(&analysed)
            .filter(|(_, is)| !**is)
            .for_each(|(value, _)| *value = 0.0);
    }
    let outcome = numbers.remove(0);
    let covariates = analysis.covariates.iter().zip(numbers);
    Ok(Columns {
        family: *family,
        site_intercepts: analysis.site_intercepts,
        analysed,
        outcome,
        covariates: covariates
            .map(|(name, values)| Covariate { name: name.clone(), values })
            .collect(),
    })
}
