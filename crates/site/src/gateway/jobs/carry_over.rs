//! Defines the scans of release 0.1.0 for the history. A rebuild fails unless it can enter each of
//! them, or its approver has given that scan up.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::format::Stored;
use cofit_core::{Analysis, Digest, SecureSum, SiteSet, in_lockstep};
use cofit_disclosure::checks::{ColumnSource, History, ScanDefinition};
use cofit_protocol::history::Recipe;
use cofit_protocol::{Certified, Plan, PlanOutline, ScanRequest, Signed};

use super::columns::SiteData;
use super::history::HistoryRun;
use super::{DeclineReason, GatewayState, recipe};

/// A reason for declining is cut short, so it names only this many scans. The log names them all.
const MAX_NAMED: usize = 5;

const TOO_FEW_SITES: &str = "too few of its sites are in the charter";

/// Returns the definitions of those `earlier` scans that were admitted, and that the history lacks, with
/// the ids of those whose columns have changed at this site.
///
/// One that cannot be defined must be among the ids `without`. It is then entered with no columns,
/// so that later rebuilds do not ask about it again.
pub(super) async fn definitions(
    run: &HistoryRun<'_>,
    data: &mut SiteData,
    history: &History,
    earlier: &[(Signed<ScanRequest>, Certified<Plan>)],
    without: &[String],
    sum: &mut impl SecureSum,
) -> Result<(Vec<ScanDefinition>, Vec<String>), DeclineReason> {
    if earlier.is_empty() {
        return Ok(Default::default());
    }
    // Another site may have a record that this one has yet to be sent.
    let entered: BTreeSet<_> = history.scan_ids().collect();
    let is_entered = earlier.iter().map(|(request, _)| entered.contains(&*request.id().0).into());
    let entered_at = sum.sum_i64(is_entered.collect()).await;

    let (mut admitted, mut failures) = (Vec::new(), BTreeMap::new());
    for ((request, plan), _) in earlier.iter().zip(entered_at).filter(|(_, sites)| *sites == 0) {
        let id = request.id().0;
        let Some(plan) = plan.verify_for_history(run.site.charter()) else {
            failures.insert(id, TOO_FEW_SITES.to_owned());
            continue;
        };
        if !request.is_from_earlier_release() || plan.scan != request.digest() {
            return Err("a scan to carry over is not one of an earlier release".into());
        }
        let Some(cohort) = &plan.cohort else { continue };
        let sites: SiteSet = plan.sites.intersection(run.sites).cloned().collect();
        if sites.is_empty() {
            failures.insert(id, TOO_FEW_SITES.to_owned());
            continue;
        }
        // This release might choose another model for the same values, or none.
        let analysis = Analysis { family: Some(cohort.family()), ..request.body.analysis.clone() };
        admitted.push((id, analysis, sites, plan));
    }

    let shared = &*data;
    let recipes = in_lockstep(&admitted, sum, |(_, analysis, ..), mut sum| async move {
        recipe::resolve(run.site, shared, analysis, false, &mut sum).await
    });
    let (recipes, mut definitions, mut changed) = (recipes.await, Vec::new(), Vec::new());
    for ((id, _, sites, plan), recipe) in admitted.into_iter().zip(recipes) {
        match recipe {
            Ok(recipe) => {
                data.fetch_genotypes(run.site, &recipe).await?;
                if has_changed(run.site, data, &recipe, &plan) {
                    tracing::warn!(
                        "this site's files and key no longer give the columns of scan {id}; put the \
                         files back or check the change, then consent to another rebuild"
                    );
                    changed.push(id.clone());
                }
                definitions.push(ScanDefinition { recipe: recipe.to_stored(), id, sites });
            }
            Err(error) => drop(failures.insert(id, error)),
        }
    }
    let fails_here = |scan: &ScanDefinition| {
        let is_own = scan.sites.contains(&run.site.name);
        let error = is_own.then(|| data.scan(&scan.recipe, data.withdrawn()).err()).flatten();
        error.inspect(|error| tracing::warn!(scan = scan.id, "not carried over: {error}")).is_some()
    };
    let failed = definitions.iter().map(|scan| fails_here(scan).into()).collect();
    for (scan, _) in definitions.iter().zip(sum.sum_i64(failed).await).filter(|(_, n)| *n != 0) {
        let reason = "a site cannot compute its columns, and that site's log says why";
        failures.insert(scan.id.clone(), reason.to_owned());
    }

    let unwaived: Vec<_> = failures.iter().filter(|(id, _)| !without.contains(id)).collect();
    for (id, reason) in &unwaived {
        tracing::warn!("scan {id} cannot be carried over: {reason}");
    }
    if let Some((_, reason)) = unwaived.first() {
        let ids: Vec<_> = unwaived.iter().take(MAX_NAMED).map(|(id, _)| id.as_str()).collect();
        return Err(format!(
            "it cannot carry over {} of the scans of 0.1.0. Put back their files, or give them up \
             by adding `--without {}`. The first: {reason}",
            unwaived.len(),
            ids.join(",")
        )
        .into());
    }
    for (id, reason) in failures {
        let line = format!("scan {id} is given up, as the approver allows: {reason}");
        tracing::warn!("{line}");
        run.audit(&line)?;
        definitions.push(ScanDefinition { recipe: Vec::new(), id, sites: SiteSet::default() });
    }
    Ok((definitions, changed))
}

/// Returns whether this site took part in a `plan` of release 0.1.0, and `data` do not give its digest there.
fn has_changed(site: &GatewayState, data: &SiteData, recipe: &Recipe, plan: &PlanOutline) -> bool {
    let pinned = &plan.first_release_columns;
    let digest = || {
        let mut columns = data.complete_cases(recipe, data.withdrawn()).ok()?;
        data.add_conditioning(recipe.model.analysis(), &pinned.conditioning_means, &mut columns)
            .ok()?;
        let numbers = Vec::from_iter(columns.numbers().map(|it| Digest::of("cofit column", it)));
        let unkeyed = Digest::of("cofit columns", &(plan.scan, &columns.analysed, numbers));
        Some(site.identity().keyed_digest("cofit columns", &unkeyed.0))
    };
    pinned.digests.get(&site.name).is_some_and(|&earlier| Some(earlier) != digest())
}
