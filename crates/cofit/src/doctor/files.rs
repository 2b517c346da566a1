//! The doctor's checks of key files, directories, free disk space and the ledger.

use std::fs::{DirEntry, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::{self, Coverage, LedgerCopy, SetAside};
use cofit_masking::Identity;
use indicatif::DecimalBytes;
use rustix::fs::{Access, AtFlags, CWD};
use rustix::io::Errno;

use super::Findings;
use crate::private_folders::{GATEWAY_FOLDERS, PrivateFolders};

/// The free disk space below which the doctor warns. It is a rough allowance for a few scans in the
/// ledger, or for some days of audit log.
const MIN_SPARE_BYTES: u64 = 2_000_000_000;
/// How often the ledger's server is tried with a small write, while the ledger is being checked.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Those of the [`GATEWAY_FOLDERS`] without which scans go on.
const OPTIONAL_FOLDERS: [&str; 2] = ["logged-approvals", "requests"];
const USE_FOLDER: Access = Access::READ_OK.union(Access::WRITE_OK).union(Access::EXEC_OK);

/// Loads a secret key, and warns if other users have access to its file.
pub(crate) fn key(path: &Path, findings: &mut Findings) -> Option<Identity> {
    let remedy = "fix the `key` setting; a new member makes a key with `cofit key new`";
    let identity = findings.require("key", Identity::load(path), remedy)?;
    findings.ok("key", identity.public());
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        let path = path.display();
        findings.warn("key", format!("other users may read {path}"), format!("chmod 600 {path}"));
    }
    Some(identity)
}

/// Warns root of a folder in which it may not run the node. The node may well run as that folder's owner.
pub(crate) fn owned(folders: &[std::path::PathBuf], findings: &mut Findings) {
    if let Err(error) = folders.iter().try_for_each(|it| cofit_core::own_folders::require(it)) {
        let remedy = "if the node runs as another user, run `cofit doctor` as that user too";
        findings.warn("user", format!("root cannot start this node: {error}"), remedy);
    }
}

/// Checks that no other user can read the folders that hold people's data or the ledger. An empty one
/// is closed before anything is written into it.
pub(crate) fn private(folders: &PrivateFolders, findings: &mut Findings) {
    for folder in
        folders.0.iter().filter(|it| it.is_exposed() && entries(&it.path).next().is_some())
    {
        let path = folder.path.display();
        let remedy = format!("restart the node, which closes it, or run `chmod go= {path}`");
        findings.fail(folder.setting, format!("other users can read {path}"), remedy);
    }
}

/// Checks that only its owner can read a settings file that has a password.
pub(crate) fn secret_settings(path: &Path, findings: &mut Findings) {
    if cofit_core::private_folder::is_open_to_others(path, None) {
        let (path, problem) = (path.display(), "other users can read the ledger's password in");
        findings.fail("settings", format!("{problem} {path}"), format!("chmod go= {path}"));
    }
}

/// Checks that the path in a setting can be opened.
pub(crate) fn readable(setting: &'static str, path: &Path, findings: &mut Findings) {
    let opened = File::open(path).map_err(|e| format!("cannot read {}: {e}", path.display()));
    if findings.require(setting, opened, format!("fix the `{setting}` setting")).is_some() {
        findings.ok(setting, path.display());
    }
}

/// Checks that the node can write `wanted_bytes` into a directory. The node creates a missing
/// directory itself, so the check uses the nearest ancestor that exists.
pub(crate) fn writable(
    setting: &'static str,
    path: &Path,
    wanted_bytes: u64,
    findings: &mut Findings,
) {
    let existing = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(Path::new("."));
    let test_write = || -> std::io::Result<u64> {
        let mut file = tempfile::tempfile_in(existing)?;
        file.write_all(b"cofit doctor")?;
        file.sync_all()?;
        let disk = rustix::fs::fstatvfs(&file)?;
        Ok(disk.f_bavail * disk.f_frsize)
    };
    let free = test_write().map_err(|e| format!("cannot write in {}: {e}", existing.display()));
    let remedy =
        format!("free disk space, make the user who runs cofit its owner, or change `{setting}`");
    let Some(free) = findings.require(setting, free, remedy) else { return };
    let finding = format!("{} can be written, with {} free", path.display(), DecimalBytes(free));
    match wanted_bytes + MIN_SPARE_BYTES {
        wanted if free < wanted => {
            let remedy = format!(
                "free disk space until there is {}, or change `{setting}`",
                DecimalBytes(wanted)
            );
            findings.warn(setting, finding, remedy)
        }
        _ => findings.ok(setting, finding),
    }
}

/// Checks the folders that a gateway keeps in `directory`, since another user may have run an
/// operator's command there, or put a backup back. It reports only what fails.
pub(crate) fn gateway_folders(setting: &'static str, directory: &Path, findings: &mut Findings) {
    for name in GATEWAY_FOLDERS {
        let folder = directory.join(name);
        let is_usable = match name {
            "audit" => is_usable_log(&folder),
            _ => is_usable_throughout(&folder),
        };
        if !is_usable && folder.exists() {
            let (problem, remedy) = not_owned(&folder);
            if OPTIONAL_FOLDERS.contains(&name) {
                findings.warn(setting, problem, remedy);
            } else {
                findings.fail(setting, problem, remedy);
            }
        }
    }
    for file in ["audit.open", "audit.end"].map(|name| directory.join(name)) {
        if is_denied(&file, Access::READ_OK | Access::WRITE_OK) && file.exists() {
            let (problem, remedy) = not_owned(&file);
            findings.fail(setting, problem, remedy);
        }
    }
}

/// Returns whether this user may add files to the audit log, and read the newest, which it continues.
/// The others may have been archived.
fn is_usable_log(folder: &Path) -> bool {
    let paths = entries(folder).map(|entry| entry.path());
    let newest = paths.filter(|path| path.extension().is_some_and(|end| end == "log")).max();
    !is_denied(folder, USE_FOLDER)
        && newest.is_none_or(|newest| !is_denied(&newest, Access::READ_OK))
}

/// Returns whether this user may read every file below `folder`, and write in every folder.
fn is_usable_throughout(folder: &Path) -> bool {
    !is_denied(folder, USE_FOLDER)
        && entries(folder).all(|entry| match entry.file_type() {
            Ok(kind) if kind.is_dir() => is_usable_throughout(&entry.path()),
            _ => !is_denied(&entry.path(), Access::READ_OK),
        })
}

fn entries(folder: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    folder.read_dir().into_iter().flatten().flatten()
}

/// Returns whether the permissions deny `access`. The file is not opened, so no lock is disturbed.
fn is_denied(path: &Path, access: Access) -> bool {
    rustix::fs::accessat(CWD, path, access, AtFlags::EACCESS) == Err(Errno::ACCESS)
}

/// Returns the finding and the remedy for a file or folder that this user cannot use.
fn not_owned(path: &Path) -> (String, String) {
    let path = path.display();
    (
        format!("this user cannot read and write all of {path}"),
        format!("make the user who runs cofit its owner: chown -R USER {path}"),
    )
}

/// Checks every entry of the ledger and its database's settings, without creating anything.
pub(crate) async fn ledger(url: &str, findings: &mut Findings) {
    if cofit_ledger::is_directory(url) {
        if let Err(error) = cofit_ledger::require_local_disk(url) {
            findings.fail(
                "ledger",
                error,
                "a coordinator does not start until the ledger has moved",
            );
        }
        writable("ledger", Path::new(url), 0, findings);
        if Path::new(url).read_dir().ok().and_then(|mut entries| entries.next()).is_none() {
            let remedy = "that is right for a new consortium; otherwise run `cofit ledger restore`";
            return findings.warn("ledger", "it is empty", remedy);
        }
        let files =
            ["", "-wal", "-shm"].map(|end| Path::new(url).join(format!("ledger.sqlite{end}")));
        if files.iter().any(|file| is_denied(file, Access::READ_OK | Access::WRITE_OK)) {
            let (problem, remedy) = not_owned(Path::new(url));
            findings.fail("ledger", problem, remedy);
        }
    }
    let remedy =
        "check the `ledger` setting; a coordinator creates the ledger when it first starts";
    let copy = match LedgerCopy::open(url).await {
        Err(error @ LedgerError::Absent(_)) => return findings.warn("ledger", error, remedy),
        copy => findings.require("ledger", copy, remedy),
    };
    let Some(copy) = copy else { return };
    let Some(checked) = unless_it_hangs(url, maintenance::check(&copy)).await else {
        let problem = "its server does not finish a small write, so its disk may hang";
        let remedy = "look at that server";
        return findings.fail("ledger", problem, remedy);
    };
    let checked = checked.and_then(|report| report.require_sound());
    let head = findings.require("ledger", checked, crate::ledger::REMEDY);
    if let Some(head) = head {
        findings.ok("ledger", format!("it holds {} entries, and all are sound", head.sequence));
    }
    if let Err(LedgerError::Unsuitable(_)) = maintenance::require_current(&copy).await {
        let problem = "this database lacks entries that another coordinator has published";
        findings.warn("standby", problem, "take backups from the coordinator that leads");
    }
    let set_aside = maintenance::set_aside_databases(&copy).await.unwrap_or_default();
    if !set_aside.is_empty() {
        let is_replaced = |old: &&SetAside| head.is_some() && old.coverage == Coverage::Whole;
        let needed = set_aside.iter().filter(|old| !is_replaced(old));
        let remedy = match Vec::from_iter(needed.map(|old| old.name.as_str())).join(", ") {
            needed if needed.is_empty() => {
                "the ledger has all that they published, so you may delete them".into()
            }
            needed => format!("keep {needed}, which may have the only copy of some entries"),
        };
        let names = Vec::from_iter(set_aside.iter().map(|old| old.name.as_str())).join(", ");
        findings.warn(
            "set aside",
            format!("old or damaged databases take up room: {names}"),
            remedy,
        );
    }
    let remedy = "let the ledger's role read PostgreSQL's settings and `pg_stat_replication`";
    let settings = findings.require("durability", copy.unsafe_settings().await, remedy);
    for setting in settings.into_iter().flatten() {
        findings.fail("durability", setting, "see the PostgreSQL settings in docs/ledger.md");
    }
}

/// Runs `check`, unless the ledger's server hangs before or during it. A check's own time limits
/// allow for a very large ledger.
async fn unless_it_hangs<T>(url: &str, check: impl Future<Output = T>) -> Option<T> {
    if cofit_ledger::is_directory(url) {
        return Some(check.await);
    }
    let mut connection = None;
    if hangs(url, &mut connection).await {
        return None;
    }
    let until_it_hangs = async {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            if hangs(url, &mut connection).await {
                break;
            }
        }
    };
    tokio::select! {
        checked = check => Some(checked),
        () = until_it_hangs => None,
    }
}

/// Tries a small write. An error is no hang, but the next try then has a new connection.
async fn hangs(url: &str, connection: &mut Option<LedgerCopy>) -> bool {
    if connection.is_none() {
        *connection = LedgerCopy::open(url).await.ok();
    }
    let Some(copy) = connection else { return false };
    copy.hangs().await.inspect_err(|_| *connection = None).unwrap_or(false)
}
