//! Keeps a table that lacks something from replacing an earlier one that has it.
//!
//! A search for signals cannot always be run again, so an earlier table may be all that is left of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use cofit_genotypes::{TextLines, TextTable};
use cofit_report::has_contents;

/// The columns that name a row's scans.
const NAME_COLUMNS: [&str; 3] = ["NAME", "NAME_1", "NAME_2"];
const SET_COLUMN: &str = "CREDIBLE_SET";

/// The numbers of rows and of credible sets that a table has for each scan. A table of one scan names none.
#[derive(Default)]
pub(crate) struct Contents(BTreeMap<String, [usize; 2]>);

/// Returns a name without the mark that keeps a spreadsheet from taking it for a formula.
fn unmarked(name: &str) -> &str {
    name.trim_start_matches('\'')
}

impl Contents {
    /// Counts a row, whose `cell` in a column is `None` if it is missing.
    pub(crate) fn add<'a>(&mut self, cell: impl Fn(&'static str) -> Option<&'a str>) {
        let names = Vec::from_iter(NAME_COLUMNS.into_iter().filter_map(&cell));
        for name in if names.is_empty() { vec![""] } else { names } {
            let [rows, sets] = self.0.entry(unmarked(name).into()).or_default();
            (*rows, *sets) = (*rows + 1, *sets + usize::from(cell(SET_COLUMN).is_some()));
        }
    }

    fn read(path: &Path) -> Result<Self> {
        let mut contents = Self::default();
        if let Some(mut table) = TextTable::find(TextLines::open(path)?, |_| true)? {
            while table.advance()? {
                contents.add(|name| match name {
                    SET_COLUMN => table.text(table.header.find(&[name])?),
                    _ => Some(table.cell(table.header.find(&[name])?)),
                });
            }
        }
        Ok(contents)
    }

    /// Fails if the table at `path` has more of some scan. The scans that are now `whole` may have less, since
    /// only other thresholds can cause that.
    pub(crate) fn require_no_less_than(&self, path: &Path, whole: &BTreeSet<&str>) -> Result<()> {
        let earlier = if has_contents(path) { Self::read(path)? } else { Self::default() };
        let whole = BTreeSet::from_iter(whole.iter().map(|name| unmarked(name)));
        for (name, before) in earlier.0.iter().filter(|it| !whole.contains(it.0.as_str())) {
            let now = self.0.get(name).copied().unwrap_or_default();
            ensure!(
                before[0] <= now[0] && before[1] <= now[1],
                "{} was left as it is, since it has more of {} than this run could give; choose \
                 another --out for that",
                path.display(),
                if name.is_empty() { "the search" } else { name }
            );
        }
        Ok(())
    }
}

/// Fails if a search is `unfinished`, and the table at `path` has more than the new one, which has these credible
/// `sets`, one for each row.
pub(crate) fn keep_fuller_table<'a>(
    path: &Path,
    sets: impl Iterator<Item = Option<&'a str>>,
    unfinished: Result<()>,
) -> Result<()> {
    let Err(stops) = unfinished else { return Ok(()) };
    let mut contents = Contents::default();
    sets.for_each(|set| contents.add(|column| set.filter(|_| column == SET_COLUMN)));
    let kept = contents.require_no_less_than(path, &BTreeSet::new());
    kept.map_err(|loss| anyhow!("{loss:#}\n{stops}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfinished_search_replaces_only_a_table_with_no_more_rows_and_sets() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("signals.tsv");
        std::fs::write(&path, "ID\tCREDIBLE_SET\nrs1\trs1,rs2\nrs3\tNA\n").unwrap();
        let is_kept = |sets: &[Option<&str>], outcome| {
            keep_fuller_table(&path, sets.iter().copied(), outcome).is_err()
        };
        assert!(is_kept(&[Some("rs1")], Err(anyhow!("held"))));
        assert!(is_kept(&[None, None], Err(anyhow!("held"))));
        assert!(!is_kept(&[None, Some("rs3")], Err(anyhow!("held"))));
        assert!(!is_kept(&[], Ok(())));
    }
}
