//! Parses a table's columns as numbers, after the replacements that the site has declared.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::cell::{is_missing, number, unquoted};
use super::recode::replacement;
use super::{PhenotypeTable, TableError, TableErrorKind};

/// The most columns that stay parsed, unless one request needs more. A week's thirty traits and
/// their covariates fit. Without a limit, a gateway would grow with every trait that is scanned.
const MAX_PARSED_COLUMNS: usize = 64;

/// How many further columns are parsed with one that continues a sequence. They leave room for the covariates.
const READ_AHEAD_COLUMNS: usize = 23;

/// A column continues a sequence if one of this many before it is parsed. Several threads take turns in any order.
const MAX_SEQUENCE_GAP: usize = 8;

/// The index of a file, and of a column in it.
type Location = (usize, usize);

/// A column's numbers, in the order of its file's lines.
type NumericColumn = Vec<f64>;

/// The columns that were asked for last, with the least recently used first.
#[derive(Default)]
pub(super) struct ParsedColumns {
    latest: Mutex<Vec<(Location, Arc<NumericColumn>)>>,
    /// Is held while a wide table is parsed, so that several threads do not read the same columns ahead.
    turn: Mutex<()>,
}

impl ParsedColumns {
    fn lock(&self) -> MutexGuard<'_, Vec<(Location, Arc<NumericColumn>)>> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get(&self, wanted: Location) -> Option<Arc<NumericColumn>> {
        self.lock().iter().find(|(at, _)| *at == wanted).map(|(_, column)| column.clone())
    }

    fn keep(&self, used: &BTreeMap<Location, Arc<NumericColumn>>) {
        let mut columns = self.lock();
        columns.retain(|(at, _)| !used.contains_key(at));
        let excess = columns.len().saturating_sub(MAX_PARSED_COLUMNS.saturating_sub(used.len()));
        columns.drain(..excess);
        columns.extend(used.clone());
    }
}

impl PhenotypeTable {
    /// Returns the named columns as numbers. Those that are not cached are parsed in one pass over
    /// each file.
    pub(super) fn numeric_columns(
        &self,
        names: &[&str],
    ) -> Result<BTreeMap<Location, Arc<NumericColumn>>, TableError> {
        let is_wide = self.files.iter().any(|file| file.names.len() > MAX_PARSED_COLUMNS);
        let is_lacking = |name: &&str| {
            self.locations(name).into_iter().flatten().any(|at| self.parsed.get(at).is_none())
        };
        let _turn = (is_wide && names.iter().any(is_lacking)).then(|| self.parsed.turn.lock());
        let (mut found, mut wanted) = (BTreeMap::new(), vec![BTreeSet::new(); self.files.len()]);
        for name in names {
            for (file, column) in self.locations(name)? {
                match self.parsed.get((file, column)) {
                    Some(values) => _ = found.insert((file, column), values),
                    None => _ = wanted[file].insert(column),
                }
            }
        }
        let mut ahead = BTreeMap::new();
        for (index, columns) in wanted.into_iter().enumerate() {
            let all = Vec::from_iter(&columns | &self.read_ahead(index, &columns));
            for (&column, result) in all.iter().zip(self.parse_columns(index, &all)) {
                if columns.contains(&column) {
                    found.insert((index, column), Arc::new(result?));
                } else if let Ok(values) = result {
                    ahead.insert((index, column), Arc::new(values));
                }
            }
        }
        if !ahead.is_empty() {
            self.parsed.keep(&ahead);
        }
        self.parsed.keep(&found);
        Ok(found)
    }

    /// Returns the columns that follow the `wanted` one of a file, if one just before it was used lately. A study
    /// usually takes its traits in the file's order, and reaching a line costs far more than parsing a cell.
    fn read_ahead(&self, file: usize, wanted: &BTreeSet<usize>) -> BTreeSet<usize> {
        let width = self.files[file].names.len();
        let is_parsed = |column: usize| self.parsed.get((file, column)).is_some();
        let last = wanted.last().filter(|_| width > MAX_PARSED_COLUMNS);
        let used =
            last.and_then(|&it| (0..it).rev().take(MAX_SEQUENCE_GAP).find(|&it| is_parsed(it)));
        let following =
            used.into_iter().flat_map(|it| (it + 1..width).take(1 + READ_AHEAD_COLUMNS));
        following.filter(|&it| !is_parsed(it)).collect()
    }

    /// Returns the named one of the `parsed` columns in the order of `samples`.
    pub(super) fn join_numbers(
        &self,
        name: &str,
        samples: &[String],
        parsed: &BTreeMap<Location, Arc<NumericColumn>>,
    ) -> Result<Vec<f64>, TableError> {
        let value = |file, column, line: usize| {
            Some(parsed.get(&(file, column))?[line]).filter(|value| !value.is_nan())
        };
        let values = self.gather(name, samples, value)?;
        Ok(values.into_iter().map(|value| value.unwrap_or(f64::NAN)).collect())
    }

    /// Parses columns together, ahead of their use one by one.
    pub(crate) fn parse_numbers(&self, names: &[&str]) -> Result<(), TableError> {
        self.numeric_columns(names).map(drop)
    }

    /// Calls `visit` with each column's name and its numbers in the order of `samples`, or with `None`
    /// if it does not hold numbers. Only those that both files have pass through the cache, because a file
    /// can have thousands of columns.
    pub(crate) fn for_each_column(
        &self,
        samples: &[String],
        mut visit: impl FnMut(&str, Option<&[f64]>),
    ) {
        /// The number of columns that are parsed in one pass over a file, which bounds the memory.
        const PASS_COLUMNS: usize = 64;
        let mut unvisited: BTreeSet<_> = self.names.iter().collect();
        let all = self.matches(samples);
        let samples = &all.samples;
        for (index, matches) in all.by_file.iter().enumerate() {
            let file = &self.files[index];
            let columns = (0..file.names.len()).filter(|&at| unvisited.remove(&file.names[at]));
            for columns in columns.collect::<Vec<_>>().chunks(PASS_COLUMNS) {
                let parsed = self.parse_columns(index, columns);
                let numeric = columns.iter().zip(&parsed).filter(|(_, parsed)| parsed.is_ok());
                let mut shared = Vec::from_iter(numeric.map(|(&column, _)| &*file.names[column]));
                shared.retain(|name| self.locations(name).is_ok_and(|all| all.len() > 1));
                let in_both = self.numeric_columns(&shared).ok();
                for (&column, parsed) in columns.iter().zip(parsed) {
                    let name = &*file.names[column];
                    if let Some(in_both) = in_both.as_ref().filter(|_| shared.contains(&name))
                        && let Ok(joined) = self.join_numbers(name, samples, in_both)
                    {
                        visit(name, Some(&joined));
                        continue;
                    }
                    let in_order = |parsed: &NumericColumn| -> Vec<f64> {
                        let value = |line: &Option<usize>| line.map(|line| parsed[line]);
                        matches.lines.iter().map(|line| value(line).unwrap_or(f64::NAN)).collect()
                    };
                    let is_alone = !shared.contains(&name);
                    let values = match parsed {
                        Ok(parsed) if is_alone => Some(in_order(&parsed)),
                        Ok(_) => self.numbers(&[name], samples).ok().and_then(|mut all| all.pop()),
                        Err(_) => None,
                    };
                    visit(name, values.as_deref());
                }
            }
        }
        for name in unvisited {
            visit(name, self.derive(name, samples).ok().flatten().as_deref());
        }
    }

    /// Parses `columns` of the file at `index`, which are in ascending order.
    fn parse_columns(
        &self,
        index: usize,
        columns: &[usize],
    ) -> Vec<Result<NumericColumn, TableError>> {
        let file = &self.files[index];
        let declared = Vec::from_iter(columns.iter().map(|&column| {
            let name = &file.names[column];
            // A level such as `null` is a label, and so not a missing number.
            let levels = self.levels(name).into_iter().flat_map(|levels| &levels.verbatim);
            let words = Vec::from_iter(levels.filter(|level| is_missing(level.as_bytes())));
            (self.recodings.columns.get(name), words)
        }));
        let mut parsed = vec![Ok(Vec::new()); columns.len()];
        for (at, line) in file.lines.iter().enumerate().filter(|_| !columns.is_empty()) {
            let cells = file.raw_cells_in(line, columns).map(unquoted);
            for ((cell, values), (replacements, words)) in cells.zip(&mut parsed).zip(&declared) {
                let value = match replacements.and_then(|all| replacement(all, cell)) {
                    Some(None) => Some(f64::NAN),
                    Some(Some(label)) => number(label.as_bytes()).filter(|value| !value.is_nan()),
                    None if words.iter().any(|word| word.as_bytes() == cell) => None,
                    None => number(cell),
                };
                match (&mut *values, value) {
                    (Ok(values), Some(value)) => values.push(value),
                    (Ok(values), None) if !self.is_needed(index, at) => values.push(f64::NAN),
                    (Ok(_), None) => *values = Err(line.number),
                    (Err(_), _) => {}
                }
            }
        }
        let finish = |(&column, values): (&usize, Result<Vec<f64>, usize>)| {
            let name = &file.names[column];
            let not_a_number = |line| TableErrorKind::NotANumber { line, column: name.clone() };
            values.map_err(|line| file.error(not_a_number(line)))
        };
        columns.iter().zip(parsed).map(finish).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_columns_that_were_used_last_stay_parsed() {
        let names: Vec<_> = (0..3 * MAX_PARSED_COLUMNS).map(|index| format!("x{index}")).collect();
        let values: Vec<_> = (0..names.len()).map(|index| index.to_string()).collect();
        let text = format!("IID {}\nonly {}\n", names.join(" "), values.join(" "));
        let table = PhenotypeTable::new(vec![("file".into(), text.into())], None, vec![]).unwrap();
        let covariate = table.numeric_columns(&["x0"]).unwrap().pop_first().unwrap();
        for (index, name) in names.iter().enumerate() {
            let numbers = table.numbers(&[name, "x0"], &["only".into()]).unwrap();
            assert_eq!(numbers, [[index as f64], [0.0]]);
        }
        assert_eq!(table.parsed.lock().len(), MAX_PARSED_COLUMNS);
        assert!(Arc::ptr_eq(&table.parsed.get(covariate.0).unwrap(), &covariate.1));
    }
}
