//! Remembers the signed requests that this site has accepted, as files under its `history_dir`.
//!
//! An approval is accepted if its key is current then. From then on the note stands for it, so a
//! later rotation undoes nothing, and a coordinator cannot bring in a new one under an old key.
//!
//! Of a scan's cancels and resumes, the note keeps the one with the highest number. A coordinator
//! therefore cannot run a scan that this site knows to be cancelled.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::PoisonError;

use cofit_core::format::Stored;
use cofit_core::{Digest, durable};
use cofit_protocol::analyst::ScanControl;
use cofit_protocol::history::Approval;
use cofit_protocol::{ControlRequest, DetachedSignature, ScanId, Signed};

use super::GatewayState;
use super::audit::AuditedSender;
use super::decline::DeclineReason;

const CHECKSUM_DOMAIN: &str = "cofit noted control";
const CHANGED_AND_CANCELLED: &str = "its phenotypes or offsets have changed since the scan began, \
    and it deleted its copy of them when the scan was cancelled; submit the scan again";

/// The cancels and resumes whose notes could not be written, as on a full disk, by their scans.
pub(super) type UnwrittenControls = BTreeMap<Digest, ControlRequest>;

/// Notes a cancel or a resume, unless its signer has no authority over `scan` or it is not the latest.
///
/// A former key is enough here, as it is for the scan itself: a site that was away hears of a resume
/// only when the scan runs, which may be after a rotation.
pub(super) fn accept_control(
    sender: &AuditedSender,
    scan: &DetachedSignature,
    request: &Signed<ControlRequest>,
) {
    let (site, digest) = (&sender.site, scan.digest);
    let verb = match request.body.control {
        ScanControl::Cancel => "cancelled",
        ScanControl::Resume => "resumed",
        ScanControl::Prioritise(_) => return,
    };
    // Each coordinator's link shows the same requests, and an earlier one must not overwrite a later.
    let mut unwritten = site.unwritten_controls.lock().unwrap_or_else(PoisonError::into_inner);
    let latest = site.latest_control(digest, &unwritten);
    if latest.as_ref().is_some_and(|latest| latest.number >= request.body.number) {
        return;
    }
    // If the key is new, the coordinator shows the request again once this site has accepted it.
    let Some(signer) = request.authority(scan, site.charter()) else { return };
    let (id, note) = (&request.body.scan, site.note(digest));
    sender.audit(&format!("scan {id} was {verb} by {signer}"));
    if latest.is_some_and(|latest| matches!(latest.control, ScanControl::Cancel))
        && let Err(error) = durable::write(&site.note_of_past_cancel(digest), &[])
    {
        tracing::warn!("cannot note that scan {id} was once cancelled: {error}");
    }
    unwritten.remove(&digest);
    if let Err(error) = durable::write(&note, &encode_note(&request.body)) {
        unwritten.insert(digest, request.body.clone());
        tracing::error!("cannot note in {} that scan {id} was {verb}: {error}", note.display());
    }
}

/// Returns the note of a cancel or a resume, which is the request followed by its checksum.
fn encode_note(request: &ControlRequest) -> Vec<u8> {
    let mut note = request.to_stored();
    note.extend(Digest::of_bytes(CHECKSUM_DOMAIN, &note).0);
    note
}

/// Reads a note, which has no checksum if an earlier build wrote it.
///
/// A damaged note counts as none, so that the next request that a coordinator shows replaces it.
fn decode_note(note: &[u8]) -> Option<ControlRequest> {
    let checked = note
        .split_last_chunk()
        .filter(|(request, checksum)| Digest::of_bytes(CHECKSUM_DOMAIN, request).0 == **checksum);
    ControlRequest::from_stored(checked.map_or(note, |(request, _)| request)).ok()
}

/// Writes an approval to the audit log, once, whether or not this site takes part in its scan.
///
/// Its note lies under `state_dir` with the log, so a site that loses both writes the line again.
pub(super) fn log_approval(sender: &AuditedSender, approval: &Signed<Approval>) {
    let (site, Approval { scan, reason, .. }) = (&sender.site, &approval.body);
    let name = Digest::of("cofit logged approval", &(approval.digest(), approval.signer));
    let note = site.settings.state_dir.join("logged-approvals").join(name.to_string());
    if note.exists() || reason.len() > Approval::MAX_REASON_BYTES {
        return;
    }
    // If the key is new, the coordinator shows the approval again once this site has accepted it.
    let Ok(signer) = approval.past_analyst(site.charter()) else { return };
    let is_current = approval.current_analyst(site.charter()).is_ok();
    let (id, key) = (ScanId::of(*scan), if is_current { "" } else { ", under a former key" });
    let reason = reason.replace(char::is_control, " ");
    let line = format!("the ledger has an approval of scan {id} by {signer}{key} ({reason})");
    if sender.audit_durably(&line)
        && let Err(error) = durable::write(&note, &[])
    {
        tracing::warn!("cannot note an approval in {}: {error}", note.display());
    }
}

impl GatewayState {
    /// Accepts an approval if an approver's current key signed it. Returns whether this site has
    /// accepted it, now or earlier.
    pub(super) fn accept_approval(&self, approval: &Signed<Approval>) -> bool {
        let note = self.note(Digest::of("cofit accepted", &(approval.digest(), approval.signer)));
        // An analyst can have a cancel noted under any digest, but such a note is never empty.
        if note.metadata().is_ok_and(|note| note.len() == 0) {
            return true;
        }
        let charter = self.charter();
        let is_current =
            approval.current_analyst(charter).is_ok_and(|name| charter.is_approver(name));
        // Any one site's note is enough, and without one the approval only has to be given again.
        if is_current && let Err(error) = durable::write(&note, &[]) {
            tracing::warn!("cannot note an approval in {}: {error}", note.display());
        }
        is_current
    }

    /// Declines if the latest that this site has heard of the scan with this digest is its cancel.
    pub(super) fn check_not_cancelled(&self, scan: Digest) -> Result<(), DeclineReason> {
        let unwritten = self.unwritten_controls.lock().unwrap_or_else(PoisonError::into_inner);
        match self.latest_control(scan, &unwritten) {
            Some(ControlRequest { control: ScanControl::Cancel, scan, .. }) if self.settings.membership.is_behind() => Err(format!(
                "scan {scan} was cancelled, and the site takes no resume under a new key until it has \
                 accepted the newest charter; its operator decides on that with `cofit charter accept`"
            )
            .into()),
            Some(ControlRequest { control: ScanControl::Cancel, scan, .. }) => Err(format!(
                "scan {scan} was cancelled; its owner or an approver can run `cofit scan resume {scan}`"
            )
            .into()),
            _ => Ok(()),
        }
    }

    /// Takes the `reason` why the site's files no longer give a scan's data, and makes it final if the scan
    /// was once cancelled.
    ///
    /// A site that has lost its copy of those data has a fault, and the scan waits for its operator. But a
    /// cancel deletes the copy on purpose, so nobody is going to put the old files back.
    pub(super) fn final_if_cancelled(&self, scan: Digest, reason: DeclineReason) -> DeclineReason {
        match reason {
            DeclineReason::UntilFixed(_) if self.note_of_past_cancel(scan).exists() => {
                DeclineReason::Permanent(CHANGED_AND_CANCELLED.into())
            }
            _ => reason,
        }
    }

    /// Returns the path of the empty note which says that a later request has replaced a scan's cancel.
    fn note_of_past_cancel(&self, scan: Digest) -> PathBuf {
        self.note(Digest::of("cofit past cancel", &scan))
    }

    fn latest_control(
        &self,
        scan: Digest,
        unwritten: &UnwrittenControls,
    ) -> Option<ControlRequest> {
        let noted = || decode_note(&std::fs::read(self.note(scan)).ok()?);
        unwritten.get(&scan).cloned().or_else(noted)
    }

    fn note(&self, name: Digest) -> PathBuf {
        self.settings.history_dir.join("accepted").join(name.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_read_with_or_without_a_checksum_but_not_with_a_flipped_bit() {
        let scan = ScanId::of(Digest::of("a scan", &0));
        for number in [0, 1, 127, 128, u64::MAX] {
            for control in [ScanControl::Cancel, ScanControl::Resume] {
                let request = ControlRequest { scan: scan.clone(), number, control };
                let (earlier, note) = (request.to_stored(), encode_note(&request));
                for sound in [&earlier, &note] {
                    assert_eq!(decode_note(sound).unwrap().to_stored(), earlier);
                }
                for bit in 0..8 * note.len() {
                    let mut damaged = note.clone();
                    damaged[bit / 8] ^= 1 << (bit % 8);
                    assert!(decode_note(&damaged).is_none(), "bit {bit} of {request:?}");
                }
            }
        }
    }
}
