//! The words that every part of cofit shares: sites, analyses, columns, rows and the secure sum.

mod analysis;
mod columns;
pub mod decode;
pub mod defence;
mod digest;
pub mod durable;
mod ids;
mod ledger_position;
mod lines;
mod row;
mod rules;
mod sites;
pub mod sum;

pub use analysis::{Analysis, ColumnValue, Family, Firth, NamedVariant, Segment};
pub use columns::{Columns, Covariate};
pub use digest::Digest;
pub use ids::{AnyId, ContextId, EpochId, JobId};
pub use ledger_position::LedgerPosition;
pub use lines::lines_within;
pub use row::{CallStats, Estimate, Method, Outcome, Row};
pub use rules::DisclosureThresholds;
pub use sites::{SiteName, SiteSet};
pub use sum::SecureSum;

/// A variant's place in the consortium's list, which is in genome order.
pub type VariantIndex = u32;

/// Chunk `c` of every site's store holds this many variants, from `c * CHUNK_VARIANTS` on.
pub const CHUNK_VARIANTS: u32 = 128;

/// The version of the wire protocol, which two nodes must share to talk to each other.
///
/// Raise it with any change to a message, a record, or the arithmetic that sites share.
pub const PROTOCOL_VERSION: u32 = 2;
