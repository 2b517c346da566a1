//! Peeling and restoring 16-bit codes with vector instructions. The crate's only unsafe code.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod fused;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use super::layers::{peel_from, restore_down_to};
use super::reals::merge_down_to;
use super::walk::Walk;
use crate::SimdLevel;

/// An instruction set that this CPU has. All give the same results.
#[derive(Clone, Copy, Debug)]
pub(super) struct InstructionSet(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2 {
        /// Whether BMI2 is there, and quick.
        deposits: bool,
    },
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl InstructionSet {
    /// From the slowest to the fastest.
    pub fn available() -> Vec<Self> {
        let mut levels = vec![Self(Instructions::Portable)];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            levels.push(Self(Instructions::Avx2 { deposits: fused::deposits_quickly() }));
            if is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("bmi2")
            {
                levels.push(Self(Instructions::Avx512));
            }
        }
        levels
    }

    /// `COFIT_SIMD=avx2` or `portable` holds it back, for measuring.
    pub fn best() -> Self {
        static BEST: LazyLock<InstructionSet> = LazyLock::new(|| {
            let levels = InstructionSet::available();
            levels[(SimdLevel::from_env() as usize).min(levels.len() - 1)]
        });
        *BEST
    }

    pub fn peel(self, values: &mut [u16], fill: u16, mask: &mut [u8]) -> usize {
        let whole = values.len() / 32 * 32;
        let (vectors, bits) = (&mut values[..whole], &mut mask[..whole / 8]);
        // SAFETY: an `InstructionSet` only names instructions that `available` has detected.
        let (done, kept) = match self.0 {
            Instructions::Portable => (0, 0),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { .. } => (whole, unsafe { x86::peel_avx2(vectors, fill, bits) }),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => (whole, unsafe { x86::peel_avx512(vectors, fill, bits) }),
        };
        peel_from(done, kept, values, fill, mask)
    }

    /// Decodes as many of the first codes as it has a shortcut for, and gives their number.
    pub fn walk(self, walk: &mut Walk, codes: &mut [u16]) -> usize {
        macro_rules! by_depth {
            ($walk:ident) => {
                // SAFETY: as in `peel`.
                unsafe {
                    match walk.depth {
                        0 => 0,
                        1 => fused::$walk::<1>(walk, codes),
                        2 => fused::$walk::<2>(walk, codes),
                        3 => fused::$walk::<3>(walk, codes),
                        _ => fused::$walk::<4>(walk, codes),
                    }
                }
            };
        }
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => by_depth!(walk_avx512),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { deposits: true } => by_depth!(walk_avx2),
            _ => 0,
        }
    }

    /// Replaces `values` with the `calls`. Those that stand for the tail take the `listed` values
    /// at the front, of which there is one for each.
    pub fn merge(self, values: &mut [f64], listed: usize, calls: &[u16]) {
        let whole = if matches!(self.0, Instructions::Portable) { 0 } else { values.len() / 8 * 8 };
        let listed = merge_down_to(whole, values, listed, calls);
        // SAFETY: as in `peel`.
        match self.0 {
            Instructions::Portable => debug_assert_eq!(listed, 0),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 { .. } => unsafe {
                x86::merge_avx2(values, listed, &calls[..whole])
            },
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::merge_avx512(values, listed, &calls[..whole]) },
        }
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
            Instructions::Avx2 { .. } => unsafe { x86::restore_avx2(vectors, kept, fill, bits)? },
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::restore_avx512(vectors, kept, fill, bits)? },
        };
        (left == 0).then_some(())
    }
}

/// Asks for as many bytes again as were just used. A kernel reads hundreds of layers by turns,
/// which is more than the CPU can follow by itself.
#[inline]
pub(super) fn prefetch_after(used: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for ahead in (0..used.len().min(1024) + 64).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 has SSE, and a prefetch may name any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(used.as_ptr_range().end.wrapping_add(ahead).cast()) };
    }
}

/// Runs a plain loop as the compiler vectorises it for AVX2, where the CPU has that.
#[inline]
pub(super) fn widely<R>(work: impl FnOnce() -> R) -> R {
    match InstructionSet::best().0 {
        Instructions::Portable => work(),
        // SAFETY: the other levels include AVX2 and POPCNT.
        #[cfg(target_arch = "x86_64")]
        _ => unsafe { x86::with_avx2(work) },
    }
}
