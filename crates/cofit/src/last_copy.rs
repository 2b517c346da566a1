//! Asks whether the ledger can still give the rows of a file that an output would replace.

use std::path::Path;

use anyhow::Result;
use cofit_client::{Analyst, Error, snapshot};
use cofit_protocol::ScanId;
use cofit_report::{Results, exported_scans, has_contents};

/// Returns whether the file at `path` may have rows that the ledger has published and cannot give.
///
/// A file that names no scan may have any scan's rows, so the ledger must lack none. Otherwise its scan
/// is fetched, unless the `fetched` rows cover it. A scan that the ledger does not list is left to the
/// rule on accepted losses.
pub(crate) async fn has_lost_rows(
    analyst: &mut Analyst,
    fetched: &Results,
    path: &Path,
) -> Result<bool> {
    let scans = exported_scans(path);
    if scans.is_empty() {
        return Ok(has_contents(path) && analyst.ledger_lacks_rows().await?);
    }
    for (scan, exported) in scans {
        let is_at_hand = scan == fetched.provenance.scan && exported <= fetched.published();
        let id = ScanId(scan);
        if is_at_hand
            || analyst
                .find_scans(&cofit_protocol::ScanFilter::id(&id))
                .await?
                .iter()
                .all(|it| it.id != id)
        {
            continue;
        }
        let snapshot = snapshot(analyst, &id).await?.despite_checks();
        match analyst.results_as_of(snapshot).await {
            Ok((results, _, None)) if results.published() >= exported => {}
            Err(error @ Error::Unavailable(_)) => return Err(error.into()),
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// Fails if a report, a figure or a table of `results` would replace the last copy of some rows.
pub(crate) async fn require_replaceable(
    analyst: &mut Analyst,
    results: &Results,
    path: &Path,
) -> Result<()> {
    let lacks_rows = has_lost_rows(analyst, results, path).await?;
    Ok(cofit_report::require_replaceable(results, path, lacks_rows)?)
}
