//! How far people stand out in the whitened design, for the error bounds of light rounds.
//!
//! A person's leverage is the squared length of their row, with the site's own intercept if it has
//! one. Only three pooled moments are opened, once per scan.

use cofit_core::SecureSum;
use serde::{Deserialize, Serialize};

use super::add;
use crate::SiteModel;
use crate::linalg::{dot, total};

/// A sum of such high powers is a little above the largest, and can be pooled as a maximum cannot.
const POWER: f64 = 12.0;
/// The most that a site adds to that sum. Beyond it the longest row counts as infinite.
const MOST: f64 = 1e65;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leverage {
    /// The sum of the null weights.
    pub weight: f64,
    /// Σ w leverage².
    pub kurtosis: f64,
    /// A bound on the length of anybody's covariates.
    pub longest: f64,
}

impl Leverage {
    pub async fn pooled(model: &SiteModel, sum: &mut impl SecureSum) -> Self {
        let (design, weights) = (model.design(), model.design().null_weights());
        let mut squares = vec![0.0; weights.len()];
        for column in &design.columns[1..] {
            squares.iter_mut().zip(column).for_each(|(square, value)| *square += value * value);
        }
        let constant = design.constant_leverage(total(&weights));
        let leverages: Vec<f64> =
            squares.iter().map(|square| (square + constant).powi(2)).collect();
        let mine = vec![total(&weights), dot(&weights, &leverages).min(MOST)];
        let (weight, kurtosis) = match add(sum, mine).await[..] {
            [weight, kurtosis] => (weight, kurtosis),
            _ => unreachable!("the length was checked"),
        };
        // In this unit an ordinary row's square is near 1.
        let unit = design.columns.len() as f64 / weight;
        squares.iter_mut().for_each(|square| *square = (*square / unit).powi(POWER as i32));
        let powers = add(sum, vec![total(&squares).min(MOST)]).await[0];
        let longest = (unit * libm::pow(powers, 1.0 / POWER)).sqrt();
        Self { weight, kurtosis, longest: if powers < MOST { longest } else { 1e100 } }
    }

    /// A bound on the length of anybody's whole row. The kurtosis is at least an intercept's part.
    pub fn longest_row(&self) -> f64 {
        (self.longest * self.longest + self.kurtosis).sqrt()
    }
}
