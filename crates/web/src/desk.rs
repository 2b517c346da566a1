use std::sync::Arc;

use cofit_client::{CoordinatorApi, Error};
use cofit_coordinator::Coordinator;
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{Overview, Reply, Request, RequestError, ScanStatus};
use cofit_protocol::{Charter, ScanId};

/// The coordinator in this process, asked in one analyst's name.
#[derive(Clone)]
pub struct Desk {
    pub coordinator: Arc<Coordinator>,
    pub charter: Arc<Charter>,
    pub analyst: PublicKey,
}

impl CoordinatorApi for Desk {
    fn charter(&self) -> &Charter {
        &self.charter
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        let (coordinator, analyst) = (self.coordinator.clone(), self.analyst);
        // In a task of its own, so that a browser that hangs up cannot cut a ledger call short.
        match tokio::spawn(async move { coordinator.answer(&analyst, request).await }).await {
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(RequestError::Rejected(reason))) => Err(Error::Rejected(reason)),
            Ok(Err(RequestError::Unavailable(reason))) => Err(Error::Unavailable(reason)),
            Err(stopped) => Err(Error::Unavailable(stopped.to_string())),
        }
    }
}

impl Desk {
    pub async fn overview(&mut self) -> Result<Overview, Error> {
        let Reply::Overview(overview) = self.ask(Request::Overview).await? else { unreachable!() };
        Ok(overview)
    }

    pub async fn list(&mut self) -> Result<Vec<ScanStatus>, Error> {
        let Reply::List(scans) = self.ask(Request::List).await? else { unreachable!() };
        Ok(scans)
    }

    pub async fn status(&mut self, id: &ScanId) -> Result<ScanStatus, Error> {
        let request = Request::Status(id.clone());
        let Reply::Status(status) = self.ask(request).await? else { unreachable!() };
        Ok(*status)
    }
}
