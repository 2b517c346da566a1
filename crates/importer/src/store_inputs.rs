//! Finds the inputs of a store as they are now, and describes them for its record.

mod comparison;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_core::durable::is_disk_fault;
use cofit_genotypes::{
    Declarations, Exclusions, Inventory, Sex, SexTable, Shard, Strand, Targets, VariantList,
    expand_pattern, with_sidecar_files,
};

pub use self::comparison::StoreState;
use crate::BoxError;
use crate::imported_files::{self, ImportedFile};
use crate::store_source::{self, RecordedFile, RecordedInputs, StoreSource, inodes, naming};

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
    /// Those of them that the settings still call for.
    wanted: BTreeSet<PathBuf>,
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
        let wanted = self
            .patterns
            .iter()
            .flat_map(|it| imported_files::named_by(&it.0, &imported))
            .collect();
        Ok(StoreInputs { settings: self, files, declarations, imported, absent, wanted })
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

    /// Returns the patterns' declarations, unless the store with the inventory `held` was imported with others.
    pub(crate) fn declarations_of(&self, held: &Inventory) -> Option<Vec<Declarations>> {
        let source = StoreSource::read(&self.store, held);
        let earlier = source.as_ref().and_then(StoreSource::inputs);
        let are_same = earlier.is_none_or(|it| it.declarations == self.declaration_digests());
        are_same.then(|| self.patterns.iter().map(|(_, declared)| declared.clone()).collect())
    }

    fn declaration_digests(&self) -> BTreeSet<Digest> {
        let declared = self.patterns.iter().map(|(_, declared)| portable(declared));
        declared.map(|it| Digest::of("cofit declarations", &it)).collect()
    }
}

/// Returns declarations without the paths of their files, each of which is an input of its own and may
/// have another path on each worker.
fn portable(declared: &Declarations) -> impl serde::Serialize + use<> {
    /// What a site declares for gene tests. Without it, the digests are those of earlier releases.
    #[derive(serde::Serialize)]
    struct Later {
        #[serde(skip_serializing_if = "Option::is_none")]
        genes: Option<(Option<cofit_genotypes::Absent>, [bool; 2])>,
        #[serde(skip_serializing_if = "Option::is_none")]
        targets: Option<Targets>,
    }
    let sex = declared.sex_file().is_none().then(|| declared.sex.clone());
    let genes = (declared.absent, [&declared.annotations, &declared.sets].map(Option::is_some));
    let targets = declared.targets.clone().map(|targets| match targets {
        Targets::File(_) => Targets::File(PathBuf::new()),
        named => named,
    });
    let later = Later { genes: Some(genes).filter(|it| *it != (None, [false; 2])), targets };
    (declared.reference, declared.strand, sex, declared.haploid_ds, declared.accept.clone(), later)
}

/// Returns what the table of sexes at `path` says of a store's samples.
fn sexes_in(path: &Path, held: &Inventory) -> Result<Vec<Option<Sex>>, BoxError> {
    Ok(SexTable::read(path)?.sexes_of(&held.sample_ids, &held.family_ids))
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
        Some((self.absent_and_wanted().next()?, remedy))
    }

    /// Iterates over the files of the last import that are gone, although the settings call for them.
    pub(crate) fn absent_and_wanted(&self) -> impl Iterator<Item = &PathBuf> {
        self.absent.iter().filter(|file| self.wanted.contains(*file))
    }

    /// Says which input is [missing](Self::missing), and how to get an import all the same.
    pub(crate) fn describe_missing(&self) -> Option<String> {
        let unwanted = "put it back, or run `cofit import` to replace the store without it";
        let (path, remedy) =
            self.missing_and_wanted().or_else(|| Some((self.missing()?, unwanted.into())))?;
        Some(format!("{} does not exist; {remedy}", path.display()))
    }

    /// Returns what the store's import took as declared. If it `lacks_source`, it is from a release that
    /// required the forward strand.
    pub(crate) fn declarations_as_imported(&self, lacks_source: bool) -> Vec<Declarations> {
        let strand = lacks_source.then_some(Strand::Forward);
        let complete =
            |it: &Declarations| Declarations { strand: it.strand.or(strand), ..it.clone() };
        self.declarations.iter().map(complete).collect()
    }

    /// Returns the variant list, the exclusions, the tables of sexes and the annotations.
    fn other_paths(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.settings.variant_list]
            .into_iter()
            .chain(&self.settings.exclude)
            .chain(self.sex_files())
            .chain(self.gene_files())
    }

    fn sex_files(&self) -> impl Iterator<Item = &PathBuf> {
        self.declarations.iter().filter_map(Declarations::sex_file)
    }

    /// Returns the declared files of annotations, of sets and of targets, each once.
    fn gene_files(&self) -> impl Iterator<Item = &PathBuf> {
        let all = Vec::from_iter(self.declarations.iter().flat_map(Declarations::gene_files));
        let is_first = |&place: &usize| !all[..place].contains(&all[place]);
        Vec::from_iter((0..all.len()).filter(is_first).map(|place| all[place])).into_iter()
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

    /// Returns an input's [`RecordedFile::role`].
    fn role(&self, path: &PathBuf) -> Digest {
        let declared = self.files.iter().position(|file| file == path);
        let declared = declared.map(|index| portable(&self.declarations[index]));
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        Digest::of("cofit input role", &(name, declared))
    }

    /// Describes one input. It is read only if it has been written or replaced since `earlier`.
    fn describe(&self, path: &PathBuf, earlier: &[RecordedFile]) -> Result<RecordedFile, BoxError> {
        let (inode, size_bytes) = (inodes([path]), path.metadata().map_err(naming(path))?.len());
        let role = self.role(path);
        let is_same =
            |it: &&RecordedFile| (it.role, it.inode, it.size_bytes) == (role, inode, size_bytes);
        let known = earlier.iter().find(is_same).map(|it| Ok(it.contents));
        let contents = known.unwrap_or_else(|| store_source::contents(path))?;
        Ok(RecordedFile { role, size_bytes, inode, contents })
    }

    /// Describes every input that exists, and returns that after [`StoreSource::contents`]. It reads only those
    /// that have been written or replaced since `earlier`.
    pub(crate) fn record(
        &self,
        earlier: Option<&RecordedInputs>,
    ) -> Result<(Digest, RecordedInputs), BoxError> {
        let known = earlier.map_or(&[][..], |earlier| &earlier.files);
        let files = self
            .paths_but_list()
            .filter(|path| !is_gone(path))
            .map(|path| self.describe(&path, known));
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
        let present = Vec::from_iter(self.files.iter().filter(|it| !is_gone(it)).cloned());
        let unchanged = earlier.filter(|earlier| earlier.files == files);
        let sexes = unchanged.map(|earlier| earlier.sexes.clone()).unwrap_or_default();
        Ok((
            self.with_declarations(contents),
            RecordedInputs {
                files,
                imported_files: imported_files::describe(&present)?,
                list,
                list_inode,
                excluded,
                exclude_palindromic,
                declarations,
                sexes,
            },
        ))
    }

    /// Completes a result of [`Self::record`] for the store that has the inventory `held`.
    pub(crate) fn source(
        &self,
        held: &Inventory,
        contents: Digest,
        mut inputs: RecordedInputs,
    ) -> StoreSource {
        for path in self.sex_files() {
            // An import without X or Y does not parse the table.
            let read = || sexes_in(path, held).unwrap_or_default();
            inputs.sexes.entry(self.role(path)).or_insert_with(read);
        }
        StoreSource::new(held, contents, inputs)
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
}
