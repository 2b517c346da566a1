//! What a site remembers of its withdrawal list, and what its operator has decided about entries
//! that are in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{SystemTime, UNIX_EPOCH};

use cofit_core::format::{FormatError, Stored, decode};
use serde::{Deserialize, Serialize};

use super::entries::Named;

/// Leaves numbers for later edits, however wrong the clock is.
const MAX_EDIT_BY_CLOCK: u32 = 4_000_000_000;

/// Every entry that the list has ever had. Only the gateway writes it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RememberedWithdrawals {
    /// Whether the list has ever existed. From then on, it must.
    pub has_existed: bool,
    pub entries: BTreeMap<String, RememberedEntry>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct RememberedEntry {
    /// The number of the edit that added it. Later edits have higher numbers, and none has 0.
    pub edit: u32,
    /// The most samples that it has named, or `None` if it was never compared with them.
    pub max_samples: Option<u32>,
    /// The IIDs, other than its own text, of the samples that it has named. It names them for good,
    /// even if a later sample matches it better.
    pub other_ids: BTreeSet<String>,
    /// Whether it was ever followed by a line break, which shows that it was not cut short.
    pub was_ended: bool,
    /// The doubt about it when it was last compared with the samples.
    pub doubt: Option<WithdrawalDoubt>,
}

/// A reason to ask a site's operator about an entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WithdrawalDoubt {
    /// It names fewer samples than it once did, so the person may now have another id.
    Vanished {
        /// The most samples that it has named.
        before: Option<u32>,
        /// The number that it names now.
        now: u32,
    },
    /// It has an id that no sample has, so it may be mistyped.
    Unmatched,
    /// It was only seen at the very end of the list, and a longer entry starts with it.
    CutShort,
    /// It could mean several samples. All of them are left out, so scans need not wait.
    Ambiguous,
    /// Text of it that withdraws nobody has the id of somebody who would be analysed.
    Mention,
    /// It starts with an FID that the genotypes do not confirm, which may be a mistyped IID.
    UncheckedFamily,
}

impl fmt::Display for WithdrawalDoubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Vanished { .. } => "may once have named a sample that now has another id",
            Self::Unmatched => "has an id that matches no genotyped sample",
            Self::Mention => {
                "has a sample's id in a comment, a header or a note, where it withdraws nobody"
            }
            Self::UncheckedFamily => {
                "starts with an FID that the genotypes lack, which could be a mistyped IID"
            }
            Self::CutShort => "may have been cut short while the list was being copied",
            Self::Ambiguous => "could mean several people, who are all left out",
        })
    }
}

impl Stored for RememberedWithdrawals {
    const NAME: &'static str = "the record of withdrawals";
    const FORMAT: u8 = 3;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        if format == 2 {
            return decode(Self::NAME, body);
        }
        let (has_existed, edits): (bool, BTreeMap<String, u32>) = decode(Self::NAME, body)?;
        let entry = |edit| RememberedEntry { was_ended: true, ..RememberedEntry::new(edit) };
        let entries = edits.into_iter().map(|(text, edit)| (text, entry(edit))).collect();
        Ok(Self { has_existed, entries })
    }
}

impl RememberedEntry {
    pub(super) fn new(edit: u32) -> Self {
        Self { edit, max_samples: None, other_ids: BTreeSet::new(), was_ended: false, doubt: None }
    }

    /// Adds what another copy knows of the same entry, apart from its doubt.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.edit = self.edit.max(other.edit);
        self.max_samples = self.max_samples.max(other.max_samples);
        self.other_ids.extend(other.other_ids.iter().cloned());
        self.was_ended |= other.was_ended;
    }

    /// Returns whether absorbing `other` would change nothing.
    pub(super) fn includes(&self, other: &Self) -> bool {
        let mut both = self.clone();
        both.absorb(other);
        both == *self
    }
}

impl RememberedWithdrawals {
    /// Returns the number of the last edit that added an entry.
    pub(super) fn last_edit(&self) -> u32 {
        self.entries.values().map(|entry| entry.edit).max().unwrap_or(0)
    }

    /// Returns the entry `text`, which is on the list. It belongs to `edit` if it is new or was forgotten.
    pub(super) fn enter(
        &mut self,
        text: &str,
        edit: u32,
        decisions: &WithdrawalDecisions,
    ) -> &mut RememberedEntry {
        let entry = self.entries.entry(text.into()).or_insert(RememberedEntry::new(edit));
        if decisions.has_forgotten(text, entry) {
            *entry = RememberedEntry::new(edit);
        }
        entry
    }

    /// Adds all that another copy knows.
    pub(super) fn merge(&mut self, other: Self) {
        self.has_existed |= other.has_existed;
        for (text, theirs) in other.entries {
            let ours = self.entries.entry(text).or_insert(theirs.clone());
            ours.absorb(&theirs);
            ours.doubt = ours.doubt.or(theirs.doubt);
        }
    }

    /// Notes whom the entry `text` names now, and returns the doubt about it, if there is one.
    /// `named` mentions only samples that have not withdrawn.
    pub(super) fn compare(
        &mut self,
        text: &str,
        named: &Named,
        is_listed: bool,
    ) -> Option<WithdrawalDoubt> {
        let next = self.entries.range::<str, _>((Excluded(text), Unbounded)).next();
        let starts_another = next.is_some_and(|(other, _)| other.starts_with(text));
        let (entry, now) = (self.entries.get_mut(text)?, named.samples.len() as u32);
        if is_listed || now > 0 {
            entry.max_samples = entry.max_samples.max(Some(now));
        }
        let may_be_cut = !is_listed && !entry.was_ended && starts_another;
        entry.doubt = if entry.max_samples.is_none_or(|before| now < before) {
            Some(WithdrawalDoubt::Vanished { before: entry.max_samples, now })
        } else if named.has_unknown_id && !(may_be_cut && now == 0) {
            // Its leaving the list settles nothing: the list may only be empty while it is copied.
            Some(WithdrawalDoubt::Unmatched)
        } else if may_be_cut && now > 0 {
            Some(WithdrawalDoubt::CutShort)
        } else if !named.mentioned.is_empty() {
            Some(WithdrawalDoubt::Mention)
        } else if named.has_unchecked_family {
            Some(WithdrawalDoubt::UncheckedFamily)
        } else {
            (now > 1).then_some(WithdrawalDoubt::Ambiguous)
        };
        entry.doubt
    }
}

/// The operator's decisions. Only the operator's commands make them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct WithdrawalDecisions {
    /// The entries that are right as they are, each with the doubt that this settled.
    pub confirmed: BTreeMap<String, WithdrawalDoubt>,
    /// The entries that were mistakes, each with the edit that added it.
    pub forgotten: BTreeMap<String, u32>,
}

impl Stored for WithdrawalDecisions {
    const NAME: &'static str = "the decisions about withdrawals";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        decode(Self::NAME, body)
    }
}

impl WithdrawalDecisions {
    /// Adds the decisions of another copy that this one lacks.
    pub(super) fn with(mut self, other: &Self) -> Self {
        for (text, &doubt) in &other.confirmed {
            self.confirmed.entry(text.clone()).or_insert(doubt);
        }
        for (text, &edit) in &other.forgotten {
            let ours = self.forgotten.entry(text.clone()).or_default();
            *ours = edit.max(*ours);
        }
        self
    }

    /// Returns a number for a new edit of `record`, which no decision covers.
    ///
    /// It is at least the time in seconds, so that it also follows the edits on a disk that is away.
    pub(super) fn next_edit(&self, record: &RememberedWithdrawals) -> u32 {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let now = now.min(MAX_EDIT_BY_CLOCK.into()) as u32;
        self.forgotten.values().fold(record.last_edit().max(now), |a, &b| a.max(b)) + 1
    }

    pub(super) fn has_forgotten(&self, text: &str, entry: &RememberedEntry) -> bool {
        self.forgotten.get(text) == Some(&entry.edit)
    }

    /// Returns `doubt`, unless the operator has settled it.
    pub(super) fn open(
        &self,
        text: &str,
        doubt: Option<WithdrawalDoubt>,
    ) -> Option<WithdrawalDoubt> {
        doubt.filter(|doubt| self.confirmed.get(text) != Some(doubt))
    }
}
