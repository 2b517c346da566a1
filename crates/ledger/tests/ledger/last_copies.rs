//! Tests that rows survive in a backup or a ledger that may be their last copy, and come back from it.

use std::path::Path;
use std::time::Duration;

use cofit_ledger::maintenance::{LedgerCopy, backup, check, repair, restore, scrub};
use cofit_ledger::{ArchiveStep, Entry, Ledger, SqliteLedger};
use tempfile::{TempDir, tempdir};

use crate::conformance::{batch, event, step_of};

async fn publish(ledger: &SqliteLedger, entries: Vec<Entry>) {
    let head = ledger.append(None, entries).await.unwrap();
    ledger.confirm(head.sequence).await.unwrap();
}

async fn ledger_with(entries: Vec<Entry>) -> (TempDir, SqliteLedger) {
    let folder = tempdir().unwrap();
    let ledger = SqliteLedger::open(folder.path()).await.unwrap();
    publish(&ledger, entries).await;
    (folder, ledger)
}

async fn retire(ledger: &SqliteLedger) {
    publish(ledger, vec![step_of("a", 0)]).await;
    ledger.settle_bodies("a", ArchiveStep(0), true).await.unwrap();
}

fn copy(folder: &TempDir) -> LedgerCopy {
    LedgerCopy::open_directory(folder.path()).unwrap()
}

async fn first_body(folder: &Path) -> Option<Vec<u8>> {
    SqliteLedger::open(folder).await.unwrap().batch_body(1).await.unwrap()
}

fn connect(folder: &TempDir) -> rusqlite::Connection {
    rusqlite::Connection::open(folder.path().join("ledger.sqlite")).unwrap()
}

#[tokio::test]
async fn a_repair_or_a_restore_gives_back_the_rows_of_a_retired_scan() {
    for restores in [false, true] {
        let (live, ledger) = ledger_with(vec![batch("a", [0], "rows")]).await;
        let (url, spare) = (live.path().to_str().unwrap(), tempdir().unwrap());
        backup(&copy(&live), spare.path()).await.unwrap();
        retire(&ledger).await;
        backup(&copy(&live), spare.path()).await.unwrap();
        match restores {
            true => drop(restore(&copy(&spare), url).await.unwrap()),
            false => assert_eq!(repair(url, &copy(&spare)).await.unwrap().0, 1),
        }
        assert_eq!(first_body(live.path()).await.unwrap(), b"rows");
    }
}

#[tokio::test]
async fn a_backup_keeps_retired_rows_when_it_gives_up_an_unpublished_end() {
    let (former, one) = ledger_with(vec![batch("a", [0], "rows")]).await;
    let (present, two) = ledger_with(vec![batch("a", [0], "rows")]).await;
    let spare = tempdir().unwrap();
    backup(&copy(&former), spare.path()).await.unwrap();
    retire(&one).await;
    retire(&two).await;
    one.append(None, ["shared", "lost", "lost too"].map(|it| event(None, it)).into())
        .await
        .unwrap();
    backup(&copy(&former), spare.path()).await.unwrap();
    publish(&two, vec![event(None, "shared"), event(None, "other")]).await;

    assert_eq!(backup(&copy(&present), spare.path()).await, two.head().await);
    assert_eq!(check(&copy(&spare)).await.unwrap().require_sound(), two.head().await);
    assert_eq!(first_body(spare.path()).await.unwrap(), b"rows");
}

#[tokio::test]
async fn a_backup_whose_retired_rows_are_damaged_is_not_sound_until_a_recall_mends_it() {
    let (live, ledger) = ledger_with(vec![batch("a", [0], "rows")]).await;
    let spare = tempdir().unwrap();
    backup(&copy(&live), spare.path()).await.unwrap();
    retire(&ledger).await;
    backup(&copy(&live), spare.path()).await.unwrap();
    let damage =
        "DROP TRIGGER entries_never_change; UPDATE entries SET body = hash WHERE sequence = 1";
    connect(&spare).execute_batch(damage).unwrap();
    assert_eq!(check(&copy(&spare)).await.unwrap().damaged_entries(), [1]);
    assert!(backup(&copy(&live), spare.path()).await.is_err());

    publish(&ledger, vec![step_of("a", 1), step_of("a", 2)]).await;
    ledger.fill(vec![(1, "rows".into())]).await.unwrap();
    backup(&copy(&live), spare.path()).await.unwrap();
    assert_eq!(first_body(spare.path()).await.unwrap(), b"rows");
}

/// Returns a ledger and its backup. The backup has the rows of the retired scan only if it was `made_before`.
async fn retired_with_backup(made_before: bool) -> (TempDir, SqliteLedger, TempDir) {
    let (live, ledger) = ledger_with(vec![batch("a", [0], "rows"), batch("a", [1], "more")]).await;
    let spare = tempdir().unwrap();
    if made_before {
        backup(&copy(&live), spare.path()).await.unwrap();
    }
    retire(&ledger).await;
    backup(&copy(&live), spare.path()).await.unwrap();
    (live, ledger, spare)
}

fn damage_first(folder: &TempDir, columns: &str) {
    let damage = format!(
        "DROP TRIGGER entries_never_change; UPDATE entries SET {columns} WHERE sequence = 1"
    );
    connect(folder).execute_batch(&damage).unwrap();
}

fn names_the_loss<T>(outcome: cofit_ledger::Result<T>) -> bool {
    outcome.is_err_and(|error| error.to_string().contains("retired scan a were damaged"))
}

#[tokio::test]
async fn no_copy_of_damaged_retired_rows_passes_for_a_deletion() {
    let (live, _ledger, spare) = retired_with_backup(true).await;
    damage_first(&spare, "body = hash");
    let [second, third, restored] = [(); 3].map(|()| tempdir().unwrap());
    assert!(names_the_loss(backup(&copy(&spare), second.path()).await));
    assert!(names_the_loss(check(&copy(&second)).await.unwrap().require_sound()));
    assert!(names_the_loss(backup(&copy(&second), third.path()).await));
    assert!(names_the_loss(backup(&copy(&live), third.path()).await));
    assert!(names_the_loss(restore(&copy(&spare), restored.path().to_str().unwrap()).await));
    // A ledger needs no retired rows, so it serves all the same.
    check(&copy(&restored)).await.unwrap().require_sound().unwrap();
    let (_, report) = repair(live.path().to_str().unwrap(), &copy(&spare)).await.unwrap();
    assert!(names_the_loss(report.require_sound()));
}

#[tokio::test]
async fn a_rebuilt_backup_fails_until_it_has_the_retired_rows_that_it_had() {
    for had_rows in [true, false] {
        let (live, ledger, spare) = retired_with_backup(had_rows).await;
        damage_first(
            &spare,
            &format!("note = hash, body = {}", ["x''", "hash"][usize::from(had_rows)]),
        );
        let (_, report) = repair(spare.path().to_str().unwrap(), &copy(&live)).await.unwrap();
        assert!(report.damaged_entries().is_empty());
        assert_eq!(names_the_loss(report.require_sound()), had_rows);
        for name in copy(&spare).set_aside_names().await.unwrap() {
            std::fs::remove_dir_all(name).unwrap();
        }
        assert_eq!(names_the_loss(check(&copy(&spare)).await.unwrap().require_sound()), had_rows);
        assert_eq!(names_the_loss(backup(&copy(&live), spare.path()).await), had_rows);

        publish(&ledger, vec![step_of("a", 1), step_of("a", 2)]).await;
        ledger.fill(vec![(1, "rows".into()), (2, "more".into())]).await.unwrap();
        backup(&copy(&live), spare.path()).await.unwrap();
        publish(&ledger, vec![step_of("a", 3)]).await;
        backup(&copy(&live), spare.path()).await.unwrap();
        assert_eq!(first_body(spare.path()).await.unwrap(), b"rows");
    }
}

#[tokio::test]
async fn a_replaced_database_is_deleted_only_if_it_has_no_retired_rows() {
    let (live, ledger) = ledger_with(vec![batch("a", [0], "rows")]).await;
    let with_rows = ledger.set_aside(&[]).await.unwrap();
    let mut newest = String::new();
    for round in 0..3 {
        publish(&ledger, vec![batch("a", [0], "rows")]).await;
        retire(&ledger).await;
        if round < 2 {
            newest = ledger.set_aside(&[]).await.unwrap();
        }
    }
    scrub(&ledger).await.unwrap();
    assert_eq!(copy(&live).set_aside_names().await.unwrap(), [newest, with_rows]);
}

/// Release 0.5.0 set a whole backup aside after a failover.
#[tokio::test]
async fn retired_rows_come_from_a_backup_that_was_set_aside() {
    let (live, ledger) = ledger_with(vec![batch("a", [0], "rows")]).await;
    let (spare, old) = ledger_with(vec![batch("a", [0], "rows")]).await;
    retire(&ledger).await;
    old.set_aside(&[]).await.unwrap();
    repair(live.path().to_str().unwrap(), &copy(&spare)).await.unwrap();
    assert_eq!(first_body(live.path()).await.unwrap(), b"rows");
}

#[tokio::test]
async fn a_backup_goes_on_if_a_scan_is_retired_while_it_is_copied() {
    // The documents fill the first commit, so the rows are read only after it.
    let large = |key: u8| Entry::Document { key: key.to_string(), body: vec![key; 9 << 20] };
    let (live, ledger) = ledger_with(vec![large(1), large(2), batch("a", [0], "rows")]).await;
    let (spare, source) = (tempdir().unwrap(), copy(&live));
    let target = SqliteLedger::open(spare.path()).await.unwrap();
    let mut copying = Box::pin(backup(&source, spare.path()));
    while target.head().await.unwrap().sequence == 0 {
        assert!(futures::poll!(&mut copying).is_pending());
    }
    retire(&ledger).await;
    assert_eq!(copying.await, ledger.head().await);
}

#[tokio::test]
async fn a_repair_mends_one_flipped_bit_in_rows_or_in_their_digest() {
    let rows = "r".repeat(70_000);
    for (table, column) in [("entries", "body"), ("body_digests", "digest")] {
        let (scan, body) = ("a".into(), rows.clone().into());
        let entry = Entry::Batch { scan, variants: vec![0], body, note: Vec::new() };
        let (live, _ledger) = ledger_with(vec![entry]).await;
        let database = connect(&live);
        let query = format!("SELECT {column} FROM {table}");
        let mut bytes: Vec<u8> = database.query_row(&query, [], |row| row.get(0)).unwrap();
        bytes[20] ^= 4;
        database.execute_batch("DROP TRIGGER entries_never_change").unwrap();
        database.execute(&format!("UPDATE {table} SET {column} = ?1"), [bytes]).unwrap();
        let (replaced, report) = repair(live.path().to_str().unwrap(), &copy(&live)).await.unwrap();
        assert_eq!((replaced, report.problems()), (1, vec![]), "{column}");
        assert_eq!(first_body(live.path()).await.unwrap(), rows.as_bytes());
    }
}

/// A broken first entry stands for whatever keeps a check that starts there from its end.
#[tokio::test]
async fn an_interrupted_background_check_goes_on_where_it_stopped() {
    let (live, ledger) = ledger_with((0..256).map(|it| batch("a", [it], "rows")).collect()).await;
    let damage =
        "DROP TRIGGER entries_never_change; UPDATE entries SET note = hash WHERE sequence = 1;
                  UPDATE entries SET body = hash WHERE sequence = 256";
    connect(&live).execute_batch(damage).unwrap();
    ledger.lease("scrub/250", "scrub", Duration::ZERO).await.unwrap();
    assert!(scrub(&ledger).await.is_err());
    let missing = ledger.missing_bodies(0, 9).await.unwrap();
    assert_eq!(Vec::from_iter(missing.iter().map(|it| it.sequence)), [256]);
}
