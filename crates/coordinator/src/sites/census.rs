//! Observes every site once a tick, for all the scans' failure detectors together.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::SiteName;
use cofit_protocol::analyst::SiteHealth;
use tokio::time::{Instant, sleep_until};

use super::connections::{SiteConnection, SiteConnections};
use super::debts::{Debts, Receipt};
use crate::lock;

/// The interval between observations. Time is counted in ticks instead of read from a clock, so
/// that a coordinator that was itself paused does not count the pause against the sites.
pub(crate) const TICK: Duration = Duration::from_millis(100);

/// One observation of a site.
pub(crate) struct SiteState {
    pub health: SiteHealth,
    /// How many of its connections have closed since the coordinator started.
    pub disconnections: u64,
    /// Whether its gateway says that its workers have tasks, and have stopped answering.
    pub are_workers_silent: bool,
    /// Whether its gateway says that a read of its files has not returned.
    pub has_overdue_read: bool,
    /// Whether its gateway says that it is making a long computation, and reports neither of those faults.
    pub is_computing: bool,
    pub(super) connection: Option<Arc<SiteConnection>>,
}

/// The state of each site that this coordinator has heard of, at one tick.
pub(crate) type Census = Arc<BTreeMap<SiteName, SiteState>>;

/// The newest census, and the tick for which it was taken.
pub(super) struct LastCensus(Mutex<(Instant, Census)>);

impl Default for LastCensus {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), Census::default())))
    }
}

impl SiteState {
    /// Returns the replies that `select` chooses among those that the site owes now.
    pub(crate) fn debts(&self, select: impl Fn(&Debts) -> Vec<Receipt>) -> Vec<Receipt> {
        self.connection.as_ref().map_or_else(Vec::new, |link| select(&lock(&link.debts)))
    }
}

impl SiteConnections {
    /// Waits for the next tick, and returns its census. All callers wake together, and the first takes
    /// it.
    pub(crate) async fn next_census(&self) -> Census {
        let (last, now) = (lock(&self.last_census.0).0, Instant::now());
        let due = last + TICK;
        // After a pause, the ticks go on from now instead of catching up.
        sleep_until(if due > now { due } else { now + TICK }).await;
        let mut newest = lock(&self.last_census.0);
        if newest.0 == last {
            let states =
                self.known_sites().into_iter().map(|site| (site.clone(), self.state(&site)));
            *newest = (Instant::now(), Arc::new(states.collect()));
        }
        newest.1.clone()
    }
}
