//! Decodes the hard calls of a multiallelic PGEN record.
//!
//! The main track counts every ALT allele as if it were the first. Two patch sets then name the
//! other alleles: one for samples with one ALT copy, and one for samples with two.

use super::header::{DosageTrack, RecordType};
use super::{ONE_COPY, difflist};
use crate::MISSING;
use crate::error::ParseError;
use crate::formats::Locator;
use crate::input::{ByteCursor, bit_field};

/// Turns counts of any ALT allele into counts of `at.allele`.
pub(super) fn count_allele(
    record: &mut ByteCursor,
    kind: RecordType,
    at: Locator,
    codes: &mut [u16],
) -> Result<(), ParseError> {
    if at.alternates < 2 {
        return Err(ParseError("it has several ALT alleles, and the .pvar one; use the files that were written together".into()));
    } else if kind.dosage_track() != DosageTrack::Absent {
        return Err(ParseError("PGEN does not define multiallelic dosages; split it with `bcftools norm -m-` and export again".into()));
    }
    let formats = if kind.has_multiallelic_calls() { record.u8()? } else { 0xff };
    let single = patched_samples(record, formats & 15, codes, ONE_COPY)?;
    let single_width = width_for(at.alternates - 1);
    let single_alleles = record.bits(single.len() * single_width)?;
    let double = patched_samples(record, formats >> 4, codes, 2 * ONE_COPY)?;
    let double_width = width_for(at.alternates);
    let pair_width = if at.alternates == 2 { 1 } else { 2 * double_width };
    let double_alleles = record.bits(double.len() * pair_width)?;

    if at.allele != 1 {
        codes.iter_mut().filter(|code| **code != MISSING).for_each(|code| *code = 0);
    }
    let copies = |allele: u64| if allele == u64::from(at.allele) { ONE_COPY } else { 0 };
    for (entry, &sample) in single.iter().enumerate() {
        codes[sample as usize] = copies(2 + bit_field(single_alleles, single_width, entry));
    }
    for (entry, &sample) in double.iter().enumerate() {
        let allele = |index| 1 + bit_field(double_alleles, double_width, index);
        codes[sample as usize] = match at.alternates {
            2 => copies(allele(entry)) + copies(2),
            _ => copies(allele(2 * entry)) + copies(allele(2 * entry + 1)),
        };
    }
    Ok(())
}

/// Returns the samples that a patch set changes, out of those whose code is `call`.
fn patched_samples(
    record: &mut ByteCursor,
    format: u8,
    codes: &[u16],
    call: u16,
) -> Result<Vec<u32>, ParseError> {
    match format {
        0 => {
            let candidates = (0..).zip(codes).filter(|&(_, &code)| code == call);
            let flags = record.bits(candidates.clone().count())?;
            let flagged =
                candidates.enumerate().filter(|&(rank, _)| bit_field(flags, 1, rank) == 1);
            Ok(flagged.map(|(_, (sample, _))| sample).collect())
        }
        1 => difflist::read_samples(record, codes.len()),
        15 => Ok(Vec::new()),
        _ => Err(ParseError::damaged("its multiallelic calls are in an unknown form")),
    }
}

/// Returns the number of bits that PGEN uses to choose one of `choices` alleles.
fn width_for(choices: u16) -> usize {
    [0, 1, 2, 4, 8].into_iter().find(|width| choices <= 1 << width).unwrap_or(16)
}
