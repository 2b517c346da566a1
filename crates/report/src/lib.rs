//! A scan's results: held compactly, exported, and compared with an export.

mod export;
mod provenance;
mod results;

pub use export::{Checked, Mismatch, compare, read_provenance, write_tsv};
pub use provenance::Provenance;
pub use results::{Cohort, CohortId, Duplicate, Results, Standing};
