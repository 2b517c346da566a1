//! One link to one coordinator. When it ends, so do its epochs, and their keys are gone.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;

use cofit_core::{LedgerPosition, SiteSet};
use cofit_masking::{Epoch, KeyExchange, Offer, Paired, SealedGroupKey};
use cofit_protocol::site::{AnyId, EpochId, FromSite, Job, JobId, Reply, ToSite, epoch_context};
use cofit_protocol::{Coordinator, Signed};
use cofit_transport::{AbortOnDrop, Dial, MemoryBudget, Reservation, handshake, spawn};
use tokio::sync::watch;

use super::Site;
use super::audit::Outlet;
use super::context_cache::Briefs;
use super::jobs::Assignment;
use super::rounds::{Awaited, LinkedSum};
use crate::backoff::link_gauge;

/// Far above what an honest coordinator asks for. They only bound a dishonest one.
const MAX_EPOCHS: usize = 256;
const MAX_JOBS: usize = 8192;
/// A freeze or a plan holds a whole table in memory, and its request can be replayed.
const MAX_LARGE_JOBS: usize = 16;
/// A job's own future, before it has any numbers.
const JOB_BYTES: usize = 32 << 10;

pub async fn serve(
    site: &Arc<Site>,
    coordinator: &Coordinator,
    dialer: &dyn Dial,
) -> Result<Infallible, Box<dyn Error + Send + Sync>> {
    let mut link = dialer.dial(&coordinator.address, coordinator.key).await?;
    link.set_budget(&MemoryBudget::new(site.settings.peer_memory_bytes));
    handshake(&mut link, Some(site.charter().digest())).await?;
    tracing::info!(coordinator = %coordinator.name, "connected");
    link_gauge(&coordinator.name).set(1);
    let outlet = Outlet {
        site: site.clone(),
        coordinator: coordinator.name.as_str().into(),
        sender: link.sender,
    };
    outlet.send(&FromSite::Witnessed(site.witness.memory().await));

    let (to_witness, positions) = watch::channel(None);
    let _witnessing = spawn(witness(outlet.clone(), positions));
    let _reporting = spawn(report_capacity(outlet.clone()));
    let mut session = Session {
        outlet,
        to_witness,
        briefs: Briefs::default(),
        epochs: BTreeMap::new(),
        jobs: BTreeMap::new(),
    };
    loop {
        let message = link.receiver.recv().await?;
        session.handle(message, link.receiver.keep_last());
    }
}

async fn witness(outlet: Outlet, mut positions: watch::Receiver<Option<Signed<LedgerPosition>>>) {
    let Site { witness, .. } = &*outlet.site;
    while positions.changed().await.is_ok() {
        let position = positions.borrow_and_update().clone();
        let Some(position) = position.filter(|p| p.is_from_coordinator(outlet.site.charter()))
        else {
            continue;
        };
        if let Err(error) = witness.remember(position).await {
            return outlet.hang_up(&error);
        }
        outlet.send(&FromSite::Witnessed(witness.memory().await));
    }
}

async fn report_capacity(outlet: Outlet) {
    let mut capacity = outlet.site.crew.capacity();
    capacity.mark_changed();
    while capacity.changed().await.is_ok() {
        let threads = *capacity.borrow_and_update();
        outlet.send(&FromSite::Capacity(threads));
    }
}

struct Session {
    outlet: Outlet,
    to_witness: watch::Sender<Option<Signed<LedgerPosition>>>,
    briefs: Briefs,
    epochs: BTreeMap<EpochId, EpochMembership>,
    jobs: BTreeMap<JobId, RunningJob>,
}

/// This site's place in an epoch.
struct EpochMembership {
    sites: SiteSet,
    site_index: usize,
    keys: Keys,
}

enum Keys {
    Offered(KeyExchange),
    Paired(Paired),
    Agreed(Epoch),
}

struct RunningJob {
    awaited: Awaited,
    is_large: bool,
    task: AbortOnDrop<()>,
    _held: [Reservation; 2],
}

impl Session {
    /// `held` counts the message against the coordinator for as long as it is kept.
    fn handle(&mut self, message: ToSite, held: Reservation) {
        let (ticket, handled) = match message {
            ToSite::Witness(position) => return drop(self.to_witness.send(Some(position))),
            ToSite::JobContext(ticket, brief) => {
                return self.briefs.learn(&self.outlet, ticket, *brief, held);
            }
            ToSite::Propose(ticket, sites) => (AnyId::from(ticket), self.offer(ticket, sites)),
            ToSite::Offers(ticket, offers) => (AnyId::from(ticket), self.pair(ticket, &offers)),
            ToSite::GroupKey(ticket, sealed) => (AnyId::from(ticket), self.agree(ticket, &sealed)),
            ToSite::Start { id: ticket, epoch, job } => {
                (AnyId::from(ticket), self.start(ticket, epoch, job, held))
            }
            ToSite::Total { id: ticket, round, total } => {
                return self.jobs.get(&ticket).map_or((), |job| job.awaited.deliver(round, total));
            }
            ToSite::End(ticket) => {
                self.briefs.forget(ticket.into());
                self.epochs.remove(&ticket.into());
                return drop(self.jobs.remove(&ticket.into()));
            }
        };
        if let Err(trouble) = handled {
            tracing::warn!(coordinator = %self.outlet.coordinator, "turned down: {trouble}");
            self.outlet.reply(ticket, Reply::CheckFailed(trouble));
        }
    }

    fn offer(&mut self, ticket: EpochId, sites: SiteSet) -> Result<(), String> {
        let site = &self.outlet.site;
        site.charter().check_site_set(&sites)?;
        let site_index = sites.index_of(&site.name).ok_or("this site is not in the site set")?;
        if self.epochs.len() >= MAX_EPOCHS {
            return Err("too many epochs".into());
        }
        let (handshake, offer) =
            KeyExchange::begin(site.identity(), epoch_context(site.charter(), &sites));
        self.outlet.note_durably(&format!("#{ticket} is an epoch of {sites}"));
        self.outlet.reply(ticket, Reply::Offer(offer));
        self.epochs
            .insert(ticket, EpochMembership { sites, site_index, keys: Keys::Offered(handshake) });
        Ok(())
    }

    fn pair(&mut self, ticket: EpochId, offers: &[Offer]) -> Result<(), String> {
        let Some(EpochMembership { sites, site_index, keys: Keys::Offered(handshake) }) =
            self.epochs.remove(&ticket)
        else {
            return Err("offers came out of turn".into());
        };
        let charter = self.outlet.site.charter();
        let members: Vec<_> =
            sites.iter().filter_map(|name| Some(charter.site(name)?.key)).collect();
        let mut paired = handshake.pair(site_index, &members, offers).map_err(|e| e.to_string())?;
        if site_index == 0 {
            self.outlet.reply(ticket, Reply::GroupKeys(paired.seal_group_key()));
        }
        self.epochs
            .insert(ticket, EpochMembership { sites, site_index, keys: Keys::Paired(paired) });
        Ok(())
    }

    fn agree(&mut self, ticket: EpochId, sealed: &SealedGroupKey) -> Result<(), String> {
        let Some(EpochMembership { sites, site_index, keys: Keys::Paired(paired) }) =
            self.epochs.remove(&ticket)
        else {
            return Err("a group key came out of turn".into());
        };
        let epoch = paired.finish(sealed).map_err(|e| e.to_string())?;
        self.epochs
            .insert(ticket, EpochMembership { sites, site_index, keys: Keys::Agreed(epoch) });
        Ok(())
    }

    fn start(
        &mut self,
        ticket: JobId,
        epoch: EpochId,
        job: Job,
        held: Reservation,
    ) -> Result<(), String> {
        let Some(EpochMembership { sites, site_index, keys: Keys::Agreed(keys) }) =
            self.epochs.get_mut(&epoch)
        else {
            return Err("a job names no agreed epoch".into());
        };
        let is_large = !matches!(job, Job::Batch { .. });
        let large_jobs = self.jobs.values().filter(|job| job.is_large && !job.task.is_finished());
        if self.jobs.len() >= MAX_JOBS || is_large && large_jobs.count() >= MAX_LARGE_JOBS {
            return Err("too many jobs".into());
        }
        let assignment = Assignment::new(&self.briefs, job)?;
        let rounds = keys.start_job(ticket, assignment.subject()).map_err(|e| e.to_string())?;
        self.outlet.note(&format!("#{ticket} in epoch #{epoch} is {assignment}"));
        let (outlet, awaited) = (self.outlet.clone(), Awaited::default());
        let sum = LinkedSum {
            outlet,
            ticket,
            site_index: *site_index,
            site_count: sites.len(),
            rounds,
            round: 0,
            awaited: awaited.clone(),
            held: None,
        };
        let task = spawn(assignment.carry_out(sites.clone(), sum));
        let _held = [held, self.outlet.sender.reserve(JOB_BYTES)];
        self.jobs.insert(ticket, RunningJob { awaited, is_large, task, _held });
        Ok(())
    }
}
