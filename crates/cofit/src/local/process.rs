//! Starting, finding and stopping the nodes' processes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::{Cluster, Node};

/// How long a process that was just killed may take to let go of its lock.
const DYING: Duration = Duration::from_secs(3);

/// A node is running for exactly as long as it holds this file's lock, which no zombie does, and
/// no stranger that has come by the same process id.
pub struct PidFile(pub PathBuf);

impl PidFile {
    pub fn claim(&self) -> Result<File> {
        let mut file = File::options().create(true).write(true).truncate(false).open(&self.0)?;
        let is_ours = within(DYING, || file.try_lock().is_ok());
        ensure!(is_ours, "another process holds {}; stop it first", self.0.display());
        // Written in place and at a fixed width, so that a full disk does not keep a node down.
        file.write_all(format!("{:10}\n", std::process::id()).as_bytes())?;
        Ok(file)
    }

    pub fn pid(&self) -> Option<u32> {
        let is_held = File::open(&self.0).ok()?.try_lock_shared().is_err();
        fs::read_to_string(&self.0).ok().filter(|_| is_held)?.trim().parse().ok()
    }
}

fn within(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}

impl Cluster {
    pub(super) fn pid_file(&self, node: &Node) -> PidFile {
        PidFile(self.directory.join("run").join(format!("{}.pid", node.name)))
    }

    fn log(&self, node: &Node) -> PathBuf {
        self.state_dir(node).join("node.log")
    }

    pub(super) fn start_all(&self) -> Result<()> {
        let stopped = self.roster.nodes.iter().filter(|node| self.pid_file(node).pid().is_none());
        let children: Vec<_> =
            stopped.map(|node| Ok((node, self.spawn(node)?))).collect::<Result<_>>()?;
        // Wait for every one, so that each has a pid file to be stopped by.
        let pids: Vec<_> =
            children.into_iter().map(|(node, child)| self.await_start(node, child)).collect();
        pids.into_iter().try_for_each(|pid| pid.map(drop))
    }

    /// Starts a node, unless it is running.
    pub(super) fn restart(&self, node: &Node) -> Result<u32> {
        let pid_file = self.pid_file(node);
        within(DYING, || pid_file.pid().is_none());
        pid_file.pid().map_or_else(|| self.await_start(node, self.spawn(node)?), Ok)
    }

    fn spawn(&self, node: &Node) -> Result<Child> {
        fs::create_dir_all(self.state_dir(node))?;
        fs::create_dir_all(self.directory.join("run"))?;
        let child = Command::new(std::env::current_exe()?)
            .arg(node.role.name())
            .arg("--config")
            .arg(self.config_path(&node.name))
            .arg("--pid-file")
            .arg(self.pid_file(node).0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(self.log(node))?)
            // Its own group, so that it outlives an interrupt meant for this command.
            .process_group(0)
            .spawn();
        child.with_context(|| format!("cannot start {}", node.name))
    }

    fn await_start(&self, node: &Node, mut child: Child) -> Result<u32> {
        let (pid_file, pid) = (self.pid_file(node), child.id());
        within(Duration::from_secs(60), || {
            pid_file.pid() == Some(pid) || !matches!(child.try_wait(), Ok(None))
        });
        pid_file.pid().ok_or_else(|| self.last_words(node))
    }

    pub(super) fn check_all_alive(&self) -> Result<()> {
        let dead = self.roster.nodes.iter().find(|node| self.pid_file(node).pid().is_none());
        dead.map_or(Ok(()), |node| Err(self.last_words(node)))
    }

    fn last_words(&self, node: &Node) -> anyhow::Error {
        let log = fs::read_to_string(self.log(node)).unwrap_or_default();
        let error = log.rsplit_once("error: ").map_or("", |(_, error)| error.trim());
        anyhow!("{} stopped: {error} (see {})", node.name, self.log(node).display())
    }

    pub fn stop(&self) -> Result<()> {
        let running = || self.roster.nodes.iter().filter_map(|node| self.pid_file(node).pid());
        for pid in running().filter_map(|pid| Pid::from_raw(pid as i32)) {
            kill_process(pid, Signal::KILL).ok();
        }
        ensure!(
            within(Duration::from_secs(30), || running().next().is_none()),
            "a node will not stop"
        );
        Ok(())
    }
}
