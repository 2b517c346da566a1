use std::ops::Range;
use std::path::Path;

use crate::error::Problem;
use crate::input::{Cursor, Input, Packing, Stream, packed};

const BLOCK_VARIANTS: usize = 1 << 16;

/// Says which tracks a record has, and how they are stored.
#[derive(Clone, Copy)]
pub(super) struct RecordType(u8);

/// Who has an entry in the dosage track.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DosageTrack {
    Nobody,
    Listed,
    Everyone,
    Flagged,
}

impl RecordType {
    pub fn compression(self) -> u8 {
        self.0 & 7
    }

    pub fn is_ld_compressed(self) -> bool {
        matches!(self.compression(), 2 | 3)
    }

    pub fn has_multiallelic_calls(self) -> bool {
        self.0 & 0x08 != 0
    }

    pub fn has_phased_calls(self) -> bool {
        self.0 & 0x10 != 0
    }

    pub fn dosage_track(self) -> DosageTrack {
        use DosageTrack::*;
        [Nobody, Listed, Everyone, Flagged][usize::from(self.0 >> 5 & 3)]
    }

    pub fn has_phased_dosages(self) -> bool {
        self.0 & 0x80 != 0
    }
}

pub(super) struct Header {
    pub variants: u32,
    pub people: usize,
    pub is_bed: bool,
    records: Records,
}

enum Records {
    FixedWidth {
        start: u64,
        width: u64,
        kind: RecordType,
    },
    /// With one more offset than types.
    Indexed {
        types: Vec<u8>,
        offsets: Vec<u64>,
    },
}

impl Header {
    pub fn read(input: &Input, people: usize, people_file: &Path) -> Result<Self, Problem> {
        let (mut stream, mut bytes) = (Stream::sequential(input, Packing::Plain), Vec::new());
        let calls_width = people.div_ceil(4) as u64;
        let mode = match *stream.bytes(3, &mut bytes)? {
            [0x6c, 0x1b, mode @ (1..=4 | 0x10 | 0x11)] => mode,
            [0x6c, 0x1b, mode] => {
                return Err(Problem(format!(
                    "storage mode {mode:#04x} is not read; rewrite it with `plink2 --make-pgen`"
                )));
            }
            _ => return Err(Problem::damaged("it does not start as a .pgen or .bed does")),
        };
        if mode == 1 {
            let whole = (input.size - 3).is_multiple_of(calls_width);
            let variants = u32::try_from((input.size - 3) / calls_width)
                .ok()
                .filter(|_| whole)
                .ok_or_else(|| {
                    Problem::damaged(format!(
                        "its size does not suit the {people} people of {}",
                        people_file.display()
                    ))
                })?;
            let records = Records::FixedWidth { start: 3, width: calls_width, kind: RecordType(0) };
            return Ok(Self { variants, people, is_bed: true, records });
        }
        let (variants, held) = (stream.u32()?, stream.u32()?);
        let layout = stream.bytes(1, &mut bytes)?[0];
        if held as usize != people {
            return Err(Problem(format!(
                "holds {held} people, but {} lists {people}; use the files that were written together",
                people_file.display()
            )));
        }
        let start = 12 + if layout >> 6 == 3 { u64::from(variants).div_ceil(8) } else { 0 };
        let fixed = |dosage_bytes: u64, kind| Records::FixedWidth {
            start,
            width: calls_width + dosage_bytes * people as u64,
            kind: RecordType(kind),
        };
        let records = match mode {
            2 => fixed(0, 0),
            3 => fixed(2, 0x40),
            4 => fixed(4, 0xc0),
            _ => read_index(&mut stream, variants as usize, layout)?,
        };
        let header = Self { variants, people, is_bed: false, records };
        let end = variants.checked_sub(1).map_or(0, |last| header.span(last).end);
        if end > input.size {
            return Err(Problem::damaged(format!(
                "it has {} bytes, and should have {end}",
                input.size
            )));
        }
        Ok(header)
    }

    pub fn span(&self, index: u32) -> Range<u64> {
        match &self.records {
            Records::FixedWidth { start, width, .. } => {
                let offset = start + u64::from(index) * width;
                offset..offset + width
            }
            Records::Indexed { offsets, .. } => {
                offsets[index as usize]..offsets[index as usize + 1]
            }
        }
    }

    pub fn record_type(&self, index: u32) -> RecordType {
        match &self.records {
            Records::FixedWidth { kind, .. } => *kind,
            Records::Indexed { types, .. } => RecordType(types[index as usize]),
        }
    }

    /// The variant that an LD-compressed one lists its differences from.
    pub fn ld_base(&self, index: u32) -> Result<u32, Problem> {
        let block = index - index % BLOCK_VARIANTS as u32..index;
        let base = block.rev().find(|&earlier| !self.record_type(earlier).is_ld_compressed());
        base.ok_or_else(|| Problem::damaged("it is compressed against a variant that is not there"))
    }
}

fn read_index(stream: &mut Stream, variants: usize, layout: u8) -> Result<Records, Problem> {
    if layout & 8 != 0 {
        return Err(Problem(
            "its index has an unknown layout; rewrite it with `plink2 --make-pgen`".into(),
        ));
    }
    let type_bits = if layout & 4 == 0 { 4 } else { 8 };
    let length_bytes = usize::from(layout & 3) + 1;
    // Allele counts and provisional-REF flags, which the .pvar tells us or we do not need.
    let skipped_bits = 8 * usize::from(layout >> 4 & 3) + usize::from(layout >> 6 == 3);
    let (mut block_offsets, mut bytes) = (Vec::new(), Vec::new());
    let mut block_offsets =
        Cursor(stream.bytes(8 * variants.div_ceil(BLOCK_VARIANTS) as u64, &mut block_offsets)?);
    let (mut types, mut offsets) = (Vec::new(), Vec::<u64>::new());
    while types.len() < variants {
        let count = (variants - types.len()).min(BLOCK_VARIANTS);
        let mut offset = block_offsets.unsigned(8)?;
        if offsets.pop().is_some_and(|end| end != offset) || offset >> 62 != 0 {
            return Err(Problem::damaged("its index does not add up"));
        }
        offsets.push(offset);
        let block_types = stream.bytes((count * type_bits).div_ceil(8) as u64, &mut bytes)?;
        types.extend((0..count).map(|index| packed(block_types, type_bits, index) as u8));
        let mut lengths = Cursor(stream.bytes((count * length_bytes) as u64, &mut bytes)?);
        for _ in 0..count {
            offset += lengths.unsigned(length_bytes)?;
            offsets.push(offset);
        }
        stream.bytes((count * skipped_bits).div_ceil(8) as u64, &mut bytes)?;
    }
    Ok(Records::Indexed { types, offsets })
}
