//! Records which files a store was imported from.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cofit_core::format::Stored;
use cofit_core::{Digest, durable};
use cofit_genotypes::Inventory;

use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "imported-from";

/// The inputs of a store. It is written after the store's index, and names that index, so a crash
/// between the two leaves a store with no known source.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoreSource {
    /// A digest of the dosages and ids in the store.
    pub store: Digest,
    /// A digest of the inputs' sizes and modification times, and of the import's settings.
    pub fingerprint: Digest,
    /// The result of [`inodes`]. While it stays the same, nothing has replaced or written the inputs.
    pub inodes: Digest,
    /// A digest of the contents of the genotype files and of the exclusions. It is the same on every
    /// machine that has a copy of them.
    pub contents: Digest,
}

impl Stored for StoreSource {
    const NAME: &'static str = "the source of a store";
    const FORMAT: u8 = 2;
}

impl StoreSource {
    pub(crate) fn new(
        held: &Inventory,
        fingerprint: Digest,
        inodes: Digest,
        contents: Digest,
    ) -> Self {
        Self { store: store_digest(held), fingerprint, inodes, contents }
    }

    /// Returns the source of the store in `folder`, which has this inventory, if it is known.
    pub(crate) fn read(folder: &Path, held: &Inventory) -> Option<Self> {
        let source = Self::from_stored(&std::fs::read(folder.join(FILE_NAME)).ok()?).ok()?;
        (source.store == store_digest(held)).then_some(source)
    }

    pub(crate) fn write(&self, folder: &Path) -> io::Result<()> {
        durable::write(&folder.join(FILE_NAME), &self.to_stored())
    }
}

/// Returns whether release 0.1.0 or 0.2.0 noted this fingerprint in the store in `folder`.
pub(crate) fn has_earlier_fingerprint(folder: &Path, fingerprint: Digest) -> bool {
    std::fs::read(folder.join(FILE_NAME))
        .is_ok_and(|text| text == fingerprint.to_string().as_bytes())
}

fn store_digest(held: &Inventory) -> Digest {
    Digest::of(
        "cofit store contents",
        &(held.list, &held.sample_ids, &held.family_ids, &held.chunks),
    )
}

/// Returns a digest of the files' inode numbers and change times, which a program cannot set.
pub(crate) fn inodes(paths: impl Iterator<Item = PathBuf>) -> Digest {
    let describe =
        |path: PathBuf| path.metadata().ok().map(|m| (m.ino(), m.ctime(), m.ctime_nsec()));
    Digest::of("cofit inodes", &Vec::from_iter(paths.map(describe)))
}

/// Returns a digest of the files' contents, in order, whatever their names.
pub(crate) fn contents(paths: &[PathBuf]) -> io::Result<Digest> {
    let digest = |path: &PathBuf| {
        let digest =
            File::open(path).and_then(|file| Digest::of_reader("cofit genotype file", file));
        digest.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    };
    let digests = paths.iter().map(digest).collect::<io::Result<Vec<_>>>()?;
    Ok(Digest::of("cofit genotype files", &digests))
}
