//! The pooled mean of a variant that a conditional analysis uses as a covariate.
//!
//! Such a variant must pass the minimum-carrier filter like any other, and its missing dosages are
//! replaced by this mean.

use cofit_core::{Columns, DisclosureThresholds, SecureSum};

use crate::DosageCounts;
use crate::null::add;

/// Returns the pooled mean dosage of the analysed samples, or `None` if the minimum-carrier filter
/// withholds the variant.
///
/// `dosages` has one entry per sample in the store, with NaN for a missing value. If the males'
/// dosages will be `halved`, each sex that has analysed samples must also pass the filter alone.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn mean_if_enough_carriers(
    dosages: &[f64],
    halved: bool,
    columns: &Columns,
    thresholds: &DisclosureThresholds,
    sum: &mut impl SecureSum,
) -> Option<f64> {
    let mut dosages = columns.of_analysed(dosages);
    let mut parts = vec![dosages.clone()];
    if let Some(male) = columns.male.as_ref().filter(|_| halved) {
        let male = columns.of_analysed(male);
        let of_sex = |sex| {
            dosages.iter().zip(&male).filter_map(|(&d, &m)| (m == sex).then_some(d)).collect()
        };
        parts.extend([0.0, 1.0].map(of_sex));
    }
    for mut part in parts {
        let carriers = DosageCounts::of(&mut part).counted_carriers(thresholds);
        let totals = add(sum, vec![carriers.into(), part.len() as f64]).await;
        if totals[0] < f64::from(thresholds.min_carriers) && totals[1] > 0.0 {
            return None;
        }
    }
    let counts = DosageCounts::of(&mut dosages);
    let totals = add(sum, vec![counts.dosage, counts.called.into()]).await;
    Some(totals[0] / totals[1].max(1.0))
}
