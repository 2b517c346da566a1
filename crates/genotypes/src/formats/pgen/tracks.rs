//! Reads the tracks that follow a biallelic variant's hard calls: phase, dosages and phased
//! dosages.

use super::header::{DosageTrack, RecordType};
use super::{ONE_COPY, difflist};
use crate::MISSING;
use crate::error::ParseError;
use crate::input::{ByteCursor, bit_field};

/// Overwrites the hard calls in `codes` with the dosages that the record has.
pub(super) fn apply(
    record: &mut ByteCursor,
    kind: RecordType,
    codes: &mut [u16],
) -> Result<(), ParseError> {
    if kind.has_phased_calls() {
        skip_phase(
            record,
            codes.iter().map(|&code| u32::from(code == ONE_COPY)).sum::<u32>() as usize,
        )?;
    }
    let entries = apply_dosages(record, kind.dosage_track(), codes)?;
    if kind.has_phased_dosages() {
        let all_samples = kind.dosage_track() == DosageTrack::AllSamples;
        let phased = if all_samples { entries } else { count_ones(record.bits(entries)?) };
        record.bytes(2 * phased)?;
    }
    // The format has no checksums, so this is the best sign that a record is whole.
    if !record.0.is_empty() {
        return Err(ParseError::damaged("the record is longer than its contents"));
    }
    Ok(())
}

/// Skips the phase track. If its first bit is set, the next bits flag the heterozygotes that are
/// phased, and their phases follow. Otherwise the next bits are all heterozygotes' phases.
fn skip_phase(record: &mut ByteCursor, heterozygotes: usize) -> Result<(), ParseError> {
    let flags = record.bits(1 + heterozygotes)?;
    if bit_field(flags, 1, 0) == 1 {
        record.bits(count_ones(flags) - 1)?;
    }
    Ok(())
}

/// Overwrites hard calls with the dosage track, and returns the number of its entries.
fn apply_dosages(
    record: &mut ByteCursor,
    track: DosageTrack,
    codes: &mut [u16],
) -> Result<usize, ParseError> {
    let sample_count = codes.len();
    match track {
        DosageTrack::Absent => Ok(0),
        DosageTrack::AllSamples => {
            for (code, dosage) in codes.iter_mut().zip(take_dosages(record, sample_count)?) {
                *code = dosage;
            }
            Ok(sample_count)
        }
        DosageTrack::Listed => {
            let listed = difflist::read_samples(record, sample_count)?;
            for (&sample, dosage) in listed.iter().zip(take_dosages(record, listed.len())?) {
                codes[sample as usize] = dosage;
            }
            Ok(listed.len())
        }
        DosageTrack::Flagged => {
            let flags = record.bits(sample_count)?;
            let entries = count_ones(flags);
            let mut dosages = take_dosages(record, entries)?;
            for (block, flags) in codes.chunks_mut(64).zip(flags.chunks(8)) {
                let mut flags = ByteCursor(flags).unsigned(flags.len())?;
                while flags != 0 {
                    let code = block.get_mut(flags.trailing_zeros() as usize);
                    let stray = || ParseError::damaged("a dosage belongs to no sample");
                    *code.ok_or_else(stray)? = dosages.next().ok_or_else(stray)?;
                    flags &= flags - 1;
                }
            }
            Ok(entries)
        }
    }
}

fn take_dosages<'a>(
    record: &mut ByteCursor<'a>,
    count: usize,
) -> Result<impl Iterator<Item = u16> + use<'a>, ParseError> {
    let dosages =
        record.bytes(2 * count)?.as_chunks().0.iter().map(|&pair| u16::from_le_bytes(pair));
    if dosages.clone().fold(false, |bad, code| bad | ((code > 2 * ONE_COPY) & (code != MISSING))) {
        return Err(ParseError::damaged("a dosage is above 2"));
    }
    Ok(dosages)
}

fn count_ones(bits: &[u8]) -> usize {
    let (words, rest) = bits.as_chunks();
    let words = words.iter().map(|&word| u64::from_le_bytes(word));
    words.chain(rest.iter().map(|&byte| byte.into())).map(|word| word.count_ones() as usize).sum()
}
