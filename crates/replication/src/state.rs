//! Defines terms, and what a site keeps on disk beside its log.

use cofit_core::LedgerPosition;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Voters;

/// One attempt of one coordinator to lead. Terms are ordered by their fields, from first to last.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(map)]
pub struct Term {
    /// The ledger's generation, which rises when a loss is accepted. It comes first so that the
    /// sites which were given up cannot outrank the others if they return.
    #[n(0)]
    pub generation: u64,
    /// When the term began, in milliseconds since 1970, but at least one more than the highest number
    /// that the coordinator heard of. So it rises even if every disk goes back, as a count would not.
    #[n(1)]
    pub number: u64,
    /// A random number, so that no two attempts share a term although none is kept on disk.
    #[n(2)]
    pub nonce: u64,
}

/// What a site keeps beside its log. Both must be written in one transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct SiteState {
    /// The site takes nothing from a leader with a lower term.
    #[n(0)]
    pub promised: Term,
    /// The newest term whose adopted log the site has stored whole.
    #[n(1)]
    pub accepted: Term,
    /// The sites that count, according to the leader of `accepted`.
    #[n(2)]
    pub voters: Voters,
    /// The last entry of the site's log.
    #[n(3)]
    pub head: LedgerPosition,
    /// The newest entry that the site knows is published. It may be beyond `head`.
    #[n(4)]
    pub published: LedgerPosition,
    /// How many entries of the site's own log are known to be published. None is ever set aside.
    #[n(5)]
    pub floor: u64,
    /// The generation of `published` and `floor`. A later one makes both void.
    #[n(6)]
    pub generation: u64,
    /// When the site was told of `published`, in milliseconds since 1970, or zero if that is not known.
    #[cbor(n(7), default)]
    pub published_ms: u64,
}

impl SiteState {
    /// Returns the state of a site that has witnessed a position but holds no log, as sites did
    /// before 0.3.0.
    pub fn witnessed(generation: u64, published: LedgerPosition) -> Self {
        Self { generation, published, ..Self::default() }
    }

    /// Returns the state of this site after damage has cost it every entry after `head`.
    ///
    /// The site gives up its accepted term, since it may no longer have that term's adopted log.
    /// It must then start again with a new [`Follower`](crate::Follower) and new links.
    #[must_use]
    pub fn cut_to(self, head: LedgerPosition) -> Self {
        Self { accepted: Term::default(), head, floor: self.floor.min(head.sequence), ..self }
    }
}
