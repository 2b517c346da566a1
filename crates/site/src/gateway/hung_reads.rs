//! Tells the coordinators whether a long read of the site's files is computing or does not return.
//!
//! A read outlives the job that began it. So the report tells a hung gateway from a slow one, even when
//! another site keeps breaking off the jobs. A read gets on for as long as its thread uses the processor.

use std::path::{Path, PathBuf};
use std::time::Duration;

use cofit_protocol::site::FromSite;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::audit::AuditedSender;

/// A read is reported once it has taken this long. That costs the site nothing unless a scan waits for it.
const MAX_USUAL_READ_TIME: Duration = Duration::from_secs(2);
/// How often the reads are looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

thread_local! {
    /// The folder under `/proc` that describes this thread.
    static THREAD: Option<PathBuf> = std::fs::canonicalize("/proc/thread-self").ok();
}

/// The unfinished reads.
#[derive(Default)]
pub(super) struct RunningReads(Mutex<Vec<Read>>);

struct Read {
    began: Instant,
    thread: Option<PathBuf>,
    /// The thread's processor time at the last poll, in clock ticks.
    ticks: Option<u64>,
    /// When that time last rose, or else when the read began.
    advanced: Instant,
}

/// Stands for one read until it is dropped.
pub(super) struct RunningRead<'a>(&'a RunningReads, Instant, Option<PathBuf>);

/// What the reads that have taken unusually long are doing.
#[derive(Debug, Default, PartialEq)]
struct LongReads {
    is_any_hung: bool,
    is_any_computing: bool,
}

impl RunningReads {
    /// Notes that this thread has begun to read or go through the site's files. It must not await meanwhile.
    pub(super) fn begin(&self) -> RunningRead<'_> {
        let (began, thread) = (Instant::now(), THREAD.with(Option::clone));
        self.0.lock().push(Read { began, thread: thread.clone(), ticks: None, advanced: began });
        RunningRead(self, began, thread)
    }

    fn poll(&self) -> LongReads {
        let mut found = LongReads::default();
        for read in self.0.lock().iter_mut().filter(|it| it.began.elapsed() > POLL_INTERVAL) {
            let ticks = read.thread.as_deref().and_then(processor_ticks);
            if std::mem::replace(&mut read.ticks, ticks).is_some_and(|before| ticks > Some(before))
            {
                read.advanced = Instant::now();
            }
            let is_hung = read.advanced.elapsed() > MAX_USUAL_READ_TIME;
            found.is_any_hung |= is_hung;
            found.is_any_computing |= !is_hung && read.began.elapsed() > MAX_USUAL_READ_TIME;
        }
        // The others may be waiting for the table that this one parses.
        found.is_any_hung &= !found.is_any_computing;
        found
    }
}

/// Returns the sum of `utime` and `stime` of the thread that `folder` describes: see proc_pid_stat(5).
fn processor_ticks(folder: &Path) -> Option<u64> {
    let stat = std::fs::read_to_string(folder.join("stat")).ok()?;
    let after_name = stat.rsplit_once(')')?.1.split_whitespace();
    after_name.skip(11).take(2).map(|field| field.parse::<u64>().ok()).sum()
}

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        self.0.0.lock().extract_if(.., |it| (it.began, &it.thread) == (self.1, &self.2)).next();
    }
}

/// Tells one coordinator when a read becomes overdue, and when none is any longer. It counts a read that gets on as
/// a long computation. It never returns.
pub(super) async fn report(sender: AuditedSender) {
    let (mut reported, mut _computation) = (false, None);
    loop {
        let LongReads { is_any_hung, is_any_computing } = sender.site.reads.poll();
        _computation = is_any_computing.then(|| sender.site.computing.begin());
        if is_any_hung != reported {
            reported = !reported;
            sender.send(&FromSite::ReadOverdue(reported));
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_read_is_hung_only_while_its_thread_does_not_compute() {
        let reads = RunningReads::default();
        let _read = reads.begin();
        let ticks = || THREAD.with(|it| processor_ticks(it.as_ref().unwrap()).unwrap());
        advance(Duration::from_secs(60)).await;
        assert_eq!(reads.poll(), LongReads { is_any_hung: true, is_any_computing: false });
        let before = ticks();
        while ticks() == before {}
        advance(Duration::from_secs(60)).await;
        assert_eq!(reads.poll(), LongReads { is_any_hung: false, is_any_computing: true });
    }
}
