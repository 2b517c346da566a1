//! Checks the database of a running coordinator in the background.
//!
//! A check of the whole database cannot be resumed. So a long one leaves a mark until it ends, and whoever
//! finds that mark first verifies the entries and their rows in parts, with a mark after each part.

use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;

use super::LedgerCopy;
use super::check::check_database;
use super::marks::remove_mark;
use super::set_aside::delete_replaced;
use super::walk::{MAX_PAGE_ENTRIES, Walk};
use crate::archive_step::LatestSteps;
use crate::error::unless_damaged;
use crate::{Ledger, LedgerError, Result};

/// How long a check runs before it leaves its mark. The value is a choice: a small ledger is not written to.
const MAX_UNMARKED_TIME: Duration = Duration::from_secs(10);
/// The number of parts into which the log is divided. The value is a choice: each leaves a row in `leases`.
const PARTS: u64 = 256;
const HOLDER: &str = "scrub";

/// Checks the database of a ledger that is in use, and marks damaged bodies as missing. It
/// also stores the digests that an earlier release left out, and deletes the databases that this one
/// has replaced. It returns whether that deletion has to wait for missing rows.
///
/// # Errors
///
/// Returns [`LedgerError::Corrupt`] if anything but the rows of batches is damaged.
pub async fn scrub(ledger: &dyn Ledger) -> Result<bool> {
    let Some(location) = ledger.location() else { return Ok(false) };
    let copy = LedgerCopy::open_at(location).await?;
    let set_aside = copy.set_aside_names().await?;
    let interrupted = Progress::read(&copy).await?;
    if let Some(progress) = interrupted {
        progress.check_rest(ledger, &copy).await?;
    }
    let (mut whole, mut is_marked) = (pin!(check_database(&copy)), interrupted.is_some());
    let mut report = match timeout(MAX_UNMARKED_TIME, &mut whole).await {
        Ok(report) => report?,
        Err(_) => {
            is_marked = true;
            unless_full(Progress(0).write(ledger).await)?;
            whole.await?
        }
    };
    if !report.is_usable() {
        // The database may have been set aside meanwhile, or a read may have failed only once.
        report = check_database(&LedgerCopy::open_at(location).await?).await?;
    }
    if !report.is_usable() {
        report.require_sound()?;
    }
    for bodies in report.bodies_to_note.chunks(MAX_PAGE_ENTRIES) {
        ledger.note_bodies(bodies.to_vec()).await?;
    }
    if is_marked {
        unless_full(remove_mark(ledger, &Progress(0).name()).await)?;
    }
    if set_aside.len() < 2 {
        return Ok(false);
    }
    let lacks_rows = !report.missing_bodies.is_empty();
    if !lacks_rows
        && let Err(error) = delete_replaced(&copy, &set_aside, &report.retired_bodies).await
    {
        tracing::warn!("cannot delete a database that was set aside: {error}");
    }
    Ok(lacks_rows)
}

/// How many parts of the log have been verified since a whole check was interrupted.
#[derive(Clone, Copy)]
struct Progress(u64);

impl Progress {
    fn name(self) -> String {
        format!("{HOLDER}/{}", self.0)
    }

    async fn read(copy: &LedgerCopy) -> Result<Option<Self>> {
        let names = unless_damaged(copy.lease_names(HOLDER).await)?.unwrap_or_default();
        let parts = names.iter().filter_map(|name| name.split_once('/')?.1.parse().ok());
        Ok(parts.filter(|&part| part < PARTS).max().map(Self))
    }

    async fn write(self, ledger: &dyn Ledger) -> Result<()> {
        ledger.lease(&self.name(), HOLDER, Duration::ZERO).await.map(drop)
    }

    /// Verifies the remaining parts, and leaves the mark of the first for the whole check that follows.
    async fn check_rest(self, ledger: &dyn Ledger, copy: &LedgerCopy) -> Result<()> {
        let published = ledger.witnessed().await?.min(copy.0.head().await?.sequence);
        let (steps, size) = (LatestSteps::read(ledger).await?, published.div_ceil(PARTS));
        for part in self.0..PARTS {
            let range = (part * size, published.min((part + 1) * size));
            // A read may have failed only once.
            if unless_damaged(check_part(ledger, copy, range, &steps).await)?.is_none() {
                check_part(ledger, copy, range, &steps).await?;
            }
            unless_full(Self((part + 1) % PARTS).write(ledger).await)?;
            unless_full(remove_mark(ledger, &Self(part).name()).await)?;
        }
        Ok(())
    }
}

/// Verifies the entries with `after < sequence <= upto`, and marks their damaged bodies as missing.
async fn check_part(
    ledger: &dyn Ledger,
    copy: &LedgerCopy,
    (after, upto): (u64, u64),
    steps: &LatestSteps,
) -> Result<()> {
    let mut walk = Walk::new(copy, upto);
    for sequence in after + 1..=upto {
        let record = walk.record(sequence).await?;
        let record = record.ok_or_else(|| LedgerError::damaged_entry(sequence))?;
        if record.missing_body().is_some_and(|body| !steps.excuse(&body.scan)) {
            ledger.note_bodies(vec![record.body_state()?]).await?;
        }
    }
    Ok(())
}

/// Lets a check go on without its mark if the disk is full.
fn unless_full(written: Result<()>) -> Result<()> {
    written.or_else(
        |error| if matches!(error, LedgerError::DiskFull(_)) { Ok(()) } else { Err(error) },
    )
}
