//! Finds the maximum of the profile log-likelihood's Taylor polynomial at the null fit.
//!
//! Everything here comes from pooled totals, so every site gets the same bits.

use cofit_core::{Estimate, Family, Method, Test};

use super::SharedFit;
use crate::NullModel;
use crate::batch::is_clear_of_covariates;
use crate::linalg::dot;
use crate::p_value::{normal_estimate, student_log10p};

/// The most Newton-Raphson steps on the polynomial. Derived: a root that can pass the bound needs
/// four.
const MAX_STEPS: usize = 8;
/// The polynomial is solved once a step is below this share of the standard error. Derived: the next
/// step would be of the order of its square.
const CONVERGED_STEP_SHARE: f64 = 1e-9;
/// A variant that leaves less than this share of a quantitative trait's variance gets the exact
/// projection, because the residual cancels. Tuned.
const MIN_UNEXPLAINED_SHARE: f64 = 0.1;
/// From this |β| or SE on, Newton-Raphson rounds decide between maximum likelihood and Firth's fit.
const MAX_BETA_OR_SE: f64 = 4.5;

/// One fit's totals, in which each site has eliminated its own columns.
pub(super) struct PooledSeries<'a> {
    pub moments: [f64; 3],
    pub cross: &'a [f64],
    pub slope: &'a [f64],
}

/// What the series says about one fit. A quantitative trait is on the design's scale.
#[derive(Clone, Copy)]
pub(crate) struct Solution {
    /// The profile information at the null fit, and its first two derivatives in β.
    pub moments: [f64; 3],
    /// The maximum of the polynomial, if it has one that may be published.
    pub maximum: Option<Maximum>,
}

/// The maximum of the polynomial.
#[derive(Clone, Copy)]
pub(crate) struct Maximum {
    pub beta: f64,
    pub se: f64,
    pub chisq: f64,
    /// The profile information there.
    pub information: f64,
}

impl Solution {
    /// Returns the solution, or `None` if the variant may be collinear with the covariates.
    pub(super) fn of(null: &NullModel, fit: &SharedFit, series: PooledSeries) -> Option<Self> {
        let PooledSeries { moments: [second, third, fourth], cross, slope } = series;
        let moments = [
            second - dot(cross, cross),
            third - 3.0 * dot(cross, slope),
            fourth - 3.0 * dot(slope, slope),
        ];
        let raw_squares = second + null.weight() * fit.mean.min(2.0 - fit.mean).powi(2);
        is_clear_of_covariates(moments[0], raw_squares, fit.length()).then(|| {
            let maximum = match null.family {
                Family::Linear => least_squares(null, fit.score, moments[0]),
                Family::Logistic => maximum_likelihood(null, fit.score, moments),
            };
            Self { moments, maximum }
        })
    }
}

fn least_squares(null: &NullModel, score: f64, information: f64) -> Option<Maximum> {
    let beta = score / information;
    let unexplained = 1.0 - beta * score;
    let se = null.standard_error(information) * unexplained.sqrt();
    let maximum = Maximum { beta, se, chisq: (beta / se) * (beta / se), information };
    (unexplained > MIN_UNEXPLAINED_SHARE).then_some(maximum)
}

fn maximum_likelihood(null: &NullModel, score: f64, moments: [f64; 3]) -> Option<Maximum> {
    let [second, third, fourth] = moments;
    let (mut beta, tolerance) = (score / second, CONVERGED_STEP_SHARE / second.sqrt());
    for _ in 0..MAX_STEPS {
        let information = second + beta * (third + beta * fourth / 2.0);
        let left = score - beta * (second + beta * (third / 2.0 + beta * fourth / 6.0));
        if left.abs() < tolerance * information {
            let se = 1.0 / information.sqrt();
            let loss = beta * (second / 2.0 + beta * (third / 6.0 + beta * fourth / 24.0));
            let chisq = match null.test {
                Test::Wald => beta * beta * information,
                Test::LikelihoodRatio => (2.0 * beta * (score - loss)).max(0.0),
            };
            let maximum = Maximum { beta, se, chisq, information };
            return (beta.abs().max(se) < MAX_BETA_OR_SE).then_some(maximum);
        }
        beta += left / information;
    }
    None
}

impl Maximum {
    /// Returns the estimate in the trait's own units.
    pub(super) fn estimate(&self, null: &NullModel) -> Estimate {
        let Self { beta, se, chisq, .. } = *self;
        match null.family {
            Family::Logistic => normal_estimate(beta, se, chisq, Method::MaximumLikelihood),
            Family::Linear => Estimate {
                beta: null.trait_unit() * beta,
                se: null.trait_unit() * se,
                chisq,
                log10p: student_log10p(beta / se, null.residual_freedom().into()),
                method: Method::LeastSquares,
            },
        }
    }
}
