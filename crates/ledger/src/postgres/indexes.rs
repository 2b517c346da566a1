//! Compares each index with its table. The extension `amcheck` does too, but needs a superuser.

/// An index of the schema.
pub(super) struct Index {
    pub table: &'static str,
    columns: &'static [&'static str],
    /// The condition of a partial index, or `true`.
    condition: &'static str,
}

const fn index(table: &'static str, columns: &'static [&str], condition: &'static str) -> Index {
    Index { table, columns, condition }
}

pub(super) const INDEXES: [Index; 9] = [
    index("entries", &["sequence"], "true"),
    index("entries", &["sequence"], "kind = 'event'"),
    index("entries", &["kind", "name", "sequence"], "true"),
    index("entries", &["kind", "name"], "kind <> 'batch'"),
    index("claims", &["scan", "word", "sequence"], "true"),
    index("claimed_runs", &["scan", "first_word"], "true"),
    index("leases", &["name"], "true"),
    index("body_digests", &["sequence"], "true"),
    index("body_digests", &["sequence"], "is_missing"),
];

impl Index {
    /// Returns the first version of the schema that has this index.
    pub(super) fn since_version(&self) -> i64 {
        match self.table {
            "claimed_runs" => 3,
            "body_digests" => 2,
            _ => 1,
        }
    }

    /// Returns a script that fails unless the index has as many rows as the table, and finds each by its key.
    ///
    /// Without sorts, only the index gives the order that is asked for. The settings are made within the
    /// transaction, because a connection pooler drops a session's.
    pub(super) fn check(&self) -> String {
        let Self { table, columns, condition } = self;
        let (key, sought) = (columns.join(", "), format!("heap.{}", columns.join(", heap.")));
        let heap =
            format!("(SELECT ctid, * FROM cofit.{table} OFFSET 0) AS heap WHERE {condition}");
        let indexed = format!("SELECT ctid FROM cofit.{table} WHERE {condition}");
        format!(
            "SET LOCAL enable_seqscan = off; SET LOCAL enable_sort = off; SET LOCAL jit = off;
             DO $$ BEGIN
                 IF (SELECT count(ctid) FROM {heap})
                         <> (SELECT count(ctid) FROM ({indexed} ORDER BY {key} OFFSET 0) AS found)
                     OR EXISTS (SELECT FROM {heap} AND ({sought}) IS NOT NULL
                         AND heap.ctid IS DISTINCT FROM ({indexed} AND ({key}) >= ({sought})
                             AND ({key}) <= ({sought}) ORDER BY {key} LIMIT 1))
                 THEN
                     RAISE index_corrupted
                         USING MESSAGE = 'an index of the {table} has other rows than their table';
                 END IF;
             END $$"
        )
    }
}
