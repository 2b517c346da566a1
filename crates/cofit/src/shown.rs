//! Remembers which holds a person was last shown, so that one signature covers no others.
//!
//! A hold can appear, or move to edited data, between the command that lists a study's holds and the
//! one that releases them. Only another listing replaces a listing, so repeating that command signs
//! nothing more.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cofit_core::{Digest, durable};

/// For each scan's id, the digest that pins its hold and its data.
pub(crate) type Holds = BTreeMap<String, Digest>;

/// The file with the holds of one study that were last listed.
pub(crate) struct ShownHolds(PathBuf);

impl ShownHolds {
    pub(crate) fn new(folder: &Path, study: &str) -> Self {
        Self(folder.join(format!(".shown-{:.16}", Digest::of("cofit study name", &study))))
    }

    /// Records the holds that have just been listed, if there are any.
    pub(crate) fn record(&self, holds: &Holds) -> Result<()> {
        if holds.is_empty() {
            return Ok(());
        }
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
