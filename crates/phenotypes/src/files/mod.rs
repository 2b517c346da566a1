//! Reads the files that a site's staff edit while its gateway runs, and fails closed.
//!
//! Beside the phenotype file there may be a covariate file, `dictionary.tsv`, `recode.txt` and
//! `withdrawn.txt`. Any of them can be away, half copied or saved wrongly at the moment when a scan needs it. The site
//! therefore remembers what it has seen, and an error from this module means "wait until it is fixed".

mod accepted;
mod copy_status;
mod digests;
mod entries;
mod id_shapes;
mod listed_families;
mod remembered;
mod seen_record;
mod settled_entries;
mod whole;
mod withdrawal_copy;
mod withdrawal_record;
mod withdrawals;
mod withdrawn;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use cofit_core::{Digest, SiteWarning};

pub use self::accepted::Reader;
use self::accepted::{AcceptedRecord, PresentFiles};
pub use self::copy_status::CopyStatus;
use self::digests::FileDigests;
use self::seen_record::SeenRecord;
use self::whole::Seen;
pub use self::withdrawal_copy::WithdrawalCopy;
pub use self::withdrawal_record::WithdrawalDoubt;
pub use self::withdrawals::WithdrawalList;
pub use self::withdrawn::Withdrawn;
use crate::table::{DICTIONARY_NAME, Dictionary, FileContents, TableErrorKind, TableFile};
use crate::{PhenotypeTable, TableError, text};

/// The largest files whose table is kept while no scan needs it.
const MAX_IDLE_BYTES: usize = 128 << 20;
/// How long a larger table is kept after its last use.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
/// What warnings call each of a table's files.
const ROLES: [&str; 2] = ["phenotype file", "covariate file"];

/// A site's genotyped samples.
#[derive(Clone, Copy)]
pub struct GenotypedSamples<'a> {
    /// A digest that changes whenever the other fields do.
    pub digest: Digest,
    /// Each sample's IID, or its FID, a tab and its IID where that IID repeats.
    pub samples: &'a [String],
    /// Each sample's FID, or nothing if the genotype files give none.
    pub families: &'a [String],
}

/// Returns the table in `folder` that is called `stem`, with any of the usual endings, if there is
/// one.
///
/// # Errors
///
/// Fails if there are several that do not hold the same table.
pub fn find_table(folder: &Path, stem: &str) -> Result<Option<PathBuf>, TableError> {
    let paths = tables_named(folder, stem);
    if paths.len() > 1 {
        require_same(&paths.iter().cloned().map(read).collect::<Result<Vec<_>, _>>()?)?;
    }
    Ok(paths.into_iter().next())
}

fn tables_named(folder: &Path, stem: &str) -> Vec<PathBuf> {
    let endings = ["tsv", "txt", "csv", "tsv.gz", "txt.gz", "csv.gz"];
    let paths = endings.iter().map(|ending| folder.join(format!("{stem}.{ending}")));
    paths.filter(|path| is_there(path)).collect()
}

/// Fails unless all `versions` hold the same table, as a file and its compressed copy do.
fn require_same(versions: &[FileContents]) -> Result<(), TableError> {
    let [(path, bytes), others @ ..] = versions else { return Ok(()) };
    for (other, others_bytes) in others {
        let first = TableFile::read(path, bytes.clone())?;
        if !TableFile::read(other, others_bytes.clone()).is_ok_and(|it| it.has_same_cells(&first)) {
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            return Err(TableError::new(other, TableErrorKind::TwoVersions(name)));
        }
    }
    Ok(())
}

fn read(path: PathBuf) -> Result<FileContents, TableError> {
    match text::read_bytes(&path) {
        Ok(bytes) => Ok((path, bytes)),
        Err(error) => Err(TableError::io(&path, &error)),
    }
}

/// Returns whether `path` exists. A broken link or an error counts as existing, so that the file is
/// waited for instead of being ignored.
fn is_there(path: &Path) -> bool {
    !path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// A site's phenotype file and the optional files beside it.
pub struct PhenotypeFiles {
    path: PathBuf,
    memory_dir: PathBuf,
    record: SeenRecord,
    /// What either gateway last accepted. Only a gateway has the key to it.
    accepted: Option<AcceptedRecord>,
    digests: FileDigests,
    /// The last table, and when it was last used.
    cache: Mutex<Option<(Arc<ParsedFiles>, Instant)>>,
}

/// A table, and what it was made from.
struct ParsedFiles {
    /// The digests of the files, the dictionary, the cohort and the withdrawals.
    key: [Digest; 4],
    table: Arc<PhenotypeTable>,
    seen: OnceLock<Arc<Seen>>,
}

/// The hash domain of one file's contents.
const FILE_DOMAIN: &str = "cofit input file";

/// The bytes of the files, as they were at one moment.
struct InputBytes {
    tables: Vec<FileContents>,
    recode: Option<FileContents>,
    digest: Digest,
}

impl PhenotypeFiles {
    /// Describes the phenotype file at `path`. What the site has seen of it is remembered under
    /// `history_dir` and `state_dir`.
    pub fn new(path: &Path, history_dir: &Path, state_dir: &Path) -> Self {
        Self {
            path: path.into(),
            memory_dir: remembered::folder(history_dir),
            record: SeenRecord::new(history_dir, state_dir),
            accepted: None,
            digests: FileDigests::default(),
            cache: Mutex::default(),
        }
    }

    /// Has the files compared with those that the site's other gateway last accepted, and describes them for
    /// that gateway. Both must give the same secret `key`.
    pub fn read_by(self, reader: Reader, key: Digest) -> Self {
        Self { accepted: Some(AcceptedRecord::new(&self.memory_dir, key, reader)), ..self }
    }

    /// Returns the table in the files, without comparing them with what was seen before. `families`
    /// is as in [`GenotypedSamples`].
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read or split into columns, or if its ids are at fault.
    pub fn parse(path: &Path, families: &[String]) -> Result<PhenotypeTable, TableError> {
        let InputBytes { tables, recode, .. } = InputBytes::take(path)?;
        let table = PhenotypeTable::new(tables, recode, families.into())?;
        let table = table.with_dictionary(read_dictionary(path)?)?;
        table.check_ids().map(|()| table)
    }

    /// Returns the table that the files hold now, and remembers whom they list. It parses them
    /// again only if a byte has changed.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read or split into columns, or if two covariate files differ. Unless
    /// the operator has confirmed the files, it also fails if one has gone or seems cut short, as when
    /// it has lost the line of somebody who has not `withdrawn`, or if `recode.txt` names a column that
    /// does not exist.
    pub fn read(
        &self,
        cohort: GenotypedSamples,
        withdrawn: &[bool],
    ) -> Result<Arc<PhenotypeTable>, TableError> {
        self.read_checked(cohort, withdrawn, true)
    }

    /// Checks the files as [`Self::read`] does, but remembers nothing.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::read`] does.
    pub fn inspect(&self, cohort: GenotypedSamples, withdrawn: &[bool]) -> Result<(), TableError> {
        self.read_checked(cohort, withdrawn, false).map(drop)
    }

    fn read_checked(
        &self,
        cohort: GenotypedSamples,
        withdrawn: &[bool],
        remembers: bool,
    ) -> Result<Arc<PhenotypeTable>, TableError> {
        let ParsedFiles { key: [digest, ..], table, seen } = &*self.table(cohort, withdrawn)?;
        if table.check_ids().is_err() {
            // No column can be read, so the scan fails and names the line. Copying never causes this.
            return Ok(table.clone());
        }
        let seen = seen.get_or_init(|| Seen::new(table).into());
        let memory = (self.memory_dir.as_path(), &self.record, self.accepted.as_ref());
        let present = PresentFiles { table, seen, cohort, withdrawn };
        let is_new = whole::check(memory, *digest, present)?;
        if remembers {
            // A crash between the two leaves an older description, with which the files are compared again.
            self.record.save(seen)?;
            self.accepted.iter().try_for_each(|accepted| accepted.save(present))?;
            if is_new {
                whole::remove_confirmation(&self.memory_dir);
            }
        }
        Ok(table.clone())
    }

    /// Returns the files' table.
    ///
    /// Files that have not changed are at most hashed, a piece at a time. The allocator would keep a
    /// buffer of their size for every thread that had read them whole.
    fn table(
        &self,
        cohort: GenotypedSamples,
        withdrawn: &[bool],
    ) -> Result<Arc<ParsedFiles>, TableError> {
        let cache = || self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        let cached = cache().as_mut().map(|(parsed, last_used)| {
            *last_used = Instant::now();
            parsed.clone()
        });
        let flags = Digest::of("cofit withdrawn flags", withdrawn);
        let dictionary = read_dictionary(&self.path)?;
        let entries = Digest::of(FILE_DOMAIN, &dictionary.as_ref().map(|(_, bytes)| bytes));
        let is_current = |parsed: &ParsedFiles| {
            Ok::<_, TableError>(
                parsed.key == [self.tables_digest()?, entries, cohort.digest, flags],
            )
        };
        if let Some(parsed) = cached
            && is_current(&parsed)?
        {
            return Ok(parsed);
        }
        // Many jobs ask at once, and each would otherwise hold its own copy of the files.
        let mut cache = cache();
        if let Some((parsed, _)) = &*cache
            && is_current(parsed)?
        {
            return Ok(parsed.clone());
        }
        let InputBytes { tables, recode, digest } = InputBytes::take(&self.path)?;
        let key = [digest, entries, cohort.digest, flags];
        let parsed = match cache.take().filter(|(cached, _)| cached.key == key) {
            Some((parsed, _)) => parsed,
            None => {
                let table = PhenotypeTable::new(tables, recode, cohort.families.into())?;
                let table =
                    table.with_dictionary(dictionary)?.for_people(cohort.samples, withdrawn);
                Arc::new(ParsedFiles { key, table: table.into(), seen: OnceLock::new() })
            }
        };
        *cache = Some((parsed.clone(), Instant::now()));
        Ok(parsed)
    }

    /// Mends the copies of the record of whom the files list.
    ///
    /// # Errors
    ///
    /// Fails if the one under `history_dir` cannot be written.
    pub fn mend_record(&self) -> Result<(), TableError> {
        self.record.mend()
    }

    /// Has a primary describe for its standby the files that it accepted before it had one.
    ///
    /// # Errors
    ///
    /// Fails if the description cannot be saved.
    pub fn describe_earlier_files(&self) -> Result<(), TableError> {
        self.accepted.iter().try_for_each(|accepted| accepted.begin(&self.record))
    }

    /// Drops the table and the record of whom the files list from memory, so that nothing mends that record.
    pub fn forget_people(&self) {
        self.record.forget();
        *self.cache.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Frees a large table that no scan has used for a while. It never waits.
    pub fn free_idle_table(&self) {
        let Ok(mut cache) = self.cache.try_lock() else { return };
        cache.take_if(|(parsed, last_used)| {
            let bytes: usize = parsed.table.files().iter().map(|file| file.text.len()).sum();
            if Arc::strong_count(&parsed.table) > 1 {
                *last_used = Instant::now();
            }
            bytes > MAX_IDLE_BYTES && last_used.elapsed() > MAX_IDLE_TIME
        });
    }

    /// Returns a digest of all that the columns' values now depend on: the files' contents, and any
    /// formulas and verbatim levels in the dictionary.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read.
    pub fn digest(&self) -> Result<Digest, TableError> {
        let tables = self.tables_digest()?;
        let Some((path, bytes)) = read_dictionary(&self.path)? else { return Ok(tables) };
        let dictionary = Dictionary::read(&path, bytes)?;
        let (formulas, levels) = (&dictionary.formulas, dictionary.verbatim_levels());
        let tables =
            if levels.is_empty() { tables } else { Digest::of("cofit levels", &(tables, levels)) };
        let texts = Vec::from_iter(formulas.iter().map(|(name, formula)| (name, formula.text())));
        Ok(if texts.is_empty() { tables } else { Digest::of("cofit formulas", &(tables, texts)) })
    }

    fn tables_digest(&self) -> Result<Digest, TableError> {
        let digest =
            |path: &PathBuf| self.digests.of(path).map_err(|error| TableError::io(path, &error));
        let (tables, recode) = paths(&self.path);
        let tables = tables.iter().map(digest).collect::<Result<_, _>>()?;
        Ok(combined_digest(tables, recode.as_ref().map(digest).transpose()?))
    }

    /// Returns the path of every file that a scan could read, as far as they can be listed.
    pub fn paths(&self) -> Vec<PathBuf> {
        let (mut all, recode) = paths(&self.path);
        let offsets = crate::offsets::files(cofit_core::durable::folder_of(&self.path));
        all.extend(recode.into_iter().chain(find_beside(&self.path, DICTIONARY_NAME)));
        all.extend(offsets.into_iter().flat_map(|files| files.into_values().flatten()));
        all
    }

    /// Returns a digest of the present contents of all files of offsets that a scan could name.
    ///
    /// # Errors
    ///
    /// Fails if the phenotype file's folder cannot be listed.
    pub fn offsets_digest(&self) -> Result<Digest, TableError> {
        crate::offsets::digest(cofit_core::durable::folder_of(&self.path))
    }

    /// Records the operator's word that the files are whole as they are now, and returns their table.
    /// A running gateway notices this by itself.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::parse`] does, or if the confirmation cannot be saved.
    pub fn confirm(&self) -> Result<PhenotypeTable, TableError> {
        let InputBytes { tables, recode, digest } = InputBytes::take(&self.path)?;
        let table = PhenotypeTable::new(tables, recode, Vec::new())?;
        table.check_ids()?;
        whole::confirm(&self.memory_dir, digest).map(|()| table)
    }
}

/// Returns the paths of a phenotype file and of every covariate file beside it, and that of its
/// `recode.txt`.
fn paths(path: &Path) -> (Vec<PathBuf>, Option<PathBuf>) {
    let covariates = tables_named(cofit_core::durable::folder_of(path), "covariates").into_iter();
    let tables = [path.to_owned()]
        .into_iter()
        .chain(covariates.filter(|other| other.file_name() != path.file_name()));
    (tables.collect(), Some(path.with_file_name("recode.txt")).filter(|path| is_there(path)))
}

/// Reads the dictionary beside the phenotype file at `path`. In a consortium's data folder, where that
/// file is `DATA/sites/SITE/phenotypes.tsv`, the sites may share `DATA/dictionary.tsv` instead.
///
/// It fails if there is none, but a valid one has a name that a spreadsheet gives it.
fn read_dictionary(path: &Path) -> Result<Option<FileContents>, TableError> {
    if let Some(found) = find_beside(path, DICTIONARY_NAME) {
        return read(found).map(Some);
    }
    let names =
        ["dictionary.txt", "dictionary.csv", "dictionary.tsv.txt", "Dictionary.tsv"].into_iter();
    let mut others = names.filter_map(|name| read(find_beside(path, name)?).ok());
    match others.find_map(|(other, bytes)| Dictionary::read(&other, bytes).ok()) {
        Some(other) => Err(TableError::new(&other.path, TableErrorKind::MisnamedDictionary)),
        None => Ok(None),
    }
}

/// Finds a file of the consortium beside the phenotype file at `path`, or else in the data folder above `sites`.
pub fn find_beside(path: &Path, name: &str) -> Option<PathBuf> {
    let sites = path.ancestors().nth(2).filter(|folder| folder.ends_with("sites"));
    let mut paths = [path].into_iter().chain(sites).map(|it| it.with_file_name(name));
    paths.find(|path| is_there(path))
}

fn combined_digest(tables: Vec<Digest>, recode: Option<Digest>) -> Digest {
    Digest::of("cofit input files", &(tables, recode))
}

impl InputBytes {
    fn take(path: &Path) -> Result<Self, TableError> {
        let (tables, recode) = paths(path);
        let mut tables = tables.into_iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let recode = recode.map(read).transpose()?;
        let digest = |(_, bytes): &FileContents| Digest::of_bytes(FILE_DOMAIN, bytes);
        let digest =
            combined_digest(tables.iter().map(digest).collect(), recode.as_ref().map(digest));
        require_same(&tables[1..])?;
        tables.truncate(ROLES.len());
        Ok(Self { tables, recode, digest })
    }
}

impl PhenotypeTable {
    /// Returns the warnings about how the table's lines match `samples`. `withdrawn` has a flag for
    /// each sample, and those who have withdrawn need no line.
    pub fn warnings(&self, samples: &[String], withdrawn: &[bool]) -> Vec<SiteWarning> {
        let matches = self.matches(samples);
        let files = matches.by_file.iter().zip(ROLES);
        files.flat_map(|(matches, role)| matches.warnings(role, withdrawn)).collect()
    }

    /// Returns a warning for each column that scans would fail on. None has a line or a value.
    pub fn code_warnings(&self, samples: &[String]) -> Vec<SiteWarning> {
        let warning =
            |problem| SiteWarning::new("codes", format!("scans fail while {problem}"), "");
        self.value_problems(samples).into_iter().map(warning).collect()
    }
}
