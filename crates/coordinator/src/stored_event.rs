//! Reads the ledger's events in every format that a release has written, and finds elsewhere what
//! the earlier formats lack.

use std::sync::Arc;

use cofit_core::LedgerPosition;
use cofit_core::format::{FormatError, Stored, decode};
use cofit_ledger::{LedgerError, RecordFilter};
use cofit_protocol::format1::{Event, site_set};
use cofit_protocol::{Certified, Cohort, Plan, ScanId, keys};

use crate::admission::AdmissionEvent;
use crate::ledger_view::{LedgerEvent, LedgerView, RegisteredScan, ScanPlanned, TerminalStatus};
use crate::scan::{SiteWait, WaitCause};
use crate::{Coordinator, lock};

/// The most bytes of events that are read at once, unless a single event is larger.
const MAX_PAGE_BYTES: usize = 8 << 20;

impl Stored for LedgerEvent {
    const NAME: &'static str = "a ledger event";
    const FORMAT: u8 = 4;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        // Formats 3 and 4 only add variants at the end of format 2.
        if format >= 2 {
            return decode(Self::NAME, body);
        }
        Ok(match decode(Self::NAME, body)? {
            Event::Frozen { .. } => Self::FrozenByEarlierRelease,
            Event::Submitted(request) => Self::Submitted(Arc::new(request.upgrade()?)),
            Event::Planned { scan, sites, notices } => {
                let (scan, sites) = (ScanId(scan), site_set(&sites));
                Self::PlannedByEarlierRelease(ScanPlanned { scan, sites, notices, cohort: None })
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

impl LedgerEvent {
    /// Drops the padding that a changed client could add to a request in releases up to 0.2.0.
    fn without_padding(mut self) -> Self {
        match &mut self {
            Self::Submitted(request) => Arc::make_mut(request).drop_padding(),
            Self::SignedControl(request) => request.drop_padding(),
            Self::Admission(AdmissionEvent::Approved(_, approval)) => approval.drop_padding(),
            _ => {}
        }
        self
    }
}

impl LedgerView {
    /// Returns the position before an event that cannot be decoded, if one has been met.
    pub(crate) fn readable_end(&self) -> Option<LedgerPosition> {
        *lock(&self.before_unreadable)
    }

    /// Stops serving, and fails. The entry cannot be skipped, since it may be a revocation.
    async fn stop_at_unreadable(
        &self,
        sequence: u64,
        error: FormatError,
    ) -> Result<(), LedgerError> {
        let end = self.position_at(sequence - 1).await?;
        *lock(&self.before_unreadable) = Some(end);
        let reason = format!(
            "cannot read ledger entry {sequence} (if its coordinator lied, revoke that key, and have an \
             approver give up this entry and all later ones with `cofit ledger accept-loss --keep \
             {:.16}`): {error}",
            end.hash
        );
        self.invalidate(reason.clone());
        Err(LedgerError::Unavailable(reason))
    }

    /// Returns the first page of the events in a range, with their positions.
    pub(crate) async fn read_events(
        &self,
        after: u64,
        upto: u64,
    ) -> Result<Vec<(LedgerPosition, LedgerEvent)>, LedgerError> {
        let mut events = Vec::new();
        if after >= upto {
            return Ok(events);
        }
        for record in self.ledger.records(RecordFilter::Events, after, upto, MAX_PAGE_BYTES).await?
        {
            let position @ LedgerPosition { sequence, .. } = record.position;
            let body = record.into_body().filter(|_| sequence > after).ok_or_else(|| {
                LedgerError::Corrupt(format!("entry {sequence} does not match its hash"))
            })?;
            match LedgerEvent::from_stored(&body) {
                Ok(event) => events.push((position, event.without_padding())),
                Err(error) => self.stop_at_unreadable(sequence, error).await?,
            }
        }
        Ok(events)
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
        self.planned_cohort(&scan.id, sites).await
    }

    /// Returns the people of a scan's plan on `sites`, if that plan can be read.
    pub(crate) async fn planned_cohort(
        &self,
        scan: &cofit_protocol::ScanId,
        sites: &cofit_core::SiteSet,
    ) -> Result<Option<Cohort>, LedgerError> {
        let bytes = self.view.document(&keys::plan(scan, sites)).await?;
        let plan = Certified::<Plan>::from_bytes(&bytes);
        Ok(plan
            .and_then(|plan| plan.verify_outline(&self.charter.get()))
            .ok()
            .and_then(|plan| plan.cohort))
    }
}
