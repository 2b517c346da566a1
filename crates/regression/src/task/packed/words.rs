//! Turns the numbers of expansions into words and back. What a row loses depends on that row alone.
//!
//! - A bound or a deviation is rounded up.
//! - Γ, and φ but for its constant, become integers in the row's [`Units`]. What they lose counts as slack.
//! - So does the tangent of the site's own columns at the null fit. It only guides the next read.

use std::slice::from_mut;

use super::section::{SIGN, Words};
use super::units::{Precision, UNITS, Units};
use crate::linalg::lanes::{LANES, Lanes, from_fn};
use crate::task::expansion::VECTORS;
use crate::{Expansion, GAMMA_TERMS, PHI_TERMS};

/// The bits of its fraction that a bound keeps, which raises it by at most 2^-5 of itself.
pub(super) const BOUND_BITS: u32 = 5;
/// A shared column's tangent at the null fit is taken for zero below this share of the root of Σ w h². Derived: that
/// is float64's own rounding, which is all that a column after the ancestry's has.
const MAX_TANGENT_ROUNDING: f64 = 1e-14;
/// The number of scalars that come first in a row, and are no bounds: β, the score and φ.
pub(crate) const EXACT_SCALARS: usize = 2 + PHI_TERMS;
/// The place in a row of the score.
pub(super) const SCORE: usize = 1;
/// The place in a row of φ's constant.
const PHI: usize = 2;
/// The place in a row of that constant's slack.
const PHI_SLACK: usize = EXACT_SCALARS + PHI_TERMS;
/// The number of degrees, which come last in a row.
const DEGREES: usize = 3;
/// Adding this to a smaller number that is not negative leaves the nearest integer in a float's low bits.
const ROUNDER: f64 = (1u64 << 52) as f64;

impl<T: Copy + Default, Degree: Default> Expansion<T, Degree> {
    /// Returns the numbers in the order in which they travel. From the fourth run on they are bounds or
    /// deviations.
    #[inline(always)]
    pub(super) fn runs(&mut self) -> [&mut [T]; 16] {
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
            tangent_slack,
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
            from_mut(tangent_slack),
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

/// Returns the length of a row: the scalars, Γ's coefficients, the base, the tangent, the units and the degrees.
pub(crate) const fn numbers_per_row(columns: usize) -> usize {
    SCALARS + VECTORS * columns + UNITS + DEGREES
}

/// Returns the degrees of φ and of Γ's two parts, given all of some rows' numbers.
#[inline(always)]
pub(crate) fn degrees<const N: usize>(numbers: &[[f64; N]]) -> [[u8; N]; DEGREES] {
    let words: &[_; DEGREES] = numbers.last_chunk().expect("a row ends in its degrees");
    from_fn(|degree| from_fn(|lane| words[degree][lane].to_bits() as u8))
}

/// Returns the least number from `bound` on that has only [`BOUND_BITS`] in its fraction.
#[inline(always)]
pub(crate) fn rounded_up(bound: f64) -> f64 {
    const DROPPED: u64 = (1 << (52 - BOUND_BITS)) - 1;
    let carry = if bound.is_finite() { DROPPED } else { 0 };
    f64::from_bits((bound.to_bits() + carry) & !DROPPED)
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

/// Is the inverse of [`round_to_words`], for words that are stored as the bits of floats.
#[inline(always)]
fn multiples(words: [f64; LANES], unit: Lanes) -> Lanes {
    let integer = |word: f64| {
        (f64::from_bits(word.to_bits() & !SIGN | ROUNDER.to_bits()) - ROUNDER).copysign(word)
    };
    Lanes(words).map(integer) * unit
}

/// Returns the slack that unpacking adds to φ's coefficient of this `power`, which therefore takes no bits.
#[inline(always)]
fn implied_slack(unit: Lanes, power: usize, degrees: [u8; LANES]) -> Lanes {
    (0.5 * unit).where_else(from_fn(|lane| power <= usize::from(degrees[lane])), 0.0)
}

/// Writes the words of a block of rows, whose first `own_columns` are the site's own.
#[inline(always)]
pub(super) fn write_words(
    (scalars, vectors): (&mut Expansion<Lanes, [u8; LANES]>, &[Lanes]),
    (precision, own_columns): (&Precision, usize),
    words: &mut [Words],
) {
    let (columns, (for_scalars, words)) = (vectors.len() / VECTORS, words.split_at_mut(SCALARS));
    let mut phi = scalars.phi;
    phi[1] -= scalars.score;
    let units = Units::new(precision, (&phi, scalars.phi_degree), vectors, own_columns);
    let mut units_lost = Lanes::ZERO;
    for (power, unit) in units.of_phi().into_iter().enumerate().skip(1) {
        let lost = round_to_words(&phi[power..=power], unit, &mut for_scalars[PHI + power..]);
        let implied = implied_slack(unit, power, scalars.phi_degree);
        scalars.phi_slack[power] += (lost - implied).max(0.0);
        units_lost += lost / unit;
    }
    for (power, unit) in units.of_gamma().into_iter().enumerate() {
        let (numbers, words) =
            (&vectors[power * columns..][..columns], &mut words[power * columns..]);
        let lost = round_to_words(numbers, unit, words);
        scalars.gamma_slack[power] += lost;
        units_lost += lost / unit;
    }
    // A site that sent zeros for terms that are out of range would open the other sites' sums.
    let score = scalars.score.zip(units_lost, |it, lost| if lost < 1e12 { it } else { f64::NAN });
    for (to, exact) in for_scalars.iter_mut().zip([scalars.beta, score, phi[0]]) {
        *to = bits(exact);
    }
    for place in GAMMA_TERMS * columns..vectors.len() {
        words[place] = bits(vectors[place]);
    }
    if (1..=columns).contains(&own_columns) {
        let [own, shared] = [0, own_columns].map(|first| (VECTORS - 1) * columns + first);
        scalars.tangent_slack +=
            round_to_words(&vectors[own..shared], units.tangent, &mut words[own..]);
        let least = MAX_TANGENT_ROUNDING * phi[2].abs().sqrt();
        for (words, entry) in words[shared..].iter_mut().zip(&vectors[shared..]) {
            *words = bits(entry.zip(least, |it, least| if it.abs() < least { 0.0 } else { it }));
        }
    }
    let (for_units, for_degrees) = words[vectors.len()..].split_at_mut(UNITS);
    for (words, unit) in for_units.iter_mut().zip(units.parts()) {
        *words = from_fn(|lane| unit.0[lane].to_bits() >> 52);
    }
    let (phi, [first, others]) = (scalars.phi_degree, scalars.gamma_degree);
    for (words, degrees) in for_degrees.iter_mut().zip([phi, first, others]) {
        *words = from_fn(|lane| degrees[lane].into());
    }
    let mut place = EXACT_SCALARS;
    for run in &scalars.runs()[3..] {
        for &bounds in run.iter() {
            for_scalars[place] = bits(bounds.map(rounded_up));
            place += 1;
        }
    }
}

/// Turns some rows' words, which are stored as the bits of floats, into their numbers. The first reads among
/// them have this many `own_columns`.
#[inline(always)]
pub(super) fn read_words(numbers: &mut [[f64; LANES]], [columns, own_columns]: [usize; 2]) {
    let unit = |word: f64| f64::from_bits(word.to_bits() << 52);
    let (for_units, [degree, ..]) = (SCALARS + VECTORS * columns, degrees(numbers));
    let units = Units::from_parts(from_fn(|part| Lanes(numbers[for_units + part]).map(unit)));
    for (power, unit) in units.of_phi().into_iter().enumerate().skip(1) {
        numbers[PHI + power] = multiples(numbers[PHI + power], unit).0;
        let slack = &mut numbers[PHI_SLACK + power];
        *slack = (Lanes(*slack) + implied_slack(unit, power, degree)).0;
    }
    numbers[PHI + 1] = (Lanes(numbers[PHI + 1]) + Lanes(numbers[SCORE])).0;
    for (power, unit) in units.of_gamma().into_iter().enumerate() {
        for words in &mut numbers[SCALARS + power * columns..][..columns] {
            *words = multiples(*words, unit).0;
        }
    }
    let is_rounded = from_fn(|lane| units.tangent.0[lane] != 0.0);
    let tangent = &mut numbers[for_units - columns..for_units];
    for words in tangent.get_mut(..own_columns).unwrap_or_default() {
        *words = multiples(*words, units.tangent).where_else(is_rounded, Lanes(*words)).0;
    }
}
