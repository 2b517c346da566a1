//! Reads a whole ledger, and finds every entry and every derived value that is damaged.

use std::collections::BTreeMap;

use cofit_core::LedgerPosition;

use super::{ClaimSum, LedgerCopy, MAX_PAGE_BYTES, StoredEntry};
use crate::record::BATCH;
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
    /// The entries whose running count of published variants is wrong, with the right counts.
    pub(super) wrong_counts: Vec<(u64, i64)>,
    /// The scans whose claims do not match their batches.
    pub(super) wrong_claims: Vec<String>,
    pub(super) structural_damage: Vec<String>,
    /// A position that the sites have witnessed and the ledger lacks.
    pub missing_position: Option<LedgerPosition>,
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
        } else if !self.wrong_counts.is_empty() || !self.wrong_claims.is_empty() {
            problems.push(format!("its record of the published variants is damaged; {REPAIR}"));
        }
        problems.extend(self.structural_damage.iter().map(|damage| {
            format!("its database is damaged ({damage}); see \"Damage\" in docs/ledger.md")
        }));
        problems.extend(self.missing_position.map(rolled_back));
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
    let mut report = CheckReport::default();
    match fill(&mut report, copy).await {
        Err(LedgerError::Corrupt(damage)) => report.structural_damage.push(damage),
        result => result?,
    }
    Ok(report)
}

async fn fill(report: &mut CheckReport, copy: &LedgerCopy) -> Result<()> {
    report.structural_damage = copy.0.structural_damage().await?;
    report.missing_position = copy.missing_position().await?;
    let witnessed = copy.0.witnessed().await?;
    let (stored_claims, upto) = copy.0.claim_sums().await?;
    if witnessed > upto {
        report.structural_damage.push(format!("entry {witnessed} was witnessed, and is missing"));
    }

    let mut scans = BTreeMap::<String, (i64, ClaimSum)>::new();
    while report.head.sequence < upto {
        let page = copy.0.page(report.head.sequence, upto, MAX_PAGE_BYTES).await?;
        if page.is_empty() {
            return Err(LedgerError::Corrupt(format!("entry {upto} cannot be found")));
        }
        for StoredEntry { record, published } in page {
            let (before, sequence) = (report.head, record.position.sequence);
            if sequence <= before.sequence || sequence - before.sequence > u64::from(u16::MAX) {
                return Err(LedgerError::Corrupt(format!("entry {sequence} is out of order")));
            }
            report.damaged_entries.extend(before.sequence + 1..sequence);
            // After a damaged entry, the hash that this one should follow is not known.
            let follows = record.previous == before.hash
                || report.damaged_entries.last() == Some(&(sequence - 1));
            report.head = record.position;
            if !record.is_sound() || !follows {
                report.damaged_entries.push(sequence);
                continue;
            }
            let mut expected = 0;
            if let Some(scan) = record.content.name.clone().filter(|_| record.content.kind == BATCH)
            {
                let (count, claims) = scans.entry(scan).or_default();
                record.content.words().into_iter().for_each(|(word, bits)| claims.add(word, bits));
                *count += record.content.variant_count() as i64;
                expected = *count;
            }
            if published != expected {
                report.wrong_counts.push((sequence, expected));
            }
        }
    }

    let differs = |scan: &&String| {
        stored_claims.get(*scan).copied().unwrap_or_default()
            != scans.get(*scan).map(|&(_, claims)| claims).unwrap_or_default()
    };
    report.wrong_claims =
        scans.keys().chain(stored_claims.keys()).filter(differs).cloned().collect();
    report.wrong_claims.sort();
    report.wrong_claims.dedup();
    Ok(())
}
