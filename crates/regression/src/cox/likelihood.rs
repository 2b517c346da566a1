//! One site's partial likelihood and its derivatives, from their definitions.

use cofit_core::RiskSets;

use super::centred;
use crate::Evaluation;
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot, dots};

/// A column's information is its weighted sum of squares less that of the risk sets' means. The first sum may
/// be this many times the difference, or times one if that is more. Derived: it leaves twelve digits.
const MAX_CANCELLATION: f64 = 1e4;
/// A smaller sum of relative hazards may have lost terms to underflow.
const MIN_RISK: f64 = 1e-200;

/// What a Cox model adds to a site's [`Design`](crate::Design).
#[derive(Clone)]
pub struct CoxDesign {
    /// Who is at risk when.
    pub sets: RiskSets,
    /// The site's own columns and then the shared ones, whitened by the information at the null fit. Any that
    /// the baseline hazard absorbs is zero, as the first always is.
    pub columns: Vec<Vec<f64>>,
    /// Is 1 for each sample that has the event, and otherwise 0.
    pub outcome: Vec<f64>,
    /// Each sample's log relative hazard at the null fit.
    pub predictor: Vec<f64>,
    /// The sum of the relative hazards in each risk set, at the null fit.
    pub at_risk: Vec<f64>,
    /// The negative log-likelihood at the null fit.
    loss: f64,
    /// The number of the site's own columns.
    own: usize,
}

impl CoxDesign {
    /// A risk set's running sum is found by subtracting those who enter later. It has lost too many digits if
    /// it is below this share of a later one. Derived: it keeps about nine.
    pub const MIN_RISK_SHARE: f64 = 1e-7;

    /// Returns the design whose null fit has this `predictor`, and whose first `own` columns are the site's.
    pub fn new(
        sets: RiskSets,
        columns: Vec<Vec<f64>>,
        outcome: Vec<f64>,
        predictor: Vec<f64>,
        own: usize,
    ) -> Self {
        let at_risk = sets.sums_at_risk(predictor.iter().copied().map(libm::exp));
        let loss = sums(&sets, &[], &outcome, &predictor).loss;
        Self { sets, columns, outcome, predictor, at_risk, loss, own }
    }

    /// Returns the sums after each of the `columns`' coefficients has had one of the `changes`. The design's
    /// columns must come first. The loss is the rise since the null fit, or NaN if one extreme value drowns
    /// the information on an own column.
    pub fn evaluate(&self, columns: &[Vec<f64>], changes: &[f64]) -> Evaluation {
        let mut predictor = self.predictor.clone();
        add_combination(&mut predictor, changes, columns);
        let sums = sums(&self.sets, columns, &self.outcome, &predictor);
        let own = Elimination::new(sums.information.clone(), self.own);
        let loss = if has_drowned_column(&own, columns) { f64::NAN } else { sums.loss - self.loss };
        Evaluation { loss, ..sums }
    }
}

/// Returns whether one of the `own` columns has no information although it is not zero.
pub(super) fn has_drowned_column(own: &Elimination, columns: &[Vec<f64>]) -> bool {
    (0..own.own()).any(|at| own.is_singular(at) && columns[at].iter().any(|&value| value != 0.0))
}

/// Returns the negative log-likelihood at `predictor`, with the score and information of the `columns`.
pub(super) fn sums(
    sets: &RiskSets,
    columns: &[Vec<f64>],
    outcome: &[f64],
    predictor: &[f64],
) -> Evaluation {
    running_sums(sets, columns, outcome, predictor)
        .unwrap_or_else(|| centred::sums(sets, columns, outcome, predictor))
}

/// Computes [`sums`] from running totals over time, which is fast. Returns `None` if they overflow or cancel.
pub(super) fn running_sums(
    sets: &RiskSets,
    columns: &[Vec<f64>],
    outcome: &[f64],
    predictor: &[f64],
) -> Option<Evaluation> {
    let (events, risks) = (&sets.events, Vec::from_iter(predictor.iter().copied().map(libm::exp)));
    let at_risk = sets.sums_at_risk(risks.iter().copied());
    let mut largest = MIN_RISK;
    let keeps_digits = at_risk.iter().rev().all(|&sum| {
        largest = largest.max(sum);
        sum > CoxDesign::MIN_RISK_SHARE * largest
    });
    if !keeps_digits {
        return None;
    }
    let hazards = sets.sums_over_time(pairwise(events, &at_risk, |count, sum| count / sum));
    let expected = pairwise(&risks, &hazards, |risk, hazard| risk * hazard);
    let means = Vec::from_iter(columns.iter().map(|column| {
        let sums = sets.sums_at_risk(column.iter().zip(&risks).map(|(x, risk)| x * risk));
        pairwise(&sums, &at_risk, |sum, all| sum / all)
    }));

    let score = dots(columns, &pairwise(outcome, &expected, |seen, mean| seen - mean));
    let squares = PackedTriangle::gram(columns, &expected);
    let mut information = squares.clone();
    add_scaled(information.packed_mut(), -1.0, PackedTriangle::gram(&means, events).packed());
    let logarithms = Vec::from_iter(at_risk.into_iter().map(libm::log));
    let loss = dot(events, &logarithms) - dot(outcome, predictor);
    (0..columns.len())
        .all(|at| squares[(at, at)] < MAX_CANCELLATION * information[(at, at)].max(1.0))
        .then_some(Evaluation { loss, score, information })
}

fn pairwise(a: &[f64], b: &[f64], combine: impl Fn(f64, f64) -> f64) -> Vec<f64> {
    a.iter().zip(b).map(|(&a, &b)| combine(a, b)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 40 people with delayed entry. The first ten have the events, in tied pairs.
    fn cohort() -> (RiskSets, Vec<Vec<f64>>, Vec<f64>) {
        let span =
            |at: u32| if at < 10 { at / 4..at / 2 + 1 } else { at % 3..at % 3 + at % 4 / 2 + 1 };
        let sets = RiskSets { events: vec![2.0; 5], spans: (0..40).map(span).collect() };
        let column = |speed: f64| (0..40).map(|at| libm::sin(speed * f64::from(at))).collect();
        (sets, vec![column(1.0), column(2.5)], (0..40).map(|at| f64::from(at < 10)).collect())
    }

    fn assert_near(mut found: Evaluation, expected: &Evaluation) {
        found.add_scaled(-1.0, expected);
        let errors = [&[found.loss], &found.score[..], found.information.packed()].concat();
        assert!(errors.iter().all(|error| error.abs() < 1e-12), "{errors:?}");
    }

    #[test]
    fn running_and_centred_sums_agree() {
        let (sets, columns, outcome) = cohort();
        let running = running_sums(&sets, &columns, &outcome, &columns[0]).unwrap();
        assert_near(centred::sums(&sets, &columns, &outcome, &columns[0]), &running);
    }

    #[test]
    fn an_event_that_an_extreme_value_predicts_adds_nothing() {
        let (mut sets, mut columns, mut outcome) = cohort();
        let without = sums(&sets, &columns, &outcome, &columns[0]);
        sets.events.push(1.0);
        sets.spans.extend([5..6, 5..6]);
        outcome.extend([0.0, 1.0]);
        columns.iter_mut().for_each(|column| column.extend([0.3, 1e12]));
        assert_near(sums(&sets, &columns, &outcome, &columns[0]), &without);
    }
}
