//! Chooses between the two gateways of a site that has a standby.
//!
//! Only the primary counts towards the ledger's quorums, so it serves whenever it can. Each coordinator chooses
//! alone.

use std::time::Duration;

use cofit_core::SiteName;
use cofit_protocol::analyst::SiteHealth;
use cofit_protocol::keeping::FromKeeper;
use cofit_protocol::site::{FromSite, GatewayRole, PairStatus, ToSite};
use cofit_transport::Link;
use tokio::time::{Instant, timeout};

use super::SiteConnections;
use crate::lock;

/// How often a waiting gateway's claim is looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a standby lets the primary go first. Derived: a running gateway tries to connect every second.
const RECONNECTION_TIME: Duration = Duration::from_secs(2);
/// How long a primary stands by after its return. The value is a choice: one that fails at each start then
/// costs nothing.
const RETURN_TIME: Duration = Duration::from_secs(5);
/// How long a primary that could not use its disk is not tried again. The value is a choice.
const UNSOUND_TIME: Duration = Duration::from_secs(60);
/// How long a new standby is not told to stand by while the ledger lacks its primary's decisions. The value is a
/// choice: they take a commit.
const MAX_DECISIONS_TIME: Duration = Duration::from_secs(5);

impl SiteConnections {
    /// Keeps a gateway waiting until it should serve its site, and tells it so. Returns its role, or `None`
    /// if its link ends first.
    ///
    /// `has_decisions` says whether the ledger has anything that the site's gateways have left there. Until it
    /// has, a standby would accept no phenotypes, so it does not count as a spare. `take_reply` gets its answers
    /// to requests for its kept rows.
    pub(crate) async fn await_turn(
        &self,
        site: &SiteName,
        link: &mut Link,
        mut status: PairStatus,
        has_decisions: impl Fn() -> bool,
        take_reply: impl Fn(FromKeeper),
    ) -> Option<GatewayRole> {
        let (counters, mut has_been_told, mut since) = (self.counters_of(site), false, None);
        let began = Instant::now();
        loop {
            let health = self.health(site);
            let is_informed = status.role == GatewayRole::Primary || has_decisions();
            let is_settled = is_informed || began.elapsed() > MAX_DECISIONS_TIME;
            let was_unsound = status.role == GatewayRole::Primary
                && lock(&counters.last_unsound_primary)
                    .is_some_and(|at| at.elapsed() < UNSOUND_TIME);
            let is_sound = status.is_sound && !was_unsound;
            let wait = wait_before_takeover(PairStatus { is_sound, ..status }, &health);
            since = wait.and(since.or(Some(Instant::now())));
            if wait.zip(since).is_some_and(|(wait, since)| since.elapsed() >= wait) {
                *lock(&counters.last_spare) = None;
                if status.role == GatewayRole::Standby && health.has_disk_error {
                    *lock(&counters.last_unsound_primary) = Some(Instant::now());
                }
                link.sender.send(&ToSite::Serve);
                return Some(status.role);
            }
            if health.reachable && is_settled && !std::mem::replace(&mut has_been_told, true) {
                link.sender.send(&ToSite::StandBy);
            }
            if health.reachable && health.gateway_role.is_none() {
                *lock(&counters.last_duplicate) = Some(Instant::now());
            } else if status.is_sound && is_informed {
                *lock(&counters.last_spare) = Instant::now().checked_sub(link.sender.silent_for());
            }
            match timeout(POLL_INTERVAL, link.receiver.recv()).await {
                Ok(Ok(FromSite::Paired(newer))) => status = newer,
                Ok(Ok(FromSite::Keep(reply))) => take_reply(reply),
                Ok(_) => return None,
                // One that has fallen silent itself must not displace the other.
                Err(_) if link.sender.silent_for() > super::MAX_SILENCE => return None,
                Err(_) => {}
            }
        }
    }
}

/// Returns how long the site must stay as `health` says before the `waiting` gateway takes over, or `None` if
/// it is to stand by.
fn wait_before_takeover(waiting: PairStatus, health: &SiteHealth) -> Option<Duration> {
    let is_primary = waiting.role == GatewayRole::Primary;
    match health.gateway_role {
        _ if !health.reachable && (is_primary || waiting.is_serving) => Some(Duration::ZERO),
        _ if !health.reachable => Some(RECONNECTION_TIME),
        // That gateway does not know that it has a partner, and would not wait for its turn.
        None => None,
        // It has restarted, or is a duplicate.
        Some(role) if role == waiting.role => Some(Duration::ZERO),
        _ if !waiting.is_sound => None,
        _ if is_primary && waiting.is_serving => Some(Duration::ZERO),
        _ if health.has_disk_error => Some(RECONNECTION_TIME),
        _ if is_primary => Some(RETURN_TIME),
        _ => None,
    }
}
