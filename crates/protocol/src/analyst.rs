//! Defines the messages between an analyst and any coordinator.
//!
//! Each request has one response. Requests are idempotent, so a client may send one again.

use std::collections::BTreeMap;

use cofit_core::{Digest, SiteName, SiteSet};
use cofit_genotypes::{OfferedExcerpt, VariantQuery};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::history::{Approval, RebuildReport, RebuildRequest};
use crate::retirement::{ArchiveReply, ArchiveRequest};
use crate::{
    AnnotatedList, CharterChain, ControlRequest, FreezeRequest, LossDecision, ScanId, ScanRequest,
    Signed,
};

/// The most scans in one [`Request::Submit`]. It bounds the work of comparing their request keys.
pub const MAX_SUBMISSIONS: usize = 256;

/// A request from an analyst to a coordinator.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for the newest freeze and the health of the sites.
    Overview,
    /// Stores one part of a variant list in the ledger, ahead of a freeze.
    PutListPart(ByteBuf),
    /// Asks the sites to freeze the variant list and their genotypes.
    Freeze(Signed<FreezeRequest>, AnnotatedList),
    /// Submits up to [`MAX_SUBMISSIONS`] scans. If one of them is rejected, none is submitted.
    Submit(Vec<Signed<ScanRequest>>),
    /// Asks for one scan's status.
    Status(ScanId),
    /// Asks for a page of the scans' statuses, in the order of submission, after skipping this many.
    List(crate::ScanFilter, usize),
    /// Resumes, cancels or reprioritises a scan.
    ScanControl(Signed<ControlRequest>),
    /// Asks for a consistent view of a scan, which fixes the rows that an export will hold.
    Snapshot(ScanId),
    /// Asks for the next page of a scan's certified batches. Those of one entry share its sequence number
    /// and its page.
    Batches {
        /// The scan to read.
        scan: ScanId,
        /// Only batches with a ledger sequence number above this are returned.
        after: u64,
        /// Only batches with a ledger sequence number up to this are returned.
        upto: u64,
    },
    /// Asks for the ledger document with this key, as made by [`keys`](crate::keys).
    Document(String),
    /// Asks for a single-use link that signs a browser in to this coordinator's web page.
    WebLogin,
    /// Asks the sites which columns they can scan.
    Traits(Signed<crate::TraitsRequest>),
    /// Asks for the charter, with all its editions and endorsements.
    Charter,
    /// Releases a held scan.
    Approve(ScanId, Signed<Approval>),
    /// Has the sites rebuild their histories, and check every held scan again.
    Rebuild(Signed<RebuildRequest>),
    /// Accepts that the ledger has lost entries. Only an approver may send this.
    AcceptLoss(Signed<LossDecision>),
    /// Asks for some variants of the freeze with this digest.
    Variants(Digest, VariantQuery),
    /// Asks for the request that this analyst submitted under a request key.
    WithKey(String),
    /// Asks for the number that a scan's next [`ControlRequest`] must have.
    ControlNumber(ScanId),
    /// Asks for the digests of the freezes that this release can read in full, oldest first.
    Freezes,
    /// Shows the [`Snapshot::head`] at which this analyst last read rows. A ledger that lacks it was
    /// rolled back.
    Remembered(crate::DatedPosition),
    /// Asks how far the ledger is published, which covers all that was confirmed on this link.
    Position,
    /// Asks for a page of the statuses of a study's scans, in their order, after skipping this many.
    Study(String, usize),
    /// Asks for the published rows of some variants in each of some scans.
    Rows {
        /// The scans, which must be on one freeze.
        scans: Vec<ScanId>,
        /// The variants' indices in that freeze, in ascending order.
        variants: Vec<cofit_core::VariantIndex>,
    },
    /// Asks which of these request keys this analyst has used.
    UsedKeys(Vec<String>),
    /// Asks for the certified batch that has each of these published rows.
    BatchesOfRows(Vec<(ScanId, cofit_core::VariantIndex)>),
    /// Waits until all that the coordinator has recorded is published. It completes a command that
    /// finds its work already done.
    Confirm,
    /// Asks whether the database lacks published rows of any scan.
    LacksRows,
    /// Asks for the status of the scans that this coordinator has. Unlike [`Request::List`], it gets an
    /// answer from a charter's only coordinator while the sites cannot confirm that those are all.
    KnownScans(crate::ScanFilter, usize),
    /// Polls a scan. Unlike [`Request::Status`], it has a charter's only coordinator ask no site about
    /// a scan that is under way, so that following one does not fill the audit logs.
    Progress(ScanId),
    /// Polls a study in the same way.
    StudyProgress(String, usize),
    /// Asks for the number that each scan's next change must have.
    ControlNumbers(Vec<ScanId>),
    /// Changes several scans in one commit, as [`Self::ScanControl`] does one.
    ControlScans(Vec<Signed<ControlRequest>>),
    /// Approves several scans in one commit, so that the sites check them together.
    ApproveScans(Vec<(ScanId, Signed<Approval>)>),
    /// Moves a complete scan's rows to or from archives.
    Archive(ScanId, ArchiveRequest),
}

/// A change to a scan that was already submitted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ScanControl {
    /// Runs the scan's unpublished batches again.
    Resume,
    /// Stops the scan. Its published rows remain.
    Cancel,
    /// Sets the scan's priority. Among one analyst's scans, a higher value runs first.
    Prioritise(i32),
}

/// A coordinator's response to one [`Request`].
pub type Response = Result<Reply, RequestError>;

/// The result of a [`Request`] that succeeded.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The request was carried out, and has no result.
    Done,
    /// The result of [`Request::Submit`]: each new scan, or the earlier one with its request key.
    Submitted(Vec<ScanId>),
    /// The result of [`Request::Overview`].
    Overview(Overview),
    /// The result of [`Request::Status`] or [`Request::Progress`].
    Status(Box<ScanStatus>),
    /// A page of statuses, and whether more follow.
    List(Vec<ScanStatus>, bool),
    /// The result of [`Request::Snapshot`].
    Snapshot(Box<Snapshot>),
    /// The encoded, certified batches, each with its ledger sequence number.
    Batches(Vec<(u64, ByteBuf)>),
    /// The bytes of the requested document.
    Document(ByteBuf),
    /// The link, or `None` if this coordinator serves no web page.
    WebLogin(Option<String>),
    /// The result of [`Request::Traits`], as the sites signed it.
    Traits(crate::Certified<crate::TraitList>),
    /// The result of [`Request::Charter`].
    Charter(Box<CharterChain>),
    /// The result of [`Request::Rebuild`].
    Rebuilt(RebuildReport),
    /// The result of [`Request::Variants`], or `None` if the analyst must fetch the whole list.
    Variants(Option<OfferedExcerpt>),
    /// The result of [`Request::WithKey`], or `None` if the key is unused.
    WithKey(Option<Box<Signed<ScanRequest>>>),
    /// The result of [`Request::ControlNumber`]. It is also the reply to a [`Request::ScanControl`]
    /// that had no effect because another request took its number.
    ControlNumber(u64),
    /// The result of [`Request::Freezes`].
    Freezes(Vec<Digest>),
    /// The result of [`Request::Position`].
    Position(Box<crate::DatedPosition>),
    /// The result of [`Request::Rows`], for each scan in turn. It is `None` for one that has lost some
    /// of the wanted rows, from the database and from every site.
    Rows(Vec<Option<Vec<crate::lookup::CopiedRows>>>),
    /// The result of [`Request::UsedKeys`].
    UsedKeys(Vec<String>),
    /// The result of [`Request::LacksRows`].
    LacksRows(bool),
    /// The number that each scan's next change must have.
    ControlNumbers(Vec<u64>),
    /// The result of [`Request::Archive`].
    Archive(ArchiveReply),
    /// Takes the place of [`Self::Batches`] for a scan whose rows are in archives, and says where.
    Retired(String),
}

/// The reason why a coordinator did not carry out a request, with a message for the analyst.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// The failure may be temporary. Send the request again, perhaps to another coordinator.
    #[error("{0}")]
    Unavailable(String),
    /// The request was refused, and sending it again will not help until the cause is fixed.
    #[error("{0}")]
    Rejected(String),
    /// The ledger is full or cannot be trusted, so this try had no effect. An earlier try that got no
    /// answer may have had one.
    #[error("{0}")]
    LedgerFault(String),
    /// The request has had an effect, which such a fault kept the coordinator from confirming.
    #[error("{0}")]
    Unconfirmed(String),
    /// The request is recorded, but too few sites have stored it to confirm it. Send it again.
    #[error("{0}")]
    Unpublished(String),
}

impl Request {
    /// Returns whether the request changes what later requests see.
    pub fn has_effect(&self) -> bool {
        match self {
            Self::Freeze(..)
            | Self::Submit(_)
            | Self::ScanControl(_)
            | Self::Approve(..)
            | Self::Rebuild(_)
            | Self::Confirm
            | Self::ControlScans(_)
            | Self::ApproveScans(_)
            | Self::AcceptLoss(..) => true,
            Self::Archive(_, request) => {
                matches!(request, ArchiveRequest::Retire(_) | ArchiveRequest::Recall)
            }
            // A part of a list is stored, but nothing uses it until a freeze names it.
            Self::PutListPart(_)
            | Self::Overview
            | Self::Traits(_)
            | Self::Status(_)
            | Self::List(..)
            | Self::KnownScans(..)
            | Self::ControlNumber(_)
            | Self::ControlNumbers(_)
            | Self::Snapshot(_)
            | Self::Batches { .. }
            | Self::Document(_)
            | Self::WebLogin
            | Self::Charter
            | Self::Remembered(_)
            | Self::WithKey(_)
            | Self::UsedKeys(_)
            | Self::Freezes
            | Self::Position
            | Self::LacksRows
            | Self::Study(..)
            | Self::Progress(_)
            | Self::StudyProgress(..)
            | Self::Rows { .. }
            | Self::BatchesOfRows(_)
            | Self::Variants(..) => false,
        }
    }
}

/// The state of the consortium, as one coordinator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The newest freeze, which new scans use, or `None` if there is none that fits the charter.
    pub freeze: Option<FreezeSummary>,
    /// The health of each site in the charter.
    pub sites: Vec<SiteHealth>,
}

/// Identifies a freeze, without its large record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FreezeSummary {
    /// The digest of the freeze's record.
    pub digest: Digest,
    /// The number of variants in the frozen list.
    pub variants: u32,
}

/// The state of one site, as one coordinator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteHealth {
    /// The site's name in the charter.
    pub name: SiteName,
    /// Whether the site is connected and has sent something recently.
    pub reachable: bool,
    /// Whether the site has reported that it cannot write to its state directory.
    #[serde(rename = "has_disk_trouble")]
    pub has_disk_error: bool,
    /// Whether two gateways have been connecting with the site's key in the last few seconds.
    pub has_duplicate_gateway: bool,
    /// Which of the site's two gateways serves, if it has two.
    pub gateway_role: Option<crate::site::GatewayRole>,
    /// Whether its other gateway is connected, and can take over.
    pub has_spare_gateway: bool,
    /// The other protocol version for which its gateway is being turned away or, if that is reachable, its workers.
    pub other_protocol: Option<u32>,
    /// Whether published rows that the site may have lost are still being copied. It takes part in
    /// jobs meanwhile.
    pub is_catching_up: bool,
    /// The size of the site's copy of the ledger and its room for more, once it has reported them.
    pub ledger_space: Option<crate::keeping::Space>,
    /// The number of worker threads that the site has reported.
    pub worker_threads: u32,
    /// The number of rounds that are waiting for the site's reply.
    #[serde(rename = "owed_rounds")]
    pub pending_rounds: u32,
    /// Whether the site is in a long computation that takes no rounds, and its workers and reads are answering.
    pub is_computing: bool,
    /// The number of the site's uploads that advanced a job, since the coordinator started.
    pub useful_uploads: u64,
    /// The number of bytes received from the site, since the coordinator started.
    pub bytes_up: u64,
    /// Describes the site's link, if lost packets have lately held it back.
    pub lossy_link: Option<LossyLink>,
}

/// A link between a site and a coordinator that loses packets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LossyLink {
    /// How many of a thousand packets one of its ends sends again. Behind a proxy, neither may see that.
    pub resent_per_mille: u16,
    /// The number of connections over which it spreads its messages.
    pub connections: u16,
}

impl LossyLink {
    /// Says what is wrong with the link of `site`.
    pub fn describe(self, site: &SiteName) -> String {
        let share = match self.resent_per_mille {
            0 => String::new(),
            resent => format!("{:.1}% of its ", f64::from(resent) / 10.0),
        };
        let remedy = match self.connections {
            ..=1 => "has only one connection".into(),
            count => format!("makes up for that with {count} connections"),
        };
        format!("the link of site {site} loses {share}packets, which can slow scans, and {remedy}")
    }
}

impl SiteHealth {
    /// Returns whether the site can take part in a job now.
    pub fn is_ready(&self) -> bool {
        self.reachable && !self.has_disk_error && self.worker_threads > 0
    }
}

/// Describes the release of a node that speaks another `version` of the protocol, and says what to do.
pub fn other_release(version: u32) -> String {
    let own = cofit_core::PROTOCOL_VERSION;
    format!(
        "{} release of cofit, with protocol version {version} and not {own}; install one release on every node",
        if version < own { "an earlier" } else { "a later" }
    )
}

/// The stage that a scan has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ScanState {
    /// The scan was submitted, and has not started.
    Queued,
    /// A coordinator is working on the scan.
    Running,
    /// Every requested variant has a final row.
    Complete,
    /// The scan stopped with refused batches, which `cofit scan resume` runs again.
    Incomplete,
    /// The sites refused the whole scan.
    Refused,
    /// An error stopped the scan.
    Failed,
    /// An analyst cancelled the scan.
    Cancelled,
    /// The scan failed a disclosure check, and waits for an approval, a consent or a rebuild.
    Held,
}

impl ScanState {
    /// Returns whether the scan is neither queued nor running.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

impl std::fmt::Display for ScanState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// A scan's state and progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanStatus {
    /// The scan's id.
    pub id: ScanId,
    /// The stage that the scan has reached.
    pub state: ScanState,
    /// Whether the sites could not confirm that this status is the newest. A notice says why.
    pub unconfirmed: bool,
    /// An explanation of the state, such as why the scan was refused or failed.
    pub reason: Option<String>,
    /// The number of people in the fit, once the sites have admitted the scan.
    pub people: Option<u32>,
    /// The number of cases among them, if the model is logistic.
    pub cases: Option<u32>,
    /// The number of controls among them, if the model is logistic.
    pub controls: Option<u32>,
    /// Whether only the sites' verdict was asked for.
    pub dry_run: bool,
    /// The number of variants that the scan covers, which is zero for a dry run and for a fit.
    pub variants: u64,
    /// The number of variants whose rows are in the ledger.
    pub published: u64,
    /// How many of those rows have an estimate. Release 0.1.0 did not count them.
    pub estimates: Option<u64>,
    /// How many of those rows were withheld. Release 0.1.0 did not count them.
    pub withheld: Option<u64>,
    /// How many each rule withheld. Rows from before release 0.3.0 count for no rule.
    pub withheld_by_rule: Option<cofit_core::WithheldCounts>,
    /// The number of variants that were left without a row when the scan stopped.
    pub refused: u64,
    /// The number of bytes that each site has uploaded for the scan.
    pub bytes_up: BTreeMap<SiteName, u64>,
    /// The name of the analyst who submitted the scan.
    pub analyst: String,
    /// The name of the outcome column.
    pub phenotype: String,
    /// The name that the analyst gave the scan.
    pub name: Option<String>,
    /// The trait and every other part of the model, in words.
    pub model: String,
    /// `additive`, `dominant` or `recessive`.
    pub coding: String,
    /// The definition of the pooled fit that its rows follow, once it has a plan.
    pub definition: Option<crate::FitDefinition>,
    /// The digest of the freeze whose genotypes are scanned.
    pub freeze: Digest,
    /// The scan's place in a study, if it has one.
    pub study: Option<crate::StudyRow>,
    /// The scan's priority among its analyst's scans. A higher value runs first.
    pub priority: i32,
    /// The site that is delaying a running scan the most, if any is.
    pub waiting_for: Option<SiteName>,
    /// Warnings about the model that the analyst should read.
    pub notices: Vec<String>,
    /// The outcome of the sites' checks on their own data.
    pub checks: crate::Checks,
    /// Whether the scan has ever gone on without some of its sites.
    pub was_reduced: bool,
    /// Who has approved the scan, and why.
    pub approvals: Vec<String>,
    /// The archives to which the scan's rows have been retired. It is empty while the ledger has them.
    pub archives: Vec<String>,
    /// The digest of the scan's latest hold, which an approval signs.
    pub hold: Option<Digest>,
    /// The throughput over about the last minute of publishing, while all of the scan's sites are
    /// working.
    pub variants_per_second: Option<f64>,
    /// The estimated time to completion at that throughput.
    pub seconds_left: Option<u64>,
}

impl ScanStatus {
    /// Records that the coordinator's `obstacle` prevents a confirmation. A complete scan needs none.
    pub fn mark_unconfirmed(&mut self, obstacle: &str) {
        if self.state != ScanState::Complete {
            self.unconfirmed = true;
            self.notices.push(format!(
                "the scan's state may be out of date, since the coordinator {obstacle}"
            ));
        }
    }

    /// Returns the notice that [`Self::mark_unconfirmed`] has added, if any.
    pub fn why_unconfirmed(&self) -> Option<&String> {
        self.notices.last().filter(|_| self.unconfirmed)
    }
}

/// A consistent view of a scan at one ledger position, from which an export is made.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    /// The request as its analyst signed it.
    pub request: Signed<ScanRequest>,
    /// The scan's status at that position.
    pub status: ScanStatus,
    /// The site sets for which the scan has a plan.
    pub site_sets: Vec<SiteSet>,
    /// The ledger sequence number of that position. `status` counts the rows up to it.
    pub upto: u64,
    /// Whether the scan has ever been incomplete. If not, no export of it has a `REFUSED` row.
    pub has_had_refusals: bool,
    /// Describes each loss of ledger entries that the consortium has accepted.
    pub accepted_losses: Vec<String>,
    /// That position, signed by the coordinator for the analyst to remember.
    pub head: crate::DatedPosition,
}

impl Snapshot {
    /// Lets the rows be read although a check may have failed, for a reader that only verifies or copies them.
    #[must_use]
    pub fn despite_checks(mut self) -> Self {
        self.status.checks = crate::Checks::Skipped;
        self
    }
}
