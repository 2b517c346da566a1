//! The requests that only an approver may make.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cofit_protocol::analyst::{Request, ScanState};
use cofit_protocol::history::{Approval, HistoryUpdate, RebuildReport, RebuildRequest, Ruling};
use cofit_protocol::{Certified, ScanId, Signed, keys};

use crate::{Analyst, Error, ask, fresh_nonce, snapshot, untrusted};

/// How long the sites accept a request for a rebuild. It allows for retries and for clocks that
/// differ, and is far shorter than the time between two rebuilds.
const REBUILD_LIFETIME: Duration = Duration::from_secs(30 * 60);

impl Analyst {
    /// Approves a held scan, and returns the cause of the hold as the sites signed it. Returns
    /// `None` if the scan has been admitted without this approval.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if no approval can release the scan, or if this client's key may
    /// not approve it.
    pub async fn approve(&mut self, id: &ScanId, reason: &str) -> Result<Option<String>, Error> {
        let snapshot = snapshot(self, id).await?;
        let (scan, status) = (snapshot.request.digest(), snapshot.status);
        let hold = status.hold.unwrap_or_default();
        let approval = Signed::new(Approval { scan, hold, reason: reason.into() }, &self.identity);
        approval.approver_of(&snapshot.request, &self.charter).map_err(Error::Rejected)?;
        match (status.hold, status.state) {
            (Some(_), _) => {}
            (None, ScanState::Queued | ScanState::Running | ScanState::Complete) => {
                return Ok(None);
            }
            (None, state) => {
                let reason = status.reason.map_or(String::new(), |reason| format!(": {reason}"));
                let problem =
                    format!("scan {id} is {state}, and an approval would not help{reason}");
                return Err(Error::Rejected(problem));
            }
        }
        let bytes = ask!(self, Request::Document(keys::history_update(&hold)), Document);
        let update = Certified::<HistoryUpdate>::from_bytes(&bytes)?;
        let decision = update.verify_published(&self.charter)?.into_decision(scan);
        let Some(Ruling::Held(cause, _)) =
            decision.map(|decision| decision.ruling).filter(|_| update.digest() == hold)
        else {
            return Err(untrusted("the sites did not sign this hold"));
        };
        self.ask_for_done(Request::Approve(id.clone(), approval)).await?;
        Ok(Some(cause))
    }

    /// Has the sites accept their changed data, and returns once the held scans are queued again.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if this client's key is not an approver's or if a site declines,
    /// and [`Error::Unavailable`] if no whole privacy group is present.
    pub async fn rebuild_history(&mut self) -> Result<RebuildReport, Error> {
        self.rebuild_history_without(Vec::new()).await
    }

    /// Does what [`Self::rebuild_history`] does, and gives up those of the scans of release 0.1.0
    /// with these ids that cannot be carried over.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::rebuild_history`] does.
    pub async fn rebuild_history_without(
        &mut self,
        without: Vec<String>,
    ) -> Result<RebuildReport, Error> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let request = RebuildRequest {
            nonce: fresh_nonce(),
            expires: (now + REBUILD_LIFETIME).as_secs(),
            without,
        };
        Ok(ask!(self, Request::Rebuild(Signed::new(request, &self.identity)), Rebuilt))
    }
}
