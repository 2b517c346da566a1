//! Reads a whole ledger, and finds every entry and every derived value that is damaged.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, LedgerPosition};

use super::lost_rows::lost_scans;
use super::marks::unfinished_restore;
use super::set_aside::{SetAside, set_aside_databases};
use super::walk::Walk;
use super::{LedgerCopy, require_current};
use crate::archive_step::LatestSteps;
use crate::claims::damaged_claims;
use crate::record::BATCH;
use crate::{ArchiveStage, ArchiveStep, BodyState, LedgerError, MissingBody, Result};

/// The most damaged entries that a message lists.
const MAX_LISTED_ENTRIES: usize = 20;
/// A check gives up after this many unreadable entries, since the head's number may be damaged.
const MAX_BROKEN_ENTRIES: usize = 1 << 12;

/// What [`check`] found.
#[derive(Default)]
pub struct CheckReport {
    /// The newest entry that was checked.
    pub head: LedgerPosition,
    /// The entries of the log that fail their hash or cannot be read.
    pub(super) broken_entries: Vec<u64>,
    /// The batches that are sound but for their rows.
    pub(super) missing_bodies: Vec<MissingBody>,
    /// The same for retired scans, whose rows may be absent.
    pub(super) retired_bodies: Vec<MissingBody>,
    /// The retired scans whose rows are absent because a backup has lost them.
    pub(super) lost_scans: BTreeSet<String>,
    /// The first damage that was found to anything but the entries.
    structural_damage: Option<String>,
    /// The batches that lack their body, or for which an earlier release stored no digest.
    pub(super) bodies_to_note: Vec<BodyState>,
    /// A sentence for each sign that other copies have published entries which this one lacks.
    left_behind: Vec<String>,
}

impl CheckReport {
    /// Returns the sequence numbers of the entries that are damaged or lack their rows, in order.
    pub fn damaged_entries(&self) -> Vec<u64> {
        let mut entries = self.broken_entries.clone();
        entries.extend(self.missing_bodies.iter().map(|body| body.sequence));
        entries.sort_unstable();
        entries
    }

    /// Returns every body that the database lacks, with those that it must have first.
    pub(super) fn absent_bodies(&self) -> Vec<MissingBody> {
        [&self.missing_bodies[..], &self.retired_bodies].concat()
    }

    /// Returns whether at most the rows of some batches are missing.
    pub(super) fn is_usable(&self) -> bool {
        self.broken_entries.is_empty() && self.structural_damage.is_none()
    }

    /// Returns a sentence for each kind of problem. A sound ledger has none.
    pub fn problems(&self) -> Vec<String> {
        let (damaged, mut problems) = (self.damaged_entries(), self.left_behind.clone());
        if !damaged.is_empty() {
            let listed = damaged.iter().take(MAX_LISTED_ENTRIES);
            let listed: Vec<_> = listed.map(|sequence| format!("entry {sequence}")).collect();
            let (count, listed) = (damaged.len(), listed.join(", "));
            problems.push(format!("{count} of its entries are damaged or missing ({listed})"));
        }
        problems.extend(self.lost_scans.iter().map(|scan| {
            format!(
                "the rows of retired scan {scan} were damaged in the backup, and are missing \
                 (recall the scan, make a backup, and retire it again)"
            )
        }));
        problems.extend(
            self.structural_damage.iter().map(|what| format!("its database is damaged ({what})")),
        );
        problems
    }

    /// Returns the head if the ledger is sound.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Corrupt`] with the [problems](Self::problems) otherwise.
    pub fn require_sound(&self) -> Result<LedgerPosition> {
        match self.problems().join("; ") {
            problems if problems.is_empty() => Ok(self.head),
            problems => Err(LedgerError::Corrupt(problems)),
        }
    }

    /// Turns a failure that damage has caused into `None`, and records it.
    fn unless_damaged<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        let Err(LedgerError::Corrupt(damage)) = result else { return result.map(Some) };
        self.structural_damage.get_or_insert(damage);
        Ok(None)
    }
}

/// Checks every entry against its hash and its neighbours, and all that is derived from the entries.
/// The ledger may be in use. It must also have all that any database which it replaced had published,
/// and all of any backup that was restored into it.
///
/// # Errors
///
/// Fails only if the database cannot be reached. Damage is described in the report.
pub async fn check(copy: &LedgerCopy) -> Result<CheckReport> {
    let mut report = check_database(copy).await?;
    let set_aside = report.unless_damaged(set_aside_databases(copy).await)?;
    report.left_behind = set_aside.iter().flatten().filter_map(SetAside::problem).collect();
    report.left_behind.extend(unfinished_restore(copy).await?);
    report.lost_scans = lost_scans(copy, &report.retired_bodies).await?;
    Ok(report)
}

/// Does what [`check`] does, for a database that is to stand for the whole ledger. An empty one does not,
/// nor a standby's that is behind, although neither is damaged.
///
/// # Errors
///
/// Fails as [`check`] does.
pub async fn check_complete(copy: &LedgerCopy) -> Result<CheckReport> {
    let mut report = check(copy).await?;
    match report.unless_damaged(require_current(copy).await) {
        Err(LedgerError::Unsuitable(reason)) => report.left_behind.push(reason),
        Err(error) => return Err(error),
        Ok(_) if report.head.sequence == 0 && report.is_usable() => {
            report.left_behind.push("it is empty".into())
        }
        Ok(_) => {}
    }
    Ok(report)
}

/// Does what [`check`] does, without looking at the databases that were set aside.
pub(super) async fn check_database(copy: &LedgerCopy) -> Result<CheckReport> {
    let mut report = CheckReport::default();
    report.unless_damaged(copy.0.check_structure().await)?;
    report.unless_damaged(copy.require_its_end().await)?;
    report.head = report.unless_damaged(copy.0.head().await)?.unwrap_or_default();
    let counts = check_entries(copy, &mut report).await?;
    for (scan, count) in counts {
        if !report.is_usable() {
            break;
        }
        let claims = copy.0.claims(&scan).await;
        // A ledger in use may have grown since its head was read.
        report.unless_damaged(claims.and_then(|claims| match claims.count() >= count {
            true => claims.verify(&scan),
            false => Err(damaged_claims(&scan)),
        }))?;
    }
    Ok(report)
}

/// Verifies the chain up to the report's head, and returns each scan's count of variants.
async fn check_entries(
    copy: &LedgerCopy,
    report: &mut CheckReport,
) -> Result<BTreeMap<String, u64>> {
    let (mut walk, mut counts) = (Walk::new(copy, report.head.sequence), BTreeMap::new());
    let (mut previous, mut steps) = (Some(Digest::default()), LatestSteps::default());
    for sequence in 1..=report.head.sequence {
        let record = walk.record(sequence).await?;
        let record = record.filter(|record| previous.is_none_or(|hash| hash == record.previous));
        previous = record.as_ref().map(|record| record.position.hash);
        let Some(record) = record else {
            report.broken_entries.push(sequence);
            if report.broken_entries.len() == MAX_BROKEN_ENTRIES {
                break;
            }
            continue;
        };
        steps.note(&record);
        let Some(scan) = record.name().filter(|_| record.content.kind == BATCH) else { continue };
        let missing = record.missing_body();
        if missing.is_some() || record.content.body_digest.is_none() {
            report.bodies_to_note.push(record.body_state()?);
        }
        report.missing_bodies.extend(missing);
        let count = counts.entry(scan.to_owned()).or_default();
        *count += record.content.variant_count();
        if *count != record.published && report.is_usable() {
            report.unless_damaged::<()>(Err(damaged_claims(scan)))?;
        }
    }
    excuse_archived_rows(copy, report, steps).await?;
    Ok(counts)
}

/// Takes out of `report` the missing bodies that are in archives, given the `steps` up to its head.
async fn excuse_archived_rows(
    copy: &LedgerCopy,
    report: &mut CheckReport,
    mut steps: LatestSteps,
) -> Result<()> {
    if report.missing_bodies.iter().any(|body| !steps.excuse(&body.scan)) && report.is_usable() {
        // A ledger in use may have retired a scan since its head was read.
        let head = report.unless_damaged(copy.0.head().await)?.unwrap_or_default().sequence;
        let mut walk = Walk::new(copy, head);
        for sequence in report.head.sequence + 1..=head {
            let Some(record) = walk.record(sequence).await? else { break };
            if ArchiveStep::of(&record).is_some_and(|it| it.1.stage() == ArchiveStage::Retired) {
                steps.note(&record);
            }
        }
    }
    // Rows that are there but damaged are no deletion, and may be what a backup is kept for.
    let damaged = report.bodies_to_note.iter().filter(|it| it.stored_bytes > 0);
    let damaged = BTreeSet::from_iter(damaged.map(|it| it.position.sequence));
    let is_excused =
        |body: &mut MissingBody| steps.excuse(&body.scan) && !damaged.contains(&body.sequence);
    let excused = report.missing_bodies.extract_if(.., is_excused);
    report.retired_bodies = excused.collect();
    let excused = Vec::from_iter(report.retired_bodies.iter().map(|body| body.sequence));
    report.bodies_to_note.retain(|body| excused.binary_search(&body.position.sequence).is_err());
    Ok(())
}
