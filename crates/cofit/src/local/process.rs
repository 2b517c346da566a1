//! Starts, finds and stops the processes of a local cluster's nodes.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cofit_core::durable;
use cofit_site::gateway::ImportFailure;
use rustix::process::{Pid, Signal, kill_process};

use super::pid_file::{LOCK_RELEASE_TIMEOUT, PidFile, poll_until};
use super::{LocalCluster, LocalNode};

impl LocalCluster {
    pub(super) fn pid_file(&self, node: &LocalNode) -> PidFile {
        PidFile(self.directory.join("run").join(format!("{}.pid", node.name)))
    }

    /// Returns the file that names the machine on which the nodes were started, until they are stopped.
    fn host_file(&self) -> PathBuf {
        self.directory.join("run/host")
    }

    /// Fails if the nodes may be running on another machine that shares the directory. On a network
    /// file system a free lock does not rule that out, since each machine may have locks of its own.
    pub(super) fn require_this_machine(&self) -> Result<()> {
        let Ok(host) = fs::read_to_string(self.host_file()) else { return Ok(()) };
        let pid_files = || self.node_list.nodes.iter().map(|node| self.pid_file(node));
        ensure!(
            host == crate::host_name()
                || pid_files().any(|file| file.pid().is_some())
                || !pid_files().any(|file| file.is_locked())
                    && cofit_ledger::network_file_system(&self.directory).is_none(),
            "this cluster was started on {}, and may still be running; run this command there. If \
             its nodes are gone, as after a Slurm job has ended, delete {}",
            host.escape_debug(),
            self.host_file().display()
        );
        Ok(())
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
        // It is not written again, so that a node can restart on a full disk.
        if fs::read_to_string(self.host_file()).ok() != Some(crate::host_name()) {
            durable::write(&self.host_file(), crate::host_name().as_bytes())?;
        }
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
        self.stop_nodes(&[self.node_list.nodes.clone(), self.leaving_gateways()].concat())?;
        fs::remove_file(self.host_file()).ok();
        Ok(())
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
        let locked = || nodes.iter().find(|node| self.pid_file(node).is_locked());
        poll_until(LOCK_RELEASE_TIMEOUT, || locked().is_none());
        if let Some(node) = locked() {
            bail!(
                "{} was not stopped: its pid file is locked, but the process is not to be seen here; \
                 run this command on the machine, or in the container, that started it",
                node.name
            );
        }
        Ok(())
    }
}
