//! Writes PLINK 2 files: `.pgen` with variable-width records and dosages, `.pvar` and `.psam`.

use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;

use super::{SiteVariants, VariantLabel, create, pack_pairs};
use crate::SynthError;
use crate::dosages::{MISSING, ONE, call};

const BLOCK_VARIANTS: usize = 1 << 16;
/// The header's control byte: each record has a one-byte type and a four-byte length, and no REF
/// allele is provisional.
const HEADER_CONTROL: u8 = 0x47;
/// A dosage within 0.1 of a whole number also gets a hard call, as by PLINK's default.
const HARD_CALL_TOLERANCE: u16 = ONE / 10;
const NO_CALL: u8 = 3;

// These flags make up a record's type byte.
const PLAIN_CALLS: u8 = 0;
/// The calls are a difference list. The call of all unlisted samples is added to this flag.
const LISTED_CALLS: u8 = 4;
const LISTED_DOSAGES: u8 = 0x20;
const FLAGGED_DOSAGES: u8 = 0x60;

#[derive(Default)]
struct PgenRecords {
    types: Vec<u8>,
    lengths: Vec<u32>,
    bytes: Vec<u8>,
}

pub(super) fn write(source: &SiteVariants, dir: &Path) -> Result<(), SynthError> {
    create(&dir.join("genotypes.psam"), |out| {
        writeln!(out, "#IID\tSEX")?;
        source.site.genotype_ids().iter().try_for_each(|id| writeln!(out, "{id}\tNA"))
    })?;
    create(&dir.join("genotypes.pvar"), |out| {
        writeln!(out, "#CHROM\tPOS\tID\tREF\tALT")?;
        source.labels().try_for_each(|VariantLabel { id, locus: l }| {
            let (reference, alternate) = (l.reference, l.alternate);
            writeln!(out, "{}\t{}\t{id}\t{reference}\t{alternate}", l.chromosome, l.position)
        })
    })?;
    create(&dir.join("genotypes.pgen"), |out| {
        let variants = source.variants.len();
        let start = (12 + 8 * variants.div_ceil(BLOCK_VARIANTS) + 5 * variants) as u64;
        out.seek(SeekFrom::Start(start))?;
        let (mut types, mut lengths) = (vec![], vec![]);
        let encode = |_: &VariantLabel, codes: &[u16], run: &mut PgenRecords| {
            run.push(codes);
            Ok(())
        };
        source.stream(encode, Ok, |run| {
            types.extend(run.types);
            lengths.extend(run.lengths);
            out.write_all(&run.bytes)
        })?;
        out.rewind()?;
        header(out, source.samples() as u32, start, &types, &lengths)
    })
}

fn header(
    out: &mut impl Write,
    samples: u32,
    mut offset: u64,
    types: &[u8],
    lengths: &[u32],
) -> io::Result<()> {
    out.write_all(&[0x6c, 0x1b, 0x10])?;
    out.write_all(&(types.len() as u32).to_le_bytes())?;
    out.write_all(&samples.to_le_bytes())?;
    out.write_all(&[HEADER_CONTROL])?;
    for block in lengths.chunks(BLOCK_VARIANTS) {
        out.write_all(&offset.to_le_bytes())?;
        offset += block.iter().map(|&length| u64::from(length)).sum::<u64>();
    }
    for (types, lengths) in types.chunks(BLOCK_VARIANTS).zip(lengths.chunks(BLOCK_VARIANTS)) {
        out.write_all(types)?;
        lengths.iter().try_for_each(|length| out.write_all(&length.to_le_bytes()))?;
    }
    Ok(())
}

impl PgenRecords {
    fn push(&mut self, codes: &[u16]) {
        let before = self.bytes.len();
        let calls = push_calls(codes, &mut self.bytes);
        self.types.push(calls | push_dosages(codes, &mut self.bytes));
        self.lengths.push((self.bytes.len() - before) as u32);
    }
}

/// Appends a record's hard calls, and returns the flags that say how they are encoded.
fn push_calls(codes: &[u16], out: &mut Vec<u8>) -> u8 {
    let calls: Vec<u8> =
        codes.iter().map(|&c| call(c, HARD_CALL_TOLERANCE).unwrap_or(NO_CALL)).collect();
    for usual in [0, 2] {
        if calls.iter().map(|&call| u32::from(call != usual)).sum::<u32>() as usize
            <= calls.len() / 8
        {
            let others = positions(&calls, |call| call != usual);
            let values: Vec<u8> = others.iter().map(|&i| calls[i as usize]).collect();
            push_list(&others, &values, calls.len(), out);
            return LISTED_CALLS + usual;
        }
    }
    pack_pairs(&calls, out);
    PLAIN_CALLS
}

/// Appends a record's fractional dosages, and returns the flags that say how they are encoded.
fn push_dosages(codes: &[u16], out: &mut Vec<u8>) -> u8 {
    let fractional = positions(codes, |code| (code % ONE != 0) & (code != MISSING));
    if fractional.is_empty() {
        return 0;
    }
    let kind = if fractional.len() <= codes.len() / 8 {
        push_list(&fractional, &[], codes.len(), out);
        LISTED_DOSAGES
    } else {
        let start = out.len();
        out.resize(start + codes.len().div_ceil(8), 0);
        fractional.iter().for_each(|&i| out[start + i as usize / 8] |= 1 << (i % 8));
        FLAGGED_DOSAGES
    };
    out.extend(fractional.iter().flat_map(|&i| codes[i as usize].to_le_bytes()));
    kind
}

/// Returns the indices of the `wanted` values. It avoids a branch, which would be mispredicted
/// every few samples.
fn positions<T: Copy>(values: &[T], wanted: impl Fn(T) -> bool) -> Vec<u32> {
    let (mut found, mut count) = (vec![0; values.len()], 0);
    for (i, &value) in values.iter().enumerate() {
        found[count] = i as u32;
        count += usize::from(wanted(value));
    }
    found.truncate(count);
    found
}

/// Appends a PGEN difference list: groups of 64 samples, each stored as its first index and then
/// gaps.
fn push_list(members: &[u32], calls: &[u8], samples: usize, out: &mut Vec<u8>) {
    push_varint(members.len() as u32, out);
    let width = samples.ilog2() as usize / 8 + 1;
    let (mut gaps, mut sizes) = (vec![], vec![]);
    for group in members.chunks(64) {
        out.extend(&group[0].to_le_bytes()[..width]);
        let before = gaps.len();
        group.windows(2).for_each(|pair| push_varint(pair[1] - pair[0], &mut gaps));
        sizes.push(gaps.len() - before);
    }
    sizes.pop();
    out.extend(sizes.iter().map(|size| (size - 63) as u8));
    pack_pairs(calls, out);
    out.extend(gaps);
}

fn push_varint(mut value: u32, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}
