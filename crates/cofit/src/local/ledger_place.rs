//! Keeps a local cluster's embedded ledgers off network file systems, and moves those that are on one.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cofit_core::{durable, own_folders};
use cofit_ledger::{is_directory, network_file_system};
use toml::Table;

use super::LocalCluster;

/// Names the original in a copy of a ledger, so that a move which was interrupted can go on.
const ORIGIN_FILE: &str = "copied-from";

/// Makes a ledger's directory absolute, since the nodes take a relative one to be beside their settings.
pub(super) fn parse(ledger: &str) -> std::io::Result<String> {
    match is_directory(ledger) {
        true => Ok(std::path::absolute(ledger)?.display().to_string()),
        false => Ok(ledger.into()),
    }
}

/// Makes a temporary directory on one of this machine's own disks, if there is room for one.
pub(crate) fn local_scratch_directory() -> Option<tempfile::TempDir> {
    let parents = ["/var/tmp", "/tmp", "/dev/shm"].map(Path::new).into_iter();
    let mut local = parents.filter(|parent| network_file_system(parent).is_none());
    let create = |parent| tempfile::Builder::new().prefix("cofit-ledger-").tempdir_in(parent).ok();
    local.find_map(create)
}

/// Fails with a `--ledger` that would work, if `ledger` is a directory on a network file system.
pub(super) fn require_local(ledger: &Path) -> Result<()> {
    let is_embedded = is_directory(&ledger.to_string_lossy());
    let Some(kind) = network_file_system(ledger).filter(|_| is_embedded) else { return Ok(()) };
    let place = local_scratch_directory().map_or("DIRECTORY".into(), |it| it.path().to_owned());
    bail!(
        "the ledger's directory, {}, is on a network file system ({kind}), where SQLite can lose \
         commits; run the command again with --ledger {} or any other directory on this machine's \
         own disk. An existing ledger is copied there. If that directory is ever lost, the sites refill it",
        ledger.display(),
        place.display()
    )
}

impl LocalCluster {
    /// Copies the ledgers that are on a network file system to the `wanted` directory, and has their
    /// coordinators use the copies. The originals stay. It fails if any such ledger is left.
    pub(super) fn leave_network_storage(&self, wanted: Option<&str>) -> Result<()> {
        let mut ledgers = Vec::from_iter(self.coordinators().filter_map(|(node, config)| {
            let url = Some(config.ledger_url()).filter(|url| is_directory(url))?;
            network_file_system(url.as_ref()).map(|_| (PathBuf::from(url), node))
        }));
        // The standbys' directories are within the first, whose setting is therefore changed last.
        ledgers.sort_by(|(one, _), (other, _)| other.cmp(one));
        let Some((from, _)) = ledgers.last() else { return Ok(()) };
        let Some(to) = wanted.filter(|url| is_directory(url)) else {
            return require_local(from);
        };
        let to = Path::new(to);
        require_local(to)?;
        own_folders::require(to)?;
        self.stop()?;
        copy_ledger(from, to)
            .with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))?;
        for (ledger, node) in &ledgers {
            let path = self.config_path(&node.name);
            let within = ledger.strip_prefix(from).with_context(|| {
                format!(
                    "copy {} to a local disk, and set `ledger` in {}",
                    ledger.display(),
                    path.display()
                )
            })?;
            let moved = PathBuf::from_iter(to.iter().chain(within));
            let mut settings: Table = fs::read_to_string(&path)?.parse()?;
            settings.insert("ledger".into(), moved.display().to_string().into());
            durable::write(&path, settings.to_string().as_bytes())?;
        }
        eprintln!(
            "the ledger is now in {}, and {} is no longer used",
            to.display(),
            from.display()
        );
        Ok(())
    }
}

/// Copies a stopped ledger's directory, unless that was done before. `to` appears only once it is whole.
fn copy_ledger(from: &Path, to: &Path) -> Result<()> {
    let origin = from.as_os_str().as_bytes();
    if !from.try_exists()? || fs::read(to.join(ORIGIN_FILE)).is_ok_and(|it| it == origin) {
        return Ok(());
    }
    let is_empty = !to.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    ensure!(is_empty, "that is not empty; name a new directory with --ledger");
    let parent = durable::folder_of(to);
    fs::create_dir_all(parent)?;
    let draft = tempfile::Builder::new().prefix("cofit-ledger-").tempdir_in(parent)?;
    copy_folder(from, draft.path())?;
    durable::write(&draft.path().join(ORIGIN_FILE), origin)?;
    fs::rename(draft.path(), to)?;
    Ok(File::open(parent)?.sync_all()?)
}

fn copy_folder(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    fs::set_permissions(to, from.metadata()?.permissions())?;
    for entry in from.read_dir()? {
        let entry = entry?;
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            copy_folder(&source, &copy)?;
        } else {
            fs::copy(source, &copy)?;
            File::open(copy)?.sync_all()?;
        }
    }
    File::open(to)?.sync_all()
}
