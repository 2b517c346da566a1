//! The fused decoder, which unpacks all of a record's bitmaps in one pass, 64 samples at a time.
//!
//! A bitmap has bits only for the samples that the one before it did not remove. The `pdep`
//! (parallel bit deposit) instruction moves those bits to their samples' positions. The decoder
//! stops when too few bytes remain for whole vector loads, and returns the number of samples that
//! it has decoded.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use super::x86::SPREAD;
use crate::record::literal_form;
use crate::record::state::{BitmapCursor, DecoderState, Literals};

/// Returns whether the CPU has `pdep` in hardware. AMD's CPUs before Zen 3 run it in microcode,
/// which takes up to hundreds of cycles.
pub(super) fn has_fast_pdep() -> bool {
    #[allow(unused_unsafe)]
    // SAFETY: every x86-64 CPU supports CPUID leaves 0 and 1.
    let (vendor, signature) = unsafe { (__cpuid(0).ebx.to_le_bytes(), __cpuid(1).eax) };
    let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
    is_x86_feature_detected!("bmi2") && (&vendor == b"Genu" || family >= 0x19)
}

/// Runs the decoding loop, and calls `write` for each 32 samples.
///
/// `write` receives, for each bitmap, a mask of the samples that it passes on to the next, and then
/// the next 64 bytes of the literals. A literal has `width` bytes, or none if `width` is 0.
#[inline]
#[target_feature(enable = "sse,bmi2,popcnt")]
fn for_each_step<const DEPTH: usize>(
    bitmaps: &mut [BitmapCursor; DEPTH],
    codes: &mut [u16],
    literals: &mut &[u8],
    width: usize,
    write: impl Fn(&mut [u16; 32], [u32; DEPTH], &[u8; 64]),
) -> usize {
    let (mut positions, mut bits) = ([0; DEPTH], [&[][..]; DEPTH]);
    for depth in 0..DEPTH {
        (positions[depth], bits[depth]) = (bitmaps[depth].position, bitmaps[depth].bits);
    }
    let (mut done, mut used, bytes) = (0, 0, *literals);
    loop {
        // A step consumes at most 8 bytes of a bitmap, and loads 16. It consumes at most 64
        // literals, and loads at most 64 bytes beyond them.
        let steps_available =
            |depth: usize| bits[depth].len().saturating_sub(positions[depth] / 8 + 8) / 8;
        let literal_steps = (bytes.len() - used).saturating_sub(64).checked_div(64 * width);
        let steps = (0..DEPTH)
            .map(steps_available)
            .chain(literal_steps)
            .fold((codes.len() - done) / 64, usize::min);
        if steps == 0 {
            break;
        }
        for halves in codes[done..].as_chunks_mut().0.as_chunks_mut::<2>().0[..steps].iter_mut() {
            let (mut passed_on, mut before) = ([0; DEPTH], u64::MAX);
            for depth in 0..DEPTH {
                let at = positions[depth];
                // SAFETY: `steps` leaves room for this read.
                let word =
                    unsafe { bits[depth].as_ptr().add(at / 8).cast::<u128>().read_unaligned() };
                positions[depth] += before.count_ones() as usize;
                let differ = (word >> (at % 8)) as u64;
                before = if depth == 0 { differ } else { _pdep_u64(differ, before) };
                passed_on[depth] = before;
            }
            _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(used + 1024).cast());
            for (half, codes) in halves.iter_mut().enumerate() {
                let mut half_passed_on = [0; DEPTH];
                for depth in 0..DEPTH {
                    half_passed_on[depth] = (passed_on[depth] >> (32 * half)) as u32;
                }
                // SAFETY: `steps` leaves room for this read too.
                let values = if width == 0 {
                    &[0; 64]
                } else {
                    unsafe { &*bytes.as_ptr().add(used).cast() }
                };
                write(codes, half_passed_on, values);
                used += width * half_passed_on[DEPTH - 1].count_ones() as usize;
            }
        }
        done += 64 * steps;
    }
    for (bitmap, position) in bitmaps.iter_mut().zip(positions) {
        let next = bitmap.bits.as_ptr().wrapping_add(position / 8);
        for ahead in [64, 128, 192] {
            _mm_prefetch::<_MM_HINT_T1>(next.wrapping_add(ahead).cast());
        }
        bitmap.position = position;
    }
    *literals = &bytes[used..];
    done
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
pub(super) fn decode_avx512<const DEPTH: usize>(
    state: &mut DecoderState,
    codes: &mut [u16],
) -> usize {
    let bitmaps = state.bitmaps.first_chunk_mut::<DEPTH>().expect("there are four bitmaps");
    let mut fills = [_mm512_setzero_si512(); DEPTH];
    for depth in 0..DEPTH {
        fills[depth] = _mm512_set1_epi16(bitmaps[depth].fill as i16);
    }
    let filled = |passed_on: [u32; DEPTH]| {
        let next = |vector, depth: usize| {
            _mm512_mask_mov_epi16(vector, passed_on[depth - 1], fills[depth])
        };
        (1..DEPTH).fold(fills[0], next)
    };
    let spread = |passed_on: [u32; DEPTH], words| {
        _mm512_mask_expand_epi16(filled(passed_on), passed_on[DEPTH - 1], words)
    };
    match &mut state.literals {
        &mut Literals::Uniform(fill) => {
            for_each_step(bitmaps, codes, &mut &[][..], 0, |codes, passed_on, _| {
                let fill = _mm512_set1_epi16(fill as i16);
                *codes = cast(_mm512_mask_mov_epi16(filled(passed_on), passed_on[DEPTH - 1], fill));
            })
        }
        Literals::Stored(literal_form::WORDS, bytes) => {
            for_each_step(bitmaps, codes, bytes, 2, |codes, passed_on, words| {
                *codes = cast(spread(passed_on, cast(*words)));
            })
        }
        Literals::Stored(literal_form::BYTES, bytes) => {
            for_each_step(bitmaps, codes, bytes, 1, |codes, passed_on, narrow| {
                let words = _mm512_cvtepu8_epi16(pod_read_unaligned(&narrow[..32]));
                let missing = _mm512_cmpeq_epi16_mask(words, _mm512_set1_epi16(0xff));
                *codes = cast(spread(
                    passed_on,
                    _mm512_mask_mov_epi16(words, missing, _mm512_set1_epi16(-1)),
                ));
            })
        }
        Literals::Stored(..) => 0,
    }
}

#[target_feature(enable = "avx2,bmi2,popcnt")]
pub(super) fn decode_avx2<const DEPTH: usize>(
    state: &mut DecoderState,
    codes: &mut [u16],
) -> usize {
    let bitmaps = state.bitmaps.first_chunk_mut::<DEPTH>().expect("there are four bitmaps");
    let mut fills = [_mm256_setzero_si256(); DEPTH];
    for depth in 0..DEPTH {
        fills[depth] = _mm256_set1_epi16(bitmaps[depth].fill as i16);
    }
    // Counts the literals that belong to the samples before a group of eight.
    let skipped =
        |passed_on: u32, eight: usize| (passed_on & ((1 << (8 * eight)) - 1)).count_ones() as usize;
    match &mut state.literals {
        &mut Literals::Uniform(fill) => {
            for_each_step(bitmaps, codes, &mut &[][..], 0, |codes, passed_on, _| {
                blend(codes, fills, passed_on, |_, _| _mm256_set1_epi16(fill as i16));
            })
        }
        Literals::Stored(literal_form::WORDS, bytes) => {
            for_each_step(bitmaps, codes, bytes, 2, |codes, passed_on, words| {
                let eight = |at| {
                    pod_read_unaligned(
                        &words[2 * skipped(passed_on[DEPTH - 1], at).min(24)..][..16],
                    )
                };
                blend(codes, fills, passed_on, |low, high| {
                    _mm256_set_m128i(eight(high), eight(low))
                });
            })
        }
        Literals::Stored(literal_form::BYTES, bytes) => {
            for_each_step(bitmaps, codes, bytes, 1, |codes, passed_on, narrow| {
                let eight = |at| {
                    pod_read_unaligned(&narrow[skipped(passed_on[DEPTH - 1], at).min(24)..][..8])
                };
                blend(codes, fills, passed_on, |low, high| {
                    let words = _mm256_cvtepu8_epi16(_mm_set_epi64x(eight(high), eight(low)));
                    _mm256_or_si256(words, _mm256_cmpeq_epi16(words, _mm256_set1_epi16(0xff)))
                });
            })
        }
        Literals::Stored(..) => 0,
    }
}

/// Writes 32 codes by blending the fill values with the literals.
///
/// `literals` loads the values for two groups of eight samples, each at the front of its half of
/// the vector.
#[inline]
#[target_feature(enable = "avx2")]
fn blend<const DEPTH: usize>(
    codes: &mut [u16; 32],
    fills: [__m256i; DEPTH],
    passed_on: [u32; DEPTH],
    literals: impl Fn(usize, usize) -> __m256i,
) {
    for (half, codes) in codes.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        // The shuffle has its sign bits set in the lanes that take no value, so it also serves as
        // the mask for blending.
        let spread = |passed_on: u32| {
            let eight = |at: usize| cast(SPREAD[usize::from(passed_on.to_le_bytes()[at])]);
            _mm256_set_m128i(eight(2 * half + 1), eight(2 * half))
        };
        let mut vector =
            _mm256_shuffle_epi8(literals(2 * half, 2 * half + 1), spread(passed_on[DEPTH - 1]));
        for depth in (0..DEPTH).rev() {
            vector = _mm256_blendv_epi8(vector, fills[depth], spread(passed_on[depth]));
        }
        *codes = cast(vector);
    }
}
