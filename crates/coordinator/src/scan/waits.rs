//! Describes which sites a scan is waiting for, why, and for how long.
//!
//! A scan's driver records its waits in the ledger. Any coordinator can then explain a stall to the
//! analyst, and a driver that takes over continues the site timeouts instead of restarting them.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::SiteName;
use cofit_protocol::REQUEST_EXPIRED;
use cofit_protocol::analyst::{SiteHealth, other_release};
use serde::{Deserialize, Serialize};

/// The least time between two records. A wait that is shorter than this is not recorded at all.
const MIN_RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// A wait that continues is recorded at least this many times in one site timeout.
const RECORDS_PER_TIMEOUT: u32 = 10;

/// One site that keeps a scan waiting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteWait {
    pub site: SiteName,
    pub cause: WaitCause,
    /// How much of the site timeout the site has used.
    pub waited: Duration,
}

/// The waits of a driven scan as they are now, of which the ledger has only some. The driver continues
/// those that it finds here.
pub(crate) type LiveWaits = Arc<Mutex<Vec<SiteWait>>>;

/// The reason that a site keeps a scan waiting. The ledger stores variants by index, so add new ones
/// only at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum WaitCause {
    /// The gateway is not connected, or has stopped sending heartbeats.
    Unreachable,
    /// The gateway has no workers that can read all of the site's genotypes.
    NoWorkers,
    /// The gateway cannot write to its state directory.
    DiskError,
    /// The site is not ready, and two processes are using its key.
    DuplicateGateway,
    /// The gateway keeps reconnecting, and no job gets further in between.
    Reconnecting,
    /// The gateway is ready, but has not answered a round for a long time.
    NoReply,
    /// The site declined a job when the scan had published this many variants.
    Declined { reason: String, published: u64 },
    /// The site declined because the request had expired by its clock.
    Expired { published: u64 },
    /// The gateway is ready, but has not answered the scans that this one waits behind.
    NoReplyElsewhere,
    /// The site is making a long computation, which does not count towards its timeout.
    Computing,
    /// The gateway is turned away, since it speaks this other version of the protocol.
    GatewayOfOtherRelease(u32),
    /// The gateway lacks workers, and turns some away for that reason.
    WorkersOfOtherRelease(u32),
}

impl WaitCause {
    /// Returns whether the site was not ready, so that its becoming ready ends the wait.
    pub(crate) fn is_absence(&self) -> bool {
        use WaitCause::{DiskError, DuplicateGateway, NoWorkers, Reconnecting, Unreachable};
        matches!(self, Unreachable | NoWorkers | DiskError | DuplicateGateway | Reconnecting)
            || matches!(self, Self::GatewayOfOtherRelease(_) | Self::WorkersOfOtherRelease(_))
    }

    /// Returns why a site is not ready, or `None` if it is.
    pub(crate) fn of_unready(health: &SiteHealth) -> Option<Self> {
        match health {
            _ if health.is_ready() => None,
            SiteHealth { has_disk_error: true, .. } => Some(Self::DiskError),
            SiteHealth { has_duplicate_gateway: true, .. } => Some(Self::DuplicateGateway),
            &SiteHealth { other_protocol: Some(version), reachable, .. } => Some(match reachable {
                true => Self::WorkersOfOtherRelease(version),
                false => Self::GatewayOfOtherRelease(version),
            }),
            SiteHealth { reachable: false, .. } => Some(Self::Unreachable),
            _ => Some(Self::NoWorkers),
        }
    }

    pub(crate) fn is_decline(&self) -> bool {
        matches!(self, Self::Declined { .. } | Self::Expired { .. })
    }

    pub(crate) fn is_silence(&self) -> bool {
        matches!(self, Self::NoReply | Self::NoReplyElsewhere)
    }

    /// Returns whether this is a decline that the scan has since got past.
    pub(crate) fn is_outdated(&self, now_published: u64) -> bool {
        matches!(self, Self::Declined { published, .. } | Self::Expired { published } if *published < now_published)
    }
}

impl fmt::Display for SiteWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let site = &self.site;
        match &self.cause {
            WaitCause::Unreachable => write!(
                f,
                "the gateway of site {site} is not connected or does not answer; it may be down, \
                 paused or cut off"
            ),
            WaitCause::NoWorkers => write!(
                f,
                "site {site} has no workers that can read all of its genotypes; its operator \
                 should start them, or run `cofit doctor`"
            ),
            WaitCause::DiskError => write!(
                f,
                "the disk of site {site} is full or failing; the scan goes on once it is fixed"
            ),
            WaitCause::DuplicateGateway => f.write_str(&duplicate_gateway_notice(site)),
            WaitCause::GatewayOfOtherRelease(version) => {
                write!(f, "the gateway of site {site} runs {}", other_release(*version))
            }
            WaitCause::WorkersOfOtherRelease(version) => {
                write!(f, "the workers of site {site} run {}", other_release(*version))
            }
            WaitCause::Reconnecting => write!(
                f,
                "the gateway of site {site} keeps reconnecting, which restarts the unfinished \
                 work; its operator should read its log"
            ),
            WaitCause::NoReply | WaitCause::NoReplyElsewhere => write!(
                f,
                "site {site} is connected, but has not answered a round for {} s or more; its \
                 workers or a file read may be slow or hung",
                self.waited.as_secs()
            ),
            WaitCause::Computing => write!(
                f,
                "site {site} is computing its principal components, polygenic offsets, a score or a \
                 survey of its genotypes, which does not count towards its timeout"
            ),
            WaitCause::Declined { reason, .. } => write!(f, "site {site} declined: {reason}"),
            WaitCause::Expired { .. } => write!(f, "site {site} declined: {REQUEST_EXPIRED}"),
        }
    }
}

/// Tells the analyst that two processes are connecting with one site's key.
pub(crate) fn duplicate_gateway_notice(site: &SiteName) -> String {
    format!("two gateways are using the key of site {site}; its operator should stop the duplicate")
}

/// How a scan's longest wait has grown from record to record. The ledger has no clock, so this is what
/// tells a restarted coordinator how long other scans have been queued behind it.
#[derive(Clone, Default)]
pub(crate) struct WaitGrowth {
    site: Option<SiteName>,
    /// The sequence number and the time waited of each record.
    records: Vec<(u64, Duration)>,
}

impl WaitGrowth {
    /// Notes the `waits` that the entry at `sequence` records.
    pub(crate) fn note(&mut self, sequence: u64, waits: &[SiteWait]) {
        let shared = waits.iter().filter(|wait| !wait.cause.is_decline());
        let Some(longest) = shared.max_by_key(|wait| wait.waited) else { return };
        if self.site.replace(longest.site.clone()) != self.site
            || self.records.last().is_some_and(|&(_, waited)| longest.waited < waited)
        {
            self.records.clear();
        }
        self.records.pop_if(|(_, waited)| *waited == longest.waited);
        self.records.push((sequence, longest.waited));
    }

    /// Returns by how much the wait is known to have grown since the entry at `sequence`.
    pub(crate) fn since(&self, sequence: u64) -> Duration {
        match self.records[self.records.partition_point(|&(at, _)| at < sequence)..] {
            [(_, first), .., (_, last)] => last - first,
            _ => Duration::ZERO,
        }
    }
}

/// Decides when a scan's waits are written to the ledger.
///
/// A new cause is recorded within a second. The time waited is recorded at doubling intervals, so a
/// restart forgets at most half of what this driver has seen, and a long outage costs few entries.
pub(super) struct WaitRecorder {
    recorded: Vec<SiteWait>,
    since_record: Duration,
    /// How long the causes have differed from the recorded ones.
    differed_for: Duration,
    interval: Duration,
    max_interval: Duration,
}

impl WaitRecorder {
    pub(super) fn new(recorded: Vec<SiteWait>, timeout: Duration) -> Self {
        Self {
            recorded,
            since_record: Duration::ZERO,
            differed_for: Duration::ZERO,
            interval: MIN_RECORD_INTERVAL,
            max_interval: MIN_RECORD_INTERVAL.max(timeout / RECORDS_PER_TIMEOUT),
        }
    }

    /// Lets `elapsed` pass, and returns whether `waits` should be recorded now.
    pub(super) fn is_due(&mut self, waits: &[SiteWait], elapsed: Duration) -> bool {
        self.since_record += elapsed;
        self.differed_for =
            if self.has_causes_of(waits) { Duration::ZERO } else { self.differed_for + elapsed };
        // A decline does not pass by itself, so the analyst is told at once.
        let is_new_decline = |wait: &SiteWait| {
            wait.cause.is_decline() && !self.recorded.iter().any(|old| old.cause == wait.cause)
        };
        waits.iter().any(is_new_decline)
            || self.differed_for >= MIN_RECORD_INTERVAL
            || (!self.recorded.is_empty()
                && waits != self.recorded
                && self.since_record >= self.interval)
    }

    /// Notes that the ledger now holds `waits`.
    pub(super) fn mark_recorded(&mut self, waits: Vec<SiteWait>) {
        self.interval = match self.has_causes_of(&waits) {
            true => self.max_interval.min(2 * self.interval),
            false => MIN_RECORD_INTERVAL,
        };
        self.recorded = waits;
        (self.since_record, self.differed_for) = (Duration::ZERO, Duration::ZERO);
    }

    /// Returns whether the ledger has these sites and causes, whatever the times.
    pub(super) fn has_causes_of(&self, waits: &[SiteWait]) -> bool {
        let recorded = self.recorded.iter().map(|wait| (&wait.site, &wait.cause));
        recorded.eq(waits.iter().map(|wait| (&wait.site, &wait.cause)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_six_hour_outage_takes_few_records_and_a_restart_forgets_little() {
        let (second, timeout) = (Duration::from_secs(1), Duration::from_secs(6 * 3600));
        let (mut recorder, mut records) = (WaitRecorder::new(Vec::new(), timeout), 0);
        for waited in (1..=6 * 3600).map(Duration::from_secs) {
            let waits = vec![SiteWait { site: "a".into(), cause: WaitCause::Unreachable, waited }];
            if recorder.is_due(&waits, second) {
                recorder.mark_recorded(waits);
                records += 1;
            }
            assert!(waited - recorder.recorded[0].waited <= (waited / 2).min(timeout / 10));
        }
        assert!(records < 25, "{records}");
    }
}
