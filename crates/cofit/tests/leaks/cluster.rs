//! A local cluster that is driven through the `cofit` command, with a tap in front of its
//! coordinator. Set `COFIT_BIN` to test another build of the program.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use cofit::config::{self, CoordinatorConfig, GatewayConfig, Loaded};
use cofit_core::defence::PlaintextVector;
use cofit_masking::Identity;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::cohort::{self, SITES};
use crate::tap::Tap;
use crate::unmasked::UnmaskedGateways;

/// Ends a test that hangs. It is far longer than any step takes.
const HANG_TIMEOUT: Duration = Duration::from_secs(300);
const COORDINATOR: &str = "coordinator-1";

pub(crate) fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < HANG_TIMEOUT, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A temporary directory with the folders `data` and `state`. Dropping it stops the cluster.
struct ClusterDir(TempDir);

impl ClusterDir {
    fn attempt(&self, words: &str) -> Output {
        let program = std::env::var_os("COFIT_BIN").unwrap_or(env!("CARGO_BIN_EXE_cofit").into());
        let mut command = Command::new(program);
        command.current_dir(&self.0).env("COFIT_PROFILE", "state/analyst.toml");
        command.args(words.split(' ')).arg("--json").output().unwrap()
    }

    fn run(&self, words: &str) -> Value {
        let done = self.attempt(words);
        assert!(done.status.success(), "{words}: {}", String::from_utf8_lossy(&done.stderr));
        serde_json::from_slice(&done.stdout).unwrap()
    }

    fn settings(&self, node: &str) -> PathBuf {
        self.0.path().join(format!("state/config/{node}.toml"))
    }

    fn identity(&self, name: &str) -> Identity {
        Identity::load(&self.0.path().join(format!("state/keys/{name}.key"))).unwrap()
    }

    fn copy(&self, from: &str, to: &str) {
        drop(fs::remove_dir_all(self.0.path().join(to)));
        assert!(
            Command::new("cp")
                .current_dir(&self.0)
                .args(["-r", from, to])
                .status()
                .unwrap()
                .success()
        );
    }

    fn nodes(&self) -> Vec<Value> {
        self.run("local status --state state")["nodes"].as_array().unwrap().clone()
    }

    fn kill(&self, node: &str) {
        let pid = || self.nodes().iter().find(|one| one["name"] == node).unwrap()["pid"].as_i64();
        kill_process(Pid::from_raw(pid().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
        until("a node to die", || pid().is_none());
    }
}

impl Drop for ClusterDir {
    fn drop(&mut self) {
        self.attempt("local down --state state");
    }
}

pub(crate) struct Cluster {
    pub tap: Tap,
    tap_address: String,
    unmasked: Option<UnmaskedGateways>,
    dir: ClusterDir,
}

fn gateway(site: &str) -> String {
    format!("{site}-gateway")
}

impl Cluster {
    /// Creates the cluster, and puts the tap in place. The gateways are left stopped.
    pub(crate) fn init() -> Self {
        let dir = ClusterDir(tempfile::tempdir().unwrap());
        cohort::write(&dir.0.path().join("data"));
        dir.run("local up data --state state --workers 1 --threads 1 --rule min_group_size=3 --groups 2");
        SITES.iter().for_each(|site| dir.kill(&gateway(site)));
        dir.kill(COORDINATOR);
        dir.copy("state/archive", "first-archive");

        let path = dir.settings(COORDINATOR);
        let mut settings = Loaded::<CoordinatorConfig>::read(&path).unwrap().settings;
        // The page's port was set aside for this cluster, and is not needed.
        let actual = settings.web.take().unwrap();
        let tap_address = std::mem::replace(&mut settings.listen, actual.clone());
        config::write(&path, &settings).unwrap();
        until("its port", || TcpListener::bind(&tap_address).is_ok());
        let mut callers = Vec::from(SITES.map(|site| (Some(site), dir.identity(&gateway(site)))));
        callers.push((None, dir.identity("analyst")));
        let tap = Tap::start(&tap_address, actual, dir.identity(COORDINATOR), callers);
        dir.run(&format!("local start --state state {COORDINATOR}"));
        Self { tap, tap_address, unmasked: None, dir }
    }

    /// Stops the gateways and resets their history of scans. From now on they run unmasked inside
    /// this process, and read their phenotypes from a file named `phenotypes_name`.
    pub(crate) fn change_to_unmasked(&mut self, phenotypes_name: &str) {
        for site in SITES {
            self.kill(site);
            let mut settings = self.settings(site);
            settings.phenotypes.set_file_name(phenotypes_name);
            config::write(&self.dir.settings(&gateway(site)), &settings).unwrap();
            self.add_to_phenotypes(site, "");
        }
        self.dir.copy("first-archive", "state/archive");
        self.unmasked = Some(UnmaskedGateways::new());
    }

    pub(crate) fn plaintexts(&mut self) -> Vec<PlaintextVector> {
        self.unmasked.take().unwrap().plaintexts()
    }

    fn settings(&self, site: &str) -> GatewayConfig {
        Loaded::read(&self.dir.settings(&gateway(site))).unwrap().settings
    }

    pub(crate) fn start_gateways(&self) {
        SITES.iter().for_each(|site| self.start(site));
    }

    pub(crate) fn start(&self, site: &str) {
        match &self.unmasked {
            Some(unmasked) => unmasked.set_running(self.dir.settings(&gateway(site)), true),
            None => self.run(&format!("local start --state state {}", gateway(site))),
        }
    }

    pub(crate) fn kill(&self, site: &str) {
        match &self.unmasked {
            Some(unmasked) => unmasked.set_running(self.dir.settings(&gateway(site)), false),
            None => self.dir.kill(&gateway(site)),
        }
    }

    pub(crate) fn empty_disk(&self, site: &str) {
        fs::remove_dir_all(self.settings(site).state_dir).unwrap();
    }

    /// Replaces a site's phenotype file with its original contents followed by `line`.
    pub(crate) fn add_to_phenotypes(&self, site: &str, line: &str) {
        fs::write(self.settings(site).phenotypes, cohort::phenotypes(site) + line).unwrap();
    }

    /// Does the same, without the original line of the person `id`.
    pub(crate) fn replace_in_phenotypes(&self, site: &str, id: &str, line: &str) {
        let (original, start) = (cohort::phenotypes(site), format!("{id}\t"));
        let others = original.split_inclusive('\n').filter(|own| !own.starts_with(&start));
        fs::write(self.settings(site).phenotypes, others.collect::<String>() + line).unwrap();
    }

    pub(crate) fn run(&self, words: &str) {
        self.dir.run(words);
    }

    pub(crate) fn submit(&self, options: &str) -> String {
        self.dir.run(&format!("scan submit {options}"))["id"].as_str().unwrap().into()
    }

    /// Waits for a scan to end, and returns its state.
    pub(crate) fn final_state(&self, scan: &str) -> String {
        let mut state = String::new();
        until("a scan to end", || {
            state = self.dir.run(&format!("scan status {scan}"))["state"].as_str().unwrap().into();
            !["queued", "running"].contains(&&*state)
        });
        state
    }

    pub(crate) fn reason(&self, scan: &str) -> String {
        self.dir.run(&format!("scan status {scan}"))["reason"].to_string()
    }

    pub(crate) fn results(&self, scan: &str) -> String {
        self.run(&format!("scan results {scan} --out {scan}.tsv"));
        fs::read_to_string(self.dir.0.path().join(format!("{scan}.tsv"))).unwrap()
    }

    /// Checks that every TCP socket of a site's processes leads to the tap or stays within the
    /// site.
    pub(crate) fn check_that_all_passes_the_tap(&self) {
        let port = |address: &str| {
            format!(":{:04X}", address.rsplit(':').next().unwrap().parse::<u16>().unwrap())
        };
        let table = ["tcp", "tcp6"]
            .map(|kind| fs::read_to_string(format!("/proc/net/{kind}")).unwrap_or_default())
            .concat();
        let ends: BTreeMap<_, _> = table
            .lines()
            .map(|line| line.split_whitespace().collect::<Vec<_>>())
            .map(|row| (PathBuf::from(format!("socket:[{}]", row[9])), [row[1], row[2]]))
            .collect();
        for node in self.dir.nodes() {
            let Some(site) = node["site"].as_str() else { continue };
            let known = [port(&self.tap_address), port(&self.settings(site).listen)];
            let descriptors = fs::read_dir(format!("/proc/{}/fd", node["pid"])).unwrap().flatten();
            for ends in descriptors.filter_map(|one| ends.get(&fs::read_link(one.path()).ok()?)) {
                let is_known = |end: &&str| known.iter().any(|port| end.ends_with(port));
                assert!(ends.iter().any(is_known), "{} also talks over {ends:?}", node["name"]);
            }
        }
    }
}
