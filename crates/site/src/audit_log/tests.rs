use super::*;

/// Writes three lines as a new process would, and returns the day's file.
fn write_three(directory: &Path) -> PathBuf {
    let log = AuditLog::new(directory.join("audit"));
    ["one", "two\tparts", "three"].iter().for_each(|e| log.write("c", e).unwrap());
    log_files(&directory.join("audit")).unwrap().pop().unwrap()
}

#[test]
fn the_chain_continues_across_a_crash_in_the_middle_of_a_line() {
    let folder = tempfile::tempdir().unwrap();
    let path = write_three(folder.path());
    File::options().append(true).open(path).unwrap().write_all(b"2000-01-01\tc\tfo").unwrap();
    write_three(folder.path());
    let report = checked(folder.path());
    assert_eq!((report.lines, report.unchained_lines, report.breaks.len()), (8, 1, 0));
}

#[test]
fn a_changed_removed_or_added_line_breaks_the_chain() {
    let edits: [fn(&mut Vec<String>); 8] = [
        |lines| lines[1] = lines[1].replace("one", "uno"),
        |lines| drop(lines.remove(0)),
        |lines| drop(lines.remove(2)),
        |lines| drop(lines.remove(3)),
        |lines| lines.insert(2, "2000-01-01\tc\tinvented".into()),
        |lines| lines.insert(0, "2000-01-01\tc\tbefore the first line".into()),
        |lines| lines.insert(4, "2000-01-01\tc\tbefore a restart".into()),
        |lines| lines.push("2000-01-01\tc\tat the end\n".into()),
    ];
    for edit in edits {
        let folder = tempfile::tempdir().unwrap();
        write_three(folder.path());
        let path = write_three(folder.path());
        let mut lines = fs::read_to_string(&path).unwrap().lines().map(Into::into).collect();
        edit(&mut lines);
        fs::write(path, lines.join("\n")).unwrap();
        assert_eq!(checked(folder.path()).breaks.len(), 1);
    }
}

#[test]
fn a_file_that_was_moved_away_is_replaced_by_one_that_continues_it() {
    let folder = tempfile::tempdir().unwrap();
    let log = AuditLog::new(folder.path().join("audit"));
    log.write("c", "before").unwrap();
    fs::rename(folder.path().join("audit"), folder.path().join("moved")).unwrap();
    log.write("c", "after").unwrap();
    let [moved, new] = ["moved", "audit"].map(|name| check(&folder.path().join(name)).unwrap());
    assert_eq!((moved.lines, new.lines), (2, 2));
    assert_eq!(new.continues_from, moved.newest_hash);
}

#[test]
fn a_line_between_a_files_compression_and_its_deletion_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let (log, path) = archived_without_its_last_line(folder.path());
    log.write("c", "after").unwrap();
    let kept = folder.path().join("audit.kept").join(path.file_name().unwrap());
    assert!(fs::read_to_string(&kept).unwrap().contains("meanwhile"));
    fs::rename(kept, path).unwrap();
    let report = checked(folder.path());
    assert_eq!((report.lines, report.breaks.len()), (5, 0));
}

#[test]
#[should_panic(expected = "the line is lost")]
fn a_line_of_a_deleted_file_outlives_a_gateway_that_stops_before_its_next_line() {
    let folder = tempfile::tempdir().unwrap();
    let (log, path) = archived_without_its_last_line(folder.path());
    drop(log);
    write_three(folder.path());
    let kept = folder.path().join("audit.kept").join(path.file_name().unwrap());
    assert!(kept.exists(), "the line is lost");
}

/// Does what gzip does to the log's file while a line is written, and returns the file's former path.
fn archived_without_its_last_line(folder: &Path) -> (AuditLog, PathBuf) {
    let log = AuditLog::new(folder.join("audit"));
    log.write("c", "before").unwrap();
    let path = log_files(&folder.join("audit")).unwrap().pop().unwrap();
    fs::copy(&path, folder.join("archive")).unwrap();
    log.write("c", "meanwhile").unwrap();
    log.sync().unwrap();
    fs::remove_file(&path).unwrap();
    (log, path)
}

fn checked(folder: &Path) -> ChainReport {
    check(&folder.join("audit")).unwrap()
}

fn append(path: &Path, text: &str) {
    File::options().append(true).open(path).unwrap().write_all(text.as_bytes()).unwrap();
}

#[test]
fn lines_that_were_added_while_the_gateway_was_down_break_the_chain() {
    for line in ["2000-01-01\tc\tinvented\n", "2000-01-01 c invented\n"] {
        let folder = tempfile::tempdir().unwrap();
        append(&write_three(folder.path()), &line.repeat(2));
        write_three(folder.path());
        assert_eq!(checked(folder.path()).breaks.len(), 1);
    }
}

#[test]
fn a_log_that_was_cut_at_any_byte_and_continued_is_whole() {
    let folder = tempfile::tempdir().unwrap();
    write_three(folder.path());
    let path = write_three(folder.path());
    let whole = fs::read(&path).unwrap();
    for length in 0..whole.len() {
        fs::write(&path, &whole[..length]).unwrap();
        assert_eq!(checked(folder.path()).breaks, [""; 0], "at {length}");
        write_three(folder.path());
        assert_eq!(checked(folder.path()).breaks, [""; 0], "after {length}");
    }
}

#[test]
fn the_logs_of_earlier_releases_are_continued() {
    let opened = format!("2000-01-02\t-\topened the log (format 2) after {NO_HASH}");
    let second = format!("{opened}\t{}\n", chain(NO_HASH, &opened));
    for later in ["", &second] {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("audit")).unwrap();
        let text = "2000-01-01\tc\tno hash\n".repeat(3) + later;
        fs::write(folder.path().join("audit/2000-01-01.log"), text).unwrap();
        write_three(folder.path());
        let report = checked(folder.path());
        assert_eq!((report.unchained_lines, report.breaks.len()), (3, 0));
    }
}

#[test]
fn a_start_continues_the_files_that_were_moved_away() {
    let folder = tempfile::tempdir().unwrap();
    let archived = folder.path().join("2000-01-01.log");
    fs::rename(write_three(folder.path()), &archived).unwrap();
    write_three(folder.path());
    fs::rename(archived, folder.path().join("audit/2000-01-01.log")).unwrap();
    let report = checked(folder.path());
    assert_eq!((report.lines, report.breaks.len()), (8, 0));
}

#[test]
fn a_file_that_a_wrong_clock_named_is_continued() {
    let folder = tempfile::tempdir().unwrap();
    fs::rename(write_three(folder.path()), folder.path().join("audit/9000-01-01.log")).unwrap();
    write_three(folder.path());
    let report = checked(folder.path());
    assert_eq!((report.lines, report.breaks.len()), (8, 0));
}

#[test]
fn the_loss_of_a_synced_line_shows_also_after_a_start() {
    for (kept, breaks) in [(2, 1), (3, 0)] {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::new(folder.path().join("audit"));
        ["one", "two"].iter().for_each(|event| log.write("c", event).unwrap());
        log.sync().unwrap();
        log.write("c", "unsynced").unwrap();
        let path = log_files(&log.directory).unwrap().pop().unwrap();
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, String::from_iter(text.split_inclusive('\n').take(kept))).unwrap();
        assert_eq!(checked(folder.path()).breaks.len(), breaks);
        write_three(folder.path());
        assert_eq!(checked(folder.path()).breaks.len(), breaks);
    }
}

#[test]
fn the_loss_of_a_synced_line_shows_after_an_opening_line_could_not_be_written() {
    let folder = tempfile::tempdir().unwrap();
    let path = write_three(folder.path());
    let (start, log) = (fs::read(&path).unwrap(), AuditLog::new(folder.path().join("audit")));
    log.write("c", "last").and_then(|()| log.sync()).unwrap();
    log.open("2000-01-01", &mut None).unwrap();
    fs::write(path, start).unwrap();
    std::os::unix::fs::symlink("audit", folder.path().join("link")).unwrap();
    assert_eq!(check(&folder.path().join("link")).unwrap().breaks.len(), 1);
    assert_eq!(checked(folder.path()).breaks.len(), 1);
}
