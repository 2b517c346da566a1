//! Copies the rows of some variants out of many scans, and reads only the batches that have them.

use std::collections::BTreeSet;

use cofit_core::{Tagged, VariantIndex};
use cofit_ledger::{LedgerError, RecordFilter};
use cofit_protocol::analyst::{Reply, RequestError, Response};
use cofit_protocol::bundle::{self, Span};
use cofit_protocol::lookup::{CopiedRows, MAX_LOOKUP_ROWS, MAX_SIGNED_BATCHES};
use cofit_protocol::{Batch, Certified, ScanId};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::Coordinator;
use crate::api::{rejected, request_error};
use crate::ledger_view::RegisteredScan;

/// How many scans are read at once. It was not tuned.
const MAX_PARALLEL_SCANS: usize = 8;
/// The most bytes of batches that are read at once for one scan.
const MAX_PAGE_BYTES: usize = 4 << 20;

impl Coordinator {
    /// Returns each scan's published rows of `variants`.
    pub(crate) async fn look_up(&self, scans: Vec<ScanId>, variants: &[VariantIndex]) -> Response {
        if scans.len().saturating_mul(variants.len().max(1)) > MAX_LOOKUP_ROWS
            || !variants.is_sorted()
        {
            return Err(rejected("a look-up is too large, or its variants are out of order"));
        }
        let upto = self.view.published().upto;
        let rows_of = |id: ScanId| async move {
            let unknown = || RequestError::Unavailable(format!("it has no scan {id}"));
            let scan = self.view.scan(&id).ok_or_else(unknown)?;
            crate::pause::point("look-up", &id).await;
            let rows = self.unless_retired(&id, self.rows(&scan, variants, upto)).await;
            rows.map_err(request_error)?.map_err(rejected)
        };
        let found = stream::iter(scans).map(rows_of).buffered(MAX_PARALLEL_SCANS);
        Ok(Reply::Rows(found.try_collect().await?))
    }

    /// Returns `None` if nobody has one of the rows.
    async fn rows(
        &self,
        scan: &RegisteredScan,
        variants: &[VariantIndex],
        upto: u64,
    ) -> Result<Option<Vec<CopiedRows>>, LedgerError> {
        let mut found = Vec::new();
        if !variants.iter().any(|&variant| scan.request.body.variants.contains(variant)) {
            return Ok(Some(found));
        }
        let damaged = || damaged(&scan.id);
        let (mut after, mut given) = (0, BTreeSet::new());
        loop {
            let page = self.batches_with(&scan.id, variants, after, upto).await?;
            let Some(page) = page else { return Ok(None) };
            let Some(&(last, _)) = page.last() else { return Ok(Some(found)) };
            after = last;
            let wanted = variants.to_vec();
            let read = move |(_, body): (u64, Vec<u8>)| {
                Certified::<Batch>::from_bytes(&body).ok()?.stated_rows(&wanted)
            };
            for batch in on_another_thread(|| Vec::from_iter(page.into_iter().map(read))).await {
                let mut batch = batch.ok_or_else(damaged)?;
                if batch.may_repeat {
                    batch.rows.retain(|row| given.insert(row.variant));
                }
                let cohort = match batch.header {
                    Some(header) => header.cohort,
                    None => {
                        self.planned_cohort(&scan.id, &batch.sites).await?.ok_or_else(damaged)?
                    }
                };
                let (rows, extra_cells) = (batch.rows, Tagged(batch.extra_cells));
                found.push(CopiedRows { cohort, rows, extra_cells });
            }
            if found.iter().map(|batch| batch.rows.len()).sum::<usize>() >= variants.len() {
                return Ok(Some(found));
            }
        }
    }

    /// Returns the signed batch that has each of these `rows`, so that a reader can check its copies.
    pub(crate) async fn signed_batches(&self, rows: Vec<(ScanId, VariantIndex)>) -> Response {
        if rows.len() > MAX_SIGNED_BATCHES {
            return Err(rejected("too many signed batches were asked for at once"));
        }
        let upto = self.view.published().upto;
        let batch_of = |(scan, variant): (ScanId, _)| async move {
            let page =
                self.unless_retired(&scan, self.batches_with(&scan, &[variant], 0, upto)).await;
            let page = page.map_err(request_error)?.map_err(rejected)?;
            let (sequence, body) = page.into_iter().flatten().next().ok_or_else(|| {
                RequestError::Unavailable(format!("it lacks a row of scan {scan}"))
            })?;
            Ok::<_, RequestError>((sequence, body.into()))
        };
        let found = stream::iter(rows).map(batch_of).buffered(MAX_PARALLEL_SCANS);
        Ok(Reply::Batches(found.try_collect().await?))
    }

    /// Returns the next page of a scan's batches that have any of `variants`, unless one is lost.
    async fn batches_with(
        &self,
        scan: &ScanId,
        variants: &[VariantIndex],
        after: u64,
        upto: u64,
    ) -> Result<Option<Vec<(u64, Vec<u8>)>>, LedgerError> {
        let filter = RecordFilter::BatchesWith(scan.0.clone(), variants.to_vec());
        let page = self.view.ledger.records(filter, after, upto, MAX_PAGE_BYTES).await;
        let page = page.map_err(|error| self.view.invalidate_if_corrupt(error))?;
        let sequences = Vec::from_iter(page.iter().map(|record| record.position.sequence));
        let bodies = self.bodies_of(&scan.0, page).await?;
        // A batch that nobody has is left out, and must not pass for one without the rows.
        let is_prefix = bodies.iter().zip(&sequences).all(|(body, sequence)| body.0 == *sequence);
        if !is_prefix || bodies.is_empty() != sequences.is_empty() {
            return Ok(None);
        }
        let mut batches = Vec::new();
        for (sequence, body) in bodies {
            let parts = bundle::split(&body);
            let is_lone = parts.len() == 1;
            // The span of a batch of deferred rows may cover another batch's variants.
            let has_any = |(span, batch): &(Span, &[u8])| {
                let next = variants.get(variants.partition_point(|it| it < span.start()));
                let rows = || Certified::<Batch>::from_bytes(batch).ok()?.stated_rows(variants);
                is_lone
                    || next.is_some_and(|it| span.contains(it))
                        && rows().is_none_or(|found| !found.rows.is_empty())
            };
            batches.extend(parts.into_iter().filter(has_any).map(|it| (sequence, it.1.to_vec())));
        }
        Ok(Some(batches))
    }
}

/// Runs `work` while this task reads the next scan. The simulation has only one thread.
async fn on_another_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => {
            tokio::task::spawn_blocking(work).await.expect("decoding does not panic")
        }
        _ => work(),
    }
}

fn damaged(scan: &ScanId) -> LedgerError {
    LedgerError::Unavailable(format!(
        "some rows of scan {scan} are damaged; ask its operator to run `cofit ledger check`"
    ))
}
