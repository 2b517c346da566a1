//! The form in which [`Expansions`] travel from a worker to its gateway, and wait there for a restart.
//!
//! They are nearly all of that link's bytes. Each number is sent as its leading bytes, and as many of
//! them as any row needs at that place, so a term that is zero in all rows takes none. Three steps first
//! make the trailing bytes zero, and each depends on its own row alone:
//!
//! - A bound or a deviation is rounded up.
//! - Γ is cut short, and what it loses is added to its slack.
//! - A number that should repeat the task's is replaced by their exclusive or.

use std::slice::from_mut;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::expansion::VECTORS;
use super::{Expansion, ExpansionVectors, Expansions, GAMMA_TERMS, PHI_TERMS, Task, Work};
use crate::DesignShape;

/// The leading bytes that a bound keeps, which raises it by at most 2^-12 of itself.
const BOUND_BYTES: u8 = 3;
/// The leading bytes that each coefficient of Γ keeps. Errors in Γ count only in proportion to Γ, so
/// 2^-28 is far inside the tolerance. So is 2^-20 for the terms that t² multiplies.
const GAMMA_BYTES: [u8; GAMMA_TERMS] = [5, 5, 4, 4];
/// The number of bytes for a row's degrees, which come before its numbers.
const DEGREE_BYTES: usize = 3;
/// The zeros after the last row, which let every number be read and written as a whole word.
const PADDING_BYTES: usize = 8;

/// The [`Expansions`] that answer one task. Clones share their bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedExpansions {
    /// How many bytes each of a row's numbers takes.
    widths: ByteBuf,
    rows: Arc<ByteBuf>,
}

/// Returns the scalars that are bounds or deviations.
#[inline(always)]
fn bounds(expansion: &mut Expansion) -> [&mut [f64]; 11] {
    let Expansion {
        beta: _,
        score: _,
        phi: _,
        phi_degree: _,
        gamma_degree: _,
        phi_sd,
        phi_slack,
        gamma_sd,
        gamma_slack,
        phi_tail,
        gamma_tail,
        weight_slope,
        weighted_h,
        weight_change,
        drift,
        largest,
    } = expansion;
    [
        phi_sd,
        phi_slack,
        gamma_sd.as_flattened_mut(),
        gamma_slack,
        from_mut(phi_tail),
        gamma_tail,
        weight_slope,
        weighted_h,
        weight_change,
        from_mut(drift),
        from_mut(largest),
    ]
}

/// One row's scalars and vectors.
type Row<'a> = (&'a mut Expansion, ExpansionVectors<&'a mut [f64]>);

/// Visits a row's numbers in the order in which they travel, each with its own of the `words`.
#[inline(always)]
fn for_each_number(
    (scalars, vectors): &mut Row,
    mut words: &mut [u64],
    visit: impl Fn(&mut f64, &mut u64),
) {
    let mut run = |numbers: &mut [f64]| {
        let words = words.split_off_mut(..numbers.len()).expect("every number has a word");
        numbers.iter_mut().zip(words).for_each(|(number, word)| visit(number, word));
    };
    run(from_mut(&mut scalars.beta));
    run(from_mut(&mut scalars.score));
    run(&mut scalars.phi);
    bounds(scalars).into_iter().for_each(&mut run);
    vectors.gamma.iter_mut().for_each(|vector| run(vector));
    run(vectors.base);
    run(vectors.tangent);
}

/// The scalars that travel whole come first in a row: β, the score and φ.
const EXACT_SCALARS: usize = 2 + PHI_TERMS;

fn numbers_per_row(columns: usize) -> usize {
    let mut scalars = Expansion::default();
    let bounds: usize = bounds(&mut scalars).iter().map(|numbers| numbers.len()).sum();
    EXACT_SCALARS + bounds + VECTORS * columns
}

/// Returns a word in which the leading `bytes` are set.
#[inline(always)]
fn leading(bytes: u8) -> u64 {
    !u64::MAX.unbounded_shr(8 * u32::from(bytes))
}

/// Replaces the numbers that should repeat the task's by their exclusive or with those, or undoes that.
#[inline(always)]
fn toggle_repeats((scalars, vectors): &mut Row, task: &Task, row: usize) {
    let Work::ExpandAt(points) = task.work() else { return };
    let (point, base, tangent) = points.row(row);
    let toggle = |numbers: &mut [f64], asked: &[f64]| {
        for (number, asked) in numbers.iter_mut().zip(asked) {
            *number = f64::from_bits(number.to_bits() ^ asked.to_bits());
        }
    };
    toggle(from_mut(&mut scalars.beta), &[point.beta]);
    toggle(vectors.base, base);
    toggle(vectors.tangent, tangent);
}

/// Cuts Γ short, and adds what it loses to its slack.
fn shorten_gamma((scalars, vectors): &mut Row) {
    let terms = vectors.gamma.iter_mut().zip(GAMMA_BYTES);
    for ((vector, bytes), slack) in terms.zip(&mut scalars.gamma_slack) {
        let mut lost = 0.0;
        for number in vector.iter_mut() {
            let short = f64::from_bits(number.to_bits() & leading(bytes));
            lost += (std::mem::replace(number, short) - short).abs();
        }
        *slack += lost;
    }
}

/// Rounds a bound up.
#[inline(always)]
fn shorten_bound(word: &mut u64) {
    if f64::from_bits(*word).is_finite() {
        *word = (*word + !leading(BOUND_BYTES)) & leading(BOUND_BYTES);
    }
}

/// Returns the index in a row, the offset in its bytes and the mask of each number that takes any.
fn places(widths: &[u8]) -> Vec<(usize, usize, u64)> {
    let mut end = DEGREE_BYTES;
    let place = |(index, &width): (usize, &u8)| {
        end += usize::from(width);
        (width > 0).then(|| (index, end - usize::from(width), leading(width)))
    };
    widths.iter().enumerate().filter_map(place).collect()
}

impl PackedExpansions {
    /// Packs the `expansions` that answer `task`.
    ///
    /// # Panics
    ///
    /// Panics if they have more rows than the task.
    pub fn new(mut expansions: Expansions, task: &Task) -> Self {
        let (count, scalars) = (numbers_per_row(expansions.columns()), numbers_per_row(0));
        let (mut words, mut used) = (vec![0; expansions.rows() * count], vec![0; count]);
        for (index, words) in words.chunks_mut(count).enumerate() {
            let mut row = expansions.row_mut(index);
            shorten_gamma(&mut row);
            toggle_repeats(&mut row, task, index);
            for_each_number(&mut row, words, |number, word| *word = number.to_bits());
            words[EXACT_SCALARS..scalars].iter_mut().for_each(shorten_bound);
            used.iter_mut().zip(words).for_each(|(used, word)| *used |= *word);
        }
        let widths = Vec::from_iter(used.iter().map(|bits| 8 - (bits.trailing_zeros() / 8) as u8));
        let (places, row_bytes) = (places(&widths), row_bytes(&widths));
        let mut bytes = vec![0; expansions.rows() * row_bytes + PADDING_BYTES];
        for (index, words) in words.chunks(count).enumerate() {
            let (bytes, (scalars, _)) = (&mut bytes[index * row_bytes..], expansions.row(index));
            let [first, others] = scalars.gamma_degree;
            bytes[..DEGREE_BYTES].copy_from_slice(&[scalars.phi_degree, first, others]);
            for &(number, at, _) in &places {
                bytes[at..at + 8].copy_from_slice(&words[number].to_be_bytes());
            }
        }
        Self { widths: widths.into(), rows: Arc::new(bytes.into()) }
    }

    /// Returns the number of expansions.
    pub fn rows(&self) -> usize {
        self.rows.len().saturating_sub(PADDING_BYTES) / row_bytes(&self.widths)
    }

    /// Returns whether these have the shape that `task` asks for.
    pub fn answers(&self, task: &Task, design: DesignShape) -> bool {
        matches!(task.work(), Work::Expand(_) | Work::ExpandAt(_))
            && self.widths.len() == numbers_per_row(design.basis_columns)
            && self.widths.iter().all(|&width| width <= 8)
            && self.rows.len() == task.variants.len() * row_bytes(&self.widths) + PADDING_BYTES
    }

    /// Returns the expansions.
    ///
    /// # Panics
    ///
    /// May panic unless they [answer](Self::answers) the task.
    pub fn unpack(&self, task: &Task) -> Expansions {
        let columns = (self.widths.len() - numbers_per_row(0)) / VECTORS;
        let mut expansions = Expansions::zeros(task.variants.len(), columns);
        let (places, row_bytes) = (places(&self.widths), row_bytes(&self.widths));
        let mut words = vec![0; self.widths.len()];
        for index in 0..expansions.rows() {
            let (bytes, mut row) = (&self.rows[index * row_bytes..], expansions.row_mut(index));
            (row.0.phi_degree, row.0.gamma_degree) = (bytes[0], [bytes[1], bytes[2]]);
            for &(number, at, kept) in &places {
                let word = bytes[at..at + 8].try_into().expect("the length is right");
                words[number] = u64::from_be_bytes(word) & kept;
            }
            for_each_number(&mut row, &mut words, |number, word| *number = f64::from_bits(*word));
            toggle_repeats(&mut row, task, index);
        }
        expansions
    }

    /// Returns the memory that they take.
    pub fn size_bytes(&self) -> usize {
        self.widths.len() + self.rows.len()
    }
}

fn row_bytes(widths: &[u8]) -> usize {
    DEGREE_BYTES + widths.iter().map(|&width| usize::from(width)).sum::<usize>()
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
            let mut words =
                Vec::from_iter(numbers.by_ref().take(numbers_per_row(COLUMNS)).map(f64::to_bits));
            for_each_number(&mut row, &mut words, |number, word| *number = f64::from_bits(*word));
            bounds(row.0).into_iter().flatten().for_each(|bound| *bound = bound.abs());
            (row.0.phi_degree, row.0.gamma_degree) = (5, [3, index as u8]);
            let (beta, max_slack) = (row.0.beta, [0.0; 2]);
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
                assert!(lost.clone().zip(was.iter()).all(|(lost, was)| lost < 1e-6 * was.abs()));
                before.gamma_slack[term] += lost.sum::<f64>();
            }
            for (was, is) in bounds(before).iter().zip(bounds(after)) {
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
    fn numbers_that_are_not_finite_stay_so() {
        let (task, mut all) = example(1);
        let (scalars, vectors) = all.row_mut(0);
        (scalars.drift, scalars.largest, vectors.gamma[3][0]) = (f64::NAN, f64::MAX, f64::NAN);
        let unpacked = PackedExpansions::new(all, &task).unpack(&task);
        let (scalars, vectors) = unpacked.row(0);
        assert!(scalars.drift.is_nan() && scalars.largest.is_infinite());
        assert!(vectors.gamma[3][0].is_nan() && scalars.gamma_slack[3].is_nan());
    }
}
