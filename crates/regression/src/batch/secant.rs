//! Limited-memory BFGS on top of a matrix that overstates the curvature.
//!
//! The information with weights w (1 + h) bounds the curvature of Firth's objective from above, so
//! its steps never overshoot near the maximum, but they converge only linearly. The last few
//! changes of the score say how much flatter the objective really is.

use super::system::System;
use crate::linalg::{add_scaled, dot};

const MEMORY: usize = 6;
/// A step longer than this, in standard errors, says little about the curvature where it ends.
const LOCAL: f64 = 0.5;

#[derive(Default)]
pub(crate) struct Secants {
    /// The shared coordinates and the score there, last time.
    last: Option<(Vec<f64>, Vec<f64>)>,
    /// Steps and how far the score fell over them, oldest first.
    pairs: Vec<(Vec<f64>, Vec<f64>)>,
}

impl Secants {
    pub fn forget(&mut self) {
        self.pairs.clear();
    }

    /// The next score comes from a slightly different objective, so it is not compared with the last.
    pub fn skip(&mut self) {
        self.last = None;
    }

    /// Learns from having arrived `at`, and returns the step from there.
    pub fn step(&mut self, at: &[f64], system: &System) -> Vec<f64> {
        if let Some((before, mut fall)) = self.last.replace((at.to_vec(), system.score.clone())) {
            let step: Vec<f64> = at.iter().zip(before).map(|(now, then)| now - then).collect();
            add_scaled(&mut fall, -1.0, &system.score);
            self.learn(step, fall, system);
        }
        let mut score = system.score.clone();
        let mut weights = Vec::with_capacity(self.pairs.len());
        for (step, fall) in self.pairs.iter().rev() {
            let weight = dot(step, &score) / dot(step, fall);
            add_scaled(&mut score, -weight, fall);
            weights.push(weight);
        }
        let mut direction = system.root.squared_times(&score);
        for ((step, fall), weight) in self.pairs.iter().zip(weights.into_iter().rev()) {
            let correction = weight - dot(fall, &direction) / dot(step, fall);
            add_scaled(&mut direction, correction, step);
        }
        direction
    }

    fn learn(&mut self, step: Vec<f64>, mut fall: Vec<f64>, system: &System) {
        let length = system.length_of(&step);
        if length > LOCAL || length == 0.0 {
            return self.forget();
        }
        if dot(&step, &fall) < 1e-3 * length * length {
            // The objective is not concave here. Stride on, as if it were merely flat.
            self.forget();
            fall = system.factor.times(&system.factor.transposed_times(&step));
            fall.iter_mut().for_each(|part| *part *= 0.1);
        }
        if self.pairs.len() == MEMORY {
            self.pairs.remove(0);
        }
        self.pairs.push((step, fall));
    }
}
