//! Lists the samples of a scan that leaves many out, so that a visit spends nothing on the others.

use std::ops::Range;

use super::dosage_slice::{DosageSlice, DosageValues};
use super::products::MAX_TILE_SAMPLES;
use crate::simd::{SELECTED_CODES, SimdVector};

/// A scan has a list if it analyses at most this share of the store's samples. Tuned for speed.
const MAX_LISTED_SHARE: f64 = 0.875;

/// A scan's analysed samples.
pub(super) struct AnalysedSamples {
    indices: Vec<u32>,
    /// Has a bit for each sample of the store.
    masks: Vec<u8>,
}

/// The buffers for one tile's dosages of analysed samples.
pub(super) struct SelectedDosages {
    codes: [u16; MAX_TILE_SAMPLES + 3 * SELECTED_CODES],
    reals: [f64; MAX_TILE_SAMPLES],
}

impl SelectedDosages {
    pub(super) fn new() -> Box<Self> {
        Box::new(Self { codes: [0; _], reals: [0.0; _] })
    }
}

impl AnalysedSamples {
    /// Returns `None` if so few samples are left out that it is faster to visit them too.
    pub(super) fn new(analysed: &[bool]) -> Option<Self> {
        let indices = Vec::from_iter((0..).zip(analysed).filter(|it| *it.1).map(|it| it.0));
        let mask = |run: &[bool]| run.iter().rev().fold(0, |mask, &is| mask << 1 | u8::from(is));
        (indices.len() as f64 <= MAX_LISTED_SHARE * analysed.len() as f64)
            .then(|| Self { indices, masks: analysed.chunks(SELECTED_CODES).map(mask).collect() })
    }

    #[inline(always)]
    pub(super) fn contains(&self, sample: u32) -> bool {
        self.masks[sample as usize / SELECTED_CODES] >> (sample as usize % SELECTED_CODES) & 1 == 1
    }

    /// Returns those among some samples of the store.
    pub(super) fn among(&self, samples: Range<usize>) -> &[u32] {
        let place = |sample: usize| self.indices.partition_point(|&it| (it as usize) < sample);
        &self.indices[place(samples.start)..place(samples.end)]
    }

    /// Returns the samples of the store whose dosages [`Self::select`] needs for a `tile` of analysed ones.
    pub(super) fn span(tile: &[u32]) -> Range<usize> {
        let (first, last) = (tile[0] as usize, tile[tile.len() - 1] as usize);
        first - first % SELECTED_CODES..(last + 1).next_multiple_of(SELECTED_CODES)
    }

    /// Takes the dosages of a `tile` out of those of its [`Self::span`].
    #[inline(always)]
    pub(super) fn select<'a, V: SimdVector>(
        &self,
        tile: &[u32],
        of_span: DosageSlice,
        to: &'a mut SelectedDosages,
    ) -> DosageSlice<'a> {
        let (start, lanes) = (Self::span(tile).start, tile.len().next_multiple_of(V::COUNT));
        let values = match of_span.values {
            DosageValues::Codes { codes, denominator } => {
                let (masks, mut count) = (&self.masks[start / SELECTED_CODES..], 0);
                for (&codes, &mask) in codes.as_chunks().0.iter().zip(masks) {
                    let selected = V::select_codes(codes, mask);
                    to.codes[count..count + SELECTED_CODES].copy_from_slice(&selected);
                    count += mask.count_ones() as usize;
                }
                let earlier = masks[0] & ((1 << (tile[0] as usize - start)) - 1);
                let codes = &mut to.codes[earlier.count_ones() as usize..][..lanes];
                codes[tile.len()..].fill(0);
                DosageValues::Codes { codes, denominator }
            }
            DosageValues::Reals(values) => {
                for (slot, &sample) in to.reals.iter_mut().zip(tile) {
                    *slot = values[sample as usize - start];
                }
                to.reals[tile.len()..lanes].fill(0.0);
                DosageValues::Reals(&to.reals[..lanes])
            }
        };
        DosageSlice { values, any_missing: of_span.any_missing }
    }
}
