//! Stores float64 columns that span a scan's basis, mostly in memory that all scans share.
//!
//! Most of a scan's columns are principal components, which its [`Ancestry`] already holds. So the
//! float64 kernels work on these *source* columns: a constant, the ancestry's columns, and the few
//! combinations of the basis that complete them. Only coefficients and sums are converted.

use std::sync::Arc;

use cofit_core::Family;
use cofit_regression::linalg::{add_scaled, dot};
use cofit_regression::{Ancestry, Design, SiteBasis};

/// An ancestry column is a source only if the basis leaves at most this share of its sum of squares.
/// Derived: that is a few units in the last place, as much as the basis's own rounding.
const MAX_SHARE_OUTSIDE_BASIS: f64 = 1e-29;
/// It must also keep this share beside the sources before it, so that converting costs at most a digit.
const MIN_INDEPENDENT_SHARE: f64 = 0.02;

/// The source columns of one scan, with one entry for each sample in the store.
pub(super) struct ExactColumns {
    ancestry: Arc<Ancestry>,
    /// The indices of the ancestry's columns that are sources.
    shared: Vec<usize>,
    own: Vec<Vec<f64>>,
    /// Each column of the basis, as a combination of the sources.
    basis: Vec<Vec<f64>>,
    /// A linear model's residual. A logistic model's linear predictor, times the sample's sign.
    pub null_fit: Vec<f64>,
}

/// Combinations of the basis that are orthonormal, each also as a combination of the sources so far.
struct Directions(Vec<(Vec<f64>, Vec<f64>)>);

impl Directions {
    /// Returns what the directions leave of a new source with these `coordinates` on the basis.
    fn rest(&self, coordinates: &[f64]) -> (Vec<f64>, Vec<f64>) {
        let mut rest = coordinates.to_vec();
        let mut of_sources = unit_vector(rest.len(), self.0.len());
        // The second sweep removes what rounding left of the first.
        for (direction, its_sources) in self.0.iter().chain(&self.0) {
            let part = dot(direction, &rest);
            add_scaled(&mut rest, -part, direction);
            add_scaled(&mut of_sources, -part, its_sources);
        }
        (rest, of_sources)
    }

    /// Adds a source, unless the earlier ones leave less than `min_share` of it.
    fn push(&mut self, coordinates: &[f64], min_share: f64) -> bool {
        let (mut rest, mut of_sources) = self.rest(coordinates);
        let squares = dot(&rest, &rest);
        let is_new = squares > min_share * dot(coordinates, coordinates);
        if is_new {
            rest.iter_mut().chain(&mut of_sources).for_each(|part| *part /= squares.sqrt());
            self.0.push((rest, of_sources));
        }
        is_new
    }
}

impl ExactColumns {
    pub(super) fn new(design: &Design, basis: &SiteBasis) -> Self {
        let columns = basis.columns.len();
        let combine = |coordinates: &[f64]| {
            let mut values = vec![0.0; basis.weights.len()];
            let terms = coordinates.iter().zip(&basis.columns).filter(|(part, _)| **part != 0.0);
            terms.for_each(|(&part, z)| add_scaled(&mut values, part, z));
            values
        };
        let mut constant = vec![0.0; columns];
        constant[0] = basis.columns[0][0].recip();
        let mut directions = Directions(Vec::new());
        directions.push(&constant, 0.0);

        let mut shared = Vec::new();
        for (place, column) in design.ancestry.columns.iter().enumerate() {
            let values = column.iter().zip(&design.analysed).filter(|(_, is)| **is);
            let values = Vec::from_iter(values.map(|(&value, _)| value));
            let coordinates = basis.coordinates(&values);
            let mut errors = combine(&coordinates);
            add_scaled(&mut errors, -1.0, &values);
            if dot(&errors, &errors) <= MAX_SHARE_OUTSIDE_BASIS * dot(&values, &values)
                && directions.0.len() < columns
                && directions.push(&coordinates, MIN_INDEPENDENT_SHARE)
            {
                shared.push(place);
            }
        }
        let mut own = Vec::new();
        for place in 1..columns {
            if directions.0.len() == columns {
                break;
            }
            // The shares of all columns add up to the number of missing sources, so enough pass.
            let rest = directions.rest(&unit_vector(columns, place)).0;
            if dot(&rest, &rest) > 0.5 / columns as f64 && directions.push(&rest, 0.0) {
                own.push(in_store_order(design, combine(&rest)));
            }
        }

        let of_sources = |place: usize| {
            let mut combination = vec![0.0; columns];
            for (direction, its_sources) in &directions.0 {
                add_scaled(&mut combination, direction[place], its_sources);
            }
            combination
        };
        let null_fit = match design.family {
            Family::Linear => in_store_order(design, design.outcome.iter().copied()),
            Family::Logistic => in_store_order(design, design.predictor.iter().map(|x| -x.abs())),
        };
        let basis = (0..columns).map(of_sources).collect();
        Self { ancestry: design.ancestry.clone(), shared, own, basis, null_fit }
    }

    /// Returns the memory that only this scan needs.
    pub(super) fn memory_bytes(&self) -> usize {
        (self.own.len() + 1) * size_of_val(&self.null_fit[..])
    }

    /// Returns the sources after the constant. Their values are arbitrary for a sample that is not
    /// analysed.
    pub(super) fn sources(&self) -> impl Iterator<Item = &[f64]> {
        let shared = self.shared.iter().map(|&place| &self.ancestry.columns[place]);
        shared.chain(&self.own).map(Vec::as_slice)
    }

    /// Turns coefficients of the basis into those of the sources.
    pub(super) fn coefficients(&self, of_basis: &[f64]) -> Vec<f64> {
        let mut sum = vec![0.0; self.basis.len()];
        of_basis.iter().zip(&self.basis).for_each(|(&part, z)| add_scaled(&mut sum, part, z));
        sum
    }

    /// Turns products with the sources into products with the basis.
    pub(super) fn products(&self, with_sources: &[f64]) -> Vec<f64> {
        self.basis.iter().map(|z| dot(z, with_sources)).collect()
    }
}

fn unit_vector(length: usize, place: usize) -> Vec<f64> {
    (0..length).map(|other| f64::from(other == place)).collect()
}

/// Spreads the analysed samples' `values` over all samples, with zero for the others.
fn in_store_order(design: &Design, values: impl IntoIterator<Item = f64>) -> Vec<f64> {
    let mut values = values.into_iter();
    design.analysed.iter().map(|&is| if is { values.next().unwrap_or(0.0) } else { 0.0 }).collect()
}
