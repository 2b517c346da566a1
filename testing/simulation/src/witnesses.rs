//! Follows which ledger positions the sites really have on their disks.

use std::collections::BTreeMap;
use std::path::PathBuf;

use cofit_core::format::Stored;
use cofit_protocol::{Signed, WitnessedPosition};

use crate::dataset::SITES;

/// The highest ledger sequence number that each site has ever had on its disk.
#[derive(Default)]
pub(crate) struct SavedPositions {
    /// The folder that holds each site's state folder.
    disks: PathBuf,
    highest: BTreeMap<&'static str, u64>,
}

impl SavedPositions {
    pub(crate) fn new(disks: PathBuf) -> Self {
        Self { disks, highest: BTreeMap::new() }
    }

    /// Reads every site's file. Call it before a disk is replaced.
    pub(crate) fn refresh(&mut self) {
        for site in SITES {
            let bytes = std::fs::read(self.disks.join(site).join("ledger-position"));
            let saved = bytes.ok().and_then(|b| Signed::<WitnessedPosition>::from_stored(&b).ok());
            let highest = self.highest.entry(site).or_default();
            *highest = saved.map_or(0, |saved| saved.body.position.sequence).max(*highest);
        }
    }

    /// Returns whether at least `sites` sites have saved entry `sequence` or a later one.
    pub(crate) fn have_saved(&mut self, sequence: u64, sites: usize) -> bool {
        let count = |this: &Self| this.highest.values().filter(|&&saved| saved >= sequence).count();
        if count(self) < sites {
            self.refresh();
        }
        count(self) >= sites
    }
}
