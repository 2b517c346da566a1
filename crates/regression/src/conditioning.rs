//! A variant as a covariate. It passes the gate and takes the mean fill like any other.

use cofit_core::{Columns, DisclosureThresholds, SecureSum};

use crate::DosageCounts;
use crate::null::add;

/// The pooled mean of the analysed people's `dosages`, unless the gate withholds the variant.
/// `dosages` has everybody's, with NaN where one is missing. If the males' will be `halved`, each
/// sex that is analysed at all must pass the gate.
pub async fn mean_if_enough_carriers(
    dosages: &[f64],
    halved: bool,
    columns: &Columns,
    rules: &DisclosureThresholds,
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
        let carriers = DosageCounts::of(&mut part).counted_carriers(rules);
        let totals = add(sum, vec![carriers.into(), part.len() as f64]).await;
        if totals[0] < f64::from(rules.min_carriers) && totals[1] > 0.0 {
            return None;
        }
    }
    let counts = DosageCounts::of(&mut dosages);
    let totals = add(sum, vec![counts.dosage, counts.called.into()]).await;
    Some(totals[0] / totals[1].max(1.0))
}
