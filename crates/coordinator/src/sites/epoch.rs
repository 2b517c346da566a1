//! Sets up epochs, and runs a job's rounds of secure aggregation within one.
//!
//! An epoch is a site set with fresh keys. It lasts until one of its connections closes or a check
//! fails. Its jobs then go on in a new epoch, from the rounds that the sites have saved. Masks are never
//! recovered, so the uploads of an unfinished round stay masked for ever.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_masking::{KeyShare, Masked};
use cofit_protocol::history::HistoryTask;
use cofit_protocol::room::RowRoom;
use cofit_protocol::site::{
    DeclineReason, EpochId, Job, JobId, Reply, Resumption, SignedRecords, ToSite, record_sender,
};
use cofit_protocol::{Certified, CharterChain, JobRecord};
use cofit_transport::Live;

use super::debts::{Purpose, Queue};
use super::exchange::{Callback, Exchange, ExchangeError, SuspendedJob, sanitise};
use super::overruns::JobOverruns;
use super::{JobProgress, SharedJobContext, SiteConnections};
use crate::lock;

/// How often one job is retried after its computation failed. A faulty link or disk can explain a few
/// failures, but not more.
const MAX_FAILED_CHECKS: u32 = 5;
/// The pause before such a retry, which is multiplied by the number of failures so far.
const FAILED_CHECK_PAUSE: Duration = Duration::from_millis(200);
/// The pause after a site was too busy for a job, which is multiplied by the number of such answers so far.
const BUSY_PAUSE: Duration = Duration::from_millis(200);
/// The longest such pause.
const MAX_BUSY_PAUSE: Duration = Duration::from_secs(10);
/// With more site sets than this, the epochs that no job is setting up are dropped from the cache.
const MAX_IDLE_EPOCHS: usize = 32;

type EpochSlot = tokio::sync::Mutex<Option<Arc<ActiveEpoch>>>;

/// Keeps the current epoch of each site set, and replaces it when it ends.
pub(crate) struct EpochManager {
    site_connections: Arc<SiteConnections>,
    charter: Live<CharterChain>,
    current: Mutex<BTreeMap<SiteSet, Arc<EpochSlot>>>,
}

/// The coordinator's handle on an epoch. It holds the connections, and none of the keys.
struct ActiveEpoch {
    /// The exchange that agreed the keys. Its id is the epoch's, and dropping it ends the epoch.
    key_exchange: Exchange,
    is_invalidated: AtomicBool,
    /// Held while a job is started. Sites accept a job only if its id is higher than the last, so
    /// jobs must be sent in the order of their ids.
    starting: Mutex<()>,
}

/// The number of bytes that each site has sent for one scan or freeze.
pub(crate) type UploadedBytes = Mutex<BTreeMap<SiteName, u64>>;

/// A job, with the state that is kept between its attempts in successive epochs.
pub(crate) struct JobAttempts<'a> {
    sites: &'a SiteSet,
    pub job: Job,
    purpose: Arc<Purpose>,
    contexts: Vec<&'a SharedJobContext>,
    uploaded: &'a UploadedBytes,
    pub history: AttemptHistory,
    /// Is called in each attempt at a batch job, once the sites have finished all but a few of its rows.
    pub on_few_rows_left: Option<Callback>,
    /// Is told how far each attempt has come.
    pub progress: Option<Arc<JobProgress>>,
}

/// What a job's earlier attempts came to.
#[derive(Default)]
pub(crate) struct AttemptHistory {
    /// The most rounds that each site has completed in any attempt, in site order. Repeating those
    /// rounds does not count as progress.
    rounds_completed: Vec<u32>,
    /// What the sites keep of the last attempt, if it was interrupted.
    suspended: Option<SuspendedJob>,
    failed_checks: u32,
    busy_answers: u32,
    /// Whether the last attempt ended only because a site had lost the rounds that it should have replayed.
    pub could_not_resume: bool,
    overruns: JobOverruns,
    /// The size of one site's upload in each round so far, in bytes.
    pub upload_bytes: Vec<usize>,
}

impl AttemptHistory {
    /// Notes that a site was too busy for the job, and gives it some time.
    async fn wait_while_busy(&mut self) {
        self.busy_answers += 1;
        tokio::time::sleep(MAX_BUSY_PAUSE.min(BUSY_PAUSE * self.busy_answers)).await;
    }

    /// Returns the number of rounds that every site has completed in some attempt.
    pub(crate) fn furthest_round(&self) -> u32 {
        self.rounds_completed.iter().copied().min().unwrap_or(0)
    }

    /// Returns the history of a job whose first failed computation is final.
    pub(crate) fn without_retries() -> Self {
        Self { failed_checks: MAX_FAILED_CHECKS, ..Self::default() }
    }
}

/// The record that a job produced, both as the sites signed it and decoded.
pub(crate) struct CertifiedOutput<R> {
    pub certified: Certified<R>,
    pub record: R,
}

/// A failure of a job that an immediate retry would not fix.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum JobFailure {
    #[error("site {0} declined: {1}")]
    Declined(SiteName, String),
    /// The request has expired by the site's clock. This is handled as a decline.
    #[error("site {0} declined: {reason}", reason = DeclineReason::Expired)]
    Expired(SiteName),
    #[error("site {0} cannot continue: {1}")]
    Stopped(SiteName, String),
    #[error("a job keeps failing its checks ({0})")]
    CheckFailed(String),
    /// The site's own sums are impossible, which may be the fault of one variant or of the site.
    #[error("a job keeps failing at site {0} ({1})")]
    Miscomputed(SiteName, String),
    /// Some of a scan's variants kept failing alone, and all others have their rows.
    #[error("every variant was fitted but those for which {0}")]
    OfVariants(Box<JobFailure>),
    /// The failures of some members of a scan group, by their index in the job. It has at least one.
    #[error("a site declined some of a job's scans")]
    OfMembers(Vec<(usize, JobFailure)>),
    /// A batch job did not fit in a gateway, which has this room for each member's rows. No scan fails for it.
    #[error("a site has no memory for a job's rows")]
    NoRoom(Vec<RowRoom>),
    /// Some of a batch job's variants are out of this site's reach. No scan fails for it.
    #[error("site {0} lacks the worker that has some of a job's variants")]
    LacksChunks(SiteName),
}

impl JobFailure {
    fn declined(site: SiteName, reason: DeclineReason) -> Self {
        match reason {
            DeclineReason::UntilFixed(reason) | DeclineReason::Miscomputed(reason) => {
                Self::Declined(site, sanitise(reason))
            }
            DeclineReason::Expired => Self::Expired(site),
            DeclineReason::PlanesChanged => Self::Declined(site, reason.to_string()),
            DeclineReason::Permanent(reason) => Self::Stopped(site, sanitise(reason)),
        }
    }

    /// Converts a site's list of declined members, which must be some of those of `job`.
    fn of_members(site: SiteName, declines: Vec<(usize, DeclineReason)>, job: &Job) -> Self {
        let members = if matches!(job, Job::Batch { .. }) { job.record_count() } else { 0 };
        if !(1..=members).contains(&declines.len()) || declines.iter().any(|d| d.0 >= members) {
            return Self::Declined(site, "it named scans that are not in the job".into());
        }
        if let [(_, DeclineReason::Miscomputed(reason))] = &declines[..] {
            return Self::Miscomputed(site, sanitise(reason.clone()));
        }
        let failure = |(member, reason)| (member, Self::declined(site.clone(), reason));
        Self::OfMembers(declines.into_iter().map(failure).collect())
    }
}

impl<'a> JobAttempts<'a> {
    pub(crate) fn new(
        sites: &'a SiteSet,
        job: Job,
        contexts: impl IntoIterator<Item = &'a SharedJobContext>,
        uploaded: &'a UploadedBytes,
    ) -> Self {
        let contexts: Vec<_> = contexts.into_iter().collect();
        let mut scans: Vec<_> = contexts.iter().filter_map(|context| context.scan).collect();
        // A scan has one part for each of a job's batches, and those follow each other.
        scans.dedup();
        let queue = match &job {
            Job::Batch { .. } => Some(Queue::Batches(sites.clone())),
            Job::History(job) => {
                match &job.task {
                    HistoryTask::Admit { candidates, .. } => {
                        scans.extend(candidates.iter().map(|candidate| candidate.request.digest()))
                    }
                    HistoryTask::Rebuild { request, .. } => scans.push(request.digest()),
                    HistoryTask::Freeze(request) => scans.push(request.digest()),
                }
                Some(Queue::History)
            }
            Job::Freeze(request, ..) => {
                scans.push(request.digest());
                None
            }
            Job::Traits(request) => {
                scans.push(request.digest());
                None
            }
            _ => None,
        };
        let purpose = Arc::new(Purpose::Job { scans, queue });
        let (history, on_few_rows_left, progress) = Default::default();
        Self { sites, job, purpose, contexts, uploaded, history, on_few_rows_left, progress }
    }

    /// Gives their own planes to the members that a site has declined for want of the pinned ones.
    /// Returns whether that has changed the job.
    fn switch_to_own_planes(&mut self, declines: &[(usize, DeclineReason)]) -> bool {
        let mut has_changed = false;
        for (member, _) in declines.iter().filter(|it| it.1 == DeclineReason::PlanesChanged) {
            let has_own_planes = match &mut self.job {
                Job::Batch { parts, .. } => parts.get_mut(*member).map(|it| &mut it.has_own_planes),
                Job::Masks { has_own_planes, .. } => Some(has_own_planes),
                // These fit no variant under a published plan.
                Job::Freeze(..)
                | Job::Plan { .. }
                | Job::Traits(_)
                | Job::History(_)
                | Job::Quality { .. }
                | Job::Heterogeneity { .. }
                | Job::SitePcs { .. } => None,
            };
            has_changed |= has_own_planes.is_some_and(|it| !std::mem::replace(it, true));
        }
        has_changed
    }
}

impl EpochManager {
    pub(crate) fn new(site_connections: Arc<SiteConnections>, charter: Live<CharterChain>) -> Self {
        Self { site_connections, charter, current: Mutex::default() }
    }

    /// Runs a job in as many epochs as it takes.
    ///
    /// It waits for disconnected sites without a time limit, so the caller must cancel it.
    pub(crate) async fn complete<R: JobRecord>(
        &self,
        attempts: &mut JobAttempts<'_>,
    ) -> Result<CertifiedOutput<R>, JobFailure> {
        loop {
            if let Some(output) = self.attempt(attempts).await? {
                return Ok(output);
            }
        }
    }

    /// Runs a job once, in the current epoch of its sites. `None` means that it should be retried.
    ///
    /// It waits for disconnected sites without a time limit, so the caller must cancel it.
    pub(crate) async fn attempt<R: JobRecord>(
        &self,
        attempts: &mut JobAttempts<'_>,
    ) -> Result<Option<CertifiedOutput<R>>, JobFailure> {
        Ok(self.attempt_each(attempts).await?.and_then(|mut records| records.pop()))
    }

    /// Does what [`Self::attempt`] does, for a job with any number of records.
    pub(crate) async fn attempt_each<R: JobRecord>(
        &self,
        attempts: &mut JobAttempts<'_>,
    ) -> Result<Option<Vec<CertifiedOutput<R>>>, JobFailure> {
        let epoch = self.epoch(attempts.sites).await;
        attempts.history.overruns.check(&self.site_connections, attempts.sites)?;
        let error = match epoch {
            Err(error) => error,
            Ok(epoch) => match self.run(&epoch, attempts).await {
                Ok(finished) => return Ok(Some(finished)),
                Err(error) => {
                    epoch
                        .is_invalidated
                        .fetch_or(matches!(error, ExchangeError::CheckFailed(_)), Relaxed);
                    error
                }
            },
        };
        attempts.history.could_not_resume = matches!(error, ExchangeError::CannotResume);
        let failure = match error {
            ExchangeError::ConnectionClosed
            | ExchangeError::GaveWay
            | ExchangeError::CannotResume => {
                return Ok(None);
            }
            ExchangeError::NoRoom(rooms) if matches!(attempts.job, Job::Batch { .. }) => {
                attempts.history.wait_while_busy().await;
                JobFailure::NoRoom(rooms)
            }
            ExchangeError::LacksChunks(site) if matches!(attempts.job, Job::Batch { .. }) => {
                attempts.history.wait_while_busy().await;
                JobFailure::LacksChunks(site)
            }
            ExchangeError::Busy | ExchangeError::NoRoom(_) | ExchangeError::LacksChunks(_) => {
                attempts.history.wait_while_busy().await;
                return Ok(None);
            }
            ExchangeError::Declined(site, reason) => {
                if attempts.switch_to_own_planes(&[(0, reason.clone())]) {
                    return Ok(None);
                }
                JobFailure::declined(site, reason)
            }
            ExchangeError::DeclinedMembers(site, declines) => {
                if attempts.switch_to_own_planes(&declines) {
                    return Ok(None);
                }
                JobFailure::of_members(site, declines, &attempts.job)
            }
            ExchangeError::CheckFailed(reason) => JobFailure::CheckFailed(reason),
        };
        let (JobFailure::CheckFailed(reason) | JobFailure::Miscomputed(_, reason)) = &failure
        else {
            return Err(failure);
        };
        if attempts.history.failed_checks == MAX_FAILED_CHECKS {
            return Err(failure);
        }
        tracing::warn!("a job failed a check, and runs again: {reason}");
        attempts.history.failed_checks += 1;
        tokio::time::sleep(FAILED_CHECK_PAUSE * attempts.history.failed_checks).await;
        Ok(None)
    }

    /// Returns the current epoch of `sites`, and sets up a new one if there is none.
    async fn epoch(&self, sites: &SiteSet) -> Result<Arc<ActiveEpoch>, ExchangeError> {
        let slot = {
            let mut current = lock(&self.current);
            if current.len() > MAX_IDLE_EPOCHS {
                current.retain(|_, slot| Arc::strong_count(slot) > 1);
            }
            current.entry(sites.clone()).or_default().clone()
        };
        let mut slot = slot.lock().await;
        slot.take_if(|epoch| {
            epoch.is_invalidated.load(Relaxed) || epoch.key_exchange.check_connections().is_err()
        });
        if let Some(epoch) = &*slot {
            return Ok(epoch.clone());
        }
        Ok(slot.insert(Arc::new(self.agree_keys(sites).await?)).clone())
    }

    /// Relays the key exchange. Every site gets all the offers, and then the key shares that
    /// the earlier sites made for it.
    async fn agree_keys(&self, sites: &SiteSet) -> Result<ActiveEpoch, ExchangeError> {
        let connections = self.site_connections.working_connections(sites).await;
        let purpose = Arc::new(Purpose::Keys(sites.clone()));
        let mut key_exchange = Exchange::open(&self.site_connections, connections.into(), purpose);
        let id = EpochId::from(key_exchange.id);

        key_exchange.broadcast(&ToSite::Propose(id, sites.clone()));
        let mut offers = BTreeMap::new();
        let accept_offer = |site_index, reply, _| match reply {
            Reply::Offer(offer) => Ok(offers.insert(site_index, offer).is_none()),
            _ => Ok(false),
        };
        key_exchange.collect(sites.len(), accept_offer).await?;

        key_exchange.broadcast(&ToSite::Offers(id, offers.into_values().collect()));
        let mut sent = BTreeMap::new();
        let accept_shares = |site_index, reply, _| match reply {
            Reply::KeyShares(shares) => Ok(sent.insert(site_index, shares).is_none()),
            _ => Ok(false),
        };
        key_exchange.collect(sites.len(), accept_shares).await?;

        let received = KeyShare::route(sent.into_values());
        for (connection, shares) in key_exchange.connections.iter().zip(received) {
            connection.sender.send(&ToSite::KeyShares(id, shares));
        }
        key_exchange.stop_listening();
        tracing::info!(id = id.0, sites = sites.len(), "started a new epoch");
        Ok(ActiveEpoch {
            key_exchange,
            is_invalidated: AtomicBool::new(false),
            starting: Mutex::default(),
        })
    }

    /// Runs one attempt, which goes on from the rounds that the sites have saved.
    async fn run<R: JobRecord>(
        &self,
        epoch: &ActiveEpoch,
        attempts: &mut JobAttempts<'_>,
    ) -> Result<Vec<CertifiedOutput<R>>, ExchangeError> {
        let resume = attempts.history.suspended.take().map(SuspendedJob::resume);
        let mut exchange = self.start(epoch, attempts, resume);
        exchange.on_few_rows_left.clone_from(&attempts.on_few_rows_left);
        exchange.progress.clone_from(&attempts.progress);
        let id = JobId::from(exchange.id);
        let mut saved = resume.unwrap_or(Resumption { first: id, rounds: 0 });
        match Self::run_rounds(&mut exchange, attempts, &mut saved.rounds).await {
            Ok(signed) => self.certify(id, signed, attempts),
            Err(ExchangeError::ConnectionClosed) => {
                attempts.history.suspended = Some(exchange.suspend(saved));
                Err(ExchangeError::ConnectionClosed)
            }
            Err(ExchangeError::CannotResume) if resume.is_none() => {
                Err(ExchangeError::CheckFailed("a site asked to start a new job again".into()))
            }
            Err(error) => Err(error),
        }
    }

    /// Adds each round's uploads and broadcasts the total, until every site signs the job's records.
    /// It starts after the `saved` rounds, and keeps their number up to date.
    async fn run_rounds(
        exchange: &mut Exchange,
        attempts: &mut JobAttempts<'_>,
        saved: &mut u32,
    ) -> Result<Vec<SignedRecords>, ExchangeError> {
        let (id, replayed) = (JobId::from(exchange.id), *saved);
        attempts.history.rounds_completed.resize(exchange.connections.len(), 0);
        attempts.history.upload_bytes.truncate(replayed as usize);
        let mut round = replayed;
        loop {
            let RoundReplies { total, signed } =
                RoundReplies::collect(exchange, round, attempts).await?;
            match total {
                Some(total) if signed.is_empty() && total.masks_cancel() => {
                    // A site saves each round when it uploads the next.
                    *saved = round;
                    attempts.progress.iter().for_each(|it| it.note_rounds(round + 1));
                    attempts.history.upload_bytes.push(total.size_bytes());
                    exchange.broadcast(&ToSite::Total { id, round, total });
                }
                None => return Ok(signed.into_values().collect()),
                // A site that is back on an old disk may have replayed another attempt.
                _ if round == replayed && replayed > 0 => return Err(ExchangeError::CannotResume),
                _ => {
                    return Err(ExchangeError::CheckFailed(format!(
                        "the masks of round {round} do not cancel"
                    )));
                }
            }
            round += 1;
        }
    }

    /// Combines each record with its signatures, and verifies it. `signed` is in site order.
    fn certify<R: JobRecord>(
        &self,
        id: JobId,
        signed: Vec<SignedRecords>,
        attempts: &JobAttempts,
    ) -> Result<Vec<CertifiedOutput<R>>, ExchangeError> {
        let (count, charter) = (attempts.job.record_count(), self.charter.get());
        let failed = |reason: &str| ExchangeError::CheckFailed(reason.into());
        let signatures = Vec::from_iter(signed.iter().map(|site| site.signature));
        let mut sent = Vec::from_iter(signed.into_iter().map(|site| site.records.into_iter()));
        let take =
            |index| Some(sent[record_sender(id, index, signatures.len())].next()?.into_vec());
        let records = (0..count).map(take).collect::<Option<_>>();
        let records = records.ok_or_else(|| failed("a record is missing"))?;
        let verified = Certified::<R>::verify_job(records, &signatures, &charter);
        let verified = verified.map_err(|e| failed(&e.to_string()))?;
        if verified.iter().any(|(_, record)| record.sites() != attempts.sites) {
            return Err(failed("the sites signed for another site set"));
        }
        Ok(verified
            .into_iter()
            .map(|(certified, record)| CertifiedOutput { certified, record })
            .collect())
    }

    fn start(
        &self,
        epoch: &ActiveEpoch,
        attempts: &JobAttempts,
        resume: Option<Resumption>,
    ) -> Exchange {
        let connections = &epoch.key_exchange.connections;
        for context in &attempts.contexts {
            connections.iter().for_each(|connection| context.send_once(connection));
        }
        let _in_order = lock(&epoch.starting);
        let exchange =
            Exchange::open(&self.site_connections, connections.clone(), attempts.purpose.clone());
        let (id, job) = (JobId::from(exchange.id), attempts.job.clone());
        exchange.broadcast(&ToSite::Start { id, epoch: epoch.key_exchange.id.into(), job, resume });
        exchange
    }
}

/// One reply from every site. In a valid round, either all are uploads or all are signatures.
#[derive(Default)]
struct RoundReplies {
    total: Option<Masked>,
    /// The signatures of the sites that have finished, by site index.
    signed: BTreeMap<usize, SignedRecords>,
}

impl RoundReplies {
    async fn collect(
        exchange: &mut Exchange,
        number: u32,
        attempts: &mut JobAttempts<'_>,
    ) -> Result<Self, ExchangeError> {
        let mut round = Self::default();
        let (connections, id) = (exchange.connections.clone(), JobId::from(exchange.id));
        let record_count = attempts.job.record_count();
        let completed = attempts.history.rounds_completed.iter();
        exchange.repeats = completed.map(|&rounds| number < rounds).collect();
        let accept = |site_index: usize, reply, bytes| {
            match (reply, &mut round.total) {
                (Reply::Upload { round, masked }, Some(total)) if round == number => {
                    total.add(&masked).map_err(|e| ExchangeError::CheckFailed(e.to_string()))?;
                }
                (Reply::Upload { round, masked }, total) if round == number => {
                    *total = Some(masked)
                }
                (Reply::Finished(mut signed), _) => {
                    // Nothing that the site was not asked for is kept.
                    let is_its =
                        |&index: &_| record_sender(id, index, connections.len()) == site_index;
                    signed.records.truncate((0..record_count).filter(is_its).count());
                    signed.records.shrink_to_fit();
                    round.signed.insert(site_index, signed);
                }
                _ => return Ok(false),
            }
            let connection = &connections[site_index];
            *lock(attempts.uploaded).entry(connection.site.clone()).or_default() += bytes as u64;
            if attempts.history.rounds_completed[site_index] <= number {
                attempts.history.rounds_completed[site_index] = number + 1;
                connection.counters.useful_uploads.fetch_add(1, Relaxed);
            }
            Ok(true)
        };
        exchange.collect(connections.len(), accept).await?;
        Ok(round)
    }
}
