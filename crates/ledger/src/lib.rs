//! The ledger: one global, hash-chained, insert-only log, and the leases that fence its writers.
//!
//! Bodies are opaque here. `docs/ledger.md` has the data model and what each back end survives.

mod copy;
mod error;
mod memory;
mod postgres;
mod record;
mod sqlite;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use cofit_core::LedgerPosition;
use serde::{Deserialize, Serialize};

pub use copy::{backup, restore};
pub use error::{LedgerError, Result};
pub use memory::{MemoryLedger, MemorySnapshot};
pub use postgres::{PostgresLedger, check_url};
pub use record::{Entry, LedgerRecord, RecordFilter};
pub use sqlite::{SqliteLedger, run_helper_if_asked};

/// The right to write under a name, until someone else takes it or it is released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub name: String,
    pub token: u64,
}

/// A head that is known to be durable, and how far the sites have acknowledged the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmed {
    pub head: LedgerPosition,
    pub witnessed: u64,
}

/// How many variants a scan has published, and the note of its newest batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedCount {
    pub published: u64,
    pub note: Vec<u8>,
}

/// Ranges are `after < sequence <= upto`. Dropping a call's future leaves its outcome unknown.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// Appends all of `entries` or none, and returns the durable head. It makes a real write even
    /// if every key was there already.
    async fn append(&self, fence: Option<&Lease>, entries: Vec<Entry>) -> Result<LedgerPosition>;

    /// The newest entry. Unlike [`Ledger::confirm`], this need not write.
    async fn head(&self) -> Result<LedgerPosition>;

    /// Raises the watermark to `witnessed` with a real write, so that all that was visible before
    /// the call is durable after it. A watermark beyond the head is [`LedgerError::Corrupt`].
    async fn confirm(&self, witnessed: u64) -> Result<Confirmed>;

    async fn witnessed(&self) -> Result<u64>;

    /// Whether this ledger's history passes through `position`.
    async fn contains(&self, position: LedgerPosition) -> Result<bool>;

    /// Records in order, checked against their hashes, for as long as their bodies fit in
    /// `max_bytes`; but at least one if there is any.
    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>>;

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount>;

    /// Variant `v` is bit `v % 64` of word `v / 64`. Trailing zero words are left off.
    async fn published(&self, scan: &str) -> Result<Vec<u64>>;

    /// Renews the holder's own lease with the same token, or takes a free or expired one with a
    /// higher token.
    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>>;

    /// Frees the lease and voids its token. A stale lease is ignored.
    async fn release(&self, lease: &Lease) -> Result<()>;

    /// The names and holders of unexpired leases, by name.
    async fn leases(&self) -> Result<Vec<(String, String)>>;

    async fn events(&self, after: u64, upto: u64) -> Result<Vec<(u64, Vec<u8>)>> {
        Ok(bodies(self.records(RecordFilter::Events, after, upto, usize::MAX).await?))
    }

    async fn document(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let records = self.records(RecordFilter::Document(key.into()), 0, u64::MAX, 0).await?;
        Ok(bodies(records).pop().map(|(_, body)| body))
    }

    async fn batches(
        &self,
        scan: &str,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(u64, Vec<u8>)>> {
        Ok(bodies(self.records(RecordFilter::Batches(scan.into()), after, upto, max_bytes).await?))
    }
}

fn bodies(records: Vec<LedgerRecord>) -> Vec<(u64, Vec<u8>)> {
    records.into_iter().map(|record| (record.position.sequence, record.content.body)).collect()
}

/// As [`open`], but a directory must hold a ledger already.
pub async fn open_existing(url: &str) -> Result<Arc<dyn Ledger>> {
    if url.contains("://") {
        return open(url).await;
    }
    Ok(Arc::new(SqliteLedger::open_existing(Path::new(url)).await?))
}

/// Opens, or creates, the ledger in a directory or at `postgres://user@h1,h2,h3/database`.
pub async fn open(url: &str) -> Result<Arc<dyn Ledger>> {
    match url.split_once("://") {
        None => Ok(Arc::new(SqliteLedger::open(Path::new(url)).await?)),
        Some(("postgres" | "postgresql", _)) => Ok(Arc::new(PostgresLedger::open(url).await?)),
        Some((scheme, _)) => Err(LedgerError::Unavailable(format!(
            "{scheme}:// is no kind of ledger; give a directory or a postgres:// URL"
        ))),
    }
}
