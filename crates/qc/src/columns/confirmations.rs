//! Remembers on which columns a site was outvoted, and which of those its operator has declared true.
//!
//! The gateway writes one file, and the operator's command the other. Losing either only makes a scan stop
//! and ask again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use cofit_core::durable;
use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use super::profile::Profile;

/// The profile that each of some columns had.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct ColumnProfiles(BTreeMap<String, Profile>);

impl Stored for ColumnProfiles {
    const NAME: &'static str = "the profiles of a site's outvoted columns";
    const FORMAT: u8 = 1;
}

/// The columns that a site's operator has declared true.
pub(super) struct Confirmed(BTreeMap<String, Profile>);

impl Confirmed {
    /// Returns whether the named column was confirmed, and its `profile` has not changed much since.
    pub(super) fn covers(&self, name: &str, profile: &Profile) -> bool {
        self.0.get(name).is_some_and(|then| profile.resembles(then))
    }
}

/// A site's record of its outvoted and its confirmed columns.
pub struct Confirmations {
    /// The lock is held while the gateway changes this file.
    outvoted: Mutex<PathBuf>,
    confirmed: PathBuf,
}

impl Confirmations {
    /// Describes the record in a gateway's `history_dir`.
    pub fn new(history_dir: &Path) -> Self {
        let path = |name| history_dir.join("inputs").join(name);
        Self { outvoted: path("outvoted-columns").into(), confirmed: path("confirmed-columns") }
    }

    /// Declares true the columns on which the site was last outvoted, as they were then: those that are `named`, or
    /// all if none is. Returns the names of those that were not confirmed before.
    ///
    /// # Errors
    ///
    /// Fails if a named column is not outvoted, or if the confirmation cannot be saved.
    pub fn confirm_outvoted(&self, named: &[String]) -> io::Result<Vec<String>> {
        let mut outvoted = load(&self.outvoted.lock().unwrap_or_else(PoisonError::into_inner)).0;
        if let Some(name) = named.iter().find(|&name| !outvoted.contains_key(name)) {
            let noted = Vec::from_iter(outvoted.keys().map(|it| format!("{it:?}"))).join(", ");
            let noted = if noted.is_empty() { "nothing" } else { &noted };
            let problem = format!("the site was not outvoted on {name:?}, but on {noted}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        outvoted.retain(|name, _| named.is_empty() || named.contains(name));
        let mut confirmed = load(&self.confirmed);
        outvoted.retain(|name, profile| confirmed.0.get(name) != Some(profile));
        let names = Vec::from_iter(outvoted.keys().cloned());
        if !names.is_empty() {
            confirmed.0.extend(outvoted);
            durable::write_for_node(&self.confirmed, &confirmed.to_stored())?;
        }
        Ok(names)
    }

    pub(super) fn confirmed(&self) -> Confirmed {
        Confirmed(load(&self.confirmed).0)
    }

    /// Notes the result of a comparison, which gives each column's profile and whether it lost its vote.
    ///
    /// A note lasts until its column changes, since another scan may put the same column to a milder test.
    pub(super) fn note_votes<'a>(
        &self,
        verdicts: impl Iterator<Item = (&'a String, &'a Profile, bool)>,
    ) -> io::Result<()> {
        let path = self.outvoted.lock().unwrap_or_else(PoisonError::into_inner);
        let before = load(&path);
        let mut after = before.clone();
        for (name, profile, is_lost) in verdicts {
            if is_lost {
                after.0.insert(name.clone(), profile.clone());
            } else if after.0.get(name).is_some_and(|noted| !profile.resembles(noted)) {
                after.0.remove(name);
            }
        }
        if after == before { Ok(()) } else { durable::write(&path, &after.to_stored()) }
    }
}

fn load(path: &Path) -> ColumnProfiles {
    fs::read(path).ok().and_then(|it| ColumnProfiles::from_stored(&it).ok()).unwrap_or_default()
}
