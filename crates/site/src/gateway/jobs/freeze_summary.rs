//! A freeze's first pass over the store, and the census that follows it block by block.

use std::num::NonZeroU64;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, Digest, SecureSum, SiteSet};
use cofit_disclosure::{Census, PartialCensus, VariantCounts};
use cofit_genotypes::{RoughFrequency, VariantSummary};
use cofit_transport::{AbortOnDrop, spawn};
use cofit_worker::messages::VariantDescription;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use super::freeze_steps::FreezeSteps;
use super::{DeclineReason, GatewayState};
use crate::blocking::block_in_place_future;
use crate::gateway::worker_pool::SiteManifest;

/// The chunks whose summaries are saved together. Two such steps keep as many tasks open as any pass over the store.
const CHUNKS_PER_STEP: usize = 512;

/// The key of the checksums that a freeze's record may hold, so that nobody else can test a guess against them.
#[derive(Clone, Copy)]
pub(super) struct ChecksumKey(Digest);

impl ChecksumKey {
    pub(super) fn of(site: &GatewayState) -> Self {
        Self(Digest::of("cofit checksums of dosages", &site.history_secret()))
    }

    pub(super) fn hash(self, bytes: &[u8]) -> u64 {
        u64::from_le_bytes(blake3::keyed_hash(&self.0.0, bytes).as_bytes().as_chunks().0[0])
    }
}

/// What the pass has found of each variant.
#[derive(Default)]
pub(super) struct StoreSummary {
    pub counts: Vec<VariantCounts>,
    pub frequencies: Vec<Option<RoughFrequency>>,
    /// The keyed checksum of its dosages, or `None` if the site lacks it.
    pub checksums: Vec<Option<NonZeroU64>>,
}

impl StoreSummary {
    /// The memory that each variant takes.
    pub(super) const VARIANT_BYTES: usize =
        size_of::<VariantCounts>() + size_of::<Option<RoughFrequency>>() + size_of::<u64>();

    fn of(variants: &[VariantDescription], samples: usize, key: ChecksumKey) -> Self {
        let counts = |VariantSummary { present, carriers, missing }| VariantCounts {
            // A site with no calls at a variant adds nothing to its sums, so it cannot hide another
            // site's part. It counts as lacking the variant.
            present: present && (missing as usize) < samples,
            carriers,
        };
        Self {
            counts: variants.iter().map(|it| counts(it.summary)).collect(),
            frequencies: variants.iter().map(|it| it.frequency).collect(),
            checksums: variants.iter().map(|it| key.hash(&it.checksum?).try_into().ok()).collect(),
        }
    }
}

/// A pass that is under way. It goes on while the freeze waits for other sites.
pub(super) struct Summarising {
    variants: usize,
    /// The finished steps, in order. They end early if the workers have described too few or too many variants.
    steps: mpsc::UnboundedReceiver<StoreSummary>,
    _task: AbortOnDrop<()>,
}

impl Summarising {
    pub(super) fn start(
        site: &GatewayState,
        manifest: &Arc<SiteManifest>,
        saved: &FreezeSteps,
    ) -> Self {
        let (pool, saved, manifest) = (site.pool.clone(), saved.clone(), manifest.clone());
        let (key, enough) = (ChecksumKey::of(site), site.charter().rules.min_carriers);
        let (variants, (sender, steps)) = (manifest.variants as usize, mpsc::unbounded_channel());
        let pass = async move {
            let chunks = manifest.chunks();
            let step = |first: usize| {
                let chunks = &chunks[first..chunks.len().min(first + CHUNKS_PER_STEP)];
                saved.get(("descriptions", first), pool.summaries(chunks, enough, None))
            };
            let mut parts =
                stream::iter((0..chunks.len()).step_by(CHUNKS_PER_STEP)).map(step).buffered(2);
            let mut left = variants;
            while let Some(part) = parts.next().await
                && part.len() == left.min(CHUNKS_PER_STEP * CHUNK_VARIANTS as usize)
            {
                left -= part.len();
                drop(sender.send(StoreSummary::of(&part, manifest.samples.len(), key)));
            }
        };
        Self { variants, steps, _task: spawn(block_in_place_future(pass)) }
    }

    /// Takes the census of the `sites` as the pass goes on, and returns it with all that the pass has found.
    pub(super) async fn take_census(
        mut self,
        site: &GatewayState,
        sites: &SiteSet,
        sum: &mut impl SecureSum,
    ) -> Result<(Census, StoreSummary), DeclineReason> {
        let (mut all, mut census) = (StoreSummary::default(), PartialCensus::default());
        for start in (0..self.variants).step_by(PartialCensus::BLOCK_VARIANTS) {
            let end = self.variants.min(start + PartialCensus::BLOCK_VARIANTS);
            let computation = site.computing.begin();
            while all.counts.len() < end {
                let step = self.steps.recv().await;
                let step = step.ok_or("its workers described too few or too many variants")?;
                all.counts.extend(step.counts);
                all.frequencies.extend(step.frequencies);
                all.checksums.extend(step.checksums);
            }
            drop(computation);
            census.add(&site.consortium(sites), &all.counts[start..end], sum).await;
        }
        Ok((census.finish(sites.len()), all))
    }
}
