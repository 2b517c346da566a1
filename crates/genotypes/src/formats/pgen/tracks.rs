//! The tracks that follow a biallelic variant's hard calls: phase, dosages and phased dosages.

use super::header::{DosageTrack, RecordType};
use super::{ONE, difflist};
use crate::MISSING;
use crate::error::Problem;
use crate::input::{Cursor, packed};

/// Overwrites the hard calls in `codes` with the dosages that the record has.
pub(super) fn apply(
    record: &mut Cursor,
    kind: RecordType,
    codes: &mut [u16],
) -> Result<(), Problem> {
    if kind.has_phased_calls() {
        skip_phase(record, codes.iter().map(|&code| u32::from(code == ONE)).sum::<u32>() as usize)?;
    }
    let entries = apply_dosages(record, kind.dosage_track(), codes)?;
    if kind.has_phased_dosages() {
        let everyone = kind.dosage_track() == DosageTrack::Everyone;
        let phased = if everyone { entries } else { count_ones(record.bits(entries)?) };
        record.bytes(2 * phased)?;
    }
    // The format has no checksums, so this is the best sign that a record is whole.
    if !record.0.is_empty() {
        return Err(Problem::damaged("the record is longer than its contents"));
    }
    Ok(())
}

/// The first bit says whether the others flag who is phased, or are everyone's phase.
fn skip_phase(record: &mut Cursor, heterozygotes: usize) -> Result<(), Problem> {
    let flags = record.bits(1 + heterozygotes)?;
    if packed(flags, 1, 0) == 1 {
        record.bits(count_ones(flags) - 1)?;
    }
    Ok(())
}

/// Gives the number of entries in the track.
fn apply_dosages(
    record: &mut Cursor,
    track: DosageTrack,
    codes: &mut [u16],
) -> Result<usize, Problem> {
    let people = codes.len();
    match track {
        DosageTrack::Nobody => Ok(0),
        DosageTrack::Everyone => {
            for (code, dosage) in codes.iter_mut().zip(take_dosages(record, people)?) {
                *code = dosage;
            }
            Ok(people)
        }
        DosageTrack::Listed => {
            let listed = difflist::read_people(record, people)?;
            for (&person, dosage) in listed.iter().zip(take_dosages(record, listed.len())?) {
                codes[person as usize] = dosage;
            }
            Ok(listed.len())
        }
        DosageTrack::Flagged => {
            let flags = record.bits(people)?;
            let entries = count_ones(flags);
            let mut dosages = take_dosages(record, entries)?;
            for (block, flags) in codes.chunks_mut(64).zip(flags.chunks(8)) {
                let mut flags = Cursor(flags).unsigned(flags.len())?;
                while flags != 0 {
                    let code = block.get_mut(flags.trailing_zeros() as usize);
                    let stray = || Problem::damaged("a dosage belongs to nobody");
                    *code.ok_or_else(stray)? = dosages.next().ok_or_else(stray)?;
                    flags &= flags - 1;
                }
            }
            Ok(entries)
        }
    }
}

fn take_dosages<'a>(
    record: &mut Cursor<'a>,
    count: usize,
) -> Result<impl Iterator<Item = u16> + use<'a>, Problem> {
    let dosages =
        record.bytes(2 * count)?.as_chunks().0.iter().map(|&pair| u16::from_le_bytes(pair));
    if dosages.clone().fold(false, |bad, code| bad | ((code > 2 * ONE) & (code != MISSING))) {
        return Err(Problem::damaged("a dosage is above 2"));
    }
    Ok(dosages)
}

fn count_ones(bits: &[u8]) -> usize {
    let (words, rest) = bits.as_chunks();
    let words = words.iter().map(|&word| u64::from_le_bytes(word));
    words.chain(rest.iter().map(|&byte| byte.into())).map(|word| word.count_ones() as usize).sum()
}
