//! Speeds up Firth's fit with limited-memory BFGS (Nocedal 1980).
//!
//! The information matrix with weights w (1 + h) bounds the curvature of Firth's objective from
//! above. Its steps therefore never overshoot near the maximum, but converge only linearly. L-BFGS
//! starts from that matrix, and corrects it with the last few changes of the score.
//! `journal/firth.md` has the measurements.

use super::system::NewtonSystem;
use crate::linalg::{add_scaled, dot};

/// The number of correction pairs that are kept. Tuned for speed.
const MAX_PAIRS: usize = 6;
/// A step longer than this, in standard errors, says little about the curvature at its end, so it
/// clears the pairs. Tuned for speed.
const MAX_PAIR_STEP_SE: f64 = 0.5;

/// The history of one fit's steps and scores.
#[derive(Default)]
pub(crate) struct Lbfgs {
    /// The shared coefficients and the score at the previous point.
    last: Option<(Vec<f64>, Vec<f64>)>,
    /// The correction pairs, oldest first. Each is a step and the drop of the score over it.
    pairs: Vec<(Vec<f64>, Vec<f64>)>,
}

impl Lbfgs {
    /// Discards the correction pairs.
    pub(super) fn clear(&mut self) {
        self.pairs.clear();
    }

    /// Forms no pair from the next score, because it comes from a slightly different objective.
    pub(super) fn skip_next_pair(&mut self) {
        self.last = None;
    }

    /// Records the score at the point `at`, and returns the step from there, by the two-loop
    /// recursion.
    pub(super) fn step(&mut self, at: &[f64], system: &NewtonSystem) -> Vec<f64> {
        if let Some((before, mut score_drop)) =
            self.last.replace((at.to_vec(), system.score.clone()))
        {
            let step: Vec<f64> = at.iter().zip(before).map(|(now, then)| now - then).collect();
            add_scaled(&mut score_drop, -1.0, &system.score);
            self.add_pair(step, score_drop, system);
        }
        let mut score = system.score.clone();
        let mut weights = Vec::with_capacity(self.pairs.len());
        for (step, score_drop) in self.pairs.iter().rev() {
            let weight = dot(step, &score) / dot(step, score_drop);
            add_scaled(&mut score, -weight, score_drop);
            weights.push(weight);
        }
        let mut direction = system.inverse_factor.squared_times(&score);
        for ((step, score_drop), weight) in self.pairs.iter().zip(weights.into_iter().rev()) {
            let correction = weight - dot(score_drop, &direction) / dot(step, score_drop);
            add_scaled(&mut direction, correction, step);
        }
        direction
    }

    fn add_pair(&mut self, step: Vec<f64>, mut score_drop: Vec<f64>, system: &NewtonSystem) {
        let length = system.length_of(&step);
        if length > MAX_PAIR_STEP_SE || length == 0.0 {
            return self.clear();
        }
        if dot(&step, &score_drop) < 1e-3 * length * length {
            // The objective is not concave here. Assume a small positive curvature, which gives a
            // long step.
            self.clear();
            score_drop = system.factor.times(&system.factor.transposed_times(&step));
            score_drop.iter_mut().for_each(|part| *part *= 0.1);
        }
        if self.pairs.len() == MAX_PAIRS {
            self.pairs.remove(0);
        }
        self.pairs.push((step, score_drop));
    }
}
