//! Reads cells as labels, and finds those that could stand for two different ones.
//!
//! `recode.txt` outranks the dictionary's levels, and those outrank the usual reading, in which words
//! such as `null` are missing and each number has one spelling.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::without_rounding_error;

use super::cell::{code_of, is_fraction, label_of, lost_labels};
use super::decimal_mark::with_point;
use super::dictionary::{Entry, Levels};
use super::problem::BrokenRule;
use super::recode::{is_miswritten, may_stand_for, replacement};
use super::{PhenotypeTable, SampleMatches, TableError, TableFile};
use crate::limits::MAX_LEVELS;

impl PhenotypeTable {
    /// Returns a column as labels, in the order of `samples`.
    pub(crate) fn labels(
        &self,
        name: &str,
        samples: &[String],
    ) -> Result<Vec<Option<String>>, TableError> {
        if let Some(values) = self.derive(name, samples)? {
            let values = values.into_iter().map(without_rounding_error);
            return Ok(values.map(|value| label_of(value.to_string().as_bytes())).collect());
        }
        let label = self.label_reader(name);
        self.gather(name, samples, |file, column, line| {
            let file = &self.files[file];
            label(file.cell(&file.lines[line], column))
        })
    }

    /// Returns the label of the named column that a request means by `text`.
    ///
    /// A fraction keeps its spelling, since another site may tell `2019.10` from `2019.1`, unless
    /// this site's `recode.txt` or dictionary makes it the plain number.
    pub(crate) fn requested_label(&self, name: &str, text: &str) -> Option<String> {
        let text = text.trim_ascii();
        let (own, plain) = (self.label_reader(name)(text), label_of(text.as_bytes()));
        let has_rule = self.recodings.spellings.get(name).is_some_and(|all| all.contains(text));
        let is_listed = self.levels(name).is_some_and(|levels| levels.spellings.contains(text));
        let is_declared_plain = (has_rule || is_listed) && own == plain;
        match own.as_deref() == Some(text) || is_fraction(text) && !is_declared_plain {
            true => Some(text.into()),
            false => plain,
        }
    }

    /// Returns a function from a cell of the named column to its label, which is `None` if it is missing.
    pub(super) fn label_reader(&self, name: &str) -> impl Fn(&str) -> Option<String> {
        let (rules, levels) = (self.recodings.columns.get(name), self.levels(name));
        move |cell| match rules.and_then(|rules| replacement(rules, cell.as_bytes())) {
            Some(label) => label.clone(),
            None if levels.is_some_and(|it| it.verbatim.contains(cell)) => Some(cell.into()),
            None => label_of(cell.as_bytes()),
        }
    }

    /// Returns whether a declaration keeps a label of the named column from its number's usual spelling.
    pub(crate) fn parts_equal_numbers(&self, name: &str) -> bool {
        let rules = self.recodings.columns.get(name).into_iter().flat_map(|all| all.values());
        let listed = self.levels(name).into_iter().flat_map(|levels| &levels.verbatim);
        rules.flatten().chain(listed).any(|label| *label != code_of(label.as_bytes()))
    }

    /// Returns whether the dictionary calls the named column categorical.
    pub fn is_categorical(&self, name: &str) -> bool {
        self.levels(name).is_some()
    }

    /// Returns the levels of the named column, if the dictionary calls it categorical.
    pub(crate) fn levels(&self, name: &str) -> Option<&Levels> {
        match self.entry(name)? {
            Entry::Categorical(levels) => Some(levels),
            _ => None,
        }
    }

    /// Returns each different cell that the samples have in the named column, with the first of them who
    /// has it, and its file.
    fn spellings(
        &self,
        name: &str,
        matches: &SampleMatches,
    ) -> BTreeMap<&str, (usize, &TableFile)> {
        let cells = self.gather(name, &matches.samples, |file, column, line| {
            let file = &self.files[file];
            Some((file.cell(&file.lines[line], column), file))
        });
        let mut spellings = BTreeMap::new();
        for (sample, cell) in cells.unwrap_or_default().into_iter().enumerate() {
            if let Some((cell, file)) = cell {
                spellings.entry(cell).or_insert((sample, file));
            }
        }
        spellings
    }

    /// Returns a sample for whose cell it is unclear what the column's declarations mean.
    pub(super) fn find_unclear_declaration(
        &self,
        name: &str,
        matches: &SampleMatches,
    ) -> Option<(usize, BrokenRule)> {
        let codes = self.recodings.spellings.get(name);
        let has_rule = |cell: &str| codes.is_some_and(|codes| codes.contains(cell));
        let is_na_unclear = self.recodings.unclear.contains(name)
            || !has_rule("NA") && self.levels(name).is_some_and(|it| it.labels.contains("NA"));
        if codes.is_none() && !is_na_unclear {
            return None;
        }
        let mut cells = self.spellings(name, matches);
        if let Some(&(sample, _)) = cells.get("NA").filter(|_| is_na_unclear) {
            return Some((sample, BrokenRule::DeclaredNa));
        }
        let has_idle_rule =
            codes?.iter().any(|code| !code.is_ascii() && !cells.contains_key(&code[..]));
        let garbled = cells.iter().find(|(cell, (_, file))| {
            has_idle_rule && !file.is_unicode && !cell.is_ascii() && !has_rule(cell)
        });
        if let Some((_, &(sample, _))) = garbled {
            return Some((sample, BrokenRule::UnknownEncoding));
        }
        let rules = &self.recodings.columns[name];
        let is_misquoted = |cell: &str| {
            let label = replacement(rules, cell.as_bytes()).and_then(Option::as_deref);
            label.is_some_and(|label| is_miswritten(label) && !cells.contains_key(label))
        };
        if let Some((_, &(sample, _))) = cells.iter().find(|(cell, _)| is_misquoted(cell)) {
            return Some((sample, BrokenRule::QuotedLabel));
        }
        // R writes a missing value as one of these, and pandas as the other.
        for (code, other) in [("NA", ""), ("", "NA")] {
            let is_filled = rules
                .get(code)
                .and_then(Option::as_ref)
                .is_some_and(|to| to.parse::<f64>().is_ok());
            if let Some(&(sample, _)) = cells.get(other).filter(|_| is_filled && !has_rule(other)) {
                return Some((sample, BrokenRule::HalfFilled));
            }
        }
        // The slash of `1/4=0.25` parts no alternatives.
        let is_quotient = |code: &str| {
            code.contains('/')
                && rules.get(code).and_then(Option::as_deref).is_some_and(is_fraction)
        };
        for code in codes?.iter().filter(|it| !cells.contains_key(&it[..]) && !is_quotient(it)) {
            let missed = cells.iter().find(|(cell, _)| {
                may_stand_for(code, cell)
                    && label_of(cell.as_bytes()).is_some()
                    && replacement(rules, cell.as_bytes()).is_none()
                    && !rules.values().flatten().any(|target| *target == code_of(cell.as_bytes()))
            });
            let plain =
                |text: &str| code_of(with_point(text).as_deref().unwrap_or(text).as_bytes());
            if let Some((_, &(sample, _))) = missed
                && !self.written_cells(name).any(|cell| plain(cell) == plain(code))
            {
                return Some((sample, BrokenRule::MissedByCode));
            }
        }
        cells.retain(|cell, _| replacement(rules, cell.as_bytes()).is_some());
        let cell = respelt_numbers(cells.keys().copied()).find(|cell| !has_rule(cell))?;
        Some((cells[cell].0, BrokenRule::UnclearSpelling))
    }

    /// Returns a sample whose label may differ from another only in how a number is spelt, although
    /// nothing declares whether they are one.
    pub(super) fn find_unclear_label(&self, name: &str, matches: &SampleMatches) -> Option<usize> {
        let (cells, levels) = (self.spellings(name, matches), self.levels(name));
        let (label, rules) = (self.label_reader(name), self.recodings.columns.get(name));
        let is_declared = |cell: &str| {
            rules.is_some_and(|rules| replacement(rules, cell.as_bytes()).is_some())
                || levels.zip(label(cell)).is_some_and(|(all, label)| all.labels.contains(&label))
        };
        // The other spelling of a fraction may be at another site, which shares only a few levels.
        let is_padded = |cell: &&str| is_fraction(cell) && code_of(cell.as_bytes()) != *cell;
        let padded = cells.keys().copied().filter(|it| cells.len() <= MAX_LEVELS && is_padded(it));
        let cell =
            padded.chain(respelt_numbers(cells.keys().copied())).find(|it| !is_declared(it))?;
        Some(cells[cell].0)
    }

    /// Returns a sample whose label has a decimal comma where the `requested` one has a point, or the
    /// reverse. The answer does not depend on which number is requested.
    pub(super) fn find_other_mark(
        &self,
        name: &str,
        requested: &str,
        samples: &[String],
    ) -> Option<usize> {
        let has_comma = |label: &str| with_point(label).is_some();
        let has_other_mark = match is_fraction(requested) {
            true => has_comma,
            false if has_comma(requested) => is_fraction,
            false => return None,
        };
        let labels = self.labels(name, samples).ok()?;
        labels.iter().position(|label| label.as_deref().is_some_and(has_other_mark))
    }
}

/// Returns whether two of the `levels` are one fraction, with a decimal comma and without.
pub(crate) fn differ_in_decimal_mark(levels: &BTreeSet<String>) -> bool {
    let mut respelt =
        levels.iter().filter_map(|level| with_point(level)).filter(|it| is_fraction(it));
    respelt.any(|level| levels.contains(&level) || levels.contains(&code_of(level.as_bytes())))
}

/// Returns those of the different `cells` that are the same number as another.
fn respelt_numbers<'a>(cells: impl Iterator<Item = &'a str>) -> impl Iterator<Item = &'a str> {
    let numerals = cells.filter(|cell| cell.contains(|c: char| c.is_ascii_digit()));
    // Rounding gives a zero its sign, so that is no other label.
    let numerals =
        numerals.filter(|cell| !cell.starts_with('-') || code_of(cell.as_bytes()) != "0");
    lost_labels(&Vec::from_iter(numerals)).into_iter()
}
