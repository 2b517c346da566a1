//! Lets sites join and leave a local cluster, as their folders appear in and vanish from its data.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_core::SiteSet;
use cofit_genotypes::Store;
use cofit_importer::StoreState;
use cofit_phenotypes::{GenotypedSamples, WithdrawalList};
use cofit_protocol::Charter;
use rayon::prelude::*;

use super::changes::follow_without_files;
use super::inputs::{SiteInputs, site_folders};
use super::ports::PortAllocator;
use super::{LocalCluster, LocalNode, NodeRole, UpArgs};
use crate::charter::file;
use crate::config::{self, GatewayConfig, Loaded, read_charter};

impl LocalCluster {
    /// Amends the charter to match the folders in the data, and sets up or stops those sites' nodes.
    /// The caller must then start the nodes and freeze.
    pub(super) fn update_sites(&mut self, args: &UpArgs) -> Result<()> {
        let folders = site_folders(&self.node_list.data)?;
        let present: SiteSet = folders
            .iter()
            .filter_map(|folder| Some(folder.file_name()?.to_str()?.into()))
            .collect();
        let nodes = self.node_list.nodes.iter();
        let known: SiteSet = nodes.filter_map(|node| Some(node.site.as_deref()?.into())).collect();
        if present != known {
            self.change_sites(&present, &known, args)?;
        }
        // A site that was removed from the charter by command stays down, though its folder remains.
        let members = read_charter(&self.charter_path())?.site_set();
        self.retain_sites(&members)
    }

    /// Amends the charter to register the scores in the data. It stops the cluster if that is a change.
    pub(super) fn follow_scores(&self) -> Result<()> {
        let mut is_amended = false;
        file::update(&self.charter_path(), |chain| {
            let mut charter = Charter::clone(chain);
            crate::score::register_folder(&mut charter, &self.node_list.data.join("scores"))?;
            is_amended = charter != **chain;
            if !is_amended {
                return Ok(chain.clone());
            }
            chain.check_policy_is_chosen().map_err(anyhow::Error::msg)?;
            let names = Vec::from_iter(charter.scores.iter().map(|score| score.name.as_str()));
            eprintln!("the charter now has the scores {}", names.join(","));
            Ok(chain.amended(charter)?)
        })?;
        if is_amended { self.stop() } else { Ok(()) }
    }

    fn change_sites(&mut self, present: &SiteSet, known: &SiteSet, args: &UpArgs) -> Result<()> {
        let data = self.node_list.data.clone();
        // A removal needs no genotype files, which the other sites may have deleted.
        let sites =
            if present.is_subset(known) { Vec::new() } else { self.sites_with_genotypes()? };
        let model = self.panel_model()?;
        let leaving: SiteSet = known.difference(present).cloned().collect();
        for folder in leaving.iter().map(|site| data.join("sites").join(site.as_str())) {
            ensure!(
                !folder.is_symlink(),
                "{} is a link to a folder that is not there; bring that back, or delete the link if the \
                 site is to leave",
                folder.display()
            );
        }
        let new: Vec<_> =
            sites.iter().filter(|s| !known.contains(&s.name.as_str().into())).collect();

        if !new.is_empty() {
            self.update_variant_list(&sites, model.as_ref())?;
        }
        let people: Vec<u64> =
            new.par_iter().map(|site| self.import(site, model.as_ref())).collect::<Result<_>>()?;
        new.iter().try_for_each(|site| self.require_not_renamed(site))?;

        let mut ports = PortAllocator::within(args.ports.clone());
        for node in &self.node_list.nodes {
            ports.avoid_those_in(&std::fs::read_to_string(self.config_path(&node.name))?);
        }
        let threads = args.threads.unwrap_or(crate::cores().div_ceil(present.len()) as u32);
        let mut joining = Vec::new();
        for (site, people) in new.into_iter().zip(people) {
            joining.push((self.add_site(site, &mut ports, args.workers, threads)?, people));
        }
        file::update(&self.charter_path(), |chain| {
            // An attempt that was killed may have amended the charter already.
            joining.retain(|(site, _)| !chain.sites.iter().any(|listed| listed.name == site.name));
            let mut charter = Charter::clone(chain);
            charter.change_sites(joining, &leaving);
            if charter == **chain {
                return Ok(chain.clone());
            }
            chain.check_policy_is_chosen().map_err(anyhow::Error::msg)?;
            let mut amended =
                chain.amended(charter).context("the sites cannot change in this way")?;
            // The sites that leave are about to be stopped, and readers may need their endorsements.
            for site in leaving.iter() {
                let config =
                    Loaded::<GatewayConfig>::read(&self.config_path(&format!("{site}-gateway")));
                if let Ok(identity) =
                    config.and_then(|config| config.identity(&config.settings.key))
                {
                    amended.endorse_as_node(&identity);
                }
            }
            eprintln!("the charter now has the sites {}", amended.site_set());
            Ok(amended)
        })?;
        let earlier = self.leaving_gateways().into_iter().map(|it| format!("{}\n", it.name));
        let names = leaving.iter().map(|site| format!("{site}-gateway\n")).chain(earlier);
        cofit_core::durable::write(&self.leaving_path(), String::from_iter(names).as_bytes())?;
        self.retain_sites(present)?;
        config::write(&self.directory.join("nodes.toml"), &self.node_list)
    }

    /// Returns the sites in the data. One that has removed its genotype files must still have their store.
    fn sites_with_genotypes(&self) -> Result<Vec<SiteInputs>> {
        let state = |folder: &Path, site: &SiteInputs| {
            let config = Loaded::<GatewayConfig>::read(&self.config_path(&site.gateway().name));
            let mut config = config.ok().filter(|config| config.store() == self.store(site))?;
            follow_without_files(folder, config.settings.genotypes.as_mut()?).ok()?;
            config.store_importer().ok()??.state().ok()
        };
        let find = |folder: PathBuf| {
            SiteInputs::find(&folder, |site| state(&folder, site) == Some(StoreState::Current))
        };
        site_folders(&self.node_list.data)?.into_par_iter().map(find).collect()
    }

    /// Fails if `site` has the samples of a former site. Under a new name it would
    /// forget who has withdrawn.
    fn require_not_renamed(&self, site: &SiteInputs) -> Result<()> {
        let samples = |store: &Path| Some(Store::open(store).ok()?.inventory().sample_ids.clone());
        let Some(own) = samples(&self.store(site)) else { return Ok(()) };
        for (former, config) in self.former_sites()? {
            ensure!(
                samples(&config.store()).as_ref() != Some(&own),
                "site {} has the samples of the former site {former}, and would forget its \
                 withdrawals; name its folder {former} again",
                site.name
            );
        }
        Ok(())
    }

    /// Fails if `site` is about to join, and its `list` lacks somebody who withdrew at a former site.
    pub(super) fn require_former_withdrawals(
        &self,
        site: &str,
        list: &WithdrawalList,
        cohort: GenotypedSamples,
    ) -> Result<()> {
        let mut members =
            self.node_list.nodes.iter().filter_map(|node| node.site.as_deref()).peekable();
        if members.peek().is_none() || members.any(|member| member == site) {
            return Ok(());
        }
        for (former, config) in self.former_sites()? {
            let count = list.count_forgotten(&crate::withdrawals::list_of(&config), cohort)?;
            ensure!(
                count == 0,
                "site {site} has {count} of the people who withdrew at the former site {former}; name \
                 its folder {former} again, or list them in its withdrawn.txt. If they only have the \
                 same ids, run `cofit local up` without {site} first, and then delete {}",
                self.config_path(&format!("{former}-gateway")).display()
            );
        }
        Ok(())
    }

    /// Returns the name and the gateway's settings of each site whose folder has gone.
    fn former_sites(&self) -> Result<Vec<(String, Loaded<GatewayConfig>)>> {
        let (folders, mut sites) = (site_folders(&self.node_list.data)?, Vec::new());
        for entry in std::fs::read_dir(self.directory.join("config"))? {
            let path = entry?.path();
            let name = path.file_name().and_then(|it| it.to_str()?.strip_suffix("-gateway.toml"));
            if let Some(name) = name.filter(|name| !folders.iter().any(|it| it.ends_with(name))) {
                sites.push((name.into(), Loaded::read(&path)?));
            }
        }
        Ok(sites)
    }

    /// Returns the gateways of the sites that have left since the last freeze. The ledger needs
    /// their copies until it has published their removal, for which the next freeze waits.
    pub(super) fn leaving_gateways(&self) -> Vec<LocalNode> {
        let frozen = self.last_freeze().into_iter().flat_map(|last| last.stores.into_keys());
        let noted = std::fs::read_to_string(self.leaving_path()).unwrap_or_default();
        BTreeSet::from_iter(frozen.chain(noted.lines().map(String::from)))
            .into_iter()
            .filter(|name| self.node_list.nodes.iter().all(|node| node.name != *name))
            .map(|name| LocalNode { name, role: NodeRole::Gateway, site: None })
            .collect()
    }

    /// Returns the file that names those gateways, since a site can join and leave between freezes.
    pub(super) fn leaving_path(&self) -> PathBuf {
        self.directory.join("leaving")
    }

    /// Stops and forgets the nodes of all other sites.
    fn retain_sites(&mut self, sites: &SiteSet) -> Result<()> {
        let is_other =
            |node: &mut LocalNode| node.site.as_deref().is_some_and(|s| !sites.contains(&s.into()));
        let others: Vec<_> = self.node_list.nodes.extract_if(.., is_other).collect();
        self.stop_nodes(&others)
    }
}
