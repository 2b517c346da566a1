//! The processes that run inside a site: one gateway, and any number of workers behind it.
//!
//! - The [`gateway`] is the site's only connection to the outside. It holds the site's key, applies
//!   the disclosure rules, and masks every sum before it leaves.
//! - Each [`worker`] reads genotypes from a store and returns unmasked partial sums to its gateway.
//! - [`StoreImporter`] builds that store from the site's genotype files, and repairs it.
//! - [`imputation`] builds it from array genotypes instead, on the workers.
//! - [`ledger_copy`] stores the site's copy of the ledger.
//!
//! # Example
//!
//! A site imports its genotypes once, and again only when the files change.
//!
//! ```
//! use cofit_genotypes::Shard;
//! use cofit_site::StoreImporter;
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

pub mod audit_log;
mod backoff;
mod blocking;
mod consent;
mod disk_room;
pub mod gateway;
mod imported_files;
mod importer;
pub mod imputation;
pub mod ledger_copy;
mod list_query;
mod store_identity;
mod store_inputs;
mod store_source;
pub mod worker;
mod worker_link;

pub use consent::{ConsentRequest, Consents};
pub use importer::{ImporterError, StoreImporter, last_unrepaired_chunk};
pub use store_identity::StoreIdentity;
pub use store_inputs::StoreState;

/// An error that is only ever logged or turned into a message.
type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// How often a running node looks for damage to each thing that it keeps on its disk.
const CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
