//! Stops a scan whose shared covariates are principal components that each site computed alone.
//!
//! Such a component means something different at each site, so one coefficient cannot adjust for
//! it. It shows by having a mean of zero at every site, which a joint component does not have. A
//! centred age has it too and is sound, so a column whose name is not a component's only gets a notice.

use cofit_core::{Analysis, SecureSum};

use crate::{ModelError, PhenotypeTable, values};

/// A site's mean counts as zero within this many standard errors. Derived: a column that was not
/// centred passes at three sites with a probability of at most 1 in 15,000.
const MAX_STANDARD_ERRORS: f64 = 0.05;
/// The people without a value may have taken this many standard deviations of their own sum out of
/// the total. This applies only to a column whose name says that it is a principal component.
const MAX_MISSING_DEVIATIONS: f64 = 3.0;

/// The words that a component's name has before its number.
const COMPONENT_WORDS: [&str; 6] = ["pc", "pca", "eigenvec", "eigenvector", "component", "mds"];

/// Returns a notice if some of the `--covar` columns have a mean of zero at every site that has
/// them. Its one round reveals, for each column, how many sites find that mean and how many another.
///
/// # Errors
///
/// Fails if that holds for most of a numbered series of components, such as PC1 to PC10. One joint
/// component may have such means by chance, if the sites do not differ along it.
pub(crate) async fn check(
    table: &PhenotypeTable,
    samples: &[String],
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Result<Option<String>, ModelError> {
    // An expression such as rint(x) is centred by construction.
    let is_column = |name: &&str| analysis.columns().any(|column| column == *name);
    let names: Vec<&str> = analysis.covariates.iter().map(|n| &**n).filter(is_column).collect();
    if names.is_empty() {
        return Ok(None);
    }
    let votes = names.iter().flat_map(|name| {
        let is_centred = is_centred(name, &values(table, samples, name).unwrap_or_default());
        [Some(true), Some(false)].map(|answer| i64::from(is_centred == answer))
    });
    let totals = sum.sum_i64(votes.collect()).await;
    let centred =
        names.iter().zip(totals.chunks(2)).filter(|(_, sites)| matches!(sites, [(2..), 0]));
    let centred: Vec<&str> = centred.map(|(name, _)| *name).collect();
    let is_own_component = |name: &&str| {
        let count = |all: &[&str]| all.iter().filter(|it| series(it) == series(name)).count();
        series(name).is_some() && 2 * count(&centred) > count(&names)
    };
    let components = Vec::from_iter(centred.iter().copied().filter(is_own_component));
    if !components.is_empty() {
        return Err(ModelError::Unsupported(describe(&components)));
    }
    Ok((!centred.is_empty()).then(|| describe(&centred)))
}

/// Returns whether a column's name is that of a principal component, such as `PC3` or `sitePC_10`.
pub fn is_principal_component(name: &str) -> bool {
    series(name).is_some()
}

/// Returns what the names of a series of principal components have in common, which is the text before
/// and after the number. Returns `None` unless `name` has a word such as PC before a number, as `gPC_3` has.
fn series(name: &str) -> Option<(&str, &str)> {
    name.match_indices(|c: char| c.is_ascii_digit()).find_map(|(at, _)| {
        let (start, rest) = name.split_at(at);
        let stem = start.trim_end_matches(['_', '.', '-', ' ']).to_ascii_lowercase();
        let end = rest.trim_start_matches(|c: char| c.is_ascii_digit());
        (stem == "ev" || COMPONENT_WORDS.iter().any(|it| stem.ends_with(it)))
            .then_some((start, end))
    })
}

fn describe(centred: &[&str]) -> String {
    format!(
        "the mean of {} is zero at every site, as for principal components that each site \
             computed on its own. One coefficient cannot adjust for those, and ancestry would give \
             false associations: give them to --site-covar instead of --covar",
        centred.join(", ")
    )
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_component_is_told_from_other_columns_by_its_name() {
        let names = ["PC10", "gpc_3", "PC2_AVG", "1kg.PCA.4"];
        let expected = [("PC", ""), ("gpc_", ""), ("PC", "_AVG"), ("1kg.PCA.", "")];
        assert_eq!(names.map(series), expected.map(Some));
        assert_eq!(["PCSK9", "pcv", "PCOS", "age2", "FEV1"].map(series), [None; 5]);
    }
}
