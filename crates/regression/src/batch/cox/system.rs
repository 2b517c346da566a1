//! What a site sends for one variant in a round of Cox regression, and the equations that the totals give.

use std::iter::repeat_n;

use super::has_extremes;
use crate::batch::newton::LogFPenalty;
use crate::elimination::Elimination;
use crate::fixed_point::{FixedPointLayout, Guess, WordCount};
use crate::linalg::{PackedTriangle, dot};
use crate::{CoxNull, Evaluation, SiteModel};

/// The unit in which the sums travel. Derived: at an SE of 5, a hundred sites' rounding moves β by 1e-8.
const UNIT: f64 = 2e-11;
/// No site sends a sum above this for each of the scan's events. Derived: the genotype's information is at
/// most 1 for each, and the rest is a margin. A larger sum halves the step.
const MAX_SUM_PER_EVENT: f64 = 16.0;
/// With extreme values, sums may be this many times larger, and take two words. Derived: somebody who gains
/// weight multiplies a covariate's information by up to their value over its spread.
const MAX_GROWTH_BY_EXTREMES: f64 = 1e10;
/// The loss, the genotype's score and its information come before the sums of the shared columns.
const HEAD: usize = 3;

fn max_sum(model: &SiteModel) -> f64 {
    let growth = if has_extremes(model) { MAX_GROWTH_BY_EXTREMES } else { 1.0 };
    growth * MAX_SUM_PER_EVENT * f64::from(model.null.case_count().unwrap_or(0).max(1000))
}

/// Returns the layout of one variant's numbers. After the head come the shared columns' scores and their
/// information with the genotype, and in a full round with each other.
pub(super) fn layout(model: &SiteModel, sites: usize, is_full: bool) -> FixedPointLayout {
    let (null, shared) = (&model.null, model.null.coefficients.len());
    let counts = [1, 1, 1, shared, shared, usize::from(is_full) * shared * (shared + 1) / 2];
    let spreads = [1.0, null.weight().sqrt(), null.weight(), 1e-3, 1.0, 1.0];
    let guesses = (0..).zip(counts).zip(spreads).flat_map(|((kind, count), spread)| {
        repeat_n(Guess { centre: 0.0, spread, unit: UNIT, kind }, count)
    });
    let bounds = repeat_n(max_sum(model) * sites as f64, counts.iter().sum());
    match has_extremes(model) {
        true => FixedPointLayout::new(bounds, WordCount::Two),
        false => FixedPointLayout::new(bounds, WordCount::One).with_guesses(guesses, sites),
    }
}

/// The part of a variant's equations that stays at the site: that of its own columns.
pub(super) struct LocalPart {
    elimination: Elimination,
    /// The own columns' whitened scores.
    score: Vec<f64>,
    /// Their whitened information with the genotype.
    with_genotype: Vec<f64>,
    /// The number of shared columns.
    shared: usize,
}

impl LocalPart {
    /// Eliminates the own columns. Also returns the numbers to send, unless any is out of range.
    pub(super) fn eliminate(
        model: &SiteModel,
        Evaluation { loss, score, information }: Evaluation,
        is_full: bool,
    ) -> (Self, Option<Vec<f64>>) {
        let last = score.len() - 1;
        let elimination = Elimination::new(information.without(last), model.own_columns());
        let (own_score, shared_score) = elimination.split(&score[..last]);
        let (own, with_shared) = elimination.split(&information.row(last)[..last]);
        let head: [f64; HEAD] = [
            loss,
            score[last] - dot(&own, &own_score),
            information[(last, last)] - dot(&own, &own),
        ];
        let mut mine = [&head[..], &shared_score, &with_shared].concat();
        if is_full {
            mine.extend(elimination.schur_complement().packed());
        }
        let max = max_sum(model);
        let local =
            Self { elimination, score: own_score, with_genotype: own, shared: with_shared.len() };
        (local, mine.iter().all(|sum| sum.abs() < max).then_some(mine))
    }
}

/// How far some covariates still are from playing no part in a variant's step.
#[derive(Clone, Copy)]
pub(super) struct Rest {
    /// Their squared Newton decrement.
    pub decrement: f64,
    /// The part of the genotype's information that they explain.
    pub explained: f64,
}

/// One variant's pooled Newton-Raphson equations, with any penalty, solved for the covariates.
pub(super) struct System {
    /// The rise of the objective since the null fit.
    pub loss: f64,
    /// The genotype's score, given the covariates.
    pub score: f64,
    /// The genotype's information, given the covariates.
    pub information: f64,
    pub shared_rest: Rest,
    own_rest: Rest,
    /// This site's step for the design's columns, if β stays.
    pub covariate_step: Vec<f64>,
    /// This site's coefficients in the regression of the genotype on the design's columns.
    pub projection: Vec<f64>,
}

impl System {
    /// Returns `None` if the covariates' information is not positive definite.
    pub(super) fn new(
        null: &CoxNull,
        local: LocalPart,
        mut totals: Vec<f64>,
        penalty: LogFPenalty,
    ) -> Option<Self> {
        let sent = totals.split_off(HEAD + 2 * local.shared);
        let information = if sent.is_empty() { null.information.clone() } else { sent };
        let whiten = PackedTriangle::try_from(information).ok()?.cholesky()?.inverse();
        let (score, with_genotype) = totals[HEAD..].split_at(local.shared);
        let (score, with_genotype) = (whiten.times(score), whiten.times(with_genotype));
        let rest = |score, with| Rest { decrement: dot(score, score), explained: dot(with, with) };
        let solve = |own, shared| local.elimination.solve(own, &whiten.transposed_times(shared));
        let shared_rest = rest(&score, &with_genotype);
        Some(Self {
            loss: totals[0] + penalty.loss,
            score: totals[1] + penalty.score - dot(&with_genotype, &score),
            information: totals[2] + penalty.information - shared_rest.explained,
            shared_rest,
            own_rest: rest(&local.score, &local.with_genotype),
            covariate_step: solve(&local.score, &score),
            projection: solve(&local.with_genotype, &with_genotype),
        })
    }

    /// Returns the rest of all covariates, if each of the `sites` had as much of its own as this one.
    pub(super) fn rest(&self, sites: usize) -> Rest {
        let (shared, own) = (self.shared_rest, self.own_rest);
        Rest {
            decrement: shared.decrement + sites as f64 * own.decrement,
            explained: shared.explained + sites as f64 * own.explained,
        }
    }
}
