//! Orders the scans that want to run an admission job on one site set, which has one such job at a time.
//!
//! An analyst waits for a look-up, and a job for many scans can take a minute. So a few look-ups take their
//! turns first, and interrupt such a job. That is as safe as losing a link, and the job then starts again.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use cofit_protocol::ScanId;
use tokio::sync::{MutexGuard, watch};
use tokio::time::Instant;

use crate::lock;

/// A job for this many scans is long, and fewer look-ups than this may overtake it. The value is a choice.
pub(super) const MANY_SCANS: usize = 8;
/// For how long after their first interruption long jobs give way again. The next then runs to its end, so no
/// stream of look-ups keeps a study from being admitted.
const MAX_GIVING_WAY_TIME: Duration = Duration::from_secs(30);

/// How soon a scan gets its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Precedence {
    /// At most one scan of each other kind is ahead of it.
    LookUp,
    Usual,
    /// A site has declined the scan. At most one of those is ahead of any other scan.
    Declined,
}

/// The queue of one site set.
#[derive(Default)]
pub(super) struct AdmissionQueue {
    turn: tokio::sync::Mutex<()>,
    /// A scan of [`Precedence::Usual`] takes this first.
    usual: tokio::sync::Mutex<()>,
    /// So does one of [`Precedence::Declined`] with this.
    declined: tokio::sync::Mutex<()>,
    /// The look-ups that wait for their turn.
    look_ups: watch::Sender<BTreeSet<ScanId>>,
    /// When a long job was first interrupted, since one last ran to its end.
    first_interruption: Mutex<Option<Instant>>,
}

/// The right to run a job, until it is dropped.
pub(super) struct Turn<'a> {
    _turn: MutexGuard<'a, ()>,
    _place: Option<MutexGuard<'a, ()>>,
}

/// Lists a look-up among those that wait, until it is dropped.
struct WaitingLookUp<'a>(&'a AdmissionQueue, &'a ScanId);

impl Drop for WaitingLookUp<'_> {
    fn drop(&mut self) {
        self.0.look_ups.send_modify(|waiting| drop(waiting.take(self.1)));
    }
}

impl AdmissionQueue {
    /// Waits for the turn of `scan`.
    pub(super) async fn turn_of(&self, scan: &ScanId, precedence: Precedence) -> Turn<'_> {
        let (_place, _waiting) = match precedence {
            Precedence::Usual => (Some(self.usual.lock().await), None),
            Precedence::Declined => (Some(self.declined.lock().await), None),
            Precedence::LookUp => {
                self.look_ups.send_modify(|waiting| waiting.extend([scan.clone()]));
                (None, Some(WaitingLookUp(self, scan)))
            }
        };
        Turn { _turn: self.turn.lock().await, _place }
    }

    /// Runs a `job` for these `scans` within a turn. Returns `None` if it was long, and has given way to a
    /// look-up that `needs_job` of its own.
    pub(super) async fn run_unless_overtaken<T>(
        &self,
        scans: &[ScanId],
        needs_job: impl Fn(&ScanId) -> bool,
        job: impl Future<Output = T>,
    ) -> Option<T> {
        if scans.len() < MANY_SCANS {
            return Some(job.await);
        }
        let is_overtaken = |waiting: &BTreeSet<ScanId>| {
            waiting.len() < MANY_SCANS
                && waiting.iter().any(|id| !scans.contains(id) && needs_job(id))
                && lock(&self.first_interruption)
                    .is_none_or(|at| at.elapsed() < MAX_GIVING_WAY_TIME)
        };
        let mut look_ups = self.look_ups.subscribe();
        let outcome = tokio::select! {
            biased;
            () = async { drop(look_ups.wait_for(is_overtaken).await) } => None,
            outcome = job => Some(outcome),
        };
        let mut first = lock(&self.first_interruption);
        *first = outcome.is_none().then(|| first.unwrap_or_else(Instant::now));
        outcome
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn look_ups_overtake_a_long_job_but_not_for_ever() {
        let (queue, start) = (AdmissionQueue::default(), Instant::now());
        let week = Vec::from_iter((0..30).map(|number| ScanId(number.to_string())));
        let admit_week = async {
            loop {
                let _turn = queue.turn_of(&week[0], Precedence::Usual).await;
                if queue.run_unless_overtaken(&week, |_| true, sleep(60 * SECOND)).await.is_some() {
                    return start.elapsed().as_secs();
                }
            }
        };
        let look_up_again_and_again = async {
            let (scan, mut waits) = (ScanId("look-up".into()), Vec::new());
            while start.elapsed() < 50 * SECOND {
                sleep(9 * SECOND).await;
                let asked = Instant::now();
                let _turn = queue.turn_of(&scan, Precedence::LookUp).await;
                waits.push(asked.elapsed().as_secs());
                sleep(2 * SECOND).await;
            }
            waits
        };
        assert_eq!(tokio::join!(admit_week, look_up_again_and_again), (93, vec![0, 0, 0, 51]));
    }
}
