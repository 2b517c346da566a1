//! Defines the request for the list of traits, and the record in which the sites answer it.

use cofit_core::format::Stored;
use cofit_core::{Digest, SiteSet};
pub use cofit_phenotypes::{ColumnLevels, TraitKind, TraitSummary};
use serde::{Deserialize, Serialize};

use crate::{JobRecord, Signable};

/// Asks the sites which columns they can scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraitsRequest {
    /// Random bytes, so that an old answer cannot be passed off as the answer to this request.
    pub nonce: [u8; 16],
    /// The column whose levels are wanted, in place of the list of columns.
    pub levels_of: Option<String>,
}

/// The columns that some sites can scan.
#[derive(Serialize, Deserialize)]
pub struct TraitList {
    /// The digest of the request.
    pub request: Digest,
    /// The sites that answered, which are whole privacy groups.
    pub sites: SiteSet,
    /// The columns, in the order of their names.
    pub traits: Vec<TraitSummary>,
    /// The levels of the column that the request names, if it names one.
    pub levels: ColumnLevels,
}

impl Stored for TraitsRequest {
    const NAME: &'static str = "a request for the traits";
    const FORMAT: u8 = 3;
}

impl Signable for TraitsRequest {
    const DOMAIN: &'static str = "cofit traits request";
}

impl Stored for TraitList {
    const NAME: &'static str = "a list of traits";
    const FORMAT: u8 = 3;
}

impl Signable for TraitList {
    const DOMAIN: &'static str = "cofit traits";
}

impl JobRecord for TraitList {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}
