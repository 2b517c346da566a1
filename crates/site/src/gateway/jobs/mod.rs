//! The jobs: taking a freeze, checking scans against the history or rebuilding it, planning a scan,
//! fitting a batch of variants, and checking the sites' data against the rows.
//!
//! Every site runs the same code on its own data, and sees the same totals. All sites therefore
//! arrive at the same record, which each of them signs. Each kind is a [`site_job::SiteJob`].

mod absent_sites;
mod admit;
mod admitted_columns;
mod alleles;
mod allowed_pools;
mod batch;
mod called_people;
mod carry_over;
mod changed_pools;
pub(super) mod column_comparison;
mod columns;
mod diploid;
pub(super) mod distant_copies;
mod earlier_plans;
mod earlier_rows;
mod earlier_variants;
mod first_choice;
mod freeze;
mod freeze_patterns;
mod freeze_steps;
mod freeze_summary;
mod genome_build;
mod heterogeneity;
mod history;
mod lost_values;
mod mask_blocks;
mod masks;
pub(super) mod missing_calls;
mod model;
mod near_duplicates;
mod notices;
mod plan;
mod planes;
mod polygenic_plan;
mod quality;
mod rebuild;
mod recipe;
mod registered;
mod row_rules;
mod score_rules;
mod set_aside;
mod site_job;
mod site_pcs;
mod tested_genotypes;
mod traits;
mod variant_list;
pub(super) mod variant_sample;

use std::sync::Arc;

use cofit_core::SecureSum;
use cofit_protocol::history::{Basis, HistoryTask};
use cofit_protocol::site::{Job, NOT_AS_FROZEN, Reply, SignedRecords, record_sender};
use cofit_protocol::{JobRecord, MerklePath};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) use self::batch::build_model_ahead;
use self::batch::{BatchJob, Declines};
pub(super) use self::plan::CountCache;
use self::site_job::ResolvedJob;
use super::audit::AuditedSender;
use super::context_cache::{ContextCache, VerifiedFreeze, VerifiedPlan, VerifiedScan, take_up};
use super::decline::{DeclineReason, Rejection};
use super::rounds::RemoteSum;
use super::{GatewayState, reversed_variants};
use crate::gateway::worker_pool::SiteManifest;

/// Looks up the contexts that `job` names. Fails if one is missing or was rejected.
pub(super) fn resolve(
    contexts: &ContextCache,
    sender: &AuditedSender,
    job: Job,
) -> Result<ResolvedJob, Rejection> {
    Ok(match job {
        Job::Quality { plan } => ResolvedJob::of(quality::QualityJob(contexts.plan(plan)?)),
        Job::Heterogeneity { plan, leads } => {
            ResolvedJob::of(heterogeneity::HeterogeneityJob { plan: contexts.plan(plan)?, leads })
        }
        Job::Masks { plan, part, has_own_planes } => {
            ResolvedJob::of(masks::MasksJob { plan: contexts.plan(plan)?, part, has_own_planes })
        }
        Job::Traits(request) => ResolvedJob::of(traits::TraitsJob(*request)),
        Job::Freeze(request, annotated_list, earlier) => {
            ResolvedJob::of(freeze::FreezeJob { request: *request, annotated_list, earlier })
        }
        Job::History(job) => {
            let mut scans = Vec::new();
            if let HistoryTask::Admit { freeze, candidates } = &job.task {
                for candidate in candidates {
                    let reservation = sender.link.reserve(candidate.request.size_bytes());
                    let request = candidate.request.clone();
                    let scan = contexts.verify_scan(sender, *freeze, request, reservation)?;
                    // The other bases are records that show the scan to have come in time.
                    if matches!(candidate.basis, Basis::Request) {
                        take_up(&sender.site, scan.digest, scan.deadline)?;
                    }
                    scans.push(scan);
                }
            }
            ResolvedJob::of(history::VerifiedHistoryJob { job: *job, scans })
        }
        Job::Plan { scan, admission, earlier_plans, source } => {
            let scan = contexts.scan(scan)?;
            // Without checks there is no admission, and the plan is the scan's first job.
            if !sender.site.charter().rules.policy.has_checks() {
                take_up(&sender.site, scan.digest, scan.deadline)?;
            }
            ResolvedJob::of(plan::PlanJob { scan, admission, earlier_plans, source })
        }
        Job::SitePcs { scan } => {
            let scan = contexts.scan(scan)?;
            // The request must not expire during the wait. If it has already, the next job says so.
            take_up(&sender.site, scan.digest, scan.deadline).ok();
            ResolvedJob::of(site_pcs::SitePcsJob(scan))
        }
        Job::Batch { parts, budget } => ResolvedJob::of(BatchJob::new(contexts, parts, budget)?),
    })
}

/// Sends the last reply of a job that has one record.
///
/// The epoch may end before every site has signed, so this signs again in each later attempt.
async fn finish<R: JobRecord>(sum: &mut RemoteSum, record: Result<R, DeclineReason>) {
    match record {
        // The job may have accepted new files or used up a consent, which the site's other gateway must know.
        Ok(record) => match sum.agree_decisions().await {
            Ok(()) => loop {
                sum.rounds.take_up_attempt().await;
                sign(sum, std::slice::from_ref(&record));
                sum.link.stage.until_interrupted().await;
            },
            Err(waiting) => sum.decline(waiting),
        },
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
        DeclineReason::Permanent(_) if sum.link.withdrawals.get().is_some() => {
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
            sum.reply(Reply::DeclinedMembers(declines));
        }
    }
}

/// Sends this site's one signature of all the `records`. Each record itself is sent by one of the sites.
fn sign<R: JobRecord>(sum: &RemoteSum, records: &[R]) {
    if sum.rounds.is_unconfirmed() {
        return sum.reply(Reply::CannotResume);
    }
    let (site, mut digests, mut sent) = (&sum.sender.site, Vec::new(), Vec::new());
    for (index, record) in records.iter().enumerate() {
        let bytes = postcard::to_stdvec(record).expect("our own records serialise");
        digests.push(R::digest_of(R::FORMAT, &bytes));
        if R::DOMAIN == <cofit_protocol::Batch as cofit_protocol::Signable>::DOMAIN {
            site.recent_records.insert(digests[index], &bytes);
        }
        if sum.site_index() == record_sender(sum.link.stage.id(), index, sum.site_count()) {
            sent.push(bytes.into());
        }
    }
    let signature = site.identity().sign(&MerklePath::tree(&digests).0);
    sum.reply(Reply::Finished(SignedRecords { signature, records: sent }));
}

/// Returns the manifest of the genotypes that `freeze` pins, without the variants that it sets aside. It
/// declines if the workers lack them, or if a later freeze has found fault with any site's.
async fn frozen_genotypes(
    site: &GatewayState,
    freeze: &VerifiedFreeze,
) -> Result<Arc<SiteManifest>, DeclineReason> {
    site.outvoted.check(site, &freeze.record)?;
    let pinned = freeze
        .record
        .sites
        .index_of(&site.name)
        .and_then(|site_index| freeze.record.genotypes.get(site_index));
    let (pinned, identity) = (pinned.copied(), site.credentials.newest().identity.clone());
    let is_frozen = move |manifest: &SiteManifest| {
        pinned.is_some_and(|pinned| manifest.fingerprints(&identity).matches(&pinned))
    };
    let whole = site.pool.frozen_manifest(is_frozen).await.ok_or(NOT_AS_FROZEN)?;
    let mut kept = freeze.genotypes.lock();
    kept.take_if(|kept| !Arc::ptr_eq(kept.whole(), &whole));
    let apply = || reversed_variants::apply(site, &whole, freeze.record.reversed_at(&site.name));
    Ok(kept.get_or_insert_with(apply).clone())
}

/// Returns every site's value, in site order, in one round. `T` must always serialise to the same length. A value
/// that cannot be decoded is replaced by the default.
async fn gather<T: Serialize + DeserializeOwned + Default + Copy>(
    mine: T,
    sum: &mut impl SecureSum,
) -> Vec<T> {
    let mine = postcard::to_stdvec(&mine).expect("our own types serialise");
    let length = mine.len();
    let all = sum.all_gather_within(mine, length).await;
    all.iter().map(|bytes| postcard::from_bytes(bytes).unwrap_or_default()).collect()
}
