//! Reads the ledger's events in every format that a release has written.

use cofit_core::format::{FormatError, Stored, decode};
use cofit_protocol::ScanId;
use cofit_protocol::format1::{Event, site_set};

use crate::ledger_view::{LedgerEvent, SiteDeclined, TerminalStatus};

impl Stored for LedgerEvent {
    const NAME: &'static str = "a ledger event";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        Ok(match decode(Self::NAME, body)? {
            Event::Frozen { .. } => Self::FrozenByEarlierRelease,
            Event::Submitted(request) => Self::Submitted(Box::new(request.upgrade()?)),
            Event::Planned { scan, sites, notices } => {
                Self::Planned { scan: ScanId(scan), sites: site_set(&sites), notices }
            }
            Event::Ended { scan, state, reason } => {
                Self::Ended(ScanId(scan), TerminalStatus { state: state.into(), reason })
            }
            Event::Controlled(scan, control) => Self::Controlled(ScanId(scan), control.into()),
            Event::Declined { scan, site, reason, published } => {
                let site = site.as_str().into();
                Self::Declined(ScanId(scan), SiteDeclined { site, reason, published })
            }
        })
    }
}
