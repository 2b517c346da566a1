//! A table whose rows come from scans that may have different columns.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use cofit_report::write_plain_table;

/// The cells of one row that are not missing, by their columns.
pub(super) type Row = BTreeMap<&'static str, String>;

/// The rows so far, with every column that any of their scans has.
#[derive(Default)]
pub(super) struct Table {
    columns: Vec<&'static str>,
    pub rows: Vec<Row>,
}

impl Table {
    /// Adds `rows` that have a cell for each of the `columns`. A column that is named twice takes the cell that
    /// is not missing, and a new one goes behind the one that it follows here.
    pub(super) fn extend(
        &mut self,
        columns: &[&'static str],
        rows: impl IntoIterator<Item = Vec<Option<String>>>,
    ) {
        let mut next = 0;
        for &column in columns {
            let place = self.columns.iter().position(|&it| it == column);
            if place.is_none() {
                self.columns.insert(next, column);
            }
            next = next.max(1 + place.unwrap_or(next));
        }
        self.rows.extend(rows.into_iter().map(|cells| {
            columns.iter().zip(cells).filter_map(|(&column, cell)| Some((column, cell?))).collect()
        }));
    }

    /// Returns whether no scan has been added, not even one without rows.
    pub(super) fn is_unused(&self) -> bool {
        self.columns.is_empty()
    }

    pub(super) fn write(&self, path: &Path) -> io::Result<()> {
        let cells = |row: &Row| self.columns.iter().map(|it| row.get(it).cloned()).collect();
        write_plain_table(path, &self.columns, self.rows.iter().map(cells))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_scans_own_column_keeps_its_place() {
        let mut table = Table::default();
        table.extend(&["ID", "P", "GENE"], []);
        table.extend(&["ID", "P", "INFO", "GENE"], [vec![None, None, Some("1".into()), None]]);
        assert_eq!(table.columns, ["ID", "P", "INFO", "GENE"]);
        assert_eq!(table.rows, [Row::from([("INFO", "1".into())])]);
    }
}
