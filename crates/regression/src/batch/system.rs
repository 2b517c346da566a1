//! The pooled Newton system of one variant at one point.
//!
//! With site intercepts, each site eliminates its own from what it sends (a Schur complement), and
//! recovers its step afterwards. The shared coordinates are the other columns, the genotype last.

use crate::fixed::{Format, Width};
use crate::linalg::{PackedTriangle, dot};
use crate::{Evaluation, NullModel, SiteModel};

// The numbers that a site sends. The score and then the information follow.
const LOSS: usize = 0;
const OWN_LOG_INFORMATION: usize = 1;
const OWN_DECREMENT: usize = 2;

/// Where the score starts. The two words about intercepts are only sent if sites have their own.
fn score_start(null: &NullModel) -> usize {
    if null.site_intercepts { OWN_DECREMENT + 1 } else { LOSS + 1 }
}

/// No climb accepts a point with this loss. A site that reaches it alone sends it and nothing else,
/// which bounds the one sum that the coefficients could make as large as they like.
fn hopeless_loss(null: &NullModel) -> f64 {
    2.0 * null.loss + 1e4
}

/// The ranges, which hold at any coefficients: a weight is at most 1/2 and a residual at most 3/2,
/// Firth's terms included, and the rest is Cauchy and Schwarz.
pub(crate) fn format(
    null: &NullModel,
    genotype_length: f64,
    width: Width,
    site_count: usize,
) -> Format {
    let (people, site_count) = (f64::from(null.people()), site_count as f64);
    let lengths = [&null.lengths[..], &[genotype_length]].concat();
    // Elimination subtracts the residuals' sum times a mean, which is at most the column's length.
    let residuals = 1.5 * (people.sqrt() + if null.site_intercepts { people } else { 0.0 });
    let head = [site_count * hopeless_loss(null), site_count * 750.0, site_count];
    let information = PackedTriangle::from_fn(lengths.len(), |i, j| 0.5 * lengths[i] * lengths[j]);
    let bounds = head[..score_start(null)].iter().copied();
    let bounds = bounds.chain(lengths.iter().map(|length| residuals * length));
    Format::new(bounds.chain(Vec::from(information)), width)
}

/// The same, with half words for the information of the design's columns.
pub(crate) fn coarse_format(null: &NullModel, genotype_length: f64, site_count: usize) -> Format {
    let columns = null.lengths.len();
    let first = score_start(null) + columns + 1;
    format(null, genotype_length, Width::Narrow, site_count)
        .with_halves(first..first + columns * (columns + 1) / 2)
}

/// What a site keeps to itself of an evaluation.
#[derive(Clone)]
pub(crate) enum Own {
    /// The intercept is a shared coordinate.
    Nothing,
    /// The site has an intercept but no people to give it any information.
    Idle,
    Intercept {
        score: f64,
        information: f64,
        weighted_means: Vec<f64>,
    },
}

impl Own {
    /// Splits an evaluation into what stays and what is sent.
    pub fn eliminate(model: &SiteModel, evaluation: &Evaluation) -> (Self, Vec<f64>) {
        let Evaluation { loss, score, information } = evaluation;
        let null = &model.null;
        let shared = score.len() - null.own_columns();
        let only_loss = |loss: f64| {
            let mut numbers = vec![0.0; score_start(null) + shared * (shared + 3) / 2];
            numbers[LOSS] = loss;
            (if null.site_intercepts { Self::Idle } else { Self::Nothing }, numbers)
        };
        let weight = information[(0, 0)];
        if model.people() == 0 {
            return only_loss(0.0);
        } else if loss.is_nan() || *loss >= hopeless_loss(null) {
            return only_loss(hopeless_loss(null));
        } else if !null.site_intercepts {
            return (Self::Nothing, [&[*loss], &score[..], information.packed()].concat());
        } else if weight < 1e-200 {
            return only_loss(hopeless_loss(null));
        }
        let means: Vec<f64> = (1..=shared).map(|j| information[(j, 0)] / weight).collect();
        // Only its smallness matters, so the decrement can stop at 1.
        let mut numbers = vec![*loss, libm::log(weight), (score[0].abs() / weight.sqrt()).min(1.0)];
        numbers.extend(score[1..].iter().zip(&means).map(|(part, mean)| part - score[0] * mean));
        let within =
            |i: usize, j: usize| information[(i + 1, j + 1)] - weight * means[i] * means[j];
        numbers.extend(PackedTriangle::from_fn(shared, within).packed());
        (Self::Intercept { score: score[0], information: weight, weighted_means: means }, numbers)
    }
}

#[derive(Clone)]
pub(crate) struct System {
    own: Own,
    /// Minus the log likelihood.
    pub loss: f64,
    /// Of the whole information matrix, site intercepts included.
    pub log_determinant: f64,
    /// A bound on the part of the Newton decrement that lies in the sites' own intercepts.
    pub own_decrement: f64,
    pub score: Vec<f64>,
    /// The Cholesky factor of the information, and its inverse.
    pub factor: PackedTriangle,
    pub root: PackedTriangle,
    /// What fixed point may have added to the decrement, or to the SE relative to itself.
    pub rounding: f64,
}

impl System {
    /// `None` if the point is hopeless or its information is singular.
    pub fn open(
        null: &NullModel,
        own: Own,
        mut totals: Vec<f64>,
        format: &Format,
        site_count: usize,
    ) -> Option<Self> {
        let (start, shared) = (score_start(null), null.lengths.len() + 1);
        let factor = PackedTriangle::try_from(totals.split_off(start + shared)).ok()?.cholesky()?;
        let score = totals.split_off(start);
        let root = factor.inverse();
        let pivots: f64 = (0..shared).map(|j| libm::log(factor[(j, j)])).sum();
        let deviations: Vec<f64> = (0..shared)
            .map(|j| (j..shared).map(|i| root[(i, j)] * root[(i, j)]).sum::<f64>().sqrt())
            .collect();
        let error = |j: usize| format.error(start + j, site_count);
        let from_score: f64 = (0..shared).map(|j| error(j) * deviations[j]).sum();
        let diagonal = |j: usize| error(shared + j * (j + 3) / 2).sqrt() * deviations[j];
        let from_information: f64 = (0..shared).map(diagonal).sum();
        (totals[LOSS] < 0.99 * hopeless_loss(null)).then(|| Self {
            own,
            loss: totals[LOSS],
            log_determinant: 2.0 * pivots + totals.get(OWN_LOG_INFORMATION).unwrap_or(&0.0),
            own_decrement: *totals.get(OWN_DECREMENT).unwrap_or(&0.0),
            score,
            factor,
            root,
            rounding: from_score + from_information * from_information,
        })
    }

    /// The genotype's standard error.
    pub fn se(&self) -> f64 {
        let last = self.score.len() - 1;
        self.root[(last, last)]
    }

    /// The length of a step in the shared coordinates, in standard errors.
    pub fn length_of(&self, step: &[f64]) -> f64 {
        let whitened = self.factor.transposed_times(step);
        dot(&whitened, &whitened).sqrt()
    }

    /// Extends a step in the shared coordinates to all of this site's coefficients.
    pub fn with_own_step(&self, shared: &[f64]) -> Vec<f64> {
        match &self.own {
            Own::Nothing => shared.to_vec(),
            Own::Idle => [&[0.0], shared].concat(),
            Own::Intercept { score, information, weighted_means } => {
                [&[score / information - dot(weighted_means, shared)], shared].concat()
            }
        }
    }

    /// The genotype's weighted regression on the design's columns, for this site's coefficients.
    pub fn projection_coefficients(&self) -> Vec<f64> {
        let last = self.score.len() - 1;
        let residual: Vec<f64> = self.root.row(last).iter().map(|part| part / self.se()).collect();
        let own = match &self.own {
            Own::Nothing => None,
            Own::Idle => Some(0.0),
            Own::Intercept { weighted_means, .. } => Some(dot(weighted_means, &residual)),
        };
        own.into_iter().chain(residual[..last].iter().map(|part| -part)).collect()
    }

    /// A step of one standard error along every axis, for all of this site's coefficients.
    pub fn askew(&self) -> Vec<f64> {
        let shared = self.root.transposed_times(&vec![1.0; self.score.len()]);
        let own = match &self.own {
            Own::Nothing => None,
            Own::Idle => Some(0.0),
            Own::Intercept { information, weighted_means, .. } => {
                Some(1.0 / information.sqrt() - dot(weighted_means, &shared))
            }
        };
        own.into_iter().chain(shared).collect()
    }

    /// The matrix A with |Ax|² = x' I⁻¹ x for this site's people, I being the whole information.
    pub fn hat_root(&self) -> PackedTriangle {
        let order = self.root.dimension() + 1;
        match &self.own {
            Own::Nothing => self.root.clone(),
            Own::Idle => PackedTriangle::zeros(order),
            Own::Intercept { information, weighted_means, .. } => {
                let shifts = self.root.times(weighted_means);
                PackedTriangle::from_fn(order, |i, j| match (i, j) {
                    (0, _) => 1.0 / information.sqrt(),
                    (_, 0) => -shifts[i - 1],
                    _ => self.root[(i - 1, j - 1)],
                })
            }
        }
    }
}
