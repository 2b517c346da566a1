//! One variant's way up the likelihood, and up Firth's penalised one if that has no usable maximum.
//!
//! Every decision here reads totals only. A site's own intercept rides along in the coefficients.

use cofit_study::{Estimate, Method, Outcome};

use super::calls::Column;
use super::fidelity::Fidelity;
use super::secant::Secants;
use super::system::System;
use crate::fixed::Width;
use crate::linalg::{add_scaled, dot};
use crate::tails::normal_log10p;
use crate::{NullModel, Point};

/// Maximum likelihood is the method while |BETA| and SE are at most this.
const ML_LIMIT: f64 = 5.0;
/// A climb ends when the step that is left is this small, in the units of BETA.
const ML_TOLERANCE: f64 = 1e-8;
const FIRTH_TOLERANCE: f64 = 2e-9;
/// What is still published when rounding keeps the steps from getting any smaller.
const STALLED_TOLERANCE: f64 = 1e-7;
const STALLED_ROUNDS: u32 = 40;
/// Steps shorter than this, in standard errors, are lost in the rounding of the sums.
const NOISE_FLOOR: f64 = 1e-12;
/// How far each of Firth's steps is pushed aside, relative to its length.
const NUDGE: f64 = 1e-4;
const MAX_ML_ROUNDS: u32 = 100;
const MAX_FIRTH_ROUNDS: u32 = 6000;

pub(crate) struct Climb {
    pub column: Column,
    pub width: Width,
    phase: Phase,
    fidelity: Fidelity,
    rounds: u32,
    /// The best point so far, as a departure from the null fit, and the objective there.
    base: Vec<f64>,
    height: f64,
    /// From `base` to the point being tried.
    step: Vec<f64>,
    secants: Secants,
    /// The shortest of Firth's steps so far, and its round.
    least_decrement: f64,
    last_progress: u32,
}

enum Phase {
    Likelihood,
    /// Firth's fit takes two rounds a step. The first finds the penalised likelihood,
    Penalty,
    /// and the second its gradient, for which hat values need the first's information.
    PenalisedScore(Box<System>),
}

impl Climb {
    /// Maximum likelihood may `start` anywhere. Firth's fit always climbs from the null fit.
    pub fn new(null: &NullModel, column: Column, start: Vec<f64>) -> Self {
        Self::with(Fidelity::at_first(null, &column), column, start)
    }

    fn with(fidelity: Fidelity, column: Column, start: Vec<f64>) -> Self {
        Self {
            column,
            fidelity,
            width: Width::Narrow,
            phase: Phase::Likelihood,
            rounds: 0,
            base: vec![0.0; start.len()],
            height: f64::NEG_INFINITY,
            step: start,
            secants: Secants::default(),
            least_decrement: f64::INFINITY,
            last_progress: 0,
        }
    }

    pub fn is_penalised(&self) -> bool {
        !matches!(self.phase, Phase::Likelihood)
    }

    /// What the next round must evaluate.
    pub fn point(&self) -> Point {
        let mut coefficients = self.base.clone();
        add_scaled(&mut coefficients, 1.0, &self.step);
        let hat_root = match &self.phase {
            Phase::PenalisedScore(fisher) => Some(fisher.hat_root()),
            _ => None,
        };
        Point {
            genotype: self.column.genotype.clone(),
            coefficients,
            hat_root,
            reach: self.fidelity.reach(),
        }
    }

    /// Takes in the round at [`Self::point`], and returns the outcome once there is one.
    pub fn advance(&mut self, system: Option<System>) -> Option<Outcome> {
        self.rounds += 1;
        let too_coarse =
            |system: &System| system.rounding > 0.25 * self.tolerated_decrement(system);
        if self.width == Width::Narrow && system.as_ref().is_none_or(too_coarse) {
            self.width = Width::Wide;
            return None;
        }
        let estimate = match std::mem::replace(&mut self.phase, Phase::Penalty) {
            Phase::Likelihood => {
                self.phase = Phase::Likelihood;
                let estimate = self.accept(system, 0.0).and_then(|system| self.newton(&system));
                if estimate.is_none() && self.rounds >= MAX_ML_ROUNDS {
                    self.restart_penalised();
                }
                estimate
            }
            Phase::Penalty => {
                if let Some(fisher) = self.accept(system, 0.5) {
                    self.phase = Phase::PenalisedScore(Box::new(fisher));
                }
                None
            }
            Phase::PenalisedScore(fisher) => system.and_then(|system| self.firth(&fisher, &system)),
        };
        let is_over = estimate.is_some() || self.rounds >= Fidelity::MOST_ROUGH_ROUNDS;
        if is_over && self.fidelity == Fidelity::Rough {
            self.turn_exact();
            return None;
        }
        let calls = self.column.calls;
        let exhausted = (self.rounds >= MAX_FIRTH_ROUNDS).then_some(Outcome::NoConvergence(calls));
        estimate.map(|estimate| Outcome::Fitted(calls, estimate)).or(exhausted)
    }

    /// Goes on from here, with an objective that differs a little from the rough one.
    fn turn_exact(&mut self) {
        (self.fidelity, self.height) = (Fidelity::Exact, f64::NEG_INFINITY);
        self.phase = if self.is_penalised() { Phase::Penalty } else { Phase::Likelihood };
        self.secants.skip();
    }

    /// Moves to the tried point if it is no lower, and otherwise halves the step.
    fn accept(&mut self, system: Option<System>, penalty: f64) -> Option<System> {
        let height = |system: &System| penalty * system.log_determinant - system.loss;
        let rounding = 1e-9 + 1e-12 * self.height.abs() + self.fidelity.jump();
        let Some(system) = system.filter(|system| height(system) >= self.height - rounding) else {
            self.step.iter_mut().for_each(|part| *part *= 0.5);
            self.secants.forget();
            return None;
        };
        add_scaled(&mut self.base, 1.0, &self.step);
        self.step.fill(0.0);
        self.height = height(&system);
        Some(system)
    }

    fn newton(&mut self, system: &System) -> Option<Estimate> {
        let whitened = system.root.times(&system.score);
        let step = system.root.transposed_times(&whitened);
        let (beta, change, se) = (last(&self.base), last(&step), system.se());
        let decrement = dot(&whitened, &whitened).sqrt() + system.own_decrement;
        let converged = decrement <= self.tolerated_decrement(system);
        let is_within = (beta + change).abs() <= ML_LIMIT && se <= ML_LIMIT;
        if converged && (is_within || self.fidelity == Fidelity::Rough) {
            return Some(wald(beta + change, se, Method::MaximumLikelihood));
        }
        // The profile likelihood is concave, so if it still rises beyond the limit, no maximum lies
        // within. Its slope is known up to the square of what the other coefficients have left to go.
        let others = &whitened[..whitened.len() - 1];
        let unsettled = dot(others, others).sqrt() + system.own_decrement;
        let doubt = 10.0 * unsettled * unsettled * se * se + self.fidelity.jump();
        let escapes = beta.abs() >= ML_LIMIT && unsettled < 0.1 && change * beta.signum() > doubt;
        let too_flat = decrement * se < 0.01 && se > 1.1 * ML_LIMIT;
        if converged || escapes || too_flat {
            self.restart_penalised();
        } else {
            self.set_step(system, &step);
        }
        None
    }

    fn firth(&mut self, fisher: &System, penalised: &System) -> Option<Estimate> {
        let shared = &self.base[self.base.len() - penalised.score.len()..];
        let step = self.secants.step(shared, penalised);
        let decrement = penalised.length_of(&step) + penalised.own_decrement;
        if decrement < self.least_decrement {
            (self.least_decrement, self.last_progress) = (decrement, self.rounds);
        }
        // A climb that has taken long is converging slowly, and has many such steps still to go.
        let remaining = decrement * (f64::from(self.rounds) / 20.0).max(1.0);
        let stalled = self.rounds > self.last_progress + STALLED_ROUNDS;
        let converged = remaining <= self.tolerated_decrement(fisher)
            || (stalled && decrement * fisher.se() <= STALLED_TOLERANCE);
        if converged {
            return Some(wald(last(&self.base) + last(&step), fisher.se(), Method::Firth));
        }
        self.set_step(penalised, &step);
        // Exact symmetry, as at a site of one case and one control, can hold the climb on a saddle.
        add_scaled(&mut self.step, NUDGE * decrement.min(1.0), &penalised.askew());
        None
    }

    /// The Newton decrement bounds the error of BETA in standard errors, and roughly that of SE.
    fn tolerated_decrement(&self, system: &System) -> f64 {
        let tolerance = if self.is_penalised() { FIRTH_TOLERANCE } else { ML_TOLERANCE };
        (tolerance / system.se()).clamp(NOISE_FLOOR, 1e-5)
    }

    /// With a rare trait Newton's step can overshoot by hundreds, and Firth's objective can have
    /// several maxima, of which the nearest is wanted. So BETA moves by bounded steps.
    fn set_step(&mut self, system: &System, shared: &[f64]) {
        let stride = if self.is_penalised() { 1.0 } else { 2.5 };
        let reach = (stride / self.column.length.min(1.0)).max(0.5 * last(&self.base).abs());
        let shrink = (reach / last(shared).abs()).min(1.0);
        self.step = system.with_own_step(shared);
        self.step.iter_mut().for_each(|part| *part *= shrink);
    }

    fn restart_penalised(&mut self) {
        let restarted =
            Self::with(self.fidelity.afresh(), self.column.clone(), vec![0.0; self.base.len()]);
        *self = Self { phase: Phase::Penalty, width: self.width, ..restarted };
    }
}

/// The genotype's coordinate.
fn last(coefficients: &[f64]) -> f64 {
    coefficients[coefficients.len() - 1]
}

pub(super) fn wald(beta: f64, se: f64, method: Method) -> Estimate {
    Estimate { beta, se, log10p: normal_log10p(beta / se), method }
}
