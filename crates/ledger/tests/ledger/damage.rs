//! Flips bits in an embedded ledger's files, and requires each flip to be harmless or found.

use std::fs;
use std::path::Path;

use cofit_core::LedgerPosition;
use cofit_ledger::maintenance::{
    CENTURY, LedgerCopy, SeenPosition, backup, check, note_rollback, noted_positions, repair,
    replay, restore,
};
use cofit_ledger::{Ledger, MemoryLedger, RecordFilter, SqliteLedger};
use rusqlite::config::DbConfig;

use crate::conformance::{ALL, batch, event};
use crate::server::Server;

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
    copy_with(from, file, |bytes| bytes[at] ^= 1 << (at % 8))
}

/// Copies a ledger's files, with garbage in a range of the log.
fn copy_with_garbage(from: &Path, range: std::ops::Range<usize>) -> tempfile::TempDir {
    copy_with(from, "ledger.sqlite-wal", |log| log[range.clone()].fill(0xa5))
}

fn copy_with(from: &Path, file: &str, damage: impl Fn(&mut [u8])) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["ledger.sqlite", "ledger.sqlite-wal"] {
        let mut bytes = fs::read(from.join(name)).unwrap();
        if name == file {
            damage(&mut bytes);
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

/// Makes a ledger whose log has five batches, and returns the log's length after each.
async fn with_five_batches(directory: &Path) -> (SqliteLedger, Vec<usize>) {
    let (ledger, mut ends) = (SqliteLedger::open(directory).await.unwrap(), Vec::new());
    for variant in 0..5 {
        ledger.append(None, vec![batch("a", [variant], "rows")]).await.unwrap();
        ends.push(fs::metadata(directory.join("ledger.sqlite-wal")).unwrap().len() as usize);
    }
    (ledger, ends)
}

#[tokio::test]
async fn garbage_in_the_first_sector_of_the_log_loses_no_later_commit() {
    let [live, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (ledger, _) = with_five_batches(live.path()).await;
    let copy = copy_with_garbage(live.path(), 0..512);
    assert!(backup(&LedgerCopy::open_directory(copy.path()).unwrap(), spare.path()).await.is_err());
    let saved = check(&LedgerCopy::open_directory(spare.path()).unwrap()).await.unwrap();
    assert_eq!(saved.require_sound(), ledger.head().await);
    assert_eq!(contents(copy.path()).await, contents(live.path()).await);
}

const FRAME_BYTES: usize = 24 + 8192;
/// The length of the two transactions that follow each append in the log.
const SEAL_BYTES: usize = 2 * FRAME_BYTES;

#[tokio::test]
async fn garbage_that_hides_the_last_two_transactions_is_not_taken_for_a_torn_write() {
    let (mut live, mut ends) = (tempfile::tempdir().unwrap(), Vec::new());
    // Nothing follows these appends, as in an earlier release's log or on a full disk.
    for variant in 0..5 {
        let ledger = SqliteLedger::open(live.path()).await.unwrap();
        ledger.append(None, vec![batch("a", [variant], "rows")]).await.unwrap();
        live = copy_with(live.path(), "", |_| {});
        let log = fs::File::options().write(true).open(live.path().join("ledger.sqlite-wal"));
        let log = log.unwrap();
        ends.push(log.metadata().unwrap().len() as usize - SEAL_BYTES);
        log.set_len(ends[ends.len() - 1] as u64).unwrap();
    }
    let is_found = async |frame: usize| {
        !is_sound(copy_with_garbage(live.path(), frame - 2048..frame + 2048).path()).await
    };
    for frame in (ends[2]..=ends[3]).step_by(FRAME_BYTES) {
        assert!(is_found(frame).await, "garbage around byte {frame}");
    }
    for frame in (ends[3]..ends[4]).step_by(FRAME_BYTES).skip(1) {
        assert!(!is_found(frame).await, "a write that was torn around byte {frame}");
    }
}

#[tokio::test]
async fn damage_to_the_last_acknowledged_append_is_found_and_costs_only_what_it_hit() {
    let live = tempfile::tempdir().unwrap();
    let (ledger, ends) = with_five_batches(live.path()).await;
    let (head, expected) = (ledger.head().await.unwrap(), contents(live.path()).await);
    let log = fs::read(live.path().join("ledger.sqlite-wal")).unwrap();
    let holds_entry = |at: usize| {
        let frame = at - (at - ends[3]) % FRAME_BYTES;
        log[frame..frame + FRAME_BYTES].windows(32).any(|bytes| bytes == head.hash.0)
    };
    for start in (ends[3]..ends[4] - 4096).step_by(2048) {
        for filling in [0, 0xa5] {
            let fill = |log: &mut [u8]| log[start..start + 4096].fill(filling);
            let copy = copy_with(live.path(), "ledger.sqlite-wal", fill);
            let is_found = !is_sound(copy.path()).await;
            let is_kept = contents(copy.path()).await == expected;
            let is_hit = holds_entry(start) || holds_entry(start + 4095);
            assert!(is_kept || (is_found && is_hit), "{filling} from byte {start}: {is_found}");
        }
    }
}

/// A commit whose synchronisation fails stays in the log, and the next one is written over its start.
async fn with_remains_of_failed_commits() -> (tempfile::TempDir, LedgerPosition) {
    let live = tempfile::tempdir().unwrap();
    let _ledger = with_five_batches(live.path()).await;
    let attempt = async |sizes: &[usize]| {
        let copy = copy_with(live.path(), "", |_| {});
        let ledger = SqliteLedger::open(copy.path()).await.unwrap();
        let batches = (10..).zip(sizes).map(|(n, &size)| batch("a", [n], &"x".repeat(size)));
        let head = ledger.append(None, batches.collect()).await.unwrap();
        let log = fs::read(copy.path().join("ledger.sqlite-wal")).unwrap();
        (head, log[..log.len() - SEAL_BYTES].to_vec())
    };
    let (_, mut log) = attempt(&[200_000]).await;
    let (_, second) = attempt(&[20_000, 3000, 3000, 20_000]).await;
    let (head, third) = attempt(&[20_000]).await;
    for later in [second, third] {
        log[..later.len()].copy_from_slice(&later);
    }
    let crashed = copy_with(live.path(), "", |_| {});
    fs::write(crashed.path().join("ledger.sqlite-wal"), log).unwrap();
    (crashed, head)
}

#[tokio::test]
async fn the_remains_of_failed_commits_are_not_recovered() {
    let (crashed, head) = with_remains_of_failed_commits().await;
    assert_eq!(SqliteLedger::open(crashed.path()).await.unwrap().head().await, Ok(head));
    assert!(is_sound(crashed.path()).await);
}

#[tokio::test]
async fn a_note_of_a_rollback_outlives_damage_to_the_log() {
    let [live, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (ledger, _) = with_five_batches(live.path()).await;
    let position = LedgerPosition { sequence: 9, ..ledger.head().await.unwrap() };
    let note = [SeenPosition { position, generation: 0, signer: String::new() }];
    note_rollback(&ledger, &note).await.unwrap();
    let copy = copy_with_flip(live.path(), "ledger.sqlite-wal", 4000);
    assert!(backup(&LedgerCopy::open_directory(copy.path()).unwrap(), spare.path()).await.is_err());
    for directory in [spare.path(), copy.path()] {
        let reopened = SqliteLedger::open(directory).await.unwrap();
        assert_eq!(noted_positions(&reopened).await.unwrap(), note);
    }
}

#[tokio::test]
async fn a_restore_extends_an_older_ledger_and_refuses_a_newer_or_diverged_one() {
    let (server, embedded) = (Server::start(), tempfile::tempdir().unwrap());
    let mut backups = Vec::new();
    for bodies in [&["1"][..], &["1", "2"], &["1", "other"], &["1", "other", "3"]] {
        let directory = tempfile::tempdir().unwrap();
        let ledger = SqliteLedger::open(directory.path()).await.unwrap();
        let head = ledger.append(None, bodies.iter().map(|body| event(None, body)).collect()).await;
        backups.push((LedgerCopy::open_directory(directory.path()).unwrap(), head, directory));
    }
    for url in [embedded.path().to_str().unwrap(), &server.url()] {
        for (copy, head, _) in &backups[..2] {
            assert_eq!(restore(copy, url).await, *head);
        }
        for refused in [0, 2, 3] {
            let error = restore(&backups[refused].0, url).await.unwrap_err().to_string();
            assert!(error.contains("entry 2 is not in the source"), "{error}");
            let report = check(&LedgerCopy::open(url).await.unwrap()).await.unwrap();
            assert_eq!(report.require_sound(), backups[1].1);
        }
    }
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
async fn an_interrupted_backup_does_not_give_up_the_witnessed_entries_that_it_took() {
    let [former, rolled_back, spare] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let back_up = async |source: &Path| {
        backup(&LedgerCopy::open_directory(source).unwrap(), spare.path()).await
    };
    let add = async |directory: &Path, bodies: &[&str]| {
        let ledger = SqliteLedger::open(directory).await.unwrap();
        let head = ledger.append(None, bodies.iter().map(|body| event(None, body)).collect()).await;
        ledger.confirm(head.unwrap().sequence).await.unwrap();
    };
    add(former.path(), &["first"]).await;
    back_up(former.path()).await.unwrap();

    // The large entries fill the first commit, and the trigger stops the backup at a later one.
    let large = "x".repeat(9 << 20);
    add(former.path(), &[&large, &large, &large]).await;
    let database = rusqlite::Connection::open(spare.path().join("ledger.sqlite")).unwrap();
    let interruption = "CREATE TRIGGER interruption BEFORE INSERT ON entries WHEN NEW.sequence = 4
        BEGIN SELECT RAISE(ABORT, 'interrupted'); END";
    database.execute_batch(interruption).unwrap();
    assert!(back_up(former.path()).await.is_err());
    database.execute_batch("DROP TRIGGER interruption").unwrap();
    let newest = || -> u32 {
        database.query_row("SELECT max(sequence) FROM entries", [], |row| row.get(0)).unwrap()
    };
    let taken = newest();
    assert!((2..4).contains(&taken));

    add(rolled_back.path(), &["first", "2", "3", "4", "5"]).await;
    let error = back_up(rolled_back.path()).await.unwrap_err().to_string();
    assert!(error.contains("is not in the source"), "{error}");
    assert_eq!(newest(), taken);
    assert_eq!(back_up(former.path()).await.unwrap().sequence, 4);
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

/// A backup that was killed has its entries, and not yet the watermark.
#[tokio::test]
async fn a_backup_keeps_the_entries_that_its_source_has_lost() {
    let (_directory, shorter) = altered(
        "DROP TRIGGER main.entries_never_go; DELETE FROM main.entries WHERE sequence = 3;
         UPDATE watermark SET witnessed = 3",
    )
    .await;
    let (spare, _) = altered("UPDATE watermark SET witnessed = 1").await;
    let before = contents(spare.path()).await;
    let error = backup(&shorter, spare.path()).await.unwrap_err().to_string();
    assert!(error.contains("entry 3 is not in the source"), "{error}");
    assert_eq!(contents(spare.path()).await, before);
}

#[tokio::test]
async fn the_stand_ins_for_unreadable_batches_do_not_count_as_no_rows() {
    for lost in [2, 5] {
        let live = tempfile::tempdir().unwrap();
        let (ledger, _) = with_five_batches(live.path()).await;
        let database = rusqlite::Connection::open(live.path().join("ledger.sqlite")).unwrap();
        database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).unwrap();
        let blank =
            "UPDATE entries SET body = x'', variants = '[]', published = 0 WHERE sequence > ?1";
        database.execute(blank, [5 - lost]).unwrap();
        database.execute("DELETE FROM claims", []).unwrap();
        let readable = ledger.batches("a", 0, ALL, usize::MAX).await.unwrap().len() as u64;
        assert!(ledger.progress("a", ALL).await.unwrap().published > readable);
        assert!(ledger.published("a").await.is_err());
    }
}

#[tokio::test]
async fn a_file_that_is_still_being_copied_is_not_written_to() {
    let live = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    let large = batch("b", [0], &"rows".repeat(20_000));
    ledger.append(None, vec![large, event(None, "ended")]).await.unwrap();
    ledger.append(None, vec![batch("a", [0], "only in the log")]).await.unwrap();
    let whole = fs::read(live.path().join("ledger.sqlite")).unwrap();
    for length in (100..whole.len() - 8192).step_by(8192) {
        let copy = copy_with(live.path(), "", |_| {});
        let file = copy.path().join("ledger.sqlite");
        fs::write(&file, &whole[..length]).unwrap();
        if let Ok(early) = SqliteLedger::open(copy.path()).await {
            early.append(None, vec![event(None, "empties the log")]).await.ok();
        }
        fs::write(&file, &whole).unwrap();
        let ledger = SqliteLedger::open(copy.path()).await.unwrap();
        assert_eq!(ledger.batches("a", 0, ALL, usize::MAX).await.unwrap().len(), 1, "{length}");
    }
}

#[tokio::test]
async fn a_note_of_a_rollback_counts_after_the_clock_is_set_back() {
    let live = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    let position = LedgerPosition { sequence: 9, ..LedgerPosition::default() };
    let noted = [SeenPosition { position, generation: 0, signer: String::new() }];
    note_rollback(&ledger, &noted).await.unwrap();
    let database = rusqlite::Connection::open(live.path().join("ledger.sqlite")).unwrap();
    database.execute("UPDATE leases SET renewed_ms = renewed_ms + 86400000", []).unwrap();
    assert_eq!(noted_positions(&ledger).await.unwrap(), noted);
    note_rollback(&ledger, &[]).await.unwrap();
    assert_eq!(noted_positions(&ledger).await.unwrap(), []);
}

#[tokio::test]
async fn a_note_of_a_rollback_counts_after_the_clock_of_postgres_is_set_back() {
    let server = Server::start();
    let ledger = cofit_ledger::open(&server.url()).await.unwrap();
    let position = LedgerPosition { sequence: 9, ..LedgerPosition::default() };
    let noted = [SeenPosition { position, generation: 0, signer: String::new() }];
    note_rollback(&*ledger, &noted).await.unwrap();
    let sql = "UPDATE cofit.leases SET renewed = renewed + interval '1 day'";
    assert!(server.client().await.execute(sql, &[]).await.unwrap() > 0);
    assert_eq!(noted_positions(&*ledger).await.unwrap(), noted);
    note_rollback(&*ledger, &[]).await.unwrap();
    assert_eq!(noted_positions(&*ledger).await.unwrap(), []);
}

#[tokio::test]
async fn a_key_that_was_written_again_while_its_entry_was_lost_is_repaired() {
    let [live, spare, later] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    ledger.append(None, vec![event(Some("key"), "first"), event(None, "other")]).await.unwrap();
    let copy_of = |folder: &tempfile::TempDir| LedgerCopy::open_directory(folder.path()).unwrap();
    backup(&copy_of(&live), spare.path()).await.unwrap();
    let database = rusqlite::Connection::open(live.path().join("ledger.sqlite")).unwrap();
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).unwrap();
    database.execute("UPDATE entries SET name = NULL, body = x'' WHERE sequence = 1", []).unwrap();
    let head = ledger.append(None, vec![event(Some("key"), "first")]).await.unwrap();
    assert_eq!(head.sequence, 3);

    let (_, report) = repair(live.path().to_str().unwrap(), &copy_of(&spare)).await.unwrap();
    assert_eq!(report.require_sound(), Ok(head));
    assert_eq!(backup(&copy_of(&live), later.path()).await, Ok(head));
    let server = Server::start();
    assert_eq!(restore(&copy_of(&later), &server.url()).await, Ok(head));
}

#[tokio::test]
async fn a_batch_whose_scan_is_in_doubt_is_copied_as_an_entry_that_stops_scans() {
    for (damage, is_doubtful) in [("name = 'c'", true), ("body = x'00'", false)] {
        let (live, spare) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        with_five_batches(live.path()).await;
        let database = rusqlite::Connection::open(live.path().join("ledger.sqlite")).unwrap();
        database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).unwrap();
        database.execute(&format!("UPDATE entries SET {damage} WHERE sequence = 5"), []).unwrap();
        // The log has the sound version, which a backup would find.
        database
            .execute_batch(
                "PRAGMA wal_checkpoint(TRUNCATE); VACUUM; PRAGMA wal_checkpoint(TRUNCATE)",
            )
            .unwrap();
        let source = LedgerCopy::open_directory(live.path()).unwrap();
        assert!(backup(&source, spare.path()).await.is_err());
        let copy = SqliteLedger::open(spare.path()).await.unwrap();
        assert_eq!(copy.events(0, ALL).await.is_err(), is_doubtful);
        assert!(is_doubtful || copy.published("a").await.is_err());
    }
}

/// SQLite never writes the page at 1 GiB, so it is in neither the file nor the log for a while.
#[tokio::test]
async fn a_ledger_that_has_just_passed_one_gibibyte_is_not_called_cut_short() {
    let live = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    ledger.append(None, vec![event(None, "empties the log")]).await.unwrap();
    // A sparse file, whose header says that it ends just before that page.
    let copy = copy_with(live.path(), "ledger.sqlite", |file| {
        file[28..32].copy_from_slice(&((1_u32 << 30) / 8192).to_be_bytes());
    });
    let file = fs::File::options().write(true).open(copy.path().join("ledger.sqlite")).unwrap();
    file.set_len(1 << 30).unwrap();
    let ledger = SqliteLedger::open(copy.path()).await.unwrap();
    let head = ledger.append(None, vec![batch("a", [0], &"rows".repeat(20_000))]).await.unwrap();
    drop(ledger);
    assert_eq!(file.metadata().unwrap().len(), 1 << 30);
    assert_eq!(SqliteLedger::open(copy.path()).await.unwrap().head().await, Ok(head));
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the backup fails until a newer entry is witnessed")]
async fn a_backup_succeeds_just_after_a_failover() {
    let [former, present, spare] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for (directory, bodies) in [(&former, &["first", "unacknowledged"][..]), (&present, &["first"])]
    {
        let ledger = SqliteLedger::open(directory.path()).await.unwrap();
        let entries = bodies.iter().zip(0..).map(|(body, n)| batch("a", [n], body));
        ledger.append(None, entries.collect()).await.unwrap();
        ledger.confirm(1).await.unwrap();
        let source = LedgerCopy::open_directory(directory.path()).unwrap();
        let outcome = backup(&source, spare.path()).await;
        assert!(outcome.is_ok(), "the backup fails until a newer entry is witnessed");
    }
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "a sound ledger fails the check")]
async fn the_remains_of_failed_commits_are_not_called_damage() {
    let (crashed, _) = with_remains_of_failed_commits().await;
    assert!(is_sound(crashed.path()).await, "a sound ledger fails the check");
}

/// Returns the numbers of the damaged records among the events, after `kind` has become the second's.
async fn damaged_events_with_kind(encoding: &str, kind: &str) -> Vec<u64> {
    let server = Server::start_with(&format!("-E {encoding}"));
    let ledger = cofit_ledger::open(&server.url()).await.unwrap();
    let entries =
        vec![event(None, "1"), event(Some("k"), ""), batch("a", [0], ""), event(None, "")];
    ledger.append(None, entries).await.unwrap();
    let sql = format!(
        "DROP TRIGGER insert_only ON cofit.entries;
         ALTER TABLE cofit.entries DROP CONSTRAINT entries_kind_check;
         UPDATE cofit.entries SET kind = {kind} WHERE sequence = 2"
    );
    server.client().await.batch_execute(&sql).await.unwrap();
    let records = ledger.records(RecordFilter::Events, 0, ALL, usize::MAX).await.unwrap();
    assert_eq!(records.len(), 3);
    records.iter().filter(|r| !r.is_sound()).map(|r| r.position.sequence).collect()
}

#[tokio::test]
async fn an_event_with_a_damaged_kind_is_not_left_out_on_postgres() {
    assert_eq!(damaged_events_with_kind("UTF8", "'xxxxx'").await, [2]);
}

#[tokio::test]
async fn text_that_is_not_utf8_costs_only_its_entry_on_postgres() {
    let kind = r"convert_from('even\364'::bytea, 'SQL_ASCII')";
    assert_eq!(damaged_events_with_kind("SQL_ASCII", kind).await, [2]);
}

#[tokio::test]
async fn a_note_that_found_no_room_counts_only_until_the_ledger_grows() {
    let directory = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(directory.path()).await.unwrap();
    let head = ledger.append(None, vec![event(None, "1")]).await.unwrap().hash;
    fs::write(directory.path().join(format!("rolled-back.{head:.16}.9.{head}.0.")), "").unwrap();
    assert!(!is_sound(directory.path()).await);
    ledger.append(None, vec![event(None, "the loss is accepted")]).await.unwrap();
    assert!(is_sound(directory.path()).await);
}

/// Writes two notes of the charter and a lease, and requires all three to be listed after `damage`.
async fn require_every_lease_after(ledger: &dyn Ledger, damage: impl Future<Output = ()>) {
    for name in ["charter/a", "charter/b", "scan/c"] {
        ledger.lease(name, "sound", CENTURY).await.unwrap().unwrap();
    }
    damage.await;
    let expected = [("charter/a", "\u{fffd}"), ("charter/\u{fffd}", "sound"), ("scan/c", "sound")];
    let expected = expected.map(|(name, holder)| (name.to_owned(), holder.to_owned()));
    assert_eq!(ledger.leases().await.unwrap(), expected);
}

#[tokio::test]
async fn neither_damaged_text_nor_the_clock_hides_a_note_of_the_charter() {
    let live = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    let database = rusqlite::Connection::open(live.path().join("ledger.sqlite")).unwrap();
    let sql = "UPDATE leases SET renewed_ms = renewed_ms + 86400000 WHERE name < 's';
               UPDATE leases SET holder = CAST(x'f4' AS TEXT) WHERE name = 'charter/a';
               UPDATE leases SET name = 'charter/' || x'e2' WHERE name = 'charter/b'";
    require_every_lease_after(&ledger, async { database.execute_batch(sql).unwrap() }).await;

    // A damaged note of a rollback still stops the ledger.
    database
        .execute("UPDATE leases SET name = 'rolled back' WHERE name = 'charter/a'", [])
        .unwrap();
    assert!(noted_positions(&ledger).await.is_err());
}

#[tokio::test]
async fn neither_damaged_text_nor_the_clock_hides_a_note_of_the_charter_on_postgres() {
    let server = Server::start_with("-E SQL_ASCII");
    let (ledger, client) =
        (cofit_ledger::open(&server.url()).await.unwrap(), server.client().await);
    let sql = r"UPDATE cofit.leases SET renewed = renewed + interval '1 day' WHERE name < 's';
        UPDATE cofit.leases SET holder = convert_from('\364', 'SQL_ASCII') WHERE name = 'charter/a';
        UPDATE cofit.leases SET name = convert_from('charter/\342', 'SQL_ASCII')
        WHERE name = 'charter/b'";
    require_every_lease_after(&*ledger, async { client.batch_execute(sql).await.unwrap() }).await;
}

#[tokio::test]
async fn a_note_that_found_no_room_is_read_by_a_coordinator_and_moved_into_the_database() {
    let directory = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(directory.path()).await.unwrap();
    let hash = ledger.append(None, vec![event(None, "1")]).await.unwrap().hash;
    let file = directory.path().join(format!("rolled-back.{hash:.16}.9.{hash}.0."));
    fs::write(&file, "").unwrap();
    let position = LedgerPosition { sequence: 9, hash };
    let noted = [SeenPosition { position, generation: 0, signer: String::new() }];
    assert_eq!(noted_positions(&ledger).await.unwrap(), noted);
    note_rollback(&ledger, &noted).await.unwrap();
    assert!(!file.exists());
    assert_eq!(noted_positions(&ledger).await.unwrap(), noted);
}
