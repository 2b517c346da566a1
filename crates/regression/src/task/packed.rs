//! The form in which [`Expansions`] travel from a worker to its gateway, and wait there for a restart.
//!
//! They are nearly all of that link's bytes. Each number becomes a word, and is sent as that word's low
//! bytes: as many as any row needs at that place, so a term that is zero in all rows takes none. A float's
//! leading bytes are its word's low ones. These steps shorten the words, and what they lose depends on the
//! row alone:
//!
//! - A bound or a deviation is rounded up.
//! - Γ is rounded, and what it loses is added to its slack. Its later terms become integers.
//! - At the null fit, the tangent of the site's own columns is cut short. It only guides the next read.
//! - A number that should repeat the task's, or the first row's, is replaced by their exclusive or.

use std::slice::from_mut;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::expansion::VECTORS;
use super::{Expansion, ExpansionVectors, Expansions, GAMMA_TERMS, PHI_TERMS, Task, Work};
use crate::linalg::vectorised;
use crate::{DesignShape, raw};

/// The leading bytes that a bound keeps, which raises it by at most 2^-12 of itself.
const BOUND_BYTES: u8 = 3;
/// The leading bytes that Γ's constant term keeps. Its errors count only in proportion to Γ, so 2^-28 is
/// far inside the tolerance.
const GAMMA_BYTES: u8 = 5;
/// The unit of each later term of Γ is this many binary places below the root of Σ w h². Derived: after a
/// step of 0.1, each then moves β by under 3e-8, even if the path's slope is as large as that root.
const GAMMA_BITS: [u64; GAMMA_TERMS - 1] = [28, 20, 18];
/// The leading bytes that the tangent of a site's own column keeps at the null fit.
const OWN_TANGENT_BYTES: u8 = 3;
/// The most that such a tangent loses, as a share of what it keeps.
pub(crate) const OWN_TANGENT_ERROR: f64 =
    f64::EPSILON * (1u64 << (64 - 8 * OWN_TANGENT_BYTES)) as f64;
/// The number of bytes for a row's degrees, which come before its numbers.
const DEGREE_BYTES: usize = 3;
/// The zeros after the last row, which let every number be read and written as a whole word.
const PADDING_BYTES: usize = 8;
const CACHE_LINE_BYTES: usize = 64;
/// The scalars that travel whole come first in a row: β, the score and φ.
const EXACT_SCALARS: usize = 2 + PHI_TERMS;
/// The place in a row of φ's second coefficient, which is -Σ w h² / 2.
const CURVATURE: usize = 4;

/// The [`Expansions`] that answer one task. Clones share their bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedExpansions {
    /// How many bytes each of a row's numbers takes.
    widths: ByteBuf,
    /// The constant term of the first row's Γ. At the null fit, all rows have the same.
    #[serde(with = "raw")]
    first_gamma: Vec<f64>,
    rows: Arc<ByteBuf>,
}

impl<T: Copy + Default, Degree: Default> Expansion<T, Degree> {
    /// Returns the numbers in the order in which they travel. From the fourth run on they are bounds or
    /// deviations.
    #[inline(always)]
    fn runs(&mut self) -> [&mut [T]; 15] {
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

/// Returns the length of a row: the scalars, Γ's coefficients, the base and the tangent.
pub(crate) const fn numbers_per_row(columns: usize) -> usize {
    SCALARS + VECTORS * columns
}

/// Returns a word in which the low `bytes` are set.
#[inline(always)]
const fn low(bytes: u8) -> u64 {
    !u64::MAX.unbounded_shl(8 * bytes as u32)
}

#[inline(always)]
fn word_of(number: f64) -> u64 {
    number.to_bits().swap_bytes()
}

#[inline(always)]
fn float_of(word: u64) -> f64 {
    f64::from_bits(word.swap_bytes())
}

/// Returns a float with only its leading `bytes`.
#[inline(always)]
pub(crate) fn cut(number: f64, bytes: u8) -> f64 {
    f64::from_bits(number.to_bits() & low(bytes).swap_bytes())
}

/// Returns a bound's word, rounded up.
#[inline(always)]
fn bound_word(bound: f64) -> u64 {
    let carry = if bound.is_finite() { !low(BOUND_BYTES).swap_bytes() } else { 0 };
    (bound.to_bits() + carry).swap_bytes() & low(BOUND_BYTES)
}

/// Returns the power of two that is about `bits` binary places below the root of -2 `curvature`.
#[inline(always)]
fn gamma_unit(curvature: f64, bits: u64) -> f64 {
    f64::from_bits(((curvature.abs().to_bits() >> 53) + 512 - bits) << 52)
}

/// Rounds each number to a multiple of `unit`, whose word has the sign in its lowest bit (zigzag
/// encoding). Returns the length of what is lost, which is all of a number that is out of range.
#[inline(always)]
fn round_to_words(numbers: &[f64], unit: f64, words: &mut [u64]) -> f64 {
    /// Adding this leaves the nearest integer in a float's low bits.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    let (per_unit, mut squares) = (unit.recip(), 0.0);
    for (number, word) in numbers.iter().zip(words) {
        let scaled = number * per_unit;
        let shifted = ROUNDER + if scaled.abs() < 1e15 { scaled } else { 0.0 };
        let integer = shifted.to_bits().wrapping_sub(ROUNDER.to_bits()) as i64;
        *word = (integer << 1 ^ integer >> 63) as u64;
        let lost = number - (shifted - ROUNDER) * unit;
        squares += lost * lost;
    }
    squares.sqrt()
}

/// Returns the β, the base and the tangent that a row should repeat. At the null fit the vectors are empty.
#[inline(always)]
fn asked(task: &Task, row: usize) -> (f64, [&[f64]; 2]) {
    let Work::ExpandAt(points) = task.work() else { return (0.0, [&[]; 2]) };
    let (point, base, tangent) = points.row(row);
    (point.beta, [base, tangent])
}

/// Writes the words of one row.
#[inline(always)]
fn write_words(
    (scalars, vectors): (&mut Expansion, ExpansionVectors<&mut [f64]>),
    (task, row): (&Task, usize),
    first_gamma: &[f64],
    mut words: &mut [u64],
) {
    let mut next = |count: usize| words.split_off_mut(..count).expect("every number has a word");
    let (for_scalars, columns, mut lost) = (next(SCALARS), first_gamma.len(), 0.0);
    for ((word, &number), &first) in
        next(columns).iter_mut().zip(&*vectors.gamma[0]).zip(first_gamma)
    {
        *word = (word_of(number) ^ word_of(first)) & low(GAMMA_BYTES);
        lost += (number - cut(number, GAMMA_BYTES)).abs();
    }
    scalars.gamma_slack[0] += lost;
    for (term, bits) in (1..GAMMA_TERMS).zip(GAMMA_BITS) {
        let unit = gamma_unit(scalars.phi[2], bits);
        scalars.gamma_slack[term] += round_to_words(vectors.gamma[term], unit, next(columns));
    }
    let (beta, repeated) = asked(task, row);
    let own = vectors.tangent.iter_mut().take(task.own_columns);
    own.for_each(|slope| *slope = cut(*slope, OWN_TANGENT_BYTES));
    for (vector, repeated) in [vectors.base, vectors.tangent].into_iter().zip(repeated) {
        let words = next(columns);
        words.iter_mut().zip(vector).for_each(|(word, number)| *word = word_of(*number));
        words.iter_mut().zip(repeated).for_each(|(word, &number)| *word ^= word_of(number));
    }
    let (mut numbers, mut end) = ([0.0; SCALARS], 0);
    for run in scalars.runs() {
        end += run.len();
        numbers[end - run.len()..end].copy_from_slice(run);
    }
    for (place, (word, number)) in for_scalars.iter_mut().zip(numbers).enumerate() {
        *word = if place < EXACT_SCALARS { word_of(number) } else { bound_word(number) };
    }
    for_scalars[0] ^= word_of(beta);
}

/// One row of the expansions that [answer](PackedExpansions::answers) a task.
#[derive(Clone, Copy)]
pub(crate) struct PackedRow<'a> {
    pub reply: &'a PackedExpansions,
    pub task: &'a Task,
    pub row: usize,
}

impl<'a> PackedRow<'a> {
    /// Returns the row's bytes and some padding.
    #[inline(always)]
    fn bytes(self) -> &'a [u8] {
        let all = &self.reply.rows;
        let length = (all.len() - PADDING_BYTES) / self.task.variants.len();
        &all[self.row * length..][..length + PADDING_BYTES]
    }

    /// Returns the degrees of φ and of Γ's two parts.
    #[inline(always)]
    pub(crate) fn degrees(self) -> [u8; DEGREE_BYTES] {
        *self.bytes().first_chunk().expect("a row starts with its degrees")
    }
}

/// Unpacks one row into each lane of `numbers`. Those that are not `wanted` get any values.
#[inline(always)]
pub(crate) fn unpack_rows<const N: usize>(
    rows: &[PackedRow; N],
    wanted: &[bool],
    numbers: &mut [[f64; N]],
) {
    // The rows have long left the caches. Touching all their lines first lets the misses overlap.
    for row in rows {
        std::hint::black_box(
            row.bytes().iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte),
        );
    }
    // The rows of one reply have the same widths, so they are read together.
    let mut is_read = [false; N];
    while let Some(first) = is_read.iter().position(|is| !is) {
        let (reply, mut lanes, mut count) = (rows[first].reply, [(0, &[][..]); N], 0);
        for lane in (first..N).filter(|&lane| std::ptr::eq(rows[lane].reply, reply)) {
            (lanes[count], is_read[lane]) = ((lane, rows[lane].bytes()), true);
            count += 1;
        }
        let mut offset = DEGREE_BYTES;
        for ((words, &width), &is_wanted) in numbers.iter_mut().zip(&reply.widths).zip(wanted) {
            let mask = low(width);
            if first == 0 {
                *words = [0.0; N];
            }
            if width > 0 && is_wanted {
                for &(lane, bytes) in &lanes[..count] {
                    let word = bytes[offset..offset + 8].try_into().expect("it is a word");
                    words[lane % N] = f64::from_bits(u64::from_le_bytes(word) & mask);
                }
            }
            offset += usize::from(width);
        }
    }

    let columns = rows[0].reply.first_gamma.len();
    let (first, later) = numbers.split_at_mut(SCALARS + columns);
    let (integers, lines) = later.split_at_mut(GAMMA_BITS.len() * columns);
    for floats in [&mut *first, &mut *lines] {
        floats.as_flattened_mut().iter_mut().for_each(|it| *it = float_of(it.to_bits()));
    }
    for (term, bits) in GAMMA_BITS.into_iter().enumerate() {
        let mut units = first[CURVATURE];
        units.iter_mut().for_each(|unit| *unit = gamma_unit(*unit, bits));
        for words in &mut integers[term * columns..][..columns] {
            for lane in 0..N {
                let word = words[lane].to_bits();
                words[lane] = ((word >> 1) as i64 ^ -((word & 1) as i64)) as f64 * units[lane];
            }
        }
    }
    for (lane, &PackedRow { reply, task, row }) in rows.iter().enumerate() {
        let (beta, [base, tangent]) = asked(task, row);
        let lines = SCALARS + GAMMA_TERMS * columns;
        let repeats = [
            (0, &[beta][..]),
            (SCALARS, &reply.first_gamma),
            (lines, base),
            (lines + columns, tangent),
        ];
        for (start, repeated) in repeats {
            for (numbers, other) in numbers[start..].iter_mut().zip(repeated) {
                numbers[lane] = f64::from_bits(numbers[lane].to_bits() ^ other.to_bits());
            }
        }
    }
}

impl PackedExpansions {
    /// Packs the `expansions` that answer `task`.
    ///
    /// # Panics
    ///
    /// Panics if they have more rows than the task.
    pub fn new(mut expansions: Expansions, task: &Task) -> Self {
        let (rows, columns) = (expansions.rows(), expansions.columns());
        let first_gamma = match rows {
            0 => vec![0.0; columns],
            _ => expansions.row(0).1.gamma[0].iter().map(|&it| cut(it, GAMMA_BYTES)).collect(),
        };
        let count = numbers_per_row(columns);
        let (mut words, mut used) = (vec![0; rows * count], vec![0u64; count]);
        vectorised(
            #[inline(always)]
            || {
                for (row, words) in words.chunks_mut(count).enumerate() {
                    write_words(expansions.row_mut(row), (task, row), &first_gamma, words);
                    used.iter_mut().zip(words).for_each(|(used, word)| *used |= *word);
                }
            },
        );
        let widths = Vec::from_iter(used.iter().map(|bits| 8 - (bits.leading_zeros() / 8) as u8));
        let places = Vec::from_iter(widths.iter().copied().enumerate().filter(|place| place.1 > 0));
        let (mut bytes, mut end) = (vec![0; rows * row_bytes(&widths) + PADDING_BYTES], 0);
        for (row, words) in words.chunks(count).enumerate() {
            let Expansion { phi_degree, gamma_degree: [first, others], .. } =
                *expansions.row(row).0;
            bytes[end..end + DEGREE_BYTES].copy_from_slice(&[phi_degree, first, others]);
            end += DEGREE_BYTES;
            for &(place, width) in &places {
                bytes[end..end + 8].copy_from_slice(&words[place].to_le_bytes());
                end += usize::from(width);
            }
        }
        Self { widths: widths.into(), first_gamma, rows: Arc::new(bytes.into()) }
    }

    /// Returns the number of expansions.
    pub fn rows(&self) -> usize {
        self.rows.len().saturating_sub(PADDING_BYTES) / row_bytes(&self.widths)
    }

    /// Returns whether these have the shape that `task` asks for.
    pub fn answers(&self, task: &Task, design: DesignShape) -> bool {
        matches!(task.work(), Work::Expand(_) | Work::ExpandAt(_))
            && self.widths.len() == numbers_per_row(design.basis_columns)
            && self.first_gamma.len() == design.basis_columns
            && self.widths.iter().all(|&width| width <= 8)
            && self.rows.len() == task.variants.len() * row_bytes(&self.widths) + PADDING_BYTES
    }

    /// Returns the expansions.
    ///
    /// # Panics
    ///
    /// May panic unless they [answer](Self::answers) the task.
    pub fn unpack(&self, task: &Task) -> Expansions {
        let columns = self.first_gamma.len();
        let mut expansions = Expansions::zeros(task.variants.len(), columns);
        let (wanted, mut numbers) = (vec![true; self.widths.len()], vec![[0.0]; self.widths.len()]);
        for row in 0..expansions.rows() {
            let packed = PackedRow { reply: self, task, row };
            unpack_rows(&[packed], &wanted, &mut numbers);
            let ([phi, gamma @ ..], numbers) = (packed.degrees(), numbers.as_flattened());
            let (scalars, vectors) = expansions.row_mut(row);
            (scalars.phi_degree, scalars.gamma_degree) = (phi, gamma);
            scalars.fill(numbers, f64::from);
            let entries =
                vectors.gamma.into_iter().chain([vectors.base, vectors.tangent]).flatten();
            entries.zip(&numbers[SCALARS..]).for_each(|(entry, number)| *entry = *number);
        }
        expansions
    }

    /// Returns the memory that they take.
    pub fn size_bytes(&self) -> usize {
        self.widths.len() + size_of_val(&self.first_gamma[..]) + self.rows.len()
    }
}

fn row_bytes(widths: &[u8]) -> usize {
    DEGREE_BYTES + widths.iter().map(|&width| usize::from(width)).sum::<usize>()
}

/// Serialises floats as the halves of their bits, and leaves the trailing halves out if all are zero.
pub(super) mod halves {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub(crate) fn serialize<S: Serializer>(numbers: &[f64], to: S) -> Result<S::Ok, S::Error> {
        let halves = |numbers: &[f64], shift: u32| {
            let half = |number: &f64| ((number.to_bits() >> shift) as u32).to_le_bytes();
            ByteBuf::from(Vec::from_iter(numbers.iter().map(half)).into_flattened())
        };
        let are_short = numbers.iter().fold(0, |bits, number| bits | number.to_bits() as u32) == 0;
        (halves(numbers, 32), halves(if are_short { &[] } else { numbers }, 0)).serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
        let (leading, trailing) = <(ByteBuf, ByteBuf)>::deserialize(from)?;
        let bits = |half: &[u8; 4]| u64::from(u32::from_le_bytes(*half));
        let mut all = Vec::from_iter(leading.as_chunks().0.iter().map(|half| bits(half) << 32));
        all.iter_mut().zip(trailing.as_chunks().0).for_each(|(all, half)| *all |= bits(half));
        Ok(all.into_iter().map(f64::from_bits).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SeriesPoint, SeriesPoints};

    const COLUMNS: usize = 5;

    /// Returns a task at points, and an answer whose numbers all differ. Row 1 repeats a wrong tangent.
    fn example(rows: usize) -> (Task, Expansions) {
        let (mut all, mut points) = (Expansions::zeros(rows, COLUMNS), SeriesPoints::new(COLUMNS));
        let mut numbers = (1..).map(|n| f64::from(n).sin() * 10f64.powi(n % 61 - 30));
        for index in 0..rows {
            let mut row = all.row_mut(index);
            row.0.fill(&Vec::from_iter(numbers.by_ref().take(SCALARS)), f64::from);
            row.0.runs().into_iter().skip(3).flatten().for_each(|bound| *bound = bound.abs());
            let root = (2.0 * row.0.phi[2]).abs().sqrt();
            let [constant, later @ ..] = &mut row.1.gamma;
            for entry in [constant, &mut row.1.base, &mut row.1.tangent]
                .into_iter()
                .flat_map(|it| it.iter_mut())
            {
                *entry = numbers.next().unwrap();
            }
            for (entry, n) in later.iter_mut().flat_map(|it| it.iter_mut()).zip(1..) {
                *entry = root * (f64::from(n) + index as f64).sin().powi(n);
            }
            (row.0.phi_degree, row.0.gamma_degree) = (5, [3, index as u8]);
            let (beta, max_slack) = (row.0.beta, [0.0; 3]);
            let point =
                SeriesPoint { mean: 1.0, beta, exact: false, score: 0.0, score_sd: 0.0, max_slack };
            points.push(point, row.1.base, row.1.tangent);
            row.1.tangent[0] += f64::from(index == 1);
        }
        (Task::new((0..rows as u32).collect(), Work::ExpandAt(points)), all)
    }

    #[test]
    fn bounds_only_grow_and_cover_what_is_lost_and_all_else_is_exact() {
        let (task, mut all) = example(40);
        let mut unpacked = PackedExpansions::new(all.clone(), &task).unpack(&task);
        for index in 0..all.rows() {
            let ((before, was), (after, is)) = (all.row_mut(index), unpacked.row_mut(index));
            let exact = |e: &Expansion| (e.beta, e.score, e.phi, e.phi_degree, e.gamma_degree);
            assert_eq!((exact(before), was.base, was.tangent), (exact(after), is.base, is.tangent));
            for (term, (was, is)) in was.gamma.iter().zip(&is.gamma).enumerate() {
                let lost = was.iter().zip(is.iter()).map(|(was, is)| (was - is).abs());
                let length = lost.clone().map(|lost| lost * lost).sum::<f64>().sqrt();
                if term == 0 {
                    assert!(
                        lost.clone().zip(was.iter()).all(|(lost, was)| lost < 1e-8 * was.abs())
                    );
                } else {
                    let unit =
                        (2.0 * before.phi[2]).abs().sqrt() / (1u64 << GAMMA_BITS[term - 1]) as f64;
                    assert!(lost.clone().all(|lost| lost <= 0.5 * unit));
                }
                before.gamma_slack[term] += if term == 0 { lost.sum() } else { length };
            }
            for (was, is) in before.runs().iter().zip(after.runs()).skip(3) {
                let is_just_above =
                    |(was, is): (&f64, &f64)| (1.0 - 1e-15..1.0003).contains(&(is / was));
                assert!(was.iter().zip(&*is).all(is_just_above));
            }
        }
    }

    #[test]
    fn a_row_does_not_depend_on_the_others_and_zeros_and_repeats_take_no_bytes() {
        let [alone, among] = [1, 9].map(|rows| {
            let (task, all) = example(rows);
            let packed = PackedExpansions::new(all, &task);
            (packed.unpack(&task), packed.widths)
        });
        let ((alone_row, alone_vectors), (row, vectors)) = (alone.0.row(0), among.0.row(0));
        assert_eq!((alone_row, alone_vectors.gamma), (row, vectors.gamma));
        assert!(alone.1.ends_with(&[0; 2 * COLUMNS]));
        let first_read = Task::new(vec![0, 1], Work::Expand(Vec::new()));
        let zeros = PackedExpansions::new(Expansions::zeros(2, COLUMNS), &first_read);
        assert_eq!(zeros.rows.len(), 2 * DEGREE_BYTES + PADDING_BYTES);
    }

    #[test]
    fn numbers_that_are_out_of_range_show_in_the_bounds() {
        let (task, mut all) = example(1);
        let (scalars, vectors) = all.row_mut(0);
        (scalars.drift, scalars.largest, vectors.gamma[3][0]) = (f64::NAN, f64::MAX, f64::NAN);
        vectors.gamma[2][0] = 1e100;
        let unpacked = PackedExpansions::new(all, &task).unpack(&task);
        let scalars = unpacked.row(0).0;
        assert!(scalars.drift.is_nan() && scalars.largest.is_infinite());
        assert!(scalars.gamma_slack[3].is_nan() && scalars.gamma_slack[2] >= 1e100);
    }

    #[test]
    fn only_the_own_columns_tangents_are_cut_short() {
        let all = example(1).1;
        let task = Task { own_columns: 2, ..Task::new(vec![0], Work::Expand(Vec::new())) };
        let unpacked = PackedExpansions::new(all.clone(), &task).unpack(&task);
        let (was, is) = (all.row(0).1.tangent, unpacked.row(0).1.tangent);
        assert!((0..2).all(|i| (0.9997..1.0).contains(&(is[i] / was[i]))));
        assert_eq!(was[2..], is[2..]);
    }

    #[test]
    fn points_travel_exactly_and_short_ones_take_half_the_bytes() {
        let [long, short] = [0.1, cut(0.1, 4)].map(|number| {
            let Work::ExpandAt(mut points) = example(0).0.work().clone() else { unreachable!() };
            let Work::ExpandAt(one) = example(1).0.work().clone() else { unreachable!() };
            points.push(*one.row(0).0, &[1.0; COLUMNS], &[number; COLUMNS]);
            let bytes = postcard::to_stdvec(&points).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(points));
            bytes.len()
        });
        assert_eq!(long - short, 8 * COLUMNS);
    }
}
