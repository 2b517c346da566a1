/// Why an epoch could not begin, or a total could not be opened. None of these holds a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MaskError {
    #[error("{offers} key offers came for an epoch of {members} sites")]
    OfferCount { offers: usize, members: usize },
    #[error("the epoch does not hold this site's own fresh key at its site index")]
    OwnOfferMissing,
    #[error("one identity holds two site indices in the epoch; give each site its own key")]
    RepeatedMember,
    #[error(
        "the key offered for site index {site_index} is not signed by that site for this charter and site set"
    )]
    ForgedOffer { site_index: usize },
    #[error(
        "the key offered for site index {site_index} has low order, and would make its masks public"
    )]
    WeakOffer { site_index: usize },
    #[error("the group key was not sealed for this site in this epoch")]
    ForgedGroupKey,
    #[error("ticket {ticket} does not come after ticket {last}, so its masks may have been used")]
    StaleTicket { ticket: u64, last: u64 },
    #[error("a total came while no upload was waiting for one")]
    NothingToOpen,
    #[error("the vector has another length or word size than its round")]
    Shape,
    #[error("the masks do not cancel: an upload is missing, repeated or from another round")]
    MasksRemain,
    #[error("the total fails its tag: it was altered, replayed or has overflowed")]
    Tag,
}
