//! The embedded ledger: one SQLite file, which several processes on a machine may share.
//!
//! CallStats become [`Request`]s, which go down one of two lanes so that reads never wait for a sync.

mod database;
mod helper;
mod queries;

use cofit_core::LedgerPosition;
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::record::{Acknowledged, Content};
use crate::{
    Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, PublishedCount, RecordFilter,
    Result,
};
use helper::Lane;
pub use helper::run_helper_if_asked;

#[derive(Serialize, Deserialize)]
enum Request {
    Create,
    Append { fence: Option<Lease>, contents: Vec<Content> },
    Confirm { witnessed: u64 },
    Lease { name: String, holder: String, ttl: Duration },
    Release(Lease),
    Head,
    Witnessed,
    Contains(LedgerPosition),
    Records { selection: RecordFilter, after: u64, upto: u64, max_bytes: usize },
    PublishedCount { scan: String, upto: u64 },
    Published { scan: String },
    Leases,
}

impl Request {
    fn writes(&self) -> bool {
        use Request::*;
        matches!(self, Create | Append { .. } | Confirm { .. } | Lease { .. } | Release(_))
    }
}

pub struct SqliteLedger {
    writes: Lane,
    reads: Lane,
    acknowledged: Acknowledged,
}

impl SqliteLedger {
    /// Opens the ledger in `directory`, creating both if need be.
    pub async fn open(directory: &Path) -> Result<Self> {
        let ledger = Self::start(directory)?;
        ledger.call::<()>(Request::Create).await?;
        Ok(ledger)
    }

    pub async fn open_existing(directory: &Path) -> Result<Self> {
        if !directory.join(database::FILE).exists() {
            let directory = directory.display();
            return Err(LedgerError::Unavailable(format!("{directory} holds no ledger")));
        }
        Self::open(directory).await
    }

    fn start(directory: &Path) -> Result<Self> {
        let unavailable = |e| LedgerError::Unavailable(format!("{}: {e}", directory.display()));
        let directory: PathBuf = std::path::absolute(directory).map_err(unavailable)?;
        Ok(Self {
            writes: Lane::start(directory.clone()).map_err(unavailable)?,
            reads: Lane::start(directory).map_err(unavailable)?,
            acknowledged: Acknowledged::default(),
        })
    }

    async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let lane = if request.writes() { &self.writes } else { &self.reads };
        let answer = lane.call(self.acknowledged.get(), request).await?;
        helper::decode::<Result<T>>(&answer)?
    }
}

#[async_trait]
impl Ledger for SqliteLedger {
    async fn append(&self, fence: Option<&Lease>, entries: Vec<Entry>) -> Result<LedgerPosition> {
        let contents = Content::all(entries)?;
        let head = self.call(Request::Append { fence: fence.cloned(), contents }).await?;
        self.acknowledged.raise(head);
        Ok(head)
    }

    async fn head(&self) -> Result<LedgerPosition> {
        self.call(Request::Head).await
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        let confirmed: Confirmed = self.call(Request::Confirm { witnessed }).await?;
        self.acknowledged.raise(confirmed.head);
        Ok(confirmed)
    }

    async fn witnessed(&self) -> Result<u64> {
        self.call(Request::Witnessed).await
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        self.call(Request::Contains(position)).await
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        self.call(Request::Records { selection, after, upto, max_bytes }).await
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        self.call(Request::PublishedCount { scan: scan.into(), upto }).await
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        self.call(Request::Published { scan: scan.into() }).await
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        self.call(Request::Lease { name: name.into(), holder: holder.into(), ttl }).await
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        self.call(Request::Release(lease.clone())).await
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        self.call(Request::Leases).await
    }
}
