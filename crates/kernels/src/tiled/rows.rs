//! Stores a matrix with one row for each sample, as float32 values plus exact corrections.
//!
//! Float32 kernels then read half the bytes, and float64 kernels lose no precision.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use memmap2::MmapMut;

use crate::simd::{MAX_LANES, Real, SimdVector, join, prefetch, split};

/// Maps this many zeroed 32-bit words. It asks for huge pages, because carriers' rows are read at
/// random and would otherwise miss the TLB.
pub(super) fn zeros(words: usize) -> MmapMut {
    let pages = MmapMut::map_anon(4 * words).expect("there is memory for the design");
    #[cfg(target_os = "linux")]
    let _ = pages.advise(memmap2::Advice::HugePage);
    pages
}

/// A row-major matrix whose numbers are stored in the two parts that [`split`] gives.
pub(super) struct SplitRows {
    /// The number of samples. One more row follows them, which is all zeros and fills unused lanes.
    samples: usize,
    width: usize,
    /// The distance between rows of `singles`. They are padded, so that with up to 14 covariates
    /// each lies in one cache line.
    stride: usize,
    singles: MmapMut,
    corrections: MmapMut,
}

impl SplitRows {
    pub(crate) fn zeros(samples: usize, width: usize) -> Self {
        let stride = width.next_multiple_of(8);
        // A vector that starts in the last row may end beyond it.
        let singles = zeros((samples + 1) * stride + MAX_LANES);
        Self {
            samples,
            width,
            stride,
            singles,
            corrections: zeros((samples + 1) * width + MAX_LANES),
        }
    }

    pub(crate) fn samples(&self) -> usize {
        self.samples
    }

    pub(crate) fn width(&self) -> usize {
        self.width
    }

    pub(crate) fn set(&mut self, sample: usize, row: &[f64]) {
        let singles = &mut cast_slice_mut(&mut self.singles)[sample * self.stride..];
        let slots = singles
            .iter_mut()
            .zip(&mut cast_slice_mut(&mut self.corrections)[sample * self.width..]);
        slots.zip(row).for_each(|((single, rest), &number)| (*single, *rest) = split(number));
    }

    pub(crate) fn get(&self, sample: usize) -> impl Iterator<Item = f64> {
        let singles = &self.singles()[sample * self.stride..][..self.width];
        singles
            .iter()
            .zip(&self.corrections()[sample * self.width..])
            .map(|(&single, &rest)| join(single, rest))
    }

    #[inline(always)]
    fn singles(&self) -> &[f32] {
        cast_slice(&self.singles)
    }

    #[inline(always)]
    fn corrections(&self) -> &[i32] {
        cast_slice(&self.corrections)
    }

    /// Loads a sample's numbers from column `from` on. Lanes beyond the row's end are unspecified.
    #[inline(always)]
    pub(crate) fn vector<V: SimdVector>(&self, sample: usize, from: usize) -> V {
        let corrections = if V::Real::IS_SINGLE {
            &[]
        } else {
            &self.corrections()[sample * self.width + from..]
        };
        V::from_split(&self.singles()[sample * self.stride + from..], corrections)
    }

    /// Does what [`Self::vector`] does for `V::COUNT` consecutive samples, which must all exist.
    #[inline(always)]
    pub(crate) fn vectors<V: SimdVector>(
        &self,
        first: usize,
        from: usize,
        to: &mut [V; MAX_LANES],
    ) {
        let (mut singles, mut corrections) =
            (&self.singles()[first * self.stride + from..], &[][..]);
        if !V::Real::IS_SINGLE {
            corrections = &self.corrections()[first * self.width + from..];
        }
        for vector in &mut to[..V::COUNT] {
            *vector = V::from_split(singles, corrections);
            singles = &singles[self.stride..];
            if !V::Real::IS_SINGLE {
                corrections = &corrections[self.width..];
            }
        }
    }

    /// Prefetches the rows of a range of samples.
    #[inline(always)]
    pub(crate) fn prefetch_all<V: SimdVector>(&self, samples: Range<usize>) {
        for word in (samples.start * self.stride..samples.end * self.stride).step_by(16) {
            prefetch(&self.singles, word);
        }
        if !V::Real::IS_SINGLE {
            for word in (samples.start * self.width..samples.end * self.width).step_by(16) {
                prefetch(&self.corrections, word);
            }
        }
    }

    /// Prefetches what [`Self::vector`] will read of one sample.
    #[inline(always)]
    pub(crate) fn prefetch<V: SimdVector>(&self, sample: usize) {
        let mut index = 0;
        while index < self.width {
            prefetch(&self.singles, sample * self.stride + index);
            if !V::Real::IS_SINGLE {
                prefetch(&self.corrections, sample * self.width + index);
            }
            index += 16;
        }
        if !V::Real::IS_SINGLE {
            prefetch(&self.corrections, (sample + 1) * self.width - 1);
        }
    }
}
