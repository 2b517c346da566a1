//! Handles the messages on one link to one coordinator.
//!
//! Contexts, epochs and jobs all belong to the session. When the link ends they are dropped, and
//! the epochs' keys with them, so no mask can be used again after a reconnection.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use cofit_core::{Digest, SiteSet};
use cofit_fitting::job_stage::{JobStage, NextAttempt};
use cofit_fitting::rounds::Rounds;
use cofit_masking::{Epoch, KeyExchange, KeyShare, Offer, PairedExchange};
use cofit_protocol::log::ToFollower;
use cofit_protocol::site::{
    AnyId, ContextId, EpochId, FromSite, Job, JobId, Reply, Resumption, ToSite, epoch_context,
};
use cofit_protocol::{Coordinator, ScanId};
use cofit_transport::{AbortOnDrop, Link, LinkError, MemoryBudget, Reservation, handshake, spawn};
use tokio::sync::mpsc;

use super::GatewayState;
use super::audit::AuditedSender;
use super::context_cache::ContextCache;
use super::decline::{DeclineReason, Rejection};
use super::kept_columns;
use super::ledger_log;
use super::ledger_withdrawals::LedgerWithdrawals;
use super::pairing;
use super::rounds::{AuditedJobLink, PendingTotal, RemoteSum};
use super::row_memory::RowBudget;
use super::saved_rounds::RoundFile;
use crate::BoxError;
use crate::backoff::link_gauge;

/// The most epochs in a session. Like the next limit, it is far above what an honest
/// coordinator needs, and only bounds what a dishonest one can make the gateway hold.
const MAX_EPOCHS: usize = 256;
/// The most jobs in a session, counting finished ones that the coordinator has not ended.
const MAX_JOBS: usize = 8192;
/// The most freezes and jobs on the history that run at once. Each holds a whole table in memory,
/// and a coordinator can replay their signed requests.
const MAX_LARGE_JOBS: usize = 16;
/// The most lists of traits that are made at once. They have a limit of their own, so that those which
/// wait for a hung site take nothing from scans.
const MAX_TRAITS_JOBS: usize = 8;
/// The most plans and tests of heterogeneity at once, which allows one for each running scan.
const MAX_PLAN_JOBS: usize = cofit_protocol::room::MAX_DRIVEN_SCANS;
/// The memory that is reserved for a job's own future, apart from its sums.
const JOB_OVERHEAD_BYTES: usize = 32 << 10;
/// How often the gateway looks for workers of another release, which try to connect about as often.
const WORKER_PROTOCOL_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);

/// Handles the messages of `coordinator` until the link fails.
///
/// `was_over_budget` says whether the last link needed too much memory, which the next one reports.
pub(super) async fn serve(
    site: &Arc<GatewayState>,
    coordinator: &Coordinator,
    mut link: Link,
    was_over_budget: &mut bool,
) -> Result<Infallible, BoxError> {
    link.set_budget(&memory_budget(site));
    handshake(&mut link, Some(site.charter().root())).await?;
    tracing::info!(coordinator = %coordinator.name, "connected");
    link_gauge(&coordinator.name).set(1);
    let (sender, _sending) = AuditedSender::new(site.clone(), &coordinator.name, link.sender);
    let _turn = match site.settings.role {
        Some(role) => Some(pairing::await_turn(site, role, &sender, &mut link.receiver).await?),
        None => None,
    };
    sender.send(&FromSite::Instance(site.instance));
    if std::mem::take(was_over_budget) {
        sender.send(&FromSite::OverBudget);
    }
    if site.charter().editions().len() > 1 {
        sender.send(&FromSite::Charter(Box::new(site.charter().clone())));
    }

    let (to_log, log_messages) = mpsc::unbounded_channel();
    let _copying = spawn(ledger_log::serve(sender.clone(), log_messages));
    let _reporting = spawn(report_capacity(sender.clone()));
    let _reporting_chunks = spawn(report_missing_chunks(sender.clone()));
    let _reporting_silence = spawn(report_silence(sender.clone()));
    let _reporting_protocol = spawn(report_worker_protocol(sender.clone()));
    let _reporting_computations = spawn(super::computing::report(sender.clone()));
    let _reporting_reads = spawn(super::hung_reads::report(sender.clone()));
    let ledger_withdrawals = Arc::<LedgerWithdrawals>::default();
    let _following = spawn(ledger_withdrawals.clone().follow(sender.clone()));
    let (to_keeper, requests) = tokio::sync::mpsc::unbounded_channel();
    let _keeping = spawn(super::keeper::serve(sender.clone(), requests));
    let mut session = CoordinatorSession {
        sender,
        to_keeper,
        ledger_withdrawals,
        to_log,
        contexts: ContextCache::default(),
        models_ahead: BTreeMap::new(),
        row_budget: RowBudget::new(site.settings.peer_memory_bytes).into(),
        expiry: kept_columns::Expiry::default(),
        epochs: BTreeMap::new(),
        jobs: BTreeMap::new(),
        suspended: BTreeMap::new(),
    };
    loop {
        let message = link.receiver.recv().await;
        *was_over_budget = matches!(message, Err(LinkError::OverBudget { .. }));
        session.handle(message?, link.receiver.keep_last());
    }
}

/// Returns the budget of a new link, within the pool of all coordinators.
fn memory_budget(site: &GatewayState) -> MemoryBudget {
    site.coordinators_memory.set_peers(site.charter().coordinators.len());
    MemoryBudget::within(site.settings.peer_memory_bytes, &site.coordinators_memory)
}

/// Tells the coordinator the room for scans and the number of worker threads, at first and after every update.
async fn report_capacity(sender: AuditedSender) {
    let (mut capacity, mut reported_room) = (sender.site.pool.capacity(), None);
    capacity.mark_changed();
    while capacity.changed().await.is_ok() {
        let threads = *capacity.borrow_and_update();
        if let Some(room) = sender.site.pool.room(sender.site.settings.peer_memory_bytes)
            && reported_room.replace(room) != Some(room)
        {
            sender.send(&FromSite::Room(room));
        }
        sender.send(&FromSite::Capacity(threads));
    }
}

/// Tells the coordinator which chunks the workers lack, after every change.
async fn report_missing_chunks(sender: AuditedSender) {
    let (mut missing, mut reported) = (sender.site.pool.missing_chunks(), Default::default());
    while let Ok(now) = missing.wait_for(|now| *now != reported).await.map(|now| now.clone()) {
        reported = now;
        sender.send(&FromSite::MissingChunks(reported.clone()));
    }
}

/// Tells the coordinator when the workers stop answering, and when they answer again.
async fn report_silence(sender: AuditedSender) {
    let (mut silence, mut reported) = (sender.site.pool.silence(), false);
    while silence.wait_for(|&is_silent| is_silent != reported).await.is_ok() {
        reported = !reported;
        sender.send(&FromSite::WorkersSilent(reported));
    }
}

/// Tells the coordinator while workers of another release are being turned away.
async fn report_worker_protocol(sender: AuditedSender) {
    let mut reported = None;
    loop {
        let version = sender.site.pool.other_protocol();
        if std::mem::replace(&mut reported, version) != version {
            sender.send(&FromSite::WorkerProtocol(version));
        }
        tokio::time::sleep(WORKER_PROTOCOL_POLL_INTERVAL).await;
    }
}

/// Everything that one coordinator has asked the gateway to hold.
struct CoordinatorSession {
    sender: AuditedSender,
    ledger_withdrawals: Arc<LedgerWithdrawals>,
    to_log: mpsc::UnboundedSender<(ToFollower, Reservation)>,
    contexts: ContextCache,
    /// The tasks that build models before their first jobs, by the context of the plan.
    models_ahead: BTreeMap<ContextId, AbortOnDrop<()>>,
    row_budget: Arc<RowBudget>,
    expiry: kept_columns::Expiry,
    to_keeper: tokio::sync::mpsc::UnboundedSender<super::keeper::NumberedRequest>,
    epochs: BTreeMap<EpochId, EpochMembership>,
    jobs: BTreeMap<JobId, RunningJob>,
    /// The jobs that wait for their next attempt, by the id of their first.
    suspended: BTreeMap<JobId, RunningJob>,
}

impl Drop for CoordinatorSession {
    fn drop(&mut self) {
        let GatewayState { pool, settings, .. } = &*self.sender.site;
        pool.retain_models(|plan| self.contexts.has_plan(plan), settings.peer_memory_bytes);
    }
}

/// This site's index and keys in one epoch.
struct EpochMembership {
    sites: SiteSet,
    site_index: usize,
    keys: KeyAgreement,
}

/// How far the three steps of an epoch's key agreement have come.
enum KeyAgreement {
    /// This site has sent its ephemeral public key, and is waiting for the others'.
    Offered(KeyExchange),
    /// This site has sent its key shares, and is waiting for those of the earlier sites.
    Paired(PairedExchange),
    /// The epoch has all its keys, and can run jobs.
    Agreed(Epoch),
}

/// A job that has been started and not ended. Dropping it aborts its task.
struct RunningJob {
    /// The id of its first attempt.
    first: JobId,
    /// A digest of what it computes, and on which sites.
    subject: Digest,
    stage: JobStage,
    pending_total: PendingTotal,
    /// The limit that the job counts towards, unless it is a batch.
    limit: Option<usize>,
    task: AbortOnDrop<()>,
    saved_rounds: RoundFile,
    _reservation: [Reservation; 2],
}

impl CoordinatorSession {
    /// Acts on one message, and tells the coordinator if a step of an epoch or a job is rejected.
    ///
    /// `reservation` counts the message against the coordinator's memory budget while it is kept.
    fn handle(&mut self, message: ToSite, reservation: Reservation) {
        let (id, handled) = match message {
            ToSite::Log(message) => return drop(self.to_log.send((message, reservation))),
            ToSite::Charter(shown) => return self.sender.site.settings.membership.consider(*shown),
            ToSite::Approved(approval) => {
                self.sender.site.accept_approval(&approval);
                return;
            }
            ToSite::Controlled(shown) => {
                return super::accepted::accept_control(&self.sender, &shown.0, &shown.1);
            }
            ToSite::JobContext(id, context) => {
                return self.contexts.verify_and_insert(&self.sender, id, *context, reservation);
            }
            ToSite::BatchesFollow(plan) => return self.build_model_ahead(plan),
            ToSite::Propose(id, sites) => {
                (AnyId::from(id), self.offer(id, sites).map_err(Rejection::from))
            }
            ToSite::Offers(id, offers) => {
                (AnyId::from(id), self.pair(id, &offers).map_err(Rejection::from))
            }
            ToSite::KeyShares(id, shares) => {
                (AnyId::from(id), self.agree(id, &shares).map_err(Rejection::from))
            }
            ToSite::Start { id, epoch, job, resume } => {
                let resume = resume.unwrap_or(Resumption { first: id, rounds: 0 });
                (AnyId::from(id), self.start(id, epoch, job, resume, reservation))
            }
            ToSite::Total { id, round, total } => {
                return self
                    .jobs
                    .get(&id)
                    .map_or((), |job| job.pending_total.deliver(round, total));
            }
            ToSite::ScanEnded(scan) => {
                // A cancelled scan can be resumed, and its checks then need the earlier rows too.
                if self.sender.site.check_not_cancelled(scan).is_ok() {
                    self.sender.site.quality.forget(scan);
                }
                self.expiry.note_ended_scan(&self.sender.site);
                return kept_columns::discard(&self.sender.site, &[ScanId::of(scan)].into());
            }
            ToSite::ScansEnded(scans) => return kept_columns::discard(&self.sender.site, &scans),
            ToSite::Withdrawals(parts) => return self.ledger_withdrawals.show(parts),
            ToSite::Losses(losses) => return self.ledger_withdrawals.show_losses(losses),
            ToSite::RecordedApproval(approval) => {
                return super::accepted::log_approval(&self.sender, &approval);
            }
            ToSite::Keep(number, request) => {
                return drop(self.to_keeper.send((number, request, reservation)));
            }
            ToSite::StandBy | ToSite::Serve => return,
            ToSite::DuplicateGateway => {
                return tracing::error!(
                    coordinator = %self.sender.coordinator,
                    "another gateway is using this site's key; stop the duplicate, or give each a `role`"
                );
            }
            ToSite::End(id) => {
                self.contexts.remove(id.into());
                self.models_ahead.remove(&id.into());
                self.epochs.remove(&id.into());
                let job =
                    self.jobs.remove(&id.into()).or_else(|| self.suspended.remove(&id.into()));
                return job.map_or((), |job| job.saved_rounds.delete());
            }
            ToSite::Suspend(id) => return self.suspend(id),
        };
        if let Err(error) = handled {
            let reply = match &error {
                Rejection::Busy => return self.sender.reply(id, Reply::Busy),
                // This site's clock may be wrong, which its operator can fix while the scan waits.
                Rejection::Expired => Reply::Declined(DeclineReason::Expired),
                Rejection::Invalid(text) => {
                    self.sender.site.settings.membership.rejection(text.clone())
                }
            };
            tracing::warn!(coordinator = %self.sender.coordinator, "rejected a message: {error}");
            self.sender.reply(id, reply);
        }
    }

    /// Starts an epoch of `sites`, by replying with a signed ephemeral key.
    fn offer(&mut self, id: EpochId, sites: SiteSet) -> Result<(), String> {
        let site = &self.sender.site;
        site.charter().check_site_set(&sites)?;
        let site_index = sites.index_of(&site.name).ok_or("this site is not in the site set")?;
        if self.epochs.len() >= MAX_EPOCHS {
            return Err("too many epochs".into());
        }
        let (exchange, offer) =
            KeyExchange::begin(site.identity(), epoch_context(site.charter(), &sites));
        self.sender.audit_durably(&format!("#{id} is an epoch of {sites}"));
        self.sender.reply(id, Reply::Offer(offer));
        self.epochs.insert(
            id,
            EpochMembership { sites, site_index, keys: KeyAgreement::Offered(exchange) },
        );
        Ok(())
    }

    /// Verifies all sites' offers and replies with a key share for each later site.
    fn pair(&mut self, id: EpochId, offers: &[Offer]) -> Result<(), String> {
        let Some(EpochMembership { sites, site_index, keys: KeyAgreement::Offered(exchange) }) =
            self.epochs.remove(&id)
        else {
            return Err("the offers are for no epoch that is waiting for them".into());
        };
        let charter = self.sender.site.settings.membership.charter.get();
        // A new key counts only with the endorsement that retires the old one. So a coordinator cannot
        // withhold that, and have both accepted.
        let key_in_use = |name| charter.site_keys(charter.site(name)?).pop();
        let members: Vec<_> = sites.iter().filter_map(key_in_use).collect();
        let paired = exchange.pair(site_index, &members, offers).map_err(|e| e.to_string())?;
        self.sender.reply(id, Reply::KeyShares(paired.shares()));
        self.epochs
            .insert(id, EpochMembership { sites, site_index, keys: KeyAgreement::Paired(paired) });
        Ok(())
    }

    /// Takes the earlier sites' key shares, which completes the epoch's key agreement.
    fn agree(&mut self, id: EpochId, shares: &[KeyShare]) -> Result<(), String> {
        let Some(EpochMembership { sites, site_index, keys: KeyAgreement::Paired(paired) }) =
            self.epochs.remove(&id)
        else {
            return Err("the key shares are for no epoch that is waiting for them".into());
        };
        let epoch = paired.finish(shares).map_err(|e| e.to_string())?;
        self.epochs
            .insert(id, EpochMembership { sites, site_index, keys: KeyAgreement::Agreed(epoch) });
        Ok(())
    }

    /// Starts to build the model of the plan in this context, once the site has the ledger's withdrawals.
    fn build_model_ahead(&mut self, context: ContextId) {
        let Ok(plan) = self.contexts.plan(context) else { return };
        let (sender, withdrawals) = (self.sender.clone(), self.ledger_withdrawals.clone());
        let build = async move {
            if withdrawals.agree(&sender).await.is_ok() {
                super::jobs::build_model_ahead(&sender.site, plan).await;
            }
        };
        self.models_ahead
            .entry(context)
            .or_insert_with(|| crate::blocking::spawn_batch(Box::pin(build)));
    }

    /// Keeps a job's task for its next attempt. A batch's is dropped, since its rows' memory is what other batches
    /// wait for, and the pool keeps its sums and its models.
    fn suspend(&mut self, id: JobId) {
        if let Some(job) = self.jobs.remove(&id).filter(|job| job.limit.is_some()) {
            job.stage.suspend();
            self.suspended.entry(job.first).or_insert(job);
        }
    }

    /// Starts an attempt at a job in an agreed epoch. It goes on with the job's suspended task, or else gets a new one.
    fn start(
        &mut self,
        id: JobId,
        epoch: EpochId,
        job: Job,
        resume: Resumption,
        reservation: Reservation,
    ) -> Result<(), Rejection> {
        let Some(EpochMembership { sites, keys: KeyAgreement::Agreed(keys), .. }) =
            self.epochs.get_mut(&epoch)
        else {
            return Err("a job names no agreed epoch".into());
        };
        let limit = match job {
            Job::Batch { .. } => None,
            Job::Plan { .. }
            | Job::Heterogeneity { .. }
            | Job::Masks { .. }
            | Job::SitePcs { .. } => Some(MAX_PLAN_JOBS),
            Job::Traits(_) => Some(MAX_TRAITS_JOBS),
            Job::Freeze(..) | Job::History(_) | Job::Quality { .. } => Some(MAX_LARGE_JOBS),
        };
        let suspended = self.suspended.remove(&resume.first);
        let is_computing = |job: &RunningJob| !job.task.is_finished() && !job.stage.has_signed();
        let alike = self.jobs.values().chain(self.suspended.values());
        let alike = alike.filter(|job| job.limit == limit && is_computing(job));
        let count = self.jobs.len() + self.suspended.len();
        if count >= MAX_JOBS || limit.is_some_and(|limit| alike.count() >= limit) {
            return Err(Rejection::Busy);
        }
        let job = super::jobs::resolve(&self.contexts, &self.sender, job)?;
        let masking = keys.start_job(id, job.subject).map_err(|e| e.to_string())?;
        self.sender.audit(&format!("#{id} in epoch #{epoch} is {}", job.description));
        if resume.rounds > 0 {
            self.sender
                .audit(&format!("#{id} replays {} rounds of #{}", resume.rounds, resume.first));
        }
        let subject = Digest::of("cofit job on sites", &(job.subject, &*sites));
        let mut attempt = Box::new(NextAttempt { masking, first_live_round: resume.rounds });
        if let Some(suspended) = suspended.filter(|it| it.subject == subject) {
            let Err(unused) = suspended.stage.resume(id, attempt) else {
                self.sender.audit(&format!("#{id} goes on with the work of #{}", resume.first));
                self.jobs.insert(id, suspended);
                return Ok(());
            };
            attempt = unused;
        }
        let (sender, stage) = (self.sender.clone(), JobStage::new(id));
        let link = AuditedJobLink::new(sender.clone(), stage.clone(), subject, job.pins_its_inputs);
        let saved_rounds = sender.site.saved_rounds.file(&sender.coordinator, resume.first);
        let file = saved_rounds.clone();
        let rounds = Rounds::new(link.clone(), *attempt, file, stage.clone(), limit.is_some());
        let pending_total = rounds.pending_total.clone();
        let sum = RemoteSum {
            sender,
            link,
            rounds,
            row_budget: self.row_budget.clone(),
            ledger_withdrawals: self.ledger_withdrawals.clone(),
        };
        let task = job.spawn(sites.clone(), sum);
        let _reservation = [reservation, self.sender.link.reserve(JOB_OVERHEAD_BYTES)];
        let first = resume.first;
        let job = RunningJob {
            first,
            subject,
            stage,
            pending_total,
            limit,
            task,
            saved_rounds,
            _reservation,
        };
        self.jobs.insert(id, job);
        Ok(())
    }
}
