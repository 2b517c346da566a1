//! Builds a site's genotype store, and keeps it sound and up to date.
//!
//! - [`StoreImporter`] builds the store from the site's genotype files, and repairs it. A gateway runs it
//!   for a store that its workers share, and a worker for a shard on its own disk.
//! - [`imputation`] builds the store from array genotypes instead, on the workers.
//!
//! # Example
//!
//! A site imports its genotypes once, and again only when the files change.
//!
//! ```
//! use cofit_genotypes::Shard;
//! use cofit_importer::StoreImporter;
//!
//! let folder = tempfile::tempdir()?;
//! let path = |name: &str| folder.path().join(name);
//! // A PLINK 1 fileset with one sample and one variant, and the consortium's variant list.
//! std::fs::write(path("site.bed"), b"\x6c\x1b\x01\x00")?;
//! std::fs::write(path("site.bim"), "1 rs1 0 500 C A")?;
//! std::fs::write(path("site.fam"), "0 sample1")?;
//! std::fs::write(path("variants.tsv"), "1 500 rs1 A C")?;
//!
//! let files = vec![path("site.bed")];
//! let importer = StoreImporter::new(files, path("variants.tsv"), path("store"), Shard::WHOLE);
//! assert!(importer.import_if_stale()?.is_some());
//! assert!(importer.import_if_stale()?.is_none());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod imported_files;
mod importer;
pub mod imputation;
mod store_identity;
mod store_inputs;
mod store_source;
mod upgraded_store;
pub mod worker_link;

pub use importer::{ImporterError, StoreImporter, last_unrepaired_chunk};
pub use store_identity::{StoreIdentity, StoreOrigin};
pub use store_inputs::StoreState;
pub use upgraded_store::UpgradedStore;

/// An error that is only ever logged or turned into a message.
type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// How often a running node looks for damage to each thing that it keeps on its disk.
pub const CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
