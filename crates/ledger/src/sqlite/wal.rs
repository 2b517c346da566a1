//! Keeps SQLite's write-ahead log short, and finds damage in it.
//!
//! SQLite takes the first frame that fails its checksum for the end of the log. One flipped bit
//! there silently drops every later commit, whereas in the database file it damages one entry.
//! The format is that of <https://www.sqlite.org/fileformat2.html#the_write_ahead_log>.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::time::Duration;

use rusqlite::Connection;

use super::pages::PAGE_BYTES;
use crate::LedgerError;

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// How long a checkpoint waits for readers. Writers are blocked meanwhile.
const CHECKPOINT_WAIT: Duration = Duration::from_millis(50);

/// Follows a commit by two that hold nothing of value, because damage to the log's last transaction
/// looks like a write that a crash cut short. One would not do, since a single bad sector can take
/// both the end of the commit and the header of the next frame.
pub(super) fn seal(connection: &Connection) -> Result<(), LedgerError> {
    let write = "UPDATE watermark SET writes = writes + 1";
    match (0..2).try_for_each(|_| connection.execute_batch(write)).map_err(LedgerError::from) {
        // The commit is on disk. A caller that tried again would be told that nothing was written.
        Err(LedgerError::DiskFull(_)) => Ok(()),
        sealed => sealed,
    }
}

/// Makes the log durable, as a commit would. SQLite takes up a commit whose writer was killed before
/// it could synchronise, and a power cut would still lose that one.
pub(super) fn synchronise(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Moves the log into the database file and empties it, if no reader is in the way for long. This
/// replaces the connection's busy handler.
pub(super) fn checkpoint(connection: &Connection) {
    // The commits are durable in the log, so a failure here loses nothing.
    connection.busy_timeout(CHECKPOINT_WAIT).ok();
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").ok();
}

/// Returns the number of a damaged frame. A log that is read during a write can look damaged, but
/// not twice at the same frame.
pub(super) fn lasting_damage(path: &Path) -> io::Result<Option<u64>> {
    let Some(frame) = damaged_frame(path)? else { return Ok(None) };
    Ok(damaged_frame(path)?.filter(|&again| again == frame))
}

/// Returns the number and content of each page that the log has, oldest first, up to the last
/// transaction that is sound, or that a destroyed frame and then another commit follow. Unlike
/// SQLite, it reads on after damage.
pub(super) fn committed_frames(path: &Path) -> io::Result<Vec<(u32, Vec<u8>)>> {
    let log = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        log => log?,
    };
    if log.len() < HEADER_BYTES + FRAME_HEADER_BYTES {
        return Ok(Vec::new());
    }
    let (header, frames) = log.split_at(HEADER_BYTES);
    let mut previous = stored_checksum(&header[24..]);
    let mut is_big_endian = header[3] & 1 == 1;
    let mut salts = &header[16..24];
    if checksum([0, 0], &header[..24], is_big_endian) != previous || *salts == [0; 8] {
        // The frames repeat the salts, and the newest frames are at the start of the file. The
        // damage may reach into them, so only one whose checksum holds is believed.
        is_big_endian = cfg!(target_endian = "big");
        let mut before = previous;
        let first_sound = frames
            .chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES)
            .find(|frame| follows(&mut before, frame, is_big_endian) && frame[8..16] != [0; 8]);
        salts = first_sound.map_or(salts, |frame| &frame[8..16]);
    }
    let (mut pages, mut committed, mut is_sound) = (Vec::new(), 0, true);
    let (mut last_commit, mut commit_before_damage) = (0, 0);
    for frame in frames.chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES) {
        is_sound &= follows(&mut previous, frame, is_big_endian) && frame[8..16] == *salts;
        pages.push((u32::from_be_bytes(word(frame)), frame[FRAME_HEADER_BYTES..].to_vec()));
        // A later commit alone proves nothing. The ends of failed commits, each written over the
        // start of the one before, follow each other too, but all their frames have the salts.
        if frame[8..16] != *salts {
            commit_before_damage = last_commit;
        } else if frame[4..8] != [0; 4] {
            committed = committed.max(commit_before_damage);
            last_commit = pages.len();
        }
        if frame[4..8] != [0; 4] && std::mem::replace(&mut is_sound, true) {
            committed = pages.len();
        }
    }
    pages.truncate(committed);
    Ok(pages)
}

/// Returns the number of a frame that fails its checksum although a later transaction follows it.
/// The header counts as frame 0. A crash can tear only the last transaction, so this is damage.
fn damaged_frame(path: &Path) -> io::Result<Option<u64>> {
    let mut header = [0; HEADER_BYTES];
    let mut log = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => BufReader::new(file?),
    };
    if !read_whole(&mut log, &mut header)? {
        return Ok(None);
    }
    if header == [0; HEADER_BYTES] {
        // Either the first write never reached the disk, or the log's first sector is lost.
        return Ok((!committed_frames(path)?.is_empty()).then_some(0));
    }
    let is_big_endian = header[3] & 1 == 1;
    let page_bytes = u32::from_be_bytes(word(&header[8..])) as usize;
    let mut previous = stored_checksum(&header[24..]);
    if checksum([0, 0], &header[..24], is_big_endian) != previous || page_bytes > 1 << 16 {
        return Ok(Some(0));
    }

    let mut frame = vec![0; FRAME_HEADER_BYTES + page_bytes];
    let (mut number, mut first_bad, mut is_committed) = (0, None, false);
    // A transaction writes each page once, so a repeated page shows that another has begun, even
    // if the damage has taken the frame that committed the first.
    let (mut pages, mut is_page_repeated) = (HashSet::new(), false);
    while read_whole(&mut log, &mut frame)? {
        number += 1;
        // Frames with other salts are left over from before the log was last restarted.
        let is_current = frame[8..16] == header[16..24];
        let is_valid = follows(&mut previous, &frame, is_big_endian) && is_current;
        let is_commit = is_current && frame[4..8] != [0; 4];
        is_page_repeated |= is_current && !pages.insert(word(&frame));
        if !is_valid {
            first_bad.get_or_insert(number);
        }
        if first_bad.is_none() {
            if is_commit {
                (pages, is_page_repeated) = (HashSet::new(), false);
            }
        } else if (is_valid && is_committed) || (is_commit && (is_committed || is_page_repeated)) {
            return Ok(first_bad);
        } else {
            is_committed |= is_commit;
        }
    }
    Ok(None)
}

/// Fills `bytes`, and returns false if the log ends first.
fn read_whole(log: &mut impl Read, bytes: &mut [u8]) -> io::Result<bool> {
    match log.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
    }
}

/// Returns whether a frame's checksum follows from `previous`, which it replaces by its own.
fn follows(previous: &mut [u32; 2], frame: &[u8], is_big_endian: bool) -> bool {
    let sum = checksum(*previous, &frame[..8], is_big_endian);
    *previous = stored_checksum(&frame[16..]);
    checksum(sum, &frame[FRAME_HEADER_BYTES..], is_big_endian) == *previous
}

fn word(bytes: &[u8]) -> [u8; 4] {
    bytes[..4].try_into().expect("four bytes")
}

fn stored_checksum(bytes: &[u8]) -> [u32; 2] {
    [0, 4].map(|at| u32::from_be_bytes(word(&bytes[at..])))
}

fn checksum([mut first, mut second]: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    let read = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    for pair in bytes.chunks_exact(8) {
        first = first.wrapping_add(read(word(pair))).wrapping_add(second);
        second = second.wrapping_add(read(word(&pair[4..]))).wrapping_add(first);
    }
    [first, second]
}
