//! Brings the sites of a job to the same history, which is the union of their records.

use std::collections::BTreeMap;

use cofit_core::{Digest, SecureSum};

use super::{History, HistoryError, HistoryRecord, LEDGER_MARKER_EXTENSION, io_error};
use crate::checks::messages::gather;

/// The most records that are sent at once, which bounds the memory of a site that lost them all.
const MAX_RECORDS_PER_GATHER: usize = 32;

impl History {
    /// Returns a digest of which records are stored, unless one is damaged. Sites that all have the same
    /// digest need not [`agree`].
    pub fn summary(&self) -> Option<Digest> {
        let ids = Vec::from_iter(self.stored_ids());
        let is_whole = self.damaged.is_empty() && ids.len() == self.records.len();
        is_whole.then(|| Digest::of("cofit history ids", &ids))
    }
}

/// Gives every site each record that any of them holds. This takes one round if none is missing.
///
/// # Errors
///
/// Fails if this site cannot store a record, or has a damaged one that no other site holds and on
/// which a scan may have run.
pub async fn agree(history: &mut History, sum: &mut impl SecureSum) -> Result<(), HistoryError> {
    let ids: Vec<Digest> = history.stored_ids().collect();
    // A file that has vanished is fetched again like any other that this site lacks.
    history.records.retain(|id, _| ids.binary_search(id).is_ok());
    let damaged = Vec::from_iter(history.damaged.iter().cloned());
    let (summaries, damaged): (Vec<_>, Vec<_>) =
        gather((Digest::of("cofit history ids", &ids), damaged), sum).await?.into_iter().unzip();
    if summaries.iter().any(|summary| *summary != summaries[0]) {
        let mut holders = BTreeMap::<Digest, Vec<usize>>::new();
        for (site_index, ids) in gather(ids, sum).await?.into_iter().enumerate() {
            ids.into_iter().for_each(|id| holders.entry(id).or_default().push(site_index));
        }
        let missing: Vec<_> =
            holders.iter().filter(|(_, at)| at.len() < sum.site_count()).collect();
        for batch in missing.chunks(MAX_RECORDS_PER_GATHER) {
            let mine = batch.iter().filter(|(_, holders)| holders[0] == sum.site_index());
            let mine: Vec<HistoryRecord> =
                mine.map(|(id, _)| history.read(&id.to_string())).collect::<Result<_, _>>()?;
            for record in gather(mine, sum).await?.into_iter().flatten() {
                history.store(record)?;
            }
        }
    }
    // An operator who deletes a damaged file accepts its loss.
    for name in history.damaged.iter().filter(|name| history.path(name).exists()) {
        // Every site of a job stores its record before it signs, and a job has whole privacy groups.
        // So a record of which neither the ledger nor any other site has a trace was never signed.
        let path = history.path(name);
        let holders = damaged.iter().filter(|names| names.contains(name)).count();
        if holders > 1 || path.with_extension(LEDGER_MARKER_EXTENSION).exists() {
            return Err(HistoryError::Damaged(path));
        }
        let aside = path.with_extension("damaged");
        std::fs::rename(&path, &aside).map_err(io_error(&path))?;
        tracing::warn!(
            "{} is the record of a job that never finished, and is set aside",
            aside.display()
        );
    }
    history.damaged.clear();
    Ok(())
}
