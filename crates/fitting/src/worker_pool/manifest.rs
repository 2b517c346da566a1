//! Works out which genotypes a site has, from the inventories of its workers' stores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{CHUNK_VARIANTS, Digest, SiteWarning, VariantIndex};
use cofit_disclosure::checks::GenotypeDigests;
use cofit_genotypes::{IMPORTER_VERSION, Inventory, TRUSTED_IMPORT, UNCONFIRMED_IMPORT};
use cofit_masking::Identity;
use serde::{Deserialize, Serialize};

use cofit_importer::{StoreIdentity, StoreOrigin, UpgradedStore};
use cofit_worker::messages::{HiddenVariants, PinnedChunk};

/// Describes a site's complete set of genotypes, which may be spread over several workers' shards.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SiteManifest {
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
    #[serde(with = "as_stored")]
    chunks: Vec<PinnedChunk>,
    /// What the stores were imported from.
    pub origin: StoreOrigin,
    /// A digest of `digest` and the FIDs, which also decide whose phenotypes a sample gets.
    pub digest_with_fids: Digest,
    /// Only the result of [`Self::hiding`] has this.
    #[serde(skip)]
    hiding: Option<Hiding>,
    /// The genotypes that an earlier release left, if the workers' stores have a record of them.
    #[serde(skip)]
    pub upgraded: Option<Arc<UpgradedGenotypes>>,
}

/// A site's genotypes before an upgrade. The digests are of them only if its list and samples have stayed the same.
#[derive(PartialEq)]
pub struct UpgradedGenotypes {
    /// What [`SiteManifest::digests`] gave for them.
    pub digests: GenotypeDigests,
    /// See [`UpgradedStore::pools`].
    pub pools: BTreeMap<VariantIndex, Option<u64>>,
}

impl UpgradedGenotypes {
    /// Combines the records of the `workers` that have one, for the same `cohort` and `family_ids`.
    fn assemble(workers: &[&StoreIdentity], cohort: Digest, family_ids: &[String]) -> Option<Self> {
        let mut all = UpgradedStore::default();
        for shard in workers.iter().filter_map(|worker| worker.upgraded.as_ref()) {
            all.chunks.extend(&shard.chunks);
            all.pools.extend(&shard.pools);
        }
        let digest = genotypes_digest(cohort, &Vec::from_iter(all.chunks));
        let digests =
            GenotypeDigests { current: with_fids(digest, family_ids), without_fids: digest };
        (!all.pools.is_empty()).then_some(Self { digests, pools: all.pools })
    }
}

/// The variants that a manifest's chunks hide, and the manifest without that.
#[derive(Clone, PartialEq)]
struct Hiding {
    variants: HiddenVariants,
    whole: Arc<SiteManifest>,
    /// The result of [`SiteManifest::dosage_digest`].
    digest: Digest,
}

/// Encodes chunks by their numbers and digests alone.
mod as_stored {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Digest, PinnedChunk};

    pub(super) fn serialize<S: Serializer>(
        chunks: &[PinnedChunk],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_seq(chunks.iter().map(|chunk| (chunk.number, chunk.digest)))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<PinnedChunk>, D::Error> {
        let chunks = Vec::<(u32, Digest)>::deserialize(from)?;
        Ok(chunks.into_iter().map(|(number, digest)| PinnedChunk::whole(number, digest)).collect())
    }
}

impl Stored for SiteManifest {
    const NAME: &'static str = "the list of a site's chunks";
    const FORMAT: u8 = 2;

    /// Format 1 ends before the origin, which is then unknown. Its shards were imported by an earlier
    /// release, and only they can tell which of their chunks have been confirmed since.
    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        let whole = postcard::to_io(&<(StoreOrigin, Digest)>::default(), body.to_vec());
        let mut known: Self = decode(Self::NAME, &whole.expect("our own types serialise"))?;
        let unchecked = Inventory { importer_version: 0, ..known.identity().inventory };
        known.warnings.retain(|warning| warning.check != UNCONFIRMED_IMPORT);
        known.warnings.extend(unchecked.unconfirmed());
        Ok(Self { digest_with_fids: with_fids(known.digest, &known.family_ids), ..known })
    }
}

fn fingerprints(digests: GenotypeDigests, identity: &Identity) -> GenotypeDigests {
    digests.keyed(|digest| identity.keyed_digest("cofit genotypes", &digest.0))
}

fn genotypes_digest(cohort: Digest, chunks: &[(u32, Digest)]) -> Digest {
    Digest::of("cofit genotypes", &(cohort, chunks))
}

fn with_fids(digest: Digest, family_ids: &[String]) -> Digest {
    Digest::of("cofit genotypes and FIDs", &(digest, family_ids))
}

/// Says whether a manifest is the one that a job wants.
pub(super) type ManifestTest = Box<dyn Fn(&SiteManifest) -> bool + Send>;

impl SiteManifest {
    /// Combines the inventories of `workers`, given in the order in which they joined. Returns
    /// `None` if no compatible set of them covers every chunk.
    ///
    /// Only stores that agree are combined. The later worker's version wins, because a new import
    /// restarts its workers. A wrong choice does no harm, since a scan looks for the genotypes that
    /// its freeze pins among all [`Self::versions`], and no freeze is taken while workers disagree.
    pub fn assemble(workers: &[&StoreIdentity]) -> Option<Self> {
        Self::versions(workers).next()
    }

    /// Iterates over every version of the genotypes that `workers` can read whole, from the latest
    /// worker's on. A version comes once for each worker that has a part of it.
    pub fn versions(workers: &[&StoreIdentity]) -> impl Iterator<Item = Self> {
        let held: usize = workers.iter().map(|worker| worker.inventory.chunks.len()).sum();
        workers.iter().rev().filter_map(move |reference| {
            let Inventory { list, variants, sample_ids: samples, .. } = &reference.inventory;
            let wanted = variants.div_ceil(CHUNK_VARIANTS) as usize;
            // While workers are still joining, no choice among them is worth trying.
            if held < wanted {
                return None;
            }
            let mut chosen = vec![*reference];
            for &worker in workers.iter().rev() {
                if chosen.iter().all(|other| worker.agrees_with(other))
                    && !std::ptr::eq(worker, *reference)
                {
                    chosen.push(worker);
                }
            }
            let compatible = chosen.iter().rev();
            if compatible.clone().map(|worker| worker.inventory.chunks.len()).sum::<usize>()
                < wanted
            {
                return None;
            }
            let mut chunks = vec![None; wanted];
            for &(number, digest) in compatible.clone().flat_map(|worker| &worker.inventory.chunks)
            {
                *chunks.get_mut(number as usize)? = Some((number, digest));
            }
            let chunks: Vec<_> = chunks.into_iter().collect::<Option<_>>()?;
            let cohort = Digest::of("cofit cohort", &(list, variants, samples));
            let digest = genotypes_digest(cohort, &chunks);
            let upgraded =
                UpgradedGenotypes::assemble(&chosen, cohort, &reference.inventory.family_ids);
            let whole = chosen.iter().find(|worker| worker.is_whole()).unwrap_or(reference);
            let origin = chosen.iter().fold(whole.origin, |known, worker| known.or(worker.origin));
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
                chunks: chunks.into_iter().map(|it| PinnedChunk::whole(it.0, it.1)).collect(),
                origin,
                hiding: None,
                upgraded: upgraded.map(Arc::new),
                digest_with_fids: with_fids(digest, &reference.inventory.family_ids),
            })
        })
    }

    /// Returns these genotypes with some `variants` missing in every answer of the workers.
    pub fn hiding(self: &Arc<Self>, variants: &[VariantIndex]) -> Arc<Self> {
        if variants.is_empty() {
            return self.clone();
        }
        let variants = HiddenVariants::new(variants);
        let chunks = self.chunks.iter().map(|&chunk| variants.apply(chunk)).collect();
        let digest = Digest::of("cofit genotypes without some variants", &(self.digest, &variants));
        let hiding = Some(Hiding { variants, whole: self.clone(), digest });
        Arc::new(Self { chunks, hiding, ..Self::clone(self) })
    }

    /// Undoes [`Self::hiding`].
    pub fn whole(self: &Arc<Self>) -> &Arc<Self> {
        self.hiding.as_ref().map_or(self, |hiding| &hiding.whole)
    }

    pub(super) fn hidden_variants(&self) -> HiddenVariants {
        self.hiding.as_ref().map(|hiding| hiding.variants.clone()).unwrap_or_default()
    }

    /// Returns a digest of the dosages that the workers read. Unlike `digest`, it covers what is hidden.
    pub fn dosage_digest(&self) -> Digest {
        self.hiding.as_ref().map_or(self.digest, |hiding| hiding.digest)
    }

    /// Returns the digests by which the history knows these genotypes.
    pub fn digests(&self) -> GenotypeDigests {
        GenotypeDigests { current: self.digest_with_fids, without_fids: self.digest }
    }

    /// Returns the digests by which a freeze pins these genotypes. They are keyed with the site's
    /// long-term secret, so that nobody else can test a guess at the genotypes against them.
    pub fn fingerprints(&self, identity: &Identity) -> GenotypeDigests {
        fingerprints(self.digests(), identity)
    }

    /// Returns the pools' checksums before an upgrade, if the genotypes of that time are one of those `pinned`.
    pub fn pinned_pools(
        &self,
        identity: &Identity,
        pinned: &[Digest],
    ) -> Option<&BTreeMap<VariantIndex, Option<u64>>> {
        let upgraded = self.upgraded.as_deref()?;
        let own = fingerprints(upgraded.digests, identity);
        pinned.iter().any(|it| own.matches(it)).then_some(&upgraded.pools)
    }

    /// Returns the warning that the site trusts an earlier release's store, if it does.
    pub fn earlier_import(&self) -> Option<&SiteWarning> {
        self.warnings.iter().find(|warning| warning.check == TRUSTED_IMPORT)
    }

    /// Returns the identity of one store that would hold all these genotypes.
    pub fn identity(&self) -> StoreIdentity {
        let inventory = Inventory {
            list: self.list,
            variants: self.variants,
            sample_ids: self.samples.clone(),
            chunks: self.chunks.iter().map(|chunk| (chunk.number, chunk.digest)).collect(),
            family_ids: self.family_ids.clone(),
            importer_version: IMPORTER_VERSION,
            warnings: self.warnings.clone(),
            panel_models: self.panel_models.clone(),
        };
        StoreIdentity::new(inventory, self.origin)
    }

    /// Returns every chunk, in order.
    pub fn chunks(&self) -> &[PinnedChunk] {
        &self.chunks
    }

    /// Returns the chunk with this number.
    ///
    /// # Panics
    ///
    /// Panics if the variant list has no such chunk.
    pub fn chunk(&self, number: u32) -> PinnedChunk {
        self.chunks[number as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shard(chunk: u32, source: Option<&str>) -> StoreIdentity {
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
        let files = source.map(|name| Digest::of("source", name));
        StoreIdentity::new(inventory, StoreOrigin { files, list: None })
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
    fn the_shards_that_an_earlier_release_remembered_are_unconfirmed() {
        let shards = [&shard(0, None), &shard(1, None)];
        let SiteManifest {
            list,
            variants,
            samples,
            family_ids,
            warnings,
            panel_models,
            digest,
            chunks,
            ..
        } = SiteManifest::assemble(&shards).unwrap();
        let chunks = Vec::from_iter(chunks.iter().map(|chunk| (chunk.number, chunk.digest)));
        let earlier = (list, variants, samples, family_ids, warnings, panel_models, digest, chunks);
        let body = postcard::to_io(&earlier, Vec::new()).unwrap();
        let manifest = SiteManifest::from_earlier(1, &body).unwrap();
        assert_eq!((manifest.digest, &*manifest.warnings[0].check), (digest, UNCONFIRMED_IMPORT));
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
