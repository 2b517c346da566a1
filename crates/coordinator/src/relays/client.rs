//! Starts jobs on the other coordinators, and takes them back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cofit_core::{ContextId, JobId, SiteSet};
use cofit_protocol::peer::{RelayedRows, ToRelay};
use cofit_protocol::site::BatchPart;
use cofit_transport::Sender;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::lock;
use crate::sites::{MAX_SILENCE, SharedJobContext};

/// How long a relay gets no job after one has failed there or been taken back. The value is a choice:
/// a relay that never works then wastes little, and a passing fault costs its share only briefly.
const AVOIDANCE_TIME: Duration = Duration::from_secs(20);

/// The links to the other coordinators, by their names.
#[derive(Default)]
pub(crate) struct Relays(Mutex<BTreeMap<String, Weak<RelayLink>>>);

/// One link to a relay. Dropping it ends the attempts that wait for it.
pub(crate) struct RelayLink {
    sender: Sender,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    ready_sites: SiteSet,
    last_failure: Option<Instant>,
    /// The contexts that the relay holds.
    contexts: BTreeMap<ContextId, Weak<SharedJobContext>>,
    jobs: BTreeMap<JobId, PendingJob>,
}

struct PendingJob {
    sites: SiteSet,
    began: Instant,
    rows: oneshot::Sender<RelayedRows>,
}

/// A job's place at a relay. Dropping it stops the job.
pub(crate) struct RelayedAttempt {
    id: JobId,
    link: Weak<RelayLink>,
    rows: oneshot::Receiver<RelayedRows>,
}

impl Relays {
    /// Offers the coordinator `name` as a relay, for as long as the result is kept.
    pub(crate) fn connect(&self, name: &str, sender: Sender) -> Arc<RelayLink> {
        let link = Arc::new(RelayLink { sender, state: Mutex::default() });
        lock(&self.0).insert(name.into(), Arc::downgrade(&link));
        link
    }

    fn links(&self) -> Vec<Arc<RelayLink>> {
        lock(&self.0).values().filter_map(Weak::upgrade).collect()
    }

    /// Returns the names of the coordinators that have been heard from lately.
    pub(crate) fn connected(&self) -> Vec<String> {
        let is_heard = |link: &Weak<RelayLink>| {
            link.upgrade().is_some_and(|link| link.sender.silent_for() < MAX_SILENCE)
        };
        lock(&self.0)
            .iter()
            .filter(|(_, link)| is_heard(link))
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Returns how many relays would take a job on `sites`.
    pub(crate) fn count(&self, sites: &SiteSet) -> usize {
        self.links().iter().filter(|link| link.load(sites).is_some()).count()
    }

    /// Gives a job a place at the relay with the fewest jobs, if that has fewer than `own_jobs`.
    /// Jobs end sooner on a faster link, which therefore gets more of them.
    pub(crate) fn place(
        &self,
        next_id: impl FnOnce() -> JobId,
        sites: &SiteSet,
        own_jobs: usize,
    ) -> Option<RelayedAttempt> {
        let loads = self.links().into_iter().filter_map(|link| Some((link.load(sites)?, link)));
        let (_, link) = loads.min_by_key(|it| it.0).filter(|it| it.0 < own_jobs)?;
        let (id, (finished, rows)) = (next_id(), oneshot::channel());
        let job = PendingJob { sites: sites.clone(), began: Instant::now(), rows: finished };
        lock(&link.state).jobs.insert(id, job);
        Some(RelayedAttempt { id, link: Arc::downgrade(&link), rows })
    }

    /// Ends the relayed attempts on `sites` that are older than `max_age`.
    pub(crate) fn take_back(&self, sites: &SiteSet, max_age: Duration) {
        for link in self.links() {
            let is_late = |job: &PendingJob| job.sites == *sites && job.began.elapsed() > max_age;
            lock(&link.state).jobs.retain(|_, job| !is_late(job));
        }
    }
}

impl RelayLink {
    /// Returns the relay's number of jobs on `sites`, if it would take another.
    fn load(&self, sites: &SiteSet) -> Option<usize> {
        let state = lock(&self.state);
        let is_usable = self.sender.silent_for() < MAX_SILENCE
            && sites.is_subset(&state.ready_sites)
            && state.last_failure.is_none_or(|at| at.elapsed() > AVOIDANCE_TIME);
        is_usable.then(|| state.jobs.values().filter(|job| job.sites == *sites).count())
    }

    pub(crate) fn set_ready_sites(&self, sites: SiteSet) {
        lock(&self.state).ready_sites = sites;
    }

    /// Ends the attempt `id`, which has failed if it has no `rows`.
    pub(crate) fn finish(&self, id: JobId, rows: Option<RelayedRows>) {
        let job = lock(&self.state).jobs.remove(&id);
        drop(job.zip(rows).map(|(job, rows)| job.rows.send(rows)));
    }

    /// Has the relay forget the contexts that are no longer in use here.
    pub(crate) fn end_unused_contexts(&self) {
        let contexts = &mut lock(&self.state).contexts;
        for (id, _) in contexts.extract_if(.., |_, context| context.strong_count() == 0) {
            self.sender.send(&ToRelay::End(id.into()));
        }
    }

    fn send_once(&self, context: &Arc<SharedJobContext>, state: &mut LinkState) {
        if state.contexts.insert(context.id, Arc::downgrade(context)).is_none() {
            context.parent.iter().for_each(|parent| self.send_once(parent, state));
            self.sender.send(&ToRelay::JobContext(context.id, Box::new(context.content.clone())));
        }
    }
}

impl RelayedAttempt {
    /// Has the relay fit `parts`, which name `plans`, and returns what `accept` makes of the rows.
    /// Without a result the relay is avoided for a while.
    pub(crate) async fn run<T>(
        mut self,
        sites: &SiteSet,
        parts: Vec<BatchPart>,
        plans: &[&Arc<SharedJobContext>],
        accept: impl FnOnce(RelayedRows) -> Option<T>,
    ) -> Option<T> {
        {
            let link = self.link.upgrade()?;
            let mut state = lock(&link.state);
            plans.iter().for_each(|plan| link.send_once(plan, &mut state));
            link.sender.send(&ToRelay::Start(self.id, sites.clone(), parts));
        }
        let accepted = (&mut self.rows).await.ok().and_then(accept);
        if accepted.is_none() {
            lock(&self.link.upgrade()?.state).last_failure = Some(Instant::now());
        }
        accepted
    }
}

impl Drop for RelayedAttempt {
    fn drop(&mut self) {
        if let Some(link) = self.link.upgrade() {
            lock(&link.state).jobs.remove(&self.id);
            link.sender.send(&ToRelay::End(self.id.into()));
        }
    }
}
