use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use cofit_core::{Digest, durable};
use cofit_genotypes::{Import, ImportReport, Shard, Store, VariantList, with_sidecar_files};

use crate::imputation::ImputationScheduler;

/// Keeps a store equal to the files that it came from. The store is only ever a copy, so a node
/// whose disk is empty, old or damaged imports again by itself.
pub struct StoreImporter {
    files: Vec<PathBuf>,
    variant_list: PathBuf,
    store: PathBuf,
    shard: Shard,
    threads: usize,
    /// With this the one file holds array genotypes, and the workers impute the store from them.
    imputing: Option<Arc<ImputationScheduler>>,
    importing: Mutex<()>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ImporterError(String);

fn failed(error: impl std::fmt::Display) -> ImporterError {
    ImporterError(error.to_string())
}

impl StoreImporter {
    pub fn new(files: Vec<PathBuf>, variant_list: PathBuf, store: PathBuf, shard: Shard) -> Self {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let importing = Mutex::new(());
        Self { files, variant_list, store, shard, threads, imputing: None, importing }
    }

    /// By default an import uses every core that the process may.
    pub fn with_threads(self, threads: Option<usize>) -> Self {
        Self { threads: threads.unwrap_or(self.threads), ..self }
    }

    pub fn imputing(
        array: PathBuf,
        variant_list: PathBuf,
        store: PathBuf,
        dispatcher: Arc<ImputationScheduler>,
    ) -> Self {
        Self {
            imputing: Some(dispatcher),
            ..Self::new(vec![array], variant_list, store, Shard::WHOLE)
        }
    }

    /// Imports, unless the store already holds these very files.
    pub fn import_if_stale(&self) -> Result<Option<ImportReport>, ImporterError> {
        let _alone = self.importing.lock().expect("no import panicked");
        let stamp = self.stamp().map(|digest| digest.to_string());
        if self.is_current() {
            return Ok(None);
        }
        tracing::info!(store = %self.store.display(), "importing genotypes");
        let (list, source) = (self.list()?, Digest::of("cofit stamp", &stamp));
        let report = match &self.imputing {
            Some(dispatcher) => dispatcher
                .fill(&self.files[0], &list, &self.store, source)
                .map(|()| None)
                .map_err(failed)?,
            None => Some(self.import(&list).run().map_err(failed)?),
        };
        durable::write(&self.stamp_path(), stamp.unwrap_or_default().as_bytes()).map_err(failed)?;
        Ok(report)
    }

    pub fn is_current(&self) -> bool {
        let matches = |stamp: Digest| {
            std::fs::read_to_string(self.stamp_path()).is_ok_and(|s| s == stamp.to_string())
        };
        // A site may put its input files away once they are imported. An array must stay, since
        // without its stamp nothing says which model the store came from.
        Store::open(&self.store).is_ok() && self.stamp().map_or(self.imputing.is_none(), matches)
    }

    fn stamp_path(&self) -> PathBuf {
        self.store.join("imported-from")
    }

    /// Imports a chunk again, if it cannot be read.
    pub fn repair(&self, chunk: u32) -> Result<(), ImporterError> {
        self.import_if_stale()?;
        let _alone = self.importing.lock().expect("no import panicked");
        if Store::open(&self.store).and_then(|store| store.check(chunk)).is_ok() {
            return Ok(());
        }
        tracing::warn!(chunk, "importing a damaged chunk again");
        let list = self.list()?;
        match &self.imputing {
            Some(dispatcher) => {
                dispatcher.repair(&self.files[0], &list, &self.store, chunk).map_err(failed)
            }
            None => self.import(&list).repair(chunk).map_err(failed),
        }
    }

    fn list(&self) -> Result<VariantList, ImporterError> {
        VariantList::read_tsv(&self.variant_list).map_err(failed)
    }

    fn import<'a>(&'a self, list: &'a VariantList) -> Import<'a> {
        let threads = self.threads;
        Import { files: &self.files, list, store: &self.store, shard: self.shard, threads }
    }

    /// Changes when an input does. Reading terabytes to hash them would take as long as importing.
    fn stamp(&self) -> Option<Digest> {
        let describe = |path: PathBuf| {
            let metadata = path.metadata().ok()?;
            Some((metadata.len(), metadata.modified().ok()?))
        };
        let files = self.files.iter().flat_map(|file| with_sidecar_files(file));
        let inputs: Option<Vec<_>> =
            files.chain([self.variant_list.clone()]).map(describe).collect();
        let model = self.imputing.as_ref().map(|dispatcher| dispatcher.model());
        Some(Digest::of("cofit inputs", &(inputs?, self.shard.index, self.shard.count, model)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mended_ids_beside_the_genotypes_are_imported_too() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, bytes: &[u8]| {
            std::fs::write(folder.path().join(name), bytes).unwrap();
            folder.path().join(name)
        };
        write("genotypes.bim", b"1 v 0 5 C A\n");
        let (files, store) =
            (vec![write("genotypes.bed", b"l\x1b\x01\0")], folder.path().join("s"));
        let importer =
            StoreImporter::new(files, write("list", b"1 5 v A C\n"), store.clone(), Shard::WHOLE);
        for id in ["7", "007"] {
            write("genotypes.fam", format!("0 {id}\n").as_bytes());
            importer.import_if_stale().unwrap();
            assert_eq!(Store::open(&store).unwrap().inventory().sample_ids, [id]);
        }
    }
}
