//! Tells the coordinators while a read of the site's files does not return.
//!
//! A read outlives the job that began it. So the report tells a hung gateway from a slow one, even when
//! another site keeps breaking off the jobs.

use std::time::Duration;

use cofit_protocol::site::FromSite;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::audit::AuditedSender;

/// A read is reported once it has taken this long. That costs the site nothing unless a scan waits for it.
const MAX_USUAL_READ_TIME: Duration = Duration::from_secs(2);
/// How often the reads are looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The time at which each unfinished read began, oldest first.
#[derive(Default)]
pub(super) struct RunningReads(Mutex<Vec<Instant>>);

/// Stands for one read until it is dropped.
pub(super) struct RunningRead<'a>(&'a RunningReads, Instant);

impl RunningReads {
    /// Notes that a read has begun.
    pub(super) fn begin(&self) -> RunningRead<'_> {
        let (mut reads, now) = (self.0.lock(), Instant::now());
        reads.push(now);
        RunningRead(self, now)
    }

    fn is_any_overdue(&self) -> bool {
        self.0.lock().first().is_some_and(|began| began.elapsed() > MAX_USUAL_READ_TIME)
    }
}

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        self.0.0.lock().extract_if(.., |began| *began == self.1).next();
    }
}

/// Tells one coordinator when a read becomes overdue, and when none is any longer. It never returns.
pub(super) async fn report(sender: AuditedSender) {
    let mut reported = false;
    loop {
        if sender.site.reads.is_any_overdue() != reported {
            reported = !reported;
            sender.send(&FromSite::ReadOverdue(reported));
        }
        sleep(POLL_INTERVAL).await;
    }
}
