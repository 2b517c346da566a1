//! A local cluster, driven through the `cofit` command, with the tap in front of its coordinator.
//! `COFIT_BIN` names another build of the program to test.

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
use crate::twin::Twins;

/// Only there to end a hang.
const PATIENCE: Duration = Duration::from_secs(300);
const COORDINATOR: &str = "coordinator-1";

pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Holds `data` and `state`, and leaves no process behind.
struct Home(TempDir);

impl Home {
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

impl Drop for Home {
    fn drop(&mut self) {
        self.attempt("local down --state state");
    }
}

pub struct Cluster {
    pub tap: Tap,
    tap_address: String,
    twins: Option<Twins>,
    home: Home,
}

fn gateway(site: &str) -> String {
    format!("{site}-gateway")
}

impl Cluster {
    /// Its gateways are not running yet.
    pub fn found() -> Self {
        let home = Home(tempfile::tempdir().unwrap());
        cohort::write(&home.0.path().join("data"));
        home.run("local up data --state state --workers 1 --threads 1");
        SITES.iter().for_each(|site| home.kill(&gateway(site)));
        home.kill(COORDINATOR);
        home.copy("state/archive", "first-archive");

        let path = home.settings(COORDINATOR);
        let mut settings = Loaded::<CoordinatorConfig>::read(&path).unwrap().settings;
        // The page's port was set aside for this cluster, and is not needed.
        let actual = settings.web.take().unwrap();
        let tap_address = std::mem::replace(&mut settings.listen, actual.clone());
        config::write(&path, &settings).unwrap();
        until("its port", || TcpListener::bind(&tap_address).is_ok());
        let mut callers = Vec::from(SITES.map(|site| (Some(site), home.identity(&gateway(site)))));
        callers.push((None, home.identity("analyst")));
        let tap = Tap::start(&tap_address, actual, home.identity(COORDINATOR), callers);
        home.run(&format!("local start --state state {COORDINATOR}"));
        Self { tap, tap_address, twins: None, home }
    }

    /// Stops the gateways, and takes their history of scans back to where it began.
    pub fn change_to_twins(&mut self, phenotypes_name: &str) {
        for site in SITES {
            self.kill(site);
            let mut settings = self.settings(site);
            settings.phenotypes.set_file_name(phenotypes_name);
            config::write(&self.home.settings(&gateway(site)), &settings).unwrap();
            self.add_to_phenotypes(site, "");
        }
        self.home.copy("first-archive", "state/archive");
        self.twins = Some(Twins::new());
    }

    pub fn plaintexts(&mut self) -> Vec<PlaintextVector> {
        self.twins.take().unwrap().plaintexts()
    }

    fn settings(&self, site: &str) -> GatewayConfig {
        Loaded::read(&self.home.settings(&gateway(site))).unwrap().settings
    }

    pub fn start_gateways(&self) {
        SITES.iter().for_each(|site| self.start(site));
    }

    pub fn start(&self, site: &str) {
        match &self.twins {
            Some(twins) => twins.set_running(self.home.settings(&gateway(site)), true),
            None => self.run(&format!("local start --state state {}", gateway(site))),
        }
    }

    pub fn kill(&self, site: &str) {
        match &self.twins {
            Some(twins) => twins.set_running(self.home.settings(&gateway(site)), false),
            None => self.home.kill(&gateway(site)),
        }
    }

    pub fn empty_disk(&self, site: &str) {
        fs::remove_dir_all(self.settings(site).state_dir).unwrap();
    }

    /// To the file as it was at first.
    pub fn add_to_phenotypes(&self, site: &str, line: &str) {
        fs::write(self.settings(site).phenotypes, cohort::phenotypes(site) + line).unwrap();
    }

    pub fn run(&self, words: &str) {
        self.home.run(words);
    }

    pub fn submit(&self, options: &str) -> String {
        self.home.run(&format!("scan submit {options}"))["id"].as_str().unwrap().into()
    }

    pub fn ending(&self, scan: &str) -> String {
        let mut state = String::new();
        until("a scan to end", || {
            state = self.home.run(&format!("scan status {scan}"))["state"].as_str().unwrap().into();
            !["queued", "running"].contains(&&*state)
        });
        state
    }

    pub fn results(&self, scan: &str) -> String {
        self.run(&format!("scan results {scan} --out {scan}.tsv"));
        fs::read_to_string(self.home.0.path().join(format!("{scan}.tsv"))).unwrap()
    }

    /// Every TCP socket that a site's processes have now leads to the tap, or stays within the site.
    pub fn check_that_all_passes_the_tap(&self) {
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
        for node in self.home.nodes() {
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
