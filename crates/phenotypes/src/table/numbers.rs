//! Parses a table's columns as numbers, and applies the codes for missing values.

use std::collections::BTreeSet;

use super::cell::{label_of, number, unquoted};
use super::file::TableFile;
use super::missing_codes::{MissingCodes, PLINK_MISSING, has_other_code, has_plink_code};
use super::{NumericColumn, PhenotypeTable, TableError, TableErrorKind};

impl PhenotypeTable {
    /// Parses those of the columns that are not parsed yet, in one pass over each file.
    pub(crate) fn parse_numbers(&self, names: &[&str]) -> Result<(), TableError> {
        let mut wanted = vec![BTreeSet::new(); self.files.len()];
        for name in names {
            for (file, column) in self.locations(name)? {
                if self.parsed[file][column].get().is_none() {
                    wanted[file].insert(column);
                }
            }
        }
        for ((file, parsed), columns) in self.files.iter().zip(&self.parsed).zip(wanted) {
            let columns = Vec::from_iter(columns);
            for (&column, result) in columns.iter().zip(self.parse_columns(file, &columns)) {
                let values = result?;
                parsed[column].get_or_init(|| values);
            }
        }
        Ok(())
    }

    /// Calls `visit` with each column's name, codes and numbers in the order of `samples`, or with `None`
    /// if it does not hold numbers. Nothing is cached, because a file can have thousands of columns.
    pub(crate) fn for_each_column(
        &self,
        samples: &[String],
        mut visit: impl FnMut(&str, Option<(&[f64], MissingCodes)>),
    ) {
        /// The number of columns that are parsed in one pass over a file, which bounds the memory.
        const PASS_COLUMNS: usize = 64;
        let mut unvisited: BTreeSet<_> = self.names.iter().collect();
        for (file, matches) in self.files.iter().zip(&self.matches(samples).by_file) {
            let columns = (0..file.names.len()).filter(|&at| unvisited.remove(&file.names[at]));
            for columns in columns.collect::<Vec<_>>().chunks(PASS_COLUMNS) {
                for (&column, parsed) in columns.iter().zip(self.parse_columns(file, columns)) {
                    let in_order = |parsed: &NumericColumn| -> Vec<f64> {
                        let value = |line: &Option<usize>| line.map(|line| parsed.values[line]);
                        matches.lines.iter().map(|line| value(line).unwrap_or(f64::NAN)).collect()
                    };
                    let values = parsed.as_ref().ok().map(in_order);
                    let codes = parsed.ok().map(|parsed| parsed.codes);
                    visit(&file.names[column], values.as_deref().zip(codes));
                }
            }
        }
    }

    /// Parses `columns`, which are in ascending order, and applies the codes for missing values.
    fn parse_columns(
        &self,
        file: &TableFile,
        columns: &[usize],
    ) -> Vec<Result<NumericColumn, TableError>> {
        let replacements: Vec<_> =
            columns.iter().map(|&column| self.replacements.get(&file.names[column])).collect();
        let mut parsed = vec![Ok(Vec::new()); columns.len()];
        for line in file.lines.iter().filter(|_| !columns.is_empty()) {
            let (mut cells, mut next) = (file.raw_cells(line), 0);
            for ((&column, values), replacements) in
                columns.iter().zip(&mut parsed).zip(&replacements)
            {
                let cell = unquoted(cells.nth(column - next).unwrap_or_default());
                next = column + 1;
                let value = match replacements.and_then(|all| all.get(&label_of(cell)?)) {
                    Some(replacement) => number(replacement.as_deref().unwrap_or("NA").as_bytes()),
                    None => number(cell),
                };
                match (&mut *values, value) {
                    (Ok(values), Some(value)) => values.push(value),
                    (Ok(_), None) => *values = Err(line.number),
                    (Err(_), _) => {}
                }
            }
        }
        let finish = |(&column, values): (&usize, Result<Vec<f64>, usize>)| {
            let name = &file.names[column];
            let not_a_number = |line| TableErrorKind::NotANumber { line, column: name.clone() };
            let mut values = values.map_err(|line| file.error(not_a_number(line)))?;
            let has_plink_code = !self.declares(name, PLINK_MISSING) && has_plink_code(&values);
            let coded =
                values.iter_mut().filter(|value| has_plink_code && **value == PLINK_MISSING);
            coded.for_each(|value| *value = f64::NAN);
            let has_other_code = has_other_code(&values, |code| self.declares(name, code));
            Ok(NumericColumn { values, codes: MissingCodes { has_plink_code, has_other_code } })
        };
        columns.iter().zip(parsed).map(finish).collect()
    }
}
