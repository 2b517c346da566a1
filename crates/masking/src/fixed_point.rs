//! Encodes real numbers as 512-bit two's-complement fixed point, in which addition is exact and so
//! does not depend on the order.

use crate::limbs::{self, Sign};

/// The number of 64-bit limbs in one encoded number.
pub(crate) const REAL_LIMBS: usize = 8;
const FRACTION_BITS: i32 = 256;
/// Inputs stay below 2^240, which leaves room for the total of 32,768 sites.
const WHOLE_BITS: i32 = 240;

pub(crate) type WideFixedPoint = [u64; REAL_LIMBS];

/// Encodes `value`, or returns `None` unless it is finite and in range. Bits below 2^-256 are
/// truncated towards zero.
fn encode(value: f64) -> Option<WideFixedPoint> {
    let exponent = (value.to_bits() >> 52 & 0x7ff) as i32 - 1023;
    if exponent >= WHOLE_BITS {
        return None;
    }
    let significand = value.to_bits() & ((1 << 52) - 1) | 1 << 52;
    let lowest_bit = exponent - 52 + FRACTION_BITS;
    let mut magnitude = [0; REAL_LIMBS];
    if let Ok(lowest_bit) = usize::try_from(lowest_bit) {
        let shifted = u128::from(significand) << (lowest_bit % 64);
        magnitude[lowest_bit / 64] = shifted as u64;
        magnitude[lowest_bit / 64 + 1] = (shifted >> 64) as u64;
    } else {
        magnitude[0] = significand.checked_shr(lowest_bit.unsigned_abs()).unwrap_or(0);
    }
    Some(if value < 0.0 { negated(&magnitude) } else { magnitude })
}

/// Returns the nearest `f64`, with ties rounded to even.
fn decode(real: &WideFixedPoint) -> f64 {
    let negative = limbs::is_negative(real);
    let magnitude = if negative { negated(real) } else { *real };
    let top = magnitude.iter().rposition(|&limb| limb != 0).unwrap_or(0).max(1);
    // Two limbs hold at least 65 significant bits, so the rest only matters for breaking a tie.
    let sticky = magnitude[..top - 1].iter().any(|&limb| limb != 0);
    let leading = u128::from(magnitude[top]) << 64 | u128::from(magnitude[top - 1]);
    let exponent = 64 * (top as i32 - 1) - FRACTION_BITS;
    let value = (leading | u128::from(sticky)) as f64 * power_of_two(exponent);
    if negative { -value } else { value }
}

fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

fn negated(real: &WideFixedPoint) -> WideFixedPoint {
    let mut negated = [0; REAL_LIMBS];
    limbs::add(&mut negated, Sign::Minus, real);
    negated
}

/// Encodes the values, followed by one word that is 1 if any of them is out of range.
///
/// In a total, that word counts the sites that had such a value.
pub(crate) fn encode_all(values: &[f64]) -> Vec<u64> {
    let encoded: Option<Vec<WideFixedPoint>> = values.iter().map(|&value| encode(value)).collect();
    let out_of_range = u64::from(encoded.is_none());
    let mut reals = encoded.unwrap_or_else(|| noise(values.len()));
    reals.push([out_of_range, 0, 0, 0, 0, 0, 0, 0]);
    reals.into_flattened()
}

/// Returns the random numbers that a site sends if one of its values is out of range.
///
/// Sending zeros would reveal the sum over all the other sites, which are not a union of privacy
/// groups.
fn noise(count: usize) -> Vec<WideFixedPoint> {
    let mut reals = vec![[0; REAL_LIMBS]; count];
    getrandom::fill(bytemuck::cast_slice_mut(&mut reals))
        .expect("the operating system has randomness");
    let spare_bits = 64 * REAL_LIMBS as i32 - FRACTION_BITS - WHOLE_BITS;
    reals.iter_mut().for_each(|real| real[REAL_LIMBS - 1] >>= spare_bits);
    reals
}

/// Decodes a total. Every number is NaN if any site had a value out of range.
pub(crate) fn decode_all(limbs: &[u64]) -> Vec<f64> {
    let (out_of_range, reals) =
        limbs.as_chunks::<REAL_LIMBS>().0.split_last().expect("the shape was checked");
    if *out_of_range != [0; REAL_LIMBS] {
        return vec![f64::NAN; reals.len()];
    }
    reals.iter().map(decode).collect()
}
