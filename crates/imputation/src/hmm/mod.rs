//! The forward-backward algorithm over the pooled hidden Markov model, as a site runs it.

mod forward_backward;
mod prepared;
#[cfg(test)]
pub(crate) mod reference;

pub(crate) use forward_backward::{DosageSink, HmmWorkspace, LANES, Lanes, ObservedAlleles};
pub(crate) use prepared::{HmmParameters, PreparedBlock};
