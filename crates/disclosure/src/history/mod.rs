//! What a site remembers of the scans before, in its archive directory:
//!
//! ```text
//! records/ID                 what all sites know of a scan; any of them can hand it back
//! roster                     everyone the site has ever had
//! people-*/parts/ID          whom the scan analysed here, and with which columns
//! people-*/columns/*/*       each version of each column
//! withdrawals                how often others have been left out with a withdrawal
//! scanned-freezes            every site's seal on its genotypes, in each freeze that was scanned
//! ```
//!
//! No site writes a record until every site has stored its part. So however an admission is cut
//! short, a scan in anyone's list can be compared with at all of its sites.

mod archive;
mod files;
mod part;
mod pool;
mod record;
mod union;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::{Columns, Digest};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::archive::Archive;
pub(crate) use self::part::{Column, Part, Values, fingerprint};
pub(crate) use self::record::{ClosePair, ColumnRecord, MAX_COLUMNS, Record};
use crate::bits::Bits;
use crate::geometry::Sketches;

/// Makes a scan's columns again from its recipe and today's files, to mend a damaged archive.
/// They are used only if they are exactly what they were.
pub type Rebuild<'a> = &'a (dyn Fn(&[u8]) -> Option<Columns> + Sync);

pub struct History {
    directory: PathBuf,
    secret: Digest,
    records: BTreeMap<Digest, Arc<Record>>,
    archive: Archive,
    /// Kept in memory only, and made again after a restart.
    pub(crate) sketches: Sketches,
}

impl History {
    /// Opens or begins the archive. `secret` is known to this site alone, and outlasts its disks.
    pub fn open(directory: &Path, secret: Digest) -> io::Result<Self> {
        files::make_directory(&directory.join("records"))?;
        let mut records = BTreeMap::new();
        for path in files::list(&directory.join("records")) {
            match files::read::<Record>(&path) {
                Ok(record) if !record.is_well_formed() => {
                    tracing::warn!("{}; the other sites will supply it", files::damaged(&path));
                }
                Ok(record) => drop(records.insert(record.id, Arc::new(record))),
                Err(error) => tracing::warn!("{error}; the other sites will supply it"),
            }
        }
        let (archive, sketches) = (Archive::open(directory), Sketches::default());
        Ok(Self { directory: directory.into(), secret, records, archive, sketches })
    }

    /// How many different scans have been admitted.
    pub fn scans(&self) -> usize {
        self.records.values().filter(|record| record.name.is_some()).count()
    }

    pub(crate) fn secret(&self) -> Digest {
        self.secret
    }

    pub(crate) fn digest(&self) -> Digest {
        Digest::of("cofit history", &self.records.keys().collect::<Vec<_>>())
    }

    pub(crate) fn get(&self, id: &Digest) -> Option<&Arc<Record>> {
        self.records.get(id)
    }

    /// Oldest first.
    pub(crate) fn records(&self) -> Vec<Arc<Record>> {
        let mut records: Vec<_> = self.records.values().cloned().collect();
        records.sort_by_key(|record| (record.sequence, record.id));
        records
    }

    pub(crate) fn add(&mut self, record: Record) -> io::Result<()> {
        files::write(&self.directory.join("records").join(record.id.to_string()), &record)?;
        self.records.insert(record.id, Arc::new(record));
        Ok(())
    }

    pub(crate) fn enrol(&mut self, people: &[String]) -> io::Result<Vec<u32>> {
        self.archive.enrol(people)
    }

    /// This site's part of a new scan, with the columns that it shares with earlier ones marked.
    pub(crate) fn part(&mut self, record: &Record, columns: &Columns, places: &[u32]) -> Part {
        let mut part = Part::new(columns, places);
        self.archive.recognise(record, &mut part);
        part
    }

    pub(crate) fn store(&mut self, record: &Record, part: &Part) -> io::Result<()> {
        self.archive.store(record, part)
    }

    pub(crate) fn analysed(&self, record: &Record) -> io::Result<Bits> {
        self.archive.analysed(record)
    }

    pub(crate) fn load(&self, record: &Record) -> io::Result<Part> {
        self.archive.load(record)
    }

    pub(crate) fn read_note<T: DeserializeOwned + Default>(&self, name: &str) -> T {
        files::read(&self.directory.join(name)).unwrap_or_default()
    }

    pub(crate) fn write_note<T: Serialize>(&self, name: &str, note: &T) -> io::Result<()> {
        files::write(&self.directory.join(name), note)
    }
}

/// Reads an archive beside the [`History`] that writes it. What is written never changes meaning.
pub(crate) struct Snapshot<'a> {
    directory: &'a Path,
    archive: Archive,
}

impl<'a> Snapshot<'a> {
    pub fn open(directory: &'a Path) -> Self {
        Self { directory, archive: Archive::open(directory) }
    }

    pub fn places(&self, people: &[String]) -> io::Result<Vec<u32>> {
        self.archive.places(people)
    }

    pub fn analysed(&self, id: Digest) -> io::Result<Bits> {
        let record: Record = files::read(&self.directory.join("records").join(id.to_string()))?;
        self.archive.analysed(&record)
    }
}
