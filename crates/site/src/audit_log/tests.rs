use super::*;

/// Writes three lines as a new process would, and returns the open file.
fn write_three(directory: &Path) -> PathBuf {
    let log = AuditLog::new(directory.join("audit"));
    ["one", "two\tparts", "three"].iter().for_each(|e| log.write("c", e).unwrap());
    open_path(&log.directory)
}

/// Closes the open file as a new process would, and returns its new path.
fn close(folder: &Path) -> PathBuf {
    AuditLog::new(folder.join("audit")).close_file();
    log_files(&folder.join("audit")).unwrap().pop().unwrap()
}

/// Writes the lines of two processes into the open file, as a directory that cannot be written does.
fn write_twice(folder: &Path) -> PathBuf {
    write_three(folder);
    let (path, first) = (write_three(folder), log_files(&folder.join("audit")).unwrap().remove(0));
    fs::write(&path, [fs::read(&first).unwrap(), fs::read(&path).unwrap()].concat()).unwrap();
    fs::remove_file(first).and_then(|()| fs::remove_file(folder.join("audit.end"))).unwrap();
    path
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
        let path = write_twice(folder.path());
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
    log.close_file();
    fs::rename(folder.path().join("audit"), folder.path().join("moved")).unwrap();
    log.write("c", "after").unwrap();
    let [moved, new] = ["moved", "audit"].map(|name| check(&folder.path().join(name)).unwrap());
    assert_eq!((moved.lines, new.lines), (2, 2));
    assert_eq!(new.continues_from, moved.newest_hash);
}

#[test]
fn an_archive_of_every_closed_file_lacks_no_line_that_is_written_meanwhile() {
    let folder = tempfile::tempdir().unwrap();
    let (log, archive) =
        (AuditLog::new(folder.path().join("audit")), folder.path().join("archive"));
    fs::create_dir(&archive).unwrap();
    for _ in 0..3 {
        log.write("c", "before").unwrap();
        log.close_file();
        // These are gzip's steps.
        for path in log_files(&log.directory).unwrap() {
            fs::copy(&path, archive.join(path.file_name().unwrap())).unwrap();
            log.write("c", "meanwhile").and_then(|()| log.sync()).unwrap();
            fs::remove_file(path).unwrap();
        }
    }
    drop(log);
    fs::rename(close(folder.path()), archive.join("9000-01-01.log")).unwrap();
    let report = check(&archive).unwrap();
    assert_eq!((report.lines, report.continues_from, report.breaks.len()), (10, None, 0));
}

#[test]
fn a_crash_while_a_file_is_closed_repeats_no_line() {
    for is_copied in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let (open, closed) = (write_three(folder.path()), close(folder.path()));
        fs::copy(&closed, open).unwrap();
        if !is_copied {
            fs::remove_file(closed).unwrap();
        }
        for lines in [4, 8] {
            let report = checked(folder.path());
            assert_eq!((report.lines, report.breaks.len()), (lines, 0));
            write_three(folder.path());
        }
    }
}

#[test]
fn the_loss_of_the_open_file_shows_after_the_others_were_archived() {
    let folder = tempfile::tempdir().unwrap();
    write_three(folder.path());
    let (closed, log) = (close(folder.path()), AuditLog::new(folder.path().join("audit")));
    log.write("c", "lost").and_then(|()| log.sync()).unwrap();
    let archived = fs::read(&closed).unwrap();
    fs::remove_file(&closed).and_then(|()| fs::remove_file(open_path(&log.directory))).unwrap();
    write_three(folder.path());
    fs::write(closed, archived).unwrap();
    assert_eq!(checked(folder.path()).breaks.len(), 1);
}

#[test]
fn the_note_of_an_earlier_release_continues_its_archived_files() {
    for is_archived in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let text = fs::read(write_three(folder.path())).unwrap();
        let hash = checked(folder.path()).newest_hash.unwrap();
        let day = folder.path().join("audit/2000-01-01.log");
        fs::rename(folder.path().join("audit.open"), &day).unwrap();
        let note = format!("2000-01-01.log {hash} {NO_HASH}\n{hash}");
        fs::write(folder.path().join("audit.end"), note).unwrap();
        if is_archived {
            fs::remove_file(&day).unwrap();
        }
        write_three(folder.path());
        write_three(folder.path());
        fs::write(day, text).unwrap();
        let report = checked(folder.path());
        assert_eq!((report.lines, report.breaks.len()), (12, 0));
    }
}

#[test]
fn a_power_cut_may_leave_the_note_of_any_earlier_line() {
    let folder = tempfile::tempdir().unwrap();
    let (log, note) = (AuditLog::new(folder.path().join("audit")), folder.path().join("audit.end"));
    log.write("c", "early").and_then(|()| log.sync()).unwrap();
    let early = fs::read(&note).unwrap();
    (0..9).for_each(|_| log.write("c", &"x".repeat(1 << 20)).unwrap());
    log.sync().and_then(|()| fs::write(note, early)).unwrap();
    write_three(folder.path());
    assert_eq!(checked(folder.path()).breaks, [""; 0]);
}

#[test]
fn the_lines_of_an_earlier_release_that_ignored_the_open_file_join_the_chain() {
    let folder = tempfile::tempdir().unwrap();
    write_three(folder.path());
    let closed = close(folder.path());
    let after = checked(folder.path()).newest_hash.unwrap();
    write_three(folder.path());
    let add_opening = |after: &str| {
        let opening = format!("2000-01-01\t-\t{OPENED}{after}");
        append(&closed, &format!("{opening}\t{}\n", chain(after, &opening)));
        chain(after, &opening)
    };
    let hash = add_opening(&after);
    let note = format!("2000-01-01.log {hash} {NO_HASH}\n{hash}");
    fs::write(folder.path().join("audit.end"), note).unwrap();
    write_three(folder.path());
    let report = checked(folder.path());
    assert_eq!((report.lines, report.breaks), (15, vec![]));

    add_opening(&hash);
    assert_eq!(checked(folder.path()).breaks.len(), 1, "a line was added to the branch");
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
    let whole = fs::read(write_twice(folder.path())).unwrap();
    for length in 0..whole.len() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("audit.open"), &whole[..length]).unwrap();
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
    write_three(folder.path());
    fs::rename(close(folder.path()), &archived).unwrap();
    write_three(folder.path());
    fs::rename(archived, folder.path().join("audit/2000-01-01.log")).unwrap();
    let report = checked(folder.path());
    assert_eq!((report.lines, report.breaks.len()), (8, 0));
}

#[test]
fn a_file_that_a_wrong_clock_named_is_continued() {
    let folder = tempfile::tempdir().unwrap();
    write_three(folder.path());
    fs::rename(close(folder.path()), folder.path().join("audit/9000-01-01.log")).unwrap();
    for _ in 0..3 {
        write_three(folder.path());
    }
    let report = checked(folder.path());
    assert_eq!((report.lines, report.breaks.len()), (16, 0));
}

#[test]
fn the_loss_of_a_synced_line_shows_also_after_a_start() {
    for (kept, breaks) in [(2, 1), (3, 0)] {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::new(folder.path().join("audit"));
        ["one", "two"].iter().for_each(|event| log.write("c", event).unwrap());
        log.sync().unwrap();
        log.write("c", "unsynced").unwrap();
        let path = open_path(&log.directory);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, String::from_iter(text.split_inclusive('\n').take(kept))).unwrap();
        assert_eq!(checked(folder.path()).breaks.len(), breaks);
        write_three(folder.path());
        assert_eq!(checked(folder.path()).breaks.len(), breaks);
    }
}

#[test]
fn the_loss_of_a_closed_files_end_shows_also_through_a_link_and_after_a_start() {
    let folder = tempfile::tempdir().unwrap();
    write_three(folder.path());
    let path = close(folder.path());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, String::from_iter(text.split_inclusive('\n').take(3))).unwrap();
    std::os::unix::fs::symlink("audit", folder.path().join("link")).unwrap();
    assert_eq!(check(&folder.path().join("link")).unwrap().breaks.len(), 1);
    assert_eq!(checked(folder.path()).breaks.len(), 1);
    write_three(folder.path());
    assert_eq!(checked(folder.path()).breaks.len(), 1);
}
