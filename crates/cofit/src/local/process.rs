//! Starts, finds and stops the processes of a local cluster's nodes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use cofit_site::gateway::ImportFailure;
use rustix::process::{Pid, Signal, kill_process};

use super::{LocalCluster, LocalNode};

/// How long a process that was just killed may take to release the lock on its pid file.
const LOCK_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// The path of a file that holds a node's process id, and that the node locks while it runs.
///
/// The lock shows whether the node is running. The id alone would not, because it may belong to a
/// zombie or have been reused by another process.
pub(crate) struct PidFile(pub PathBuf);

impl PidFile {
    /// Locks the file and writes this process's id into it. The lock lasts until the returned file
    /// is closed.
    pub(crate) fn claim(&self) -> Result<File> {
        let mut file = File::options().create(true).write(true).truncate(false).open(&self.0)?;
        let is_ours = poll_until(LOCK_RELEASE_TIMEOUT, || file.try_lock().is_ok());
        ensure!(is_ours, "another process holds {}; stop it first", self.0.display());
        // Overwrite in place at a fixed width, so that a node can restart on a full disk. The
        // padding is line feeds, which a shell's `$(cat FILE)` drops.
        file.write_all(format!("{:\n<11}", std::process::id()).as_bytes())?;
        Ok(file)
    }

    /// Returns the node's process id, or `None` if no process holds the lock.
    pub(crate) fn pid(&self) -> Option<u32> {
        let is_held = File::open(&self.0).ok()?.try_lock_shared().is_err();
        fs::read_to_string(&self.0).ok().filter(|_| is_held)?.trim().parse().ok()
    }
}

/// Polls `condition` until it holds or `limit` has passed, and returns whether it held.
fn poll_until(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}

impl LocalCluster {
    pub(super) fn pid_file(&self, node: &LocalNode) -> PidFile {
        PidFile(self.directory.join("run").join(format!("{}.pid", node.name)))
    }

    fn log(&self, node: &LocalNode) -> PathBuf {
        self.state_dir(node).join("node.log")
    }

    /// Starts each of these nodes that is not running.
    pub(super) fn start_nodes(&self, nodes: &[LocalNode]) -> Result<()> {
        let stopped = nodes.iter().filter(|node| self.pid_file(node).pid().is_none());
        let children: Vec<_> =
            stopped.map(|node| Ok((node, self.spawn(node)?))).collect::<Result<_>>()?;
        // Wait for all even if one fails, so that each has a pid file by which to stop it.
        let pids: Vec<_> =
            children.into_iter().map(|(node, child)| self.await_start(node, child)).collect();
        pids.into_iter().try_for_each(|pid| pid.map(drop))
    }

    /// Starts a node unless it is running, and returns its process id. It first waits briefly, in
    /// case the node has only just been killed.
    pub(super) fn restart(&self, node: &LocalNode) -> Result<u32> {
        let pid_file = self.pid_file(node);
        poll_until(LOCK_RELEASE_TIMEOUT, || pid_file.pid().is_none());
        pid_file.pid().map_or_else(|| self.await_start(node, self.spawn(node)?), Ok)
    }

    fn spawn(&self, node: &LocalNode) -> Result<Child> {
        fs::create_dir_all(self.state_dir(node))?;
        fs::create_dir_all(self.directory.join("run"))?;
        ImportFailure::new(&self.state_dir(node)).clear();
        let child = Command::new(std::env::current_exe()?)
            .arg(node.role.name())
            .arg("--config")
            .arg(self.config_path(&node.name))
            .arg("--pid-file")
            .arg(self.pid_file(node).0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(self.log(node))?)
            // A separate process group lets the node outlive an interrupt of this command.
            .process_group(0)
            .spawn();
        child.with_context(|| format!("cannot start {}", node.name))
    }

    /// Waits until the child has locked its pid file or has exited.
    fn await_start(&self, node: &LocalNode, mut child: Child) -> Result<u32> {
        let (pid_file, pid) = (self.pid_file(node), child.id());
        poll_until(Duration::from_secs(60), || {
            pid_file.pid() == Some(pid) || !matches!(child.try_wait(), Ok(None))
        });
        pid_file.pid().ok_or_else(|| self.exit_error(node))
    }

    /// Fails with the logged error of the first node that is not running.
    pub(super) fn check_all_alive(&self) -> Result<()> {
        let dead = self.node_list.nodes.iter().find(|node| self.pid_file(node).pid().is_none());
        dead.map_or(Ok(()), |node| Err(self.exit_error(node)))
    }

    /// Fails with the error of the first gateway whose import has failed. Such a gateway keeps running.
    pub(super) fn check_imports(&self) -> Result<()> {
        self.node_list.nodes.iter().try_for_each(|node| {
            let Some(error) = ImportFailure::new(&self.state_dir(node)).read() else {
                return Ok(());
            };
            Err(anyhow!("{} cannot import: {error} (see {})", node.name, self.log(node).display()))
        })
    }

    /// Describes why a node stopped, from the last error in its log.
    fn exit_error(&self, node: &LocalNode) -> anyhow::Error {
        let log = fs::read_to_string(self.log(node)).unwrap_or_default();
        let error = log.rsplit_once("error: ").map_or("", |(_, error)| error.trim());
        anyhow!("{} stopped: {error} (see {})", node.name, self.log(node).display())
    }

    /// Kills every node, and waits until all have exited.
    pub(crate) fn stop(&self) -> Result<()> {
        self.stop_nodes(&[self.node_list.nodes.clone(), self.leaving_gateways()].concat())
    }

    /// Kills these nodes, and waits until all have exited.
    pub(super) fn stop_nodes(&self, nodes: &[LocalNode]) -> Result<()> {
        let running = || nodes.iter().filter_map(|node| self.pid_file(node).pid());
        for pid in running().filter_map(|pid| Pid::from_raw(pid as i32)) {
            kill_process(pid, Signal::KILL).ok();
        }
        ensure!(
            poll_until(Duration::from_secs(30), || running().next().is_none()),
            "a node is still running 30 s after it was killed; see `cofit local status`"
        );
        Ok(())
    }
}
