//! Chooses between the two gateways of a site that has a standby.
//!
//! The one that serves goes on for as long as it works, so that a return of the other costs nothing. Each
//! coordinator chooses alone. If they come to differ, the primary takes over at all that it reaches.

use std::time::Duration;

use cofit_core::SiteName;
use cofit_protocol::analyst::SiteHealth;
use cofit_protocol::site::{FromSite, GatewayRole, PairStatus, ToSite};
use cofit_transport::Link;
use tokio::time::{Instant, timeout};

use super::SiteConnections;
use crate::lock;

/// How often a waiting gateway's claim is looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a standby lets the primary go first. Derived: a running gateway tries to connect every second.
const RECONNECTION_TIME: Duration = Duration::from_secs(2);
/// How long a standby may lack workers while the primary could serve. Derived: workers take 10 seconds to
/// give up a silent gateway, and as long again if they then try it once more.
const MAX_WORKERLESS_TIME: Duration = Duration::from_secs(30);

impl SiteConnections {
    /// Keeps a gateway waiting until it should serve its site, and tells it so. Returns its role, or `None`
    /// if its link ends first.
    pub(crate) async fn await_turn(
        &self,
        site: &SiteName,
        link: &mut Link,
        mut status: PairStatus,
    ) -> Option<GatewayRole> {
        let (counters, mut has_been_told, mut since) = (self.counters_of(site), false, None);
        loop {
            let health = self.health(site);
            let wait = wait_before_takeover(status, &health);
            since = wait.and(since.or(Some(Instant::now())));
            if wait.zip(since).is_some_and(|(wait, since)| since.elapsed() >= wait) {
                *lock(&counters.last_spare) = None;
                link.sender.send(&ToSite::Serve);
                return Some(status.role);
            }
            if health.reachable && !std::mem::replace(&mut has_been_told, true) {
                link.sender.send(&ToSite::StandBy);
            }
            if health.reachable && health.gateway_role.is_none() {
                *lock(&counters.last_duplicate) = Some(Instant::now());
            } else if status.is_sound {
                *lock(&counters.last_spare) = Instant::now().checked_sub(link.sender.silent_for());
            }
            match timeout(POLL_INTERVAL, link.receiver.recv()).await {
                Ok(Ok(FromSite::Paired(newer))) => status = newer,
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
        // That gateway does not know that it has a partner, and would vouch for its own disk.
        None => None,
        // It has restarted, or is a duplicate.
        Some(role) if role == waiting.role => Some(Duration::ZERO),
        _ if !waiting.is_sound => None,
        _ if is_primary && waiting.is_serving => Some(Duration::ZERO),
        _ if health.has_disk_error => Some(RECONNECTION_TIME),
        _ if is_primary && health.worker_threads == 0 => Some(MAX_WORKERLESS_TIME),
        _ => None,
    }
}
