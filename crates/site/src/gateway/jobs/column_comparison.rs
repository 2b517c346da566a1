//! Gives the comparison of columns what it needs from this site, such as its people's known sexes.

use std::sync::Arc;

use cofit_core::{Analysis, Digest, SecureSum};
use cofit_genotypes::{Sex, sexes_in_sample_files};
use cofit_qc::{OutvotedColumns, OwnColumns};
use rayon::prelude::*;

use super::columns::SiteData;
use super::{GatewayState, VerifiedScan};
use crate::gateway::worker_pool::SiteManifest;

/// Whether each sample is male, where that is known.
type Males = Arc<[Option<bool>]>;

/// The sexes in the sample files, and the digest of the genotypes for which they were read.
#[derive(Default)]
pub(in crate::gateway) struct SampleSexCache(parking_lot::Mutex<Option<(Digest, Males)>>);

/// Compares the columns of `analysis` with the other sites'. This blocks the thread.
pub(super) async fn compare(
    site: &GatewayState,
    data: &SiteData,
    scan: &VerifiedScan,
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Result<(), OutvotedColumns> {
    let males = cofit_qc::compares_sex(analysis).then(|| known_males(site, &data.manifest, scan));
    let own = OwnColumns {
        site: &site.name,
        table: &data.inputs.table,
        allowed: site.settings.allowed_columns.as_deref(),
        samples: data.samples_with_values(),
        males: males.as_deref().unwrap_or_default(),
        confirmations: &site.confirmations,
        profiles: &data.profiles,
    };
    cofit_qc::compare_columns(own, analysis, sum).await
}

/// Reads the columns of the first `scans` on all threads, and the sexes beside them. The sites take the scans'
/// first steps in lockstep on one thread, which then finds those in the caches. This blocks the thread.
pub(super) fn read_ahead(site: &GatewayState, data: &SiteData, scans: &[Arc<VerifiedScan>]) {
    /// The table's caches hold this many traits beside their covariates.
    const MAX_SCANS: usize = 32;
    let scans = &scans[..scans.len().min(MAX_SCANS)];
    let table = &data.inputs.table;
    let read_columns = |samples: &[String]| {
        let read =
            |scan: &Arc<VerifiedScan>| drop(table.value_problem(samples, &scan.request.analysis));
        // The first scan has most of the others' covariates.
        scans.iter().take(1).for_each(read);
        scans.par_iter().skip(1).for_each(read);
    };
    let with_sex = scans.iter().find(|scan| cofit_qc::compares_sex(&scan.request.analysis));
    // A read of the sample files may hang, and so must not take one of the pool's threads.
    rayon::in_place_scope(|scope| {
        scope.spawn(|_| table.with_samples(data.samples_with_values(), read_columns));
        with_sex.map(|scan| known_males(site, &data.manifest, scan))
    });
}

/// Takes the sexes from the sample files, or else from the survey of X, which needs no worker.
fn known_males(site: &GatewayState, manifest: &SiteManifest, scan: &VerifiedScan) -> Males {
    let _read = site.reads.begin();
    let cached = site.sample_sexes.0.lock().clone().filter(|it| it.0 == manifest.digest_with_fids);
    let (_, stated) = cached.unwrap_or_else(|| {
        let files = site.settings.importer.as_ref().map(|it| it.files()).unwrap_or_default();
        let sexes = sexes_in_sample_files(&files, &manifest.samples, &manifest.family_ids);
        let males = sexes.into_iter().map(|sex| Some(sex? == Sex::Male)).collect();
        site.sample_sexes.0.lock().insert((manifest.digest_with_fids, males)).clone()
    });
    if stated.iter().any(Option::is_some) || scan.layout().x.is_empty() {
        return stated;
    }
    site.kept_findings(manifest, scan.layout()).map_or(stated, |it| it.survey.males().into())
}
