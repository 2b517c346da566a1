//! Tells the sites that a scan is complete, once that is witnessed.
//!
//! They then delete the scan's columns. Until then its last rows could be lost with the database, and
//! the columns would be needed to fit them again.

use std::sync::Mutex;

use cofit_protocol::ScanId;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::ToSite;

use crate::ledger_view::LedgerView;
use crate::lock;
use crate::sites::SiteConnections;

/// The complete scans that the sites have yet to hear of, each with the ledger entry that ended it.
#[derive(Default)]
pub(crate) struct Completions(Mutex<Vec<(ScanId, u64)>>);

impl Completions {
    pub(crate) fn add(&self, scan: ScanId, sequence: u64) {
        lock(&self.0).push((scan, sequence));
    }

    /// Announces those that are witnessed, unless a refill of the ledger has undone their end.
    pub(crate) fn announce(&self, view: &LedgerView, sites: &SiteConnections) {
        let witnessed = *view.witnessed.borrow();
        let due = Vec::from_iter(lock(&self.0).extract_if(.., |(_, end)| *end <= witnessed));
        for scan in due.iter().filter_map(|(id, _)| view.scan(id)) {
            if scan.state() == ScanState::Complete && scan.ended <= witnessed {
                sites.broadcast(&ToSite::ScanEnded(scan.request.digest()));
            }
        }
    }
}
