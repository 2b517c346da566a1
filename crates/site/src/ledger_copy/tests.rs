use std::fs;
use std::path::PathBuf;

use cofit_core::{Digest, LedgerPosition, LogEntry};
use cofit_protocol::keeping::{BatchList, Discard, RowSet};

use super::*;

const FILE_NAMES: [&str; 2] = ["ledger/log.sqlite", "ledger/rows.sqlite"];

/// Returns a log with these texts, and the position of each entry.
fn chain(texts: &[impl AsRef<str>]) -> Vec<(LedgerPosition, LogEntry)> {
    let mut position = LedgerPosition::default();
    let link = |text: &str| {
        let entry = LogEntry::Event { key: None, body: text.into() };
        position = entry.position_after(position);
        (position, entry)
    };
    texts.iter().map(AsRef::as_ref).map(link).collect()
}

fn write(
    log: &LogStore,
    cut_after: Option<u64>,
    entries: &[(LedgerPosition, LogEntry)],
    head: LedgerPosition,
) -> Result<Option<Gap>, CopyError> {
    let entries = Vec::from_iter(entries.iter().map(|(position, entry)| (*position, entry)));
    log.write(cut_after, &entries, (head, b"the state".into()))
}

/// Stores each text as an entry and as a body.
fn fill(copy: &LedgerCopy, texts: &[impl AsRef<str>]) {
    let entries = chain(texts);
    write(&copy.log, None, &entries, entries[entries.len() - 1].0).unwrap();
    let batches = Vec::from_iter(texts.iter().map(|text| (row_set(), text.as_ref())));
    assert_eq!(copy.rows.keep(&batches), Ok(true));
}

/// Counts the texts that the site would hand over as entries, and as bodies.
fn count_held(copy: &LedgerCopy, texts: &[impl AsRef<str>]) -> [usize; 2] {
    let has_entry =
        |(at, _): &&(LedgerPosition, _)| copy.log.position_at(at.sequence) == Ok(Some(*at));
    let digests = texts.iter().map(|text| LogEntry::body_digest(text.as_ref().as_bytes()));
    let bodies = copy.rows.bodies(&Vec::from_iter(digests), usize::MAX).unwrap();
    [chain(texts).iter().filter(has_entry).count(), bodies.iter().flatten().count()]
}

/// Makes the check that finds a fault, and the one that repairs it.
fn heal(copy: &LedgerCopy) {
    copy.log.verify().or_else(|_| copy.log.verify()).unwrap();
    copy.rows.verify().or_else(|_| copy.rows.verify()).unwrap();
    assert!(!copy.is_failing());
}

fn row_set() -> RowSet {
    RowSet { scan: "scan".into(), signers: Digest::default() }
}

fn open(folder: &tempfile::TempDir) -> LedgerCopy {
    LedgerCopy::new(folder.path(), DEFAULT_QUOTA_BYTES)
}

/// Flips a bit of the first place where a file has `text`.
fn damage(path: &Path, text: &str) {
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.windows(text.len()).position(|found| found == text.as_bytes()).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_replaced_tail_is_set_aside_and_the_log_survives_a_rebuild_and_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let (old, new) = (chain(&["first", "old", "older"]), chain(&["first", "new"]));
    write(&open(&folder).log, None, &old, old[2].0).unwrap();
    write(&open(&folder).log, Some(1), &new[1..], new[1].0).unwrap();

    let copy = open(&folder);
    heal(&copy);
    fs::remove_dir_all(folder.path().join(FOLDER)).unwrap();
    heal(&copy);
    drop(copy);

    let log = open(&folder).log;
    assert_eq!((log.load(), log.head()), (Ok((Some(b"the state".into()), None)), Ok(new[1].0)));
    let entries = log.piece(0, u64::MAX).unwrap().unwrap().entries;
    assert!(entries.iter().eq(new.iter().map(|(_, entry)| entry)));
    assert_eq!([3, u64::MAX].map(|sequence| log.position_at(sequence).unwrap()), [None; 2]);
    drop(log);
    let file = rusqlite::Connection::open(folder.path().join("ledger/log.sqlite")).unwrap();
    assert_eq!(file.query_row("SELECT count(*) FROM set_aside", [], |row| row.get(0)), Ok(2));
}

#[test]
fn a_check_finds_a_damaged_entry_and_the_log_keeps_all_else() {
    let (folder, texts) = (tempfile::tempdir().unwrap(), ["first", "unlucky", "third"]);
    let (copy, entries) = (open(&folder), chain(&texts));
    fill(&copy, &texts);
    heal(&copy);
    let verdicts = copy.log.health().subscribe();
    for text in ["unlucky", "the state"] {
        damage(&folder.path().join("ledger/log.sqlite"), text);
    }
    heal(&copy);
    assert!(verdicts.has_changed().unwrap());
    drop(copy);

    let log = open(&folder).log;
    let gap = Gap { sound_upto: 1, last_unproven: 2 };
    assert_eq!(log.load(), Ok((Some(b"the state".into()), Some(gap))));
    let end = |after| log.piece(after, 3).unwrap().unwrap().end();
    assert_eq!([0, 1, 2].map(end), [0, 0, 2].map(|index| entries[index].0));
    assert_eq!(write(&log, None, &entries[1..], entries[2].0), Ok(None));
}

fn discard_of(texts: &[String]) -> Discard {
    let digests = texts.iter().map(|text| LogEntry::body_digest(text.as_bytes())).collect();
    Discard { set: row_set(), digests, receipts: Vec::new() }
}

#[tokio::test(start_paused = true)]
async fn rows_are_deleted_only_with_a_proof_for_a_challenge_that_still_stands() {
    let (copy, texts) = (LedgerCopy::in_memory(), ["first", "second"].map(String::from));
    fill(&copy, &texts);
    let (rows, discard) = (&copy.rows, discard_of(&texts[..1]));
    let discard_with = |proven: Digest| rows.discard(&discard, |it| it == proven).unwrap();
    assert!(!rows.discard(&discard, |_| true).unwrap(), "it has made no challenge");
    assert!(!discard_with([rows.challenge(), rows.challenge()][0]), "it has made another");
    let challenge = rows.challenge();
    assert_eq!(rows.can_vouch_for(&discard.digests), Ok(true));
    assert!(!discard_with(challenge), "another site may have relied on its receipt");
    let challenge = rows.challenge();
    tokio::time::advance(std::time::Duration::from_secs(120)).await;
    assert!(!discard_with(challenge), "the receipts are too old");
    assert_eq!(count_held(&copy, &texts)[1], 2);

    assert!(discard_with(rows.challenge()));
    assert_eq!(count_held(&copy, &texts[1..])[1], 1);
    assert_eq!(rows.can_vouch_for(&discard_of(&texts).digests), Ok(false));
}

#[test]
fn deleted_rows_free_their_room_and_hide_no_later_row_from_a_rebuild() {
    let texts = Vec::from_iter((0..33_000).map(|number| format!("text {number:0100}")));
    let (folder, (deleted, kept)) = (tempfile::tempdir().unwrap(), texts.split_at(32_900));
    let copy = open(&folder);
    fill(&copy, &texts);
    heal(&copy);
    let before = copy.rows.space().unwrap().used_bytes;
    copy.rows.challenge();
    assert_eq!(copy.rows.discard(&discard_of(deleted), |_| true), Ok(true));
    heal(&copy);
    assert!(copy.rows.space().unwrap().used_bytes < before - 32_900 * 105);
    fs::remove_dir_all(folder.path().join(FOLDER)).unwrap();
    heal(&copy);
    assert_eq!(count_held(&copy, kept)[1], kept.len());
}

/// Returns a closed log, which a check has found whole, and which a start reads only in part.
fn long_log() -> (tempfile::TempDir, Vec<String>) {
    let count = log::MAX_ENTRIES_READ_AT_START + 100;
    let texts = Vec::from_iter((1..=count).map(|number| format!("entry {number} {:0300}", 0)));
    let (folder, entries) = (tempfile::tempdir().unwrap(), chain(&texts));
    let copy = open(&folder);
    write(&copy.log, None, &entries, entries[entries.len() - 1].0).unwrap();
    while !copy.log.verify().unwrap() {}
    (folder, texts)
}

fn gap_at_start(folder: &tempfile::TempDir) -> Option<Gap> {
    open(folder).log.load().unwrap().1
}

#[test]
fn a_start_reads_the_end_of_a_whole_log_and_the_first_pass_finds_older_damage() {
    let (folder, texts) = long_log();
    damage(&folder.path().join(FILE_NAMES[0]), "entry 90 ");
    assert_eq!(gap_at_start(&folder), None);
    let (log, gap) = (open(&folder).log, Some(Gap { sound_upto: 89, last_unproven: 90 }));
    while !log.verify().unwrap() {}
    assert_eq!(log.load().unwrap().1, gap);
    drop(log);
    assert_eq!(gap_at_start(&folder), gap, "a restart must not hide a gap that was found");

    let (log, entries) = (open(&folder).log, chain(&texts));
    log.load().unwrap();
    assert_eq!(write(&log, None, &entries[89..91], entries[entries.len() - 1].0), Ok(None));
    while !log.verify().unwrap() {}
    drop(log);
    damage(&folder.path().join(FILE_NAMES[0]), "entry 80 ");
    assert_eq!(gap_at_start(&folder), None, "the mended log counts as whole again");
}

#[test]
fn damage_near_the_end_has_the_whole_log_read_at_a_start() {
    let (folder, _) = long_log();
    for text in ["entry 90 ", "entry 9000 "] {
        damage(&folder.path().join(FILE_NAMES[0]), text);
    }
    assert_eq!(gap_at_start(&folder), Some(Gap { sound_upto: 89, last_unproven: 9000 }));
}

#[test]
fn the_first_pass_finds_a_sound_entry_of_another_log() {
    let (folder, texts) = long_log();
    let (log, head) = (open(&folder).log, chain(&texts)[texts.len() - 1].0);
    write(&log, None, &chain(&["other", "history"])[1..], head).unwrap();
    while !log.verify().unwrap() {}
    assert_eq!(log.load().unwrap().1, Some(Gap { sound_upto: 1, last_unproven: 2 }));
}

#[test]
fn a_check_that_was_only_slow_is_not_followed_by_a_read_of_the_whole_log() {
    let (folder, _) = long_log();
    let path = folder.path().join(FILE_NAMES[0]);
    let log = open(&folder).log;
    assert_eq!(log.verify(), Ok(false));
    // Only a read of the whole log would now meet this entry.
    damage(&path, "entry 90 ");
    log.health().record_fault(&CopyError::Unavailable("it took too long".into()));
    assert_eq!(log.verify(), Ok(true));
    assert_eq!(log.load().unwrap().1, None);
}

#[test]
fn each_copy_of_the_state_is_mended_from_the_other() {
    let folder = tempfile::tempdir().unwrap();
    fill(&open(&folder), &["first"]);
    // Release 0.3.0 had no spare.
    for change in
        ["DROP TABLE spare_state", "DELETE FROM state", "UPDATE spare_state SET sequence = 9"]
    {
        let file = rusqlite::Connection::open(folder.path().join(FILE_NAMES[0]));
        file.unwrap().execute_batch(change).unwrap();
        assert_eq!(open(&folder).log.load(), Ok((Some(b"the state".into()), None)), "{change}");
    }
}

#[test]
fn entries_of_another_log_do_not_close_a_gap() {
    let (folder, texts) = (tempfile::tempdir().unwrap(), ["first", "unlucky", "third"]);
    fill(&open(&folder), &texts);
    damage(&folder.path().join("ledger/log.sqlite"), "unlucky");
    let (log, gap) = (open(&folder).log, Some(Gap { sound_upto: 2, last_unproven: 2 }));
    log.load().unwrap();
    assert_eq!(write(&log, None, &chain(&["first", "forked"]), chain(&texts)[2].0), Ok(gap));
    drop(log);
    assert_eq!(open(&folder).log.load().unwrap().1, gap);
}

#[test]
fn a_bad_page_costs_only_its_own_rows() {
    const PAGE_BYTES: usize = 4096;
    let texts = Vec::from_iter((0..40).map(|number| format!("text {number:0900}")));
    let original = tempfile::tempdir().unwrap();
    fill(&open(&original), &texts);
    for (store, name) in FILE_NAMES.into_iter().enumerate() {
        let bytes = fs::read(original.path().join(name)).unwrap();
        let is_in_tree = |(_, page): &(usize, &[u8])| matches!(page[0], 0x02 | 0x05 | 0x0a | 0x0d);
        for (number, page) in bytes.chunks(PAGE_BYTES).enumerate().filter(is_in_tree) {
            let (folder, mut damaged) = (tempfile::tempdir().unwrap(), bytes.clone());
            damaged[number * PAGE_BYTES..][..PAGE_BYTES].fill(0);
            fs::create_dir(folder.path().join(FOLDER)).unwrap();
            fs::write(folder.path().join(name), damaged).unwrap();
            let copy = open(&folder);
            copy.rows.row_sets().ok();
            heal(&copy);
            // An inner page can still have the bytes of rows that have moved to a leaf.
            let lost = page.windows(6).filter(|it| page[0] == 0x0d && it == b"text 0").count();
            assert_eq!(count_held(&copy, &texts)[store], 40 - lost, "page {number} of {name}");
            assert!(store == 1 || copy.log.load().unwrap().0.is_some(), "page {number}");
        }
    }
}

#[test]
fn a_repair_does_not_bring_back_a_replaced_tail_from_free_pages() {
    let texts = |name, count| Vec::from_iter((0..count).map(|it| format!("{name} {it:0900}")));
    for (old_count, new_count) in [(40, 40), (200, 20), (200, 100)] {
        let (folder, new_texts) = (tempfile::tempdir().unwrap(), texts("new", new_count));
        let (old, new) = (chain(&texts("old", old_count)), chain(&new_texts));
        write(&open(&folder).log, None, &old, old[old_count - 1].0).unwrap();
        write(&open(&folder).log, Some(0), &new, new[new_count - 1].0).unwrap();
        let path = folder.path().join(FILE_NAMES[0]);
        let mut bytes = fs::read(&path).unwrap();
        // The third page is the root of `entries`, which has no row itself.
        bytes[2 * 4096..][..4096].fill(0);
        fs::write(path, bytes).unwrap();

        let copy = open(&folder);
        heal(&copy);
        assert_eq!(count_held(&copy, &new_texts)[0], new_count);
        assert_eq!(copy.log.position_at(new_count as u64 + 1), Ok(None));
    }
}

#[test]
fn a_copy_works_again_after_any_byte_of_its_header_or_schema_is_damaged() {
    let original = tempfile::tempdir().unwrap();
    fill(&open(&original), &["first"]);
    for name in FILE_NAMES {
        let bytes = fs::read(original.path().join(name)).unwrap();
        for at in (0..110).chain((3500..4096).step_by(23)) {
            let (folder, mut damaged) = (tempfile::tempdir().unwrap(), bytes.clone());
            damaged[at] ^= 1;
            fs::create_dir(folder.path().join(FOLDER)).unwrap();
            fs::write(folder.path().join(name), damaged).unwrap();
            let copy = open(&folder);
            println!("byte {at} of {name}");
            // Only a write that needs a new page meets a damaged list of free pages.
            let large = chain(&["x".repeat(10_000)]);
            write(&copy.log, None, &large, large[0].0).ok();
            copy.rows.keep(&[(row_set(), [0; 10_000])]).ok();
            heal(&copy);
            fill(&copy, &["first", "second"]);
            assert_eq!(count_held(&copy, &["first", "second"]), [2, 2]);
        }
    }
}

/// Fills a store, changes its closed file, and returns the folder.
fn filled_and_changed(
    name: &str,
    texts: &[String],
    change: impl Fn(&mut Vec<u8>),
) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fill(&open(&folder), texts);
    let mut bytes = fs::read(folder.path().join(name)).unwrap();
    change(&mut bytes);
    fs::write(folder.path().join(name), bytes).unwrap();
    folder
}

#[test]
fn damage_to_the_first_page_costs_no_row() {
    let texts = Vec::from_iter((0..40).map(|number| format!("text {number:0900}")));
    // These are the magic string, the size of a page, their number, and the tables' definitions.
    for (at, byte) in [(0, 0), (16, 32), (31, 6), (100, 0), (4000, 0)] {
        for name in FILE_NAMES {
            let folder = filled_and_changed(name, &texts, |bytes| bytes[at] = byte);
            let copy = open(&folder);
            heal(&copy);
            assert_eq!(count_held(&copy, &texts), [40, 40], "byte {at} of {name}");
        }
    }
}

#[test]
fn a_check_finds_damage_among_the_marks() {
    for bit in 0..4 {
        // This byte begins the first cell pointer of `row_sets`.
        let folder =
            filled_and_changed(FILE_NAMES[1], &["first".into()], |it| it[4104] ^= 1 << bit);
        assert!(matches!(open(&folder).rows.verify(), Err(CopyError::Damaged(_))), "bit {bit}");
    }
}

#[test]
fn a_database_that_is_cut_beside_its_write_ahead_log_is_rebuilt() {
    let (folder, texts) = (tempfile::tempdir().unwrap(), ["first".into(), "x".repeat(50_000)]);
    let copy = open(&folder);
    fill(&copy, &texts);
    heal(&copy);
    for name in FILE_NAMES {
        let file = fs::File::options().write(true).open(folder.path().join(name));
        file.unwrap().set_len(30_000).unwrap();
    }
    assert!(copy.log.verify().is_err() && copy.rows.verify().is_err());
    heal(&copy);
    assert_eq!(count_held(&copy, &texts), [1, 1]);
}

#[test]
fn deleted_files_take_no_write_and_are_rebuilt_whole() {
    for only_write_ahead_logs in [false, true] {
        let (folder, texts) = (tempfile::tempdir().unwrap(), ["first", "second"]);
        let copy = open(&folder);
        fill(&copy, &texts);
        for name in FILE_NAMES {
            fs::remove_file(folder.path().join(name).with_extension("sqlite-wal")).unwrap();
        }
        if !only_write_ahead_logs {
            fs::remove_dir_all(folder.path().join(FOLDER)).unwrap();
        }
        assert!(matches!(copy.rows.keep(&[(row_set(), "late")]), Err(CopyError::Damaged(_))));
        heal(&copy);
        drop(copy);
        assert_eq!(count_held(&open(&folder), &texts), [2, 2]);
    }
}

#[test]
fn a_crash_at_any_step_of_a_repair_loses_nothing() {
    let texts = ["first", "second"];
    // The draft is unfinished; it is finished; the old file has been set aside too.
    for (left_over, old) in
        [("sqlite-draft", None), ("sqlite-rebuilt", Some("bad")), ("sqlite-rebuilt", None)]
    {
        let folder = tempfile::tempdir().unwrap();
        fill(&open(&folder), &texts);
        for path in FILE_NAMES.map(|name| folder.path().join(name)) {
            match left_over {
                "sqlite-draft" => fs::write(path.with_extension(left_over), "half").unwrap(),
                _ => fs::rename(&path, path.with_extension(left_over)).unwrap(),
            }
            old.inspect(|text| fs::write(&path, text).unwrap());
        }
        assert_eq!(count_held(&open(&folder), &texts), [2, 2]);
    }
}

/// Keeps a body, and moves the mark on by one.
fn keep_and_mark(rows: &RowStore, body: &str) {
    assert_eq!(rows.keep(&[(row_set(), body)]), Ok(true));
    let mark = rows.row_sets().unwrap()[0].1;
    let next_mark = LedgerPosition { sequence: mark.sequence + 1, ..mark };
    rows.check(&BatchList { set: row_set(), digests: Vec::new(), mark, next_mark }).unwrap();
}

fn files_of_rows(folder: &tempfile::TempDir) -> [PathBuf; 2] {
    ["ledger/rows.sqlite", "ledger/rows.sqlite-wal"].map(|name| folder.path().join(name))
}

#[test]
fn no_mark_outlasts_its_bodies_in_a_damaged_write_ahead_log() {
    let (original, mut texts) = (tempfile::tempdir().unwrap(), Vec::new());
    let running = open(&original);
    let mut keep = |size| {
        texts.push(format!("{}{}", texts.len(), "x".repeat(size)));
        assert_eq!(running.rows.keep(&[(row_set(), &texts[texts.len() - 1])]), Ok(true));
    };
    keep(1);
    heal(&running);
    keep(1);
    keep(1);
    keep_and_mark(&running.rows, "marked");
    // By default, SQLite copies a log of this size into the database, and leaves it valid.
    keep(5_000_000);

    let [database, log] = files_of_rows(&original).map(|path| fs::read(path).unwrap());
    for at in (1000..40_000).step_by(4000) {
        let (folder, mut flipped) = (tempfile::tempdir().unwrap(), log.clone());
        flipped[at] ^= 1;
        fs::create_dir(folder.path().join(FOLDER)).unwrap();
        for (path, bytes) in files_of_rows(&folder).iter().zip([&database, &flipped]) {
            fs::write(path, bytes).unwrap();
        }
        let restarted = open(&folder);
        heal(&restarted);
        let is_marked = restarted.rows.row_sets().unwrap()[0].1.sequence > 0;
        assert!(!is_marked || count_held(&restarted, &texts[..3])[1] == 3, "byte {at}");
    }
}

#[test]
fn a_write_ahead_log_that_is_cut_under_the_store_costs_only_its_own_rows() {
    let (folder, texts) = (tempfile::tempdir().unwrap(), ["first", "second"]);
    let copy = open(&folder);
    fill(&copy, &texts);
    heal(&copy);
    keep_and_mark(&copy.rows, "unlucky");
    fs::write(&files_of_rows(&folder)[1], "").unwrap();
    assert!(copy.rows.keep(&[(row_set(), "late")]).is_err());
    heal(&copy);
    assert_eq!(count_held(&copy, &texts), [2, 2]);
    assert_eq!(copy.rows.row_sets().unwrap(), [(row_set(), LedgerPosition::default())]);
}

#[test]
fn rows_that_go_back_under_the_store_are_reported_as_lost() {
    let folder = tempfile::tempdir().unwrap();
    let copy = open(&folder);
    keep_and_mark(&copy.rows, "early");
    heal(&copy);
    let backup = files_of_rows(&folder).map(|path| (fs::read(&path).unwrap(), path));
    keep_and_mark(&copy.rows, "late");
    heal(&copy);
    let verdicts = copy.rows.health().subscribe();
    backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    heal(&copy);
    assert!(verdicts.has_changed().unwrap());
    keep_and_mark(&copy.rows, "later");

    let killed = tempfile::tempdir().unwrap();
    fs::create_dir(killed.path().join(FOLDER)).unwrap();
    for (from, to) in files_of_rows(&folder).iter().zip(files_of_rows(&killed)) {
        fs::copy(from, to).unwrap();
    }
    assert_eq!(count_held(&open(&killed), &["early", "later"])[1], 2);
}

#[test]
fn checks_reach_the_end_of_a_copy_that_is_restarted_after_each() {
    let folder = tempfile::tempdir().unwrap();
    let large = ["a", "b"].map(|it| it.repeat(MAX_CHECKED_BYTES));
    let texts = [&large[0], &large[1], "the last of all"];
    fill(&open(&folder), &texts);
    damage(&folder.path().join(FILE_NAMES[1]), texts[2]);
    let mut losses = 0;
    for _ in 0..3 {
        let copy = open(&folder);
        assert_eq!(copy.rows.verify(), Ok(false));
        losses += copy.rows.health().incidents();
    }
    assert_eq!(losses, 1);
}

#[test]
fn a_retired_scans_rows_stay_once_a_coordinator_has_counted_on_them_again() {
    let (rows, digest) = (LedgerCopy::in_memory().rows, LogEntry::body_digest(b"rows"));
    keep_and_mark(&rows, "rows");
    assert_eq!(rows.delete_retired("scan", &[digest]), Ok(false));
    assert!(rows.bodies(&[digest], 0).unwrap()[0].is_some());
    rows.forget_marks("scan").unwrap();
    assert_eq!(rows.delete_retired("scan", &[digest]), Ok(true));
    assert_eq!(rows.bodies(&[digest], 0), Ok(vec![None]));
}

#[test]
fn a_snapshot_keeps_the_old_contents() {
    let copy = LedgerCopy::in_memory();
    fill(&copy, &["early"]);
    let old = copy.snapshot().unwrap();
    fill(&copy, &["early", "late"]);
    assert_eq!([&old, &copy].map(|it| count_held(it, &["early", "late"])), [[1, 1], [2, 2]]);
}

#[test]
fn a_damaged_body_is_missing_until_it_is_kept_again() {
    let folder = tempfile::tempdir().unwrap();
    let batches = [(row_set(), "sound rows"), (row_set(), "unlucky rows")];
    let digests = batches.each_ref().map(|(_, body)| LogEntry::body_digest(body.as_bytes()));
    let (start, end) = (LedgerPosition::default(), chain(&["end"])[0].0);
    let list =
        |mark, next_mark| BatchList { set: row_set(), digests: digests.into(), mark, next_mark };
    let rows = open(&folder).rows;
    assert_eq!(rows.keep(&batches), Ok(true));
    assert_eq!(rows.check(&list(start, end)), Ok((end, vec![])));
    assert_eq!(rows.row_sets().unwrap(), [(row_set(), end)]);
    drop(rows);

    damage(&folder.path().join("ledger/rows.sqlite"), "unlucky rows");
    let rows = open(&folder).rows;
    let losses = rows.health().subscribe();
    assert_eq!(rows.verify(), Ok(true));
    assert!(losses.has_changed().unwrap());
    assert_eq!(rows.row_sets().unwrap(), [(row_set(), start)]);
    let later = BatchList { digests: Vec::new(), ..list(end, chain(&["end", "later"])[1].0) };
    assert_eq!(rows.check(&later), Ok((start, vec![])));
    assert_eq!(rows.check(&list(start, end)), Ok((start, vec![digests[1]])));
    rows.keep(&batches).unwrap();
    assert_eq!(rows.check(&list(start, end)), Ok((end, vec![])));
}

#[test]
fn a_full_quota_stops_rows_but_not_the_log() {
    let folder = tempfile::tempdir().unwrap();
    let copy = LedgerCopy::new(folder.path(), 100_000);
    assert_eq!(copy.rows.keep(&[(row_set(), vec![1; 100_000])]), Ok(true));
    assert_eq!(copy.rows.keep(&[(row_set(), vec![2; 100_000])]), Ok(false));
    let large = chain(&["3".repeat(100_000)]);
    write(&copy.log, None, &large, large[0].0).unwrap();
    assert_eq!(copy.rows.space().unwrap().free_bytes, 0);
}
