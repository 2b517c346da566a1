//! Imports a site's genotype files into its store, and imports again when the store is stale or
//! damaged.

mod scrub;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::{Digest, SiteWarning};
use cofit_genotypes::{
    Chunk, ChunkRequest, Declarations, Exclusions, Import, ImportCheck, ImportError, ImportReport,
    Inventory, Shard, Store, StoreError, VariantList, confirm_by_declarations, confirm_by_headers,
    other_model_warning,
};

pub use self::scrub::last_unrepaired_chunk;
use crate::imputation::{ImputationScheduler, SiteArray};
use crate::store_inputs::{StoreInputs, StoreSettings};
use crate::store_source::StoreSource;
use crate::{StoreIdentity, StoreState, UpgradedStore, imported_files};
use cofit_transport::blocking::run_blocking;

/// How often a node looks for the files with which an earlier release's store is to be compared. The
/// value is a choice.
const FILES_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How often an import starts when its files keep changing. The value is a choice.
const MAX_IMPORT_ATTEMPTS: usize = 3;

/// Keeps a store consistent with the files that it was imported from.
///
/// A node whose disk is empty, old or damaged recovers from those files without an operator. A store
/// that opens is replaced only at a node's start or at an operator's request, and while a file of its
/// import is absent, only on request. The methods block, so async code must call them on a blocking
/// thread.
pub struct StoreImporter {
    settings: StoreSettings,
    /// Says whether the node's settings file no longer has `settings`.
    has_old_settings: Box<dyn Fn() -> bool + Send + Sync>,
    /// Whether an earlier release's store could not be compared with its files, as one was absent or
    /// the store's disk failed.
    awaits_files: AtomicBool,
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
        let patterns = Vec::from_iter(files.into_iter().map(|file| (file, Default::default())));
        Self::matching(&patterns, variant_list, store, shard)
    }

    /// Creates an importer of the files that `patterns` match, each with its declarations. The patterns
    /// are expanded again at every use.
    pub fn matching(
        patterns: &[(PathBuf, Declarations)],
        variant_list: PathBuf,
        store: PathBuf,
        shard: Shard,
    ) -> Self {
        let (patterns, exclude, exclude_palindromic) = (patterns.to_vec(), None, false);
        Self {
            settings: StoreSettings {
                patterns,
                variant_list,
                store,
                exclude,
                exclude_palindromic,
                shard,
            },
            has_old_settings: Box::new(|| false),
            awaits_files: AtomicBool::new(false),
            threads: std::thread::available_parallelism().map_or(1, usize::from),
            imputing: None,
            import_lock: Mutex::new(()),
        }
    }

    /// Applies these declarations to all the files.
    pub fn declaring(mut self, declarations: &Declarations) -> Self {
        self.settings.patterns.iter_mut().for_each(|entry| entry.1 = declarations.clone());
        self
    }

    /// Makes the site decline freezes while `has_old_settings` says that the node's settings file
    /// describes another store than this importer's.
    pub fn outdated_when(
        self,
        has_old_settings: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { has_old_settings: Box::new(has_old_settings), ..self }
    }

    /// Sets the number of threads for an import. The default, which `None` leaves in place, is
    /// every core that the process may use.
    pub fn with_threads(self, threads: Option<usize>) -> Self {
        Self { threads: threads.unwrap_or(self.threads), ..self }
    }

    /// Leaves out the variants that the file `exclude` names, and perhaps all A/T and C/G SNPs.
    pub fn excluding(self, exclude: Option<PathBuf>, exclude_palindromic: bool) -> Self {
        Self { settings: StoreSettings { exclude, exclude_palindromic, ..self.settings }, ..self }
    }

    /// Returns the genotype files that the settings name now.
    pub fn files(&self) -> Vec<PathBuf> {
        self.settings.find_files().into_iter().map(|(_, file)| file).collect()
    }

    /// Returns those, and the files of the last import that a pattern would find if they were there.
    ///
    /// # Errors
    ///
    /// Fails if the record of that import cannot be read.
    pub fn wanted_files(&self) -> Result<Vec<PathBuf>, ImporterError> {
        let inputs = self.inputs()?;
        let absent = inputs.absent_and_wanted().filter(|file| !inputs.files.contains(file));
        Ok(inputs.files.iter().chain(absent).cloned().collect())
    }

    /// Lets the node's next start replace the store, although files of the last import are gone. That
    /// is an operator's request at a site that imputes, which only its running nodes can do.
    ///
    /// # Errors
    ///
    /// Fails if an input that the settings call for is missing, or if the store cannot be written.
    pub fn give_up_absent_files(&self) -> Result<(), ImporterError> {
        match self.complete_inputs()?.missing() {
            Some(_) => {
                std::fs::remove_file(imported_files::path(&self.settings.store)).map_err(failed)
            }
            None => Ok(()),
        }
    }

    /// Has `scheduler`'s workers impute the store. The importer's one file must be a phased array.
    pub fn imputing(self, scheduler: Arc<ImputationScheduler>) -> Self {
        Self { imputing: Some(scheduler), ..self }
    }

    /// Does what a node does when it starts: imports the files if the [`Self::state`] is lost or stale.
    /// A current store of an earlier release is compared with them instead, or imputed again.
    ///
    /// Returns the import's report, or `None` if the store was kept or has been imputed.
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
        let (_guard, inputs) = (self.lock(), self.inputs()?);
        match self.compare(&inputs, true)? {
            StoreState::Lost | StoreState::Stale => return self.import_unasked(&inputs),
            StoreState::Irreplaceable(cause) => {
                tracing::warn!(
                    "the store keeps the last import, and the site declines freezes: {cause}"
                );
            }
            StoreState::Current => match inputs.describe_missing() {
                Some(cause) => tracing::warn!("the store keeps the last import, since {cause}"),
                // The files may have moved. Without a source, nothing shows that they are the store's.
                None if self.has_source() => {
                    drop(imported_files::write(&self.settings.store, &inputs.files))
                }
                None => {}
            },
        }
        self.check_exclusions()?;
        self.confirm(&inputs);
        Ok(None)
    }

    /// Imports the files if the store is lost, and returns whether it was. A running node leaves any
    /// other store alone, since scans run on it although its files may have changed.
    pub fn import_if_lost(&self) -> Result<bool, ImporterError> {
        let _guard = self.lock();
        let is_lost = self.open()?.is_none();
        is_lost.then(|| self.import_unasked(&self.inputs()?)).transpose()?;
        Ok(is_lost)
    }

    /// Replaces a store that is lost or stale, unless a pattern no longer finds one of its files. Other
    /// absent files do not count, since the record of a lost store's files may be damaged too.
    fn import_unasked(&self, inputs: &StoreInputs) -> Result<Option<ImportReport>, ImporterError> {
        let lacks_match = inputs.missing_named().is_none() && inputs.missing_and_wanted().is_some();
        match inputs.describe_missing().filter(|_| lacks_match) {
            Some(cause) => Err(failed(format!("nothing was imported, since {cause}"))),
            // The import itself reports a missing file that the settings name.
            None => self.import_now(inputs),
        }
    }

    /// Records the pools of an earlier release's store, before it is marked as checked or replaced. Without that
    /// record, the site must consent to all its pools, so a failure stops nothing.
    fn record_upgrade(&self) {
        let folder = &self.settings.store;
        if let Some(store) =
            Store::open(folder).ok().filter(|it| it.inventory().has_earlier_dosages())
            && let Ok(list) = self.list()
            && let Err(error) = UpgradedStore::record(&store, folder, &list)
        {
            tracing::warn!("cannot record the pools of the earlier release's store: {error}");
        }
    }

    /// Finds out what scans may read of an earlier release's store, and returns whether it has done so.
    /// The node runs even if that fails, since it also serves the ledger. The caller holds the lock.
    fn confirm(&self, inputs: &StoreInputs) -> bool {
        let is_unchecked = self.inventory().is_some_and(|held| held.is_unchecked());
        if is_unchecked {
            self.record_upgrade();
        }
        // Releases up to 0.5.0 imputed from excluded markers.
        let excludes = self.settings.exclude.is_some() || self.settings.exclude_palindromic;
        let may_be_unchanged = !(excludes && self.imputing.is_some());
        if is_unchecked
            && may_be_unchanged
            && self.inventory().and_then(|held| self.settings.declarations_of(&held)).is_some_and(
                |declared| {
                    confirm_by_declarations(&self.settings.store, &declared).unwrap_or(false)
                },
            )
        {
            return true;
        }
        self.awaits_files.store(is_unchecked && inputs.missing().is_some(), Relaxed);
        let confirm = || match inputs.describe_missing() {
            Some(cause) => Err(failed(cause)),
            None if may_be_unchanged
                && confirm_by_headers(&self.settings.store, &inputs.files).unwrap_or(false) =>
            {
                Ok(())
            }
            None if self.imputing.is_some() => self.import_now(inputs).map(drop),
            None => {
                let store = self.settings.store.display();
                tracing::info!(%store, "comparing the store with its files");
                self.with_import(&self.inputs_as_imported()?, |import| {
                    let outcome = import.confirm();
                    let may_pass =
                        matches!(outcome, Err(ImportError::Store(StoreError::Io { .. })));
                    self.awaits_files.store(may_pass, Relaxed);
                    outcome
                })
            }
        };
        let problem = "the site declines scans, as an earlier release made its store";
        is_unchecked && confirm().inspect_err(|error| tracing::warn!("{problem}: {error}")).is_ok()
    }

    /// Returns once an earlier release's store has been compared with its files, if an absent file or a
    /// failing disk prevented that at the node's start. Otherwise it never returns. It does not block.
    pub async fn confirm_when_files_return(self: Arc<Self>) {
        while self.awaits_files.load(Relaxed) {
            tokio::time::sleep(FILES_CHECK_INTERVAL).await;
            let importer = self.clone();
            let confirm = move || {
                let (_guard, inputs) = (importer.lock(), importer.inputs());
                inputs.is_ok_and(|inputs| inputs.missing().is_none() && importer.confirm(&inputs))
            };
            if run_blocking(confirm).await {
                return;
            }
        }
        std::future::pending().await
    }

    /// Imports at an operator's request. Unlike [`Self::import_if_stale`], it fails if an input is
    /// missing, and also replaces a store that is damaged or that an earlier release imported.
    ///
    /// # Errors
    ///
    /// Fails if an input is missing or cannot be parsed, or if the store cannot be written.
    ///
    /// # Panics
    ///
    /// Panics in the same cases as [`Self::import_if_stale`].
    pub fn import_on_request(&self) -> Result<Option<ImportReport>, ImporterError> {
        let (_guard, inputs) = (self.lock(), self.complete_inputs()?);
        if self.is_outdated()
            || inputs.missing().is_some()
            || self.compare(&inputs, true)? != StoreState::Current
            || self.has_damaged_chunk()?
        {
            return self.import_now(&inputs);
        }
        imported_files::write(&self.settings.store, &inputs.files).map_err(failed)?;
        Ok(None)
    }

    /// Runs the import's tests without changing the store: see [`Import::check`].
    ///
    /// # Errors
    ///
    /// Fails if an input cannot be read or parsed.
    pub fn check(&self) -> Result<ImportCheck, ImporterError> {
        self.with_import(&self.inputs()?, |import| import.check())
    }

    /// Compares the store with a new reading of its files: see [`Import::differing_chromosomes`].
    ///
    /// # Errors
    ///
    /// Fails if the store does not open, or if an import would stop.
    pub fn differing_chromosomes(&self) -> Result<(Vec<String>, Vec<SiteWarning>), ImporterError> {
        self.with_import(&self.inputs_as_imported()?, |import| import.differing_chromosomes())
    }

    /// Returns an input file that does not exist, if there is one. A fault of its disk does not count.
    pub fn missing_input(&self) -> Option<PathBuf> {
        self.inputs().ok()?.missing().cloned()
    }

    /// Checks that a store which is kept because an input is missing has no excluded variant.
    ///
    /// # Errors
    ///
    /// Fails if it has one, since only an import can leave it out, or if the exclusions cannot be read.
    pub fn check_exclusions(&self) -> Result<(), ImporterError> {
        let StoreSettings { ref exclude, exclude_palindromic, ref store, .. } = self.settings;
        let file = exclude.as_deref().filter(|file| file.exists());
        let missing = self.missing_input().filter(|_| file.is_some() || exclude_palindromic);
        let Some((missing, store)) = missing.zip(Store::open(store).ok()) else {
            return Ok(());
        };
        let held = store.inventory();
        let Some(list) = self.list().ok().filter(|list| list.digest() == held.list) else {
            tracing::warn!("the store's variant list is gone, so its exclusions cannot be checked");
            return Ok(());
        };
        let exclusions =
            Exclusions::read(file, exclude_palindromic).map_err(failed)?.for_list(&list);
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

    fn lock(&self) -> MutexGuard<'_, ()> {
        self.import_lock.lock().expect("no import panicked")
    }

    fn inputs(&self) -> Result<StoreInputs<'_>, ImporterError> {
        self.settings.inputs().map_err(failed)
    }

    /// Returns the inputs with what the store's import took as declared.
    fn inputs_as_imported(&self) -> Result<StoreInputs<'_>, ImporterError> {
        let mut inputs = self.inputs()?;
        // A store that does not open is imported anew, and for that nothing is implied.
        let lacks_source = self.identity().is_some_and(|it| it.origin.files.is_none());
        inputs.declarations = inputs.declarations_as_imported(lacks_source);
        Ok(inputs)
    }

    fn complete_inputs(&self) -> Result<StoreInputs<'_>, ImporterError> {
        let inputs = self.inputs()?;
        if let Some((path, remedy)) = inputs.missing_and_wanted() {
            let problem = "does not exist, so nothing was imported";
            return Err(ImporterError(format!("{}: {problem}; {remedy}", path.display())));
        }
        Ok(inputs)
    }

    /// Imports or imputes the store, and again if the inputs or the pinned model changed meanwhile.
    /// The caller holds the lock.
    fn import_now(&self, inputs: &StoreInputs) -> Result<Option<ImportReport>, ImporterError> {
        self.record_upgrade();
        let mut attempts = 1..MAX_IMPORT_ATTEMPTS;
        loop {
            let (inodes, model) = (inputs.inodes(), self.panel_model());
            let outcome = self.import_once(inputs, model.as_deref(), &|| inputs.inodes() != inodes);
            if model != self.panel_model() {
                continue;
            }
            if inodes == inputs.inodes() {
                let (report, source) = outcome?;
                imported_files::write(&self.settings.store, &inputs.files).map_err(failed)?;
                return source.write(&self.settings.store).map(|()| report).map_err(failed);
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
        inputs: &StoreInputs,
        model: Option<&str>,
        has_changed: &dyn Fn() -> bool,
    ) -> Result<(Option<ImportReport>, StoreSource), ImporterError> {
        let folder = &self.settings.store;
        tracing::info!(store = %folder.display(), "importing genotypes");
        let record = || inputs.record(None).map_err(failed);
        let (report, (contents, recorded)) = match self.imputing.as_ref().zip(model) {
            Some((scheduler, model)) => {
                let (list, (contents, recorded)) = (self.list()?, record()?);
                let source = Digest::of("cofit stamp", &(contents, recorded.list, model));
                let array = self.array(inputs, &list)?;
                scheduler
                    .fill(&array, &list, folder, source, model, has_changed)
                    .map_err(failed)?;
                (None, (contents, recorded))
            }
            None => (Some(self.with_import(inputs, |import| import.run())?), record()?),
        };
        let store = Store::open(folder).map_err(failed)?;
        Ok((report, inputs.source(store.inventory(), contents, recorded)))
    }

    /// Compares the store with its inputs, and changes nothing. It reads only those files that have
    /// been written or replaced since they were last compared.
    ///
    /// # Errors
    ///
    /// Fails if the store's index, or an input that is present, cannot be read.
    pub fn state(&self) -> Result<StoreState, ImporterError> {
        self.compare(&self.inputs()?, false)
    }

    /// Returns the store's state. If it `remembers`, files that it finds unchanged are not read again.
    fn compare(&self, inputs: &StoreInputs, remembers: bool) -> Result<StoreState, ImporterError> {
        let Some(store) = self.open()? else { return Ok(StoreState::Lost) };
        let compared = inputs.compare(store.inventory(), self.panel_model().as_deref());
        let (state, renewed) = compared.map_err(failed)?;
        // Another process may have imported meanwhile.
        if let Some(source) = renewed.filter(|_| remembers)
            && self.inventory().as_ref() == Some(store.inventory())
        {
            source.write(&self.settings.store).ok();
        }
        Ok(state)
    }

    /// Checks that a freeze may pin the store. An error completes a sentence about the node, and may
    /// leave the site, so it names no file. A lost store is imported first.
    pub fn check_before_freeze(&self) -> Result<(), &'static str> {
        if matches!(self.open(), Ok(None))
            && let Err(error) = self.import_if_lost()
        {
            tracing::error!("cannot import the store again: {error}");
        }
        let state = self.check_exclusions().and_then(|()| self.compare(&self.inputs()?, true));
        let cause = match state {
            _ if (self.has_old_settings)() => {
                return Err("runs with earlier settings for its genotypes; restart it");
            }
            Ok(StoreState::Current) => return Ok(()),
            Ok(StoreState::Lost | StoreState::Stale) => {
                return Err(
                    "has not imported its present files; restart it, or run `cofit import` with its settings",
                );
            }
            Ok(StoreState::Irreplaceable(cause)) | Err(ImporterError(cause)) => cause,
        };
        tracing::warn!("the site declines a freeze: {cause}");
        Err(
            "cannot bring its store up to date with its files; `cofit doctor` there says what to do",
        )
    }

    /// Returns whether the store may have an earlier release's misreadings, or be of other files. A
    /// new import may need declarations and a new freeze, so it waits for the operator.
    fn is_outdated(&self) -> bool {
        self.inventory().is_some_and(|held| held.has_earlier_dosages() || !self.has_source())
    }

    /// Returns whether the store records the contents of its files.
    fn has_source(&self) -> bool {
        self.identity().is_some_and(|identity| identity.origin.files.is_some())
    }

    /// Returns the warnings that the store keeps, and one if it was imputed from another panel
    /// model than the one that the charter has `pinned`.
    ///
    /// # Errors
    ///
    /// Fails if the store does not open.
    pub fn warnings(&self, pinned: Option<&str>) -> Result<Vec<SiteWarning>, ImporterError> {
        let store = Store::open(&self.settings.store).map_err(failed)?;
        let Inventory { warnings, panel_models, .. } = store.inventory();
        let other_model = other_model_warning(panel_models, pinned, panel_models);
        Ok(warnings.iter().cloned().chain(other_model).collect())
    }

    /// Returns the digest of the panel model from which this importer imputes, if it does.
    pub fn panel_model(&self) -> Option<String> {
        self.imputing.as_ref().map(|scheduler| scheduler.model())
    }

    /// Opens the store, unless it is lost. An error of the disk may pass, so it is no loss.
    fn open(&self) -> Result<Option<Store>, ImporterError> {
        match Store::open(&self.settings.store) {
            Err(StoreError::Unfinished(_) | StoreError::CorruptIndex(_)) => Ok(None),
            store => store.map(Some).map_err(failed),
        }
    }

    /// Returns the store's identity, or `None` if it cannot be opened.
    pub fn identity(&self) -> Option<StoreIdentity> {
        StoreIdentity::read(&self.settings.store)
    }

    /// Returns what the store holds, or `None` if it cannot be opened.
    fn inventory(&self) -> Option<Inventory> {
        Some(Store::open(&self.settings.store).ok()?.inventory().clone())
    }

    /// Imports `chunk` again if it fails its check, or the whole store if that is lost.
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
        self.import_if_lost()?;
        let _guard = self.lock();
        if Store::open(&self.settings.store).and_then(|store| store.check(chunk)).is_ok() {
            return Ok(());
        }
        tracing::warn!(chunk, "importing a damaged chunk again");
        self.import_chunk(chunk).inspect_err(|_| scrub::note_damage(&self.settings.store, chunk))
    }

    fn import_chunk(&self, chunk: u32) -> Result<(), ImporterError> {
        let inputs = self.inputs()?;
        let Some(scheduler) = &self.imputing else {
            return self.with_import(&self.inputs_as_imported()?, |import| import.repair(chunk));
        };
        let (inodes, list) = (inputs.inodes(), self.list()?);
        let (array, has_changed) = (self.array(&inputs, &list)?, || inputs.inodes() != inodes);
        scheduler.repair(&array, &list, &self.settings.store, chunk, &has_changed).map_err(failed)
    }

    /// Returns whether [`Self::read_on_request`] can be expected to work.
    pub fn has_files(&self) -> bool {
        self.imputing.is_none() && self.missing_input().is_none()
    }

    /// Reads chunks of any shard from the files: see [`Import::read_on_request`].
    pub fn read_on_request<T: Send>(
        &self,
        store: &Store,
        requests: impl Iterator<Item = (ChunkRequest, T)> + Send,
        reply: impl Fn(T, Result<Chunk, ImportError>) + Sync,
    ) -> Result<(), ImporterError> {
        self.with_import(&self.inputs_as_imported()?, |import| {
            import.read_on_request(store, requests, reply)
        })
    }

    /// Reads the site's copy of the consortium's variant list.
    pub fn list(&self) -> Result<VariantList, ImporterError> {
        self.settings.list().map_err(failed)
    }

    /// Returns the array from which the store is imputed, after running the test `exclude`.
    fn array<'a>(
        &self,
        inputs: &'a StoreInputs,
        list: &VariantList,
    ) -> Result<SiteArray<'a>, ImporterError> {
        let exclusions = self.settings.exclusions(list).map_err(failed)?;
        SiteArray::new(&inputs.files[0], &inputs.declarations[0], &exclusions, list).map_err(failed)
    }

    /// Reads the variant list and the exclusions, and runs `work` on an import of `inputs`.
    fn with_import<T>(
        &self,
        StoreInputs { files, declarations, .. }: &StoreInputs,
        work: impl FnOnce(Import) -> Result<T, ImportError>,
    ) -> Result<T, ImporterError> {
        let (list, threads) = (&self.list()?, self.threads);
        let exclusions = &self.settings.exclusions(list).map_err(failed)?;
        let StoreSettings { ref store, shard, .. } = self.settings;
        work(Import { files, declarations, list, store, exclusions, shard, threads })
            .map_err(failed)
    }
}

#[cfg(test)]
mod tests;
