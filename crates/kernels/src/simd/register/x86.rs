//! Implements [`Register`] with AVX2, and with AVX-512 and its VNNI extension.
//!
//! Apart from the prefetch, every `unsafe` block here only applies instructions of its type's
//! instruction set to values, never to pointers. The parent module checks that the CPU has them.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, cast, cast_ref};
use cofit_genotypes::SimdLevel;

use super::{MAX_REGISTER_LANES, Register};

pub(super) fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("popcnt")
        && is_x86_feature_detected!("bmi1")
}

pub(super) fn has_vnni() -> bool {
    has_avx2()
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx2,fma,popcnt,bmi1")]
#[inline(never)]
fn with_avx2<R>(body: impl FnOnce() -> R) -> R {
    body()
}

#[target_feature(enable = "avx2,fma,popcnt,bmi1,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
#[inline(never)]
fn with_vnni<R>(body: impl FnOnce() -> R) -> R {
    body()
}

#[inline(always)]
pub(super) fn prefetch<const HINT: i32>(address: *const u8) {
    // SAFETY: every x86-64 has the instruction, and it never faults, whatever the address.
    unsafe { _mm_prefetch::<HINT>(address.cast()) }
}

/// Defines methods that each apply one instruction to `self` and the named registers.
macro_rules! instructions {
    ($($name:ident($($other:ident),*) $instruction:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, $($other: Self),*) -> Self {
            cast(unsafe { $instruction(cast(self), $(cast($other)),*) })
        }
    )*};
}

/// Interleaves the first `$half` rows with the next, by `$low` and `$high`. Doing that once for each
/// bit of a row's number makes a transpose.
macro_rules! interleave {
    ($rows:ident, $half:literal, |$a:ident, $b:ident| $low:expr, $high:expr) => {
        let before = *$rows;
        for i in 0..$half {
            let ($a, $b) = (before[i].0, before[i + $half].0);
            ($rows[2 * i].0, $rows[2 * i + 1].0) = unsafe { ($low, $high) };
        }
    };
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Vnni(__m512i);

/// This is assembly because the compiler splits the intrinsic into a product and a sum.
#[target_feature(enable = "avx512f,avx512vnni")]
#[inline]
fn dot_words_512(mut sum: __m512i, a: __m512i, b: __m512i) -> __m512i {
    unsafe {
        asm!(
            "vpdpwssd {}, {}, {}",
            inout(zmm_reg) sum, in(zmm_reg) a, in(zmm_reg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sum
}

/// Replaces the bytes of `into` that `mask` has by those of `from`, shuffled by `order`. This is assembly
/// because the compiler turns the intrinsic into several instructions.
#[target_feature(enable = "avx512f,avx512bw")]
#[inline]
fn insert_bytes(mut into: __m512i, mask: u64, from: __m512i, order: __m512i) -> __m512i {
    unsafe {
        asm!(
            "vpshufb {} {{{}}}, {}, {}",
            inout(zmm_reg) into, in(kreg) mask, in(zmm_reg) from, in(zmm_reg) order,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    into
}

/// Takes the bits that `mask` has from `chosen`, and the rest from `others`. This is assembly because the
/// compiler would load a mask register in each step of a loop.
#[target_feature(enable = "avx512f")]
#[inline]
fn blend_bits(mut chosen: __m512i, others: __m512i, mask: __m512i) -> __m512i {
    unsafe {
        asm!(
            "vpternlogd {}, {}, {}, 0xe4",
            inout(zmm_reg) chosen, in(zmm_reg) others, in(zmm_reg) mask,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    chosen
}

impl Register for Vnni {
    const LEVEL: SimdLevel = SimdLevel::Avx512;
    const LANES: usize = 16;
    const MULTIPLIES_BYTES: bool = true;

    #[inline(always)]
    fn enabled<R>(body: impl FnOnce() -> R) -> R {
        unsafe { with_vnni(body) }
    }

    /// AMD's cores have four vector pipes, of which two multiply. Intel's have two at this width.
    fn has_idle_adders() -> bool {
        // No other maker has this old extension.
        is_x86_feature_detected!("sse4a")
    }

    #[inline(always)]
    fn splat(bits: u32) -> Self {
        Self(unsafe { _mm512_set1_epi32(bits as i32) })
    }

    #[inline(always)]
    fn splat_f64(value: f64) -> Self {
        cast(unsafe { _mm512_set1_pd(value) })
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self; MAX_REGISTER_LANES]) {
        let low = cast([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let high = cast([8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31]);
        for _ in 0..4 {
            interleave!(
                rows,
                8,
                |a, b| _mm512_permutex2var_epi32(a, low, b),
                _mm512_permutex2var_epi32(a, high, b)
            );
        }
    }

    instructions! {
        and(other) _mm512_and_si512;
        clear_in(other) _mm512_andnot_si512;
        add_i32(other) _mm512_add_epi32;
        sub_i16(other) _mm512_sub_epi16;
        mul_high_i16(other) _mm512_mulhi_epi16;
        high_words() _mm512_srli_epi32::<16>;
        add_f32(other) _mm512_add_ps;
        mul_f32(other) _mm512_mul_ps;
        max_f32(other) _mm512_max_ps;
        fma_f32(factor, addend) _mm512_fmadd_ps;
        fma_f64(factor, addend) _mm512_fmadd_pd;
        i32_to_f32() _mm512_cvtepi32_ps;
        f32_to_i32() _mm512_cvtps_epi32;
        blend_bits(others, mask) _mm512_ternarylogic_epi32::<0xe4>;
        dot_words(a, b) dot_words_512;
        dot_bytes(unsigned, signed) _mm512_dpbusd_epi32;
    }

    #[inline(always)]
    fn blend_words(self, high: Self) -> Self {
        Self(unsafe { blend_bits(self.0, high.0, _mm512_set1_epi32(0xffff)) })
    }

    #[inline(always)]
    fn equals_i16(self, other: Self) -> Self {
        Self(unsafe { _mm512_movm_epi16(_mm512_cmpeq_epi16_mask(self.0, other.0)) })
    }

    #[inline(always)]
    fn exceeds_i16(self, other: Self) -> Self {
        Self(unsafe { _mm512_movm_epi16(_mm512_cmpgt_epi16_mask(self.0, other.0)) })
    }

    #[inline(always)]
    fn signs_i16(self) -> u32 {
        unsafe { _mm512_movepi16_mask(self.0) }
    }

    #[inline(always)]
    fn equals_i32(self, other: Self) -> Self {
        Self(unsafe { _mm512_movm_epi32(_mm512_cmpeq_epi32_mask(self.0, other.0)) })
    }

    #[inline(always)]
    fn i32_to_f64(self) -> [Self; 2] {
        let [low, high] = cast(self);
        cast(unsafe { [_mm512_cvtepi32_pd(low), _mm512_cvtepi32_pd(high)] })
    }

    #[inline(always)]
    fn f32_to_f64(&self) -> [Self; 2] {
        let halves: &[__m256; 2] = cast_ref(self);
        cast(unsafe { [_mm512_cvtps_pd(halves[0]), _mm512_cvtps_pd(halves[1])] })
    }

    #[inline(always)]
    fn pack_words([low, high]: [Self; 2]) -> Self {
        let order = cast([[0x0100_0100u32, 0x0504_0504, 0x0908_0908, 0x0d0c_0d0c]; 4]);
        Self(unsafe { insert_bytes(low.0, 0xcccc_cccc_cccc_cccc, high.0, order) })
    }

    #[inline(always)]
    fn pack_bytes([a, b, c, d]: [Self; 4]) -> Self {
        let order = cast([[0u32, 0x0404_0404, 0x0808_0808, 0x0c0c_0c0c]; 4]);
        let first = 0x1111_1111_1111_1111;
        let two = unsafe { insert_bytes(a.0, first << 1, b.0, order) };
        let three = unsafe { insert_bytes(two, first << 2, c.0, order) };
        Self(unsafe { insert_bytes(three, first << 3, d.0, order) })
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Avx2(__m256i);

/// This is assembly because the compiler reorders the sums, and then runs out of registers.
#[target_feature(enable = "avx2")]
#[inline]
fn dot_words_256(mut sum: __m256i, a: __m256i, b: __m256i) -> __m256i {
    unsafe {
        asm!(
            "vpmaddwd {product}, {a}, {b}",
            "vpaddd {sum}, {sum}, {product}",
            sum = inout(ymm_reg) sum, a = in(ymm_reg) a, b = in(ymm_reg) b, product = out(ymm_reg) _,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sum
}

impl Register for Avx2 {
    const LEVEL: SimdLevel = SimdLevel::Avx2;
    const LANES: usize = 8;

    #[inline(always)]
    fn enabled<R>(body: impl FnOnce() -> R) -> R {
        unsafe { with_avx2(body) }
    }

    #[inline(always)]
    fn splat(bits: u32) -> Self {
        Self(unsafe { _mm256_set1_epi32(bits as i32) })
    }

    #[inline(always)]
    fn splat_f64(value: f64) -> Self {
        cast(unsafe { _mm256_set1_pd(value) })
    }

    /// AVX2 interleaves within each half of a register, so the halves are sorted out first.
    #[inline(always)]
    fn transpose(rows: &mut [Self; MAX_REGISTER_LANES]) {
        let before = *rows;
        for i in 0..4 {
            let (a, b) = (before[i].0, before[i + 4].0);
            rows[i].0 = unsafe { _mm256_permute2x128_si256::<0x20>(a, b) };
            rows[i + 4].0 = unsafe { _mm256_permute2x128_si256::<0x31>(a, b) };
        }
        for four in rows[..8].as_chunks_mut::<4>().0 {
            for _ in 0..2 {
                interleave!(
                    four,
                    2,
                    |a, b| _mm256_unpacklo_epi32(a, b),
                    _mm256_unpackhi_epi32(a, b)
                );
            }
        }
    }

    instructions! {
        and(other) _mm256_and_si256;
        clear_in(other) _mm256_andnot_si256;
        blend_words(other) _mm256_blend_epi16::<0xaa>;
        add_i32(other) _mm256_add_epi32;
        sub_i16(other) _mm256_sub_epi16;
        mul_high_i16(other) _mm256_mulhi_epi16;
        equals_i16(other) _mm256_cmpeq_epi16;
        exceeds_i16(other) _mm256_cmpgt_epi16;
        equals_i32(other) _mm256_cmpeq_epi32;
        high_words() _mm256_srli_epi32::<16>;
        add_f32(other) _mm256_add_ps;
        mul_f32(other) _mm256_mul_ps;
        max_f32(other) _mm256_max_ps;
        fma_f32(factor, addend) _mm256_fmadd_ps;
        fma_f64(factor, addend) _mm256_fmadd_pd;
        i32_to_f32() _mm256_cvtepi32_ps;
        f32_to_i32() _mm256_cvtps_epi32;
        dot_words(a, b) dot_words_256;
    }

    #[inline(always)]
    fn i32_to_f64(self) -> [Self; 2] {
        let [low, high] = cast(self);
        cast(unsafe { [_mm256_cvtepi32_pd(low), _mm256_cvtepi32_pd(high)] })
    }

    #[inline(always)]
    fn f32_to_f64(&self) -> [Self; 2] {
        let halves: &[__m128; 2] = cast_ref(self);
        cast(unsafe { [_mm256_cvtps_pd(halves[0]), _mm256_cvtps_pd(halves[1])] })
    }

    #[inline(always)]
    fn signs_i16(self) -> u32 {
        let [low, high] = cast(self);
        unsafe { _mm_movemask_epi8(_mm_packs_epi16(low, high)) as u32 }
    }

    #[inline(always)]
    fn pack_words([low, high]: [Self; 2]) -> Self {
        Self(unsafe { _mm256_blend_epi16::<0xaa>(low.0, _mm256_slli_epi32::<16>(high.0)) })
    }
}
