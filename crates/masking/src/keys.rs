//! Holds the secrets that one site uses throughout an epoch.

use crate::secret::Secret;

/// The index of the site that chooses the group key and adds the group mask to its uploads.
pub(crate) const DEALER: usize = 0;

/// The outcome of the key exchange at one site, which all jobs of the epoch share.
pub(crate) struct EpochKeys {
    pub(crate) site_index: usize,
    /// The key shared with each site, in site order. The one at this site's index is never used.
    pub(crate) pair_keys: Vec<Secret>,
    /// The key that all sites share and the coordinator lacks, for the group mask and the tag.
    pub(crate) group_key: Secret,
}
