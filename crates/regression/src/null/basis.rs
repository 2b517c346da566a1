//! From raw covariates to well-conditioned columns with the same span.

use cofit_core::SecureSum;
use serde::{Deserialize, Serialize};

use super::{Sample, add, add_matrices, centre};
use crate::COLLINEAR_BELOW;
use crate::linalg::{BLOCK, PackedTriangle, add_scaled, dot, total};

/// A pivot below this share of its diagonal has lost too many digits to be judged.
const TRUSTED_PIVOT: f64 = 1e-4;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scale {
    pub centre: f64,
    /// The mean absolute deviation, which unlike the variance cannot leave the range of the sum.
    pub spread: f64,
}

impl Scale {
    /// `None` for a constant column.
    pub async fn pooled(
        raw: &[&[f64]],
        people: f64,
        sum: &mut impl SecureSum,
    ) -> Vec<Option<Self>> {
        let totals = add(sum, raw.iter().map(|column| total(column)).collect()).await;
        let centres: Vec<f64> = totals.iter().map(|total| total / people).collect();
        let deviations = raw.iter().zip(&centres).flat_map(|(column, centre)| {
            column.iter().fold([0.0; 2], |[above, below], value| {
                [above + (value - centre).max(0.0), below + (centre - value).max(0.0)]
            })
        });
        let deviations = add(sum, deviations.collect()).await;
        // A constant can miss its rounded mean, but only on one side.
        let scale = |(sides, &centre): (&[f64], &f64)| {
            let spread = (sides[0] + sides[1]) / people;
            (sides[0] > 0.0 && sides[1] > 0.0).then_some(Self { centre, spread })
        };
        deviations.chunks(2).zip(&centres).map(scale).collect()
    }

    pub fn apply(&self, raw: &[f64]) -> Vec<f64> {
        raw.iter().map(|value| (value - self.centre) / self.spread).collect()
    }
}

/// Defines the shared columns: the intercept (unless each site has its own) and the kept
/// covariates, standardised and then mixed by a triangular matrix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Basis {
    sources: Vec<Source>,
    mix: PackedTriangle,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Source {
    Intercept,
    Covariate { place: usize, scale: Scale },
}

/// How far a Cholesky factorisation got.
enum Sweep {
    Whole,
    /// This column must be replaced by its residual before it can be judged.
    Doubtful(usize),
    Collinear(usize),
}

impl Basis {
    /// Drops collinear covariates in order, and returns the others' basis with this site's columns.
    ///
    /// This is Cholesky QR, repeated on the new columns whenever cancellation leaves a doubt.
    pub async fn orthonormal(
        sample: &Sample,
        scales: &[Option<Scale>],
        people: f64,
        sum: &mut impl SecureSum,
    ) -> (Self, Vec<Vec<f64>>) {
        let varying = scales.iter().enumerate();
        let covariates =
            varying.filter_map(|(place, s)| Some(Source::Covariate { place, scale: (*s)? }));
        let intercept = (!sample.site_intercepts).then_some(Source::Intercept);
        let sources: Vec<Source> = intercept.into_iter().chain(covariates).collect();
        let mut basis = Self { mix: PackedTriangle::identity(sources.len()), sources };

        // R² is measured against the variation about the pooled mean, site intercepts or not.
        let mut columns = basis.standardised(sample);
        let moments = columns.iter().flat_map(|column| [total(column), dot(column, column)]);
        let moments = add(sum, moments.collect()).await;
        let mut variation: Vec<f64> =
            moments.chunks(2).map(|m| m[1] - m[0] * m[0] / people).collect();
        if sample.site_intercepts {
            columns.iter_mut().for_each(|column| centre(column));
        }

        let ones = vec![1.0; sample.outcome.len()];
        let mut settled = usize::from(!sample.site_intercepts);
        let mut polished = false;
        loop {
            let gram = add_matrices(sum, PackedTriangle::gram(&columns, &ones)).await;
            let floor =
                |j: usize| COLLINEAR_BELOW * variation[j] * basis.mix[(j, j)] * basis.mix[(j, j)];
            let (factor, sweep) = sweep(&gram, |j| if j < settled { 0.0 } else { floor(j) });
            let whitener = factor.inverse();
            basis.remix(&whitener);
            mix_columns(&whitener, &mut columns);
            match sweep {
                Sweep::Doubtful(j) => settled = settled.max(j),
                Sweep::Collinear(j) => {
                    basis.sources.remove(j);
                    basis.mix = basis.mix.without(j);
                    variation.remove(j);
                    columns.remove(j);
                    settled = settled.max(j);
                }
                Sweep::Whole if polished || is_well_conditioned(&gram, &factor) => {
                    return (basis, columns);
                }
                Sweep::Whole => (settled, polished) = (columns.len(), true),
            }
        }
    }

    /// The places of the kept covariates among those asked for.
    pub fn covariates(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().filter_map(Source::place)
    }

    /// Makes `whitener` times the old columns the new ones.
    pub fn remix(&mut self, whitener: &PackedTriangle) {
        self.mix = whitener.compose(&self.mix);
    }

    pub fn columns(&self, sample: &Sample) -> Vec<Vec<f64>> {
        let mut columns = self.standardised(sample);
        if sample.site_intercepts {
            columns.iter_mut().for_each(|column| centre(column));
        }
        substitute_columns(&self.mix.inverse(), &mut columns);
        columns
    }

    /// The size, for one person, of the standardised covariates' terms in a direction in the shared
    /// columns. It is far above that of their sum if they nearly cancel.
    pub fn terms_along(&self, direction: &[f64]) -> f64 {
        let terms = self.mix.transposed_times(direction);
        dot(&terms, &terms).sqrt()
    }

    /// The covariates that make up most of a direction in the shared columns.
    pub fn covariates_along(&self, direction: &[f64]) -> Vec<usize> {
        let parts = self.sources.iter().zip(self.mix.transposed_times(direction));
        let parts: Vec<(usize, f64)> =
            parts.filter_map(|(source, part)| Some((source.place()?, part.abs()))).collect();
        let largest = parts.iter().map(|&(_, part)| part).fold(0.0, f64::max);
        parts.iter().filter(|&&(_, part)| part >= 0.25 * largest).map(|&(place, _)| place).collect()
    }

    fn standardised(&self, sample: &Sample) -> Vec<Vec<f64>> {
        let column = |source: &Source| match source {
            Source::Intercept => vec![1.0; sample.outcome.len()],
            Source::Covariate { place, scale } => scale.apply(&sample.covariates[*place]),
        };
        self.sources.iter().map(column).collect()
    }
}

impl Source {
    fn place(&self) -> Option<usize> {
        match *self {
            Self::Intercept => None,
            Self::Covariate { place, .. } => Some(place),
        }
    }
}

/// Factors `gram` up to the first column that is in doubt or below its `floor`. The factor's rows
/// from there on are the identity's, but for a doubtful column's projection.
fn sweep(gram: &PackedTriangle, floor: impl Fn(usize) -> f64) -> (PackedTriangle, Sweep) {
    let mut factor = PackedTriangle::identity(gram.dimension());
    for j in 0..gram.dimension() {
        let pivot = factor.eliminate_row(gram, j);
        if gram[(j, j)] > floor(j) && pivot < TRUSTED_PIVOT * gram[(j, j)] {
            return (factor, Sweep::Doubtful(j));
        }
        if pivot <= floor(j) {
            return (factor, Sweep::Collinear(j));
        }
        factor[(j, j)] = pivot.sqrt();
    }
    (factor, Sweep::Whole)
}

pub(super) fn is_well_conditioned(gram: &PackedTriangle, factor: &PackedTriangle) -> bool {
    (0..gram.dimension()).all(|j| factor[(j, j)] * factor[(j, j)] > 0.01 * gram[(j, j)])
}

/// Mixes by the inverse of `factor`. Each column is reduced by the earlier ones as they were rounded,
/// so the span stays that of the covariates even when some are nearly collinear.
fn substitute_columns(factor: &PackedTriangle, columns: &mut [Vec<f64>]) {
    let people = columns.first().map_or(0, Vec::len);
    for start in (0..people).step_by(BLOCK) {
        let block = start..people.min(start + BLOCK);
        for i in 0..columns.len() {
            let (earlier, rest) = columns.split_at_mut(i);
            let column = &mut rest[0][block.clone()];
            for (source, &part) in earlier.iter().zip(factor.row(i)) {
                add_scaled(column, -part, &source[block.clone()]);
            }
            let scale = factor[(i, i)].recip();
            column.iter_mut().for_each(|value| *value *= scale);
        }
    }
}

fn mix_columns(mix: &PackedTriangle, columns: &mut [Vec<f64>]) {
    let people = columns.first().map_or(0, Vec::len);
    for start in (0..people).step_by(BLOCK) {
        let block = start..people.min(start + BLOCK);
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
