//! Keeps the values of the history's columns on disk, for the distance check.
//!
//! The files are a cache: each has a checksum, none is synced, and one that is lost is recomputed
//! from the site's data. They are participant records, and never leave the site.
//!
//! Every job uses all sets of people and the factor, so those also stay in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use cofit_core::Digest;

use super::factor::Factor;
use crate::checks::digest::ColumnDigest;
use crate::checks::history::{HistoryError, io_error};
use crate::checks::messages::{decode, encode};

/// The version of the cache's files, which is part of their directory's name.
const FORMAT: u8 = 1;
const FACTOR_FILE: &str = "factor";
/// The factor is saved again once it has grown by one part in this many. Its size is quadratic in its
/// columns, and a restart only has to compute the unsaved ones.
const UNSAVED_PARTS: usize = 16;

/// One column's values for all of a site's people.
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
                for (eight, byte) in into.chunks_mut(8).zip(&bytes[people.start / 8..]) {
                    eight
                        .iter_mut()
                        .enumerate()
                        .for_each(|(bit, x)| *x = f64::from(byte >> bit & 1));
                }
            }
        }
    }

    pub(crate) fn as_bits(&self) -> Option<&[u8]> {
        if let Self::Bits(bytes) = self { Some(bytes) } else { None }
    }

    pub(crate) fn to_vec(&self, people: usize) -> Vec<f64> {
        let mut values = vec![0.0; people];
        self.expand(0..people, &mut values);
        values
    }
}

/// The place where a site keeps values, between jobs.
pub(crate) struct ValueCache {
    root: PathBuf,
    memory: Mutex<Memory>,
}

/// What this process knows of the values in one directory.
#[derive(Default)]
struct Memory {
    directory: PathBuf,
    /// The columns whose files it has written or read back whole, with their bits if they are such.
    intact: BTreeMap<ColumnDigest, Option<Arc<[u8]>>>,
    /// The lost columns that it has failed to recompute.
    given_up: BTreeSet<ColumnDigest>,
    factor: Option<KeptFactor>,
}

/// The factor of some columns, of which the first `saved` are those of the factor on disk.
#[derive(Default)]
struct KeptFactor {
    digests: Vec<ColumnDigest>,
    factor: Arc<Factor>,
    saved: usize,
}

/// The stored values over one list of people, during one job.
pub(crate) struct Values<'a> {
    cache: &'a ValueCache,
    directory: PathBuf,
    /// The columns that had a file when the job began.
    listed: BTreeSet<ColumnDigest>,
    pub(crate) people: usize,
    write_error: Mutex<Option<HistoryError>>,
}

impl ValueCache {
    pub(crate) fn new(root: PathBuf) -> Self {
        Self { root, memory: Mutex::default() }
    }

    /// Deletes all values, which a consortium that has changed its policy must not keep.
    pub(crate) fn clear(&self) -> Result<(), HistoryError> {
        *self.memory() = Memory::default();
        if self.root.exists() {
            fs::remove_dir_all(&self.root).map_err(io_error(&self.root))
        } else {
            Ok(())
        }
    }

    /// Opens the values over the given list of people, and deletes those over any other.
    pub(crate) fn open(
        &self,
        people_digest: Digest,
        people: usize,
    ) -> Result<Values<'_>, HistoryError> {
        let directory = self.root.join(format!("v{FORMAT}-{people_digest:.32}"));
        fs::create_dir_all(&directory).map_err(io_error(&directory))?;
        for other in list(&self.root)?.into_iter().filter(|other| *other != directory) {
            fs::remove_dir_all(&other).map_err(io_error(&other))?;
        }
        let mut listed = BTreeSet::new();
        for path in list(&directory)? {
            match digest_of(&path) {
                Some(digest) => drop(listed.insert(digest)),
                None if path.ends_with(FACTOR_FILE) => {}
                None => fs::remove_file(&path).map_err(io_error(&path))?,
            }
        }
        let mut memory = self.memory();
        if memory.directory != directory {
            *memory = Memory { directory: directory.clone(), ..Memory::default() };
        }
        memory.intact.retain(|digest, _| listed.contains(digest));
        Ok(Values { cache: self, directory, listed, people, write_error: Mutex::default() })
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

    /// Notes that a column's values are lost, and that the site's files no longer give them.
    pub(crate) fn give_up(&self, digest: ColumnDigest) {
        self.cache.memory().given_up.insert(digest);
    }

    /// Returns whether [`Self::give_up`] has been called for a column.
    pub(crate) fn is_given_up(&self, digest: ColumnDigest) -> bool {
        self.cache.memory().given_up.contains(&digest)
    }

    /// Stores a column, with `mean` for its missing values. [`Self::check_writes`] reports failures.
    pub(crate) fn write(&self, digest: ColumnDigest, values: &[f64], mean: f64) {
        if self.has(digest) {
            return;
        }
        let bytes: Vec<u8> = if values.iter().all(|&x| x == 0.0 || x == 1.0) {
            let pack = |eight: &[f64]| eight.iter().rev().fold(0, |byte, &x| byte << 1 | x as u8);
            values.chunks(8).map(pack).collect()
        } else {
            values.iter().flat_map(|&x| if x.is_nan() { mean } else { x }.to_le_bytes()).collect()
        };
        // The lock keeps two threads that have the same column from writing it at once.
        let (bits, mut memory) = (self.as_bits(&bytes), self.cache.memory());
        match write_file(&self.path(digest), bytes) {
            Ok(()) => drop(memory.intact.insert(digest, bits)),
            Err(error) => *self.write_error.lock().expect("no thread panicked") = Some(error),
        }
    }

    /// Returns an error if a [`Self::write`] has failed since the last call.
    pub(crate) fn check_writes(&self) -> Result<(), HistoryError> {
        self.write_error.lock().expect("no thread panicked").take().map_or(Ok(()), Err)
    }

    pub(crate) fn read(&self, digest: ColumnDigest) -> Result<Vector, HistoryError> {
        if digest == ColumnDigest::ZERO {
            return Ok(Vector::Bits(vec![0; self.people.div_ceil(8)].into()));
        }
        if let Some(Some(bits)) = self.cache.memory().intact.get(&digest) {
            return Ok(Vector::Bits(bits.clone()));
        }
        let bytes = read_file(&self.path(digest));
        let bytes = bytes.inspect_err(|_| drop(self.cache.memory().intact.remove(&digest)))?;
        let bits = self.as_bits(&bytes);
        self.cache.memory().intact.insert(digest, bits.clone());
        let reals = || bytes.as_chunks().0.iter().map(|&x| f64::from_le_bytes(x)).collect();
        Ok(bits.map_or_else(|| Vector::Reals(reals()), Vector::Bits))
    }

    fn as_bits(&self, bytes: &[u8]) -> Option<Arc<[u8]>> {
        (bytes.len() == self.people.div_ceil(8)).then(|| bytes.into())
    }

    /// Deletes the values of all columns but those that are wanted.
    pub(crate) fn retain(
        &self,
        is_wanted: impl Fn(&ColumnDigest) -> bool,
    ) -> Result<(), HistoryError> {
        let mut memory = self.cache.memory();
        let known = memory.intact.extract_if(.., |digest, _| !is_wanted(digest)).map(|it| it.0);
        let listed = self.listed.iter().copied().filter(|digest| !is_wanted(digest));
        let mut paths = known.chain(listed).map(|it| self.path(it)).filter(|path| path.exists());
        paths.try_for_each(|path| fs::remove_file(&path).map_err(io_error(&path)))
    }

    /// Returns the factor of these columns. The last one is reused as far as its columns are the same.
    pub(super) fn factor(&self, digests: &[ColumnDigest]) -> Result<Arc<Factor>, HistoryError> {
        let (path, kept) = (self.directory.join(FACTOR_FILE), self.cache.memory().factor.take());
        let load = || {
            let (digests, factor): (Vec<_>, Factor) = decode(&read_file(&path).ok()?)?;
            Some(KeptFactor { saved: digests.len(), digests, factor: factor.into() })
        };
        let KeptFactor { digests: before, factor, mut saved } =
            kept.or_else(load).unwrap_or_default();
        let common = before.iter().zip(digests).take_while(|(a, b)| a == b).count();
        let mut factor = Arc::unwrap_or_clone(factor);
        factor.truncate(common);
        factor.extend(digests.len(), self.people, &|position| self.read(digests[position]))?;
        // Nothing of a column that has left the history may stay on the disk.
        if common < saved || digests.len() > saved + saved / UNSAVED_PARTS {
            write_file(&path, encode(&(digests, &factor)))?;
            saved = digests.len();
        }
        let kept = KeptFactor { digests: digests.into(), factor: factor.into(), saved };
        Ok(self.cache.memory().factor.insert(kept).factor.clone())
    }

    pub(super) fn erase_factor(&self) -> Result<(), HistoryError> {
        self.cache.memory().factor = None;
        write_file(&self.directory.join(FACTOR_FILE), Vec::new())
    }

    fn path(&self, digest: ColumnDigest) -> PathBuf {
        self.directory.join(format!("{:032x}", u128::from_be_bytes(digest.0)))
    }
}

/// Returns the digest of the column whose file is at `path`.
fn digest_of(path: &Path) -> Option<ColumnDigest> {
    let name = path.file_name()?.to_str().filter(|name| name.len() == 32)?;
    Some(ColumnDigest(u128::from_str_radix(name, 16).ok()?.to_be_bytes()))
}

fn write_file(path: &Path, mut bytes: Vec<u8>) -> Result<(), HistoryError> {
    bytes.extend(checksum(path, &bytes));
    fs::write(path, bytes).map_err(io_error(path))
}

fn read_file(path: &Path) -> Result<Vec<u8>, HistoryError> {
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
