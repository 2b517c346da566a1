//! Chooses the columns that are stored for a scan, so that most of them serve all scans.
//!
//! Most of a scan's columns are principal components, which its [`Ancestry`] has too. So the kernels work
//! on these *sources*: a constant, the few columns that are the scan's own, and the ancestry's columns.
//! They span the scan's columns, and only coefficients and sums are converted.

use std::sync::{Arc, Mutex, Weak};

use cofit_core::Digest;
use cofit_regression::linalg::lanes::Lanes;
use cofit_regression::linalg::{PackedTriangle, ShortVector, add_combinations, add_scaled, dot};
use cofit_regression::{Ancestry, Design, SiteBasis};

use super::row_matrix::RowMatrix;
use crate::simd::Real;
use crate::small_matrix::SmallMatrix;

/// The ancestry's columns are sources only if the basis gives them exactly, and if their [`Sources::amplification`]
/// is at most this, so that they cost less than a digit.
const MAX_AMPLIFICATION: f64 = 6.0;
/// And no sample's |z| may exceed the constant's by more than this factor. Mixing would otherwise drown
/// its other values.
const MAX_ROW_LENGTH_RATIO: f64 = 1e4;

/// A site covariate lies in the span of some sources if the others hold at most this share of its sum of
/// squares. Derived: rounding leaves far less, and a count of carriers cannot tell that much.
const MAX_SHARE_OUTSIDE_SOURCES: f64 = 1e-24;

/// An ancestry's columns, by rows.
pub(super) struct AncestryRows {
    key: Digest,
    pub singles: RowMatrix,
    pub doubles: RowMatrix,
}

impl AncestryRows {
    /// Returns the rows that other scans already use, or else makes them.
    fn shared(ancestry: &Ancestry) -> Arc<Self> {
        static IN_USE: Mutex<Vec<Weak<AncestryRows>>> = Mutex::new(Vec::new());
        let make = || {
            let (singles, doubles) = (transposed::<f32>(ancestry), transposed::<f64>(ancestry));
            Self { key: ancestry.key, singles, doubles }
        };
        crate::find_or_add(&IN_USE, |one| one.key == ancestry.key, make)
    }
}

fn transposed<T: Real>(ancestry: &Ancestry) -> RowMatrix {
    let mut rows = RowMatrix::zeros::<T>(ancestry.members.len(), ancestry.columns.len());
    for sample in 0..ancestry.members.len() {
        let slots = rows.row_mut(sample).iter_mut().zip(&ancestry.columns);
        slots.for_each(|(slot, column)| *slot = T::of(column[sample]));
    }
    rows
}

/// How one scan's basis and design are made from its sources.
pub(super) struct Sources {
    /// The number of sources, including the constant 1.
    pub count: usize,
    /// The number of the scan's own sources, which follow the constant.
    pub own: usize,
    /// The remaining sources, if there are any.
    pub shared: Option<Arc<AncestryRows>>,
    /// Has a column for each of the basis's, which gives it as a combination of the sources.
    basis: SmallMatrix,
    transposed_basis: SmallMatrix,
    /// Each column of the design, likewise. This is empty if the sources are those columns.
    pub design: Vec<Vec<f64>>,
    /// Each source's sum of squares under the null weights.
    pub squares: Vec<f64>,
    /// A bound on how much longer the terms of a combination of the sources are than their sum.
    pub amplification: f64,
}

impl Sources {
    /// Returns the sources of a scan that has no basis, and the values of its own. They are the design's
    /// columns.
    pub(super) fn of_design(design: &Design) -> (Self, Vec<Vec<f64>>) {
        let count = design.columns.len();
        let sources = Self {
            count,
            own: count - 1,
            shared: None,
            basis: SmallMatrix::default(),
            transposed_basis: SmallMatrix::default(),
            design: Vec::new(),
            squares: Vec::new(),
            amplification: 1.0,
        };
        (sources, design.columns[1..].to_vec())
    }

    /// Returns the sources of a scan, and the analysed samples' values of its own.
    pub(super) fn of_basis(design: &Design, basis: &SiteBasis) -> (Self, Vec<Vec<f64>>) {
        let can_share = basis.ancestry.are_exact
            && basis.summary.longest <= MAX_ROW_LENGTH_RATIO * basis.columns[0][0];
        let shared = can_share.then(|| Self::with(basis, &basis.ancestry.on_basis)).flatten();
        let (mut sources, own) = shared
            .filter(|(sources, _)| sources.amplification <= MAX_AMPLIFICATION)
            .or_else(|| Self::with(basis, &[]))
            .expect("the basis spans itself");
        if 1 + sources.own < sources.count {
            sources.shared = Some(AncestryRows::shared(&design.ancestry));
        }
        sources.design = basis.design_columns.iter().map(|it| sources.basis.times(it)).collect();
        let mut values = vec![vec![0.0; basis.weights.len()]; own.len()];
        add_combinations(&mut values, &own, &basis.columns);
        (sources, values)
    }

    /// Completes shared sources with these coordinates on the basis. Returns the own sources' coordinates
    /// too, or `None` if the shared ones are not clearly independent.
    fn with(basis: &SiteBasis, shared: &[Vec<f64>]) -> Option<(Self, Vec<Vec<f64>>)> {
        let count = basis.columns.len();
        let own_count = count.checked_sub(1 + shared.len())?;
        let mut constant = vec![0.0; count];
        constant[0] = basis.columns[0][0].recip();
        let mut directions = Directions(Vec::new());
        for (place, coordinates) in
            [(0, &constant)].into_iter().chain((1 + own_count..).zip(shared))
        {
            directions.push(coordinates, place)?;
        }
        // The columns' shares outside the directions add up to the number of missing ones, so enough pass.
        let mut own = Vec::new();
        for column in 1..count {
            let rest = directions.rest(&unit_vector(count, column), 0).0;
            if own.len() < own_count && dot(&rest, &rest) > 0.5 / count as f64 {
                directions.push(&rest, 1 + own.len())?;
                own.push(rest);
            }
        }

        let of_sources = |column: usize| {
            let mut sum = vec![0.0; count];
            directions
                .0
                .iter()
                .for_each(|(unit, sources)| add_scaled(&mut sum, unit[column], sources));
            sum
        };
        let basis = Vec::from_iter((0..count).map(of_sources));
        let all = std::iter::once(&constant).chain(&own).chain(shared);
        let squares = Vec::from_iter(all.map(|coordinates| dot(coordinates, coordinates)));
        let amplification = PackedTriangle::gram(&basis, &squares).norm_bound().sqrt();
        let sources = Self {
            count,
            own: own_count,
            shared: None,
            basis: SmallMatrix::from_fn([count; 2], |source, column| basis[column][source]),
            transposed_basis: SmallMatrix::from_fn([count; 2], |column, source| {
                basis[column][source]
            }),
            design: Vec::new(),
            squares,
            amplification,
        };
        Some((sources, own))
    }

    /// Returns how many own sources span the design's first `count` covariates, together with the
    /// constant and the shared sources. Returns `None` if no number of them does.
    pub(super) fn own_among(&self, count: usize) -> Option<usize> {
        let own = (1 + self.own + count).checked_sub(self.count)?;
        let is_spanned = |column: &Vec<f64>| {
            let terms =
                || column.iter().zip(&self.squares).map(|(part, squares)| part * part * squares);
            let outside: f64 = terms().take(1 + self.own).skip(1 + own).sum();
            outside <= MAX_SHARE_OUTSIDE_SOURCES * terms().sum::<f64>()
        };
        (own <= self.own && self.design.iter().skip(1).take(count).all(is_spanned)).then_some(own)
    }

    /// Turns coefficients of the basis into those of the sources.
    pub(super) fn coefficients(&self, of_basis: &[f64]) -> ShortVector {
        self.basis.short_product(of_basis)
    }

    /// Does the same in place.
    #[inline]
    pub(super) fn to_coefficients(&self, vector: &mut Vec<f64>) {
        self.basis.apply(vector);
    }

    /// Writes several rows' products with the basis to the front of `to`, given those with the sources.
    #[inline(always)]
    pub(super) fn write_products(&self, with_sources: &[Lanes], to: &mut [Lanes]) {
        self.transposed_basis.write_product(with_sources, to);
    }

    /// Turns products with the sources into products with the basis.
    pub(super) fn products(&self, with_sources: &[f64]) -> Vec<f64> {
        self.transposed_basis.times(with_sources)
    }

    /// Does the same in place.
    #[inline]
    pub(super) fn to_products(&self, sums: &mut Vec<f64>) {
        self.transposed_basis.apply(sums);
    }

    /// Returns the weighted sum of squares of a combination of the basis, or that of its terms in the
    /// sources if it is greater. Its rounding error is in proportion to the root of this.
    pub(super) fn squared_terms(&self, of_basis: &[f64], of_sources: &[f64]) -> f64 {
        let terms = of_sources.iter().zip(&self.squares);
        terms.map(|(part, squares)| part * part * squares).sum::<f64>().max(dot(of_basis, of_basis))
    }
}

/// Orthonormal combinations of the basis, each also as a combination of the sources (Gram-Schmidt).
struct Directions(Vec<(Vec<f64>, Vec<f64>)>);

impl Directions {
    /// Returns what the directions leave of source number `place`, which has these `coordinates`.
    fn rest(&self, coordinates: &[f64], place: usize) -> (Vec<f64>, Vec<f64>) {
        let (mut rest, mut of_sources) =
            (coordinates.to_vec(), unit_vector(coordinates.len(), place));
        // The second sweep removes what rounding left of the first.
        for (unit, sources) in self.0.iter().chain(&self.0) {
            let part = dot(unit, &rest);
            add_scaled(&mut rest, -part, unit);
            add_scaled(&mut of_sources, -part, sources);
        }
        (rest, of_sources)
    }

    /// Adds a source, unless it is nearly a combination of the earlier ones.
    fn push(&mut self, coordinates: &[f64], place: usize) -> Option<()> {
        let (mut rest, mut of_sources) = self.rest(coordinates, place);
        let length = dot(&rest, &rest).sqrt();
        (length * MAX_AMPLIFICATION > dot(coordinates, coordinates).sqrt()).then(|| {
            rest.iter_mut().chain(&mut of_sources).for_each(|part| *part /= length);
            self.0.push((rest, of_sources));
        })
    }
}

fn unit_vector(length: usize, place: usize) -> Vec<f64> {
    (0..length).map(|other| f64::from(other == place)).collect()
}
