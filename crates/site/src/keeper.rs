use std::path::PathBuf;
use std::sync::Mutex;

use cofit_genotypes::{Import, ImportReport, Shard, Store, VariantList};
use cofit_study::{Digest, durable};

/// Keeps a store equal to the files that it came from. The store is only ever a copy, so a node
/// whose disk is empty, old or damaged imports again by itself.
pub struct Keeper {
    files: Vec<PathBuf>,
    variant_list: PathBuf,
    store: PathBuf,
    shard: Shard,
    importing: Mutex<()>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct KeeperError(String);

fn failed(error: impl std::fmt::Display) -> KeeperError {
    KeeperError(error.to_string())
}

impl Keeper {
    pub fn new(files: Vec<PathBuf>, variant_list: PathBuf, store: PathBuf, shard: Shard) -> Self {
        Self { files, variant_list, store, shard, importing: Mutex::new(()) }
    }

    /// Imports, unless the store already holds these very files.
    pub fn ensure(&self) -> Result<Option<ImportReport>, KeeperError> {
        let _alone = self.importing.lock().expect("no import panicked");
        let stamp_path = self.store.join("imported-from");
        let stamp = self.stamp().map(|digest| digest.to_string());
        // A site may put its input files away once they are imported.
        let is_current =
            |stamp: &String| std::fs::read_to_string(&stamp_path).is_ok_and(|s| s == *stamp);
        if Store::open(&self.store).is_ok() && stamp.as_ref().is_none_or(is_current) {
            return Ok(None);
        }
        tracing::info!(store = %self.store.display(), "importing genotypes");
        let report = self.import(&self.list()?).run().map_err(failed)?;
        durable::write(&stamp_path, stamp.unwrap_or_default().as_bytes()).map_err(failed)?;
        Ok(Some(report))
    }

    /// Imports a chunk again, if it cannot be read.
    pub fn repair(&self, chunk: u32) -> Result<(), KeeperError> {
        self.ensure()?;
        let _alone = self.importing.lock().expect("no import panicked");
        if Store::open(&self.store).and_then(|store| store.check(chunk)).is_ok() {
            return Ok(());
        }
        tracing::warn!(chunk, "importing a damaged chunk again");
        self.import(&self.list()?).repair(chunk).map_err(failed)
    }

    fn list(&self) -> Result<VariantList, KeeperError> {
        VariantList::read_tsv(&self.variant_list).map_err(failed)
    }

    fn import<'a>(&'a self, list: &'a VariantList) -> Import<'a> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        Import { files: &self.files, list, store: &self.store, shard: self.shard, threads }
    }

    /// Changes when an input does. Reading terabytes to hash them would take as long as importing.
    fn stamp(&self) -> Option<Digest> {
        let describe = |path: &PathBuf| {
            let metadata = path.metadata().ok()?;
            Some((metadata.len(), metadata.modified().ok()?))
        };
        let inputs: Option<Vec<_>> =
            self.files.iter().chain([&self.variant_list]).map(describe).collect();
        Some(Digest::of("cofit inputs", &(inputs?, self.shard.index, self.shard.count)))
    }
}
