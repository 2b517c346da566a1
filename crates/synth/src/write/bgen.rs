//! Writes BGEN files in layout 2. Sites alternate between version 1.2, with zlib and 8-bit
//! probabilities, and version 1.3, with zstd and 16-bit probabilities.

use std::io::{self, Write};
use std::path::Path;

use flate2::{Compression, write::ZlibEncoder};

use super::{SiteVariants, VariantLabel, create, requantise};
use crate::SynthError;
use crate::dosages::MISSING;

const LAYOUT_TWO: u32 = 2 << 2;
const HEADER_BYTES: u32 = 20;

/// The compression and the probabilities' width. The discriminant is the header's compression flag.
#[derive(Clone, Copy)]
enum BgenEncoding {
    Zlib8 = 1,
    Zstd16 = 2,
}

pub(super) fn write(source: &SiteVariants, dir: &Path) -> Result<(), SynthError> {
    create(&dir.join("genotypes.sample"), |out| {
        writeln!(out, "ID_1 ID_2 missing\n0 0 0")?;
        source.site.genotype_ids().iter().try_for_each(|id| writeln!(out, "{id} {id} 0"))
    })?;
    let encoding = [BgenEncoding::Zlib8, BgenEncoding::Zstd16][source.site.number as usize % 2];
    create(&dir.join("genotypes.bgen"), |out| {
        let (variants, samples) = (source.variants.len() as u32, source.samples() as u32);
        let (magic, flags) = (u32::from_le_bytes(*b"bgen"), LAYOUT_TWO | encoding as u32);
        for word in [HEADER_BYTES, HEADER_BYTES, variants, samples, magic, flags] {
            out.write_all(&word.to_le_bytes())?;
        }
        source.stream(
            |label, codes, run| record(label, codes, encoding, run),
            Ok,
            |run| out.write_all(&run),
        )
    })
}

fn record(
    label: &VariantLabel,
    codes: &[u16],
    encoding: BgenEncoding,
    out: &mut Vec<u8>,
) -> io::Result<()> {
    let VariantLabel { id, locus } = label;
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
    let (uncompressed, compressed);
    match encoding {
        BgenEncoding::Zlib8 => {
            uncompressed = probabilities::<1>(codes);
            let mut encoder = ZlibEncoder::new(vec![], Compression::new(2));
            encoder.write_all(&uncompressed)?;
            compressed = encoder.finish()?;
        }
        BgenEncoding::Zstd16 => {
            uncompressed = probabilities::<2>(codes);
            compressed = zstd::bulk::compress(&uncompressed, 1)?;
        }
    }
    out.extend((compressed.len() as u32 + 4).to_le_bytes());
    out.extend((uncompressed.len() as u32).to_le_bytes());
    out.extend(compressed);
    Ok(())
}

/// Encodes a block of unphased diploid genotypes: each sample's probabilities of no copy and of one
/// copy, in `BYTES` bytes each.
fn probabilities<const BYTES: usize>(codes: &[u16]) -> Vec<u8> {
    let certain = (1u32 << (8 * BYTES)) - 1;
    let mut out = Vec::with_capacity(10 + codes.len() * (1 + 2 * BYTES));
    out.extend((codes.len() as u32).to_le_bytes());
    out.extend([2, 0, 2, 2]);
    out.extend(codes.iter().map(|&code| if code == MISSING { 0x82 } else { 2 }));
    out.extend([0, 8 * BYTES as u8]);
    for &code in codes {
        let pair = match requantise(code, certain) {
            _ if code == MISSING => [0, 0],
            dosage if dosage <= certain => [certain - dosage, dosage],
            dosage => [0, 2 * certain - dosage],
        };
        pair.iter().for_each(|probability| out.extend(&probability.to_le_bytes()[..BYTES]));
    }
    out
}
