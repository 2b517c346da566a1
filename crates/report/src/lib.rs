//! A scan's results: held compactly, exported, compared with an export, summarised and plotted.

mod export;
mod page;
pub mod plot;
mod provenance;
mod results;
pub mod summary;

pub use export::{
    Checked, Mismatch, compare, read_provenance, stream_bgzipped_tsv, write_parquet, write_ssf,
    write_tsv,
};
pub use page::Report;
pub use provenance::Provenance;
pub use results::{Duplicate, Results, SiteSetId, SiteSetInfo, VariantStatus};
