//! A column with twice the digits of float64, for differences in which most digits cancel.

use crate::linalg::exact_sum;

/// Each value is the sum of its two parts, and `high` is the nearest float to it.
pub(super) struct PreciseColumn {
    pub high: Vec<f64>,
    pub low: Vec<f64>,
}

impl PreciseColumn {
    pub(super) fn new(high: Vec<f64>) -> Self {
        Self { low: vec![0.0; high.len()], high }
    }

    /// Adds one term to each value. A term has two parts too.
    pub(super) fn add(&mut self, terms: impl Iterator<Item = (f64, f64)>) {
        for ((high, low), term) in self.high.iter_mut().zip(&mut self.low).zip(terms) {
            let (sum, lost) = exact_sum(*high, term.0);
            (*high, *low) = exact_sum(sum, lost + (*low + term.1));
        }
    }

    pub(super) fn scale(&mut self, factor: f64) {
        for (high, low) in self.high.iter_mut().zip(&mut self.low) {
            let (product, rest) = times(factor, (high, low));
            (*high, *low) = exact_sum(product, rest);
        }
    }
}

/// Multiplies a value that has two parts.
pub(super) fn times(factor: f64, (high, low): (&f64, &f64)) -> (f64, f64) {
    let product = factor * high;
    (product, factor.mul_add(*high, -product) + factor * low)
}
