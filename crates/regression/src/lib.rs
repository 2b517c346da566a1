//! The pooled fits, as every site computes them from secure sums.
//!
//! [`fit_null`] runs once per scan and [`fit_batch`] once per batch. All that decides a round's
//! shape or a published number is computed from totals, in scalar code with `libm` and a fixed
//! order of operations, so every site gets the same bits on any CPU.

mod batch;
mod conditioning;
mod design;
mod fixed;
pub mod linalg;
pub mod logistic;
mod null;
pub mod tails;
mod task;

pub use batch::{IterationBudget, fit_batch};
pub use conditioning::mean_if_enough_carriers;
pub use design::{Design, DesignShape, Males, SiteModel};
pub use null::{NullFitError, NullModel, fit_null};
pub use task::{
    CrossProducts, Derivatives, DosageCounts, Evaluation, GenotypeCoding, NewtonPoint, NullStats,
    Partials, ProfilePoint, Task, Work, Workers,
};

/// A covariate or a variant is collinear when 1 - R² on the columns before it is below this.
const COLLINEAR_BELOW: f64 = 1e-10;

/// Ends a site's part in a job that it cannot carry on truthfully. To the others it looks lost,
/// which costs time and never a wrong answer.
async fn stall<T>(why: &str) -> T {
    tracing::error!("{why}; this site takes no further part in the job");
    std::future::pending().await
}
