//! Holds what the gateway's checks of quality control need between jobs: the rows that each running
//! scan has had so far, and the site's findings on its disk.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use cofit_core::{ChromosomeLayout, Digest, Row, SiteSet};
use cofit_qc::{QualityFindings, ScanDigest, ScanObserver};

use super::GatewayState;
use super::context_cache::VerifiedScan;
use super::worker_pool::SiteManifest;

/// The most scans that are observed at once. Each takes one bit for every variant.
const MAX_OBSERVED_SCANS: usize = cofit_protocol::room::MAX_DRIVEN_SCANS;

/// A scan's digest and a site set. The checks assume that the rows include the checked site's own
/// people, so rows of different site sets are never mixed.
type ObserverKey = (Digest, SiteSet);

/// The gateway's state for quality control. A restart loses the observed rows, which another site
/// then supplies.
#[derive(Default)]
pub(super) struct QualityState {
    /// The observers, with the one that has gone longest without a row first.
    observers: Mutex<VecDeque<(ObserverKey, ScanObserver)>>,
    /// Held while the findings are read, changed and written.
    findings_lock: tokio::sync::Mutex<()>,
}

impl VerifiedScan {
    pub(super) fn layout(&self) -> &ChromosomeLayout {
        &self.freeze.record.request.layout
    }

    /// Returns whether the analyst has had no say in which autosomal variants are the strongest hits.
    pub(super) fn is_genome_wide(&self) -> bool {
        let (request, autosomes) = (&self.request, &self.layout().autosomes);
        !autosomes.is_empty()
            && request.variants.covers(autosomes)
            && request.analysis.conditioning.is_empty()
    }
}

impl QualityState {
    /// Takes note of some of a scan's final rows on `sites`.
    pub(super) fn observe(&self, scan: &VerifiedScan, sites: &SiteSet, rows: &[Row]) {
        if !scan.is_genome_wide() {
            return;
        }
        let mut observers = self.observers();
        let key = (scan.digest, sites.clone());
        let position = observers.iter().position(|(known, _)| *known == key);
        let known = position.and_then(|position| observers.remove(position));
        let (key, mut observer) = known.unwrap_or_else(|| (key, ScanObserver::new(scan.layout())));
        rows.iter().for_each(|row| observer.observe(row));
        if observers.len() == MAX_OBSERVED_SCANS
            && let Some(((idle, _), _)) = observers.pop_front()
        {
            tracing::warn!(
                "forgot the rows of the idle scan {idle:.12}, which its checks would use"
            );
        }
        observers.push_back((key, observer));
    }

    /// Returns the digest of a scan's rows, if this gateway has seen all of them on `sites`.
    pub(super) fn digest(&self, scan: Digest, sites: &SiteSet) -> Option<ScanDigest> {
        self.observers().iter().find(|((digest, on), _)| (*digest, on) == (scan, sites))?.1.digest()
    }

    /// Returns whether this gateway has seen rows of a scan on another site set than `sites`.
    pub(super) fn has_other_site_set(&self, scan: Digest, sites: &SiteSet) -> bool {
        self.observers().iter().any(|((digest, on), _)| *digest == scan && on != sites)
    }

    /// Forgets a scan that has ended.
    pub(super) fn forget(&self, scan: Digest) {
        self.observers().retain(|((digest, _), _)| *digest != scan);
    }

    fn observers(&self) -> MutexGuard<'_, VecDeque<(ObserverKey, ScanObserver)>> {
        self.observers.lock().expect("no holder panicked")
    }
}

fn surveyed_genotypes(manifest: &SiteManifest, layout: &ChromosomeLayout) -> Digest {
    Digest::of("cofit surveyed genotypes", &(manifest.dosage_digest(), layout))
}

impl GatewayState {
    /// Returns the findings about the genotypes of `manifest`, if the disk has them. This blocks the thread.
    pub(super) fn kept_findings(
        &self,
        manifest: &SiteManifest,
        layout: &ChromosomeLayout,
    ) -> Option<QualityFindings> {
        let kept = QualityFindings::load(&self.settings.state_dir).unwrap_or_else(|error| {
            tracing::warn!("will survey the genotypes again: {error}");
            None
        });
        kept.filter(|kept| kept.genotypes == surveyed_genotypes(manifest, layout))
    }

    /// Returns whether the kept findings, of whatever genotypes, give people's sexes. This blocks the thread.
    pub(super) fn keeps_surveyed_sexes(&self) -> bool {
        let kept = QualityFindings::load(&self.settings.state_dir);
        kept.ok().flatten().is_some_and(|kept| !kept.survey.males().is_empty())
    }

    /// Lets `change` edit the findings about the genotypes of `manifest`, saves them and returns them.
    /// If the disk has none, the workers first survey the genotypes. This blocks the thread.
    pub(super) async fn update_findings(
        &self,
        manifest: &SiteManifest,
        layout: &ChromosomeLayout,
        change: impl FnOnce(&mut QualityFindings),
    ) -> QualityFindings {
        let _one_at_a_time = self.quality.findings_lock.lock().await;
        let mut findings = match self.kept_findings(manifest, layout) {
            Some(kept) => kept,
            None => QualityFindings {
                genotypes: surveyed_genotypes(manifest, layout),
                survey: self.pool.survey(manifest, layout, None).await,
                ..QualityFindings::default()
            },
        };
        change(&mut findings);
        if let Err(error) = findings.save(&self.settings.state_dir) {
            tracing::warn!("cannot save the findings of quality control: {error}");
        }
        findings
    }
}
