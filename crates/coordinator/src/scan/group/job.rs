//! Runs one attempt at a scan group's job, and divides its records and its bytes among the members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use cofit_core::{RowCounts, SiteName, SiteSet, VariantIndex};
use cofit_protocol::peer::RelayedRows;
use cofit_protocol::site::{BatchPart, IterationBudget, Job};
use cofit_protocol::{Batch, Certified, Selection};

use super::{GroupMember, MemberId};
use crate::relays::RelayedAttempt;
use crate::sites::{
    AttemptHistory, Callback, CertifiedOutput, JobAttempts, JobFailure, UploadedBytes,
};
use crate::{Coordinator, lock};

/// A relay's count of a site's bytes in one job is ignored above this, so that no sum overflows.
const MAX_RELAYED_BYTES: u64 = 1 << 32;

/// One member's variants in a job.
#[derive(Clone)]
pub(super) struct JobPart {
    pub id: MemberId,
    pub member: Arc<GroupMember>,
    pub variants: Selection,
}

/// One member's outcome of a job.
pub(super) struct FittedPart {
    pub id: MemberId,
    /// The signed rows.
    pub batch: Certified<Batch>,
    pub counts: RowCounts,
    pub done: Vec<VariantIndex>,
    pub deferred: Vec<VariantIndex>,
}

/// The outcome of an attempt. `Ok(None)` means that the job should run again.
pub(super) type AttemptOutcome = Result<Option<Vec<FittedPart>>, JobFailure>;

/// Runs the job once, at its `relay` or else in the current epoch of `sites`.
pub(super) async fn attempt(
    coordinator: &Coordinator,
    sites: &SiteSet,
    parts: &[JobPart],
    budget: IterationBudget,
    history: &mut AttemptHistory,
    relay: Option<RelayedAttempt>,
    on_few_rows_left: Callback,
) -> AttemptOutcome {
    if let Some(first) = parts.iter().find_map(|part| part.variants.iter().next()) {
        crate::pause::point("batch", first).await;
    }
    match relay {
        Some(relay) => Ok(fit_at_relay(coordinator, sites, parts, history, relay).await),
        None => fit_here(coordinator, sites, parts, budget, history, on_few_rows_left).await,
    }
}

async fn fit_here(
    coordinator: &Coordinator,
    sites: &SiteSet,
    parts: &[JobPart],
    budget: IterationBudget,
    history: &mut AttemptHistory,
    on_few_rows_left: Callback,
) -> AttemptOutcome {
    let job = Job::Batch { parts: parts.iter().map(JobPart::on_wire).collect(), budget };
    let uploaded = UploadedBytes::default();
    let plans = parts.iter().map(|part| &*part.member.plan);
    let mut attempts = JobAttempts::new(sites, job, plans, &uploaded);
    attempts.on_few_rows_left = Some(on_few_rows_left);
    std::mem::swap(&mut attempts.history, history);
    let outcome = coordinator.epochs.attempt_each::<Batch>(&mut attempts).await;
    *history = attempts.history;
    if let Job::Batch { parts: sent, .. } = &attempts.job {
        for (part, sent) in parts.iter().zip(sent) {
            part.member.has_own_planes.fetch_or(sent.has_own_planes, SeqCst);
        }
    }
    share_bytes(&lock(&uploaded), parts);
    let may_defer = match budget {
        IterationBudget::FirstPass => true,
        IterationBudget::NewtonRounds(max) => history.upload_bytes.len() >= max as usize,
        IterationBudget::UntilConverged => false,
    };
    outcome?.map(|records| divide(parts, records, may_defer)).transpose()
}

/// Has a relay run the first pass. Its rows count only if the sites signed them under these very plans.
async fn fit_at_relay(
    coordinator: &Coordinator,
    sites: &SiteSet,
    parts: &[JobPart],
    history: &mut AttemptHistory,
    relay: RelayedAttempt,
) -> Option<Vec<FittedPart>> {
    let accept = |RelayedRows { records, signatures, mut site_bytes, round_bytes }| {
        let records = records.into_iter().map(|record| record.into_vec()).collect();
        let records = Certified::<Batch>::verify_job(records, &signatures, &coordinator.charter());
        let output = |(certified, record)| CertifiedOutput { certified, record };
        let records = Vec::from_iter(records.ok()?.into_iter().map(output));
        let is_its = |(part, output): (&JobPart, &CertifiedOutput<Batch>)| {
            output.record.sites == *sites && Some(output.record.plan) == part.member.plan.plan
        };
        if records.len() != parts.len() || !parts.iter().zip(&records).all(is_its) {
            return None;
        }
        let fitted = divide(parts, records, true).ok()?;
        site_bytes.retain(|site, &mut bytes| sites.contains(site) && bytes <= MAX_RELAYED_BYTES);
        share_bytes(&site_bytes, parts);
        history.upload_bytes = round_bytes.into_iter().map(|bytes| bytes as usize).collect();
        Some(fitted)
    };
    let plans = Vec::from_iter(parts.iter().map(|part| &part.member.plan));
    relay.run(sites, parts.iter().map(JobPart::on_wire).collect(), &plans, accept).await
}

/// Gives each member its record. They `may_defer` variants as in [`JobPart::fitted`].
fn divide(
    parts: &[JobPart],
    records: Vec<CertifiedOutput<Batch>>,
    may_defer: bool,
) -> Result<Vec<FittedPart>, JobFailure> {
    parts.iter().zip(records).map(|(part, output)| part.fitted(output, may_defer)).collect()
}

impl JobPart {
    fn on_wire(&self) -> BatchPart {
        BatchPart {
            plan: self.member.plan.id,
            variants: self.variants.clone(),
            has_own_planes: self.member.has_own_planes.load(SeqCst),
        }
    }

    /// Checks that the sites signed rows for this part, and finds the variants that they deferred.
    /// They `may_defer` some only if the job can have exhausted its budget.
    fn fitted(
        &self,
        CertifiedOutput { certified, record }: CertifiedOutput<Batch>,
        may_defer: bool,
    ) -> Result<FittedPart, JobFailure> {
        let done: Vec<_> = record.variants().collect();
        let mut unmatched = done.iter().peekable();
        let mut deferred: Vec<_> =
            self.variants.iter().filter(|v| unmatched.next_if_eq(&v).is_none()).collect();
        // A rerun gives no row to a variant that it would withhold. That waits for all the sites.
        if self.member.is_reduced && !may_defer {
            deferred.clear();
        }
        if unmatched.peek().is_some()
            || (!may_defer && !deferred.is_empty())
            || record.header.scan != self.member.driver.digest
        {
            return Err(JobFailure::CheckFailed("the sites signed rows for other variants".into()));
        }
        Ok(FittedPart { id: self.id, batch: certified, counts: record.counts(), done, deferred })
    }
}

/// Charges each member with a share of every site's bytes, in proportion to its variants.
fn share_bytes(uploaded: &BTreeMap<SiteName, u64>, parts: &[JobPart]) {
    let sizes = parts.iter().map(|part| part.variants.count());
    let (all, mut before) = (sizes.clone().sum(), 0);
    for (part, size) in parts.iter().zip(sizes) {
        let mut charged = lock(&part.member.driver.uploaded);
        for (site, &bytes) in uploaded {
            *charged.entry(site.clone()).or_default() += share(bytes, before..before + size, all);
        }
        before += size;
    }
}

/// Returns the part of `bytes` that falls to `rows` out of `all` rows. Rounding both ends of the range
/// makes the shares add up exactly.
fn share(bytes: u64, rows: std::ops::Range<u64>, all: u64) -> u64 {
    bytes * rows.end / all - bytes * rows.start / all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_add_up_to_what_was_sent() {
        assert_eq!([0..1, 1..2, 2..7].map(|rows| share(100, rows, 7)), [14, 14, 72]);
    }
}
