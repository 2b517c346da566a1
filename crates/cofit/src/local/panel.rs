//! Sets up the custodian of a local cluster, and checks the arrays of the sites that impute.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_core::{Digest, durable};
use cofit_genotypes::{Exclusions, VariantList};
use cofit_importer::imputation::SiteArray;
use cofit_imputation::model::Model;
use cofit_imputation::panel::{Build, DEFAULT_MIN_POOL, ReleaseLog};
use cofit_imputation::site::{ArrayGenotypes, Imputer};
use cofit_masking::Identity;
use cofit_phenotypes::GenotypedSamples;
use cofit_protocol::Custodian;

use super::inputs::SiteInputs;
use super::{LocalCluster, LocalNode, NodeRole};
use crate::config::{self, CustodianConfig, Loaded};

const NAME: &str = "custodian";

/// Finds `STEM.vcf.gz`, `STEM.bcf` or `STEM.vcf` in a folder, in that order of preference.
pub(crate) fn find_haplotypes(folder: &Path, stem: &str) -> Option<PathBuf> {
    let candidates =
        ["vcf.gz", "bcf", "vcf"].map(|extension| folder.join(format!("{stem}.{extension}")));
    candidates.into_iter().find(|path| path.exists())
}

/// Returns a digest of the files from which a model is built.
fn digest_files(panel: &Path, map: &Path) -> Result<Digest> {
    let digest = |path: &Path| {
        let digest =
            std::fs::File::open(path).and_then(|it| Digest::of_reader("cofit panel file", it));
        digest.with_context(|| format!("cannot read {}", path.display()))
    };
    Ok(Digest::of("cofit panel files", &(digest(panel)?, digest(map)?)))
}

impl LocalCluster {
    /// Returns the path of the note of which files are known to give the custodian's model.
    fn panel_note_path(&self) -> PathBuf {
        self.directory.join("panel-files")
    }

    /// Fails if the data's panel gives another model than the one that the charter pins.
    pub(super) fn require_same_panel(&self) -> Result<()> {
        let folder = self.node_list.data.join("panel");
        // The custodian makes the same comparison when it replaces a lost model.
        let (Some(panel), Ok(Some(model))) =
            (find_haplotypes(&folder, "haplotypes"), self.panel_model())
        else {
            return Ok(());
        };
        let settings = Loaded::<CustodianConfig>::read(&self.config_path(NAME))?.settings;
        if !settings.panel.starts_with(&folder) || !settings.map.exists() {
            return Ok(());
        }
        let files = digest_files(&panel, &settings.map)?;
        if std::fs::read(self.panel_note_path()).is_ok_and(|noted| noted == files.0) {
            return Ok(());
        }
        let scratch = tempfile::tempdir_in(&self.directory)?;
        let build = Build {
            panel: &panel,
            map: &settings.map,
            out: &scratch.path().join("model"),
            min_pool: settings.min_pool,
            identity: &Identity::generate(),
            release_log: &ReleaseLog::open(&scratch.path().join("custody"))?,
            allow_second_release: false,
        };
        ensure!(
            cofit_imputation::with_threads(0, || build.run())?.digest == model.manifest().digest(),
            "the panel in {} is not the one from which this cluster's sites impute; put the earlier \
             one back, or choose another --state",
            folder.display()
        );
        Ok(durable::write(&self.panel_note_path(), &files.0)?)
    }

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
        let files = digest_files(build.panel, build.map)?;
        let built = cofit_imputation::with_threads(0, || build.run())?;
        eprintln!(
            "panel: model {:.12} pools {} people at {} variants",
            built.digest, built.people, built.variants
        );
        durable::write(&self.panel_note_path(), &files.0)?;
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
