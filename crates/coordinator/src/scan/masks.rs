//! Has the sites fit the burden masks of a scan that has all its rows.
//!
//! The masks are results, so they wait for a site as rows do, and the scan is not complete without them.

use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::Job;
use cofit_protocol::{Masks, keys};

use super::driver::{RunError, ScanDriver};
use crate::ledger_view::LedgerEvent;
use crate::sites::{JobAttempts, SharedJobContext};

impl ScanDriver {
    /// Returns whether the scan asked for masks, and the ledger does not have them.
    pub(super) async fn lacks_masks(&self) -> Result<bool, LedgerError> {
        let (ledger, id) = (&self.coordinator.view.ledger, &self.scan.id);
        Ok(self.request().fits_masks() && ledger.document(&keys::masks(id)).await?.is_none())
    }

    /// Publishes the masks, unless the scan still lacks rows.
    pub(super) async fn fit_masks(&self, plan: &SharedJobContext) -> Result<(), RunError> {
        let (request, id) = (self.request(), &self.scan.id);
        if !self.lacks_masks().await? || self.count_published().await? < request.variants.count() {
            return Ok(());
        }
        crate::pause::point("masks", id).await;
        let _permit = self.coordinator.scans.heterogeneity_permits.0.acquire().await;
        let job = Job::Masks { plan: plan.id };
        let mut attempts = JobAttempts::new(&request.sites, job, Some(plan), &self.uploaded);
        let output = loop {
            if let Some(output) = self.coordinator.epochs.attempt::<Masks>(&mut attempts).await? {
                break output;
            }
        };
        let mut entries = Vec::from_iter(output.record.is_empty().then(|| {
            let notice = "no mask was fitted; that needs a variant list from `cofit variants pools`, and \
                          a whole gene with two rare units that have estimates";
            LedgerEvent::Noticed(id.clone(), vec![notice.into()]).entry(None)
        }));
        entries.push(Entry::Document { key: keys::masks(id), body: output.certified.to_bytes() });
        self.coordinator.view.append(Some(&self.lease), entries).await?;
        Ok(())
    }
}
