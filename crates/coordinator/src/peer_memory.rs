//! Limits the memory that other members can make the coordinator hold.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use cofit_masking::PublicKey;
use cofit_transport::{Link, MemoryBudget, MemoryPool};

use crate::lock;

const DEFAULT_LIMIT_BYTES: usize = 4 << 30;

/// The memory budgets of all links.
#[derive(Default)]
pub(crate) struct PeerMemory {
    limit_bytes: OnceLock<usize>,
    /// One budget for each member rather than each link, since a member can open any number of links.
    budgets: Mutex<BTreeMap<PublicKey, MemoryBudget>>,
    /// The memory that all members make the coordinator hold together.
    pool: Arc<MemoryPool>,
}

impl PeerMemory {
    /// Sets the limit for each member, unless it has been set or used already.
    pub(crate) fn set_limit(&self, bytes: usize) {
        self.limit_bytes.get_or_init(|| bytes);
    }

    pub(crate) fn limit_bytes(&self) -> usize {
        *self.limit_bytes.get_or_init(|| DEFAULT_LIMIT_BYTES)
    }

    /// Returns a budget that no other link shares.
    pub(crate) fn new_budget(&self) -> MemoryBudget {
        MemoryBudget::within(self.limit_bytes(), &self.pool)
    }

    /// Charges a link to the budget of its peer, which is one of so many `members`.
    pub(crate) fn charge(&self, link: &mut Link, members: usize) {
        self.pool.set_peers(members);
        link.set_budget(lock(&self.budgets).entry(link.peer).or_insert_with(|| self.new_budget()));
    }
}
