//! Reads the shared covariates' estimates from a null fit. It takes no round, and uses only what a plan holds.
//!
//! The shared columns are orthonormal in a linear fit, and whitened by the information in a logistic one, both
//! after each site's own columns have been eliminated. So their coefficients are uncorrelated, and a covariate's
//! variance is a sum of squares over the columns that it is part of.

use cofit_core::{Estimate, Family, Method};

use super::NullModel;
use crate::CoxNull;
use crate::linalg::PackedTriangle;
use crate::p_value::{normal_log10p, student_log10p};

impl NullModel {
    /// Returns the estimate of each of the `contrasts`, with Wald's test or Student's. A contrast is the coefficient
    /// of one of so many `requested` covariates, less that of any other. One that was dropped as collinear counts as
    /// zero, and has no estimate by itself. A Cox model's are those of its `cox` fit.
    pub fn contrasts(
        &self,
        requested: usize,
        contrasts: &[(usize, Option<usize>)],
        cox: Option<&CoxNull>,
    ) -> Vec<Option<Estimate>> {
        let contrasted = |combination: &[f64]| {
            let raw = self.basis.on_raw_scales(combination, requested).split_off(1);
            contrasts.iter().map(move |&(one, other)| raw[one] - other.map_or(0.0, |it| raw[it]))
        };
        let (coefficients, root) = match cox {
            Some(cox) => cox.coefficients_and_covariance_root(),
            None => (&self.coefficients[..], PackedTriangle::identity(self.coefficients.len())),
        };
        let freedom = f64::from(self.residual_freedom() + 1);
        let (method, unit, deviation) = match self.family {
            Family::Linear => {
                (Method::LeastSquares, self.outcome_scale.spread, (self.loss / freedom).sqrt())
            }
            Family::Logistic => (Method::MaximumLikelihood, 1.0, 1.0),
        };
        let mut variances = vec![0.0; contrasts.len()];
        for row in 0..coefficients.len() {
            let mut direction = root.row(row).to_vec();
            direction.resize(coefficients.len(), 0.0);
            let parts = contrasted(&direction);
            variances.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part * part);
        }
        let estimate = |(beta, variance): (f64, f64)| {
            let (beta, se) = (unit * beta, unit * deviation * variance.sqrt());
            let log10p = match self.family {
                Family::Linear => student_log10p((beta / se).abs(), freedom),
                Family::Logistic => normal_log10p((beta / se).abs()),
            };
            (se > 0.0).then_some(Estimate { beta, se, chisq: (beta / se).powi(2), log10p, method })
        };
        contrasted(coefficients).zip(variances).map(estimate).collect()
    }

    /// Returns the fit's log-likelihood. A Cox model has the partial one of its `cox` fit, unless an earlier
    /// release made that.
    pub fn log_likelihood(&self, cox: Option<&CoxNull>) -> Option<f64> {
        let people = f64::from(self.samples);
        let variance = self.residual_length().powi(2) / people;
        match (cox, self.family) {
            (Some(cox), _) => cox.loss.map(|loss| -loss),
            (None, Family::Logistic) => Some(-self.loss),
            (None, Family::Linear) => {
                Some(-0.5 * people * (libm::log(std::f64::consts::TAU * variance) + 1.0))
            }
        }
    }
}
