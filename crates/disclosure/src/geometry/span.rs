//! One site's rows of a set of columns, without ever writing the columns out.
//!
//! Two scans mostly share their covariates and differ in their people. Among the people of one
//! *cell* (in both scans, or in one only), all 28 columns of a typical pair are mixtures of 15
//! sources. Working by cell is a third of the arithmetic, and makes equal columns cancel exactly.

use std::sync::Arc;

use super::Matrix;
use super::cell::{Cell, Moments};
use super::kernels::{BLOCK_PEOPLE, Strip, add_gram, longest_row};

/// So many people's covariates stay in the processor's cache while several spans use them.
const TILE_PEOPLE: usize = 16 * BLOCK_PEOPLE;

#[derive(Default)]
pub(crate) struct Span {
    /// For each column, the one that it is a difference from, if any. The same at all sites.
    pub partners: Vec<Option<usize>>,
    pub cells: Vec<Cell>,
    /// The moments of the first cell and any second one together, over the sources that both begin
    /// with. The first cell, which has most people, is then had by subtraction.
    pub whole: Option<Arc<Moments>>,
}

/// Enough of a span to bound its leverage without the people: each cell's mix and longest row.
pub(crate) struct Outline(Vec<(Matrix, f64)>);

impl Span {
    /// Each span's Gram matrix and outline.
    pub fn grams(spans: &[Self]) -> Vec<(Matrix, Outline)> {
        let of_span = |(span, moments): (&Self, Vec<Moments>)| {
            let mut gram = Matrix::zeros(span.partners.len(), span.partners.len());
            let mut outline = Vec::new();
            for (cell, Moments { products, longest }) in span.cells.iter().zip(moments) {
                gram = gram.plus(1.0, &symmetric(&products).in_basis(&cell.mix));
                outline.push((cell.mix.clone(), longest));
            }
            (gram, Outline(outline))
        };
        spans.iter().zip(Self::moments(spans)).map(of_span).collect()
    }

    /// By span and cell.
    pub fn moments(spans: &[Self]) -> Vec<Vec<Moments>> {
        let cells = || spans.iter().flat_map(|span| &span.cells);
        let mut room = vec![Strip::ZERO; cells().map(|cell| cell.mix.rows()).max().unwrap_or(0)];
        let limit = cells().map(|cell| cell.people.limit()).max().unwrap_or(0);
        let mut all: Vec<Vec<Moments>> =
            spans.iter().map(|span| span.cells.iter().map(Cell::no_moments).collect()).collect();
        let wholes: Vec<_> = spans.iter().map(Self::whole_to_use).collect();
        for first in (0..limit).step_by(TILE_PEOPLE) {
            let tile = || first..limit.min(first + TILE_PEOPLE);
            for ((span, whole), moments) in spans.iter().zip(&wholes).zip(&mut all) {
                for (at, (cell, to)) in span.cells.iter().zip(moments).enumerate() {
                    match whole.filter(|_| at == 0).map(|whole| whole.products.rows()) {
                        Some(known) => cell.add_later_moments(known, tile(), &mut room, to),
                        None => cell.add_moments(tile(), &mut room, to),
                    }
                }
            }
        }
        for (whole, moments) in wholes.into_iter().zip(&mut all) {
            if let (Some(whole), [first, rest @ ..]) = (whole, &mut moments[..]) {
                first.longest += whole.longest;
                for (i, j) in (0..whole.products.rows()).flat_map(|j| (0..=j).map(move |i| (i, j)))
                {
                    let second = rest.first().map_or(0.0, |second| second.products[(i, j)]);
                    first.products[(i, j)] = whole.products[(i, j)] - second;
                }
            }
        }
        all
    }

    /// None for a small first cell, which the whole's rounding could swamp.
    fn whole_to_use(&self) -> Option<&Moments> {
        let people = |at: usize| self.cells.get(at).map_or(0, |cell| cell.people.count());
        self.whole.as_deref().filter(|_| 2 * people(0) > people(1))
    }

    /// The Gram matrix of combinations, taken from the people and not from [`Self::grams`], whose
    /// rounding swamps a combination that nearly cancels.
    pub fn gram_in(&self, basis: &Matrix) -> Matrix {
        let mut gram = Matrix::zeros(basis.columns(), basis.columns());
        for cell in &self.cells {
            let mix = cell.mix.times(basis);
            cell.for_each_combined(&mix, |block, rows| add_gram(block, rows, &mut gram));
        }
        symmetric(&gram)
    }

    /// The largest leverage here, given an orthonormal basis; or a bound, if that is `negligible`.
    pub fn leverage(&self, basis: &Matrix, outline: &Outline, negligible: f64) -> f64 {
        let mut most = 0f64;
        for (cell, bound) in self.cells.iter().zip(outline.bounds(basis)) {
            if bound <= negligible {
                most = most.max(bound);
            } else {
                let mix = cell.mix.times(basis);
                cell.for_each_combined(&mix, |block, rows| {
                    most = most.max(longest_row(block, rows))
                });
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

impl Outline {
    /// What [`Span::leverage`] gives, if it has no need of the people.
    pub fn leverage(&self, basis: &Matrix, negligible: f64) -> Option<f64> {
        let larger = |most: f64, bound: f64| (bound <= negligible).then_some(most.max(bound));
        self.bounds(basis).try_fold(0.0, larger)
    }

    fn bounds(&self, basis: &Matrix) -> impl Iterator<Item = f64> {
        self.0.iter().map(|(mix, longest)| longest * mix.times(basis).stretch())
    }
}

fn symmetric(upper: &Matrix) -> Matrix {
    Matrix::from_triangle(upper.rows(), &mut upper.triangle())
}

#[cfg(test)]
mod tests {
    use cofit_core::Digest;

    use super::super::{Source, noise};
    use super::*;
    use crate::history::Values;

    /// Over two tiles, and not a whole number of blocks.
    const PEOPLE: u32 = 9001;

    #[test]
    fn every_route_gives_the_plain_sums() {
        let mut random = noise(Digest::default());
        let columns = [(); 4].map(|()| {
            let by_place = random.by_ref().take(PEOPLE as usize).collect();
            Arc::new(Values { by_place, ..Values::default() })
        });
        let row = |at: u32| -> Vec<f64> {
            let entries = columns.iter().map(|column| (column.by_place[at as usize] - 0.3) / 2.0);
            [1.0].into_iter().chain(entries).collect()
        };
        let cell = |sources: usize, has: &dyn Fn(u32) -> bool| Cell {
            people: (0..PEOPLE).filter(|&at| has(at)).collect(),
            sources: Vec::from_iter(columns[..sources].iter().map(|values| Source {
                values: values.clone(),
                less: None,
                shift: 0.3,
                unit: 2.0,
            })),
            mix: Matrix::from_fn(1 + sources, 5, |i, j| f64::from(i == j)),
        };
        let alone = Span { cells: vec![cell(2, &|_| true)], ..Span::default() };
        let whole = Span::moments(&[alone]).remove(0).pop().map(Arc::new);
        // The first cell is picked, masked or had by subtraction, as it grows.
        for (percent, whole) in
            [3, 40, 97].into_iter().flat_map(|p| [(p, None), (p, whole.clone())])
        {
            let is_first = |at: u32| at * 37 % 100 < percent;
            let cells = vec![cell(4, &is_first), cell(2, &|at| !is_first(at))];
            let span = Span { partners: vec![None; 5], cells, whole };
            let rows = (0..PEOPLE).map(|at| row(at)[..if is_first(at) { 5 } else { 3 }].to_vec());
            let rows: Vec<Vec<f64>> = rows.collect();
            let plain = Matrix::from_fn(5, 5, |i, j| {
                rows.iter().filter_map(|row| Some(row.get(i)? * row.get(j)?)).sum()
            });
            let (gram, outline) = Span::grams(std::slice::from_ref(&span)).remove(0);
            assert!(gram.plus(-1.0, &plain).stretch() < 1e-16, "{percent}");

            let length = |row: &Vec<f64>| row.iter().map(|x| x * x).sum();
            let longest = rows.iter().map(length).fold(0.0, f64::max);
            assert!(outline.0.iter().any(|(_, bound)| *bound > longest - 1e-12));
            assert!((span.leverage(&Matrix::identity(5), &outline, 0.0) - longest).abs() < 1e-12);
        }
    }
}
