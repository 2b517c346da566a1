//! Follows the path of Firth's climb, which is Fisher scoring in arbitrarily short steps.
//!
//! That path solves the differential equation dθ/dt = I⁻¹ U, where I is the Fisher information and U
//! the penalised score. It is integrated by the Runge-Kutta pair of Bogacki and Shampine (1989).
//!
//! The length of a step follows from the totals that every Newton-Raphson round has. A site's own
//! columns enter that choice only through the pooled decrement and log determinant.

use super::system::NewtonSystem;
use crate::linalg::add_scaled;

/// The weights of the velocities so far in the point of each later stage. The last row is the step.
const STAGE_WEIGHTS: [&[f64]; 3] = [&[0.5], &[0.0, 0.75], &[2.0 / 9.0, 1.0 / 3.0, 4.0 / 9.0]];
/// The weights of the four stages in the estimate of the error for each unit of time.
const ERROR_WEIGHTS: [f64; 4] = [-5.0 / 72.0, 1.0 / 12.0, 1.0 / 9.0, -1.0 / 8.0];
/// The longest step in time, where a whole step of Fisher scoring takes 1. Derived: the objective's
/// curvature is at most twice the information, and the method is stable well beyond that.
const MAX_TIME_STEP: f64 = 0.8;
/// Below this speed, in standard errors, the tolerance is absolute instead of relative. Tuned.
const MIN_RELATIVE_SPEED: f64 = 0.1;
/// The path is pushed aside by this multiple of its estimated error. Tuned.
const PUSH_PER_ERROR: f64 = 3.0;
/// It is also pushed along every axis, by this share of the tolerance, since exact symmetry can hold
/// it on a saddle point without any error. Tuned.
const PUSH_PER_TOLERANCE: f64 = 0.01;
/// A path whose speed ever falls more slowly than this may have passed a saddle point. On a
/// quadratic log-likelihood the rate is 1, and under separation 1/2. Tuned.
const MIN_DIRECT_RATE: f64 = 0.3;

/// The climb's velocity at one point.
struct Stage {
    /// The velocity of all of this site's coefficients.
    velocity: Vec<f64>,
    /// A pooled bound on the velocity's length, in standard errors.
    speed: f64,
    /// The part of `speed` that lies in the sites' own columns.
    local_speed: f64,
    log_determinant: f64,
}

/// The state of the integration between rounds.
pub(super) struct Flow {
    /// The largest error in the velocity, relative to the speed.
    tolerance: f64,
    /// The side to which the path is pushed, 1 or -1.
    side: f64,
    /// The stages of the present step. The first is at the last point of the path.
    stages: Vec<Stage>,
    time_step: f64,
    /// What is added to the velocity during the present step.
    push: Vec<f64>,
    /// The rate at which the speed fell in the last step, or zero before the first. Near a maximum,
    /// it tends to the objective's least curvature as a share of the information.
    pub rate: f64,
    /// Whether the speed has fallen steadily all along the path.
    pub is_direct: bool,
}

impl Flow {
    /// Starts a path, which is pushed to one `side` by more than its error.
    pub(super) fn new(tolerance: f64, side: f64) -> Self {
        let (stages, push, time_step) = (Vec::new(), Vec::new(), 2.0 * tolerance.sqrt());
        Self { tolerance, side, stages, time_step, push, rate: 0.0, is_direct: true }
    }

    /// Returns the speed at the path's last point, which must have been evaluated.
    pub(super) fn speed(&self) -> f64 {
        self.stages[0].speed
    }

    /// Forgets the velocities, because the coordinates have changed.
    pub(super) fn forget(&mut self) {
        self.stages.clear();
        self.push.clear();
    }

    /// Starts a shorter step, because a stage could not be evaluated. Returns whether there is a
    /// point to start from.
    pub(super) fn shorten(&mut self) -> bool {
        self.stages.truncate(1);
        self.time_step *= 0.25;
        !self.stages.is_empty()
    }

    /// Records the system at the point of [`Self::offset`], with the penalised score and the Fisher
    /// information. Returns whether that point is the path's next one.
    pub(super) fn record(&mut self, system: &NewtonSystem) -> bool {
        let shared = system.inverse_factor.squared_times(&system.score);
        self.stages.push(Stage {
            velocity: system.with_local_step(&shared),
            speed: system.length_of(&shared) + system.local_decrement,
            local_speed: system.local_decrement,
            log_determinant: system.log_determinant,
        });
        let [first, _, _, last] = &self.stages[..] else { return self.stages.len() == 1 };
        let mut error = self.combine(&ERROR_WEIGHTS);
        let error_in = |part: fn(&Stage) -> f64| {
            let terms = self.stages.iter().zip(ERROR_WEIGHTS);
            terms.map(|(stage, weight)| weight * part(stage)).sum::<f64>().abs()
        };
        let in_velocity = system.length_of(&error[error.len() - shared.len()..])
            + error_in(|stage| stage.local_speed);
        // The determinant follows the log odds of people with a high leverage, who can move far in
        // a small part of a standard error.
        let in_penalty = error_in(|stage| stage.log_determinant)
            / (3.0 + 3.0 * (last.log_determinant - first.log_determinant).abs());
        let least_speed = first.speed.min(last.speed);
        let excess =
            (in_velocity / (least_speed + MIN_RELATIVE_SPEED)).max(in_penalty) / self.tolerance;
        let is_accepted = excess <= 1.0;
        if is_accepted {
            self.rate = libm::log(first.speed / last.speed) / self.time_step;
            self.is_direct &= self.rate >= MIN_DIRECT_RATE;
            error.iter_mut().for_each(|part| *part *= self.side * PUSH_PER_ERROR);
            let along_axes = PUSH_PER_TOLERANCE * self.tolerance * least_speed.min(1.0);
            add_scaled(&mut error, self.side * along_axes, &system.perturbation());
            self.push = error;
            self.stages.swap(0, 3);
        }
        self.stages.truncate(1);
        let growth = if excess.is_nan() { 0.0 } else { 0.8 / excess.sqrt() };
        self.time_step = (self.time_step * growth.clamp(0.2, 1.6)).min(MAX_TIME_STEP);
        is_accepted
    }

    /// Returns the next point to evaluate, as a change from the path's last point. A new step moves β
    /// by at most about `max_beta_step`.
    pub(super) fn offset(&mut self, max_beta_step: f64) -> Vec<f64> {
        if let [first] = &self.stages[..] {
            let beta_speed = first.velocity[first.velocity.len() - 1].abs();
            self.time_step = self.time_step.min(max_beta_step / beta_speed);
        }
        let weights = STAGE_WEIGHTS[self.stages.len() - 1];
        let mut offset = self.combine(weights);
        add_scaled(&mut offset, weights.iter().sum(), &self.push);
        offset.iter_mut().for_each(|part| *part *= self.time_step);
        offset
    }

    /// Returns a weighted sum of the stages' velocities.
    fn combine(&self, weights: &[f64]) -> Vec<f64> {
        let mut sum = vec![0.0; self.stages[0].velocity.len()];
        for (stage, &weight) in self.stages.iter().zip(weights) {
            add_scaled(&mut sum, weight, &stage.velocity);
        }
        sum
    }
}
