//! Remembers how far the ledger had got when this analyst last read rows or had a request confirmed.
//!
//! If the ledger goes back together with every site that stored those entries, only the analyst
//! still knows. So the client shows its position to each coordinator that it connects to.

use cofit_core::durable;
use cofit_core::format::Stored;
use cofit_protocol::DatedPosition;

use crate::Analyst;

impl Analyst {
    /// Reads the position that an earlier command has kept, if there is one.
    pub(crate) fn remembered_position(&self) -> Option<DatedPosition> {
        DatedPosition::from_stored(&std::fs::read(self.position_file.as_ref()?).ok()?).ok()
    }

    /// Keeps `position` unless a present coordinator has signed a later one. The coordinator that
    /// sent it has checked the earlier one. A file that cannot be written is
    /// no error, since reading results needs no right to write there.
    pub(crate) fn remember_position(&self, position: &DatedPosition) {
        let Some(path) = &self.position_file else { return };
        let kept = self.remembered_position().filter(|DatedPosition { signed: kept, .. }| {
            self.charter.lists_coordinator_key(&kept.signer) && kept.proof(&self.charter).is_some()
        });
        if kept.is_none_or(|kept| position.signed.body.is_after(&kept.signed.body)) {
            durable::write(path, &position.to_stored()).ok();
        }
    }
}
