//! With several ALT alleles, the main track counts them all as the first, and two patch sets name
//! the others: one for people with one ALT allele, and one for those with two.

use super::header::{DosageTrack, RecordType};
use super::{ONE, difflist};
use crate::MISSING;
use crate::error::Problem;
use crate::formats::Locator;
use crate::input::{Cursor, packed};

/// Turns counts of any ALT allele into counts of `at.allele`.
pub(super) fn count_allele(
    record: &mut Cursor,
    kind: RecordType,
    at: Locator,
    codes: &mut [u16],
) -> Result<(), Problem> {
    if at.alternates < 2 {
        return Err(Problem("it has several ALT alleles, and the .pvar one; use the files that were written together".into()));
    } else if kind.dosage_track() != DosageTrack::Nobody {
        return Err(Problem("PGEN does not define multiallelic dosages; split it with `bcftools norm -m-` and export again".into()));
    }
    let formats = if kind.has_multiallelic_calls() { record.u8()? } else { 0xff };
    let single = patched_people(record, formats & 15, codes, ONE)?;
    let single_width = width_for(at.alternates - 1);
    let single_alleles = record.bits(single.len() * single_width)?;
    let double = patched_people(record, formats >> 4, codes, 2 * ONE)?;
    let double_width = width_for(at.alternates);
    let pair_width = if at.alternates == 2 { 1 } else { 2 * double_width };
    let double_alleles = record.bits(double.len() * pair_width)?;

    if at.allele != 1 {
        codes.iter_mut().filter(|code| **code != MISSING).for_each(|code| *code = 0);
    }
    let copies = |allele: u64| if allele == u64::from(at.allele) { ONE } else { 0 };
    for (entry, &person) in single.iter().enumerate() {
        codes[person as usize] = copies(2 + packed(single_alleles, single_width, entry));
    }
    for (entry, &person) in double.iter().enumerate() {
        let allele = |index| 1 + packed(double_alleles, double_width, index);
        codes[person as usize] = match at.alternates {
            2 => copies(allele(entry)) + copies(2),
            _ => copies(allele(2 * entry)) + copies(allele(2 * entry + 1)),
        };
    }
    Ok(())
}

/// Which of the people with the code `call` a patch set changes.
fn patched_people(
    record: &mut Cursor,
    format: u8,
    codes: &[u16],
    call: u16,
) -> Result<Vec<u32>, Problem> {
    match format {
        0 => {
            let candidates = (0..).zip(codes).filter(|&(_, &code)| code == call);
            let flags = record.bits(candidates.clone().count())?;
            let flagged = candidates.enumerate().filter(|&(rank, _)| packed(flags, 1, rank) == 1);
            Ok(flagged.map(|(_, (person, _))| person).collect())
        }
        1 => difflist::read_people(record, codes.len()),
        15 => Ok(Vec::new()),
        _ => Err(Problem::damaged("its multiallelic calls are in an unknown form")),
    }
}

/// The bits that tell so many alleles apart.
fn width_for(choices: u16) -> usize {
    [0, 1, 2, 4, 8].into_iter().find(|width| choices <= 1 << width).unwrap_or(16)
}
