//! Restores all of a record's layers at once, 32 people a step, for as long as whole vectors can be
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

/// Calls `write` for each step with, for each layer, the people whom it leaves to the next.
#[inline]
#[target_feature(enable = "sse,bmi2,popcnt")]
fn steps<const DEPTH: usize>(
    layers: &mut [Layer<u16>; DEPTH],
    codes: &mut [u16],
    mut write: impl FnMut(&mut [u16; 32], [u32; DEPTH]) -> Option<()>,
) -> usize {
    let mut positions = layers.map(|layer| layer.position);
    let (bits, mut done) = (layers.map(|layer| layer.bits), 0);
    'walk: loop {
        // A step takes at most four bytes of a layer, and reads eight.
        let room = |depth: usize| bits[depth].len().saturating_sub(positions[depth] / 8 + 4) / 4;
        let most = (0..DEPTH).map(room).fold((codes.len() - done) / 32, usize::min);
        if most == 0 {
            break;
        }
        for codes in &mut codes[done..].as_chunks_mut().0[..most] {
            let (mut left, mut before, mut next) = ([0; DEPTH], u32::MAX, positions);
            for depth in 0..DEPTH {
                let at = positions[depth];
                // SAFETY: `most` leaves room for this read.
                let word =
                    unsafe { bits[depth].as_ptr().add(at / 8).cast::<u64>().read_unaligned() };
                next[depth] += before.count_ones() as usize;
                let differ = (word >> (at % 8)) as u32;
                before = if depth == 0 { differ } else { _pdep_u32(differ, before) };
                left[depth] = before;
            }
            if write(codes, left).is_none() {
                break 'walk;
            }
            (positions, done) = (next, done + 32);
        }
    }
    for (layer, position) in layers.iter_mut().zip(positions) {
        let ahead = layer.bits.as_ptr().wrapping_add(2 * position / 8 - layer.position / 8 + 64);
        _mm_prefetch::<_MM_HINT_T1>(ahead.cast());
        layer.position = position;
    }
    done
}

/// The next `BYTES` of a tail, of which `used` are then dropped.
#[inline]
#[target_feature(enable = "sse")]
fn take<'a, const BYTES: usize>(tail: &mut &'a [u8], used: u32) -> Option<&'a [u8; BYTES]> {
    let bytes = tail.first_chunk()?;
    _mm_prefetch::<_MM_HINT_T1>(tail.as_ptr().wrapping_add(1024).cast());
    *tail = &tail[BYTES.min(used as usize)..];
    Some(bytes)
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
pub fn walk_avx512<const DEPTH: usize>(walk: &mut Walk<u16>, codes: &mut [u16]) -> usize {
    let layers = walk.layers.first_chunk_mut::<DEPTH>().expect("there are four layers");
    let fills = layers.map(|layer| _mm512_set1_epi16(layer.fill as i16));
    let filled = |left: [u32; DEPTH]| {
        let next =
            |vector, depth: usize| _mm512_mask_mov_epi16(vector, left[depth - 1], fills[depth]);
        (1..DEPTH).fold(fills[0], next)
    };
    let (form, mut bytes) = match walk.tail {
        Tail::Listed(form, bytes) => (form, bytes),
        Tail::Uniform(fill) => {
            let fill = _mm512_set1_epi16(fill as i16);
            return steps(layers, codes, |codes, left| {
                *codes = cast(_mm512_mask_mov_epi16(filled(left), left[DEPTH - 1], fill));
                Some(())
            });
        }
    };
    let done = match form {
        tail::WORDS => steps(layers, codes, |codes, left| {
            let words = cast(*take::<64>(&mut bytes, 2 * left[DEPTH - 1].count_ones())?);
            *codes = cast(_mm512_mask_expand_epi16(filled(left), left[DEPTH - 1], words));
            Some(())
        }),
        tail::BYTES => steps(layers, codes, |codes, left| {
            let words =
                _mm512_cvtepu8_epi16(cast(*take::<32>(&mut bytes, left[DEPTH - 1].count_ones())?));
            let missing = _mm512_cmpeq_epi16_mask(words, _mm512_set1_epi16(0xff));
            let words = _mm512_mask_mov_epi16(words, missing, _mm512_set1_epi16(-1));
            *codes = cast(_mm512_mask_expand_epi16(filled(left), left[DEPTH - 1], words));
            Some(())
        }),
        _ => 0,
    };
    walk.tail = Tail::Listed(form, bytes);
    done
}

#[target_feature(enable = "avx2,bmi2,popcnt")]
pub fn walk_avx2<const DEPTH: usize>(walk: &mut Walk<u16>, codes: &mut [u16]) -> usize {
    let layers = walk.layers.first_chunk_mut::<DEPTH>().expect("there are four layers");
    let fills = layers.map(|layer| _mm256_set1_epi16(layer.fill as i16));
    let (form, mut bytes) = match walk.tail {
        Tail::Listed(form, bytes) => (form, bytes),
        Tail::Uniform(fill) => {
            let fill = _mm256_set1_epi16(fill as i16);
            return steps(layers, codes, |codes, left| {
                blend(codes, fills, left, |_, _| fill);
                Some(())
            });
        }
    };
    // The tail's values that go to the people before each eight.
    let skipped = |left: u32, eight: usize| (left & ((1 << (8 * eight)) - 1)).count_ones() as usize;
    let done = match form {
        tail::WORDS => steps(layers, codes, |codes, left| {
            let words = take::<64>(&mut bytes, 2 * left[DEPTH - 1].count_ones())?;
            let eight =
                |at| pod_read_unaligned(&words[2 * skipped(left[DEPTH - 1], at).min(24)..][..16]);
            blend(codes, fills, left, |low, high| _mm256_set_m128i(eight(high), eight(low)));
            Some(())
        }),
        tail::BYTES => steps(layers, codes, |codes, left| {
            let narrow = take::<32>(&mut bytes, left[DEPTH - 1].count_ones())?;
            let eight =
                |at| pod_read_unaligned(&narrow[skipped(left[DEPTH - 1], at).min(24)..][..8]);
            blend(codes, fills, left, |low, high| {
                let words = _mm256_cvtepu8_epi16(_mm_set_epi64x(eight(high), eight(low)));
                _mm256_or_si256(words, _mm256_cmpeq_epi16(words, _mm256_set1_epi16(0xff)))
            });
            Some(())
        }),
        _ => 0,
    };
    walk.tail = Tail::Listed(form, bytes);
    done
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
