//! BGEN, layout 2. Sites take turns: version 1.2 with zlib and 8 bits, or 1.3 with zstd and 16.

use std::io::{self, Write};
use std::path::Path;

use flate2::{Compression, write::ZlibEncoder};

use super::{Label, Source, create, regrid};
use crate::SynthError;
use crate::dosages::MISSING;

const LAYOUT_TWO: u32 = 2 << 2;
const HEADER_BYTES: u32 = 20;

#[derive(Clone, Copy)]
enum Flavour {
    Zlib8 = 1,
    Zstd16 = 2,
}

pub(super) fn write(source: &Source, dir: &Path) -> Result<(), SynthError> {
    create(&dir.join("genotypes.sample"), |out| {
        writeln!(out, "ID_1 ID_2 missing\n0 0 0")?;
        source.site.ids().iter().try_for_each(|id| writeln!(out, "{id} {id} 0"))
    })?;
    let flavour = [Flavour::Zlib8, Flavour::Zstd16][source.site.number as usize % 2];
    create(&dir.join("genotypes.bgen"), |out| {
        let (variants, people) = (source.variants.len() as u32, source.people() as u32);
        let (magic, flags) = (u32::from_le_bytes(*b"bgen"), LAYOUT_TWO | flavour as u32);
        for word in [HEADER_BYTES, HEADER_BYTES, variants, people, magic, flags] {
            out.write_all(&word.to_le_bytes())?;
        }
        source.stream(
            |label, codes, run| record(label, codes, flavour, run),
            Ok,
            |run| out.write_all(&run),
        )
    })
}

fn record(label: &Label, codes: &[u16], flavour: Flavour, out: &mut Vec<u8>) -> io::Result<()> {
    let Label { id, locus } = label;
    for text in [id, id, &locus.chromosome.to_string()] {
        out.extend((text.len() as u16).to_le_bytes());
        out.extend(text.bytes());
    }
    out.extend(locus.position.to_le_bytes());
    out.extend(2u16.to_le_bytes());
    for allele in [locus.reference, locus.alternate] {
        out.extend((allele.len() as u32).to_le_bytes());
        out.extend(allele.bytes());
    }
    let (plain, packed);
    match flavour {
        Flavour::Zlib8 => {
            plain = probabilities::<1>(codes);
            let mut encoder = ZlibEncoder::new(vec![], Compression::new(2));
            encoder.write_all(&plain)?;
            packed = encoder.finish()?;
        }
        Flavour::Zstd16 => {
            plain = probabilities::<2>(codes);
            packed = zstd::bulk::compress(&plain, 1)?;
        }
    }
    out.extend((packed.len() as u32 + 4).to_le_bytes());
    out.extend((plain.len() as u32).to_le_bytes());
    out.extend(packed);
    Ok(())
}

/// Unphased diploid probabilities of no copy and of one copy, in `BYTES` bytes each.
fn probabilities<const BYTES: usize>(codes: &[u16]) -> Vec<u8> {
    let certain = (1u32 << (8 * BYTES)) - 1;
    let mut out = Vec::with_capacity(10 + codes.len() * (1 + 2 * BYTES));
    out.extend((codes.len() as u32).to_le_bytes());
    out.extend([2, 0, 2, 2]);
    out.extend(codes.iter().map(|&code| if code == MISSING { 0x82 } else { 2 }));
    out.extend([0, 8 * BYTES as u8]);
    for &code in codes {
        let pair = match regrid(code, certain) {
            _ if code == MISSING => [0, 0],
            dosage if dosage <= certain => [certain - dosage, dosage],
            dosage => [0, 2 * certain - dosage],
        };
        pair.iter().for_each(|probability| out.extend(&probability.to_le_bytes()[..BYTES]));
    }
    out
}
