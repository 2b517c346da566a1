//! One variant's way up the likelihood, and up Firth's penalised one if that has no usable maximum.
//!
//! Every decision here reads totals only. A site's own intercept rides along in the coefficients.

use cofit_core::{Estimate, Method, Outcome};

use super::anchor::{Anchors, Request};
use super::calls::Column;
use super::fidelity::{Fidelity, Stage};
use super::secant::Secants;
use super::system::{self, System};
use crate::fixed::{Format, Width};
use crate::linalg::{PackedTriangle, add_scaled, dot};
use crate::tails::normal_log10p;
use crate::{Evaluation, NewtonPoint, NullModel, SiteModel};

/// Maximum likelihood is the method while |BETA| and SE are at most this.
const ML_LIMIT: f64 = 5.0;
/// A climb ends when the step that is left is this small, in the units of BETA.
const ML_TOLERANCE: f64 = 1e-8;
const FIRTH_TOLERANCE: f64 = 2e-9;
/// A rare variant's last steps visit everybody, and cost more than all before them.
const RARE_TOLERANCE: f64 = 2e-8;
/// A rough climb ends at steps this short, in standard errors.
const ROUGH_DECREMENT: f64 = 3e-6;
/// A climb is far from the top while its steps are longer than this, in standard errors.
const FAR: f64 = 1e-2;
/// What is still published when rounding keeps the steps from getting any smaller.
const STALLED_TOLERANCE: f64 = 1e-7;
const STALLED_ROUNDS: u32 = 40;
/// Steps shorter than this, in standard errors, are lost in the rounding of the sums.
const NOISE_FLOOR: f64 = 1e-12;
/// How far each of Firth's steps is pushed aside, relative to its length.
const NUDGE: f64 = 1e-4;
/// The covariates may always move by this share of their way so far, or of a standard error.
const CRAWL: f64 = 0.05;
/// An SE this many times its earlier self, and above this, is worth a change of column.
const SE_GROWTH: f64 = 30.0;
/// Firth's climb is plain Fisher scoring while its steps are longer than this, in standard errors,
const SCORING_ABOVE: f64 = 0.5;
/// but not for longer than this, since scoring can swing about a maximum for ever.
const MAX_SCORING_ROUNDS: u32 = 400;
const MAX_ML_ROUNDS: u32 = 100;
const MAX_FIRTH_ROUNDS: u32 = 6000;

pub(crate) struct Climb {
    pub column: Column,
    width: Width,
    /// While a rough climb is far from the top, half words will do for most of the information.
    is_far: bool,
    phase: Phase,
    fidelity: Fidelity,
    anchors: Anchors,
    rounds: u32,
    /// The best point so far, as a departure from the null fit, and the objective there.
    base: Vec<f64>,
    height: f64,
    /// From `base` to the point being tried.
    step: Vec<f64>,
    secants: Secants,
    /// While Firth's climb is Fisher scoring, this site's information in the last round.
    scoring: Option<PackedTriangle>,
    /// The shortest of Firth's steps so far, and its round.
    least_decrement: f64,
    last_progress: u32,
    /// The SE in Firth's climb when the column was last set.
    column_se: Option<f64>,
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
    pub fn new(model: &SiteModel, mut column: Column, mut start: Vec<f64>) -> Self {
        Self::with(Fidelity::at_first(model, &mut column, &mut start), column, start)
    }

    fn with(fidelity: Fidelity, column: Column, start: Vec<f64>) -> Self {
        Self {
            column,
            fidelity,
            anchors: Anchors::default(),
            width: Width::Narrow,
            is_far: fidelity.is_rough(),
            phase: Phase::Likelihood,
            rounds: 0,
            base: vec![0.0; start.len()],
            height: f64::NEG_INFINITY,
            step: start,
            secants: Secants::default(),
            scoring: Some(PackedTriangle::default()),
            least_decrement: f64::INFINITY,
            last_progress: 0,
            column_se: None,
        }
    }

    pub fn is_penalised(&self) -> bool {
        !matches!(self.phase, Phase::Likelihood)
    }

    pub fn format(&self, null: &NullModel, site_count: usize) -> Format {
        match self.is_far {
            true => system::coarse_format(null, self.column.length, site_count),
            false => system::format(null, self.column.length, self.width, site_count),
        }
    }

    /// What the next round must evaluate.
    pub(super) fn request(&mut self) -> Request<'_> {
        let mut coefficients = self.base.clone();
        add_scaled(&mut coefficients, 1.0, &self.step);
        let hat_root = match &self.phase {
            Phase::PenalisedScore(fisher) => Some(fisher.hat_root()),
            _ => None,
        };
        let (genotype, fidelity) = (self.column.genotype.clone(), self.fidelity);
        let point = NewtonPoint {
            genotype,
            coefficients,
            hat_root,
            series_radius: fidelity.series_radius(),
        };
        Request { variant: self.column.variant, point, fidelity, anchors: &mut self.anchors }
    }

    /// Which of several maxima a climb reaches depends on the matrix that turns its scores into
    /// steps, and the usual one is Fisher's. So that stands in for the penalised round's, at first.
    pub(super) fn choose_information(&mut self, evaluation: &mut Evaluation) {
        match (&self.phase, &mut self.scoring) {
            (Phase::Penalty, Some(fisher)) => fisher.clone_from(&evaluation.information),
            (Phase::PenalisedScore(_), Some(fisher)) => evaluation.information.clone_from(fisher),
            _ => {}
        }
    }

    /// Takes in the round at [`Self::request`], and returns the outcome once there is one.
    pub fn advance(&mut self, null: &NullModel, system: Option<System>) -> Option<Outcome> {
        self.rounds += 1;
        if self.refine(system.as_ref()) {
            return None;
        }
        let se = system.as_ref().map_or(f64::MAX, System::se);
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
                if let Some(fisher) = self.accept(system, 0.5)
                    && !self.recentre(null, &fisher)
                {
                    self.phase = Phase::PenalisedScore(Box::new(fisher));
                }
                None
            }
            Phase::PenalisedScore(fisher) => {
                system.and_then(|system| self.firth(null, &fisher, &system))
            }
        };
        let is_over = estimate.is_some() || self.rounds >= Fidelity::MOST_ROUGH_ROUNDS;
        if is_over && self.fidelity.is_rough() {
            self.turn_exact(se);
            return None;
        }
        let calls = self.column.calls;
        let exhausted = (self.rounds >= MAX_FIRTH_ROUNDS).then_some(Outcome::NoConvergence(calls));
        estimate.map(|estimate| Outcome::Fitted(calls, estimate)).or(exhausted)
    }

    /// Gives later rounds more bits if this one was short of them. Says whether to repeat it.
    fn refine(&mut self, system: Option<&System>) -> bool {
        if self.is_far {
            self.is_far = system.is_some_and(|system| system.rounding < FAR);
            return system.is_none();
        }
        let too_coarse =
            |system: &System| system.rounding > 0.25 * self.tolerated_decrement(system);
        let widens = self.width == Width::Narrow && system.is_none_or(too_coarse);
        if widens {
            self.width = Width::Wide;
        }
        widens
    }

    /// Under separation the carriers lose their weight, and the information is the little that
    /// the others' sums leave after cancelling. So once the SE has grown, the column is replaced by
    /// its residual under the present weights. Says whether it was.
    fn recentre(&mut self, null: &NullModel, fisher: &System) -> bool {
        let before = *self.column_se.get_or_insert(fisher.se());
        if self.fidelity.stage != Stage::Plain || fisher.se() < SE_GROWTH * before.max(1.0) {
            return false;
        }
        let (more, beta) = (fisher.projection_coefficients(), last(&self.base));
        let projection_coefficients = &mut self.column.genotype.projection_coefficients;
        projection_coefficients.resize(more.len(), 0.0);
        add_scaled(projection_coefficients, 1.0, &more);
        add_scaled(&mut self.base, beta, &more);
        // A site's own part is a mean of what the shared parts leave, so no more than its largest.
        let shared = projection_coefficients[null.own_columns()..].iter().zip(&null.lengths);
        let from_shared: f64 = shared.map(|(part, length)| part.abs() * length).sum();
        self.column.length = (4.0 + 2.0 * from_shared) * f64::from(null.people()).sqrt();
        (self.width, self.height, self.secants) =
            (Width::Wide, f64::NEG_INFINITY, Secants::default());
        (self.column_se, self.least_decrement) = (Some(fisher.se()), f64::INFINITY);
        true
    }

    /// Goes on from here, with an objective that differs a little from the rough one.
    fn turn_exact(&mut self, se: f64) {
        (self.fidelity, self.height, self.is_far) =
            (self.fidelity.exact(se), f64::NEG_INFINITY, false);
        self.least_decrement = f64::INFINITY;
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
        self.is_far &= decrement > FAR;
        let converged = decrement <= self.tolerated_decrement(system);
        let is_within = (beta + change).abs() <= ML_LIMIT && se <= ML_LIMIT;
        if converged && (is_within || self.fidelity.is_rough()) {
            self.set_step(system, &step);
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

    fn firth(&mut self, null: &NullModel, fisher: &System, penalised: &System) -> Option<Estimate> {
        let shared = &self.base[self.base.len() - penalised.score.len()..];
        let mut step = penalised.root.squared_times(&penalised.score);
        let is_scoring =
            penalised.length_of(&step) > SCORING_ABOVE && self.rounds < MAX_SCORING_ROUNDS;
        if self.scoring.is_some() {
            self.secants = Secants::default();
        } else {
            step = self.secants.step(shared, penalised);
        }
        self.scoring = is_scoring.then(PackedTriangle::default);
        let decrement = penalised.length_of(&step) + penalised.own_decrement;
        self.is_far &= decrement > FAR;
        if decrement < self.least_decrement {
            (self.least_decrement, self.last_progress) = (decrement, self.rounds);
        }
        // A climb that has taken long is converging slowly, and has many such steps still to go.
        let remaining = decrement * (f64::from(self.rounds) / 20.0).max(1.0);
        let stalled = self.rounds > self.last_progress + STALLED_ROUNDS;
        let converged = remaining <= self.tolerated_decrement(fisher)
            || (stalled && decrement * fisher.se() <= STALLED_TOLERANCE);
        let share = self.set_step(penalised, &step);
        if converged {
            return Some(wald(last(&self.base) + last(&step), fisher.se(), Method::Firth));
        }
        let taken = decrement * share * self.spare_outliers(null);
        // Exact symmetry, as at a site of one case and one control, can hold the climb on a saddle.
        add_scaled(&mut self.step, NUDGE * taken.min(1.0), &penalised.askew());
        None
    }

    /// The Newton decrement bounds the error of BETA in standard errors, and roughly that of SE.
    fn tolerated_decrement(&self, system: &System) -> f64 {
        let tolerance = match self.fidelity.stage {
            Stage::Plain if self.is_penalised() => FIRTH_TOLERANCE,
            Stage::Plain => ML_TOLERANCE,
            Stage::Exact { .. } => RARE_TOLERANCE,
            Stage::Rough => return ROUGH_DECREMENT,
        };
        (tolerance / system.se()).clamp(NOISE_FLOOR, 1e-5)
    }

    /// With a rare trait Newton's step can overshoot by hundreds, and Firth's objective can have
    /// several maxima, of which the nearest is wanted. So BETA moves by bounded steps.
    /// Returns the share of the step that is taken.
    fn set_step(&mut self, system: &System, shared: &[f64]) -> f64 {
        let (stride, share) = if self.is_penalised() { (0.5, 0.1) } else { (2.5, 0.5) };
        let reach = (stride / self.column.length.min(1.0)).max(share * last(&self.base).abs());
        let shrink = (reach / last(shared).abs()).min(1.0);
        self.step = system.with_own_step(shared);
        self.step.iter_mut().for_each(|part| *part *= shrink);
        shrink
    }

    /// The penalty pulls hard on someone whose covariates are far out, and a whole step can throw
    /// them over to another maximum while the genotype's gain hides the loss. So the covariates move
    /// nobody's log odds by more than 1, unless that would make the climb crawl. Returns the share
    /// of the step that is left.
    fn spare_outliers(&mut self, null: &NullModel) -> f64 {
        let length = |coefficients: &[f64]| {
            let covariates = &coefficients[1..coefficients.len() - 1];
            dot(covariates, covariates).sqrt()
        };
        let reach = null.leverage.longest.recip().max(CRAWL * length(&self.base).max(1.0));
        let shrink = if length(&self.step) > reach { reach / length(&self.step) } else { 1.0 };
        self.step.iter_mut().for_each(|part| *part *= shrink);
        shrink
    }

    pub fn restart_penalised(&mut self) {
        let restarted =
            Self::with(self.fidelity.afresh(), self.column.clone(), vec![0.0; self.base.len()]);
        let width = if restarted.is_far { Width::Narrow } else { self.width };
        *self = Self { phase: Phase::Penalty, width, ..restarted };
    }
}

/// The genotype's coordinate.
fn last(coefficients: &[f64]) -> f64 {
    coefficients[coefficients.len() - 1]
}

pub(super) fn wald(beta: f64, se: f64, method: Method) -> Estimate {
    Estimate { beta, se, log10p: normal_log10p(beta / se), method }
}
