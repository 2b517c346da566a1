//! The site's audit log: append-only text files, one for each day (UTC), linked by a hash chain.
//!
//! A line has four fields, separated by tabs: the time, the coordinator, the event, and a hash of
//! those and of the previous line's hash. Changing or removing a line therefore breaks the chain,
//! which [`check`] detects. The chain has no key, so someone who can rewrite the files can also
//! recompute it. A copy of the newest hash that is kept elsewhere protects all lines before it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::Digest;
use jiff::Timestamp;
use tokio::time::Instant;

/// The least time between two syncs of the log for ordinary lines. A sync in every round would make
/// the disk's latency limit the speed of a scan.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const HASH_DIGITS: usize = 32;
/// The hash that the first line of a new log continues from.
const NO_HASH: &str = "00000000000000000000000000000000";
/// Begins the event that is written whenever a file is opened. The previous line's hash follows, so
/// that a file can be checked without the ones before it.
const OPENED: &str = "opened the log (format 2) after ";
/// How much of a file's end is searched for its last hash. No line is nearly this long.
const MAX_TAIL_BYTES: u64 = 8 << 20;

/// Appends lines to the log.
pub(crate) struct AuditLog {
    directory: PathBuf,
    state: Mutex<WriterState>,
}

#[derive(Default)]
struct WriterState {
    file: Option<OpenFile>,
    /// The hash of the last line that this process wrote.
    last_hash: Option<String>,
}

/// The file of the current day.
struct OpenFile {
    path: PathBuf,
    file: Arc<File>,
    inode: u64,
    length: u64,
    synced: Instant,
}

impl AuditLog {
    /// Creates a log in `directory`, which is itself created with the first line.
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, state: Mutex::default() }
    }

    /// Appends one line. If the day's file has been moved, deleted or truncated, this starts a new
    /// one, so that no line goes to a file that nobody can find.
    pub(crate) fn write(&self, coordinator: &str, event: &str, must_sync: bool) -> io::Result<()> {
        let mut state = self.state.lock().expect("no writer panicked");
        let time = format!("{:.3}", Timestamp::now());
        let path = self.directory.join(format!("{}.log", &time[.."2000-01-01".len()]));
        // The file is put back only on success, so a failed write is followed by a fresh start.
        let mut open = match state.file.take().filter(|open| open.is_at(&path)) {
            Some(open) => open,
            None => self.open(path, &time, &mut state.last_hash)?,
        };
        let text = format!("{time}\t{coordinator}\t{}", event.escape_debug());
        open.append(&text, &mut state.last_hash)?;
        let is_due = must_sync || open.synced.elapsed() >= SYNC_INTERVAL;
        let to_sync = is_due.then(|| open.file.clone());
        if is_due {
            open.synced = Instant::now();
        }
        state.file = Some(open);
        // Release the lock first, so that other jobs can write during the sync.
        drop(state);
        to_sync.map_or(Ok(()), |file| file.sync_data())
    }

    /// Opens a day's file, and syncs the directories so that its name survives a power loss.
    fn open(&self, path: PathBuf, time: &str, last: &mut Option<String>) -> io::Result<OpenFile> {
        fs::create_dir_all(&self.directory)?;
        for earlier in log_files(&self.directory)?.iter().rev() {
            if last.is_none() {
                *last = last_hash(earlier)?;
            }
        }
        let mut file = File::options().create(true).read(true).append(true).open(&path)?;
        File::open(&self.directory)?.sync_all()?;
        File::open(self.directory.join(".."))?.sync_all()?;
        if tail(&mut file, 1)?.last().is_some_and(|&byte| byte != b'\n') {
            file.write_all(b"\n")?;
        }
        let metadata = file.metadata()?;
        let (inode, length) = (metadata.ino(), metadata.len());
        let mut open = OpenFile { path, file: file.into(), inode, length, synced: Instant::now() };
        open.append(&format!("{time}\t-\t{OPENED}{}", last.as_deref().unwrap_or(NO_HASH)), last)?;
        Ok(open)
    }
}

impl OpenFile {
    fn is_at(&self, path: &Path) -> bool {
        let is_unchanged = |now: fs::Metadata| (now.ino(), now.len()) == (self.inode, self.length);
        self.path == path && fs::metadata(path).is_ok_and(is_unchanged)
    }

    fn append(&mut self, text: &str, last_hash: &mut Option<String>) -> io::Result<()> {
        let hash = chain(last_hash.as_deref().unwrap_or(NO_HASH), text);
        let line = format!("{text}\t{hash}\n");
        self.file.write_all(line.as_bytes())?;
        self.length += line.len() as u64;
        *last_hash = Some(hash);
        Ok(())
    }
}

fn chain(previous: &str, text: &str) -> String {
    let hash = Digest::of_bytes("cofit audit line", [previous, text].concat().as_bytes());
    format!("{hash:.HASH_DIGITS$}")
}

/// Splits a line into its text and its hash. A line that was cut short, or that release 0.1.0
/// wrote, has no hash.
fn split_hash(line: &str) -> Option<(&str, &str)> {
    let (text, hash) = line.rsplit_once('\t')?;
    (hash.len() == HASH_DIGITS && text.matches('\t').count() == 2).then_some((text, hash))
}

fn log_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    Ok(paths)
}

fn tail(file: &mut File, max_bytes: u64) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (file.metadata()?.len(), Vec::new());
    file.seek(SeekFrom::Start(length.saturating_sub(max_bytes)))?;
    file.take(length.min(max_bytes)).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn last_hash(path: &Path) -> io::Result<Option<String>> {
    let bytes = tail(&mut File::open(path)?, MAX_TAIL_BYTES)?;
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.lines().rev().find_map(split_hash).map(|(_, hash)| hash.to_owned()))
}

/// What [`check`] found in an audit log.
#[derive(Default, serde::Serialize)]
pub struct ChainReport {
    /// The number of lines that the chain covers.
    pub lines: u64,
    /// The number of lines without a hash that were left by a crash or written by release 0.1.0.
    pub unchained_lines: u64,
    /// The hash that the oldest line continues from, if earlier lines are not in the directory.
    pub continues_from: Option<String>,
    /// The hash of the newest line.
    pub newest_hash: Option<String>,
    /// The places at which lines were changed, added or removed.
    pub breaks: Vec<String>,
}

/// Checks the hash chain of the audit log in `directory`.
///
/// # Errors
///
/// Fails if a file cannot be read. A broken chain is reported in [`ChainReport::breaks`].
pub fn check(directory: &Path) -> io::Result<ChainReport> {
    let mut report = ChainReport::default();
    // Lines without a hash are in order only if the gateway opened the log right after them.
    let mut first_unchained = None;
    for path in log_files(directory)? {
        for (index, line) in BufReader::new(File::open(&path)?).split(b'\n').enumerate() {
            let place = || format!("{}, line {}", path.display(), index + 1);
            let line = String::from_utf8_lossy(&line?).into_owned();
            let Some((text, hash)) = split_hash(&line) else {
                report.unchained_lines += 1;
                first_unchained.get_or_insert_with(place);
                continue;
            };
            let opened_after = text.split_once("\t-\t").and_then(|(_, e)| e.strip_prefix(OPENED));
            let last = report.newest_hash.replace(hash.to_owned());
            if let Some(place) = first_unchained.take().filter(|_| opened_after.is_none()) {
                report.breaks.push(format!("{place} has no hash"));
            }
            match (opened_after, &last) {
                (Some(after), None) if after != NO_HASH => {
                    report.continues_from = Some(after.into())
                }
                (Some(after), Some(last)) if after != last => {
                    report.breaks.push(format!("lines are missing before {}", place()));
                }
                _ => {}
            }
            if chain(opened_after.or(last.as_deref()).unwrap_or_default(), text) != hash {
                report
                    .breaks
                    .push(format!("{} was changed, or lines before it are missing", place()));
            }
            report.lines += 1;
        }
    }
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes three lines as a new process would, and returns the day's file.
    fn write_three(directory: &Path) -> PathBuf {
        let log = AuditLog::new(directory.into());
        ["one", "two\tparts", "three"].iter().for_each(|e| log.write("c", e, false).unwrap());
        log_files(directory).unwrap().pop().unwrap()
    }

    #[test]
    fn the_chain_continues_across_a_crash_in_the_middle_of_a_line() {
        let folder = tempfile::tempdir().unwrap();
        let path = write_three(folder.path());
        File::options().append(true).open(path).unwrap().write_all(b"2000-01-01\tc\tfo").unwrap();
        write_three(folder.path());
        let report = check(folder.path()).unwrap();
        assert_eq!((report.lines, report.unchained_lines, report.breaks.len()), (8, 1, 0));
    }

    #[test]
    fn a_changed_removed_or_added_line_breaks_the_chain() {
        let edits: [fn(&mut Vec<String>); 5] = [
            |lines| lines[1] = lines[1].replace("one", "uno"),
            |lines| drop(lines.remove(0)),
            |lines| drop(lines.remove(2)),
            |lines| drop(lines.remove(3)),
            |lines| lines.insert(2, "2000-01-01\tc\tinvented".into()),
        ];
        for edit in edits {
            let folder = tempfile::tempdir().unwrap();
            write_three(folder.path());
            let path = write_three(folder.path());
            let mut lines = fs::read_to_string(&path).unwrap().lines().map(Into::into).collect();
            edit(&mut lines);
            fs::write(path, lines.join("\n")).unwrap();
            assert_eq!(check(folder.path()).unwrap().breaks.len(), 1);
        }
    }

    #[test]
    fn a_file_that_was_moved_away_is_replaced_by_one_that_continues_it() {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::new(folder.path().join("audit"));
        log.write("c", "before", false).unwrap();
        fs::rename(folder.path().join("audit"), folder.path().join("moved")).unwrap();
        log.write("c", "after", false).unwrap();
        let [moved, new] = ["moved", "audit"].map(|name| check(&folder.path().join(name)).unwrap());
        assert_eq!((moved.lines, new.lines), (2, 2));
        assert_eq!(new.continues_from, moved.newest_hash);
    }
}
