//! One variant's Newton-Raphson fit, with step halving.
//!
//! It maximises the likelihood. If that has no usable maximum, it restarts with the log-F penalty, or on
//! request with Firth's (Firth 1993; Heinze and Schemper 2002). Firth's objective can have several
//! maxima. Unless it stays clearly concave, the fit restarts on the exact path of [`trace`],
//! whose end [`damped_climb`] must not contradict.
//!
//! Every decision here depends on pooled totals only, so all sites take the same one. The
//! coefficients of a site's own columns differ between the sites, and never enter a decision.

mod concave;
mod damped_climb;
mod firth;
mod trace;

use cofit_core::{Method, Outcome};

use self::damped_climb::DampedClimb;
use self::trace::{Trace, Verdict};
use super::approximation::{ApproximationPolicy, ApproximationStage};
use super::concavity::Concavity;
use super::lbfgs::Lbfgs;
use super::likelihood_ratio::Maximum;
use super::limits::{
    APPROXIMATE_STAGE_DECREMENT, BOUNDED_STAGE_TOLERANCE, FIRTH_TOLERANCE, MAX_CLIMB_ROUNDS,
    MAX_COARSE_ROUNDING, MAX_FINAL_DECREMENT, MAX_SE_GROWTH, MAX_TRACED_KURTOSIS, MAX_UNTRACED_SE,
    MIN_CURVATURE_SHARE, MIN_DECREMENT, MIN_GAIN, ML_TOLERANCE, OWN_DAMPING_SHARE,
    PENALISED_NULL_DECREMENT, SMALL_SE_TOLERANCE,
};
use super::log_f::ExponentialProfile;
use super::precision::{Outlook, Precision};
use super::remainder::{EvaluationRequest, RemainderCorrections};
use super::system::{self, NewtonSystem};
use crate::batch::calls::GenotypeColumn;
use crate::batch::settling::{MIN_HIDING_DECREMENT, Settling};
use crate::fixed_point::{FixedPointLayout, WordCount};
use crate::linalg::{PackedTriangle, add_scaled};
use crate::{Evaluation, NewtonPoint, NullModel, Residues, SiteModel};

/// The state of one variant's fit between Newton-Raphson rounds.
pub(crate) struct NewtonFit {
    pub column: GenotypeColumn,
    /// Chooses where the log-F fit starts.
    profile: ExponentialProfile,
    /// A non-carrier's value in `column`, as a multiple of the design's first column.
    baseline: f64,
    precision: Precision,
    /// What the next round is expected to give, except at the start of Firth's fit.
    outlook: Option<Outlook>,
    phase: NewtonPhase,
    policy: ApproximationPolicy,
    corrections: RemainderCorrections,
    round_count: u32,
    /// Whether the present climb started at a guess, and not at the null fit.
    has_guessed_start: bool,
    /// The best point so far, as the change of each coefficient from the null fit.
    best_point: Vec<f64>,
    /// The log-likelihood at `best_point`, with the fit's penalty.
    objective: f64,
    /// The genotype's SE at `best_point`, or infinity if no round has given a system yet.
    best_se: f64,
    /// The last round that raised the objective by [`MIN_GAIN`].
    last_gain: u32,
    /// The step from `best_point` to the point being tried.
    step: Vec<f64>,
    /// How far a concave climb's next step may move the shared covariates' part of the log odds.
    trust_radius: f64,
    /// What `step` must add to the objective.
    required_gain: f64,
    settling: Settling,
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
    concavity: Concavity,
    /// Set while Firth's fit is on the exact path.
    trace: Option<Box<Trace>>,
    /// Set while the end of that path is checked by a climb in longer steps.
    damped_climb: Option<Box<DampedClimb>>,
}

/// What the next round computes. Each step of Firth's fit takes two rounds.
enum NewtonPhase {
    /// The likelihood and its derivatives, for maximum likelihood.
    Likelihood,
    /// The same sums, to which the log-F penalty is added.
    LogF,
    /// The penalised likelihood, which is the first round of one of Firth's steps.
    Penalty,
    /// The penalised score, whose hat values need the system of the round before.
    PenalisedScore(Box<NewtonSystem>),
}

impl NewtonFit {
    /// Starts a maximum-likelihood fit at `start`. If it turns into Firth's fit, that starts again
    /// from the null fit.
    pub(crate) fn new(
        model: &SiteModel,
        mut column: GenotypeColumn,
        mut start: Vec<f64>,
        profile: ExponentialProfile,
    ) -> Self {
        let policy = ApproximationPolicy::initial(model, &mut column, &mut start);
        let shift =
            column.genotype.projection_coefficients.first().filter(|_| policy.is_approximate());
        let baseline = profile.baseline / model.constant - shift.unwrap_or(&0.0);
        let information = profile.information_at(last(&start), &model.null, &column);
        let outlook = Some(Outlook::at_start(&model.null, information));
        let has_guessed_start = last(&start) != 0.0;
        Self { profile, baseline, outlook, has_guessed_start, ..Self::with(policy, column, start) }
    }

    /// Starts a maximum-likelihood fit at the null fit.
    pub(crate) fn from_null(model: &SiteModel, column: GenotypeColumn) -> Self {
        Self::new(
            model,
            column,
            vec![0.0; model.shape().columns + 1],
            ExponentialProfile::default(),
        )
    }

    fn with(policy: ApproximationPolicy, column: GenotypeColumn, start: Vec<f64>) -> Self {
        Self {
            column,
            profile: ExponentialProfile::default(),
            baseline: 0.0,
            policy,
            corrections: RemainderCorrections::default(),
            precision: Precision::Adaptive,
            outlook: None,
            phase: NewtonPhase::Likelihood,
            round_count: 0,
            has_guessed_start: false,
            best_point: vec![0.0; start.len()],
            objective: f64::NEG_INFINITY,
            best_se: f64::INFINITY,
            last_gain: 0,
            step: start,
            trust_radius: f64::INFINITY,
            required_gain: 0.0,
            settling: Settling::default(),
            lbfgs: Lbfgs::default(),
            scoring: Some(PackedTriangle::default()),
            least_decrement: f64::INFINITY,
            last_progress: 0,
            column_se: None,
            alternative: None,
            concavity: Concavity::new(1.0),
            trace: None,
            damped_climb: None,
        }
    }

    /// Returns whether this is Firth's fit.
    pub(crate) fn is_firth(&self) -> bool {
        self.method() == Method::Firth
    }

    fn method(&self) -> Method {
        match self.phase {
            NewtonPhase::Likelihood => Method::MaximumLikelihood,
            NewtonPhase::LogF => Method::LogF,
            NewtonPhase::Penalty | NewtonPhase::PenalisedScore(_) => Method::Firth,
        }
    }

    /// Returns the fixed-point layout for the next round.
    pub(crate) fn layout(&self, null: &NullModel, site_count: usize) -> FixedPointLayout {
        let words =
            if self.precision == Precision::TwoWords { WordCount::Two } else { WordCount::One };
        let layout = system::layout(null, self.column.length, words, site_count);
        let penalty = (!self.is_firth()).then(|| self.log_f_penalty());
        // Firth's precise rounds would gain a few bits, and can be thousands.
        match self
            .outlook
            .as_ref()
            .filter(|_| !self.is_firth() || self.precision == Precision::Adaptive)
        {
            Some(outlook) => outlook.narrow(layout, (null, site_count), self.precision, penalty),
            None => layout,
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
        let (genotype, policy, is_firth) =
            (self.column.genotype.clone(), self.policy, self.is_firth());
        let point = NewtonPoint {
            genotype,
            coefficients,
            hat_root,
            series_radius: policy.series_radius(is_firth),
            residues: Residues::Exact,
        };
        EvaluationRequest {
            variant: self.column.variant,
            point,
            policy,
            is_firth,
            corrections: &mut self.corrections,
        }
    }

    /// Chooses the matrix that turns this site's scores into steps. The site has `own` columns of its own.
    ///
    /// Firth's objective can have several maxima, and which one a fit reaches depends on that matrix. The
    /// usual choice is the Fisher information, so Fisher scoring takes that of the round before.
    ///
    /// The other objectives can have their maximum where some people's weights vanish beside others'. The
    /// site covariates are then singular in float64, unless they are damped (Marquardt 1963).
    pub(super) fn choose_information(&mut self, evaluation: &mut Evaluation, own: usize) {
        match (&self.phase, &mut self.scoring) {
            (NewtonPhase::Likelihood | NewtonPhase::LogF, _) => {
                (1..own).for_each(|j| evaluation.information[(j, j)] *= 1.0 + OWN_DAMPING_SHARE)
            }
            (NewtonPhase::Penalty, Some(fisher)) => fisher.clone_from(&evaluation.information),
            (NewtonPhase::PenalisedScore(_), Some(fisher)) => {
                evaluation.information.clone_from(fisher)
            }
            _ => {}
        }
    }

    /// Uses the pooled system at the point of [`Self::request`], and returns the outcome if the fit
    /// has ended. `is_concave` says whether the covariates leave Firth's objective clearly concave.
    pub(crate) fn advance(
        &mut self,
        null: &NullModel,
        is_concave: bool,
        system: Option<NewtonSystem>,
    ) -> Option<Outcome> {
        self.round_count += 1;
        self.outlook = system.as_ref().map(Outlook::after).or(self.outlook.take());
        if self.raise_precision(system.as_ref()) {
            return None;
        }
        let calls = self.column.calls;
        if self.damped_climb.is_some() {
            let verdict = self.take_damped_step(system);
            return self.conclude(null, verdict);
        }
        if self.follows_flow() {
            return (!self.follow_flow(null, system)).then_some(Outcome::NoConvergence(calls));
        }
        let se = system.as_ref().map_or(f64::MAX, NewtonSystem::se);
        let maximum = match std::mem::replace(&mut self.phase, NewtonPhase::Penalty) {
            NewtonPhase::Likelihood => {
                self.phase = NewtonPhase::Likelihood;
                self.accept(system, 0.0).and_then(|system| self.maximum_likelihood(null, &system))
            }
            NewtonPhase::LogF => {
                self.phase = NewtonPhase::LogF;
                self.accept(system, 0.0).and_then(|system| self.log_f(null, &system))
            }
            NewtonPhase::Penalty => {
                if let Some(fisher) = self.accept(system, 0.5)
                    && (self.is_traced() || !self.residualise_again(null, &fisher, MAX_SE_GROWTH))
                {
                    self.phase = NewtonPhase::PenalisedScore(Box::new(fisher));
                }
                self.check_finish();
                None
            }
            NewtonPhase::PenalisedScore(fisher) => {
                system.and_then(|system| self.firth(null, &fisher, &self.restricted(system)))
            }
        };
        if maximum.is_none() && !self.is_firth() && !self.keep_climbing(null) {
            return Some(Outcome::NoConvergence(calls));
        }
        let is_exhausted = self.round_count >= MAX_CLIMB_ROUNDS && !self.follows_flow();
        let is_in_doubt = !(is_concave && self.concavity.holds())
            || is_exhausted
            || maximum.is_some_and(|maximum| maximum.se > MAX_UNTRACED_SE);
        if is_in_doubt && self.is_firth() && !self.is_traced() {
            if null.leverage.kurtosis > MAX_TRACED_KURTOSIS {
                return self.conclude(null, Verdict::NoSingleEnd);
            }
            self.start_trace(0, None);
            return None;
        }
        let is_over =
            maximum.is_some() || self.round_count >= ApproximationPolicy::MAX_APPROXIMATE_ROUNDS;
        if is_over && self.policy.is_approximate() {
            // The next point is accepted unseen, so it must not be a step that is being halved.
            if maximum.is_none() && !self.is_firth() {
                self.step.fill(0.0);
            }
            self.leave_approximate_stage(se);
            return None;
        }
        let Some(maximum) = maximum else {
            return is_exhausted.then_some(Outcome::NoConvergence(calls));
        };
        let verdict = self.confirm(maximum);
        self.conclude(null, verdict)
    }

    /// Returns the outcome that follows from a verdict, unless more rounds are needed.
    fn conclude(&mut self, null: &NullModel, verdict: Verdict) -> Option<Outcome> {
        let calls = self.column.calls;
        let maximum = match verdict {
            Verdict::Confirmed(maximum) => maximum,
            Verdict::Pending => return None,
            Verdict::NoSingleEnd => return Some(Outcome::NoConvergence(calls)),
        };
        let estimate = match self.alternative {
            Some(alternative) => alternative.against(maximum.objective),
            None if maximum.needs_penalised_null(null) => {
                let mut covariates = self.best_point.clone();
                covariates.pop();
                self.restart_firth();
                // The fit was clearly concave, and a rare variant hardly moves the covariates.
                if self.policy.is_approximate() {
                    add_scaled(&mut self.step, 1.0, &covariates);
                }
                self.alternative = Some(maximum);
                return None;
            }
            None => maximum.estimate(null),
        };
        self.alternative.get_or_insert(maximum);
        Some(Outcome::Fitted(calls, estimate))
    }

    /// Returns the least curvature that was measured at the estimate of a fit that has ended, as a
    /// share of the information.
    pub(super) fn curvature(&self) -> f64 {
        self.alternative.map_or(1.0, |maximum| maximum.curvature)
    }

    /// Restricts a penalised system to the coefficients that the present climb may move.
    fn restricted(&self, system: NewtonSystem) -> NewtonSystem {
        if self.alternative.is_some() { system.holding_beta() } else { system }
    }

    /// Gives later rounds more bits if this round had too few. Returns whether to repeat the round.
    fn raise_precision(&mut self, system: Option<&NewtonSystem>) -> bool {
        let is_too_coarse = system.is_none_or(|system| {
            let at_end = 0.25 * self.tolerated_decrement(system);
            match self.precision {
                _ if self.settling.is_in_doubt() && system.rounding > MIN_HIDING_DECREMENT => true,
                Precision::Adaptive if system.rounding > MAX_COARSE_ROUNDING => true,
                Precision::Adaptive if self.is_firth() => false,
                Precision::Adaptive => {
                    system.rounding_in_estimate > at_end.max(0.25 * system.decrement())
                }
                _ => system.rounding > at_end,
            }
        });
        let before = self.precision;
        self.precision = match before {
            _ if !is_too_coarse => before,
            Precision::Adaptive => Precision::OneWord,
            _ => Precision::TwoWords,
        };
        self.precision != before
    }

    /// Continues from the current point in the bounded stage, whose objective differs slightly.
    fn leave_approximate_stage(&mut self, se: f64) {
        (self.policy, self.objective) = (self.policy.bounded(se), f64::NEG_INFINITY);
        self.least_decrement = f64::INFINITY;
        self.outlook.iter_mut().for_each(|outlook| outlook.leaves_series = true);
        if self.is_firth() {
            (self.phase, self.precision) =
                (NewtonPhase::Penalty, self.precision.max(Precision::OneWord));
        }
        self.lbfgs.skip_next_pair();
        self.concavity.skip_next_step();
    }

    /// Moves to the tried point if the objective there is no lower, and otherwise halves the step.
    /// `penalty` multiplies the log determinant of the information.
    fn accept(&mut self, system: Option<NewtonSystem>, penalty: f64) -> Option<NewtonSystem> {
        let objective = |system: &NewtonSystem| penalty * system.log_determinant - system.loss;
        let rounding = 1e-9 + 1e-12 * self.objective.abs() + self.policy.max_discontinuity();
        let least = self.objective + self.required_gain - rounding;
        let Some(system) = system.filter(|system| objective(system) >= least) else {
            self.step.iter_mut().for_each(|part| *part *= 0.5);
            self.lbfgs.clear();
            self.trust_radius *= 0.5;
            self.required_gain *= 0.5;
            self.settling = Settling::default();
            return None;
        };
        add_scaled(&mut self.best_point, 1.0, &self.step);
        self.step.fill(0.0);
        if objective(&system) > self.objective + MIN_GAIN {
            self.last_gain = self.round_count;
        }
        (self.objective, self.best_se) = (objective(&system), system.se());
        Some(system)
    }

    fn maximum(&self, beta: f64, se: f64) -> Maximum {
        let curvature = match self.is_traced() {
            true => self.concavity.least_curvature.max(MIN_CURVATURE_SHARE),
            false => 1.0,
        };
        Maximum { beta, se, curvature, objective: self.objective, method: self.method() }
    }

    /// Returns the Newton decrement at which the fit ends. The decrement bounds the error of β in
    /// standard errors, and roughly that of SE.
    fn tolerated_decrement(&self, system: &NewtonSystem) -> f64 {
        let tolerance = match self.policy.stage {
            _ if self.alternative.is_some() => return PENALISED_NULL_DECREMENT,
            ApproximationStage::Exact if self.is_firth() => FIRTH_TOLERANCE,
            ApproximationStage::Exact => ML_TOLERANCE,
            ApproximationStage::Bounded { .. } => BOUNDED_STAGE_TOLERANCE,

            ApproximationStage::Approximate => return APPROXIMATE_STAGE_DECREMENT,
        };
        let se = system.se();
        if se < 1.0 && !self.is_firth() {
            // β takes the last step, so only SE is off, by about the decrement times its own square.
            return (SMALL_SE_TOLERANCE / (se * se)).min(MAX_FINAL_DECREMENT);
        }
        (tolerance / se).clamp(MIN_DECREMENT, 1e-5)
    }

    /// Sets the next step, shortened so that β moves a bounded distance and the promised gain is
    /// possible. Returns the share that is kept.
    fn set_step(&mut self, system: &NewtonSystem, shared: &[f64]) -> f64 {
        let shrink =
            (self.max_beta_step() / last(shared).abs()).min(self.max_step_share(system, shared));
        self.step = system.with_local_step(shared);
        self.step.iter_mut().for_each(|part| *part *= shrink);
        shrink
    }

    /// Returns how far β may move in one step.
    ///
    /// With a rare trait, a Newton-Raphson step can overshoot by hundreds. Firth's steps must also
    /// be short enough to notice where the objective is not concave.
    fn max_beta_step(&self) -> f64 {
        let (max_step, share) = if self.is_firth() { (0.5, 0.1) } else { (2.5, 0.5) };
        (max_step / self.column.length.min(1.0)).max(share * last(&self.best_point).abs())
    }

    /// Restarts from the null fit with Firth's penalty.
    pub(crate) fn restart_firth(&mut self) {
        let restarted = Self::with(
            self.policy.restarted(),
            self.column.clone(),
            vec![0.0; self.best_point.len()],
        );
        let precision = match restarted.policy.is_approximate() {
            true => Precision::Adaptive,
            false => self.precision.max(Precision::OneWord),
        };
        *self = Self { phase: NewtonPhase::Penalty, precision, ..restarted };
    }
}

/// Returns the genotype's coefficient.
fn last(coefficients: &[f64]) -> f64 {
    coefficients[coefficients.len() - 1]
}
