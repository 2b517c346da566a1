//! The job of quality control, in which each site checks its own data against a scan's rows.

use std::collections::BTreeMap;

use cofit_core::{Columns, Digest, SecureSum, SiteSet, SiteWarning};
use cofit_phenotypes::column_digest;
use cofit_protocol::QualityVerdicts;
use cofit_qc::{
    CheckedData, EarlierErrors, OwnEffect, ScanDigest, SexColumn, Survey, TraitFindings,
};

use super::recipe::disallowed_column;
use super::site_job::SiteJob;
use super::{DeclineReason, GatewayState, VerifiedPlan, VerifiedScan};
use super::{admitted_columns, frozen_genotypes, notices};
use crate::blocking::block_in_place_future;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::rounds::RemoteSum;
use crate::gateway::worker_pool::SiteManifest;

/// Checks the sites' data against the rows of this plan's scan.
pub(super) struct QualityJob(pub std::sync::Arc<VerifiedPlan>);

impl SiteJob for QualityJob {
    fn subject(&self) -> cofit_core::Digest {
        cofit_core::Digest::of("cofit quality job", &self.0.digest)
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.0.scan.freeze)
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let site = sum.sender.site.clone();
        let record = block_in_place_future(check(&site, &self.0, sites, sum)).await;
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for QualityJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the quality control of scan {:.12}", self.0.scan.digest)
    }
}

/// Makes every check that the scan of `plan` allows, and gathers the sites' verdicts.
///
/// # Errors
///
/// Declines if `sites` are not the plan's, or if the site's files, allowed columns or withdrawals no
/// longer agree with the plan.
pub(super) async fn check(
    site: &GatewayState,
    plan: &VerifiedPlan,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<QualityVerdicts, DeclineReason> {
    let (scan, null) = (&*plan.scan, &plan.admitted.null_model);
    let name = &scan.request.analysis.phenotype;
    if sites != plan.sites || !disallowed_column(site, &plan.admitted.recipe.model).is_empty() {
        return Err("it may not check its data under this plan".into());
    }
    let manifest = frozen_genotypes(site, &scan.freeze).await?;
    let permit = site.model_permits.acquire().await;
    let columns = admitted_columns::get(site, plan, &manifest).await?;
    drop(permit);
    let _reservation = scan.link.reserve(columns.size_bytes());
    site.check_consent(&manifest, &columns.counted())?;
    let survey = site.update_findings(&manifest, scan.layout(), |_| {}).await.survey;

    let of_sexes = sex_mismatch(site, scan, &manifest, &survey);
    let (mut frequencies, mut effect, mut of_effects) = (None, None, None);
    let digest = agree_on_digest(site, scan, &sites, sum).await;
    if let Some(digest) = &digest {
        let analysed = columns.analysed_count();
        let mut pairs = cofit_qc::frequency_pairs(&survey, digest, analysed);
        // The kept survey counts everybody, and the analysed may be of another ancestry than the rest.
        if cofit_qc::frequencies_disagree(&pairs) {
            let survey = site.pool.survey(&manifest, scan.layout(), Some(&columns.analysed)).await;
            let recounted = cofit_qc::frequency_pairs(&survey, digest, analysed).into_iter();
            // A variant at which too few of them have a call keeps everybody's frequency.
            let newest = pairs.into_iter().chain(recounted).map(|pair| (pair.variant, pair));
            pairs = BTreeMap::from_iter(newest).into_values().collect();
        }
        let share = analysed as f64 / f64::from(null.sample_count());
        let warning = cofit_qc::compare_frequencies(&pairs, share, sum).await;
        effect = own_effect(site, plan, &manifest, &columns, digest).await;
        let has_error = warning.is_some();
        of_effects = cofit_qc::compare_effects(name, columns.family, effect, has_error, sum).await;
        frequencies = Some((pairs, warning)).filter(|(pairs, _)| !pairs.is_empty());
    }
    let of_frequencies =
        if frequencies.is_some() { EarlierErrors::Refuted } else { EarlierErrors::Stand };
    let warnings = of_sexes.iter().chain(&of_effects).cloned().collect();
    let of_trait = TraitFindings { scan: scan.request.id().0, effect, warnings };
    let findings = site.update_findings(&manifest, scan.layout(), |findings| {
        findings.traits.insert(name.clone(), of_trait);
        if let Some(compared) = frequencies {
            (findings.frequencies, findings.frequency_warning) = compared;
        }
    });
    // The sexes are compared after every scan, and the frequencies only after some.
    let sexes = Digest::of("cofit counts of sexes", &of_sexes.as_ref().map(|it| &it.detail));
    let all = [
        (sexes, Vec::from_iter(of_sexes), EarlierErrors::AbsentHere),
        (
            trait_digest(site, scan, &manifest),
            Vec::from_iter(of_effects.clone()),
            earlier_errors(scan, effect.filter(|_| of_effects.is_none())),
        ),
        (GENOTYPES, findings.await.genotype_warnings(), of_frequencies),
    ];
    let mut warnings = settle(site, scan, &manifest, all);
    // A plan that was made before the upgrade lacks this notice.
    warnings.extend(manifest.earlier_import().cloned());
    let mut notices = notices::share(site, scan, &warnings, sum).await;
    if digest.is_none() && scan.is_genome_wide() {
        let is_mixed = site.quality.has_other_site_set(scan.digest, &sites);
        let cause = match super::gather(is_mixed, sum).await.contains(&true) {
            true => {
                "because the scan's rows are on more than one site set; submit the scan again to \
                 have that done"
            }
            false => {
                "because every gateway restarted during the scan, or forgot it while it was stopped"
            }
        };
        notices.push(format!("{} in full, {cause}", QualityVerdicts::NOT_MADE));
    }
    Ok(QualityVerdicts { plan: plan.digest, sites, notices })
}

/// Stands for the site's genotypes alone, among the data that a check is about.
const GENOTYPES: Digest = Digest([0; 32]);

/// Returns the errors that earlier scans found in the data of a fit, which has no checks of its own.
pub(super) fn errors_of_fit(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    reads_genotypes: bool,
) -> Vec<SiteWarning> {
    let data = [trait_digest(site, scan, manifest)].into_iter();
    let data = data.chain(reads_genotypes.then_some(GENOTYPES));
    settle(site, scan, manifest, data.map(|it| (it, Vec::new(), EarlierErrors::Stand)))
}

/// Records what the checks of `scan` say about each part of the site's data, and returns the scan's warnings.
fn settle(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    checked: impl IntoIterator<Item = (Digest, Vec<SiteWarning>, EarlierErrors)>,
) -> Vec<SiteWarning> {
    let checked = checked.into_iter().map(|(data, warnings, earlier)| {
        let unkeyed = Digest::of("cofit checked data", &(manifest.digest_with_fids, data));
        let version = site.identity().keyed_digest("cofit checked data", &unkeyed.0);
        CheckedData { version, warnings, earlier }
    });
    let (warnings, saved) = site.failed_checks.settle(&scan.request.id().0, checked.collect());
    if let Err(error) = saved {
        tracing::warn!("cannot save which checks have failed: {error}");
    }
    warnings
}

/// Returns a digest of the values that the site has for the scan's trait, whoever is analysed.
fn trait_digest(site: &GatewayState, scan: &VerifiedScan, manifest: &SiteManifest) -> Digest {
    let of_columns = site.inputs(manifest).ok().map(|inputs| {
        let of_column = |name| (name, column_digest(&inputs.table, &manifest.samples, name));
        Vec::from_iter(scan.request.outcome_columns().map(of_column))
    });
    Digest::of("cofit checked trait", &of_columns)
}

/// Says what this site's `effect` at the hits of `scan` means for an error that was found in its trait before.
fn earlier_errors(scan: &VerifiedScan, effect: Option<OwnEffect>) -> EarlierErrors {
    let analysis = &scan.request.analysis;
    match effect.is_some_and(|it| it.agrees()) {
        false => EarlierErrors::Stand,
        true if analysis.selecting_columns().next().is_some() => EarlierErrors::AbsentHere,
        true => EarlierErrors::Refuted,
    }
}

/// Returns the digest of a genome-wide scan's rows. A site that has restarted gets it from the first
/// site that has not.
async fn agree_on_digest(
    site: &GatewayState,
    scan: &VerifiedScan,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Option<ScanDigest> {
    let own = site.quality.digest(scan.digest, sites);
    let has_digest = super::gather(own.is_some(), sum).await;
    if !has_digest.contains(&false) {
        return own;
    }
    let sender = has_digest.iter().position(|&has| has)?;
    let is_sender = sender == sum.site_index();
    let mine = own.filter(|_| is_sender).and_then(|own| postcard::to_stdvec(&own).ok());
    let sent = sum.all_gather(mine.unwrap_or_default()).await;
    postcard::from_bytes::<ScanDigest>(&sent[sender]).ok().filter(|it| it.is_valid(scan.layout()))
}

/// Returns this site's slope on the polygenic score of the digest's hits.
async fn own_effect(
    site: &GatewayState,
    plan: &VerifiedPlan,
    manifest: &SiteManifest,
    columns: &Columns,
    digest: &ScanDigest,
) -> Option<OwnEffect> {
    let mut score = cofit_qc::HitScore::default();
    for &(variant, beta) in digest.hits.iter().filter(|hit| hit.0 < manifest.variants) {
        let dosages = site.pool.dosages(manifest, variant).await.into_iter();
        let coding = plan.scan.request.analysis.options.coding;
        score.add(beta, &Vec::from_iter(dosages.map(|dosage| coding.apply(dosage))));
    }
    let _permit = site.model_permits.acquire().await;
    OwnEffect::estimate(&score, columns, &plan.admitted.null_model)
}

/// Returns a warning if any of the site's columns for sex has little to do with X, which concerns every scan.
fn sex_mismatch(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    survey: &Survey,
) -> Option<SiteWarning> {
    let of_males = scan.request.analysis.males.as_ref().map(|males| males.column.as_str());
    let males = Some(survey.males()).filter(|males| !males.is_empty())?;
    let inputs = site.inputs(manifest).ok()?;
    let (table, allowed) = (&inputs.table, site.settings.allowed_columns.as_deref());
    let allowed = allowed.unwrap_or(table.names());
    let is_allowed = |name: &str| allowed.iter().any(|one| one == name);
    let names = allowed.iter().filter(|name| table.with_inputs(name).all(is_allowed));
    let mut names = names.filter(|name| of_males == Some(name) || cofit_qc::is_sex_column(name));
    names.find_map(|name| {
        SexColumn::count(name, table, &manifest.samples, &inputs.withdrawn.flags, &males).mismatch()
    })
}
