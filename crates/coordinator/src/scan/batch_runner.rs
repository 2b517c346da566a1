//! Runs a scan's unpublished batches on one site set, and publishes them as they finish.
//!
//! Each batch gets only a few rounds, so that a few slowly converging variants do not delay the
//! rest. Those variants are deferred: they are collected into batches of their own, which run until
//! they converge.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::format::Stored;
use cofit_core::{RowCounts, SiteSet, VariantIndex};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::{IterationBudget, Job, JobContext};
use cofit_protocol::{BATCH_VARIANTS, Batch, Certified, Plan, Selection};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use super::batch_scheduler::{BatchPermit, Registration};
use super::driver::{RunError, ScanDriver};
use super::throughput::{ProgressStats, ThroughputMeter};
use crate::lock;
use crate::sites::{CertifiedOutput, JobAttempts, JobFailure, SharedJobContext};

/// The most batches of deferred variants that one scan has in flight.
const MAX_DEFERRED_JOBS: usize = 32;
/// How often the scheduler is told the scan's priority and the sites' worker threads.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(500);

/// Runs the batches of one plan.
struct BatchRunner {
    driver: Arc<ScanDriver>,
    sites: SiteSet,
    plan: Arc<SharedJobContext>,
    /// The variants that were already published when the runner started.
    published: PublishedVariants,
}

/// A bitmap of a scan's published variants.
struct PublishedVariants(Vec<u64>);

/// The outcome of one batch job: the signed rows, and which variants have one or were deferred.
struct FittedBatch {
    certified: Certified<Batch>,
    counts: RowCounts,
    done: Vec<VariantIndex>,
    deferred: Vec<VariantIndex>,
    /// The permit is held until the rows are in the ledger, so that a slow ledger applies
    /// backpressure.
    permit: BatchPermit,
}

impl PublishedVariants {
    fn contains(&self, variant: VariantIndex) -> bool {
        self.0.get(variant as usize / 64).is_some_and(|word| word >> (variant % 64) & 1 == 1)
    }
}

impl ScanDriver {
    /// Runs and publishes every unpublished variant that `plan` allows on `sites`. The sites then
    /// check their data against the rows.
    pub(super) async fn run_batches(
        self: &Arc<Self>,
        sites: &SiteSet,
        plan: Certified<Plan>,
        registration: Registration,
    ) -> Result<(), RunError> {
        let context = JobContext::Plan { scan: self.context.id, plan };
        let plan = SharedJobContext::new(
            &self.coordinator.site_connections,
            context,
            Some(self.context.clone()),
        );
        let published = self.published().await?;
        let runner = BatchRunner {
            driver: self.clone(),
            sites: sites.clone(),
            plan: plan.clone(),
            published,
        };
        Arc::new(runner).run(registration).await?;
        Ok(self.check_quality(sites, &plan).await?)
    }

    async fn progress_stats(&self) -> Result<ProgressStats, LedgerError> {
        let progress = self.coordinator.view.ledger.progress(&self.scan.id.0, u64::MAX).await?;
        ProgressStats::from_note(&progress.note)
    }

    async fn published(&self) -> Result<PublishedVariants, LedgerError> {
        Ok(PublishedVariants(self.coordinator.view.ledger.published(&self.scan.id.0).await?))
    }

    /// Lists the batches that have unpublished variants, for a message to the analyst.
    pub(super) async fn describe_unpublished(&self) -> Result<String, LedgerError> {
        let published = self.published().await?;
        let unpublished =
            self.request().variants.iter().filter(|&variant| !published.contains(variant));
        let batches: BTreeSet<u32> = unpublished.map(|variant| variant / BATCH_VARIANTS).collect();
        Ok(format!(
            "batches {} (of {BATCH_VARIANTS} variants each)",
            batches.into_iter().collect::<Selection>()
        ))
    }
}

impl BatchRunner {
    async fn run(self: Arc<Self>, registration: Registration) -> Result<(), RunError> {
        let variants = self.driver.freeze.record.eligibility.variants();
        let has_work = |&batch: &u32| self.variants_to_fit(batch).next().is_some();
        let batches: BTreeSet<u32> =
            (0..variants.div_ceil(BATCH_VARIANTS)).filter(has_work).collect();
        let mut batches_left = batches.len();
        let mut permits = registration.join(batches, self.driver.scan.priority);
        let mut adjustment = interval(ADJUSTMENT_INTERVAL);
        adjustment.set_missed_tick_behavior(MissedTickBehavior::Delay);

        let (mut jobs, mut deferred, mut deferred_jobs) = (JoinSet::new(), BTreeSet::new(), 0);
        let (mut throughput, mut counts) =
            (ThroughputMeter::start(), self.driver.progress_stats().await?.counts);
        while batches_left > 0 || deferred_jobs > 0 {
            let first = tokio::select! {
                biased;
                Some(permit) = permits.recv() => {
                    let variants = permit.batch.into_iter().flat_map(|batch| self.variants_to_fit(batch));
                    jobs.spawn(self.clone().fit(variants.collect(), permit));
                    continue;
                }
                _ = adjustment.tick() => {
                    self.adjust(&registration);
                    continue;
                }
                Some(first) = jobs.join_next() => first,
            };
            let finished =
                std::iter::once(first).chain(std::iter::from_fn(|| jobs.try_join_next()));
            let finished = finished
                .map(|job| job.unwrap_or_else(|e| Err(JobFailure::CheckFailed(e.to_string()))));
            let finished = finished.collect::<Result<Vec<_>, _>>()?;
            finished.iter().for_each(|fitted| counts += fitted.counts);
            self.publish(&finished, counts, &mut throughput).await?;
            for fitted in finished {
                *(if fitted.permit.batch.is_some() {
                    &mut batches_left
                } else {
                    &mut deferred_jobs
                }) -= 1;
                deferred.extend(fitted.deferred);
            }

            let enough = if batches_left > 0 { BATCH_VARIANTS as usize } else { 1 };
            while deferred.len() >= enough && deferred_jobs < MAX_DEFERRED_JOBS {
                let gathered =
                    std::iter::from_fn(|| deferred.pop_first()).take(BATCH_VARIANTS as usize);
                jobs.spawn(self.clone().fit(gathered.collect(), registration.extra_permit()));
                deferred_jobs += 1;
            }
        }
        Ok(())
    }

    /// Returns a batch's requested and unpublished variants. On a reduced site set, it omits those
    /// that the disclosure rules do not allow there.
    fn variants_to_fit(&self, batch: u32) -> impl Iterator<Item = VariantIndex> {
        let (request, census) = (self.driver.request(), &self.driver.freeze.record.eligibility);
        let is_reduced = self.sites != request.sites;
        (batch * BATCH_VARIANTS..(batch + 1) * BATCH_VARIANTS)
            .filter(|&variant| {
                !self.published.contains(variant) && request.variants.contains(variant)
            })
            .filter(move |&variant| !(is_reduced && census.needs_every_group(variant)))
    }

    fn adjust(&self, registration: &Registration) {
        let coordinator = &self.driver.coordinator;
        let priority = coordinator.view.scan(&self.driver.scan.id).map_or(0, |scan| scan.priority);
        let threads =
            self.sites.iter().map(|site| coordinator.site_connections.health(site).worker_threads);
        registration.adjust(priority, threads.max().unwrap_or(0));
    }

    /// Runs one batch job, in as many epochs as it takes.
    async fn fit(
        self: Arc<Self>,
        variants: Vec<VariantIndex>,
        permit: BatchPermit,
    ) -> Result<FittedBatch, JobFailure> {
        let budget = if permit.batch.is_some() {
            IterationBudget::FirstPass
        } else {
            IterationBudget::UntilConverged
        };
        let job = Job::Batch { plan: self.plan.id, variants: variants.clone(), budget };
        let mut attempts =
            JobAttempts::new(&self.sites, job, Some(&self.plan), &self.driver.uploaded);
        let CertifiedOutput::<Batch> { certified, record } = loop {
            permit.wait_for_window().await;
            match self.driver.coordinator.epochs.attempt(&mut attempts).await? {
                Some(finished) => break finished,
                None => permit.count_restart(),
            }
        };

        let done: Vec<_> = record.variants().collect();
        let deferred: Vec<_> =
            variants.iter().copied().filter(|v| done.binary_search(v).is_err()).collect();
        if done.len() + deferred.len() != variants.len()
            || (permit.batch.is_none() && !deferred.is_empty())
        {
            return Err(JobFailure::CheckFailed("the sites signed rows for other variants".into()));
        }
        Ok(FittedBatch { certified, counts: record.counts(), done, deferred, permit })
    }

    async fn publish(
        &self,
        finished: &[FittedBatch],
        counts: RowCounts,
        throughput: &mut ThroughputMeter,
    ) -> Result<(), LedgerError> {
        let ScanDriver { coordinator, scan, lease, uploaded, .. } = &*self.driver;
        let variants = finished.iter().map(|fitted| fitted.done.len()).sum();
        let variants_per_second = throughput.count(variants);
        let note = ProgressStats { bytes_up: lock(uploaded).clone(), variants_per_second, counts }
            .to_stored();
        let entry = |fitted: &FittedBatch| Entry::Batch {
            scan: scan.id.0.clone(),
            variants: fitted.done.clone(),
            body: fitted.certified.to_bytes(),
            note: note.clone(),
        };
        let entries: Vec<_> =
            finished.iter().filter(|fitted| !fitted.done.is_empty()).map(entry).collect();
        if !entries.is_empty() {
            coordinator.view.append(Some(lease), entries).await?;
            metrics::counter!("cofit_published_variants_total").increment(variants as u64);
        }
        Ok(())
    }
}
