//! Copies the sound rows of a damaged database into a new one.

use rusqlite::{Connection, Params, Row, params_from_iter};

use super::database::require_integrity;
use super::error::{CopyError, unless_damaged};

/// How many row ids in a row may be missing before a table is taken to have ended. Derived: an inner
/// page of a B-tree leads to about 400 leaves, which have fewer than 80 rows each.
const MAX_MISSING_ROWS: u32 = 32_000;
/// The most rows that are read from one page. No leaf has as many, so it only cuts inner pages short.
const MAX_PAGE_ROWS: u32 = 128;
const REREAD_SCHEMA: &str = "PRAGMA writable_schema = RESET; PRAGMA writable_schema = ON";

/// What a rebuild needs to know about a table.
pub(super) struct Table {
    pub name: &'static str,
    /// Whether the rows have ids from one on, and can fill many pages.
    pub is_numbered: bool,
    /// Checks a row against its checksum or its digest.
    pub is_sound: fn(&Row) -> bool,
}

impl Table {
    /// Copies the sound rows that `to` lacks.
    ///
    /// A scan ends at the first bad page, so each numbered row is sought by its id. A bad page may be an
    /// inner one, which hides sound leaves, so every page is then read by itself as well.
    pub(super) fn salvage(&self, from: &Connection, to: &Connection) -> Result<(), CopyError> {
        let all = format!("SELECT * FROM {}", self.name);
        // This crosses any gap that deleted rows have left in the ids.
        self.copy(from, to, &all, [])?;
        if self.is_numbered {
            let (one, mut id, mut missing) = (all + " WHERE rowid = ?1", 0, 0);
            while missing < MAX_MISSING_ROWS {
                id += 1_i64;
                missing = if self.copy(from, to, &one, [id])? { 0 } else { missing + 1 };
            }
            if unless_damaged(require_integrity(from, None))?.is_none() {
                self.copy_leaves(from, to)?;
            }
        }
        Ok(())
    }

    /// Makes each page in turn the table's root, in a transaction that never reaches the disk. The rows
    /// of other tables fail their checksums.
    fn copy_leaves(&self, from: &Connection, to: &Connection) -> Result<(), CopyError> {
        let name = self.name;
        let query = format!("SELECT * FROM {name} NOT INDEXED LIMIT {MAX_PAGE_ROWS}");
        let copy_page = |page: u32| {
            let _rolled_back = from.unchecked_transaction()?;
            from.execute_batch(&format!(
                "UPDATE sqlite_schema SET rootpage = {page} WHERE name = '{name}'; {REREAD_SCHEMA}"
            ))?;
            self.copy(from, to, &query, [])
        };
        let pages = from.pragma_query_value(None, "page_count", |row| row.get(0));
        let copied = (2..=unless_damaged(pages)?.unwrap_or(0))
            .try_for_each(|page| unless_damaged(copy_page(page)).map(drop));
        unless_damaged(from.execute_batch(REREAD_SCHEMA))?;
        copied
    }

    /// Copies the sound rows that a query gives before any damage, and returns whether it gave any.
    fn copy(
        &self,
        from: &Connection,
        to: &Connection,
        query: &str,
        parameters: impl Params,
    ) -> Result<bool, CopyError> {
        let Some(mut query) = unless_damaged(from.prepare_cached(query))? else { return Ok(false) };
        let columns = query.column_count();
        let (mut rows, mut has_rows) = (query.query(parameters)?, false);
        while let Some(row) = unless_damaged(rows.next())?.flatten() {
            has_rows = true;
            if (self.is_sound)(row) {
                let (name, marks) = (self.name, vec!["?"; columns].join(", "));
                let values = (0..columns).map(|at| row.get_ref_unwrap(at));
                let insert =
                    to.prepare_cached(&format!("INSERT OR IGNORE INTO {name} VALUES ({marks})"));
                // A damaged schema can give a row the wrong number of columns.
                unless_damaged(insert.and_then(|mut it| it.execute(params_from_iter(values))))?;
            }
        }
        Ok(has_rows)
    }
}
