//! The site's half: forward-backward over the pooled model.

mod lanes;
#[cfg(test)]
pub mod reference;
mod stage;

pub use lanes::{LANES, Lanes, Observed, Sink, Workspace};
pub use stage::{Parameters, Stage};
