//! The site's audit log: append-only text files, one for each day (UTC), linked by a hash chain.
//!
//! A line has four fields, separated by tabs: the time, the coordinator, the event, and a hash of
//! those and of the previous line's hash. Changing or removing a line therefore breaks the chain,
//! which [`check`] detects. The chain has no key, so someone who can rewrite the files can also
//! recompute it. A copy of the newest hash that is kept elsewhere protects all lines before it.
//!
//! A crash or a full disk can leave a line cut short, without its hash. The line that opens the log
//! next has a digest of what was left, so that nobody can add more lines without a hash there.
//!
//! No crash loses a line that was synced. The newest such hash is noted beside the directory, and a log
//! that lacks it has lost its end.

mod check;
mod rescue;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use cofit_core::Digest;
use jiff::Timestamp;
use jiff::civil::Date;

pub use self::check::{ChainReport, check};

const HASH_DIGITS: usize = 32;
/// The hash that the first line of a new log continues from.
const NO_HASH: &str = "00000000000000000000000000000000";
/// Begins the event that is written whenever a file is opened. The previous line's hash follows, so
/// that a file can be checked without the ones before it.
const OPENED: &str = "opened the log (format 3) after ";
/// Continues that event with the digest of the lines without a hash that came before it, if any did.
const AND_CUT: &str = " and a cut line ";
/// Where the note of the log's end has the newest synced hash: after a line with a name and two hashes.
const SYNCED_HASH_OFFSET: u64 = ("2000-01-01.log  \n".len() + 2 * HASH_DIGITS) as u64;
/// How much of a file's end is searched for its last hash. No line is nearly this long.
const MAX_TAIL_BYTES: u64 = 8 << 20;
/// The most files without a hash that are kept in memory at a start. Only release 0.1.0 left more.
const MAX_UNCHAINED_FILES: usize = 16;

/// Appends lines to the log.
pub(crate) struct AuditLog {
    directory: PathBuf,
    state: Mutex<WriterState>,
    /// The number of lines of this process that are on the disk. It is locked during a sync.
    synced_lines: Mutex<u64>,
}

#[derive(Default)]
struct WriterState {
    file: Option<OpenFile>,
    /// Where the chain stands, once this process has opened the log.
    end: Option<ChainEnd>,
    /// The number of lines that this process has written.
    lines: u64,
    /// The files that were written since the last sync began.
    unsynced: Vec<Arc<File>>,
}

/// What the next line of the log continues from.
struct ChainEnd {
    /// The hash of the last whole line.
    hash: String,
    /// The digest of the lines without a hash that follow it.
    cut: String,
}

impl Default for ChainEnd {
    fn default() -> Self {
        Self { hash: NO_HASH.into(), cut: NO_HASH.into() }
    }
}

impl ChainEnd {
    /// Moves the end past one line of a file.
    fn pass(&mut self, line: &str) {
        match split_hash(line) {
            Some((_, hash)) => *self = Self { hash: hash.into(), cut: NO_HASH.into() },
            None if line.is_empty() => {}
            None => self.cut = chain(&self.cut, line),
        }
    }
}

/// The file of the current day.
struct OpenFile {
    /// The day on which the file was opened.
    day: String,
    path: PathBuf,
    file: Arc<File>,
    inode: u64,
    length: u64,
    /// Has this file's day and the chain's end, for a start after the files were moved away.
    end_file: Arc<File>,
}

impl AuditLog {
    /// Creates a log in `directory`, which is itself created with the first line.
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, state: Mutex::default(), synced_lines: Mutex::default() }
    }

    /// Appends one line. If the day's file has been moved, deleted or truncated, this starts a new
    /// one, so that no line goes to a file that nobody can find.
    pub(crate) fn write(&self, coordinator: &str, event: &str) -> io::Result<()> {
        let state = &mut *self.state.lock().expect("no writer panicked");
        let time = format!("{:.3}", Timestamp::now());
        let day = &time[.."2000-01-01".len()];
        // The file is put back only on success, so a failed write is followed by a fresh start.
        let mut current = state.file.take();
        if let Some(left) = current.take_if(|open| open.day != day || !open.is_unchanged()) {
            rescue::keep_if_deleted(&left.file, &left.path, &self.directory);
        }
        let is_new = current.is_none();
        let mut open = current.map_or_else(|| self.open(day, &mut state.end), Ok)?;
        let end = state.end.get_or_insert_default();
        if is_new {
            let is_empty = open.length == 0;
            let cut =
                if end.cut == NO_HASH { String::new() } else { format!("{AND_CUT}{}", end.cut) };
            open.append(&format!("{time}\t-\t{OPENED}{}{cut}", end.hash), end)?;
            // Earlier files may now be archived, since the opening line says what came before.
            if is_empty {
                open.end_file.write_all_at(NO_HASH.as_bytes(), SYNCED_HASH_OFFSET)?;
            }
        }
        open.append(&format!("{time}\t{coordinator}\t{}", event.escape_debug()), end)?;
        state.lines += 1;
        if !state.unsynced.last().is_some_and(|file| Arc::ptr_eq(file, &open.file)) {
            state.unsynced.push(open.file.clone());
        }
        state.file = Some(open);
        Ok(())
    }

    /// Returns once every line that has been written is on the disk. Others can write meanwhile.
    pub(crate) fn sync(&self) -> io::Result<()> {
        let state = || self.state.lock().expect("no writer panicked");
        let wanted = state().lines;
        let mut synced = self.synced_lines.lock().expect("no sync panicked");
        if *synced < wanted {
            let mut locked = state();
            let (lines, files) = (locked.lines, std::mem::take(&mut locked.unsynced));
            let hash = locked.end.as_ref().map_or(NO_HASH, |end| &end.hash).to_owned();
            let note = locked.file.as_ref().map(|open| open.end_file.clone());
            drop(locked);
            if let Err(error) = files.iter().try_for_each(|file| file.sync_data()) {
                state().unsynced.extend(files.last().cloned());
                return Err(error);
            }
            note.map_or(Ok(()), |note| note.write_all_at(hash.as_bytes(), SYNCED_HASH_OFFSET))?;
            *synced = lines;
        }
        Ok(())
    }

    /// Opens a day's file, and syncs the directories so that its name survives a power loss.
    fn open(&self, day: &str, end: &mut Option<ChainEnd>) -> io::Result<OpenFile> {
        fs::create_dir_all(&self.directory)?;
        let files = log_files(&self.directory)?;
        if end.is_none() {
            *end = Some(self.find_end(&files)?);
        }
        let path = self.file_for(day, &files);
        let end_file = File::options()
            .create(true)
            .write(true)
            .truncate(false)
            .open(end_path(&self.directory))?;
        let mut file = File::options().create(true).read(true).append(true).open(&path)?;
        File::open(&self.directory)?.sync_all()?;
        File::open(self.directory.join(".."))?.sync_all()?;
        if tail(&mut file, 1)?.last().is_some_and(|&byte| byte != b'\n') {
            file.write_all(b"\n")?;
        }
        let metadata = file.metadata()?;
        let (inode, length) = (metadata.ino(), metadata.len());
        Ok(OpenFile {
            day: day.into(),
            path,
            file: file.into(),
            inode,
            length,
            end_file: end_file.into(),
        })
    }

    /// Returns the file for the lines of `day`, given the `files` that exist.
    fn file_for(&self, day: &str, files: &[PathBuf]) -> PathBuf {
        // The files are read in the order of their names, also after the clock was set back.
        if let Some(newest) = files.iter().rfind(|path| day_of(path) >= Some(day)) {
            return newest.clone();
        }
        // The name of a file that was moved away is not used again, or the next move would overwrite that.
        let noted = fs::read_to_string(end_path(&self.directory)).unwrap_or_default();
        self.directory.join(match noted.starts_with(day) {
            true => format!("{day}_{}.log", Timestamp::now().strftime("%H%M%S%6f")),
            false => format!("{day}.log"),
        })
    }

    /// Returns where the last process left the chain. The `files` show that, unless the one that it
    /// wrote last has been moved away or has lost synced lines.
    fn find_end(&self, files: &[PathBuf]) -> io::Result<ChainEnd> {
        let mut tails = Vec::new();
        let mut chained_file = None;
        for path in files.iter().rev() {
            let bytes = tail(&mut File::open(path)?, MAX_TAIL_BYTES)?;
            let text = String::from_utf8_lossy(&bytes).into_owned();
            let is_chained = text.split('\n').any(|line| split_hash(line).is_some());
            if is_chained || tails.len() < MAX_UNCHAINED_FILES {
                tails.push(text);
            }
            if is_chained {
                chained_file = path.file_name();
                break;
            }
        }
        let noted = fs::read_to_string(end_path(&self.directory)).unwrap_or_default();
        if let [name, hash, cut, ..] = noted.split_whitespace().collect::<Vec<_>>()[..]
            && [hash, cut].iter().all(|digest| digest.len() == HASH_DIGITS)
            && !files.iter().any(|path| day_of(path) == day_of(name.as_ref()))
            && chained_file.is_none_or(|chained| chained < name)
        {
            return Ok(ChainEnd { hash: hash.into(), cut: cut.into() });
        }
        let is_lost = |hash: &String| !tails.iter().any(|text| text.contains(hash));
        if let Some(hash) = synced_hash(&self.directory).filter(is_lost) {
            return Ok(ChainEnd { hash, ..ChainEnd::default() });
        }
        let mut end = ChainEnd::default();
        tails.iter().rev().flat_map(|text| text.split('\n')).for_each(|line| end.pass(line));
        Ok(end)
    }
}

impl OpenFile {
    fn is_unchanged(&self) -> bool {
        fs::metadata(&self.path)
            .is_ok_and(|now| (now.ino(), now.len()) == (self.inode, self.length))
    }

    /// Appends a line, and moves `end` past as much of it as was written.
    fn append(&mut self, text: &str, end: &mut ChainEnd) -> io::Result<()> {
        let line = format!("{text}\t{}\n", chain(&end.hash, text));
        let outcome = self.file.write_all(line.as_bytes());
        let written = match outcome {
            Ok(()) => line.len() as u64,
            Err(_) => self.file.metadata()?.len().saturating_sub(self.length),
        };
        self.length += written;
        end.pass(&String::from_utf8_lossy(
            &line.as_bytes()[..(line.len() - 1).min(written as usize)],
        ));
        // The note has one length and is written in place, so a full disk does not stop it.
        let day = day_of(&self.path).unwrap_or(&self.day);
        let note = format!("{day}.log {} {}\n", end.hash, end.cut);
        outcome.and(self.end_file.write_all_at(note.as_bytes(), 0))
    }
}

/// Returns the date in the name of a file that is `DATE.log` or `DATE_TIME.log`.
fn day_of(path: &Path) -> Option<&str> {
    let stem = path.file_stem()?.to_str()?;
    let (day, time) = stem.split_once('_').unwrap_or((stem, ""));
    let is_date = day.len() == "2000-01-01".len() && day.parse::<Date>().is_ok();
    (is_date && time.bytes().all(|byte| byte.is_ascii_digit())).then_some(day)
}

fn end_path(directory: &Path) -> PathBuf {
    beside(directory, ".end")
}

/// Returns the directory's path with `suffix` added to its name.
fn beside(directory: &Path, suffix: &str) -> PathBuf {
    let mut path = directory.components().as_path().as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// Returns the hash of the newest line that is known to have reached the disk.
fn synced_hash(directory: &Path) -> Option<String> {
    let note = fs::read_to_string(end_path(directory)).ok()?;
    let hash = note.get(SYNCED_HASH_OFFSET as usize..)?;
    (hash.len() == HASH_DIGITS && hash != NO_HASH).then(|| hash.into())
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
