//! Has the workers read the genotypes on which admissions compare scans.
//!
//! A freeze reads them and saves them. If that file is lost, the next admission reads them again.

use std::sync::Arc;

use cofit_core::{Digest, Policy};
use cofit_disclosure::VariantEligibility;
use cofit_disclosure::checks::VariantSample;
use futures::{StreamExt, stream};

use super::GatewayState;
use super::site_job::read_dosages;
use crate::gateway::cache_file;
use crate::gateway::worker_pool::SiteManifest;

/// The most variants whose dosages are in memory at once.
const MAX_VARIANTS_AT_ONCE: usize = 16;

/// A digest of the genotypes and the sampled variants, and the sample.
type Saved = (Digest, Arc<VariantSample>);

/// The last sample that was used.
#[derive(Default)]
pub(in crate::gateway) struct SampleCache(parking_lot::Mutex<Option<Saved>>);

/// Returns this site's genotypes at the sample of a `census`, if the policy uses them. This blocks the thread.
///
/// An unreadable variant has no carriers, and is tried again the next time. A scan of other variants must not
/// fail because of it.
pub(super) async fn find(
    site: &GatewayState,
    manifest: &SiteManifest,
    census: &VariantEligibility,
) -> Option<Arc<VariantSample>> {
    let rules = &site.charter().rules;
    if rules.policy != Policy::Standard || rules.min_carriers == 0 {
        return None;
    }
    let (path, cache) = (site.settings.state_dir.join("variant-sample"), &site.variant_sample.0);
    let variants = VariantSample::variants(census);
    let subject = Digest::of("cofit variant sample", &(manifest.dosage_digest(), &variants));
    let is_current = |saved: &Saved| saved.0 == subject;
    let known = cache.lock().clone().filter(is_current);
    if let Some(saved) = known.or_else(|| cache_file::read(&path).filter(is_current)) {
        return Some(cache.lock().insert(saved).1.clone());
    }

    let _computation = site.computing.begin();
    let (mut sample, mut is_whole) = (VariantSample::default(), true);
    let reads = stream::iter(variants).map(|variant| read_dosages(site, manifest, variant));
    let mut reads = reads.buffered(MAX_VARIANTS_AT_ONCE);
    while let Some(dosages) = reads.next().await {
        is_whole &= dosages.is_ok();
        sample.push(&dosages.unwrap_or_else(|_| vec![0.0; manifest.samples.len()]));
    }
    let saved = (subject, Arc::new(sample));
    if is_whole {
        *cache.lock() = Some(saved.clone());
        if let Err(error) = cache_file::write(&path, &saved) {
            tracing::warn!("cannot save {}: {error}", path.display());
        }
    }
    Some(saved.1)
}
