//! Keeps the folders that hold people's data or the ledger closed to the machine's other users.
//!
//! The rule is that only its owner may enter such a folder. It protects every file below, whichever
//! release or command wrote it. The one exception is a store that the gateway's `worker_group` may read.
//! A node applies the rule at each start, and then creates nothing that others can read, in case it has
//! to make a folder again. See `journal/private-folders.md`.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cofit_core::durable::folder_of;
use cofit_core::pinned_path::{MissingFolders, PinnedPath};
use rustix::fs::{Mode, OFlags};
use rustix::process::umask;

use crate::config::{CoordinatorConfig, CustodianConfig, GatewayConfig, Loaded, WorkerConfig};

/// The folders that a gateway writes in its `state_dir` or its `history_dir`, apart from the store.
pub(crate) const GATEWAY_FOLDERS: [&str; 9] = [
    "accepted",
    "audit",
    "checks",
    "columns",
    "consent",
    "inputs",
    "ledger",
    "logged-approvals",
    "requests",
];

const GROUP_AND_OTHERS: u32 = 0o077;
const GROUP_READS: u32 = 0o040;
const GROUP_READS_AND_ENTERS: u32 = 0o050;
const SET_GROUP_ID: u32 = 0o2000;
const STICKY: u32 = 0o1000;

/// A folder that other users must not enter.
pub(crate) struct PrivateFolder {
    /// The setting or the option that names it.
    pub setting: &'static str,
    pub path: PathBuf,
    /// The id of the group that may read it.
    readers: Option<u32>,
}

/// The private folders of one node or command.
pub(crate) struct PrivateFolders(pub Vec<PrivateFolder>);

impl PrivateFolders {
    /// Lists folders under their settings. What describes a database names none.
    pub(crate) fn new(folders: impl IntoIterator<Item = (&'static str, PathBuf)>) -> Self {
        let folders = folders
            .into_iter()
            .filter(|(_, path)| cofit_ledger::is_directory(&path.to_string_lossy()));
        Self(
            folders.map(|(setting, path)| PrivateFolder { setting, path, readers: None }).collect(),
        )
    }

    /// Fails if `worker_group` is no group, or could not reach the store.
    pub(crate) fn of_gateway(config: &Loaded<GatewayConfig>) -> Result<Self> {
        let GatewayConfig { state_dir, history_dir, worker_group, .. } = &config.settings;
        let tops =
            [("state_dir", config.path(state_dir)), ("history_dir", config.path(history_dir))];
        // An operator may have moved any of them to another disk.
        let below = tops
            .iter()
            .flat_map(|(setting, top)| GATEWAY_FOLDERS.map(|it| (*setting, top.join(it))));
        let mut folders =
            Self::new(tops.iter().cloned().chain(below.filter(|it| it.1.is_symlink())));
        let store = config.store();
        ensure!(
            worker_group.is_none() || !folders.0.iter().any(|it| store.starts_with(&it.path)),
            "`worker_group` cannot reach a store inside `state_dir` or `history_dir`; move {} elsewhere, \
             and name it in the `store` setting",
            store.display()
        );
        let readers = worker_group.as_deref().map(group_id).transpose()?;
        folders.0.push(PrivateFolder { setting: "store", path: store, readers });
        Ok(folders)
    }

    /// A worker has a folder only if it imports its own store.
    pub(crate) fn of_worker(config: &Loaded<WorkerConfig>) -> Self {
        let WorkerConfig { store, genotypes, .. } = &config.settings;
        Self::new(genotypes.as_ref().map(|_| ("store", config.path(store))))
    }

    pub(crate) fn of_coordinator(config: &Loaded<CoordinatorConfig>) -> Self {
        let index = crate::web::files(config).index;
        Self::new([("ledger", config.ledger_url().into()), ("web_index", index)])
    }

    pub(crate) fn of_custodian(config: &Loaded<CustodianConfig>) -> Self {
        let CustodianConfig { state_dir, release_log, .. } = &config.settings;
        Self::new([
            ("state_dir", config.path(state_dir)),
            ("release_log", config.path(release_log)),
        ])
    }

    /// Closes the folders that exist, and has this process create everything closed.
    pub(crate) fn close_for_node(&self) -> Result<()> {
        close_new_files();
        self.0.iter().try_for_each(|folder| folder.close(folder.readers.is_some()))
    }

    /// Closes the folders, and creates those that no other one holds. The files in them keep the usual
    /// modes, so that a node can read what root's command has written for it.
    pub(crate) fn close_for_command(&self) -> Result<()> {
        self.0.iter().try_for_each(|folder| {
            let is_outer =
                |it: &PrivateFolder| it.path != folder.path && folder.path.starts_with(&it.path);
            folder.close(!self.0.iter().any(is_outer))
        })
    }
}

/// Has this process create files and folders that only their owner can use.
pub(crate) fn close_new_files() {
    umask(Mode::from_raw_mode(GROUP_AND_OTHERS as _));
}

impl PrivateFolder {
    /// Returns whether a user whom the rule shuts out may be able to enter or list the folder.
    pub(crate) fn is_exposed(&self) -> bool {
        self.path.is_dir() && is_open_to_others(&self.path, self.readers)
    }

    /// Applies the rule. A failure that exposes nothing and shuts no worker out is left to whatever uses
    /// the folder, so a node still starts on a full or failing disk.
    fn close(&self, may_create: bool) -> Result<()> {
        let (setting, path, outcome) =
            (self.setting, self.path.display(), self.set_access(may_create));
        if self.is_exposed() {
            let cause =
                outcome.err().map_or("its file system ignores modes".into(), |it| it.to_string());
            bail!(
                "other users can read {path}, and it cannot be closed: {cause}; give `{setting}` a \
                 folder of its own that belongs to this user, on a file system that has permissions"
            );
        }
        match self.readers {
            Some(_) => outcome.with_context(|| {
                format!("cannot open {path} to `worker_group`; this user must own it, and be in that group")
            }),
            None => Ok(()),
        }
    }

    fn set_access(&self, may_create: bool) -> io::Result<()> {
        let missing = if may_create { MissingFolders::Create } else { MissingFolders::Refuse };
        // Pinning a name in the folder checks every link on the way, the last one included.
        let pinned = PinnedPath::new(&self.path.join("entry"), missing)?;
        let path = folder_of(&pinned);
        let folder = open(path, OFlags::DIRECTORY)?;
        let now = folder.metadata()?;
        if is_shared(path, &now) {
            return Err(io::Error::other("other users keep their own files there"));
        }
        let closed = now.mode() & !GROUP_AND_OTHERS;
        let Some(group) = self.readers else {
            return set_mode_and_group(&folder, closed, now.gid());
        };
        set_mode_and_group(&folder, closed | GROUP_READS_AND_ENTERS | SET_GROUP_ID, group)?;
        // New files take the folder's group, and the umask must let that read them.
        umask(Mode::from_raw_mode((GROUP_AND_OTHERS & !GROUP_READS_AND_ENTERS) as _));
        for entry in fs::read_dir(path)?.flatten() {
            // A link could lead root's changes elsewhere, and an import may be removing a file.
            if let Ok(file) = open(&entry.path(), OFlags::NOFOLLOW | OFlags::NONBLOCK) {
                set_mode_and_group(&file, file.metadata()?.mode() | GROUP_READS, group)?;
            }
        }
        Ok(())
    }
}

/// Returns whether anybody but its owner and the group of `readers` may have access to `path`.
pub(crate) fn is_open_to_others(path: &Path, readers: Option<u32>) -> bool {
    let Ok(path) = path.canonicalize() else { return false };
    let is_passable = |above: &Path| fs::metadata(above).is_ok_and(|it| it.mode() & 0o011 != 0);
    let is_open = |own: Metadata| {
        let allowed = if readers == Some(own.gid()) { GROUP_READS_AND_ENTERS } else { 0 };
        own.mode() & GROUP_AND_OTHERS & !allowed != 0
    };
    fs::metadata(&path).is_ok_and(is_open) && path.ancestors().skip(1).all(is_passable)
}

/// Returns whether a folder is one like /tmp or /home, whose other users must not be locked out.
fn is_shared(path: &Path, folder: &Metadata) -> bool {
    let is_foreign = |entry: Metadata| entry.is_dir() && ![0, folder.uid()].contains(&entry.uid());
    let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
    folder.mode() & STICKY != 0 || entries.any(|entry| entry.metadata().is_ok_and(is_foreign))
}

fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDONLY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

fn set_mode_and_group(file: &File, mode: u32, group: u32) -> io::Result<()> {
    let now = file.metadata()?;
    if now.gid() != group {
        fchown(file, None, Some(group))?;
    }
    if now.mode() != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    Ok(())
}

/// Returns the id of the group with this name or number.
fn group_id(name: &str) -> Result<u32> {
    let named = nix::unistd::Group::from_name(name).ok().flatten().map(|group| group.gid.as_raw());
    let id = named.or_else(|| name.parse().ok());
    id.with_context(|| format!("there is no group {name}; correct `worker_group`"))
}
