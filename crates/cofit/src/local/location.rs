//! Checks that a local cluster's directory and ledger are the ones that a command was given.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::{LocalCluster, LocalNode, NodeList, NodeRole};
use crate::config::{self, CoordinatorConfig, GatewayConfig, Loaded, read_charter};

/// Has the list of nodes while a cluster is being made, and so marks its charter as never used.
pub(super) const UNFINISHED_NODE_LIST: &str = "nodes.toml.unfinished";

fn is_same_place(one: &Path, other: &Path) -> bool {
    one == other || one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|o| o == one))
}

/// Returns the node that `local up` gives this name.
fn node_named(name: &str) -> Option<LocalNode> {
    let numbered = name.rsplit_once('-').filter(|(_, number)| number.parse::<u32>().is_ok());
    let (role, site) = match numbered {
        Some(("coordinator", _)) => (NodeRole::Coordinator, None),
        Some((stem, _)) => (NodeRole::Worker, Some(stem.strip_suffix("-worker")?)),
        None if name == "custodian" => (NodeRole::Custodian, None),
        None => (NodeRole::Gateway, Some(name.strip_suffix("-gateway")?)),
    };
    Some(LocalNode { name: name.into(), role, site: site.map(Into::into) })
}

impl LocalCluster {
    /// Writes `nodes.toml` again from the nodes' settings, if `directory` has lost it and has a
    /// charter that may have been used. A new cluster would overwrite that charter.
    pub(super) fn recover_node_list(directory: &Path, data: &Path) -> Result<()> {
        let node_list = NodeList { data: data.into(), nodes: Vec::new() };
        let mut cluster = Self { directory: directory.into(), node_list };
        let (list, charter) = (directory.join("nodes.toml"), cluster.charter_path());
        if list.exists() || !charter.exists() || directory.join(UNFINISHED_NODE_LIST).exists() {
            return Ok(());
        }
        cluster.node_list.nodes = cluster.configured_nodes().with_context(|| {
            format!(
                "{} exists, and is not that of a cluster over {}; restore nodes.toml, or choose another --state",
                charter.display(),
                data.display()
            )
        })?;
        eprintln!("{} was missing, and has been written again", list.display());
        config::write(&list, &cluster.node_list)
    }

    /// Returns the charter's nodes, if every site has settings that name this cluster's data.
    fn configured_nodes(&self) -> Result<Vec<LocalNode>> {
        let sites = read_charter(&self.charter_path())?.site_set();
        for site in sites.iter() {
            let path = self.config_path(&format!("{site}-gateway"));
            let phenotypes = Loaded::<GatewayConfig>::read(&path)?.settings.phenotypes;
            ensure!(
                phenotypes.starts_with(&self.node_list.data),
                "{site} uses {}",
                phenotypes.display()
            );
        }
        let files = std::fs::read_dir(self.directory.join("config"))?.flatten();
        let mut nodes: Vec<_> = files
            .filter_map(|file| node_named(file.file_name().to_str()?.strip_suffix(".toml")?))
            .filter(|node| node.site.as_deref().is_none_or(|site| sites.contains(&site.into())))
            .collect();
        nodes.sort_by(|one, other| (&one.site, &one.name).cmp(&(&other.site, &other.name)));
        Ok(nodes)
    }

    pub(super) fn coordinators(
        &self,
    ) -> impl Iterator<Item = (&LocalNode, Loaded<CoordinatorConfig>)> {
        let nodes = self.node_list.nodes.iter().filter(|node| node.role == NodeRole::Coordinator);
        // A coordinator whose settings cannot be read says so when it starts.
        nodes.filter_map(|node| Some((node, Loaded::read(&self.config_path(&node.name)).ok()?)))
    }

    /// Fails if this directory is a copy, whose settings name the files of the original.
    pub(super) fn check_is_original(&self) -> Result<()> {
        for (node, config) in self.coordinators() {
            let key = config.path(&config.settings.key);
            let usual = PathBuf::from(format!("keys/{}.key", node.name));
            if let Some(original) = key.ancestors().nth(2).filter(|_| key.ends_with(usual))
                && config.settings.charter == original.join("charter.toml")
                && !is_same_place(original, &self.directory)
            {
                let (here, original) = (self.directory.display(), original.display());
                bail!(
                    "the settings in {here} name the files in {original}, so results would go there; to \
                     use this copy, stop the original, and replace that path with this one in \
                     {here}/*.toml and {here}/config/*.toml"
                );
            }
        }
        Ok(())
    }

    /// Fails unless every coordinator's settings name the `wanted` ledger.
    pub(super) fn check_ledger(&self, wanted: &str) -> Result<()> {
        for (node, config) in self.coordinators() {
            // The URLs are not shown, since they may have passwords.
            ensure!(
                config.settings.ledger == wanted
                    || is_same_place(config.ledger_url().as_ref(), wanted.as_ref())
                    || is_same_place(
                        config.ledger_url().as_ref(),
                        &Path::new(wanted).join(&node.name)
                    ),
                "this cluster has another ledger than --ledger names; leave the option out, or move the \
                 ledger with `cofit ledger restore` and set `ledger` in {}",
                self.config_path(&node.name).display()
            );
        }
        Ok(())
    }
}
