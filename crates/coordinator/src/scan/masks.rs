//! Has the sites fit the burden masks of a scan that has all its rows.
//!
//! The masks are results, so they wait for a site as rows do, and the scan is not complete without them. They come
//! in parts, each of which is published when it ends.

use std::ops::Range;

use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::Job;
use cofit_protocol::{Certified, Masks, keys};
use futures::{StreamExt, stream};

use super::driver::{RunError, ScanDriver};
use super::heterogeneity::MAX_HETEROGENEITY_JOBS;
use crate::ledger_view::LedgerEvent;
use crate::sites::{JobAttempts, SharedJobContext};

impl ScanDriver {
    /// Returns whether the scan asked for masks, and the ledger does not have them all.
    pub(super) async fn lacks_masks(&self) -> Result<bool, LedgerError> {
        for part in self.mask_parts().await?.rev() {
            if self.published_masks(part).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the numbers of the parts. The first part states them, since release 0.5.0 made only one.
    async fn mask_parts(&self) -> Result<Range<u32>, LedgerError> {
        let planned = self.request().mask_parts();
        let first = if planned.is_empty() { None } else { self.published_masks(0).await? };
        Ok(first.and_then(|body| stated(&body)).map_or(planned, |it| 0..it.parts))
    }

    async fn published_masks(&self, part: u32) -> Result<Option<Vec<u8>>, LedgerError> {
        self.coordinator.view.ledger.document(&keys::masks(&self.scan.id, part)).await
    }

    /// Publishes the parts that the ledger lacks, unless the scan still lacks rows.
    pub(super) async fn fit_masks(&self, plan: &SharedJobContext) -> Result<(), RunError> {
        let (request, id) = (self.request(), &self.scan.id);
        if !self.lacks_masks().await? || self.count_published().await? < request.variants.count() {
            return Ok(());
        }
        crate::pause::point("masks", id).await;
        let (mut lacking, mut tally) = (Vec::new(), Tally::default());
        for part in request.mask_parts() {
            match self.published_masks(part).await? {
                Some(body) => tally.add(&body),
                None => lacking.push(part),
            }
        }
        let mut left = lacking.len();
        let parts = stream::iter(lacking).map(|part| self.fit_part(plan, part));
        let mut parts = parts.buffer_unordered(MAX_HETEROGENEITY_JOBS);
        while let Some((part, body)) = parts.next().await.transpose()? {
            tally.add(&body);
            left -= 1;
            let notice = tally.notice().filter(|_| left == 0);
            let notice = notice.map(|it| LedgerEvent::Noticed(id.clone(), vec![it]).entry(None));
            let entries =
                notice.into_iter().chain([Entry::Document { key: keys::masks(id, part), body }]);
            self.coordinator.view.append(Some(&self.lease), entries.collect()).await?;
            crate::pause::point("part-of-masks", id).await;
        }
        Ok(())
    }

    /// Returns `part` with its signed record.
    async fn fit_part(
        &self,
        plan: &SharedJobContext,
        part: u32,
    ) -> Result<(u32, Vec<u8>), RunError> {
        let _permit = self.coordinator.scans.heterogeneity_permits.0.acquire().await;
        let job = Job::Masks { plan: plan.id, part, has_own_planes: false };
        let mut attempts = JobAttempts::new(&self.request().sites, job, Some(plan), &self.uploaded);
        let output = self.coordinator.epochs.complete::<Masks>(&mut attempts).await?;
        Ok((part, output.certified.to_bytes()))
    }
}

/// Reads a published part without checking its signatures.
fn stated(body: &[u8]) -> Option<Masks> {
    Certified::<Masks>::from_bytes(body).ok()?.stated_masks()
}

/// What the parts of a scan's masks hold.
#[derive(Default)]
struct Tally {
    has_estimate: bool,
    withheld: u64,
}

impl Tally {
    fn add(&mut self, body: &[u8]) {
        if let Some(record) = stated(body) {
            self.has_estimate |= !record.is_empty();
            self.withheld += u64::from(record.withheld);
        }
    }

    fn notice(&self) -> Option<String> {
        match *self {
            Self { withheld: withheld @ 1.., .. } => Some(format!(
                "masks that are withheld, since only one or two sites carry both of some of their units: {withheld}"
            )),
            Self { has_estimate: false, .. } => Some(
                "no mask was fitted; that needs a variant list from `cofit variants pools`, and a whole \
                 gene with two rare units that have estimates"
                    .into(),
            ),
            _ => None,
        }
    }
}
