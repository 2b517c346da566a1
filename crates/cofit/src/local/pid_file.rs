//! The file by which a running node is found.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

/// How long a process that was just killed may take to release the lock on its pid file.
pub(super) const LOCK_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// The path of a file that holds a node's process id, and that the node locks and keeps open.
///
/// The id alone does not identify the node, because another process may have it by now. Nor does the
/// lock, which on a shared file system may be another machine's, or may not work at all.
pub(crate) struct PidFile(pub PathBuf);

impl PidFile {
    /// Locks the file and writes this process's id into it. The lock lasts until the returned file
    /// is closed.
    pub(crate) fn claim(&self) -> Result<File> {
        let path = self.0.display();
        let file = File::options().create(true).write(true).truncate(false).open(&self.0);
        let mut file = file.with_context(|| format!("cannot open {path}"))?;
        // Whoever supervises the node may be another user.
        file.set_permissions(Permissions::from_mode(0o644)).ok();
        let mut locked = Ok(());
        poll_until(LOCK_RELEASE_TIMEOUT, || {
            locked = file.try_lock();
            locked.is_ok()
        });
        match locked {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => bail!("another process holds {path}; stop it first"),
            Err(TryLockError::Error(error)) => {
                bail!("cannot lock {path}: {error}; use a file system that has locks")
            }
        }
        // Overwrite in place at a fixed width, so that a node can restart on a full disk. The
        // padding is line feeds, which a shell's `$(cat FILE)` drops.
        file.write_all(format!("{:\n<11}", std::process::id()).as_bytes())?;
        Ok(file)
    }

    /// Returns whether a process holds the lock. It may be on another machine.
    pub(super) fn is_locked(&self) -> bool {
        File::open(&self.0)
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// Returns the id in the file, if the process that has it on this machine is the node.
    pub(super) fn pid(&self) -> Option<u32> {
        let pid = fs::read_to_string(&self.0).ok()?.trim().parse().ok()?;
        let process = PathBuf::from(format!("/proc/{pid}"));
        let is_node =
            self.is_open_in(&process) || self.is_locked() && self.may_be_held_by(&process);
        (is_node && pid != std::process::id()).then_some(pid)
    }

    fn is_open_in(&self, process: &Path) -> bool {
        let inode = |path: &Path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let mut open = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        inode(&self.0).is_some_and(|own| open.any(|file| inode(&file.path()) == Some(own)))
    }

    /// Judges a process whose open files cannot be listed: one that is exiting, and so has no command
    /// line, or another user's. On a system without `/proc`, only the lock is left to go by.
    fn may_be_held_by(&self, process: &Path) -> bool {
        let Ok(command) = fs::read(process.join("cmdline")) else {
            return !Path::new("/proc/self").exists();
        };
        let path = self.0.as_os_str().as_bytes();
        command.is_empty() || command.split(|&byte| byte == 0).any(|word| word == path)
    }
}

/// Polls `condition` until it holds or `limit` has passed, and returns whether it held.
pub(super) fn poll_until(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}
