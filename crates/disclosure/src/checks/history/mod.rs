//! The history of admitted columns, as a grow-only set of records of which every site keeps a copy.
//!
//! A site stores a record before it signs it, and every job starts from the union of its sites'
//! records ([`agree()`]). A scan runs only on a fully signed record, so any later job that shares one
//! intact disk with it knows of it. Unsigned records count too, since remembering too much is safe.

mod agree;
mod record;
mod values;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use cofit_core::format::Stored;
use cofit_core::{Digest, Policy, SiteName, SiteSet, durable};
use serde_bytes::ByteBuf;

pub use self::agree::agree;
pub use self::record::HistoryRecord;
pub(crate) use self::record::{Body, Edit, EntryRef, Event, HistoryEntry, PrivatePart, Standing};
pub(crate) use self::values::{
    ValueCache, Values, Vector, pack, read_file, values_of_byte, write_file,
};
pub(crate) use self::view::{Consent, Known, View};
use super::column::Column;
use super::digest::Digester;

/// The extension of the empty file that says that a record is in the ledger.
const LEDGER_MARKER_EXTENSION: &str = "in-ledger";

/// Why this site cannot take part in a job. The other sites do not share the error.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// A file of the history cannot be read or written.
    #[error("cannot use {0} in the history of scans: {1}; check that disk and its free space")]
    Io(PathBuf, #[source] io::Error),
    /// A record's file does not match its name, and no other copy was found.
    #[error(
        "{0} in the history of scans is damaged or from a newer release, and no other site of this \
         job has a copy; restore it from a backup or another site, or else delete it"
    )]
    Damaged(PathBuf),
    /// The site's own parts of the records were encrypted under another key.
    #[error(
        "it cannot decrypt its history of scans; restore its key, or consent to a \
         `cofit history rebuild`"
    )]
    WrongKey,
    /// Another site sent something that cannot be decoded.
    #[error(
        "another site sent a malformed message about the history; check that all run one release"
    )]
    Peer,
}

/// Returns a function that attaches `path` to an I/O error.
pub(crate) fn io_error(path: &Path) -> impl FnOnce(io::Error) -> HistoryError {
    move |error| HistoryError::Io(path.into(), error)
}

/// One site's copy of the history.
pub struct History {
    directory: PathBuf,
    secret: [u8; 32],
    me: SiteName,
    /// The members of earlier editions of the charter, each with this site's name among them.
    names: Vec<(SiteSet, SiteName)>,
    records: BTreeMap<Digest, Opened>,
    /// The names of the files that should hold records, but do not.
    damaged: BTreeSet<String>,
    /// The values of the columns.
    pub(crate) values: ValueCache,
}

/// What a site keeps in memory of a record. The other sites' parts stay on the disk.
struct Opened {
    body: Body,
    /// This site's part, which is empty if it took no part, or `None` if it cannot be decrypted.
    part: Option<PrivatePart>,
    /// The name that this site had when the record was made.
    my_name: SiteName,
}

impl History {
    /// Opens the history in `directory`, which need not exist yet.
    ///
    /// `secret` keys the site's digests and encrypts its parts. It must outlive both the directory
    /// and any rotation of the site's signing key.
    ///
    /// # Errors
    ///
    /// Fails if the directory cannot be listed. Damaged records are replaced later, by [`agree()`].
    pub fn open(directory: &Path, secret: [u8; 32], me: SiteName) -> Result<Self, HistoryError> {
        Self::open_renamed(directory, secret, me, Vec::new())
    }

    /// Does what [`Self::open`] does, for a site that may have had other names. `names` has the sites of
    /// each edition of the charter, the latest first, and this site's name among them.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::open`] does.
    pub fn open_renamed(
        directory: &Path,
        secret: [u8; 32],
        me: SiteName,
        names: Vec<(SiteSet, SiteName)>,
    ) -> Result<Self, HistoryError> {
        let values = ValueCache::new(directory);
        let directory = directory.join("records");
        cofit_core::private_folder::create_dir_all(&directory).map_err(io_error(&directory))?;
        let files = fs::read_dir(&directory).map_err(io_error(&directory))?;
        let (records, damaged) = Default::default();
        let mut history = Self { directory, secret, me, names, records, damaged, values };
        for file in files {
            let name = file.map_err(io_error(&history.directory))?.file_name();
            let Some(name) = name.to_str().and_then(|name| name.strip_suffix(".record")) else {
                continue;
            };
            if let Ok(record) = history.read(name) {
                history.remember(record.id(), record);
            }
        }
        Ok(history)
    }

    /// Checks that this site can read all of its history.
    ///
    /// # Errors
    ///
    /// Fails if a record is damaged, or else if the site admits no scan until it accepts a rebuild.
    pub fn check(&self) -> Result<(), HistoryError> {
        match self.damaged.first() {
            Some(name) => Err(HistoryError::Damaged(self.path(name))),
            None if View::of(self).needs_rebuild => Err(HistoryError::WrongKey),
            None => Ok(()),
        }
    }

    /// Deletes the participants' values that are stored in `directory`, unless `policy` has checks.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be deleted.
    pub fn delete_values(directory: &Path, policy: Policy) -> Result<(), HistoryError> {
        if policy.has_checks() { Ok(()) } else { ValueCache::new(directory).clear() }
    }

    /// Deletes the participants' values if this copy lacks the record of a `rebuild`, which may have erased some.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be deleted.
    pub fn delete_values_before(&self, rebuild: Digest) -> Result<(), HistoryError> {
        if self.records.contains_key(&rebuild) { Ok(()) } else { self.values.clear() }
    }

    /// Returns the recipe of every scan in the history, which a [`ColumnSource`](super::ColumnSource)
    /// may be asked for again. The oldest comes first.
    pub fn recipes(&self) -> impl Iterator<Item = &[u8]> {
        self.scans().map(|scan| &scan.recipe[..])
    }

    /// Returns every scan in the history. The oldest comes first.
    pub fn scans(&self) -> impl Iterator<Item = &super::ScanDefinition> {
        let mut bodies = Vec::from_iter(self.bodies());
        bodies.sort_by_key(|body| body.number);
        bodies.into_iter().flat_map(|body| &body.scans)
    }

    /// Stores a record from the ledger, whose signatures the caller has checked. A record that is
    /// here already is only noted as being in the ledger.
    ///
    /// # Errors
    ///
    /// Fails if the record is malformed or cannot be written.
    pub fn insert(&mut self, record: HistoryRecord) -> Result<(), HistoryError> {
        let marker = self.ledger_marker(record.id());
        self.store(record)?;
        fs::write(&marker, []).map_err(io_error(&marker))
    }

    /// Notes that the ledger holds the record with this id, and returns whether this site has it too.
    ///
    /// # Errors
    ///
    /// Fails if the note cannot be written.
    pub fn note_in_ledger(&mut self, id: Digest) -> Result<bool, HistoryError> {
        let (is_here, marker) = (self.has(id), self.ledger_marker(id));
        if is_here && !marker.exists() {
            fs::write(&marker, []).map_err(io_error(&marker))?;
        }
        Ok(is_here)
    }

    /// Returns whether a record is known to be in the ledger, and so outlives every site's disk.
    pub(crate) fn is_in_ledger(&self, id: Digest) -> bool {
        self.ledger_marker(id).exists()
    }

    fn stored_ids(&self) -> impl Iterator<Item = Digest> {
        self.records.keys().copied().filter(|&id| self.has(id))
    }

    /// Returns whether a record is here, and its file has not been removed since it was read.
    fn has(&self, id: Digest) -> bool {
        self.records.contains_key(&id) && self.path(&id.to_string()).exists()
    }

    /// Stores a record durably, unless it is here already.
    fn store(&mut self, record: HistoryRecord) -> Result<(), HistoryError> {
        let id = record.id();
        if !record.is_well_formed() {
            return Err(HistoryError::Peer);
        }
        if !self.has(id) {
            let path = self.path(&id.to_string());
            durable::write(&path, &record.to_stored()).map_err(io_error(&path))?;
            self.remember(id, record);
        }
        Ok(())
    }

    /// Iterates over the ids of the scans that have been entered.
    pub fn scan_ids(&self) -> impl Iterator<Item = &str> {
        self.bodies().flat_map(|body| &body.scans).map(|scan| scan.id.as_str())
    }

    /// Returns whether a rebuild has entered all the scans that it was given to carry over.
    pub fn carried_over(&self) -> bool {
        self.bodies().any(|body| matches!(body.event, Event::Rebuild { carried_over: true, .. }))
    }

    pub(crate) fn digester(&self, people: &[String]) -> Digester {
        Digester::new(&self.secret, people)
    }

    /// Returns a digest of this site's genotypes that tells others only whether they have changed.
    pub(crate) fn store_fingerprint(&self, store: Digest) -> Digest {
        Digest::of("cofit history store", &(self.secret, store))
    }

    /// Encrypts this site's part of the record with this body.
    pub(crate) fn seal(&self, part: &PrivatePart, body: &Body, max_consents: usize) -> ByteBuf {
        part.seal(&self.secret, &self.me, body, max_consents)
    }

    /// Stores the record that a job has made, and returns it for signing.
    pub(crate) fn commit(
        &mut self,
        body: Body,
        parts: Vec<ByteBuf>,
    ) -> Result<HistoryRecord, HistoryError> {
        let record = HistoryRecord { body, parts };
        self.store(record.clone())?;
        Ok(record)
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.bodies().map(|body| body.number.saturating_add(1)).max().unwrap_or(0)
    }

    pub(crate) fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.records.values().map(|record| &record.body)
    }

    pub(crate) fn rebuild_record(&self, wanted: Digest) -> Option<Digest> {
        let is_wanted =
            |body: &Body| matches!(body.event, Event::Rebuild { request, .. } if request == wanted);
        self.records.iter().find(|(_, record)| is_wanted(&record.body)).map(|(&id, _)| id)
    }

    /// Reads a whole record from the disk. One that fails is forgotten, so that the next job fetches
    /// it from another site.
    pub(crate) fn read(&mut self, name: &str) -> Result<HistoryRecord, HistoryError> {
        let path = self.path(name);
        let record = fs::read(&path).ok().and_then(|bytes| HistoryRecord::from_stored(&bytes).ok());
        let record =
            record.filter(|record| record.is_well_formed() && record.id().to_string() == name);
        record.ok_or_else(|| {
            tracing::warn!("{} is damaged; asking the other sites for a copy", path.display());
            self.records.retain(|id, _| id.to_string() != name);
            self.damaged.insert(name.into());
            HistoryError::Damaged(path)
        })
    }

    fn remember(&mut self, id: Digest, HistoryRecord { body, parts }: HistoryRecord) {
        // A charter may rename a site, so its part is the one that its key opens.
        let mut sealed =
            Vec::from_iter(body.sites.iter().zip(&parts).filter(|it| !it.1.is_empty()));
        sealed.sort_by_key(|(site, _)| **site != self.me);
        let opened = sealed.iter().find_map(|&(site, part)| {
            Some((site.clone(), Some(PrivatePart::open(part, &self.secret, site, &body)?)))
        });
        // If its key has been replaced as well, only the charter's editions say which site it was.
        let members: SiteSet = body.groups.iter().flat_map(|group| group.iter().cloned()).collect();
        let then = self.names.iter().find(|(sites, _)| *sites == members);
        let name = then.filter(|_| !members.contains(&self.me)).map_or(&self.me, |(_, name)| name);
        let took_part = sealed.iter().any(|(site, _)| *site == name);
        // Only the sites that admitted a scan can say that it had the fill of an earlier release.
        let empty = || PrivatePart { fills_by_site: true, ..PrivatePart::default() };
        let (my_name, part) = opened.unwrap_or_else(|| (name.clone(), (!took_part).then(empty)));
        self.damaged.remove(&id.to_string());
        self.records.insert(id, Opened { body, part, my_name });
    }

    fn ledger_marker(&self, id: Digest) -> PathBuf {
        self.directory.join(format!("{id}.{LEDGER_MARKER_EXTENSION}"))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}.record"))
    }
}

/// Returns a site's entry in the [`Fingerprints`](super::Fingerprints) of a scan with these columns.
/// `secret` is that of the site's history.
pub fn fingerprint(
    secret: &[u8; 32],
    scan_id: &str,
    people: &[String],
    columns: &[Column],
) -> Digest {
    let digester = Digester::new(secret, people);
    digester.fingerprint(scan_id, &digester.digests(columns))
}
