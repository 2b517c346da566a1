//! The store's index, which lists the chunks with their digests and offsets.
//!
//! A store counts as finished once its index has been written.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cofit_core::{CHUNK_VARIANTS, Digest, SiteWarning, VariantIndex, durable};
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The name of a finished store's index.
pub(super) const INDEX_FILE: &str = "index";
/// The name of an unfinished store's index, as of its last checkpoint.
pub(super) const CHECKPOINT_FILE: &str = "progress";
/// The start of a data file's name, which ends with the file's generation.
pub(super) const DATA_PREFIX: &str = "chunks.";
/// The domain of the index's checksum. It includes the format version, so that an index of another
/// version fails the checksum.
const HASH_DOMAIN: &str = "cofit store index 3";
/// The domain of the checksum in the indexes of release 0.1.0.
const HASH_DOMAIN_0_1_0: &str = "cofit store index 2";

/// A subset of the chunks: those whose number equals `index` modulo `count`.
///
/// Shards let a site divide its store between several workers' disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The number of this shard, from 0.
    pub index: u32,
    /// The number of shards.
    pub count: u32,
}

impl Shard {
    /// The shard that holds every chunk.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns whether the chunk belongs to this shard.
    pub fn holds(self, chunk: u32) -> bool {
        chunk.checked_rem(self.count) == Some(self.index)
    }

    /// Returns this shard's chunks of a list that has `variants` variants, in ascending order.
    pub fn chunks(self, variants: u32) -> impl Iterator<Item = u32> {
        (0..variants.div_ceil(CHUNK_VARIANTS)).filter(move |&chunk| self.holds(chunk))
    }
}

/// Describes the contents of a store.
///
/// The chunks' digests depend only on the data, not on the files' format or on when they were
/// imported. Two workers can therefore compare their stores by comparing those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The digest of the variant list that the store is aligned to.
    pub list: Digest,
    /// The length of that list.
    pub variants: u32,
    /// The samples' ids, in the order of the dosages. A sample's id is its IID, or its FID, a tab
    /// and its IID if another sample has the same IID.
    pub sample_ids: Vec<String>,
    /// Each stored chunk's number and digest, in ascending order of number.
    pub chunks: Vec<(u32, Digest)>,
    /// The samples' FIDs, in the same order. An FID is empty where the files give none, and the
    /// whole vector is empty if they give none at all.
    pub family_ids: Vec<String>,
    /// The revision of the importer that wrote the store, or that last checked it: see [`IMPORTER_VERSION`].
    pub importer_version: u32,
    /// What the import found doubtful, with at most one warning for each check.
    pub warnings: Vec<SiteWarning>,
    /// The digests of the panel models from which cofit imputed the dosages, in ascending order.
    /// Stores of release 0.1.0 record none.
    pub panel_models: Vec<String>,
}

/// The revision of the rules by which files become dosages. Release 0.1.0 had revision 1,
/// 0.2.0 had 2, 0.3.0 had 7, 0.4.0 had 8, and 0.5.0 had 9. Raise it whenever some file is read differently, so that older
/// stores are compared with their files before a scan reads them.
pub const IMPORTER_VERSION: u32 = 10;

impl Inventory {
    /// Describes a new store that has no chunks yet.
    pub(super) fn empty(list: Digest, variants: u32, sample_ids: Vec<String>) -> Self {
        let (chunks, family_ids, warnings, panel_models) = Default::default();
        let importer_version = IMPORTER_VERSION;
        Self {
            list,
            variants,
            sample_ids,
            chunks,
            family_ids,
            importer_version,
            warnings,
            panel_models,
        }
    }

    /// Returns the variants of a chunk. The range is empty beyond the end of the list.
    pub fn variants_of(&self, chunk: u32) -> Range<VariantIndex> {
        let start = chunk.saturating_mul(CHUNK_VARIANTS).min(self.variants);
        start..start.saturating_add(CHUNK_VARIANTS).min(self.variants)
    }

    /// Returns the chunk's position in `chunks`, if the store holds it.
    pub(super) fn position_of(&self, chunk: u32) -> Option<usize> {
        self.chunks.binary_search_by_key(&chunk, |&(number, _)| number).ok()
    }
}

/// Says where the inventory's chunks are stored, which differs from one import to the next.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct DataLayout {
    /// Identifies the data file. An import that replaces a store uses the next number.
    pub generation: u64,
    /// The byte offset of each of the inventory's chunks.
    pub offsets: Vec<u64>,
}

/// The contents of an index or checkpoint file, where they follow their checksum.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoreIndex {
    pub inventory: Inventory,
    pub layout: DataLayout,
    /// A digest of the inputs that the chunks were made from, if the writer was resumable.
    pub source: Option<Digest>,
}

impl StoreIndex {
    pub(super) fn read(path: &Path) -> Result<Self, StoreError> {
        let bytes = std::fs::read(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => StoreError::Unfinished(path.parent().unwrap_or(path).into()),
            _ => StoreError::io(path)(error),
        })?;
        Self::parse(&bytes)
            .filter(|index| index.layout.offsets.len() == index.inventory.chunks.len())
            .ok_or_else(|| StoreError::CorruptIndex(path.into()))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (&checksum, body) = bytes.split_first_chunk()?;
        let is_of = |domain| Digest(checksum) == Digest::of_bytes(domain, body);
        if is_of(HASH_DOMAIN) {
            return postcard::from_bytes(body).ok();
        }
        let body = is_of(HASH_DOMAIN_0_1_0).then_some(body)?;
        let (list, variants, sample_ids, chunks, layout, source) =
            postcard::from_bytes(body).ok()?;
        let inventory = Inventory::empty(list, variants, sample_ids);
        Some(Self {
            inventory: Inventory { chunks, importer_version: 1, ..inventory },
            layout,
            source,
        })
    }

    pub(super) fn write(&self, path: &Path) -> Result<(), StoreError> {
        let body = postcard::to_stdvec(self).expect("our own types serialise");
        let bytes = [&Digest::of_bytes(HASH_DOMAIN, &body).0[..], &body].concat();
        durable::write(path, &bytes).map_err(StoreError::io(path))
    }
}

pub(super) fn data_path(dir: &Path, generation: u64) -> PathBuf {
    dir.join(format!("{DATA_PREFIX}{generation}"))
}
