//! Moves a complete scan's rows to archives and back, at an approver's request.
//!
//! The approver writes and verifies the archives, and then signs their root. That is published once five
//! keepers have written the rows to archives of their own, and nothing is deleted before.
//! A database deletes its rows only while it knows that those archives still have them.
//! A recall is published too before any row comes back, so that nothing deletes it again, and
//! ends only when the keepers have every row. `journal/retirement.md` has the reasons.
//!
//! `requests` answers the approver, and this file keeps the state and makes the database follow it.

mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_ledger::{ArchiveStage, ArchiveStep, LedgerError};
use cofit_protocol::retirement::Retirement;
use cofit_protocol::{CharterChain, ScanId, Signed};
use serde::{Deserialize, Serialize};

use crate::Coordinator;
use crate::keepers::ArchiveCopies;
use crate::ledger_view::{LedgerView, ScanRegistry};

/// How often the database is compared with the steps that are published.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A step of a scan's rows. The ledger stores variants by index, so add new ones only at the end.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ArchiveEvent {
    /// An approver has retired a scan, or has verified its archives again.
    Retired(Arc<Signed<Retirement>>),
    /// The named approver has begun a recall, or the keepers have completed it.
    Recall(ScanId, ArchiveStep, String),
}

/// What the events say about a scan that has ever been retired.
#[derive(Clone)]
pub(crate) struct ArchiveState {
    step: ArchiveStep,
    /// The sequence number of the entry that made the step.
    since: u64,
    retirement: Arc<Signed<Retirement>>,
}

impl ArchiveState {
    /// Returns the archives, unless the rows are back from them.
    pub(crate) fn archives(&self) -> &[String] {
        match self.step.stage() {
            ArchiveStage::Recalled => &[],
            _ => &self.retirement.body.archives,
        }
    }
}

impl ScanRegistry {
    /// Takes a step, if it is the scan's next. A retirement must be signed by somebody who was ever an approver.
    pub(crate) fn apply_archive_event(
        &mut self,
        sequence: u64,
        event: ArchiveEvent,
        charter: &CharterChain,
    ) {
        match event {
            ArchiveEvent::Retired(retirement) => {
                let (scan, step) =
                    (retirement.body.scan.clone(), ArchiveStep(retirement.body.step));
                let was_approver =
                    |name| charter.editions().iter().any(|it| it.charter.is_approver(name));
                if self.retiring_step(&scan) == Some(step)
                    && retirement.past_analyst(charter).is_ok_and(was_approver)
                {
                    let renewed = self.archived.get(&scan).filter(|state| state.step == step);
                    let since = renewed.map_or(sequence, |state| state.since);
                    self.archived.insert(scan, ArchiveState { step, since, retirement });
                }
            }
            ArchiveEvent::Recall(scan, step, _) => {
                if let Some(state) = self.archived.get_mut(&scan)
                    && state.step.next() == step
                    && step.stage() != ArchiveStage::Retired
                {
                    (state.step, state.since) = (step, sequence);
                }
            }
        }
    }

    /// Returns the step that a scan's retirement or its renewal must name, unless a recall is unfinished.
    fn retiring_step(&self, scan: &ScanId) -> Option<ArchiveStep> {
        let Some(&ArchiveState { step, .. }) = self.archived.get(scan) else {
            return Some(ArchiveStep::default());
        };
        [step, step.next()].into_iter().find(|step| step.stage() == ArchiveStage::Retired)
    }

    /// Does the same, but lets a retirement follow an unfinished recall, which it first ends.
    fn offered_step(&self, scan: &ScanId) -> ArchiveStep {
        self.retiring_step(scan).unwrap_or_else(|| self.archived[scan].step.next().next())
    }
}

impl LedgerView {
    /// Returns the retirement by which a scan's rows may be deleted: it is published, and no recall has begun.
    pub(crate) fn retirement(&self, scan: &ScanId) -> Option<Arc<Signed<Retirement>>> {
        let step = self.registry.borrow().archived.get(scan)?.step;
        let state = self.published().registry.archived.get(scan)?.clone();
        (state.step == step && step.stage() == ArchiveStage::Retired).then_some(state.retirement)
    }

    /// Returns all scans that have such a retirement.
    pub(crate) fn retired_scans(&self) -> BTreeSet<String> {
        self.retired_steps().into_keys().map(|scan| scan.0).collect()
    }

    /// Returns the same scans, each with the step of that retirement.
    pub(crate) fn retired_steps(&self) -> BTreeMap<ScanId, ArchiveStep> {
        let scans = Vec::from_iter(self.registry.borrow().archived.keys().cloned());
        let step_of = |scan: &_| self.retirement(scan).map(|it| ArchiveStep(it.body.step));
        scans.into_iter().filter_map(|scan| step_of(&scan).map(|step| (scan, step))).collect()
    }

    /// Says where a scan's rows are, if the database may lack them.
    pub(crate) async fn retirement_notice(
        &self,
        scan: &ScanId,
    ) -> Result<Option<String>, LedgerError> {
        let state = self.registry.borrow().archived.get(scan).cloned();
        let Some(state) = state.filter(|state| !state.archives().is_empty()) else {
            return Ok(None);
        };
        // A coordinator that shares the database may have published it, and begun to delete.
        let is_in_force = state.step.stage() == ArchiveStage::Recalling
            || state.since <= self.watermark().await?;
        Ok(is_in_force.then(|| {
            format!(
                "the rows of scan {scan} are retired to the archives {}",
                state.archives().join(" and ")
            )
        }))
    }
}

impl Coordinator {
    /// Makes the database's bodies of `scan` follow its latest step, which must be published.
    pub(crate) async fn settle_bodies(&self, scan: &ScanId) -> Result<(), LedgerError> {
        let step = self.view.published().registry.archived.get(scan).map(|state| state.step);
        let Some(step) = step else { return Ok(()) };
        let settle = || self.view.ledger.settle_bodies(&scan.0, step, self.is_archived(scan, step));
        while !settle().await.map_err(|error| self.view.invalidate_if_corrupt(error))? {
            crate::pause::point("deleted-bodies", scan).await;
        }
        Ok(())
    }

    /// Returns whether the database's rows of `scan` may go. Those from a backup may be the last copy.
    fn is_archived(&self, scan: &ScanId, step: ArchiveStep) -> bool {
        self.keepers.archive_copies(scan, step) == ArchiveCopies::Enough
    }
}

/// Deletes the database's rows of each retired scan, and has those of each recalled one fetched. A standby does
/// so too. It never returns.
pub(crate) async fn settle_regularly(coordinator: Arc<Coordinator>) {
    let (view, mut settled) = (&coordinator.view, BTreeMap::new());
    loop {
        view.wait_for_sites_history().await;
        let resets = view.resets();
        let steps: Vec<_> = (view.published().registry.archived.iter())
            .map(|(scan, it)| (scan, (resets, it.step, coordinator.is_archived(scan, it.step))))
            .filter(|(scan, state)| settled.get(*scan) != Some(state))
            .map(|(scan, state)| (scan.clone(), state))
            .collect();
        for (scan, state) in steps {
            crate::pause::point("settle", &scan).await;
            // The archives' state must not have changed meanwhile.
            if coordinator.settle_bodies(&scan).await.is_ok()
                && coordinator.is_archived(&scan, state.1) == state.2
            {
                settled.insert(scan, state);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
