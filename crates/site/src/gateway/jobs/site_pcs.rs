//! The job that waits for the site's principal components and scores before a scan's admission, where the wait would
//! hold up other scans. It takes no round, and any later job computes the components if they are lacking.

use std::sync::Arc;

use cofit_core::{Analysis, Digest, MAX_SITE_PCS, Policy, SiteSet};
use cofit_protocol::SitePcsReady;

use super::site_job::SiteJob;
use super::{DeclineReason, GatewayState, VerifiedFreeze, VerifiedScan, frozen_genotypes};
use crate::blocking::block_in_place_future;
use crate::gateway::rounds::RemoteSum;
use crate::gateway::site_pcs::SitePcSource;

/// Computes the components that a scan asks for, unless the site has them.
pub(super) struct SitePcsJob(pub Arc<VerifiedScan>);

impl SiteJob for SitePcsJob {
    fn subject(&self) -> Digest {
        Digest::of("cofit job for site PCs", &self.0.digest)
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.0.freeze)
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let outcome = block_in_place_future(prepare(&sum.sender.site, &self.0)).await;
        super::finish(sum, outcome.map(|()| SitePcsReady { scan: self.0.digest, sites })).await;
    }
}

impl std::fmt::Display for SitePcsJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the principal components or scores for scan {:.12}", self.0.digest)
    }
}

async fn prepare(site: &GatewayState, scan: &VerifiedScan) -> Result<(), DeclineReason> {
    site.check_not_cancelled(scan.digest)?;
    // The next job reports a refusal.
    let Ok(analysis) = &analysis_of(site, scan) else { return Ok(()) };
    if site.charter().has_score_of(analysis) {
        crate::gateway::scores::compute(
            site,
            &frozen_genotypes(site, &scan.freeze).await?,
            analysis,
        )
        .await;
    }
    if analysis.options.site_pcs > 0 {
        let manifest = &frozen_genotypes(site, &scan.freeze).await?;
        let withdrawn = &site.withdrawn(manifest)?.flags;
        SitePcSource { site, manifest, withdrawn, analysis }.get().await?;
    }
    Ok(())
}

/// Returns the analysis for the recipe of `scan`, which has the freeze's autosomes if it has components.
///
/// # Errors
///
/// Returns the reason why the scan may not have them.
pub(super) fn analysis_of(site: &GatewayState, scan: &VerifiedScan) -> Result<Analysis, String> {
    let (mut analysis, autosomes) = (scan.request.analysis.clone(), &scan.layout().autosomes);
    if analysis.options.site_pcs == 0 {
        Ok(analysis)
    } else if analysis.options.site_pcs > MAX_SITE_PCS {
        Err(format!("--site-pcs takes at most {MAX_SITE_PCS}; give further ones with --site-covar"))
    } else if site.charter().rules.policy == Policy::Strict {
        Err("under the strict policy a site covariate must be registered, which those of --site-pcs \
             cannot be; have the sites supply theirs as columns, and use --site-covar"
            .into())
    } else if autosomes.is_empty() {
        Err("--site-pcs needs autosomes, and the freeze names none; leave it out, or run `cofit freeze` \
             if an earlier release took the freeze"
            .into())
    } else {
        analysis.options.autosomes = (autosomes.start, autosomes.end);
        Ok(analysis)
    }
}
