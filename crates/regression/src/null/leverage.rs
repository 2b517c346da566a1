//! Pooled moments of the samples' leverages, which the error bounds of profile rounds need.
//!
//! A sample's leverage is the squared length of its row in the whitened design, including the
//! site's own intercept if it has one. Only three pooled moments are revealed, once per scan.

use cofit_core::SecureSum;
use serde::{Deserialize, Serialize};

use super::add;
use crate::SiteModel;
use crate::linalg::{dot, total};

/// A secure sum cannot compute a maximum, so the largest squared row length is bounded by the
/// p-norm with this p. A higher power would be tighter but would overflow sooner.
const NORM_POWER: f64 = 12.0;
/// The most that one site adds to a moment, which keeps the secure sum in range. If the total of
/// the powers reaches it, the longest row is treated as infinite.
const MAX_SITE_SUM: f64 = 1e65;

/// The pooled moments of the leverages at the null fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LeverageMoments {
    /// The sum of the null weights.
    pub weight: f64,
    /// The sum Σ w leverage².
    pub kurtosis: f64,
    /// An upper bound on the length of any sample's covariates, without the intercept.
    pub longest: f64,
}

impl LeverageMoments {
    /// Computes the moments in two rounds.
    pub(crate) async fn pooled(model: &SiteModel, sum: &mut impl SecureSum) -> Self {
        let (design, weights) = (model.design(), model.design().null_weights());
        let mut squares = vec![0.0; weights.len()];
        for column in &design.columns[1..] {
            squares.iter_mut().zip(column).for_each(|(square, value)| *square += value * value);
        }
        let constant = design.constant_leverage(total(&weights));
        let leverages: Vec<f64> =
            squares.iter().map(|square| (square + constant).powi(2)).collect();
        let mine = vec![total(&weights), dot(&weights, &leverages).min(MAX_SITE_SUM)];
        let (weight, kurtosis) = match add(sum, mine).await[..] {
            [weight, kurtosis] => (weight, kurtosis),
            _ => unreachable!("the length was checked"),
        };
        // In this unit an ordinary row's square is near 1.
        let unit = design.columns.len() as f64 / weight;
        squares.iter_mut().for_each(|square| *square = (*square / unit).powi(NORM_POWER as i32));
        let powers = add(sum, vec![total(&squares).min(MAX_SITE_SUM)]).await[0];
        let longest = (unit * libm::pow(powers, 1.0 / NORM_POWER)).sqrt();
        Self { weight, kurtosis, longest: if powers < MAX_SITE_SUM { longest } else { 1e100 } }
    }

    /// Returns an upper bound on the length of any sample's row, with the intercept. It uses that
    /// `kurtosis` is at least the intercept's part of the leverage.
    pub(crate) fn longest_row(&self) -> f64 {
        (self.longest * self.longest + self.kurtosis).sqrt()
    }
}
