//! The index says where each chunk lies. Writing it is what makes a store finished.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex, durable};
use serde::{Deserialize, Serialize};

use crate::StoreError;

pub(super) const INDEX: &str = "index";
/// The index of an unfinished store, as of its last checkpoint.
pub(super) const PROGRESS: &str = "progress";
pub(super) const DATA_PREFIX: &str = "chunks.";
/// Names the format's version too, so that another version's index fails its checksum.
const DOMAIN: &str = "cofit store index 2";

/// The chunks whose number is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn holds(self, chunk: u32) -> bool {
        chunk.checked_rem(self.count) == Some(self.index)
    }

    /// This shard's chunks of a list of so many variants.
    pub fn chunks(self, variants: u32) -> impl Iterator<Item = u32> {
        (0..variants.div_ceil(CHUNK_VARIANTS)).filter(move |&chunk| self.holds(chunk))
    }
}

/// What a store holds. It depends on the dosages alone, not on how or when they were imported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub list: Digest,
    pub variants: u32,
    pub sample_ids: Vec<String>,
    /// Ascending.
    pub chunks: Vec<(u32, Digest)>,
}

impl Inventory {
    pub fn variants_of(&self, chunk: u32) -> Range<VariantIndex> {
        let start = chunk.saturating_mul(CHUNK_VARIANTS).min(self.variants);
        start..start.saturating_add(CHUNK_VARIANTS).min(self.variants)
    }

    pub(super) fn place_of(&self, chunk: u32) -> Option<usize> {
        self.chunks.binary_search_by_key(&chunk, |&(number, _)| number).ok()
    }
}

/// Where the inventory's chunks lie, which differs from one import to the next.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Layout {
    pub generation: u64,
    pub offsets: Vec<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Index {
    pub inventory: Inventory,
    pub layout: Layout,
    /// What the chunks were made from, if the writer said.
    pub source: Option<Digest>,
}

impl Index {
    pub fn read(path: &Path) -> Result<Self, StoreError> {
        let bytes = std::fs::read(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => StoreError::Unfinished(path.parent().unwrap_or(path).into()),
            _ => StoreError::io(path)(error),
        })?;
        bytes
            .split_first_chunk()
            .filter(|(digest, body)| Digest(**digest) == Digest::of_bytes(DOMAIN, body))
            .and_then(|(_, body)| postcard::from_bytes::<Self>(body).ok())
            .filter(|index| index.layout.offsets.len() == index.inventory.chunks.len())
            .ok_or_else(|| StoreError::CorruptIndex(path.into()))
    }

    pub fn write(&self, path: &Path) -> Result<(), StoreError> {
        let body = postcard::to_stdvec(self).expect("our own types serialise");
        let bytes = [&Digest::of_bytes(DOMAIN, &body).0[..], &body].concat();
        durable::write(path, &bytes).map_err(StoreError::io(path))
    }
}

pub(super) fn data_path(dir: &Path, generation: u64) -> PathBuf {
    dir.join(format!("{DATA_PREFIX}{generation}"))
}
