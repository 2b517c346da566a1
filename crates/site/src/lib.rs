//! What runs inside a site: the gateway, which is the only way out, and the workers behind it.

mod backoff;
mod blocking;
pub mod gateway;
mod importer;
pub mod imputation;
pub mod worker;

pub use importer::{ImporterError, StoreImporter};
