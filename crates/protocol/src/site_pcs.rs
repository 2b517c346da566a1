//! Defines the record by which the sites say that they have their principal components.

use cofit_core::format::Stored;
use cofit_core::{Digest, SiteSet};
use serde::{Deserialize, Serialize};

use crate::{JobRecord, Signable};

/// Says that a scan's admission will not wait for any site's components. The ledger does not keep it.
#[derive(Serialize, Deserialize)]
pub struct SitePcsReady {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The sites that have their components.
    pub sites: SiteSet,
}

impl Stored for SitePcsReady {
    const NAME: &'static str = "the sites' word that they have their principal components";
    const FORMAT: u8 = 2;
}

impl Signable for SitePcsReady {
    const DOMAIN: &'static str = "cofit site PCs are ready";
}

impl JobRecord for SitePcsReady {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}
