//! Copies the rows of some variants out of many scans, and reads only the batches that have them.

use cofit_core::{Tagged, VariantIndex};
use cofit_ledger::{LedgerError, RecordFilter};
use cofit_protocol::analyst::{Reply, RequestError, Response};
use cofit_protocol::lookup::{CopiedRows, MAX_LOOKUP_ROWS};
use cofit_protocol::{Batch, Certified, ScanId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Coordinator;
use crate::api::{rejected, request_error};
use crate::excerpts::block_in_place;
use crate::ledger_view::RegisteredScan;

/// How many scans are read at once. It was not tuned.
const MAX_PARALLEL_SCANS: usize = 8;
/// The most bytes of batches that are read at once for one scan.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// The same for batches without their rows, which the ledger weighs as if they had them.
const MAX_LISTED_BYTES: usize = 128 << 20;

impl Coordinator {
    /// Returns each scan's published rows of `variants`.
    pub(crate) async fn look_up(&self, scans: Vec<ScanId>, variants: &[VariantIndex]) -> Response {
        if scans.len().saturating_mul(variants.len().max(1)) > MAX_LOOKUP_ROWS
            || !variants.is_sorted()
        {
            return Err(rejected("a look-up is too large, or its variants are out of order"));
        }
        let upto = self.view.watermark().await.map_err(request_error)?;
        let rows_of = |id: ScanId| async move {
            let unknown = || RequestError::Unavailable(format!("it has no scan {id}"));
            let scan = self.view.scan(&id).ok_or_else(unknown)?;
            self.rows(&scan, variants, upto).await.map_err(request_error)
        };
        let found = stream::iter(scans).map(rows_of).buffered(MAX_PARALLEL_SCANS);
        Ok(Reply::Rows(found.try_collect().await?))
    }

    async fn rows(
        &self,
        scan: &RegisteredScan,
        variants: &[VariantIndex],
        upto: u64,
    ) -> Result<Vec<CopiedRows>, LedgerError> {
        let mut found = Vec::new();
        if !variants.iter().any(|&variant| scan.request.body.variants.contains(variant)) {
            return Ok(found);
        }
        let damaged = || {
            LedgerError::Unavailable(format!(
                "some rows of scan {} are damaged; ask its operator to run `cofit ledger check`",
                scan.id
            ))
        };
        for run in self.batches_with(&scan.id, variants, upto).await?.iter() {
            let mut left = &run[..];
            while let (Some(first), Some(&last)) = (left.first(), left.last()) {
                let page = self.batches(&scan.id.0, first - 1, last, MAX_PAGE_BYTES).await?;
                // A batch that nobody has is left out of a page, and must not pass for one without the rows.
                if page.is_empty() || !page.iter().map(|it| &it.0).eq(left.iter().take(page.len()))
                {
                    return Err(damaged());
                }
                left = &left[page.len()..];
                let read = |(_, body): &(u64, Vec<u8>)| {
                    Certified::<Batch>::from_bytes(body).ok()?.stated_rows(variants)
                };
                for batch in block_in_place(|| Vec::from_iter(page.iter().map(read))) {
                    let batch = batch.ok_or_else(damaged)?;
                    let cohort = match batch.header {
                        Some(header) => header.cohort,
                        None => self
                            .planned_cohort(&scan.id, &batch.sites)
                            .await?
                            .ok_or_else(damaged)?,
                    };
                    let (rows, extra_cells) = (batch.rows, Tagged(batch.extra_cells));
                    found.push(CopiedRows { cohort, rows, extra_cells });
                }
            }
        }
        Ok(found)
    }

    /// Returns the sequence numbers of a scan's batches that have any of `variants`, in runs that no
    /// other batch of the scan interrupts.
    async fn batches_with(
        &self,
        scan: &ScanId,
        variants: &[VariantIndex],
        upto: u64,
    ) -> Result<Vec<Vec<u64>>, LedgerError> {
        let (mut runs, mut after) = (vec![Vec::new()], 0);
        loop {
            let filter = RecordFilter::BatchDigests(scan.0.clone());
            let page = self.view.ledger.records(filter, after, upto, MAX_LISTED_BYTES).await;
            let page = page.map_err(|error| self.view.invalidate_if_corrupt(error))?;
            let Some(last) = page.last() else { return Ok(runs) };
            after = last.position.sequence.max(after + 1);
            for record in page {
                match runs.last_mut() {
                    Some(run) if record.has_any_of(variants) => run.push(record.position.sequence),
                    Some(run) if run.is_empty() => {}
                    _ => runs.push(Vec::new()),
                }
            }
        }
    }
}
