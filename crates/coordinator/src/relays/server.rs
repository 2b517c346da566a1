//! Runs the batch jobs that another coordinator sends.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::{AnyId, ContextId, SiteSet};
use cofit_protocol::Batch;
use cofit_protocol::peer::{FromRelay, RelayedRows, ToRelay};
use cofit_protocol::site::{BatchPart, IterationBudget, Job, JobContext};
use cofit_transport::{AbortOnDrop, Link, Reservation, spawn};

use super::POLL_INTERVAL;
use crate::ledger_view::LedgerStatus;
use crate::sites::{JobAttempts, SharedJobContext, UploadedBytes};
use crate::{Coordinator, lock};

/// The memory that the other coordinator is charged for a job's task and its running total.
const JOB_OVERHEAD_BYTES: usize = 1 << 20;

/// The other coordinator's contexts under its own ids, with the memory that it is charged for each.
#[derive(Default)]
struct Contexts(BTreeMap<AnyId, (Arc<SharedJobContext>, Reservation)>);

impl Contexts {
    /// Returns the context that the other coordinator calls `id`, and changes `id` to this one's.
    fn translate(&self, id: &mut ContextId) -> Option<Arc<SharedJobContext>> {
        let (context, _) = self.0.get(&AnyId::from(*id))?;
        *id = context.id;
        Some(context.clone())
    }
}

/// Serves another coordinator until its link closes, or it names a context that it has not sent.
pub(crate) async fn serve(coordinator: &Arc<Coordinator>, link: Link) -> Option<()> {
    let Link { sender, mut receiver, .. } = link;
    let (mut contexts, mut shown_sites) = (Contexts::default(), SiteSet::default());
    let mut jobs = BTreeMap::<AnyId, (AbortOnDrop<()>, [Reservation; 2])>::new();
    let mut poll = tokio::time::interval(POLL_INTERVAL);
    loop {
        let message = tokio::select! {
            biased;
            _ = poll.tick() => {
                if std::mem::replace(&mut shown_sites, ready_sites(coordinator)) != shown_sites {
                    sender.send(&FromRelay::ReadySites(shown_sites.clone()));
                }
                continue;
            }
            message = receiver.recv() => message.ok()?,
        };
        match message {
            ToRelay::JobContext(id, mut context) => {
                let parent = match &mut *context {
                    JobContext::Freeze(_) => None,
                    JobContext::Scan { freeze: parent, .. }
                    | JobContext::Plan { scan: parent, .. } => Some(contexts.translate(parent)?),
                };
                let context =
                    SharedJobContext::new(&coordinator.site_connections, *context, parent);
                contexts.0.insert(id.into(), (context, receiver.keep_last()));
            }
            ToRelay::Start(id, sites, mut parts) => {
                let plans = parts.iter_mut().map(|part| contexts.translate(&mut part.plan));
                let plans: Vec<_> = plans.collect::<Option<_>>()?;
                coordinator.charter().check_site_set(&sites).ok()?;
                let memory = [receiver.keep_last(), sender.reserve(JOB_OVERHEAD_BYTES)];
                let (coordinator, sender) = (coordinator.clone(), sender.clone());
                let task = spawn(async move {
                    let rows = fit(&coordinator, &sites, parts, &plans).await;
                    sender.send(&FromRelay::Finished(id, rows));
                });
                jobs.insert(id.into(), (task, memory));
            }
            ToRelay::End(id) => {
                jobs.remove(&id);
                contexts.0.remove(&id);
            }
        }
    }
}

/// Returns the sites that would run a job. None does before a sound ledger has shown it its withdrawals.
fn ready_sites(coordinator: &Coordinator) -> SiteSet {
    let is_verified = *coordinator.view.status.borrow() == LedgerStatus::Verified;
    let is_ready = |site: &&_| is_verified && coordinator.site_connections.health(site).is_ready();
    coordinator.charter().site_set().iter().filter(is_ready).cloned().collect()
}

/// Runs a job through as many epochs as it needs, since its saved rounds serve only this coordinator.
async fn fit(
    coordinator: &Coordinator,
    sites: &SiteSet,
    parts: Vec<BatchPart>,
    plans: &[Arc<SharedJobContext>],
) -> Option<RelayedRows> {
    let job = Job::Batch { parts, budget: IterationBudget::FirstPass };
    let uploaded = UploadedBytes::default();
    let mut attempts = JobAttempts::new(sites, job, plans.iter().map(|plan| &**plan), &uploaded);
    let outputs = loop {
        if let Some(outputs) = coordinator.epochs.attempt_each::<Batch>(&mut attempts).await.ok()? {
            break outputs;
        }
    };
    metrics::counter!("cofit_relayed_jobs_total").increment(1);
    Some(RelayedRows {
        signatures: outputs.first()?.certified.signatures().to_vec(),
        records: outputs.into_iter().map(|it| it.certified.into_record().into()).collect(),
        site_bytes: std::mem::take(&mut lock(&uploaded)),
        round_bytes: attempts.history.upload_bytes.iter().map(|&bytes| bytes as u32).collect(),
    })
}
