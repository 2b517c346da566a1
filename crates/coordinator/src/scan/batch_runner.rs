//! Finds a scan's unpublished batches on one site set, and has them run in its scan group.

use std::collections::BTreeSet;
use std::sync::Arc;

use cofit_core::{SiteSet, VariantIndex};
use cofit_ledger::LedgerError;
use cofit_protocol::site::JobContext;
use cofit_protocol::{Admitted, BATCH_VARIANTS, Certified, Plan, Selection};

use super::driver::{RunError, ScanDriver};
use super::group::{GroupMember, PublishedVariants, Registration, ScanWork};
use super::throughput::ProgressStats;
use crate::ledger_view::RegisteredScan;
use crate::sites::SharedJobContext;

impl ScanDriver {
    /// Runs and publishes every unpublished variant that `plan` allows on `sites`. The sites also
    /// check their data.
    pub(super) async fn run_batches(
        self: &Arc<Self>,
        sites: &SiteSet,
        (plan, admitted): (Certified<Plan>, Admitted),
        registration: Registration,
        was_declined: bool,
    ) -> Result<(), RunError> {
        let columns = admitted.recipe.model.column_count();
        self.coordinator.scans.slots.note_plan(&self.request().analysis, columns);
        let context = JobContext::Plan { scan: self.context.id, plan };
        let plan = SharedJobContext::new(
            &self.coordinator.site_connections,
            context,
            Some(self.context.clone()),
        );
        if self.has_company_to_wait_for() {
            plan.announce_batches(&self.coordinator.site_connections, sites);
        }
        let is_reduced = *sites != self.request().sites;
        let member =
            GroupMember::new(self.clone(), plan.clone(), is_reduced, self.published().await?);
        let progress = self.coordinator.view.ledger.progress(&self.scan.id.0, u64::MAX).await?;

        let batches = 0..self.freeze.record.eligibility.variants().div_ceil(BATCH_VARIANTS);
        let source = member.clone();
        let has_work = |&batch: &u32| member.variants_to_fit(batch).next().is_some();
        let batches = BTreeSet::from_iter(batches.filter(has_work));
        let left = self.request().variants.count().saturating_sub(progress.published);
        let work = ScanWork {
            variants_per_batch: left as f64 / batches.len().max(1) as f64,
            batches,
            variants_of: Box::new(move |batch| source.variants_to_fit(batch).collect()),
            row_bytes: Box::new(move |budget| admitted.null_model.expected_row_bytes(budget)),
            priority: self.scan.priority,
            submitted: self.scan.submitted,
            is_on_trial: was_declined,
        };
        let counts = ProgressStats::from_note(&progress.note, &self.request().sites)?.counts;
        let results = async {
            registration.run(member, work, counts).await?;
            Box::pin(self.test_heterogeneity(&plan)).await?;
            Box::pin(self.fit_masks(&plan)).await
        };
        self.with_quality_checks(sites, &plan, results).await
    }

    /// Returns whether this is a long scan, whose first job may wait for the plans of its analyst's others.
    fn has_company_to_wait_for(&self) -> bool {
        let registry = self.coordinator.view.registry.borrow();
        let is_awaited = |other: &RegisteredScan| {
            other.terminal_status.is_none()
                && other.site_sets.is_empty()
                && other.analyst == self.scan.analyst
                && !registry.is_look_up(other)
        };
        !registry.is_look_up(&self.scan) && registry.scans.values().any(is_awaited)
    }

    /// Waits for a commit that still carries rows from a scan group that the scan has left.
    pub(super) async fn wait_for_commit(&self) {
        drop(self.appending.write().await);
    }

    async fn published(&self) -> Result<PublishedVariants, LedgerError> {
        self.wait_for_commit().await;
        let view = &self.coordinator.view;
        match view.ledger.published(&self.scan.id.0).await {
            // This has the database refilled.
            damaged @ Err(LedgerError::Corrupt(_)) => view.record_write_error(damaged),
            published => published,
        }
        .map(PublishedVariants)
    }

    async fn unpublished(&self) -> Result<impl Iterator<Item = VariantIndex>, LedgerError> {
        let published = self.published().await?;
        Ok(self.request().variants.iter().filter(move |&variant| !published.contains(variant)))
    }

    /// Counts the unpublished variants and lists their batches, for a message to the analyst.
    pub(super) async fn describe_unpublished(&self) -> Result<String, LedgerError> {
        let (mut count, mut batches) = (0, BTreeSet::new());
        for variant in self.unpublished().await? {
            count += 1;
            batches.insert(variant / BATCH_VARIANTS);
        }
        if count == 0 && self.lacks_masks().await? {
            return Ok("the burden masks, though every row is published".into());
        } else if count == 0 {
            return Ok("the tests of heterogeneity, though every row is published".into());
        }
        Ok(format!(
            "{count} variants, in batches {} (of {BATCH_VARIANTS} variants each)",
            batches.into_iter().collect::<Selection>()
        ))
    }

    /// Names the disclosure rules that kept variants from `sites`, which have fitted all they may.
    pub(super) async fn describe_rules(&self, sites: &SiteSet) -> Result<String, LedgerError> {
        let (census, mut counts) = (&self.freeze.record.eligibility, [0; 2]);
        for variant in self.unpublished().await? {
            counts[usize::from(!census.needs_every_group(variant))] += 1;
        }
        let rules = [
            "by the rule for privacy groups, since a group carries them at only one or two sites",
            "by the carrier filter, since those sites alone have too few carriers, \
             or one or two of them have nearly all the information",
        ];
        let applied = counts.iter().zip(rules).filter(|&(&count, _)| count > 0);
        let applied: Vec<_> =
            applied.map(|(count, rule)| format!("{count} variants {rule}")).collect();
        Ok(format!("The rerun on {sites} had to leave out {}", applied.join(", and ")))
    }
}
