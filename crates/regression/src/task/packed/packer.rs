//! Packs expansions as a kernel computes them, a block of rows at a time.

use super::section::{Section, Words};
use super::units::Precision;
use super::words::{SCALARS, numbers_per_row, write_words};
use super::{PackedPart, xor_repeats};
use crate::linalg::lanes::{LANES, Lanes, from_fn};
use crate::linalg::vectorised;
use crate::task::expansion::VECTORS;
use crate::{Expansion, Expansions, Task, Work};

/// Collects rows of one task that are alike, and makes a [`PackedPart`] of them. It keeps its memory.
#[derive(Default)]
pub struct Packer {
    places: usize,
    /// The words of each block so far, and then stale ones.
    words: Vec<Words>,
    is_kept: Vec<[bool; LANES]>,
    rows: Vec<usize>,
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
        let mut numbers = vec![Lanes::ZERO; SCALARS + VECTORS * columns];
        let mut block = Expansion::<Lanes, [u8; LANES]>::default();
        let mut precision = Precision::default();
        for (first, rows) in (0..).step_by(LANES).zip(rows.chunks(LANES)) {
            for (lane, &row) in rows.iter().enumerate() {
                let ((&(mut scalars), vectors), mut places) =
                    (expansions.row(first + lane), &mut numbers[..]);
                let mut put = |run: &[f64]| {
                    let places = places.split_off_mut(..run.len()).expect("each has a place");
                    places.iter_mut().zip(run).for_each(|(place, &number)| place.0[lane] = number);
                };
                scalars.runs().into_iter().for_each(|run| put(run));
                vectors.gamma.into_iter().chain([vectors.base, vectors.tangent]).for_each(put);
                if let Work::ExpandAt(points) = task.work() {
                    precision.set(lane, points.row(row).0);
                    xor_repeats(task, row, |place, bits| {
                        let number = &mut numbers[place].0[lane];
                        *number = f64::from_bits(number.to_bits() ^ bits);
                    });
                }
                block.phi_degree[lane] = scalars.phi_degree;
                [block.gamma_degree[0][lane], block.gamma_degree[1][lane]] = scalars.gamma_degree;
            }
            vectorised(
                #[inline(always)]
                || {
                    block.fill(&numbers, |lanes| lanes);
                    let rows = from_fn(|lane| rows.get(lane).copied());
                    self.push(
                        rows,
                        (&mut block, &numbers[SCALARS..]),
                        (&precision, task.own_columns),
                    );
                },
            );
        }
        self.finish()
    }
}
