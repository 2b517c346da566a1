//! Finds the leads of a scan that has all its rows, and has the sites test them for heterogeneity.
//!
//! The tests are results, so they wait for a site as rows do, and the scan is not complete without them.

use std::collections::BTreeMap;

use cofit_genotypes::VariantQuery;
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::Job;
use cofit_protocol::{Batch, Certified, Heterogeneity, OfferedLeads, keys};

use super::driver::{RunError, ScanDriver};
use crate::excerpts::block_in_place;
use crate::ledger_view::LedgerEvent;
use crate::sites::{JobAttempts, JobFailure, SharedJobContext};

/// The most bytes of batches that are read at once.
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The most scans that are tested at once. Each holds its leads' batches at every node, and a gateway
/// computes only one at a time.
pub(super) const MAX_HETEROGENEITY_JOBS: usize = 3;

/// Makes scans take turns at their tests, and at their masks.
pub(super) struct HeterogeneityPermits(pub tokio::sync::Semaphore);

impl Default for HeterogeneityPermits {
    fn default() -> Self {
        Self(tokio::sync::Semaphore::new(MAX_HETEROGENEITY_JOBS))
    }
}

impl ScanDriver {
    /// Returns whether the scan asked for the tests, and the ledger does not have them.
    pub(super) async fn lacks_heterogeneity(&self) -> Result<bool, LedgerError> {
        let (ledger, id) = (&self.coordinator.view.ledger, &self.scan.id);
        Ok(self.request().tests_heterogeneity()
            && ledger.document(&keys::heterogeneity(id)).await?.is_none())
    }

    /// Publishes the tests, if they are all that the scan lacks.
    pub(super) async fn test_heterogeneity(&self, plan: &SharedJobContext) -> Result<(), RunError> {
        let (request, id) = (self.request(), &self.scan.id);
        if !self.lacks_heterogeneity().await?
            || self.count_published().await? < request.variants.count()
        {
            return Ok(());
        }
        crate::pause::point("heterogeneity", id).await;
        let _permit = self.coordinator.scans.heterogeneity_permits.0.acquire().await;
        let (leads, loci) = self.find_leads().await?;
        let tested = leads.rows.len();
        let job = Job::Heterogeneity { plan: plan.id, leads: Box::new(leads) };
        let mut attempts = JobAttempts::new(&request.sites, job, Some(plan), &self.uploaded);
        let epochs = &self.coordinator.epochs;
        let body = loop {
            if let Some(output) = epochs.attempt::<Heterogeneity>(&mut attempts).await? {
                break output.certified.to_bytes();
            }
        };
        let mut entries = Vec::from_iter((tested < loci).then(|| {
            let notice =
                format!("heterogeneity was tested at the strongest {tested} of {loci} loci");
            LedgerEvent::Noticed(id.clone(), vec![notice]).entry(None)
        }));
        entries.push(Entry::Document { key: keys::heterogeneity(id), body });
        self.coordinator.view.append(Some(&self.lease), entries).await?;
        Ok(())
    }

    /// Returns the leads of the strongest loci, and the number of all loci.
    async fn find_leads(&self) -> Result<(OfferedLeads, usize), RunError> {
        let (coordinator, upto) = (&*self.coordinator, self.wait_for_final_rows().await?);
        // Each significant variant has its -log10 p, and the place of its batch in `bodies`.
        let (mut significant, mut bodies) = (BTreeMap::new(), Vec::new());
        let (mut after, mut rows) = (0, 0);
        let missing = || LedgerError::Unavailable("some of the scan's rows cannot be read".into());
        while rows < self.request().variants.count() {
            let page = coordinator.batches(&self.scan.id.0, after, upto, MAX_PAGE_BYTES).await?;
            after = page.last().ok_or_else(missing)?.0;
            let read = |(_, body): (u64, Vec<u8>)| {
                let (count, hits) = Certified::<Batch>::from_bytes(&body).ok()?.stated_hits()?;
                rows += count as u64;
                significant.extend(hits.iter().map(|&(hit, log10p)| (hit, (log10p, bodies.len()))));
                bodies.extend((!hits.is_empty()).then_some(body));
                Some(())
            };
            block_in_place(|| page.into_iter().try_for_each(read)).ok_or_else(missing)?;
        }

        let source = coordinator.excerpts.source(coordinator, self.request().freeze).await?;
        let source = source.ok_or_else(|| {
            JobFailure::CheckFailed("the variant list is too large to find the leads in".into())
        })?;
        let loci = source.list().loci(significant.iter().map(|(&hit, &(log10p, _))| (hit, log10p)));
        let indices = OfferedLeads::choose(&loci);
        let with_batch = |lead: &_| (*lead, bodies[significant[lead].1].clone().into());
        let rows = Vec::from_iter(indices.iter().map(with_batch));
        let query = (!rows.is_empty()).then(|| VariantQuery { indices, ..VariantQuery::default() });
        let excerpt = query.and_then(|query| block_in_place(|| source.answer(&query)));
        Ok((OfferedLeads { rows, excerpt }, loci.len()))
    }

    /// Waits until all rows are published, and returns the watermark. The leads then cannot change.
    async fn wait_for_final_rows(&self) -> Result<u64, LedgerError> {
        let view = &self.coordinator.view;
        loop {
            view.wait_until_witnessed(view.ledger.head().await?.sequence).await?;
            let upto = view.watermark().await?;
            if view.progress(&self.scan.id, upto).await?.published == self.count_published().await?
            {
                return Ok(upto);
            }
        }
    }
}
