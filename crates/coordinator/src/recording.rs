//! Writes analysts' requests to the ledger.
//!
//! A request takes effect once it is appended. Reading it back and having it witnessed take further
//! writes, so a fault may come in between. Such an error must not be reported as a rejection.

use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::analyst::RequestError;

use crate::Coordinator;
use crate::api::request_error;

impl Coordinator {
    /// Appends the entries of a request, and reads them into the view.
    pub(crate) async fn record_request(&self, entries: Vec<Entry>) -> Result<(), RequestError> {
        self.view.append(None, entries).await.map_err(request_error)?;
        self.view.catch_up().await.map_err(unconfirmed)
    }

    /// Waits briefly for the sites to witness a request that the view has read.
    pub(crate) async fn confirm_request(&self) -> Result<(), RequestError> {
        let sequence = self.view.head.borrow().sequence;
        self.view.wait_until_witnessed(sequence).await.map_err(unconfirmed)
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
