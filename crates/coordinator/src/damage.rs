//! Keeps a coordinator's answers true while entries of its ledger are damaged.

use std::collections::BTreeMap;

use cofit_core::LedgerPosition;
use cofit_ledger::{Entry, LedgerError, LedgerRecord, RecordFilter};
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_protocol::{Certified, CharterChain, Plan, keys};

use crate::evidence::Finding;
use crate::ledger_view::{LedgerView, RegisteredScan};
use crate::lock;

pub(crate) fn damaged_event(sequence: u64) -> LedgerError {
    LedgerError::Corrupt(format!(
        "entry {sequence} does not match its hash. Published results are served, but no scan runs \
         until `cofit ledger repair` has replaced it"
    ))
}

impl LedgerView {
    /// Returns an event's body, which may be recovered from a record with one flipped bit. Any
    /// damage is noted.
    pub(crate) async fn event_body(&self, record: LedgerRecord) -> Option<Vec<u8>> {
        if record.is_sound() {
            return record.into_body();
        }
        let sequence = record.position.sequence;
        tracing::error!("{}", damaged_event(sequence));
        lock(&self.damaged_event).get_or_insert(sequence);
        let key = record.name().unwrap_or_default().to_owned();
        let corrected = tokio::task::spawn_blocking(move || record.corrected()).await;
        match corrected.ok().flatten().map(LedgerRecord::into_entry) {
            Some(Entry::Event { body, .. }) => return Some(body),
            Some(_) => {}
            None => {
                lock(&self.skipped_event).get_or_insert(sequence);
                lock(&self.skipped_events).insert(sequence);
                lock(&self.recorded_charter).read_skipped_key(&key);
            }
        }
        None
    }

    /// Returns whether an event was damaged, and has been repaired since.
    pub(crate) async fn is_event_repaired(&self) -> bool {
        let Some(sequence) = *lock(&self.damaged_event) else { return false };
        self.ledger.events(sequence - 1, sequence).await.is_ok()
    }

    /// Returns whether the registry lacks no event. The answer holds for a registry that was
    /// borrowed before the call.
    pub(crate) fn has_every_event(&self) -> bool {
        lock(&self.skipped_event).is_none()
    }

    /// Fails if an event was skipped. It guards the requests that would have the sites act, or be
    /// confirmed, on a registry that may be wrong.
    pub(crate) fn require_every_event(&self) -> Result<(), LedgerError> {
        lock(&self.skipped_event).map_or(Ok(()), |sequence| Err(damaged_event(sequence)))
    }

    /// Says why `charter` may lack a revocation, if the ledger has a later edition that is unreadable.
    pub(crate) fn doubt_of_charter(&self, charter: &CharterChain) -> Option<String> {
        let doubt = self.doubt("the coordinator lacks the newest edition of the charter")?;
        let is_named = lock(&self.recorded_charter).is_ahead_of(charter);
        (is_named || self.has_note_ahead_of(charter)).then_some(doubt)
    }

    /// Says that `what` may be wrong, if an event was skipped.
    pub(crate) fn doubt(&self, what: &str) -> Option<String> {
        let sequence = (*lock(&self.skipped_event))?;
        Some(format!(
            "{what}, because entry {sequence} of the ledger is damaged; ask the coordinator's \
             operator to run `cofit ledger repair`"
        ))
    }

    /// Looks for a position in the ledger, also where its entry is damaged.
    ///
    /// The first sound entry from there on decides. The next entry names the position's hash. A
    /// later one cannot, but shows that the ledger went on, if the sites have witnessed it.
    pub(crate) async fn find(&self, position: LedgerPosition) -> Result<Finding, LedgerError> {
        let otherwise = match self.ledger.contains(position).await {
            Ok(true) => return Ok(Finding::Present),
            Ok(false) => Ok(Finding::Missing),
            Err(error @ LedgerError::Corrupt(_)) => Err(error),
            Err(error) => return Err(error),
        };
        let head = self.ledger.head().await?.sequence;
        // New entries would follow the stored hash of the newest, so that must be repaired first.
        if position.sequence >= head {
            return otherwise;
        }
        for sequence in position.sequence.max(1)..=head {
            let read = self.ledger.records(RecordFilter::Everything, sequence - 1, sequence, 0);
            let record = match read.await {
                Err(LedgerError::Corrupt(_)) => None,
                records => records?.pop().filter(LedgerRecord::is_sound),
            };
            let Some(record) = record else { continue };
            return match sequence - position.sequence {
                0 if record.position == position => Ok(Finding::Present),
                1 if record.previous == position.hash => Ok(Finding::Present),
                2.. if sequence <= self.ledger.witnessed().await? => Ok(Finding::Unreadable),
                _ => otherwise,
            };
        }
        otherwise
    }

    /// Makes the ledger invalid if this entry is there but damaged, which is not a rollback.
    pub(crate) async fn require_sound_entry(&self, sequence: u64) -> Result<(), LedgerError> {
        let after = sequence.saturating_sub(1);
        let records = self.ledger.records(RecordFilter::Everything, after, sequence, 0).await?;
        if records.iter().all(LedgerRecord::is_sound) {
            return Ok(());
        }
        Err(self.invalidate_if_corrupt(LedgerError::Corrupt(format!(
            "entry {sequence}, which a site or an analyst remembers, is damaged; try `cofit ledger \
             repair` first"
        ))))
    }

    async fn damaged_record(&self, sequence: u64) -> Result<Option<LedgerRecord>, LedgerError> {
        let after = sequence.saturating_sub(1);
        let mut read = self.ledger.records(RecordFilter::Everything, after, sequence, 0).await?;
        Ok(read.pop().filter(|record| !record.is_sound()))
    }

    /// Fails if one bit of the newest hash is flipped, since neither the sites nor a new entry may take
    /// that hash up. After other damage to that entry, it notes that the hash may be wrong.
    pub(crate) async fn inspect_first_head(&self, head: LedgerPosition) -> Result<(), LedgerError> {
        let damaged = self.damaged_record(head.sequence).await?;
        *lock(&self.doubtful_head) = damaged.as_ref().map(|_| head);
        if damaged.is_some_and(|record| record.has_flipped_hash()) {
            return Err(LedgerError::Corrupt(format!(
                "the hash of entry {} is damaged; try `cofit ledger repair` first",
                head.sequence
            )));
        }
        Ok(())
    }

    /// Returns whether `head` was read from a damaged entry, and so is no evidence of a rollback.
    pub(crate) fn is_doubtful_head(&self, head: LedgerPosition) -> bool {
        *lock(&self.doubtful_head) == Some(head)
    }

    /// Returns the number of the newest entry if it is damaged, and a repair needs no backup. An
    /// entry that followed its wrong hash would make the damage permanent.
    pub(crate) async fn repairable_head(&self) -> Result<Option<u64>, LedgerError> {
        let head = self.ledger.head().await?.sequence;
        let Some(record) = self.damaged_record(head).await? else { return Ok(None) };
        let corrected = tokio::task::spawn_blocking(move || record.corrected()).await;
        Ok(corrected.ok().flatten().map(|_| head))
    }

    /// Adds the plans of a scan whose announcing events may have been skipped.
    pub(crate) async fn add_unannounced_plans(
        &self,
        scan: &mut RegisteredScan,
        charter: &CharterChain,
    ) -> Result<(), LedgerError> {
        let skipped = lock(&self.skipped_events).clone();
        if skipped.is_empty() {
            return Ok(());
        }
        let mut candidates = scan.site_sets.clone();
        candidates.push(scan.request.body.sites.clone());
        // A plan is appended together with its event, and just before it.
        for event in skipped.into_iter().filter(|&event| event > scan.submitted + 1) {
            let before = self.ledger.records(RecordFilter::Everything, event - 2, event - 1, 0);
            let before = match before.await {
                Err(LedgerError::Corrupt(_)) => None,
                records => records?.pop().filter(LedgerRecord::is_sound),
            };
            if let Some(Entry::Document { body, .. }) = before.map(LedgerRecord::into_entry)
                && let Ok(plan) = Certified::<Plan>::from_bytes(&body)
            {
                candidates.extend(plan.verify_outline(charter).map(|plan| plan.sites));
            }
        }
        // Of two plans that contradict each other the older counts, so they keep the ledger's order.
        let mut plans = BTreeMap::new();
        for sites in candidates {
            let key = RecordFilter::Document(keys::plan(&scan.id, &sites));
            match self.ledger.records(key, 0, u64::MAX, 0).await?.first() {
                Some(record) => drop(plans.insert(record.position.sequence, sites)),
                // The reader then reports the lost plan.
                None if scan.site_sets.contains(&sites) => return Ok(()),
                None => {}
            }
        }
        scan.site_sets = plans.into_values().collect();
        Ok(())
    }

    /// Returns whether a batch may be lost that the scan's count does not cover, as when a stopped
    /// scan's claims show one that cannot be found. No count covers the loss of the newest batch.
    pub(crate) async fn may_lack_rows(&self, status: &ScanStatus) -> Result<bool, LedgerError> {
        if status.state == ScanState::Complete {
            return Ok(false);
        }
        // A skipped entry may have been a batch, and a copy of the ledger has no claims for that.
        if lock(&self.skipped_event).is_some() && status.published < status.variants {
            return Ok(true);
        }
        if !status.state.has_ended() {
            return Ok(false);
        }
        match self.ledger.published(&status.id.0).await {
            Err(LedgerError::Corrupt(_)) => Ok(true),
            result => result.map(|_| false),
        }
    }
}
