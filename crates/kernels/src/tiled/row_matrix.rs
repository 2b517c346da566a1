//! Stores a matrix with one row for each sample, so that a variant's carriers are cheap to fetch.

use bytemuck::{cast, cast_slice, cast_slice_mut};

use crate::simd::register::Aligned;
use crate::simd::{HALF_LINE_WORDS, Real, SimdVector, prefetch};

/// A row-major matrix of float32 or float64. One more row follows the samples', which is zero.
pub(super) struct RowMatrix {
    /// The distance between rows, in words of four bytes. Rows of float32 are padded to whole half lines,
    /// so that a carrier's lies in as few cache lines as it can.
    pub stride: usize,
    /// The number of samples, and so of the row that is zero.
    pub samples: u32,
    pages: Aligned,
}

impl RowMatrix {
    /// Returns zeros. The program's allocator asks for huge pages, without which carriers' rows would miss the TLB.
    pub(super) fn zeros<T: Real>(samples: usize, width: usize) -> Self {
        let stride = if T::IS_SINGLE { width.next_multiple_of(HALF_LINE_WORDS) } else { 2 * width };
        // The last line that is read of a row may reach beyond it.
        let bytes = ((samples + 1) * stride + 2 * HALF_LINE_WORDS) * size_of::<f32>();
        assert!(u32::try_from(bytes / size_of::<f32>()).is_ok(), "a design takes under 16 GB");
        Self { stride, samples: samples as u32, pages: Aligned::zeros::<u8>(bytes) }
    }

    #[inline(always)]
    pub(super) fn words(&self) -> &[f32] {
        cast_slice(&self.pages)
    }

    /// Returns a sample's row, with its padding.
    #[inline(always)]
    pub(super) fn row<T: Real>(&self, sample: usize) -> &[T] {
        cast_slice(&self.words()[sample * self.stride..][..self.stride])
    }

    pub(super) fn row_mut<T: Real>(&mut self, sample: usize) -> &mut [T] {
        let all: &mut [f32] = cast_slice_mut(&mut self.pages);
        cast_slice_mut(&mut all[sample * self.stride..][..self.stride])
    }

    /// Adds some rows of float64, from the column `first` on and each times its factor, to `sums`.
    pub(super) fn add_rows(&self, terms: &[(usize, f64)], first: usize, sums: &mut [f64]) {
        const WIDTH: usize = HALF_LINE_WORDS / 2;
        let all: &[f64] = cast_slice(&self.pages);
        for (first, sums) in (first..).step_by(WIDTH).zip(sums.chunks_mut(WIDTH)) {
            let mut part = [0.0; WIDTH];
            for &(sample, factor) in terms {
                let values = &all[sample * self.stride / 2 + first..][..WIDTH];
                part = std::array::from_fn(|i| part[i] + factor * values[i]);
            }
            sums.iter_mut().zip(part).for_each(|(sum, part)| *sum += part);
        }
    }

    /// Returns the sum of eight columns of float64 from `first` on, over some samples' rows. Each is multiplied by
    /// the `factor` of its place among them and of its row. Columns beyond the row's have any values. The caller
    /// must enable its instruction set.
    #[inline(always)]
    pub(super) fn weighted_sum<D: SimdVector<Real = f64>>(
        &self,
        samples: &[u32],
        first: usize,
        mut factor: impl FnMut(usize, &[f64]) -> f64,
    ) -> [f64; 8] {
        /// The rows that are on their way from memory. Tuned for speed.
        const AHEAD: usize = 24;
        let (all, stride): (&[f64], _) = (cast_slice(&self.pages), self.stride / 2);
        let (mut sums, last) = ([D::zeroed(); 2], (stride - 1).min(first + 7));
        for (place, &sample) in samples.iter().enumerate() {
            let later = samples[(place + AHEAD).min(samples.len() - 1)] as usize * stride;
            prefetch(all, later + first);
            prefetch(all, later + last);
            let row = &all[sample as usize * stride..];
            let values: D = cast(*row[first..].first_chunk::<8>().expect("the rows are padded"));
            // Alternate samples have sums of their own, which hides half of the latency.
            sums = [sums[1], values.mul_add(D::of(factor(place, row)), sums[0])];
        }
        cast(sums[0] + sums[1])
    }

    /// Prefetches the rows of these samples.
    #[inline(always)]
    pub(super) fn prefetch(&self, samples: &[u32]) {
        for offset in (0..self.stride).step_by(2 * HALF_LINE_WORDS) {
            for &sample in samples {
                prefetch(self.words(), sample as usize * self.stride + offset);
            }
        }
    }
}
