//! Peeling and restoring 16-bit codes with vector instructions. The crate's only unsafe code.
#![allow(unsafe_code)]

use std::sync::LazyLock;

use super::layers::{peel_from, restore_down_to};

/// An instruction set that this CPU has. All give the same results.
#[derive(Clone, Copy, Debug)]
pub(super) struct Level(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Level {
    /// From the slowest to the fastest.
    pub fn available() -> Vec<Self> {
        let mut levels = vec![Self(Instructions::Portable)];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            levels.push(Self(Instructions::Avx2));
            if is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512bw") {
                levels.push(Self(Instructions::Avx512));
            }
        }
        levels
    }

    /// `COFIT_SIMD=avx2` or `portable` holds it back, for measuring.
    pub fn best() -> Self {
        static BEST: LazyLock<Level> = LazyLock::new(|| {
            let most = match std::env::var("COFIT_SIMD").as_deref() {
                Ok("portable") => 0,
                Ok("avx2") => 1,
                _ => usize::MAX,
            };
            let levels = Level::available();
            levels[most.min(levels.len() - 1)]
        });
        *BEST
    }

    pub fn peel(self, values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
        let whole = values.len() / 32 * 32;
        let (vectors, bits) = (&mut values[..whole], &mut mask[..whole / 8]);
        // SAFETY: a `Level` only names instructions that `available` has detected.
        let (done, kept) = match self.0 {
            Instructions::Portable => (0, 0),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => (whole, unsafe { x86::peel_avx2(vectors, fill, bits) }),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => (whole, unsafe { x86::peel_avx512(vectors, fill, bits) }),
        };
        peel_from(done, kept, values, fill, mask)
    }

    pub fn restore(self, values: &mut [u16], kept: usize, fill: u16, mask: &[u8]) -> Option<()> {
        let whole =
            if matches!(self.0, Instructions::Portable) { 0 } else { values.len() / 32 * 32 };
        let kept = restore_down_to(whole, values, kept, fill, mask)?;
        let (vectors, bits) = (&mut values[..whole], &mask[..whole / 8]);
        // SAFETY: as in `peel`.
        let left = match self.0 {
            Instructions::Portable => kept,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::restore_avx2(vectors, kept, fill, bits)? },
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::restore_avx512(vectors, kept, fill, bits)? },
        };
        (left == 0).then_some(())
    }
}

/// Vectors are loaded and stored through checked slices, so these need nothing but their features.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::{Pod, cast, cast_slice, cast_slice_mut, pod_read_unaligned};

    fn load<V: Pod>(values: &[u16], at: usize) -> Option<V> {
        Some(pod_read_unaligned(cast_slice(values.get(at..at + size_of::<V>() / 2)?)))
    }

    fn store<V: Pod>(values: &mut [u16], at: usize, vector: V) {
        cast_slice_mut(&mut values[at..at + size_of::<V>() / 2])
            .copy_from_slice(bytemuck::bytes_of(&vector));
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn peel_avx512(values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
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
    pub fn restore_avx512(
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
    pub fn peel_avx2(values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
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
    pub fn restore_avx2(
        values: &mut [u16],
        mut kept: usize,
        fill: u16,
        mask: &[u8],
    ) -> Option<usize> {
        let fill = _mm256_set1_epi16(fill as i16);
        for (step, &[low, high]) in mask.as_chunks().0.iter().enumerate().rev() {
            kept = kept.checked_sub(u16::from_le_bytes([low, high]).count_ones() as usize)?;
            let packed = _mm256_set_m128i(
                load(values, kept + low.count_ones() as usize)?,
                load(values, kept)?,
            );
            let order =
                _mm256_set_m128i(cast(SPREAD[usize::from(high)]), cast(SPREAD[usize::from(low)]));
            // The shuffle zeroes the lanes that take no value, and `fill ^ fill` is zero too.
            let spread = _mm256_shuffle_epi8(_mm256_xor_si256(packed, fill), order);
            store(values, 16 * step, _mm256_xor_si256(spread, fill));
        }
        Some(kept)
    }

    /// For each mask of eight lanes, the byte shuffle that packs the set lanes, and its inverse.
    static GATHER: [[u16; 8]; 256] = shuffles(true);
    static SPREAD: [[u16; 8]; 256] = shuffles(false);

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
}
