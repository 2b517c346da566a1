//! Reads the values that one analysis needs from a site's files, and finds the complete cases.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::defence::Defence;
use cofit_core::{Analysis, ColumnValue};

use crate::limits::MAX_LEVELS;
use crate::table::{TableErrorKind, label_of};
use crate::{PhenotypeTable, TableError, offsets};

/// The values of one analysis at one site.
///
/// Each vector has one entry per sample in the store's order. NaN and `None` mark missing values.
#[derive(Default)]
pub(crate) struct SampleRecords {
    pub outcome: Vec<f64>,
    pub covariates: Vec<Vec<f64>>,
    pub categorical: Vec<Vec<Option<String>>>,
    pub offsets: BTreeMap<u8, Vec<f64>>,
    pub male: Option<Vec<f64>>,
    /// Whether the sample is in the stratum and has every value, apart from perhaps the outcome and
    /// its offsets.
    pub eligible: Vec<bool>,
    /// Whether the sample is in the stratum and has every value.
    pub complete: Vec<bool>,
}

impl SampleRecords {
    /// Reads everything but the offsets.
    pub(crate) fn read(
        table: &PhenotypeTable,
        samples: &[String],
        analysis: &Analysis,
    ) -> Result<Self, TableError> {
        let numeric = [&analysis.phenotype].into_iter().chain(&analysis.covariates);
        let mut covariates =
            table.numbers(&numeric.map(String::as_str).collect::<Vec<_>>(), samples)?;
        let outcome = covariates.remove(0);
        let categorical = analysis.categorical.iter().map(|name| table.labels(name, samples));
        let categorical = categorical.collect::<Result<Vec<_>, _>>()?;
        let indicator = |level: &ColumnValue| -> Result<Vec<f64>, TableError> {
            let wanted = label_of(level.label.as_bytes());
            let is = |label: Option<String>| {
                if label.is_some() { f64::from(label == wanted) } else { f64::NAN }
            };
            let labels = table.labels(&level.column, samples)?;
            // A level of such a column may be one participant, and the scan's error would then
            // reveal whether that participant is at this site.
            let different = labels.iter().flatten().collect::<BTreeSet<_>>().len();
            if different > MAX_LEVELS && Defence::BroadStrata.is_enabled() {
                return Err(table.error(TableErrorKind::Identifying(level.column.clone())));
            }
            Ok(labels.into_iter().map(is).collect())
        };
        let male = analysis.males.as_ref().map(indicator).transpose()?;

        let mut complete = match &analysis.stratum {
            Some(level) => indicator(level)?.into_iter().map(|is| is == 1.0).collect(),
            None => vec![true; samples.len()],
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

    /// Reads the offsets, and marks the samples that lack one as incomplete.
    pub(crate) fn with_offsets(
        mut self,
        table: &PhenotypeTable,
        samples: &[String],
        analysis: &Analysis,
    ) -> Result<Self, TableError> {
        self.offsets = offsets::read(table, samples, analysis, self.complete.contains(&true))?;
        for values in self.offsets.values() {
            self.complete.iter_mut().zip(values).for_each(|(is, value)| *is &= !value.is_nan());
        }
        Ok(self)
    }
}
