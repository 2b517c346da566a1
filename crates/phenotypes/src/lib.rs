//! From a site's phenotype file to the columns of a scan.
//!
//! Errors travel to the analyst, so they name files, lines and columns, and never a value or an id.

mod agree;
mod headcount;
mod levels;
mod offsets;
mod recipe;
mod records;
mod table;

pub use agree::{ModelError, resolve_model};
pub use recipe::{ResolvedModel, columns};
pub use table::{PhenotypeCache, PhenotypeTable, TableError};
