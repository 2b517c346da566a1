//! Fetches a whole variant list or a whole scan's results in one call.

use std::sync::Arc;

use cofit_core::{Digest, Row};
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_report::Results;

use crate::{Analyst, Error, ScanReader, frozen, snapshot};

impl Analyst {
    /// Fetches and verifies the variant list of a freeze.
    ///
    /// # Errors
    ///
    /// Fails as [`frozen`] does.
    pub async fn variant_list(&mut self, freeze: Digest) -> Result<VariantList, Error> {
        Ok(Arc::unwrap_or_clone(frozen(self, freeze).await?.list))
    }

    /// Fetches and verifies the rows published so far. If the scan ended as incomplete, its other
    /// variants are marked as refused.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if there is no such scan, and [`Error::Untrusted`] if anything
    /// does not verify.
    pub async fn results(&mut self, id: &ScanId) -> Result<Results, Error> {
        self.results_until(id, |_| false).await
    }

    /// Fetches results as [`Analyst::results`] does, but stops after the first batch for whose rows
    /// `is_enough` returns true.
    ///
    /// # Errors
    ///
    /// Fails as [`Analyst::results`] does.
    pub async fn results_until(
        &mut self,
        id: &ScanId,
        mut is_enough: impl FnMut(&[Row]) -> bool,
    ) -> Result<Results, Error> {
        let snapshot = snapshot(self, id).await?;
        let frozen = frozen(self, snapshot.request.body.freeze).await?;
        let (mut reader, mut results) = ScanReader::open(self, snapshot, &frozen).await?;
        while reader.is_behind(&results) {
            for batch in reader.next_batches(self).await? {
                batch.add_to(&mut results)?;
                if is_enough(&batch.rows) {
                    return Ok(results);
                }
            }
        }
        reader.conclude(&mut results)?;
        Ok(results)
    }
}
