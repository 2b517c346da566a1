//! Li-Stephens imputation, split so that neither the panel's custodian nor a site sees the other's haplotypes.
//!
//! The custodian ([`panel`]) reduces its panel to a hidden Markov [`model`] in which every state, edge and allele
//! count pools at least `min_pool` people. Anyone can [`audit`] that. Each [`site`] runs forward-backward over it.

pub mod audit;
mod bits;
pub mod cli;
mod error;
mod hmm;
mod map;
pub mod model;
pub mod panel;
mod phasing;
pub mod site;
#[cfg(test)]
mod tests;

pub use error::Error;

/// Runs `work` on its own pool of threads; on one for each core if `threads` is 0.
pub fn with_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    // Pooling recurses as deep as a tree is, and a tree can be one long comb.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).stack_size(64 << 20).build();
    pool.expect("threads can be started").install(work)
}
