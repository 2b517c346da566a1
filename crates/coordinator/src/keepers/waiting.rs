//! Reaches the rows and archives of the gateways that stand by.
//!
//! Such a gateway kept rows while it served, and may have their last copy. It is only read from, and only after the
//! gateways that serve.

use std::sync::Arc;

use cofit_core::SiteName;
use cofit_protocol::keeping::FromKeeper;
use cofit_transport::Sender;

use super::Keepers;
use super::link::KeeperLink;
use crate::lock;

/// Takes the replies of one gateway until it serves or disconnects.
pub(crate) struct WaitingKeeper<'a> {
    keepers: &'a Keepers,
    link: Arc<KeeperLink>,
}

impl Keepers {
    /// Returns the inbox for the link of a gateway that waits for its turn.
    pub(crate) fn connect_waiting(&self, site: SiteName, sender: Sender) -> WaitingKeeper<'_> {
        let link = Arc::new(KeeperLink::new(site, sender));
        lock(&self.waiting).push(link.clone());
        self.search_again(&mut lock(&self.sites));
        WaitingKeeper { keepers: self, link }
    }

    /// Returns the links of the waiting gateways that are reachable.
    pub(super) fn waiting_links(&self) -> Vec<Arc<KeeperLink>> {
        lock(&self.waiting).iter().filter(|link| link.is_reachable()).cloned().collect()
    }
}

impl WaitingKeeper<'_> {
    pub(crate) fn receive(&self, message: FromKeeper) {
        if let FromKeeper::Reply(number, reply, _) = message {
            self.link.deliver(number, reply);
        }
    }
}

impl Drop for WaitingKeeper<'_> {
    fn drop(&mut self) {
        lock(&self.keepers.waiting).retain(|link| !Arc::ptr_eq(link, &self.link));
        self.link.give_up();
    }
}
