//! Abstracts over the vector registers of the first read, whose lanes hold variants.
//!
//! The first read moves between integers and floats all the time, so a [`Register`] has no type, and
//! each method names the type that it sees. No method mixes lanes, except
//! [`transpose`](Register::transpose), and each is exact or correctly rounded. So a variant's sums
//! have the same bits in any lane and with any instruction set.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use bytemuck::{Pod, Zeroable, bytes_of};
use cofit_genotypes::SimdLevel;

/// The number of 32-bit lanes in the widest register.
pub(crate) const MAX_REGISTER_LANES: usize = 16;

/// A vector register of `LANES` 32-bit lanes.
pub(crate) trait Register: Pod {
    /// The family of its instructions.
    const LEVEL: SimdLevel;
    /// The number of 32-bit lanes.
    const LANES: usize;
    /// The number of accumulators that a loop can keep in registers, with some left for its operands.
    const SUMS: usize = if Self::LANES == 16 { 24 } else { 12 };
    /// Whether there is an instruction for [`dot_bytes`](Self::dot_bytes).
    const MULTIPLIES_BYTES: bool = false;

    /// Compiles `body`, which must be `#[inline(always)]`, for this instruction set.
    fn enabled<R>(body: impl FnOnce() -> R) -> R;

    /// Returns whether a loop of [`dot_words`](Self::dot_words) leaves this processor's adders idle.
    fn has_idle_adders() -> bool {
        false
    }

    fn splat(bits: u32) -> Self;
    fn splat_f64(value: f64) -> Self;
    /// Transposes the first `LANES` registers, as a matrix of 32-bit lanes.
    fn transpose(rows: &mut [Self; MAX_REGISTER_LANES]);

    fn and(self, other: Self) -> Self;
    /// Returns the bits of `other` that are not set in `self`.
    fn clear_in(self, other: Self) -> Self;

    fn add_i32(self, other: Self) -> Self;
    fn sub_i16(self, other: Self) -> Self;
    /// Returns the upper half of each 16-bit lane's product.
    fn mul_high_i16(self, other: Self) -> Self;
    /// Sets all bits of each 16-bit lane that equals the other's.
    fn equals_i16(self, other: Self) -> Self;
    /// Sets all bits of each 16-bit lane that is greater than the other's.
    fn exceeds_i16(self, other: Self) -> Self;
    /// Returns the sign bit of each 16-bit lane, with the first lane's lowest.
    fn signs_i16(self) -> u32;
    /// Sets all bits of each 32-bit lane that equals the other's.
    fn equals_i32(self, other: Self) -> Self;
    /// Shifts each lane right by 16 bits, and fills it with zeros.
    fn high_words(self) -> Self;

    fn add_f32(self, other: Self) -> Self;
    fn mul_f32(self, other: Self) -> Self;
    fn max_f32(self, other: Self) -> Self;
    /// Returns `self * factor + addend`, rounded once.
    fn fma_f32(self, factor: Self, addend: Self) -> Self;
    /// Returns `self * factor + addend`, rounded once.
    fn fma_f64(self, factor: Self, addend: Self) -> Self;

    fn i32_to_f32(self) -> Self;
    /// Rounds numbers below 2²² in size to the nearest integer, and ties to even.
    fn f32_to_i32(self) -> Self;
    /// Converts the lower and the upper half of the lanes.
    fn i32_to_f64(self) -> [Self; 2];
    /// Converts the lower and the upper half of the lanes.
    fn f32_to_f64(&self) -> [Self; 2];

    /// Takes the low 16 bits of each lane from `self`, and the high ones from `high`.
    fn blend_words(self, high: Self) -> Self;
    /// Takes the bits that `mask` has from `self`, and the rest from `others`.
    #[inline(always)]
    fn blend_bits(self, others: Self, mask: Self) -> Self {
        mask.and(self).add_i32(mask.clear_in(others))
    }
    /// Puts the low 16 bits of the two registers' lanes side by side.
    fn pack_words(words: [Self; 2]) -> Self;
    /// Adds to each lane the products of its two signed 16-bit halves in `a` and `b`.
    fn dot_words(self, a: Self, b: Self) -> Self;

    /// Puts the four registers' lanes, which are from 0 to 255, side by side.
    fn pack_bytes(_: [Self; 4]) -> Self {
        unreachable!("bytes are multiplied as words")
    }

    /// Adds to each lane the products of its four bytes in `unsigned` and `signed`. Without an instruction for it,
    /// this is slow, and serves only to test the loops that use it.
    fn dot_bytes(mut self, unsigned: Self, signed: Self) -> Self {
        let sums: &mut [i32] = bytemuck::cast_slice_mut(std::slice::from_mut(&mut self));
        for (place, (&a, &b)) in bytes_of(&unsigned).iter().zip(bytes_of(&signed)).enumerate() {
            sums[place / 4] += i32::from(a) * i32::from(b as i8);
        }
        self
    }

    #[inline(always)]
    fn splat_f32(value: f32) -> Self {
        Self::splat(value.to_bits())
    }
}

/// A computation that is generic in the register, so that [`with_registers`] can choose that type at
/// run time.
pub(crate) trait OnRegisters {
    type Output;
    fn run<V: Register>(self) -> Self::Output;
}

/// Runs `work` at `level`, or at the CPU's widest level if that is lower. AVX-512 counts only with
/// VNNI.
pub(crate) fn with_registers<W: OnRegisters>(level: SimdLevel, work: W) -> W::Output {
    #[cfg(target_arch = "x86_64")]
    if level >= SimdLevel::Avx512 && x86::has_vnni() {
        return work.run::<x86::Vnni>();
    } else if level >= SimdLevel::Avx2 && x86::has_avx2() {
        return work.run::<x86::Avx2>();
    }
    let _ = level;
    work.run::<portable::Portable>()
}

/// Asks for the cache line that lies `bytes` after `start`, whatever is there.
#[inline(always)]
pub(crate) fn prefetch_line<T>(start: *const T, bytes: usize) {
    let address = start.cast::<u8>().wrapping_add(bytes);
    #[cfg(target_arch = "x86_64")]
    x86::prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address);
    let _ = address;
}

/// Does the same for the first-level cache.
#[inline(always)]
pub(crate) fn prefetch_near<T>(start: *const T, bytes: usize) {
    let address = start.cast::<u8>().wrapping_add(bytes);
    #[cfg(target_arch = "x86_64")]
    x86::prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    let _ = address;
}

/// A buffer that is aligned for any register, and can be viewed as any plain type.
#[derive(Clone, Default)]
pub(crate) struct Aligned(Vec<CacheLine>);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

impl Aligned {
    /// Returns a buffer of at least `count` zeros of type `T`.
    pub(crate) fn zeros<T>(count: usize) -> Self {
        let mut buffer = Self::default();
        buffer.grow::<T>(count);
        buffer
    }

    /// Empties the buffer, and keeps its memory.
    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    /// Appends zeros, until there is room for `count` items of type `T`.
    pub(crate) fn grow<T>(&mut self, count: usize) {
        let lines = (count * size_of::<T>()).div_ceil(size_of::<CacheLine>());
        self.0.resize(lines.max(self.0.len()), CacheLine::zeroed());
    }

    #[inline(always)]
    pub(crate) fn view<T: Pod>(&self) -> &[T] {
        bytemuck::cast_slice(&self.0)
    }

    #[inline(always)]
    pub(crate) fn view_mut<T: Pod>(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}

impl std::ops::Deref for Aligned {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        self.view()
    }
}

impl std::ops::DerefMut for Aligned {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [u8] {
        self.view_mut()
    }
}
