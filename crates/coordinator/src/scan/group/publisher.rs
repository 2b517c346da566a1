//! Writes the rows of many scans to the ledger in one commit.

use std::sync::Arc;

use cofit_ledger::{Entry, LedgerError};

use super::{GroupMember, MemberId};
use crate::Coordinator;

/// The batches that one scan adds to the ledger.
pub(super) struct ScanEntries {
    pub id: MemberId,
    pub member: Arc<GroupMember>,
    pub entries: Vec<Entry>,
}

/// Appends all scans' entries under all of their leases, and returns the scans that failed.
///
/// If the ledger refuses the commit because of one scan, it has written nothing. Each scan's entries
/// are then appended alone, so that only that scan fails.
pub(super) async fn publish(
    coordinator: &Coordinator,
    scans: Vec<ScanEntries>,
) -> Vec<(MemberId, LedgerError)> {
    let head = coordinator.view.head.borrow().sequence;
    crate::pause::point("commit", head).await;
    let mut appending = Vec::new();
    for scan in &scans {
        coordinator.scans.publications.note(&scan.member.driver.scan.id);
        appending.push(scan.member.driver.appending.read().await);
    }
    match append(coordinator, &scans).await {
        Ok(()) => Vec::new(),
        Err(LedgerError::Fenced | LedgerError::AlreadyPublished) if scans.len() > 1 => {
            let mut failures = Vec::new();
            for scan in &scans {
                let error = append(coordinator, std::slice::from_ref(scan)).await.err();
                failures.extend(error.map(|error| (scan.id, error)));
            }
            failures
        }
        Err(error) => scans.iter().map(|scan| (scan.id, error.clone())).collect(),
    }
}

async fn append(coordinator: &Coordinator, scans: &[ScanEntries]) -> Result<(), LedgerError> {
    let (mut leases, mut entries) = (Vec::new(), Vec::new());
    for scan in scans.iter().filter(|scan| scan.member.is_present()) {
        leases.push(scan.member.driver.lease.clone());
        entries.extend_from_slice(&scan.entries);
    }
    if entries.is_empty() {
        return Ok(());
    }
    let rows = |entry: &Entry| match entry {
        Entry::Batch { variants, .. } => variants.len() as u64,
        _ => 0,
    };
    let rows = entries.iter().map(rows).sum();
    coordinator.view.append_fenced(&leases, entries).await?;
    metrics::counter!("cofit_published_variants_total").increment(rows);
    Ok(())
}
