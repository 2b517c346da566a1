//! Ends the scans that an earlier release left unfinished.
//!
//! The format of [`Plan`] is the revision of everything that decides a scan's rows. A scan with a plan
//! of another revision keeps its rows and gets no more, so no scan mixes two releases' arithmetic.
//! Gateways apply the same rule.

use cofit_ledger::LedgerError;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::{Certified, Plan, keys};

use super::driver::ended;
use crate::Coordinator;
use crate::ledger_view::{RegisteredScan, TerminalStatus};

/// Returns how `scan` ends if an earlier release planned it, or signed its request in an older format.
pub(super) async fn end_of_earlier_scan(
    coordinator: &Coordinator,
    scan: &RegisteredScan,
) -> Result<Option<TerminalStatus>, LedgerError> {
    let mut is_earlier = scan.request.is_from_earlier_release();
    for sites in &scan.site_sets {
        let plan = coordinator.view.document(&keys::plan(&scan.id, sites)).await?;
        is_earlier |=
            Certified::<Plan>::from_bytes(&plan).is_ok_and(|it| it.is_from_earlier_release());
    }
    if !is_earlier {
        return Ok(None);
    }
    let published = coordinator.view.ledger.progress(&scan.id.0, u64::MAX).await?.published;
    if published == scan.request.body.variants.count() {
        return Ok(Some(TerminalStatus { state: ScanState::Complete, reason: None }));
    }
    let reason = "an earlier release of cofit began this scan. Its published rows remain, and it gets \
                  no more; submit it again, with a new request key if it has one";
    Ok(Some(ended(ScanState::Incomplete, reason.into())))
}
