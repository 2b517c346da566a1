//! The tests `calls` and `fields`, which compare the fields of one record of a VCF or BCF.
//!
//! `journal/input-contract.md` says what the thresholds were tried on.

use super::failures::RecordFault;
use crate::formats::{Cell, DosageField};

/// The number of people whose dosages must be far from their calls, unless they are most.
const MIN_FAR_PEOPLE: usize = 3;
/// Those people must also be this share, in percent, of the minor allele's carriers.
const MIN_FAR_PERCENT: usize = 10;
/// The distance between a diploid call and its dosage that counts as a whole copy. A best guess
/// between two alleles reaches it only if both haplotypes are exact ties.
const WHOLE_COPY: f64 = 0.9995;
/// The same for a haploid call, whose dosage is doubled. One tie is enough to put that 1 away.
const WHOLE_HAPLOID_COPY: f64 = 1.8;

/// Returns the faults of a record with these `values`, from 0 to 2, and this many ALT alleles. If its
/// file `has_forced_ref`, a small batch may have been turned round, so no share of the people is required.
pub(super) fn faults_of(
    values: &[f64],
    cells: &[Cell],
    alternates: u16,
    has_forced_ref: bool,
) -> impl Iterator<Item = RecordFault> + use<> {
    // The best guess among k alleles can have a probability as low as 1 / k on both haplotypes.
    let beside_homozygote = WHOLE_COPY + 1.0 - 2.0 / (f64::from(alternates) + 1.0);
    let limits = [WHOLE_COPY, WHOLE_COPY, beside_homozygote];
    let (mut far, mut has_uncalled_zero, mut has_other_field) = (0, false, false);
    for (&value, cell) in values.iter().zip(cells) {
        has_other_field |= cell.has_other_field;
        let Some(call) = cell.call else {
            has_uncalled_zero |= cell.field == DosageField::Ds && value == 0.0;
            continue;
        };
        let distance = (value - f64::from(call)).abs();
        if distance >= WHOLE_COPY {
            let limit =
                if cell.ploidy == 1 { WHOLE_HAPLOID_COPY } else { limits[usize::from(call)] };
            far += usize::from(distance >= limit);
        }
    }
    let count_calls = |dosages: std::ops::RangeInclusive<u8>| {
        cells.iter().filter(|cell| cell.call.is_some_and(|call| dosages.contains(&call))).count()
    };
    let are_many_far = far > 0
        && (far >= MIN_FAR_PEOPLE || 2 * far > count_calls(0..=2))
        && (has_forced_ref
            || 100 * far >= MIN_FAR_PERCENT * count_calls(0..=1).min(count_calls(1..=2)));
    [
        are_many_far.then_some(RecordFault::FarFromCalls),
        (has_uncalled_zero && count_calls(0..=2) > 0).then_some(RecordFault::UncalledZero),
        has_other_field.then_some(RecordFault::OtherField),
    ]
    .into_iter()
    .flatten()
}

/// Returns whether a record's calls show that its dosages count the same allele as they do.
pub(super) fn confirm_dosages(values: &[f64], cells: &[Cell]) -> bool {
    let mut dosages = values.iter().zip(cells).filter(|(_, it)| it.field != DosageField::Other);
    let is_near = |value: f64, call: u8| (value - f64::from(call)).abs() < WHOLE_COPY;
    dosages.clone().any(|(_, cell)| matches!(cell.call, Some(0 | 2)))
        && dosages.all(|(&value, cell)| {
            value.is_nan() || cell.call.is_some_and(|call| is_near(value, call))
        })
}
