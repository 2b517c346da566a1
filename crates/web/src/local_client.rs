//! Sends analysts' requests directly to the coordinator in this process.

use std::sync::Arc;

use cofit_client::{CoordinatorApi, Error};
use cofit_coordinator::Coordinator;
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{Overview, Reply, Request, RequestError, ScanStatus};
use cofit_protocol::{CharterChain, ScanFilter, ScanId};
use parking_lot::Mutex;

/// A client of the coordinator in this process, which makes requests in one analyst's name.
#[derive(Clone)]
pub(crate) struct LocalClient {
    pub coordinator: Arc<Coordinator>,
    pub charter: Arc<CharterChain>,
    /// The analyst. Clones share it, so that a scan's replica can be handed to its latest viewer.
    pub analyst: Arc<Mutex<PublicKey>>,
}

impl CoordinatorApi for LocalClient {
    fn charter(&self) -> &CharterChain {
        &self.charter
    }

    async fn update_charter(&mut self) -> Result<(), Error> {
        self.charter = self.coordinator.charter();
        Ok(())
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        let (coordinator, analyst) = (self.coordinator.clone(), self.analyst());
        // Spawn a task, so that a browser that disconnects cannot cancel a ledger call midway.
        match tokio::spawn(async move { coordinator.answer(&analyst, request).await }).await {
            Ok(Ok(Reply::Retired(notice))) => Err(Error::Archive(notice)),
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(RequestError::Rejected(reason) | RequestError::LedgerFault(reason))) => {
                Err(Error::Rejected(reason))
            }
            Ok(Err(RequestError::Unconfirmed(reason))) => Err(Error::InDoubt(reason)),
            Ok(Err(RequestError::Unavailable(reason) | RequestError::Unpublished(reason))) => {
                Err(Error::Unavailable(reason))
            }
            Err(stopped) => Err(Error::Unavailable(stopped.to_string())),
        }
    }
}

impl LocalClient {
    pub(crate) fn analyst(&self) -> PublicKey {
        *self.analyst.lock()
    }

    pub(crate) async fn overview(&mut self) -> Result<Overview, Error> {
        let Reply::Overview(overview) = self.ask(Request::Overview).await? else { unreachable!() };
        Ok(overview)
    }

    pub(crate) async fn list(&mut self) -> Result<Vec<ScanStatus>, Error> {
        cofit_client::read_pages(self, |skip| Request::List(ScanFilter::All, skip)).await
    }

    pub(crate) async fn known_scans(&mut self) -> Result<Vec<ScanStatus>, Error> {
        cofit_client::read_pages(self, |skip| Request::KnownScans(ScanFilter::All, skip)).await
    }

    pub(crate) async fn status(&mut self, id: &ScanId) -> Result<ScanStatus, Error> {
        let request = Request::Progress(id.clone());
        let Reply::Status(status) = self.ask(request).await? else { unreachable!() };
        Ok(*status)
    }
}
