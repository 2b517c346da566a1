//! The copy of a site's withdrawals that is kept away from the site, so that they outlive its disks.
//!
//! The copy only grows. It is the union of any number of parts, in any order.

use std::collections::BTreeMap;

use cofit_core::format::{FormatError, Stored, decode};
use serde::{Deserialize, Serialize};

use super::withdrawal_record::{RememberedWithdrawals, WithdrawalDecisions};

/// Some of a site's withdrawals. It names participants, so it must be encrypted before it leaves.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct WithdrawalCopy {
    record: RememberedWithdrawals,
    /// The entries that the operator has called mistakes, each with the last edit that this covers.
    forgotten: BTreeMap<String, u32>,
}

impl Stored for WithdrawalCopy {
    const NAME: &'static str = "a copy of a site's withdrawals";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        decode(Self::NAME, body)
    }
}

impl WithdrawalCopy {
    /// Adds another part of the copy.
    pub fn merge(&mut self, other: Self) {
        self.record.merge(other.record);
        for (text, edit) in other.forgotten {
            let ours = self.forgotten.entry(text).or_default();
            *ours = edit.max(*ours);
        }
    }

    /// Adds what the site's `record` lacks, and returns the entries that it did not obey before.
    ///
    /// It never makes the site forget an entry. Only the operator does that. If the site `was_away`,
    /// another disk may have served it since any decision that this copy lacks, and the person may have
    /// withdrawn there. Such a decision no longer holds against an entry of this copy.
    pub(super) fn restore(
        &self,
        record: &mut RememberedWithdrawals,
        decisions: &mut WithdrawalDecisions,
        was_away: bool,
    ) -> Vec<String> {
        // An entry that returns counts as a new edit, so that running jobs notice it.
        let next = decisions.next_edit(record);
        let mut restored = Vec::new();
        for (text, theirs) in &self.record.entries {
            let forgotten = self.forgotten_edit(text);
            let ours = record.entries.get_mut(text);
            let is_obeyed = ours.as_ref().is_some_and(|ours| !decisions.has_forgotten(text, ours));
            match (ours, forgotten) {
                // It has been listed again, or the site has lost the operator's decision.
                (Some(ours), Some(edit)) if is_obeyed => {
                    ours.edit = ours.edit.max(edit + 1);
                    // This forgets nobody, and lets a review say that the entry is obeyed again.
                    decisions.forgotten.entry(text.clone()).or_insert(edit);
                }
                (_, Some(_)) => {}
                (Some(ours), None) if is_obeyed => ours.absorb(theirs),
                (Some(ours), None) if !was_away && ours.edit >= theirs.edit => {}
                (_, None) => {
                    let mut entry = theirs.clone();
                    entry.edit = entry.edit.max(next);
                    record.entries.insert(text.clone(), entry);
                    record.has_existed = true;
                    restored.push(text.clone());
                }
            }
        }
        restored
    }

    /// Returns the last edit of the entry `text` that is forgotten, unless a site would get a later one back.
    pub(super) fn forgotten_edit(&self, text: &str) -> Option<u32> {
        let listed = self.record.entries.get(text).map_or(0, |entry| entry.edit);
        self.forgotten.get(text).copied().filter(|&edit| edit >= listed)
    }

    /// Iterates over the entries that a site would get back from this copy.
    pub(super) fn obeyed(&self) -> impl Iterator<Item = &String> {
        self.record.entries.keys().filter(|text| self.forgotten_edit(text).is_none())
    }

    /// Returns those of the site's `decisions` to forget an entry that this copy has too.
    pub(super) fn shared(&self, decisions: &WithdrawalDecisions) -> WithdrawalDecisions {
        let mut forgotten = decisions.forgotten.clone();
        forgotten.retain(|text, edit| self.forgotten.get(text) >= Some(edit));
        WithdrawalDecisions { forgotten, ..WithdrawalDecisions::default() }
    }

    /// Returns a part with all that this copy lacks of `record`, or `None` if it lacks nothing.
    pub(super) fn lacking(
        &self,
        record: &RememberedWithdrawals,
        decisions: &WithdrawalDecisions,
    ) -> Option<Self> {
        let mut part = Self::default();
        for (text, ours) in &record.entries {
            let theirs = self.record.entries.get(text);
            if decisions.has_forgotten(text, ours) {
                if theirs.is_none_or(|theirs| theirs.edit <= ours.edit)
                    && self.forgotten.get(text).is_none_or(|&edit| edit < ours.edit)
                {
                    part.forgotten.insert(text.clone(), ours.edit);
                }
            } else if !theirs.is_some_and(|theirs| theirs.includes(ours)) {
                part.record.entries.insert(text.clone(), ours.clone());
            }
        }
        (part != Self::default()).then_some(part)
    }
}
