//! Solves ridge equations by the method of conjugate gradients (Hestenes and Stiefel 1952).

use cofit_regression::linalg::{add_scaled, dot};

/// A system is solved once its residual is this share of its right side. Derived: the offsets are then
/// within 1e-5 residual standard deviations of a dense solve's.
const TOLERANCE: f64 = 1e-6;
/// The most steps. Any offsets give an exact scan, so stopping here only costs some power.
const MAX_STEPS: usize = 100;

/// The state of one system (A + penalty I) x = b, whose caller multiplies by A.
pub(super) struct RidgeSystem {
    pub solution: Vec<f64>,
    /// The vector to multiply by A next.
    pub direction: Vec<f64>,
    residual: Vec<f64>,
    penalty: f64,
    max_squares: f64,
    pub steps: usize,
}

impl RidgeSystem {
    pub(super) fn new(right_side: Vec<f64>, penalty: f64) -> Self {
        let max_squares = TOLERANCE * TOLERANCE * dot(&right_side, &right_side);
        let (solution, direction) = (vec![0.0; right_side.len()], right_side.clone());
        Self { solution, direction, residual: right_side, penalty, max_squares, steps: 0 }
    }

    pub(super) fn needs_a_step(&self) -> bool {
        self.steps < MAX_STEPS && dot(&self.residual, &self.residual) > self.max_squares
    }

    /// Takes a step if one is needed, given the `product` of A and the direction.
    pub(super) fn step(&mut self, mut product: Vec<f64>) {
        if !self.needs_a_step() {
            return;
        }
        add_scaled(&mut product, self.penalty, &self.direction);
        let before = dot(&self.residual, &self.residual);
        let length = before / dot(&self.direction, &product);
        add_scaled(&mut self.solution, length, &self.direction);
        add_scaled(&mut self.residual, -length, &product);
        let kept = dot(&self.residual, &self.residual) / before;
        self.direction.iter_mut().zip(&self.residual).for_each(|(d, r)| *d = r + kept * *d);
        self.steps += 1;
    }
}
