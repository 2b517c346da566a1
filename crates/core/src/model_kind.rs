//! The kinds of regression, and the properties by which the rest of the program tells them apart.

use crate::{Analysis, Family};

/// The regression that gives a scan's rows.
///
/// It is not stored. A request has the [`Family`] of its trait, and the options that a model adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModelKind {
    /// Least squares, for a quantitative trait.
    Linear,
    /// Logistic regression, for cases and controls.
    Logistic,
    /// Cox's proportional hazards, for the time to an event.
    Cox,
}

impl ModelKind {
    /// Returns the value of `--model`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Linear => "linear",
            Self::Logistic => "logistic",
            Self::Cox => "cox",
        }
    }
}

impl Family {
    /// Returns whether the trait's values are 0 and 1, and not any numbers.
    #[inline(always)]
    pub fn is_binary(self) -> bool {
        match self {
            Self::Logistic => true,
            Self::Linear => false,
        }
    }

    /// Returns whether the trait's values are measurements, whose null model is fitted by least squares.
    #[inline(always)]
    pub fn is_quantitative(self) -> bool {
        match self {
            Self::Logistic => false,
            Self::Linear => true,
        }
    }
}

impl Analysis {
    /// Returns the regression that the analysis asks for, given its trait's `family`.
    pub fn model_kind(&self, family: Family) -> ModelKind {
        match family {
            Family::Logistic if self.is_cox() => ModelKind::Cox,
            Family::Logistic => ModelKind::Logistic,
            Family::Linear => ModelKind::Linear,
        }
    }
}
