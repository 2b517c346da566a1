//! Times the batches that a coordinator runs itself, which say when a relayed one is late.
//!
//! A site that is slow or away delays both kinds alike, so only a relay's own fault makes it late. The
//! last jobs of a scan come back too, and the scan's failure detector then sees who owes them a reply.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::schedule::JobSerial;

/// A relayed job may take this many times as long as one of the coordinator's own, and
/// [`RELAY_GRACE`] besides. Both are choices, which let a relay have a link of a third of the speed.
const MAX_RELAY_SLOWDOWN: u32 = 3;
const RELAY_GRACE: Duration = Duration::from_secs(3);

/// The first passes over batches that one scheduler runs without a relay.
#[derive(Default)]
pub(super) struct OwnJobs {
    began: BTreeMap<JobSerial, Instant>,
    /// How long the last attempt took that gave rows.
    last_duration: Duration,
}

impl OwnJobs {
    pub(super) fn begin(&mut self, job: JobSerial, now: Instant) {
        self.began.insert(job, now);
    }

    pub(super) fn end(&mut self, job: JobSerial, has_rows: bool, now: Instant) {
        if let Some(began) = self.began.remove(&job).filter(|_| has_rows) {
            self.last_duration = now - began;
        }
    }

    pub(super) fn count(&self) -> usize {
        self.began.len()
    }

    /// Returns the age at which a relayed job is late.
    pub(super) fn max_relayed_age(&self, now: Instant) -> Duration {
        let ages = self.began.values().map(|&began| now - began);
        RELAY_GRACE + MAX_RELAY_SLOWDOWN * ages.fold(self.last_duration, Duration::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_gets_longer_while_the_coordinators_own_jobs_are_slow_too() {
        let (mut own, start, second) = (OwnJobs::default(), Instant::now(), Duration::from_secs(1));
        own.begin(JobSerial(1), start);
        own.begin(JobSerial(2), start);
        own.end(JobSerial(1), true, start + second);
        assert_eq!(own.max_relayed_age(start + 100 * second), RELAY_GRACE + 300 * second);
        own.end(JobSerial(2), false, start + 100 * second);
        assert_eq!(own.max_relayed_age(start + 100 * second), RELAY_GRACE + 3 * second);
    }
}
