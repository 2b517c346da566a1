//! `cofit local` runs a whole consortium on one machine.
//!
//! Each node is a separate process with its own sockets and files, as in a real deployment. The
//! directory given by `--state` holds:
//!
//! ```text
//! DIR/charter.toml, variants.tsv, keys, config    what operators would write
//! DIR/analyst.toml, approver.toml                 the profiles of an analyst and of an approver
//! DIR/state/NODE    all that a node writes        DIR/ledger              the embedded ledger
//! DIR/archive/SITE  a site's `history_dir`        DIR/custody             a custodian's releases
//! DIR/retired       the sites' `archive_dir`
//! DIR/nodes.toml, DIR/run                         which nodes there are, and which are running
//! ```

mod changes;
mod genes;
mod init;
mod inputs;
pub(crate) mod ledger_place;
mod location;
mod members;
mod panel;
mod pid_file;
mod ports;
mod process;
mod readiness;
mod upgrade;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Subcommand;
use cofit_client::Analyst;
use cofit_core::{Policy, own_folders};
use cofit_genotypes::VariantList;
use serde::{Deserialize, Serialize};
use serde_json::json;

pub(crate) use pid_file::PidFile;

use self::changes::LocalFreeze;
use crate::charter::policy::RuleArgs;
use crate::config::{AnalystProfile, GatewayConfig, Loaded};
use crate::output::{Printer, table};
use crate::private_folders::PrivateFolders;

/// The subcommands of `cofit local`.
#[derive(Subcommand)]
pub(crate) enum LocalCommand {
    /// Make keys and a charter, import each site's files, start every node and freeze. Run it again
    /// after adding or removing a site's folder
    Up(UpArgs),
    /// List the nodes and their processes
    Status(StateArg),
    /// Start a node that has died
    Start {
        #[command(flatten)]
        state: StateArg,
        /// The node's name, as `local status` lists it
        node: String,
    },
    /// Stop every node. `local up` with the same directory starts them again
    Down(StateArg),
}

/// The `--state` option, which every subcommand of `cofit local` takes.
#[derive(clap::Args)]
pub(crate) struct StateArg {
    /// The cluster's directory
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
}

/// The options of `cofit local up`.
#[derive(clap::Parser)]
pub(crate) struct UpArgs {
    /// Holds sites/SITE/genotypes.* and sites/SITE/phenotypes.tsv. A site with array.vcf.gz instead
    /// imputes from panel/haplotypes.vcf.gz and panel/genetic.map
    data: PathBuf,
    #[command(flatten)]
    state: StateArg,
    /// Workers for each site
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// Threads for each worker [default: this machine's cores, in proportion to the sites' sizes]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    threads: Option<u32>,
    /// The number of coordinators
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    coordinators: u32,
    /// A directory on a local disk or a postgres:// URL, which all coordinators share [default: an embedded ledger for each, under DIR/ledger]
    #[arg(long, value_name = "URL", value_parser = ledger_place::parse)]
    ledger: Option<String>,
    /// The loopback ports that a new cluster's nodes may listen on
    #[arg(long, value_name = "FIRST-LAST", env = "COFIT_PORTS")]
    #[arg(default_value = ports::DEFAULT_RANGE, value_parser = ports::parse_range)]
    ports: RangeInclusive<u16>,
    /// The checks on scans: standard, strict, or none. Site intercepts are optional here
    /// [default: standard]
    #[arg(long)]
    policy: Option<Policy>,
    #[command(flatten)]
    rules: RuleArgs,
    #[command(flatten)]
    groups: crate::charter::groups::GroupArgs,
}

/// The role that a node's process runs.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum NodeRole {
    Coordinator,
    Gateway,
    Worker,
    Custodian,
}

impl NodeRole {
    /// Returns the role's name, which is also the subcommand that runs it.
    fn name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Gateway => "gateway",
            Self::Worker => "worker",
            Self::Custodian => "custodian",
        }
    }
}

/// One process of a local cluster.
#[derive(Clone, Serialize, Deserialize)]
struct LocalNode {
    name: String,
    role: NodeRole,
    /// The site of a gateway or a worker.
    site: Option<String>,
}

/// The contents of `nodes.toml`.
#[derive(Serialize, Deserialize)]
struct NodeList {
    /// The directory of the input data from which the cluster was created.
    data: PathBuf,
    nodes: Vec<LocalNode>,
}

/// A local cluster's directory and nodes. Dropping it does not stop the nodes.
pub(crate) struct LocalCluster {
    directory: PathBuf,
    node_list: NodeList,
}

/// Runs a subcommand of `cofit local`.
pub(crate) async fn run(command: LocalCommand, output: &Printer) -> Result<()> {
    match command {
        LocalCommand::Up(args) => {
            let cluster = up(&args).await?;
            let profile = cluster.profile_path();
            let (count, shown) = (cluster.node_list.nodes.len(), profile.display());
            output.print(
                &format!(
                    "{count} nodes are up, until `cofit local down --state {}`.\n\
                     For `cofit scan` and `cofit web`: export COFIT_PROFILE={shown}",
                    args.state.state.display()
                ),
                &json!({ "profile": profile, "nodes": count }),
            )
        }
        LocalCommand::Status(StateArg { state }) => LocalCluster::open(&state)?.show(output),
        LocalCommand::Start { state, node } => {
            own_folders::require(&state.state)?;
            let cluster = LocalCluster::open(&state.state)?;
            let found = cluster.node_list.nodes.iter().find(|candidate| candidate.name == node);
            let found = found
                .with_context(|| format!("there is no node {node}; see `cofit local status`"))?;
            cluster.check_is_original()?;
            cluster.close_folders()?;
            cluster.upgrade_files()?;
            let pid = cluster.restart(found)?;
            output.print(
                &format!("{node} runs as process {pid}"),
                &json!({ "name": node, "pid": pid }),
            )
        }
        LocalCommand::Down(StateArg { state }) => {
            LocalCluster::open(&state)?.stop()?;
            output.print(&"every node has stopped", &json!({}))
        }
    }
}

/// Creates the cluster if it does not exist, starts it, and returns once scans can be submitted. If
/// it cannot get that far, its nodes are stopped again.
pub(crate) async fn up(args: &UpArgs) -> Result<LocalCluster> {
    let directory = std::path::absolute(&args.state.state)?;
    own_folders::require(&directory)?;
    let data =
        args.data.canonicalize().with_context(|| format!("cannot read {}", args.data.display()))?;
    LocalCluster::recover_node_list(&directory, &data)?;
    let cluster = if directory.join("nodes.toml").exists() {
        let mut cluster = LocalCluster::open(&directory)?;
        let (state, other) = (directory.display(), cluster.node_list.data.display());
        ensure!(
            cluster.node_list.data == data,
            "{state} holds a cluster over {other}; choose another --state"
        );
        cluster.check_is_original()?;
        cluster.leave_network_storage(args.ledger.as_deref())?;
        args.ledger.as_deref().map_or(Ok(()), |ledger| cluster.check_ledger(ledger))?;
        eprintln!("starting the cluster in {state} again, with the settings that it has");
        cluster.close_folders()?;
        cluster.upgrade_files()?;
        cluster.warn_of_unused_rules(args)?;
        cluster.require_same_panel()?;
        cluster.update_sites(args)?;
        cluster.follow_scores()?;
        cluster.follow_genes()?;
        cluster.follow_genotypes()?;
        cluster
    } else {
        let ledger = args.ledger.as_ref().map_or_else(|| directory.join("ledger"), PathBuf::from);
        ledger_place::require_local(&ledger)?;
        init::init(directory, data, args)?
    };
    let started = cluster.start_and_freeze().await;
    if started.is_err() {
        cluster.stop()?;
    }
    let stopped =
        "the nodes were stopped again; `cofit local start` starts any that a remedy needs";
    started.map(|()| cluster).map_err(|error| anyhow!("{error:#}\n{stopped}"))
}

impl LocalCluster {
    fn open(directory: &Path) -> Result<Self> {
        let node_list = Loaded::read(&directory.join("nodes.toml"));
        let node_list =
            node_list.context("no cluster there; start one with `cofit local up`")?.settings;
        let cluster = Self { directory: std::path::absolute(directory)?, node_list };
        cluster.require_this_machine()?;
        Ok(cluster)
    }

    /// Closes the folders that this command writes itself, or that keep the files of former sites. The
    /// settings may have a database's password. Each node closes its own folders too.
    fn close_folders(&self) -> Result<()> {
        let folders = ["state", "archive", "config"].map(|it| ("--state", self.directory.join(it)));
        PrivateFolders::new(folders).close_for_command()
    }

    fn profile_path(&self) -> PathBuf {
        self.directory.join("analyst.toml")
    }

    /// Returns a client with the key of the cluster's analyst.
    pub(crate) fn analyst(&self) -> Result<Analyst> {
        AnalystProfile::at(self.profile_path()).analyst()
    }

    fn state_dir(&self, node: &LocalNode) -> PathBuf {
        self.directory.join("state").join(&node.name)
    }

    /// Warns if the options ask for other rules than the charter has, since only a new cluster takes
    /// them from there.
    fn warn_of_unused_rules(&self, args: &UpArgs) -> Result<()> {
        let charter = crate::config::read_charter(&self.charter_path())?;
        // A rule of release 0.1.0 is no error here, so that its command still starts its cluster.
        let has_rules = args.rules.apply(charter.rules).is_ok_and(|asked| asked == charter.rules);
        let has_policy = args.policy.is_none_or(|policy| policy == charter.rules.policy);
        let is_registered = args.rules.registered().iter().all(|c| charter.registered.contains(c));
        if !(has_rules && has_policy && is_registered) || args.groups.contradicts(&charter.groups) {
            eprintln!(
                "warning: --policy, --rule, --register and --groups apply only to a new cluster, and this one \
                 keeps its own, under the policy {}; use `cofit charter amend`, or another --state",
                charter.rules.policy
            );
        }
        Ok(())
    }

    /// Starts the nodes, and waits until every site is ready. It makes a freeze, unless the newest one is this
    /// command's own and has the present stores.
    async fn start_and_freeze(&self) -> Result<()> {
        self.start_nodes(&self.node_list.nodes)?;
        let leaving = self.leaving_gateways();
        // The other sites may be enough, so one that cannot start is no reason to give up.
        if let Err(error) = self.start_nodes(&leaving) {
            eprintln!("warning: a site that leaves cannot hand over its results: {error:#}");
        }
        let overview = self.wait_for_sites().await?;
        let (stores, newest) =
            (self.store_digests(), overview.freeze.map(|f| f.digest.to_string()));
        let is_current = |last: LocalFreeze| {
            last.has_compared_strands && last.has_stores(&stores) && Some(last.freeze) == newest
        };
        if !leaving.is_empty() || !self.last_freeze().is_some_and(is_current) {
            let list = VariantList::read_tsv(&self.variants_path())?;
            let approver = AnalystProfile::at(self.directory.join("approver.toml"));
            let freeze = approver.analyst()?.freeze(&list).await?;
            self.note_freeze(&LocalFreeze {
                freeze: freeze.digest.to_string(),
                stores,
                has_compared_strands: true,
            })?;
            eprintln!(
                "freeze {:.12}: {} variants at {} sites",
                freeze.digest,
                freeze.variants,
                overview.sites.len()
            );
        }
        std::fs::remove_file(self.leaving_path()).ok();
        self.stop_nodes(&leaving)
    }

    /// Prints the nodes with their process ids, and the privacy groups.
    fn show(&self, output: &Printer) -> Result<()> {
        let groups = crate::config::read_charter(&self.charter_path())?.groups.clone();
        let mut rows = vec![["NODE", "ROLE", "PID", "STATE DIRECTORY"].map(String::from)];
        let mut nodes = Vec::new();
        for node in &self.node_list.nodes {
            let (LocalNode { name, role, site }, pid, state_dir) =
                (node, self.pid_file(node).pid(), self.state_dir(node));
            let shown_pid = pid.map_or("down".into(), |pid| pid.to_string());
            rows.push([
                name.clone(),
                role.name().into(),
                shown_pid,
                state_dir.display().to_string(),
            ]);
            // Only a gateway's settings can be read as such.
            let gateway = Loaded::<GatewayConfig>::read(&self.config_path(name)).ok();
            let history_dir = gateway.map(|config| config.path(&config.settings.history_dir));
            nodes.push(json!({
                "name": name, "role": role, "site": site, "pid": pid,
                "state_dir": state_dir, "history_dir": history_dir,
            }));
        }
        let listed: String = groups.iter().map(|group| format!("group: {group}\n")).collect();
        output.print(&(table(rows) + &listed), &json!({ "groups": groups, "nodes": nodes }))
    }
}
