//! Packing, unpacking and merging with AVX2 and AVX-512.
//!
//! All loads and stores go through bounds-checked slices, so these functions are safe to call on
//! any CPU that has their target features.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast, cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::record::portable::LITERAL_CODE;

fn load<V: Pod>(values: &[u16], at: usize) -> Option<V> {
    Some(pod_read_unaligned(cast_slice(values.get(at..at + size_of::<V>() / 2)?)))
}

fn store<V: Pod>(values: &mut [u16], at: usize, vector: V) {
    cast_slice_mut(&mut values[at..at + size_of::<V>() / 2])
        .copy_from_slice(bytemuck::bytes_of(&vector));
}

#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub(super) fn pack_avx512(values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
    let (fill, mut kept) = (_mm512_set1_epi16(fill as i16), 0);
    for (step, bits) in mask.as_chunks_mut().0.iter_mut().enumerate() {
        let vector = load(values, 32 * step).expect("one value per bit");
        let differs = _mm512_cmpneq_epi16_mask(vector, fill);
        store(values, kept, _mm512_maskz_compress_epi16(differs, vector));
        kept += differs.count_ones() as usize;
        *bits = differs.to_le_bytes();
    }
    kept
}

#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub(super) fn unpack_avx512(
    values: &mut [u16],
    mut kept: usize,
    fill: u16,
    mask: &[u8],
) -> Option<usize> {
    let fill = _mm512_set1_epi16(fill as i16);
    for (step, &bits) in mask.as_chunks().0.iter().enumerate().rev() {
        let differs = u32::from_le_bytes(bits);
        kept = kept.checked_sub(differs.count_ones() as usize)?;
        let vector = _mm512_mask_expand_epi16(fill, differs, load(values, kept)?);
        store(values, 32 * step, vector);
    }
    Some(kept)
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
    work()
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn pack_avx2(values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
    let (fill, mut kept) = (_mm_set1_epi16(fill as i16), 0);
    for (step, bits) in mask.iter_mut().enumerate() {
        let vector = load(values, 8 * step).expect("one value per bit");
        let same = _mm_cmpeq_epi16(vector, fill);
        *bits = !_mm_movemask_epi8(_mm_packs_epi16(same, same)) as u8;
        store(values, kept, _mm_shuffle_epi8(vector, cast(GATHER[usize::from(*bits)])));
        kept += bits.count_ones() as usize;
    }
    kept
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn unpack_avx2(
    values: &mut [u16],
    mut kept: usize,
    fill: u16,
    mask: &[u8],
) -> Option<usize> {
    let fill = _mm256_set1_epi16(fill as i16);
    for (step, &[low, high]) in mask.as_chunks().0.iter().enumerate().rev() {
        kept = kept.checked_sub(u16::from_le_bytes([low, high]).count_ones() as usize)?;
        let packed =
            _mm256_set_m128i(load(values, kept + low.count_ones() as usize)?, load(values, kept)?);
        let order =
            _mm256_set_m128i(cast(SPREAD[usize::from(high)]), cast(SPREAD[usize::from(low)]));
        // The shuffle zeroes the lanes that take no value, and `fill ^ fill` is zero too.
        let spread = _mm256_shuffle_epi8(_mm256_xor_si256(packed, fill), order);
        store(values, 16 * step, _mm256_xor_si256(spread, fill));
    }
    Some(kept)
}

#[target_feature(enable = "avx512f,popcnt")]
pub(super) fn merge_avx512(values: &mut [f64], mut literal_count: usize, calls: &[u16]) {
    let dosages = cast([0.0, 1.0, 2.0, 0.0, 0.0, 0.0, 0.0, f64::NAN]);
    for (step, &calls) in calls.as_chunks::<8>().0.iter().enumerate().rev() {
        let calls = _mm512_cvtepu16_epi64(cast(calls));
        let is_literal = _mm512_cmpeq_epi64_mask(calls, _mm512_set1_epi64(LITERAL_CODE.into()));
        literal_count -= is_literal.count_ones() as usize;
        let own = pod_read_unaligned(cast_slice(&values[literal_count..literal_count + 8]));
        let merged = _mm512_mask_expand_pd(_mm512_permutexvar_pd(calls, dosages), is_literal, own);
        values[8 * step..8 * step + 8].copy_from_slice(&cast::<_, [f64; 8]>(merged));
    }
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn merge_avx2(values: &mut [f64], mut literal_count: usize, calls: &[u16]) {
    // The lower 32 bits of each of these dosages are zero, so one 32-bit shuffle can look them up.
    let upper = |dosage: f64| (dosage.to_bits() >> 32) as u32;
    let dosages = cast([0, upper(1.0), upper(2.0), 0, 0, 0, 0, upper(f64::NAN)]);
    for (step, &calls) in calls.as_chunks::<4>().0.iter().enumerate().rev() {
        let calls = _mm256_cvtepu16_epi64(_mm_cvtsi64_si128(cast(calls)));
        let is_literal = cast(_mm256_cmpeq_epi64(calls, _mm256_set1_epi64x(LITERAL_CODE.into())));
        let mask = _mm256_movemask_pd(is_literal) as usize & 15;
        literal_count -= mask.count_ones() as usize;
        let own = pod_read_unaligned(cast_slice(&values[literal_count..literal_count + 4]));
        let own = _mm256_permutevar8x32_epi32(own, cast(SPREAD_DOUBLES[mask]));
        let whole = _mm256_permutevar8x32_epi32(dosages, _mm256_slli_epi64::<32>(calls));
        let merged = _mm256_blendv_pd(cast(whole), cast(own), is_literal);
        values[4 * step..4 * step + 4].copy_from_slice(&cast::<_, [f64; 4]>(merged));
    }
}

/// For each mask of four doubles, the 32-bit shuffle that moves consecutive values to the set
/// lanes.
static SPREAD_DOUBLES: [[u32; 8]; 16] = {
    let (mut table, mut entry) = ([[0; 8]; 16], 0);
    while entry < 16 * 8 {
        let (bits, half) = (entry / 8, entry % 8);
        table[bits][half] = 2 * (bits & ((1 << (half / 2)) - 1)).count_ones() + half as u32 % 2;
        entry += 1;
    }
    table
};

/// For each mask of eight lanes, the byte shuffle that moves the set lanes to the front.
static GATHER: [[u16; 8]; 256] = shuffles(true);
/// The inverse of each shuffle in [`GATHER`].
pub(super) static SPREAD: [[u16; 8]; 256] = shuffles(false);

const fn shuffles(gather: bool) -> [[u16; 8]; 256] {
    let mut table = [[0x8080; 8]; 256];
    let mut entry = 0;
    while entry < 256 * 8 {
        let (bits, lane) = (entry / 8, entry % 8);
        let rank = (bits as u32 & ((1 << lane) - 1)).count_ones() as usize;
        let (to, from) = if gather { (rank, lane) } else { (lane, rank) };
        if bits >> lane & 1 == 1 {
            table[bits][to] = 0x0100 + 0x0202 * from as u16;
        }
        entry += 1;
    }
    table
}
