//! Variants that a scan takes as covariates.

use cofit_core::{Analysis, Columns, Covariate, NamedVariant, SecureSum};
use cofit_regression::mean_if_enough_carriers;

use super::Site;
use crate::gateway::worker_pool::Catalog;

/// The pooled means that fill the variants' missing dosages, or the first that the gate withholds.
/// These are sums over genotypes, so the scan's people must have been admitted already.
pub async fn pool_means<'a>(
    site: &Site,
    catalog: &Catalog,
    analysis: &'a Analysis,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<Vec<f64>, &'a NamedVariant> {
    let mut means = Vec::new();
    for named in &analysis.conditioning {
        let dosages = site.crew.dosages(catalog, named.variant).await;
        let (halved, rules) = (analysis.is_hemizygous(named.variant), &site.charter().rules);
        means.push(
            mean_if_enough_carriers(&dosages, halved, columns, rules, sum).await.ok_or(named)?,
        );
    }
    Ok(means)
}

pub async fn add_covariates(
    site: &Site,
    catalog: &Catalog,
    analysis: &Analysis,
    means: &[f64],
    columns: &mut Columns,
) {
    for (NamedVariant { variant, name }, &mean) in analysis.conditioning.iter().zip(means) {
        let mut values = site.crew.dosages(catalog, *variant).await;
        values.iter_mut().filter(|dosage| dosage.is_nan()).for_each(|dosage| *dosage = mean);
        if let Some(male) = columns.male.as_ref().filter(|_| analysis.is_hemizygous(*variant)) {
            values.iter_mut().zip(male).for_each(|(dosage, male)| *dosage *= 1.0 - 0.5 * male);
        }
        columns.covariates.push(Covariate { name: name.clone(), values });
    }
    columns.restore_invariants();
}
