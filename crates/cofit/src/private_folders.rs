//! Lists the [private folders](cofit_core::private_folder) of each node and command, and closes them.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cofit_core::private_folder::{self, PrivateFolder};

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

    /// Closes the folders that exist, and has this process create the others closed.
    pub(crate) fn close_for_node(&self) -> Result<()> {
        // A node always writes in these, so a fault of theirs shows at once.
        let is_needed = |it: &PrivateFolder| {
            it.readers.is_some() || ["state_dir", "history_dir"].contains(&it.setting)
        };
        private_folder::keep_private(self.0.clone());
        self.0.iter().try_for_each(|folder| close(folder, is_needed(folder)))
    }

    /// Closes the folders, and creates those that no other one holds. The files in them keep the usual
    /// modes, so that a node can read what root's command has written for it.
    pub(crate) fn close_for_command(&self) -> Result<()> {
        self.0.iter().try_for_each(|folder| {
            let is_outer =
                |it: &PrivateFolder| it.path != folder.path && folder.path.starts_with(&it.path);
            close(folder, !self.0.iter().any(is_outer))
        })?;
        if self.0.iter().any(|it| it.readers.is_some()) {
            private_folder::set_umask(&self.0);
        }
        Ok(())
    }
}

/// Closes a folder. A failure that exposes nothing and shuts no worker out is left to whatever uses
/// the folder, so a node still starts on a full or failing disk.
fn close(folder: &PrivateFolder, may_create: bool) -> Result<()> {
    let (setting, path, outcome) =
        (folder.setting, folder.path.display(), folder.close(may_create));
    if folder.is_exposed() {
        let cause =
            outcome.err().map_or("its file system ignores modes".into(), |it| it.to_string());
        bail!(
            "other users can read {path}, and it cannot be closed: {cause}; give `{setting}` a \
             folder of its own that belongs to this user, on a file system that has permissions"
        );
    }
    match folder.readers {
        Some(_) => outcome.with_context(|| {
            format!(
                "cannot open {path} to `worker_group`; this user must own it, and be in that group"
            )
        }),
        None => Ok(()),
    }
}

/// Returns the id of the group with this name or number.
fn group_id(name: &str) -> Result<u32> {
    let named = nix::unistd::Group::from_name(name).ok().flatten().map(|group| group.gid.as_raw());
    let id = named.or_else(|| name.parse().ok());
    id.with_context(|| format!("there is no group {name}; correct `worker_group`"))
}
