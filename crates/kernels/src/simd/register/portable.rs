//! Implements [`Register`] with plain arrays, which the compiler maps to the target's baseline vector
//! instructions.

use std::array::from_fn;

use bytemuck::{Pod, Zeroable, cast};
use cofit_genotypes::SimdLevel;

use super::{MAX_REGISTER_LANES, Register};

/// Adding this to a small float32 rounds it to an integer, which is left in the lowest bits.
const ROUNDER: f32 = 1.5 * (1 << 23) as f32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub(super) struct Portable([u32; 4]);

/// Defines methods that combine two registers lane by lane, as arrays of the given type.
macro_rules! lanewise {
    ($($name:ident: $array:ty, |$a:ident, $b:ident| $result:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, other: Self) -> Self {
            let (first, second): ($array, $array) = (cast(self), cast(other));
            cast::<$array, _>(from_fn(|lane| {
                let ($a, $b) = (first[lane], second[lane]);
                $result
            }))
        }
    )*};
}

impl Register for Portable {
    const LEVEL: SimdLevel = SimdLevel::Portable;
    const LANES: usize = 4;

    #[inline(never)]
    fn enabled<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    #[inline(always)]
    fn splat(bits: u32) -> Self {
        Self([bits; 4])
    }

    #[inline(always)]
    fn splat_f64(value: f64) -> Self {
        cast([value; 2])
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self; MAX_REGISTER_LANES]) {
        let columns: [Self; 4] = from_fn(|i| Self(from_fn(|j| rows[j].0[i])));
        rows[..4].copy_from_slice(&columns);
    }

    lanewise! {
        and: [u32; 4], |a, b| a & b;
        clear_in: [u32; 4], |a, b| !a & b;
        blend_words: [u32; 4], |a, b| a & 0xffff | b & 0xffff_0000;
        add_i32: [i32; 4], |a, b| a.wrapping_add(b);
        sub_i16: [i16; 8], |a, b| a.wrapping_sub(b);
        mul_high_i16: [i16; 8], |a, b| ((i32::from(a) * i32::from(b)) >> 16) as i16;
        equals_i16: [i16; 8], |a, b| -i16::from(a == b);
        exceeds_i16: [i16; 8], |a, b| -i16::from(a > b);
        equals_i32: [i32; 4], |a, b| -i32::from(a == b);
        add_f32: [f32; 4], |a, b| a + b;
        mul_f32: [f32; 4], |a, b| a * b;
        max_f32: [f32; 4], |a, b| if a > b { a } else { b };
    }

    #[inline(always)]
    fn signs_i16(self) -> u32 {
        cast::<_, [u16; 8]>(self)
            .iter()
            .rev()
            .fold(0, |bits, word| bits << 1 | u32::from(word >> 15))
    }

    #[inline(always)]
    fn high_words(self) -> Self {
        Self(self.0.map(|lane| lane >> 16))
    }

    #[inline(always)]
    fn fma_f32(self, factor: Self, addend: Self) -> Self {
        let [a, b, c]: [[f32; 4]; 3] = cast([self, factor, addend]);
        cast::<[f32; 4], _>(from_fn(|lane| a[lane].mul_add(b[lane], c[lane])))
    }

    #[inline(always)]
    fn fma_f64(self, factor: Self, addend: Self) -> Self {
        let [a, b, c]: [[f64; 2]; 3] = cast([self, factor, addend]);
        cast::<[f64; 2], _>(from_fn(|lane| a[lane].mul_add(b[lane], c[lane])))
    }

    #[inline(always)]
    fn i32_to_f32(self) -> Self {
        cast(self.0.map(|lane| lane as i32 as f32))
    }

    #[inline(always)]
    fn f32_to_i32(self) -> Self {
        self.add_f32(Self::splat_f32(ROUNDER))
            .add_i32(Self::splat(ROUNDER.to_bits().wrapping_neg()))
    }

    #[inline(always)]
    fn i32_to_f64(self) -> [Self; 2] {
        cast(self.0.map(|lane| f64::from(lane as i32)))
    }

    #[inline(always)]
    fn f32_to_f64(&self) -> [Self; 2] {
        cast(self.0.map(|lane| f64::from(f32::from_bits(lane))))
    }

    #[inline(always)]
    fn pack_words([low, high]: [Self; 2]) -> Self {
        Self(from_fn(|lane| low.0[lane] & 0xffff | high.0[lane] << 16))
    }

    #[inline(always)]
    fn dot_words(self, a: Self, b: Self) -> Self {
        let [a, b]: [[i16; 8]; 2] = cast([a, b]);
        let products: [i32; 8] = from_fn(|word| i32::from(a[word]) * i32::from(b[word]));
        let pairs: [i32; 4] =
            from_fn(|lane| products[2 * lane].wrapping_add(products[2 * lane + 1]));
        self.add_i32(cast(pairs))
    }
}
