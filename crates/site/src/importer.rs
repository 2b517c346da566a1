//! Imports a site's genotype files into its store, and imports again when the store is stale or
//! damaged.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use cofit_core::durable::is_disk_fault;
use cofit_core::{Digest, SiteWarning};
use cofit_genotypes::{
    Chunk, ChunkRequest, Declarations, Exclusions, Import, ImportCheck, ImportError, ImportReport,
    Inventory, Shard, Store, VariantList, expand_pattern, other_model_warning, with_sidecar_files,
};

use crate::imported_files;
use crate::imputation::{ImputationScheduler, SiteArray};
use crate::store_source::{self, StoreSource};

/// How often an import starts when its files keep changing. The value is a choice.
const MAX_IMPORT_ATTEMPTS: usize = 3;

/// Keeps a store consistent with the files that it was imported from.
///
/// The store is only a copy of those files, so a node whose disk is empty, old or damaged recovers
/// without an operator. The methods block, so async code must call them on a blocking thread.
pub struct StoreImporter {
    files: Vec<PathBuf>,
    /// The declarations for each of `files`. It is empty if there are none.
    declarations: Vec<Declarations>,
    /// Whether `files` has one that a pattern matched at the last import, and does not now.
    has_absent_match: bool,
    variant_list: PathBuf,
    store: PathBuf,
    /// The file that names the variants to leave out, if there is one.
    exclude: Option<PathBuf>,
    /// Whether to leave out all A/T and C/G SNPs.
    exclude_palindromic: bool,
    shard: Shard,
    threads: usize,
    /// If this is set, `files` is one file of array genotypes, from which the workers impute the
    /// store.
    imputing: Option<Arc<ImputationScheduler>>,
    /// Allows one import or repair at a time.
    import_lock: Mutex<()>,
}

/// The reason why a store could not be imported or repaired, as a message for the operator.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ImporterError(String);

fn failed(error: impl std::fmt::Display) -> ImporterError {
    ImporterError(error.to_string())
}

impl StoreImporter {
    /// Creates an importer that reads the variants of `variant_list` from `files`, and keeps the
    /// chunks of `shard` in the directory `store`. It does not touch the disk yet.
    pub fn new(files: Vec<PathBuf>, variant_list: PathBuf, store: PathBuf, shard: Shard) -> Self {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let import_lock = Mutex::new(());
        Self {
            files,
            declarations: Vec::new(),
            has_absent_match: false,
            variant_list,
            store,
            exclude: None,
            exclude_palindromic: false,
            shard,
            threads,
            imputing: None,
            import_lock,
        }
    }

    /// Creates an importer of the files that `patterns` match, each with its declarations. If some
    /// that the store was imported from have only gone away, they count as missing, as they would if they were named one by one.
    pub fn matching(
        patterns: &[(PathBuf, Declarations)],
        variant_list: PathBuf,
        store: PathBuf,
        shard: Shard,
    ) -> Self {
        let paths = Vec::from_iter(patterns.iter().map(|(path, _)| path.clone()));
        let found = Vec::from_iter(paths.iter().flat_map(|pattern| expand_pattern(pattern)));
        let earlier = imported_files::with_absent(&store, &paths, &found);
        let has_absent_match = earlier.is_some();
        let files = earlier.unwrap_or(found);
        let declared = |file: &PathBuf| {
            let own =
                patterns.iter().filter(|(pattern, _)| imported_files::is_match(pattern, file));
            own.fold(Declarations::default(), |earlier, (_, later)| later.clone().or(&earlier))
        };
        let declarations = files.iter().map(declared).collect();
        Self { has_absent_match, declarations, ..Self::new(files, variant_list, store, shard) }
    }

    /// Applies these declarations to all the files.
    pub fn declaring(self, declarations: &Declarations) -> Self {
        Self { declarations: vec![declarations.clone(); self.files.len()], ..self }
    }

    /// Sets the number of threads for an import. The default, which `None` leaves in place, is
    /// every core that the process may use.
    pub fn with_threads(self, threads: Option<usize>) -> Self {
        Self { threads: threads.unwrap_or(self.threads), ..self }
    }

    /// Leaves out the variants that the file `exclude` names, and perhaps all A/T and C/G SNPs.
    pub fn excluding(self, exclude: Option<PathBuf>, exclude_palindromic: bool) -> Self {
        Self { exclude, exclude_palindromic, ..self }
    }

    /// Returns the genotype files.
    pub fn files(&self) -> &[PathBuf] {
        &self.files
    }

    /// Creates an importer that has `scheduler`'s workers impute the whole store from the phased
    /// genotypes in the file `array`.
    pub fn imputing(
        array: PathBuf,
        variant_list: PathBuf,
        store: PathBuf,
        scheduler: Arc<ImputationScheduler>,
    ) -> Self {
        Self {
            imputing: Some(scheduler),
            ..Self::new(vec![array], variant_list, store, Shard::WHOLE)
        }
    }

    /// Imports the input files, unless the store [is current](Self::is_current). A current store of
    /// an earlier release is compared with them instead, or imputed again.
    ///
    /// Returns the import's report, or `None` if the store was current or has been imputed.
    ///
    /// # Errors
    ///
    /// Fails if an input cannot be read or parsed, if the store cannot be written, or as
    /// [`Self::check_exclusions`] does.
    ///
    /// # Panics
    ///
    /// Panics if an earlier import panicked. An imputing importer also panics unless it is called
    /// on a blocking thread of a Tokio runtime.
    pub fn import_if_stale(&self) -> Result<Option<ImportReport>, ImporterError> {
        let _guard = self.import_lock.lock().expect("no import panicked");
        let inodes = store_source::inodes(self.inputs());
        if !self.is_current() {
            return self.import_now();
        } else if let Some(path) = self.missing_input() {
            self.check_exclusions()?;
            let (path, remedy) = (path.display(), self.remedy());
            tracing::warn!("{path} does not exist, so the store keeps the last import; {remedy}");
        } else if let Some(source) =
            self.inventory().and_then(|held| StoreSource::read(&self.store, &held))
            && source.inodes != inodes
        {
            // This saves reading the files again next time.
            StoreSource { inodes, ..source }.write(&self.store).ok();
            // The files may have moved.
            imported_files::write(&self.store, &self.files).ok();
        }
        // The node starts all the same, since it also serves the ledger.
        if self.inventory().is_some_and(|held| held.is_unchecked())
            && let Err(error) = self.confirm()
        {
            tracing::warn!(
                "the site declines scans, as an earlier release made its store: {error}"
            );
        }
        Ok(None)
    }

    /// Finds out what scans may read of an earlier release's store. The caller holds `import_lock`.
    fn confirm(&self) -> Result<(), ImporterError> {
        if self.imputing.is_some() {
            return self.import_now().map(drop);
        }
        tracing::info!(store = %self.store.display(), "comparing the store with its files");
        let list = self.list()?;
        self.import(&list, &self.exclusions(&list)?).confirm().map_err(failed)
    }

    /// Imports at an operator's request. Unlike [`Self::import_if_stale`], it fails if an input is
    /// missing, and also replaces a store that an earlier release imported.
    ///
    /// # Errors
    ///
    /// Fails if an input is missing or cannot be parsed, or if the store cannot be written.
    ///
    /// # Panics
    ///
    /// Panics in the same cases as [`Self::import_if_stale`].
    pub fn import_on_request(&self) -> Result<Option<ImportReport>, ImporterError> {
        let _guard = self.import_lock.lock().expect("no import panicked");
        if let Some(path) = self.missing_input() {
            let problem = "does not exist, so nothing was imported";
            return Err(ImporterError(format!("{}: {problem}; {}", path.display(), self.remedy())));
        }
        if self.is_outdated() || !self.is_current() { self.import_now() } else { Ok(None) }
    }

    /// Runs the import's tests without changing the store: see [`Import::check`].
    ///
    /// # Errors
    ///
    /// Fails if an input cannot be read or parsed.
    pub fn check(&self) -> Result<ImportCheck, ImporterError> {
        let list = self.list()?;
        self.import(&list, &self.exclusions(&list)?).check().map_err(failed)
    }

    /// Compares the store with a new reading of its files: see [`Import::differing_chromosomes`].
    ///
    /// # Errors
    ///
    /// Fails if the store does not open, or if an import would stop.
    pub fn differing_chromosomes(&self) -> Result<(Vec<String>, Vec<SiteWarning>), ImporterError> {
        let list = self.list()?;
        self.import(&list, &self.exclusions(&list)?).differing_chromosomes().map_err(failed)
    }

    /// Returns an input file that does not exist, if there is one. A fault of its disk does not count.
    pub fn missing_input(&self) -> Option<PathBuf> {
        // Sidecar files are found, not named. One that is absent was only supposed during a fault.
        let mut named = self.files.iter().chain(self.other_inputs());
        named.find(|path| !path.try_exists().unwrap_or_else(|e| is_disk_fault(&e))).cloned()
    }

    /// Checks that a store which is kept because an input is missing has no excluded variant.
    ///
    /// # Errors
    ///
    /// Fails if it has one, since only an import can leave it out, or if the exclusions cannot be read.
    pub fn check_exclusions(&self) -> Result<(), ImporterError> {
        let file = self.exclude.as_deref().filter(|file| file.exists());
        let missing = self.missing_input().filter(|_| file.is_some() || self.exclude_palindromic);
        let Some((missing, store)) = missing.zip(Store::open(&self.store).ok()) else {
            return Ok(());
        };
        let held = store.inventory();
        let Some(list) = self.list().ok().filter(|list| list.digest() == held.list) else {
            tracing::warn!("the store's variant list is gone, so its exclusions cannot be checked");
            return Ok(());
        };
        let exclusions =
            Exclusions::read(file, self.exclude_palindromic).map_err(failed)?.for_list(&list);
        let has_excluded = |&(chunk, _): &(u32, Digest)| {
            let variants = held.variants_of(chunk);
            let is_excluded = |variant| exclusions.contains(list.get(variant));
            // A chunk whose table is damaged is never scanned.
            variants.clone().any(is_excluded)
                && (variants.zip(store.summary(chunk).unwrap_or_default()))
                    .any(|(variant, summary)| summary.present && is_excluded(variant))
        };
        if held.chunks.iter().any(has_excluded) {
            return Err(ImporterError(format!(
                "the store has variants that are now excluded, and cannot be imported again because \
                 {} does not exist; put it back, or exclude no more than at the last import",
                missing.display()
            )));
        }
        Ok(())
    }

    /// Says what to do about a [missing input](Self::missing_input).
    fn remedy(&self) -> String {
        if self.has_absent_match {
            let record = imported_files::path(&self.store);
            format!("put it back, or delete {} to import without it", record.display())
        } else {
            "check its path in the settings".into()
        }
    }

    fn inputs(&self) -> impl Iterator<Item = PathBuf> {
        let files = self.files.iter().flat_map(|file| with_sidecar_files(file));
        files.chain(self.other_inputs().cloned())
    }

    /// Returns the variant list, the exclusions and the tables of sexes.
    fn other_inputs(&self) -> impl Iterator<Item = &PathBuf> {
        let sexes = self.declarations.iter().filter_map(Declarations::sex_file);
        [&self.variant_list].into_iter().chain(&self.exclude).chain(sexes)
    }

    /// Makes a digest of the inputs depend on the declarations. Without any it stays as it is, so
    /// that the stores of earlier releases remain current.
    fn with_declarations(&self, digest: Digest) -> Digest {
        if self.declarations.iter().all(|declared| declared == Declarations::NONE) {
            return digest;
        }
        // A table of sexes is one of the inputs, and may have another path on each worker.
        let describe = |declared: &Declarations| {
            let sex = declared.sex_file().is_none().then(|| declared.sex.clone());
            (declared.reference, declared.strand, sex, declared.haploid_ds, declared.accept.clone())
        };
        let declared = Vec::from_iter(self.declarations.iter().map(describe));
        Digest::of("cofit declared inputs", &(digest, declared))
    }

    /// Imports or imputes the store, and again if the inputs or the pinned model changed meanwhile.
    /// The caller holds `import_lock`.
    fn import_now(&self) -> Result<Option<ImportReport>, ImporterError> {
        let mut attempts = 1..MAX_IMPORT_ATTEMPTS;
        loop {
            let (inodes, model) = (store_source::inodes(self.inputs()), self.panel_model());
            let outcome = self.import_once(inodes, model.as_deref());
            if model != self.panel_model() {
                continue;
            }
            if inodes == store_source::inodes(self.inputs()) {
                let (report, source) = outcome?;
                imported_files::write(&self.store, &self.files).map_err(failed)?;
                return source.write(&self.store).map(|()| report).map_err(failed);
            }
            let problem = "the genotype files changed while they were read";
            attempts
                .next()
                .ok_or_else(|| failed(format!("{problem}; import them once they are whole")))?;
            tracing::warn!("{problem}, so the import starts again");
        }
    }

    fn import_once(
        &self,
        inodes: Digest,
        model: Option<&str>,
    ) -> Result<(Option<ImportReport>, StoreSource), ImporterError> {
        tracing::info!(store = %self.store.display(), "importing genotypes");
        let (fingerprint, list) = (self.input_fingerprint(model).unwrap_or_default(), self.list()?);
        let (report, contents) = match self.imputing.as_ref().zip(model) {
            Some((scheduler, model)) => {
                let contents = self.contents()?;
                let source = Digest::of("cofit stamp", &(fingerprint, contents));
                scheduler
                    .fill(&self.array(&list)?, &list, &self.store, source, model)
                    .map_err(failed)?;
                (None, contents)
            }
            None => (
                Some(self.import(&list, &self.exclusions(&list)?).run().map_err(failed)?),
                self.contents()?,
            ),
        };
        let store = Store::open(&self.store).map_err(failed)?;
        Ok((report, StoreSource::new(store.inventory(), fingerprint, inodes, contents)))
    }

    /// Reads the genotype files and the exclusions, and returns a digest of their contents.
    fn contents(&self) -> Result<Digest, ImporterError> {
        let files = Vec::from_iter(self.inputs().filter(|path| *path != self.variant_list));
        let contents = store_source::contents(&files).map_err(failed)?;
        Ok(self.with_declarations(Digest::of(
            "cofit store inputs",
            &(contents, self.exclude_palindromic),
        )))
    }

    /// Returns whether the store opens and was imported from the input files as they are now.
    ///
    /// A site may remove its genotype files once they are imported, so the store also counts as
    /// current if an input is missing. That does not hold for an imputed store: without the input
    /// fingerprint, nothing shows which panel model it came from.
    ///
    /// The files are read only if their sizes and dates are as before, but not their inodes.
    pub fn is_current(&self) -> bool {
        let Ok(store) = Store::open(&self.store) else { return false };
        let Some(fingerprint) = self.input_fingerprint(self.panel_model().as_deref()) else {
            return self.imputing.is_none() && self.missing_input().is_some();
        };
        let Some(source) = StoreSource::read(&self.store, store.inventory()) else {
            return store_source::has_earlier_fingerprint(&self.store, fingerprint);
        };
        source.fingerprint == fingerprint
            && (source.inodes == store_source::inodes(self.inputs())
                || self.list().is_ok_and(|list| list.digest() == store.inventory().list)
                    && self.contents().is_ok_and(|contents| contents == source.contents))
    }

    /// Returns whether the store may have an earlier release's misreadings, or be of other files. A
    /// new import may need declarations and a new freeze, so it waits for the operator.
    fn is_outdated(&self) -> bool {
        self.inventory().is_some_and(|held| {
            held.has_earlier_dosages() || StoreSource::read(&self.store, &held).is_none()
        })
    }

    /// Returns whether the store opens, and may be from other contents than the files have now. This
    /// reads the files, and ignores the variant list and the panel model.
    pub fn has_other_contents(&self) -> bool {
        let Some((held, now)) = self.inventory().zip(self.contents().ok()) else { return false };
        StoreSource::read(&self.store, &held).is_none_or(|source| source.contents != now)
    }

    /// Returns the warnings that the store keeps, and one if it was imputed from another panel
    /// model than the one that the charter has `pinned`.
    ///
    /// # Errors
    ///
    /// Fails if the store does not open.
    pub fn warnings(&self, pinned: Option<&str>) -> Result<Vec<SiteWarning>, ImporterError> {
        let store = Store::open(&self.store).map_err(failed)?;
        let Inventory { warnings, panel_models, .. } = store.inventory();
        let other_model = other_model_warning(panel_models, pinned, panel_models);
        Ok(warnings.iter().cloned().chain(other_model).collect())
    }

    /// Returns the digest of the panel model from which this importer imputes, if it does.
    pub(crate) fn panel_model(&self) -> Option<String> {
        self.imputing.as_ref().map(|scheduler| scheduler.model())
    }

    /// Returns what the store holds, or `None` if it cannot be opened.
    pub(crate) fn inventory(&self) -> Option<Inventory> {
        Some(Store::open(&self.store).ok()?.inventory().clone())
    }

    /// Imports `chunk` again if it fails its check, after bringing a stale store up to date.
    ///
    /// # Errors
    ///
    /// Fails if an import fails, or if the inputs no longer give the bytes that the store's index
    /// expects.
    ///
    /// # Panics
    ///
    /// Panics in the same cases as [`Self::import_if_stale`].
    pub fn repair(&self, chunk: u32) -> Result<(), ImporterError> {
        self.import_if_stale()?;
        let _guard = self.import_lock.lock().expect("no import panicked");
        if Store::open(&self.store).and_then(|store| store.check(chunk)).is_ok() {
            return Ok(());
        }
        tracing::warn!(chunk, "importing a damaged chunk again");
        let list = self.list()?;
        match &self.imputing {
            Some(scheduler) => {
                scheduler.repair(&self.array(&list)?, &list, &self.store, chunk).map_err(failed)
            }
            None => self.import(&list, &self.exclusions(&list)?).repair(chunk).map_err(failed),
        }
    }

    /// Returns whether [`Self::read_on_request`] can be expected to work.
    pub(crate) fn has_files(&self) -> bool {
        self.imputing.is_none() && self.missing_input().is_none()
    }

    /// Reads chunks of any shard from the files: see [`Import::read_on_request`].
    pub(crate) fn read_on_request<T: Send>(
        &self,
        store: &Store,
        requests: impl Iterator<Item = (ChunkRequest, T)> + Send,
        reply: impl Fn(T, Result<Chunk, ImportError>) + Sync,
    ) -> Result<(), ImporterError> {
        let list = self.list()?;
        self.import(&list, &self.exclusions(&list)?)
            .read_on_request(store, requests, reply)
            .map_err(failed)
    }

    /// Reads the site's copy of the consortium's variant list.
    pub(crate) fn list(&self) -> Result<VariantList, ImporterError> {
        VariantList::read_tsv(&self.variant_list).map_err(failed)
    }

    /// Returns one bit for each variant, which is set for an A/T or C/G SNP, if the list's file is
    /// readable and has this `digest`.
    pub(crate) fn palindromes(&self, digest: Digest) -> Option<Vec<u8>> {
        let list = self.list().ok().filter(|list| list.digest() == digest)?;
        let mut bits = vec![0; list.len().div_ceil(8) as usize];
        for (index, variant) in list.iter().enumerate() {
            let is_palindromic =
                variant.trimmed().kind() == cofit_genotypes::AlleleKind::PalindromicSnp;
            bits[index / 8] |= u8::from(is_palindromic) << (index % 8);
        }
        Some(bits)
    }

    fn exclusions(&self, list: &VariantList) -> Result<Exclusions, ImporterError> {
        let exclusions = Exclusions::read(self.exclude.as_deref(), self.exclude_palindromic);
        Ok(exclusions.map_err(failed)?.for_list(list))
    }

    /// Returns the array from which the store is imputed, after running the test `exclude`.
    fn array(&self, list: &VariantList) -> Result<SiteArray<'_>, ImporterError> {
        let declared = self.declarations.first().unwrap_or(Declarations::NONE);
        SiteArray::new(&self.files[0], declared, &self.exclusions(list)?, list).map_err(failed)
    }

    fn import<'a>(&'a self, list: &'a VariantList, exclusions: &'a Exclusions) -> Import<'a> {
        let threads = self.threads;
        Import {
            files: &self.files,
            declarations: &self.declarations,
            list,
            store: &self.store,
            exclusions,
            shard: self.shard,
            threads,
        }
    }

    /// Returns a digest of the inputs' sizes and modification times, the declarations, the shard and
    /// the panel model, or `None` if an input is missing.
    fn input_fingerprint(&self, model: Option<&str>) -> Option<Digest> {
        let describe = |path: PathBuf| {
            let metadata = path.metadata().ok()?;
            Some((metadata.len(), metadata.modified().ok()?))
        };
        let inputs: Option<Vec<_>> = self.inputs().map(describe).collect();
        let digest =
            Digest::of("cofit inputs", &(inputs?, self.shard.index, self.shard.count, model));
        let digest = self.with_declarations(digest);
        // Without this setting the digest is that of release 0.1.0, whose stores so stay current.
        Some(if self.exclude_palindromic {
            Digest::of("cofit no palindromes", &digest)
        } else {
            digest
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exchanging_two_files_changes_their_digest() {
        let folder = tempfile::tempdir().unwrap();
        let [one, other] = ["one", "other"].map(|name| folder.path().join(name));
        [&one, &other]
            .iter()
            .for_each(|path| std::fs::write(path, path.to_str().unwrap()).unwrap());
        let digest =
            |paths: [&PathBuf; 2]| store_source::contents(&paths.map(PathBuf::clone)).unwrap();
        assert_ne!(digest([&one, &other]), digest([&other, &one]));
    }

    #[test]
    fn a_corrected_sidecar_file_causes_a_new_import() {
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
