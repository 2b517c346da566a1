//! Changes a charter file, and keeps the two files that may lie beside it.
//!
//! `FILE.latest` has the newest editions and endorsements that a command or a node has seen. They
//! are kept apart from the charter, which only changes when there is a new edition to accept.
//! `FILE.diverged` is a charter that a coordinator has set aside, because it was made by amending an
//! old edition.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cofit_core::durable;
use cofit_protocol::CharterChain;

use crate::config::read_charter;

/// How long a change of the charter waits for its folder's lock. The value is a choice.
const MAX_UPDATE_WAIT: Duration = Duration::from_secs(60);
/// The same for [`remember`], which the next command or change repeats.
const MAX_REMEMBER_WAIT: Duration = Duration::from_secs(5);

/// Waits until no other process is changing a file in the folder of `path`, or of its target if it is
/// a link. Several nodes and commands may share a charter, and none may overwrite a change that it
/// has not read.
///
/// The wait has a `limit`, since `flock FOLDER cofit` holds this lock until the command has ended.
fn lock(path: &Path, limit: Duration) -> Result<Option<File>> {
    let target = durable::follow_links(path).unwrap_or_else(|_| path.into());
    let (name, began) = (durable::folder_of(&target), Instant::now());
    let Ok(folder) = File::open(name) else { return Ok(None) };
    while matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) {
        ensure!(
            began.elapsed() < limit,
            "cannot change {}: another process has locked {}; try again without that lock",
            path.display(),
            name.display()
        );
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(Some(folder))
}

/// Replaces the file at `path` atomically. A symbolic link is replaced itself. Use [`update`] for a
/// file that others may change.
pub(crate) fn write(path: &Path, charter: &CharterChain) -> Result<()> {
    durable::write_public(path, charter.to_toml().as_bytes())
        .with_context(|| format!("cannot write the charter {}", path.display()))
}

/// Replaces the charter at `path` with what `change` makes of it, if that is different. No other
/// process changes the file in between. A symbolic link stays, and its target is replaced.
pub(crate) fn update(
    path: &Path,
    change: impl FnOnce(&CharterChain) -> Result<CharterChain>,
) -> Result<()> {
    update_with(write_target, path, change)
}

/// Like [`update`], for the name in a gateway's settings. If that is a link whose target this user
/// may not replace, the link itself is replaced, since the gateway reads its charter by that name.
pub(crate) fn update_at_site(
    path: &Path,
    change: impl FnOnce(&CharterChain) -> Result<CharterChain>,
) -> Result<()> {
    let is_denied = |error: &anyhow::Error| {
        let kind = error.downcast_ref().map(std::io::Error::kind);
        matches!(kind, Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem))
    };
    let save = |path: &Path, charter: &CharterChain| match write_target(path, charter) {
        Err(error) if path.is_symlink() && is_denied(&error) => {
            write(path, charter).inspect(|()| {
                tracing::warn!("{} is now a file in place of a link: {error:#}", path.display());
            })
        }
        written => written,
    };
    update_with(save, path, change)
}

fn update_with(
    save: impl FnOnce(&Path, &CharterChain) -> Result<()>,
    path: &Path,
    change: impl FnOnce(&CharterChain) -> Result<CharterChain>,
) -> Result<()> {
    let _guard = lock(path, MAX_UPDATE_WAIT)?;
    let old = read_charter(path)?;
    let new = change(&old)?;
    if new == old { Ok(()) } else { save(path, &new) }
}

fn write_target(path: &Path, charter: &CharterChain) -> Result<()> {
    write(&durable::follow_links(path)?, charter)
}

fn beside(path: &Path, ending: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(ending);
    name.into()
}

/// Returns where the newest editions are kept that a user of the charter at `path` has seen.
pub(crate) fn latest_path(path: &Path) -> PathBuf {
    beside(path, ".latest")
}

/// Returns where the ledger position is kept at which a user of the charter last read rows.
pub(crate) fn position_path(path: &Path) -> PathBuf {
    beside(path, ".position")
}

/// Returns where a coordinator sets the charter at `path` aside, if it diverges from the ledger's.
pub(crate) fn diverged_path(path: &Path) -> PathBuf {
    beside(path, ".diverged")
}

/// Reads what [`remember`] has kept, if anything. It may have editions that are not trusted.
pub(crate) fn latest(path: &Path) -> Option<CharterChain> {
    read_charter(&latest_path(path)).ok()
}

/// Keeps `seen` beside the charter at `path`, together with what was kept before.
pub(crate) fn remember(path: &Path, seen: &CharterChain) -> Result<()> {
    if seen.editions().len() == 1 {
        return Ok(());
    }
    if latest(path).is_some_and(|kept| seen.merged_with(&kept) == kept) {
        return Ok(());
    }
    let _guard = lock(path, MAX_REMEMBER_WAIT)?;
    let kept = latest(path);
    let both = kept.as_ref().map_or_else(|| seen.clone(), |kept| seen.merged_with(kept));
    if kept.as_ref() == Some(&both) { Ok(()) } else { write(&latest_path(path), &both) }
}
