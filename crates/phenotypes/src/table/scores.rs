//! Gives the table a column for each registered polygenic score, which the site computes from its genotypes.

use std::sync::{Arc, PoisonError};

use cofit_core::{Analysis, Condition};
use serde::{Deserialize, Serialize};

use super::{PhenotypeTable, TableError, TableErrorKind};

/// The charter's entry for a polygenic score.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegisteredScore {
    /// The name of its column, and of its file of weights.
    pub name: String,
    /// The digest of its weights.
    pub digest: String,
    /// The id of the consortium's scan from whose rows the weights were trained, if they were.
    pub trained_on: Option<String>,
}

/// The registered scores of one site.
pub trait ScoreSource: Send + Sync {
    /// Returns the charter's entry with this name, if it has one.
    fn entry(&self, name: &str) -> Option<&RegisteredScore>;

    /// Returns a score of every sample, in the store's order.
    ///
    /// # Errors
    ///
    /// Says why the site does not have it.
    fn values(&self, score: &RegisteredScore) -> Result<Arc<[f64]>, String>;
}

impl PhenotypeTable {
    /// Replaces the table's scores. They must be of the genotypes for which it was read.
    pub fn set_scores(&self, source: Arc<dyn ScoreSource>) {
        *self.scores.write().unwrap_or_else(PoisonError::into_inner) = Some(source);
    }

    fn score_source(&self) -> Option<Arc<dyn ScoreSource>> {
        self.scores.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns the registered score with this name, if there is one.
    pub fn score(&self, name: &str) -> Option<RegisteredScore> {
        self.score_source()?.entry(name).cloned()
    }

    /// Returns the named score of each of the store's `samples`, or `None` if no score has that name. Like any
    /// column, it is missing for whoever has no line in the files.
    pub(super) fn score_values(
        &self,
        name: &str,
        samples: &[String],
    ) -> Result<Option<Vec<f64>>, TableError> {
        let Some((source, score)) = self.score_source().zip(self.score(name)) else {
            return Ok(None);
        };
        let fault =
            |problem: String| self.error(TableErrorKind::Score { name: name.into(), problem });
        if self.names.iter().any(|column| column == name) {
            return Err(fault("a column has its name too. Rename that column".into()));
        }
        let values = source.values(&score).map_err(fault)?;
        if values.len() != samples.len() {
            return Err(fault("it is of other genotypes. Submit the scan again".into()));
        }
        let files = &self.matches(samples).by_file;
        let has_line = |sample: usize| files.iter().any(|file| file.lines[sample].is_some());
        let value = |(sample, &value)| if has_line(sample) { value } else { f64::NAN };
        Ok(Some(values.iter().enumerate().map(value).collect()))
    }

    /// Returns a score by which `analysis` would choose or order people, other than by its deciles.
    ///
    /// Whoever has a person's genome can compute that person's score to the last digit. Two bounds on either
    /// side of it differ in just that person, so a hold would show whether they take part, and pass other filters.
    pub(crate) fn selecting_score<'a>(&self, analysis: &'a Analysis) -> Option<&'a str> {
        let filters = analysis.filters.iter().filter(|it| it.condition != Condition::Present);
        let selectors = analysis.stratum.iter().chain(&analysis.males).map(|it| &it.column);
        let labels = analysis.categorical.iter().chain(&analysis.site_categorical);
        let plain = filters.map(|it| &it.column).chain(selectors).chain(labels).map(String::as_str);
        let times = analysis.time_columns().filter_map(|it| cofit_core::Expression::parse(it).ok());
        plain.chain(times.flat_map(|it| it.columns())).find(|name| self.score(name).is_some())
    }
}
