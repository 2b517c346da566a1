//! Defines the messages between a coordinator and a site's gateway.
//!
//! The coordinator gives an increasing id to everything that it asks a gateway to hold: a job
//! context, an epoch or a job. The gateway forgets all of them when the link ends.

use std::collections::{BTreeMap, BTreeSet};

pub use cofit_core::{AnyId, ContextId, EpochId, JobId};
use cofit_core::{Digest, PROTOCOL_VERSION, SiteSet};
use cofit_masking::{KeyShare, Masked, Offer, Signature};
pub use cofit_regression::IterationBudget;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::history::{Approval, HistoryJob, HistoryUpdate};
use crate::keeping::{FromKeeper, KeeperRequest};
use crate::log::{FromFollower, ToFollower};
use crate::{
    AnnotatedList, Certified, CharterChain, ControlRequest, DetachedSignature, Freeze,
    FreezeRequest, Plan, ScanId, ScanRequest, Selection, Signed,
};

/// A message from a coordinator to a gateway.
#[derive(Clone, Serialize, Deserialize)]
pub enum ToSite {
    /// Concerns the site's copy of the ledger's log.
    Log(ToFollower),
    /// Gives the site data that several jobs share, so that it is sent only once.
    JobContext(ContextId, Box<JobContext>),
    /// Starts an epoch's key exchange among these sites. Each site replies with [`Reply::Offer`].
    Propose(EpochId, SiteSet),
    /// Gives every site's offer, in site order. Each site replies with [`Reply::KeyShares`].
    Offers(EpochId, Vec<Offer>),
    /// Gives the key share of each earlier site, which completes the key exchange.
    KeyShares(EpochId, Vec<KeyShare>),
    /// Starts a job.
    Start {
        /// The new job's id, which must be above that of the epoch's previous job.
        id: JobId,
        /// The epoch whose keys mask the job's sums.
        epoch: EpochId,
        /// What the job computes.
        job: Job,
        /// Where it goes on from, unless it starts afresh.
        resume: Option<Resumption>,
    },
    /// Gives the sum of all sites' uploads for one round.
    Total {
        /// The job that the round belongs to.
        id: JobId,
        /// The round's number, counted from 0.
        round: u32,
        /// The sum, which still carries the group mask.
        total: Masked,
    },
    /// Tells the site to forget a job context, an epoch or a job.
    End(AnyId),
    /// Ends an attempt at a job. The site keeps its saved rounds and its work for the next one, until it gets
    /// [`Self::End`] for the job's first id.
    Suspend(JobId),
    /// Tells the site that the scan with this digest is over, so that it can delete its columns.
    ScanEnded(Digest),
    /// Warns that another gateway is connecting with this site's key.
    DuplicateGateway,
    /// Shows the charter as the coordinator has it, once it has been amended. The site decides for
    /// itself whether to accept its editions.
    Charter(Box<CharterChain>),
    /// Shows an approval that the coordinator has accepted, so that the site can honour it even after its
    /// key has been replaced.
    Approved(Box<Signed<Approval>>),
    /// Shows that a scan was cancelled or resumed. The site takes no part in a cancelled scan.
    ///
    /// The first value is the signature of the scan's request, which shows who owns it.
    Controlled(Box<(DetachedSignature, Signed<ControlRequest>)>),
    /// Shows every part of the ledger's copy of the site's withdrawals. A site begins no job on its
    /// participants' data before it has been shown them.
    Withdrawals(Vec<SealedWithdrawals>),
    /// Lists scans that the ledger says are over, for a site that may have missed [`Self::ScanEnded`].
    ScansEnded(BTreeSet<ScanId>),
    /// Shows an approval that is in the ledger, for the site's audit log only.
    RecordedApproval(Box<Signed<Approval>>),
    /// Asks something of the site as a keeper of published rows. The reply repeats the number.
    Keep(u64, KeeperRequest),
    /// Gives the hash of every entry that records a loss, certain or possible. What was lost may have had
    /// withdrawals, so the site's operator must confirm its list after each one.
    Losses(BTreeSet<Digest>),
    /// Says that batch jobs under the plan in this context will follow, so that the site can build its model
    /// and give it to the workers meanwhile.
    BatchesFollow(ContextId),
    /// Answers [`FromSite::Paired`]: the site's other gateway serves this coordinator.
    StandBy,
    /// Answers it too, at once or later: this gateway is to begin its session.
    Serve,
}

/// The rounds of earlier attempts that a job replays from each site's own disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Resumption {
    /// The id of the attempt that started afresh, under which the rounds are saved.
    pub first: JobId,
    /// The number of rounds to replay. It is that of the last round that every site uploaded.
    pub rounds: u32,
}

/// Signed data that several jobs refer to. The site verifies it once, when it arrives.
#[derive(Clone, Serialize, Deserialize)]
pub enum JobContext {
    /// A freeze, as all sites signed it.
    Freeze(Certified<Freeze>),
    /// A scan request.
    Scan {
        /// The context that holds the freeze which the request names.
        freeze: ContextId,
        /// The request, as its analyst signed it.
        request: Box<Signed<ScanRequest>>,
    },
    /// A scan's plan for one site set.
    Plan {
        /// The context that holds the scan's request.
        scan: ContextId,
        /// The plan, as its sites signed it.
        plan: Certified<Plan>,
    },
}

/// A computation that takes some rounds of secure sums and ends in a signed record.
#[derive(Clone, Serialize, Deserialize)]
pub enum Job {
    /// Produces a [`Freeze`] for this request, if every site has imported against this list.
    Freeze(Box<Signed<FreezeRequest>>, AnnotatedList, Box<crate::EarlierFreezes>),
    /// Fits a scan's null model, and produces a [`Plan`].
    Plan {
        /// The context that holds the scan's request.
        scan: ContextId,
        /// The update that admitted the scan. There is none if the policy has no checks.
        admission: Option<Certified<HistoryUpdate>>,
        /// The scan's plans on other site sets, whose model and data this one must have too.
        earlier_plans: Vec<Certified<Plan>>,
        /// The scan whose polygenic offsets this one takes, if it follows one.
        source: Option<Box<crate::OffsetSource>>,
    },
    /// Fits some variants for each member of a scan group, and produces one [`Batch`](crate::Batch)
    /// for each member.
    Batch {
        /// The members' parts. They have one freeze and one site set, and those of one scan ascend.
        parts: Vec<BatchPart>,
        /// Whether variants that converge slowly are deferred or fitted to the end.
        budget: IterationBudget,
    },
    /// Produces a [`TraitList`](crate::TraitList) for this request.
    Traits(Box<Signed<crate::TraitsRequest>>),
    /// Admits scans, rebuilds the history or accepts a freeze, and produces a [`HistoryUpdate`].
    History(Box<HistoryJob>),
    /// Checks each site's data against a scan's rows, and produces
    /// [`QualityVerdicts`](crate::QualityVerdicts).
    Quality {
        /// The context that holds the scan's plan.
        plan: ContextId,
    },
    /// Tests a scan's leads, and produces its [`Heterogeneity`](crate::Heterogeneity).
    Heterogeneity {
        /// The context that holds the scan's plan.
        plan: ContextId,
        /// The leads, which the site checks.
        leads: Box<crate::OfferedLeads>,
    },
    /// Waits for the sites' principal components, and produces [`SitePcsReady`](crate::SitePcsReady).
    SitePcs {
        /// The context that holds the scan's request.
        scan: ContextId,
    },
    /// Fits one part of a scan's burden masks, and produces its [`Masks`](crate::Masks).
    Masks {
        /// The context that holds the scan's plan.
        plan: ContextId,
        /// The number of the part.
        part: u32,
        /// See [`BatchPart::has_own_planes`]. The job repeats the fits of its genes' units.
        has_own_planes: bool,
    },
}

impl Job {
    /// Returns the number of records that the job produces.
    pub fn record_count(&self) -> usize {
        if let Self::Batch { parts, .. } = self { parts.len() } else { 1 }
    }
}

/// The most scans for which a batch is taken at once, and which a worker reads ahead together.
pub const MAX_GROUP_MEMBERS: usize = 64;
/// The most parts in one batch job. A scan has one for each of the job's batches.
pub const MAX_JOB_PARTS: usize = 128;

/// One scan's part of a batch job.
#[derive(Clone, Serialize, Deserialize)]
pub struct BatchPart {
    /// The context that holds the scan's plan.
    pub plan: ContextId,
    /// The variants to fit, at most [`BATCH_VARIANTS`](crate::BATCH_VARIANTS) of them.
    pub variants: Selection,
    /// Whether every site makes the planes from the scan's own people, as they must after
    /// [`DeclineReason::PlanesChanged`].
    pub has_own_planes: bool,
}

/// A message from a gateway to a coordinator.
#[derive(Clone, Serialize, Deserialize)]
pub enum FromSite {
    /// Concerns the site's copy of the ledger's log.
    Log(FromFollower),
    /// Reports the site's number of worker threads, or zero until its workers can read all of its
    /// genotypes.
    Capacity(u32),
    /// Replies within the epoch or job that has this id.
    Reply(AnyId, Reply),
    /// Reports that the site cannot write to its state directory. It disconnects until it can.
    DiskError,
    /// Says which process is connecting. This is always a gateway's first message.
    Instance(GatewayInstance),
    /// Gives the charter that the site has accepted, with its endorsement, if it has been amended.
    Charter(Box<CharterChain>),
    /// Reports that the gateway ended its last link to this coordinator, because the work on it needed
    /// more memory than the gateway allows. It comes before [`Self::Capacity`].
    OverBudget,
    /// Gives what the ledger's copy of the site's withdrawals lacks.
    Withdrawals(SealedWithdrawals),
    /// Reports the scans that cannot continue, because somebody whom they analyse has withdrawn.
    Stopped(StoppedScans),
    /// Asks for the ledger's copy of the site's withdrawals, by the label with which its parts begin.
    /// The label comes from the site's long-term secret, so a new name or a rotated key keeps it.
    WithdrawalsLabel(Digest),
    /// Reports or replies as a keeper of published rows.
    Keep(FromKeeper),
    /// Reports whether the site's workers have tasks and have stopped answering. That tells a hung site
    /// from a slow one when another site keeps breaking off the jobs.
    WorkersSilent(bool),
    /// Reports how many scans the site's memory holds. It comes before [`Self::Capacity`].
    Room(crate::room::Room),
    /// Reports whether the site is making a long computation that takes no rounds.
    Computing(bool),
    /// Reports whether a read of the site's files has not returned for an unusual time. It serves as
    /// [`Self::WorkersSilent`] does.
    ReadOverdue(bool),
    /// Reports the chunks that the site's remaining workers cannot read, whenever those change.
    MissingChunks(MissingChunks),
    /// Comes first from each of a site's two gateways, and again after any change until [`ToSite::Serve`].
    Paired(PairStatus),
    /// Reports the other protocol version of the workers that are being turned away, if any are.
    WorkerProtocol(Option<u32>),
}

/// Which of a site's two gateways one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GatewayRole {
    /// The one that serves if both could.
    Primary,
    /// The one that serves in its place.
    Standby,
}

impl std::fmt::Display for GatewayRole {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// What a coordinator needs to choose between a site's two gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairStatus {
    /// Which one this is.
    pub role: GatewayRole,
    /// Whether it serves another coordinator.
    pub is_serving: bool,
    /// Whether its copy of the ledger passes its checks.
    pub is_sound: bool,
}

/// The part of a site's genotypes that is out of reach while some of its workers are absent.
///
/// It shows only how the site has divided its store. The default means that nothing is missing, or that no
/// worker is left. [`FromSite::Capacity`] is zero for as long as any chunk is missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MissingChunks {
    /// The chunks' numbers, in ascending order.
    pub chunks: Vec<u32>,
    /// The threads of the workers that remain.
    pub threads: u32,
}

/// A part of a site's record of withdrawals, which is padded, and which only that site can decrypt.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SealedWithdrawals(pub ByteBuf);

impl SealedWithdrawals {
    /// Returns whether this part begins with `label`.
    pub fn has_label(&self, label: &Digest) -> bool {
        self.0.starts_with(&label.0)
    }
}

/// The scans that a withdrawal at one site has stopped.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct StoppedScans {
    /// The fingerprints of the site's present genotypes. The report holds for freezes that have one.
    pub genotypes: cofit_disclosure::checks::GenotypeDigests,
    /// The scans, each with the leading digits of the digests of its columns that have such a person.
    pub scans: BTreeMap<ScanId, BTreeSet<String>>,
}

impl StoppedScans {
    /// The reason that such a scan fails with.
    pub const REASON: &str = "somebody has withdrawn since the scan was admitted. Its published rows \
        remain; submit it again, after `cofit history rebuild` if it is then held";
}

/// A random number that a gateway draws when it starts. It lets a coordinator tell a gateway that
/// has restarted from two gateways that share a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayInstance(pub [u8; 16]);

/// A site's message within one epoch or job.
#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    /// The site's part of the epoch's key exchange.
    Offer(Offer),
    /// The site's key share for each later site, in site order.
    KeyShares(Vec<KeyShare>),
    /// The site's contribution to one round.
    Upload {
        /// The round's number, counted from 0.
        round: u32,
        /// The masked contribution.
        masked: Masked,
    },
    /// The site has finished the job, and signs its records.
    Finished(SignedRecords),
    /// The site will not finish the job.
    Declined(DeclineReason),
    /// A message failed one of the site's checks. The job may succeed in a new epoch.
    CheckFailed(String),
    /// The site will not finish a batch job with the members at these indices. It may do so without
    /// them.
    DeclinedMembers(Vec<(usize, DeclineReason)>),
    /// Whether the job now waits for the site's history, while the job that holds it waits for other
    /// sites, or whether a batch job waits for older ones. That time does not count towards the site's timeout.
    AwaitsOthers(bool),
    /// The job was getting no totals, and the site has let another use its history. The job should
    /// start again, and the site is not at fault.
    GaveWay,
    /// The site lacks the rounds that the job should replay, or they no longer hold. The job should
    /// start afresh, and the site is not at fault.
    CannotResume,
    /// The site already runs as many jobs of this kind as it may. The job should start again later, and
    /// the site is not at fault.
    Busy,
    /// The gateway has no memory for a batch job's rows at present. The job should start again later, or
    /// in smaller parts. This gives the room for each member's rows, if they had the gateway to themselves.
    NoRoom(Vec<crate::room::RowRoom>),
    /// A batch job has finished all but an eighth of its rows, and the site has freed their memory. The job
    /// goes on, and this answers no round.
    FewRowsLeft,
    /// A batch job has variants in one of the site's [`MissingChunks`]. Jobs without such variants can go on.
    LacksChunks,
    /// A plan with polygenic offsets has taken this many steps at the site. The job goes on, and this answers no round.
    Steps(u32),
}

/// A site's signature on all of a job's records.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignedRecords {
    /// The signature on the root of the records' [tree](crate::MerklePath::tree).
    pub signature: Signature,
    /// The encoded records for which [`record_sender`] chooses this site, in order.
    pub records: Vec<ByteBuf>,
}

/// Says why a site will not finish a job, and whether asking again can help.
///
/// The text leaves the site, so it must not contain participant data. It completes the sentence
/// "site X declined: ", and says what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclineReason {
    /// The site's operator can fix the problem. The scan asks again until its site timeout.
    UntilFixed(String),
    /// The scan can never continue, as after a withdrawal. It fails at once and keeps its published
    /// rows, and the site does not count as lost.
    Permanent(String),
    /// The site's own sums for a batch are impossible. The coordinator divides the batch, to find
    /// whether one variant is at fault.
    Miscomputed(String),
    /// The site no longer has the people or the values of a plan's [`PlanePins`](crate::PlanePins), as
    /// after the withdrawal of somebody whom the scan leaves out. The scan goes on with its own planes.
    PlanesChanged,
    /// The request has expired by the site's clock. The scan waits, unless the coordinator's clock
    /// agrees.
    Expired,
}

/// The reason to decline a job whose freeze pins other genotypes than the site has.
pub const NOT_AS_FROZEN: &str = "its genotypes or its key are no longer those of the freeze; put them \
    back or start a worker that has them, or if the change is meant, run `cofit freeze` and submit the \
    scan again";

/// A plain text is a problem that the operator can fix.
impl<T: Into<String>> From<T> for DeclineReason {
    fn from(reason: T) -> Self {
        Self::UntilFixed(reason.into())
    }
}

impl std::fmt::Display for DeclineReason {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::UntilFixed(text) | Self::Permanent(text) | Self::Miscomputed(text) => text,
            Self::PlanesChanged => "its people or their principal components have changed",
            Self::Expired => crate::REQUEST_EXPIRED,
        })
    }
}

/// Returns the index of the site that sends the record of a job at `index`.
///
/// Rotating by job and record spreads the bytes over the sites' links.
///
/// # Panics
///
/// Panics if `site_count` is zero.
pub fn record_sender(job: JobId, index: usize, site_count: usize) -> usize {
    (job.0.wrapping_add(index as u64) % site_count as u64) as usize
}

/// Returns the hash that a site's key offer is bound to: the protocol version, the consortium, its
/// terms and the site set. Sites whose editions differ only in keys or analysts get the same hash.
pub fn epoch_context(charter: &CharterChain, sites: &SiteSet) -> Digest {
    Digest::of("cofit epoch context", &(PROTOCOL_VERSION, charter.root(), charter.terms(), sites))
}
