//! Provides the loads and the products of vectors that hold one number for each member.

use bytemuck::{cast_slice, pod_read_unaligned};

use super::SparseGroup;
use crate::simd::Doubles;

/// The number of members whose bits share a byte. It is a multiple of every vector's lanes.
pub(super) const MEMBERS_PER_BYTE: usize = 8;
/// The number of samples that go through a product together. Their rows fit the L1 cache.
pub(super) const BLOCK_SAMPLES: usize = 64;
/// The number of columns whose accumulators a product keeps in registers.
pub(super) const BLOCK_COLUMNS: usize = 8;

/// The bits of each byte, as zeros and ones.
static BITS: [[f64; MEMBERS_PER_BYTE]; 256] = {
    let (mut table, mut index) = ([[0.0; MEMBERS_PER_BYTE]; 256], 0);
    while index < 256 * MEMBERS_PER_BYTE {
        let (byte, bit) = (index / MEMBERS_PER_BYTE, index % MEMBERS_PER_BYTE);
        table[byte][bit] = (byte >> bit & 1) as f64;
        index += 1;
    }
    table
};

/// Loads the vector that starts at index `first`.
#[inline(always)]
pub(super) fn load<V: Doubles>(numbers: &[f64], first: usize) -> V {
    pod_read_unaligned(cast_slice(&numbers[first..first + V::COUNT]))
}

impl SparseGroup {
    /// Returns, for the members from `lane` on, 1 if they analyse the sample and 0 otherwise.
    #[inline(always)]
    pub(super) fn is_analysed<V: Doubles>(&self, sample: usize, lane: usize) -> V {
        let byte = self.analysed[(sample * self.lanes + lane) / MEMBERS_PER_BYTE];
        load(&BITS[usize::from(byte)], lane % MEMBERS_PER_BYTE)
    }

    /// Returns the sample's r, w, w' and w'' for the members from `lane` on. For a quantitative
    /// trait, the last two mean nothing.
    #[inline(always)]
    pub(super) fn null_terms<V: Doubles>(&self, sample: usize, lane: usize) -> [V; 4] {
        let residual: V = load(&self.residuals, sample * self.lanes + lane);
        let (one, size, analysed) = (V::of(1.0), residual.abs(), self.is_analysed(sample, lane));
        let is_binary: V = load(&self.is_binary, lane);
        let weight = is_binary.mul_add(size * (one - size), (one - is_binary) * analysed);
        let slope = weight * (residual + residual - residual.sign());
        [residual, weight, slope, weight * weight.mul_add(V::of(-6.0), one)]
    }
}

/// Adds Σᵢ `factors[i] rows[i * stride + j]` to `sums[j]`. Both `stride` and the length of `sums`
/// must be multiples of [`BLOCK_COLUMNS`].
#[inline(always)]
pub(super) fn add_products<V: Doubles>(sums: &mut [V], factors: &[V], rows: &[f64], stride: usize) {
    for (block, sums) in sums.as_chunks_mut::<BLOCK_COLUMNS>().0.iter_mut().enumerate() {
        let mut partial = [V::zeroed(); BLOCK_COLUMNS];
        let parts = rows.as_chunks::<BLOCK_COLUMNS>().0;
        for (i, &factor) in factors.iter().enumerate() {
            let values = &parts[i * (stride / BLOCK_COLUMNS) + block];
            for j in 0..BLOCK_COLUMNS {
                partial[j] = factor.mul_add(V::splat(values[j]), partial[j]);
            }
        }
        for j in 0..BLOCK_COLUMNS {
            sums[j] = sums[j] + partial[j];
        }
    }
}

/// Returns Σⱼ `factors[j]` times the j-th vector of `vectors`, over as many as both have.
#[inline(always)]
pub(super) fn combine<V: Doubles>(vectors: &[f64], factors: &[f64]) -> V {
    let (mut even, mut odd) = (V::zeroed(), V::zeroed());
    for (vector, &factor) in vectors.chunks_exact(V::COUNT).zip(factors) {
        (even, odd) = (odd, load::<V>(vector, 0).mul_add(V::splat(factor), even));
    }
    even + odd
}
