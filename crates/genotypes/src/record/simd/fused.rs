//! Restores all of a record's layers at once, 64 people a step, for as long as whole vectors can be
//! loaded. Each function gives the number of people done.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use super::x86::SPREAD;
use crate::record::tail;
use crate::record::walk::{Layer, Tail, Walk};

/// AMD's CPUs before Zen 3 take hundreds of cycles for the instruction that this module rests on.
pub fn deposits_quickly() -> bool {
    #[allow(unused_unsafe)]
    // SAFETY: every x86-64 answers these two questions.
    let (vendor, signature) = unsafe { (__cpuid(0).ebx.to_le_bytes(), __cpuid(1).eax) };
    let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
    is_x86_feature_detected!("bmi2") && (&vendor == b"Genu" || family >= 0x19)
}

/// Calls `write` for each half of a step with, for each layer, the people whom it leaves to the
/// next, and the next bytes of the `tail`, whose values have this `width`.
#[inline]
#[target_feature(enable = "sse,bmi2,popcnt")]
fn steps<const DEPTH: usize>(
    layers: &mut [Layer; DEPTH],
    codes: &mut [u16],
    tail: &mut &[u8],
    width: usize,
    write: impl Fn(&mut [u16; 32], [u32; DEPTH], &[u8; 64]),
) -> usize {
    let (mut positions, mut bits) = ([0; DEPTH], [&[][..]; DEPTH]);
    for depth in 0..DEPTH {
        (positions[depth], bits[depth]) = (layers[depth].position, layers[depth].bits);
    }
    let (mut done, mut used, bytes) = (0, 0, *tail);
    loop {
        // A step takes at most eight bytes of a layer and reads sixteen. Of the tail it takes at
        // most 64 values, and reads no more than 64 bytes beyond them.
        let room = |depth: usize| bits[depth].len().saturating_sub(positions[depth] / 8 + 8) / 8;
        let in_tail = (bytes.len() - used).saturating_sub(64).checked_div(64 * width);
        let most = (0..DEPTH).map(room).chain(in_tail).fold((codes.len() - done) / 64, usize::min);
        if most == 0 {
            break;
        }
        for halves in codes[done..].as_chunks_mut().0.as_chunks_mut::<2>().0[..most].iter_mut() {
            let (mut left, mut before) = ([0; DEPTH], u64::MAX);
            for depth in 0..DEPTH {
                let at = positions[depth];
                // SAFETY: `most` leaves room for this read.
                let word =
                    unsafe { bits[depth].as_ptr().add(at / 8).cast::<u128>().read_unaligned() };
                positions[depth] += before.count_ones() as usize;
                let differ = (word >> (at % 8)) as u64;
                before = if depth == 0 { differ } else { _pdep_u64(differ, before) };
                left[depth] = before;
            }
            _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(used + 1024).cast());
            for (half, codes) in halves.iter_mut().enumerate() {
                let mut mine = [0; DEPTH];
                for depth in 0..DEPTH {
                    mine[depth] = (left[depth] >> (32 * half)) as u32;
                }
                // SAFETY: `most` leaves room for this one too.
                let values = if width == 0 {
                    &[0; 64]
                } else {
                    unsafe { &*bytes.as_ptr().add(used).cast() }
                };
                write(codes, mine, values);
                used += width * mine[DEPTH - 1].count_ones() as usize;
            }
        }
        done += 64 * most;
    }
    for (layer, position) in layers.iter_mut().zip(positions) {
        let next = layer.bits.as_ptr().wrapping_add(position / 8);
        for ahead in [64, 128, 192] {
            _mm_prefetch::<_MM_HINT_T1>(next.wrapping_add(ahead).cast());
        }
        layer.position = position;
    }
    *tail = &bytes[used..];
    done
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
pub fn walk_avx512<const DEPTH: usize>(walk: &mut Walk, codes: &mut [u16]) -> usize {
    let layers = walk.layers.first_chunk_mut::<DEPTH>().expect("there are four layers");
    let mut fills = [_mm512_setzero_si512(); DEPTH];
    for depth in 0..DEPTH {
        fills[depth] = _mm512_set1_epi16(layers[depth].fill as i16);
    }
    let filled = |left: [u32; DEPTH]| {
        let next =
            |vector, depth: usize| _mm512_mask_mov_epi16(vector, left[depth - 1], fills[depth]);
        (1..DEPTH).fold(fills[0], next)
    };
    let spread =
        |left: [u32; DEPTH], words| _mm512_mask_expand_epi16(filled(left), left[DEPTH - 1], words);
    match &mut walk.tail {
        &mut Tail::Uniform(fill) => steps(layers, codes, &mut &[][..], 0, |codes, left, _| {
            let fill = _mm512_set1_epi16(fill as i16);
            *codes = cast(_mm512_mask_mov_epi16(filled(left), left[DEPTH - 1], fill));
        }),
        Tail::Listed(tail::WORDS, bytes) => steps(layers, codes, bytes, 2, |codes, left, words| {
            *codes = cast(spread(left, cast(*words)));
        }),
        Tail::Listed(tail::BYTES, bytes) => {
            steps(layers, codes, bytes, 1, |codes, left, narrow| {
                let words = _mm512_cvtepu8_epi16(pod_read_unaligned(&narrow[..32]));
                let missing = _mm512_cmpeq_epi16_mask(words, _mm512_set1_epi16(0xff));
                *codes = cast(spread(
                    left,
                    _mm512_mask_mov_epi16(words, missing, _mm512_set1_epi16(-1)),
                ));
            })
        }
        Tail::Listed(..) => 0,
    }
}

#[target_feature(enable = "avx2,bmi2,popcnt")]
pub fn walk_avx2<const DEPTH: usize>(walk: &mut Walk, codes: &mut [u16]) -> usize {
    let layers = walk.layers.first_chunk_mut::<DEPTH>().expect("there are four layers");
    let mut fills = [_mm256_setzero_si256(); DEPTH];
    for depth in 0..DEPTH {
        fills[depth] = _mm256_set1_epi16(layers[depth].fill as i16);
    }
    // The tail's values that go to the people before each eight.
    let skipped = |left: u32, eight: usize| (left & ((1 << (8 * eight)) - 1)).count_ones() as usize;
    match &mut walk.tail {
        &mut Tail::Uniform(fill) => steps(layers, codes, &mut &[][..], 0, |codes, left, _| {
            blend(codes, fills, left, |_, _| _mm256_set1_epi16(fill as i16));
        }),
        Tail::Listed(tail::WORDS, bytes) => steps(layers, codes, bytes, 2, |codes, left, words| {
            let eight =
                |at| pod_read_unaligned(&words[2 * skipped(left[DEPTH - 1], at).min(24)..][..16]);
            blend(codes, fills, left, |low, high| _mm256_set_m128i(eight(high), eight(low)));
        }),
        Tail::Listed(tail::BYTES, bytes) => {
            steps(layers, codes, bytes, 1, |codes, left, narrow| {
                let eight =
                    |at| pod_read_unaligned(&narrow[skipped(left[DEPTH - 1], at).min(24)..][..8]);
                blend(codes, fills, left, |low, high| {
                    let words = _mm256_cvtepu8_epi16(_mm_set_epi64x(eight(high), eight(low)));
                    _mm256_or_si256(words, _mm256_cmpeq_epi16(words, _mm256_set1_epi16(0xff)))
                });
            })
        }
        Tail::Listed(..) => 0,
    }
}

/// `tail` gives the values for two eights of people, each eight's from the front of its half.
#[inline]
#[target_feature(enable = "avx2")]
fn blend<const DEPTH: usize>(
    codes: &mut [u16; 32],
    fills: [__m256i; DEPTH],
    left: [u32; DEPTH],
    tail: impl Fn(usize, usize) -> __m256i,
) {
    for (half, codes) in codes.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        // The shuffle that spreads values to the people who are left has its signs set elsewhere.
        let spread = |left: u32| {
            let eight = |at: usize| cast(SPREAD[usize::from(left.to_le_bytes()[at])]);
            _mm256_set_m128i(eight(2 * half + 1), eight(2 * half))
        };
        let mut vector = _mm256_shuffle_epi8(tail(2 * half, 2 * half + 1), spread(left[DEPTH - 1]));
        for depth in (0..DEPTH).rev() {
            vector = _mm256_blendv_epi8(vector, fills[depth], spread(left[depth]));
        }
        *codes = cast(vector);
    }
}
