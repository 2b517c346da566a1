//! A site's secret thresholds, with which it rounds its uploads without bias.

use cofit_core::{Digest, VariantIndex};

/// The number of bytes that are generated at a time, at least. BLAKE3 is fastest from this length on.
const MIN_BLOCK_BYTES: usize = 1024;

/// A keyed stream of random 16-bit numbers, in which each variant has a place of its own.
pub(super) struct Dither {
    stream: blake3::OutputReader,
    /// The bytes of the consecutive variants that were generated last.
    block: Vec<u8>,
    /// The index of that block in the stream.
    block_index: Option<usize>,
    row_bytes: usize,
}

impl Dither {
    /// Returns the stream that gives `per_variant` numbers to each variant.
    pub(super) fn new(seed: Digest, per_variant: usize) -> Self {
        let (stream, row_bytes) =
            (blake3::Hasher::new_keyed(&seed.0).finalize_xof(), 2 * per_variant);
        let block = vec![0; row_bytes.next_multiple_of(MIN_BLOCK_BYTES)];
        Self { stream, block, block_index: None, row_bytes }
    }

    /// Returns a variant's numbers, which do not depend on what was asked for before.
    pub(super) fn of(&mut self, variant: VariantIndex) -> &[[u8; 2]] {
        let rows = self.block.len() / self.row_bytes;
        let (index, row) = (variant as usize / rows, variant as usize % rows);
        if self.block_index.replace(index) != Some(index) {
            self.stream.set_position(index as u64 * self.block.len() as u64);
            self.stream.fill(&mut self.block);
        }
        self.block[row * self.row_bytes..][..self.row_bytes].as_chunks().0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_variant_has_its_own_numbers_in_any_order() {
        for count in [17, 600] {
            let mut dither = Dither::new(Digest::default(), count);
            let all = Vec::from_iter((0..100).map(|variant| dither.of(variant).to_vec()));
            assert_eq!(BTreeSet::from_iter(&all).len(), 100);
            for variant in [99, 3, 64, 3, 0] {
                assert_eq!(dither.of(variant), all[variant as usize]);
            }
        }
    }
}
