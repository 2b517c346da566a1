//! Repairs damaged chunks in place.
//!
//! The same dosages always encode to the same bytes, so a repair overwrites good bytes with
//! themselves and bad bytes with good ones. A concurrent reader therefore never sees anything worse
//! than the original damage, even if the repair crashes.

use std::fs::File;
use std::path::{Path, PathBuf};

use super::chunk::EncodedChunk;
use super::files::{lock, open_for_writing};
use super::index::{INDEX_FILE, StoreIndex, data_path};
use crate::{Store, StoreError};

/// The number of evenly spaced chunks that are checked to tell isolated damage from a lost or
/// truncated file. The value is a judgement and was not tuned.
const MAX_SAMPLED_CHUNKS: usize = 8;

/// Write access to a finished store, for overwriting its damaged chunks.
///
/// It holds the folder's writer lock until it is dropped. Readers are not blocked.
pub struct StoreRepair {
    dir: PathBuf,
    store: Store,
    offsets: Vec<u64>,
    data: File,
    _lock: File,
}

impl StoreRepair {
    /// Opens the store in `dir`, after waiting for any other writer to finish.
    ///
    /// # Errors
    ///
    /// Fails if the index is missing or damaged, or if the folder cannot be written.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let lock = lock(dir)?;
        let layout = StoreIndex::read(&dir.join(INDEX_FILE))?.layout;
        let data = open_for_writing(&data_path(dir, layout.generation))?;
        Ok(Self {
            dir: dir.into(),
            store: Store::open(dir)?,
            offsets: layout.offsets,
            data,
            _lock: lock,
        })
    }

    /// Returns the numbers of the store's chunks, in ascending order.
    pub fn chunks(&self) -> impl Iterator<Item = u32> + Send {
        self.store.inventory().chunks.iter().map(|&(chunk, _)| chunk)
    }

    /// Reads a whole chunk, and returns whether it is damaged.
    ///
    /// # Errors
    ///
    /// Returns any error of [`Store::check`] that does not indicate damage.
    pub fn is_damaged(&self, chunk: u32) -> Result<bool, StoreError> {
        match self.store.check(chunk) {
            Err(error) if error.is_corrupt() => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Returns whether a sample of the other chunks contains a damaged one.
    ///
    /// The sample is the chunk that follows `chunk` in the data file, and a few spread evenly over
    /// the file.
    ///
    /// # Errors
    ///
    /// Fails as [`is_damaged`](Self::is_damaged) does.
    pub fn damage_is_widespread(&self, chunk: u32) -> Result<bool, StoreError> {
        let mut by_offset: Vec<(u64, u32)> =
            self.offsets.iter().copied().zip(self.chunks()).collect();
        by_offset.sort_unstable();
        let next = by_offset.iter().skip_while(|&&(_, other)| other != chunk).take(2);
        let spread = by_offset.iter().rev().step_by(by_offset.len() / MAX_SAMPLED_CHUNKS + 1);
        for &(_, other) in next.chain(spread) {
            if other != chunk && self.is_damaged(other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Overwrites a chunk with `encoded`, if that has the digest which the index records.
    ///
    /// Otherwise it writes nothing and returns `false`.
    ///
    /// # Errors
    ///
    /// Fails if the data file cannot be written.
    pub fn restore(&self, chunk: u32, encoded: &EncodedChunk) -> Result<bool, StoreError> {
        let inventory = self.store.inventory();
        match inventory.position_of(chunk) {
            Some(position) if inventory.chunks[position].1 == encoded.digest(chunk) => {
                encoded
                    .write_at(&self.data, self.offsets[position])
                    .map_err(StoreError::io(&self.dir))?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Flushes the repairs to the disk and releases the lock.
    ///
    /// # Errors
    ///
    /// Fails if the data file or the folder cannot be synced.
    pub fn finish(self) -> Result<(), StoreError> {
        let synced = self.data.sync_data().and_then(|()| File::open(&self.dir)?.sync_all());
        synced.map_err(StoreError::io(&self.dir))
    }
}
