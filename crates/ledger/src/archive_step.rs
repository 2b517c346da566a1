//! Names the events by which a scan's rows go to archives and come back.
//!
//! Each has a key with its number, so the log itself says which bodies a database may lack. A check, a
//! backup and a standby then all agree on that, with no state beside the hashed entries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::record::EVENT;
use crate::{Ledger, LedgerRecord, RecordFilter, Result};

const KEY_PREFIX: &str = "archive/";
/// The most bodies that one commit deletes, so that other writes do not wait long. They take up to 25 MB.
pub(crate) const MAX_DELETED_BODIES: usize = 64;
const MAX_PAGE_BYTES: usize = 8 << 20;

/// The number of one of a scan's moves, counted from 0. They go through the [`ArchiveStage`]s in turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveStep(pub u64);

/// Where a scan's rows are after an [`ArchiveStep`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveStage {
    /// They are in archives, and every other copy may be deleted.
    Retired,
    /// They are on their way back, and no copy may be deleted.
    Recalling,
    /// Their keepers have them again.
    Recalled,
}

impl ArchiveStep {
    /// Returns where the rows are after this step.
    pub fn stage(self) -> ArchiveStage {
        [ArchiveStage::Retired, ArchiveStage::Recalling, ArchiveStage::Recalled]
            [(self.0 % 3) as usize]
    }

    /// Returns the step that follows this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns the key that this step's event must have.
    pub fn key(self, scan: &str) -> String {
        format!("{KEY_PREFIX}{scan}/{}", self.0)
    }

    /// Returns the scan and the step of a record that is such an event.
    pub(crate) fn of(record: &LedgerRecord) -> Option<(&str, Self)> {
        let key = record.name().filter(|_| record.content.kind == EVENT)?;
        let (scan, number) = key.strip_prefix(KEY_PREFIX)?.rsplit_once('/')?;
        Some((scan, Self(number.parse().ok()?)))
    }
}

/// Each scan's latest step, among the records that have been shown in order.
#[derive(Default)]
pub(crate) struct LatestSteps(BTreeMap<String, ArchiveStep>);

impl LatestSteps {
    /// Reads all of a ledger's events.
    pub(crate) async fn read(ledger: &dyn Ledger) -> Result<Self> {
        let (mut steps, mut after) = (Self::default(), 0);
        loop {
            let page =
                ledger.records(RecordFilter::Events, after, u64::MAX, MAX_PAGE_BYTES).await?;
            let Some(last) = page.last() else { return Ok(steps) };
            after = last.position.sequence.max(after + 1);
            page.iter().for_each(|record| steps.note(record));
        }
    }

    pub(crate) fn note(&mut self, record: &LedgerRecord) {
        self.0.extend(ArchiveStep::of(record).map(|(scan, step)| (scan.into(), step)));
    }

    pub(crate) fn get(&self, scan: &str) -> Option<ArchiveStep> {
        self.0.get(scan).copied()
    }

    /// Returns whether a sound database may lack the rows of `scan`.
    pub(crate) fn excuse(&self, scan: &str) -> bool {
        self.get(scan).is_some_and(|step| step.stage() != ArchiveStage::Recalled)
    }
}
