//! Reads `dictionary.tsv`, in which the consortium says which values each column may have.
//!
//! Its columns are NAME, TYPE, MIN, MAX, LEVELS, UNIT and FORMULA. A formula adds a column. A level is
//! a label of its own, even one such as `null` or `2019.10` that would be missing or another's number.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::Serialize;

use super::cell::{is_missing, label_of, lost_labels, number};
use super::decimal_mark::with_point;
use super::file::{header_of, unquoted};
use super::formulas::Formula;
use super::separators::{Separator, is_named, with_tabs};
use super::{TableError, TableErrorKind};

/// The headings whose loss would let wrong values pass, each with the letters of others that may mean it.
const OTHER_HEADINGS: [(&str, &str); 3] = [
    ("MIN", "MIN MINIMUM MINVALUE VALUEMIN LOWER LOWERBOUND LOWERLIMIT"),
    ("MAX", "MAX MAXIMUM MAXVALUE VALUEMAX UPPER UPPERBOUND UPPERLIMIT"),
    ("LEVELS", "LEVELS LEVEL"),
];

/// What the dictionary allows in one column.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) enum Entry {
    Binary,
    Quantitative { min: Option<f64>, max: Option<f64>, unit: Option<String> },
    Categorical(Levels),
}

/// The labels that a categorical column may have. It may have any if none is listed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Levels {
    pub labels: BTreeSet<String>,
    /// Those that keep their spelling, because they would otherwise be missing or merge.
    pub verbatim: BTreeSet<String>,
    /// All of them, as the dictionary spells them.
    #[serde(skip)]
    pub spellings: BTreeSet<String>,
}

impl Levels {
    fn parse(list: &str) -> Self {
        let listed = Vec::from_iter(list.split(',').map(unquoted).filter(|it| !it.is_empty()));
        let verbatim = BTreeSet::from_iter(lost_labels(&listed).into_iter().map(String::from));
        let label = |level: &str| {
            let respelt = label_of(level.as_bytes()).filter(|_| !verbatim.contains(level));
            respelt.unwrap_or_else(|| level.into())
        };
        let labels = listed.iter().copied().map(label).collect();
        Self { labels, verbatim, spellings: listed.into_iter().map(String::from).collect() }
    }

    fn is_empty(&self) -> bool {
        self.labels.is_empty()
    }
}

impl Entry {
    /// Returns whether the column may hold `value`, which is not missing.
    pub(super) fn allows_number(&self, value: f64) -> bool {
        match self {
            Self::Binary => value == 0.0 || value == 1.0,
            Self::Quantitative { min, max, .. } => {
                min.is_none_or(|min| min <= value) && max.is_none_or(|max| value <= max)
            }
            Self::Categorical(_) => self.allows_label(&(value + 0.0).to_string()),
        }
    }

    /// Returns whether the column may hold `label`.
    pub(super) fn allows_label(&self, label: &str) -> bool {
        match self {
            Self::Categorical(levels) => levels.is_empty() || levels.labels.contains(label),
            _ => number(label.as_bytes()).is_some_and(|value| self.allows_number(value)),
        }
    }

    /// Returns whether the entry decides if `code` is a value. One without levels, or without a
    /// bound on the code's side of zero, says nothing about it.
    pub(super) fn settles(&self, code: f64) -> bool {
        match self {
            Self::Binary => true,
            Self::Quantitative { min, max, .. } => if code < 0.0 { min } else { max }.is_some(),
            Self::Categorical(levels) => !levels.is_empty(),
        }
    }

    /// Parses a line, whose `cell` in a named column is `None` if it is missing.
    fn parse<'a>(
        cell: impl Fn(&str) -> Option<&'a str>,
        separator: Separator,
    ) -> Result<Self, &'static str> {
        let parse_bound = |text: &str| {
            let respelt = with_point(text).filter(|_| separator == Separator::Each(';'));
            number(respelt.as_deref().unwrap_or(text).as_bytes())
                .ok_or("MIN or MAX is not a number")
        };
        let bound = |name| cell(name).map(parse_bound);
        let (min, max) = (bound("MIN").transpose()?, bound("MAX").transpose()?);
        let levels = Levels::parse(cell("LEVELS").unwrap_or_default());
        match &cell("TYPE").unwrap_or_default().to_ascii_lowercase()[..] {
            _ if min.zip(max).is_some_and(|(min, max)| min > max) => Err("MIN is above MAX"),
            "binary" => Ok(Self::Binary),
            "quantitative" if !levels.is_empty() => Err("only a categorical column has LEVELS"),
            "quantitative" => {
                Ok(Self::Quantitative { min, max, unit: cell("UNIT").map(String::from) })
            }
            "categorical" if levels.is_empty() && min.or(max).is_some() => {
                Err("a categorical column has LEVELS, and no MIN or MAX")
            }
            "categorical" => Ok(Self::Categorical(levels)),
            _ => Err("TYPE is not binary, quantitative or categorical"),
        }
    }
}

/// Describes the allowed values, for messages.
impl std::fmt::Display for Entry {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Binary => f.write_str("0 or 1"),
            Self::Categorical(_) => f.write_str("one of its levels"),
            Self::Quantitative { min, max, unit } => {
                f.write_str("a number")?;
                min.iter().try_for_each(|min| write!(f, " from {min}"))?;
                max.iter().try_for_each(|max| write!(f, " up to {max}"))?;
                unit.iter().try_for_each(|unit| write!(f, ", in {unit}"))
            }
        }
    }
}

/// The parsed file, which is empty if the site has none.
#[derive(Default)]
pub(crate) struct Dictionary {
    /// Each line's name, which may end in `*`, and its entry.
    entries: Vec<(String, Entry)>,
    /// The formula of each derived column.
    pub formulas: BTreeMap<String, Formula>,
    pub path: PathBuf,
    /// The file's text, with its own separators.
    pub text: String,
}

impl Dictionary {
    /// Decodes and parses the `bytes` of the file at `path`.
    pub(crate) fn read(path: &Path, bytes: Vec<u8>) -> Result<Self, TableError> {
        let text = crate::text::decode(bytes).map_err(|error| TableError::io(path, &error))?;
        Self::parse(path, &text)
    }

    fn parse(path: &Path, text: &str) -> Result<Self, TableError> {
        let separator = Separator::of(header_of(text), "NAME");
        let tabbed = with_tabs(text, separator);
        let rows = tabbed.lines().map(|line| Vec::from_iter(line.split('\t').map(unquoted)));
        let mut rows = (1..).zip(rows).filter(|(_, row)| {
            !row[0].starts_with("##") && row.iter().any(|cell| !cell.is_empty())
        });
        let (line, header) = rows.next().unwrap_or((1, Vec::new()));
        let column = |name: &str| header.iter().position(|cell| is_named(cell, name));
        let error =
            |line, problem| TableError::new(path, TableErrorKind::NotAnEntry { line, problem });
        if column("NAME").and(column("TYPE")).is_none() {
            return Err(error(line, "the header lacks NAME or TYPE"));
        }
        let is_miswritten = |(name, others): (&str, &str)| {
            let is_like = |cell: &&str| {
                let words = Vec::from_iter(cell.split(|c: char| !c.is_ascii_alphabetic()));
                // A bound's word may have others after it, as in `Min (incl.)`.
                let is_start = |other| name != "LEVELS" && is_named(words[0], other);
                others.split(' ').any(|it| is_named(&words.concat(), it) || is_start(it))
            };
            column(name).is_none() && header.iter().any(is_like)
        };
        if OTHER_HEADINGS.into_iter().any(is_miswritten) {
            return Err(error(line, "a heading may be meant for MIN, MAX or LEVELS"));
        }
        let (mut entries, mut names) = (Vec::<(String, Entry)>::new(), BTreeSet::new());
        let mut formulas = BTreeMap::new();
        for (line, row) in rows.filter(|(_, row)| !row[0].starts_with('#')) {
            // R writes a row's number before its cells, and gives that column no header.
            let is_numbered =
                row.len() == header.len() + 1 && row[0].parse() == Ok(entries.len() + 1);
            let row = &row[usize::from(is_numbered)..];
            let written = |name: &str| row.get(column(name)?).copied().filter(|it| !it.is_empty());
            let cell = |name: &str| written(name).filter(|it| !is_missing(it.as_bytes()));
            let name = written("NAME").ok_or_else(|| error(line, "NAME is empty"))?;
            if name == "*" {
                let problem = "a NAME of * alone would hide any misspelt line. Name the columns, or \
                               their first letters as in PC*";
                return Err(error(line, problem));
            }
            if !names.insert(name) {
                return Err(error(line, "an earlier line has the same NAME"));
            }
            let at_line = |problem| error(line, problem);
            entries.push((name.into(), Entry::parse(cell, separator).map_err(at_line)?));
            // Spaces would otherwise cut `a + b` down to `a`.
            let is_too_long = row.iter().skip(header.len()).any(|cell| !cell.is_empty());
            if is_too_long && column("FORMULA").is_some() {
                return Err(at_line("it has more cells than the header"));
            }
            if let Some(text) = cell("FORMULA") {
                formulas.insert(name.into(), Formula::new(name, text, line).map_err(at_line)?);
            }
        }
        let is_nested = |it: &&Formula| it.inputs().iter().any(|&name| formulas.contains_key(name));
        if let Some(formula) = formulas.values().find(is_nested) {
            let problem =
                "FORMULA reads a column that has a formula. Write that one out in brackets";
            return Err(error(formula.line, problem));
        }
        Ok(Self { entries, formulas, path: path.into(), text: text.into() })
    }

    /// Returns the levels that change how a site's cells are read, each with its line's name.
    pub(crate) fn verbatim_levels(&self) -> Vec<(&String, &BTreeSet<String>)> {
        let levels = self.entries.iter().filter_map(|(name, entry)| match entry {
            Entry::Categorical(levels) => Some((name, &levels.verbatim)),
            _ => None,
        });
        levels.filter(|(_, verbatim)| !verbatim.is_empty()).collect()
    }

    /// Returns whether a line has the column's own name, and not only a pattern for it.
    pub(super) fn names(&self, column: &str) -> bool {
        self.entries.iter().any(|(name, _)| name == column)
    }

    /// Returns a column's entry: that with its exact name, or else the longest pattern that fits.
    pub(crate) fn entry(&self, column: &str) -> Option<&Entry> {
        let rank = |name: &str| match name.strip_suffix('*') {
            _ if name == column => Some(usize::MAX),
            prefix => prefix.filter(|prefix| column.starts_with(prefix)).map(str::len),
        };
        let fitting = self.entries.iter().filter_map(|(name, entry)| Some((rank(name)?, entry)));
        fitting.max_by_key(|&(rank, _)| rank).map(|(_, entry)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(lines: &str) -> Result<Dictionary, TableError> {
        Dictionary::parse(Path::new("d"), &format!("NAME TYPE MIN MAX LEVELS UNIT\n{lines}"))
    }

    #[test]
    fn an_exact_name_outranks_a_pattern_and_a_long_pattern_a_short_one() {
        let lines = "P* categorical NA NA a,1.0 NA\nPCOS binary\nPC* quantitative -1 1 NA sd";
        let dictionary = parse(lines).unwrap();
        let described =
            ["PCOS", "PC1", "Plate", "age"].map(|it| dictionary.entry(it).map(Entry::to_string));
        assert_eq!(
            described.each_ref().map(Option::as_deref),
            [
                Some("0 or 1"),
                Some("a number from -1 up to 1, in sd"),
                Some("one of its levels"),
                None
            ]
        );
        assert!(dictionary.entry("Plate").unwrap().allows_number(1.0));
    }

    #[test]
    fn the_row_numbers_of_r_are_no_names() {
        let dictionary = parse(r#""1" "y" "binary" NA NA NA NA"#).unwrap();
        assert_eq!(dictionary.entry("y"), Some(&Entry::Binary));
    }

    #[test]
    fn a_malformed_line_is_named() {
        for line in [
            "y number",
            "y quantitative 2 1",
            "y quantitative low",
            "x binary",
            "* quantitative",
            "y categorical 0 9",
        ] {
            let error = parse(&format!("x binary\n{line}")).err().unwrap().to_string();
            assert!(error.starts_with("d: line 3: "), "{error}");
        }
    }
}
