//! The batch job, which fits some of a scan's variants under its plan.

use std::sync::Arc;

use cofit_core::defence::Defence;
use cofit_core::{Digest, Outcome, Row, SecureSum, SiteSet, VariantIndex};
use cofit_protocol::{BATCH_VARIANTS, Batch, BatchHeader};
use cofit_regression::{GroupMember, IterationBudget, SiteModel, fit_group};

use super::recipe::{disallowed_column, is_eligible};
use super::{DeclineReason, GatewayState, VerifiedPlan, admitted_columns, frozen_genotypes};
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
    let (analysis, voters) = (&request.analysis, &plan.admitted.voters);
    let must_wait = sites != request.sites && variants.iter().any(|&v| census.needs_every_group(v));
    if must_wait && Defence::VariantEligibility.is_enabled() {
        return Err("a batch holds variants that must wait for the full site set".into());
    }
    let may_reveal = |&variant: &VariantIndex| {
        (is_eligible(site, &plan.scan, &sites, variant)
            && voters.allow(census, &plan.scan.freeze.record.sites, variant))
            || !Defence::VariantEligibility.is_enabled()
    };
    let (allowed, disallowed): (Vec<_>, Vec<_>) = variants.iter().copied().partition(may_reveal);

    let mut session = site.pool.start_batch();
    let mut rows: Vec<Row> = disallowed.into_iter().map(withheld).collect();
    for part in allowed.chunk_by(|&a, &b| analysis.segment_of(a) == analysis.segment_of(b)) {
        let segment = analysis.segment_of(part[0]);
        let (shared, _reservation) = plan
            .models
            .get(segment, block_in_place_future(build_model(site, plan, segment)))
            .await?;
        check_consent(site, &shared).await?;
        let (rules, mut workers) =
            (&site.charter().rules, session.workers(std::slice::from_ref(&shared)));
        let members = [GroupMember { model: &shared.model, variants: part }];
        let fitted = fit_group(&members, rules, budget, sum, &mut workers).await;
        rows.extend(fitted.map_err(|error| error.to_string())?.concat());
        // No row is signed after a withdrawal, even if its rounds began before.
        check_consent(site, &shared).await?;
    }
    session.finish();
    rows.sort_by_key(|row| row.variant);
    site.quality.observe(&plan.scan, &rows);
    let header = BatchHeader {
        scan: plan.scan.digest,
        identities: plan.scan.freeze.record.request.identities,
        cohort: plan.admitted.cohort(),
        freedom: plan.admitted.null_model.residual_freedom(),
    };
    Ok(Batch::new(plan.digest, sites, header, &rows))
}

/// Declines if the withdrawal list is unreadable, or names somebody whom `model` analyses.
async fn check_consent(site: &GatewayState, model: &SharedModel) -> Result<(), DeclineReason> {
    let check = async { site.check_consent(&model.manifest, &model.model.design().analysed) };
    block_in_place_future(check).await
}

fn withheld(variant: VariantIndex) -> Row {
    Row { variant, outcome: Outcome::Withheld }
}

/// Builds the site's model for `segment` from the signed plan and the admitted columns.
async fn build_model(
    site: &GatewayState,
    plan: &VerifiedPlan,
    segment: Option<usize>,
) -> Result<ReservedModel, DeclineReason> {
    let manifest = frozen_genotypes(site, &plan.scan.freeze).await?;
    let _one_at_a_time = site.model_build_lock.lock().await;
    let columns = admitted_columns::get(site, plan, &manifest).await?;
    let null_model = match segment {
        None => &plan.admitted.null_model,
        Some(index) => plan.admitted.segment_models.get(index).ok_or("the plan lacks a model")?,
    };
    let dither_key = Digest::of("cofit dither key", &(site.history_secret(), plan.digest));
    let model = SiteModel::new(null_model, &columns).with_dither_key(dither_key);
    let reservation = plan.scan.link.reserve(columns.size_bytes());
    Ok((site.pool.register_model(plan.digest, manifest, model), Arc::new(reservation)))
}
