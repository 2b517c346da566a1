//! One variant's climb in Cox regression: by maximum likelihood within its bounds, or else with the log-F
//! penalty.

use cofit_core::{Estimate, Method, Outcome, Test};

use super::has_extremes;
use super::system::{Rest, System};
use crate::batch::calls::GenotypeColumn;
use crate::batch::newton::{LogFPenalty, MAX_ML_BETA_OR_SE};
use crate::cox::MAX_LOSS_RISE;
use crate::linalg::add_scaled;
use crate::{CoxPoint, SiteModel, normal_log10p};

/// A fit ends when its last step would change the SE by at most this. That step is added to β, whose error
/// is then far smaller.
const MAX_SE_CHANGE: f64 = 2e-7;
/// No fit ends at a larger Newton decrement. Derived: the likelihood ratio misses only its cube.
const MAX_FINAL_DECREMENT: f64 = 1e-2;
/// The same, in a scan with extreme values. One person's information can then hide how far the maximum is.
/// Derived: with a value of 1e9, it hides no more than 1e-7 standard errors.
const MAX_EXTREME_DECREMENT: f64 = 2e-8;
/// Nor does one end while the covariates' step may change the likelihood ratio's root by more than this.
const MAX_ROOT_CHANGE: f64 = 5e-7;
/// A smaller Newton decrement than this is lost in the rounding of the sums.
const MIN_DECREMENT: f64 = 2e-9;
/// A light round ends a fit only if the covariates may account for at most this much of its SE.
const MAX_SE_FROM_COVARIATES: f64 = 1e-7;
/// The most light rounds of a fit. Tuned for speed: an ordinary variant needs two or three, and a separated
/// one about twelve.
const MAX_LIGHT_ROUNDS: u32 = 16;
/// The most that one step changes β, unless half of β is more. Tuned for speed.
const MAX_BETA_STEP: f64 = 2.5;
/// A fit is reported as not converged after this many rounds. Derived: it takes about a hundred to find
/// the point at which somebody with a value of 1e9 gains weight.
const MAX_ROUNDS: u32 = 300;
/// Below this |β|, the likelihood ratio comes from the derivatives at both ends, because the losses would
/// cancel. Derived: that rule's relative error is at most |β|³ / 40.
const MAX_INTERPOLATED_BETA: f64 = 0.01;

/// What a round's equations say about a fit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    GoOn,
    Converged,
    /// The likelihood has no maximum within the bounds.
    NeedsPenalty,
}

/// The state of one variant's fit. Only the coefficients of the site's own columns differ between sites.
pub(super) struct CoxFit {
    pub column: GenotypeColumn,
    /// Whether the next round is full.
    pub is_full: bool,
    /// The largest Newton decrement at which the fit may end.
    max_decrement: f64,
    is_penalised: bool,
    rounds: u32,
    /// The change of the design's coefficients since the null fit, and then β. They go with the genotype
    /// before its projection is subtracted.
    coefficients: Vec<f64>,
    /// The last step, with the objective and the genotype's information before it.
    step: Vec<f64>,
    loss: f64,
    information: f64,
    /// The share of the whole step that the last one was. It doubles after each step that stands, since
    /// whatever cut one short is likely to cut the next.
    stride: f64,
    /// The genotype's score and information at the null fit, without a penalty.
    at_null: Option<(f64, f64)>,
}

impl CoxFit {
    pub(super) fn new(model: &SiteModel, mut column: GenotypeColumn) -> Self {
        let columns = model.shape().columns;
        // Any earlier projection was on the columns of the logistic design.
        column.genotype.projection_coefficients = vec![0.0; columns];
        let has_extremes = has_extremes(model);
        Self {
            column,
            is_full: has_extremes || !model.null.shortcuts,
            max_decrement: if has_extremes { MAX_EXTREME_DECREMENT } else { MAX_FINAL_DECREMENT },
            is_penalised: false,
            rounds: 0,
            coefficients: vec![0.0; columns + 1],
            step: Vec::new(),
            loss: f64::INFINITY,
            information: 0.0,
            stride: 1.0,
            at_null: None,
        }
    }

    fn beta(&self) -> f64 {
        self.coefficients[self.coefficients.len() - 1]
    }

    /// Returns the point of the next round.
    pub(super) fn point(&self) -> CoxPoint {
        let (genotype, mut coefficients) =
            (self.column.genotype.clone(), self.coefficients.clone());
        add_scaled(&mut coefficients, self.beta(), &genotype.projection_coefficients);
        CoxPoint { genotype, coefficients, is_full: self.is_full }
    }

    pub(super) fn penalty(&self) -> LogFPenalty {
        if self.is_penalised { LogFPenalty::at(self.beta()) } else { LogFPenalty::default() }
    }

    /// Returns whether the last step may stand. It may not if a light round's covariates explain most of the
    /// genotype again, because their information has then changed too much since the null fit.
    pub(super) fn accepts(&self, system: &System) -> bool {
        system.loss <= self.loss + MAX_LOSS_RISE
            && (self.is_exact() || system.shared_rest.explained < system.information)
    }

    /// Returns whether this round has the covariates' present information.
    fn is_exact(&self) -> bool {
        self.is_full || self.rounds == 0
    }

    /// Judges the fit, given the covariates' `rest`.
    ///
    /// By the Cauchy-Schwarz inequality, a step with the Newton decrement λ changes the logarithm of the SE
    /// by at most λ SE times half the largest residualised genotype, which is about 2.
    ///
    /// Tilting a risk set by e^(βg) leaves at least e^(-2|β|) of any variance. So in a light round, the
    /// true rest is at most the inverse of that times the one which the null fit's information gives.
    pub(super) fn judge(&self, system: &System, rest: Rest) -> Verdict {
        let (beta, is_exact) = (self.beta(), self.is_exact());
        if system.information <= 0.0 {
            return if self.is_penalised { Verdict::GoOn } else { Verdict::NeedsPenalty };
        }
        let tilt = if is_exact { 1.0 } else { libm::exp(2.0 * beta.abs()) };
        let unsettled = tilt * rest.decrement;
        let in_doubt = if is_exact { 0.0 } else { tilt * rest.explained };
        let se = system.information.sqrt().recip();
        let decrement = (unsettled + system.score * system.score * se * se).sqrt();
        let from_covariates = 0.5 * in_doubt * se * se * se;
        let leaves_bounds = beta.abs() >= MAX_ML_BETA_OR_SE
            && system.score * beta.signum() > 10.0 * unsettled + (unsettled * in_doubt).sqrt();
        let stays_wide =
            se * libm::exp(-3.0 * decrement * se) - from_covariates > MAX_ML_BETA_OR_SE;
        let root = (beta / se + system.score * se).abs().max(MAX_ROOT_CHANGE);
        if !self.is_penalised && (leaves_bounds || stays_wide) {
            Verdict::NeedsPenalty
        } else if decrement <= (MAX_SE_CHANGE / (se * se)).clamp(MIN_DECREMENT, self.max_decrement)
            && unsettled <= 2.0 * MAX_ROOT_CHANGE * root
            && from_covariates <= MAX_SE_FROM_COVARIATES
        {
            Verdict::Converged
        } else {
            Verdict::GoOn
        }
    }

    /// Takes a round's equations and the sites' verdict, or `None` if the last step went too far. Returns
    /// the outcome if the fit has ended.
    pub(super) fn advance(
        &mut self,
        model: &SiteModel,
        judged: Option<(System, Verdict)>,
    ) -> Option<Outcome> {
        self.rounds += 1;
        if let Some((mut system, verdict)) = judged {
            let at_null = *self.at_null.get_or_insert((system.score, system.information));
            if verdict == Verdict::Converged {
                let estimate = self.estimate(&system, at_null, model.null.test);
                if self.is_penalised || estimate.beta.abs().max(estimate.se) <= MAX_ML_BETA_OR_SE {
                    return Some(Outcome::Fitted(self.column.calls, estimate));
                }
            }
            if verdict != Verdict::GoOn {
                self.is_penalised = true;
                let LogFPenalty { loss, score, information } = self.penalty();
                system.loss += loss;
                system.score += score;
                system.information += information;
            }
            self.take_step(system);
        } else {
            self.step.iter_mut().for_each(|part| *part *= 0.5);
            add_scaled(&mut self.coefficients, -1.0, &self.step);
            self.stride *= 0.5;
            self.is_full = true;
        }
        self.is_full |= self.rounds >= MAX_LIGHT_ROUNDS || self.beta().abs() > MAX_ML_BETA_OR_SE;
        let is_stuck = self.rounds >= MAX_ROUNDS || self.at_null.is_none();
        is_stuck.then_some(Outcome::NoConvergence(self.column.calls))
    }

    /// Guesses how fast the logarithm of the `information` grows with β: from the last step, or at first
    /// from Hardy-Weinberg equilibrium.
    fn growth(&self, information: f64) -> f64 {
        let measured =
            |step: f64| (libm::log(information / self.information) / step).clamp(-2.0, 2.0);
        self.step.last().copied().map_or(1.0 - self.column.mean, measured)
    }

    /// Steps to the maximum of a likelihood whose information keeps growing at that rate.
    fn take_step(&mut self, system: System) {
        let mut change = system.score / system.information.max(f64::MIN_POSITIVE.sqrt());
        let growth = self.growth(system.information);
        if growth.is_normal() {
            change = libm::log1p((growth * change).max(-1.0)) / growth;
        }
        let bound = if self.is_penalised { f64::INFINITY } else { MAX_ML_BETA_OR_SE };
        let max_step = MAX_BETA_STEP.max(0.5 * self.beta().abs());
        let beta = (self.beta() + change.clamp(-max_step, max_step)).clamp(-bound, bound);
        self.stride = (2.0 * self.stride).min(1.0);
        let beta = self.stride * beta + (1.0 - self.stride) * self.beta();
        let change = beta - self.beta();
        let projection = &mut self.column.genotype.projection_coefficients;
        add_scaled(projection, 1.0, &system.projection);
        (self.loss, self.information) = (system.loss, system.information);
        self.step = system.covariate_step;
        self.step.iter_mut().for_each(|part| *part *= self.stride);
        add_scaled(&mut self.step, -change, projection);
        add_scaled(&mut self.coefficients, 1.0, &self.step);
        self.coefficients[self.step.len()] = beta;
        self.step.push(change);
    }

    fn estimate(&self, system: &System, (score, information): (f64, f64), test: Test) -> Estimate {
        let last_step = system.score / system.information;
        let (beta, se) = (self.beta() + last_step, system.information.sqrt().recip());
        let (method, prior) = match self.is_penalised {
            true => (Method::LogF, LogFPenalty::at(0.0).information),
            false => (Method::MaximumLikelihood, 0.0),
        };
        let chisq = if test == Test::Wald {
            beta * beta * system.information
        } else if beta.abs() < MAX_INTERPOLATED_BETA {
            // This is the trapezoidal rule with its end correction, for the integral of the score.
            beta * score + beta * beta * (system.information - information - prior) / 6.0
        } else {
            last_step * system.score + system.shared_rest.decrement - 2.0 * system.loss
        };
        let chisq = chisq.max(0.0);
        Estimate { beta, se, chisq, log10p: normal_log10p(chisq.sqrt()), method }
    }
}
