//! Records which inputs a store was imported from.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{Digest, durable};
use cofit_genotypes::{Inventory, Sex};

use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "imported-from";
/// The file of [`StoreSource::read_baseline`].
const BASELINE_NAME: &str = "inputs-at-upgrade";
const CHECKSUM_DOMAIN: &str = "cofit store source";

/// The inputs of a store. It is written after the store's index, and names that index, so a crash
/// between the two leaves a store with no known source.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoreSource {
    /// A digest of the dosages and ids in the store.
    pub store: Digest,
    /// A digest of the declarations, and of the contents of every input but the variant list. It is
    /// the same on every machine that has a copy of them.
    pub contents: Digest,
    pub record: SourceRecord,
}

/// What a store's source says about the single inputs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum SourceRecord {
    /// Release 0.3.0 described them only all together.
    Combined {
        /// A digest of the inputs' sizes and modification times, and of the import's settings.
        fingerprint: Digest,
    },
    /// Each is described alone, so that it can be compared while others are absent.
    Itemised(RecordedInputs),
    /// Only those that were left after an upgrade are described. This lies beside the import's own record.
    Baseline(RecordedInputs),
}

/// Describes each input of an import.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordedInputs {
    /// Every input but the variant list.
    pub files: Vec<RecordedFile>,
    /// A copy of the [record of the genotype files](crate::imported_files), which has no checksum.
    pub imported_files: String,
    /// The digest of the variant list with its annotations.
    pub list: Digest,
    /// The result of [`inodes`] for the list's file.
    pub list_inode: Digest,
    /// A digest of the listed variants that were left out.
    pub excluded: Digest,
    pub exclude_palindromic: bool,
    /// A digest of the declarations of each entry in the settings.
    pub declarations: BTreeSet<Digest>,
    /// What each table of sexes says of the store's samples, under that file's role. Such a table is
    /// often the phenotype file, whose other columns change.
    pub sexes: BTreeMap<Digest, Vec<Option<Sex>>>,
}

/// Describes one file that an import read.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordedFile {
    /// A digest of its name without the folder, and of the declarations for it.
    pub role: Digest,
    pub size_bytes: u64,
    /// The result of [`inodes`] for it.
    pub inode: Digest,
    pub contents: Digest,
}

impl Stored for StoreSource {
    const NAME: &'static str = "the source of a store";
    const FORMAT: u8 = 3;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        if format != 2 {
            return Err(FormatError::Retired(Self::NAME, format));
        }
        let (store, fingerprint, _inodes, contents): (_, _, Digest, _) = decode(Self::NAME, body)?;
        Ok(Self { store, contents, record: SourceRecord::Combined { fingerprint } })
    }
}

impl StoreSource {
    pub(crate) fn new(held: &Inventory, contents: Digest, inputs: RecordedInputs) -> Self {
        Self { store: store_digest(held), contents, record: SourceRecord::Itemised(inputs) }
    }

    /// Returns the source of the store in `folder`, which has this inventory, if it is known.
    pub(crate) fn read(folder: &Path, held: &Inventory) -> Option<Self> {
        Self::read_file(&folder.join(FILE_NAME), held)
    }

    /// Returns those inputs of an earlier release's store that were left when its site vouched for it.
    pub(crate) fn read_baseline(folder: &Path, held: &Inventory) -> Option<Self> {
        Self::read_file(&folder.join(BASELINE_NAME), held)
    }

    fn read_file(path: &Path, held: &Inventory) -> Option<Self> {
        let bytes = std::fs::read(path).ok()?;
        let source = match bytes.split_last_chunk()? {
            (body, &sum) if Digest::of_bytes(CHECKSUM_DOMAIN, body).0 == sum => {
                Self::from_stored(body).ok()
            }
            // Release 0.3.0 wrote no checksum.
            _ => Self::from_stored(&bytes).ok().filter(|source| source.inputs().is_none()),
        };
        source.filter(|source| source.describes(held))
    }

    pub(crate) fn describes(&self, held: &Inventory) -> bool {
        self.store == store_digest(held)
    }

    pub(crate) fn write(&self, folder: &Path) -> io::Result<()> {
        let mut bytes = self.to_stored();
        bytes.extend(Digest::of_bytes(CHECKSUM_DOMAIN, &bytes).0);
        let is_baseline = matches!(self.record, SourceRecord::Baseline(_));
        write_record(&folder.join(if is_baseline { BASELINE_NAME } else { FILE_NAME }), &bytes)
    }

    /// Returns the description of each input, unless an earlier release wrote the source.
    pub(crate) fn inputs(&self) -> Option<&RecordedInputs> {
        match &self.record {
            SourceRecord::Itemised(inputs) | SourceRecord::Baseline(inputs) => Some(inputs),
            SourceRecord::Combined { .. } => None,
        }
    }
}

/// Returns the fingerprint that release 0.1.0 or 0.2.0 noted in the store in `folder`, if one did.
pub(crate) fn earlier_fingerprint(folder: &Path) -> Option<String> {
    std::fs::read_to_string(folder.join(FILE_NAME)).ok()
}

/// Replaces a small file in a store. A node and `cofit import` may do so at once, and take turns if the
/// file system can lock a folder.
pub(crate) fn write_record(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let _turn = File::open(durable::folder_of(path)).inspect(|folder| drop(folder.lock()));
    durable::write(path, bytes).map_err(naming(path))
}

fn store_digest(held: &Inventory) -> Digest {
    Digest::of(
        "cofit store contents",
        &(held.list, &held.sample_ids, &held.family_ids, &held.chunks),
    )
}

/// Returns a digest of the files' inode numbers and change times, which a program cannot set. While
/// it stays the same, nothing has replaced or written them.
pub(crate) fn inodes<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> Digest {
    let describe =
        |path: &PathBuf| path.metadata().ok().map(|m| (m.ino(), m.ctime(), m.ctime_nsec()));
    Digest::of("cofit inodes", &Vec::from_iter(paths.into_iter().map(describe)))
}

/// Returns a digest of a file's contents, whatever its name.
pub(crate) fn contents(path: &Path) -> io::Result<Digest> {
    let digest = File::open(path).and_then(|file| Digest::of_reader("cofit genotype file", file));
    digest.map_err(naming(path))
}

/// Returns a function that adds `path` to an error's message.
pub(crate) fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
