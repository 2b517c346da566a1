//! Chooses between the scalar and the vectorised code for records at run time.
//!
//! This module and its children hold all the crate's unsafe code.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod fused;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use super::portable::{merge_down_to, pack_from, unpack_down_to};
use super::state::DecoderState;
use crate::SimdLevel;

/// An instruction set that this CPU is known to support. All sets give the same results.
#[derive(Clone, Copy, Debug)]
pub(super) struct InstructionSet(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2 {
        /// Whether the CPU has a fast `pdep` instruction, which the fused decoder needs.
        fast_pdep: bool,
    },
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl InstructionSet {
    /// Returns the sets that this CPU supports, from the slowest to the fastest.
    pub(super) fn available() -> Vec<Self> {
        let mut levels = vec![Self(Instructions::Portable)];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            levels.push(Self(Instructions::Avx2 { fast_pdep: fused::has_fast_pdep() }));
            if is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("bmi2")
            {
                levels.push(Self(Instructions::Avx512));
            }
        }
        levels
    }

    /// Returns the fastest set that both the CPU and [`SimdLevel::from_env`] allow.
    pub(super) fn best() -> Self {
        static BEST: LazyLock<InstructionSet> = LazyLock::new(|| {
            let levels = InstructionSet::available();
            levels[(SimdLevel::from_env() as usize).min(levels.len() - 1)]
        });
        *BEST
    }

    /// Moves the values that differ from `fill` to the front, sets their bits in `mask`, and
    /// returns their number.
    pub(super) fn pack(self, values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
        let whole = values.len() / 32 * 32;
        let (vectors, bits) = (&mut values[..whole], &mut mask[..whole / 8]);
        // SAFETY: an `InstructionSet` only names instructions that `available` has detected.
        let (done, kept) = match self.0 {
            Instructions::Portable => (0, 0),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { .. } => (whole, unsafe { x86::pack_avx2(vectors, fill, bits) }),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => (whole, unsafe { x86::pack_avx512(vectors, fill, bits) }),
        };
        pack_from(done, kept, values, fill, mask)
    }

    /// Decodes as many leading codes as the fused decoder can, which may be none, and returns their
    /// number.
    pub(super) fn decode_fused(self, state: &mut DecoderState, codes: &mut [u16]) -> usize {
        macro_rules! by_depth {
            ($function:ident) => {
                // SAFETY: as in `pack`.
                unsafe {
                    match state.depth {
                        0 => 0,
                        1 => fused::$function::<1>(state, codes),
                        2 => fused::$function::<2>(state, codes),
                        3 => fused::$function::<3>(state, codes),
                        _ => fused::$function::<4>(state, codes),
                    }
                }
            };
        }
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => by_depth!(decode_avx512),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { fast_pdep: true } => by_depth!(decode_avx2),
            _ => 0,
        }
    }

    /// Fills `values` with the dosages of `calls`. Each call that marks a literal takes the next of
    /// the `literal_count` floats at the front of `values`.
    pub(super) fn merge(self, values: &mut [f64], literal_count: usize, calls: &[u16]) {
        let whole = if matches!(self.0, Instructions::Portable) { 0 } else { values.len() / 8 * 8 };
        let literal_count = merge_down_to(whole, values, literal_count, calls);
        // SAFETY: as in `pack`.
        match self.0 {
            Instructions::Portable => debug_assert_eq!(literal_count, 0),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { .. } => unsafe {
                x86::merge_avx2(values, literal_count, &calls[..whole])
            },
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe {
                x86::merge_avx512(values, literal_count, &calls[..whole])
            },
        }
    }

    /// Reverses [`pack`](Self::pack). Returns `None` unless `mask` has exactly `kept` set bits.
    pub(super) fn unpack(
        self,
        values: &mut [u16],
        kept: usize,
        fill: u16,
        mask: &[u8],
    ) -> Option<()> {
        let whole =
            if matches!(self.0, Instructions::Portable) { 0 } else { values.len() / 32 * 32 };
        let kept = unpack_down_to(whole, values, kept, fill, mask)?;
        let (vectors, bits) = (&mut values[..whole], &mask[..whole / 8]);
        // SAFETY: as in `pack`.
        let left = match self.0 {
            Instructions::Portable => kept,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { .. } => unsafe { x86::unpack_avx2(vectors, kept, fill, bits)? },
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::unpack_avx512(vectors, kept, fill, bits)? },
        };
        (left == 0).then_some(())
    }
}

/// Prefetches the bytes that follow `used`, about as many as were just used.
///
/// A kernel reads from hundreds of bitmaps in turn, which is more streams than the hardware
/// prefetcher can follow.
#[inline]
pub(super) fn prefetch_after(used: &[u8]) {
    prefetch(used.as_ptr_range().end, used.len().min(1024));
}

/// Prefetches this many `bytes`, whatever lies at `start`.
#[inline]
pub(super) fn prefetch(start: *const u8, bytes: usize) {
    let _ = (start, bytes);
    #[cfg(target_arch = "x86_64")]
    for ahead in (0..bytes + 64).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 has SSE, and a prefetch may name any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(ahead).cast()) };
    }
}

/// Runs `work` compiled for AVX2 if that is available, so that its loops are vectorised with
/// 256-bit instructions.
#[inline]
pub(super) fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
    match InstructionSet::best().0 {
        Instructions::Portable => work(),
        // SAFETY: the other levels include AVX2 and POPCNT.
        #[cfg(target_arch = "x86_64")]
        _ => unsafe { x86::with_avx2(work) },
    }
}
