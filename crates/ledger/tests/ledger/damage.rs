//! Flips bits in an embedded ledger's files, and requires each flip to be harmless or found.

use std::fs;
use std::path::Path;

use cofit_ledger::maintenance::{LedgerCopy, backup, check, repair, replay};
use cofit_ledger::{Ledger, MemoryLedger, RecordFilter, SqliteLedger};

use crate::conformance::{ALL, batch, event};

async fn is_sound(directory: &Path) -> bool {
    let checked = async { check(&LedgerCopy::open_directory(directory)?).await?.require_sound() };
    checked.await.is_ok()
}

/// Returns all that a coordinator could read from the ledger.
async fn contents(directory: &Path) -> String {
    let ledger = SqliteLedger::open(directory).await.unwrap();
    let everything = ledger.records(RecordFilter::Everything, 0, ALL, usize::MAX).await;
    let scan = (ledger.batches("a", 0, ALL, usize::MAX).await, ledger.published("a").await);
    let derived = (ledger.events(0, ALL).await, ledger.progress("a", ALL).await);
    format!("{everything:?} {scan:?} {derived:?}")
}

/// Copies a ledger's files, with one bit of `file` flipped.
fn copy_with_flip(from: &Path, file: &str, at: usize) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["ledger.sqlite", "ledger.sqlite-wal"] {
        let mut bytes = fs::read(from.join(name)).unwrap();
        if name == file {
            bytes[at] ^= 1 << (at % 8);
        }
        fs::write(copy.path().join(name), bytes).unwrap();
    }
    copy
}

#[tokio::test]
async fn a_flip_in_the_database_is_harmless_or_found_and_most_are_repaired() {
    let [live, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    let batches = (0..4).map(|n| batch("a", [70 * n, 70 * n + 1], "some rows"));
    ledger.append(None, batches.chain([event(Some("key"), "ended")]).collect()).await.unwrap();
    backup(&LedgerCopy::open_directory(live.path()).unwrap(), spare.path()).await.unwrap();
    let (expected, spare) =
        (contents(live.path()).await, LedgerCopy::open_directory(spare.path()).unwrap());

    // The first page holds only the schema's text.
    let bytes = fs::read(live.path().join("ledger.sqlite")).unwrap();
    let used = (8192..bytes.len()).filter(|&at| bytes[at] != 0);
    let (mut found, mut repaired) = (0, 0);
    for at in used.step_by(5) {
        let copy = copy_with_flip(live.path(), "ledger.sqlite", at);
        if !is_sound(copy.path()).await {
            found += 1;
            let outcome = repair(copy.path().to_str().unwrap(), &spare).await;
            if !outcome.is_ok_and(|(_, report)| report.problems().is_empty()) {
                continue;
            }
            repaired += 1;
        }
        assert_eq!(contents(copy.path()).await, expected, "after a flip in byte {at}");
    }
    println!("{found} flips were found, and {repaired} of them repaired in place");
    assert!(found > 100 && repaired > found / 2);
}

#[tokio::test]
async fn a_flip_in_the_log_that_hides_later_commits_is_found() {
    let live = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    let log_bytes = || fs::metadata(live.path().join("ledger.sqlite-wal")).unwrap().len() as usize;
    ledger.append(None, vec![batch("a", [0], "rows")]).await.unwrap();
    let first_commit = log_bytes();
    ledger.append(None, vec![batch("a", [1], "rows")]).await.unwrap();
    assert!(is_sound(live.path()).await);
    for at in [9, 100, first_commit / 2, first_commit - 1] {
        assert!(!is_sound(copy_with_flip(live.path(), "ledger.sqlite-wal", at).path()).await);
    }

    // The end of a scan is an event, which moves everything out of the log.
    ledger.append(None, vec![event(None, "ended")]).await.unwrap();
    assert_eq!(log_bytes(), 0);
}

/// Makes a ledger of three events, and then changes its table of entries with `sql`. That can read
/// the entries of a ledger with another first event from `fork.entries`.
async fn altered(sql: &str) -> (tempfile::TempDir, LedgerCopy) {
    let [directory, fork] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (directory, first) in [(&directory, "ours"), (&fork, "theirs")] {
        let ledger = SqliteLedger::open(directory.path()).await.unwrap();
        ledger.append(None, [first, "2", "3"].map(|body| event(None, body)).into()).await.unwrap();
    }
    let database = rusqlite::Connection::open(directory.path().join("ledger.sqlite")).unwrap();
    let fork = fork.path().join("ledger.sqlite");
    database.execute("ATTACH ?1 AS fork", [fork.to_str()]).unwrap();
    database.execute_batch(&format!("DROP TRIGGER main.entries_never_change; {sql}")).unwrap();
    // Until then the file has the original rows, which a copy would find and take.
    database.execute_batch("PRAGMA main.wal_checkpoint(TRUNCATE)").unwrap();
    let copy = LedgerCopy::open_directory(directory.path()).unwrap();
    (directory, copy)
}

#[tokio::test]
async fn a_sound_entry_of_another_chain_is_found_and_not_restored() {
    let (_directory, copy) = altered(
        "UPDATE main.entries SET (hash, previous) =
         (SELECT hash, previous FROM fork.entries WHERE sequence = 2) WHERE sequence = 2",
    )
    .await;
    assert_eq!(check(&copy).await.unwrap().damaged_entries, [2]);
    let error = replay(&copy, &MemoryLedger::new()).await.unwrap_err().to_string();
    assert!(error.contains("entry 2 of the backup is damaged"), "{error}");
}

#[tokio::test]
async fn a_huge_sequence_number_is_not_taken_for_that_many_lost_entries() {
    let (_directory, copy) =
        altered("UPDATE main.entries SET sequence = 1000000 WHERE sequence = 3").await;
    let report = check(&copy).await.unwrap();
    assert!(report.damaged_entries.is_empty() && report.require_sound().is_err());
}

#[tokio::test]
async fn the_commits_that_a_damaged_log_hides_are_backed_up_and_recovered() {
    let [live, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    for variant in 0..5 {
        ledger.append(None, vec![batch("a", [variant], "rows")]).await.unwrap();
    }
    let (head, expected) = (ledger.head().await.unwrap(), contents(live.path()).await);
    let copy = copy_with_flip(live.path(), "ledger.sqlite-wal", 4000);
    let outcome = backup(&LedgerCopy::open_directory(copy.path()).unwrap(), spare.path()).await;
    assert!(outcome.unwrap_err().to_string().contains("fails its checksum"));
    let saved = check(&LedgerCopy::open_directory(spare.path()).unwrap()).await.unwrap();
    assert_eq!(saved.require_sound(), Ok(head));
    assert_eq!(contents(copy.path()).await, expected);
}

/// A member that a failover left behind has an entry that the new primary never had.
#[tokio::test]
async fn a_backup_gives_up_entries_only_if_they_were_never_witnessed_and_others_were() {
    for (former_witnessed, present_witnessed) in [(1, 3), (2, 3), (1, 1)] {
        let [former, present, spare] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mut outcomes = Vec::new();
        for (directory, bodies, witnessed) in [
            (&former, &["first", "never acknowledged"][..], former_witnessed),
            (&present, &["first", "second", "third"], present_witnessed),
        ] {
            let ledger = SqliteLedger::open(directory.path()).await.unwrap();
            let entries = bodies.iter().zip(0..).map(|(body, n)| batch("a", [n], body));
            let head = ledger.append(None, entries.collect()).await.unwrap();
            ledger.confirm(witnessed).await.unwrap();
            let source = LedgerCopy::open_directory(directory.path()).unwrap();
            outcomes.push(backup(&source, spare.path()).await == Ok(head));
        }
        let gives_way = (former_witnessed, present_witnessed) == (1, 3);
        assert_eq!(outcomes, [true, gives_way]);
        let database = rusqlite::Connection::open(spare.path().join("ledger.sqlite")).unwrap();
        let table = if gives_way { "set_aside" } else { "entries" };
        let sql = format!("SELECT body FROM {table} WHERE sequence = 2");
        let kept: Vec<u8> = database.query_row(&sql, [], |row| row.get(0)).unwrap();
        assert_eq!(kept, b"never acknowledged");
    }
}

#[tokio::test]
async fn an_entry_that_lost_its_link_does_not_renumber_the_later_ones() {
    let (_directory, copy) =
        altered("UPDATE main.entries SET previous = zeroblob(32) WHERE sequence = 2").await;
    let spare = tempfile::tempdir().unwrap();
    assert!(backup(&copy, spare.path()).await.is_err());
    let saved = SqliteLedger::open(spare.path()).await.unwrap();
    assert!(saved.events(1, 2).await.is_err());
    assert_eq!(saved.events(2, ALL).await, Ok(vec![(3, b"3".into())]));
}
