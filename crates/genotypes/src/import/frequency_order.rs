//! Finds files that seem to have the list's order of alleles, but may have the major allele first.
//!
//! Such a file agrees with the list nearly everywhere if most of its variants are rare, or once
//! `plink2 --ref-from-fa` has corrected what it can. An insertion that is the major allele is then
//! still written as the deletion that mirrors it.

use crate::alleles::MIN_VOTES;
use crate::formats::Locator;
use crate::{Dosages, GenotypeFile, InputError};

/// The number of a file's records whose frequencies are read.
pub(super) const MAX_SAMPLED_RECORDS: usize = 1000;
/// The number of SNPs that are read if those do not end the doubt. Few sequenced ones have a major ALT.
pub(super) const MAX_SAMPLED_SNPS: usize = 100_000;
/// An allele of at most this frequency was not the major one when the file was ordered, even if
/// people have been removed since. The value was not tuned.
const MAX_MINOR_FREQUENCY: f64 = 0.25;
/// The records that show another order than that by frequency must be this many times those that go
/// against the list, since a file may have been corrected in part. The value was not tuned.
const MIN_EVIDENCE: u64 = 4;

/// Returns evenly spaced records, and how many each of them stands for.
pub(super) fn sample(records: &[Locator]) -> (Vec<Locator>, u64) {
    sample_up_to(MAX_SAMPLED_RECORDS, records)
}

fn sample_up_to<At: Copy>(limit: usize, records: &[At]) -> (Vec<At>, u64) {
    let step = records.len().div_ceil(limit).max(1);
    (records.iter().copied().step_by(step).collect(), step as u64)
}

/// Returns whether the alleles of `records` may be ordered by frequency, given that `dissent` of them
/// go against the list. They are not if the minor allele is often first, and often last, in a sample of
/// up to `limit`.
pub(super) fn may_be_by_frequency(
    file: &GenotypeFile,
    records: &[Locator],
    dissent: u64,
    limit: usize,
) -> Result<bool, InputError> {
    let (mut reader, mut dosages, mut values) = (file.reader(), Dosages::default(), Vec::new());
    sample_may_be_by_frequency(records, dissent, limit, |at| {
        if reader.read(at, &mut dosages)?.is_some() {
            return Ok(f64::NAN);
        }
        dosages.to_f64(&mut values);
        values.retain(|dosage| !dosage.is_nan());
        Ok(values.iter().sum::<f64>() / (2 * values.len()) as f64)
    })
}

/// Returns whether `snps` that nearly have one order may still have the major allele first, given that
/// `dissent` of them go against that order. `frequency` gives that of a SNP's second allele, or NaN.
///
/// # Errors
///
/// Fails if `frequency` does.
pub fn snps_may_be_by_frequency<At: Copy, E>(
    snps: &[At],
    dissent: u64,
    mut frequency: impl FnMut(At) -> Result<f64, E>,
) -> Result<bool, E> {
    let mut test = |limit| sample_may_be_by_frequency(snps, dissent, limit, &mut frequency);
    Ok(dissent > 0 && test(MAX_SAMPLED_RECORDS)? && test(MAX_SAMPLED_SNPS)?)
}

fn sample_may_be_by_frequency<At: Copy, E>(
    records: &[At],
    dissent: u64,
    limit: usize,
    mut frequency: impl FnMut(At) -> Result<f64, E>,
) -> Result<bool, E> {
    let ((sampled, step), mut minor_at) = (sample_up_to(limit, records), [0, 0]);
    for at in sampled {
        let second = frequency(at)?;
        minor_at[0] += u64::from(1.0 - second <= MAX_MINOR_FREQUENCY);
        minor_at[1] += u64::from(second <= MAX_MINOR_FREQUENCY);
        let evidence = minor_at[0].min(minor_at[1]);
        if evidence >= MIN_VOTES && evidence * step > MIN_EVIDENCE * dissent {
            return Ok(false);
        }
    }
    Ok(true)
}
