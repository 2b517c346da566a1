//! The one value by which a site's nodes, a freeze and `cofit doctor` compare two stores.

use std::path::Path;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_genotypes::{Inventory, Store};
use serde::{Deserialize, Serialize};

use crate::UpgradedStore;
use crate::store_source::StoreSource;

/// Says what a store holds, and what it was imported from.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct StoreIdentity {
    /// Its variant list, its samples' IIDs and FIDs, and its chunks.
    pub inventory: Inventory,
    /// What it was imported from.
    pub origin: StoreOrigin,
    /// The store that an earlier release left in its folder, if that had pools.
    pub upgraded: Option<UpgradedStore>,
    /// A digest of the IIDs and FIDs. A gateway compares each pair of its workers whenever one joins
    /// or leaves, which would take minutes on the ids themselves.
    samples: Digest,
}

/// The digests of a store's inputs, which are the same for every shard. One is `None` if the release
/// that wrote the store did not record it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreOrigin {
    /// A digest of the files' contents, the declarations and the exclusions.
    pub files: Option<Digest>,
    /// The digest of the variant list with its annotations.
    pub list: Option<Digest>,
}

impl StoreOrigin {
    /// Returns whether both know some digest, and differ in it.
    pub fn contradicts(self, other: Self) -> bool {
        let pairs = [self.files.zip(other.files), self.list.zip(other.list)];
        pairs.into_iter().flatten().any(|(ours, theirs)| ours != theirs)
    }

    /// Fills in what only `other` knows.
    pub fn or(self, other: Self) -> Self {
        Self { files: self.files.or(other.files), list: self.list.or(other.list) }
    }
}

impl StoreIdentity {
    /// Returns the identity of a store with this inventory and origin.
    pub fn new(inventory: Inventory, origin: StoreOrigin) -> Self {
        let samples = Digest::of("cofit samples", &(&inventory.sample_ids, &inventory.family_ids));
        Self { inventory, origin, upgraded: None, samples }
    }

    /// Returns the identity of the store in `folder`, or `None` if that does not open.
    pub fn read(folder: &Path) -> Option<Self> {
        Some(Self::of(&Store::open(folder).ok()?, folder))
    }

    /// Returns the identity of a store that was opened in `folder`.
    pub fn of(store: &Store, folder: &Path) -> Self {
        let origin = StoreSource::read(folder, store.inventory()).map(|source| StoreOrigin {
            files: Some(source.contents),
            list: source.inputs().map(|inputs| inputs.list),
        });
        let upgraded = UpgradedStore::read(folder);
        Self { upgraded, ..Self::new(store.inventory().clone(), origin.unwrap_or_default()) }
    }

    /// Returns whether nothing shows that the two stores hold different versions of the genotypes.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.inventory, &other.inventory);
        let their_digest = |number| {
            let found = theirs.chunks.binary_search_by_key(number, |chunk| chunk.0);
            found.ok().map(|at| theirs.chunks[at].1)
        };
        let mut shared =
            ours.chunks.iter().filter_map(|(at, digest)| Some(their_digest(at)? == *digest));
        let has_same_inputs = if self.origin.contradicts(other.origin) {
            // Different files, as in two formats, can give the same genotypes. A whole store shows that.
            self.is_whole() || other.is_whole()
        } else {
            // A store of unknown files may be older, unless it shares chunks with the other.
            self.origin.files == other.origin.files || shared.clone().next().is_some()
        };
        (ours.list, ours.variants, self.samples) == (theirs.list, theirs.variants, other.samples)
            && has_same_inputs
            && (ours.chunks == theirs.chunks || shared.all(|is_equal| is_equal))
    }

    /// Returns whether the store has every chunk, and is no shard.
    pub fn is_whole(&self) -> bool {
        self.inventory.chunks.len() == self.inventory.variants.div_ceil(CHUNK_VARIANTS) as usize
    }
}
