//! Keeps, in a ledger that was rolled back, a note of the positions that it lacks.
//!
//! Such a ledger is consistent in itself, so checks, backups and starting coordinators depend on
//! the note. It is stored as the holder of a lease because it must not extend the chain, or the
//! missing entries could not be restored.

use std::collections::BTreeSet;
use std::time::Duration;

use cofit_core::{Digest, LedgerPosition};

use super::LedgerCopy;
use crate::{Ledger, LedgerError, Result};

/// The leases that hold the note. A new note is written to one before the old is removed from the
/// other, so that a crash cannot lose both.
pub(crate) const NOTE_LEASES: [&str; 2] = ["rolled back", "rolled back, too"];
/// The name under which a note is listed among the leases while a full disk has no room for it.
pub(crate) const PENDING_NOTE: &str = "rolled back, pending";
/// How long a lease lasts that holds a note.
pub const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);

/// A position that somebody has seen in the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeenPosition {
    /// The entry and its hash.
    pub position: LedgerPosition,
    /// The ledger's generation at the time. Notes up to release 0.2.0 lack it, and read as zero.
    pub generation: u64,
    /// The public key that signed the position. It is empty if a coordinator saw the entry itself.
    pub signer: String,
}

impl SeenPosition {
    fn text(&self) -> String {
        let Self { position: LedgerPosition { sequence, hash }, generation, signer } = self;
        format!("{sequence}/{hash}/{generation}/{signer}")
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.splitn(4, '/');
        let sequence = parts.next()?.parse().ok()?;
        let hash = Digest(*blake3::Hash::from_hex(parts.next()?).ok()?.as_bytes());
        let generation = parts.next().unwrap_or("0").parse().ok()?;
        let signer = parts.next().unwrap_or_default().into();
        Some(Self { position: LedgerPosition { sequence, hash }, generation, signer })
    }
}

/// Decodes a lease's name and holder. Damaged text is replaced, so that it hides no other lease.
/// Only in the note of a rollback is it an error, since that ledger must not be served.
pub(crate) fn read_lease(name: &[u8], holder: &[u8]) -> Result<(String, String)> {
    let name = String::from_utf8_lossy(name);
    if NOTE_LEASES.contains(&&*name) && str::from_utf8(holder).is_err() {
        return Err(LedgerError::damaged("its note of a rollback cannot be read"));
    }
    Ok((name.into_owned(), String::from_utf8_lossy(holder).into_owned()))
}

async fn note_leases(ledger: &dyn Ledger) -> Result<Vec<(String, String)>> {
    let mut leases = ledger.leases().await?;
    leases.retain(|(name, _)| NOTE_LEASES.contains(&name.as_str()));
    Ok(leases)
}

/// Returns the positions that are noted in `ledger` as missing. It may have regained them since.
///
/// # Errors
///
/// Fails if the ledger cannot be read.
pub async fn noted_positions(ledger: &dyn Ledger) -> Result<Vec<SeenPosition>> {
    Ok(positions_in_leases(&ledger.leases().await?))
}

/// Does what [`noted_positions`] does, with the result of [`Ledger::leases`].
pub fn positions_in_leases(leases: &[(String, String)]) -> Vec<SeenPosition> {
    let is_note = |name: &str| NOTE_LEASES.contains(&name) || name == PENDING_NOTE;
    let notes = leases.iter().filter(|(name, _)| is_note(name));
    notes.flat_map(|(_, holder)| holder.split(' ')).filter_map(SeenPosition::parse).collect()
}

/// Replaces the note in `ledger` by one of these positions, or removes it if there are none.
///
/// # Errors
///
/// Fails if the ledger cannot be written, or if another process is changing the note.
pub async fn note_rollback(ledger: &dyn Ledger, missing: &[SeenPosition]) -> Result<()> {
    let words: BTreeSet<_> = missing.iter().map(SeenPosition::text).collect();
    let wanted = Vec::from_iter(words).join(" ");
    let mut outdated = note_leases(ledger).await?;
    let is_written = wanted.is_empty() || outdated.iter().any(|(_, holder)| *holder == wanted);
    outdated.retain(|(_, holder)| *holder != wanted);
    if !is_written {
        if let [_, (name, holder)] = &outdated[..] {
            release(ledger, name, holder).await?;
            outdated.pop();
        }
        let is_first_taken = outdated.iter().any(|(name, _)| name == NOTE_LEASES[0]);
        let lease = ledger.lease(NOTE_LEASES[usize::from(is_first_taken)], &wanted, CENTURY);
        let busy = || LedgerError::Unavailable("its note of a rollback is being changed".into());
        lease.await?.ok_or_else(busy)?;
    }
    for (name, holder) in &outdated {
        release(ledger, name, holder).await?;
    }
    Ok(())
}

async fn release(ledger: &dyn Ledger, name: &str, holder: &str) -> Result<()> {
    match ledger.lease(name, holder, CENTURY).await? {
        Some(lease) => ledger.release(&lease).await,
        None => Ok(()),
    }
}

impl LedgerCopy {
    async fn missing_positions(&self) -> Result<Vec<SeenPosition>> {
        let mut missing = Vec::new();
        for name in NOTE_LEASES {
            let holders = self.0.lease_holders(name).await?.join(" ");
            for seen in Vec::from_iter(holders.split(' ').filter_map(SeenPosition::parse)) {
                if !self.contains(seen.position).await? {
                    missing.push(seen);
                }
            }
        }
        Ok(missing)
    }

    /// Returns the newest position that this copy lacks, of those that are noted in it. A damaged
    /// entry in a position's place is not a rollback, and is reported as damage.
    pub(super) async fn missing_position(&self) -> Result<Option<LedgerPosition>> {
        let mut missing = Vec::new();
        for SeenPosition { position, .. } in self.missing_positions().await? {
            if position.sequence > self.0.head().await?.sequence
                || self.entry(position.sequence).await?.record.is_sound()
            {
                missing.push(position);
            }
        }
        Ok(missing.into_iter().max_by_key(|position| position.sequence))
    }

    /// Adds this copy's note to that of `target`, which is about to receive its entries.
    pub(super) async fn copy_note_to(&self, target: &dyn Ledger) -> Result<()> {
        let mut missing = match self.missing_positions().await {
            // Damage to the table of leases must not leave the entries without a copy.
            Err(LedgerError::Corrupt(_)) => return Ok(()),
            Ok(missing) if missing.is_empty() => return Ok(()),
            missing => missing?,
        };
        missing.extend(noted_positions(target).await?);
        note_rollback(target, &missing).await
    }

    /// Removes the note from `backup` if this ledger has none, and has grown past the backup's
    /// head. A ledger with a note grows only once a coordinator has settled the note.
    pub(super) async fn clear_settled_note(&self, backup: &dyn Ledger) -> Result<()> {
        if !noted_positions(backup).await?.is_empty()
            && self.0.head().await?.sequence > backup.head().await?.sequence
            && self.missing_positions().await?.is_empty()
        {
            note_rollback(backup, &[]).await?;
        }
        Ok(())
    }
}
