use cofit_core::{Digest, SiteSet};
use serde::{Deserialize, Serialize};

use crate::admission::Withheld;

/// More columns than any scan has. A peer's record cannot make us allocate for more.
pub(crate) const MAX_COLUMNS: usize = 600;

/// What every site knows about an admitted scan, or about a freeze, which is a scan of everyone
/// with no columns. It holds nothing about any person.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Hashes all that the verdict depends on, so a repeat has the same one.
    pub id: Digest,
    /// How many records came before it.
    pub sequence: u64,
    /// The scan's name, for messages; `None` for a freeze.
    pub name: Option<String>,
    pub sites: SiteSet,
    /// Each site's keyed digest of its columns, in site order.
    pub fingerprints: Vec<Digest>,
    /// The caller's description of how to make the columns again.
    pub recipe: Vec<u8>,
    pub site_intercepts: bool,
    /// The covariates, then the outcome.
    pub columns: Vec<ColumnRecord>,
    /// The sites of groups whose own sum of this scan must never be exposed.
    pub fragile: SiteSet,
    /// Those whose own sum may be exposed, but not with the outcome in it.
    pub fragile_outcome: SiteSet,
    /// The sites of groups in which it analyses enough people to pass rule 1 against nobody.
    pub populous: SiteSet,
    /// The sites of groups in which two sites each hold a fair part of every mixture of its columns.
    pub veiling: SiteSet,
    /// Whether it is the first scan of these people on these sites. That one stands for the others
    /// in `repeats` and `close_pairs`.
    pub has_new_people: bool,
    /// Earlier scans on more sites, which have this one's people at its sites.
    pub repeats: Vec<Digest>,
    /// Earlier scans on fewer sites, whose people this one has at their sites.
    pub widens: Vec<Digest>,
    /// Earlier scans that have this one's people in some groups, with those groups' sites.
    pub twins: Vec<(Digest, SiteSet)>,
    pub close_pairs: Vec<ClosePair>,
    /// Whether the scan is new only in which sites it takes from which earlier scans.
    pub recombines_sites: bool,
    pub census: Digest,
    pub withheld: Withheld,
}

/// An earlier scan from which a record differs by only a few people in some group.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClosePair {
    pub first: Digest,
    /// Each group in which the two differ, and by how many people, up to "enough".
    pub differences: Vec<(SiteSet, u64)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnRecord {
    pub name: String,
    /// Near the pooled mean.
    pub centre: f64,
    /// False for a collinear covariate, which no fit uses.
    pub used: bool,
}

impl Record {
    pub fn is_well_formed(&self) -> bool {
        self.fingerprints.len() == self.sites.len()
            && self.columns.len() <= MAX_COLUMNS
            && self.columns.iter().all(|column| column.centre.is_finite())
    }
}
