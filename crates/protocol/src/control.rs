//! Defines the signed request that cancels, resumes or reprioritises a scan, and who may make it.

use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use crate::analyst::ScanControl;
use crate::{CharterChain, ScanId, ScanRequest, Signable, Signed};

/// A request to change a scan that was already submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlRequest {
    /// The scan to change.
    pub scan: ScanId,
    /// How many such requests the scan has had before this one. The ledger takes one request for each
    /// number, so a request takes effect once, and only directly after the one that its sender saw.
    pub number: u64,
    /// The change.
    pub control: ScanControl,
}

impl Stored for ControlRequest {
    const NAME: &'static str = "a request to change a scan";
    const FORMAT: u8 = 2;
}

impl Signable for ControlRequest {
    const DOMAIN: &'static str = "cofit control request";
}

impl Signed<ControlRequest> {
    /// Returns the signer's name, if this request is for `scan` and they have authority over it.
    ///
    /// Its owner has that for every change. An approver may resume it, and may cancel it once its key
    /// is revoked. Resuming a scan that is not cancelled needs no authority.
    pub fn authority<'a>(
        &self,
        scan: &Signed<ScanRequest>,
        charter: &'a CharterChain,
    ) -> Option<&'a str> {
        let signer = self.analyst(charter).ok().filter(|_| self.body.scan == scan.id())?;
        let as_approver = match self.body.control {
            ScanControl::Resume => true,
            ScanControl::Cancel => scan.analyst(charter).is_err(),
            ScanControl::Prioritise(_) => false,
        };
        let is_owner = scan.past_analyst(charter).is_ok_and(|owner| owner == signer);
        (is_owner || as_approver && charter.is_approver(signer)).then_some(signer)
    }
}
