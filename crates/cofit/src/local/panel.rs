//! Sets up the custodian of a local cluster, and checks the arrays of the sites that impute.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cofit_genotypes::{Exclusions, VariantList};
use cofit_imputation::model::Model;
use cofit_imputation::panel::{Build, DEFAULT_MIN_POOL, ReleaseLog};
use cofit_imputation::site::{ArrayGenotypes, Imputer};
use cofit_masking::Identity;
use cofit_phenotypes::GenotypedSamples;
use cofit_protocol::Custodian;
use cofit_site::imputation::SiteArray;

use super::init::SiteInputs;
use super::{LocalCluster, LocalNode, NodeRole};
use crate::config::{self, CustodianConfig};

const NAME: &str = "custodian";

/// Finds `STEM.vcf.gz`, `STEM.bcf` or `STEM.vcf` in a folder, in that order of preference.
pub(crate) fn find_haplotypes(folder: &Path, stem: &str) -> Option<PathBuf> {
    let candidates =
        ["vcf.gz", "bcf", "vcf"].map(|extension| folder.join(format!("{stem}.{extension}")));
    candidates.into_iter().find(|path| path.exists())
}

impl LocalCluster {
    /// Adds a custodian if the data include a reference panel. It builds the panel's model now,
    /// because the charter pins the model's digest.
    pub(super) fn add_custodian(&mut self, address: String) -> Result<Option<(Custodian, Model)>> {
        let folder = self.node_list.data.join("panel");
        let Some(panel) = find_haplotypes(&folder, "haplotypes") else { return Ok(None) };
        let (node, key) = (
            LocalNode { name: NAME.into(), role: NodeRole::Custodian, site: None },
            self.new_key(NAME)?,
        );
        let settings = CustodianConfig {
            threads: None,
            charter: self.charter_path(),
            key: self.key_path(NAME),
            listen: address.clone(),
            state_dir: self.state_dir(&node),
            release_log: self.directory.join("custody"),
            panel,
            map: folder.join("genetic.map"),
            min_pool: DEFAULT_MIN_POOL,
        };
        std::fs::create_dir_all(&settings.state_dir)?;
        let build = Build {
            panel: &settings.panel,
            map: &settings.map,
            out: &cofit_custodian::model_path(&settings.state_dir),
            min_pool: settings.min_pool,
            identity: &Identity::load(&settings.key)?,
            release_log: &ReleaseLog::open(&settings.release_log)?,
            // An earlier attempt here never started its custodian, so its model reached nobody.
            allow_second_release: true,
        };
        let built = cofit_imputation::with_threads(0, || build.run())?;
        eprintln!(
            "panel: model {:.12} pools {} people at {} variants",
            built.digest, built.people, built.variants
        );
        config::write(&self.config_path(NAME), &settings)?;
        self.node_list.nodes.push(node);
        let custodian =
            Custodian { name: NAME.into(), address, key, model: built.digest.to_string() };
        Ok(Some((custodian, Model::open(build.out)?)))
    }

    /// Checks an array against the model before any node starts. Returns its number of samples.
    pub(super) fn check_array(
        &self,
        inputs @ SiteInputs { name: site, declarations, exclude, .. }: &SiteInputs,
        array: &Path,
        model: Option<&Model>,
    ) -> Result<u64> {
        let model = model.with_context(|| {
            let panel = self.node_list.data.join("panel");
            format!(
                "{} needs a panel: put haplotypes.vcf.gz and genetic.map in {}",
                array.display(),
                panel.display()
            )
        })?;
        let context = || format!("site {site}");
        let list = VariantList::read_tsv(&self.variants_path())?;
        let exclusions = Exclusions::read(exclude.as_deref(), false)?;
        let settings = SiteArray::new(array, declarations, &exclusions, &list);
        let declared = settings.map_err(anyhow::Error::from_boxed).with_context(context)?.declared;
        let checked =
            ArrayGenotypes::read(array, &declared, model, &self.directory).with_context(context)?;
        eprintln!("{site}: {}", checked.matching().notices().join("; "));
        let imputer = Imputer::new(Model::open(model.path())?, checked, &list)?;
        for warning in imputer.store_warnings(&list, array).with_context(context)? {
            eprintln!("warning: site {site}: {warning}");
        }
        let samples = imputer.array().people();
        let cohort = GenotypedSamples { digest: Default::default(), samples, families: &[] };
        self.require_former_withdrawals(site, &self.withdrawal_list(inputs), cohort)?;
        Ok(samples.len() as u64)
    }
}
