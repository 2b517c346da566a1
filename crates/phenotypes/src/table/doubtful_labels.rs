//! Finds labels that may or may not stand for a missing value, which only the site can say.

use std::collections::BTreeSet;

use cofit_core::{Analysis, ColumnValue, Condition};

use super::{PhenotypeTable, TableError, TableErrorKind, label_of};
use crate::limits::MIN_SAMPLES;

/// The label that plink2 writes for somebody without a category.
const PLINK_NO_CATEGORY: &str = "NONE";

impl PhenotypeTable {
    /// Fails if the rows of `analysis` depend on whether an undeclared label is a missing value.
    /// The answer does not depend on whom the filters keep.
    pub(crate) fn check_doubtful_labels(
        &self,
        samples: &[String],
        analysis: &Analysis,
    ) -> Result<(), TableError> {
        // A filter that asks for one label, or leaves out this one, keeps the same people either way.
        let filtered = analysis.filters.iter().filter(|filter| {
            matches!(&filter.condition, Condition::NotEqual(label) if label != PLINK_NO_CATEGORY)
        });
        let categorical = analysis.categorical.iter().chain(&analysis.site_categorical);
        let sex = analysis.males.iter().map(|males| &males.column);
        for name in categorical.chain(filtered.map(|filter| &filter.column)).chain(sex) {
            if self.has_undeclared_none(name, samples)? {
                return Err(self.error(TableErrorKind::UndeclaredNone(name.clone())));
            }
        }
        match &analysis.males {
            Some(males) if self.has_undeclared_sex(males, samples)? => {
                Err(self.error(TableErrorKind::UndeclaredSex(males.column.clone())))
            }
            _ => Ok(()),
        }
    }

    fn has_undeclared_none(&self, name: &str, samples: &[String]) -> Result<bool, TableError> {
        if self.recodings.columns.get(name).is_some_and(|all| all.contains_key(PLINK_NO_CATEGORY)) {
            return Ok(false);
        }
        let found = self.gather(name, samples, |index, column, line| {
            let file = &self.files[index];
            let is_none = file.cell(&file.lines[line], column) == PLINK_NO_CATEGORY;
            (is_none && self.is_needed(index, line)).then_some(())
        })?;
        Ok(found.contains(&Some(())))
    }

    /// Returns whether two labels would count as female, as PLINK's 2 and its 0 for unknown would.
    fn has_undeclared_sex(
        &self,
        males: &ColumnValue,
        samples: &[String],
    ) -> Result<bool, TableError> {
        let (name, male) = (&males.column, label_of(males.label.as_bytes()));
        let needed =
            self.gather(name, samples, |file, _, line| self.is_needed(file, line).then_some(()))?;
        let labels = self.labels(name, samples)?;
        // The answer must not show whether a few people have the label that the analyst gave.
        let has_males = labels.iter().filter(|&label| *label == male).count() >= MIN_SAMPLES;
        let is_declared = |label: &String| {
            let replacement = self.recodings.columns.get(name).and_then(|all| all.get(label));
            replacement.is_some_and(|to| to.as_ref() == Some(label))
        };
        let labels = labels.into_iter().zip(needed).filter_map(|(label, needed)| needed.and(label));
        let others: BTreeSet<_> =
            labels.filter(|label| male.as_ref() != Some(label) && !is_declared(label)).collect();
        let is_plink_coded =
            male.as_deref() == Some("1") && others.contains("0") && others.contains("2");
        Ok(is_plink_coded || (has_males && others.len() > 1))
    }
}
