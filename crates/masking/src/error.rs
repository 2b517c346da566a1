//! Defines the errors of key exchange and unmasking.

use cofit_core::JobId;

/// The reason why an epoch or a job could not start, or a total could not be unmasked.
///
/// No variant holds data or a secret, so these errors are safe to log and to send.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MaskError {
    /// The number of offers differs from the number of sites.
    #[error("{offers} key offers came for an epoch of {members} sites")]
    OfferCount {
        /// The number of offers that arrived.
        offers: usize,
        /// The number of sites in the epoch.
        members: usize,
    },
    /// The offer at this site's index is not the one that it has just made.
    #[error("the epoch does not hold this site's own fresh key at its site index")]
    OwnOfferMissing,
    /// Two sites of the epoch have the same identity key.
    #[error("one identity holds two site indices in the epoch; give each site its own key")]
    RepeatedMember,
    /// An offer does not carry a valid signature of its site.
    #[error(
        "the key offered for site index {site_index} is not signed by that site for this charter and site set"
    )]
    ForgedOffer {
        /// The index of the site that the offer claims to be from.
        site_index: usize,
    },
    /// An offer's key has low order, so anyone could compute the secret shared with it.
    #[error(
        "the key offered for site index {site_index} has low order, and would make its masks public"
    )]
    WeakOffer {
        /// The index of the site that made the offer.
        site_index: usize,
    },
    /// A site's key share is missing, or does not carry its signature.
    #[error("the key share of site index {site_index} is not signed by that site for this epoch")]
    ForgedShare {
        /// The index of the site that should have sent it.
        site_index: usize,
    },
    /// The encrypted group key failed authentication.
    #[error("the group key was not sealed for this site in this epoch")]
    ForgedGroupKey,
    /// A job's id is not above that of the epoch's previous job.
    #[error("job {job} does not come after job {last}, so its masks may have been used")]
    StaleJobId {
        /// The id that was refused.
        job: JobId,
        /// The id of the previous job.
        last: JobId,
    },
    /// A total arrived although no upload was waiting for one.
    #[error("a total came while no upload was waiting for one")]
    NoPendingUpload,
    /// A vector's length or word size differs from that of its round.
    #[error("the vector has another length or word size than its round")]
    Shape,
    /// The total's check word is not zero, so the pairwise masks have not cancelled.
    #[error("the masks do not cancel: an upload is missing, repeated or from another round")]
    MasksRemain,
    /// The total does not match its authentication tag.
    #[error("the total fails its tag: it was altered, replayed or has overflowed")]
    Tag,
}
