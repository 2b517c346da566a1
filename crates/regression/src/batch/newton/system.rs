//! The pooled Newton-Raphson system of one variant at one point.
//!
//! With site intercepts, each site eliminates its own intercept from what it sends (a Schur
//! complement), and recovers that intercept's step afterwards. The shared coordinates are the other
//! columns, with the genotype last.

use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::linalg::{PackedTriangle, dot};
use crate::{Evaluation, NullModel, SiteModel};

// These are the positions of the first numbers that a site sends. The score and then the
// information follow.
const LOSS: usize = 0;
const LOCAL_LOG_INFORMATION: usize = 1;
const LOCAL_DECREMENT: usize = 2;

/// Returns the position of the score. The two numbers about local intercepts are sent only if the
/// sites have their own intercepts.
fn score_start(null: &NullModel) -> usize {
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
    // Elimination subtracts the residuals' sum times a mean, which is at most the column's length.
    let residuals = 1.5 * (samples.sqrt() + if null.site_intercepts { samples } else { 0.0 });
    let head = [site_count * loss_cap(null), site_count * 750.0, site_count];
    let information = PackedTriangle::from_fn(lengths.len(), |i, j| 0.5 * lengths[i] * lengths[j]);
    let bounds = head[..score_start(null)].iter().copied();
    let bounds = bounds.chain(lengths.iter().map(|length| residuals * length));
    FixedPointLayout::new(bounds.chain(Vec::from(information)), word_count)
}

/// Is like [`layout`], but with 32-bit fields for the information of the design's columns.
pub(crate) fn coarse_layout(
    null: &NullModel,
    genotype_length: f64,
    site_count: usize,
) -> FixedPointLayout {
    let columns = null.lengths.len();
    let first = score_start(null) + columns + 1;
    layout(null, genotype_length, WordCount::One, site_count)
        .with_32_bit_fields(first..first + columns * (columns + 1) / 2)
}

/// The part of an evaluation that concerns this site's own intercept, and stays at the site.
#[derive(Clone)]
pub(crate) enum LocalIntercept {
    /// All sites have one intercept, which is a shared coordinate.
    Shared,
    /// The site has its own intercept, but no samples or no usable sums at this point.
    Uninformed,
    /// The site has eliminated its intercept, and keeps what it needs to recover the intercept's
    /// step.
    Eliminated { score: f64, information: f64, weighted_means: Vec<f64> },
}

impl LocalIntercept {
    /// Splits an evaluation into the part that stays at the site and the numbers that are sent.
    /// There are no numbers if the point is so far from the maximum that they are out of range.
    pub(crate) fn eliminate(
        model: &SiteModel,
        evaluation: &Evaluation,
    ) -> (Self, Option<Vec<f64>>) {
        let Evaluation { loss, score, information } = evaluation;
        let null = &model.null;
        let shared = score.len() - null.local_columns();
        let uninformed = if null.site_intercepts { Self::Uninformed } else { Self::Shared };
        let weight = information[(0, 0)];
        if model.sample_count() == 0 {
            // A sum over no samples is zero.
            return (uninformed, Some(vec![0.0; score_start(null) + shared * (shared + 3) / 2]));
        } else if loss.is_nan() || *loss >= loss_cap(null) {
            return (uninformed, None);
        } else if !null.site_intercepts {
            return (Self::Shared, Some([&[*loss], &score[..], information.packed()].concat()));
        } else if weight < 1e-200 {
            return (uninformed, None);
        }
        let means: Vec<f64> = (1..=shared).map(|j| information[(j, 0)] / weight).collect();
        // Only a small decrement affects a decision, so it is capped at 1.
        let mut numbers = vec![*loss, libm::log(weight), (score[0].abs() / weight.sqrt()).min(1.0)];
        numbers.extend(score[1..].iter().zip(&means).map(|(part, mean)| part - score[0] * mean));
        let within =
            |i: usize, j: usize| information[(i + 1, j + 1)] - weight * means[i] * means[j];
        numbers.extend(PackedTriangle::from_fn(shared, within).packed());
        (
            Self::Eliminated { score: score[0], information: weight, weighted_means: means },
            Some(numbers),
        )
    }
}

/// The pooled score and the factored information matrix, in the shared coordinates.
#[derive(Clone)]
pub(crate) struct NewtonSystem {
    local: LocalIntercept,
    /// The negative log-likelihood.
    pub loss: f64,
    /// The log determinant of the whole information matrix, site intercepts included.
    pub log_determinant: f64,
    /// A bound on the part of the Newton decrement that lies in the sites' own intercepts.
    pub local_decrement: f64,
    pub score: Vec<f64>,
    /// The Cholesky factor of the information matrix.
    pub factor: PackedTriangle,
    /// The inverse of `factor`.
    pub inverse_factor: PackedTriangle,
    /// A bound on the fixed-point error in the Newton decrement, and on the relative error of the
    /// SE.
    pub rounding: f64,
}

impl NewtonSystem {
    /// Builds the system, or returns `None` if the information is singular.
    pub(crate) fn from_totals(
        null: &NullModel,
        local: LocalIntercept,
        mut totals: Vec<f64>,
        layout: &FixedPointLayout,
        site_count: usize,
    ) -> Option<Self> {
        let (start, shared) = (score_start(null), null.lengths.len() + 1);
        let factor = PackedTriangle::try_from(totals.split_off(start + shared)).ok()?.cholesky()?;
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
        let diagonal = |j: usize| error(shared + j * (j + 3) / 2).sqrt() * deviations[j];
        let from_information: f64 = (0..shared).map(diagonal).sum();
        Some(Self {
            local,
            loss: totals[LOSS],
            log_determinant: 2.0 * pivots + totals.get(LOCAL_LOG_INFORMATION).unwrap_or(&0.0),
            local_decrement: *totals.get(LOCAL_DECREMENT).unwrap_or(&0.0),
            score,
            factor,
            inverse_factor,
            rounding: from_score + from_information * from_information,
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

    /// Returns the length of a step in the shared coordinates, in standard errors.
    pub(crate) fn length_of(&self, step: &[f64]) -> f64 {
        let whitened = self.factor.transposed_times(step);
        dot(&whitened, &whitened).sqrt()
    }

    /// Extends a step in the shared coordinates to all of this site's coefficients.
    pub(crate) fn with_local_step(&self, shared: &[f64]) -> Vec<f64> {
        match &self.local {
            LocalIntercept::Shared => shared.to_vec(),
            LocalIntercept::Uninformed => [&[0.0], shared].concat(),
            LocalIntercept::Eliminated { score, information, weighted_means } => {
                [&[score / information - dot(weighted_means, shared)], shared].concat()
            }
        }
    }

    /// Returns this site's coefficients in the weighted regression of the genotype on the design.
    pub(crate) fn projection_coefficients(&self) -> Vec<f64> {
        let last = self.score.len() - 1;
        let residual: Vec<f64> =
            self.inverse_factor.row(last).iter().map(|part| part / self.se()).collect();
        let local = match &self.local {
            LocalIntercept::Shared => None,
            LocalIntercept::Uninformed => Some(0.0),
            LocalIntercept::Eliminated { weighted_means, .. } => {
                Some(dot(weighted_means, &residual))
            }
        };
        local.into_iter().chain(residual[..last].iter().map(|part| -part)).collect()
    }

    /// Returns a step of one standard error along every whitened axis, for all of this site's
    /// coefficients.
    pub(crate) fn perturbation(&self) -> Vec<f64> {
        let shared = self.inverse_factor.transposed_times(&vec![1.0; self.score.len()]);
        let local = match &self.local {
            LocalIntercept::Shared => None,
            LocalIntercept::Uninformed => Some(0.0),
            LocalIntercept::Eliminated { information, weighted_means, .. } => {
                Some(1.0 / information.sqrt() - dot(weighted_means, &shared))
            }
        };
        local.into_iter().chain(shared).collect()
    }

    /// Returns the matrix A with |Ax|² = x' I⁻¹ x for this site's samples, where I is the whole
    /// information matrix.
    pub(crate) fn hat_root(&self) -> PackedTriangle {
        let dimension = self.inverse_factor.dimension() + 1;
        match &self.local {
            LocalIntercept::Shared => self.inverse_factor.clone(),
            LocalIntercept::Uninformed => PackedTriangle::zeros(dimension),
            LocalIntercept::Eliminated { information, weighted_means, .. } => {
                let shifts = self.inverse_factor.times(weighted_means);
                PackedTriangle::from_fn(dimension, |i, j| match (i, j) {
                    (0, _) => 1.0 / information.sqrt(),
                    (_, 0) => -shifts[i - 1],
                    _ => self.inverse_factor[(i - 1, j - 1)],
                })
            }
        }
    }
}
