//! Implements the byte arithmetic with AVX-512 VNNI, AVX-VNNI and AVX2 intrinsics.
//!
//! Every `unsafe` block here only applies instructions of its type's instruction set to values. The
//! parent module checks that the CPU has them before it names a type.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{Zeroable, cast, cast_ref};

use super::{ByteKernel, ByteProduct, ByteSums, ROW_STEP, TILE_SAMPLES, TileBytes};
use crate::simd::prefetch;
use crate::simd::x86::{F32x8, F32x16, has_avx2, has_avx512};

/// The number of cache lines in a tile.
const LINES: usize = TILE_SAMPLES / super::LINE_SAMPLES;

pub(super) fn has_avx512_vnni() -> bool {
    has_avx512() && is_x86_feature_detected!("avx512vnni")
}

pub(super) fn has_avx_vnni() -> bool {
    has_avx2() && is_x86_feature_detected!("avxvnni")
}

pub(super) struct Avx512Vnni;
pub(super) struct AvxVnni;
pub(super) struct Avx2;

/// Defines [`ByteKernel::round`]. Packing works within 128-bit lanes, which `$in_order` undoes.
macro_rules! round {
    (
        $singles:ty, $convert:ident $splat:ident $add:ident $and:ident, $shift_32:ident $shift_16:ident,
        $pack_32:ident $pack_16:ident, |$packed:ident| $in_order:expr
    ) => {
        #[inline(always)]
        fn round<const BYTES: usize>(lanes: [$singles; 4], offset: i32) -> [$singles; BYTES] {
            let mut bytes = [<$singles>::zeroed(); BYTES];
            unsafe {
                let mut whole = [$splat(offset); 4];
                for i in 0..4 {
                    whole[i] = $add(whole[i], $convert(cast(lanes[i])));
                }
                if BYTES == 3 {
                    let mut low = whole;
                    for i in 0..4 {
                        low[i] = $and(whole[i], $splat(0xff));
                        whole[i] = $shift_32::<8>(whole[i]);
                    }
                    let $packed = $pack_16($pack_32(low[0], low[1]), $pack_32(low[2], low[3]));
                    bytes[0] = cast($in_order);
                }
                let (mut a, mut b) = ($pack_32(whole[0], whole[1]), $pack_32(whole[2], whole[3]));
                if BYTES >= 2 {
                    let $packed = $pack_16($and(a, $splat(0xff_00ff)), $and(b, $splat(0xff_00ff)));
                    bytes[BYTES - 2] = cast($in_order);
                    (a, b) = ($shift_16::<8>(a), $shift_16::<8>(b));
                }
                let $packed = $pack_16(a, b);
                bytes[BYTES - 1] = cast($in_order);
            }
            bytes
        }
    };
}

/// Defines [`ByteKernel::multiply`], which calls the instance of `$kernel` for its number of columns.
macro_rules! multiply {
    ($kernel:ident, $($count:literal)*) => {
        const COLUMNS: usize = [$($count),*].len();

        fn multiply(product: ByteProduct, sums: &mut ByteSums) {
            match product.columns.len() {
                $($count => unsafe { $kernel::<$count>(product, sums) },)*
                _ => unreachable!("the caller keeps to `COLUMNS`"),
            }
        }
    };
}

impl ByteKernel for Avx512Vnni {
    type Singles = F32x16;
    multiply!(multiply_512, 1 2 3 4 5 6);
    round!(
        F32x16, _mm512_cvtps_epi32 _mm512_set1_epi32 _mm512_add_epi32 _mm512_and_si512,
        _mm512_srli_epi32 _mm512_srli_epi16, _mm512_packus_epi32 _mm512_packus_epi16,
        |packed| {
            let order = cast([0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15]);
            _mm512_permutexvar_epi32(order, packed)
        }
    );
}

impl ByteKernel for Avx2 {
    type Singles = F32x8;
    const PREFERS_SMALL: bool = true;
    multiply!(multiply_avx2, 1 2 3 4 5 6);
    round!(
        F32x8, _mm256_cvtps_epi32 _mm256_set1_epi32 _mm256_add_epi32 _mm256_and_si256,
        _mm256_srli_epi32 _mm256_srli_epi16, _mm256_packus_epi32 _mm256_packus_epi16,
        |packed| _mm256_permutevar8x32_epi32(packed, cast([0, 4, 1, 5, 2, 6, 3, 7]))
    );
}

impl ByteKernel for AvxVnni {
    type Singles = F32x8;
    multiply!(multiply_256, 1 2 3);

    #[inline(always)]
    fn round<const BYTES: usize>(lanes: [F32x8; 4], offset: i32) -> [F32x8; BYTES] {
        Avx2::round(lanes, offset)
    }
}

impl ByteProduct<'_> {
    /// Returns the column to prefetch while the rows at `step` are multiplied. After the last of the
    /// next columns it is one that is in the cache already.
    #[inline(always)]
    fn upcoming(&self, step: usize) -> &TileBytes {
        self.next_columns.get(step).unwrap_or(&self.columns[0])
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
fn multiply_512<const COUNT: usize>(product: ByteProduct, sums: &mut ByteSums) {
    let columns: [&[__m512i; LINES]; COUNT] = from_fn(|c| cast_ref(product.columns[c]));
    for (step, rows) in product.rows.iter().enumerate() {
        let (rows, upcoming): (&[[__m512i; LINES]; ROW_STEP], _) =
            (cast_ref(rows), product.upcoming(step));
        let mut parts = [[_mm512_setzero_si512(); ROW_STEP]; COUNT];
        for i in 0..product.lines.min(LINES) {
            prefetch(&upcoming.0, 16 * i);
            for c in 0..COUNT {
                for r in 0..ROW_STEP {
                    parts[c][r] = _mm512_dpbusd_epi32(parts[c][r], rows[r][i], columns[c][i]);
                }
            }
        }
        for c in 0..COUNT {
            let [p, q, r, s] = parts[c];
            let pq = _mm512_add_epi32(_mm512_unpacklo_epi32(p, q), _mm512_unpackhi_epi32(p, q));
            let rs = _mm512_add_epi32(_mm512_unpacklo_epi32(r, s), _mm512_unpackhi_epi32(r, s));
            let all =
                _mm512_add_epi32(_mm512_unpacklo_epi64(pq, rs), _mm512_unpackhi_epi64(pq, rs));
            let [low, high] = cast(all);
            sums[c].as_chunks_mut().0[step] = add_halves(_mm256_add_epi32(low, high));
        }
    }
}

#[target_feature(enable = "avx2,avxvnni")]
fn multiply_256<const COUNT: usize>(product: ByteProduct, sums: &mut ByteSums) {
    let columns: [&[__m256i; 2 * LINES]; COUNT] = from_fn(|c| cast_ref(product.columns[c]));
    for (step, rows) in product.rows.iter().enumerate() {
        let (rows, upcoming): (&[[__m256i; 2 * LINES]; ROW_STEP], _) =
            (cast_ref(rows), product.upcoming(step));
        let mut parts = [[_mm256_setzero_si256(); ROW_STEP]; COUNT];
        for i in 0..2 * product.lines.min(LINES) {
            prefetch(&upcoming.0, 8 * i);
            for r in 0..ROW_STEP {
                for c in 0..COUNT {
                    parts[c][r] = _mm256_dpbusd_avx_epi32(parts[c][r], rows[r][i], columns[c][i]);
                }
            }
        }
        for c in 0..COUNT {
            sums[c].as_chunks_mut().0[step] = add_lanes(parts[c]);
        }
    }
}

#[target_feature(enable = "avx2")]
fn multiply_avx2<const COUNT: usize>(product: ByteProduct, sums: &mut ByteSums) {
    match product.are_small {
        true => multiply_small::<COUNT>(product, sums),
        false => multiply_widened::<COUNT>(product, sums),
    }
}

/// Adds up each run's products in 16 bits, which takes half the instructions of widening.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn multiply_small<const COUNT: usize>(product: ByteProduct, sums: &mut ByteSums) {
    type Runs = [[__m256i; 4]; LINES / 2];
    let columns: [&Runs; COUNT] = from_fn(|c| cast_ref(product.columns[c]));
    for (step, rows) in product.rows.iter().enumerate() {
        let upcoming = product.upcoming(step);
        let mut all = [[_mm256_setzero_si256(); COUNT]; ROW_STEP];
        for (r, row) in cast_ref::<_, [Runs; ROW_STEP]>(rows).iter().enumerate() {
            let mut parts = [_mm256_setzero_si256(); COUNT];
            for i in 0..product.lines.min(LINES).div_ceil(2) {
                prefetch(&upcoming.0, 32 * i + r % 2 * 16);
                for c in 0..COUNT {
                    let mut run = _mm256_setzero_si256();
                    for (&row, &column) in row[i].iter().zip(&columns[c][i]) {
                        run = _mm256_add_epi16(run, _mm256_maddubs_epi16(row, column));
                    }
                    let wide = _mm256_madd_epi16(run, _mm256_set1_epi16(1));
                    parts[c] = _mm256_add_epi32(parts[c], wide);
                }
            }
            all[r] = parts;
        }
        for c in 0..COUNT {
            sums[c].as_chunks_mut().0[step] = add_lanes(from_fn(|r| all[r][c]));
        }
    }
}

/// Multiplies 16-bit copies, because AVX2's only instruction for bytes saturates.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn multiply_widened<const COUNT: usize>(product: ByteProduct, sums: &mut ByteSums) {
    let vectors = 4 * product.lines.min(LINES);
    let narrow: [&[__m128i; 4 * LINES]; COUNT] = from_fn(|c| cast_ref(product.columns[c]));
    let widen = |i: usize| from_fn::<_, COUNT, _>(|c| _mm256_cvtepi8_epi16(narrow[c][i]));
    let mut columns = Vec::with_capacity(vectors);
    for i in 0..vectors {
        columns.push(widen(i));
    }
    let columns = &columns[..vectors];
    for (step, rows) in product.rows.iter().enumerate() {
        let (rows, upcoming): (&[[__m128i; 4 * LINES]; ROW_STEP], _) =
            (cast_ref(rows), product.upcoming(step));
        // Two rows at a time leave enough registers for six columns.
        let mut pairs = [[_mm256_setzero_si256(); 2]; COUNT];
        for (half, rows) in rows.as_chunks::<2>().0.iter().enumerate() {
            let mut parts = [[_mm256_setzero_si256(); 2]; COUNT];
            for i in 0..vectors {
                prefetch(&upcoming.0, 4 * i);
                let wide = [_mm256_cvtepu8_epi16(rows[0][i]), _mm256_cvtepu8_epi16(rows[1][i])];
                for c in 0..COUNT {
                    for r in 0..2 {
                        let products = _mm256_madd_epi16(wide[r], columns[i][c]);
                        parts[c][r] = _mm256_add_epi32(parts[c][r], products);
                    }
                }
            }
            for c in 0..COUNT {
                pairs[c][half] = _mm256_hadd_epi32(parts[c][0], parts[c][1]);
            }
        }
        for (sums, [first, second]) in sums.iter_mut().zip(pairs) {
            sums.as_chunks_mut().0[step] = add_halves(_mm256_hadd_epi32(first, second));
        }
    }
}

/// Returns the sum of each vector's lanes.
#[target_feature(enable = "avx2")]
#[inline]
fn add_lanes([p, q, r, s]: [__m256i; ROW_STEP]) -> [i32; ROW_STEP] {
    add_halves(_mm256_hadd_epi32(_mm256_hadd_epi32(p, q), _mm256_hadd_epi32(r, s)))
}

#[target_feature(enable = "avx2")]
#[inline]
fn add_halves(both: __m256i) -> [i32; ROW_STEP] {
    let [low, high] = cast(both);
    cast(_mm_add_epi32(low, high))
}
