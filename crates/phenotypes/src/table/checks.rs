//! Checks a column's values against what the consortium and the site have declared.
//!
//! A column that fails cannot be scanned until its site corrects or declares the value. No check
//! changes how a value is read.

use std::collections::BTreeSet;
use std::sync::PoisonError;

use cofit_core::{Analysis, ColumnValue, Condition};

use super::cell::{code_of, is_missing};
use super::likely_codes::{PLINK_CODE, is_code_word, likely_codes};
use super::problem::{BrokenRule, ValueProblem};
use super::{PhenotypeTable, SampleMatches, number};
use crate::limits::{MAX_LEVELS, MIN_SAMPLES};

/// Returns the columns that `analysis` reads as labels, each with any label that it asks for.
fn label_columns(analysis: &Analysis) -> impl Iterator<Item = (&String, Option<&String>)> {
    let filters = analysis.filters.iter().filter_map(|filter| match &filter.condition {
        Condition::Equal(label) | Condition::NotEqual(label) => Some((&filter.column, Some(label))),
        _ => None,
    });
    let selectors = analysis.stratum.iter().chain(&analysis.males);
    let covariates = analysis.categorical.iter().chain(&analysis.site_categorical);
    let covariates = covariates.map(|name| (name, None));
    covariates.chain(selectors.map(|it| (&it.column, Some(&it.label)))).chain(filters)
}

impl PhenotypeTable {
    /// Returns whether this site takes a label that `analysis` asks of the named column for another spelling, such as
    /// `1.0` for `1`.
    pub fn respells_a_label(&self, name: &str, analysis: &Analysis) -> bool {
        let mut labels = label_columns(analysis).filter_map(|it| it.1.filter(|_| it.0 == name));
        self.has(name) && labels.any(|text| self.requested_label(name, text).as_ref() != Some(text))
    }

    /// Returns the first problem that `samples` have in the columns of `analysis`. The answer does not
    /// depend on whom its filters keep.
    pub fn value_problem(&self, samples: &[String], analysis: &Analysis) -> Option<ValueProblem> {
        // A copy was checked when its scan began, and nobody can add a declaration to it.
        if self.is_copy {
            return None;
        }
        let matches = self.matches(samples);
        let sound = || matches.sound_columns.lock().unwrap_or_else(PoisonError::into_inner);
        // This only saves passes over the file. The columns that hold text are read again below.
        self.parse_numbers(&analysis.numeric_columns()).ok();
        let names = analysis.columns().flat_map(|name| self.with_inputs(name));
        for name in names.filter(|&name| !sound().contains(name) && self.score(name).is_none()) {
            let numbers =
                self.numbers(&[name], &matches.samples).ok().and_then(|mut all| all.pop());
            match self.problem_in(name, &matches, numbers.as_deref()) {
                None => sound().insert(name.into()),
                problem => return problem,
            };
        }
        for (name, label) in label_columns(analysis) {
            if let Some(sample) = self.find_unclear_label(name, &matches) {
                return self.locate(name, &matches, sample, BrokenRule::UnclearSpelling);
            } else if let Some(sample) =
                label.and_then(|it| self.find_other_mark(name, it, samples))
            {
                return self.locate(name, &matches, sample, BrokenRule::OtherMark);
            }
        }
        let males = analysis.males.as_ref()?;
        let sample = self.find_unknown_sex(males, &matches.samples)?;
        self.locate(&males.column, &matches, sample, BrokenRule::UnknownSex)
    }

    /// Returns the first problem that `samples` have in each of the table's columns.
    pub fn value_problems(&self, samples: &[String]) -> Vec<ValueProblem> {
        let (matches, mut problems) = (self.matches(samples), Vec::new());
        self.for_each_column(samples, |name, numbers| {
            problems.extend(self.problem_in(name, &matches, numbers));
        });
        problems
    }

    /// Returns each line of `recode.txt` that names a column which the files lack, with that name.
    pub fn recodings_without_column(&self) -> impl Iterator<Item = (usize, &str)> {
        let lines = self.recodings.lines.iter().map(|(name, &line)| (line, name.as_str()));
        lines.filter(|(_, name)| !self.has(name))
    }

    /// Checks the named column, given its `numbers` unless it holds text.
    fn problem_in(
        &self,
        name: &str,
        matches: &SampleMatches,
        numbers: Option<&[f64]>,
    ) -> Option<ValueProblem> {
        // Codes are sought in a formula's inputs, where they can be declared.
        if self.formula(name).is_some() {
            let (entry, numbers) = (self.entry(name)?, numbers?);
            let sample = numbers.iter().position(|&it| !it.is_nan() && !entry.allows_number(it))?;
            let rule = BrokenRule::DerivedOutsideEntry(entry.clone());
            let mut problem = self.locate(name, matches, sample, rule)?;
            problem.value = numbers[sample].to_string();
            return Some(problem);
        }
        if let Some(problem) = self.find_unclear_number(name) {
            return Some(problem);
        } else if let Some((sample, rule)) = self.find_unclear_declaration(name, matches) {
            return self.locate(name, matches, sample, rule);
        } else if let Some(sample) = self.find_difference(name, matches) {
            return self.locate(name, matches, sample, BrokenRule::FilesDiffer);
        }
        let labels = match numbers {
            Some(_) => Vec::new(),
            None => self.labels(name, &matches.samples).ok()?,
        };
        let find_label = |is_wanted: &dyn Fn(&str) -> bool| {
            labels.iter().position(|label| label.as_deref().is_some_and(is_wanted))
        };
        let entry = self.entry(name);
        if let Some(entry) = entry {
            let is_outside = |&value: &f64| !value.is_nan() && !entry.allows_number(value);
            let outside = numbers.unwrap_or_default().iter().position(is_outside);
            if let Some(sample) = outside.or_else(|| find_label(&|it| !entry.allows_label(it))) {
                return self.locate(name, matches, sample, BrokenRule::OutsideEntry(entry.clone()));
            }
        }
        let as_number = |label: &Option<String>| number(label.as_ref()?.as_bytes());
        let among_labels =
            Vec::from_iter(labels.iter().map(|it| as_number(it).unwrap_or(f64::NAN)));
        let numbers = numbers.unwrap_or(&among_labels);
        let is_open = |label: &str, code: f64| {
            !self.is_declared_value(name, label) && entry.is_none_or(|entry| !entry.settles(code))
        };
        let mut codes = likely_codes(numbers);
        let levels = self.levels(name);
        codes.retain(|&code| is_open(&code.to_string(), code));
        // A bound says only that -9 could be true, which is when PLINK's code does most harm.
        if numbers.contains(&PLINK_CODE)
            && levels.is_none_or(|levels| levels.labels.is_empty())
            && !self.is_declared_value(name, &PLINK_CODE.to_string())
            && !self.has_missing_cell(name)
        {
            codes.push(PLINK_CODE);
        }
        let coded = numbers.iter().position(|value| codes.contains(value));
        let coded =
            coded.or_else(|| find_label(&|it| is_code_word(it) && is_open(it, f64::NAN)))?;
        self.locate(name, matches, coded, BrokenRule::LikelyCode)
    }

    /// Returns whether the named column shows how its file writes a missing value.
    fn has_missing_cell(&self, name: &str) -> bool {
        self.written_cells(name).any(|cell| is_missing(cell.as_bytes()))
    }

    /// Returns a number of the named column whose point or comma may separate thousands.
    fn find_unclear_number(&self, name: &str) -> Option<ValueProblem> {
        self.locations(name).ok()?.into_iter().find_map(|(file, column)| {
            let file = &self.files[file];
            let is_categorical = |name: &str| self.levels(name).is_some();
            let line = &file.lines[file.unclear_number(column, is_categorical)?];
            Some(ValueProblem::new(name, BrokenRule::UnclearMark, (file, line, column)))
        })
    }

    /// Returns the first sample who has a line in both files, with different values in the column.
    fn find_difference(&self, name: &str, matches: &SampleMatches) -> Option<usize> {
        let [one, other] = self.locations(name).ok()?[..] else { return None };
        let label = self.label_reader(name);
        (0..matches.samples.len()).find(|&sample| {
            let cell = |(file, column): (usize, usize)| {
                let line = matches.by_file[file].lines[sample]?;
                Some(self.files[file].cell(&self.files[file].lines[line], column))
            };
            let differ = |(a, b)| a != b && label(a) != label(b);
            cell(one).zip(cell(other)).is_some_and(differ)
        })
    }

    /// Returns a sample whose label is the second that would count as female, as PLINK's 0 for an
    /// unknown sex would beside its 2.
    fn find_unknown_sex(&self, males: &ColumnValue, samples: &[String]) -> Option<usize> {
        let (name, male) = (&males.column, self.requested_label(&males.column, &males.label));
        let labels = self.labels(name, samples).ok()?;
        let replacements = self.recodings.columns.get(name);
        let is_confirmed = |label: &String| {
            replacements.and_then(|all| all.get(label)).is_some_and(|to| to.as_ref() == Some(label))
        };
        let mut others = BTreeSet::from_iter(labels.iter().flatten());
        others.retain(|&label| male.as_ref() != Some(label) && !is_confirmed(label));
        // The answer must not show whether a few people have the label that the analyst gave.
        let has_males = labels.iter().filter(|&label| *label == male).count() >= MIN_SAMPLES;
        let is_plink_coded = male.as_deref() == Some("1") && others.iter().copied().eq(["0", "2"]);
        let people = |wanted| labels.iter().filter(move |it| it.as_ref() == Some(wanted)).count();
        let has_both_sexes = others.iter().filter(|&&it| people(it) >= MIN_SAMPLES).count() > 1;
        let is_doubtful = (2..=MAX_LEVELS).contains(&others.len())
            && (has_males || has_both_sexes || is_plink_coded);
        let rarest =
            others.into_iter().filter(|_| is_doubtful).min_by_key(|&label| people(label))?;
        labels.iter().position(|label| label.as_ref() == Some(rarest))
    }

    /// Returns whether `recode.txt` gives `label` as the meaning of something in the named column.
    fn is_declared_value(&self, name: &str, label: &str) -> bool {
        let replacements = self.recodings.columns.get(name);
        replacements
            .is_some_and(|all| all.values().flatten().any(|to| code_of(to.as_bytes()) == label))
    }

    /// Finds the cell in which `sample` breaks a `rule` of the named column. For a derived column, it is
    /// that of the first input.
    fn locate(
        &self,
        name: &str,
        matches: &SampleMatches,
        sample: usize,
        rule: BrokenRule,
    ) -> Option<ValueProblem> {
        let written = self.with_inputs(name).next()?;
        let cell =
            self.locations(written).ok()?.into_iter().rev().find_map(|(index, column)| {
                let file = &self.files[index];
                Some((file, &file.lines[matches.by_file[index].lines[sample]?], column))
            })?;
        Some(ValueProblem::new(name, rule, cell))
    }
}
