use serde::{Deserialize, Serialize};

use crate::VariantIndex;

/// One variant's final result. Every site computes the same bits, and signs them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub variant: VariantIndex,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Fitted(CallStats, Estimate),
    /// The disclosure rules keep everything about this variant closed.
    Withheld,
    Collinear(CallStats),
    NoConvergence(CallStats),
}

/// The analysed people who have a dosage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallStats {
    pub people: u32,
    pub alt_frequency: f64,
    /// The imputation quality, if the scan asked for it.
    pub info: Option<f64>,
}

/// The effect of one copy of ALT.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    pub beta: f64,
    pub se: f64,
    /// -log10 p.
    pub log10p: f64,
    pub method: Method,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    MaximumLikelihood,
    Firth,
    LeastSquares,
}
