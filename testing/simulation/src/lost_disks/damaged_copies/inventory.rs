//! Counts the copies that the sites' files really have, without asking the sites.

use std::collections::BTreeSet;

use cofit_core::{Digest, LogEntry};
use cofit_ledger::Ledger;

use crate::cluster::Cluster;
use crate::copy_files::CopyFiles;
use crate::lock;

/// How many sites must keep each batch, if there are that many.
const KEEPERS: usize = 5;

/// The hashes of some entries of the log, and the digests of some batches' bodies.
#[derive(Default)]
pub(crate) struct Inventory {
    pub entries: BTreeSet<Digest>,
    pub bodies: BTreeSet<Digest>,
}

impl Inventory {
    /// Lists all that is published.
    pub(crate) async fn published(cluster: &Cluster) -> Self {
        let head = lock(&cluster.trace).published.last().copied().unwrap_or_default();
        let mut all = Self::default();
        for database in &cluster.databases {
            let log = database.server.log(0, head.sequence, usize::MAX).await.unwrap_or_default();
            if log.last().is_none_or(|(position, _)| *position != head) {
                continue;
            }
            for (position, entry) in log {
                all.entries.insert(position.hash);
                if let LogEntry::Batch { body, .. } = entry {
                    all.bodies.insert(body);
                }
            }
        }
        assert_eq!(all.entries.len() as u64, head.sequence, "no database has the published log");
        all
    }

    /// Returns the part of a whole log's inventory that can be read from the files of `site`.
    pub(super) fn held_by(&self, cluster: &Cluster, site: &str) -> Self {
        let files = CopyFiles::duplicate(&cluster.copy_folder(site));
        let copy = files.open();
        let hash_at = |sequence| Some(copy.log.position_at(sequence).ok()??.hash);
        let hashes = (1..=self.entries.len() as u64).filter_map(hash_at);
        let has_body = |it: &Digest| copy.rows.bodies(&[*it], 0).is_ok_and(|it| it[0].is_some());
        Self {
            entries: hashes.filter(|hash| self.entries.contains(hash)).collect(),
            bodies: self.bodies.iter().copied().filter(has_body).collect(),
        }
    }

    pub(super) fn is_subset(&self, other: &Self) -> bool {
        self.entries.is_subset(&other.entries) && self.bodies.is_subset(&other.bodies)
    }
}

/// Records a loss unless each site but a `dead` one has the log, and five of them have each body.
pub(super) async fn require_every_copy(cluster: &Cluster, dead: Option<&str>) {
    let all = Inventory::published(cluster).await;
    let sites = cluster.member_sites().into_iter().filter(|&site| Some(site) != dead);
    let held = Vec::from_iter(sites.map(|site| (site, all.held_by(cluster, site))));
    let losses = &mut lock(&cluster.trace).losses;
    for (site, held) in held.iter().filter(|(_, held)| held.entries != all.entries) {
        losses.push(format!("{site} has {} of {} entries", held.entries.len(), all.entries.len()));
    }
    for body in &all.bodies {
        let copies = held.iter().filter(|(_, held)| held.bodies.contains(body)).count();
        if copies < held.len().min(KEEPERS) {
            losses.push(format!("a batch has {copies} copies at {} sites", held.len()));
        }
    }
}
