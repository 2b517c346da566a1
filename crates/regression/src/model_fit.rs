//! The part of a null fit that belongs to one kind of model.

use cofit_core::{Columns, Family, ModelKind, SecureSum};

use crate::{CoxError, CoxNull, NullModel};

/// The kind of a scan's model, with whatever it needs beyond the [`NullModel`].
///
/// Every model starts from the linear or logistic fit of its trait, which fixes the design's columns and on which
/// the disclosure checks rest.
#[derive(Clone)]
pub enum ModelFit {
    /// Linear regression.
    Linear,
    /// Logistic regression.
    Logistic,
    /// Cox regression, with its null fit.
    Cox(CoxNull),
}

/// The reason why a [`ModelFit`] could not be made.
#[derive(Debug, thiserror::Error)]
pub enum ModelFitError {
    /// A Cox model has no null fit that may be used.
    #[error(transparent)]
    Cox(#[from] CoxError),
}

impl ModelFitError {
    /// Returns whether a disclosure rule is the cause.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Cox(CoxError::NotShared) => true,
            Self::Cox(CoxError::NoMaximum) => false,
        }
    }
}

impl ModelFit {
    /// Completes the null fit of a model of this `kind`, together with the other sites. `null` must be the fit to
    /// `columns`, and `has_checks` says whether the policy has disclosure checks.
    ///
    /// # Errors
    ///
    /// Fails at all sites alike if the model has no maximum, or a check refuses it.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
    pub async fn new(
        kind: ModelKind,
        (null, columns): (&NullModel, &Columns),
        has_checks: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Self, ModelFitError> {
        Ok(match kind {
            ModelKind::Linear => Self::Linear,
            ModelKind::Logistic => Self::Logistic,
            ModelKind::Cox => Self::Cox(CoxNull::fit(null, columns, has_checks, sum).await?),
        })
    }

    /// Returns the model that a plan describes by its trait's family and its Cox fit.
    pub(crate) fn of_plan(family: Family, cox: Option<CoxNull>) -> Self {
        match (cox, family) {
            (Some(null), _) => Self::Cox(null),
            (None, Family::Linear) => Self::Linear,
            (None, Family::Logistic) => Self::Logistic,
        }
    }

    /// Returns the null fit, if the model is Cox's.
    pub fn cox(&self) -> Option<&CoxNull> {
        if let Self::Cox(null) = self { Some(null) } else { None }
    }
}
