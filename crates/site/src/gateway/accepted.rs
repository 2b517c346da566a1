//! Remembers the signed requests that this site has accepted, as files under its `history_dir`.
//!
//! A request is accepted once, if its key is current then. From then on the note stands for it, so a
//! later rotation undoes nothing, and a coordinator cannot bring in a new request under an old key.

use std::path::PathBuf;

use cofit_core::{Digest, durable};
use cofit_protocol::Signed;
use cofit_protocol::history::Approval;

use super::GatewayState;

impl GatewayState {
    /// Accepts an approval if an approver's current key signed it. Returns whether this site has
    /// accepted it, now or earlier.
    pub(super) fn accept_approval(&self, approval: &Signed<Approval>) -> bool {
        let note = self.note(Digest::of("cofit accepted", &(approval.digest(), approval.signer)));
        if note.exists() {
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

    fn note(&self, name: Digest) -> PathBuf {
        self.settings.history_dir.join("accepted").join(name.to_string())
    }
}
