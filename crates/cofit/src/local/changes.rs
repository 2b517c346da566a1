//! Lets a local cluster that is started again follow its data's genotype files and variant list, so
//! that it never goes on scanning earlier ones in silence.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use cofit_core::Digest;
use cofit_genotypes::{Declarations, Store, VariantList};
use cofit_importer::{StoreImporter, StoreState};
use cofit_imputation::model::Model;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::inputs::{
    SiteInputs, find_declarations, find_site_genotypes, find_sites, find_sites_except, variant_list,
};
use super::panel::find_haplotypes;
use super::{LocalCluster, LocalNode, NodeRole};
use crate::config::{self, CoordinatorConfig, GatewayConfig, GenotypesConfig, Loaded};

/// A freeze that `cofit local up` made, with the digest of each gateway's store at that time.
#[derive(Serialize, Deserialize)]
pub(super) struct LocalFreeze {
    pub freeze: String,
    pub stores: BTreeMap<String, String>,
    /// Earlier releases froze without that check.
    #[serde(default)]
    pub has_compared_strands: bool,
}

impl LocalFreeze {
    /// Returns whether each of `stores` is the one that was frozen. Releases up to 0.3.0 recorded only
    /// the first of a store's two digests.
    pub(super) fn has_stores(&self, stores: &BTreeMap<String, String>) -> bool {
        stores.iter().all(|(name, digest)| {
            self.stores.get(name).is_some_and(|frozen| digest.starts_with(frozen))
        })
    }
}

impl LocalCluster {
    fn gateways(&self) -> impl Iterator<Item = &LocalNode> {
        self.node_list.nodes.iter().filter(|node| node.role == NodeRole::Gateway)
    }

    /// Returns a digest of the dosages and one of the FIDs, for each gateway's store that opens.
    pub(super) fn store_digests(&self) -> BTreeMap<String, String> {
        let digest = |node: &LocalNode| {
            let config = Loaded::<GatewayConfig>::read(&self.config_path(&node.name)).ok()?;
            let store = Store::open(&config.store()).ok()?;
            let held = store.inventory();
            let dosages =
                Digest::of("cofit local store", &(held.list, &held.sample_ids, &held.chunks));
            let fids = Digest::of("cofit local FIDs", &held.family_ids);
            Some((node.name.clone(), format!("{dosages} {fids}")))
        };
        self.gateways().filter_map(digest).collect()
    }

    fn last_freeze_path(&self) -> PathBuf {
        self.directory.join("last-freeze.toml")
    }

    /// Returns the last freeze that this command made, if it is known.
    pub(super) fn last_freeze(&self) -> Option<LocalFreeze> {
        Some(Loaded::read(&self.last_freeze_path()).ok()?.settings)
    }

    pub(super) fn note_freeze(&self, freeze: &LocalFreeze) -> Result<()> {
        config::write(&self.last_freeze_path(), freeze)
    }

    fn is_running(&self, node: &LocalNode) -> bool {
        self.pid_file(node).pid().is_some()
    }

    fn gene_files(&self) -> [PathBuf; 2] {
        ["genes.gtf", "genes.gtf.gz"].map(|file| self.node_list.data.join(file))
    }

    pub(super) fn find_genes(&self) -> Option<PathBuf> {
        self.gene_files().into_iter().find(|file| file.exists())
    }

    /// Points the coordinators at the data's genes, unless somebody has named another file. It stops the
    /// cluster if that is a change.
    pub(super) fn follow_genes(&self) -> Result<()> {
        let Some(found) = self.find_genes() else { return Ok(()) };
        for node in self.node_list.nodes.iter().filter(|node| node.role == NodeRole::Coordinator) {
            let path = self.config_path(&node.name);
            let mut settings = Loaded::<CoordinatorConfig>::read(&path)?.settings;
            let named = settings.web_genes.replace(found.clone());
            if named.is_none_or(|named| named != found && self.gene_files().contains(&named)) {
                self.stop()?;
                config::write(&path, &settings)?;
            }
        }
        Ok(())
    }

    /// Stops the cluster and imports again if a site's genotype files or the given variant list have
    /// changed. The caller must then start the nodes, and freeze if a store has changed.
    pub(super) fn follow_genotypes(&self) -> Result<()> {
        let mut is_stale = false;
        for gateway in self.gateways() {
            let settings = || std::fs::read(self.config_path(&gateway.name)).ok();
            let before = settings();
            is_stale |= self.follow_files(gateway)?;
            if settings() != before {
                self.stop()?;
            }
        }
        // Workers that are running may still have the store open that another command replaced.
        if self.last_freeze().is_some_and(|last| !last.has_stores(&self.store_digests())) {
            self.stop()?;
        }
        let data = &self.node_list.data;
        if !is_stale
            && super::genes::is_current(data, VariantList::read_tsv(&self.variants_path())?)?
        {
            return Ok(());
        }
        self.stop()?;
        let mut without_files = Vec::new();
        for site in self.gateways().filter_map(|node| node.site.as_ref()) {
            let folder = data.join("sites").join(site);
            if find_site_genotypes(&folder)?.is_none()
                && find_haplotypes(&folder, "array").is_none()
            {
                without_files.push(folder);
            }
        }
        let (mut sites, model) = (find_sites_except(data, &without_files)?, self.panel_model()?);
        sites.retain(|site| self.gateways().any(|node| node.site.as_ref() == Some(&site.name)));
        // A site that has removed its files keeps its store, unless a new list needs them.
        if !without_files.is_empty() && self.new_variant_list(&sites, model.as_ref())?.is_some() {
            find_sites(data)?;
        }
        self.update_variant_list(&sites, model.as_ref())?;
        sites.par_iter().try_for_each(|site| self.import(site, model.as_ref()).map(drop))
    }

    /// Points a gateway's settings at the genotype files and declarations in its site's folder, and
    /// returns whether its store is from others. A site that has removed its files keeps its store.
    fn follow_files(&self, gateway: &LocalNode) -> Result<bool> {
        let folder = self.node_list.data.join("sites").join(gateway.site.as_deref().unwrap_or(""));
        let path = self.config_path(&gateway.name);
        let mut config = Loaded::<GatewayConfig>::read(&path)?;
        let (found, array) = (find_site_genotypes(&folder)?, find_haplotypes(&folder, "array"));
        let declared = self.followed_declarations(gateway)?;
        let switched = |from, to| {
            anyhow!(
                "{} now has {to} instead of {from}; change {} and its workers' settings to match, or choose another --state",
                folder.display(),
                path.display()
            )
        };
        let store = config.store();
        if let Some(mut imputation) = config.settings.imputation.clone() {
            // Settings that somebody has pointed elsewhere are theirs to maintain.
            if imputation.file.starts_with(&folder) {
                ensure!(found.is_none(), switched("only an array", "genotypes"));
                let is_same = array.is_none_or(|array| array == imputation.file);
                ensure!(is_same, switched("the earlier one", "an array of another name"));
                let exclude = followed_exclusions(&folder, imputation.exclude.as_ref());
                let declared = declared.unwrap_or(imputation.declarations());
                if imputation.exclude != exclude || imputation.declarations() != declared {
                    imputation = imputation.declaring(declared);
                    imputation.exclude = exclude;
                    config.settings.imputation = Some(imputation.clone());
                    config::write(&path, &config.settings)?;
                }
            }
            return needs_import(&config.array_importer(&imputation));
        }
        let named = config.store_importer()?.map_or(Ok(Vec::new()), |it| it.wanted_files())?;
        let Some(genotypes) = &mut config.settings.genotypes else { return Ok(false) };
        if genotypes.files.iter().all(|file| file.path.starts_with(&folder)) {
            ensure!(found.is_some() || array.is_none(), switched("genotypes", "only an array"));
            let Some(files) = found else {
                let before = genotypes.clone();
                follow_without_files(&folder, genotypes)?;
                let is_new = *genotypes != before;
                config.store_importer()?.as_deref().map(needs_import).transpose()?;
                if is_new {
                    config::write(&path, &config.settings)?;
                }
                return Ok(false);
            };
            // Only a whole new set of files takes the place of one that is gone.
            if let Some(absent) = named.iter().find(|file| !files.contains(file))
                && (files.iter().any(|file| named.contains(file))
                    || files.iter().any(|file| file.extension() == absent.extension())
                        && files.len() < named.len())
            {
                bail!(
                    "{} is missing, and the store would lose its genotypes; put it back, or remove it from `files` in {}",
                    absent.display(),
                    path.display()
                );
            }
            let before = genotypes.clone();
            genotypes.exclude = followed_exclusions(&folder, genotypes.exclude.as_ref());
            genotypes.set_files(&files);
            if let Some(declarations) = declared {
                genotypes.declare(declarations);
            }
            if *genotypes != before {
                config::write(&path, &config.settings)?;
            }
        }
        // A gateway imports a missing store by itself, but only when it starts.
        let is_in_use = Store::open(&store).is_ok() || self.is_running(gateway);
        let Some(importer) = config.store_importer()?.filter(|_| is_in_use) else {
            return Ok(false);
        };
        importer.check_exclusions()?;
        Ok(importer.state()? != StoreState::Current)
    }

    /// Returns the declarations that a gateway takes from its site's folder. It is `None` if the
    /// folder has never had a `declarations.toml`, so that any in the settings are somebody's own.
    pub(super) fn followed_declarations(
        &self,
        gateway: &LocalNode,
    ) -> Result<Option<Declarations>> {
        let folder = self.node_list.data.join("sites").join(gateway.site.as_deref().unwrap_or(""));
        let mark = self.config_path(&gateway.name).with_extension("follows-declarations");
        let found = find_declarations(&folder)?;
        if found.is_some() && !mark.exists() {
            cofit_core::durable::write(&mark, b"")?;
        }
        Ok(found.or(mark.exists().then(Declarations::default)))
    }

    /// Opens the custodian's model, if the cluster has a custodian.
    pub(super) fn panel_model(&self) -> Result<Option<Model>> {
        let custodian = self.node_list.nodes.iter().find(|node| node.role == NodeRole::Custodian);
        let path = custodian.map(|node| cofit_custodian::model_path(&self.state_dir(node)));
        Ok(path.map(|path| Model::open(&path)).transpose()?)
    }

    /// Replaces the cluster's variant list, and stops the nodes, if these `sites` call for another.
    ///
    /// A union only grows, so that a site's leaving does not make the others import again.
    pub(super) fn update_variant_list(
        &self,
        sites: &[SiteInputs],
        model: Option<&Model>,
    ) -> Result<()> {
        if let Some(list) = self.new_variant_list(sites, model)? {
            if let Some(SiteInputs { name, .. }) = sites.iter().find(|site| !site.has_files()) {
                bail!(
                    "the variant list has changed, so site {name} must import again; put its genotype files back"
                );
            }
            if list != VariantList::read_tsv(&self.variants_path())? {
                eprintln!("the variant list has changed, so every site imports again");
            }
            self.stop()?;
            list.write_tsv(&self.variants_path())?;
        }
        Ok(())
    }

    /// Returns the list that these `sites` call for, if it is not the cluster's.
    fn new_variant_list(
        &self,
        sites: &[SiteInputs],
        model: Option<&Model>,
    ) -> Result<Option<VariantList>> {
        let (data, old_list) =
            (&self.node_list.data, VariantList::read_tsv(&self.variants_path())?);
        let mut list = variant_list(data, sites, model)?;
        if !data.join("variants.tsv").exists() {
            list = VariantList::union(&[old_list.clone().without_pools(), list]);
        }
        let list = super::genes::with_genes(data, list, (sites, Some(&old_list)))?;
        Ok((!list.is_identical_to(&old_list)).then_some(list))
    }
}

/// Returns the `exclude.txt` in a site's folder, unless its settings have `named` another file.
fn followed_exclusions(folder: &Path, named: Option<&PathBuf>) -> Option<PathBuf> {
    let usual = folder.join("exclude.txt");
    let own = named.filter(|path| **path != usual).cloned();
    own.or(Some(usual).filter(|path| path.exists()))
}

/// Gives `genotypes` any exclusions and declarations in the folder of a site that has removed its files.
pub(super) fn follow_without_files(folder: &Path, genotypes: &mut GenotypesConfig) -> Result<()> {
    let named = genotypes.exclude.take();
    genotypes.exclude = followed_exclusions(folder, named.as_ref()).or(named);
    find_declarations(folder)?.into_iter().for_each(|found| genotypes.declare(found));
    Ok(())
}

/// Returns whether a store is out of date. It fails if that store also lacks an input.
fn needs_import(importer: &StoreImporter) -> Result<bool> {
    importer.check_exclusions()?;
    match importer.state()? {
        StoreState::Irreplaceable(cause) => bail!(cause),
        state => Ok(state == StoreState::Stale),
    }
}
