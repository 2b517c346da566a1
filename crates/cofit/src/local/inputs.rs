//! Finds each site's input files in a local cluster's data, and the variant list that they call for.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_genotypes::{Declarations, VariantList, find_genotype_files, has_genotype_files};
use cofit_imputation::model::Model;
use cofit_phenotypes::{PhenotypeFiles, find_table};
use rayon::prelude::*;

use super::panel::find_haplotypes;
use super::{LocalNode, NodeRole};
use crate::config::Loaded;

/// The input files of one site.
pub(super) struct SiteInputs {
    pub name: String,
    /// The genotype files. There are none at a site that imputes from an array, or has only its store.
    pub genotypes: Vec<PathBuf>,
    pub declarations: Declarations,
    pub array: Option<PathBuf>,
    /// The file that names the variants which the site leaves out.
    pub exclude: Option<PathBuf>,
    pub phenotypes: PathBuf,
}

impl SiteInputs {
    /// Finds the input files in a site's folder, which needs genotypes unless the site `has_store`.
    pub(super) fn find(folder: &Path, has_store: impl Fn(&Self) -> bool) -> Result<Self> {
        let name = folder.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let phenotypes = find_table(folder, "phenotypes")?.unwrap_or(folder.join("phenotypes.tsv"));
        PhenotypeFiles::parse(&phenotypes, &[])?;
        let genotypes = find_site_genotypes(folder)?.unwrap_or_default();
        let array = find_haplotypes(folder, "array").filter(|_| genotypes.is_empty());
        let exclude = Some(folder.join("exclude.txt")).filter(|path| path.exists());
        let declarations = find_declarations(folder)?.unwrap_or_default();
        let mut site = Self { name, genotypes, declarations, array, exclude, phenotypes };
        if !site.has_files() && !has_store(&site) {
            // Its error says which files are wanted.
            site.genotypes = find_genotype_files(folder)?;
        }
        Ok(site)
    }

    /// Returns whether the folder has genotypes or an array.
    pub(super) fn has_files(&self) -> bool {
        !self.genotypes.is_empty() || self.array.is_some()
    }

    pub(super) fn gateway(&self) -> LocalNode {
        LocalNode {
            name: format!("{}-gateway", self.name),
            role: NodeRole::Gateway,
            site: Some(self.name.clone()),
        }
    }
}

/// Returns the folders in `data/sites`.
pub(super) fn site_folders(data: &Path) -> Result<BTreeSet<PathBuf>> {
    let folder = data.join("sites");
    let remedy = || format!("{} must hold a folder for each site", folder.display());
    let entries = std::fs::read_dir(&folder).with_context(remedy)?.flatten();
    let visible = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with('.'));
    let folders: BTreeSet<_> =
        visible.map(|entry| entry.path()).filter(|path| path.is_dir()).collect();
    ensure!(!folders.is_empty(), remedy());
    Ok(folders)
}

/// Returns the genotype files in a site's folder, or `None` if it has none.
pub(super) fn find_site_genotypes(folder: &Path) -> Result<Option<Vec<PathBuf>>> {
    Ok(has_genotype_files(folder).then(|| find_genotype_files(folder)).transpose()?)
}

/// Reads the `declarations.toml` in a site's folder, if there is one, and adds the consortium's annotations.
pub(super) fn find_declarations(folder: &Path) -> Result<Option<Declarations>> {
    let path = Some(folder.join("declarations.toml")).filter(|path| path.exists());
    let read = |path: PathBuf| {
        anyhow::Ok(Loaded::<Declarations>::read(&path)?.settings.relative_to(folder))
    };
    Ok(super::genes::with_annotations(folder, path.map(read).transpose()?))
}

/// Finds the input files in each folder of `data/sites`, in the order of the folders' names.
pub(super) fn find_sites(data: &Path) -> Result<Vec<SiteInputs>> {
    find_sites_except(data, &[])
}

/// Returns the sites in `data` whose folders are not among those `left_out`.
pub(super) fn find_sites_except(data: &Path, left_out: &[PathBuf]) -> Result<Vec<SiteInputs>> {
    site_folders(data)?
        .into_par_iter()
        .filter(|folder| !left_out.contains(folder))
        .map(|folder| SiteInputs::find(&folder, |_| false))
        .collect()
}

/// Returns `data/variants.tsv` if it exists. Otherwise it returns the union of the sites' variants,
/// which include the model's if any site imputes.
pub(super) fn variant_list(
    data: &Path,
    sites: &[SiteInputs],
    model: Option<&Model>,
) -> Result<VariantList> {
    let given = data.join("variants.tsv");
    if given.exists() {
        return Ok(VariantList::read_tsv(&given)?);
    }
    let importing = sites.par_iter().filter(|site| !site.genotypes.is_empty());
    let mut lists = importing
        .map(|site| VariantList::of_declared_files(&site.genotypes, &site.declarations))
        .collect::<Result<Vec<_>, _>>()?;
    if let Some(model) = model.filter(|_| sites.iter().any(|site| site.array.is_some())) {
        lists.insert(0, model.variant_list()?);
    }
    Ok(VariantList::union(&lists))
}
