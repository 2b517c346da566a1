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

    /// The rows that so many people take up, in whole vectors of any processor.
    pub fn padded(people: usize) -> usize {
        people.next_multiple_of(8)
    }

    /// Becomes one at each bit that is set, and zero elsewhere.
    pub fn spread(&mut self, words: [u64; BLOCK_PEOPLE / 64]) {
        Arch::new().dispatch(
            #[inline(always)]
            || {
                for (ones, word) in self.0.as_chunks_mut::<64>().0.iter_mut().zip(words) {
                    (0..64)
                        .for_each(|bit| ones[bit] = if word & 1 << bit == 0 { 0.0 } else { 1.0 });
                }
            },
        );
    }
}

/// Adds the products in the block's first `rows` to the upper triangle of `gram`.
pub(super) fn add_gram(block: &[Strip], rows: usize, gram: &mut Matrix) {
    Arch::new().dispatch(AddGram(block, rows, gram));
}

struct AddGram<'a>(&'a [Strip], usize, &'a mut Matrix);

impl WithSimd for AddGram<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self(block, rows, gram) = self;
        let vectors = rows * size_of::<f64>() / size_of::<S::f64s>();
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

/// The largest sum of squares that one of the block's first `rows` has.
pub(super) fn longest_row(block: &[Strip], rows: usize) -> f64 {
    Arch::new().dispatch(
        #[inline(always)]
        || {
            let mut squares = Strip::ZERO;
            for strip in block {
                squares.0[..rows].iter_mut().zip(&strip.0).for_each(|(square, x)| *square += x * x);
            }
            // Non-negative numbers sort as their bits do, with NaN on top.
            f64::from_bits(squares.0.iter().fold(0, |most, square| most.max(square.to_bits())))
        },
    )
}

/// The sum of `(values - shift) * strip`, where the strip is zero if the values have ended.
pub(super) fn dot_about(values: &[f64], shift: f64, strip: &Strip) -> f64 {
    match values.first_chunk() {
        Some(values) => Arch::new().dispatch(DotAbout(values, shift, strip)),
        None => values.iter().zip(&strip.0).map(|(value, x)| (value - shift) * x).sum(),
    }
}

struct DotAbout<'a>(&'a [f64; BLOCK_PEOPLE], f64, &'a Strip);

impl WithSimd for DotAbout<'_> {
    type Output = f64;

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) -> f64 {
        let Self(values, shift, strip) = self;
        let (shift, mut sums) = (simd.splat_f64s(shift), [simd.splat_f64s(0.0); 4]);
        let [values, strip] = [values, &strip.0].map(|x| S::as_simd_f64s(x).0.as_chunks::<4>().0);
        for (values, strip) in values.iter().zip(strip) {
            for t in 0..4 {
                sums[t] = simd.mul_add_e_f64s(simd.sub_f64s(values[t], shift), strip[t], sums[t]);
            }
        }
        let [a, b, c, d] = sums;
        simd.reduce_sum_f64s(simd.add_f64s(simd.add_f64s(a, b), simd.add_f64s(c, d)))
    }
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
