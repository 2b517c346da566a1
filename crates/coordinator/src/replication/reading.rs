//! Has the sites confirm, before each answer, that no other coordinator has published more.
//!
//! The database cannot show that. It may be a standby's, or a former primary that still commits. Even
//! a charter's only coordinator may have been replaced by another machine with its key.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cofit_core::{LedgerPosition, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{Request, RequestError, ScanState};
use cofit_replication::ReadRound;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{POLL_INTERVAL, Replication, Replicator, WAITING};
use crate::ledger_view::{LedgerStatus, RegisteredScan};
use crate::{Coordinator, lock};

/// How long a request usually waits for the sites. A client tries another coordinator a second later.
const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// Slow disks, here or at the sites, make every round longer than that. So a request waits twice as long as the last
/// round took, up to this. It is half of the time for which a client keeps trying.
const MAX_SLOW_READ_WAIT: Duration = Duration::from_secs(30);

/// Lets a request go on, or tells it the obstacle.
pub(super) type Reader = oneshot::Sender<Result<(), String>>;

/// The requests that arrived before one round.
pub(super) struct PendingRead {
    round: ReadRound,
    began: Instant,
    is_over: bool,
    /// The sites' time when the round began, in milliseconds since 1970.
    began_ms: u64,
    /// What must be published here first, once the round has shown it.
    position: Option<LedgerPosition>,
    readers: Vec<Reader>,
}

impl Coordinator {
    /// Asks the sites if the answer to `request` can be out of date. It fails if that answer needs their
    /// confirmation and lacks it. Otherwise it returns any obstacle, which the answer must then show.
    pub(crate) async fn confirm_read(
        &self,
        request: &Request,
    ) -> Result<Option<String>, RequestError> {
        if self.needs_confirmation(request) {
            return self.wait_until_current().await.map(|()| None);
        }
        let is_status =
            matches!(request, Request::Status(_) | Request::Snapshot(_) | Request::Study(..));
        Ok(match self.replication.cut_off() {
            None if is_status && !self.is_about_complete_scans(request) => {
                self.replication.lasting_obstacle().await
            }
            obstacle => obstacle,
        })
    }

    /// Returns whether `request` asks for statuses that can no longer change.
    fn is_about_complete_scans(&self, request: &Request) -> bool {
        let registry = &self.view.published().registry;
        let is_complete = |scan: &RegisteredScan| scan.state() == ScanState::Complete;
        match request {
            Request::Status(id) | Request::Progress(id) | Request::Snapshot(id) => {
                registry.scans.get(id).is_some_and(is_complete)
            }
            Request::Study(name, _) | Request::StudyProgress(name, _) => {
                let scans = registry.study(name);
                is_whole_study(&scans) && scans.iter().all(is_complete)
            }
            _ => false,
        }
    }

    /// Returns whether the answer to `request` must wait for [`Self::wait_until_current`].
    ///
    /// A charter's only coordinator waits only before it says that something does not exist, that a list
    /// is whole, or that a scan has stopped short. So while most sites are away, it still gives a
    /// complete scan's rows, and says what an unfinished one is waiting for.
    fn needs_confirmation(&self, request: &Request) -> bool {
        let is_absent_or_stopped = |id: &ScanId| {
            let registry = self.view.registry.borrow();
            registry.scans.get(id).is_none_or(|recorded| {
                // A status says so itself if a resume or an approval awaits the sites.
                let states = [recorded.state(), self.view.published().part_of(recorded).state()];
                states.iter().all(|state| state.has_ended() && *state != ScanState::Complete)
            })
        };
        match request {
            // These name what they want by its digest or position, so no later entry changes the answer.
            Request::Batches { .. } | Request::Document(_) | Request::Variants(..) => false,
            _ if self.has_rivals() => true,
            Request::List(..) => true,
            Request::Study(name, _) | Request::StudyProgress(name, _) => {
                let scans = self.view.registry.borrow().study(name);
                !is_whole_study(&scans) || scans.iter().any(|scan| is_absent_or_stopped(&scan.id))
            }
            Request::Overview => self.view.published().registry.freeze.is_none(),
            Request::Status(id) | Request::Progress(id) | Request::ControlNumber(id) => {
                is_absent_or_stopped(id)
            }
            // An approval needs both, and is confirmed only once it is published.
            Request::Snapshot(id) | Request::Approve(id, _) => {
                is_absent_or_stopped(id)
                    && self.view.scan(id).is_none_or(|it| it.state() != ScanState::Held)
            }
            Request::ScanControl(control) => is_absent_or_stopped(&control.body.scan),
            _ => false,
        }
    }

    /// Waits until the view has published all that any coordinator had before this call. If the ledger
    /// has lost a position, it only makes sure that nobody has published since.
    pub(crate) async fn wait_until_current(&self) -> Result<(), RequestError> {
        let outcome = self.replication.read_round().await;
        outcome.map_err(|obstacle| RequestError::Unavailable(format!("the coordinator {obstacle}")))
    }
}

/// Returns whether no later submission can add to a study's `scans`, or replace them.
fn is_whole_study(scans: &[RegisteredScan]) -> bool {
    let place = scans.first().and_then(|scan| scan.request.body.study());
    place.is_some_and(|place| place.rows as usize == scans.len())
        && scans.iter().all(|scan| !scan.request.body.dry_run)
}

impl Replication {
    /// Waits for a new round of the sites, or returns the obstacle.
    async fn read_round(&self) -> Result<(), String> {
        let (reader, outcome) = oneshot::channel();
        lock(&self.readers).retain(|earlier| !earlier.is_closed());
        lock(&self.readers).push(reader);
        self.wake.notify_one();
        let limit = (2 * *lock(&self.last_read_time)).clamp(MAX_READ_WAIT, MAX_SLOW_READ_WAIT);
        let outcome = timeout(limit, outcome).await.ok().and_then(Result::ok);
        outcome.unwrap_or_else(|| Err(self.cut_off().unwrap_or_else(|| self.obstacle())))
    }

    /// Repeats rounds while the sites may only be reconnecting, and returns the obstacle if all fail.
    async fn lasting_obstacle(&self) -> Option<String> {
        let began = Instant::now();
        loop {
            let obstacle = self.read_round().await.err()?;
            if self.cut_off().is_some() || began.elapsed() >= MAX_READ_WAIT {
                return Some(obstacle);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Says why no answer has been possible for a while, in words that follow "the coordinator".
    pub(crate) fn cut_off(&self) -> Option<String> {
        let (_, sites) = self.summary().cut_off.filter(|(at, _)| at.elapsed() > MAX_READ_WAIT)?;
        Some(format!(
            "{WAITING}; not ready: {sites}. A restarted site counts only once enough others do"
        ))
    }
}

impl Replicator<'_> {
    /// Returns the sites that are alive, apart from those whose standby gateway serves.
    fn linked_primaries(&self) -> SiteSet {
        self.links.alive().iter().filter(|site| !self.leader.is_on_standby(site)).cloned().collect()
    }

    /// Notes whether enough sites count for a round, so that an idle coordinator's health shows it.
    pub(super) fn note_if_cut_off(&self) {
        let (leader, alive) = (&self.leader, self.linked_primaries());
        let is_steady = |site: &_| alive.contains(site).then(|| leader.is_steady(site));
        let is_cut_off = !leader.may_read_with(is_steady);
        let cut_off = &mut lock(&self.coordinator.replication.summary).cut_off;
        let since = cut_off.as_ref().map_or_else(Instant::now, |&(at, _)| at);
        *cut_off = is_cut_off.then(|| {
            let voters = leader.voters().all();
            (since, voters.iter().filter(|&site| is_steady(site) != Some(true)).cloned().collect())
        });
    }

    /// Starts one round for all the requests that have arrived since the last.
    pub(super) fn start_reads(&mut self) {
        // A round that its requests have given up still shows how long the next will take.
        self.reads.retain(|read| {
            let is_wanted = !read.readers.iter().all(Reader::is_closed);
            !read.is_over && (is_wanted || read.began.elapsed() < MAX_SLOW_READ_WAIT)
        });
        let readers = std::mem::take(&mut *lock(&self.coordinator.replication.readers));
        if !readers.is_empty() {
            self.reads.push(PendingRead {
                round: self.leader.start_read(),
                began: Instant::now(),
                is_over: false,
                began_ms: self.links.median_clock_ms().unwrap_or_default(),
                position: None,
                readers,
            });
        }
    }

    /// Releases the requests whose round is complete, and turns away those whose round cannot be.
    pub(super) async fn finish_reads(&mut self) -> Result<(), LedgerError> {
        let (Coordinator { view, replication, .. }, alive) =
            (self.coordinator, self.linked_primaries());
        let mut longest = Duration::ZERO;
        for read in &mut self.reads {
            read.position = read.position.or_else(|| self.leader.read_position(read.round));
            let published = *view.witnessed.borrow();
            let is_verified = *view.status.borrow() == LedgerStatus::Verified;
            let has_loss = replication.lost().is_some();
            let outcome = match read.position {
                // A verdict of loss stands while the sites' log is the one that it was based on.
                Some(at) if has_loss => {
                    let elected = replication.summary().fork.map(|fork| fork.elected);
                    let is_same = elected == Some(at) || view.has_position(at).await?;
                    is_same.then_some(()).ok_or_else(|| WAITING.to_owned())
                }
                _ if !is_verified && !has_loss => Err(replication.obstacle()),
                Some(at) if at.sequence <= published && view.has_position(at).await? => {
                    replication.confirmed_ms.fetch_max(read.began_ms, SeqCst);
                    longest = longest.max(read.began.elapsed());
                    *lock(&replication.last_read_time) = longest;
                    Ok(())
                }
                _ if self.leader.may_read_with(|site| alive.contains(site).then_some(true)) => {
                    continue;
                }
                _ => {
                    let voters = self.leader.voters().all();
                    let away = SiteSet::from_iter(voters.difference(&alive).cloned());
                    Err(format!("{WAITING}; not ready: {away}"))
                }
            };
            read.is_over = true;
            read.readers.drain(..).for_each(|reader| drop(reader.send(outcome.clone())));
        }
        Ok(())
    }
}
