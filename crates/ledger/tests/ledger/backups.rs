//! Tests checks, backups, restores and repairs on damaged, older and forked ledgers.

use std::fs;
use std::path::Path;

use cofit_ledger::maintenance::{
    LedgerCopy, backup, check, repair, replay, restore, salvage, scrub,
};
use cofit_ledger::{ArchiveStep, Entry, Ledger, MemoryLedger, RecordFilter, SqliteLedger};

use crate::conformance::{ALL, batch, batches, event, step_of};
use crate::server::Server;

async fn is_sound(directory: &Path) -> bool {
    let checked = async { check(&LedgerCopy::open_directory(directory)?).await?.require_sound() };
    checked.await.is_ok()
}

/// Returns all that a coordinator could read from the ledger.
async fn contents(directory: &Path) -> String {
    let ledger = SqliteLedger::open(directory).await.unwrap();
    let everything = ledger.records(RecordFilter::Everything, 0, ALL, usize::MAX).await.unwrap();
    let everything =
        Vec::from_iter(everything.into_iter().map(|it| (it.position, it.into_entry())));
    let scan = (batches(&ledger, "a", 0, ALL, usize::MAX).await, ledger.published("a").await);
    let derived = (ledger.events(0, ALL).await, ledger.progress("a", ALL).await);
    format!("{everything:?} {scan:?} {derived:?}")
}

/// Copies a ledger whose log is empty, with one bit flipped.
fn copy_with_flip(from: &Path, at: usize) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    let mut bytes = fs::read(from.join("ledger.sqlite")).unwrap();
    bytes[at] ^= 1 << (at % 8);
    fs::write(copy.path().join("ledger.sqlite"), bytes).unwrap();
    copy
}

#[tokio::test]
async fn a_flip_in_the_database_is_harmless_or_is_found_and_repaired() {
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
    let mut found = 0;
    for at in used.step_by(5) {
        let copy = copy_with_flip(live.path(), at);
        if !is_sound(copy.path()).await {
            found += 1;
            let (_, report) = repair(copy.path().to_str().unwrap(), &spare).await.unwrap();
            assert_eq!(report.problems(), [""; 0], "after a flip in byte {at}");
        }
        assert_eq!(contents(copy.path()).await, expected, "after a flip in byte {at}");
    }
    assert!(found > 100);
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
    assert_eq!(check(&copy).await.unwrap().damaged_entries(), [2]);
    let error = replay(&copy, &MemoryLedger::new()).await.unwrap_err().to_string();
    assert!(error.contains("entry 2 of the source is damaged"), "{error}");
}

#[tokio::test]
async fn a_huge_sequence_number_is_not_taken_for_that_many_lost_entries() {
    let (_directory, copy) =
        altered("UPDATE main.entries SET sequence = 1000000 WHERE sequence = 3").await;
    let damaged = check(&copy).await.unwrap().damaged_entries();
    assert!(damaged[0] == 3 && damaged.len() < 10_000);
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

#[tokio::test]
async fn a_backup_keeps_the_published_entries_that_its_source_has_lost() {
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
        let table = if gives_way { "dropped_entries" } else { "entries" };
        let query = format!("SELECT body FROM {table} WHERE sequence = 2");
        let kept: Vec<u8> = database.query_row(&query, [], |row| row.get(0)).unwrap();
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
        assert!(outcome.is_ok(), "{outcome:?}");
    }
}

#[tokio::test]
async fn rows_are_salvaged_from_a_database_that_was_set_aside() {
    let (server, embedded) = (Server::start(), tempfile::tempdir().unwrap());
    for url in [embedded.path().to_str().unwrap(), &server.url()] {
        let ledger = cofit_ledger::open(url).await.unwrap();
        ledger.append(None, vec![batch("a", [0], "same"), batch("a", [1], "fork")]).await.unwrap();
        for _ in 0..2 {
            ledger.set_aside(&[]).await.unwrap();
        }
        let sites = MemoryLedger::new();
        sites.append(None, vec![batch("a", [0], "same"), batch("a", [1], "other")]).await.unwrap();
        let log = sites.log(0, ALL, usize::MAX).await.unwrap().into_iter().map(|(_, entry)| entry);
        ledger.import(Default::default(), log.collect(), 0).await.unwrap();
        scrub(&*ledger).await.unwrap();
        let missing = ledger.missing_bodies(0, 9).await.unwrap();
        assert_eq!(salvage(&*ledger, &missing).await, [Some("same".into()), None]);
    }
}

#[tokio::test]
async fn a_repair_takes_nothing_from_another_chain() {
    let (directory, copy) = altered("UPDATE main.entries SET body = x'' WHERE sequence = 1").await;
    let other = tempfile::tempdir().unwrap();
    let ledger = SqliteLedger::open(other.path()).await.unwrap();
    ledger.append(None, ["theirs", "2", "3"].map(|body| event(None, body)).into()).await.unwrap();
    let other = LedgerCopy::open_directory(other.path()).unwrap();
    let (replaced, report) = repair(directory.path().to_str().unwrap(), &other).await.unwrap();
    assert_eq!((replaced, report.damaged_entries()), (0, vec![1]));
    assert_eq!(copy.set_aside_names().await, Ok(vec![]));
}

/// The backup has two and a half times the bytes that one run reads again.
#[tokio::test]
async fn a_large_backup_is_read_again_in_parts_and_mended_where_damage_is_found() {
    let [live, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ledger = SqliteLedger::open(live.path()).await.unwrap();
    let add = async |numbers: std::ops::Range<u32>| {
        for number in numbers {
            let (scan, body) = ("a".into(), vec![number as u8; 32 << 20]);
            let entry = Entry::Batch { scan, variants: vec![number], body, note: Vec::new() };
            ledger.append(None, vec![entry]).await.unwrap();
        }
    };
    let back_up =
        async || backup(&LedgerCopy::open_directory(live.path()).unwrap(), spare.path()).await;
    let alter = |sql: &str| {
        let database = rusqlite::Connection::open(spare.path().join("ledger.sqlite")).unwrap();
        database.execute_batch(sql).unwrap();
    };
    add(0..20).await;
    back_up().await.unwrap();

    alter("DROP TRIGGER entries_never_change; UPDATE entries SET body = hash WHERE sequence = 12");
    back_up().await.unwrap();
    assert!(!is_sound(spare.path()).await, "it reads only the first eight entries again");
    back_up().await.unwrap();
    assert!(is_sound(spare.path()).await, "the next eight include the damaged one");

    // A disk that changes what is written is noticed at once, and by every later backup.
    alter(
        "CREATE TRIGGER bad_disk AFTER INSERT ON entries
         BEGIN UPDATE entries SET note = hash WHERE sequence = NEW.sequence; END",
    );
    add(20..21).await;
    for _ in 0..2 {
        let error = back_up().await.unwrap_err().to_string();
        assert!(error.contains("entry 21"), "{error}");
    }
}

/// The large backup is read again only in parts.
#[tokio::test]
async fn a_backup_may_lack_a_scans_rows_only_while_they_are_in_archives() {
    for padding in [0, 9] {
        let [live, early, late] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let ledger = SqliteLedger::open(live.path()).await.unwrap();
        let back_up = async |to: &Path| backup(&LedgerCopy::open_directory(live.path())?, to).await;
        let publish = async |entry| {
            let head = ledger.append(None, vec![entry]).await.unwrap();
            ledger.confirm(head.sequence).await.unwrap().head.sequence
        };
        let rows_in = async |folder: &Path| {
            let copy = SqliteLedger::open(folder).await.unwrap();
            batches(&copy, "a", 0, ALL, usize::MAX).await.unwrap().remove(0).1
        };
        for number in 0..=padding {
            let body = vec![0; if number == 0 { 1 } else { 32 << 20 }];
            publish(Entry::Document { key: number.to_string(), body }).await;
        }
        back_up(late.path()).await.unwrap();
        let sequence = publish(batch("a", [0], "rows")).await;
        back_up(early.path()).await.unwrap();
        publish(step_of("a", 0)).await;
        ledger.settle_bodies("a", ArchiveStep(0), true).await.unwrap();
        for folder in [early.path(), late.path(), late.path()] {
            back_up(folder).await.unwrap();
            assert!(is_sound(folder).await && is_sound(live.path()).await);
        }
        assert!(!rows_in(early.path()).await.is_empty() && rows_in(late.path()).await.is_empty());

        publish(step_of("a", 1)).await;
        back_up(late.path()).await.unwrap();
        publish(step_of("a", 2)).await;
        assert!(!is_sound(live.path()).await && back_up(late.path()).await.is_err());
        ledger.fill(vec![(sequence, "rows".into())]).await.unwrap();
        back_up(late.path()).await.unwrap();
        assert_eq!(rows_in(late.path()).await, rows_in(early.path()).await);
    }
}
