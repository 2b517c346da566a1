//! Defines a *fit*, which is a scan of no variants, and reads any scan's covariates' estimates from its plan.

use cofit_core::Estimate;

use crate::rounding::rounded_estimate;
use crate::{Admitted, Cohort, ScanRequest};

/// The log-likelihood is a multiple of one over this.
const LIKELIHOOD_STEPS: f64 = 1e7;

/// The model without a variant, rounded as rows are.
pub struct Fit {
    /// The name and any estimate of each shared covariate, each further level and each conditioning variant.
    pub terms: Vec<(String, Option<Estimate>)>,
    /// The people.
    pub cohort: Cohort,
    /// The log-likelihood, which is the partial one in a Cox model.
    pub log_likelihood: Option<f64>,
    /// The residual degrees of freedom.
    pub freedom: u32,
    /// Whether the estimates are log hazard ratios.
    pub is_cox: bool,
}

impl ScanRequest {
    /// Returns whether this asks only for the model without a variant, and so ends with its plan.
    pub fn is_fit(&self) -> bool {
        self.variants.count() == 0 && !self.dry_run
    }
}

impl Admitted {
    /// Returns the plan's null fit, which has no offsets.
    pub fn fit(&self) -> Fit {
        let (model, null, cox) =
            (&self.recipe.model, &self.null_model, self.details.0.cox.as_ref());
        let analysis = model.analysis();
        let levels = analysis.categorical.iter().zip(model.levels()).flat_map(|(name, levels)| {
            levels.iter().skip(1).map(move |level| format!("{name}={level}"))
        });
        let variants = analysis.conditioning.iter().map(|it| it.name.clone());
        let names =
            Vec::from_iter(analysis.covariates.iter().cloned().chain(levels).chain(variants));
        let freedom = null.residual_freedom() + 1;
        let estimates = null.terms(names.len(), cox).into_iter();
        let estimates = estimates.map(|it| rounded_estimate(it?, freedom));
        let rounded = |value: f64| (value * LIKELIHOOD_STEPS).round() / LIKELIHOOD_STEPS;
        Fit {
            terms: names.into_iter().zip(estimates).collect(),
            cohort: self.cohort(),
            log_likelihood: null.log_likelihood(cox).map(rounded),
            freedom,
            is_cox: cox.is_some(),
        }
    }
}
