//! Repairs chunks where they lie.
//!
//! The same dosages always give the same bytes, so a repair overwrites good bytes with themselves
//! and bad ones with good. No reader can see anything worse than the damage, even after a crash.

use std::fs::File;
use std::path::{Path, PathBuf};

use super::chunk::EncodedChunk;
use super::files::{lock, open_for_writing};
use super::index::{INDEX, Index, data_path};
use crate::{Store, StoreError};

/// How many other chunks are looked at, to tell a flipped bit from a lost file.
const PROBES: usize = 8;

pub struct StoreRepair {
    dir: PathBuf,
    store: Store,
    offsets: Vec<u64>,
    data: File,
    _lock: File,
}

impl StoreRepair {
    /// Waits for any other writer.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let lock = lock(dir)?;
        let layout = Index::read(&dir.join(INDEX))?.layout;
        let data = open_for_writing(&data_path(dir, layout.generation))?;
        Ok(Self {
            dir: dir.into(),
            store: Store::open(dir)?,
            offsets: layout.offsets,
            data,
            _lock: lock,
        })
    }

    pub fn chunks(&self) -> impl Iterator<Item = u32> + Send {
        self.store.inventory().chunks.iter().map(|&(chunk, _)| chunk)
    }

    pub fn is_damaged(&self, chunk: u32) -> Result<bool, StoreError> {
        match self.store.check(chunk) {
            Err(error) if error.is_corrupt() => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Looks at the chunks that follow this one in the data file, and at some spread over all of it.
    pub fn damage_is_widespread(&self, chunk: u32) -> Result<bool, StoreError> {
        let mut by_offset: Vec<(u64, u32)> =
            self.offsets.iter().copied().zip(self.chunks()).collect();
        by_offset.sort_unstable();
        let next = by_offset.iter().skip_while(|&&(_, other)| other != chunk).take(2);
        let spread = by_offset.iter().rev().step_by(by_offset.len() / PROBES + 1);
        for &(_, other) in next.chain(spread) {
            if other != chunk && self.is_damaged(other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes nothing and gives `false` unless these are the bytes that the index pins.
    pub fn restore(&self, chunk: u32, encoded: &EncodedChunk) -> Result<bool, StoreError> {
        let inventory = self.store.inventory();
        match inventory.place_of(chunk) {
            Some(place) if inventory.chunks[place].1 == encoded.digest(chunk) => {
                encoded
                    .write_at(&self.data, self.offsets[place])
                    .map_err(StoreError::io(&self.dir))?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    pub fn finish(self) -> Result<(), StoreError> {
        let synced = self.data.sync_data().and_then(|()| File::open(&self.dir)?.sync_all());
        synced.map_err(StoreError::io(&self.dir))
    }
}
