//! Climbs Firth's objective a second time, in the damped steps of the reference fit by R's brglm2.
//!
//! The model fixes no length for the steps of Fisher scoring. So where these settle at another maximum
//! than the arbitrarily short steps of [`super::trace`], the climb has no single end, and the row has
//! no estimate. Steps that never settle, or that leap to below their start and so are no climb, have no
//! end that could contradict the first.
//!
//! The shares and limits are those of `tests/oracle/firth.R`.

use super::super::likelihood_ratio::Maximum;
use super::super::limits::{
    FIRST_DAMPED_SHARES, HIGHER_MAXIMUM_GAIN, LATER_DAMPED_SHARES, MAX_DAMPED_TIME,
    PERTURBATION_SHARE, SAME_END_DISTANCE_SE, SETTLED_STEP_SE, STEPS_PER_FIRST_SHARE,
};
use super::super::system::NewtonSystem;
use super::trace::Verdict;
use super::{NewtonFit, NewtonPhase, last};
use crate::linalg::add_scaled;

/// The state of the climb in damped steps.
pub(super) struct DampedClimb {
    /// The end of the climb in arbitrarily short steps.
    end: Maximum,
    /// The index of the later steps' share in [`LATER_DAMPED_SHARES`].
    attempt: usize,
    step_count: usize,
    /// The objective at the null fit.
    start: Option<f64>,
}

impl DampedClimb {
    /// Returns the share to take of the next step, or `None` if there have been too many.
    fn next_share(&mut self) -> Option<f64> {
        let first = FIRST_DAMPED_SHARES.get(self.step_count / STEPS_PER_FIRST_SHARE);
        let share = *first.unwrap_or(&LATER_DAMPED_SHARES[self.attempt]);
        self.step_count += 1;
        (share * self.step_count as f64 <= MAX_DAMPED_TIME).then_some(share)
    }

    /// Records the objective at the next point, and returns whether it is below that at the start.
    fn has_fallen(&mut self, objective: f64) -> bool {
        let start = *self.start.get_or_insert(objective);
        objective < start - 1e-6 - 1e-11 * start.abs()
    }
}

impl NewtonFit {
    /// Restarts the present climb from the null fit, to see whether damped steps also reach `end`.
    /// After the last attempt, `end` stands.
    pub(super) fn start_damped_climb(&mut self, end: Maximum, attempt: usize) -> Verdict {
        if attempt == LATER_DAMPED_SHARES.len() {
            return Verdict::Confirmed(end);
        }
        self.restart_exactly();
        let climb = DampedClimb { end, attempt, step_count: 0, start: None };
        self.damped_climb = Some(Box::new(climb));
        Verdict::Pending
    }

    /// Uses one of the two rounds of a damped step.
    pub(super) fn take_damped_step(&mut self, system: Option<NewtonSystem>) -> Verdict {
        let mut climb = self.damped_climb.take().expect("the fit takes damped steps");
        let (end, next_attempt) = (climb.end, climb.attempt + 1);
        let Some(system) = system else { return self.start_damped_climb(end, next_attempt) };
        if let NewtonPhase::Penalty = std::mem::replace(&mut self.phase, NewtonPhase::Penalty) {
            add_scaled(&mut self.best_point, 1.0, &self.step);
            self.step.fill(0.0);
            let objective = 0.5 * system.log_determinant - system.loss;
            if end.has_objective_of(Maximum { objective, ..end })
                && (last(&self.best_point) - end.beta).abs() <= SAME_END_DISTANCE_SE * end.se
            {
                return Verdict::Confirmed(end);
            }
            if objective > end.objective + HIGHER_MAXIMUM_GAIN {
                return Verdict::NoSingleEnd;
            }
            if climb.has_fallen(objective) {
                return self.start_damped_climb(end, next_attempt);
            }
            self.phase = NewtonPhase::PenalisedScore(Box::new(system));
        } else {
            let system = self.restricted(system);
            let shared = system.inverse_factor.squared_times(&system.score);
            let length = system.length_of(&shared) + system.local_decrement;
            if length <= SETTLED_STEP_SE {
                return Verdict::NoSingleEnd;
            }
            let Some(share) = climb.next_share() else {
                return self.start_damped_climb(end, next_attempt);
            };
            add_scaled(&mut self.step, share, &system.with_local_step(&shared));
            // Exact symmetry could hold the climb on a saddle point, which is no maximum.
            let push = PERTURBATION_SHARE * share * length.min(1.0);
            add_scaled(&mut self.step, push, &system.perturbation());
        }
        self.damped_climb = Some(climb);
        Verdict::Pending
    }
}
