//! Checks a column's values against what the consortium and the site have declared.
//!
//! A column that fails cannot be scanned until its site corrects or declares the value. No check
//! changes how a value is read.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::PoisonError;

use cofit_core::{Analysis, ColumnValue};

use super::dictionary::Entry;
use super::likely_codes::{CODE_WORDS, likely_codes};
use super::{PhenotypeTable, SampleMatches, label_of, number};
use crate::limits::{MAX_LEVELS, MIN_SAMPLES};

/// A value that keeps its column from being scanned.
///
/// It displays as the column, the rule and the remedy, which may be sent to the analyst. Only
/// [`Self::for_operator`] gives the line and the value.
pub struct ValueProblem {
    column: String,
    rule: BrokenRule,
    file: PathBuf,
    line: usize,
    value: String,
}

/// The rule that a value breaks.
enum BrokenRule {
    OutsideEntry(Entry),
    /// The value is the result of the column's formula.
    DerivedOutsideEntry(Entry),
    LikelyCode,
    FilesDiffer,
    /// In the column of `--males`, a second label would count as female.
    UnknownSex,
}

impl ValueProblem {
    /// Returns the name of the value's column.
    pub fn column(&self) -> &str {
        &self.column
    }

    /// Describes the problem with its file, line and value. The text must not leave the site.
    pub fn for_operator(&self) -> String {
        let Self { file, line, value, rule, .. } = self;
        let allowed = match rule {
            BrokenRule::OutsideEntry(entry) | BrokenRule::DerivedOutsideEntry(entry) => {
                format!(", which is not {entry}")
            }
            _ => String::new(),
        };
        format!("{}: line {line} has `{value:.40}`{allowed}: {self}", file.display())
    }
}

impl std::fmt::Display for ValueProblem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = &self.column;
        match self.rule {
            BrokenRule::OutsideEntry(Entry::Binary) => write!(
                f,
                "column {name} has a value other than 0 and 1, although dictionary.tsv calls it \
                 binary. The site corrects it, or declares its codes with a line like \
                 `{name} 1=0 2=1 0=NA` or `{name} CODE=NA` in recode.txt, beside its phenotype file"
            ),
            BrokenRule::OutsideEntry(_) => write!(
                f,
                "column {name} has a value that its entry in dictionary.tsv does not allow. The site \
                 corrects the value or its unit, or declares a code with a line like \
                 `{name} CODE=NA` in recode.txt, beside its phenotype file"
            ),
            BrokenRule::DerivedOutsideEntry(_) => write!(
                f,
                "the formula of column {name} gives a value that its entry in dictionary.tsv does not \
                 allow. The site checks the values, codes and units of the columns that it reads"
            ),
            BrokenRule::LikelyCode => write!(
                f,
                "column {name} has what may be a code for a missing value, such as -9 or NONE. The \
                 site adds the line `{name} CODE=NA` to recode.txt, beside its phenotype file, or \
                 `{name} CODE=CODE` if it is a true value"
            ),
            BrokenRule::FilesDiffer => write!(
                f,
                "column {name} differs between the phenotype file and the covariate file, or is \
                 missing in only one of them. The site keeps the column in one file, or declares a \
                 code with a line like `{name} CODE=NA` in recode.txt"
            ),
            BrokenRule::UnknownSex => write!(
                f,
                "column {name} has several labels besides that of the males, and all would count as \
                 female. The site declares the one for an unknown sex with a line like `{name} 0=NA` \
                 in recode.txt, or with `{name} 0=0` if those people are not male"
            ),
        }
    }
}

impl PhenotypeTable {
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
        for name in names.filter(|&name| !sound().contains(name)) {
            let numbers =
                self.numbers(&[name], &matches.samples).ok().and_then(|mut all| all.pop());
            match self.problem_in(name, &matches, numbers.as_deref()) {
                None => sound().insert(name.into()),
                problem => return problem,
            };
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
            let problem = self.locate(name, matches, sample, rule)?;
            return Some(ValueProblem { value: numbers[sample].to_string(), ..problem });
        }
        if let Some(sample) = self.find_difference(name, matches) {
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
        codes.retain(|&code| is_open(&code.to_string(), code));
        let coded = numbers.iter().position(|value| codes.contains(value));
        let coded = coded
            .or_else(|| find_label(&|it| CODE_WORDS.contains(&it) && is_open(it, f64::NAN)))?;
        self.locate(name, matches, coded, BrokenRule::LikelyCode)
    }

    /// Returns the first sample who has a line in both files, with different values in the column.
    fn find_difference(&self, name: &str, matches: &SampleMatches) -> Option<usize> {
        let [one, other] = self.locations(name).ok()?[..] else { return None };
        (0..matches.samples.len()).find(|&sample| {
            let cell = |(file, column): (usize, usize)| {
                let line = matches.by_file[file].lines[sample]?;
                Some(self.files[file].cell(&self.files[file].lines[line], column))
            };
            let differ = |(a, b)| a != b && self.label(name, a) != self.label(name, b);
            cell(one).zip(cell(other)).is_some_and(differ)
        })
    }

    /// Returns a sample whose label is the second that would count as female, as PLINK's 0 for an
    /// unknown sex would beside its 2.
    fn find_unknown_sex(&self, males: &ColumnValue, samples: &[String]) -> Option<usize> {
        let (name, male) = (&males.column, label_of(males.label.as_bytes()));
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
        let is_doubtful = (2..=MAX_LEVELS).contains(&others.len()) && (has_males || is_plink_coded);
        let rarest =
            others.into_iter().filter(|_| is_doubtful).min_by_key(|&label| people(label))?;
        labels.iter().position(|label| label.as_ref() == Some(rarest))
    }

    /// Returns whether `recode.txt` gives `label` as the meaning of something in the named column.
    fn is_declared_value(&self, name: &str, label: &str) -> bool {
        let replacements = self.recodings.columns.get(name);
        replacements.is_some_and(|all| all.values().flatten().any(|to| to == label))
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
        let (file, line, column) =
            self.locations(written).ok()?.into_iter().rev().find_map(|(index, column)| {
                let file = &self.files[index];
                Some((file, &file.lines[matches.by_file[index].lines[sample]?], column))
            })?;
        let value = file.cell(line, column).into();
        Some(ValueProblem {
            column: name.into(),
            rule,
            file: file.path.clone(),
            line: line.number,
            value,
        })
    }
}
