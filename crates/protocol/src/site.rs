//! Messages between a coordinator and a site's gateway.
//!
//! The coordinator numbers everything that it asks a gateway to hold (a brief, an epoch or a job)
//! with a rising id. All of it lives and dies with the link.

use cofit_core::LedgerPosition;
pub use cofit_core::{AnyId, ContextId, EpochId, JobId};
use cofit_core::{Digest, PROTOCOL_VERSION, SiteSet, VariantIndex};
use cofit_masking::{Masked, Offer, SealedGroupKey, Signature};
pub use cofit_regression::IterationBudget;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Certified, Charter, Freeze, FreezeRequest, Plan, ScanRequest, Signed};

#[derive(Clone, Serialize, Deserialize)]
pub enum ToSite {
    /// Remember how far the ledger has come.
    Witness(Signed<LedgerPosition>),
    /// What several jobs have in common, sent once.
    JobContext(ContextId, Box<JobContext>),
    /// An epoch takes three steps: this, `Offers` and `GroupKey`.
    Propose(EpochId, SiteSet),
    Offers(EpochId, Vec<Offer>),
    GroupKey(EpochId, SealedGroupKey),
    Start {
        id: JobId,
        epoch: EpochId,
        job: Job,
    },
    Total {
        id: JobId,
        round: u32,
        total: Masked,
    },
    /// Forget a brief, an epoch or a job.
    End(AnyId),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum JobContext {
    Freeze(Certified<Freeze>),
    Scan { freeze: ContextId, request: Box<Signed<ScanRequest>> },
    Plan { scan: ContextId, plan: Certified<Plan> },
}

/// Some rounds of secure sums that end in a record.
#[derive(Clone, Serialize, Deserialize)]
pub enum Job {
    Freeze(Box<Signed<FreezeRequest>>),
    Plan { scan: ContextId },
    Batch { plan: ContextId, variants: Vec<VariantIndex>, budget: IterationBudget },
}

#[derive(Clone, Serialize, Deserialize)]
pub enum FromSite {
    /// Always the first message.
    Witnessed(WitnessState),
    /// The site's worker threads, or zero until they can read all of its genotypes.
    Capacity(u32),
    Reply(AnyId, Reply),
    /// The site cannot write to its state directory, and hangs up until it can.
    DiskError,
}

/// What a site remembers of the ledger.
#[derive(Clone, Serialize, Deserialize)]
pub struct WitnessState {
    /// The newest position on its disk.
    pub position: Option<Signed<LedgerPosition>>,
    /// Whether a coordinator has shown it the ledger since it started. Until then its disk may be
    /// an old one, for all that it knows.
    pub has_caught_up: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    Offer(Offer),
    /// From site index 0, the group key for each site index.
    GroupKeys(Vec<SealedGroupKey>),
    Upload {
        round: u32,
        masked: Masked,
    },
    /// Every site signs the job's record, and one of them sends it along.
    Finished {
        signature: Signature,
        record: Option<ByteBuf>,
    },
    /// The site stays out of this scan, until its operator has mended what it names.
    Declined(String),
    /// Something failed a check. A new epoch may go better.
    CheckFailed(String),
}

/// The site index that sends a job's record. Taking turns spreads the bytes over the sites' links.
pub fn record_sender(job: JobId, site_count: usize) -> usize {
    (job.0 % site_count as u64) as usize
}

/// What a site's signature on its epoch key is tied to.
pub fn epoch_context(charter: &Charter, sites: &SiteSet) -> Digest {
    Digest::of("cofit epoch context", &(PROTOCOL_VERSION, charter.digest(), sites))
}
