//! Defines what a coordinator and the sites that keep published rows tell each other.

use std::time::Duration;

use cofit_core::{Digest, LedgerPosition, SiteSet};
use cofit_masking::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::bundle::Span;
use crate::retirement::{BodyList, Retirement};
use crate::{Charter, ScanId, Signed};

/// How many sites keep a row set. Four may then lose their disks along with the coordinator.
pub const KEEPERS: usize = 5;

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
    /// Asks the site to [join](crate::bundle::join) each list of batches, and to sync those bodies to its disk.
    Store(Vec<(RowSet, Vec<(Span, SentBatch)>)>),
    /// Asks for the bodies with these digests.
    Fetch(Vec<Digest>),
    /// Asks which batches the site lacks.
    Check(BatchList),
    /// Asks for a new challenge, which the receipts of the next [`Discard`] must answer.
    Challenge,
    /// Asks for a [`Receipt`] for the bodies with these digests, in answer to another site's challenge.
    Vouch(Digest, Vec<Digest>),
    /// Asks the site to delete surplus copies.
    Discard(Discard),
    /// Asks for a new [report](FromKeeper::Report), which a site whose copy is sound sends after its reply.
    Report,
    /// Asks the site to move some of the bodies of a retired scan, whose whole list is given, to its archive.
    Retire(Box<Signed<Retirement>>, BodyList),
    /// Asks the site to write its bodies of a scan that is to be retired to its archive, and to delete none.
    Archive(Box<Signed<Retirement>>, BodyList),
    /// Asks which of a scan's bodies, whose whole list is given, the site's archive lacks. If the file is
    /// unchanged and was read within the given time, the site does not read it again.
    VerifyArchive(ScanId, BodyList, Duration),
    /// Asks for those of such a list's bodies that have these digests, from the site's archive.
    FetchArchived(ScanId, BodyList, Vec<Digest>),
}

/// A site's signed word that it had some bodies on its disk, after another site had made a challenge.
///
/// A site that signs one voids its own challenge. So of all the sites that ever delete a body, the one
/// with the latest challenge leaves five that have it, in whatever order a coordinator asks them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    signer: PublicKey,
    signature: Signature,
}

impl Receipt {
    /// Signs for the bodies with these `digests`.
    pub fn new(challenge: Digest, digests: &[Digest], identity: &Identity) -> Self {
        let signature = identity.sign(&Self::statement(challenge, digests));
        Self { signer: identity.public(), signature }
    }

    fn statement(challenge: Digest, digests: &[Digest]) -> Digest {
        Digest::of("cofit receipt for rows", &(challenge, digests))
    }
}

/// Bodies that a site is to delete, with the proof that others have them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Discard {
    /// Their row set, whose mark the site forgets.
    pub set: RowSet,
    /// Their digests. If there are none, the site stops reporting the row set, and needs no proof.
    pub digests: Vec<Digest>,
    /// The receipts of five other sites.
    pub receipts: Vec<Receipt>,
}

impl Discard {
    /// Returns whether [`KEEPERS`] members of `charter` have answered the `challenge` of the site `own`.
    /// That site does not count, even if a second gateway with its key has a disk of its own.
    pub fn is_proven(&self, challenge: Digest, own: &PublicKey, charter: &Charter) -> bool {
        let statement = Receipt::statement(challenge, &self.digests);
        let signers = self.receipts.iter().take(KEEPERS).filter_map(|receipt| {
            let site = charter.site_with_key(&receipt.signer).filter(|_| receipt.signer != *own)?;
            receipt.signer.verify(&statement, &receipt.signature).then_some(site)
        });
        signers.collect::<SiteSet>().len() == KEEPERS
    }
}

/// A batch as it is sent to a keeper.
#[derive(Clone, Serialize, Deserialize)]
pub enum SentBatch {
    /// The encoded batch, or a whole body as the ledger stores it.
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
    /// A random number, which takes the place of the site's last challenge.
    Challenge(Digest),
    /// The site has every body that it was asked to vouch for.
    Receipt(Receipt),
    /// The site has deleted the bodies, or has reported.
    Done,
    /// The site lacks a body that it was to vouch for, the proof for a deletion, or an archive that it can use.
    Refused,
    /// The site has deleted some of a retired scan's bodies, and has more.
    Unfinished,
    /// The site's archive has all of a scan's bodies, except those with these digests.
    Archived(Vec<Digest>),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    #[test]
    fn a_deletion_needs_five_other_members_on_this_challenge_and_these_bodies() {
        let sites = [(); 7].map(|()| Identity::generate());
        let member = |(index, it): (usize, &Identity)| Member::new(&index.to_string(), it.public());
        let charter = Charter {
            name: "test".into(),
            sites: sites[..6].iter().enumerate().map(member).collect(),
            groups: Vec::new(),
            rules: Default::default(),
            analysts: Vec::new(),
            coordinators: Vec::new(),
            custodian: None,
            registered: Vec::new(),
            scores: Vec::new(),
            approvers: Vec::new(),
        };
        let [challenge, body, other] = [1, 2, 3].map(|byte| Digest([byte; 32]));
        let is_proven = |fifth: Option<Receipt>| {
            let first = sites[1..5].iter().map(|site| Receipt::new(challenge, &[body], site));
            let set = RowSet { scan: "scan".into(), signers: Digest::default() };
            let discard =
                Discard { set, digests: vec![body], receipts: first.chain(fifth).collect() };
            discard.is_proven(challenge, &sites[0].public(), &charter)
        };
        let by = |site: usize| Receipt::new(challenge, &[body], &sites[site]);
        assert!(is_proven(Some(by(5))) && !is_proven(None));
        for (what, fifth) in [
            ("the site itself", by(0)),
            ("a repeated site", by(4)),
            ("a stranger", by(6)),
            ("a forgery", Receipt { signer: sites[5].public(), ..by(6) }),
            ("another challenge", Receipt::new(other, &[body], &sites[5])),
            ("another body", Receipt::new(challenge, &[other], &sites[5])),
        ] {
            assert!(!is_proven(Some(fifth)), "{what}");
        }
    }
}
