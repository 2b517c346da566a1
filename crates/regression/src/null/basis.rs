//! Turns the covariates into well-conditioned columns with the same span, by Cholesky QR.

use cofit_core::SecureSum;
use serde::{Deserialize, Serialize};

use super::own_columns::largest;
use super::{AnalysedData, add, add_matrices};
use crate::MIN_INDEPENDENT_SHARE;
use crate::linalg::{BLOCK, PackedTriangle, add_scaled, dot, substitute_columns, total};

/// A Cholesky pivot below this share of its diagonal entry has lost too many digits to decide
/// collinearity. Tuned; `journal/fit-numerics.md` gives the reasons.
const MIN_TRUSTED_PIVOT_SHARE: f64 = 1e-4;

/// The pooled mean and spread that standardise a column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ColumnScale {
    pub centre: f64,
    /// The mean absolute deviation. Unlike the variance, it cannot overflow the range of a secure
    /// sum.
    pub spread: f64,
}

impl ColumnScale {
    /// Returns the scale of the outcome and of each covariate, or `None` for a constant column.
    pub(crate) async fn pooled(
        data: &AnalysedData<'_>,
        samples: f64,
        sum: &mut impl SecureSum,
    ) -> Vec<Option<Self>> {
        let raw = || std::iter::once(data.observed()).chain(data.covariates());
        let totals = add(sum, raw().map(|column| total(&column)).collect()).await;
        let centres: Vec<f64> = totals.iter().map(|total| total / samples).collect();
        let deviations = raw().zip(&centres).flat_map(|(column, centre)| {
            column.iter().fold([0.0; 2], |[above, below], value| {
                [above + (value - centre).max(0.0), below + (centre - value).max(0.0)]
            })
        });
        let deviations = add(sum, deviations.collect()).await;
        // A constant can miss its rounded mean, but only on one side.
        let scale = |(sides, &centre): (&[f64], &f64)| {
            let spread = (sides[0] + sides[1]) / samples;
            (sides[0] > 0.0 && sides[1] > 0.0).then_some(Self { centre, spread })
        };
        deviations.chunks(2).zip(&centres).map(scale).collect()
    }

    pub(crate) fn apply(&self, raw: &[f64]) -> Vec<f64> {
        raw.iter().map(|value| (value - self.centre) / self.spread).collect()
    }
}

/// Defines the shared columns: the intercept (unless each site has its own) and the kept
/// covariates. They are standardised, residualised on each site's own columns, and then mixed by a
/// triangular matrix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Basis {
    sources: Vec<BasisColumn>,
    /// Row i gives shared column i as a combination of the standardised `sources`.
    mix: PackedTriangle,
}

/// A standardised column, before mixing. `place` is a covariate's index among those requested.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum BasisColumn {
    Intercept,
    Covariate { place: usize, scale: ColumnScale },
}

/// The reason why [`partial_cholesky`] stopped.
enum CholeskyOutcome {
    /// Every column was factored.
    Complete,
    /// This column must be replaced by its residual before its collinearity can be decided.
    IllConditioned(usize),
    /// This column is collinear with the columns before it.
    Collinear(usize),
}

impl Basis {
    /// Returns a basis without any shared column.
    pub(super) fn empty() -> Self {
        Self { sources: Vec::new(), mix: PackedTriangle::default() }
    }

    /// Returns the place among those requested, and the pooled mean, of each covariate.
    pub(super) fn means(&self) -> impl Iterator<Item = (usize, f64)> {
        self.sources.iter().filter_map(|source| match *source {
            BasisColumn::Intercept => None,
            BasisColumn::Covariate { place, scale } => Some((place, scale.centre)),
        })
    }

    /// Drops collinear covariates in order, and returns an orthonormal basis of the others.
    ///
    /// This is Cholesky QR. It is repeated on the new columns whenever a pivot has lost too many
    /// digits.
    pub(crate) async fn orthonormal(
        data: &AnalysedData<'_>,
        scales: &[Option<ColumnScale>],
        samples: f64,
        sum: &mut impl SecureSum,
    ) -> Self {
        let varying = scales.iter().enumerate();
        let covariates =
            varying.filter_map(|(place, s)| Some(BasisColumn::Covariate { place, scale: (*s)? }));
        let intercept = (!data.site_intercepts).then_some(BasisColumn::Intercept);
        let sources: Vec<BasisColumn> = intercept.into_iter().chain(covariates).collect();
        let mut basis = Self { mix: PackedTriangle::identity(sources.len()), sources };

        // R² is measured against the variation about the pooled mean, site intercepts or not.
        let (moments, mut mine) = {
            let mut columns = basis.standardised(data);
            let moments = columns.iter().flat_map(|column| [total(column), dot(column, column)]);
            let moments = moments.collect();
            data.remove_own_columns(&mut columns);
            (moments, unweighted_gram(&columns))
        };
        let moments = add(sum, moments).await;
        let mut variation: Vec<f64> =
            moments.chunks(2).map(|m| m[1] - m[0] * m[0] / samples).collect();

        // One round usually suffices, so the columns are kept only from the second on.
        let mut kept = None;
        let mut settled = usize::from(!data.site_intercepts);
        let mut polished = false;
        loop {
            let gram = add_matrices(sum, mine).await;
            let floor = |j: usize| {
                MIN_INDEPENDENT_SHARE * variation[j] * basis.mix[(j, j)] * basis.mix[(j, j)]
            };
            let (factor, outcome) =
                partial_cholesky(&gram, |j| if j < settled { 0.0 } else { floor(j) });
            let whitener = factor.inverse();
            basis.remix(&whitener);
            let is_complete = matches!(outcome, CholeskyOutcome::Complete);
            if is_complete && (polished || is_well_conditioned(&gram, &factor)) {
                return basis;
            }
            let columns = kept.get_or_insert_with(|| basis.unmixed(data));
            mix_columns(&whitener, columns);
            match outcome {
                CholeskyOutcome::IllConditioned(j) => settled = settled.max(j),
                CholeskyOutcome::Collinear(j) => {
                    basis.sources.remove(j);
                    basis.mix = basis.mix.without(j);
                    variation.remove(j);
                    columns.remove(j);
                    settled = settled.max(j);
                }
                CholeskyOutcome::Complete => (settled, polished) = (columns.len(), true),
            }
            mine = unweighted_gram(columns);
        }
    }

    /// Returns an unmixed basis of all but the covariates with these indices among those requested.
    pub(super) fn without(&self, places: &[usize]) -> Self {
        let mut sources = self.sources.clone();
        sources.retain(|source| source.place().is_none_or(|place| !places.contains(&place)));
        Self { mix: PackedTriangle::identity(sources.len()), sources }
    }

    /// Returns the number of shared columns.
    pub(crate) fn column_count(&self) -> usize {
        self.sources.len()
    }

    /// Returns the indices of the kept covariates among those requested.
    pub(crate) fn covariates(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().filter_map(BasisColumn::place)
    }

    /// Returns the same indices, each with that covariate's pooled mean.
    pub(super) fn covariate_means(&self) -> impl Iterator<Item = (usize, f64)> {
        self.sources.iter().filter_map(|source| match *source {
            BasisColumn::Intercept => None,
            BasisColumn::Covariate { place, scale } => Some((place, scale.centre)),
        })
    }

    /// Changes the basis, so that the new columns are `whitener` times the old ones.
    pub(crate) fn remix(&mut self, whitener: &PackedTriangle) {
        self.mix = whitener.compose(&self.mix);
    }

    /// Returns this site's part of the shared columns.
    pub(crate) fn columns(&self, data: &AnalysedData) -> Vec<Vec<f64>> {
        self.mixed(self.unmixed(data))
    }

    /// Does the same, given the [`Self::unmixed`] columns.
    pub(super) fn mixed(&self, mut columns: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
        substitute_columns(&self.mix.inverse(), &mut columns);
        columns
    }

    /// Returns the value that [`Self::columns`] gives the shared intercept, or 1 if there is none.
    pub(crate) fn constant(&self) -> f64 {
        match self.sources.first() {
            Some(BasisColumn::Intercept) => self.mix.inverse()[(0, 0)].recip(),
            _ => 1.0,
        }
    }

    /// Returns the length of a combination of the shared columns, when it is written as
    /// coefficients of the standardised covariates. A large value means that the terms nearly
    /// cancel.
    pub(crate) fn terms_along(&self, direction: &[f64]) -> f64 {
        let terms = self.mix.transposed_times(direction);
        dot(&terms, &terms).sqrt()
    }

    /// Returns an upper bound on [`Self::terms_along`] for any direction of unit length.
    pub(crate) fn norm(&self) -> f64 {
        dot(self.mix.packed(), self.mix.packed()).sqrt()
    }

    /// Returns the total size of the terms that make up `values` at this site, given that they are
    /// this `combination` of the shared columns plus one of the own. Their rounding error is in
    /// proportion to it.
    pub(super) fn largest_terms(
        &self,
        data: &AnalysedData,
        combination: &[f64],
        values: &[f64],
    ) -> f64 {
        let (mut size, mut own_part) = (largest(values), values.to_vec());
        for (source, part) in self.sources.iter().zip(self.mix.transposed_times(combination)) {
            if let BasisColumn::Covariate { place, scale } = *source {
                let raw = data.covariate(place);
                size += part.abs() * (largest(&raw) + scale.centre.abs()) / scale.spread;
                add_scaled(&mut own_part, -part, &scale.apply(&raw));
            }
        }
        size + data.own.largest_terms(&own_part)
    }

    /// Returns the indices of the covariates that contribute most to a combination of the shared
    /// columns. There are none if it is the intercept alone.
    pub(crate) fn covariates_along(&self, direction: &[f64]) -> Vec<usize> {
        let parts = self.sources.iter().zip(self.mix.transposed_times(direction));
        let parts: Vec<(usize, f64)> =
            parts.filter_map(|(source, part)| Some((source.place()?, part.abs()))).collect();
        let largest = parts.iter().map(|&(_, part)| part).fold(0.0, f64::max);
        parts.iter().filter(|&&(_, part)| part > 0.25 * largest).map(|&(place, _)| place).collect()
    }

    /// Writes a combination of the shared columns as an intercept, followed by a coefficient for
    /// each of the `requested` covariates on its own scale.
    pub(crate) fn on_raw_scales(&self, combination: &[f64], requested: usize) -> Vec<f64> {
        let mut raw = vec![0.0; 1 + requested];
        for (source, part) in self.sources.iter().zip(self.mix.transposed_times(combination)) {
            match *source {
                BasisColumn::Intercept => raw[0] += part,
                BasisColumn::Covariate { place, scale } => {
                    raw[1 + place] = part / scale.spread;
                    raw[0] -= raw[1 + place] * scale.centre;
                }
            }
        }
        raw
    }

    /// Returns each standardised source as a combination of the shared columns, apart from a site's
    /// own. A source is a covariate's index and scale, or `None` for the intercept.
    pub(crate) fn sources_as_combinations(
        &self,
    ) -> impl Iterator<Item = (Option<(usize, ColumnScale)>, Vec<f64>)> {
        let inverse = self.mix.inverse();
        let source = |source: &BasisColumn| match *source {
            BasisColumn::Intercept => None,
            BasisColumn::Covariate { place, scale } => Some((place, scale)),
        };
        self.sources.iter().enumerate().map(move |(i, s)| (source(s), inverse.row(i).into()))
    }

    /// Returns the standardised sources' residuals on the site's own columns.
    pub(super) fn unmixed(&self, data: &AnalysedData) -> Vec<Vec<f64>> {
        let mut columns = self.standardised(data);
        data.remove_own_columns(&mut columns);
        columns
    }

    fn standardised(&self, data: &AnalysedData) -> Vec<Vec<f64>> {
        let column = |source: &BasisColumn| match source {
            BasisColumn::Intercept => vec![1.0; data.outcome.len()],
            BasisColumn::Covariate { place, scale } => scale.apply(&data.covariate(*place)),
        };
        self.sources.iter().map(column).collect()
    }
}

impl BasisColumn {
    fn place(&self) -> Option<usize> {
        match *self {
            Self::Intercept => None,
            Self::Covariate { place, .. } => Some(place),
        }
    }
}

/// Returns the inner products of the columns with each other.
pub(super) fn unweighted_gram(columns: &[Vec<f64>]) -> PackedTriangle {
    PackedTriangle::gram(columns, &vec![1.0; columns.first().map_or(0, Vec::len)])
}

/// Factors `gram` up to the first column that is ill-conditioned or whose pivot is below its
/// `floor`. That column's row holds its projection on the earlier ones, and later rows are the
/// identity's.
fn partial_cholesky(
    gram: &PackedTriangle,
    floor: impl Fn(usize) -> f64,
) -> (PackedTriangle, CholeskyOutcome) {
    let mut factor = PackedTriangle::identity(gram.dimension());
    for j in 0..gram.dimension() {
        let pivot = factor.eliminate_row(gram, j);
        if gram[(j, j)] > floor(j) && pivot < MIN_TRUSTED_PIVOT_SHARE * gram[(j, j)] {
            return (factor, CholeskyOutcome::IllConditioned(j));
        }
        if pivot <= floor(j) {
            return (factor, CholeskyOutcome::Collinear(j));
        }
        factor[(j, j)] = pivot.sqrt();
    }
    (factor, CholeskyOutcome::Complete)
}

/// Returns whether every Cholesky pivot kept more than 1% of its diagonal entry.
pub(super) fn is_well_conditioned(gram: &PackedTriangle, factor: &PackedTriangle) -> bool {
    (0..gram.dimension()).all(|j| factor[(j, j)] * factor[(j, j)] > 0.01 * gram[(j, j)])
}

/// Multiplies the columns by `mix`, in place.
pub(crate) fn mix_columns(mix: &PackedTriangle, columns: &mut [Vec<f64>]) {
    let samples = columns.first().map_or(0, Vec::len);
    for start in (0..samples).step_by(BLOCK) {
        let block = start..samples.min(start + BLOCK);
        for i in (0..columns.len()).rev() {
            let (earlier, rest) = columns.split_at_mut(i);
            let column = &mut rest[0][block.clone()];
            column.iter_mut().for_each(|value| *value *= mix[(i, i)]);
            for (source, &factor) in earlier.iter().zip(mix.row(i)) {
                add_scaled(column, factor, &source[block.clone()]);
            }
        }
    }
}
