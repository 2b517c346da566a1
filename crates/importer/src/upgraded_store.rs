//! Remembers which pools a store had when an earlier release left it.
//!
//! That release's gateway kept no record of its pools, and an upgrade can call for a new import before the next
//! freeze. This record then shows which pools that import has left as they were.

use std::collections::BTreeMap;
use std::path::Path;

use cofit_core::format::Stored;
use cofit_core::{Digest, VariantIndex};
use cofit_genotypes::{Store, VariantList};
use serde::{Deserialize, Serialize};

use crate::BoxError;
use crate::store_source::write_record;

const FILE_NAME: &str = "pools-at-upgrade";
const CHECKSUM_DOMAIN: &str = "cofit pools at upgrade";

/// Describes the store or shard that an earlier release left in a folder.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct UpgradedStore {
    /// Each chunk's digest, by its number.
    pub chunks: BTreeMap<u32, Digest>,
    /// The checksum of each pool's dosages, or `None` if nobody had one.
    pub pools: BTreeMap<VariantIndex, Option<u64>>,
}

impl Stored for UpgradedStore {
    const NAME: &'static str = "the pools of an upgraded store";
    const FORMAT: u8 = 1;
}

impl UpgradedStore {
    /// Returns the record in `folder`, unless it is absent or damaged.
    pub(crate) fn read(folder: &Path) -> Option<Self> {
        let bytes = std::fs::read(folder.join(FILE_NAME)).ok()?;
        let is_sound = |it: &(&[u8], &_)| Digest::of_bytes(CHECKSUM_DOMAIN, it.0).0 == *it.1;
        Self::from_stored(bytes.split_last_chunk().filter(is_sound)?.0).ok()
    }

    /// Records the `store` in `folder`, if it was imported against `list` and that has pools.
    pub(crate) fn record(store: &Store, folder: &Path, list: &VariantList) -> Result<(), BoxError> {
        let held = store.inventory();
        if list.genes().is_none() || list.digest() != held.list {
            return Ok(());
        }
        let mut record = Self { chunks: held.chunks.iter().copied().collect(), ..Self::default() };
        for &(chunk, _) in &held.chunks {
            let is_pool = |variant| list.get(variant).is_pool();
            if held.variants_of(chunk).any(is_pool) {
                let all = held.variants_of(chunk).zip(store.read(chunk, &[])?.checksums());
                record.pools.extend(all.filter(|it| is_pool(it.0)));
            }
        }
        let mut bytes = record.to_stored();
        bytes.extend(Digest::of_bytes(CHECKSUM_DOMAIN, &bytes).0);
        Ok(write_record(&folder.join(FILE_NAME), &bytes)?)
    }
}
