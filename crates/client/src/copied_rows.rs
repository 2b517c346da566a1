//! Fetches the rows of some variants from many scans, without the rest of their batches.

use std::sync::Arc;

use cofit_core::{Outcome, Row, VariantIndex};
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::Request;
use cofit_protocol::lookup::{CopiedRows, MAX_LOOKUP_ROWS};
use cofit_report::{Provenance, Results};

use crate::{CoordinatorApi, Error, ask, untrusted};

/// Returns each scan's published rows of the variants in `list`, which have these ascending
/// `indices` in the scans' freeze. **The rows are not verified:** see [`CopiedRows`].
///
/// # Errors
///
/// Returns [`Error::Rejected`] for more than [`MAX_LOOKUP_ROWS`] variants.
pub async fn copied_rows(
    source: &mut impl CoordinatorApi,
    scans: &[ScanId],
    list: Arc<VariantList>,
    indices: &[VariantIndex],
) -> Result<Vec<Results>, Error> {
    let mut all = Vec::new();
    for scans in scans.chunks((MAX_LOOKUP_ROWS / indices.len().max(1)).max(1)) {
        let request = Request::Rows { scans: scans.to_vec(), variants: indices.to_vec() };
        let found = ask!(source, request, Rows);
        if found.len() != scans.len() {
            return Err(untrusted("it answered for other scans"));
        }
        for batches in found {
            let mut results = Results::new(list.clone(), Provenance::default());
            let has_info = |row: &Row| match row.outcome {
                Outcome::Fitted(calls, _)
                | Outcome::Collinear(calls)
                | Outcome::NoConvergence(calls) => calls.info.is_some(),
                Outcome::Withheld(_) => false,
            };
            if batches.iter().flat_map(|batch| &batch.rows).any(has_info) {
                results.keep_info();
            }
            for CopiedRows { cohort, mut rows, extra_cells } in batches {
                for Row { variant, .. } in &mut rows {
                    *variant = indices.binary_search(variant).map_or(u32::MAX, |at| at as u32);
                }
                let sites = results.add_site_set(cohort.contributing, cohort.people, cohort.cases);
                results.insert_all(sites, &rows, &extra_cells.0).map_err(untrusted)?;
            }
            all.push(results);
        }
    }
    Ok(all)
}
