//! Fetches a whole variant list or a whole scan's results in one call.

use std::sync::Arc;

use cofit_core::Digest;
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{Request, Snapshot};
use cofit_report::Results;

use crate::reader::NewResults;
use crate::{
    Analyst, BatchSpool, CheckedBatch, CoordinatorApi, Error, Evidence, ScanReader, ask, frozen,
    snapshot,
};

impl Analyst {
    /// Fetches and verifies the variant list of a freeze.
    ///
    /// # Errors
    ///
    /// Fails as [`frozen`] does.
    pub async fn variant_list(&mut self, freeze: Digest) -> Result<VariantList, Error> {
        Ok(Arc::unwrap_or_clone(frozen(self, freeze).await?.list))
    }

    /// Returns whether the coordinator lacks published rows of any scan, and cannot get them at once.
    ///
    /// # Errors
    ///
    /// Fails if no coordinator answers.
    pub async fn ledger_lacks_rows(&mut self) -> Result<bool, Error> {
        Ok(ask!(self, Request::LacksRows, LacksRows))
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

    /// Does what [`Analyst::results`] does, for a caller that only verifies or lists the rows, in order. So it
    /// reads them even if a check has failed. Those of a large list are [paged](Results::paged).
    ///
    /// # Errors
    ///
    /// Fails in the same ways.
    pub async fn unchecked_results(&mut self, id: &ScanId) -> Result<Results, Error> {
        let snapshot = snapshot(self, id).await?.despite_checks();
        let (results, reader) = read_available(self, snapshot, Results::paged, |_| false).await?;
        if reader.is_behind(&results) { Err(Error::MissingRows) } else { Ok(results) }
    }

    /// Fetches results as [`Analyst::results`] does, together with the evidence that lets an export
    /// of them be verified without the consortium.
    ///
    /// The results of a small scan may be over a list of only its own variants. Those of a
    /// large one are [paged](Results::paged).
    ///
    /// If the ledger has a damaged batch, this returns all other rows. The last value is then the
    /// number of published rows that are missing.
    ///
    /// # Errors
    ///
    /// Fails as [`Analyst::results`] does, and with [`Error::KeyNotAccepted`].
    pub async fn results_with_evidence(
        &mut self,
        id: &ScanId,
    ) -> Result<(Results, Evidence, Option<u64>), Error> {
        let snapshot = snapshot(self, id).await?;
        self.results_as_of(snapshot).await
    }

    /// Does what [`Analyst::results_with_evidence`] does, for a snapshot that the caller has taken.
    ///
    /// # Errors
    ///
    /// Fails in the same ways.
    pub async fn results_as_of(
        &mut self,
        snapshot: Snapshot,
    ) -> Result<(Results, Evidence, Option<u64>), Error> {
        self.wait_until_key_is_accepted().await?;
        if let Some((results, evidence)) = self.look_up_results(&snapshot).await? {
            return Ok((results, evidence, None));
        }
        let mut batches = BatchSpool::default();
        let keep = |batch: CheckedBatch| {
            batches.push(&batch.certified);
            false
        };
        let (results, reader) = read_available(self, snapshot, Results::paged, keep).await?;
        let missing = reader.missing_rows(&results);
        let missing = (missing > 0).then_some(missing);
        let evidence = Evidence::gather(self.charter(), &reader, &results, batches);
        Ok((results, evidence, missing))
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
    let mut had_enough = false;
    let note_enough = |batch| {
        had_enough = is_enough(batch);
        had_enough
    };
    let snapshot = snapshot(source, id).await?;
    let (results, reader) = read_available(source, snapshot, Results::new, note_enough).await?;
    if reader.is_behind(&results) && !had_enough {
        return Err(Error::MissingRows);
    }
    Ok((results, reader))
}

/// Does what [`read_results`] does, but returns the other rows if some are missing.
async fn read_available(
    source: &mut impl CoordinatorApi,
    snapshot: Snapshot,
    new_results: NewResults,
    mut is_enough: impl FnMut(CheckedBatch) -> bool,
) -> Result<(Results, ScanReader), Error> {
    let frozen = frozen(source, snapshot.request.body.freeze).await?;
    let (mut reader, mut results) =
        ScanReader::open_with(source, snapshot, &frozen, new_results).await?;
    while reader.is_behind(&results) {
        let batches = match reader.next_batches(source).await {
            Err(Error::MissingRows) => {
                reader.add_notices(&mut results);
                return Ok((results, reader));
            }
            batches => batches?,
        };
        for batch in batches {
            batch.add_to(&mut results)?;
            if is_enough(batch) {
                return Ok((results, reader));
            }
        }
    }
    reader.conclude(&mut results)?;
    Ok((results, reader))
}
