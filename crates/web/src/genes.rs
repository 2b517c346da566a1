//! The genes that the page draws, searches and names beside lead variants.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use cofit_report::Genes;
use serde_json::{Value, json};

use crate::builds::Build;

/// How far beyond a gene's ends a search for it reaches. Most regulatory variants lie this near.
const GENE_FLANK_BASES: u32 = 100_000;

/// The genes of the `web_genes` file once it has been read, or why there are none.
#[derive(Clone, Default)]
pub(crate) struct GeneFile(Arc<OnceLock<Result<Genes, String>>>);

impl GeneFile {
    /// Starts to read the file. That takes seconds, which a restarting coordinator cannot spare.
    pub(crate) fn read(path: Option<PathBuf>) -> Self {
        let file = Self::default();
        let Some(path) = path else {
            file.0.get_or_init(|| Err("the coordinator has no `web_genes` setting".into()));
            return file;
        };
        let cell = file.0.clone();
        std::thread::spawn(move || {
            let genes = Genes::read(&path).map_err(|error| {
                tracing::error!("cannot read `web_genes`, {}: {error}", path.display());
                format!("the coordinator cannot read its `web_genes` file: {error}")
            });
            cell.get_or_init(|| genes);
        });
        file
    }

    pub(crate) fn get(&self) -> Result<&Genes, &str> {
        self.0.get().ok_or("they are still being read")?.as_ref().map_err(String::as_str)
    }

    /// Says why the genes cannot be used with variants on this build, if they are of another.
    pub(crate) fn conflict_with(&self, build: &Build) -> Option<String> {
        self.get().ok()?.check_build(build.as_deref()).err()
    }

    /// Returns the surroundings of the gene with this name, as a query for a region.
    pub(crate) fn region_of(&self, name: &str) -> Option<String> {
        let (chromosome, gene) = self.get().ok()?.named(name.trim())?;
        let first = gene.start.saturating_sub(GENE_FLANK_BASES);
        Some(format!("{chromosome}:{first}-{}", gene.end.saturating_add(GENE_FLANK_BASES)))
    }

    /// Adds the nearest gene to a variant's row, as `gene`, unless the row is on another `build`. Any
    /// other value is left as it is.
    pub(crate) fn annotate(&self, row: &mut Value, build: &Build) {
        let place = row["chromosome"].as_str().zip(row["position"].as_u64());
        if let (Ok(genes), Some((chromosome, position))) = (self.get(), place)
            && self.conflict_with(build).is_none()
        {
            row["gene"] = json!(genes.nearest(chromosome, position as u32));
        }
    }
}
