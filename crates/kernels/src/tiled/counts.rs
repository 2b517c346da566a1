//! Counts a variant's calls, dosage and carriers, one tile at a time.

use cofit_genotypes::MISSING;
use cofit_regression::{DosageCounts, SampleGroup};

use super::decoder::{DosageSource, VariantSlot};
use super::design::RowMajorDesign;
use super::dosage_slice::{DosageSlice, DosageValues};
use super::products::MAX_TILE_SAMPLES;
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::{Real, SimdVector, reals};

/// Adds a visitor to `fused` that only counts, over the samples of `group`. Each request gives the
/// number beyond which carriers need not be counted.
pub(super) fn plan<'a, V: SimdVector>(
    design: &'a RowMajorDesign,
    group: SampleGroup,
    requests: Vec<VariantRequest<'a, u32>>,
    fused: &mut FusedRun<'a, '_>,
) {
    let variants =
        requests.iter().map(|one| (one.id, one.slot, CallCounter::new(*one.parameters))).collect();
    let answer = |(id, _, counter): &(usize, VariantSlot, CallCounter),
                  _: &[f64],
                  results: &mut VariantResults| {
        results[*id] = Some(VariantResult::DosageCounts(counter.finish()));
    };
    let kernel = CountKernel { group, sample_mask: Box::new(SampleMask::new()) };
    fused.visitors.extend(TileLoop::<V, _>::new(design, kernel).into_visitor(variants, answer));
}

struct CountKernel {
    group: SampleGroup,
    sample_mask: Box<SampleMask>,
}

impl<V: SimdVector> Kernel<V> for CountKernel {
    type Item = (usize, VariantSlot, CallCounter);

    /// Returns one although no accumulator is used, because the tile loop needs at least one for
    /// each item.
    fn sums(&self) -> usize {
        1
    }

    fn begin(&mut self, tile: &DesignTile<V>) {
        match tile.parts().males {
            Some((males, _)) if self.group != SampleGroup::All => {
                let sex = f64::from(self.group == SampleGroup::Males);
                let samples = reals(&males[..tile.steps]).iter().zip(tile.analysed());
                self.sample_mask
                    .set::<V>(samples.map(|(male, is_analysed)| is_analysed && male.wide() == sex));
            }
            _ => self.sample_mask.set::<V>(tile.analysed()),
        }
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        (_, slot, counter): &mut Self::Item,
        source: &mut DosageSource,
        _: &mut [V],
    ) -> Option<()> {
        counter.add(tile.parts().slice(source, *slot)?, &self.sample_mask);
        Some(())
    }
}

/// The samples of a tile that are counted.
#[repr(C, align(64))]
pub(super) struct SampleMask {
    /// All bits are set for a sample that is counted, and none for the others.
    masks: [u16; MAX_TILE_SAMPLES],
    /// The number of samples that are counted.
    pub analysed: u32,
}

impl SampleMask {
    pub(crate) fn new() -> Self {
        Self { masks: [0; MAX_TILE_SAMPLES], analysed: 0 }
    }

    /// Sets the mask from one flag for each sample of the tile.
    pub(crate) fn set<V: SimdVector>(&mut self, who: impl Iterator<Item = bool>) {
        V::enabled(
            #[inline(always)]
            move || {
                let mut analysed = 0;
                for (mask, is_analysed) in self.masks.iter_mut().zip(who) {
                    *mask = if is_analysed { u16::MAX } else { 0 };
                    analysed += u32::from(is_analysed);
                }
                self.analysed = analysed;
            },
        );
    }
}

/// The running counts of one variant.
#[derive(Default)]
pub(super) struct CallCounter {
    /// The number beyond which carriers need not be counted.
    enough: u32,
    /// The number of analysed samples seen so far, with or without a dosage.
    pub visited: u32,
    counts: DosageCounts,
    /// The sum of the codes. They are added as integers, which is exact, and divided once.
    codes: u64,
    denominator: u16,
    /// What rounding has left out of the sum of dosages that are floats (Kahan's summation).
    lost: f64,
}

impl CallCounter {
    pub(crate) fn new(enough: u32) -> Self {
        Self { enough, ..Self::default() }
    }

    pub(crate) fn finish(&self) -> DosageCounts {
        let quantised = self.codes as f64 / f64::from(self.denominator.max(1));
        DosageCounts { dosage: self.counts.dosage + self.lost + quantised, ..self.counts }
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, slice: DosageSlice, sample_mask: &SampleMask) {
        self.visited += sample_mask.analysed;
        match slice.values {
            DosageValues::Codes { codes, denominator } => {
                self.denominator = denominator;
                self.add_codes(codes, sample_mask, slice.any_missing);
            }
            DosageValues::Reals(values) => self.add_reals(values, sample_mask, slice.any_missing),
        }
    }

    #[inline(always)]
    fn add_reals(&mut self, values: &[f64], sample_mask: &SampleMask, any_missing: bool) {
        const WAYS: usize = 16;
        let kept = |value: f64, mask: u16| if (mask != 0) & !value.is_nan() { value } else { 0.0 };
        let (mut totals, (whole, rest)) = ([0.0; WAYS], values.as_chunks::<WAYS>());
        for (values, masks) in whole.iter().zip(sample_mask.masks.as_chunks::<WAYS>().0) {
            for way in 0..WAYS {
                totals[way] += kept(values[way], masks[way]);
            }
        }
        for (&value, &mask) in rest.iter().zip(&sample_mask.masks[WAYS * whole.len()..]) {
            totals[0] += kept(value, mask);
        }
        let (before, more) = (self.counts.dosage, totals.iter().sum::<f64>() + self.lost);
        self.counts.dosage += more;
        self.lost = more - (self.counts.dosage - before);
        let missing = if any_missing { count(values, sample_mask, f64::is_nan) } else { 0 };
        self.counts.called += sample_mask.analysed - missing;
        if self.counts.away_from_zero < self.enough {
            self.counts.away_from_zero += count(values, sample_mask, |value| value >= 0.5);
        }
        if self.counts.away_from_two < self.enough {
            self.counts.away_from_two += count(values, sample_mask, |value| value <= 1.5);
        }
    }

    #[inline(always)]
    fn add_codes(&mut self, codes: &[u16], sample_mask: &SampleMask, any_missing: bool) {
        let (half, one_and_a_half) =
            (self.denominator.div_ceil(2), self.denominator + self.denominator / 2);
        let missing =
            if any_missing { count(codes, sample_mask, |code| code == MISSING) } else { 0 };
        let total = codes.iter().zip(&sample_mask.masks).map(|(code, mask)| u32::from(code & mask));
        self.codes += u64::from(total.fold(0, u32::wrapping_add) - missing * u32::from(MISSING));
        self.counts.called += sample_mask.analysed - missing;
        if self.counts.away_from_zero < self.enough {
            self.counts.away_from_zero += count(codes, sample_mask, |code| code >= half) - missing;
        }
        if self.counts.away_from_two < self.enough {
            self.counts.away_from_two += count(codes, sample_mask, |code| code <= one_and_a_half);
        }
    }
}

/// Counts the samples in the mask whose value passes `test`.
#[inline(always)]
fn count<T: Copy>(codes: &[T], sample_mask: &SampleMask, test: impl Fn(T) -> bool) -> u32 {
    let mut count = 0u16;
    for (&code, &mask) in codes.iter().zip(&sample_mask.masks) {
        count = count.wrapping_add(u16::from(test(code)) & mask);
    }
    count.into()
}
