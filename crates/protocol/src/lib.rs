//! What the nodes of a consortium agree on: the charter, the signed records and the messages.

pub mod analyst;
mod charter;
mod health;
mod records;
mod request;
mod signed;
pub mod site;

pub use charter::{Charter, CharterError, Coordinator, Custodian, Member, parse_toml};
pub use health::HealthReport;
pub use records::{Admissions, Admitted, Batch, Freeze, Plan, Verdict, keys};
pub use request::{FreezeRequest, OnSiteLoss, ScanId, ScanRequest, Selection};
pub use signed::{Certified, Record, Signable, Signed, VerificationError};

/// A batch is this many consecutive variants: four chunks of the store.
pub const BATCH_VARIANTS: u32 = 4 * cofit_core::CHUNK_VARIANTS;
