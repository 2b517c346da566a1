//! The last part of the planning job of a scan with polygenic offsets.
//!
//! The sites first run the *source scan* under the plan without offsets. It opens just what an ordinary scan
//! of the admitted columns would. Each site then fits its offsets, and all fit a null model for each.
//!
//! The source scan takes none of the options for the variants' fits. They change its last digits, which the
//! rounding of its scores would magnify into other offsets.

use std::ops::Range;
use std::sync::Arc;

use cofit_core::{Outcome, Row, SecureSum, VariantIndex};
use cofit_disclosure::MIN_SITES;
use cofit_protocol::site::Reply;
use cofit_protocol::{BATCH_VARIANTS, Plan, PooledScore, SourceScan, Verdict};
use cofit_regression::NullModel;

use super::batch::BatchJob;
use super::plan::{columns_digest, fit_segments};
use super::{DeclineReason, GatewayState, VerifiedPlan, VerifiedScan};
use super::{admitted_columns, frozen_genotypes, gather, variant_list};
use crate::blocking::poll_with_permit;
use crate::gateway::kept_columns;
use crate::gateway::polygenic::{self, Checkpoint, MIN_FREQUENCY, MIN_PEOPLE, source_variants};
use crate::gateway::rounds::RemoteSum;
use cofit_worker::list_query::ListQuery;

/// The variants of a source scan that share their rounds. An interrupted job repeats only its last such step.
const VARIANTS_AT_ONCE: usize = 16 * BATCH_VARIANTS as usize;

const NO_OFFSETS: &str = "the scan has no polygenic offsets: the genotypes predict the trait at fewer \
    than three sites";

/// Adds polygenic offsets to `plan`, if it admits a scan that asks for them.
pub(super) async fn complete(
    site: &GatewayState,
    scan: &Arc<VerifiedScan>,
    plan: Plan,
    sum: &mut RemoteSum,
) -> Result<Plan, DeclineReason> {
    match plan.verdict {
        Verdict::Admitted(admitted) if scan.request.fits_offsets() => {
            let source = VerifiedPlan::unsigned(scan.clone(), plan.sites.clone(), *admitted);
            let mut verdict = Box::pin(add_offsets(site, source.into(), sum)).await?;
            if let Verdict::Admitted(admitted) = &mut verdict {
                for model in admitted.segment_models.iter_mut().chain([&mut admitted.null_model]) {
                    *model = model.clone().with_options(&scan.request.analysis);
                }
            }
            Ok(Plan { verdict, ..plan })
        }
        _ => Ok(plan),
    }
}

async fn add_offsets(
    site: &GatewayState,
    plan: Arc<VerifiedPlan>,
    sum: &mut RemoteSum,
) -> Result<Verdict, DeclineReason> {
    let (scan, null, mut admitted) = (&plan.scan, &plan.admitted.null_model, plan.admitted.clone());
    let manifest = frozen_genotypes(site, &scan.freeze).await?;
    let mut columns = admitted_columns::get(site, &plan, &manifest).await?;
    let min_sites = if site.charter().rules.policy.has_checks() { MIN_SITES as i64 } else { 1 };

    // If an analyst could move a chromosome's end past one variant, two scans' offsets would differ by that
    // variant's dosages.
    let listed = variant_list::ask_once(site, &manifest, ListQuery::Chromosomes, sum).await?;
    let stated = Vec::from_iter(scan.request.chromosomes().into_iter().map(|it| it.1));
    let is_large = columns.analysed_count() >= MIN_PEOPLE;
    if !are_whole_autosomes(&stated, listed, &scan.layout().autosomes) {
        let reason =
            "the request for --polygenic misstates where the chromosomes of its variant list end";
        return Ok(Verdict::Refused(reason.into()));
    } else if sum.sum_i64(vec![is_large.into()]).await[0] < min_sites {
        return Ok(Verdict::Refused(format!(
            "--polygenic needs {MIN_PEOPLE} analysed people at each of {min_sites} or more sites; \
             leave it out"
        )));
    }

    let (variants, mut checkpoint) = (source_variants(scan), Checkpoint::open(site, &plan));
    let steps = variants.chunks(VARIANTS_AT_ONCE);
    let finished = checkpoint.steps_of_all(steps.len(), sum).await;
    checkpoint.steps.truncate(finished);
    for variants in steps.skip(finished) {
        let rows = BatchJob::unsigned_rows(site, &plan, variants, false, sum).await;
        let rows = rows.map_err(|reason| match reason {
            // This plan is not published, so the next attempt pins the planes afresh.
            DeclineReason::PlanesChanged => {
                "its files have just changed, so its work starts again".into()
            }
            reason => reason,
        })?;
        checkpoint.steps.push(rows.iter().map(|row| pooled_score(null, row)).collect());
        checkpoint.save();
        sum.reply(Reply::Steps(checkpoint.steps.len() as u32));
        tracing::info!(scan = %scan.request.id(), "finished a step of its source scan");
    }
    let scores = checkpoint.steps.concat();
    if scores.iter().all(Option::is_none) {
        let reason =
            "--polygenic needs common variants on the autosomes, and found none; leave it out";
        return Ok(Verdict::Failed(reason.into()));
    }
    let source = SourceScan::new(admitted.columns.clone(), scores.into_iter());
    if let Some(kept) = checkpoint.columns.and_then(|it| admitted_columns::kept(site, &plan, it)) {
        columns = kept;
    } else {
        let (job, before) = (sum.handle(), checkpoint.steps.len() as u32);
        let report = |passes| job.reply(Reply::Steps(before + passes));
        columns.offsets =
            polygenic::offsets(site, scan, &manifest, (null, &columns), &source, report).await;
    }
    let digest = columns_digest(site, scan, &columns);
    kept_columns::keep(site, scan.digest, digest, &columns, &manifest.samples)?;
    checkpoint.columns = Some(digest);
    checkpoint.save();
    let has_offsets = columns.offsets.values().flat_map(|it| &it.values).any(|&it| it != 0.0);
    if sum.sum_i64(vec![has_offsets.into()]).await[0] < min_sites {
        admitted.recipe.model.add_notices(vec![NO_OFFSETS.into()]);
        return Ok(Verdict::Admitted(Box::new(admitted)));
    }

    let consents = super::absent_sites::has_consented(site, &admitted.details.0);
    let fits = fit_segments(site, &scan.request.analysis, null, &columns, consents, sum);
    admitted.segment_models = match poll_with_permit(&site.planning_permits, fits).await {
        Ok(models) => models,
        Err(error) if error.is_refusal() => return Ok(Verdict::Refused(error.to_string())),
        Err(error) => return Ok(Verdict::Failed(error.to_string())),
    };
    admitted.columns = gather(digest, sum).await;
    admitted.details.0.source_scan = Some(source);
    Ok(Verdict::Admitted(Box::new(admitted)))
}

/// Returns whether those `stated` chromosomes that reach into the `autosomes` are the `listed` ones.
fn are_whole_autosomes(
    stated: &[Range<VariantIndex>],
    listed: Vec<Range<VariantIndex>>,
    autosomes: &Range<VariantIndex>,
) -> bool {
    let is_autosome = |it: &&Range<VariantIndex>| it.start < autosomes.end;
    stated.iter().filter(is_autosome).eq(listed.iter().filter(is_autosome))
}

/// Returns the score of a common variant that has an estimate. It shows nothing that the row does not.
fn pooled_score(null: &NullModel, row: &Row) -> Option<PooledScore> {
    let Outcome::Fitted(calls, estimate) = row.outcome else { return None };
    let minor = calls.alt_frequency.min(1.0 - calls.alt_frequency);
    let spread = (2.0 * minor * (1.0 - minor)).sqrt();
    let score = null.score_of(estimate) / (spread * null.score_spread());
    (minor > MIN_FREQUENCY).then_some(PooledScore { score, spread })
}
