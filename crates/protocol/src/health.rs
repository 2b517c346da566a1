//! Defines the report that a coordinator gives to `cofit doctor`.

use std::time::SystemTime;

use cofit_core::{Digest, SiteSet};
use cofit_disclosure::checks::GenotypeDigests;
use serde::{Deserialize, Serialize};

use crate::analyst::{FreezeSummary, SiteHealth};

/// The only message that a coordinator sends to a member whose handshake names no charter.
///
/// Such a link is never treated as a site's, so asking for a report does not displace the site's
/// gateway.
#[derive(Serialize, Deserialize)]
pub struct HealthReport {
    /// The coordinator's time, which reveals clock skew.
    pub clock: SystemTime,
    /// The health of the site that asks, or of every site for an analyst or a coordinator.
    pub sites: Vec<SiteHealth>,
    /// The newest freeze, if there is one.
    pub freeze: Option<FreezeSummary>,
    /// The reason why no new scan can run on that freeze, or why the coordinator cannot tell.
    pub freeze_error: Option<String>,
    /// The fingerprint by which that freeze pins the genotypes of the site that asks.
    pub frozen_genotypes: Option<Digest>,
    /// The fingerprint of the genotypes that the workers of that site read, while it is ready.
    pub reported_genotypes: Option<GenotypeDigests>,
    /// Those of `sites` that have accepted another branch of the charter than the coordinator's.
    pub sites_on_another_branch: SiteSet,
    /// Those of `sites` that are away, while a gateway under their name has a key from a later edition
    /// than the coordinator's, which too few sites have signed.
    pub sites_with_unknown_key: SiteSet,
    /// The reason why the ledger cannot be served or written, if there is one.
    pub ledger_error: Option<String>,
    /// Whether that error only means that the sites follow a coordinator with another database.
    pub is_standby: bool,
    /// Whether that error means that the ledger is damaged or was rolled back.
    pub is_ledger_invalid: bool,
    /// How many scans have fewer copies at the sites than they should, once that is known.
    pub scans_lacking_copies: Option<u64>,
    /// The state of the keepers' archives, if any scan is retired.
    pub archives: Option<crate::retirement::ArchiveHealth>,
    /// The fingerprint of each edition of the charter that the coordinator uses, oldest first.
    pub editions: Vec<Digest>,
    /// How many of those editions half of the sites have stored, so that no lost disk undoes them.
    pub published_editions: usize,
    /// Those of `sites` that have yet to store some of the ledger's published log.
    pub sites_without_log: SiteSet,
    /// The removed sites that may still have rows of which the others have too few copies.
    pub unreleased_sites: SiteSet,
}
