//! Fetches a whole variant list or a whole scan's results in one call.

use std::sync::Arc;

use cofit_core::Digest;
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_report::Results;

use crate::{Analyst, CheckedBatch, CoordinatorApi, Error, Evidence, ScanReader, frozen, snapshot};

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
        Ok(read_results(self, id, |_| false).await?.0)
    }

    /// Fetches results as [`Analyst::results`] does, together with the evidence that lets an export
    /// of them be verified without the consortium.
    ///
    /// # Errors
    ///
    /// Fails as [`Analyst::results`] does.
    pub async fn results_with_evidence(
        &mut self,
        id: &ScanId,
    ) -> Result<(Results, Evidence), Error> {
        let mut batches = Vec::new();
        let keep = |batch: CheckedBatch| {
            batches.push(batch.certified);
            false
        };
        let (results, reader) = read_results(self, id, keep).await?;
        let evidence = Evidence::gather(self.charter(), &reader, &results, batches);
        Ok((results, evidence))
    }
}

/// Fetches and verifies a scan's rows, and stops early after a batch for which `is_enough` returns
/// true.
///
/// # Errors
///
/// Fails as [`Analyst::results`] does.
pub async fn read_results(
    source: &mut impl CoordinatorApi,
    id: &ScanId,
    mut is_enough: impl FnMut(CheckedBatch) -> bool,
) -> Result<(Results, ScanReader), Error> {
    let snapshot = snapshot(source, id).await?;
    let frozen = frozen(source, snapshot.request.body.freeze).await?;
    let (mut reader, mut results) = ScanReader::open(source, snapshot, &frozen).await?;
    while reader.is_behind(&results) {
        for batch in reader.next_batches(source).await? {
            batch.add_to(&mut results)?;
            if is_enough(batch) {
                return Ok((results, reader));
            }
        }
    }
    reader.conclude(&mut results)?;
    Ok((results, reader))
}
