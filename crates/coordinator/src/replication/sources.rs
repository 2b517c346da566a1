//! Takes each piece of the log from any site that has it, since every site's copy may have gaps.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::log::Piece;
use tokio::time::Instant;

use super::Replicator;
use crate::lock;

/// The sites that a refill asks, in order.
#[derive(Clone)]
pub(super) struct Sources {
    sites: Vec<SiteName>,
    /// How many of the first sites share the spans of a long log.
    sharing: usize,
    /// How long a site may take over one piece.
    limit: Duration,
    /// The sites that have taken longer, and are not asked again.
    silent: Arc<Mutex<BTreeSet<SiteName>>>,
}

impl Sources {
    /// Lists the `preferred` sites, and then the other `linked` ones.
    pub(super) fn new(preferred: &SiteSet, linked: &SiteSet, limit: Duration) -> Self {
        let sites = preferred.iter().chain(linked.difference(preferred)).cloned().collect();
        Self { sites, sharing: preferred.len().max(1), limit, silent: Arc::default() }
    }

    pub(super) fn count(&self) -> usize {
        self.sites.len()
    }

    /// Moves the first site to the end. Its entries may belong to another log, or be invented. So may
    /// those of any preferred site, which therefore no longer share the work.
    pub(super) fn rotate(&mut self) {
        self.sites.rotate_left(1);
        self.sharing = 1;
    }

    /// Returns at least `count` orders of the sites, which begin with each preferred one in turn.
    pub(super) fn spread(&self, count: usize) -> VecDeque<Self> {
        let starting_at = |turn: usize| {
            let mut sources = self.clone();
            sources.sites.rotate_left(turn % self.sharing);
            sources
        };
        (0..count.max(self.sharing)).map(starting_at).collect()
    }
}

impl Replicator<'_> {
    /// Returns the first entries with `after < sequence <= upto` from the first site that has any.
    /// The caller must check them against a position that it trusts.
    ///
    /// A site that stands in for the first one may have another log further on. So it gives one entry
    /// more than the `borrowed` ones that directly precede the range, and that number is updated.
    pub(super) async fn fetch_from_any(
        &self,
        sources: &Sources,
        (after, upto): (u64, u64),
        borrowed: &mut u64,
    ) -> Option<Piece> {
        for (index, site) in sources.sites.iter().enumerate() {
            if lock(&sources.silent).contains(site) {
                continue;
            }
            let upto =
                if index == 0 { upto } else { upto.min(after.saturating_add(*borrowed + 1)) };
            let asked = Instant::now();
            match self.fetch(site, (after, upto), sources.limit).await {
                Some(piece) if after == upto || !piece.entries.is_empty() => {
                    *borrowed = if index == 0 { 0 } else { *borrowed + piece.entries.len() as u64 };
                    return Some(piece);
                }
                _ if asked.elapsed() < sources.limit => {}
                _ => drop(lock(&sources.silent).insert(site.clone())),
            }
        }
        None
    }
}
