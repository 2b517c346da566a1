//! Provides the two matrix products that every kernel is built from: linear combinations of
//! columns, and dot products between columns. Both use register blocking on columns that are in the
//! L1 cache.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use crate::simd::{MAX_LANES, SimdVector};

/// The number of vectors in a tile's column. It is small enough that a tile fits the L1 cache, and
/// that a float32 sum over a column keeps nearly all its precision.
pub(super) const TILE_VECTORS: usize = 32;

/// The number of samples in a tile at the widest vector width.
pub(super) const MAX_TILE_SAMPLES: usize = MAX_LANES * TILE_VECTORS;

/// One number for each sample of a tile.
pub(super) type TileColumn<V> = [V; TILE_VECTORS];

/// Sets `target = Σ coefficients[j] columns[j]`, on the first `steps` vectors.
pub(super) fn write_combination<V: SimdVector>(
    target: &mut TileColumn<V>,
    coefficients: &[V::Real],
    columns: &[TileColumn<V>],
    steps: usize,
) {
    combine::<V, 1, false>(
        std::array::from_mut(target),
        coefficients.as_chunks().0,
        columns,
        steps,
    );
}

/// Sets `targets[a] = Σ coefficients[j][a] columns[j]`, or adds that sum if `ADDS` is true.
pub(super) fn combine<V: SimdVector, const G: usize, const ADDS: bool>(
    targets: &mut [TileColumn<V>; G],
    coefficients: &[[V::Real; G]],
    columns: &[TileColumn<V>],
    steps: usize,
) {
    if ADDS && coefficients.is_empty() {
        return;
    }
    V::enabled(
        #[inline(always)]
        move || match V::SUMS / G {
            ..4 => combine_in_runs::<V, G, 2, ADDS>(targets, coefficients, columns, steps),
            4..8 => combine_in_runs::<V, G, 4, ADDS>(targets, coefficients, columns, steps),
            _ => combine_in_runs::<V, G, 8, ADDS>(targets, coefficients, columns, steps),
        },
    );
}

/// Columns are used in runs of `R` registers, which keeps `G R` additions in flight.
#[inline(always)]
fn combine_in_runs<V: SimdVector, const G: usize, const R: usize, const ADDS: bool>(
    targets: &mut [TileColumn<V>; G],
    coefficients: &[[V::Real; G]],
    columns: &[TileColumn<V>],
    steps: usize,
) {
    for run in 0..(steps * V::PARTS).div_ceil(R).min(TILE_VECTORS * V::PARTS / R) {
        let mut sums = [[V::Part::zeroed(); R]; G];
        for a in 0..if ADDS { G } else { 0 } {
            sums[a] = cast_slice(&targets[a]).as_chunks().0[run];
        }
        for (factors, column) in coefficients.iter().zip(columns) {
            let part: [V::Part; R] = cast_slice(column).as_chunks().0[run];
            for a in 0..G {
                for step in 0..R {
                    sums[a][step] = part[step].mul_add(V::Part::splat(factors[a]), sums[a][step]);
                }
            }
        }
        for a in 0..G {
            cast_slice_mut(&mut targets[a]).as_chunks_mut().0[run] = sums[a];
        }
    }
}

/// Adds the dot product of `left[a]` and `right[j]` to `sums[j * A + a]`, keeping the lanes apart.
pub(super) fn add_products<V: SimdVector, const A: usize>(
    sums: &mut [V],
    left: [&TileColumn<V>; A],
    right: &[TileColumn<V>],
    steps: usize,
) {
    add_weighted_products::<V, A, false>(sums, (left, left[0]), right, steps);
}

/// Is like [`add_products`], but first multiplies the left columns by the weights that follow them if `WEIGHS` is true.
fn add_weighted_products<V: SimdVector, const A: usize, const WEIGHS: bool>(
    sums: &mut [V],
    left: ([&TileColumn<V>; A], &TileColumn<V>),
    mut right: &[TileColumn<V>],
    steps: usize,
) {
    let mut sums = sums.as_chunks_mut::<A>().0;
    let widest = if A == 1 { 14 } else { (V::SUMS + usize::from(V::SUMS > 12) * 2) / A };
    while !right.is_empty() {
        let width = right.len().div_ceil(right.len().div_ceil(widest));
        macro_rules! blocks {
            ($($width:literal)*) => {
                match width {
                    $($width if $width <= widest => block::<V, A, $width, WEIGHS>(sums, left, right, steps),)*
                    _ => unreachable!("no block is that wide"),
                }
            };
        }
        blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14);
        (sums, right) = (&mut sums[width..], &right[width..]);
    }
}

/// Computes `A` by `B` dot products, with all their accumulators in registers.
#[inline(always)]
fn block<V: SimdVector, const A: usize, const B: usize, const WEIGHS: bool>(
    sums: &mut [[V; A]],
    (left, weights): ([&TileColumn<V>; A], &TileColumn<V>),
    right: &[TileColumn<V>],
    steps: usize,
) {
    let (sums, right) = (&mut sums[..B], &right[..B]);
    V::enabled(
        #[inline(always)]
        move || {
            let (sums, right) = (&mut sums[..B], &right[..B]);
            for part in 0..V::PARTS {
                let mut partial = [[V::Part::zeroed(); A]; B];
                for step in 0..steps.min(TILE_VECTORS) {
                    let mut lefts = [V::Part::zeroed(); A];
                    for a in 0..A {
                        let x = left[a][step].part(part);
                        lefts[a] = if WEIGHS { weights[step].part(part) * x } else { x };
                    }
                    // The side with fewer columns is held in registers, while the other side is
                    // streamed.
                    for outer in 0..A.max(B) {
                        for inner in 0..A.min(B) {
                            let (a, b) = if A < B { (inner, outer) } else { (outer, inner) };
                            let (x, y) = (lefts[a], right[b][step].part(part));
                            partial[b][a] = x.mul_add(y, partial[b][a]);
                        }
                    }
                }
                for b in 0..B {
                    for a in 0..A {
                        *sums[b][a].part_mut(part) = sums[b][a].part(part) + partial[b][a];
                    }
                }
            }
        },
    );
}

/// Adds `partial` to the first `N` accumulators.
#[inline(always)]
pub(super) fn add_each<V: SimdVector, const N: usize>(sums: &mut [V], partial: [V; N]) {
    for (sum, partial) in sums[..N].iter_mut().zip(partial) {
        *sum = *sum + partial;
    }
}

/// Sets `to` to the elementwise product of `a` and `b`.
pub(super) fn multiply<V: SimdVector>(
    to: &mut TileColumn<V>,
    a: &TileColumn<V>,
    b: &TileColumn<V>,
    steps: usize,
) {
    V::enabled(
        #[inline(always)]
        move || {
            (0..steps.min(TILE_VECTORS)).for_each(
                #[inline(always)]
                |i| to[i] = a[i] * b[i],
            )
        },
    );
}

/// The layout of a weighted Gram matrix X'WX among a kernel's accumulators. Its lower triangle is
/// computed two rows at a time, after the first row if the order is odd.
#[derive(Clone, Copy)]
pub(super) struct WeightedGram {
    pub order: usize,
}

impl WeightedGram {
    /// Returns the number of accumulators that the matrix takes.
    pub(crate) fn sums(self) -> usize {
        self.index(self.order, 0)
    }

    /// Returns the index of the accumulator of entry (i, j), for j <= i.
    pub(crate) fn index(self, i: usize, j: usize) -> usize {
        let odd = self.order % 2;
        let Some(later) = i.checked_sub(odd) else { return 0 };
        odd + 2 * (later / 2) * (later / 2 + 1 + odd) + 2 * j + later % 2
    }

    /// Adds one tile's terms.
    pub(crate) fn add<V: SimdVector>(
        sums: &mut [V],
        columns: &[TileColumn<V>],
        weights: &TileColumn<V>,
        steps: usize,
    ) {
        let gram = Self { order: columns.len() };
        if gram.order % 2 == 1 {
            add_weighted_products::<V, 1, true>(
                sums,
                ([&columns[0]], weights),
                &columns[..1],
                steps,
            );
        }
        for i in (gram.order % 2..gram.order).step_by(2) {
            let (sums, rows) = (&mut sums[gram.index(i, 0)..], [&columns[i], &columns[i + 1]]);
            add_weighted_products::<V, 2, true>(sums, (rows, weights), &columns[..i + 2], steps);
        }
    }
}
