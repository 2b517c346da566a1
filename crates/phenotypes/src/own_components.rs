//! Warns when a shared covariate looks like a principal component that each site computed alone.
//!
//! Such a component means something different at each site, so one coefficient cannot adjust for
//! it. It shows by having a mean of zero at every site, which a joint component does not have.

use cofit_core::{Analysis, SecureSum};

use crate::{PhenotypeTable, values};

/// A site's mean counts as zero within this many standard errors. Derived: a column that was not
/// centred passes at three sites with a probability of at most 1 in 15,000.
const MAX_STANDARD_ERRORS: f64 = 0.05;
/// The people without a value may have taken this many standard deviations of their own sum out of
/// the total. This applies only to a column whose name says that it is a principal component.
const MAX_MISSING_DEVIATIONS: f64 = 3.0;

/// Returns a notice if some of the `--covar` columns have a mean of zero at every site that has
/// them. Its one round reveals, for each column, how many sites find that mean and how many another.
pub(crate) async fn notice(
    table: &PhenotypeTable,
    samples: &[String],
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Option<String> {
    // An expression such as rint(x) is centred by construction.
    let is_column = |name: &&str| analysis.columns().any(|column| column == *name);
    let names: Vec<&str> = analysis.covariates.iter().map(|n| &**n).filter(is_column).collect();
    if names.is_empty() {
        return None;
    }
    let votes = names.iter().flat_map(|name| {
        let is_centred = is_centred(name, &values(table, samples, name).unwrap_or_default());
        [Some(true), Some(false)].map(|answer| i64::from(is_centred == answer))
    });
    let totals = sum.sum_i64(votes.collect()).await;
    let centred =
        names.iter().zip(totals.chunks(2)).filter(|(_, sites)| matches!(sites, [(2..), 0]));
    let centred: Vec<&str> = centred.map(|(name, _)| *name).collect();
    (!centred.is_empty()).then(|| {
        format!(
            "the mean of {} is zero at every site, as for principal components that each site \
             computed on its own. One coefficient cannot adjust for those, and ancestry would give \
             false associations: give them to --site-covar instead of --covar",
            centred.join(", ")
        )
    })
}

/// Returns whether `values`, in which NaN is missing, have a mean of zero. Returns `None` if they
/// are all zero or missing.
fn is_centred(name: &str, values: &[f64]) -> Option<bool> {
    let present = || values.iter().filter(|value| !value.is_nan());
    let (count, total) = (present().count() as f64, present().sum::<f64>());
    let deviation = (present().map(|value| value * value).sum::<f64>() / count).sqrt();
    let mut allowance = MAX_STANDARD_ERRORS * count.sqrt();
    if name.to_ascii_lowercase().contains("pc") {
        allowance += MAX_MISSING_DEVIATIONS * (values.len() as f64 - count).sqrt();
    }
    (deviation > 0.0).then(|| total.abs() <= allowance * deviation)
}
