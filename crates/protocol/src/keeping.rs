//! Defines what a coordinator and the sites that keep published rows tell each other.

use cofit_core::{Digest, LedgerPosition, SiteSet};
use cofit_masking::Signature;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::ScanId;

/// The batches of one scan that one site set has signed. They have the same keepers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowSet {
    /// The id of the scan.
    pub scan: String,
    /// The digest of the site set.
    pub signers: Digest,
}

impl RowSet {
    /// Names the batches of `scan` that `signers` have signed.
    pub fn new(scan: &ScanId, signers: &SiteSet) -> Self {
        Self { scan: scan.0.clone(), signers: Digest::of("cofit site set", signers) }
    }
}

/// The disk space of a site's copy of the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The size of the copy.
    pub used_bytes: u64,
    /// The room for more rows that the site's quota and its disk leave.
    pub free_bytes: u64,
}

/// What a coordinator asks of a keeper. Each request gets one [`KeeperReply`].
#[derive(Clone, Serialize, Deserialize)]
pub enum KeeperRequest {
    /// Asks the site to sync these batches to its disk.
    Store(Vec<(RowSet, SentBatch)>),
    /// Asks for the bodies with these digests.
    Fetch(Vec<Digest>),
    /// Asks which batches the site lacks.
    Check(BatchList),
}

/// A batch as it is sent to a keeper.
#[derive(Clone, Serialize, Deserialize)]
pub enum SentBatch {
    /// The body, as the ledger stores it.
    Whole(ByteBuf),
    /// The digest of a record that the site has just signed, with all of its signatures and its path.
    Signatures(Digest, Vec<Signature>, crate::MerklePath),
}

/// The next batches of a row set, as the ledger's log names them.
///
/// A keeper stores a *mark* for each row set, which is the ledger position up to which it has all
/// of the set's batches. So each batch is listed to it only once.
#[derive(Clone, Serialize, Deserialize)]
pub struct BatchList {
    /// The row set.
    pub set: RowSet,
    /// The digests of the bodies.
    pub digests: Vec<Digest>,
    /// The site's mark, as the coordinator knows it.
    pub mark: LedgerPosition,
    /// The site's new mark, if it has that one and all of the bodies.
    pub next_mark: LedgerPosition,
}

/// A keeper's answer to a [`KeeperRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub enum KeeperReply {
    /// The batches are on the site's disk.
    Stored,
    /// The site no longer has one of the records, so the batches must be sent whole.
    NeedsRecords,
    /// The site's quota or its disk is full.
    NoRoom,
    /// The site cannot read or write its copy.
    DiskError,
    /// The first of the bodies that were asked for, with `None` for each that the site lacks.
    Bodies(Vec<Option<ByteBuf>>),
    /// The site's mark after a [`BatchList`], and the digests of the bodies that it lacks.
    Checked(LedgerPosition, Vec<Digest>),
}

/// A message from a keeper.
#[derive(Clone, Serialize, Deserialize)]
pub enum FromKeeper {
    /// Lists the row sets of which the site has any batch, with its marks. The site sends this when
    /// it connects, when it has lost something, and when it has room again, but never while its copy
    /// fails its checks.
    Report(Vec<(RowSet, LedgerPosition)>, Space),
    /// Answers the request with this number.
    Reply(u64, KeeperReply, Space),
}
