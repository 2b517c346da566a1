//! The embedded ledger's file, as a failing disk or a damaged backup would give it.

use std::sync::LazyLock;
use std::time::Duration;

use cofit_ledger::{Entry, Ledger, MemoryLedger, Result, SqliteLedger};

use crate::consortium::PAST;
use crate::edits::overwrite;
use crate::fixture::scratch;

const FILE: &str = "ledger.sqlite";

static SOUND: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = scratch();
    let written = block_on(async {
        let ledger = SqliteLedger::open(folder.path()).await?;
        ledger.lease("scan", "hub", Duration::MAX).await?;
        ledger.append(None, PAST.entries.clone()).await
    });
    written.expect("the entries are sound");
    // An edit to the write-ahead log would only fail its checksum.
    let database = rusqlite::Connection::open(folder.path().join(FILE)).expect("it exists");
    database.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").expect("nobody else writes");
    std::fs::read(folder.path().join(FILE)).expect("it exists")
});

/// In real time, since the ledger has threads of its own.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("a runtime").block_on(future)
}

pub fn file(edits: &[u8]) {
    let folder = scratch();
    std::fs::write(folder.path().join(FILE), overwrite(SOUND.clone(), edits)).expect("room for it");
    let _: Result<()> = block_on(async {
        let (ledger, scan) = (SqliteLedger::open_existing(folder.path()).await?, &PAST.scan.0);
        let _ = (ledger.events(0, u64::MAX).await, ledger.batches(scan, 0, u64::MAX, 1).await);
        let _ = (ledger.progress(scan, u64::MAX).await, ledger.published(scan).await);
        let _ = (ledger.leases().await, ledger.lease("scan", "other", Duration::ZERO).await);
        let _ = cofit_ledger::restore(folder.path(), &MemoryLedger::new()).await;
        let (scan, variants) = (scan.clone(), vec![7]);
        let batch = Entry::Batch { scan, variants, body: Vec::new(), note: Vec::new() };
        ledger.append(None, vec![batch]).await.map(drop)
    });
}
