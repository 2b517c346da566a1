//! A site's gateway, and the records that it keeps.
//!
//! - The [`gateway`] is the site's only connection to the outside. It holds the site's key, applies
//!   the disclosure rules, and masks every sum before it leaves.
//! - [`audit_log`] records all that leaves the site.
//! - [`ledger_copy`] stores the site's copy of the ledger.
//!
//! The gateway reaches its workers, and runs its rounds, through [`cofit_fitting`].

pub mod audit_log;
mod consent;
pub mod gateway;
pub mod ledger_copy;

use cofit_importer::{CHECK_INTERVAL, StoreIdentity, StoreImporter};
use cofit_transport::{backoff, blocking};
pub use consent::{ConsentRequest, Consents};

/// An error that is only ever logged or turned into a message.
type BoxError = Box<dyn std::error::Error + Send + Sync>;
