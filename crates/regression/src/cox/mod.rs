//! Cox regression, stratified by site, with Breslow's ties and delayed entry (Cox 1972, Breslow 1974).
//!
//! Each site's partial likelihood depends on its own people alone, so the sites add only its value and its
//! derivatives, and no time leaves a site. The columns are those of the event's logistic null model, which
//! are whitened and have passed the disclosure tests. `batch/cox` fits the variants.

mod likelihood;
mod null;
mod resolution;

pub use self::likelihood::CoxDesign;
pub use self::null::{CoxError, CoxNull};

/// A step is halved if the loss rises by more than this. Tuned to exceed the rounding of the sums.
pub(crate) const MAX_LOSS_RISE: f64 = 1e-6;
