//! Writes analysts' requests to the ledger.
//!
//! A request takes effect once it is appended, and is confirmed once it is published. A fault may come
//! in between. Such an error must not be reported as a rejection.

use std::time::Duration;

use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::analyst::RequestError;
use tokio::time::Instant;

use crate::Coordinator;
use crate::api::request_error;
use crate::ledger_view::LedgerStatus;

/// How long the record of a job may take to reach the sites. A genome's freeze has about 100 MB.
const MAX_JOB_WAIT: Duration = Duration::from_secs(1800);

impl Coordinator {
    /// Appends the entries of a request, and reads them into the view.
    pub(crate) async fn record_request(&self, entries: Vec<Entry>) -> Result<(), RequestError> {
        self.view.append(None, entries).await.map_err(request_error)?;
        self.view.catch_up().await.map_err(unconfirmed)
    }

    /// Confirms all that the view has read. It fails if the sites do not store that within a few
    /// seconds, so it suits a request that is cheap to repeat.
    pub(crate) async fn confirm_request(&self) -> Result<(), RequestError> {
        let sequence = self.view.head.borrow().sequence;
        self.confirm_entry(sequence).await
    }

    /// Does what [`Self::confirm_request`] does, but waits for longer, since repeating the request
    /// would run its job again.
    pub(crate) async fn confirm_job(&self) -> Result<(), RequestError> {
        let (sequence, began) = (self.view.head.borrow().sequence, Instant::now());
        loop {
            match self.confirm_entry(sequence).await {
                Err(RequestError::Unpublished(_)) if began.elapsed() < MAX_JOB_WAIT => {}
                outcome => return outcome,
            }
        }
    }

    /// Holds back a rejection until all that the view has read is published. Its cause may be an event
    /// that can still be lost, such as a scan's failure or another's claim to a request key.
    pub(crate) async fn confirm_rejection(&self, reason: String) -> RequestError {
        let last_event = self.view.published().last_event();
        match self.confirm_entry(last_event).await {
            Ok(()) => RequestError::Rejected(reason),
            Err(_) => RequestError::Unavailable(format!(
                "the request would be refused, but too few sites have stored the ledger's newest \
                 entries to be sure: {reason}"
            )),
        }
    }

    /// Waits briefly for an entry that the view has read to be published, or says who is awaited.
    pub(crate) async fn confirm_entry(&self, sequence: u64) -> Result<(), RequestError> {
        let view = &self.view;
        view.wait_until_witnessed(sequence).await.map_err(unconfirmed)?;
        if *view.witnessed.borrow() >= sequence {
            return Ok(());
        }
        if *view.status.borrow() != LedgerStatus::Verified || view.head.borrow().sequence < sequence
        {
            let obstacle = self.replication.obstacle();
            return Err(RequestError::Unavailable(format!("the coordinator {obstacle}")));
        }
        let lagging = self.replication.summary().lagging;
        Err(RequestError::Unpublished(format!(
            "the request is recorded, and is confirmed once half of the sites have stored it; \
             waiting for {lagging}{}",
            self.advice_on_rejections(&lagging)
                .map(|advice| format!(". {advice}"))
                .unwrap_or_default()
        )))
    }
}

/// Reports an error of the ledger that came after the request was appended.
pub(crate) fn unconfirmed(error: LedgerError) -> RequestError {
    after_recording(request_error(error))
}

/// Keeps `error` from saying that a request which was appended had no effect.
pub(crate) fn after_recording(error: RequestError) -> RequestError {
    match error {
        RequestError::LedgerFault(why) => RequestError::Unconfirmed(format!(
            "the request is in the ledger and may take effect, but could not be confirmed: {why}"
        )),
        other => other,
    }
}
