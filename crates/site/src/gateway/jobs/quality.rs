//! The job of quality control, in which each site checks its own data against a scan's rows.

use std::collections::BTreeMap;

use cofit_core::{Columns, SecureSum, SiteSet, SiteWarning};
use cofit_protocol::QualityVerdicts;
use cofit_qc::{OwnEffect, ScanDigest, SexColumn, Survey, TraitFindings};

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

    let mut warnings = Vec::from_iter(sex_mismatch(site, scan, &manifest, &survey));
    let (mut frequencies, mut effect) = (None, None);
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
        let found = cofit_qc::compare_effects(name, columns.family, effect, has_error, sum).await;
        found.into_iter().for_each(|found| found.add_to(&mut warnings));
        frequencies = Some((pairs, warning)).filter(|(pairs, _)| !pairs.is_empty());
    }
    let of_trait = TraitFindings { scan: scan.request.id().0, effect, warnings: warnings.clone() };
    let findings = site.update_findings(&manifest, scan.layout(), |findings| {
        findings.traits.insert(name.clone(), of_trait);
        if let Some(compared) = frequencies {
            (findings.frequencies, findings.frequency_warning) = compared;
        }
    });
    warnings.extend(findings.await.genotype_warnings());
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
