//! Packs expansions as a kernel computes them, a block of rows at a time.

use super::PackedPart;
use super::section::{Section, Words};
use super::units::Precision;
use super::words::{numbers_per_row, write_words};
use crate::linalg::lanes::{Each, LANES, Lanes, from_fn};
use crate::linalg::vectorised;
use crate::task::expansion::VECTORS;
use crate::{Expansion, Expansions, GAMMA_TERMS, SeriesPoints, Task, Work};

/// Replaces the β and the `line` of some `rows` of a later read by their exclusive or with those of their `points`.
#[inline(always)]
fn xor_repeats(
    points: &SeriesPoints,
    rows: [usize; LANES],
    (beta, line): (&mut Lanes, &mut [Lanes]),
) {
    let xor = |a: f64, b: f64| f64::from_bits(a.to_bits() ^ b.to_bits());
    *beta = beta.zip(Lanes::of(&rows, |&row| points.row(row).0.beta), xor);
    let asked = rows.each(|row| &points.line(row)[..line.len()]);
    for (place, numbers) in line.iter_mut().enumerate() {
        *numbers = numbers.zip(Lanes::of(&asked, |line| line[place]), xor);
    }
}

/// Collects rows of one task that are alike, and makes a [`PackedPart`] of them. It keeps its memory.
#[derive(Default)]
pub struct Packer {
    places: usize,
    /// The words of each block so far, and then stale ones.
    words: Vec<Words>,
    is_kept: Vec<[bool; LANES]>,
    rows: Vec<usize>,
    /// The working memory of [`Self::pack`].
    vectors: Vec<Lanes>,
}

impl Packer {
    /// Adds the expansions in those lanes that have one of the task's `rows`. The `vectors` are Γ's
    /// coefficients, the base and the tangent, each with an entry for every column. The first `own_columns`
    /// are those of [`Task::own_columns`].
    #[inline(always)]
    pub fn push(
        &mut self,
        rows: [Option<usize>; LANES],
        (scalars, vectors): (&mut Expansion<Lanes, [u8; LANES]>, &[Lanes]),
        (precision, own_columns): (&Precision, usize),
    ) {
        let Some(first) = rows.iter().position(Option::is_some) else { return };
        self.places = numbers_per_row(vectors.len() / VECTORS);
        let start = self.is_kept.len() * self.places;
        self.words.resize(self.words.len().max(start + self.places), [0; LANES]);
        let words = &mut self.words[start..][..self.places];
        write_words((scalars, vectors), (precision, own_columns), words);
        let is_kept = rows.map(|row| row.is_some());
        if is_kept.contains(&false) {
            for words in words {
                *words = from_fn(|lane| if is_kept[lane] { words[lane] } else { words[first] });
            }
        }
        self.is_kept.push(is_kept);
        self.rows.extend(rows.into_iter().flatten());
    }

    /// Returns the rows that were added since the last call.
    pub fn finish(&mut self) -> PackedPart {
        let words = &self.words[..self.is_kept.len() * self.places];
        let section = vectorised(
            #[inline(always)]
            || Section::new(words, self.places.max(1), &self.is_kept),
        );
        self.is_kept.clear();
        PackedPart { section, rows: std::mem::take(&mut self.rows) }
    }

    /// Packs `expansions`, which answer these `rows` of the `task`.
    ///
    /// # Panics
    ///
    /// Panics if there are fewer expansions than rows, or if the task lacks one of its points.
    pub fn pack(&mut self, expansions: &Expansions, task: &Task, rows: &[usize]) -> PackedPart {
        let columns = expansions.columns();
        let words = rows.len().div_ceil(LANES) * numbers_per_row(columns);
        self.words.resize(self.words.len().max(words), [0; LANES]);
        let (mut vectors, mut precision) =
            (std::mem::take(&mut self.vectors), Precision::default());
        vectors.resize(VECTORS * columns, Lanes::ZERO);
        for (first, rows) in (0..).step_by(LANES).zip(rows.chunks(LANES)) {
            vectorised(
                #[inline(always)]
                || {
                    let lanes: [usize; LANES] = from_fn(|lane| lane.min(rows.len() - 1));
                    let mut scalars = expansions.gather(lanes.each(|it| first + it), &mut vectors);
                    if let Work::ExpandAt(points) = task.work() {
                        (0..LANES).for_each(|it| precision.set(it, points.row(rows[lanes[it]]).0));
                        let line = &mut vectors[GAMMA_TERMS * columns..];
                        xor_repeats(points, lanes.each(|it| rows[it]), (&mut scalars.beta, line));
                    }
                    let rows = from_fn(|lane| rows.get(lane).copied());
                    self.push(rows, (&mut scalars, &vectors), (&precision, task.own_columns));
                },
            );
        }
        self.vectors = vectors;
        self.finish()
    }
}
