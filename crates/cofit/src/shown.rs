//! Remembers which holds a person was last shown, so that one signature covers no others.
//!
//! A hold can appear, or move to edited data, between the command that lists a study's holds and the
//! one that releases them. Only another listing replaces a listing, so repeating that command signs
//! nothing more.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cofit_client::Analyst;
use cofit_core::{Digest, durable};
use cofit_protocol::analyst::{ScanState, ScanStatus};

/// For each scan's id, the digest that pins its hold and its data.
pub(crate) type Holds = BTreeMap<String, Digest>;

/// The file with the holds that one person was last shown of a scan, a study or a site.
pub(crate) struct ShownHolds(PathBuf);

impl ShownHolds {
    /// Returns what `analyst` was shown of the scan with this id, or of the study with this name.
    pub(crate) fn to_analyst(analyst: &Analyst, subject: &str) -> Self {
        let folder = analyst.position_file.as_deref().map_or(Path::new("."), durable::folder_of);
        let name = Digest::of("cofit shown holds", &(analyst.public_key(), subject));
        Self(folder.join(format!(".shown-{name:.16}")))
    }

    /// Returns what a site's operator was shown of its requests for consent.
    pub(crate) fn to_operator(history_dir: &Path) -> Self {
        Self(history_dir.join(".shown-requests"))
    }

    /// Records the holds that have just been listed, even if there are none.
    pub(crate) fn record(&self, holds: &Holds) -> Result<()> {
        durable::write_for_node(&self.0, &serde_json::to_vec(holds)?).with_context(|| {
            format!("cannot note the holds that were shown in {}", self.0.display())
        })
    }

    /// Returns the holds that were last listed, or `None` if none ever were.
    pub(crate) fn read(&self) -> Result<Option<Holds>> {
        let read = match std::fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        read.with_context(|| format!("cannot read {}; list the holds again", self.0.display()))
    }
}

/// Returns the latest hold of each of `scans` that has one.
pub(crate) fn holds<'a>(scans: impl Iterator<Item = &'a ScanStatus>) -> Holds {
    scans.filter_map(|scan| Some((scan.id.0.clone(), scan.hold?))).collect()
}

/// Notes any holds in the status of a scan or a study that `analyst` is being shown.
pub(crate) fn note_shown(analyst: &Analyst, subject: &str, scans: &[ScanStatus]) {
    let held = holds(scans.iter().filter(|scan| scan.state == ScanState::Held));
    if !held.is_empty()
        && let Err(error) = ShownHolds::to_analyst(analyst, subject).record(&held)
    {
        eprintln!("notice: {error:#}");
    }
}
