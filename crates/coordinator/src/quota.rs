//! Keeps analysts from growing the ledger's log beyond the sites' quotas.
//!
//! A site stores the log even when it is full, since nothing could be cancelled or revoked otherwise.
//! So the coordinator refuses new work instead. That takes most of the sites, so that no single one
//! can stop the others' scans.

use cofit_core::SiteSet;
use cofit_protocol::analyst::RequestError;

use crate::Coordinator;
use crate::api::rejected;

impl Coordinator {
    /// Fails if more than half of the sites have said that their copies of the ledger are full.
    pub(crate) fn check_room(&self) -> Result<(), RequestError> {
        let sites = self.charter().site_set();
        let is_full = |site: &&_| self.keepers.space(site).is_some_and(|it| it.free_bytes == 0);
        let full: SiteSet = sites.iter().filter(is_full).cloned().collect();
        if 2 * full.len() > sites.len() {
            return Err(rejected(format!(
                "the copies of the ledger at {full} are full; ask their operators to raise \
                 `ledger_quota_mb`, or to free disk space"
            )));
        }
        Ok(())
    }
}
