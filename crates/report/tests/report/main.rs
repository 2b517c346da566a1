//! Tests of the exports, summaries and plots, through the crate's public interface.

mod formats;
mod summary;
mod synthetic;
mod tsv;
