//! Runs a scan's unpublished batches on one site set, and publishes them as they finish.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{SiteSet, VariantIndex};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::{IterationBudget, Job, JobContext};
use cofit_protocol::{Admissions, BATCH_VARIANTS, Batch, Certified, Plan, Selection};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use super::batch_scheduler::{BatchPermit, Registration};
use super::throughput::{ProgressStats, ThroughputMeter};
use super::{Driver, Stop};
use crate::lock;
use crate::sites::{Attempts, Failure, Finished, SharedJobContext};

const MAX_HARD_JOBS: usize = 32;
const ADJUSTMENT: Duration = Duration::from_millis(500);

struct BatchRunner {
    driver: Arc<Driver>,
    sites: SiteSet,
    plan: Arc<SharedJobContext>,
    admissions: Admissions,
    /// As it was when the sweep began.
    published: Published,
}

struct Published(Vec<u64>);

/// What the sites made of one job.
struct Fitted {
    certified: Certified<Batch>,
    done: Vec<VariantIndex>,
    hard: Vec<VariantIndex>,
    /// Held until the rows are in the ledger, so that a slow ledger slows the scan.
    turn: BatchPermit,
}

impl Published {
    fn contains(&self, variant: VariantIndex) -> bool {
        self.0.get(variant as usize / 64).is_some_and(|word| word >> (variant % 64) & 1 == 1)
    }
}

impl Driver {
    pub(super) async fn sweep(
        self: &Arc<Self>,
        sites: &SiteSet,
        plan: Certified<Plan>,
        admissions: Admissions,
        place: Registration,
    ) -> Result<(), Stop> {
        let brief = JobContext::Plan { scan: self.brief.ticket, plan };
        let plan =
            SharedJobContext::new(&self.coordinator.switchboard, brief, Some(self.brief.clone()));
        let published = self.published().await?;
        Arc::new(BatchRunner {
            driver: self.clone(),
            sites: sites.clone(),
            plan,
            admissions,
            published,
        })
        .run(place)
        .await
    }

    async fn published(&self) -> Result<Published, LedgerError> {
        Ok(Published(self.coordinator.book.ledger.published(&self.scan.id.0).await?))
    }

    /// The batches with unpublished variants, for a person to read.
    pub(super) async fn name_unpublished(&self) -> Result<String, LedgerError> {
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
    async fn run(self: Arc<Self>, place: Registration) -> Result<(), Stop> {
        let variants = self.driver.freeze.record.census.variants();
        let has_work = |&batch: &u32| self.variants_to_fit(batch).next().is_some();
        let batches: BTreeSet<u32> =
            (0..variants.div_ceil(BATCH_VARIANTS)).filter(has_work).collect();
        let mut batches_left = batches.len();
        let mut turns = place.join(batches, self.driver.scan.priority);
        let mut adjustment = interval(ADJUSTMENT);
        adjustment.set_missed_tick_behavior(MissedTickBehavior::Delay);

        let (mut jobs, mut hard, mut hard_jobs) = (JoinSet::new(), BTreeSet::new(), 0);
        let mut pace = ThroughputMeter::start();
        while batches_left > 0 || hard_jobs > 0 {
            let first = tokio::select! {
                biased;
                Some(turn) = turns.recv() => {
                    let variants = turn.batch.into_iter().flat_map(|batch| self.variants_to_fit(batch));
                    jobs.spawn(self.clone().fit(variants.collect(), turn));
                    continue;
                }
                _ = adjustment.tick() => {
                    self.adjust(&place);
                    continue;
                }
                Some(first) = jobs.join_next() => first,
            };
            let finished =
                std::iter::once(first).chain(std::iter::from_fn(|| jobs.try_join_next()));
            let finished =
                finished.map(|job| job.unwrap_or_else(|e| Err(Failure::Broken(e.to_string()))));
            let finished = finished.collect::<Result<Vec<_>, _>>()?;
            self.publish(&finished, &mut pace).await?;
            for fitted in finished {
                *(if fitted.turn.batch.is_some() { &mut batches_left } else { &mut hard_jobs }) -=
                    1;
                hard.extend(fitted.hard);
            }

            let enough = if batches_left > 0 { BATCH_VARIANTS as usize } else { 1 };
            while hard.len() >= enough && hard_jobs < MAX_HARD_JOBS {
                let gathered =
                    std::iter::from_fn(|| hard.pop_first()).take(BATCH_VARIANTS as usize);
                jobs.spawn(self.clone().fit(gathered.collect(), place.extra_turn()));
                hard_jobs += 1;
            }
        }
        Ok(())
    }

    fn variants_to_fit(&self, batch: u32) -> impl Iterator<Item = VariantIndex> {
        let (request, census) = (self.driver.request(), &self.driver.freeze.record.census);
        let is_reduced = self.sites != request.sites;
        (batch * BATCH_VARIANTS..(batch + 1) * BATCH_VARIANTS)
            .filter(|&variant| {
                !self.published.contains(variant) && request.variants.contains(variant)
            })
            .filter(move |&variant| {
                !(is_reduced && self.admissions.defer(census, &request.analysis, variant))
            })
    }

    fn adjust(&self, place: &Registration) {
        let coordinator = &self.driver.coordinator;
        let priority = coordinator.book.scan(&self.driver.scan.id).map_or(0, |scan| scan.priority);
        let threads =
            self.sites.iter().map(|site| coordinator.switchboard.health(site).worker_threads);
        place.adjust(priority, threads.max().unwrap_or(0));
    }

    /// A batch of the pass gets a few rounds. What it leaves is gathered, and fitted to the end.
    async fn fit(
        self: Arc<Self>,
        variants: Vec<VariantIndex>,
        turn: BatchPermit,
    ) -> Result<Fitted, Failure> {
        let patience = if turn.batch.is_some() {
            IterationBudget::FirstPass
        } else {
            IterationBudget::UntilConverged
        };
        let job =
            Job::Batch { plan: self.plan.ticket, variants: variants.clone(), budget: patience };
        let mut attempts = Attempts::new(&self.sites, job, Some(&self.plan), &self.driver.meter);
        let Finished::<Batch> { certified, record } = loop {
            turn.come_up().await;
            match self.driver.coordinator.epochs.attempt(&mut attempts).await? {
                Some(finished) => break finished,
                None => turn.count_break(),
            }
        };

        let done: Vec<_> = record.rows.iter().map(|row| row.variant).collect();
        let hard: Vec<_> =
            variants.iter().copied().filter(|v| done.binary_search(v).is_err()).collect();
        if done.len() + hard.len() != variants.len() || (turn.batch.is_none() && !hard.is_empty()) {
            return Err(Failure::Broken("the sites signed rows for other variants".into()));
        }
        Ok(Fitted { certified, done, hard, turn })
    }

    async fn publish(
        &self,
        finished: &[Fitted],
        pace: &mut ThroughputMeter,
    ) -> Result<(), LedgerError> {
        let Driver { coordinator, scan, lease, meter, .. } = &*self.driver;
        let variants = finished.iter().map(|fitted| fitted.done.len()).sum();
        let variants_per_second = pace.count(variants);
        let note = ProgressStats { bytes_up: lock(meter).clone(), variants_per_second }.to_bytes();
        let entry = |fitted: &Fitted| Entry::Batch {
            scan: scan.id.0.clone(),
            variants: fitted.done.clone(),
            body: fitted.certified.to_bytes(),
            note: note.clone(),
        };
        let entries: Vec<_> =
            finished.iter().filter(|fitted| !fitted.done.is_empty()).map(entry).collect();
        if !entries.is_empty() {
            coordinator.book.append(Some(lease), entries).await?;
            metrics::counter!("cofit_published_variants_total").increment(variants as u64);
        }
        Ok(())
    }
}
