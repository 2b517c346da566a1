//! Reads and writes the file in which an archive keeps one scan's rows.
//!
//! After its format's header, the file has each body as the ledger stored it. Before each stand its sequence
//! number in 8 bytes, its digest, and its length in 4 bytes, with integers in little-endian order. The name has
//! the scan's root, so a file is only ever replaced by what it should have been.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use cofit_core::{Digest, LogEntry, durable, format};
use cofit_protocol::ScanId;
use cofit_protocol::retirement::{BodyList, Retirement};
use tempfile::NamedTempFile;

const FORMAT: u8 = 1;
const HEADER_BYTES: u64 = 3;
const FRAME_BYTES: usize = 8 + 32 + 4;
/// How much of a damaged file is searched at once. An unreadable sector costs the bodies that begin in as much.
const SEARCHED_BYTES: u64 = 64 << 10;
/// A file may be read by its owner and its group, and written by nobody.
const MODE: u32 = 0o440;

/// One scan's files in some archives. Each body comes from the first file in which it is sound.
pub(crate) struct ArchivedScan {
    pub scan: ScanId,
    pub bodies: BodyList,
    files: Vec<ArchiveFile>,
}

/// An open file, with the offset and the length of each body that can be found in it.
struct ArchiveFile {
    file: File,
    places: BTreeMap<(u64, Digest), (u64, u32)>,
    /// Whether it has its header, and nothing but those bodies after it.
    is_well_formed: bool,
}

impl ArchivedScan {
    /// Opens the scan's file in each of the `archives` that has one which can be read.
    pub(crate) fn open(scan: ScanId, bodies: BodyList, archives: &[PathBuf]) -> Self {
        let mut opened = Self { scan, bodies, files: Vec::new() };
        opened.files = archives
            .iter()
            .filter_map(|it| ArchiveFile::open(&opened.path(it), &opened.bodies).ok())
            .collect();
        opened
    }

    pub(crate) fn root(&self) -> Digest {
        Retirement::root_of(&self.scan, &self.bodies)
    }

    /// Returns where `archive` has the scan's file.
    pub(crate) fn path(&self, archive: &Path) -> PathBuf {
        archive.join(format!("{}-{:.16}.rows", self.scan, self.root()))
    }

    pub(crate) fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// Returns one of the listed bodies, unless no file has it sound.
    pub(crate) fn body(&self, listed: (u64, Digest)) -> Option<Vec<u8>> {
        self.files.iter().find_map(|file| file.body(listed))
    }

    /// Returns whether the file at `path` has exactly the scan's bodies, as read from its disk.
    pub(crate) fn is_whole(&self, path: &Path) -> bool {
        // A link to another archive's file is no copy.
        let is_file = path.symlink_metadata().is_ok_and(|it| it.is_file());
        let (true, Ok(file)) = (is_file, ArchiveFile::open(path, &self.bodies)) else {
            return false;
        };
        // Only pages that are on the disk are forgotten.
        let is_synced = file.file.sync_all().is_ok();
        rustix::fs::fadvise(&file.file, 0, None, rustix::fs::Advice::DontNeed).ok();
        is_synced
            && file.is_well_formed
            && file.places.len() == self.bodies.len()
            && self.bodies.iter().all(|&listed| file.body(listed).is_some())
    }
}

impl ArchiveFile {
    /// Finds the `listed` bodies. Damage costs only those that it touches.
    fn open(path: &Path, listed: &BodyList) -> io::Result<Self> {
        let (file, mut header) = (File::open(path)?, [0; HEADER_BYTES as usize]);
        let has_header =
            file.read_exact_at(&mut header, 0).is_ok() && header == format::header(FORMAT);
        let end = file.metadata()?.len();
        let mut opened = Self { file, places: BTreeMap::new(), is_well_formed: has_header };
        let (mut offset, mut last_start) = (HEADER_BYTES, HEADER_BYTES);
        while offset != end {
            let mut frame = [0; FRAME_BYTES];
            let read = opened.file.read_exact_at(&mut frame, offset).ok();
            if let Some((key, length)) =
                read.and_then(|()| opened.parse_new(&frame, listed, offset, end))
            {
                last_start = offset + FRAME_BYTES as u64;
                opened.places.insert(key, (last_start, length));
                offset = last_start + u64::from(length);
            } else {
                // The last body's length may be what is damaged.
                opened.is_well_formed = false;
                offset = opened.search(listed, last_start, end).unwrap_or(end);
                last_start = offset + 1;
            }
        }
        Ok(opened)
    }

    /// Returns what a `frame` at `offset` announces, if that is listed, not found yet, and within the file.
    fn parse_new(
        &self,
        frame: &[u8; FRAME_BYTES],
        listed: &BodyList,
        offset: u64,
        end: u64,
    ) -> Option<((u64, Digest), u32)> {
        let sequence = u64::from_le_bytes(*frame.first_chunk()?);
        let key = listed[listed.binary_search_by_key(&sequence, |it| it.0).ok()?];
        let length = u32::from_le_bytes(*frame.last_chunk()?);
        let fits = length > 0 && offset + FRAME_BYTES as u64 + u64::from(length) <= end;
        (fits && frame[8..40] == key.1.0 && !self.places.contains_key(&key))
            .then_some((key, length))
    }

    /// Returns the offset of the first such frame at or after `from`.
    fn search(&self, listed: &BodyList, from: u64, end: u64) -> Option<u64> {
        (from..end).step_by(SEARCHED_BYTES as usize).find_map(|start| {
            let mut bytes =
                vec![0; (end - start).min(SEARCHED_BYTES + FRAME_BYTES as u64) as usize];
            self.file.read_exact_at(&mut bytes, start).ok()?;
            let mut frames =
                (start..).zip(bytes.windows(FRAME_BYTES).flat_map(<[u8]>::first_chunk));
            frames.find_map(|(at, frame)| self.parse_new(frame, listed, at, end).map(|_| at))
        })
    }

    fn body(&self, listed: (u64, Digest)) -> Option<Vec<u8>> {
        let &(offset, length) = self.places.get(&listed)?;
        let mut body = vec![0; length as usize];
        self.file.read_exact_at(&mut body, offset).ok()?;
        (LogEntry::body_digest(&body) == listed.1).then_some(body)
    }
}

/// A scan's file while it is written, under a temporary name.
pub(crate) struct NewFile {
    file: NamedTempFile,
    pub path: PathBuf,
}

impl NewFile {
    pub(crate) fn create(path: PathBuf) -> io::Result<Self> {
        let mut file =
            tempfile::Builder::new().suffix(".partial").tempfile_in(durable::folder_of(&path))?;
        file.write_all(&format::header(FORMAT))?;
        Ok(Self { file, path })
    }

    pub(crate) fn push(
        &mut self,
        (sequence, digest): (u64, Digest),
        body: &[u8],
    ) -> io::Result<()> {
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        self.file
            .write_all(&[&sequence.to_le_bytes()[..], &digest.0, &length.to_le_bytes()].concat())?;
        self.file.write_all(body)
    }

    /// Reads the file back, and only then gives it its name.
    pub(crate) fn finish(self, scan: &ArchivedScan) -> io::Result<()> {
        self.file.as_file().set_permissions(Permissions::from_mode(MODE))?;
        self.file.as_file().sync_all()?;
        if !scan.is_whole(self.file.path()) {
            return Err(io::Error::other("its disk does not give back what was written"));
        }
        Ok(self.file.persist(&self.path).map(drop)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODIES: [&[u8]; 2] = [b"first", b"second"];

    fn scan_in(archives: &[PathBuf]) -> ArchivedScan {
        let list = [7, 9].into_iter().zip(BODIES.map(LogEntry::body_digest)).collect();
        ArchivedScan::open(ScanId("a".into()), list, archives)
    }

    /// The layout is stored, so it must never change.
    #[test]
    fn any_damage_is_noticed_and_the_other_archive_makes_up_for_it() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let archives = folders.each_ref().map(|folder| folder.path().to_owned());
        let scan = scan_in(&[]);
        for archive in &archives {
            let mut file = NewFile::create(scan.path(archive)).unwrap();
            scan.bodies.iter().zip(BODIES).for_each(|(&at, body)| file.push(at, body).unwrap());
            file.finish(&scan).unwrap();
        }
        let path = scan.path(&archives[0]);
        let sound = std::fs::read(&path).unwrap();
        let start = [
            &[0x80, 0, 1, 7, 0, 0, 0, 0, 0, 0, 0][..],
            &scan.bodies[0].1.0,
            &[5, 0, 0, 0],
            b"first",
        ];
        assert!(sound.starts_with(&start.concat()) && scan.is_whole(&path));

        let flipped = |at: usize| [&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat();
        let damaged = (0..sound.len()).flat_map(|at| [flipped(at), sound[..at].to_vec()]);
        for bytes in damaged.chain([[&sound[..], &[0]].concat()]) {
            std::fs::remove_file(&path).unwrap();
            std::fs::write(&path, bytes).unwrap();
            let both = scan_in(&archives);
            assert!(!scan.is_whole(&path));
            assert!(
                scan.bodies.iter().zip(BODIES).all(|(&at, body)| both.body(at).unwrap() == body)
            );
        }
        for at in 0..start.concat().len() {
            std::fs::write(&path, flipped(at)).unwrap();
            assert_eq!(scan_in(&archives[..1]).body(scan.bodies[1]).unwrap(), BODIES[1], "{at}");
        }
        std::fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(scan.path(&archives[1]), &path).unwrap();
        assert!(!scan.is_whole(&path));
    }
}
