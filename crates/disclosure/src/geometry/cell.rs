//! The people who are in the same scans, and the sums of products of their values.

use std::ops::Range;
use std::sync::Arc;

use super::Matrix;
use super::kernels::{BLOCK_PEOPLE, Strip, add_gram, combine, dot_about, longest_row, select};
use crate::bits::Bits;
use crate::history::Values;

pub(crate) struct Cell {
    pub people: Bits,
    pub sources: Vec<Source>,
    /// The span's columns in terms of a constant one, and then the sources.
    pub mix: Matrix,
}

/// `(values - less - shift) / unit`.
pub(crate) struct Source {
    pub values: Arc<Values>,
    pub less: Option<Arc<Values>>,
    pub shift: f64,
    pub unit: f64,
}

/// Of a cell's rows: a one, then the sources.
#[derive(Clone)]
pub(crate) struct Moments {
    /// The upper triangle of their Gram matrix.
    pub(super) products: Matrix,
    /// At least the largest squared length of a row.
    pub(super) longest: f64,
}

impl Cell {
    pub(super) fn no_moments(&self) -> Moments {
        Moments { products: Matrix::zeros(self.mix.rows(), self.mix.rows()), longest: 0.0 }
    }

    /// Adds the rows at `places`, which begin at a block. `room` has a strip for each of a row's
    /// entries.
    pub(super) fn add_moments(&self, places: Range<usize>, room: &mut [Strip], to: &mut Moments) {
        self.for_each_block(places, room, |block, rows| {
            add_gram(block, rows, &mut to.products);
            to.longest = to.longest.max(longest_row(block, rows));
        });
    }

    /// As [`Self::add_moments`], but for the products among the first `known` entries of a row,
    /// and their part of its length. None of those entries is a difference.
    pub(super) fn add_later_moments(
        &self,
        known: usize,
        places: Range<usize>,
        room: &mut [Strip],
        to: &mut Moments,
    ) {
        let (earlier, later) = self.sources.split_at(known - 1);
        if later.is_empty() {
            return;
        }
        let (ones, strips) = room[..=later.len()].split_first_mut().expect("it is not empty");
        for first in places.step_by(BLOCK_PEOPLE) {
            self.mask(later, first, ones, strips);
            to.longest = to.longest.max(longest_row(strips, BLOCK_PEOPLE));
            for (k, strip) in strips.iter().enumerate() {
                to.products[(0, known + k)] += dot_about(&ones.0, 0.0, strip);
                for (i, Source { values, shift, unit, .. }) in (1..).zip(earlier) {
                    to.products[(i, known + k)] +=
                        dot_about(values.from(first), *shift, strip) / unit;
                }
                for (i, other) in (known..).zip(&strips[..=k]) {
                    to.products[(i, known + k)] += dot_about(&other.0, 0.0, strip);
                }
            }
        }
    }

    /// Visits blocks of the combinations in `mix`, with how many rows each has.
    pub(super) fn for_each_combined(&self, mix: &Matrix, mut visit: impl FnMut(&[Strip], usize)) {
        let mut room = vec![Strip::ZERO; self.mix.rows()];
        let mut combined = vec![Strip::ZERO; mix.columns()];
        self.for_each_block(0..self.people.limit(), &mut room, |block, rows| {
            combine(block, mix, &mut combined);
            visit(&combined, rows);
        });
    }

    /// Visits blocks of rows, with how many each has. Rows of zeros may lie between the people.
    fn for_each_block(
        &self,
        places: Range<usize>,
        room: &mut [Strip],
        mut visit: impl FnMut(&[Strip], usize),
    ) {
        let block = &mut room[..self.mix.rows()];
        // Reading everyone and masking is quicker than picking, unless few are wanted.
        if 3 * self.people.count_in(places.clone()) as usize > places.len() {
            for first in places.step_by(BLOCK_PEOPLE) {
                let (ones, strips) = block.split_first_mut().expect("the constant comes first");
                self.mask(&self.sources, first, ones, strips);
                visit(block, BLOCK_PEOPLE);
            }
            return;
        }
        for people in self.people.members_in(places).chunks(BLOCK_PEOPLE) {
            let rows = Strip::padded(people.len());
            block.iter_mut().for_each(|strip| strip.0[people.len()..rows].fill(0.0));
            block[0].0[..people.len()].fill(1.0);
            for (strip, source) in block[1..].iter_mut().zip(&self.sources) {
                source.gather(people, strip);
            }
            visit(block, rows);
        }
    }

    /// Writes the block that begins at place `first`.
    fn mask(&self, sources: &[Source], first: usize, ones: &mut Strip, strips: &mut [Strip]) {
        ones.spread(std::array::from_fn(|at| self.people.word(first / 64 + at)));
        for (Source { values, less, shift, unit }, into) in sources.iter().zip(strips) {
            let less = less.as_ref().map(|less| less.from(first));
            select(values.from(first), less, *shift, *unit, ones, into);
        }
    }
}

impl Source {
    fn gather(&self, people: &[u32], into: &mut Strip) {
        let (values, shift, factor) = (&self.values.by_place[..], self.shift, 1.0 / self.unit);
        let places = into.0.iter_mut().zip(people.iter().map(|&place| place as usize));
        match self.less.as_ref().map(|less| &less.by_place[..]) {
            None => places.for_each(|(x, at)| *x = (values[at] - shift) * factor),
            Some(less) => places.for_each(|(x, at)| *x = (values[at] - less[at] - shift) * factor),
        }
    }
}

impl Values {
    fn from(&self, place: usize) -> &[f64] {
        self.by_place.get(place..).unwrap_or_default()
    }
}
