//! Finds labels that may or may not stand for a missing value, which only the site can say.

use std::collections::BTreeMap;

use cofit_core::{Analysis, ColumnValue, Condition};

use super::{PhenotypeTable, TableError, TableErrorKind, label_of};
use crate::limits::MIN_SAMPLES;

/// The labels that programs write for somebody without a category, each with the program.
const NO_CATEGORY: [(&str, &str); 2] = [("NONE", "plink2"), ("<NA>", "R")];

/// A way in which the rows of an analysis could depend on a label that a site has not declared.
pub(crate) enum LabelDoubt<'a> {
    /// The column has the label that this program writes for a missing value.
    NoCategory { column: &'a str, label: &'static str, program: &'static str },
    /// Two labels would count as female.
    Sex(&'a ColumnValue),
}

impl<'a> LabelDoubt<'a> {
    /// Lists the doubts that `analysis` could raise. The list is the same at every site.
    pub(crate) fn all(analysis: &'a Analysis) -> Vec<Self> {
        let mut doubts = Vec::new();
        for (label, program) in NO_CATEGORY {
            // A filter that asks for one label, or leaves out this one, keeps the same people either way.
            let filtered = analysis.filters.iter().filter(
                |filter| matches!(&filter.condition, Condition::NotEqual(other) if other != label),
            );
            let categorical = analysis.categorical.iter().chain(&analysis.site_categorical);
            let sex = analysis.males.iter().map(|males| &males.column);
            let columns = categorical.chain(filtered.map(|filter| &filter.column)).chain(sex);
            doubts.extend(columns.map(|column| Self::NoCategory { column, label, program }));
        }
        doubts.extend(analysis.males.iter().map(Self::Sex));
        doubts
    }

    /// Returns the error that describes the doubt and its remedy.
    pub(crate) fn error(&self) -> TableErrorKind {
        match *self {
            Self::NoCategory { column, label, program } => {
                TableErrorKind::UndeclaredNoCategory { column: column.into(), label, program }
            }
            Self::Sex(males) => TableErrorKind::UndeclaredSex(males.column.clone()),
        }
    }
}

impl PhenotypeTable {
    /// Fails if the rows of `analysis` depend on whether an undeclared label is a missing value, even
    /// if only one person has it. The error is for the site's own operator, and must not be sent on.
    ///
    /// # Errors
    ///
    /// Returns the first such label, or a column that cannot be read.
    pub fn check_own_labels(
        &self,
        samples: &[String],
        analysis: &Analysis,
    ) -> Result<(), TableError> {
        self.check_doubtful_labels(samples, analysis, 1)
    }

    /// Fails if the rows of `analysis` depend on an undeclared label that `min_people` have. The
    /// answer does not depend on whom the filters keep.
    pub(crate) fn check_doubtful_labels(
        &self,
        samples: &[String],
        analysis: &Analysis,
        min_people: usize,
    ) -> Result<(), TableError> {
        for doubt in LabelDoubt::all(analysis) {
            if self.has_doubt(&doubt, samples, min_people)? {
                return Err(self.error(doubt.error()));
            }
        }
        Ok(())
    }

    /// Returns whether `doubt` applies here, if only labels that `min_people` have are counted.
    pub(crate) fn has_doubt(
        &self,
        doubt: &LabelDoubt,
        samples: &[String],
        min_people: usize,
    ) -> Result<bool, TableError> {
        // A scan that has begun must go on with the meaning that its labels had then, and nobody
        // can add a declaration to its copy.
        if self.is_copy {
            return Ok(false);
        }
        match *doubt {
            LabelDoubt::NoCategory { column, label, .. } => {
                Ok(self.count_undeclared(column, label, samples)? >= min_people)
            }
            LabelDoubt::Sex(males) => self.has_undeclared_sex(males, samples, min_people),
        }
    }

    fn count_undeclared(
        &self,
        name: &str,
        label: &str,
        samples: &[String],
    ) -> Result<usize, TableError> {
        if self.recodings.columns.get(name).is_some_and(|all| all.contains_key(label)) {
            return Ok(0);
        }
        let found = self.gather(name, samples, |index, column, line| {
            let file = &self.files[index];
            let has_label = file.cell(&file.lines[line], column) == label;
            (has_label && self.is_needed(index, line)).then_some(())
        })?;
        Ok(found.into_iter().flatten().count())
    }

    /// Returns whether two labels would count as female, as PLINK's 2 and its 0 for unknown would.
    fn has_undeclared_sex(
        &self,
        males: &ColumnValue,
        samples: &[String],
        min_people: usize,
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
        let mut others = BTreeMap::<_, usize>::new();
        for label in labels.filter(|label| male.as_ref() != Some(label) && !is_declared(label)) {
            *others.entry(label).or_default() += 1;
        }
        others.retain(|_, people| *people >= min_people);
        let is_plink_coded =
            male.as_deref() == Some("1") && others.contains_key("0") && others.contains_key("2");
        Ok(is_plink_coded || (has_males && others.len() > 1))
    }
}
