//! The site's audit log: text files that are linked by a hash chain.
//!
//! Lines are appended only to the *open file*, which lies beside the log's directory. It is *closed*,
//! which moves it into the directory, every hour and at a start. No file there is ever written again, so
//! an operator can move, compress or delete any of them at any time.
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
mod closing;
mod note;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::Digest;
use cofit_core::durable::folder_of;
use jiff::Timestamp;

pub use self::check::{ChainReport, check};
use self::note::Note;

const HASH_DIGITS: usize = 32;
/// The hash that the first line of a new log continues from.
const NO_HASH: &str = "00000000000000000000000000000000";
/// Begins the event that is written whenever a file is opened. The previous line's hash follows, so
/// that a file can be checked without the ones before it.
const OPENED: &str = "opened the log (format 3) after ";
/// Continues that event with the digest of the lines without a hash that came before it, if any did.
const AND_CUT: &str = " and a cut line ";
/// Begins the event that makes another branch a part of the chain. That branch's last hash follows.
const JOINED: &str = "joined the lines of an earlier release, which end in ";
/// How long a line stays in the open file at most, while the gateway runs.
pub(crate) const CLOSING_INTERVAL: Duration = Duration::from_secs(3600);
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
    /// What this process has found in the note, or last written there.
    note: Note,
}

/// What the next line of the log continues from.
#[derive(Clone, PartialEq)]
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

/// The file to which lines are appended.
struct OpenFile {
    file: Arc<File>,
    inode: u64,
    length: u64,
    /// Whether an opening line has been written, and no write has failed since.
    is_continued: bool,
}

impl AuditLog {
    /// Creates a log in `directory`, which is itself created with the first line.
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, state: Mutex::default(), synced_lines: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, WriterState> {
        self.state.lock().expect("no writer panicked")
    }

    /// Appends one line. If the open file has been moved, deleted or truncated, this starts a new
    /// one, so that no line goes to a file that nobody can find.
    pub(crate) fn write(&self, coordinator: &str, event: &str) -> io::Result<()> {
        let state = &mut *self.state();
        self.start(state)?;
        self.append(state, coordinator, event)
    }

    fn append(&self, state: &mut WriterState, coordinator: &str, event: &str) -> io::Result<()> {
        let path = open_path(&self.directory);
        if let Some(open) = &state.file
            && !(open.is_continued && open.is_at(&path))
        {
            open.file.sync_data()?;
            state.file = None;
        }
        let open = match &mut state.file {
            Some(open) => open,
            None => state.file.insert(OpenFile::open(&self.directory)?),
        };
        let (time, end) = (format!("{:.3}", Timestamp::now()), state.end.get_or_insert_default());
        if !open.is_continued {
            let cut =
                if end.cut == NO_HASH { String::new() } else { format!("{AND_CUT}{}", end.cut) };
            open.append(&format!("{time}\t-\t{OPENED}{}{cut}", end.hash), end)?;
        }
        open.append(&format!("{time}\t{coordinator}\t{}", event.escape_debug()), end)?;
        state.lines += 1;
        Ok(())
    }

    /// Returns once every line that has been written is on the disk. Others can write meanwhile.
    pub(crate) fn sync(&self) -> io::Result<()> {
        let wanted = self.state().lines;
        let mut synced = self.synced_lines.lock().expect("no sync panicked");
        if *synced < wanted {
            let state = self.state();
            let (lines, hash) = (state.lines, state.end.as_ref().map(|end| end.hash.clone()));
            // A file is synced before it is let go.
            let file = state.file.as_ref().map(|open| open.file.clone());
            drop(state);
            if let Some(file) = file {
                file.sync_data()?;
                let mut state = self.state();
                if state.file.as_ref().is_some_and(|open| Arc::ptr_eq(&open.file, &file)) {
                    state.note.synced = hash;
                    state.note.write(&self.directory)?;
                }
            }
            *synced = lines;
        }
        Ok(())
    }

    /// Closes the file that the last process left open, unless a line of this one has done that.
    pub(crate) fn close_earlier_file(&self) {
        self.start(&mut self.state()).unwrap_or_else(|error| self.warn_of_unclosed_file(&error));
    }

    /// Moves the open file into the directory. If that fails, it warns, and the file stays open.
    pub(crate) fn close_file(&self) {
        let state = &mut *self.state();
        let closed = self.start(state).and_then(|()| closing::close(&self.directory, state));
        closed.unwrap_or_else(|error| self.warn_of_unclosed_file(&error));
    }

    fn warn_of_unclosed_file(&self, error: &io::Error) {
        let (file, directory) = (open_path(&self.directory), self.directory.display());
        tracing::warn!(
            "cannot move {} into {directory}: {error}; its lines stay there until that can be written",
            file.display()
        );
    }

    /// Finds where the last process left the chain and closes its file, unless that has been done.
    fn start(&self, state: &mut WriterState) -> io::Result<()> {
        if state.end.is_none() {
            let mut note = Note::read(&self.directory);
            let branch = self.other_branch(&note)?;
            note.synced.take_if(|_| branch.is_some());
            state.end = Some(self.find_end(&note, Some(open_path(&self.directory)))?);
            state.note = note;
            if let Some(hash) = branch {
                self.append(state, "-", &format!("{JOINED}{hash}"))?;
            }
            let closed = closing::close(&self.directory, state);
            closed.unwrap_or_else(|error| self.warn_of_unclosed_file(&error));
        }
        Ok(())
    }

    /// Returns the last hash of the lines that release 0.4.0 has written since the open file was begun. That
    /// release ignores the open file, so the chain then has two branches.
    fn other_branch(&self, note: &Note) -> io::Result<Option<String>> {
        if !note.is_from_earlier_release() {
            return Ok(None);
        }
        let first = lines_of(&open_path(&self.directory))?.next().transpose()?;
        let closed = self.find_end(note, None)?.hash;
        Ok(first.is_some_and(|line| is_chained(&line) && !line.contains(&closed)).then_some(closed))
    }

    /// Returns the chain's end as the `open` file shows it, or else the `note`, since the closed files may have
    /// been moved away. They count only if they are newer than it.
    fn find_end(&self, note: &Note, open: Option<PathBuf>) -> io::Result<ChainEnd> {
        let (mut end, mut awaited) = (ChainEnd::default(), note.synced.as_ref());
        let mut tails = vec![open.as_deref().map(tail_text).transpose()?.unwrap_or_default()];
        let mut newest = open;
        if !is_chained(&tails[0]) {
            let files = log_files(&self.directory)?;
            let mut chained_file = None;
            for path in files.iter().rev() {
                let text = tail_text(path)?;
                chained_file = path.file_name().filter(|_| is_chained(&text));
                if chained_file.is_some() || tails.len() <= MAX_UNCHAINED_FILES {
                    tails.push(text);
                }
                if chained_file.is_some() {
                    newest = Some(path.clone());
                    break;
                }
            }
            if note.outranks(chained_file, &files) {
                tails.truncate(1);
                newest = None;
                end = note.end.clone();
                awaited = awaited.filter(|_| !note.is_from_earlier_release());
            }
        }
        // The note's hash is not synced, so after a power cut it can be that of any line of the file.
        if let Some(hash) = awaited.filter(|&hash| !tails.iter().any(|text| text.contains(hash)))
            && !newest.map_or(Ok(false), |path| has_hash(&path, hash))?
        {
            return Ok(ChainEnd { hash: hash.clone(), ..ChainEnd::default() });
        }
        tails.iter().rev().flat_map(|text| text.split('\n')).for_each(|line| end.pass(line));
        Ok(end)
    }
}

impl OpenFile {
    /// Opens the file beside `directory`, and syncs their folder so that its name survives a power loss.
    fn open(directory: &Path) -> io::Result<Self> {
        cofit_core::private_folder::create_dir_all(directory)?;
        let path = open_path(directory);
        let mut file = File::options().create(true).read(true).append(true).open(&path)?;
        File::open(folder_of(&path))?.sync_all()?;
        if tail(&mut file, 1)?.last().is_some_and(|&byte| byte != b'\n') {
            file.write_all(b"\n")?;
        }
        let metadata = file.metadata()?;
        let (inode, length) = (metadata.ino(), metadata.len());
        Ok(Self { file: file.into(), inode, length, is_continued: false })
    }

    fn is_at(&self, path: &Path) -> bool {
        fs::metadata(path).is_ok_and(|now| (now.ino(), now.len()) == (self.inode, self.length))
    }

    /// Appends a line, and moves `end` past as much of it as was written.
    fn append(&mut self, text: &str, end: &mut ChainEnd) -> io::Result<()> {
        let line = format!("{text}\t{}\n", chain(&end.hash, text));
        let outcome = self.file.write_all(line.as_bytes());
        self.is_continued = outcome.is_ok();
        let written = match outcome {
            Ok(()) => line.len() as u64,
            Err(_) => self.file.metadata()?.len().saturating_sub(self.length),
        };
        self.length += written;
        end.pass(&String::from_utf8_lossy(
            &line.as_bytes()[..(line.len() - 1).min(written as usize)],
        ));
        outcome
    }
}

fn open_path(directory: &Path) -> PathBuf {
    beside(directory, ".open")
}

/// Returns the directory's path with `suffix` added to its name.
fn beside(directory: &Path, suffix: &str) -> PathBuf {
    let mut path = directory.components().as_path().as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

fn is_chained(text: &str) -> bool {
    text.split('\n').any(|line| split_hash(line).is_some())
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

/// Returns the closed files, oldest first.
fn log_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = unless_absent(fs::read_dir(directory))?
        .into_iter()
        .flatten()
        .map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    Ok(paths)
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn has_hash(path: &Path, hash: &str) -> io::Result<bool> {
    let mut lines = lines_of(path)?;
    Ok(lines.find(|line| line.as_ref().map_or(true, |it| it.contains(hash))).transpose()?.is_some())
}

/// Returns the lines of a file, or none if there is no such file.
fn lines_of(path: &Path) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
    let lines =
        unless_absent(File::open(path))?.into_iter().flat_map(|it| BufReader::new(it).split(b'\n'));
    Ok(lines.map(|line| Ok(String::from_utf8_lossy(&line?).into_owned())))
}

/// Returns the end of a file, or nothing if there is no such file.
fn tail_text(path: &Path) -> io::Result<String> {
    let Some(mut file) = unless_absent(File::open(path))? else { return Ok(String::new()) };
    Ok(String::from_utf8_lossy(&tail(&mut file, MAX_TAIL_BYTES)?).into_owned())
}

fn tail(file: &mut File, max_bytes: u64) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (file.metadata()?.len(), Vec::new());
    file.seek(SeekFrom::Start(length.saturating_sub(max_bytes)))?;
    file.take(length.min(max_bytes)).read_to_end(&mut bytes)?;
    Ok(bytes)
}
