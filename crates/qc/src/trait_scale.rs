//! Finds a site whose trait has another sign or unit, from the trait's values alone.
//!
//! The pooled mean and variance cannot be the reference, because one wrong site can dominate them.
//! Each site has one vote instead.

use cofit_core::{Columns, Family, SecureSum, SiteWarning};
use cofit_regression::NullModel;

use crate::votes;

/// The number of analysed people below which a site abstains.
const MIN_PEOPLE: usize = 50;
/// A site votes on a binary trait if at least this share of its people are cases, or are controls.
const MIN_MAJORITY_CLASS_SHARE: f64 = 0.75;
/// A site votes on a quantitative trait if this share of its values are positive, or are negative.
const MIN_SAME_SIGN_SHARE: f64 = 0.99;
/// The factor between a site's spread and the median site's that means another unit. Pounds for
/// kilograms give 2.2.
const MAX_SPREAD_RATIO: f64 = 1.9;
/// The median spread is sought from 2^-32 to 2^32 times the pooled one, to within 9%.
const SEARCH_RANGE_LOG2: f64 = 32.0;
const BISECTIONS: usize = 8;

/// Words the warning that a trait has the wrong sign, which the comparison of effects also gives.
pub(crate) fn wrong_sign(name: &str, family: Family, detail: String) -> SiteWarning {
    let cause = match family {
        Family::Logistic => "seems to have its cases and controls exchanged",
        Family::Linear => "seems to have the wrong sign",
    };
    let verdict = format!(
        "its trait {name} {cause}, since it runs opposite to the other sites'; the site should check \
         how the trait is coded, and correct its phenotype file"
    );
    SiteWarning::new("trait sign", verdict, detail)
}

/// Returns the warnings about the sign and the unit of this site's values of the trait `name`.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_trait_scales(
    name: &str,
    columns: &Columns,
    null: &NullModel,
    sum: &mut impl SecureSum,
) -> Vec<SiteWarning> {
    let mut values = columns.of_analysed(&columns.outcome);
    values.truncate(if values.len() < MIN_PEOPLE { 0 } else { values.len() });
    let share = |has: fn(f64) -> bool| {
        values.iter().filter(|&&value| has(value)).count() as f64 / values.len().max(1) as f64
    };
    let positive = share(|value| value > 0.0);
    let (opposite, needed) = match columns.family {
        // A cohort of cases alone is a design, and not an error.
        Family::Logistic if positive == 1.0 => (0.0, f64::INFINITY),
        Family::Logistic => (share(|value| value == 0.0), MIN_MAJORITY_CLASS_SHARE),
        Family::Linear => (share(|value| value < 0.0), MIN_SAME_SIGN_SHARE),
    };
    let vote = (positive.max(opposite) >= needed).then_some(positive > opposite);
    let mut warnings = Vec::new();
    if votes::is_outvoted(vote, sum).await {
        let detail = format!("{:.1}% of its values are above zero", 100.0 * positive);
        warnings.push(wrong_sign(name, columns.family, detail));
    }
    if columns.family.is_quantitative() {
        let own = spread(values).map(|own| libm::log2(own / null.outcome_spread()));
        warnings.extend(ratio_to_median(own, sum).await.map(|ratio| {
            let verdict = format!(
                "its trait {name} seems to be in another unit, since its spread is far from the other \
                 sites'; the site should convert it, or else scan 'rint({name})'"
            );
            let detail = format!("its spread is about {ratio:.3} times the median site's");
            SiteWarning::new("trait unit", verdict, detail)
        }));
    }
    warnings
}

/// Returns the mean absolute deviation without the outermost 1% on each side, unless that is zero.
fn spread(mut values: Vec<f64>) -> Option<f64> {
    values.sort_unstable_by(f64::total_cmp);
    let inner = &values[values.len() / 100..values.len() - values.len() / 100];
    let mean = inner.iter().sum::<f64>() / inner.len() as f64;
    let spread = inner.iter().map(|value| (value - mean).abs()).sum::<f64>() / inner.len() as f64;
    (inner.first() < inner.last()).then_some(spread)
}

/// Returns the ratio of this site's spread to the median site's, if that is too far from one. `own`
/// is the base-2 logarithm of its ratio to the pooled spread.
async fn ratio_to_median(own: Option<f64>, sum: &mut impl SecureSum) -> Option<f64> {
    let limit = libm::log2(MAX_SPREAD_RATIO);
    // If all sites are within half the limit of the pooled spread, no two are beyond it from each
    // other, and nothing more is revealed.
    let is_far = own.is_some_and(|own| own.abs() > limit / 2.0);
    let [voters, far] = votes::count([own.is_some(), is_far], sum).await;
    if far == 0 || voters < 3 {
        return None;
    }
    let (mut low, mut high) = (-SEARCH_RANGE_LOG2, SEARCH_RANGE_LOG2);
    for _ in 0..BISECTIONS {
        let middle = low.midpoint(high);
        let [above] = votes::count([own.is_some_and(|own| own > middle)], sum).await;
        *(if above > voters / 2 { &mut low } else { &mut high }) = middle;
    }
    let distance = own? - low.midpoint(high);
    (distance.abs() > limit).then(|| libm::exp2(distance))
}
