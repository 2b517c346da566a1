//! Abstracts over SIMD vectors, so that each kernel is written once for every instruction set.
//!
//! Every instruction set gives the same bits, so that a retry on another processor opens the same
//! totals. A kernel's vector is always 64 bytes wide, however many registers that takes, and so
//! each sample is added to the same running sum. Each operation is correctly rounded, `mul_add` is
//! always fused, and other functions come from `libm`, never from the system's library.
//!
//! All of the crate's unsafe code is under this module. Its safety rests on one rule: the x86
//! vector types are private here, and only [`dispatch`] names them, after it has checked the CPU.

mod pair;
mod portable;
pub(crate) mod register;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable};
use cofit_genotypes::SimdLevel;

pub(crate) use self::pair::Pair;

/// The type of one lane: `f32` or `f64`.
pub(crate) trait Real: Pod + Send + PartialOrd {
    /// The number of stored mantissa bits.
    const FRACTION_BITS: u32;
    const IS_SINGLE: bool = Self::FRACTION_BITS == 23;
    /// Rounds a float64 to this type.
    fn of(value: f64) -> Self;
    /// Converts to float64, exactly.
    fn wide(self) -> f64;
}

impl Real for f32 {
    const FRACTION_BITS: u32 = 23;

    #[inline(always)]
    fn of(value: f64) -> Self {
        value as f32
    }

    #[inline(always)]
    fn wide(self) -> f64 {
        f64::from(self)
    }
}

impl Real for f64 {
    const FRACTION_BITS: u32 = 52;

    #[inline(always)]
    fn of(value: f64) -> Self {
        value
    }

    #[inline(always)]
    fn wide(self) -> f64 {
        self
    }
}

/// A SIMD vector, which holds one number for each of `COUNT` samples.
pub(crate) trait SimdVector:
    Pod + Send + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    type Real: Real;
    /// The float64 vectors of the same instruction set.
    type Wide: Doubles;
    /// The part of the vector that fits one register. A loop with many accumulators takes one part
    /// at a time, so that they stay in registers.
    type Part: SimdVector<Real = Self::Real>;
    const PARTS: usize = size_of::<Self>() / size_of::<Self::Part>();
    /// The number of lanes.
    const COUNT: usize;
    /// The number of parts that a loop can keep in registers, with some left for its operands.
    const SUMS: usize = if size_of::<Self::Part>() == 64 { 24 } else { 12 };

    /// Compiles `body`, which must be `#[inline(always)]`, for this instruction set.
    fn enabled<R>(body: impl FnOnce() -> R) -> R;

    fn splat(value: Self::Real) -> Self;
    /// Converts the first `COUNT` dosage codes.
    fn from_codes(codes: &[u16]) -> Self;
    /// Transposes the half lines of `COUNT` rows. Float64 fills only the first four vectors.
    fn from_rows(row: impl Fn(usize) -> HalfLine) -> [Self; 8];
    fn mul_add(self, factor: Self, addend: Self) -> Self;
    fn min(self, other: Self) -> Self;
    fn max(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    /// Moves the lowest bits into the exponent's place.
    fn shift_to_exponent(self) -> Self;
    fn abs(self) -> Self;

    #[inline(always)]
    fn of(value: f64) -> Self {
        Self::splat(Real::of(value))
    }

    #[inline(always)]
    fn part(&self, index: usize) -> Self::Part {
        bytemuck::cast_slice(std::slice::from_ref(self))[index]
    }

    #[inline(always)]
    fn part_mut(&mut self, index: usize) -> &mut Self::Part {
        &mut bytemuck::cast_slice_mut(std::slice::from_mut(self))[index]
    }

    /// Moves the codes whose bits are set in `mask` to the front. The others are unspecified.
    #[inline(always)]
    fn select_codes(codes: [u16; SELECTED_CODES], mask: u8) -> [u16; SELECTED_CODES] {
        let bytes: [u8; 2 * SELECTED_CODES] = bytemuck::cast(codes);
        bytemuck::cast(SELECTIONS[usize::from(mask)].map(|place| bytes[usize::from(place)]))
    }

    /// Returns 1 or -1 in each lane, according to its sign bit.
    #[inline(always)]
    fn sign(self) -> Self {
        self.and(Self::of(-0.0)).or(Self::of(1.0))
    }

    /// Sums the lanes in float64. It adds halves pairwise, which the compiler can vectorise.
    #[inline(always)]
    fn total(&self) -> f64 {
        let (mut numbers, mut count) = ([0.0; MAX_LANES], Self::COUNT);
        for (number, real) in numbers.iter_mut().zip(reals(std::slice::from_ref(self))) {
            *number = real.wide();
        }
        while count > 1 {
            count /= 2;
            for lane in 0..count {
                numbers[lane] += numbers[lane + count];
            }
        }
        numbers[0]
    }

    /// Returns e^x and e^x - 1, each accurate to about two units in the last place.
    ///
    /// x is clamped to ±80, or to ±300 in float64. The method is Cody and Waite's range reduction,
    /// followed by a Taylor polynomial.
    #[inline(always)]
    fn exp(self) -> (Self, Self) {
        let [exp, less_one, _] =
            self.exp_within(if Self::Real::IS_SINGLE { 80.0 } else { MAX_EXPONENT });
        (exp, less_one)
    }

    /// Is like [`Self::exp`], but clamps x to a lower `limit`. The third result is e^x - 1 - x.
    #[inline(always)]
    fn exp_within(self, limit: f64) -> [Self; 3] {
        let bias = if Self::Real::IS_SINGLE { 127.0 } else { 1023.0 };
        let x = self.max(Self::of(-limit)).min(Self::of(limit));
        // Adding this rounds to a whole number, and leaves its biased exponent in the lowest bits.
        let rounder = Self::of(1.5 * (1u64 << Self::Real::FRACTION_BITS) as f64 + bias);
        let rounded = x.mul_add(Self::of(std::f64::consts::LOG2_E), rounder);
        let halvings = rounder - rounded;
        let rest = halvings.mul_add(Self::of(LN_2_HIGH), x);
        let rest = halvings.mul_add(Self::of(LN_2_LOW), rest);
        let ([series, curved], power) = (rest.small_exp(), rounded.shift_to_exponent());
        let less_one = power - Self::of(1.0);
        let beyond_tangent = curved.mul_add(power, rest.mul_add(power, less_one) - x);
        [series.mul_add(power, power), series.mul_add(power, less_one), beyond_tangent]
    }

    /// Returns e^x - 1 and e^x - 1 - x by a Taylor polynomial, for x within ±ln 2 / 2.
    #[inline(always)]
    fn small_exp(self) -> [Self; 2] {
        let terms = if Self::Real::IS_SINGLE { 7 } else { 13 };
        let mut series = Self::of(INVERSE_FACTORIALS[terms]);
        for term in (2..terms).rev() {
            series = series.mul_add(self, Self::of(INVERSE_FACTORIALS[term]));
        }
        [series.mul_add(self * self, self), series * (self * self)]
    }
}

/// The largest |x| in a float64 exponential. It keeps any product of two exponentials within range.
pub(crate) const MAX_EXPONENT: f64 = 300.0;

/// The high part of ln 2. It has so few bits that its multiples are exact.
const LN_2_HIGH: f64 = 0.693_359_375;
const LN_2_LOW: f64 = -2.121_944_400_546_905_8e-4;

const INVERSE_FACTORIALS: [f64; 14] = {
    let (mut inverses, mut factorial, mut n) = ([1.0; 14], 1.0, 1);
    while n < 14 {
        factorial *= n as f64;
        inverses[n] = 1.0 / factorial;
        n += 1;
    }
    inverses
};

/// The number of codes that [`SimdVector::select_codes`] takes.
pub(crate) const SELECTED_CODES: usize = 8;

/// For each mask, the places of the bytes of the codes that it selects.
static SELECTIONS: [[u8; 2 * SELECTED_CODES]; 256] = {
    let (mut all, mut mask) = ([[0; 2 * SELECTED_CODES]; 256], 0usize);
    while mask < 256 {
        let (mut left, mut place) = (mask, 0);
        while left != 0 {
            all[mask][place] = 2 * left.trailing_zeros() as u8;
            all[mask][place + 1] = all[mask][place] + 1;
            (left, place) = (left & (left - 1), place + 2);
        }
        mask += 1;
    }
    all
};

/// The number of lanes in the widest vector.
pub(crate) const MAX_LANES: usize = 16;

/// Half a cache line, which holds eight float32 or four float64.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
pub(crate) struct HalfLine(pub [f32; HALF_LINE_WORDS]);

pub(crate) const HALF_LINE_WORDS: usize = 8;

/// The half lines that begin at some places in a slice.
pub(crate) struct Gather<'a> {
    words: &'a [f32],
    starts: &'a [u32],
}

impl<'a> Gather<'a> {
    /// Checks the places, once for all of them.
    ///
    /// # Panics
    ///
    /// Panics if a half line would end beyond the `words`.
    #[inline(always)]
    pub(crate) fn new(words: &'a [f32], starts: &'a [u32]) -> Self {
        let last = starts.iter().fold(0, |last, &start| start.max(last)) as usize;
        assert!(words.len().saturating_sub(last) >= HALF_LINE_WORDS);
        Self { words, starts }
    }

    /// Returns the columns of vector number `step` of the half lines.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub(crate) fn columns<V: SimdVector>(&self, step: usize) -> [V; 8] {
        let (words, starts) = (self.words.as_ptr(), &self.starts[step * V::COUNT..][..V::COUNT]);
        // SAFETY: `new` has checked the greatest start.
        V::from_rows(
            #[inline(always)]
            |lane| unsafe { words.add(starts[lane] as usize).cast::<HalfLine>().read_unaligned() },
        )
    }
}

/// A vector of float64 lanes.
pub(crate) trait Doubles: SimdVector<Real = f64, Wide = Self> {
    /// Moves the exponent into the lowest bits.
    fn shift_from_exponent(self) -> Self;

    /// Returns m and e such that a positive lane is m 2^e with m in [1, 2).
    #[inline(always)]
    fn mantissa_and_exponent(self) -> (Self, Self) {
        let whole = (1u64 << 52) as f64;
        let mantissa = self.and(Self::of(f64::from_bits((1 << 52) - 1))).or(Self::of(1.0));
        (mantissa, self.shift_from_exponent().or(Self::of(whole)) - Self::of(whole + 1023.0))
    }
}

/// Views vectors as a slice of their lanes.
#[inline(always)]
pub(crate) fn reals<V: SimdVector>(vectors: &[V]) -> &[V::Real] {
    bytemuck::cast_slice(vectors)
}

/// Views vectors as a mutable slice of their lanes.
#[inline(always)]
pub(crate) fn reals_mut<V: SimdVector>(vectors: &mut [V]) -> &mut [V::Real] {
    bytemuck::cast_slice_mut(vectors)
}

/// Prefetches the cache line of `items[index]`. It may lie beyond their end.
#[inline(always)]
pub(crate) fn prefetch<T>(items: &[T], index: usize) {
    prefetch_address(items.as_ptr().wrapping_add(index).addr());
}

/// Prefetches the cache line at any address.
#[inline(always)]
pub(crate) fn prefetch_address(address: usize) {
    let address = std::ptr::without_provenance::<u32>(address);
    #[cfg(target_arch = "x86_64")]
    x86::prefetch(address);
    let _ = address;
}

/// A computation that is generic in the vector type, so that [`dispatch`] can choose that type at
/// run time.
pub(crate) trait Vectorised {
    type Output;
    fn run<V: SimdVector<Real = f32>>(self) -> Self::Output;
}

/// Returns the widest level at which this CPU has every extension that the kernels use.
pub(crate) fn detected_level() -> SimdLevel {
    #[cfg(target_arch = "x86_64")]
    if x86::has_avx512() {
        return SimdLevel::Avx512;
    } else if x86::has_avx2() {
        return SimdLevel::Avx2;
    }
    SimdLevel::Portable
}

/// Runs `work` at `level`, or at the CPU's widest level if that is lower.
pub(crate) fn dispatch<W: Vectorised>(level: SimdLevel, work: W) -> W::Output {
    match level.min(detected_level()) {
        #[cfg(target_arch = "x86_64")]
        SimdLevel::Avx512 => work.run::<x86::F32x16>(),
        #[cfg(target_arch = "x86_64")]
        SimdLevel::Avx2 => work.run::<Pair<x86::F32x8>>(),
        _ => work.run::<portable::F32x16>(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct WorstExp;

    fn worst_exp<V: SimdVector>() -> f64 {
        let error = |step: i32| {
            let x = V::Real::of(f64::from(step).powi(3) * 7e-8);
            let (exp, less_one) = V::splat(x).exp();
            let off = |got: V, wanted: f64| (got.total() / V::COUNT as f64 / wanted - 1.0).abs();
            off(exp, x.wide().exp()).max(off(less_one, x.wide().exp_m1()))
        };
        (-1000..1000).filter(|&step| step != 0).map(error).fold(0.0, f64::max)
    }

    impl Vectorised for WorstExp {
        type Output = [f64; 2];

        fn run<V: SimdVector<Real = f32>>(self) -> [f64; 2] {
            [worst_exp::<V>(), worst_exp::<V::Wide>()]
        }
    }

    #[test]
    fn exponentials_are_right_to_the_last_bits() {
        for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
            let [single, double] = dispatch(level, WorstExp);
            assert!(single < 2e-7 && double < 1e-15, "{level:?}: {single:e} {double:e}");
        }
    }
}
