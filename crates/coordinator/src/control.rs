//! Cancels, resumes and reprioritises scans.
//!
//! Each request is signed and numbered, and the ledger stores one event for each number. That is a
//! compare-and-swap: a request that a paused coordinator carries out late, or that was checked before
//! somebody else's took effect, finds its number taken and changes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::Digest;
use cofit_protocol::analyst::{Reply, RequestError, Response, ScanControl, ScanState};
use cofit_protocol::site::ToSite;
use cofit_protocol::{CharterChain, ControlRequest, DetachedSignature, ScanId, Signed};
use cofit_transport::Sender;

use crate::Coordinator;
use crate::api::{rejected, request_error};
use crate::ledger_view::{LedgerEvent, RegisteredScan, TerminalStatus};
use crate::recording::unconfirmed;
use crate::supervisor::lease_name;

/// A site is shown no further cancel while this much is waiting to be sent to it.
const MAX_BACKLOG_BYTES: usize = 64 << 10;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The signed changes that a scan has had.
#[derive(Clone, Default)]
pub(crate) struct ScanControls {
    /// The [`identify`] digest of each, in the order of their numbers.
    applied: Vec<Digest>,
    /// The latest cancel or resume by somebody with authority, which the sites obey too, with the
    /// signature that shows them who owns the scan. It is never a cancel that has been undone.
    latest: Option<Box<(DetachedSignature, Signed<ControlRequest>)>>,
}

impl ScanControls {
    /// Returns the number that the next request must have.
    pub(crate) fn next_number(&self) -> u64 {
        self.applied.len() as u64
    }

    fn has(&self, request: &Signed<ControlRequest>) -> bool {
        let number = usize::try_from(request.body.number).ok();
        number.and_then(|number| self.applied.get(number)) == Some(&identify(request))
    }
}

/// Returns a digest of a request and its signer.
fn identify(request: &Signed<ControlRequest>) -> Digest {
    Digest::of("cofit applied control", &(request.digest(), request.signer))
}

impl Coordinator {
    /// Carries out a request for `scan`, whose signature has been checked.
    pub(crate) async fn control(
        &self,
        mut scan: RegisteredScan,
        request: Signed<ControlRequest>,
    ) -> Response {
        let (view, number, control) = (&self.view, request.body.number, request.body.control);
        if number == scan.controls.next_number() {
            if !scan.needs_recording(&request, &self.charter()).map_err(rejected)? {
                return self.confirm_request().await.map(|()| Reply::Done);
            }
            self.record_controls(&[(&scan, &request)]).await?;
            scan = view.scan(&scan.id).unwrap_or(scan);
        }
        if !scan.controls.has(&request) {
            return Ok(Reply::ControlNumber(scan.controls.next_number()));
        }
        // A retry does the rest again, since the first coordinator may have stopped before it.
        // A status shows only what is published, so a failure here is reported only once the cancel is.
        let mut revoked = Ok(());
        if matches!(control, ScanControl::Cancel) && scan.state().has_ended() {
            revoked = self.leases.revoke(&lease_name(&scan.id)).await.map_err(unconfirmed);
        }
        self.show_latest_control(&scan.id);
        // This covers the scan's last rows too, which must not appear after its cancel is confirmed.
        let head = view.ledger.head().await.map_err(unconfirmed)?;
        let confirmed = self.confirm_entry(head.sequence).await;
        let has_ended = view.scan(&scan.id).is_some_and(|now| now.state().has_ended());
        if matches!(control, ScanControl::Cancel) && has_ended {
            self.site_connections.broadcast(&ToSite::ScanEnded(scan.request.digest()));
        }
        confirmed.and(revoked).map(|()| Reply::Done)
    }

    /// Carries out requests for several scans, and records them in one commit. The reply has each scan's next
    /// number if any request's has been taken.
    pub(crate) async fn control_all(
        &self,
        all: Vec<(RegisteredScan, Signed<ControlRequest>)>,
    ) -> Response {
        let is_next = |(scan, request): &&(RegisteredScan, Signed<ControlRequest>)| {
            request.body.number == scan.controls.next_number()
        };
        let mut new = Vec::new();
        for (scan, request) in all.iter().filter(is_next) {
            let is_needed = scan.needs_recording(request, &self.charter()).map_err(rejected)?;
            new.extend(is_needed.then_some((scan, request)));
        }
        if !new.is_empty() {
            self.record_controls(&new).await?;
        }
        let (mut numbers, mut is_done) = (Vec::new(), true);
        for (scan, request) in all {
            let scan = self.view.scan(&scan.id).unwrap_or(scan);
            numbers.push(scan.controls.next_number());
            is_done &= matches!(self.control(scan, request).await?, Reply::Done);
        }
        Ok(if is_done { Reply::Done } else { Reply::ControlNumbers(numbers) })
    }

    /// Appends requests that have their scans' next numbers. A full ledger still takes the cancel of an open scan.
    async fn record_controls(
        &self,
        all: &[(&RegisteredScan, &Signed<ControlRequest>)],
    ) -> Result<(), RequestError> {
        use ScanState::{Held, Incomplete, Queued, Running};
        let frees_room = |(scan, request): &(&RegisteredScan, &Signed<ControlRequest>)| {
            matches!(scan.state(), Queued | Running | Held | Incomplete)
                && matches!(request.body.control, ScanControl::Cancel)
        };
        if !all.iter().all(frees_room) {
            self.check_room()?;
        }
        self.record_charter().await.map_err(request_error)?;
        let entries = all.iter().map(|&(scan, request)| {
            let key = format!("control/{}/{}", scan.id, request.body.number);
            LedgerEvent::SignedControl(Box::new(request.clone())).entry(Some(key))
        });
        self.record_request(entries.collect()).await.map(drop)
    }

    /// Shows one site the latest cancel or resume of every scan that could still run, once on each
    /// link. It never returns.
    ///
    /// A site connects again when it accepts an edition of the charter, so this also reaches one that
    /// did not know the signer's key at first.
    pub(crate) async fn send_controls(&self, link: Sender) {
        let (mut registry, mut shown) = (self.view.registry.subscribe(), BTreeMap::new());
        loop {
            let mut unshown = Vec::new();
            for scan in registry.borrow_and_update().scans.values() {
                let Some(latest) = &scan.controls.latest else { continue };
                let (state, number) = (scan.state(), latest.1.body.number);
                let is_final =
                    matches!(state, ScanState::Complete | ScanState::Failed | ScanState::Refused);
                if !is_final && shown.insert(scan.id.clone(), number) != Some(number) {
                    unshown.push(ToSite::Controlled(latest.clone()));
                }
            }
            for message in unshown {
                while link.backlog_bytes() > MAX_BACKLOG_BYTES {
                    tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
                }
                link.send(&message);
            }
            let scans = registry.borrow().scans.len();
            crate::pacing::pause_after_walk(scans).await;
            registry.changed().await.expect("the coordinator keeps its registry");
        }
    }

    /// Shows the connected sites a scan's latest cancel or resume, if it has had one.
    pub(crate) fn show_latest_control(&self, id: &ScanId) {
        let Some(scan) = self.view.scan(id) else { return };
        if let Some(latest) = scan.controls.latest {
            self.site_connections.broadcast(&ToSite::Controlled(latest));
        }
    }
}

impl RegisteredScan {
    /// Checks that a request is allowed, and returns whether it belongs in the ledger.
    ///
    /// One that changes nothing still takes a number, and so rules out any earlier one that is under
    /// way. That needs authority, or anybody could keep the owner's cancel from getting a number.
    fn needs_recording(
        &self,
        request: &Signed<ControlRequest>,
        charter: &CharterChain,
    ) -> Result<bool, String> {
        let id = &self.id;
        match (request.body.control, self.state()) {
            (ScanControl::Resume, _) if self.is_closed_by_loss => Err(format!(
                "scan {id} may have published rows that the ledger has lost; submit a new one"
            )),
            (ScanControl::Resume, state @ (ScanState::Refused | ScanState::Failed)) => {
                Err(format!("scan {id} is {state}, which is final; submit a new one"))
            }
            _ if request.authority(&self.request.detached(), charter).is_some() => Ok(true),
            (ScanControl::Resume, state) if state != ScanState::Cancelled => {
                Ok(matches!(state, ScanState::Incomplete | ScanState::Held))
            }
            _ => Err(format!("scan {id} belongs to {}; ask them", self.analyst)),
        }
    }

    /// Applies a request from the ledger.
    pub(crate) fn apply_control(
        &mut self,
        sequence: u64,
        request: Signed<ControlRequest>,
        charter: &CharterChain,
    ) {
        self.controls.applied.push(identify(&request));
        if self.is_closed_by_loss {
            return;
        }
        let control = request.body.control;
        if matches!(control, ScanControl::Cancel) {
            self.terminal_status.take_if(|status| status.state == ScanState::Incomplete);
        }
        self.apply_unsigned_control(sequence, control);
        let is_for_sites = !matches!(control, ScanControl::Prioritise(_));
        let owner =
            self.controls.latest.as_ref().map_or_else(|| self.request.detached(), |it| it.0);
        if is_for_sites && request.authority(&owner, charter).is_some() {
            self.controls.latest = Some(Box::new((owner, request)));
        } else if matches!(control, ScanControl::Resume) {
            // Its signer may have lost their authority since. No site would then take this resume, so
            // none may be shown the cancel that it undid.
            self.controls.latest.take_if(|it| matches!(it.1.body.control, ScanControl::Cancel));
        }
    }

    /// Applies a change as releases up to 0.2.0 did, in which a cancel left a scan incomplete.
    pub(crate) fn apply_unsigned_control(&mut self, sequence: u64, control: ScanControl) {
        match (control, self.state()) {
            (ScanControl::Prioritise(priority), _) => self.priority = priority,
            (
                ScanControl::Resume,
                ScanState::Incomplete | ScanState::Cancelled | ScanState::Held,
            ) => {
                (self.terminal_status, self.waits, self.opened) = (None, Vec::new(), sequence);
            }
            (ScanControl::Resume, _) => {}
            (ScanControl::Cancel, _) => {
                self.terminal_status.take_if(|status| status.state == ScanState::Held);
                let cancelled = TerminalStatus { state: ScanState::Cancelled, reason: None };
                self.terminal_status.get_or_insert(cancelled);
            }
        }
    }
}
