use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use cofit_core::Digest;

use super::chunk::EncodedChunk;
use super::files::{lock, open_for_writing, remove_all_but};
use super::index::{INDEX, Index, Inventory, Layout, PROGRESS, Shard, data_path};
use super::locked;
use crate::{Dosages, StoreError};

/// The most that a power cut can cost a resumable writer.
const CHECKPOINT_BYTES: u64 = 2 << 30;

/// Writes a store's chunks in any order, from any number of threads.
///
/// A store that is already in the folder stays readable until [`finish`](Self::finish) replaces it.
pub struct StoreWriter {
    dir: PathBuf,
    /// Without its chunks.
    inventory: Inventory,
    shard: Shard,
    source: Option<Digest>,
    generation: u64,
    data: File,
    written: Mutex<Written>,
    checkpointing: Mutex<()>,
    /// Fresh pages for every chunk would cost as much as encoding it.
    spare_chunks: Mutex<Vec<EncodedChunk>>,
    _lock: File,
}

#[derive(Default)]
struct Written {
    chunks: BTreeMap<u32, (u64, Digest)>,
    end: u64,
    unsaved_bytes: u64,
}

impl StoreWriter {
    /// Starts from nothing. Waits while another writer has the folder.
    pub fn create(
        dir: &Path,
        list: Digest,
        variants: u32,
        people: Vec<String>,
        shard: Shard,
    ) -> Result<Self, StoreError> {
        Self::start(
            dir,
            Inventory { list, variants, sample_ids: people, chunks: Vec::new() },
            shard,
            None,
        )
    }

    /// Like `create`, but keeps the chunks that an earlier writer saved, finished or not, if it
    /// had the same arguments. `source` must cover all else that the dosages depend on.
    pub fn resume(
        dir: &Path,
        list: Digest,
        variants: u32,
        people: Vec<String>,
        shard: Shard,
        source: Digest,
    ) -> Result<Self, StoreError> {
        let source = Digest::of("cofit store source", &(source, list, variants, &people, shard));
        Self::start(
            dir,
            Inventory { list, variants, sample_ids: people, chunks: Vec::new() },
            shard,
            Some(source),
        )
    }

    fn start(
        dir: &Path,
        inventory: Inventory,
        shard: Shard,
        source: Option<Digest>,
    ) -> Result<Self, StoreError> {
        let lock = lock(dir)?;
        let finished = match Index::read(&dir.join(INDEX)) {
            Err(StoreError::Unfinished(_) | StoreError::CorruptIndex(_)) => None,
            index => Some(index?),
        };
        let live = finished.as_ref().map(|index| index.layout.generation);
        let earlier =
            Index::read(&dir.join(PROGRESS)).ok().into_iter().chain(finished).find(|index| {
                source.is_some()
                    && index.source == source
                    && data_path(dir, index.layout.generation).exists()
            });
        let mut written = Written::default();
        let generation = match earlier {
            Some(Index { inventory, layout, .. }) => {
                let chunks = inventory.chunks.into_iter().zip(layout.offsets);
                written.chunks =
                    chunks.map(|((chunk, digest), at)| (chunk, (at, digest))).collect();
                layout.generation
            }
            None => {
                remove_all_but(dir, live)?;
                live.map_or(0, |generation| generation.wrapping_add(1))
            }
        };
        let path = data_path(dir, generation);
        let data = open_for_writing(&path)?;
        written.end = data.metadata().map_err(StoreError::io(&path))?.len();
        Ok(Self {
            dir: dir.into(),
            inventory,
            shard,
            source,
            generation,
            data,
            written: Mutex::new(written),
            checkpointing: Mutex::default(),
            spare_chunks: Mutex::default(),
            _lock: lock,
        })
    }

    /// The shard's chunks that are still to be put, ascending.
    pub fn missing_chunks(&self) -> Vec<u32> {
        let written = locked(&self.written);
        let chunks = self.shard.chunks(self.inventory.variants);
        chunks.filter(|chunk| !written.chunks.contains_key(chunk)).collect()
    }

    /// Takes every variant of the chunk in order, with `None` for those that the site lacks.
    /// Each is encoded as it comes, so a lazy iterator keeps only one in memory.
    pub fn put_chunk<V: Borrow<Option<Dosages>>>(
        &self,
        chunk: u32,
        variants: impl IntoIterator<Item = V>,
    ) -> Result<(), StoreError> {
        let spare = locked(&self.spare_chunks).pop();
        let mut encoded =
            spare.unwrap_or_else(|| EncodedChunk::new(self.inventory.sample_ids.len()));
        encoded.clear();
        encoded.push_all(variants).map_err(|why| self.invalid(format!("chunk {chunk}, {why}")))?;
        self.put_encoded(chunk, &encoded)?;
        locked(&self.spare_chunks).push(encoded);
        Ok(())
    }

    pub fn put_encoded(&self, chunk: u32, encoded: &EncodedChunk) -> Result<(), StoreError> {
        let (given, expected) = (encoded.variants(), self.inventory.variants_of(chunk).len());
        if !self.shard.holds(chunk) || expected == 0 {
            return Err(StoreError::NotHeld { store: self.dir.clone(), chunk });
        } else if given != expected {
            return Err(self.invalid(format!("chunk {chunk} has {expected} variants, not {given}")));
        }
        let length = encoded.size_bytes();
        let offset = {
            let mut written = locked(&self.written);
            written.end += length;
            written.end - length
        };
        encoded.write_at(&self.data, offset).map_err(StoreError::io(&self.dir))?;
        let digest = encoded.digest(chunk);
        let mut written = locked(&self.written);
        written.chunks.insert(chunk, (offset, digest));
        written.unsaved_bytes += length;
        if self.source.is_some() && written.unsaved_bytes >= CHECKPOINT_BYTES {
            written.unsaved_bytes = 0;
            drop(written);
            self.checkpoint()?;
        }
        Ok(())
    }

    /// Saves the chunks put so far for [`resume`](Self::resume). This also happens by itself.
    pub fn checkpoint(&self) -> Result<(), StoreError> {
        let _alone = locked(&self.checkpointing);
        self.save_index(PROGRESS)
    }

    /// Makes the store whole and durable, in one step.
    pub fn finish(self) -> Result<(), StoreError> {
        if let Some(chunk) = self.missing_chunks().first() {
            return Err(self.invalid(format!("chunk {chunk} was never written")));
        }
        self.save_index(INDEX)?;
        // The folder itself may be new.
        File::open(self.dir.join(".."))
            .and_then(|parent| parent.sync_all())
            .map_err(StoreError::io(&self.dir))?;
        remove_all_but(&self.dir, Some(self.generation))
    }

    fn save_index(&self, name: &str) -> Result<(), StoreError> {
        // Taken before the sync, so that the index names only what the disk has.
        let (chunks, offsets) = locked(&self.written)
            .chunks
            .iter()
            .map(|(&chunk, &(at, digest))| ((chunk, digest), at))
            .unzip();
        self.data.sync_data().map_err(StoreError::io(&self.dir))?;
        let inventory = Inventory { chunks, ..self.inventory.clone() };
        let layout = Layout { generation: self.generation, offsets };
        Index { inventory, layout, source: self.source }.write(&self.dir.join(name))
    }

    fn invalid(&self, problem: String) -> StoreError {
        StoreError::Invalid { store: self.dir.clone(), problem }
    }
}
