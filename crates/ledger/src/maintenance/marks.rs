//! Marks a database that lacks its end, so that nobody takes it for the whole ledger.
//!
//! A mark is the name of a lease, and so is not copied with the entries. A coordinator's stays until
//! one leads with all that is published, or a repair adds entries. A restore's names the
//! backup's length and published position, and stays until a coordinator leads with that position, or
//! an approver gives it up. It also shows that the database's term does not date all of its entries.
//! A trigger copies each restore's mark to a second table, so that no damaged page takes it.
//!
//! A lease needs room, so on a full disk a coordinator's mark is the name of an empty file.

use std::collections::BTreeSet;
use std::time::Duration;

use cofit_core::LedgerPosition;

use super::LedgerCopy;
use crate::error::unless_damaged;
use crate::sqlite::{in_thread, set_file_mark};
use crate::{Ledger, LedgerError, Location, Result};

const RESTORE_PREFIX: &str = "restore/";
const STANDBY_MARK: &str = "behind";
/// The lease that a leader renews while another coordinator could take over with another database. Its holder
/// is the names of all coordinators, a line for each.
const LEADER_MARK: &str = "leading";
/// How often it is renewed. The value is a choice: a backup waits for one renewal.
pub const LEADER_MARK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a backup waits for that. The value is a choice: it outlasts an election.
const MAX_WAIT_FOR_LEADER: Duration = Duration::from_secs(20);
/// Begins the name of each lease by which a coordinator shows another that they use one database.
pub const SHARING_PREFIX: &str = "answer/";

/// Notes in a database that the sites have published entries which it lacks.
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn mark_as_behind(ledger: &dyn Ledger) -> Result<()> {
    match (ledger.lease(STANDBY_MARK, "standby", Duration::ZERO).await, ledger.location()) {
        (Err(LedgerError::DiskFull(_)), Some(Location::Directory(directory))) => {
            let directory = directory.to_owned();
            in_thread(move || set_file_mark(&directory, true)).await
        }
        (marked, _) => marked.map(drop),
    }
}

/// Undoes [`mark_as_behind`].
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn mark_as_current(ledger: &dyn Ledger) -> Result<()> {
    remove_mark(ledger, STANDBY_MARK).await.and(match ledger.location() {
        Some(Location::Directory(directory)) => {
            let directory = directory.to_owned();
            in_thread(move || set_file_mark(&directory, false)).await
        }
        _ => Ok(()),
    })
}

pub(super) async fn remove_mark(ledger: &dyn Ledger, name: &str) -> Result<()> {
    // Under its usual holder, a backup would find the mark until it is released.
    match ledger.lease(name, "leader", Duration::ZERO).await? {
        Some(mark) => ledger.release(&mark).await,
        None => Ok(()),
    }
}

/// Requires that no coordinator has found `copy` to be behind the sites.
///
/// # Errors
///
/// Returns [`LedgerError::Unsuitable`] if one has.
pub async fn require_current(copy: &LedgerCopy) -> Result<()> {
    let names = copy.lease_names("standby").await?;
    if names.iter().any(|name| name == STANDBY_MARK) || copy.has_file_mark()? {
        let reason = "this is a standby's database or was rolled back, and lacked published entries when \
                      a coordinator last used it; use the database of the coordinator that leads and \
                      serves";
        return Err(LedgerError::Unsuitable(reason.into()));
    }
    Ok(())
}

/// Notes that the coordinator of this database leads now, and that the other `coordinators` could take over.
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn renew_leader_mark(ledger: &dyn Ledger, coordinators: &[&str]) -> Result<()> {
    ledger.lease(LEADER_MARK, &coordinators.join("\n"), Duration::ZERO).await.map(drop)
}

/// Undoes [`renew_leader_mark`], once no other database can take this one's place.
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn remove_leader_mark(ledger: &dyn Ledger) -> Result<()> {
    remove_mark(ledger, LEADER_MARK).await
}

/// Returns whether `copy` is known to have all that is published: either no other database can have taken its
/// place, or its coordinator still leads. Finding that out can take some seconds.
///
/// # Errors
///
/// Fails if the database cannot be read.
pub async fn is_still_leading(copy: &LedgerCopy) -> Result<bool> {
    let (began, mut first) = (tokio::time::Instant::now(), None);
    while began.elapsed() < MAX_WAIT_FOR_LEADER {
        let leases = copy.0.held_leases().await?;
        let Some(mark) = leases.iter().find(|it| it.name == LEADER_MARK) else { return Ok(true) };
        let uses_it =
            |name| leases.iter().any(|it| it.holder == name && it.name.starts_with(SHARING_PREFIX));
        if mark.holder.lines().all(uses_it)
            || *first.get_or_insert(mark.renewed_ms) != mark.renewed_ms
        {
            return Ok(true);
        }
        tokio::time::sleep(LEADER_MARK_INTERVAL / 10).await;
    }
    Ok(false)
}

/// What a restore, a repair or a refill is to give a database.
#[derive(Default)]
pub struct RestoreMark {
    length: u64,
    published: LedgerPosition,
}

impl RestoreMark {
    /// The holder of each such mark's lease.
    pub(crate) const HOLDER: &str = "restore";

    /// Describes `backup`, even if its end is damaged.
    pub(super) async fn of(backup: &LedgerCopy) -> Result<Self> {
        // A backup that shows nothing had at least one entry.
        let first = LedgerPosition { sequence: 1, ..LedgerPosition::default() };
        let published = backup.published_end().await?.unwrap_or(first);
        let head = unless_damaged(backup.0.head().await)?.unwrap_or_default();
        let length = head.sequence.max(backup.recorded_end().await?.sequence);
        Ok(Self { length: length.max(published.sequence), published })
    }

    pub(super) fn ending_at(published: LedgerPosition) -> Self {
        Self { length: published.sequence, published }
    }

    /// Names a position that the log must pass through, and says nothing of the log's length.
    pub(super) fn passing(published: LedgerPosition) -> Self {
        Self { length: 0, published }
    }

    pub(super) fn published(&self) -> LedgerPosition {
        self.published
    }

    pub(crate) fn name(&self) -> String {
        let LedgerPosition { sequence, hash } = self.published;
        format!("{RESTORE_PREFIX}{}/{sequence}/{hash}", self.length)
    }

    fn parse(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(RESTORE_PREFIX)?.split('/');
        let (length, sequence) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let published = LedgerPosition { sequence, hash: parts.next()?.parse().ok()? };
        Some(Self { length, published })
    }

    /// Notes in `ledger` that it is not whole without these entries.
    ///
    /// # Errors
    ///
    /// Fails if the database cannot be written.
    pub async fn write(&self, ledger: &dyn Ledger) -> Result<()> {
        ledger.lease(&self.name(), Self::HOLDER, Duration::ZERO).await.map(drop)
    }

    pub(super) async fn all_in(copy: &LedgerCopy) -> Result<Vec<Self>> {
        let mut names = BTreeSet::new();
        for listed in [copy.lease_names(Self::HOLDER).await, copy.0.spare_marks().await] {
            names.extend(unless_damaged(listed)?.unwrap_or_default());
        }
        Ok(names.iter().filter_map(|name| Self::parse(name)).collect())
    }
}

/// Returns the most entries that any restore was to give `copy`.
pub(super) async fn restored_length(copy: &LedgerCopy) -> Result<u64> {
    Ok(RestoreMark::all_in(copy).await?.iter().map(|mark| mark.length).max().unwrap_or(0))
}

/// Says what `copy` lacks, if a restore into it has not finished.
pub(super) async fn unfinished_restore(copy: &LedgerCopy) -> Result<Option<String>> {
    let (length, head) = (restored_length(copy).await?, unless_damaged(copy.0.head().await)?);
    Ok(head.is_some_and(|head| head.sequence < length).then(|| {
        format!("a restore has not finished, so the backup's last entry, {length}, is missing (run it again)")
    }))
}

async fn restore_marks(ledger: &dyn Ledger) -> Result<Vec<RestoreMark>> {
    let Some(location) = ledger.location() else { return Ok(Vec::new()) };
    RestoreMark::all_in(&LedgerCopy::open_at(location).await?).await
}

/// Returns the newest published entry of each backup whose restore into `ledger` was begun.
///
/// # Errors
///
/// Fails if the database cannot be reached.
pub async fn restored_positions(ledger: &dyn Ledger) -> Result<Vec<LedgerPosition>> {
    Ok(restore_marks(ledger).await?.iter().map(|mark| mark.published).collect())
}

/// Forgets what any restore was to give `ledger`, once it leads with all of that, or an approver has
/// given up the rest.
///
/// # Errors
///
/// Fails if the database cannot be written.
pub async fn forget_restores(ledger: &dyn Ledger) -> Result<()> {
    for mark in restore_marks(ledger).await? {
        remove_mark(ledger, &mark.name()).await?;
    }
    Ok(())
}
