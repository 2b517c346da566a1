//! Messages between an analyst and any coordinator. Each request has one answer, and may be resent.

use std::collections::BTreeMap;

use cofit_core::{Digest, SiteName, SiteSet};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{FreezeRequest, ScanId, ScanRequest, Signed};

#[derive(Serialize, Deserialize)]
pub enum Request {
    Overview,
    /// Store a piece of a variant list, ahead of a freeze.
    PutListPart(ByteBuf),
    Freeze(Signed<FreezeRequest>),
    Submit(Box<Signed<ScanRequest>>),
    Status(ScanId),
    List,
    ScanControl(ScanId, ScanControl),
    /// Fix how much of a scan an export will hold.
    Snapshot(ScanId),
    Batches {
        scan: ScanId,
        after: u64,
        upto: u64,
    },
    Document(String),
    /// A link that lets a browser into this coordinator's web page, once.
    WebLogin,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ScanControl {
    Resume,
    Cancel,
    /// Among one analyst's scans, the higher goes first.
    Prioritise(i32),
}

pub type Response = Result<Reply, RequestError>;

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    Overview(Overview),
    Status(Box<ScanStatus>),
    List(Vec<ScanStatus>),
    Snapshot(Box<Snapshot>),
    /// Certified batches, each with its place in the ledger.
    Batches(Vec<(u64, ByteBuf)>),
    Document(ByteBuf),
    /// None from a coordinator that serves no page.
    WebLogin(Option<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// Ask again, perhaps of another coordinator.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Rejected(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The newest freeze, which new scans pin.
    pub freeze: Option<FreezeSummary>,
    pub sites: Vec<SiteHealth>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FreezeSummary {
    pub digest: Digest,
    pub variants: u32,
}

/// A site, as one coordinator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteHealth {
    pub name: SiteName,
    /// Connected, and heard from just now.
    pub reachable: bool,
    pub has_disk_trouble: bool,
    pub worker_threads: u32,
    /// The rounds that are waiting for it.
    pub owed_rounds: u32,
    /// Its uploads that moved a job on, since the coordinator started.
    pub useful_uploads: u64,
    pub bytes_up: u64,
}

impl SiteHealth {
    pub fn is_ready(&self) -> bool {
        self.reachable && !self.has_disk_trouble && self.worker_threads > 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ScanState {
    Queued,
    Running,
    Complete,
    /// Stopped with refused batches, which `scan resume` runs again.
    Incomplete,
    /// The sites turned the whole scan down.
    Refused,
    Failed,
    Cancelled,
}

impl ScanState {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

impl std::fmt::Display for ScanState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanStatus {
    pub id: ScanId,
    pub state: ScanState,
    pub reason: Option<String>,
    pub variants: u64,
    pub published: u64,
    pub refused: u64,
    pub bytes_up: BTreeMap<SiteName, u64>,
    pub analyst: String,
    pub phenotype: String,
    pub priority: i32,
    /// The site that a running scan is waiting for most.
    pub waiting_for: Option<SiteName>,
    pub notices: Vec<String>,
    /// The pace over the last minute or so of publishing, while all of its sites are at work.
    pub variants_per_second: Option<f64>,
    /// At that pace.
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub request: Signed<ScanRequest>,
    pub status: ScanStatus,
    /// The site sets that have a plan.
    pub site_sets: Vec<SiteSet>,
    /// The rows that `status` counts are in the batches up to here.
    pub upto: u64,
    /// Whether it has ever been incomplete. If not, no export of it has a `REFUSED` row.
    pub has_had_refusals: bool,
}
