//! Keeps the values of the history's columns on disk, so that new columns can be compared with them.
//!
//! Each file has a checksum, none is synced, and one that is lost is recomputed from the site's data if
//! they still give it. The files are participant records, and never leave the site.
//!
//! Every job uses all sets of people, so columns of zeros and ones also stay in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, RwLock};
use std::{fs, io};

use super::{HistoryError, io_error};
use crate::checks::digest::{ColumnDigest, Digester, Pseudonym};
use crate::checks::distance::KeptFactors;

/// The version of the files, which is part of their directory's name.
const FORMAT: u8 = 1;
/// The file that lists the people's pseudonyms, in the order of the values.
const PEOPLE_FILE: &str = "people";
/// The extension of a column that lacks people who have since left the site's genotypes.
const PARTIAL_EXTENSION: &str = "partial";

/// How much of the real columns one job keeps in memory. Tuned: a small site then reads the widest model's only once.
const KEPT_REAL_BYTES: usize = 8 << 20;
/// It keeps this many of those that it reads often, whatever their size. That holds the usual covariates.
const MIN_KEPT_REALS: usize = 16;
/// A column is read often if it has been read this many times.
const MIN_FREQUENT_READS: usize = 4;

/// The eight people's values in each byte of a [`Vector::Bits`].
static BYTE_VALUES: LazyLock<[[f64; 8]; 256]> = LazyLock::new(|| {
    std::array::from_fn(|byte| std::array::from_fn(|bit| (byte >> bit & 1) as f64))
});

/// Returns the eight people's values in one byte of a [`Vector::Bits`].
#[inline]
pub(crate) fn values_of_byte(byte: u8) -> [f64; 8] {
    BYTE_VALUES[usize::from(byte)]
}

/// One column's values for all of a site's people.
#[derive(Clone)]
pub(crate) enum Vector {
    /// A column of zeros and ones, with eight people to a byte.
    Bits(Arc<[u8]>),
    Reals(Vec<f64>),
}

impl Vector {
    /// Writes the values of `people` to `into`. The range must start at a multiple of eight.
    pub(crate) fn expand(&self, people: Range<usize>, into: &mut [f64]) {
        match self {
            Self::Reals(values) => into.copy_from_slice(&values[people]),
            Self::Bits(bytes) => {
                let (table, bytes) = (&*BYTE_VALUES, &bytes[people.start / 8..]);
                let (whole, rest) = into.as_chunks_mut::<8>();
                whole
                    .iter_mut()
                    .zip(bytes)
                    .for_each(|(eight, &byte)| *eight = table[usize::from(byte)]);
                if let Some(&byte) = bytes.get(whole.len()) {
                    rest.copy_from_slice(&table[usize::from(byte)][..rest.len()]);
                }
            }
        }
    }

    /// Returns the values of the people in the byte with this number. Those beyond the last are zero.
    #[inline]
    pub(crate) fn eight(&self, byte: usize) -> [f64; 8] {
        match self {
            Self::Bits(bytes) => values_of_byte(bytes[byte]),
            Self::Reals(all) => all[8 * byte..].first_chunk().copied().unwrap_or_else(|| {
                std::array::from_fn(|bit| all.get(8 * byte + bit).copied().unwrap_or(0.0))
            }),
        }
    }

    pub(crate) fn as_bits(&self) -> Option<&[u8]> {
        if let Self::Bits(bytes) = self { Some(bytes) } else { None }
    }

    /// Does what [`Self::to_vec`] does, without a copy.
    pub(crate) fn into_vec(self, people: usize) -> Vec<f64> {
        if let Self::Reals(values) = self { values } else { self.to_vec(people) }
    }

    pub(crate) fn to_vec(&self, people: usize) -> Vec<f64> {
        let mut values = vec![0.0; people];
        self.expand(0..people, &mut values);
        values
    }
}

/// The contents of a column's file.
struct StoredColumn {
    /// One value for each person, which is NaN for a missing dosage.
    values: Vec<f64>,
    /// The value that stands for the missing ones. It follows the others in the file, if there are any.
    mean: f64,
}

impl StoredColumn {
    fn encode(values: &[f64], mean: f64) -> Vec<u8> {
        if values.iter().all(|&x| x == 0.0 || x == 1.0) {
            return pack(values.iter().map(|&x| x == 1.0));
        }
        let mean = values.iter().any(|x| x.is_nan()).then_some(&mean);
        values.iter().chain(mean).flat_map(|x| x.to_le_bytes()).collect()
    }

    fn decode(bytes: &[u8], people: usize) -> Self {
        let mut values = match as_bits(bytes, people) {
            Some(bits) => Vector::Bits(bits).to_vec(people),
            None => bytes.as_chunks().0.iter().map(|&x| f64::from_le_bytes(x)).collect(),
        };
        let mean = values.get(people).copied().unwrap_or_default();
        values.resize(people, 0.0);
        Self { values, mean }
    }
}

/// Packs one bit for each person, as [`Vector::Bits`] has them.
pub(crate) fn pack(bits: impl Iterator<Item = bool>) -> Vec<u8> {
    let byte = |eight: &[bool]| eight.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
    Vec::from_iter(bits).chunks(8).map(byte).collect()
}

fn as_bits(bytes: &[u8], people: usize) -> Option<Arc<[u8]>> {
    (bytes.len() == people.div_ceil(8)).then(|| bytes.into())
}

/// The place where a site keeps values, between jobs.
pub(crate) struct ValueCache {
    root: PathBuf,
    memory: Mutex<Memory>,
    factors: KeptFactors,
}

/// What this process knows of the values in one directory.
#[derive(Default)]
struct Memory {
    directory: PathBuf,
    /// The columns whose files it has written or read back whole, with their bits if they are such.
    intact: BTreeMap<ColumnDigest, Option<Arc<[u8]>>>,
}

/// The stored values over one list of people, during one job.
pub(crate) struct Values<'a> {
    cache: &'a ValueCache,
    pub(crate) directory: PathBuf,
    pub(crate) people: usize,
    write_error: Mutex<Option<HistoryError>>,
    /// The first real columns that were read, up to [`KEPT_REAL_BYTES`], and the latest that were read often.
    reals: RwLock<KeptReals>,
}

/// The real columns that one job keeps in memory.
#[derive(Default)]
struct KeptReals {
    values: BTreeMap<ColumnDigest, Vec<f64>>,
    /// Those of them that are kept because they were read often, oldest first.
    frequent: VecDeque<ColumnDigest>,
    /// How often each column has been read from the disk since it was last kept.
    reads: BTreeMap<ColumnDigest, usize>,
}

impl KeptReals {
    /// Notes that a column has been read from the disk, and keeps it if it should be.
    fn offer(&mut self, digest: ColumnDigest, values: &[f64]) {
        let reads = *self.reads.entry(digest).and_modify(|reads| *reads += 1).or_insert(1);
        if (self.values.len() - self.frequent.len() + 1) * size_of_val(values) <= KEPT_REAL_BYTES {
            self.values.insert(digest, values.into());
        } else if reads >= MIN_FREQUENT_READS && !self.values.contains_key(&digest) {
            if self.frequent.len() == MIN_KEPT_REALS {
                self.frequent.pop_front().inspect(|oldest| drop(self.values.remove(oldest)));
            }
            self.reads.remove(&digest);
            self.frequent.push_back(digest);
            self.values.insert(digest, values.into());
        }
    }
}

impl ValueCache {
    /// Finds the values of the history in `directory`.
    pub(crate) fn new(directory: &Path) -> Self {
        let root = directory.join("values");
        Self { root, memory: Mutex::default(), factors: KeptFactors::default() }
    }

    /// Takes over the sets of people that the standard policy kept under another name, up to release 0.3.0.
    fn adopt_earlier_sets(&self) -> Result<(), HistoryError> {
        let earlier = self.root.with_file_name("people");
        let adopted = match (earlier.exists(), self.root.exists()) {
            (false, _) => Ok(()),
            (true, false) => fs::rename(&earlier, &self.root),
            (true, true) => fs::remove_dir_all(&earlier),
        };
        adopted.map_err(io_error(&earlier))
    }

    /// Deletes all values, which a consortium without checks must not keep.
    pub(crate) fn clear(&self) -> Result<(), HistoryError> {
        *self.memory() = Memory::default();
        self.adopt_earlier_sets()?;
        if self.root.exists() {
            fs::remove_dir_all(&self.root).map_err(io_error(&self.root))
        } else {
            Ok(())
        }
    }

    /// Opens the values over the people of `digester`, to which those over any other list are converted.
    pub(crate) fn open(&self, digester: &Digester) -> Result<Values<'_>, HistoryError> {
        self.adopt_earlier_sets()?;
        let directory = self.root.join(format!("v{FORMAT}-{:.32}", digester.people_digest()));
        cofit_core::private_folder::create_dir_all(&directory).map_err(io_error(&directory))?;
        let mut people = vec![Pseudonym::default(); digester.pseudonyms().len()];
        digester.pseudonyms().iter().for_each(|&(pseudonym, at)| people[at] = pseudonym);
        let path = directory.join(PEOPLE_FILE);
        if read_file(&path).is_err() {
            write_file(&path, people.as_flattened().into())?;
        }
        for other in
            list(&self.root)?.into_iter().filter(|other| *other != directory && other.is_dir())
        {
            convert(&other, &directory, &people)?;
            fs::remove_dir_all(&other).map_err(io_error(&other))?;
        }
        let whole = list(&directory)?.into_iter().filter(|path| path.extension().is_none());
        let listed = BTreeSet::from_iter(whole.filter_map(|path| digest_of(&path)));
        let mut memory = self.memory();
        if memory.directory != directory {
            *memory = Memory { directory: directory.clone(), ..Memory::default() };
        }
        memory.intact.retain(|digest, _| listed.contains(digest));
        Ok(Values {
            cache: self,
            directory,
            people: people.len(),
            write_error: Mutex::default(),
            reals: RwLock::default(),
        })
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no thread panicked")
    }
}

impl Values<'_> {
    /// Returns whether a column's values are stored and intact.
    pub(crate) fn has(&self, digest: ColumnDigest) -> bool {
        let is_verified = self.cache.memory().intact.contains_key(&digest);
        is_verified || self.read(digest).is_ok()
    }

    /// Stores a column, with `mean` for its missing values. [`Self::check_writes`] reports failures.
    pub(crate) fn write(&self, digest: ColumnDigest, values: &[f64], mean: f64) {
        if self.has(digest) {
            return;
        }
        let bytes = StoredColumn::encode(values, mean);
        // The lock keeps two threads that have the same column from writing it at once.
        let (bits, mut memory) = (as_bits(&bytes, self.people), self.cache.memory());
        match write_file(&self.path(digest), bytes) {
            Ok(()) => drop(memory.intact.insert(digest, bits)),
            Err(error) => *self.write_error.lock().expect("no thread panicked") = Some(error),
        }
    }

    /// Returns an error if a [`Self::write`] has failed since the last call.
    pub(crate) fn check_writes(&self) -> Result<(), HistoryError> {
        self.write_error.lock().expect("no thread panicked").take().map_or(Ok(()), Err)
    }

    /// Reads a column, with its mean in place of missing dosages.
    pub(crate) fn read(&self, digest: ColumnDigest) -> Result<Vector, HistoryError> {
        if digest == ColumnDigest::ZERO {
            return Ok(Vector::Bits(vec![0; self.people.div_ceil(8)].into()));
        }
        if let Some(values) = self.reals.read().expect("no thread panicked").values.get(&digest) {
            return Ok(Vector::Reals(values.clone()));
        }
        if let Some(Some(bits)) = self.cache.memory().intact.get(&digest) {
            return Ok(Vector::Bits(bits.clone()));
        }
        let bytes = read_file(&self.path(digest));
        let bytes = bytes.inspect_err(|_| drop(self.cache.memory().intact.remove(&digest)))?;
        let bits = as_bits(&bytes, self.people);
        self.cache.memory().intact.insert(digest, bits.clone());
        if let Some(bits) = bits {
            return Ok(Vector::Bits(bits));
        }
        let StoredColumn { values, mean } = StoredColumn::decode(&bytes, self.people);
        let values = Vec::from_iter(values.into_iter().map(|x| if x.is_nan() { mean } else { x }));
        self.reals.write().expect("no thread panicked").offer(digest, &values);
        Ok(Vector::Reals(values))
    }

    /// Reads a column if it has only zeros and ones. One that is known to have other values is not read.
    pub(crate) fn read_bits(&self, digest: ColumnDigest) -> Option<Arc<[u8]>> {
        let known = self.cache.memory().intact.get(&digest).cloned();
        known.unwrap_or_else(|| Some(self.read(digest).ok()?.as_bits()?.into()))
    }

    /// Reads a column as it was written, but for the people who are `left_out` or have left the genotypes.
    /// Its mean follows.
    pub(crate) fn read_without(
        &self,
        digest: ColumnDigest,
        left_out: &[bool],
    ) -> Option<(Vec<f64>, f64)> {
        if digest == ColumnDigest::ZERO {
            return Some((vec![0.0; self.people], 0.0));
        }
        let path = self.path(digest);
        let paths = [path.clone(), path.with_extension(PARTIAL_EXTENSION)];
        let bytes = paths.iter().find_map(|path| read_file(path).ok())?;
        let StoredColumn { values, mean } = StoredColumn::decode(&bytes, self.people);
        let values = values.into_iter().zip(left_out);
        Some((values.map(|(x, &is_out)| if is_out { 0.0 } else { x }).collect(), mean))
    }

    /// Deletes the values of all columns but those that are `wanted`.
    pub(crate) fn retain(
        &self,
        wanted: impl Iterator<Item = ColumnDigest>,
    ) -> Result<(), HistoryError> {
        let wanted = BTreeSet::from_iter(wanted);
        self.cache.memory().intact.retain(|digest, _| wanted.contains(digest));
        let is_unwanted = |path: &PathBuf| digest_of(path).is_some_and(|it| !wanted.contains(&it));
        let mut paths = list(&self.directory)?.into_iter().filter(is_unwanted);
        paths.try_for_each(|path| fs::remove_file(&path).map_err(io_error(&path)))
    }

    /// Returns the factors that the distance check has computed from these values.
    pub(crate) fn factors(&self) -> &KeptFactors {
        &self.cache.factors
    }

    fn path(&self, digest: ColumnDigest) -> PathBuf {
        self.directory.join(format!("{:032x}", u128::from_be_bytes(digest.0)))
    }
}

/// Copies the intact columns in the directory `from` to the directory `to`, whose list is `people`.
fn convert(from: &Path, to: &Path, people: &[Pseudonym]) -> Result<(), HistoryError> {
    let Ok(before) = read_file(&from.join(PEOPLE_FILE)) else { return Ok(()) };
    let before: &[Pseudonym] = before.as_chunks().0;
    let positions = BTreeMap::from_iter(before.iter().zip(0usize..));
    let positions = Vec::from_iter(people.iter().map(|person| positions.get(person)));
    let nonzero = |values: &[f64]| values.iter().filter(|&&x| x != 0.0).count();
    for path in list(from)?.into_iter().filter(|path| digest_of(path).is_some()) {
        let Ok(bytes) = read_file(&path) else { continue };
        let StoredColumn { values, mean } = StoredColumn::decode(&bytes, before.len());
        let kept = Vec::from_iter(positions.iter().map(|at| at.map_or(0.0, |&at| values[at])));
        let mut copy = to.join(path.file_name().unwrap_or_default());
        if nonzero(&kept) < nonzero(&values) {
            copy.set_extension(PARTIAL_EXTENSION);
        }
        write_file(&copy, StoredColumn::encode(&kept, mean))?;
    }
    Ok(())
}

/// Returns the digest of the column whose file is at `path`.
fn digest_of(path: &Path) -> Option<ColumnDigest> {
    let name = path.file_stem()?.to_str().filter(|name| name.len() == 32)?;
    Some(ColumnDigest(u128::from_str_radix(name, 16).ok()?.to_be_bytes()))
}

/// Writes a file that ends in its checksum.
pub(crate) fn write_file(path: &Path, mut bytes: Vec<u8>) -> Result<(), HistoryError> {
    bytes.extend(checksum(path, &bytes));
    fs::write(path, bytes).map_err(io_error(path))
}

/// Reads what [`write_file`] wrote, unless it is damaged.
pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>, HistoryError> {
    let checked = fs::read(path).and_then(|mut bytes| {
        let stored = bytes.split_off(bytes.len().saturating_sub(blake3::OUT_LEN));
        let is_intact = stored == checksum(path, &bytes);
        is_intact.then_some(bytes).ok_or_else(|| io::Error::other("its checksum is wrong"))
    });
    checked.map_err(io_error(path))
}

/// Hashes a file's contents with its name, so that one file cannot stand in for another.
fn checksum(path: &Path, bytes: &[u8]) -> [u8; blake3::OUT_LEN] {
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    blake3::Hasher::new().update(bytes).update(name).finalize().into()
}

fn list(directory: &Path) -> Result<Vec<PathBuf>, HistoryError> {
    let paths =
        fs::read_dir(directory).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    paths.map_err(io_error(directory))
}
