//! Lets a local cluster that is started again follow its data's genotype files and variant list, so
//! that it never goes on scanning earlier ones in silence.

use std::collections::BTreeMap;

use anyhow::Result;
use cofit_core::Digest;
use cofit_genotypes::{Store, VariantList, find_genotype_files};
use cofit_imputation::model::Model;
use rayon::prelude::*;

use super::init::{SiteInputs, find_sites, variant_list};
use super::{LocalCluster, LocalNode, NodeRole};
use crate::config::{self, GatewayConfig, Loaded};

impl LocalCluster {
    fn gateways(&self) -> impl Iterator<Item = &LocalNode> {
        self.node_list.nodes.iter().filter(|node| node.role == NodeRole::Gateway)
    }

    /// Returns a digest of the dosages in each gateway's store, for the stores that open.
    pub(super) fn store_digests(&self) -> BTreeMap<String, Digest> {
        let digest = |node: &LocalNode| {
            let store = Store::open(&self.state_dir(node).join("store")).ok()?;
            let held = store.inventory();
            let digest =
                Digest::of("cofit local store", &(held.list, &held.sample_ids, &held.chunks));
            Some((node.name.clone(), digest))
        };
        self.gateways().filter_map(digest).collect()
    }

    /// Stops the cluster and imports again if a site's genotype files or the given variant list have
    /// changed. The caller must then start the nodes, and freeze if a store has changed.
    pub(super) fn follow_genotypes(&self) -> Result<()> {
        let mut is_stale = false;
        for gateway in self.gateways() {
            is_stale |= self.follow_files(gateway)?;
        }
        let (data, digest) =
            (&self.node_list.data, |path| VariantList::read_tsv(path).map(|list| list.digest()));
        let (given, used) = (data.join("variants.tsv"), self.variants_path());
        if !is_stale && (!given.exists() || digest(&given)? == digest(&used)?) {
            return Ok(());
        }
        self.stop()?;
        let (mut sites, model) = (find_sites(data)?, self.panel_model()?);
        sites.retain(|site| self.gateways().any(|node| node.site.as_ref() == Some(&site.name)));
        self.update_variant_list(&sites, model.as_ref())?;
        sites.par_iter().try_for_each(|site| self.import(site, model.as_ref()).map(drop))
    }

    /// Points a gateway's settings at the genotype files in its site's folder, and returns whether its
    /// store is from others. A site that has removed its files keeps its store.
    fn follow_files(&self, gateway: &LocalNode) -> Result<bool> {
        let folder = self.node_list.data.join("sites").join(gateway.site.as_deref().unwrap_or(""));
        let path = self.config_path(&gateway.name);
        let mut config = Loaded::<GatewayConfig>::read(&path)?;
        let Some(genotypes) = &mut config.settings.genotypes else { return Ok(false) };
        // Settings that somebody has pointed elsewhere are theirs to maintain.
        if !genotypes.files.iter().all(|file| file.starts_with(&folder)) {
            return Ok(false);
        }
        let Ok(files) = find_genotype_files(&folder) else { return Ok(false) };
        let exclude = Some(folder.join("exclude.txt")).filter(|path| path.exists());
        if genotypes.files != files || genotypes.exclude != exclude {
            (genotypes.files, genotypes.exclude) = (files, exclude);
            config::write(&path, &config.settings)?;
        }
        let has_store = Store::open(&config.store()).is_ok();
        Ok(has_store && config.store_importer()?.is_some_and(|importer| !importer.is_current()))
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
        let (data, old_list) =
            (&self.node_list.data, VariantList::read_tsv(&self.variants_path())?);
        let (old_digest, mut list) = (old_list.digest(), variant_list(data, sites, model)?);
        if !data.join("variants.tsv").exists() {
            list = VariantList::union(&[old_list, list]);
        }
        if list.digest() != old_digest {
            eprintln!("the variant list has changed, so every site imports again");
            self.stop()?;
            list.write_tsv(&self.variants_path())?;
        }
        Ok(())
    }
}
