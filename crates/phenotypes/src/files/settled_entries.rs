//! Lets each of a site's two gateways follow what the operator has decided about entries at the other.
//!
//! Both read the list, and each numbers its edits for itself. So the numbers cannot say whether a decision
//! to forget an entry came before or after a listing that only the other gateway remembers. The list's change
//! time can. It comes from one clock if the gateways read one file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use super::withdrawal_record::WithdrawalDoubt;
use super::withdrawals::State;
use super::{WithdrawalCopy, remembered};
use crate::TableError;

/// A file's change time, in seconds and nanoseconds.
pub(super) type ChangeTime = (i64, i64);

/// The operator's decisions, by a keyed digest of each entry.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SettledEntries {
    /// Each doubt that has been settled, the latest last.
    confirmed: BTreeMap<Digest, Vec<WithdrawalDoubt>>,
    /// The edit that was forgotten, and the change time of a list that no longer had the entry.
    forgotten: BTreeMap<Digest, (u32, ChangeTime)>,
}

impl Stored for SettledEntries {
    const NAME: &'static str = "the shared decisions about withdrawals";
    const FORMAT: u8 = 1;
}

/// The change time of the last list on which this gateway saw each entry, by a keyed digest of the entry.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct LastListings(BTreeMap<Digest, ChangeTime>);

impl Stored for LastListings {
    const NAME: &'static str = "the times at which withdrawals were listed";
    const FORMAT: u8 = 1;
}

/// The files of [`SettledEntries`], which both gateways have alike, and of one gateway's [`LastListings`].
///
/// Either counts as empty if it is lost. The gateway then obeys an entry, or asks about it again.
pub(super) struct Settlements {
    key: Digest,
    settled: PathBuf,
    listings: PathBuf,
}

impl Settlements {
    pub(super) fn new(memory_dir: &Path, key: Digest) -> Self {
        let [settled, listings] = ["settled-entries", "last-listed"].map(|it| memory_dir.join(it));
        Self { key, settled, listings }
    }

    fn digest(&self, entry: &str) -> Digest {
        Digest::of("cofit settled entry", &(self.key, entry))
    }

    /// Notes that the entries which were last read were on the list at its change time. Any other entry that has no
    /// time yet was last listed before that, at the latest.
    pub(super) fn note_listing(&self, state: &mut State) -> Result<(), TableError> {
        let (Some((_, lines)), Some(time)) = (&state.last_read, state.changed_at) else {
            return Ok(());
        };
        if state.noted_change != Some(time) {
            update(&self.listings, |LastListings(all)| {
                for entry in lines.keys() {
                    let last = all.entry(self.digest(entry)).or_insert(time);
                    *last = time.max(*last);
                }
                for entry in state.record.iter().flat_map(|record| record.entries.keys()) {
                    all.entry(self.digest(entry)).or_insert((time.0, time.1 - 1));
                }
            })?;
            state.noted_change = Some(time);
        }
        Ok(())
    }

    /// Notes that these `entries` have come from the ledger's copy. That is no listing of their own.
    pub(super) fn note_restored(&self, entries: &[String]) -> Result<(), TableError> {
        update(&self.listings, |LastListings(all)| {
            for entry in entries {
                all.entry(self.digest(entry)).or_insert((i64::MIN, 0));
            }
        })
    }

    /// Adds the other gateway's decisions to `state`, and those of `state` to the shared ones. An entry is
    /// forgotten only if the ledger's `copy` has that decision too. Returns whether `state` has changed.
    pub(super) fn exchange(
        &self,
        state: &mut State,
        copy: &WithdrawalCopy,
    ) -> Result<bool, TableError> {
        self.note_listing(state)?;
        let State { record: Some(record), decisions, last_read, changed_at, .. } = state else {
            return Ok(false);
        };
        let (before, LastListings(listings)) = (decisions.clone(), load(&self.listings));
        update(&self.settled, |SettledEntries { confirmed, forgotten }| {
            for (text, entry) in &mut record.entries {
                let digest = self.digest(text);
                if let Some(&ours) = decisions.confirmed.get(text) {
                    let all = confirmed.entry(digest).or_default();
                    all.extend(Some(ours).filter(|ours| !all.contains(ours)));
                } else if let Some(&theirs) = confirmed.get(&digest).and_then(|all| all.last()) {
                    decisions.confirmed.insert(text.clone(), theirs);
                }
                if last_read.as_ref().is_none_or(|(_, lines)| lines.contains_key(text)) {
                    continue;
                }
                if decisions.has_forgotten(text, entry) {
                    if forgotten.get(&digest).is_none_or(|&(edit, _)| edit < entry.edit) {
                        forgotten.extend(changed_at.map(|time| (digest, (entry.edit, time))));
                    }
                } else if let Some((edit, time)) = forgotten.get_mut(&digest)
                    && let Some(published) = copy.forgotten_edit(text)
                    && listings.get(&digest).is_some_and(|listed| listed < time)
                {
                    let ours = decisions.forgotten.entry(text.clone()).or_default();
                    entry.edit = entry.edit.max(published).max(*ours);
                    (*ours, *edit) = (entry.edit, entry.edit.max(*edit));
                }
            }
        })?;
        Ok(*decisions != before)
    }
}

fn load<T: Stored + Default>(path: &Path) -> T {
    remembered::load(path).ok().flatten().unwrap_or_default()
}

/// Changes the value at `path`, and saves it if it then differs.
fn update<T: Stored + Default + Clone + PartialEq>(
    path: &Path,
    change: impl FnOnce(&mut T),
) -> Result<(), TableError> {
    let before = load::<T>(path);
    let mut after = before.clone();
    change(&mut after);
    if after == before { Ok(()) } else { remembered::save(path, &after) }
}
