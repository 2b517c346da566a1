//! Implements the vector traits with AVX2 and AVX-512 intrinsics.
//!
//! Apart from the prefetch, every `unsafe` block here only applies instructions of its type's
//! instruction set to values, never to pointers. The parent module checks that the CPU has them.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable, cast, cast_slice, pod_read_unaligned};

use super::{Doubles, HalfLine, SELECTED_CODES, SELECTIONS, SimdVector};

pub(super) fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("popcnt")
}

pub(super) fn has_avx512() -> bool {
    has_avx2()
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
}

#[target_feature(enable = "avx2,fma,popcnt")]
#[inline(never)]
fn with_avx2<R>(body: impl FnOnce() -> R) -> R {
    align_stack();
    body()
}

#[target_feature(enable = "avx2,fma,popcnt,avx512f,avx512bw,avx512dq,avx512vl")]
#[inline(never)]
fn with_avx512<R>(body: impl FnOnce() -> R) -> R {
    align_stack();
    body()
}

/// Forces the calling frame to be aligned to 64 bytes. Otherwise the compiler spills vectors to
/// unaligned addresses, and a store that crosses a page boundary is very slow.
#[inline(always)]
fn align_stack() {
    let mut line = std::mem::MaybeUninit::<__m512>::uninit();
    std::hint::black_box(line.as_mut_ptr());
}

#[inline(always)]
pub(super) fn prefetch(address: *const u32) {
    // SAFETY: every x86-64 has the instruction, and it never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[inline(always)]
fn read<T: Pod, Item: Pod>(items: &[Item]) -> T {
    pod_read_unaligned(cast_slice(&items[..size_of::<T>() / size_of::<Item>()]))
}

macro_rules! lanes {
    (
        $name:ident($register:ty): [$real:ident; $count:literal], wide $wide:ty, $enable:ident,
        $splat:ident $fma:ident $shift:expr,
        [$($operator:ident $method:ident $instruction:ident)*], [$($binary:ident $of_two:ident)*],
        from_codes |$codes:ident| $from_codes:expr,
        $transpose:ident
    ) => {
        #[derive(Clone, Copy, Pod, Zeroable)]
        #[repr(transparent)]
        pub(super) struct $name($register);

        $(impl $operator for $name {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(unsafe { $instruction(self.0, other.0) })
            }
        })*

        impl SimdVector for $name {
            type Real = $real;
            type Wide = $wide;
            type Part = Self;
            const COUNT: usize = $count;

            #[inline(always)]
            fn enabled<R>(body: impl FnOnce() -> R) -> R {
                unsafe { $enable(body) }
            }
            #[inline(always)]
            fn splat(value: $real) -> Self {
                Self(unsafe { $splat(value) })
            }
            #[inline(always)]
            fn from_codes($codes: &[u16]) -> Self {
                Self(unsafe { $from_codes })
            }
            #[inline(always)]
            fn select_codes(codes: [u16; SELECTED_CODES], mask: u8) -> [u16; SELECTED_CODES] {
                cast(unsafe { _mm_shuffle_epi8(cast(codes), cast(SELECTIONS[usize::from(mask)])) })
            }
            #[inline(always)]
            fn from_rows(row: impl Fn(usize) -> HalfLine) -> [Self; 8] {
                $transpose(row)
            }
            #[inline(always)]
            fn mul_add(self, factor: Self, addend: Self) -> Self {
                Self(unsafe { $fma(self.0, factor.0, addend.0) })
            }
            $(#[inline(always)]
            fn $binary(self, other: Self) -> Self {
                Self(unsafe { $of_two(self.0, other.0) })
            })*
            #[inline(always)]
            fn shift_to_exponent(self) -> Self {
                Self(cast(unsafe { $shift(cast(self.0)) }))
            }
            #[inline(always)]
            fn abs(self) -> Self {
                self.and(Self::splat($real::from_bits(!0 >> 1)))
            }
        }
    };
}

lanes!(
    F32x16(__m512): [f32; 16], wide F64x8, with_avx512,
    _mm512_set1_ps _mm512_fmadd_ps _mm512_slli_epi32::<23>,
    [Add add _mm512_add_ps Sub sub _mm512_sub_ps Mul mul _mm512_mul_ps Div div _mm512_div_ps],
    [min _mm512_min_ps max _mm512_max_ps and _mm512_and_ps or _mm512_or_ps],
    from_codes |codes| _mm512_cvtepi32_ps(_mm512_cvtepu16_epi32(read(codes))),
    transpose_16
);
lanes!(
    F64x8(__m512d): [f64; 8], wide F64x8, with_avx512,
    _mm512_set1_pd _mm512_fmadd_pd _mm512_slli_epi64::<52>,
    [Add add _mm512_add_pd Sub sub _mm512_sub_pd Mul mul _mm512_mul_pd Div div _mm512_div_pd],
    [min _mm512_min_pd max _mm512_max_pd and _mm512_and_pd or _mm512_or_pd],
    from_codes |codes| _mm512_cvtepi64_pd(_mm512_cvtepu16_epi64(read(codes))),
    transpose_8_doubles
);
lanes!(
    F32x8(__m256): [f32; 8], wide F64x4, with_avx2,
    _mm256_set1_ps _mm256_fmadd_ps _mm256_slli_epi32::<23>,
    [Add add _mm256_add_ps Sub sub _mm256_sub_ps Mul mul _mm256_mul_ps Div div _mm256_div_ps],
    [min _mm256_min_ps max _mm256_max_ps and _mm256_and_ps or _mm256_or_ps],
    from_codes |codes| _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(read(codes))),
    transpose_8_singles
);
lanes!(
    F64x4(__m256d): [f64; 4], wide F64x4, with_avx2,
    _mm256_set1_pd _mm256_fmadd_pd _mm256_slli_epi64::<52>,
    [Add add _mm256_add_pd Sub sub _mm256_sub_pd Mul mul _mm256_mul_pd Div div _mm256_div_pd],
    [min _mm256_min_pd max _mm256_max_pd and _mm256_and_pd or _mm256_or_pd],
    from_codes |codes| _mm256_cvtepi32_pd(_mm_cvtepu16_epi32(_mm_cvtsi64_si128(read(codes)))),
    transpose_4
);

impl Doubles for F64x8 {
    #[inline(always)]
    fn shift_from_exponent(self) -> Self {
        Self(cast(unsafe { _mm512_srli_epi64::<52>(cast(self.0)) }))
    }
}

impl Doubles for F64x4 {
    #[inline(always)]
    fn shift_from_exponent(self) -> Self {
        Self(cast(unsafe { _mm256_srli_epi64::<52>(cast(self.0)) }))
    }
}

/// Interleaves the first `$half` rows with the next, by `$low` and `$high`. Doing that once for
/// each bit of a row's number makes a transpose.
macro_rules! interleave {
    ($rows:ident, $half:literal, |$a:ident, $b:ident| $low:expr, $high:expr) => {
        let before = *$rows;
        for i in 0..$half {
            let ($a, $b) = (before[i].0, before[i + $half].0);
            ($rows[2 * i].0, $rows[2 * i + 1].0) = unsafe { ($low, $high) };
        }
    };
}

/// Each half of a vector takes one row, and the halves are transposed side by side.
#[inline(always)]
fn transpose_16(row: impl Fn(usize) -> HalfLine) -> [F32x16; 8] {
    let low = cast([0, 16, 1, 17, 2, 18, 3, 19, 8, 24, 9, 25, 10, 26, 11, 27]);
    let high = cast([4, 20, 5, 21, 6, 22, 7, 23, 12, 28, 13, 29, 14, 30, 15, 31]);
    let rows = &mut [F32x16::zeroed(); 8];
    for (i, both) in rows.iter_mut().enumerate() {
        both.0 = unsafe {
            _mm512_insertf32x8::<1>(_mm512_castps256_ps512(cast(row(i))), cast(row(i + 8)))
        };
    }
    for _ in 0..3 {
        interleave!(
            rows,
            4,
            |a, b| _mm512_permutex2var_ps(a, low, b),
            _mm512_permutex2var_ps(a, high, b)
        );
    }
    *rows
}

#[inline(always)]
fn transpose_8_doubles(row: impl Fn(usize) -> HalfLine) -> [F64x8; 8] {
    let (low, high) = (cast([0i64, 8, 1, 9, 4, 12, 5, 13]), cast([2i64, 10, 3, 11, 6, 14, 7, 15]));
    let rows = &mut [F64x8::zeroed(); 8];
    for (i, both) in rows[..4].iter_mut().enumerate() {
        both.0 = unsafe {
            _mm512_insertf64x4::<1>(_mm512_castpd256_pd512(cast(row(i))), cast(row(i + 4)))
        };
    }
    for _ in 0..2 {
        interleave!(
            rows,
            2,
            |a, b| _mm512_permutex2var_pd(a, low, b),
            _mm512_permutex2var_pd(a, high, b)
        );
    }
    *rows
}

/// AVX2 interleaves within each half of a vector, so the halves are sorted out first.
#[inline(always)]
fn transpose_8_singles(row: impl Fn(usize) -> HalfLine) -> [F32x8; 8] {
    let mut rows = [F32x8::zeroed(); 8];
    for i in 0..4 {
        let [a, b]: [[__m128; 2]; 2] = [cast(row(i)), cast(row(i + 4))];
        (rows[i].0, rows[i + 4].0) =
            unsafe { (_mm256_set_m128(b[0], a[0]), _mm256_set_m128(b[1], a[1])) };
    }
    for four in rows.as_chunks_mut::<4>().0 {
        for _ in 0..2 {
            interleave!(four, 2, |a, b| _mm256_unpacklo_ps(a, b), _mm256_unpackhi_ps(a, b));
        }
    }
    rows
}

#[inline(always)]
fn transpose_4(row: impl Fn(usize) -> HalfLine) -> [F64x4; 8] {
    let mut rows = [F64x4::zeroed(); 8];
    for i in 0..2 {
        let [a, b]: [[__m128d; 2]; 2] = [cast(row(i)), cast(row(i + 2))];
        (rows[i].0, rows[i + 2].0) =
            unsafe { (_mm256_set_m128d(b[0], a[0]), _mm256_set_m128d(b[1], a[1])) };
    }
    for two in rows[..4].as_chunks_mut::<2>().0 {
        interleave!(two, 1, |a, b| _mm256_unpacklo_pd(a, b), _mm256_unpackhi_pd(a, b));
    }
    rows
}
