use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::analyst::{FreezeSummary, SiteHealth};

/// A coordinator's whole answer to a member that greets it without a charter. Such a link is never
/// taken for a site's, so it displaces no gateway.
#[derive(Serialize, Deserialize)]
pub struct HealthReport {
    pub clock: SystemTime,
    /// The site that asks, or all of them for an analyst or a coordinator.
    pub sites: Vec<SiteHealth>,
    pub freeze: Option<FreezeSummary>,
    /// Why the ledger is not being served or written, if it is not.
    pub ledger_error: Option<String>,
}
