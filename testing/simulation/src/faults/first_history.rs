//! Checks what still holds after so many sites have gone back that they can publish a second history.
//!
//! Nobody in reach can then prevent that. But an analyst who has seen the first history is shown no
//! other, and no node that still has it gives it up.

use std::collections::BTreeMap;

use cofit_core::LedgerPosition;
use cofit_ledger::Ledger;
use cofit_protocol::ScanId;

use crate::cluster::Cluster;
use crate::{client, lock};

/// What was published before the rollback.
pub(super) struct FirstHistory {
    end: LedgerPosition,
    estimates: BTreeMap<ScanId, Vec<(f64, f64)>>,
    /// The position that an analyst kept after exporting them.
    read_position: Vec<u8>,
}

impl FirstHistory {
    pub(super) async fn read(cluster: &Cluster) -> Self {
        client::export_all(cluster).await;
        let trace = lock(&cluster.trace);
        let exports =
            trace.exports.iter().filter_map(|(id, it)| Some((id.clone(), it.clone().ok()?)));
        Self {
            end: trace.published.iter().copied().max_by_key(|at| at.sequence).unwrap_or_default(),
            estimates: exports.collect(),
            read_position: trace.read_position.clone(),
        }
    }

    /// Requires that this analyst gets the same rows again, or an error.
    pub(super) async fn require_no_other_rows(&self, cluster: &Cluster) {
        for (id, before) in &self.estimates {
            lock(&cluster.trace).read_position = self.read_position.clone();
            let now = client::export(&mut cluster.remembering_analyst(), cluster, id).await;
            if now.is_ok_and(|now| now != *before) {
                let loss = format!("an analyst who had read scan {id} got other rows");
                lock(&cluster.trace).losses.push(loss);
            }
        }
    }

    /// Requires that the database and these sites still have it.
    pub(super) async fn require_kept(&self, cluster: &Cluster, sites: &[&str]) {
        let is_in_database = cluster.databases[0].server.contains(self.end).await == Ok(true);
        let mut trace = lock(&cluster.trace);
        trace.count("first histories checked after a quorum forgot");
        if !is_in_database || !sites.iter().all(|site| trace.saved_positions.holds(site, self.end))
        {
            trace.losses.push("the first history was given up without an approver".into());
        }
    }
}
