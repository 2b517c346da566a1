//! The steps for the two concave objectives: the likelihood, and the likelihood with the log-F
//! penalty.
//!
//! Maximum likelihood is given up only at a point where |β| or SE is beyond its limit, and never for the
//! number of rounds. So a poor start costs rounds, but does not change the method.

use cofit_core::Firth;

use super::super::likelihood_ratio::Maximum;
use super::super::limits::{
    MAX_ML_BETA_OR_SE, MAX_ROUNDS_FROM_GUESS, MAX_ROUNDS_WITHOUT_GAIN, MAX_SE_CHANGE_RATE,
    MAX_STEP_BEYOND_LIMIT, MIN_GAIN_PER_SLOPE, MIN_TRUSTED_MOVE, TRUST_GROWTH,
};
use super::super::log_f::{ExponentialProfile, LogFPenalty};
use super::super::precision::Outlook;
use super::super::system::NewtonSystem;
use super::{NewtonFit, NewtonPhase, last};
use crate::batch::calls::GenotypeColumn;
use crate::batch::settling::Settling;
use crate::linalg::dot;
use crate::{NullModel, SiteModel};

impl NewtonFit {
    /// Starts the maximum-likelihood fit of a rare variant at `beta`, or at the limit of β if that is
    /// nearer. A separated variant is then ruled out in a round or two.
    ///
    /// `projection` has the coefficients of the genotype's weighted regression on the design.
    pub(crate) fn from_profile(
        model: &SiteModel,
        column: GenotypeColumn,
        beta: f64,
        projection: &[f64],
        profile: ExponentialProfile,
    ) -> Self {
        let beta = beta.clamp(-MAX_ML_BETA_OR_SE, MAX_ML_BETA_OR_SE);
        let drop = profile.score_drop(beta);
        let mut start: Vec<f64> = projection.iter().map(|part| -drop * part).collect();
        // Centring moves the non-carriers, which the intercept undoes.
        start[0] += (drop - beta) * profile.baseline / model.constant;
        start.push(beta);
        Self::new(model, column, start, profile)
    }

    /// Returns the log-F penalty at the point being tried, which is zero in any other fit.
    pub(crate) fn log_f_penalty(&self) -> LogFPenalty {
        match self.phase {
            NewtonPhase::LogF => LogFPenalty::at(last(&self.best_point) + last(&self.step)),
            _ => LogFPenalty::default(),
        }
    }

    /// Chooses the next maximum-likelihood step, or restarts with a penalty. Returns the maximum if
    /// the fit has converged.
    pub(super) fn maximum_likelihood(
        &mut self,
        null: &NullModel,
        system: &NewtonSystem,
    ) -> Option<Maximum> {
        let mut whitened = system.inverse_factor.times(&system.score);
        let (beta, se) = (last(&self.best_point), system.se());
        let change = last(&whitened) * se;
        let decrement = system.decrement();
        let converged = self.has_converged(null, system);
        let is_within = (beta + change).abs() <= MAX_ML_BETA_OR_SE && se <= MAX_ML_BETA_OR_SE;
        let rate = (MAX_SE_CHANGE_RATE * se).max(0.5 * null.leverage.longest_covariates());
        let too_flat = se > 1.1 * MAX_ML_BETA_OR_SE * libm::exp(rate * decrement);
        if converged && (is_within || self.policy.is_approximate() && !too_flat) {
            self.set_trusted_step(null, system, &system.inverse_factor.transposed_times(&whitened));
            return Some(self.maximum(beta + change, se));
        }
        // The profile likelihood is concave, so if it still rises beyond the limit, it has no
        // maximum within it. The error of its slope is of the order of the square of the other
        // coefficients' remaining step.
        let (along_genotype, others) = whitened.split_last_mut()?;
        let unsettled = dot(others, others).sqrt() + system.local_decrement;
        let slope_error = 10.0 * unsettled * unsettled * se * se
            + system.rounding_in_estimate * se
            + self.policy.max_discontinuity();
        let exceeds_limit = beta.abs() >= MAX_ML_BETA_OR_SE
            && unsettled < 0.1
            && change * beta.signum() > slope_error;
        if converged || exceeds_limit || too_flat {
            self.fall_back(null);
        } else {
            // β waits at its limit while the other coefficients settle.
            let furthest = beta.abs().max(MAX_ML_BETA_OR_SE) + MAX_STEP_BEYOND_LIMIT;
            *along_genotype = change.clamp(-furthest - beta, furthest - beta) / se;
            self.set_trusted_step(null, system, &system.inverse_factor.transposed_times(&whitened));
        }
        None
    }

    /// Chooses the next step of the log-F fit. Returns the maximum if the fit has converged.
    pub(super) fn log_f(&mut self, null: &NullModel, system: &NewtonSystem) -> Option<Maximum> {
        let step = system.inverse_factor.squared_times(&system.score);
        let converged = self.has_converged(null, system);
        self.set_trusted_step(null, system, &step);
        converged.then(|| self.maximum(last(&self.best_point) + last(&step), system.se()))
    }

    /// Returns whether the present stage of the fit may end at the point of `system`.
    fn has_converged(&mut self, null: &NullModel, system: &NewtonSystem) -> bool {
        let decrement = system.decrement();
        let is_near = decrement <= self.tolerated_decrement(system);
        if !is_near || self.policy.is_approximate() {
            self.settling = Settling::default();
            // A climb's first round is so coarse that the next stage would have to measure its remainder twice.
            return is_near && self.round_count > 1;
        }
        let longest = null.leverage.longest_covariates();
        let may_end = self.settling.allows_end(longest, decrement, system.se());
        self.settling.record(system.se());
        may_end
    }

    /// Sets the next step, which may go a few times as far as the last one that stood.
    ///
    /// Along a column that only people without weight have, a step can be 1e12 times too long. Without
    /// this trust region, each such step would need forty halvings.
    fn set_trusted_step(&mut self, null: &NullModel, system: &NewtonSystem, shared: &[f64]) {
        let moves = shared.iter().zip(&null.lengths).map(|(part, length)| part.abs() * length);
        let (whole, wanted) =
            (moves.fold(0.0, |sum, part| sum + part), self.set_step(system, shared));
        let least = MIN_TRUSTED_MOVE * f64::from(null.sample_count()).sqrt();
        let share = wanted.min(self.trust_radius.max(least) / whole);
        if share < wanted {
            self.step.iter_mut().for_each(|part| *part *= share / wanted);
            self.settling = Settling::default();
        }
        self.trust_radius = TRUST_GROWTH * share * whole;
        self.required_gain = MIN_GAIN_PER_SLOPE * share * system.slope(shared);
    }

    /// Returns the largest share of a step that can be worth trying.
    ///
    /// Where a small site's weights have vanished at a person whom the fit gets wrong, the step can be 1e10
    /// times too long. The gain that it promises is then far more than the whole loss.
    pub(super) fn max_step_share(&self, system: &NewtonSystem, shared: &[f64]) -> f64 {
        let slope = system.slope(shared);
        if self.is_firth() || slope <= 2.0 * system.loss { 1.0 } else { 2.0 * system.loss / slope }
    }

    /// Restarts a climb that is getting nowhere. Returns false if nothing is left to try.
    ///
    /// A slow climb from a guess says nothing about the variant, so it is repeated from the null fit. If
    /// that stalls within the limits of maximum likelihood, a penalty could give the wrong method.
    pub(super) fn keep_climbing(&mut self, null: &NullModel) -> bool {
        if self.has_guessed_start && self.round_count >= MAX_ROUNDS_FROM_GUESS {
            let start = vec![0.0; self.best_point.len()];
            let restarted = Self::with(self.policy.restarted(), self.column.clone(), start);
            let phase = std::mem::replace(&mut self.phase, NewtonPhase::Likelihood);
            *self = Self { phase, profile: self.profile, baseline: self.baseline, ..restarted };
        } else if self.round_count >= self.last_gain + MAX_ROUNDS_WITHOUT_GAIN {
            let is_within = last(&self.best_point).abs().max(self.best_se) < MAX_ML_BETA_OR_SE;
            if is_within || matches!(self.phase, NewtonPhase::LogF) {
                return false;
            }
            self.fall_back(null);
        }
        true
    }

    /// Gives maximum likelihood up, and restarts with the penalty that the analysis asks for.
    fn fall_back(&mut self, null: &NullModel) {
        if null.firth != Firth::Off {
            return self.restart_firth();
        }
        // The log-F maximum lies between the null fit and that of the likelihood.
        let (profile, reached) = (self.profile, last(&self.best_point));
        let beta = profile.log_f_maximum();
        let share = profile.score_drop(beta) / profile.score_drop(reached);
        let mut start = self.best_point.clone();
        if (0.0..1.0).contains(&share) {
            start.pop();
            start.iter_mut().for_each(|part| *part *= share);
            start[0] += (share * reached - beta) * self.baseline;
            start.push(beta);
        }
        let restarted = Self::with(self.policy.restarted(), self.column.clone(), start);
        let outlook =
            Some(Outlook::at_start(null, profile.information_at(beta, null, &self.column)));
        *self = Self { phase: NewtonPhase::LogF, outlook, has_guessed_start: true, ..restarted };
    }
}
