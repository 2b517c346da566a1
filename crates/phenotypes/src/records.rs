//! What a site's files say about its people, for one analysis.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::defence::Defence;
use cofit_core::{Analysis, ColumnValue};

use crate::levels::MAX_LEVELS;
use crate::table::{Fault, label_of};
use crate::{PhenotypeTable, TableError, offsets};

/// Each vector has one entry per person in the store's order. NaN and `None` are missing values.
#[derive(Default)]
pub(crate) struct Records {
    pub outcome: Vec<f64>,
    pub covariates: Vec<Vec<f64>>,
    pub categorical: Vec<Vec<Option<String>>>,
    pub offsets: BTreeMap<u8, Vec<f64>>,
    pub male: Option<Vec<f64>>,
    /// The person is in the stratum, and lacks nothing but perhaps the outcome and its offsets.
    pub eligible: Vec<bool>,
    /// The person is in the stratum, and lacks nothing.
    pub complete: Vec<bool>,
}

impl Records {
    /// Without the offsets.
    pub fn read(
        table: &PhenotypeTable,
        people: &[String],
        analysis: &Analysis,
    ) -> Result<Self, TableError> {
        let numeric = [&analysis.phenotype].into_iter().chain(&analysis.covariates);
        let mut covariates =
            table.numbers(&numeric.map(String::as_str).collect::<Vec<_>>(), people)?;
        let outcome = covariates.remove(0);
        let categorical = analysis.categorical.iter().map(|name| table.labels(name, people));
        let categorical = categorical.collect::<Result<Vec<_>, _>>()?;
        let indicator = |level: &ColumnValue| -> Result<Vec<f64>, TableError> {
            let wanted = label_of(level.label.as_bytes());
            let is = |label: Option<String>| {
                if label.is_some() { f64::from(label == wanted) } else { f64::NAN }
            };
            let labels = table.labels(&level.column, people)?;
            // A level of such a column is one person, and how the scan fails would show who is here.
            let different = labels.iter().flatten().collect::<BTreeSet<_>>().len();
            if different > MAX_LEVELS && Defence::BroadStrata.is_enabled() {
                return Err(table.error(Fault::Identifying(level.column.clone())));
            }
            Ok(labels.into_iter().map(is).collect())
        };
        let male = analysis.males.as_ref().map(indicator).transpose()?;

        let mut complete = match &analysis.stratum {
            Some(level) => indicator(level)?.into_iter().map(|is| is == 1.0).collect(),
            None => vec![true; people.len()],
        };
        for values in covariates.iter().chain(&male) {
            complete.iter_mut().zip(values).for_each(|(is, value)| *is &= !value.is_nan());
        }
        for labels in &categorical {
            complete.iter_mut().zip(labels).for_each(|(is, label)| *is &= label.is_some());
        }
        let eligible = complete.clone();
        complete.iter_mut().zip(&outcome).for_each(|(is, value)| *is &= !value.is_nan());
        let offsets = BTreeMap::new();
        Ok(Self { outcome, covariates, categorical, offsets, male, eligible, complete })
    }

    pub fn with_offsets(
        mut self,
        table: &PhenotypeTable,
        people: &[String],
        analysis: &Analysis,
    ) -> Result<Self, TableError> {
        self.offsets = offsets::read(table, people, analysis, self.complete.contains(&true))?;
        for values in self.offsets.values() {
            self.complete.iter_mut().zip(values).for_each(|(is, value)| *is &= !value.is_nan());
        }
        Ok(self)
    }
}
