//! Reads and writes the file in which an archive keeps one scan's rows.
//!
//! After its format's header, the file has each body as the ledger stored it. Before each stand its sequence
//! number in 8 bytes, its digest, and its length in 4 bytes, with integers in little-endian order. The name has
//! the scan's root, so a file is only ever replaced by what it should have been. A site's file has only the
//! bodies that the site kept, which are all of them unless the scan had several site sets.
//!
//! ```
//! use cofit_archive::ArchivedScan;
//! use cofit_core::LogEntry;
//! use cofit_protocol::ScanId;
//!
//! let (folder, listed) = (tempfile::tempdir()?, (7, LogEntry::body_digest(b"rows")));
//! let open = || ArchivedScan::open(ScanId("a".into()), vec![listed], &[folder.path().into()]);
//! open().fill(folder.path(), &[listed], |_| Some(b"rows".to_vec()))?;
//! assert_eq!(open().body(listed).unwrap(), b"rows");
//! # Ok::<(), std::io::Error>(())
//! ```

mod disks;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use cofit_core::{Digest, LogEntry, durable, format};
use cofit_protocol::ScanId;
use cofit_protocol::retirement::{BodyList, Retirement};
use tempfile::NamedTempFile;

pub use self::disks::has_two_disks;

const FORMAT: u8 = 1;
const HEADER_BYTES: u64 = 3;
const FRAME_BYTES: usize = 8 + 32 + 4;
/// How much of a damaged file is searched at once. An unreadable sector costs the bodies that begin in as much.
const SEARCHED_BYTES: u64 = 64 << 10;
/// A file may be read by its owner and its group, and written by nobody.
const MODE: u32 = 0o440;

/// One scan's files in some archives. Each body comes from the first file in which it is sound.
pub struct ArchivedScan {
    /// The scan.
    pub scan: ScanId,
    /// Its bodies, as the log names them.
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
    /// Opens the scan's files in the `archives`, as far as they can be read. That includes any with another
    /// root, since a dishonest approver can have the sites file a scan in parts.
    pub fn open(scan: ScanId, bodies: BodyList, archives: &[PathBuf]) -> Self {
        let mut opened = Self { scan, bodies, files: Vec::new() };
        let prefix = format!("{}-", opened.scan);
        let is_named_for_scan = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            name.starts_with(&prefix) && name.ends_with(".rows")
        };
        let listed = archives.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let paths = listed.map(|entry| entry.path()).filter(is_named_for_scan);
        let paths = BTreeSet::from_iter(paths.chain(archives.iter().map(|it| opened.path(it))));
        opened.files = paths.iter().flat_map(|it| ArchiveFile::open(it, &opened.bodies)).collect();
        opened
    }

    /// Returns the digest that stands for all of the scan's rows.
    pub fn root(&self) -> Digest {
        Retirement::root_of(&self.scan, &self.bodies)
    }

    /// Returns where `archive` has the scan's file.
    pub fn path(&self, archive: &Path) -> PathBuf {
        archive.join(format!("{}-{:.16}.rows", self.scan, self.root()))
    }

    /// Returns whether any archive has a file of the scan.
    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// Returns one of the listed bodies, unless no file has it sound.
    pub fn body(&self, listed: (u64, Digest)) -> Option<Vec<u8>> {
        self.files.iter().find_map(|file| file.body(listed))
    }

    /// Returns whether the file at `path` has exactly the scan's bodies, as read from its disk.
    pub fn is_whole(&self, path: &Path) -> bool {
        self.has_exactly(path, &self.bodies)
    }

    /// Returns the digests of the bodies that the file in `archive` lacks, or has damaged.
    ///
    /// It reads the bodies from the disk, unless a note beside the file says that they were sound within
    /// `max_age`, and the file has not changed since. So a restart neither repeats nor postpones that work.
    pub fn lacking_in(&self, archive: &Path, max_age: Duration) -> Vec<Digest> {
        let path = self.path(archive);
        let note = path.with_extension("verified");
        let stamp = stamp_of(&path);
        let age = note.metadata().ok().and_then(|it| it.modified().ok()?.elapsed().ok());
        let is_verified = age.is_some_and(|age| age < max_age)
            && std::fs::read_to_string(&note).is_ok_and(|noted| noted == stamp);
        let open = if is_verified { ArchiveFile::open } else { ArchiveFile::open_on_disk };
        let mut sound = BTreeSet::<(u64, Digest)>::new();
        if let Ok(file) = open(&path, &self.bodies) {
            sound.extend(file.places.keys().filter(|&&it| is_verified || file.body(it).is_some()));
            // Without the note, the file is only read more often.
            if sound.len() < file.places.len() {
                std::fs::remove_file(&note).ok();
            } else if !is_verified {
                std::fs::write(&note, stamp).ok();
            }
        }
        self.bodies.iter().filter(|it| !sound.contains(*it)).map(|it| it.1).collect()
    }

    fn has_exactly(&self, path: &Path, bodies: &[(u64, Digest)]) -> bool {
        ArchiveFile::open_on_disk(path, &self.bodies).is_ok_and(|file| {
            file.is_well_formed
                && file.places.len() == bodies.len()
                && bodies.iter().all(|&listed| file.body(listed).is_some())
        })
    }

    /// Makes sure that the file in `archive` has the `wanted` bodies on its disk, and returns those that it
    /// still lacks. If `source` has one that the file lacks, the file is written again with all that either has.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written, or if it has a part that cannot be read and might be lost by that.
    pub fn fill(
        &self,
        archive: &Path,
        wanted: &[(u64, Digest)],
        source: impl Fn(Digest) -> Option<Vec<u8>>,
    ) -> io::Result<Vec<Digest>> {
        let path = self.path(archive);
        let old = ArchiveFile::open_on_disk(&path, &self.bodies);
        let old_body = |listed| old.as_ref().ok()?.body(listed);
        let lacking = wanted.iter().filter(|&&listed| old_body(listed).is_none());
        let mut lacking = Vec::from_iter(lacking.map(|&(_, digest)| digest));
        if lacking.iter().any(|&digest| source(digest).is_some()) {
            let mut new = NewFile::create(path.clone())?;
            for &listed in &self.bodies {
                if let Some(body) = source(listed.1).or_else(|| old_body(listed)) {
                    new.push(listed, &body)?;
                }
            }
            let written = BTreeSet::from_iter(new.bodies.iter().map(|&(_, digest)| digest));
            let has_all_of_old = match &old {
                Ok(old) => {
                    old.is_well_formed && old.places.keys().all(|it| written.contains(&it.1))
                }
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            };
            if !has_all_of_old && new.bodies.len() < self.bodies.len() {
                return Err(io::Error::other(format!(
                    "{} is damaged; move it away",
                    path.display()
                )));
            }
            new.finish(self)?;
            lacking = wanted.iter().map(|it| it.1).filter(|it| !written.contains(it)).collect();
        }
        File::open(archive)?.sync_all().map(|()| lacking)
    }
}

/// Describes a file in a way that any write to it changes.
fn stamp_of(path: &Path) -> String {
    let describe =
        |it: Metadata| format!("{} {} {}.{}", it.ino(), it.len(), it.ctime(), it.ctime_nsec());
    path.symlink_metadata().map(describe).unwrap_or_default()
}

impl ArchiveFile {
    /// Opens a file whose bodies are then read from its disk, and not from the page cache.
    fn open_on_disk(path: &Path, listed: &BodyList) -> io::Result<Self> {
        // A link to another archive's file is no copy.
        if !path.symlink_metadata()?.is_file() {
            return Err(io::Error::other("it is no file"));
        }
        let opened = Self::open(path, listed)?;
        // Only pages that are on the disk are forgotten.
        opened.file.sync_all()?;
        rustix::fs::fadvise(&opened.file, 0, None, rustix::fs::Advice::DontNeed).ok();
        Ok(opened)
    }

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
pub struct NewFile {
    file: NamedTempFile,
    bodies: BodyList,
    /// The name that it gets when it is finished.
    pub path: PathBuf,
}

impl NewFile {
    /// Begins the file.
    ///
    /// # Errors
    ///
    /// Fails if its folder cannot be written.
    pub fn create(path: PathBuf) -> io::Result<Self> {
        let mut file =
            tempfile::Builder::new().suffix(".partial").tempfile_in(durable::folder_of(&path))?;
        file.write_all(&format::header(FORMAT))?;
        Ok(Self { file, bodies: Vec::new(), path })
    }

    /// Adds the next body.
    ///
    /// # Errors
    ///
    /// Fails if the disk does.
    pub fn push(&mut self, (sequence, digest): (u64, Digest), body: &[u8]) -> io::Result<()> {
        self.bodies.push((sequence, digest));
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        self.file
            .write_all(&[&sequence.to_le_bytes()[..], &digest.0, &length.to_le_bytes()].concat())?;
        self.file.write_all(body)
    }

    /// Reads the file back, and only then gives it its name.
    ///
    /// # Errors
    ///
    /// Fails unless the disk gives back every body.
    pub fn finish(self, scan: &ArchivedScan) -> io::Result<()> {
        // FAT and some shares have no modes. The file then stays as private as it was created.
        self.file.as_file().set_permissions(Permissions::from_mode(MODE)).ok();
        self.file.as_file().sync_all()?;
        if !scan.has_exactly(self.file.path(), &self.bodies) {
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

    #[test]
    fn silent_damage_is_found_once_the_last_reading_is_old_and_is_not_forgotten() {
        let folder = tempfile::tempdir().unwrap();
        let (archive, scan, week) = (folder.path(), scan_in(&[]), Duration::from_secs(7 << 17));
        let source = |digest| BODIES.into_iter().find(|it| LogEntry::body_digest(it) == digest);
        assert_eq!(scan.lacking_in(archive, week).len(), 2);
        scan.fill(archive, &scan.bodies, |digest| source(digest).map(Vec::from)).unwrap();
        assert_eq!(scan.lacking_in(archive, week), []);

        std::fs::set_permissions(scan.path(archive), Permissions::from_mode(0o600)).unwrap();
        let file = File::options().write(true).open(scan.path(archive)).unwrap();
        let before = file.metadata().unwrap();
        file.write_all_at(b"?", before.len() - 1).unwrap();
        // A failing disk changes no time.
        let path = scan.path(archive);
        std::fs::write(path.with_extension("verified"), stamp_of(&path)).unwrap();
        assert_eq!(scan.lacking_in(archive, week), []);
        for max_age in [Duration::ZERO, week] {
            assert_eq!(scan.lacking_in(archive, max_age), [scan.bodies[1].1]);
        }
    }

    #[test]
    fn a_part_is_added_to_a_file_but_never_replaces_what_cannot_be_read() {
        let folder = tempfile::tempdir().unwrap();
        let (archive, scan) = (folder.path(), scan_in(&[]));
        let fill = |body: &[u8]| {
            let source = |digest| (digest == LogEntry::body_digest(body)).then(|| body.to_vec());
            scan.fill(archive, &scan.bodies, source)
        };
        assert_eq!(fill(BODIES[0]).unwrap(), [scan.bodies[1].1]);
        let (path, first) = (scan.path(archive), std::fs::read(scan.path(archive)).unwrap());
        assert!(fill(BODIES[1]).unwrap().is_empty() && scan.is_whole(&path));

        for at in 0..first.len() {
            let damaged = [&first[..at], &[first[at] ^ 1], &first[at + 1..]].concat();
            std::fs::remove_file(&path).unwrap();
            std::fs::write(&path, &damaged).unwrap();
            let is_mended = fill(BODIES[1]).is_ok() && scan.is_whole(&path);
            assert!(is_mended || std::fs::read(&path).unwrap() == damaged, "{at}");
        }
    }
}
