//! Defines the jobs that read and extend the sites' history of scans: admissions, rebuilds and the
//! acceptance of a freeze. All three end in a [`HistoryUpdate`].

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{ContextId, Digest, SiteSet, Tagged};
pub use cofit_disclosure::checks::CoveredColumn;
use cofit_disclosure::checks::{Finding, Fingerprints, HistoryRecord, Voters};
use cofit_phenotypes::ResolvedModel;
use serde::{Deserialize, Serialize};

use crate::history_format3::EarlierUpdate;
use crate::{
    Certified, Charter, FreezeRequest, JobRecord, Plan, ScanRequest, SeparatedFit, Signable, Signed,
};

/// An approver's decision that a held scan may run as it is, on the data that it was held on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Approval {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The digest of the [`HistoryUpdate`] that held the scan, which pins every site's columns.
    pub hold: Digest,
    /// Why the approver accepts the risk.
    pub reason: String,
}

impl Approval {
    /// The longest reason, in bytes.
    pub const MAX_REASON_BYTES: usize = 1000;
}

impl Signed<Approval> {
    /// Returns the name of the approver, if this is a valid approval of `request`.
    ///
    /// # Errors
    ///
    /// Fails if the signer is not an approver, if the policy forbids them to approve their own
    /// scan, or if the reason is not one line of text.
    pub fn approver_of<'a>(
        &self,
        request: &Signed<ScanRequest>,
        charter: &'a Charter,
    ) -> Result<&'a str, String> {
        let (approver, Approval { scan, reason, .. }) = (self.approver(charter)?, &self.body);
        if *scan != request.digest() {
            return Err("the approval is for another scan".into());
        }
        let is_own = request.analyst(charter).is_ok_and(|analyst| analyst == approver);
        if is_own && charter.rules.policy == cofit_core::Policy::Strict {
            return Err(
                "under the strict policy nobody approves their own scan; ask another approver"
                    .into(),
            );
        }
        let is_too_long = reason.len() > Approval::MAX_REASON_BYTES;
        if reason.trim().is_empty() || is_too_long || reason.contains(char::is_control) {
            return Err("give the reason as one line of at most 1,000 characters".into());
        }
        Ok(approver)
    }
}

impl<T: Signable> Signed<T> {
    /// Verifies the signature, and returns the name of the approver who made it.
    ///
    /// # Errors
    ///
    /// Returns a message that names the charter's approvers.
    pub fn approver<'a>(&self, charter: &'a Charter) -> Result<&'a str, String> {
        let name = self.analyst(charter).map_err(|e| e.to_string())?;
        match &charter.approvers[..] {
            _ if charter.is_approver(name) => Ok(name),
            [] => {
                Err("the charter has no approver; name one with `cofit charter add --approver`"
                    .into())
            }
            approvers => Err(format!(
                "{name} is not an approver; ask {} (`cofit local up` writes approver.toml)",
                approvers.join(" or ")
            )),
        }
    }
}

/// An approver's request that the sites recompute their histories from their present data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebuildRequest {
    /// Random bytes that distinguish this request from any other. A site applies each once.
    pub nonce: [u8; 16],
    /// When the request lapses, in seconds since 1970. A coordinator could otherwise keep it until
    /// just after a withdrawal.
    pub expires: u64,
    /// The ids of the scans that may be left out of the history for good, if a site has lost their people
    /// or they cannot be carried over from release 0.1.0.
    pub without: Vec<String>,
}

/// A job that needs the history, with what the ledger holds of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct HistoryJob {
    /// The ids of all history records in the ledger.
    pub ledger_records: Vec<Digest>,
    /// The ledger's copies of records that the sites have reported lacking.
    pub restored: Vec<Certified<HistoryUpdate>>,
    /// Whether the ledger has scans that release 0.1.0 planned.
    pub has_earlier_scans: bool,
    /// What the sites do once their histories are complete.
    pub task: HistoryTask,
}

/// The work of a [`HistoryJob`].
#[derive(Clone, Serialize, Deserialize)]
pub enum HistoryTask {
    /// Applies the disclosure checks to several scans at once.
    Admit {
        /// The context that holds the freeze which all the requests name.
        freeze: ContextId,
        /// The scans, in the order of their submission.
        candidates: Vec<Candidate>,
    },
    /// Accepts the changed data of the sites that consent.
    Rebuild {
        /// The approver's request.
        request: Signed<RebuildRequest>,
        /// The scans of release 0.1.0 with their plans, until a rebuild has carried them over.
        earlier: Vec<(Signed<ScanRequest>, Certified<Plan>)>,
    },
    /// Accepts the sites' present genotypes, ahead of a freeze.
    Freeze(Signed<FreezeRequest>),
}

/// A scan that waits for admission.
#[derive(Clone, Serialize, Deserialize)]
pub struct Candidate {
    /// The request, as its analyst signed it.
    pub request: Signed<ScanRequest>,
    /// Where the scan's columns come from.
    pub basis: Basis,
    /// The scan's plans on other site sets, whose model and data it must keep.
    pub earlier_plans: Vec<Certified<Plan>>,
}

/// Says how the sites obtain the [`Recipe`] of a [`Candidate`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Basis {
    /// They resolve the request on their present files.
    Request,
    /// They take it from the hold that an approver has signed.
    Approval(Box<Signed<Approval>>, Certified<HistoryUpdate>),
    /// They take it from a plan whose null fit left out more people.
    Separation(Certified<Plan>),
    /// They resolve the request again, and keep the notices of approvals from an earlier release's
    /// admission.
    EarlierAdmission(Certified<HistoryUpdate>),
}

/// Says how every site computes a scan's columns from its files. It is public, and the history keeps
/// it for rebuilds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    /// The model that the sites agreed on.
    pub model: ResolvedModel,
    /// The null fits that left people out, in order.
    pub separations: Vec<SeparatedFit>,
    /// The digest of the variant list, if the model conditions on variants.
    pub list: Option<Digest>,
}

/// What the checks established about a scan's columns.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckedScan {
    /// How the columns are computed.
    pub recipe: Recipe,
    /// Each site's keyed digest of them.
    pub fingerprints: Fingerprints,
    /// The sites whose data hide each column, under the strict policy.
    pub voters: Voters,
    /// A notice for each approval that the scan needed.
    pub approvals: Vec<String>,
    /// What the checks have found, and how much of that is approved.
    pub findings: Tagged<Findings>,
}

/// What has held a scan. An approver signs the digest of the hold that names these.
#[derive(Clone, Default, minicbor::Encode, minicbor::Decode)]
pub struct Findings {
    /// What holds the scan now.
    #[n(0)]
    pub open: Vec<Finding>,
    /// What its earlier holds named, each of which has been approved.
    #[n(1)]
    pub approved: Vec<Finding>,
    /// The encoded [`Signed<Approval>`] of each of those holds. Release 0.3.0 kept none.
    #[n(2)]
    pub signed: Option<Vec<Vec<u8>>>,
    /// The sites that have nearly all of an admitted scan's people or trait, and have consented to that.
    #[cbor(n(3), default)]
    pub dominant_sites: SiteSet,
    /// The sorted numbers of the census's sets of holders among whom the scan differs from another in too few people.
    #[cbor(n(4), default)]
    pub withheld_holders: Vec<u16>,
    /// The differences from earlier scans by which each row is judged.
    #[cbor(n(5), default)]
    pub close_differences: Vec<cofit_disclosure::checks::CloseDifference>,
}

impl CheckedScan {
    /// Records an approval of what holds the scan now.
    pub fn add_approval(&mut self, approval: &Signed<Approval>, notice: &str) {
        self.approvals.push(format!("the scan was approved by {notice}"));
        let Findings { open, approved, signed, .. } = &mut self.findings.0;
        approved.append(open);
        signed
            .get_or_insert_default()
            .push(postcard::to_stdvec(approval).expect("our own types serialise"));
    }

    /// Returns whether everybody who has approved a hold of `request` so far may still approve it.
    pub fn has_valid_approvals(&self, request: &Signed<ScanRequest>, charter: &Charter) -> bool {
        let is_valid = |bytes: &Vec<u8>| {
            postcard::from_bytes::<Signed<Approval>>(bytes)
                .is_ok_and(|it| it.approver_of(request, charter).is_ok())
        };
        self.findings.0.signed.iter().flatten().all(is_valid)
    }

    /// Describes a scan that has not been checked, and so has no fingerprints.
    pub fn new(recipe: Recipe) -> Self {
        Self {
            recipe,
            fingerprints: Fingerprints::new(),
            voters: Voters::default(),
            approvals: Vec::new(),
            findings: Tagged::default(),
        }
    }
}

/// The signed outcome of a [`HistoryJob`].
#[derive(Serialize, Deserialize)]
pub struct HistoryUpdate {
    /// The sites that ran the job.
    pub sites: SiteSet,
    /// What the job added to the history. Each site stored it before signing.
    pub record: Option<HistoryRecord>,
    /// What the sites decided.
    pub outcome: HistoryOutcome,
}

/// What the sites decided in a [`HistoryJob`].
#[derive(Serialize, Deserialize)]
pub enum HistoryOutcome {
    /// Some site lacks each of these records of the ledger, so the job must be run again with them.
    Lacking(Vec<Digest>),
    /// The decision on each candidate, in order.
    Decided(Vec<Decision>),
    /// The history was rebuilt.
    Rebuilt(RebuildReport),
    /// The freeze may be taken, or else may not for this reason.
    Freeze(Result<(), String>),
}

/// Says whose changes a rebuild accepted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RebuildReport {
    /// The sites whose changed data were accepted.
    pub accepted: SiteSet,
    /// The sites whose data have changed, and whose operators have not consented.
    pub without_consent: SiteSet,
    /// The sites that took no part, because they or a member of their privacy group were away.
    pub absent: SiteSet,
}

/// The sites' decision on one [`Candidate`].
#[derive(Serialize, Deserialize)]
pub struct Decision {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The sites on which the scan would run.
    pub sites: SiteSet,
    /// Whether it may.
    pub ruling: Ruling,
}

/// The possible decisions on a [`Candidate`].
#[derive(Serialize, Deserialize)]
pub enum Ruling {
    /// The scan may be planned, and its columns are in the history unless it is a dry run.
    Admitted(Box<CheckedScan>),
    /// The scan failed a check for this reason, and an approver can release it.
    Held(String, Box<CheckedScan>),
    /// The scan waits for what the reason names, such as a site's consent or a rebuild.
    Waiting(String),
    /// The scan must be checked again: its outcome depended on another that was held.
    Deferred,
    /// The scan must be checked again without its approval, because a site's data have changed,
    /// because the approver's key was replaced before any site had seen the approval, or because an
    /// earlier release held the scan.
    ApprovalLapsed,
    /// The scan asks for what no approval allows, for this reason.
    Refused(String),
    /// The model does not suit the sites' columns, for this reason.
    Failed(String),
}

impl std::fmt::Display for Ruling {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Admitted(_) => f.write_str("it passes the checks"),
            Self::Held(reason, _) => f.write_str(reason),
            Self::Waiting(reason) => write!(f, "held: {reason}"),
            Self::Deferred => f.write_str("it is checked again"),
            Self::ApprovalLapsed => f.write_str(
                "its approval lapsed, because the data or the approver's key changed, or an earlier \
                 release held it",
            ),
            Self::Refused(reason) => write!(f, "refused: {reason}"),
            Self::Failed(reason) => write!(f, "failed: {reason}"),
        }
    }
}

impl HistoryUpdate {
    /// Returns the decision on the scan whose request has this digest.
    pub fn into_decision(self, scan: Digest) -> Option<Decision> {
        let HistoryOutcome::Decided(decisions) = self.outcome else { return None };
        decisions.into_iter().find(|decision| decision.scan == scan)
    }
}

/// Asks a coordinator to check the approved scans again, after a site's operator has consented to
/// one. It follows the [`HealthReport`](crate::HealthReport) on a link that pins no charter, and
/// the reply is a [`Response`](crate::analyst::Response).
#[derive(Serialize, Deserialize)]
pub struct ConsentGiven;

impl Stored for Approval {
    const NAME: &'static str = "an approval";
    const FORMAT: u8 = 2;
}

impl Signable for Approval {
    const DOMAIN: &'static str = "cofit approval";
}

impl Stored for RebuildRequest {
    const NAME: &'static str = "a request for a rebuild";
    const FORMAT: u8 = 3;
}

impl Signable for RebuildRequest {
    const DOMAIN: &'static str = "cofit rebuild request";
}

impl Stored for Recipe {
    const NAME: &'static str = "the recipe of a scan's columns";
    const FORMAT: u8 = 2;
}

impl Stored for HistoryUpdate {
    const NAME: &'static str = "an update of the history of scans";
    /// A scan that was admitted or held in an earlier format is checked again from its request. So raise
    /// this, even if the layout stays the same, with any fix of the checks or of a [`Recipe`].
    const FORMAT: u8 = 7;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        match format {
            2 | 3 => decode::<EarlierUpdate>(Self::NAME, body).map(Self::from),
            4..=6 => decode(Self::NAME, body),
            _ => Err(FormatError::Retired(Self::NAME, format)),
        }
    }
}

impl Signable for HistoryUpdate {
    const DOMAIN: &'static str = "cofit history update";
}

impl JobRecord for HistoryUpdate {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}
