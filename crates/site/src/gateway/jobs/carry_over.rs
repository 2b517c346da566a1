//! Defines the scans of release 0.1.0 for the history. A rebuild fails unless it can enter each of
//! them, or its approver has given that scan up.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::format::Stored;
use cofit_core::{Analysis, SecureSum, SiteSet, in_lockstep};
use cofit_disclosure::checks::{ColumnSource, History, ScanDefinition};
use cofit_protocol::{Certified, Plan, ScanRequest, Signed};

use super::columns::SiteData;
use super::history::HistoryRun;
use super::{DeclineReason, recipe};

/// A reason for declining is cut short, so it names only this many scans. The log names them all.
const MAX_NAMED: usize = 5;

const TOO_FEW_SITES: &str = "too few of its sites are in the charter";

/// Returns the definitions of those `earlier` scans that were admitted, and that the history lacks.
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
) -> Result<Vec<ScanDefinition>, DeclineReason> {
    if earlier.is_empty() {
        return Ok(Vec::new());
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
        let Some(cohort) = plan.cohort else { continue };
        let sites: SiteSet = plan.sites.intersection(run.sites).cloned().collect();
        if sites.is_empty() {
            failures.insert(id, TOO_FEW_SITES.to_owned());
            continue;
        }
        // This release might choose another model for the same values, or none.
        let analysis = Analysis { family: Some(cohort.family()), ..request.body.analysis.clone() };
        admitted.push((id, analysis, sites));
    }

    let shared = &*data;
    let recipes = in_lockstep(&admitted, sum, |(_, analysis, _), mut sum| async move {
        recipe::resolve(run.site, shared, analysis, false, &mut sum).await
    });
    let (recipes, mut definitions) = (recipes.await, Vec::new());
    for ((id, _, sites), recipe) in admitted.into_iter().zip(recipes) {
        match recipe {
            Ok(recipe) => {
                data.fetch_genotypes(run.site, &recipe).await?;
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
    Ok(definitions)
}
