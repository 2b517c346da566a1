//! Reads one variant's row from the ledger, since an index has only its p-value.

use std::sync::Arc;

use cofit_client::{CoordinatorApi, Error, copied_rows};
use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::{Batch, Certified, ScanId};
use cofit_report::{SiteSetInfo, VariantStatus};
use serde_json::Value;

use crate::AppState;
use crate::description::{row, with_extra_cells};
use crate::error::HttpError;
use crate::local_client::LocalClient;
use crate::scan_index::ScanIndex;

/// Returns the variant's row in a scan, if it is published. With an index, that reads one batch.
/// Without one, the ledger lists all of the scan's batches, as it does for `cofit lookup`.
pub(crate) async fn published_row(
    state: &AppState,
    mut client: LocalClient,
    (scan, index): (&ScanId, Option<Arc<ScanIndex>>),
    list: &VariantList,
    variant: VariantIndex,
) -> Result<Option<Value>, HttpError> {
    let indexes = state.cache.indexes.clone();
    let read = move || {
        let index = index?;
        index.batches_around(variant).map_err(|error| indexes.discard(&index, error)).ok()
    };
    let Some(sequences) = state.compute(read).await? else {
        let only = Arc::new([list.get(variant)].into_iter().collect());
        let found = copied_rows(&mut client, std::slice::from_ref(scan), only, &[variant]).await?;
        let status = found[0].get(0);
        let cells = found[0].extra_columns().zip(found[0].extra_cells(0));
        return Ok(status.site_set().map(|_| with_extra_cells(row(list, variant, status), cells)));
    };
    for upto in sequences {
        let request = Request::Batches { scan: scan.clone(), after: upto - 1, upto };
        let Reply::Batches(mut page) = client.ask(request).await? else { unreachable!() };
        // An entry may have many batches. If none has the row, the last is read.
        let has_row = |bytes: &[u8]| {
            let rows = Certified::<Batch>::from_bytes(bytes).map(|it| it.stated_rows(&[variant]));
            matches!(rows, Ok(Some(found)) if !found.rows.is_empty())
        };
        page.truncate(
            page.iter().position(|it| has_row(&it.1)).map_or(page.len(), |place| place + 1),
        );
        let ((_, bytes), charter) = (page.pop().ok_or(Error::MissingRows)?, client.charter.clone());
        let verify = move || Certified::<Batch>::from_bytes(&bytes)?.verify_outline(&charter);
        let batch = state.compute(verify).await?.map_err(Error::from)?;
        if let Some(place) = batch.rows.iter().position(|row| row.variant == variant) {
            let sites = batch.header.map_or(batch.sites, |header| header.cohort.contributing);
            // A row on the page has its sites, but not their counts.
            let sites =
                SiteSetInfo { sites, people: 0, cases: None, label: String::new(), rows: 0 };
            let status = VariantStatus::Published(&sites, batch.rows[place].outcome);
            let columns = batch.extra_cells.iter();
            let cells = columns.map(|(column, all)| (*column, all.get(place).copied().flatten()));
            return Ok(Some(with_extra_cells(row(list, variant, status), cells)));
        }
    }
    Ok(None)
}
