//! The usual steps of Firth's fit: Fisher scoring, and then L-BFGS.
//!
//! They make the whole fit where the objective is clearly concave, and otherwise only its end.

use super::super::approximation::ApproximationStage;
use super::super::lbfgs::Lbfgs;
use super::super::likelihood_ratio::Maximum;
use super::super::limits::{
    MAX_COARSE_ROUNDING, MAX_ROUNDS_WITHOUT_PROGRESS, MAX_SCORING_ROUNDS, MAX_SE_GROWTH,
    MIN_COVARIATE_STEP_SHARE, MIN_SCORING_STEP_SE, PERTURBATION_SHARE, STALLED_TOLERANCE,
};
use super::super::precision::Precision;
use super::super::system::NewtonSystem;
use super::{NewtonFit, last};
use crate::NullModel;
use crate::linalg::{PackedTriangle, add_scaled, dot};

impl NewtonFit {
    /// Chooses the next step of Firth's fit. Returns the maximum if the fit has converged.
    pub(super) fn firth(
        &mut self,
        null: &NullModel,
        fisher: &NewtonSystem,
        penalised: &NewtonSystem,
    ) -> Option<Maximum> {
        let shared = &self.best_point[self.best_point.len() - penalised.score.len()..];
        let is_exact = self.policy.stage == ApproximationStage::Exact;
        self.concavity.record(shared, fisher, penalised, is_exact);
        let mut step = penalised.inverse_factor.squared_times(&penalised.score);
        let is_scoring = penalised.length_of(&step) > MIN_SCORING_STEP_SE
            && self.round_count < MAX_SCORING_ROUNDS;
        if self.scoring.is_some() {
            self.lbfgs = Lbfgs::default();
        } else {
            step = self.lbfgs.step(shared, penalised);
        }
        self.scoring = is_scoring.then(PackedTriangle::default);
        let decrement = penalised.length_of(&step) + penalised.local_decrement;
        if decrement <= MAX_COARSE_ROUNDING {
            self.precision = self.precision.max(Precision::OneWord);
        }
        if decrement < self.least_decrement {
            (self.least_decrement, self.last_progress) = (decrement, self.round_count);
        }
        // A fit that has taken many rounds converges slowly, so many more steps of this size
        // remain.
        let remaining = decrement * (f64::from(self.round_count) / 20.0).max(1.0);
        let stalled = self.round_count > self.last_progress + MAX_ROUNDS_WITHOUT_PROGRESS;
        let converged = remaining <= self.tolerated_decrement(fisher)
            || (stalled && decrement * fisher.se() <= STALLED_TOLERANCE);
        let share = self.set_step(penalised, &step);
        if converged {
            return Some(self.maximum(last(&self.best_point) + last(&step), fisher.se()));
        }
        let taken = decrement * share * self.limit_covariate_step(null);
        // Exact symmetry, as at a site with one case and one control, can hold the fit on a saddle
        // point.
        add_scaled(&mut self.step, PERTURBATION_SHARE * taken.min(1.0), &penalised.perturbation());
        None
    }

    /// Shortens the step so that the shared covariates change no sample's log odds by more than 1,
    /// unless that would make the fit too slow. Returns the share of the step that is kept.
    ///
    /// The penalty acts strongly on a sample with outlying covariates. A whole step can carry that
    /// sample to another maximum, while the gain from the genotype hides the loss.
    fn limit_covariate_step(&mut self, null: &NullModel) -> f64 {
        let length = |coefficients: &[f64]| {
            let end = coefficients.len() - 1;
            let covariates = &coefficients[end - null.basis.covariates().count()..end];
            dot(covariates, covariates).sqrt()
        };
        let limit = null
            .leverage
            .longest
            .recip()
            .max(MIN_COVARIATE_STEP_SHARE * length(&self.best_point).max(1.0));
        let shrink = if length(&self.step) > limit { limit / length(&self.step) } else { 1.0 };
        self.step.iter_mut().for_each(|part| *part *= shrink);
        shrink
    }

    /// Residualises the genotype under the current weights if the SE has grown by the factor
    /// `growth`, and returns whether it did.
    ///
    /// Under separation the carriers' weights vanish, and the information is then a small
    /// difference of large sums over the other samples. Residualising avoids that cancellation.
    pub(super) fn residualise_again(
        &mut self,
        null: &NullModel,
        fisher: &NewtonSystem,
        growth: f64,
    ) -> bool {
        let before = *self.column_se.get_or_insert(fisher.se());
        if self.policy.stage != ApproximationStage::Exact
            || fisher.se() < MAX_SE_GROWTH.max(growth * before)
        {
            return false;
        }
        let (more, beta) = (fisher.projection_coefficients(), last(&self.best_point));
        let projection_coefficients = &mut self.column.genotype.projection_coefficients;
        projection_coefficients.resize(more.len(), 0.0);
        add_scaled(projection_coefficients, 1.0, &more);
        add_scaled(&mut self.best_point, beta, &more);
        // The numbers that a site sends do not depend on the part that lies in its own columns.
        let shared = projection_coefficients.iter().rev().zip(null.lengths.iter().rev());
        let from_shared: f64 = shared.map(|(part, length)| part.abs() * length).sum();
        self.column.length = (4.0 + 2.0 * from_shared) * f64::from(null.sample_count()).sqrt();
        (self.precision, self.objective, self.lbfgs) =
            (Precision::TwoWords, f64::NEG_INFINITY, Lbfgs::default());
        (self.column_se, self.least_decrement) = (Some(fisher.se()), f64::INFINITY);
        self.concavity.skip_next_step();
        true
    }
}
