//! Reads the ledger's events in every format that a release has written, and finds elsewhere what
//! the earlier formats lack.

use cofit_core::format::{FormatError, Stored, decode};
use cofit_ledger::LedgerError;
use cofit_protocol::format1::{Event, site_set};
use cofit_protocol::{Certified, Cohort, Plan, ScanId, keys};

use crate::Coordinator;
use crate::ledger_view::{LedgerEvent, RegisteredScan, TerminalStatus};
use crate::scan::{SiteWait, WaitCause};

impl Stored for LedgerEvent {
    const NAME: &'static str = "a ledger event";
    const FORMAT: u8 = 3;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        // Format 3 only adds variants at the end of format 2.
        if format == 2 {
            return decode(Self::NAME, body);
        }
        Ok(match decode(Self::NAME, body)? {
            Event::Frozen { .. } => Self::FrozenByEarlierRelease,
            Event::Submitted(request) => Self::Submitted(Box::new(request.upgrade()?)),
            Event::Planned { scan, sites, notices } => {
                Self::Planned { scan: ScanId(scan), sites: site_set(&sites), notices, cohort: None }
            }
            Event::Ended { scan, state, reason } => {
                Self::Ended(ScanId(scan), TerminalStatus { state: state.into(), reason })
            }
            Event::Controlled(scan, control) => Self::Controlled(ScanId(scan), control.into()),
            Event::Declined { scan, site, reason, published } => {
                let (site, cause) =
                    (site.as_str().into(), WaitCause::Declined { reason, published });
                Self::Waiting(
                    ScanId(scan),
                    vec![SiteWait { site, cause, waited: Default::default() }],
                )
            }
        })
    }
}

impl Coordinator {
    /// Returns the people whom a scan analyses. Release 0.1.0 recorded them only in the plan.
    pub(crate) async fn cohort(
        &self,
        scan: &RegisteredScan,
    ) -> Result<Option<Cohort>, LedgerError> {
        let sites = scan.site_sets.iter().max_by_key(|sites| sites.len());
        let Some(sites) = sites.filter(|_| scan.request.is_from_earlier_release()) else {
            return Ok(scan.cohort.clone());
        };
        let bytes = self.document(&keys::plan(&scan.id, sites)).await?;
        let plan = Certified::<Plan>::from_bytes(&bytes);
        Ok(plan
            .and_then(|plan| plan.verify_outline(&self.charter.get()))
            .ok()
            .and_then(|plan| plan.cohort))
    }
}
