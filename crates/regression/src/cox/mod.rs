//! Cox regression, stratified by site, with Breslow's ties and delayed entry (Cox 1972, Breslow 1974).
//!
//! Each site's partial likelihood depends on its own people alone, so the sites add only its value and its
//! derivatives, and no time leaves a site. `batch/cox` fits the variants.
//!
//! A logistic null model first drops collinear covariates and applies the disclosure tests. An event counts
//! in it as [half a case and half a control](crate::logistic::BOTH_CLASSES). So it never separates an event,
//! and leaves out only people whose hazard tends to zero, as in a level without events.

mod centred;
mod likelihood;
mod null;
mod profile;
mod profile_source;
mod strata;

pub use self::likelihood::CoxDesign;
pub use self::null::{CoxError, CoxNull};
pub(crate) use self::strata::isolated_samples;

/// A step is halved if the loss rises by more than this. Tuned to exceed the rounding of the sums.
pub(crate) const MAX_LOSS_RISE: f64 = 1e-6;
/// A null fit ends at this squared Newton decrement. Tuned: a climb past an extreme value stays above it, and
/// one towards an infinite coefficient gets there before rounding matters.
const MAX_SQUARED_DECREMENT: f64 = 1e-13;
/// The fit is no maximum if its last step took the whitened information's log determinant below this.
/// Derived: each step towards an infinite coefficient takes it to -1 or less.
const MIN_LAST_LOG_DETERMINANT: f64 = -0.5;
