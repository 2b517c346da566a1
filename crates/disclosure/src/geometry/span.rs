//! One site's rows of a set of columns, without ever writing the columns out.
//!
//! Two scans mostly share their covariates and differ in their people. Among the people of one
//! *cell* (in both scans, or in one only), all 28 columns of a typical pair are mixtures of 15
//! sources. Working by cell is a third of the arithmetic, and makes equal columns cancel exactly.

use std::sync::Arc;

use super::Matrix;
use super::kernels::{BLOCK_PEOPLE, Strip, add_gram, combine, longest_row, select};
use crate::bits::Bits;
use crate::history::Values;

pub(crate) struct Span {
    /// For each column, the one that it is a difference from, if any. The same at all sites.
    pub partners: Vec<Option<usize>>,
    pub cells: Vec<Cell>,
}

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

impl Span {
    /// The Gram matrix, and each cell's longest row of sources for [`Self::leverage`].
    pub fn gram(&self) -> (Matrix, Vec<f64>) {
        let mut gram = Matrix::zeros(self.partners.len(), self.partners.len());
        let mut reaches = Vec::new();
        for cell in &self.cells {
            let mut sources = Matrix::zeros(cell.mix.rows(), cell.mix.rows());
            let mut reach = 0f64;
            cell.for_each_block(|block| {
                add_gram(block, &mut sources);
                reach = reach.max(longest_row(block));
            });
            gram = gram.plus(1.0, &symmetric(&sources).in_basis(&cell.mix));
            reaches.push(reach);
        }
        (gram, reaches)
    }

    /// The Gram matrix of combinations, taken from the people and not from [`Self::gram`], whose
    /// rounding swamps a combination that nearly cancels.
    pub fn gram_in(&self, basis: &Matrix) -> Matrix {
        let mut gram = Matrix::zeros(basis.columns(), basis.columns());
        for cell in &self.cells {
            cell.for_each_combined(&cell.mix.times(basis), |block| add_gram(block, &mut gram));
        }
        symmetric(&gram)
    }

    /// The largest leverage here, given an orthonormal basis; or a bound, if that is `negligible`.
    pub fn leverage(&self, basis: &Matrix, reaches: &[f64], negligible: f64) -> f64 {
        let mut most = 0f64;
        for (cell, reach) in self.cells.iter().zip(reaches) {
            let mix = cell.mix.times(basis);
            match reach * mix.stretch() {
                bound if bound <= negligible => most = most.max(bound),
                _ => cell.for_each_combined(&mix, |block| most = most.max(longest_row(block))),
            }
        }
        most
    }

    /// What each column's leftover is measured against: a difference counts as the whole column.
    pub fn scale(partners: &[Option<usize>], gram: &Matrix) -> Vec<f64> {
        let whole = |(j, partner): (usize, &Option<usize>)| {
            gram[(j, j)] + partner.map_or(0.0, |other| gram[(other, other)])
        };
        partners.iter().enumerate().map(whole).collect()
    }
}

impl Cell {
    /// Visits blocks of rows: a one, then the sources. Rows of zeros may lie between the people.
    fn for_each_block(&self, mut visit: impl FnMut(&[Strip])) {
        let mut block = vec![Strip::ZERO; 1 + self.sources.len()];
        // Reading everyone and masking is quicker than picking, unless few are wanted.
        if 3 * self.people.count() as usize > self.people.limit() {
            for first in (0..self.people.limit()).step_by(BLOCK_PEOPLE) {
                let (ones, strips) = block.split_first_mut().expect("the constant comes first");
                for (at, ones) in (first / 64..).zip(ones.0.as_chunks_mut::<64>().0) {
                    let word = self.people.word(at);
                    (0..64).for_each(|bit| ones[bit] = f64::from((word >> bit & 1) as u8));
                }
                strips
                    .iter_mut()
                    .zip(&self.sources)
                    .for_each(|(into, source)| source.mask(first, ones, into));
                visit(&block);
            }
            return;
        }
        for people in self.people.to_vec().chunks(BLOCK_PEOPLE) {
            if people.len() < BLOCK_PEOPLE {
                block.fill(Strip::ZERO);
            }
            block[0].0[..people.len()].fill(1.0);
            for (strip, source) in block[1..].iter_mut().zip(&self.sources) {
                source.gather(people, strip);
            }
            visit(&block);
        }
    }

    fn for_each_combined(&self, mix: &Matrix, mut visit: impl FnMut(&[Strip])) {
        let mut combined = vec![Strip::ZERO; mix.columns()];
        self.for_each_block(|block| {
            combine(block, mix, &mut combined);
            visit(&combined);
        });
    }
}

impl Source {
    fn mask(&self, first: usize, wanted: &Strip, into: &mut Strip) {
        let from = |values: &'_ Values| first.min(values.by_place.len())..;
        let less = self.less.as_ref().map(|less| &less.by_place[from(less)]);
        select(
            &self.values.by_place[from(&self.values)],
            less,
            self.shift,
            self.unit,
            wanted,
            into,
        );
    }

    fn gather(&self, people: &[u32], into: &mut Strip) {
        let (values, shift, factor) = (&self.values.by_place[..], self.shift, 1.0 / self.unit);
        let places = into.0.iter_mut().zip(people.iter().map(|&place| place as usize));
        match self.less.as_ref().map(|less| &less.by_place[..]) {
            None => places.for_each(|(x, at)| *x = (values[at] - shift) * factor),
            Some(less) => places.for_each(|(x, at)| *x = (values[at] - less[at] - shift) * factor),
        }
    }
}

fn symmetric(upper: &Matrix) -> Matrix {
    Matrix::from_triangle(upper.rows(), &mut upper.triangle())
}
