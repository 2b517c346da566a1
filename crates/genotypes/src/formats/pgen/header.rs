//! Reads the header of a `.pgen` or `.bed`, which gives each record's type and place.

use std::ops::Range;
use std::path::Path;

use crate::error::ParseError;
use crate::input::{ByteCursor, Compression, InputFile, InputStream, bit_field};

/// The number of variants in a block of the index, which the specification fixes.
const BLOCK_VARIANTS: usize = 1 << 16;

/// Says which tracks a record has, and how they are stored.
#[derive(Clone, Copy)]
pub(super) struct RecordType(u8);

/// Says which samples have an entry in the dosage track.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DosageTrack {
    Absent,
    /// The samples in a difflist.
    Listed,
    AllSamples,
    /// The samples whose bit is set in a bit array.
    Flagged,
}

impl RecordType {
    pub(super) fn compression(self) -> u8 {
        self.0 & 7
    }

    pub(super) fn is_ld_compressed(self) -> bool {
        matches!(self.compression(), 2 | 3)
    }

    pub(super) fn has_multiallelic_calls(self) -> bool {
        self.0 & 0x08 != 0
    }

    pub(super) fn has_phased_calls(self) -> bool {
        self.0 & 0x10 != 0
    }

    pub(super) fn dosage_track(self) -> DosageTrack {
        use DosageTrack::*;
        [Absent, Listed, AllSamples, Flagged][usize::from(self.0 >> 5 & 3)]
    }

    pub(super) fn has_phased_dosages(self) -> bool {
        self.0 & 0x80 != 0
    }
}

pub(super) struct PgenHeader {
    pub variants: u32,
    pub sample_count: usize,
    pub is_bed: bool,
    /// Whether some or all REF alleles are only a guess.
    has_provisional_ref: bool,
    /// A bit for each variant whose REF is, unless that is the same for all.
    provisional_flags: Vec<u8>,
    records: RecordIndex,
}

enum RecordIndex {
    FixedWidth {
        start: u64,
        width: u64,
        kind: RecordType,
    },
    /// Records of varying length. `offsets` also has the end of the last record.
    Indexed {
        types: Vec<u8>,
        offsets: Vec<u64>,
    },
}

impl PgenHeader {
    pub(super) fn read(
        input: &InputFile,
        sample_count: usize,
        sample_file: &Path,
    ) -> Result<Self, ParseError> {
        let (mut stream, mut bytes) =
            (InputStream::sequential(input, Compression::Plain), Vec::new());
        let calls_width = sample_count.div_ceil(4) as u64;
        let mode = match *stream.bytes(3, &mut bytes)? {
            [0x6c, 0x1b, mode @ (1..=4 | 0x10 | 0x11)] => mode,
            [0x6c, 0x1b, mode] => {
                return Err(ParseError(format!(
                    "storage mode {mode:#04x} is not supported; rewrite it with `plink2 --make-pgen`"
                )));
            }
            _ => return Err(ParseError::damaged("it does not start as a .pgen or .bed does")),
        };
        if mode == 1 {
            let whole = (input.size - 3).is_multiple_of(calls_width);
            let variants = u32::try_from((input.size - 3) / calls_width)
                .ok()
                .filter(|_| whole)
                .ok_or_else(|| {
                    ParseError::damaged(format!(
                        "its size does not match the {sample_count} samples of {}",
                        sample_file.display()
                    ))
                })?;
            let records =
                RecordIndex::FixedWidth { start: 3, width: calls_width, kind: RecordType(0) };
            return Ok(Self {
                variants,
                sample_count,
                is_bed: true,
                has_provisional_ref: true,
                provisional_flags: Vec::new(),
                records,
            });
        }
        let (variants, stored_count) = (stream.u32()?, stream.u32()?);
        let layout = stream.bytes(1, &mut bytes)?[0];
        if stored_count as usize != sample_count {
            return Err(ParseError(format!(
                "holds {stored_count} samples, but {} lists {sample_count}; use the files that were written together",
                sample_file.display()
            )));
        }
        let start = 12 + if layout >> 6 == 3 { u64::from(variants).div_ceil(8) } else { 0 };
        let fixed = |dosage_bytes: u64, kind| RecordIndex::FixedWidth {
            start,
            width: calls_width + dosage_bytes * sample_count as u64,
            kind: RecordType(kind),
        };
        let mut provisional_flags = Vec::new();
        if (2..=4).contains(&mode) {
            stream.bytes(start - 12, &mut provisional_flags)?;
        }
        let records = match mode {
            2 => fixed(0, 0),
            3 => fixed(2, 0x40),
            4 => fixed(4, 0xc0),
            _ => read_index(&mut stream, variants as usize, layout, &mut provisional_flags)?,
        };
        let header = Self {
            variants,
            sample_count,
            is_bed: false,
            has_provisional_ref: layout >> 6 == 2
                || provisional_flags.iter().any(|&bits| bits != 0),
            provisional_flags,
            records,
        };
        let end = variants.checked_sub(1).map_or(0, |last| header.span(last).end);
        if end > input.size {
            return Err(ParseError::damaged(format!(
                "it has {} bytes, and should have {end}",
                input.size
            )));
        }
        Ok(header)
    }

    /// Returns the range of the file's bytes that holds a record.
    pub(super) fn span(&self, index: u32) -> Range<u64> {
        match &self.records {
            RecordIndex::FixedWidth { start, width, .. } => {
                let offset = start + u64::from(index) * width;
                offset..offset + width
            }
            RecordIndex::Indexed { offsets, .. } => {
                offsets[index as usize]..offsets[index as usize + 1]
            }
        }
    }

    /// Returns whether a variant's REF is only a guess.
    pub(super) fn is_provisional(&self, index: u32) -> bool {
        let bits = self.provisional_flags.get(index as usize / 8);
        bits.map_or(self.has_provisional_ref, |bits| bits >> (index % 8) & 1 == 1)
    }

    /// Returns whether each variant has a flag for a provisional REF, even if none is set. plink2
    /// writes those after any command that sets REF, and otherwise only if they differ.
    pub(super) fn has_ref_flags(&self) -> bool {
        !self.provisional_flags.is_empty()
    }

    pub(super) fn record_type(&self, index: u32) -> RecordType {
        match &self.records {
            RecordIndex::FixedWidth { kind, .. } => *kind,
            RecordIndex::Indexed { types, .. } => RecordType(types[index as usize]),
        }
    }

    /// Returns the earlier variant against which an LD-compressed record stores its differences.
    pub(super) fn ld_base(&self, index: u32) -> Result<u32, ParseError> {
        let block = index - index % BLOCK_VARIANTS as u32..index;
        let base = block.rev().find(|&earlier| !self.record_type(earlier).is_ld_compressed());
        base.ok_or_else(|| {
            ParseError::damaged("it is compressed against a variant that is not there")
        })
    }
}

fn read_index(
    stream: &mut InputStream,
    variants: usize,
    layout: u8,
    provisional_flags: &mut Vec<u8>,
) -> Result<RecordIndex, ParseError> {
    if layout & 8 != 0 {
        return Err(ParseError(
            "its index has an unknown layout; rewrite it with `plink2 --make-pgen`".into(),
        ));
    }
    let type_bits = if layout & 4 == 0 { 4 } else { 8 };
    let length_bytes = usize::from(layout & 3) + 1;
    // The allele counts are skipped because the .pvar gives them.
    let skipped_bytes = usize::from(layout >> 4 & 3);
    let (mut block_offsets, mut bytes) = (Vec::new(), Vec::new());
    let mut block_offsets =
        ByteCursor(stream.bytes(8 * variants.div_ceil(BLOCK_VARIANTS) as u64, &mut block_offsets)?);
    let (mut types, mut offsets) = (Vec::new(), Vec::<u64>::new());
    while types.len() < variants {
        let count = (variants - types.len()).min(BLOCK_VARIANTS);
        let mut offset = block_offsets.unsigned(8)?;
        if offsets.pop().is_some_and(|end| end != offset) || offset >> 62 != 0 {
            return Err(ParseError::damaged(
                "the offsets in its index do not match the records' lengths",
            ));
        }
        offsets.push(offset);
        let block_types = stream.bytes((count * type_bits).div_ceil(8) as u64, &mut bytes)?;
        types.extend((0..count).map(|index| bit_field(block_types, type_bits, index) as u8));
        let mut lengths = ByteCursor(stream.bytes((count * length_bytes) as u64, &mut bytes)?);
        for _ in 0..count {
            offset += lengths.unsigned(length_bytes)?;
            offsets.push(offset);
        }
        stream.bytes((count * skipped_bytes) as u64, &mut bytes)?;
        if layout >> 6 == 3 {
            provisional_flags.extend(stream.bytes(count.div_ceil(8) as u64, &mut bytes)?);
        }
    }
    Ok(RecordIndex::Indexed { types, offsets })
}
