//! Stores a matrix with one row for each sample, so that a variant's carriers are cheap to fetch.

use bytemuck::{cast_slice, cast_slice_mut};
use memmap2::MmapMut;

use crate::simd::{HalfLine, Real, prefetch};

/// A row-major matrix of float32 or float64. One more row follows the samples', which is zero.
pub(super) struct RowMatrix {
    /// The distance between rows, which are padded to whole half lines.
    pub stride: usize,
    pages: MmapMut,
}

impl RowMatrix {
    /// Returns zeros. It asks for huge pages, because carriers' rows would otherwise miss the TLB.
    pub(super) fn zeros<T: Real>(samples: usize, width: usize) -> Self {
        let stride = (width * size_of::<T>()).div_ceil(size_of::<HalfLine>());
        let bytes = (samples + 1) * stride.max(1) * size_of::<HalfLine>();
        let pages = MmapMut::map_anon(bytes).expect("there is memory for the design");
        #[cfg(target_os = "linux")]
        let _ = pages.advise(memmap2::Advice::HugePage);
        Self { stride, pages }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        if self.stride == 0 { 0 } else { self.pages.len() }
    }

    #[inline(always)]
    pub(super) fn half_lines(&self) -> &[HalfLine] {
        cast_slice(&self.pages)
    }

    /// Returns a sample's row, with its padding.
    #[inline(always)]
    pub(super) fn row<T: Real>(&self, sample: usize) -> &[T] {
        cast_slice(&self.half_lines()[sample * self.stride..][..self.stride])
    }

    pub(super) fn row_mut<T: Real>(&mut self, sample: usize) -> &mut [T] {
        let all: &mut [HalfLine] = cast_slice_mut(&mut self.pages);
        cast_slice_mut(&mut all[sample * self.stride..][..self.stride])
    }

    /// Prefetches the rows of these samples.
    #[inline(always)]
    pub(super) fn prefetch(&self, samples: &[u32]) {
        for offset in (0..self.stride).step_by(2) {
            for &sample in samples {
                prefetch(self.half_lines(), sample as usize * self.stride + offset);
            }
        }
    }
}
