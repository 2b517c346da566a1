//! Runs one attempt at a scan group's job, and divides its records and its bytes among the members.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use cofit_core::{RowCounts, SiteSet, VariantIndex};
use cofit_protocol::keeping::RowSet;
use cofit_protocol::site::{BatchPart, IterationBudget, Job};
use cofit_protocol::{Batch, Selection};

use super::{GroupMember, MemberId};
use crate::keepers::NewBatch;
use crate::sites::{AttemptHistory, CertifiedOutput, JobAttempts, JobFailure, UploadedBytes};
use crate::{Coordinator, lock};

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
    /// The signed rows, as the ledger stores them.
    pub body: Vec<u8>,
    pub counts: RowCounts,
    pub done: Vec<VariantIndex>,
    pub deferred: Vec<VariantIndex>,
}

/// The outcome of an attempt. `Ok(None)` means that the job should run again.
pub(super) type AttemptOutcome = Result<Option<Vec<FittedPart>>, JobFailure>;

/// Runs the job once, in the current epoch of `sites`, and has its rows stored by their keepers.
pub(super) async fn attempt(
    coordinator: &Coordinator,
    sites: &SiteSet,
    parts: &[JobPart],
    budget: IterationBudget,
    history: &mut AttemptHistory,
) -> AttemptOutcome {
    if let Some(first) = parts.iter().find_map(|part| part.variants.iter().next()) {
        crate::pause::point("batch", first).await;
    }
    let on_wire = |part: &JobPart| BatchPart {
        plan: part.member.plan.id,
        variants: part.variants.clone(),
        has_own_planes: part.member.has_own_planes.load(SeqCst),
    };
    let job = Job::Batch { parts: parts.iter().map(on_wire).collect(), budget };
    let uploaded = UploadedBytes::default();
    let plans = parts.iter().map(|part| &*part.member.plan);
    let mut attempts = JobAttempts::new(sites, job, plans, &uploaded);
    std::mem::swap(&mut attempts.history, history);
    let outcome = coordinator.epochs.attempt_each::<Batch>(&mut attempts).await;
    *history = attempts.history;
    if let Job::Batch { parts: sent, .. } = &attempts.job {
        for (part, sent) in parts.iter().zip(sent) {
            part.member.has_own_planes.fetch_or(sent.has_own_planes, SeqCst);
        }
    }
    share_bytes(&uploaded, parts);
    let Some(records) = outcome? else { return Ok(None) };
    let new_batch = |(part, output): (&JobPart, &CertifiedOutput<Batch>)| {
        let (scan, batch) = (&part.member.driver.scan, output.certified.clone());
        NewBatch { set: RowSet::new(&scan.id, sites), submitted: scan.submitted, batch }
    };
    let with_rows =
        parts.iter().zip(&records).filter(|(_, it)| it.record.variants().next().is_some());
    let batches: Vec<_> = with_rows.map(new_batch).collect();
    let may_defer = match budget {
        IterationBudget::FirstPass => true,
        IterationBudget::NewtonRounds(max) => history.upload_bytes.len() >= max as usize,
        IterationBudget::UntilConverged => false,
    };
    let fitted = parts.iter().zip(records).map(|(part, record)| part.fitted(record, may_defer));
    let fitted = fitted.collect::<Result<_, _>>()?;
    coordinator.keepers.store(sites, &batches).await?;
    Ok(Some(fitted))
}

impl JobPart {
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
        let (body, counts) = (certified.to_bytes(), record.counts());
        Ok(FittedPart { id: self.id, body, counts, done, deferred })
    }
}

/// Charges each member with a share of every site's bytes, in proportion to its variants.
fn share_bytes(uploaded: &UploadedBytes, parts: &[JobPart]) {
    let (uploaded, sizes) = (lock(uploaded), parts.iter().map(|part| part.variants.count()));
    let (all, mut before) = (sizes.clone().sum(), 0);
    for (part, size) in parts.iter().zip(sizes) {
        let mut charged = lock(&part.member.driver.uploaded);
        for (site, &bytes) in uploaded.iter() {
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
