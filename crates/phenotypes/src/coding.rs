//! Decides from a trait's values whether it is binary or quantitative, or is coded in a way that
//! would be mistaken for a quantity.

use std::collections::BTreeSet;

use cofit_core::{Analysis, Family, SiteName};
use serde::{Deserialize, Serialize};

use crate::ModelError;

/// The most distinct codes, such as -1 and 9, that a two-valued trait is taken to have.
const MAX_CODES: usize = 6;
/// The share of a trait's values that must be its two main ones for the rest to be taken as codes.
/// This and the next were chosen by judgement.
const MIN_BINARY_SHARE: f64 = 0.7;
/// The same share where the next whole number occurs too, as it does in a count.
const MIN_BINARY_SHARE_OF_COUNT: f64 = 0.95;

/// What a trait's values look like at one site, over all its genotyped people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TraitCoding {
    /// Nobody has a value.
    Empty,
    /// Every value is 0 or 1.
    Binary,
    /// Every value is 0, 1 or 2, and some are 2, as in PLINK's coding of controls and cases.
    OneTwo,
    /// Most values are one of two, and the rest are a few other whole numbers.
    BinaryWithCodes,
    /// Anything else.
    Quantitative,
}

impl TraitCoding {
    /// Classifies `values`, in which NaN is missing.
    pub(crate) fn of(values: &[f64]) -> Self {
        let mut distinct = BTreeSet::new();
        for &value in values.iter().filter(|value| !value.is_nan()) {
            distinct.insert(value as i64);
            if value.fract() != 0.0 || distinct.len() > 2 + MAX_CODES {
                return Self::Quantitative;
            }
        }
        let count = |is: &dyn Fn(f64) -> bool| values.iter().filter(|&&y| is(y)).count() as f64;
        let is_mostly = |low: i64| {
            let share =
                count(&|y| y == low as f64 || y == (low + 1) as f64) / count(&f64::is_finite);
            let could_be_count = distinct.contains(&(low + 2));
            share >= if could_be_count { MIN_BINARY_SHARE_OF_COUNT } else { MIN_BINARY_SHARE }
        };
        match (distinct.first(), distinct.last()) {
            (None, _) => Self::Empty,
            (Some(0..), Some(..=1)) => Self::Binary,
            (Some(0..), Some(2)) => Self::OneTwo,
            _ if is_mostly(0) || is_mostly(1) => Self::BinaryWithCodes,
            _ => Self::Quantitative,
        }
    }
}

/// Returns the family that the analysis asks for, or else the one that the sites' codings imply.
///
/// A trait is quantitative only if it is so at as many sites as it is binary, in any coding. Each site
/// that has only 0 and 1 for it, or nothing above 2, then adds to `notices`.
pub(crate) fn family(
    analysis: &Analysis,
    codings: &[(SiteName, TraitCoding)],
    notices: &mut Vec<String>,
) -> Result<Family, ModelError> {
    use TraitCoding::{Binary, BinaryWithCodes, OneTwo, Quantitative};
    let sites_with = |wanted: &[TraitCoding]| {
        let sites = codings.iter().filter(|(_, coding)| wanted.contains(coding));
        sites.map(|(site, _)| site.to_string()).collect::<Vec<_>>()
    };
    let name = analysis.phenotype.clone();
    let (not_binary, one_two) =
        (sites_with(&[BinaryWithCodes, Quantitative]), sites_with(&[OneTwo]));
    let quantitative = sites_with(&[Quantitative]).len();
    let is_quantitative =
        quantitative > 0 && quantitative >= sites_with(&[Binary, OneTwo, BinaryWithCodes]).len();
    match analysis.family {
        Some(Family::Linear) => Ok(Family::Linear),
        None if is_quantitative => {
            for (coding, values) in [(Binary, "0 and 1"), (OneTwo, "values among 0, 1 and 2")] {
                notices.extend(sites_with(&[coding]).iter().map(|site| {
                    format!(
                        "site {site} has only {values} for the trait {name}, which is a quantity at \
                         other sites; ask it whether it holds the same trait"
                    )
                }));
            }
            Ok(Family::Linear)
        }
        _ if !not_binary.is_empty() && !one_two.is_empty() => {
            Err(ModelError::PlinkCodingAndOthers { name, sites: one_two, others: not_binary })
        }
        _ if !not_binary.is_empty() => Err(ModelError::NotBinary { name, sites: not_binary }),
        _ if !one_two.is_empty() => Err(ModelError::PlinkCoding { name, sites: one_two }),
        _ => Ok(Family::Logistic),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_are_told_from_counts_and_scales() {
        let coding = |counts: &[(f64, usize)]| {
            let values = counts.iter().flat_map(|&(value, count)| vec![value; count]);
            TraitCoding::of(&values.chain([f64::NAN]).collect::<Vec<_>>())
        };
        use TraitCoding::*;
        assert_eq!(coding(&[]), Empty);
        assert_eq!(coding(&[(0.0, 5), (1.0, 1)]), Binary);
        assert_eq!(coding(&[(1.0, 5), (2.0, 1)]), OneTwo);
        assert_eq!(
            coding(&[(0.0, 70), (1.0, 15), (-1.0, 5), (-3.0, 5), (9.0, 5)]),
            BinaryWithCodes
        );
        assert_eq!(coding(&[(1.0, 70), (2.0, 25), (9.0, 5)]), BinaryWithCodes);
        assert_eq!(coding(&[(0.0, 37), (1.0, 37), (2.0, 18), (3.0, 8)]), Quantitative);
        assert_eq!(coding(&[(0.0, 98), (0.4, 1), (1.0, 1)]), Quantitative);
    }
}
