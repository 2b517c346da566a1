//! Conditional analysis, in which the dosages of some variants are added to a scan's covariates.

use cofit_core::{Analysis, Columns, Covariate, NamedVariant, SecureSum};
use cofit_regression::mean_if_enough_carriers;

use super::GatewayState;
use crate::gateway::worker_pool::SiteManifest;

/// Returns the pooled mean dosage of each conditioning variant, for mean imputation of its missing
/// calls.
///
/// The means are sums over genotypes, so the scan's samples must already have been admitted.
///
/// # Errors
///
/// Returns the first variant that fails the minimum-carrier filter.
pub(super) async fn pool_means<'a>(
    site: &GatewayState,
    manifest: &SiteManifest,
    analysis: &'a Analysis,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<Vec<f64>, &'a NamedVariant> {
    let mut means = Vec::new();
    for named in &analysis.conditioning {
        let dosages = site.pool.dosages(manifest, named.variant).await;
        let (halved, rules) = (analysis.is_hemizygous(named.variant), &site.charter().rules);
        means.push(
            mean_if_enough_carriers(&dosages, halved, columns, rules, sum).await.ok_or(named)?,
        );
    }
    Ok(means)
}

/// Appends each conditioning variant's dosages to the covariates. Missing calls get the variant's
/// entry in `means`, and males' dosages are halved where they are hemizygous.
pub(super) async fn add_covariates(
    site: &GatewayState,
    manifest: &SiteManifest,
    analysis: &Analysis,
    means: &[f64],
    columns: &mut Columns,
) {
    for (NamedVariant { variant, name }, &mean) in analysis.conditioning.iter().zip(means) {
        let mut values = site.pool.dosages(manifest, *variant).await;
        values.iter_mut().filter(|dosage| dosage.is_nan()).for_each(|dosage| *dosage = mean);
        if let Some(male) = columns.male.as_ref().filter(|_| analysis.is_hemizygous(*variant)) {
            values.iter_mut().zip(male).for_each(|(dosage, male)| *dosage *= 1.0 - 0.5 * male);
        }
        columns.covariates.push(Covariate { name: name.clone(), values });
    }
    columns.restore_invariants();
}
