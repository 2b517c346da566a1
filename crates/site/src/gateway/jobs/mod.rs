//! The jobs: taking a freeze, checking scans against the history or rebuilding it, planning a scan,
//! fitting a batch of variants, and checking the sites' data against the rows.
//!
//! Every site runs the same code on its own data, and sees the same totals. All sites therefore
//! arrive at the same record, which each of them signs.

mod absent_sites;
mod admit;
mod admitted_columns;
mod batch;
mod carry_over;
mod columns;
mod earlier_plans;
mod freeze;
mod history;
mod model;
mod notices;
mod plan;
mod planes;
mod quality;
mod rebuild;
mod recipe;
mod registered;
mod strand;
mod traits;

use std::fmt;
use std::sync::Arc;

use cofit_core::defence::Defence;
use cofit_core::{Digest, SecureSum, SiteSet};
use cofit_masking::Identity;
use cofit_protocol::history::{Basis, HistoryJob, HistoryTask, HistoryUpdate};
use cofit_protocol::site::{Job, Reply, SignedRecords, record_sender};
use cofit_protocol::{
    Certified, FreezeRequest, JobRecord, MerklePath, Plan, Signable, Signed, TraitsRequest,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::batch::{BatchJob, Declines};
use self::history::HistoryRun;
use super::audit::AuditedSender;
use super::context_cache::{ContextCache, VerifiedFreeze, VerifiedPlan, VerifiedScan, take_up};
use super::decline::{DeclineReason, Rejection};
use super::failed_read::watch_reads;
use super::rounds::RemoteSum;
use super::{GatewayState, inputs};
use crate::blocking::block_in_place_future;
use crate::gateway::worker_pool::SiteManifest;

/// A job whose context ids have been replaced by the verified contexts.
pub(super) enum ResolvedJob {
    /// Pins every site's genotypes, and finds which variants are eligible.
    Freeze(Box<Signed<FreezeRequest>>),
    /// Uses the history of scans. An admission has the verified request of each candidate.
    History(Box<HistoryJob>, Vec<Arc<VerifiedScan>>),
    /// Fits the null model of a scan, which this update has admitted, and which already has these
    /// plans.
    Plan(Arc<VerifiedScan>, Option<Certified<HistoryUpdate>>, Vec<Certified<Plan>>),
    /// Fits some variants for each scan of a scan group.
    Batch(BatchJob),
    /// Checks the sites' data against the rows of this plan's scan.
    Quality(Arc<VerifiedPlan>),
    /// Lists the columns that the sites can scan.
    Traits(Box<Signed<TraitsRequest>>),
}

impl ResolvedJob {
    /// Looks up the context that `job` names. Fails if it is missing or was rejected.
    pub(super) fn new(
        contexts: &ContextCache,
        sender: &AuditedSender,
        job: Job,
    ) -> Result<Self, Rejection> {
        Ok(match job {
            Job::Quality { plan } => Self::Quality(contexts.plan(plan)?),
            Job::Traits(request) => Self::Traits(request),
            Job::Freeze(request) => Self::Freeze(request),
            Job::History(job) => {
                let mut scans = Vec::new();
                if let HistoryTask::Admit { freeze, candidates } = &job.task {
                    for candidate in candidates {
                        let reservation = sender.link.reserve(candidate.request.size_bytes());
                        let scan = contexts.verify_scan(
                            sender,
                            *freeze,
                            candidate.request.clone(),
                            reservation,
                        )?;
                        // The other bases are records that show the scan to have come in time.
                        if matches!(candidate.basis, Basis::Request) {
                            take_up(&sender.site, scan.digest, scan.deadline)?;
                        }
                        scans.push(scan);
                    }
                }
                Self::History(job, scans)
            }
            Job::Plan { scan, admission, earlier_plans } => {
                let scan = contexts.scan(scan)?;
                // Without checks there is no admission, and the plan is the scan's first job.
                if !sender.site.charter().rules.policy.has_checks() {
                    take_up(&sender.site, scan.digest, scan.deadline)?;
                }
                Self::Plan(scan, admission, earlier_plans)
            }
            Job::Batch { parts, budget } => Self::Batch(BatchJob::new(contexts, parts, budget)?),
        })
    }

    /// Returns a digest of what the job computes.
    ///
    /// The masks depend on it, so they cancel only if every site was told to run the same job.
    pub(super) fn subject(&self) -> Digest {
        match self {
            Self::Quality(plan) => Digest::of("cofit quality job", &plan.digest),
            Self::Traits(request) => request.digest(),
            Self::Freeze(request) => request.body.digest(),
            Self::History(job, _) => Digest::of("cofit history job", job),
            Self::Plan(scan, admission, earlier_plans) => {
                Digest::of("cofit plan job", &(scan.digest, admission, earlier_plans))
            }
            Self::Batch(job) => job.subject(),
        }
    }

    /// Runs the job, and replies with this site's signature of the record, or its reason to
    /// decline.
    ///
    /// # Cancel safety
    ///
    /// The session drops this future whenever the coordinator ends the job or the link fails.
    pub(super) async fn run(self, sites: SiteSet, sum: RemoteSum) {
        let (sender, id) = (sum.sender.clone(), sum.id);
        // The capacity is announced whenever a worker joins or leaves.
        let mut workers = sender.site.pool.capacity();
        workers.mark_unchanged();
        // This comes first, because the withdrawals are compared with the genotypes that are in use.
        if let Err(reason) = self.use_frozen_genotypes(&sender.site).await {
            return sum.decline(reason);
        }
        let genotypes_replaced = async {
            while workers.changed().await.is_ok() {
                self.use_frozen_genotypes(&sender.site).await?;
            }
            Ok::<_, DeclineReason>(())
        };
        tokio::select! {
            biased;
            Err(reason) = genotypes_replaced => {
                tracing::warn!("declined a job: {reason}");
                sender.reply(id, Reply::Declined(reason));
            }
            chunk = sender.site.pool.unreadable_chunk(|chunk| self.reads(chunk)) => {
                let reason = DeclineReason::from(format!(
                    "chunk {chunk} of its genotype store is damaged or unreadable, and could not be \
                     repaired; its operator should restore the store or the genotype files"
                ));
                tracing::error!("declined a job: {reason}");
                sender.reply(id, match &self {
                    Self::Batch(job) => Reply::DeclinedMembers(
                        job.readers_of(chunk).map(|member| (member, reason.clone())).collect(),
                    ),
                    _ => Reply::Declined(reason),
                });
            }
            () = self.run_to_end(sites, sum) => {}
        }
    }

    /// Puts the genotypes of the job's freeze in use, and declines if the workers have only others.
    /// It does nothing for a job without a freeze, or before the site has had any genotypes.
    async fn use_frozen_genotypes(&self, site: &GatewayState) -> Result<(), DeclineReason> {
        let freeze = match self {
            Self::Batch(job) => Some(job.freeze()),
            Self::Plan(scan, ..) => Some(&*scan.freeze),
            Self::Quality(plan) => Some(&*plan.scan.freeze),
            Self::History(_, scans) => scans.first().map(|scan| &*scan.freeze),
            Self::Freeze(_) | Self::Traits(_) => None,
        };
        match freeze.filter(|_| site.pool.known_manifest().is_some()) {
            Some(freeze) => frozen_genotypes(site, freeze).await.map(drop),
            None => Ok(()),
        }
    }

    /// Returns whether the job may read this chunk of the store.
    fn reads(&self, chunk: u32) -> bool {
        let scans = match self {
            Self::Batch(job) => return job.readers_of(chunk).next().is_some(),
            Self::Plan(scan, ..) => std::slice::from_ref(scan),
            Self::History(_, scans) if !scans.is_empty() => scans,
            _ => return true,
        };
        let mut conditioning = scans.iter().flat_map(|scan| &scan.request.analysis.conditioning);
        conditioning.any(|named| named.variant / cofit_core::CHUNK_VARIANTS == chunk)
    }

    /// Returns whether the job's uploads depend on who has withdrawn. A freeze describes the stores.
    fn honours_withdrawals(&self) -> bool {
        match self {
            Self::Freeze(_) => false,
            Self::History(job, _) => !matches!(job.task, HistoryTask::Freeze(_)),
            _ => true,
        }
    }

    /// Returns a keyed digest of all that the job's rounds depend on, apart from their totals. The
    /// history is left out, since a job shows its state to the other sites in a round of its own.
    async fn origin(&self, site: &Arc<GatewayState>, sites: &SiteSet) -> Digest {
        let inputs = match self {
            // The subject names the plans, which pin all of a batch's inputs.
            Self::Batch(_) => None,
            _ if !Defence::UnchangedInputs.is_enabled() => None,
            _ => Some(inputs::stamp(site).await),
        };
        let (program, charter) = (env!("CARGO_PKG_VERSION"), site.charter().fingerprint());
        let job = (self.subject(), sites, &site.name);
        Digest::of("cofit saved rounds", &(site.history_secret(), program, charter, job, inputs))
    }

    async fn run_to_end(&self, sites: SiteSet, mut sum: RemoteSum) {
        let site = sum.sender.site.clone();
        if self.honours_withdrawals() {
            match sum.agree_withdrawals().await {
                Ok(edit) => sum.withdrawals = Some(edit),
                Err(reason) => return sum.decline(reason),
            }
        }
        sum.open_saved_rounds(self.origin(&site, &sites).await).await;
        match self {
            Self::Quality(plan) => {
                let record = block_in_place_future(quality::check(&site, plan, sites, &mut sum));
                let record = record.await;
                finish(&sum, record).await;
            }
            Self::Traits(request) => {
                let list = traits::list(&site, request, sites, &mut sum);
                let record = block_in_place_future(list).await;
                finish(&sum, record).await;
            }
            Self::Freeze(request) => {
                let handle = sum.handle();
                let record = block_in_place_future(freeze::take(
                    &site,
                    (**request).clone(),
                    sites,
                    &handle,
                    &mut sum,
                ))
                .await;
                finish(&sum, record).await;
            }
            Self::History(job, scans) => {
                let handle = &sum.handle();
                let sender = &handle.sender;
                let run = HistoryRun { site: &site, sender, handle, sites: &sites, job };
                let record = block_in_place_future(watch_reads(run.run(scans, &mut sum))).await;
                finish(&sum, record).await;
            }
            Self::Plan(scan, admission, earlier_plans) => {
                let plan =
                    plan::make(&site, scan, admission.clone(), earlier_plans, sites, &mut sum);
                let record = block_in_place_future(watch_reads(plan)).await;
                if let Ok(Plan { verdict, .. }) = &record {
                    sum.sender.audit(&format!("verdict on {}: {verdict}", scan.request.id()));
                }
                finish(&sum, record).await;
            }
            Self::Batch(job) => {
                let fit = async {
                    let records = job.fit(&site, &sites, &mut sum).await;
                    finish_group(&sum, records).await;
                };
                if job.is_large() { block_in_place_future(fit).await } else { fit.await }
            }
        }
    }
}

impl fmt::Display for ResolvedJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Quality(plan) => {
                write!(f, "the quality control of scan {:.12}", plan.scan.digest)
            }
            Self::Traits(_) => write!(f, "the list of traits"),
            Self::Freeze(_) => write!(f, "a freeze"),
            Self::History(job, scans) => match job.task {
                HistoryTask::Admit { .. } => write!(f, "the admission of {} scans", scans.len()),
                HistoryTask::Rebuild { .. } => write!(f, "a rebuild of the history"),
                HistoryTask::Freeze(_) => write!(f, "the acceptance of a freeze"),
            },
            Self::Plan(scan, ..) => write!(f, "the null fit of scan {:.12}", scan.digest),
            Self::Batch(job) => job.fmt(f),
        }
    }
}

/// Sends the last reply of a job that has one record.
async fn finish<R: JobRecord>(sum: &RemoteSum, record: Result<R, DeclineReason>) {
    match record {
        Ok(record) => sign(sum, &[record]),
        Err(reason) => match record_before_stopping(sum, &reason).await {
            Ok(()) => sum.decline(reason),
            Err(waiting) => sum.decline(waiting),
        },
    }
}

/// Has the ledger record any withdrawal that `reason` may come from, before it ends a scan.
async fn record_before_stopping(
    sum: &RemoteSum,
    reason: &DeclineReason,
) -> Result<(), DeclineReason> {
    match reason {
        DeclineReason::Permanent(_) if sum.withdrawals.is_some() => {
            sum.agree_withdrawals().await.map(drop)
        }
        _ => Ok(()),
    }
}

/// Sends the last reply of a job that has one record for each member of a scan group.
async fn finish_group<R: JobRecord>(sum: &RemoteSum, records: Result<Vec<R>, Declines>) {
    match records {
        Ok(records) => sign(sum, &records),
        Err(declines) => {
            for (_, reason) in &declines {
                if let Err(waiting) = record_before_stopping(sum, reason).await {
                    return sum.decline(waiting);
                }
            }
            declines.iter().for_each(|(_, reason)| tracing::warn!("declined a job: {reason}"));
            sum.sender.reply(sum.id, Reply::DeclinedMembers(declines));
        }
    }
}

/// Sends this site's one signature of all the `records`. Each record itself is sent by one of the sites.
fn sign<R: JobRecord>(sum: &RemoteSum, records: &[R]) {
    if sum.is_unconfirmed() {
        return sum.sender.reply(sum.id, Reply::CannotResume);
    }
    let (site, mut digests, mut sent) = (&sum.sender.site, Vec::new(), Vec::new());
    for (index, record) in records.iter().enumerate() {
        let bytes = postcard::to_stdvec(record).expect("our own records serialise");
        digests.push(R::digest_of(R::FORMAT, &bytes));
        if R::DOMAIN == <cofit_protocol::Batch as cofit_protocol::Signable>::DOMAIN {
            site.recent_records.insert(digests[index], &bytes);
        }
        if sum.site_index == record_sender(sum.id, index, sum.site_count) {
            sent.push(bytes.into());
        }
    }
    let signature = site.identity().sign(&MerklePath::tree(&digests).0);
    sum.sender.reply(sum.id, Reply::Finished(SignedRecords { signature, records: sent }));
}

/// Returns the fingerprint by which a freeze pins this site's genotypes. It is keyed, so that
/// nobody else can test a guess at the genotypes against it.
pub(super) fn genotype_fingerprint(identity: &Identity, manifest: &SiteManifest) -> Digest {
    manifest.fingerprint(identity)
}

/// Returns the manifest of the genotypes that `freeze` pins, or declines if the workers lack them.
async fn frozen_genotypes(
    site: &GatewayState,
    freeze: &VerifiedFreeze,
) -> Result<Arc<SiteManifest>, DeclineReason> {
    let pinned = freeze
        .record
        .sites
        .index_of(&site.name)
        .and_then(|site_index| freeze.record.genotypes.get(site_index));
    let (pinned, identity) = (pinned.copied(), site.credentials.newest().identity.clone());
    let is_frozen =
        move |manifest: &SiteManifest| pinned == Some(genotype_fingerprint(&identity, manifest));
    site.pool.frozen_manifest(is_frozen).await.ok_or_else(|| {
        "its genotypes or its key are no longer those of the freeze; put them back or start a \
         worker that has them, or if the change is meant, run `cofit freeze` and submit the scan again"
            .into()
    })
}

/// Returns every site's value, in site order. `T` must always serialise to the same length. A value
/// that cannot be decoded is replaced by the default.
async fn gather<T: Serialize + DeserializeOwned + Default + Copy>(
    mine: T,
    sum: &mut impl SecureSum,
) -> Vec<T> {
    let all = sum.all_gather(postcard::to_stdvec(&mine).expect("our own types serialise")).await;
    all.iter().map(|bytes| postcard::from_bytes(bytes).unwrap_or_default()).collect()
}
