use std::sync::Arc;

use cofit_cohort::Table;
use cofit_disclosure::leave_out;
use cofit_protocol::{BATCH_VARIANTS, Batch};
use cofit_regression::{Patience, SiteModel, fit_batch};
use cofit_study::defence::Defence;
use cofit_study::{Outcome, Row, SecureSum, SiteSet, VariantIndex};

use super::plan::{columns_digest, objection};
use super::{KnownPlan, Site, Stop, admission, frozen_genotypes, gaps};
use crate::blocking::heavy;
use crate::crew::SharedModel;

pub async fn fit(
    site: &Site,
    plan: &KnownPlan,
    variants: &[VariantIndex],
    patience: Patience,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Batch, Stop> {
    let request = &plan.scan.request;
    let is_asked_for = variants.len() <= BATCH_VARIANTS as usize
        && variants.is_sorted_by(|a, b| a < b)
        && variants.iter().all(|&variant| request.variants.contains(variant));
    if (!is_asked_for || sites != plan.sites) && Defence::AsRequested.stands() {
        return Err("a batch does not belong to its plan".into());
    }
    // A coordinator can show an old plan for ever, and the site may have changed its mind since.
    let objection = objection(site, &request.analysis);
    if !objection.is_empty() && Defence::AllowedColumns.stands() {
        return Err(objection.into());
    }
    let census = &plan.scan.freeze.record.census;
    let must_wait = sites != request.sites && variants.iter().any(|&v| census.needs_every_group(v));
    if must_wait && Defence::Census.stands() {
        return Err("a batch holds variants that must wait for the full site set".into());
    }
    let is_reduced = site.consortium(&sites).is_reduced();
    let may_open = |&v: &VariantIndex| {
        plan.admitted.admission.allows(census, v) && (!is_reduced || census.reducible(v))
            || !Defence::Census.stands()
    };
    let (mut open, mut closed): (Vec<_>, Vec<_>) = variants.iter().copied().partition(may_open);

    let shared = plan.model.get_or_init(|| heavy(rebuild(site, plan))).await.clone()?;
    let too_narrow = gaps::too_narrow(site, plan, &shared, &open, sum).await?;
    closed.extend(open.extract_if(.., |variant| too_narrow.contains(variant)));
    let mut shift = site.crew.shift(shared.clone());
    let rules = &site.charter().rules;
    let mut rows = fit_batch(&shared.model, rules, &open, patience, sum, &mut shift).await;
    shift.finish();

    rows.extend(closed.into_iter().map(|variant| Row { variant, outcome: Outcome::Withheld }));
    rows.sort_by_key(|row| row.variant);
    Ok(Batch { plan: plan.digest, sites, rows })
}

/// The site's model, from the signed plan and the site's own files alone.
async fn rebuild(site: &Site, plan: &KnownPlan) -> Result<Arc<SharedModel>, Stop> {
    let catalog = frozen_genotypes(site, &plan.scan.freeze).await?;
    let mut columns = Table::read(&site.settings.phenotypes)
        .and_then(|table| cofit_cohort::columns(&table, &catalog.people, &plan.admitted.recipe))
        .map_err(|e| e.to_string())?;
    let withdrawn = admission::withdrawn(site)?;
    let (withdrawals, secret) = (plan.admitted.withdrawals, site.settings.disclosure_secret());
    leave_out(&mut columns, &catalog.people, &withdrawn, withdrawals, secret);
    let pinned = plan.sites.seat_of(&site.name).and_then(|seat| plan.admitted.columns.get(seat));
    if pinned != Some(&columns_digest(site, &plan.scan, &columns)) {
        return Err("its phenotypes or withdrawals changed since the scan was admitted; \
                    put the old file back, or submit the scan again"
            .into());
    }
    let model = SiteModel::new(&plan.admitted.null_model, &columns);
    Ok(site.crew.share(plan.digest, catalog, model))
}
