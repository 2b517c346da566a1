//! Reads a whole ledger, and finds every entry and every derived value that is damaged.

use std::collections::BTreeMap;

use cofit_core::LedgerPosition;

use super::walk::{Walk, WalkedEntry};
use super::{ClaimSum, Extent, LedgerCopy, StoredEntry, note_damage};
use crate::error::unless_damaged;
use crate::record::BATCH;
use crate::sqlite::{READ_FAILED, failed_read_count};
use crate::{LedgerError, Result};

/// The most damaged entries that a message lists.
const MAX_LISTED_ENTRIES: usize = 20;

/// What [`check`] found.
#[derive(Default)]
pub struct CheckReport {
    /// The newest entry that was checked.
    pub head: LedgerPosition,
    /// The sequence numbers of the entries that are damaged or missing, in order.
    pub damaged_entries: Vec<u64>,
    pub(super) wrong_counts: Vec<WrongCount>,
    /// Whether the claims differ from those that the sound batches make.
    pub(super) has_wrong_claims: bool,
    /// Whether there may be entries after `head` that cannot be read.
    pub(super) lacks_newest_entries: bool,
    /// Whether a body cannot be read at all, as when PostgreSQL's index of large values is damaged.
    pub(super) has_unreadable_bodies: bool,
    pub(super) structural_damage: Vec<String>,
    /// Whether the disk failed a read, so that what seems damaged may be sound.
    has_failed_reads: bool,
    /// A position that the sites have witnessed and the ledger lacks.
    pub missing_position: Option<LedgerPosition>,
}

/// An entry whose running count of published variants differs from that of the sound batches.
pub(super) struct WrongCount {
    pub sequence: u64,
    pub right: i64,
    pub is_too_low: bool,
}

impl CheckReport {
    /// Returns a sentence for each kind of problem, with its remedy. A sound ledger has none.
    pub fn problems(&self) -> Vec<String> {
        const REPAIR: &str = "run `cofit ledger repair` with a backup or a replica";
        let mut problems = Vec::new();
        if !self.damaged_entries.is_empty() {
            let listed = self.damaged_entries.iter().take(MAX_LISTED_ENTRIES);
            let listed: Vec<_> = listed.map(|sequence| format!("entry {sequence}")).collect();
            let (count, listed) = (self.damaged_entries.len(), listed.join(", "));
            problems.push(format!("{count} of its entries are damaged ({listed}); {REPAIR}"));
        } else if !self.wrong_counts.is_empty() || self.has_wrong_claims {
            problems.push(format!("its record of the published variants is damaged; {REPAIR}"));
        }
        problems.extend(self.structural_damage.iter().map(|what| describe_structural_damage(what)));
        problems.extend(self.missing_position.map(rolled_back));
        if self.has_failed_reads && !problems.is_empty() {
            let doubt = "so run the command again first, since what follows may not be true";
            problems.insert(0, format!("{READ_FAILED}, {doubt}"));
        }
        problems
    }

    /// Returns the head if the ledger is sound.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Corrupt`] with the [problems](Self::problems) otherwise.
    pub fn require_sound(&self) -> Result<LedgerPosition> {
        let problems = self.problems();
        if problems.is_empty() {
            Ok(self.head)
        } else {
            Err(LedgerError::Corrupt(problems.join("; ")))
        }
    }
}

pub(super) fn describe_structural_damage(damage: &str) -> String {
    let damage = damage.strip_suffix(crate::error::ADVICE_ON_DAMAGE).unwrap_or(damage);
    format!("its database is damaged ({damage}); see \"Damage\" in docs/ledger.md")
}

pub(super) fn rolled_back(missing: LedgerPosition) -> String {
    format!(
        "it was rolled back and lacks entry {}, which the sites have witnessed; restore a newer \
         copy, or run `cofit ledger accept-loss`",
        missing.sequence
    )
}

/// Checks every entry against its hash and its neighbours, and all that is derived from the entries.
/// The ledger may be in use.
///
/// # Errors
///
/// Fails only if the database cannot be reached. Damage is described in the report.
pub async fn check(copy: &LedgerCopy) -> Result<CheckReport> {
    let (mut report, failed_before) = (CheckReport::default(), failed_read_count());
    match fill(&mut report, copy).await {
        Err(LedgerError::Corrupt(damage)) => report.structural_damage.push(damage),
        result => result?,
    }
    report.has_failed_reads = failed_read_count() != failed_before;
    Ok(report)
}

async fn fill(report: &mut CheckReport, copy: &LedgerCopy) -> Result<()> {
    report.lacks_newest_entries = true;
    let Extent { mut last, witnessed, damage } = copy.extent().await?;
    report.structural_damage = damage;
    let damage = &mut report.structural_damage;
    report.missing_position = note_damage(copy.missing_position().await, damage)?.flatten();
    let (stored_claims, head) = note_damage(copy.0.claim_sums().await, damage)?.unzip();
    // A ledger in use may have grown since, and the claims are those of its newer head.
    if damage.is_empty() {
        last = head.unwrap_or(last);
    }

    let mut scans = BTreeMap::<String, (i64, ClaimSum)>::new();
    let mut walk = Walk::new(copy, 0, last);
    while let Some(page) = walk.next_page().await? {
        for WalkedEntry { stored: StoredEntry { record, published }, is_sound, is_intact } in page {
            let sequence = record.position.sequence;
            report.head = record.position;
            if !is_intact {
                report.damaged_entries.push(sequence);
            }
            if !is_sound {
                report.has_unreadable_bodies |= record.content.body.is_empty();
                continue;
            }
            let mut right = 0;
            if let Some(scan) = record.content.name.clone().filter(|_| record.content.kind == BATCH)
            {
                let (count, claims) = scans.entry(scan).or_default();
                record.content.words().into_iter().for_each(|(word, bits)| claims.add(word, bits));
                *count += record.content.variant_count() as i64;
                right = *count;
            }
            if published != right {
                let is_too_low = published < right;
                report.wrong_counts.push(WrongCount { sequence, right, is_too_low });
            }
        }
    }
    report.lacks_newest_entries =
        witnessed > last || unless_damaged(copy.0.head().await)?.is_none();

    let claims = scans.into_iter().map(|(scan, (_, claims))| (scan, claims));
    let claims: BTreeMap<_, _> = claims.filter(|(_, claims)| claims.rows > 0).collect();
    report.has_wrong_claims = stored_claims != Some(claims);
    Ok(())
}
