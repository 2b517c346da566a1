//! Decides where the published part of a copy ends, which its own head cannot show.
//!
//! Damage can move the head back to an earlier entry that is sound. So the furthest evidence that can be
//! read counts: the watermark, a backup's record of its end, or the mark of a restore. The watermark has no
//! hash, and gives way only if something else shows that the head is the end. If it cannot be read, every
//! entry of which there is a trace counts as published.

use cofit_core::{Digest, LedgerPosition};

use super::LedgerCopy;
use super::marks::RestoreMark;
use crate::error::unless_damaged;
use crate::{Ledger, LedgerError, LedgerRecord, Result};

/// Returns whether only the number of a published position is known, since its entry cannot be read.
/// Any ledger of that length then counts as having it.
pub fn lacks_hash(position: LedgerPosition) -> bool {
    position.sequence > 0 && position.hash == Digest::default()
}

impl LedgerCopy {
    /// Returns the newest position that the copy had published, or `None` if nothing shows that. It
    /// may be beyond the head, and may [lack its hash](lacks_hash).
    pub(super) async fn published_end(&self) -> Result<Option<LedgerPosition>> {
        // The head is read last, since a ledger in use grows.
        let watermark = unless_damaged(self.0.witnessed().await)?;
        let recorded = self.recorded_end().await?;
        let marks = RestoreMark::all_in(self).await?;
        let listed = match watermark {
            None => unless_damaged(self.0.last_listed().await)?,
            Some(_) => None,
        };
        let head = unless_damaged(self.0.head().await)?;
        let own = match (watermark, head) {
            (None, _) => head.map(|head| match listed.filter(|&it| it > head.sequence) {
                Some(sequence) => LedgerPosition { sequence, hash: Digest::default() },
                None => head,
            }),
            (Some(watermark), Some(head)) if self.refutes(watermark, head, recorded).await? => {
                Some(head)
            }
            (Some(0), _) => Some(LedgerPosition::default()),
            (Some(sequence), _) => {
                let record = self.record(sequence).await?;
                let record = record.filter(LedgerRecord::is_sound_without_body);
                let record = record.filter(|it| it.position.sequence == sequence);
                let hash = record.map(|it| it.position.hash).unwrap_or_default();
                Some(LedgerPosition { sequence, hash })
            }
        };
        // Copying stops a watermark at the head, so only a lower one shows that the rest is unpublished.
        let length = head.unwrap_or_default().sequence;
        let recorded = watermark.is_none_or(|it| it >= length).then_some(recorded);
        let meant = marks.iter().map(RestoreMark::published).chain(recorded);
        let ends = own.into_iter().chain(meant.filter(|it| it.sequence > length));
        Ok(ends.max_by_key(|it| (it.sequence, !lacks_hash(*it))))
    }

    /// Returns the position at which a backup was recorded to end, unless that record is damaged.
    pub(super) async fn recorded_end(&self) -> Result<LedgerPosition> {
        let recorded = unless_damaged(self.0.recorded_head().await)?.unwrap_or_default();
        // The hash outweighs the number.
        let head = unless_damaged(self.0.head().await)?.filter(|head| head.hash == recorded.hash);
        Ok(head.filter(|head| (1..recorded.sequence).contains(&head.sequence)).unwrap_or(recorded))
    }

    /// Returns whether a watermark beyond the head is itself what is damaged. The indices must agree that no
    /// entry is lost, and the head must be the recorded end or differ from the watermark in one bit.
    async fn refutes(
        &self,
        watermark: u64,
        head: LedgerPosition,
        recorded: LedgerPosition,
    ) -> Result<bool> {
        Ok(watermark > head.sequence
            && (head == recorded && head.sequence > 0
                || (watermark ^ head.sequence).is_power_of_two())
            && self.0.notices_lost_rows()
            && unless_damaged(self.0.check_structure().await)?.is_some())
    }

    /// Returns whether the sites' log, which ends at `best`, shows together with the copy's structure that
    /// no entry is lost. Only indices that notice lost rows allow for an unpublished tail.
    pub(super) async fn agrees_with_sites(&self, best: LedgerPosition) -> bool {
        let has_tail = self.0.notices_lost_rows() && self.contains(best).await == Ok(true);
        best.sequence > 0
            && (has_tail || self.0.head().await == Ok(best))
            && self.0.check_structure().await.is_ok()
    }

    /// Returns the published end, if the copy has lost that entry.
    pub(super) async fn lost_end(&self) -> Result<Option<LedgerPosition>> {
        let end = self.published_end().await?;
        let head = unless_damaged(self.0.head().await)?.unwrap_or_default();
        Ok(end.filter(|&end| lacks_hash(end) || end.sequence > head.sequence))
    }

    /// Says that a published entry is missing, if the copy ends before its own watermark.
    pub(super) async fn missing_end(&self) -> Result<Option<LedgerError>> {
        // The head is read last, since a ledger in use grows.
        let watermark = self.0.witnessed().await?;
        let is_missing = watermark > self.0.head().await?.sequence;
        Ok(is_missing
            .then(|| LedgerError::damaged(format!("the published entry {watermark} is missing"))))
    }

    /// Fails if the copy ends before its own watermark, or before the end that a backup recorded.
    pub(super) async fn require_its_end(&self) -> Result<()> {
        self.missing_end().await?.map_or(Ok(()), Err)?;
        let recorded = self.0.recorded_head().await?;
        let is_there = match lacks_hash(recorded) {
            true => self.0.head().await?.sequence >= recorded.sequence,
            false => recorded.sequence == 0 || self.contains(recorded).await?,
        };
        if is_there {
            return Ok(());
        }
        let entry = recorded.sequence;
        Err(LedgerError::damaged(format!("the backup's last entry, {entry}, is missing")))
    }
}

/// Returns the damage, if `ledger` can be read but ends before its own watermark. Nobody may lead with it
/// then, or the sites would take its head for the end. A tail beyond their log, which ends at `best`, is
/// given to them first if only the watermark is damaged.
///
/// # Errors
///
/// Fails if the database cannot be reached.
pub async fn missing_end(ledger: &dyn Ledger, best: LedgerPosition) -> Result<Option<LedgerError>> {
    let Some(location) = ledger.location() else { return Ok(None) };
    let copy = LedgerCopy::open_at(location).await?;
    let Some(damage) = unless_damaged(copy.missing_end().await)?.flatten() else { return Ok(None) };
    let may_lead = copy.0.head().await != Ok(best) && copy.agrees_with_sites(best).await;
    Ok((!may_lead).then_some(damage))
}
