//! Defines the signed request that cancels, resumes or reprioritises a scan, and who may make it.

use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use crate::analyst::ScanControl;
use crate::{CharterChain, DetachedSignature, ScanId, Signable, Signed};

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
    /// Returns the signer's name, if this request is for the scan whose request has the signature
    /// `scan`, and they have authority over it.
    ///
    /// Its owner has that for every change. An approver may resume it, and may cancel it once its key
    /// is revoked. Resuming a scan that is not cancelled needs no authority.
    pub fn authority<'a>(
        &self,
        scan: &DetachedSignature,
        charter: &'a CharterChain,
    ) -> Option<&'a str> {
        let is_for_scan = self.body.scan == ScanId::of(scan.digest);
        let signer = self.analyst(charter).ok().filter(|_| is_for_scan)?;
        let owner = scan.past_analyst(charter);
        let mut keys = charter.analysts.iter().flat_map(|analyst| analyst.keys());
        let as_approver = match self.body.control {
            ScanControl::Resume => true,
            ScanControl::Cancel => owner.is_none() || keys.all(|key| *key != scan.signer),
            ScanControl::Prioritise(_) => false,
        };
        (owner == Some(signer) || as_approver && charter.is_approver(signer)).then_some(signer)
    }
}
