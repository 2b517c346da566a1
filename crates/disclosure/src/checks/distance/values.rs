//! Keeps the values of the history's columns on disk, for the distance check.
//!
//! The files are a cache: each has a checksum, none is synced, and one that is lost is recomputed
//! from the site's data. They are participant records, and never leave the site.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::{fs, io};

use cofit_core::Digest;

use crate::checks::digest::ColumnDigest;
use crate::checks::history::{HistoryError, io_error};

/// The version of the cache's files, which is part of their directory's name.
const FORMAT: u8 = 1;
const FACTOR_FILE: &str = "factor";

/// One column's values for all of a site's people.
pub(crate) enum Vector {
    /// A column of zeros and ones, with eight people to a byte.
    Bits(Vec<u8>),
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
    /// The files that this process has written or read back whole.
    verified: Mutex<BTreeSet<PathBuf>>,
    /// The lost files that this process has failed to recompute.
    given_up: Mutex<BTreeSet<PathBuf>>,
}

/// The stored values over one list of people, during one job.
pub(crate) struct Values<'a> {
    cache: &'a ValueCache,
    directory: PathBuf,
    pub(crate) people: usize,
    write_error: Mutex<Option<HistoryError>>,
}

impl ValueCache {
    pub(crate) fn new(root: PathBuf) -> Self {
        Self { root, verified: Mutex::default(), given_up: Mutex::default() }
    }

    /// Deletes all values, which a consortium that has changed its policy must not keep.
    pub(crate) fn clear(&self) -> Result<(), HistoryError> {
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
        Ok(Values { cache: self, directory, people, write_error: Mutex::default() })
    }
}

impl Values<'_> {
    /// Returns whether a column's values are stored and intact.
    pub(crate) fn has(&self, digest: ColumnDigest) -> bool {
        let path = self.path(digest);
        let is_verified = self.verified().contains(&path);
        is_verified && path.exists() || self.read(digest).is_ok()
    }

    /// Notes that a column's values are lost, and that the site's files no longer give them.
    pub(crate) fn give_up(&self, digest: ColumnDigest) {
        self.cache.given_up.lock().expect("no thread panicked").insert(self.path(digest));
    }

    /// Returns whether [`Self::give_up`] has been called for a column.
    pub(crate) fn is_given_up(&self, digest: ColumnDigest) -> bool {
        self.cache.given_up.lock().expect("no thread panicked").contains(&self.path(digest))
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
        if let Err(error) = self.write_file(self.path(digest), bytes) {
            *self.write_error.lock().expect("no thread panicked") = Some(error);
        }
    }

    /// Returns an error if a [`Self::write`] has failed since the last call.
    pub(crate) fn check_writes(&self) -> Result<(), HistoryError> {
        self.write_error.lock().expect("no thread panicked").take().map_or(Ok(()), Err)
    }

    pub(crate) fn read(&self, digest: ColumnDigest) -> Result<Vector, HistoryError> {
        if digest == ColumnDigest::ZERO {
            return Ok(Vector::Bits(vec![0; self.people.div_ceil(8)]));
        }
        let bytes = self.read_file(self.path(digest))?;
        Ok(match bytes.len() == self.people.div_ceil(8) {
            true => Vector::Bits(bytes),
            false => {
                Vector::Reals(bytes.as_chunks().0.iter().map(|&x| f64::from_le_bytes(x)).collect())
            }
        })
    }

    /// Deletes the values of all columns but `wanted`.
    pub(crate) fn retain(&self, wanted: &[ColumnDigest]) -> Result<(), HistoryError> {
        let mut wanted: BTreeSet<PathBuf> =
            wanted.iter().map(|&digest| self.path(digest)).collect();
        wanted.insert(self.directory.join(FACTOR_FILE));
        self.verified().retain(|path| wanted.contains(path));
        let mut others = list(&self.directory)?.into_iter().filter(|path| !wanted.contains(path));
        others.try_for_each(|path| fs::remove_file(&path).map_err(io_error(&path)))
    }

    pub(crate) fn read_factor(&self) -> Option<Vec<u8>> {
        self.read_file(self.directory.join(FACTOR_FILE)).ok()
    }

    pub(crate) fn write_factor(&self, bytes: Vec<u8>) -> Result<(), HistoryError> {
        self.write_file(self.directory.join(FACTOR_FILE), bytes)
    }

    fn write_file(&self, path: PathBuf, mut bytes: Vec<u8>) -> Result<(), HistoryError> {
        bytes.extend(checksum(&path, &bytes));
        // The lock keeps two threads that have the same column from writing it at once.
        let mut verified = self.verified();
        fs::write(&path, bytes).map_err(io_error(&path))?;
        verified.insert(path);
        Ok(())
    }

    fn read_file(&self, path: PathBuf) -> Result<Vec<u8>, HistoryError> {
        let checked = fs::read(&path).and_then(|mut bytes| {
            let stored = bytes.split_off(bytes.len().saturating_sub(blake3::OUT_LEN));
            let is_intact = stored == checksum(&path, &bytes);
            is_intact.then_some(bytes).ok_or_else(|| io::Error::other("its checksum is wrong"))
        });
        match checked {
            Ok(_) => self.verified().insert(path.clone()),
            Err(_) => self.verified().remove(&path),
        };
        checked.map_err(io_error(&path))
    }

    fn verified(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.cache.verified.lock().expect("no thread panicked")
    }

    fn path(&self, digest: ColumnDigest) -> PathBuf {
        self.directory.join(format!("{:032x}", u128::from_be_bytes(digest.0)))
    }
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
