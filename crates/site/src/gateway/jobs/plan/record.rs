//! The last step of planning, which pins every site's inputs and makes the record that the sites sign.

use cofit_core::{Columns, Covariate, Digest, SecureSum, SiteSet, Tagged, side_by_side};
use cofit_phenotypes::ResolvedModel;
use cofit_protocol::history::CheckedScan;
use cofit_protocol::{Admitted, PlanDetails, Weightless};
use cofit_regression::WeightlessPeople;

use super::inputs::CheckedInputs;
use super::null_fit::FittedNull;
use super::{PinnedColumns, Planning};
use crate::gateway::jobs::earlier_plans::withdrawal_pin;
use crate::gateway::jobs::{DeclineReason, VerifiedScan, gather, planes};
use crate::gateway::null_fits::NullFit;
use crate::gateway::{GatewayState, kept_tables};

impl Planning<'_> {
    /// Keeps this site's columns and the null fit on its disk, and returns the admitted plan.
    pub(super) async fn record(
        self,
        PinnedColumns { columns, pin }: PinnedColumns,
        FittedNull { conditioning_means, null_model, segment_models, model }: FittedNull,
        CheckedInputs { mut notices, fit_inputs, .. }: CheckedInputs,
        sum: &mut impl SecureSum,
    ) -> Result<Admitted, DeclineReason> {
        let permit = self.site.planning_permits.acquire().await;
        let version = self.own_version();
        let Self { site, scan, sites, data, checked, .. } = self;
        let level_sizes = level_sizes(&checked.recipe.model, &columns);
        let digest = columns_digest(site, scan, &columns);
        let pins = (pin, withdrawal_pin(site, scan.digest, data));
        let (own, has_weight) =
            (WeightlessPeople::of(&columns.weightless), columns.analysed_count() > 0);
        let is_weightless = !has_weight && own.people > 0;
        let mine =
            ((digest, pins), [has_weight, is_weightless, site.settings.allows_founder_variants]);
        let plane_inputs = planes::digests(site, scan, data)?;
        // Other plans compute while this one waits for the disk.
        drop(permit);
        let permit = site.saving_permits.acquire().await;
        if self.pinned.is_none() {
            kept_tables::discard(site, scan.digest)?;
        }
        data.keep(site, scan, digest, &columns)?;
        drop((columns, permit));

        let ((all, totals), (planes, version)) = side_by_side(
            sum,
            |mut sum| async move {
                let counts = [vec![own.people.into(), own.cases.into()], level_sizes].concat();
                side_by_side(
                    &mut sum,
                    |mut sum| async move { gather(mine, &mut sum).await },
                    |mut sum| async move { sum.sum_i64(counts).await },
                )
                .await
            },
            |mut sum| async move {
                side_by_side(
                    &mut sum,
                    |mut sum| async move { planes::pin(scan, plane_inputs, &mut sum).await },
                    |mut sum| async move { version.pooled(&mut sum).await },
                )
                .await
            },
        )
        .await;
        let ((digests, pins), flags): ((Vec<_>, Vec<_>), Vec<_>) = all.into_iter().unzip();
        let (inputs, withdrawals) = pins.into_iter().unzip();
        let [contributing, whole_sites, founder_variants]: [SiteSet; 3] = [0, 1, 2].map(|flag| {
            sites.iter().zip(&flags).filter(|it| it.1[flag]).map(|it| it.0.clone()).collect()
        });
        if checked.recipe.separations.len() == self.known_separations {
            let models = (null_model.clone(), segment_models.clone());
            let id = Digest::of("cofit null fit", &(&digests, &models));
            let conditioning_means = conditioning_means.clone();
            site.null_fits.remember(fit_inputs, &NullFit { id, conditioning_means, models });
        }

        let CheckedScan { mut recipe, voters, approvals, findings, .. } = checked;
        notices.extend(approvals);
        recipe.model.add_notices(notices);
        recipe.model.note_weightless_sites(whole_sites.iter());
        recipe.model.note_empty_sites(
            sites.difference(&contributing).filter(|it| !whole_sites.contains(it)),
        );
        let (people, cases) = (totals[0] as u32, totals[1] as u32);
        let empty_levels = empty_levels(&recipe.model, &totals[2..]);
        Ok(Admitted {
            recipe,
            contributing,
            columns: digests,
            voters,
            conditioning_means,
            null_model,
            segment_models,
            inputs,
            details: Tagged(PlanDetails {
                founder_variants,
                source_scan: None,
                cox: model.cox().cloned(),
                dominant_sites: findings.0.dominant_sites,
                withheld_holders: findings.0.withheld_holders,
                close_differences: findings.0.close_differences,
                withdrawals,
                weightless: (people > 0).then_some(Weightless { people, cases, whole_sites }),
                data: Some(version),
                empty_levels,
            }),
            planes: Tagged(planes),
        })
    }
}

/// Counts this site's people with weight in each level of each shared categorical covariate. The null fit has
/// opened the totals already.
fn level_sizes(model: &ResolvedModel, columns: &Columns) -> Vec<i64> {
    let mut dummies = columns.covariates.iter().skip(model.analysis().covariates.len());
    let size = |dummy: &Covariate| columns.of_analysed(&dummy.values).iter().sum::<f64>() as i64;
    let sizes = |levels: &Vec<String>| {
        let further = Vec::from_iter(dummies.by_ref().take(levels.len().max(1) - 1).map(size));
        let first = columns.analysed_count() as i64 - further.iter().sum::<i64>();
        [first].into_iter().chain(further).take(levels.len())
    };
    model.levels().iter().flat_map(sizes).collect()
}

/// Returns the places of each covariate's levels whose pooled [`level_sizes`] are zero.
fn empty_levels(model: &ResolvedModel, sizes: &[i64]) -> Vec<Vec<u32>> {
    let mut sizes = sizes.iter();
    let empty = |levels: &Vec<String>| {
        (0..levels.len() as u32).filter(|_| sizes.next() == Some(&0)).collect()
    };
    model.levels().iter().map(empty).collect()
}

/// Returns the digest by which a plan pins this site's columns. It is keyed and specific to the
/// scan, so that nobody else learns what the columns are, or whether they changed between scans.
pub(in crate::gateway::jobs) fn columns_digest(
    site: &GatewayState,
    scan: &VerifiedScan,
    columns: &Columns,
) -> Digest {
    let unkeyed = Digest::of("cofit columns", &(scan.digest, columns));
    site.identity().keyed_digest("cofit columns", &unkeyed.0)
}
