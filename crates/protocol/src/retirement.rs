//! Defines how an approver moves a complete scan's rows to archives, and brings them back.
//!
//! The scan's entries stay in the log, with the digests of their bodies. Only the bodies move.

use std::time::Duration;

use cofit_core::Digest;
use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Charter, ScanId, Signable, Signed};

/// The fewest of an approver's archives that must have a scan's rows before any other copy is deleted.
pub const MIN_ARCHIVES: usize = 2;
/// How recent a keeper's reading of its file must be for a retirement. The value is a choice: an archive that is
/// too slow for one reply can then give the next one at once.
pub const MAX_RETIRING_READING_AGE: Duration = Duration::from_secs(3600);
/// The most bytes that the names of a scan's archives take together. The value is a choice.
const MAX_NAME_BYTES: usize = 4096;

/// The sequence number and the body's digest of each of a scan's entries of rows, in order.
pub type BodyList = Vec<(u64, Digest)>;

/// An approver's word that archives have all of a scan's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retirement {
    /// The scan.
    pub scan: ScanId,
    /// How many steps to and from archives the scan has made before, so that none is made twice.
    pub step: u64,
    /// The [digest](Self::root_of) of the list of its bodies.
    pub root: Digest,
    /// Where the approver has verified them.
    pub archives: Vec<String>,
}

impl Stored for Retirement {
    const NAME: &'static str = "a scan's retirement";
    const FORMAT: u8 = 1;
}

impl Signable for Retirement {
    const DOMAIN: &'static str = "cofit retirement";
}

impl Retirement {
    /// Returns the digest that stands for all of a scan's rows.
    pub fn root_of(scan: &ScanId, bodies: &[(u64, Digest)]) -> Digest {
        Digest::of("cofit retired rows", &(scan, bodies))
    }
}

impl Signed<Retirement> {
    /// Checks that this allows a keeper to move rows to its archive now.
    ///
    /// # Errors
    ///
    /// Says why it does not.
    pub fn check(&self, charter: &Charter) -> Result<(), &'static str> {
        if !self.analyst(charter).is_ok_and(|name| charter.is_approver(name)) {
            return Err("only an approver may retire a scan");
        }
        let names = std::collections::BTreeSet::from_iter(&self.body.archives);
        let bytes: usize = self.body.archives.iter().map(|name| name.len() + 1).sum();
        if names.len() < MIN_ARCHIVES || bytes > MAX_NAME_BYTES {
            return Err("a retirement must name two archives, in at most 4,096 bytes");
        }
        self.check_expiry()
    }
}

/// A request about a complete scan's place in archives.
#[derive(Serialize, Deserialize)]
pub enum ArchiveRequest {
    /// Asks for an [`ArchiveReply::List`].
    List,
    /// Asks for the next bodies after the entry with this sequence number, as the ledger stores them.
    Bodies(u64),
    /// Retires the scan, renews its retirement, or undoes its unfinished recall.
    Retire(Box<Signed<Retirement>>),
    /// Begins a recall, or takes it as far as it can go now.
    Recall,
    /// Gives the bodies that an [`ArchiveReply::Lacks`] has asked for.
    Upload(Vec<(u64, ByteBuf)>),
}

/// The answer to an [`ArchiveRequest`].
#[derive(Serialize, Deserialize)]
pub enum ArchiveReply {
    /// The request is carried out, and published if it is an event.
    Done,
    /// The scan's bodies, and the step with which it can be retired.
    List(BodyList, u64),
    /// Some bodies, with their sequence numbers.
    Bodies(Vec<(u64, ByteBuf)>),
    /// The sequence numbers of some bodies that a recall needs.
    Lacks(Vec<u64>),
    /// A retirement or a recall waits for its keepers, of which this many lack rows.
    Copying(usize),
    /// Too few keepers still have the scan in their archives. A recall and a new retirement write them again.
    TooFewArchives,
    /// The scan is retired, but is in no keeper's archive, and some sites have none.
    NoKeepersArchives,
}

/// How many retired scans are not known to be in enough of their keepers' archives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveHealth {
    /// Those of which archives are missing or damaged.
    pub too_few: u64,
    /// Those that only an approver's archives have, as after a retirement by release 0.5.0.
    pub only_approvers: u64,
    /// Those for which too few sites have answered.
    pub unverified: u64,
}
