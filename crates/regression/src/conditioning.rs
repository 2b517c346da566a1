//! A variant as a covariate. It passes the gate and takes the mean fill like any other.

use cofit_study::{Columns, Rules, SecureSum};

use crate::Counts;
use crate::null::add;

/// The pooled mean of the analysed people's `dosages`, unless the gate withholds the variant.
/// `dosages` has everybody's, with NaN where one is missing.
pub async fn gated_mean(
    dosages: &[f64],
    columns: &Columns,
    rules: &Rules,
    sum: &mut impl SecureSum,
) -> Option<f64> {
    let counts = Counts::of(&mut columns.of_analysed(dosages));
    let carriers = add(sum, vec![counts.counted_carriers(rules).into()]).await[0];
    if carriers < f64::from(rules.min_carriers) {
        return None;
    }
    let totals = add(sum, vec![counts.dosage, counts.called.into()]).await;
    Some(totals[0] / totals[1].max(1.0))
}
