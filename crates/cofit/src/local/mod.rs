//! A whole consortium on one machine, each node its own process with its own sockets and files.
//!
//! ```text
//! DIR/charter.toml, analyst.toml, variants.tsv    DIR/keys, DIR/config    what operators would write
//! DIR/state/NODE    all that a node writes        DIR/ledger              the embedded ledger
//! DIR/archive/SITE  a site's history of scans     DIR/custody             a custodian's releases
//! DIR/nodes.toml, DIR/run                         which nodes there are, and which are running
//! ```

mod found;
mod panel;
mod ports;
mod process;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use cofit_client::Analyst;
use cofit_genotypes::VariantList;
use serde::{Deserialize, Serialize};
use serde_json::json;

pub use process::PidFile;

use crate::config::{Loaded, Profile};
use crate::output::{Output, table};

#[derive(Subcommand)]
pub enum Command {
    /// Make keys and a charter, import each site's files, start every node and freeze
    Up(UpArgs),
    /// List the nodes and their processes
    Status(StateArg),
    /// Start a node that has died
    Start {
        #[command(flatten)]
        state: StateArg,
        node: String,
    },
    /// Stop every node. `local up` with the same directory starts them again
    Down(StateArg),
}

#[derive(clap::Args)]
pub struct StateArg {
    /// The cluster's directory
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
}

#[derive(clap::Parser)]
pub struct UpArgs {
    /// Holds sites/SITE/genotypes.* and sites/SITE/phenotypes.tsv. A site with array.vcf.gz instead
    /// imputes from panel/haplotypes.vcf.gz and panel/genetic.map
    data: PathBuf,
    #[command(flatten)]
    state: StateArg,
    /// Workers for each site
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// Threads for each worker [default: this machine's cores, shared out by people]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    threads: Option<u32>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    coordinators: u32,
    /// A postgres:// URL [default: an embedded ledger in DIR/ledger]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    /// The loopback ports that a new cluster's nodes may listen on
    #[arg(long, value_name = "FIRST-LAST", env = "COFIT_PORTS")]
    #[arg(default_value = ports::DEFAULT_RANGE, value_parser = ports::parse_range)]
    ports: RangeInclusive<u16>,
    /// min_carriers (20 here), min_difference, max_site_share, max_leverage or
    /// require_site_intercepts (false here)
    #[arg(long, value_name = "NAME=VALUE")]
    rule: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    Coordinator,
    Gateway,
    Worker,
    Custodian,
}

impl Role {
    /// Also the command that runs it.
    fn name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Gateway => "gateway",
            Self::Worker => "worker",
            Self::Custodian => "custodian",
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Node {
    name: String,
    role: Role,
    site: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Roster {
    data: PathBuf,
    nodes: Vec<Node>,
}

pub struct Cluster {
    directory: PathBuf,
    roster: Roster,
}

pub async fn run(command: Command, output: &Output) -> Result<()> {
    match command {
        Command::Up(args) => {
            let cluster = up(&args).await?;
            let profile = cluster.profile_path();
            let (count, shown) = (cluster.roster.nodes.len(), profile.display());
            output.either(
                &format!(
                    "{count} nodes are up, until `cofit local down --state {}`.\n\
                     For `cofit scan` and `cofit web`: export COFIT_PROFILE={shown}",
                    args.state.state.display()
                ),
                &json!({ "profile": profile, "nodes": count }),
            )
        }
        Command::Status(StateArg { state }) => Cluster::open(&state)?.show(output),
        Command::Start { state, node } => {
            let cluster = Cluster::open(&state.state)?;
            let found = cluster.roster.nodes.iter().find(|candidate| candidate.name == node);
            let found = found
                .with_context(|| format!("there is no node {node}; see `cofit local status`"))?;
            let pid = cluster.restart(found)?;
            output.either(
                &format!("{node} runs as process {pid}"),
                &json!({ "name": node, "pid": pid }),
            )
        }
        Command::Down(StateArg { state }) => {
            Cluster::open(&state)?.stop()?;
            output.either(&"every node has stopped", &json!({}))
        }
    }
}

/// Returns when scans can be submitted. A cluster that cannot get that far is stopped again.
pub async fn up(args: &UpArgs) -> Result<Cluster> {
    let directory = std::path::absolute(&args.state.state)?;
    let data =
        args.data.canonicalize().with_context(|| format!("cannot read {}", args.data.display()))?;
    let cluster = if directory.join("nodes.toml").exists() {
        let cluster = Cluster::open(&directory)?;
        let (state, other) = (directory.display(), cluster.roster.data.display());
        ensure!(
            cluster.roster.data == data,
            "{state} holds a cluster over {other}; choose another --state"
        );
        eprintln!("starting the cluster in {state} again, with the settings that it has");
        cluster
    } else {
        found::found(directory, data, args)?
    };
    let started = cluster.start_and_freeze().await;
    if started.is_err() {
        cluster.stop()?;
    }
    started.map(|()| cluster)
}

impl Cluster {
    fn open(directory: &Path) -> Result<Self> {
        let roster = Loaded::read(&directory.join("nodes.toml"));
        let roster = roster.context("no cluster there; start one with `cofit local up`")?.settings;
        Ok(Self { directory: std::path::absolute(directory)?, roster })
    }

    fn profile_path(&self) -> PathBuf {
        self.directory.join("analyst.toml")
    }

    pub fn analyst(&self) -> Result<Analyst> {
        Profile(Some(self.profile_path())).analyst()
    }

    fn state_dir(&self, node: &Node) -> PathBuf {
        self.directory.join("state").join(&node.name)
    }

    async fn start_and_freeze(&self) -> Result<()> {
        self.start_all()?;
        let mut analyst = self.analyst()?;
        analyst.retry_timeout = Duration::ZERO;
        let overview = loop {
            match analyst.overview().await {
                Ok(overview) if overview.sites.iter().all(|site| site.is_ready()) => {
                    break overview;
                }
                Ok(_) | Err(cofit_client::Error::Unavailable(_)) => {}
                Err(error) => bail!(error),
            }
            self.check_all_alive()?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        };
        if overview.freeze.is_none() {
            let list = VariantList::read_tsv(&self.variants_path())?;
            let freeze = self.analyst()?.freeze(&list).await?;
            eprintln!(
                "freeze {:.12}: {} variants at {} sites",
                freeze.digest,
                freeze.variants,
                overview.sites.len()
            );
        }
        Ok(())
    }

    fn show(&self, output: &Output) -> Result<()> {
        let groups = crate::config::read_charter(&self.charter_path())?.groups;
        let mut rows = vec![["NODE", "ROLE", "PID", "STATE DIRECTORY"].map(String::from)];
        let mut nodes = Vec::new();
        for node in &self.roster.nodes {
            let (Node { name, role, site }, pid, state_dir) =
                (node, self.pid_file(node).pid(), self.state_dir(node));
            let shown_pid = pid.map_or("down".into(), |pid| pid.to_string());
            rows.push([
                name.clone(),
                role.name().into(),
                shown_pid,
                state_dir.display().to_string(),
            ]);
            nodes.push(json!({ "name": name, "role": role, "site": site, "pid": pid, "state_dir": state_dir }));
        }
        let listed: String = groups.iter().map(|group| format!("group: {group}\n")).collect();
        output.either(&(table(rows) + &listed), &json!({ "groups": groups, "nodes": nodes }))
    }
}
