//! Remembers how far the ledger had got when this analyst last read rows from it.
//!
//! If the ledger goes back together with every site that witnessed those rows, only their reader
//! still knows. So the client shows its position to each coordinator that it connects to.

use std::path::PathBuf;

use cofit_core::durable;
use cofit_core::format::Stored;
use cofit_protocol::{Signed, WitnessedPosition};

use crate::Analyst;

impl Analyst {
    /// Reads the position that an earlier command has kept, if there is one.
    pub(crate) fn remembered_position(&self) -> Option<Signed<WitnessedPosition>> {
        Signed::from_stored(&std::fs::read(self.position_file.as_ref()?).ok()?).ok()
    }

    fn unchecked_folder(&self) -> Option<PathBuf> {
        Some(self.position_file.as_ref()?.with_extension("unchecked-positions"))
    }

    /// Keeps for good a position that damage has kept a coordinator from checking, since the next
    /// position says nothing about it.
    pub(crate) fn set_position_aside(&self, position: &Signed<WitnessedPosition>) {
        let Some(folder) = self.unchecked_folder() else { return };
        let path = folder.join(position.body.position.hash.to_string());
        if !path.exists() && std::fs::create_dir_all(&folder).is_ok() {
            durable::write(&path, &position.to_stored()).ok();
        }
    }

    /// Reads the positions that [`Self::set_position_aside`] has kept.
    pub(crate) fn positions_set_aside(&self) -> Vec<Signed<WitnessedPosition>> {
        let files = self.unchecked_folder().and_then(|folder| folder.read_dir().ok());
        let files = files.into_iter().flatten().flatten();
        files
            .filter_map(|file| Signed::from_stored(&std::fs::read(file.path()).ok()?).ok())
            .collect()
    }

    /// Keeps `position` unless a present coordinator has signed a later one. The coordinator that
    /// sent it has checked the earlier one, or that was set aside. A file that cannot be written is
    /// no error, since reading results needs no right to write there.
    pub(crate) fn remember_position(&self, position: &Signed<WitnessedPosition>) {
        let Some(path) = &self.position_file else { return };
        let kept = self.remembered_position().filter(|p| p.is_from_coordinator(&self.charter));
        if kept.is_none_or(|kept| position.body.is_after(&kept.body)) {
            durable::write(path, &position.to_stored()).ok();
        }
    }
}
