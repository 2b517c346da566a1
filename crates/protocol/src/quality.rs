//! Defines the record in which the sites give their verdicts of quality control on a scan.

use cofit_core::format::Stored;
use cofit_core::{Digest, SiteSet};
use serde::{Deserialize, Serialize};

use crate::{JobRecord, Signable};

/// The verdicts that the sites reached on their own data, once a scan had all its rows.
#[derive(Serialize, Deserialize)]
pub struct QualityVerdicts {
    /// The digest of the scan's plan.
    pub plan: Digest,
    /// The sites that made the checks.
    pub sites: SiteSet,
    /// One notice for each site and check that failed.
    pub notices: Vec<String>,
}

impl QualityVerdicts {
    /// Begins the notice of a scan whose checks could not be made.
    pub const NOT_MADE: &str = "the sites' data could not be compared for errors";
}

impl Stored for QualityVerdicts {
    const NAME: &'static str = "the verdicts of quality control";
    const FORMAT: u8 = 2;
}

impl Signable for QualityVerdicts {
    const DOMAIN: &'static str = "cofit quality verdicts";
}

impl JobRecord for QualityVerdicts {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}
