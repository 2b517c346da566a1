//! Gives a local cluster that release 0.1.0 created the files that a new one would have.

use std::fs;

use anyhow::{Context, Result};
use cofit_core::durable;
use toml::Table;

use super::LocalCluster;
use crate::config::RENAMED_SETTINGS;

/// The settings by which a local cluster's gateways leave their decisions to the approver.
const DELEGATING_SETTINGS: [&str; 2] = ["accept_approved_amendments", "delegate_consent"];

impl LocalCluster {
    /// Gives the settings that release 0.1.0 wrote their present names. Other files are left as they
    /// are, and a node reports its own unreadable file when it starts.
    fn rename_settings(&self) -> Result<()> {
        for node in &self.node_list.nodes {
            let path = self.config_path(&node.name);
            let read = fs::read_to_string(&path).ok().and_then(|text| text.parse::<Table>().ok());
            let Some(before) = read else { continue };
            let mut settings = before.clone();
            for (former, present) in RENAMED_SETTINGS {
                if !settings.contains_key(present) {
                    let value = settings.remove(former);
                    settings.extend(value.map(|value| (present.to_owned(), value)));
                }
            }
            if !settings.keys().eq(before.keys()) {
                durable::write(&path, settings.to_string().as_bytes())
                    .with_context(|| format!("cannot upgrade {}", path.display()))?;
            }
        }
        Ok(())
    }

    /// Adds the approver's profile and the gateways' delegation, unless the cluster has an approver's
    /// profile. That file is written last, so an interrupted upgrade is repeated.
    ///
    /// It does not rebuild the history, since a rebuild accepts whatever has changed in the data.
    pub(super) fn upgrade_files(&self) -> Result<()> {
        self.rename_settings()?;
        let approver = self.directory.join("approver.toml");
        if approver.exists() {
            return Ok(());
        }
        for node in self.node_list.nodes.iter().filter(|node| node.role.name() == "gateway") {
            let path = self.config_path(&node.name);
            let add_settings = || {
                let mut settings: Table = fs::read_to_string(&path)?.parse()?;
                for name in DELEGATING_SETTINGS {
                    settings.entry(name).or_insert(true.into());
                }
                anyhow::Ok(durable::write(&path, settings.to_string().as_bytes())?)
            };
            add_settings().with_context(|| format!("cannot upgrade {}", path.display()))?;
        }
        // In a charter of that release, every analyst is an approver.
        let copied =
            fs::read(self.profile_path()).and_then(|text| durable::write(&approver, &text));
        copied.with_context(|| format!("cannot write {}", approver.display()))?;
        eprintln!(
            "notice: this cluster is from cofit 0.1.0. If it has a history of scans, new ones are \
             held until you run `cofit history rebuild --profile {}`",
            approver.display()
        );
        Ok(())
    }
}
