//! The batch job, which fits some of a scan's variants under its plan.

use std::sync::Arc;

use cofit_core::defence::Defence;
use cofit_core::{Outcome, Row, SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::leave_out;
use cofit_protocol::{BATCH_VARIANTS, Batch};
use cofit_regression::{IterationBudget, SiteModel, fit_batch};

use super::plan::{columns_digest, disallowed_column};
use super::{
    DeclineReason, GatewayState, VerifiedPlan, admission, conditioning, frozen_genotypes, gaps,
    separation,
};
use crate::blocking::block_in_place_future;
use crate::gateway::models::ReservedModel;
use crate::gateway::worker_pool::SharedModel;

/// Fits `variants`, and returns one row for each. A variant that the disclosure rules do not allow
/// gets a withheld row.
///
/// # Errors
///
/// Declines if the batch is not part of the plan, or if the site's files, allowed columns or
/// withdrawals no longer agree with the plan.
pub(super) async fn fit(
    site: &GatewayState,
    plan: &VerifiedPlan,
    variants: &[VariantIndex],
    budget: IterationBudget,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Batch, DeclineReason> {
    let request = &plan.scan.request;
    let is_requested = variants.len() <= BATCH_VARIANTS as usize
        && variants.is_sorted_by(|a, b| a < b)
        && variants.iter().all(|&variant| request.variants.contains(variant));
    if (!is_requested || sites != plan.sites) && Defence::AsRequested.is_enabled() {
        return Err("a batch does not belong to its plan".into());
    }
    // Check again here: a coordinator can replay an old plan after the site has disallowed a
    // column.
    let refusal = disallowed_column(site, &request.analysis);
    if !refusal.is_empty() && Defence::AllowedColumns.is_enabled() {
        return Err(refusal.into());
    }
    let census = &plan.scan.freeze.record.eligibility;
    let (analysis, admissions) = (&request.analysis, &plan.admitted.admissions);
    let must_wait =
        sites != request.sites && variants.iter().any(|&v| admissions.defer(census, analysis, v));
    if must_wait && Defence::VariantEligibility.is_enabled() {
        return Err("a batch holds variants that must wait for the full site set".into());
    }
    let may_reveal = |&variant: &VariantIndex| {
        admission::allows(site, &plan.scan, &sites, admissions, variant)
            || !Defence::VariantEligibility.is_enabled()
    };
    let (allowed, disallowed): (Vec<_>, Vec<_>) = variants.iter().copied().partition(may_reveal);

    let batch = variants.first().filter(|_| budget == IterationBudget::FirstPass);
    let mut session = site.pool.start_batch(batch.map(|variant| variant / BATCH_VARIANTS));
    let mut rows: Vec<Row> = disallowed.into_iter().map(withheld).collect();
    for part in allowed.chunk_by(|&a, &b| analysis.segment_of(a) == analysis.segment_of(b)) {
        let segment = analysis.segment_of(part[0]);
        let (shared, _reservation) = plan
            .models
            .get(segment, block_in_place_future(build_model(site, plan, segment)))
            .await?;
        check_consent(site, plan, &shared)?;
        let too_narrow = gaps::too_narrow(site, plan, &shared, part, sum).await?;
        let (narrow, part): (Vec<_>, Vec<_>) = part.iter().partition(|v| too_narrow.contains(v));
        rows.extend(narrow.into_iter().map(withheld));
        let (rules, mut workers) = (&site.charter().rules, session.workers(&shared));
        let fitted = fit_batch(&shared.model, rules, &part, budget, sum, &mut workers).await;
        rows.extend(fitted.map_err(|error| error.to_string())?);
    }
    session.finish();
    rows.sort_by_key(|row| row.variant);
    Ok(Batch { plan: plan.digest, sites, rows })
}

/// Declines if a participant in the analysis has withdrawn since the scan was admitted. All of a
/// scan's rows describe the same samples, so it cannot continue without that participant.
fn check_consent(
    site: &GatewayState,
    plan: &VerifiedPlan,
    shared: &SharedModel,
) -> Result<(), DeclineReason> {
    // An editor may be replacing the file at this moment. The next batch reads it again.
    let Ok(withdrawn) = admission::withdrawn(site) else { return Ok(()) };
    let mut checked_withdrawals = plan.checked_withdrawals.lock().expect("no holder panicked");
    if withdrawn.is_subset(&checked_withdrawals) || !Defence::Withdrawals.is_enabled() {
        return Ok(());
    }
    let mut samples = shared.manifest.samples.iter().zip(&shared.model.design().analysed);
    if samples.any(|(sample, &is_analysed)| is_analysed && withdrawn.contains(sample)) {
        return Err("somebody has withdrawn since the scan was admitted; submit it again".into());
    }
    *checked_withdrawals = withdrawn;
    Ok(())
}

fn withheld(variant: VariantIndex) -> Row {
    Row { variant, outcome: Outcome::Withheld }
}

/// Builds the site's model for `segment` from the signed plan and the site's own files, and checks
/// that the columns are still those that were admitted.
///
/// It needs no state from the planning job, so a restarted gateway can continue a scan.
async fn build_model(
    site: &GatewayState,
    plan: &VerifiedPlan,
    segment: Option<usize>,
) -> Result<ReservedModel, DeclineReason> {
    let manifest = frozen_genotypes(site, &plan.scan.freeze).await?;
    let _one_at_a_time = site.model_build_lock.lock().await;
    let mut columns = site
        .phenotypes()
        .and_then(|table| {
            cofit_phenotypes::columns(&table, &manifest.samples, &plan.admitted.model, &[])
        })
        .map_err(|e| e.to_string())?;
    let withdrawn = admission::withdrawn(site)?;
    let (withdrawals, secret) = (plan.admitted.withdrawals, site.settings.disclosure_secret());
    leave_out(&mut columns, &manifest.samples, &withdrawn, withdrawals, secret);
    let (analysis, means) = (&plan.scan.request.analysis, &plan.admitted.conditioning_means);
    separation::leave_out(site, &manifest, analysis, &plan.admitted.separations, &mut columns)
        .await;
    conditioning::add_covariates(site, &manifest, analysis, means, &mut columns).await;
    let pinned = plan
        .sites
        .index_of(&site.name)
        .and_then(|site_index| plan.admitted.columns.get(site_index));
    if pinned != Some(&columns_digest(site, &plan.scan, &columns)) {
        return Err("its phenotypes, offsets or withdrawals changed since the scan was admitted; \
                    put the old phenotypes back, or submit the scan again"
            .into());
    }
    let null_model = match segment {
        None => &plan.admitted.null_model,
        Some(index) => plan.admitted.segment_models.get(index).ok_or("the plan lacks a model")?,
    };
    let model = SiteModel::new(null_model, &columns);
    let reservation = plan.scan.link.reserve(columns.size_bytes());
    Ok((site.pool.register_model(plan.digest, manifest, model), Arc::new(reservation)))
}
