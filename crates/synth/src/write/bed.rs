//! Writes PLINK 1 files: `.bed`, `.bim` and `.fam`, with hard calls only.

use std::io::Write;
use std::path::Path;

use super::{SiteVariants, create, pack_pairs};
use crate::SynthError;
use crate::dosages::{ONE, call};

/// A dosage further than this from a whole number is left uncalled.
const HARD_CALL_TOLERANCE: u16 = 2 * ONE / 5;

pub(super) fn write(source: &SiteVariants, dir: &Path) -> Result<(), SynthError> {
    create(&dir.join("genotypes.fam"), |out| {
        source
            .site
            .genotype_ids()
            .iter()
            .try_for_each(|id| writeln!(out, "{id}\t{id}\t0\t0\t0\t-9"))
    })?;
    create(&dir.join("genotypes.bim"), |out| {
        source.labels().try_for_each(|super::VariantLabel { id, locus: l }| {
            let (alternate, reference) = (l.alternate, l.reference);
            writeln!(out, "{}\t{id}\t0\t{}\t{alternate}\t{reference}", l.chromosome, l.position)
        })
    })?;
    create(&dir.join("genotypes.bed"), |out| {
        out.write_all(&[0x6c, 0x1b, 0x01])?;
        source.stream(
            |_, codes, run: &mut Vec<u8>| {
                pack_pairs(&codes.iter().map(|&code| pair(code)).collect::<Vec<_>>(), run);
                Ok(())
            },
            Ok,
            |run| out.write_all(&run),
        )
    })
}

/// Returns the two bits that `.bed` stores for a dosage.
fn pair(code: u16) -> u8 {
    call(code, HARD_CALL_TOLERANCE).map_or(0b01, |copies| [0b11, 0b10, 0b00][usize::from(copies)])
}
