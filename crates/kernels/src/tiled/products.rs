//! The two matrix products that every kernel is made of, on columns that sit in the L1 cache.

use crate::simd::Lanes;

/// The vectors in a column. Few enough that a tile fits the cache, and that a float32 sum over a
/// column keeps nearly all its bits.
pub(super) const STEPS: usize = 32;

pub(super) type Column<V> = [V; STEPS];

/// `target = Σ coefficients[j] columns[j]`, on the first `steps` vectors.
pub(super) fn write_combination<V: Lanes>(
    target: &mut Column<V>,
    coefficients: &[V::Real],
    columns: &[Column<V>],
    steps: usize,
) {
    combine::<V, 1, false>(
        std::array::from_mut(target),
        coefficients.as_chunks().0,
        columns,
        steps,
    );
}

/// The variants that go through a product together, so that each load serves several.
pub(super) const GROUP: usize = 4;

/// `targets[a] = Σ coefficients[j][a] columns[j]`, or `+=` if it `ADDS`.
pub(super) fn combine<V: Lanes, const G: usize, const ADDS: bool>(
    targets: &mut [Column<V>; G],
    coefficients: &[[V::Real; G]],
    columns: &[Column<V>],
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

/// Columns are used in runs of `R` vectors, which keeps `G R` additions in flight.
#[inline(always)]
fn combine_in_runs<V: Lanes, const G: usize, const R: usize, const ADDS: bool>(
    targets: &mut [Column<V>; G],
    coefficients: &[[V::Real; G]],
    columns: &[Column<V>],
    steps: usize,
) {
    for run in 0..steps.div_ceil(R).min(STEPS / R) {
        let mut sums = [[V::zeroed(); R]; G];
        for a in 0..if ADDS { G } else { 0 } {
            sums[a] = targets[a].as_chunks().0[run];
        }
        for (factors, column) in coefficients.iter().zip(columns) {
            let part: [V; R] = column.as_chunks().0[run];
            for a in 0..G {
                for step in 0..R {
                    sums[a][step] = part[step].mul_add(V::splat(factors[a]), sums[a][step]);
                }
            }
        }
        for a in 0..G {
            targets[a].as_chunks_mut().0[run] = sums[a];
        }
    }
}

/// `sums[j][a] += left[a] · right[j]`, lane by lane.
pub(super) fn add_products<V: Lanes, const A: usize>(
    sums: &mut [V],
    left: [&Column<V>; A],
    mut right: &[Column<V>],
    steps: usize,
) {
    let mut sums = sums.as_chunks_mut::<A>().0;
    let widest = if A == 1 { 14 } else { (V::SUMS / A).min(8) };
    while !right.is_empty() {
        let width = right.len().div_ceil(right.len().div_ceil(widest));
        macro_rules! blocks {
            ($($width:literal)*) => {
                match width {
                    $($width if $width <= widest => block::<V, A, $width>(sums, left, right, steps),)*
                    _ => unreachable!("no block is that wide"),
                }
            };
        }
        blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14);
        (sums, right) = (&mut sums[width..], &right[width..]);
    }
}

#[inline(always)]
fn block<V: Lanes, const A: usize, const B: usize>(
    sums: &mut [[V; A]],
    left: [&Column<V>; A],
    right: &[Column<V>],
    steps: usize,
) {
    let (sums, right) = (&mut sums[..B], &right[..B]);
    V::enabled(
        #[inline(always)]
        move || {
            let (sums, right) = (&mut sums[..B], &right[..B]);
            let mut fresh = [[V::zeroed(); A]; B];
            for step in 0..steps.min(STEPS) {
                // The fewer columns' terms are held in registers, while the others pass.
                if A < B {
                    for b in 0..B {
                        for a in 0..A {
                            fresh[b][a] = left[a][step].mul_add(right[b][step], fresh[b][a]);
                        }
                    }
                } else {
                    for a in 0..A {
                        for b in 0..B {
                            fresh[b][a] = left[a][step].mul_add(right[b][step], fresh[b][a]);
                        }
                    }
                }
            }
            for b in 0..B {
                add_each(&mut sums[b], fresh[b]);
            }
        },
    );
}

#[inline(always)]
pub(super) fn add_each<V: Lanes, const N: usize>(sums: &mut [V], fresh: [V; N]) {
    for (sum, fresh) in sums[..N].iter_mut().zip(fresh) {
        *sum = *sum + fresh;
    }
}

pub(super) fn multiply<V: Lanes>(to: &mut Column<V>, a: &Column<V>, b: &Column<V>, steps: usize) {
    V::enabled(
        #[inline(always)]
        move || {
            (0..steps.min(STEPS)).for_each(
                #[inline(always)]
                |i| to[i] = a[i] * b[i],
            )
        },
    );
}

/// The weighted products of columns with each other, computed two rows at a time.
pub(super) struct Gram {
    pub order: usize,
}

impl Gram {
    pub fn sums(&self) -> usize {
        Self::start_of(self.order.next_multiple_of(2))
    }

    /// Where the sums of the pair of rows that holds row `i` start.
    fn start_of(i: usize) -> usize {
        2 * (i / 2) * (i / 2 + 1)
    }

    /// Where entry (i, j) is among the sums, for j <= i.
    pub fn place(i: usize, j: usize) -> usize {
        Self::start_of(i) + 2 * j + i % 2
    }

    pub fn add<V: Lanes>(
        sums: &mut [V],
        columns: &[Column<V>],
        weights: &Column<V>,
        [upper, lower]: &mut [Column<V>; 2],
        steps: usize,
    ) {
        for i in (0..columns.len()).step_by(2) {
            let next = (i + 1).min(columns.len() - 1);
            multiply(upper, weights, &columns[i], steps);
            multiply(lower, weights, &columns[next], steps);
            add_products(&mut sums[Self::start_of(i)..], [upper, lower], &columns[..=next], steps);
        }
    }
}
