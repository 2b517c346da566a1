//! Turns the numbers of expansions into words and back. What a row loses depends on that row alone.
//!
//! - A bound or a deviation is rounded up.
//! - Γ is rounded, and what it loses is added to its slack. Its later terms become integers.
//! - At the null fit, the tangent of the site's own covariates is cut short. It only guides the next read.

use std::slice::from_mut;

use super::section::{SIGN, Words};
use crate::linalg::lanes::{LANES, Lanes, from_fn};
use crate::task::expansion::VECTORS;
use crate::{Expansion, GAMMA_TERMS, PHI_TERMS};

/// The bits of its fraction that a bound keeps, which raises it by at most 2^-7 of itself.
pub(super) const BOUND_BITS: u32 = 7;
/// The leading bytes that Γ's constant term keeps. Its errors count only in proportion to Γ, so 2^-28 is
/// far inside the tolerance.
const GAMMA_BYTES: u8 = 5;
/// The unit of each later term of Γ is this many binary places below the root of Σ w h². Derived: after a
/// step of 0.1, each then moves β by under 3e-8, even if the path's slope is as large as that root.
pub(super) const GAMMA_BITS: [u64; GAMMA_TERMS - 1] = [28, 20, 18];
/// The leading bytes that the tangent of a site's own covariate keeps at the null fit.
const OWN_TANGENT_BYTES: u8 = 3;
/// The most that such a tangent loses, as a share of what it keeps.
pub(crate) const OWN_TANGENT_ERROR: f64 =
    f64::EPSILON * (1u64 << (64 - 8 * OWN_TANGENT_BYTES)) as f64;
/// The scalars that travel whole come first in a row: β, the score and φ.
pub(crate) const EXACT_SCALARS: usize = 2 + PHI_TERMS;
/// The place in a row of the score.
pub(super) const SCORE: usize = 1;
/// The place in a row of φ's second coefficient, which is -Σ w h² / 2.
const CURVATURE: usize = 4;
/// The number of degrees, which come last in a row.
const DEGREES: usize = 3;
/// Adding this to a smaller number that is not negative leaves the nearest integer in a float's low bits.
const ROUNDER: f64 = (1u64 << 52) as f64;

impl<T: Copy + Default, Degree: Default> Expansion<T, Degree> {
    /// Returns the numbers in the order in which they travel. From the fourth run on they are bounds or
    /// deviations.
    #[inline(always)]
    pub(super) fn runs(&mut self) -> [&mut [T]; 15] {
        let Expansion {
            beta,
            score,
            phi,
            phi_degree: _,
            gamma_degree: _,
            phi_sd,
            phi_slack,
            gamma_sd,
            gamma_slack,
            estimate_slack,
            phi_tail,
            gamma_tail,
            weight_slope,
            weighted_h,
            weight_change,
            drift,
            largest,
        } = self;
        [
            from_mut(beta),
            from_mut(score),
            phi,
            phi_sd,
            phi_slack,
            gamma_sd.as_flattened_mut(),
            gamma_slack,
            estimate_slack,
            from_mut(phi_tail),
            gamma_tail,
            weight_slope,
            weighted_h,
            weight_change,
            from_mut(drift),
            from_mut(largest),
        ]
    }

    /// Takes its numbers from the front of a row's.
    #[inline(always)]
    pub(crate) fn fill<U: Copy>(&mut self, numbers: &[U], convert: impl Fn(U) -> T) {
        let mut numbers = &numbers[..SCALARS];
        for run in self.runs() {
            let own = numbers.split_off(..run.len()).expect("a row has every scalar");
            run.iter_mut().zip(own).for_each(|(to, &number)| *to = convert(number));
        }
    }
}

/// The number of an [`Expansion`]'s floats.
pub(crate) const SCALARS: usize = size_of::<Expansion<u8, ()>>();

/// Returns the length of a row: the scalars, Γ's coefficients, the base, the tangent and the degrees.
pub(crate) const fn numbers_per_row(columns: usize) -> usize {
    SCALARS + VECTORS * columns + DEGREES
}

/// Returns the degrees of φ and of Γ's two parts, given all of some rows' numbers.
#[inline(always)]
pub(crate) fn degrees<const N: usize>(numbers: &[[f64; N]]) -> [[u8; N]; DEGREES] {
    let words: &[_; DEGREES] = numbers.last_chunk().expect("a row ends in its degrees");
    from_fn(|degree| from_fn(|lane| words[degree][lane].to_bits() as u8))
}

/// Returns a float with only its leading `bytes`.
#[inline(always)]
pub(crate) fn cut(number: f64, bytes: u8) -> f64 {
    f64::from_bits(number.to_bits() & !u64::MAX.unbounded_shr(8 * u32::from(bytes)))
}

#[inline(always)]
fn rounded_up(bound: f64) -> f64 {
    const DROPPED: u64 = (1 << (52 - BOUND_BITS)) - 1;
    let carry = if bound.is_finite() { DROPPED } else { 0 };
    f64::from_bits((bound.to_bits() + carry) & !DROPPED)
}

/// Returns the power of two that is about `bits` binary places below the root of -2 `curvature`.
#[inline(always)]
fn gamma_unit(curvature: f64, bits: u64) -> f64 {
    f64::from_bits(((curvature.abs().to_bits() >> 53) + 512 - bits) << 52)
}

#[inline(always)]
fn bits(numbers: Lanes) -> Words {
    from_fn(|lane| numbers.0[lane].to_bits())
}

/// Rounds each number to a multiple of `unit`. Returns the length of what is lost, which is all of a number
/// that is out of range.
#[inline(always)]
fn round_to_words(numbers: &[Lanes], unit: Lanes, words: &mut [Words]) -> Lanes {
    let (per_unit, mut squares) = (1.0 / unit, Lanes::ZERO);
    for (&number, words) in numbers.iter().zip(words) {
        let shifted =
            (number * per_unit).abs().map(|it| if it < 1e15 { it } else { 0.0 }) + ROUNDER;
        *words = from_fn(|lane| {
            let magnitude = shifted.0[lane].to_bits() - ROUNDER.to_bits();
            magnitude | if magnitude > 0 { number.0[lane].to_bits() & SIGN } else { 0 }
        });
        squares += (number.abs() - (shifted - ROUNDER) * unit).squared();
    }
    squares.sqrt()
}

/// Writes the words of a block of rows, whose first `own_columns` are the site's own.
#[inline(always)]
pub(super) fn write_words(
    scalars: &mut Expansion<Lanes, [u8; LANES]>,
    vectors: &[Lanes],
    own_columns: usize,
    words: &mut [Words],
) {
    let (columns, (for_scalars, words)) = (vectors.len() / VECTORS, words.split_at_mut(SCALARS));
    for (words, &numbers) in words.iter_mut().zip(&vectors[..columns]) {
        let kept = numbers.map(|number| cut(number, GAMMA_BYTES));
        *words = bits(kept);
        scalars.gamma_slack[0] += (numbers - kept).abs();
    }
    for (term, bits) in (1..GAMMA_TERMS).zip(GAMMA_BITS) {
        let unit = scalars.phi[2].map(|curvature| gamma_unit(curvature, bits));
        let (numbers, words) =
            (&vectors[term * columns..][..columns], &mut words[term * columns..]);
        scalars.gamma_slack[term] += round_to_words(numbers, unit, words);
    }
    let tangent = (VECTORS - 1) * columns;
    for place in GAMMA_TERMS * columns..vectors.len() {
        let is_own = (tangent + 1..tangent + own_columns).contains(&place);
        words[place] =
            bits(vectors[place].map(|it| cut(it, if is_own { OWN_TANGENT_BYTES } else { 8 })));
    }
    let (phi, [first, others]) = (scalars.phi_degree, scalars.gamma_degree);
    for (words, degrees) in words[vectors.len()..].iter_mut().zip([phi, first, others]) {
        *words = from_fn(|lane| degrees[lane].into());
    }
    let mut place = 0;
    for run in scalars.runs() {
        for &mut numbers in run {
            for_scalars[place] =
                bits(if place < EXACT_SCALARS { numbers } else { numbers.map(rounded_up) });
            place += 1;
        }
    }
}

/// Turns some rows' words, which are stored as the bits of floats, into their numbers.
#[inline(always)]
pub(super) fn read_words<const N: usize>(numbers: &mut [[f64; N]], columns: usize) {
    for (term, bits) in (1..).zip(GAMMA_BITS) {
        let units: [f64; N] = from_fn(|lane| gamma_unit(numbers[CURVATURE][lane], bits));
        for words in &mut numbers[SCALARS + term * columns..][..columns] {
            *words = from_fn(|lane| {
                let shifted = f64::from_bits(words[lane].to_bits() & !SIGN | ROUNDER.to_bits());
                (shifted - ROUNDER).copysign(words[lane]) * units[lane]
            });
        }
    }
}
