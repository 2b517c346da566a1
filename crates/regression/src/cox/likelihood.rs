//! One site's partial likelihood and its derivatives, from their definitions.

use cofit_core::RiskSets;

use crate::Evaluation;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot, dots};

/// What a Cox model adds to a site's [`Design`](crate::Design).
#[derive(Clone)]
pub struct CoxDesign {
    /// Who is at risk when.
    pub sets: RiskSets,
    /// Each sample's log relative hazard at the null fit.
    pub predictor: Vec<f64>,
    /// The sum of the relative hazards in each risk set, at the null fit.
    pub at_risk: Vec<f64>,
}

impl CoxDesign {
    /// A risk set's sum is found by subtracting those who enter later. It has lost too many digits if it
    /// is below this share of a later one. Derived: it keeps about seven.
    pub const MIN_RISK_SHARE: f64 = 1e-8;

    /// Returns the design whose null fit has this `predictor`.
    pub fn new(sets: RiskSets, predictor: Vec<f64>) -> Self {
        let at_risk = sets.sums_at_risk(predictor.iter().copied().map(libm::exp));
        Self { sets, predictor, at_risk }
    }

    /// Returns the sums after each of the `columns`' coefficients has had one of the `changes`. The loss is
    /// the rise since the null fit, or NaN if float64 cannot give it.
    ///
    /// The first column must be constant. The baseline hazard absorbs it, so its sums are zero.
    pub fn evaluate(&self, columns: &[Vec<f64>], outcome: &[f64], changes: &[f64]) -> Evaluation {
        let (sets, events) = (&self.sets, &self.sets.events);
        let mut change = vec![0.0; outcome.len()];
        add_combination(&mut change, changes, columns);
        let risks = pairwise(&self.predictor, &change, |null, change| libm::exp(null + change));
        let at_risk = sets.sums_at_risk(risks.iter().copied());
        let hazards = sets.sums_over_time(pairwise(events, &at_risk, |count, sum| count / sum));
        let expected = pairwise(&risks, &hazards, |risk, hazard| risk * hazard);
        let means = Vec::from_iter(columns.iter().map(|column| {
            let sums = sets.sums_at_risk(column.iter().zip(&risks).map(|(x, risk)| x * risk));
            pairwise(&sums, &at_risk, |sum, all| sum / all)
        }));

        let mut score = dots(columns, &pairwise(outcome, &expected, |seen, mean| seen - mean));
        let mut information = PackedTriangle::gram(columns, &expected);
        add_scaled(information.packed_mut(), -1.0, PackedTriangle::gram(&means, events).packed());
        score[0] = 0.0;
        (0..columns.len()).for_each(|row| information[(row, 0)] = 0.0);
        let growth = pairwise(&at_risk, &self.at_risk, |now, null| libm::log(now / null));
        let mut largest = 0.0_f64;
        let is_accurate = at_risk.iter().rev().all(|&sum| {
            largest = largest.max(sum);
            sum > Self::MIN_RISK_SHARE * largest
        });
        let loss =
            if is_accurate { dot(events, &growth) - dot(outcome, &change) } else { f64::NAN };
        Evaluation { loss, score, information }
    }
}

fn pairwise(a: &[f64], b: &[f64], combine: impl Fn(f64, f64) -> f64) -> Vec<f64> {
    a.iter().zip(b).map(|(&a, &b)| combine(a, b)).collect()
}
