//! Finds the inputs of a store as they are now, and compares the store with them.
//!
//! This is the only such comparison. A node's start, `cofit import`, a freeze and `cofit doctor` all
//! act on its [`StoreState`].

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_core::durable::is_disk_fault;
use cofit_genotypes::{
    Declarations, Exclusions, Inventory, Shard, VariantList, expand_pattern, with_sidecar_files,
};

use crate::BoxError;
use crate::imported_files::{self, ImportedFile};
use crate::store_source::{
    self, RecordedFile, RecordedInputs, SourceRecord, StoreSource, inodes, naming,
};

/// What a node's settings say about its store.
pub(crate) struct StoreSettings {
    /// The genotype files or patterns, each with its declarations.
    pub patterns: Vec<(PathBuf, Declarations)>,
    pub variant_list: PathBuf,
    pub store: PathBuf,
    /// The file that names the variants to leave out, if there is one.
    pub exclude: Option<PathBuf>,
    /// Whether to leave out all A/T and C/G SNPs.
    pub exclude_palindromic: bool,
    pub shard: Shard,
}

/// How a store compares with its inputs.
#[derive(Debug, PartialEq, Eq)]
pub enum StoreState {
    /// There is no store, or its index is damaged.
    Lost,
    /// Every input that is present is as it was at the import. A site may remove the others.
    Current,
    /// The inputs have changed, and all are present, so a new import loses nothing.
    Stale,
    /// Some inputs have changed while others are absent, so the store is out of date and may also be
    /// the only copy of some genotypes. The text says which, and what to do.
    Irreplaceable(String),
}

/// The files that a store's settings name at one moment.
pub(crate) struct StoreInputs<'a> {
    settings: &'a StoreSettings,
    /// The genotype files. A pattern that matches none stands for itself.
    pub files: Vec<PathBuf>,
    /// The declarations for each of `files`.
    pub declarations: Vec<Declarations>,
    /// The genotype files of the last import.
    imported: Vec<ImportedFile>,
    /// Those of them that are gone, with none in their place.
    absent: Vec<PathBuf>,
}

impl StoreSettings {
    /// Expands the patterns, and returns each file after the pattern that found it.
    pub(crate) fn find_files(&self) -> Vec<(&PathBuf, PathBuf)> {
        let patterns = self.patterns.iter().map(|(pattern, _)| pattern);
        patterns.flat_map(|it| expand_pattern(it).into_iter().map(move |file| (it, file))).collect()
    }

    /// Finds the inputs. It fails if the record of the last import's files cannot be read.
    pub(crate) fn inputs(&self) -> Result<StoreInputs<'_>, BoxError> {
        let (found, imported) = (self.find_files(), imported_files::read(&self.store)?);
        let absent = imported_files::absent(&imported, &found);
        let files = Vec::from_iter(found.into_iter().map(|(_, file)| file));
        let declared = |file: &PathBuf| {
            let own = self.patterns.iter().filter(|(it, _)| imported_files::is_match(it, file));
            own.fold(Declarations::default(), |earlier, (_, later)| later.clone().or(&earlier))
        };
        let declarations = files.iter().map(declared).collect();
        Ok(StoreInputs { settings: self, files, declarations, imported, absent })
    }

    /// Reads the site's copy of the consortium's variant list.
    pub(crate) fn list(&self) -> Result<VariantList, BoxError> {
        Ok(VariantList::read_tsv(&self.variant_list)?)
    }

    pub(crate) fn exclusions(&self, list: &VariantList) -> Result<Exclusions, BoxError> {
        Ok(Exclusions::read(self.exclude.as_deref(), self.exclude_palindromic)?.for_list(list))
    }

    /// Returns a digest of the listed variants that are left out, however the file names them.
    fn excluded(&self, list: &VariantList) -> Result<Digest, BoxError> {
        let exclusions = self.exclusions(list)?;
        let excluded = (0..list.len()).filter(|&variant| exclusions.contains(list.get(variant)));
        Ok(Digest::of("cofit excluded variants", &Vec::from_iter(excluded)))
    }

    fn declaration_digests(&self) -> BTreeSet<Digest> {
        let declared = self.patterns.iter().map(|(_, declared)| portable(declared));
        declared.map(|it| Digest::of("cofit declarations", &it)).collect()
    }
}

/// Returns declarations without the path of a table of sexes, which is an input of its own and may
/// have another path on each worker.
fn portable(declared: &Declarations) -> impl serde::Serialize + use<> {
    let sex = declared.sex_file().is_none().then(|| declared.sex.clone());
    (declared.reference, declared.strand, sex, declared.haploid_ds, declared.accept.clone())
}

/// Returns whether `path` is known not to exist. A fault of its disk does not count.
fn is_gone(path: &Path) -> bool {
    !path.try_exists().unwrap_or_else(|error| is_disk_fault(&error))
}

impl StoreInputs<'_> {
    /// Returns an input that does not exist: a file of the last import, or one that the settings name.
    pub(crate) fn missing(&self) -> Option<&PathBuf> {
        self.missing_named().or(self.absent.first())
    }

    /// Returns an input that the settings name, and that does not exist.
    pub(crate) fn missing_named(&self) -> Option<&PathBuf> {
        self.files.iter().chain(self.other_paths()).find(|path| is_gone(path))
    }

    /// Returns a missing input that the settings still call for, and what to do about it.
    pub(crate) fn missing_and_wanted(&self) -> Option<(&PathBuf, String)> {
        if let Some(path) = self.missing_named() {
            return Some((path, "put it back, or check its path in the settings".into()));
        }
        let record = imported_files::path(&self.settings.store);
        let remedy = format!("put it back, or delete {} to import without it", record.display());
        Some((self.absent.iter().find(|file| self.is_wanted(file))?, remedy))
    }

    /// Returns whether the settings still call for a file of the last import.
    fn is_wanted(&self, file: &Path) -> bool {
        self.settings.patterns.iter().any(|(pattern, _)| imported_files::would_match(pattern, file))
    }

    /// Says which input is [missing](Self::missing), and how to get an import all the same.
    pub(crate) fn describe_missing(&self) -> Option<String> {
        let unwanted = "put it back, or run `cofit import` to replace the store without it";
        let (path, remedy) =
            self.missing_and_wanted().or_else(|| Some((self.missing()?, unwanted.into())))?;
        Some(format!("{} does not exist; {remedy}", path.display()))
    }

    /// Returns the variant list, the exclusions and the tables of sexes.
    fn other_paths(&self) -> impl Iterator<Item = &PathBuf> {
        let sexes = self.declarations.iter().filter_map(Declarations::sex_file);
        [&self.settings.variant_list].into_iter().chain(&self.settings.exclude).chain(sexes)
    }

    fn paths(&self) -> Vec<PathBuf> {
        let files = self.files.iter().flat_map(|file| with_sidecar_files(file));
        files.chain(self.other_paths().cloned()).collect()
    }

    fn paths_but_list(&self) -> impl Iterator<Item = PathBuf> {
        self.paths().into_iter().filter(|path| *path != self.settings.variant_list)
    }

    /// Returns a digest that changes whenever something writes or replaces an input.
    pub(crate) fn inodes(&self) -> Digest {
        inodes(&self.paths())
    }

    /// Describes one input. It is read only if it has been written or replaced since `earlier`.
    fn describe(&self, path: &PathBuf, earlier: &[RecordedFile]) -> Result<RecordedFile, BoxError> {
        let (inode, size_bytes) = (inodes([path]), path.metadata().map_err(naming(path))?.len());
        let declared = self.files.iter().position(|file| file == path);
        let declared = declared.map(|index| portable(&self.declarations[index]));
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let role = Digest::of("cofit input role", &(name, declared));
        let is_same =
            |it: &&RecordedFile| (it.role, it.inode, it.size_bytes) == (role, inode, size_bytes);
        let known = earlier.iter().find(is_same).map(|it| Ok(it.contents));
        let contents = known.unwrap_or_else(|| store_source::contents(path))?;
        Ok(RecordedFile { role, size_bytes, inode, contents })
    }

    /// Describes every input, and returns that after [`StoreSource::contents`]. It reads only those
    /// that have been written or replaced since `earlier`.
    pub(crate) fn record(
        &self,
        earlier: Option<&RecordedInputs>,
    ) -> Result<(Digest, RecordedInputs), BoxError> {
        let known = earlier.map_or(&[][..], |earlier| &earlier.files);
        let files = self.paths_but_list().map(|path| self.describe(&path, known));
        let files = files.collect::<Result<Vec<_>, _>>()?;
        let StoreSettings { exclude_palindromic, ref variant_list, .. } = *self.settings;
        let contents = Vec::from_iter(files.iter().map(|file| file.contents));
        let contents = Digest::of("cofit genotype files", &contents);
        let contents = Digest::of("cofit store inputs", &(contents, exclude_palindromic));
        let list_inode = inodes([variant_list]);
        // Other exclusions change `contents`, and such a record is not kept.
        let (list, excluded) = match earlier.filter(|earlier| earlier.list_inode == list_inode) {
            Some(earlier) => (earlier.list, earlier.excluded),
            None => {
                let list = self.settings.list()?;
                (list.annotated_digest(), self.settings.excluded(&list)?)
            }
        };
        let declarations = self.settings.declaration_digests();
        Ok((
            self.with_declarations(contents),
            RecordedInputs { files, list, list_inode, excluded, exclude_palindromic, declarations },
        ))
    }

    /// Compares the store, which has the inventory `held`, with the inputs. `model` is the panel model
    /// from which it should be imputed, if any.
    ///
    /// It also returns a new source for a current store, if that would save reading the files again.
    pub(crate) fn compare(
        &self,
        held: &Inventory,
        model: Option<&str>,
    ) -> Result<(StoreState, Option<StoreSource>), BoxError> {
        let StoreSettings { store, shard, .. } = self.settings;
        let source = StoreSource::read(store, held);
        let other_setting = if !shard.chunks(held.variants).eq(held.chunks.iter().map(|it| it.0)) {
            Some("`shard`")
        } else {
            // Release 0.1.0 recorded the model only in its fingerprint, which needs every input.
            let is_in_fingerprint = held.panel_models.is_empty() && self.missing().is_none();
            let is_other = |model| held.panel_models != [model] && !is_in_fingerprint;
            model.is_some_and(is_other).then_some("the panel model")
        };
        let whole = match (other_setting, self.missing_named()) {
            (None, None) => self.compare_whole(held, source.clone(), model)?,
            _ => (StoreState::Stale, None),
        };
        // Files that have only been renamed are not missed.
        let Some(missing) = self.describe_missing().filter(|_| whole.0 != StoreState::Current)
        else {
            return Ok(whole);
        };
        let changed = match other_setting {
            Some(setting) => Some(setting.into()),
            None => self.first_changed(held, source.as_ref().and_then(StoreSource::inputs))?,
        };
        let text = |changed| format!("{changed} has changed since the import, but {missing}");
        Ok((changed.map(text).map_or(StoreState::Current, StoreState::Irreplaceable), None))
    }

    /// Does what [`Self::compare`] does, as if no file of the last import were absent.
    fn compare_whole(
        &self,
        held: &Inventory,
        source: Option<StoreSource>,
        model: Option<&str>,
    ) -> Result<(StoreState, Option<StoreSource>), BoxError> {
        let StoreSettings { store, patterns, .. } = self.settings;
        let models = [model, held.panel_models.first().map(String::as_str)];
        let mut fingerprints = models.into_iter().filter_map(|model| self.fingerprint(model));
        let Some(source) = source else {
            let noted = store_source::earlier_fingerprint(store);
            let has_wildcard = patterns.iter().any(|it| imported_files::wildcard_depth(&it.0) > 0);
            let state = if fingerprints.any(|now| Some(now.to_string()) == noted) {
                StoreState::Current
            } else if noted.is_some() && has_wildcard && self.imported.is_empty() {
                StoreState::Irreplaceable(UNRECORDED_FILES.into())
            } else {
                StoreState::Stale
            };
            return Ok((state, None));
        };
        let may_be_same = match &source.record {
            SourceRecord::Combined { fingerprint } => fingerprints.any(|it| it == *fingerprint),
            SourceRecord::Itemised(earlier) => {
                let size = |path: PathBuf| Ok(path.metadata().map_err(naming(&path))?.len());
                let sizes = self.paths_but_list().map(size).collect::<std::io::Result<Vec<_>>>()?;
                sizes.into_iter().eq(earlier.files.iter().map(|file| file.size_bytes))
            }
        };
        if !may_be_same {
            return Ok((StoreState::Stale, None));
        }
        let (contents, now) = self.record(source.inputs())?;
        let has_same_list = match source.inputs() {
            Some(earlier) => earlier.list == now.list,
            None => self.settings.list()?.digest() == held.list,
        };
        if contents != source.contents || !has_same_list {
            return Ok((StoreState::Stale, None));
        }
        let renewed = Some(StoreSource::new(held, contents, now)).filter(|it| *it != source);
        Ok((StoreState::Current, renewed))
    }

    /// Names an input that is present and is not as it was at the import, if there is one.
    fn first_changed(
        &self,
        held: &Inventory,
        earlier: Option<&RecordedInputs>,
    ) -> Result<Option<String>, BoxError> {
        let StoreSettings { variant_list, exclude, exclude_palindromic, .. } = self.settings;
        let named = |path: &PathBuf| Ok(Some(path.display().to_string()));
        let list = (!is_gone(variant_list)).then(|| self.settings.list()).transpose()?;
        if self.imported.iter().any(|file| !self.is_wanted(&file.path)) {
            return Ok(Some("`files`".into()));
        }
        let Some(earlier) = earlier else {
            if list.is_some_and(|list| list.digest() != held.list) {
                return named(variant_list);
            }
            // Earlier releases recorded at most the size and date of each genotype file.
            let is_known = |file| self.imported.iter().any(|it| it.looks_like(file));
            let mut present = self.files.iter().filter(|file| !is_gone(file));
            let changed = present.find(|file| !self.imported.is_empty() && !is_known(file));
            return changed.map_or(Ok(None), named);
        };
        if earlier.declarations != self.settings.declaration_digests() {
            return Ok(Some("a declaration".into()));
        } else if earlier.exclude_palindromic != *exclude_palindromic {
            return Ok(Some("`exclude_palindromic`".into()));
        }
        if let Some(list) = list {
            if list.annotated_digest() != earlier.list {
                return named(variant_list);
            } else if let Some(file) = exclude.as_ref().filter(|file| !is_gone(file))
                && self.settings.excluded(&list)? != earlier.excluded
            {
                return named(file);
            }
        }
        let left_behind = self.absent.iter().flat_map(|file| with_sidecar_files(file));
        let paths = self.paths_but_list().chain(left_behind);
        for path in paths.filter(|path| !is_gone(path) && Some(path) != exclude.as_ref()) {
            let now = self.describe(&path, &earlier.files)?;
            if !earlier.files.iter().any(|it| (it.role, it.contents) == (now.role, now.contents)) {
                return named(&path);
            }
        }
        Ok(None)
    }

    /// Makes a digest of the inputs depend on the declarations. Without any it stays as it is, so
    /// that the stores of earlier releases remain current.
    fn with_declarations(&self, digest: Digest) -> Digest {
        if self.declarations.iter().all(|declared| declared == Declarations::NONE) {
            return digest;
        }
        let declared = Vec::from_iter(self.declarations.iter().map(portable));
        Digest::of("cofit declared inputs", &(digest, declared))
    }

    /// Returns the digest by which earlier releases knew the inputs: of their sizes and modification
    /// times, the declarations, the shard and the panel model.
    fn fingerprint(&self, model: Option<&str>) -> Option<Digest> {
        let describe = |path: PathBuf| {
            let metadata = path.metadata().ok()?;
            Some((metadata.len(), metadata.modified().ok()?))
        };
        let inputs: Vec<_> = self.paths().into_iter().map(describe).collect::<Option<_>>()?;
        let Shard { index, count } = self.settings.shard;
        let digest =
            self.with_declarations(Digest::of("cofit inputs", &(inputs, index, count, model)));
        // Without this setting the digest is that of release 0.1.0.
        Some(match self.settings.exclude_palindromic {
            true => Digest::of("cofit no palindromes", &digest),
            false => digest,
        })
    }
}

/// Says why a store of release 0.1.0 or 0.2.0 is kept, although its patterns match other files.
const UNRECORDED_FILES: &str = "the files have changed since an earlier release imported them, which \
    did not record how many there were; check that none is absent, and run `cofit import`";
