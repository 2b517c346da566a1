//! The refusal of a conditioning variant that is nearly identical to an earlier one, or to a combination.

use cofit_core::{Digest, NamedVariant, VariantIndex};

const BEFORE_NUMBERS: &str = "; condition on that one instead (they are numbers ";
const AFTER_NUMBERS: &str = " of the variant list)";
const BEFORE_RECORD: &str = ". The sites signed this in record ";

/// Returns the reason for which the sites refuse to condition on `variant`.
pub fn refusal(variant: &NamedVariant, earlier: &NamedVariant) -> String {
    format!(
        "variant {} differs in too few people from {}, which was conditioned on first, so the two \
         could expose those people's genotypes{BEFORE_NUMBERS}{} and {}{AFTER_NUMBERS}",
        variant.name, earlier.name, variant.variant, earlier.variant
    )
}

/// Returns that reason if no single earlier variant could be used instead.
pub fn refusal_of_combination(variant: &NamedVariant) -> String {
    format!(
        "variant {} differs in too few people from a combination of nearby variants that were \
         conditioned on first, so together they could expose those people's genotypes; condition on \
         those instead",
        variant.name
    )
}

/// Returns the refused and the earlier variant, if `reason` holds a [`refusal`]. It goes by their numbers,
/// since analysts choose the names.
pub fn variants_in(reason: &str) -> Option<(VariantIndex, VariantIndex)> {
    let numbers = reason.rsplit_once(BEFORE_NUMBERS)?.1.split_once(AFTER_NUMBERS)?.0;
    let (variant, earlier) = numbers.split_once(" and ")?;
    Some((variant.parse().ok()?, earlier.parse().ok()?))
}

/// Adds the digest of the `update` of the history that has `reason`, if that names a substitute.
pub fn with_record(reason: &str, update: Digest) -> String {
    match variants_in(reason) {
        Some(_) => format!("{reason}{BEFORE_RECORD}{update}"),
        None => reason.into(),
    }
}

/// Splits the result of [`with_record`] into the sites' own words and the digest.
pub fn split_record(reason: &str) -> Option<(&str, Digest)> {
    let (words, update) = reason.rsplit_once(BEFORE_RECORD)?;
    Some((words, update.parse().ok()?))
}
