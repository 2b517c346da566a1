//! Turns a site's phenotype file into the outcome and covariate columns of a scan.
//!
//! [`PhenotypeFiles`] reads the files into a [`PhenotypeTable`], and [`WithdrawalList`] says who has
//! withdrawn. [`resolve_model`] runs at all sites together, and decides
//! what one site cannot know alone, such as whether the trait is binary. [`columns`] then builds
//! this site's columns.
//!
//! Errors are sent to the analyst, so they name files, lines and columns, but never a value or an
//! id.
//!
//! # Example
//!
//! This builds the columns of a binary trait, in a consortium of one site.
//!
//! ```
//! use cofit_core::sum::local_sums;
//! use cofit_core::{Analysis, Family};
//! use cofit_phenotypes::{PhenotypeTable, columns, resolve_model};
//!
//! let file = b"IID\tasthma\na\t1\nb\t0\nc\tNA\nd\t1\ne\t0\nf\t0\n";
//! let table = PhenotypeTable::parse("phenotypes.tsv", file)?;
//! let samples = ["a", "b", "c", "d", "e", "f"].map(String::from);
//! let analysis = Analysis { phenotype: "asthma".into(), ..Analysis::default() };
//! let site = "north".into();
//! let mut sum = local_sums(1).remove(0);
//!
//! let resolving = resolve_model(&table, &site, &samples, &analysis, &mut sum);
//! let model = futures::executor::block_on(resolving)?;
//! assert_eq!(model.family(), Family::Logistic);
//! let analysed = columns(&table, &samples, &model, &[])?.analysed;
//! assert_eq!(analysed, [true, true, false, true, true, true]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod coding;
mod column_levels;
mod column_report;
mod deciles;
mod definitions;
mod dictionary_lines;
mod error;
mod evaluate;
mod files;
mod input_digest;
mod limits;
mod model;
mod offsets;
mod own_components;
mod residuals;
mod resolve;
mod table;
mod text;
mod traits;

pub use column_levels::{ColumnLevels, usual_label};
pub use column_report::label_counts;
pub use error::ModelError;
pub use files::{
    CopyStatus, GenotypedSamples, PhenotypeFiles, Reader, WithdrawalCopy, WithdrawalDoubt,
    WithdrawalList, Withdrawn, find_beside, find_table,
};
pub use input_digest::{column_digest, input_digest, presence_digest};
pub use model::{
    ResolvedModel, columns, columns_with_site_pcs, count_left_out, has_level, has_levels, levels,
    values,
};
pub use offsets::OffsetsCopy;
pub use own_components::is_principal_component;
pub use resolve::{resolve_model, resolve_model_again, resolve_model_counting_sites};
pub use table::{
    PhenotypeTable, RegisteredScore, ScoreSource, TableCopy, TableError, ValueProblem,
};
pub use text::decode as decode_text;
pub use traits::{OwnTraits, TraitKind, TraitSummary, list_traits};
