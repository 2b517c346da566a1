//! The innermost loop of the product: a few columns times a few registers of variants, over one block.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::compiler_fence;

use bytemuck::{Pod, cast_slice, cast_slice_mut};

use super::columns::{BLOCK, Precision};
use crate::simd::register::{Register, prefetch_line, prefetch_near};

/// The most columns in a panel.
pub(super) const MAX_PANEL_COLUMNS: usize = 6;
/// The most registers of variants that a panel is multiplied by at once.
pub(super) const MAX_STRIP_REGISTERS: usize = 4;
/// The number of addresses from which a panel prefetches, two in each turn.
pub(super) const PREFETCH_STREAMS: usize = 8;
/// The number of steps in one *turn* of a loop. Beside a busy hyperthread, every instruction takes time from the
/// products, so these share their prefetches and their counting.
const TURN_STEPS: usize = 4;

/// Repeats `$body` with the constant `$index` from 0 to below `$count`, which is at most 6. The compiler
/// does not always unroll a loop early enough to keep the sums in registers.
macro_rules! unrolled {
    ($index:ident < $count:expr, $body:expr) => {
        unrolled!($index < $count, $body, 0 1 2 3 4 5)
    };
    ($index:ident < $count:expr, $body:expr, $($value:literal)*) => {{$({
        let $index: usize = $value;
        if $index < $count {
            $body;
        }
    })*}};
}
pub(super) use unrolled;

/// One block of `C` columns.
pub(super) struct Panel<'a, O: Operand, const C: usize> {
    pub values: [&'a [O::Item]; C],
    pub steps: [&'a f64; C],
    /// Where the columns of a later panel start.
    pub upcoming: &'a [*const u8; PREFETCH_STREAMS],
}

/// One block of one plane, and a panel's sums, from some register of variants on.
pub(super) struct Strip<'a, V> {
    pub plane: &'a [V],
    /// The distance to the next register of variants in `plane`.
    pub stride: usize,
    pub sums: &'a mut [V],
    /// The distance to the next column in `sums`.
    pub column_stride: usize,
    /// Where some of the next panel's sums lie.
    pub later_sums: *const V,
}

impl<O: Operand, const C: usize> Panel<'_, O, C> {
    /// Adds the products with the strip's first `K` registers of variants.
    #[inline(always)]
    pub(super) fn multiply<V: Register, const K: usize>(&self, strip: Strip<V>) {
        V::enabled(
            #[inline(always)]
            || {
                let Strip { plane, stride, sums, column_stride, later_sums } = strip;
                let (mut planes, mut values) = ([plane; K], self.values);
                unrolled!(k < K, planes[k] = &plane[k * stride..][..O::STEPS]);
                unrolled!(c < C, values[c] = &values[c][..O::STEPS]);
                for part in 0..O::STEPS / O::STEPS_PER_SUM {
                    let mut partial = [[[V::zeroed(); 2]; K]; C];
                    let turns = O::STEPS_PER_SUM / TURN_STEPS;
                    for turn in (0..turns).map(|turn| part * turns + turn) {
                        self.prefetch(turn, later_sums);
                        unrolled!(step < TURN_STEPS, {
                            // The compiler would otherwise load later steps early, and run out of registers.
                            compiler_fence(SeqCst);
                            let (step, mut loaded) =
                                (turn * TURN_STEPS + step, [[V::zeroed(); 2]; K]);
                            unrolled!(k < K, loaded[k] = O::load(&planes[k][step]));
                            unrolled!(c < C, {
                                let value = O::splat(values[c][step]);
                                unrolled!(
                                    k < K,
                                    partial[c][k] = O::add(partial[c][k], loaded[k], value)
                                );
                            });
                        });
                    }
                    add_block_sums::<V, O, C, K>(partial, self.steps, (sums, column_stride));
                }
            },
        );
    }

    /// Prefetches one turn's share of a later panel's columns, and of 64 registers of sums.
    #[inline(always)]
    fn prefetch<V: Register>(&self, turn: usize, later_sums: *const V) {
        for stream in self.upcoming.as_chunks::<2>().0[turn % (PREFETCH_STREAMS / 2)] {
            prefetch_line(stream, turn * TURN_STEPS * size_of::<O::Item>());
        }
        let bytes = TURN_STEPS * size_of::<V>() * 64 / O::STEPS;
        unrolled!(line < bytes.div_ceil(64), prefetch_near(later_sums, turn * bytes + 64 * line));
    }

    /// Returns each column's product of its block's two halves. They must be words.
    #[inline(always)]
    pub(super) fn halves_products<V: Register>(&self) -> [i32; C] {
        V::enabled(
            #[inline(always)]
            || {
                let mut products = [0; C];
                unrolled!(c < winograd_columns(C), {
                    let words: &[u8] = cast_slice(self.values[c]);
                    let lanes = [halves_product::<V>(cast_slice(&words[..2 * BLOCK]))];
                    products[c] = cast_slice(&lanes).iter().copied().fold(0, i32::wrapping_add);
                });
                products
            },
        )
    }

    /// Gives the bits of [`multiply`](Self::multiply) for words, with a third fewer multiplications.
    ///
    /// This is Winograd's inner product (1968). For a plane's halves a and a', and a column's b and b',
    /// `a b + a' b'` is `(a - b') (b - a') + a a' + b b'`. The last two are the [`halves_product`]s, which
    /// serve many products. The differences must fit in words.
    #[inline(always)]
    pub(super) fn multiply_halves<V: Register, const K: usize>(
        &self,
        strip: Strip<V>,
        (of_planes, of_columns): (&[V], &[i32; C]),
    ) {
        V::enabled(
            #[inline(always)]
            || {
                let Strip { plane, stride, sums, column_stride, later_sums } = strip;
                let (mut planes, mut values) = ([plane; K], self.values);
                unrolled!(k < K, planes[k] = &plane[k * stride..][..O::STEPS]);
                unrolled!(c < C, values[c] = &values[c][..O::STEPS]);
                let mut partial = [[[V::zeroed(); 2]; K]; C];
                unrolled!(c < winograd_columns(C), {
                    let of_column = V::splat(of_columns[c] as u32);
                    unrolled!(k < K, partial[c][k][0] = of_planes[k].add_i32(of_column));
                });
                for turn in 0..O::STEPS / TURN_STEPS {
                    self.prefetch(turn, later_sums);
                    unrolled!(step < TURN_STEPS / 2, {
                        let (step, mut loaded) =
                            (turn * TURN_STEPS / 2 + step, [[V::zeroed(); 2]; K]);
                        let later = step + O::STEPS / 2;
                        unrolled!(k < K, loaded[k] = [planes[k][step], planes[k][later]]);
                        unrolled!(c < C, {
                            let b: [V; 2] = [O::splat(values[c][step]), O::splat(values[c][later])];
                            unrolled!(k < K, {
                                let (sum, a) = (&mut partial[c][k][0], loaded[k]);
                                *sum = match c < winograd_columns(C) {
                                    true => sum.dot_words(a[0].sub_i16(b[1]), b[0].sub_i16(a[1])),
                                    false => sum.dot_words(a[0], b[0]).dot_words(a[1], b[1]),
                                };
                            });
                        });
                    });
                }
                add_block_sums::<V, O, C, K>(partial, self.steps, (sums, column_stride));
            },
        );
    }
}

/// Adds a block's sums to the running ones, whose columns are `column_stride` apart.
#[inline(always)]
pub(super) fn add_block_sums<V: Register, O: Operand, const C: usize, const K: usize>(
    partial: [[[V; 2]; K]; C],
    steps: [&f64; C],
    (sums, column_stride): (&mut [V], usize),
) {
    let sums = &mut sums[..(C - 1) * column_stride + 2 * K];
    unrolled!(c < C, {
        let (step, sums) = (V::splat_f64(*steps[c]), &mut sums[c * column_stride..][..2 * K]);
        unrolled!(k < K, {
            let halves = O::finish(partial[c][k]);
            unrolled!(
                half < 2,
                sums[2 * k + half] = halves[half].fma_f64(step, sums[2 * k + half])
            );
        });
    });
}

/// Returns how many of a panel's columns use Winograd's product. With two thirds, the adders and the
/// multipliers are equally busy.
const fn winograd_columns(columns: usize) -> usize {
    (2 * columns + 1) / 3
}

/// Multiplies the first half of some registers of words by the second.
#[inline(always)]
pub(super) fn halves_product<V: Register>(words: &[V]) -> V {
    let ((first, second), mut sums) = (words.split_at(words.len() / 2), [V::zeroed(); 4]);
    for (a, b) in first.as_chunks::<4>().0.iter().zip(second.as_chunks::<4>().0) {
        for i in 0..4 {
            sums[i] = sums[i].dot_words(a[i], b[i]);
        }
    }
    sums[0].add_i32(sums[1]).add_i32(sums[2].add_i32(sums[3]))
}

/// The way in which one precision is multiplied. Integers use the first of each two registers.
pub(super) trait Operand {
    const PRECISION: Precision;
    /// A column's values for the samples of one step.
    type Item: Pod;
    /// The number of steps in a block.
    const STEPS: usize = Self::PRECISION.block_bytes() / size_of::<Self::Item>();
    /// The number of steps after which the sums are added to the running ones.
    const STEPS_PER_SUM: usize = Self::STEPS;
    /// The number of accumulators for one register of variants and one column.
    const SUMS: usize = 1;

    /// Converts the block of a column that starts `from`, and is stored in a lower precision.
    fn convert(_from: (&[u8], Precision), _to: &mut [u8]) {
        unreachable!("the plane has only columns of its own precision")
    }

    fn splat<V: Register>(item: Self::Item) -> V;
    fn add<V: Register>(sums: [V; 2], plane: [V; 2], column: V) -> [V; 2];

    #[inline(always)]
    fn load<V: Register>(plane: &V) -> [V; 2] {
        [*plane; 2]
    }

    /// Converts a block's sums to float64.
    #[inline(always)]
    fn finish<V: Register>(sums: [V; 2]) -> [V; 2] {
        sums[0].i32_to_f64()
    }
}

pub(super) struct Bytes;

impl Operand for Bytes {
    const PRECISION: Precision = Precision::Byte;
    type Item = u32;

    #[inline(always)]
    fn splat<V: Register>(item: u32) -> V {
        V::splat(item)
    }

    #[inline(always)]
    fn add<V: Register>(sums: [V; 2], plane: [V; 2], column: V) -> [V; 2] {
        [sums[0].dot_bytes(plane[0], column), sums[1]]
    }
}

pub(super) struct Words;

impl Operand for Words {
    const PRECISION: Precision = Precision::Word;
    type Item = u32;

    #[inline(always)]
    fn convert((from, _): (&[u8], Precision), to: &mut [u8]) {
        map_block(from, to, |byte: i8| i16::from(byte));
    }

    #[inline(always)]
    fn splat<V: Register>(item: u32) -> V {
        V::splat(item)
    }

    #[inline(always)]
    fn add<V: Register>(sums: [V; 2], plane: [V; 2], column: V) -> [V; 2] {
        [sums[0].dot_words(plane[0], column), sums[1]]
    }
}

/// Float32, for columns of weights.
pub(super) struct Singles;

impl Operand for Singles {
    const PRECISION: Precision = Precision::Single;
    type Item = f32;
    /// The slack of a row's information is in proportion to this.
    const STEPS_PER_SUM: usize = 32;

    #[inline(always)]
    fn splat<V: Register>(item: f32) -> V {
        V::splat_f32(item)
    }

    #[inline(always)]
    fn add<V: Register>(sums: [V; 2], plane: [V; 2], column: V) -> [V; 2] {
        [plane[0].fma_f32(column, sums[0]), sums[1]]
    }

    #[inline(always)]
    fn finish<V: Register>(sums: [V; 2]) -> [V; 2] {
        sums[0].f32_to_f64()
    }
}

pub(super) struct Doubles;

impl Operand for Doubles {
    const PRECISION: Precision = Precision::Double;
    type Item = f64;
    const SUMS: usize = 2;

    #[inline(always)]
    fn convert((from, precision): (&[u8], Precision), to: &mut [u8]) {
        match precision {
            Precision::Byte => map_block(from, to, |byte: i8| f64::from(byte)),
            _ => map_block(from, to, |word: i16| f64::from(word)),
        }
    }

    #[inline(always)]
    fn splat<V: Register>(item: f64) -> V {
        V::splat_f64(item)
    }

    #[inline(always)]
    fn add<V: Register>(sums: [V; 2], plane: [V; 2], column: V) -> [V; 2] {
        [plane[0].fma_f64(column, sums[0]), plane[1].fma_f64(column, sums[1])]
    }

    #[inline(always)]
    fn load<V: Register>(plane: &V) -> [V; 2] {
        plane.f32_to_f64()
    }

    #[inline(always)]
    fn finish<V: Register>(sums: [V; 2]) -> [V; 2] {
        sums
    }
}

#[inline(always)]
fn map_block<A: Pod, B: Pod>(from: &[u8], to: &mut [u8], convert: impl Fn(A) -> B) {
    let (from, to) = (&cast_slice(from)[..BLOCK], &mut cast_slice_mut(to)[..BLOCK]);
    to.iter_mut().zip(from).for_each(|(to, &from)| *to = convert(from));
}

#[cfg(test)]
mod tests {
    use cofit_genotypes::SimdLevel;

    use super::*;
    use crate::first_read::product::MAX_SHORT_WORD;
    use crate::simd::register::{Aligned, OnRegisters, with_registers};

    /// Multiplies words, many of them at their limits, in both ways.
    struct BothProducts;

    impl OnRegisters for BothProducts {
        type Output = [Vec<f64>; 2];

        fn run<V: Register>(self) -> Self::Output {
            let mut rng = fastrand::Rng::with_seed(1);
            let mut draw = |count: usize, top: i16| {
                let mut words = Aligned::zeros::<i16>(count);
                words.view_mut().fill_with(|| rng.i16(..).clamp(-top, top));
                words
            };
            let plane = draw(BLOCK * V::LANES, MAX_SHORT_WORD as i16);
            let columns = [(); 4].map(|()| draw(BLOCK, MAX_SHORT_WORD as i16 - 1));
            let panel = Panel::<Words, 4> {
                values: columns.each_ref().map(Aligned::view),
                steps: [&1.0; 4],
                upcoming: &[std::ptr::null(); PREFETCH_STREAMS],
            };
            let halves = (&[halves_product::<V>(plane.view())][..], &panel.halves_products::<V>());
            [false, true].map(|by_winograd| {
                let sums = &mut [V::zeroed(); 8];
                let strip = Strip {
                    plane: plane.view(),
                    stride: 0,
                    sums,
                    column_stride: 2,
                    later_sums: std::ptr::null(),
                };
                match by_winograd {
                    true => panel.multiply_halves::<V, 1>(strip, halves),
                    false => panel.multiply::<V, 1>(strip),
                }
                cast_slice(sums).to_vec()
            })
        }
    }

    #[test]
    fn winograds_product_is_the_plain_one_on_any_processor() {
        for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
            let [plain, by_winograd] = with_registers(level, BothProducts);
            assert!(plain == by_winograd && !plain.contains(&0.0), "{level:?}");
        }
    }
}
