//! The loops over people, in the widest vectors that the processor has.

use pulp::{Arch, Simd, WithSimd};

use super::Matrix;

pub(super) const BLOCK_PEOPLE: usize = 256;

/// One column's values for a block of people, padded with zeros.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Strip(pub [f64; BLOCK_PEOPLE]);

impl Strip {
    pub const ZERO: Self = Self([0.0; BLOCK_PEOPLE]);
}

/// Adds the block's products to the upper triangle of `gram`.
pub(super) fn add_gram(block: &[Strip], gram: &mut Matrix) {
    Arch::new().dispatch(AddGram(block, gram));
}

struct AddGram<'a>(&'a [Strip], &'a mut Matrix);

impl WithSimd for AddGram<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self(block, gram) = self;
        let vectors = BLOCK_PEOPLE * size_of::<f64>() / size_of::<S::f64s>();
        let strip = |at: usize| &S::as_simd_f64s(&block[at.min(block.len() - 1)].0).0[..vectors];
        for j in (0..block.len()).step_by(3) {
            for i in (0..=j).step_by(3) {
                let left = [strip(i), strip(i + 1), strip(i + 2)];
                let right = [strip(j), strip(j + 1), strip(j + 2)];
                let mut sums = [simd.splat_f64s(0.0); 9];
                for v in 0..vectors {
                    for (t, sum) in sums.iter_mut().enumerate() {
                        *sum = simd.mul_add_e_f64s(left[t % 3][v], right[t / 3][v], *sum);
                    }
                }
                for (t, sum) in sums.into_iter().enumerate() {
                    let (row, column) = (i + t % 3, j + t / 3);
                    if row <= column && column < block.len() {
                        gram[(row, column)] += simd.reduce_sum_f64s(sum);
                    }
                }
            }
        }
    }
}

/// Writes `(values - less - shift) / unit` where `wanted` is one, and zero elsewhere.
pub(super) fn select(
    values: &[f64],
    less: Option<&[f64]>,
    shift: f64,
    unit: f64,
    wanted: &Strip,
    into: &mut Strip,
) {
    let (less, factor) = (less.unwrap_or(&Strip::ZERO.0), 1.0 / unit);
    into.0[values.len().min(less.len()).min(BLOCK_PEOPLE)..].fill(0.0);
    Arch::new().dispatch(
        #[inline(always)]
        || {
            for ((x, wanted), (value, less)) in
                into.0.iter_mut().zip(&wanted.0).zip(values.iter().zip(less))
            {
                *x = (value - less - shift) * (factor * wanted);
            }
        },
    );
}

/// Writes the block's combination for each column of `mix`.
pub(super) fn combine(block: &[Strip], mix: &Matrix, into: &mut [Strip]) {
    Arch::new().dispatch(
        #[inline(always)]
        || {
            for (j, combined) in into.iter_mut().enumerate() {
                *combined = Strip::ZERO;
                for (strip, &weight) in block.iter().zip(mix.column(j)) {
                    if weight != 0.0 {
                        combined.0.iter_mut().zip(&strip.0).for_each(|(c, x)| *c += weight * x);
                    }
                }
            }
        },
    );
}

/// The largest sum of squares that one person has in the block.
pub(super) fn longest_row(block: &[Strip]) -> f64 {
    Arch::new().dispatch(
        #[inline(always)]
        || {
            let mut squares = Strip::ZERO;
            for strip in block {
                squares.0.iter_mut().zip(&strip.0).for_each(|(square, x)| *square += x * x);
            }
            // Non-negative numbers sort as their bits do, with NaN on top.
            f64::from_bits(squares.0.iter().fold(0, |most, square| most.max(square.to_bits())))
        },
    )
}

pub(super) fn dot(a: &[f64], b: &[f64]) -> f64 {
    Arch::new().dispatch(
        #[inline(always)]
        || {
            let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<32>(), b[..a.len()].as_chunks::<32>());
            let mut sums = [0.0; 32];
            for (a, b) in a.iter().zip(b) {
                (0..32).for_each(|lane| sums[lane] += a[lane] * b[lane]);
            }
            sums.iter().sum::<f64>() + a_rest.iter().zip(b_rest).map(|(a, b)| a * b).sum::<f64>()
        },
    )
}
