//! Corrects a rare variant's quick sums by their measured remainder.
//!
//! The quick sums take the non-carriers from a Taylor series, and drop the residues in their dosages. What
//! they leave out changes very slowly with the coefficients. So a site measures it, which may read every
//! sample, and adds it for as long as the fit stays near that point. Each site decides this alone. Until the
//! fit is near its maximum, an estimate of the residues' part serves as the measurement.
//!
//! Firth's fit drops no residues, and measures only in its last rounds.

use cofit_core::{SecureSum, VariantIndex};

use super::approximation::{APPROXIMATE_SERIES_RADIUS, ApproximationPolicy, ApproximationStage};
use crate::batch::context::{BatchContext, BatchError};
use crate::linalg::dot;
use crate::{Evaluation, NewtonPoint, Partials, Residues, SiteModel, Work, Workers};

/// The most that an extrapolated remainder may be off in the genotype's score, in the approximate stage.
/// Derived: at SE 5 that moves a step by a quarter of the margin with which maximum likelihood is given up.
const MAX_EXTRAPOLATION_ERROR: f64 = 2e-4;

/// The measured remainders without and with Firth's terms.
#[derive(Default)]
pub(super) struct RemainderCorrections([Option<Measurement>; 2]);

/// A remainder, with the point and the stage where it was measured.
struct Measurement {
    at: Vec<f64>,
    stage: ApproximationStage,
    remainder: Evaluation,
}

/// One fit's request for an evaluation in the next round.
pub(super) struct EvaluationRequest<'a> {
    pub variant: VariantIndex,
    pub point: NewtonPoint,
    pub policy: ApproximationPolicy,
    pub is_firth: bool,
    pub corrections: &'a mut RemainderCorrections,
}

/// How a request is evaluated.
enum EvaluationMode {
    /// The workers evaluate the point as requested.
    Direct,
    /// The workers compute both the requested sums and the quick ones, and the difference is stored.
    Measure,
    /// The workers compute the quick sums, and the stored difference is added.
    Correct,
}

/// Returns this site's evaluations, each as accurate as its request's policy demands.
pub(super) async fn evaluate(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    requests: Vec<EvaluationRequest<'_>>,
) -> Result<Vec<Evaluation>, BatchError> {
    let modes: Vec<EvaluationMode> =
        requests.iter().map(|request| request.mode(context.model)).collect();
    let mut points = Vec::with_capacity(requests.len());
    for (&EvaluationRequest { variant, ref point, is_firth, policy, .. }, mode) in
        requests.iter().zip(&modes)
    {
        if !matches!(mode, EvaluationMode::Correct) {
            let is_rough = policy.is_approximate() && !is_firth;
            let residues = if is_rough { Residues::Estimated } else { Residues::Exact };
            points.push((variant, NewtonPoint { residues, ..point.clone() }));
        }
        if !matches!(mode, EvaluationMode::Direct) {
            let residues = if is_firth { Residues::Exact } else { Residues::Dropped };
            let series_radius = APPROXIMATE_SERIES_RADIUS;
            points.push((variant, NewtonPoint { series_radius, residues, ..point.clone() }));
        }
    }
    let unpack = |reply| if let Partials::Evaluations(all) = reply { Some(all) } else { None };
    let mut answers = context.ask(points, Work::Evaluate, unpack).await?.into_iter();
    let mut answer = || answers.next().expect("the replies were checked");
    let combine = |(EvaluationRequest { point, corrections, is_firth, policy, .. }, mode): (
        EvaluationRequest,
        EvaluationMode,
    )| {
        let (mut sums, correction) =
            (answer(), &mut corrections.0[usize::from(point.hat_root.is_some())]);
        match (mode, &*correction) {
            (EvaluationMode::Measure, _) => {
                let mut remainder = sums.clone();
                remainder.add_scaled(-1.0, &answer());
                *correction =
                    Some(Measurement { at: point.coefficients, stage: policy.stage, remainder });
            }
            (EvaluationMode::Correct, Some(Measurement { at, remainder, .. })) => {
                sums.add_scaled(1.0, remainder);
                if !is_firth {
                    extrapolate(remainder, &difference(&point.coefficients, at), &mut sums);
                }
            }
            _ => {}
        }
        sums
    };
    Ok(requests.into_iter().zip(modes).map(combine).collect())
}

fn difference(point: &[f64], other: &[f64]) -> Vec<f64> {
    point.iter().zip(other).map(|(a, b)| a - b).collect()
}

/// Adds to `sums` what a `step` changes in the quadratic function that `remainder` defines.
fn extrapolate(remainder: &Evaluation, step: &[f64], sums: &mut Evaluation) {
    for (i, score) in sums.score.iter_mut().enumerate() {
        let terms = step
            .iter()
            .enumerate()
            .map(|(j, part)| remainder.information[(i.max(j), i.min(j))] * part);
        let drop: f64 = terms.sum();
        sums.loss += step[i] * (0.5 * drop - remainder.score[i]);
        *score -= drop;
    }
}

impl EvaluationRequest<'_> {
    fn mode(&self, model: &SiteModel) -> EvaluationMode {
        // This bounds the absolute value of a combination of the design's columns, for any sample.
        let largest = |coefficients: &[f64]| {
            let covariates = &coefficients[1..coefficients.len() - 1];
            (coefficients[0] * model.constant).abs()
                + dot(covariates, covariates).sqrt() * model.longest_row
        };
        let predictor_change = largest(&self.point.coefficients);
        // The margin to the radius ensures that a worker which used the series when the remainder
        // was measured still uses it.
        let is_within_margin = predictor_change < 0.9 * APPROXIMATE_SERIES_RADIUS;
        let uses_remainder = match self.policy.stage {
            ApproximationStage::Approximate => !self.is_firth,
            ApproximationStage::Bounded { .. } => {
                is_within_margin && (!self.is_firth || predictor_change >= self.point.series_radius)
            }
            ApproximationStage::Exact => false,
        };
        if !uses_remainder {
            return EvaluationMode::Direct;
        }
        let is_near = |Measurement { at, stage, .. }: &Measurement| {
            let (moved, last) = (difference(&self.point.coefficients, at), at.len() - 1);
            let (change, residue) =
                (largest(&moved), if self.is_firth { 0.0 } else { NewtonPoint::MAX_RESIDUE });
            if self.policy.is_approximate() {
                // These are the cubic terms: a residue times the square of each change in a predictor.
                let of_everybody = [moved[0] * model.constant, residue * moved[last]];
                let squares = model.null.weight() * dot(&of_everybody, &of_everybody)
                    + dot(&moved[1..last], &moved[1..last]);
                return residue * squares < 2.0 * MAX_EXTRAPOLATION_ERROR;
            }
            let by_residues = residue * (moved[last].abs() + at[last].abs() * change);
            *stage == self.policy.stage
                && self.policy.allows_moving(self.is_firth, [predictor_change, change, by_residues])
        };
        let correction = &self.corrections.0[usize::from(self.point.hat_root.is_some())];
        if correction.as_ref().is_some_and(is_near) {
            EvaluationMode::Correct
        } else {
            EvaluationMode::Measure
        }
    }
}
