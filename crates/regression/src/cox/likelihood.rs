//! One site's partial likelihood and its derivatives, from their definitions.

use cofit_core::RiskSets;

use crate::Evaluation;
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot, dots};

/// A column's information is its weighted sum of squares less that of the risk sets' means. Below this share
/// of the first sum, it is taken for rounding error. Tuned to exceed that error.
const MIN_INFORMATION_SHARE: f64 = 1e-12;
/// The same holds for a score below this share of the root of that sum.
const MIN_SCORE_SHARE: f64 = 1e-10;

/// What a Cox model adds to a site's [`Design`](crate::Design).
#[derive(Clone)]
pub struct CoxDesign {
    /// Who is at risk when.
    pub sets: RiskSets,
    /// Each sample's log relative hazard at the null fit.
    pub predictor: Vec<f64>,
    /// The sum of the relative hazards in each risk set, at the null fit.
    pub at_risk: Vec<f64>,
    /// The number of the site's own columns.
    own: usize,
}

impl CoxDesign {
    /// A risk set's sum is found by subtracting those who enter later. It has lost too many digits if it
    /// is below this share of a later one. Derived: it keeps about seven.
    pub const MIN_RISK_SHARE: f64 = 1e-8;

    /// Returns the design whose null fit has this `predictor`, and whose first `own` columns are the site's.
    pub fn new(sets: RiskSets, predictor: Vec<f64>, own: usize) -> Self {
        let at_risk = sets.sums_at_risk(predictor.iter().copied().map(libm::exp));
        Self { sets, predictor, at_risk, own }
    }

    /// Returns the sums after each of the `columns`' coefficients has had one of the `changes`. The loss is
    /// the rise since the null fit, or NaN if float64 cannot give it.
    ///
    /// The first column must be constant. The baseline hazard absorbs it, so its sums are zero. So are those
    /// of any own column that, given those before it, does not vary within the risk sets.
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
        let squares = Vec::from_iter((0..self.own).map(|at| information[(at, at)]));
        add_scaled(information.packed_mut(), -1.0, PackedTriangle::gram(&means, events).packed());
        let is_resolved = clear_absorbed(&squares, &mut score, &mut information);
        let growth = pairwise(&at_risk, &self.at_risk, |now, null| libm::log(now / null));
        let mut largest = 0.0_f64;
        let is_accurate = at_risk.iter().rev().all(|&sum| {
            largest = largest.max(sum);
            sum > Self::MIN_RISK_SHARE * largest
        });
        let loss = if is_accurate && is_resolved {
            dot(events, &growth) - dot(outcome, &change)
        } else {
            f64::NAN
        };
        Evaluation { loss, score, information }
    }
}

/// Zeroes the sums of the constant, and of each own column that adds only rounding error to the others.
/// `squares` has the own columns' weighted sums of squares. Returns false if a column that matters has lost
/// its information in rounding.
fn clear_absorbed(squares: &[f64], score: &mut [f64], information: &mut PackedTriangle) -> bool {
    let min_pivot =
        |at: usize, _| if at == 0 { f64::INFINITY } else { MIN_INFORMATION_SHARE * squares[at] };
    let own = Elimination::with_min_pivots(information.clone(), squares.len(), min_pivot);
    let step = own.solve(&own.split(score).0, &[]);
    for at in (0..squares.len()).filter(|&at| own.is_singular(at)) {
        let row = (0..score.len()).map(|other| (at.max(other), at.min(other)));
        let explained = dot(&Vec::from_iter(row.clone().map(|place| information[place])), &step);
        // One extreme value can also drown the information, but it leaves a score or an overflow.
        if at == 0 || (score[at] - explained).abs() < MIN_SCORE_SHARE * squares[at].sqrt() {
            score[at] = 0.0;
            row.for_each(|place| information[place] = 0.0);
        } else {
            return false;
        }
    }
    true
}

fn pairwise(a: &[f64], b: &[f64], combine: impl Fn(f64, f64) -> f64) -> Vec<f64> {
    a.iter().zip(b).map(|(&a, &b)| combine(a, b)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Evaluates three separate risk sets of seven people, with an own covariate besides the constant.
    fn sums(covariate: impl Fn(u32) -> f64, coefficient: f64) -> Evaluation {
        let spans = (0..21).map(|at| at / 7..at / 7 + 1).collect();
        let design = CoxDesign::new(RiskSets { events: vec![1.0; 3], spans }, vec![0.0; 21], 2);
        let outcome = Vec::from_iter((0..21).map(|at| f64::from(at % 7 == 0)));
        let columns = [vec![1.0; 21], (0..21).map(covariate).collect()];
        design.evaluate(&columns, &outcome, &[0.0, coefficient])
    }

    #[test]
    fn an_own_column_that_is_constant_in_each_risk_set_has_no_sums() {
        let sums = sums(|at| 0.3 * f64::from(at / 7) - 0.11, 0.7);
        assert!(sums.loss.abs() < 1e-12);
        assert_eq!((&sums.score[..], sums.information.packed()), (&[0.0; 2][..], &[0.0; 3][..]));
    }

    #[test]
    fn an_own_column_that_one_value_drowns_gives_no_loss() {
        assert!(sums(|at| if at == 0 { 1e9 } else { at.into() }, 1e-7).loss.is_nan());
    }
}
