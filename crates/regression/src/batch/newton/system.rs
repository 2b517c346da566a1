//! The pooled Newton-Raphson system of one variant at one point.
//!
//! Each site eliminates its own columns from what it sends, and recovers their step afterwards. The
//! shared coordinates are the other columns, with the genotype last.

use super::log_f::LogFPenalty;
use crate::elimination::Elimination;
use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::linalg::{PackedTriangle, dot};
use crate::{Evaluation, NullModel, SiteModel};

// These are the positions of the first numbers that a site sends. The score and then the
// information follow.
const LOSS: usize = 0;
pub(super) const LOCAL_LOG_INFORMATION: usize = 1;
pub(super) const LOCAL_DECREMENT: usize = 2;

/// A point is out of range if the Newton decrement in a site's own columns, or the log determinant
/// of their information, is larger than this. It is far beyond the values at any useful point.
const MAX_LOCAL_MAGNITUDE: f64 = 1e5;

/// Each shared column's information is raised as if everybody had this much more weight. A column that only
/// people without weight have would otherwise be singular. Derived: it is above the square of float64's
/// precision, and under 1e-8 of the mean weight of a column with a value of 1e10 times its spread.
const MIN_MEAN_WEIGHT: f64 = 1e-30;

/// Returns the position of the score. The two numbers about own columns are sent only if the
/// sites have their own intercepts.
pub(super) fn score_start(null: &NullModel) -> usize {
    if null.site_intercepts { LOCAL_DECREMENT + 1 } else { LOSS + 1 }
}

/// Returns a loss so high that no fit accepts it.
///
/// The loss is the one sum that has no bound. If any site's own loss reaches the cap, no site
/// uploads its numbers for that point.
fn loss_cap(null: &NullModel) -> f64 {
    2.0 * null.loss + 1e4
}

/// Returns the fixed-point layout of one variant's numbers.
///
/// Its bounds hold at any coefficients. They follow from the Cauchy-Schwarz inequality, since a
/// weight is at most 1/2 and a residual at most 3/2, Firth's terms included.
pub(crate) fn layout(
    null: &NullModel,
    genotype_length: f64,
    word_count: WordCount,
    site_count: usize,
) -> FixedPointLayout {
    let (samples, site_count) = (f64::from(null.sample_count()), site_count as f64);
    let lengths = [&null.lengths[..], &[genotype_length]].concat();
    // Elimination subtracts at most the column's length times the own columns' decrement.
    let own = if null.site_intercepts { site_count.sqrt() * MAX_LOCAL_MAGNITUDE } else { 0.0 };
    let residuals = 1.5 * samples.sqrt() + own;
    let head =
        [loss_cap(null), MAX_LOCAL_MAGNITUDE, MAX_LOCAL_MAGNITUDE].map(|most| site_count * most);
    let information = PackedTriangle::from_fn(lengths.len(), |i, j| 0.5 * lengths[i] * lengths[j]);
    let bounds = head[..score_start(null)].iter().copied();
    let bounds = bounds.chain(lengths.iter().map(|length| residuals * length));
    FixedPointLayout::new(bounds.chain(Vec::from(information)), word_count)
}

/// The part of an evaluation that concerns this site's own columns, and stays at the site.
#[derive(Clone)]
pub(crate) struct LocalPart {
    information: Elimination,
    /// The own columns' score, whitened by their information.
    score: Vec<f64>,
}

impl LocalPart {
    /// Splits an evaluation into the part that stays at the site and the numbers that are sent.
    /// There are no numbers if the point is so far from the maximum that they are out of range.
    pub(crate) fn eliminate(model: &SiteModel, evaluation: Evaluation) -> (Self, Option<Vec<f64>>) {
        let Evaluation { loss, score, information } = evaluation;
        let information = Elimination::new(information, model.own_columns());
        let (score, shared_score) = information.split(&score);
        // A site without samples has no column, so its determinant is the empty product.
        let log_determinant =
            if model.sample_count() == 0 { 0.0 } else { information.log_determinant() };
        let decrement = dot(&score, &score).sqrt();
        let is_in_range = loss < loss_cap(&model.null)
            && log_determinant.abs() < MAX_LOCAL_MAGNITUDE
            && decrement < MAX_LOCAL_MAGNITUDE;
        let head = &[loss, log_determinant, decrement][..score_start(&model.null)];
        let numbers = is_in_range
            .then(|| [head, &shared_score, information.schur_complement().packed()].concat());
        (Self { information, score }, numbers)
    }
}

/// The pooled score and the factored information matrix, in the shared coordinates.
#[derive(Clone)]
pub(crate) struct NewtonSystem {
    local: LocalPart,
    /// The negative log-likelihood, with any log-F penalty.
    pub loss: f64,
    /// The log determinant of the whole information matrix, the sites' own columns included.
    pub log_determinant: f64,
    /// A bound on the part of the Newton decrement that lies in the sites' own columns.
    pub local_decrement: f64,
    pub score: Vec<f64>,
    pub information: PackedTriangle,
    /// The standard error of each coefficient.
    pub deviations: Vec<f64>,
    /// The Cholesky factor of the information matrix.
    pub factor: PackedTriangle,
    /// The inverse of `factor`.
    pub inverse_factor: PackedTriangle,
    /// A bound on the fixed-point error in the Newton decrement, and on the relative error of the
    /// SE.
    pub rounding: f64,
    /// The same, given that the information's error acts only through this step and on the genotype's SE.
    pub rounding_in_estimate: f64,
    /// The usual size of the fixed-point error in each diagonal entry of the information.
    pub diagonal_noise: Vec<f64>,
}

impl NewtonSystem {
    /// Builds the system with `penalty` added, or returns `None` if the information is singular.
    pub(crate) fn from_totals(
        null: &NullModel,
        local: LocalPart,
        mut totals: Vec<f64>,
        penalty: LogFPenalty,
        layout: &FixedPointLayout,
        site_count: usize,
    ) -> Option<Self> {
        let (start, shared) = (score_start(null), null.lengths.len() + 1);
        totals[LOSS] += penalty.loss;
        totals[start + shared - 1] += penalty.score;
        *totals.last_mut()? += penalty.information;
        let mut information = PackedTriangle::try_from(totals.split_off(start + shared)).ok()?;
        for (j, length) in null.lengths.iter().enumerate() {
            information[(j, j)] += MIN_MEAN_WEIGHT * length * length;
        }
        let factor = information.cholesky()?;
        let score = totals.split_off(start);
        let inverse_factor = factor.inverse();
        let pivots: f64 = (0..shared).map(|j| libm::log(factor[(j, j)])).sum();
        let deviations: Vec<f64> = (0..shared)
            .map(|j| {
                (j..shared)
                    .map(|i| inverse_factor[(i, j)] * inverse_factor[(i, j)])
                    .sum::<f64>()
                    .sqrt()
            })
            .collect();
        let error = |j: usize| layout.error(start + j, site_count);
        let from_score: f64 = (0..shared).map(|j| error(j) * deviations[j]).sum();
        // No entry's error exceeds the geometric mean of those on the diagonal.
        let along = |direction: &[f64]| {
            let root =
                |(j, part): (usize, &f64)| error(shared + j * (j + 3) / 2).sqrt() * part.abs();
            let sum: f64 = direction.iter().enumerate().map(root).sum();
            sum * sum
        };
        let (relative, in_se) = (along(&deviations), along(inverse_factor.row(shared - 1)));
        let whitened = inverse_factor.times(&score);
        let noise = |j: usize| error(shared + j * (j + 3) / 2) / (site_count as f64).sqrt();
        Some(Self {
            diagonal_noise: (0..shared).map(noise).collect(),
            local,
            loss: totals[LOSS],
            log_determinant: 2.0 * pivots + totals.get(LOCAL_LOG_INFORMATION).unwrap_or(&0.0),
            local_decrement: *totals.get(LOCAL_DECREMENT).unwrap_or(&0.0),
            score,
            information,
            deviations,
            factor,
            inverse_factor,
            rounding: from_score + relative,
            rounding_in_estimate: from_score + relative * dot(&whitened, &whitened).sqrt() + in_se,
        })
    }

    /// Restricts every step that this system gives to the covariates, so that β stays where it is.
    ///
    /// The genotype is the last coordinate, so the other rows of the inverse Cholesky factor are
    /// those of the covariates' information alone.
    pub(crate) fn holding_beta(mut self) -> Self {
        let last = self.score.len() - 1;
        self.score[last] = 0.0;
        (0..=last).for_each(|j| self.inverse_factor[(last, j)] = 0.0);
        self
    }

    /// Returns the genotype's standard error.
    pub(crate) fn se(&self) -> f64 {
        let last = self.score.len() - 1;
        self.inverse_factor[(last, last)]
    }

    /// Returns a bound on the Newton decrement, which is the whole step's length in standard errors.
    pub(crate) fn decrement(&self) -> f64 {
        let whitened = self.inverse_factor.times(&self.score);
        dot(&whitened, &whitened).sqrt() + self.local_decrement
    }

    /// Returns the length of a step in the shared coordinates, in standard errors.
    pub(crate) fn length_of(&self, step: &[f64]) -> f64 {
        let whitened = self.factor.transposed_times(step);
        dot(&whitened, &whitened).sqrt()
    }

    /// Returns the objective's slope along a step in the shared coordinates, with a bound for the sites' own.
    pub(crate) fn slope(&self, step: &[f64]) -> f64 {
        dot(&self.score, step) + self.local_decrement * self.local_decrement
    }

    /// Extends a step in the shared coordinates to all of this site's coefficients.
    pub(crate) fn with_local_step(&self, shared: &[f64]) -> Vec<f64> {
        self.local.information.solve(&self.local.score, shared)
    }

    /// Returns this site's coefficients in the weighted regression of the genotype on the design.
    pub(crate) fn projection_coefficients(&self) -> Vec<f64> {
        let last = self.inverse_factor.row(self.score.len() - 1);
        let negated_residual: Vec<f64> = last.iter().map(|part| -part / self.se()).collect();
        let mut coefficients = self.local.information.solve(&[], &negated_residual);
        coefficients.pop();
        coefficients
    }

    /// Returns a step of one standard error along every whitened axis, for all of this site's
    /// coefficients.
    pub(crate) fn perturbation(&self) -> Vec<f64> {
        let shared = self.inverse_factor.transposed_times(&vec![1.0; self.score.len()]);
        self.local.information.solve(&vec![1.0; self.local.score.len()], &shared)
    }

    /// Returns the matrix A with |Ax|² = x' I⁻¹ x for this site's samples, where I is the whole
    /// information matrix.
    pub(crate) fn hat_root(&self) -> PackedTriangle {
        self.local.information.inverse_factor(&self.inverse_factor)
    }
}
