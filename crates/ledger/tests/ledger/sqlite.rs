//! Tests the SQLite back end against altered rows and replaced files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use cofit_ledger::maintenance::{LedgerCopy, backup};
use cofit_ledger::{Ledger, LedgerError};
use tempfile::TempDir;

use crate::conformance::{ALL, batch, batches, event};

async fn open(directory: &Path) -> Arc<dyn Ledger> {
    cofit_ledger::open(directory.to_str().unwrap()).await.unwrap()
}

async fn fresh() -> (TempDir, [Arc<dyn Ledger>; 2]) {
    let directory = tempfile::tempdir().unwrap();
    let handles = tokio::join!(open(directory.path()), open(directory.path()));
    (directory, handles.into())
}

conformance!(fresh);

#[tokio::test]
async fn the_database_itself_refuses_changes() {
    let (directory, [ledger, _]) = fresh().await;
    ledger.append(None, vec![batch("a", [0, 1], "rows")]).await.unwrap();
    let db = rusqlite::Connection::open(directory.path().join("ledger.sqlite")).unwrap();
    for (sql, refusal) in [
        ("UPDATE entries SET body = x''", "insert-only"),
        ("DELETE FROM entries", "insert-only"),
        ("UPDATE claims SET bits = 0", "insert-only"),
        ("DELETE FROM claims", "insert-only"),
        ("INSERT OR REPLACE INTO entries SELECT * FROM entries", "extend the chain"),
        (
            "INSERT INTO entries SELECT 2, hash, hash, kind, name, 0, '[[0,6]]', note, body FROM entries",
            "already published",
        ),
    ] {
        assert!(db.execute(sql, []).unwrap_err().to_string().contains(refusal), "{sql}");
    }
}

#[tokio::test]
async fn an_altered_body_is_not_served() {
    let (directory, [ledger, _]) = fresh().await;
    ledger.append(None, vec![batch("a", [0], "rows")]).await.unwrap();
    let db = rusqlite::Connection::open(directory.path().join("ledger.sqlite")).unwrap();
    db.execute_batch("DROP TRIGGER entries_never_change; UPDATE entries SET body = x'00'").unwrap();
    ledger.append(None, vec![batch("a", [1], "sound")]).await.unwrap();
    assert_eq!(
        batches(&*ledger, "a", 0, ALL, usize::MAX).await,
        Ok(vec![(1, vec![]), (2, b"sound".to_vec())])
    );
}

#[tokio::test]
async fn a_directory_swapped_or_emptied_is_noticed() {
    let root = tempfile::tempdir().unwrap();
    let [live, old, aside] = ["live", "old", "aside"].map(|name| root.path().join(name));
    let ledger = open(&live).await;
    ledger.append(None, vec![event(None, "1")]).await.unwrap();
    backup(&LedgerCopy::open_directory(&live).unwrap(), &old).await.unwrap();
    let head = ledger.append(None, vec![event(None, "2")]).await.unwrap();
    assert_eq!(ledger.head().await, Ok(head));

    fs::rename(&live, &aside).unwrap();
    for replacement in [None, Some(&old)] {
        replacement.inspect(|old| fs::rename(old, &live).unwrap());
        assert!(matches!(ledger.head().await, Err(LedgerError::Corrupt(_))));
        assert!(matches!(ledger.append(None, vec![]).await, Err(LedgerError::Corrupt(_))));
    }

    fs::rename(&live, &old).unwrap();
    fs::rename(&aside, &live).unwrap();
    assert_eq!(ledger.append(None, vec![]).await, Ok(head));
}

/// Published results must stay readable when the disk is full.
#[tokio::test]
async fn reading_writes_nothing() {
    let (directory, [ledger, _]) = fresh().await;
    ledger.append(None, vec![batch("a", [0], "rows")]).await.unwrap();
    let log = || fs::read(directory.path().join("ledger.sqlite-wal")).unwrap();
    let before = log();
    batches(&*ledger, "a", 0, ALL, usize::MAX).await.unwrap();
    ledger.witnessed().await.unwrap();
    assert!(log() == before);
}

#[tokio::test]
async fn a_batch_that_is_hidden_between_two_pages_is_noticed() {
    let (directory, [ledger, _]) = fresh().await;
    ledger
        .append(None, (0..3).map(|variant| batch("a", [variant], "rows")).collect())
        .await
        .unwrap();
    assert_eq!(ledger.batch_digests("a", 1, ALL, 1).await.unwrap()[0].0.sequence, 2);
    let db = rusqlite::Connection::open(directory.path().join("ledger.sqlite")).unwrap();
    let index = "CREATE INDEX entries_by_name ON entries (kind, name)";
    db.execute_batch(&format!(
        "DROP INDEX entries_by_name; {index} WHERE sequence <> 2; PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = '{index}' WHERE name = 'entries_by_name'"
    ))
    .unwrap();
    assert_eq!(batches(&*ledger, "a", 1, ALL, 0).await.unwrap()[0].0, 3);
    assert!(matches!(ledger.batch_digests("a", 1, ALL, 1).await, Err(LedgerError::Corrupt(_))));
}
