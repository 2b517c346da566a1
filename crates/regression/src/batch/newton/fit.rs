//! One variant's Newton-Raphson fit, with step halving.
//!
//! It maximises the likelihood. If that has no usable maximum, it restarts and maximises the
//! likelihood with Firth's penalty (Firth 1993; Heinze and Schemper 2002).
//!
//! Every decision here depends on pooled totals only, so all sites take the same one. The
//! coefficients of a site's own columns differ between the sites, and never enter a decision.

use cofit_core::Outcome;

use super::approximation::{ApproximationPolicy, ApproximationStage};
use super::lbfgs::Lbfgs;
use super::likelihood_ratio::Maximum;
use super::limits::{
    APPROXIMATE_STAGE_DECREMENT, BOUNDED_STAGE_TOLERANCE, FIRTH_TOLERANCE, MAX_FIRTH_ROUNDS,
    MAX_ML_BETA_OR_SE, MAX_ML_ROUNDS, MAX_ROUNDS_WITHOUT_PROGRESS, MAX_SCORING_ROUNDS,
    MAX_SE_GROWTH, MIN_32_BIT_DECREMENT, MIN_COVARIATE_STEP_SHARE, MIN_DECREMENT,
    MIN_SCORING_STEP_SE, ML_TOLERANCE, PENALISED_NULL_DECREMENT, PERTURBATION_SHARE,
    STALLED_TOLERANCE,
};
use super::remainder::{EvaluationRequest, RemainderCorrections};
use super::system::{self, NewtonSystem};
use crate::batch::calls::GenotypeColumn;
use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::linalg::{PackedTriangle, add_scaled, dot};
use crate::{Evaluation, NewtonPoint, NullModel, SiteModel};

/// The state of one variant's fit between Newton-Raphson rounds.
pub(crate) struct NewtonFit {
    pub column: GenotypeColumn,
    word_count: WordCount,
    /// Whether most of the information matrix is sent in 32-bit fields, which is enough while an
    /// approximate fit is far from the maximum.
    uses_32_bit_fields: bool,
    phase: NewtonPhase,
    policy: ApproximationPolicy,
    corrections: RemainderCorrections,
    round_count: u32,
    /// The best point so far, as the change of each coefficient from the null fit.
    best_point: Vec<f64>,
    /// The log-likelihood at `best_point`, with the penalty in Firth's fit.
    objective: f64,
    /// The step from `best_point` to the point being tried.
    step: Vec<f64>,
    lbfgs: Lbfgs,
    /// While Firth's fit uses Fisher scoring, this site's information matrix from the last round.
    scoring: Option<PackedTriangle>,
    /// The length of the shortest of Firth's steps so far.
    least_decrement: f64,
    /// The round in which that step was found.
    last_progress: u32,
    /// The SE in Firth's fit when the genotype was last residualised.
    column_se: Option<f64>,
    /// Firth's fit, once it has converged. The rounds after that fit the penalised null model, in
    /// which β is held at zero.
    alternative: Option<Maximum>,
}

/// What the next round computes. Each step of Firth's fit takes two rounds.
enum NewtonPhase {
    /// The likelihood and its derivatives, for maximum likelihood.
    Likelihood,
    /// The penalised likelihood, which is the first round of one of Firth's steps.
    Penalty,
    /// The penalised score, whose hat values need the system of the round before.
    PenalisedScore(Box<NewtonSystem>),
}

impl NewtonFit {
    /// Starts a maximum-likelihood fit at `start`. If it turns into Firth's fit, that starts again
    /// from the null fit.
    pub(crate) fn new(model: &SiteModel, mut column: GenotypeColumn, mut start: Vec<f64>) -> Self {
        Self::with(ApproximationPolicy::initial(model, &mut column, &mut start), column, start)
    }

    fn with(policy: ApproximationPolicy, column: GenotypeColumn, start: Vec<f64>) -> Self {
        Self {
            column,
            policy,
            corrections: RemainderCorrections::default(),
            word_count: WordCount::One,
            uses_32_bit_fields: policy.is_approximate(),
            phase: NewtonPhase::Likelihood,
            round_count: 0,
            best_point: vec![0.0; start.len()],
            objective: f64::NEG_INFINITY,
            step: start,
            lbfgs: Lbfgs::default(),
            scoring: Some(PackedTriangle::default()),
            least_decrement: f64::INFINITY,
            last_progress: 0,
            column_se: None,
            alternative: None,
        }
    }

    /// Returns whether this is Firth's fit.
    pub(crate) fn is_penalised(&self) -> bool {
        !matches!(self.phase, NewtonPhase::Likelihood)
    }

    /// Returns the fixed-point layout for the next round.
    pub(crate) fn layout(&self, null: &NullModel, site_count: usize) -> FixedPointLayout {
        match self.uses_32_bit_fields {
            true => system::coarse_layout(null, self.column.length, site_count),
            false => system::layout(null, self.column.length, self.word_count, site_count),
        }
    }

    /// Returns the point that the next round must evaluate.
    pub(super) fn request(&mut self) -> EvaluationRequest<'_> {
        let mut coefficients = self.best_point.clone();
        add_scaled(&mut coefficients, 1.0, &self.step);
        let hat_root = match &self.phase {
            NewtonPhase::PenalisedScore(fisher) => Some(fisher.hat_root()),
            _ => None,
        };
        let (genotype, policy) = (self.column.genotype.clone(), self.policy);
        let point =
            NewtonPoint { genotype, coefficients, hat_root, series_radius: policy.series_radius() };
        EvaluationRequest {
            variant: self.column.variant,
            point,
            policy,
            corrections: &mut self.corrections,
        }
    }

    /// During Fisher scoring, replaces the penalised round's information matrix by the Fisher
    /// information of the round before.
    ///
    /// The penalised likelihood can have several maxima, and which one a fit reaches depends on the
    /// matrix that turns scores into steps. The usual choice is the Fisher information.
    pub(super) fn choose_information(&mut self, evaluation: &mut Evaluation) {
        match (&self.phase, &mut self.scoring) {
            (NewtonPhase::Penalty, Some(fisher)) => fisher.clone_from(&evaluation.information),
            (NewtonPhase::PenalisedScore(_), Some(fisher)) => {
                evaluation.information.clone_from(fisher)
            }
            _ => {}
        }
    }

    /// Uses the pooled system at the point of [`Self::request`], and returns the outcome if the fit
    /// has ended.
    pub(crate) fn advance(
        &mut self,
        null: &NullModel,
        system: Option<NewtonSystem>,
    ) -> Option<Outcome> {
        self.round_count += 1;
        if self.raise_precision(system.as_ref()) {
            return None;
        }
        let se = system.as_ref().map_or(f64::MAX, NewtonSystem::se);
        let maximum = match std::mem::replace(&mut self.phase, NewtonPhase::Penalty) {
            NewtonPhase::Likelihood => {
                self.phase = NewtonPhase::Likelihood;
                let maximum = self.accept(system, 0.0).and_then(|system| self.newton(&system));
                if maximum.is_none() && self.round_count >= MAX_ML_ROUNDS {
                    self.restart_penalised();
                }
                maximum
            }
            NewtonPhase::Penalty => {
                if let Some(fisher) = self.accept(system, 0.5)
                    && !self.residualise_again(null, &fisher)
                {
                    self.phase = NewtonPhase::PenalisedScore(Box::new(fisher));
                }
                None
            }
            NewtonPhase::PenalisedScore(fisher) => {
                let system = if self.alternative.is_some() {
                    system.map(NewtonSystem::holding_beta)
                } else {
                    system
                };
                system.and_then(|system| self.firth(null, &fisher, &system))
            }
        };
        let is_over =
            maximum.is_some() || self.round_count >= ApproximationPolicy::MAX_APPROXIMATE_ROUNDS;
        if is_over && self.policy.is_approximate() {
            self.leave_approximate_stage(se);
            return None;
        }
        let calls = self.column.calls;
        let exhausted =
            (self.round_count >= MAX_FIRTH_ROUNDS).then_some(Outcome::NoConvergence(calls));
        let Some(maximum) = maximum else { return exhausted };
        let estimate = match self.alternative {
            Some(alternative) => alternative.against(maximum.objective),
            None if maximum.needs_penalised_null(null) => {
                // That model can have several maxima, and the series can lead a fit to another one.
                self.policy.stage = ApproximationStage::Exact;
                self.restart_penalised();
                self.alternative = Some(maximum);
                return None;
            }
            None => maximum.estimate(null),
        };
        Some(Outcome::Fitted(calls, estimate))
    }

    /// Gives later rounds more bits if this round had too few. Returns whether to repeat the round.
    fn raise_precision(&mut self, system: Option<&NewtonSystem>) -> bool {
        if self.uses_32_bit_fields {
            self.uses_32_bit_fields =
                system.is_some_and(|system| system.rounding < MIN_32_BIT_DECREMENT);
            return system.is_none();
        }
        let too_coarse =
            |system: &NewtonSystem| system.rounding > 0.25 * self.tolerated_decrement(system);
        let widens = self.word_count == WordCount::One && system.is_none_or(too_coarse);
        if widens {
            self.word_count = WordCount::Two;
        }
        widens
    }

    /// Residualises the genotype under the current weights if the SE has grown a lot, and returns
    /// whether it did.
    ///
    /// Under separation the carriers' weights vanish, and the information is then a small
    /// difference of large sums over the other samples. Residualising avoids that cancellation.
    fn residualise_again(&mut self, null: &NullModel, fisher: &NewtonSystem) -> bool {
        let before = *self.column_se.get_or_insert(fisher.se());
        if self.policy.stage != ApproximationStage::Exact
            || fisher.se() < MAX_SE_GROWTH * before.max(1.0)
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
        (self.word_count, self.objective, self.lbfgs) =
            (WordCount::Two, f64::NEG_INFINITY, Lbfgs::default());
        (self.column_se, self.least_decrement) = (Some(fisher.se()), f64::INFINITY);
        true
    }

    /// Continues from the current point in the bounded stage, whose objective differs slightly.
    fn leave_approximate_stage(&mut self, se: f64) {
        (self.policy, self.objective, self.uses_32_bit_fields) =
            (self.policy.bounded(se), f64::NEG_INFINITY, false);
        self.least_decrement = f64::INFINITY;
        self.phase =
            if self.is_penalised() { NewtonPhase::Penalty } else { NewtonPhase::Likelihood };
        self.lbfgs.skip_next_pair();
    }

    /// Moves to the tried point if the objective there is no lower, and otherwise halves the step.
    /// `penalty` multiplies the log determinant of the information.
    fn accept(&mut self, system: Option<NewtonSystem>, penalty: f64) -> Option<NewtonSystem> {
        let objective = |system: &NewtonSystem| penalty * system.log_determinant - system.loss;
        let rounding = 1e-9 + 1e-12 * self.objective.abs() + self.policy.max_discontinuity();
        let Some(system) = system.filter(|system| objective(system) >= self.objective - rounding)
        else {
            self.step.iter_mut().for_each(|part| *part *= 0.5);
            self.lbfgs.clear();
            return None;
        };
        add_scaled(&mut self.best_point, 1.0, &self.step);
        self.step.fill(0.0);
        self.objective = objective(&system);
        Some(system)
    }

    /// Chooses the next maximum-likelihood step, or restarts with Firth's penalty. Returns the
    /// maximum if the fit has converged.
    fn newton(&mut self, system: &NewtonSystem) -> Option<Maximum> {
        let whitened = system.inverse_factor.times(&system.score);
        let step = system.inverse_factor.transposed_times(&whitened);
        let (beta, change, se) = (last(&self.best_point), last(&step), system.se());
        let decrement = dot(&whitened, &whitened).sqrt() + system.local_decrement;
        self.uses_32_bit_fields &= decrement > MIN_32_BIT_DECREMENT;
        let converged = decrement <= self.tolerated_decrement(system);
        let is_within = (beta + change).abs() <= MAX_ML_BETA_OR_SE && se <= MAX_ML_BETA_OR_SE;
        if converged && (is_within || self.policy.is_approximate()) {
            self.set_step(system, &step);
            return Some(self.maximum(beta + change, se));
        }
        // The profile likelihood is concave, so if it still rises beyond the limit, it has no
        // maximum within it. The error of its slope is of the order of the square of the other
        // coefficients' remaining step.
        let others = &whitened[..whitened.len() - 1];
        let unsettled = dot(others, others).sqrt() + system.local_decrement;
        let slope_error = 10.0 * unsettled * unsettled * se * se + self.policy.max_discontinuity();
        let exceeds_limit = beta.abs() >= MAX_ML_BETA_OR_SE
            && unsettled < 0.1
            && change * beta.signum() > slope_error;
        let too_flat = decrement * se < 0.01 && se > 1.1 * MAX_ML_BETA_OR_SE;
        if converged || exceeds_limit || too_flat {
            self.restart_penalised();
        } else {
            self.set_step(system, &step);
        }
        None
    }

    /// Chooses the next step of Firth's fit. Returns the maximum if the fit has converged.
    fn firth(
        &mut self,
        null: &NullModel,
        fisher: &NewtonSystem,
        penalised: &NewtonSystem,
    ) -> Option<Maximum> {
        let shared = &self.best_point[self.best_point.len() - penalised.score.len()..];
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
        self.uses_32_bit_fields &= decrement > MIN_32_BIT_DECREMENT;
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

    fn maximum(&self, beta: f64, se: f64) -> Maximum {
        Maximum { beta, se, objective: self.objective, is_penalised: self.is_penalised() }
    }

    /// Returns the Newton decrement at which the fit ends. The decrement bounds the error of β in
    /// standard errors, and roughly that of SE.
    fn tolerated_decrement(&self, system: &NewtonSystem) -> f64 {
        let tolerance = match self.policy.stage {
            _ if self.alternative.is_some() => return PENALISED_NULL_DECREMENT,
            ApproximationStage::Exact if self.is_penalised() => FIRTH_TOLERANCE,
            ApproximationStage::Exact => ML_TOLERANCE,
            ApproximationStage::Bounded { .. } => BOUNDED_STAGE_TOLERANCE,
            ApproximationStage::Approximate => return APPROXIMATE_STAGE_DECREMENT,
        };
        (tolerance / system.se()).clamp(MIN_DECREMENT, 1e-5)
    }

    /// Sets the next step, shortened so that β moves a bounded distance. Returns the share that is
    /// kept.
    ///
    /// With a rare trait, a Newton-Raphson step can overshoot by hundreds. Firth's objective can
    /// also have several maxima, of which the nearest is wanted.
    fn set_step(&mut self, system: &NewtonSystem, shared: &[f64]) -> f64 {
        let (max_step, share) = if self.is_penalised() { (0.5, 0.1) } else { (2.5, 0.5) };
        let limit =
            (max_step / self.column.length.min(1.0)).max(share * last(&self.best_point).abs());
        let shrink = (limit / last(shared).abs()).min(1.0);
        self.step = system.with_local_step(shared);
        self.step.iter_mut().for_each(|part| *part *= shrink);
        shrink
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

    /// Restarts from the null fit with Firth's penalty.
    pub(crate) fn restart_penalised(&mut self) {
        let restarted = Self::with(
            self.policy.restarted(),
            self.column.clone(),
            vec![0.0; self.best_point.len()],
        );
        let word_count =
            if restarted.uses_32_bit_fields { WordCount::One } else { self.word_count };
        *self = Self { phase: NewtonPhase::Penalty, word_count, ..restarted };
    }
}

/// Returns the genotype's coefficient.
fn last(coefficients: &[f64]) -> f64 {
    coefficients[coefficients.len() - 1]
}
