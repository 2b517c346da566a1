//! Holds a scan's results in memory, and exports, verifies, summarises and plots them.
//!
//! [`Results`] has one entry for each variant. It can be written as TSV, GWAS-SSF or Parquet, and
//! [`compare()`] checks such a file against it. [`Report`] makes an HTML page with Manhattan and QQ
//! plots. This crate checks no signatures: its caller inserts only rows that it has verified.
//!
//! # Example
//!
//! ```
//! use std::sync::Arc;
//!
//! use cofit_core::{Row, WithholdingRule, SiteSet};
//! use cofit_genotypes::Variant;
//! use cofit_report::{Format, Provenance, Results, compare, write_export};
//!
//! let variant =
//!     Variant { chromosome: "1", position: 100, id: "rs1", reference: "A", alternate: "G" };
//! let list = Arc::new([variant].into_iter().collect());
//! let mut results = Results::new(list, Provenance::default());
//! let sites: SiteSet = ["north", "south"].map(Into::into).into_iter().collect();
//! let site_set = results.add_site_set(sites, 5000, None);
//! results.insert(site_set, Row::withheld(0, WithholdingRule::FewCarriers))?;
//!
//! let folder = tempfile::tempdir()?;
//! let path = folder.path().join("results.tsv");
//! write_export(&results, Format::Tsv, &path, |_| Vec::new())?;
//! assert_eq!(compare(&results, &path)?.rows, 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod combine;
mod export;
pub mod gene_tests;
mod genes;
mod page;
mod paged;
mod plot;
mod provenance;
mod results;
mod set_aside;
pub mod signals;
pub mod summary;

pub use export::{
    Checked, EncodedEvidence, Format, Mismatch, Sidecar, TableRow, compare, exported_scans,
    fits_ssf, has_column, has_contents, p_text, read_provenance, read_sidecar, real_text,
    require_replaceable, safe_destination, sidecar_path, stream_bgzipped_tsv, write_export,
    write_plain_table, write_table, write_turned_table,
};
pub use export::{export_cells, export_columns, write_deposit};
pub use genes::{Gene, Genes};
pub use page::{Page, Report, rounded};
pub use plot::{Axis, Figure};
pub use provenance::Provenance;
pub use results::{DuplicateRow, Results, SiteSetId, SiteSetInfo, VariantStatus};
pub use set_aside::SetAside;
