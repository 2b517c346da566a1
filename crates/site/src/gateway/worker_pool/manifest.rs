//! Works out which genotypes a site has, from the inventories of its workers' stores.

use std::collections::BTreeSet;

use cofit_core::format::Stored;
use cofit_core::{CHUNK_VARIANTS, Digest, SiteWarning};
use cofit_genotypes::{Inventory, TRUSTED_IMPORT};
use cofit_masking::Identity;
use serde::{Deserialize, Serialize};

use crate::worker::messages::PinnedChunk;

/// Describes a site's complete set of genotypes, which may be spread over several workers' shards.
#[derive(Serialize, Deserialize)]
pub(crate) struct SiteManifest {
    /// The digest of the variant list against which the genotypes were imported.
    pub list: Digest,
    /// The number of variants in that list.
    pub variants: u32,
    /// The sample ids, in the order of the genotypes: see [`Inventory::sample_ids`].
    pub samples: Vec<String>,
    /// The samples' FIDs: see [`Inventory::family_ids`].
    pub family_ids: Vec<String>,
    /// The warnings that the stores keep, with one for each check.
    pub warnings: Vec<SiteWarning>,
    /// The panel models that the stores record: see [`Inventory::panel_models`].
    pub panel_models: Vec<String>,
    /// A digest of the variant list, the sample ids and every chunk's contents.
    pub digest: Digest,
    chunks: Vec<PinnedChunk>,
}

impl Stored for SiteManifest {
    const NAME: &'static str = "the list of a site's chunks";
    const FORMAT: u8 = 1;
}

/// Says whether a manifest is the one that a job wants.
pub(crate) type ManifestTest = Box<dyn Fn(&SiteManifest) -> bool + Send>;

/// Describes the genotypes that one worker can read.
pub(crate) struct WorkerInventory {
    /// The inventory of the worker's store, with its chunks sorted.
    pub inventory: Inventory,
    /// A digest of the variant list and the samples. Shards can be combined only if it is equal.
    cohort: Digest,
    /// A digest of the files that the store was imported from, if that is known.
    source: Option<Digest>,
}

impl WorkerInventory {
    /// Wraps the inventory that a worker sent when it joined.
    pub(crate) fn new(mut inventory: Inventory, source: Option<Digest>) -> Self {
        inventory.chunks.sort_unstable();
        let cohort = Digest::of(
            "cofit cohort",
            &(inventory.list, inventory.variants, &inventory.sample_ids),
        );
        Self { inventory, cohort, source }
    }

    /// Returns whether nothing shows that the two stores hold different versions of the genotypes.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        let theirs = &other.inventory.chunks;
        let agrees = |(number, digest): &(u32, Digest)| {
            let found = theirs.binary_search_by_key(number, |chunk| chunk.0);
            found.ok().is_none_or(|at| theirs[at].1 == *digest)
        };
        self.cohort == other.cohort
            && match self.source.zip(other.source) {
                // Two releases can read the same files differently. An earlier store that has been
                // checked has this release's revision, and other warnings if it differs.
                Some((ours, theirs)) if ours == theirs => {
                    self.inventory.importer_version == other.inventory.importer_version
                        && self.inventory.warnings == other.inventory.warnings
                        || self.inventory.chunks.iter().all(agrees)
                }
                // Different files, as in two formats, can give the same whole store.
                Some(_) => self.inventory.chunks == *theirs && self.is_whole(),
                // A store of unknown files may be older, unless it shares chunks with the other.
                None => {
                    let is_shared = |chunk| theirs.binary_search(chunk).is_ok();
                    self.inventory.chunks.iter().all(agrees)
                        && (self.source == other.source
                            || self.inventory.chunks.iter().any(is_shared))
                }
            }
    }

    fn is_whole(&self) -> bool {
        self.inventory.chunks.len() == self.inventory.variants.div_ceil(CHUNK_VARIANTS) as usize
    }
}

impl SiteManifest {
    /// Combines the inventories of `workers`, given in the order in which they joined. Returns
    /// `None` if no compatible set of them covers every chunk.
    ///
    /// Only stores that agree are combined. The later worker's version wins, because a new import
    /// restarts its workers. A wrong choice does no harm, since a scan looks for the genotypes that
    /// its freeze pins among all [`Self::versions`], and no freeze is taken while workers disagree.
    pub(crate) fn assemble(workers: &[&WorkerInventory]) -> Option<Self> {
        Self::versions(workers).next()
    }

    /// Iterates over every version of the genotypes that `workers` can read whole, from the latest
    /// worker's on. A version comes once for each worker that has a part of it.
    pub(crate) fn versions(workers: &[&WorkerInventory]) -> impl Iterator<Item = Self> {
        workers.iter().rev().filter_map(|reference| {
            let Inventory { list, variants, sample_ids: samples, .. } = &reference.inventory;
            let mut chosen = vec![*reference];
            for &worker in workers.iter().rev() {
                if chosen.iter().all(|other| worker.agrees_with(other))
                    && !std::ptr::eq(worker, *reference)
                {
                    chosen.push(worker);
                }
            }
            let compatible = chosen.iter().rev();
            let wanted = variants.div_ceil(CHUNK_VARIANTS) as usize;
            if compatible.clone().map(|worker| worker.inventory.chunks.len()).sum::<usize>()
                < wanted
            {
                return None;
            }
            let mut chunks = vec![None; wanted];
            for &(number, digest) in compatible.clone().flat_map(|worker| &worker.inventory.chunks)
            {
                *chunks.get_mut(number as usize)? = Some(PinnedChunk { number, digest });
            }
            let chunks: Vec<_> = chunks.into_iter().collect::<Option<_>>()?;
            let digest = Digest::of("cofit genotypes", &(reference.cohort, &chunks));
            let mut warnings = Vec::new();
            let models = compatible.clone().flat_map(|worker| &worker.inventory.panel_models);
            let panel_models = models.cloned().collect::<BTreeSet<_>>().into_iter().collect();
            let unconfirmed =
                compatible.clone().filter_map(|worker| worker.inventory.unconfirmed());
            unconfirmed.for_each(|warning| warning.add_to(&mut warnings));
            let kept = compatible.flat_map(|worker| &worker.inventory.warnings);
            kept.for_each(|warning| warning.clone().add_to(&mut warnings));
            Some(Self {
                list: *list,
                variants: *variants,
                samples: samples.clone(),
                family_ids: reference.inventory.family_ids.clone(),
                warnings,
                panel_models,
                digest,
                chunks,
            })
        })
    }

    /// Returns the digest, keyed with the site's long-term secret.
    pub(crate) fn fingerprint(&self, identity: &Identity) -> Digest {
        identity.keyed_digest("cofit genotypes", &self.digest.0)
    }

    /// Returns the warning that the site trusts an earlier release's store, if it does.
    pub(crate) fn earlier_import(&self) -> Option<&SiteWarning> {
        self.warnings.iter().find(|warning| warning.check == TRUSTED_IMPORT)
    }

    /// Returns whether every chunk can be read by at least one of `workers`.
    pub(crate) fn is_readable_from(&self, workers: &[&WorkerInventory]) -> bool {
        self.chunks.iter().all(|chunk| workers.iter().any(|worker| chunk.is_in(&worker.inventory)))
    }

    /// Returns whether `store` is a part of these genotypes.
    pub(crate) fn includes(&self, store: &Inventory) -> bool {
        let is_pinned = |&(number, digest): &(u32, Digest)| {
            self.chunks.get(number as usize).is_some_and(|chunk| chunk.digest == digest)
        };
        (self.list, &self.samples) == (store.list, &store.sample_ids)
            && store.chunks.iter().all(is_pinned)
    }

    /// Returns whether the stores of `workers` record exactly this manifest's panel models.
    pub(crate) fn has_models_of(&self, workers: &[&WorkerInventory]) -> bool {
        let models = workers.iter().flat_map(|worker| &worker.inventory.panel_models);
        BTreeSet::from_iter(models).into_iter().eq(&self.panel_models)
    }

    /// Returns every chunk, in order.
    pub(crate) fn chunks(&self) -> &[PinnedChunk] {
        &self.chunks
    }

    /// Returns the chunk with this number.
    ///
    /// # Panics
    ///
    /// Panics if the variant list has no such chunk.
    pub(crate) fn chunk(&self, number: u32) -> PinnedChunk {
        self.chunks[number as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shard(chunk: u32, source: Option<&str>) -> WorkerInventory {
        let inventory = Inventory {
            list: Digest::default(),
            variants: 2 * CHUNK_VARIANTS,
            sample_ids: vec!["a".into()],
            chunks: vec![(chunk, Digest::of("chunk", &chunk))],
            family_ids: Vec::new(),
            importer_version: cofit_genotypes::IMPORTER_VERSION,
            warnings: Vec::new(),
            panel_models: Vec::new(),
        };
        WorkerInventory::new(inventory, source.map(|name| Digest::of("source", name)))
    }

    #[test]
    fn an_earlier_reading_of_the_same_files_is_named_and_agrees_only_if_it_is_equal() {
        let mut earlier = shard(0, Some("files"));
        earlier.inventory.importer_version -= 1;
        let manifest = SiteManifest::assemble(&[&earlier, &shard(1, Some("files"))]).unwrap();
        assert!(manifest.warnings[0].verdict.starts_with("an earlier release imported"));
        assert!(earlier.agrees_with(&shard(0, Some("files"))));
        earlier.inventory.chunks[0].1 = Digest::default();
        assert!(!earlier.agrees_with(&shard(0, Some("files"))));
    }

    #[test]
    fn shards_are_combined_only_if_their_files_are_the_same_or_all_unknown() {
        let (old, new) = (Some("old"), Some("new"));
        for (one, other, is_whole) in
            [(new, new, true), (None, None, true), (old, new, false), (None, new, false)]
        {
            let manifest = SiteManifest::assemble(&[&shard(0, one), &shard(1, other)]);
            assert_eq!(manifest.is_some(), is_whole, "{one:?} {other:?}");
        }
    }
}
