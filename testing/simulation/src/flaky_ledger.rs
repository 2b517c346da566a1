//! A coordinator's connection to the ledger, which can be slow, be cut, or lose responses.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use cofit_core::{LedgerPosition, LogEntry};
use cofit_ledger::maintenance::RestoreMark;
use cofit_ledger::{
    Confirmed, Entry, Lease, Ledger, LedgerError, LedgerRecord, MemoryLedger, MissingBody,
    PublishedCount, RecordFilter, Result,
};
use fastrand::Rng;
use tokio::time::sleep;

use crate::network::SimulatedNetwork;
use crate::trace::Trace;
use crate::{InjectedBug, lock};

/// A coordinator's database. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Database {
    pub server: MemoryLedger,
    /// The sequence numbers of the entries that no longer match their hashes.
    pub damaged: Arc<Mutex<BTreeSet<u64>>>,
}

/// The server that one coordinator uses in place of its usual one, and that coordinator's name.
pub(crate) type PromotedReplica = Option<(&'static str, MemoryLedger)>;

/// Wraps an in-memory ledger for one coordinator, and records each commit in the trace.
pub(crate) struct FlakyLedger {
    pub primary: MemoryLedger,
    pub replica: Arc<Mutex<PromotedReplica>>,
    pub damaged: Arc<Mutex<BTreeSet<u64>>>,
    /// The newest head that a write has returned. Like the real back ends, every call fails once the
    /// database lacks it. If this is `None`, the coordinator must find that out by itself.
    pub acknowledged: Option<Mutex<LedgerPosition>>,
    pub node: String,
    pub network: Arc<SimulatedNetwork>,
    pub trace: Arc<Mutex<Trace>>,
    pub rng: Mutex<Rng>,
    pub bug: Option<InjectedBug>,
}

impl FlakyLedger {
    fn server(&self) -> MemoryLedger {
        let replica = lock(&self.replica).clone().filter(|&(user, _)| user == self.node);
        replica.map_or_else(|| self.primary.clone(), |(_, server)| server)
    }

    /// Simulates one direction of a call. If the response is lost, the caller cannot know whether
    /// the call took effect.
    async fn transmit(&self) -> Result<()> {
        let (pause, is_lost) = {
            let mut rng = lock(&self.rng);
            (Duration::from_millis(rng.u64(..4)), rng.u8(..8) == 0)
        };
        sleep(pause).await;
        let mut conditions = self.network.conditions.subscribe();
        let is_garbled = conditions
            .wait_for(|now| !now.holds(&self.node, "ledger"))
            .await
            .is_ok_and(|now| now.garbled.contains("ledger"));
        if is_garbled && is_lost {
            lock(&self.trace).count("ledger calls of unknown outcome");
            return Err(LedgerError::Unavailable("a simulated failover".into()));
        }
        Ok(())
    }

    async fn call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let has_replica = lock(&self.replica).is_some();
        self.transmit().await?;
        if lock(&self.replica).is_some() != has_replica {
            return Err(LedgerError::Unavailable("a simulated failover".into()));
        }
        let acknowledged = self.acknowledged.as_ref().map(|position| *lock(position));
        let response = match self.server().contains(acknowledged.unwrap_or_default()).await? {
            true => call.await,
            false => Err(LedgerError::Corrupt("it was rolled back".into())),
        };
        self.transmit().await.and(response)
    }

    /// Fails if any of the entries that were read is damaged, as the real back ends do.
    fn verify(&self, mut read: impl Iterator<Item = LedgerPosition>) -> Result<()> {
        match read.find(|at| lock(&self.damaged).contains(&at.sequence)) {
            Some(at) => Err(LedgerError::Corrupt(format!("entry {} is damaged", at.sequence))),
            None => Ok(()),
        }
    }

    fn acknowledge(&self, head: LedgerPosition) {
        if let Some(acknowledged) = &self.acknowledged {
            *lock(acknowledged) = head;
        }
    }

    /// Simulates a write that returns the durable head.
    async fn write(
        &self,
        write: impl Future<Output = Result<LedgerPosition>>,
    ) -> Result<LedgerPosition> {
        self.call(async { write.await.inspect(|&head| self.acknowledge(head)) }).await
    }
}

#[async_trait]
impl Ledger for FlakyLedger {
    async fn append_fenced(&self, fences: &[Lease], entries: Vec<Entry>) -> Result<LedgerPosition> {
        self.write(async {
            let fences = if self.bug == Some(InjectedBug::NoFencingToken) { &[] } else { fences };
            let head = self.server().append_fenced(fences, entries.clone()).await;
            if let (Ok(head), Some(InjectedBug::UnwitnessedRows)) = (&head, self.bug) {
                self.server().confirm(head.sequence).await?;
            }
            let mut trace = lock(&self.trace);
            match &head {
                Ok(head) => trace.record_commit(fences, entries, *head),
                Err(LedgerError::Fenced) => trace.count("writes fenced off"),
                Err(_) => {}
            }
            head
        })
        .await
    }

    async fn head(&self) -> Result<LedgerPosition> {
        self.call(self.server().head()).await
    }

    async fn confirm(&self, witnessed: u64) -> Result<Confirmed> {
        if witnessed > 0 {
            lock(&self.trace).record_served(witnessed, None);
        }
        let server = self.server();
        let confirmed = server.confirm(witnessed);
        self.call(async { confirmed.await.inspect(|confirmed| self.acknowledge(confirmed.head)) })
            .await
    }

    async fn witnessed(&self) -> Result<u64> {
        self.call(self.server().witnessed()).await
    }

    async fn contains(&self, position: LedgerPosition) -> Result<bool> {
        self.call(self.server().contains(position)).await
    }

    async fn records(
        &self,
        selection: RecordFilter,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<LedgerRecord>> {
        self.call(async {
            let records = self.server().records(selection, after, upto, max_bytes).await?;
            self.verify(records.iter().map(|record| record.position))?;
            Ok(records)
        })
        .await
    }

    async fn log(
        &self,
        after: u64,
        upto: u64,
        max_bytes: usize,
    ) -> Result<Vec<(LedgerPosition, LogEntry)>> {
        self.call(async {
            let entries = self.server().log(after, upto, max_bytes).await?;
            self.verify(entries.iter().map(|&(position, _)| position))?;
            Ok(entries)
        })
        .await
    }

    async fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>> {
        self.call(self.server().position_at(sequence)).await
    }

    async fn import(
        &self,
        after: LedgerPosition,
        entries: Vec<LogEntry>,
        published: u64,
    ) -> Result<LedgerPosition> {
        self.write(self.server().import(after, entries, published)).await
    }

    async fn drop_tail(&self, head: LedgerPosition, keep: u64) -> Result<LedgerPosition> {
        self.write(async {
            let head = self.server().drop_tail(head, keep).await?;
            lock(&self.damaged).retain(|&sequence| sequence <= keep);
            lock(&self.trace).count("unpublished tails dropped");
            Ok(head)
        })
        .await
    }

    async fn missing_bodies(&self, after: u64, limit: usize) -> Result<Vec<MissingBody>> {
        self.call(self.server().missing_bodies(after, limit)).await
    }

    async fn fill(&self, bodies: Vec<(u64, Vec<u8>)>) -> Result<()> {
        self.call(self.server().fill(bodies)).await
    }

    async fn settle_bodies(
        &self,
        scan: &str,
        step: cofit_ledger::ArchiveStep,
        deletes: bool,
    ) -> Result<bool> {
        self.call(self.server().settle_bodies(scan, step, deletes)).await
    }

    async fn set_aside(&self, marks: &[RestoreMark]) -> Result<String> {
        self.transmit().await?;
        let place = self.server().set_aside(marks).await?;
        lock(&self.damaged).clear();
        self.forget_position();
        self.transmit().await.and(Ok(place))
    }

    fn forget_position(&self) {
        self.acknowledge(LedgerPosition::default());
    }

    async fn begin_term(&self, term: u64) -> Result<LedgerPosition> {
        self.write(self.server().begin_term(term)).await
    }

    async fn term(&self) -> Result<u64> {
        self.call(self.server().term()).await
    }

    async fn progress(&self, scan: &str, upto: u64) -> Result<PublishedCount> {
        self.call(self.server().progress(scan, upto)).await
    }

    async fn published(&self, scan: &str) -> Result<Vec<u64>> {
        let scan =
            if self.bug == Some(InjectedBug::ResumeFromScratch) { "no such scan" } else { scan };
        self.call(self.server().published(scan)).await
    }

    async fn lease(&self, name: &str, holder: &str, ttl: Duration) -> Result<Option<Lease>> {
        self.call(self.server().lease(name, holder, ttl)).await
    }

    async fn renew(&self, leases: &[Lease], holder: &str, ttl: Duration) -> Result<Vec<Lease>> {
        self.call(self.server().renew(leases, holder, ttl)).await
    }

    async fn release(&self, lease: &Lease) -> Result<()> {
        self.call(self.server().release(lease)).await
    }

    async fn leases(&self) -> Result<Vec<(String, String)>> {
        self.call(self.server().leases()).await
    }
}
