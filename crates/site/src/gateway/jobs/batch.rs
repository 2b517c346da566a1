use std::sync::Arc;

use cofit_core::defence::Defence;
use cofit_core::{Outcome, Row, SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::leave_out;
use cofit_protocol::{BATCH_VARIANTS, Batch};
use cofit_regression::{IterationBudget, SiteModel, fit_batch};

use super::plan::{columns_digest, objection};
use super::{KnownPlan, Site, Stop, admission, conditioning, frozen_genotypes, gaps};
use crate::blocking::heavy;
use crate::gateway::models::HeldModel;
use crate::gateway::worker_pool::SharedModel;

pub async fn fit(
    site: &Site,
    plan: &KnownPlan,
    variants: &[VariantIndex],
    patience: IterationBudget,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Batch, Stop> {
    let request = &plan.scan.request;
    let is_asked_for = variants.len() <= BATCH_VARIANTS as usize
        && variants.is_sorted_by(|a, b| a < b)
        && variants.iter().all(|&variant| request.variants.contains(variant));
    if (!is_asked_for || sites != plan.sites) && Defence::AsRequested.is_enabled() {
        return Err("a batch does not belong to its plan".into());
    }
    // A coordinator can show an old plan for ever, and the site may have changed its mind since.
    let objection = objection(site, &request.analysis);
    if !objection.is_empty() && Defence::AllowedColumns.is_enabled() {
        return Err(objection.into());
    }
    let census = &plan.scan.freeze.record.census;
    let (analysis, admissions) = (&request.analysis, &plan.admitted.admissions);
    let must_wait =
        sites != request.sites && variants.iter().any(|&v| admissions.defer(census, analysis, v));
    if must_wait && Defence::VariantEligibility.is_enabled() {
        return Err("a batch holds variants that must wait for the full site set".into());
    }
    let may_open = |&variant: &VariantIndex| {
        admission::allows(site, &plan.scan, &sites, admissions, variant)
            || !Defence::VariantEligibility.is_enabled()
    };
    let (open, closed): (Vec<_>, Vec<_>) = variants.iter().copied().partition(may_open);

    let batch = variants.first().filter(|_| patience == IterationBudget::FirstPass);
    let mut shift = site.crew.shift(batch.map(|variant| variant / BATCH_VARIANTS));
    let mut rows: Vec<Row> = closed.into_iter().map(withheld).collect();
    for part in open.chunk_by(|&a, &b| analysis.segment_of(a) == analysis.segment_of(b)) {
        let segment = analysis.segment_of(part[0]);
        let (shared, _held) = plan.models.get(segment, heavy(rebuild(site, plan, segment))).await?;
        check_consent(site, plan, &shared)?;
        let too_narrow = gaps::too_narrow(site, plan, &shared, part, sum).await?;
        let (narrow, part): (Vec<_>, Vec<_>) = part.iter().partition(|v| too_narrow.contains(v));
        rows.extend(narrow.into_iter().map(withheld));
        let (rules, mut workers) = (&site.charter().rules, shift.workers(&shared));
        rows.extend(fit_batch(&shared.model, rules, &part, patience, sum, &mut workers).await);
    }
    shift.finish();
    rows.sort_by_key(|row| row.variant);
    Ok(Batch { plan: plan.digest, sites, rows })
}

/// A scan's rows are all of the same people, so it cannot go on without one who has withdrawn.
fn check_consent(site: &Site, plan: &KnownPlan, shared: &SharedModel) -> Result<(), Stop> {
    // An editor may be replacing the file just now. The next batch looks again.
    let Ok(withdrawn) = admission::withdrawn(site) else { return Ok(()) };
    let mut cleared = plan.cleared.lock().expect("no holder panicked");
    if withdrawn.is_subset(&cleared) || !Defence::Withdrawals.is_enabled() {
        return Ok(());
    }
    let mut people = shared.catalog.people.iter().zip(&shared.model.design().analysed);
    if people.any(|(person, &is_analysed)| is_analysed && withdrawn.contains(person)) {
        return Err("somebody has withdrawn since the scan was admitted; submit it again".into());
    }
    *cleared = withdrawn;
    Ok(())
}

fn withheld(variant: VariantIndex) -> Row {
    Row { variant, outcome: Outcome::Withheld }
}

/// The site's model, from the signed plan and the site's own files alone.
async fn rebuild(site: &Site, plan: &KnownPlan, segment: Option<usize>) -> Result<HeldModel, Stop> {
    let catalog = frozen_genotypes(site, &plan.scan.freeze).await?;
    let _one_at_a_time = site.modelling.lock().await;
    let mut columns = site
        .phenotypes()
        .and_then(|table| cofit_phenotypes::columns(&table, &catalog.people, &plan.admitted.recipe))
        .map_err(|e| e.to_string())?;
    let withdrawn = admission::withdrawn(site)?;
    let (withdrawals, secret) = (plan.admitted.withdrawals, site.settings.disclosure_secret());
    leave_out(&mut columns, &catalog.people, &withdrawn, withdrawals, secret);
    let (analysis, means) = (&plan.scan.request.analysis, &plan.admitted.conditioning_means);
    conditioning::add_covariates(site, &catalog, analysis, means, &mut columns).await;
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
        Some(place) => plan.admitted.segment_models.get(place).ok_or("the plan lacks a model")?,
    };
    let model = SiteModel::new(null_model, &columns);
    let held = plan.scan.link.reserve(columns.size_bytes());
    Ok((site.crew.share(plan.digest, catalog, model), Arc::new(held)))
}
