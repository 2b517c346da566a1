//! Writes a new store, with checkpoints from which an interrupted import can resume.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use cofit_core::{Digest, SiteWarning};
use parking_lot::Mutex;

use super::chunk::EncodedChunk;
use super::files::{lock, open_for_writing, remove_all_but};
use super::index::{
    CHECKPOINT_FILE, DataLayout, IMPORTER_VERSION, INDEX_FILE, Inventory, Shard, StoreIndex,
    data_path,
};
use crate::{Dosages, StoreError};

/// The number of bytes after which a resumable writer saves a checkpoint. It limits the work that a
/// power loss can undo, at the cost of one sync. The value was not tuned.
const CHECKPOINT_BYTES: u64 = 2 << 30;

/// Writes a store's chunks in any order, from any number of threads.
///
/// A store that is already in the folder stays readable until [`finish`](Self::finish) replaces it.
pub struct StoreWriter {
    dir: PathBuf,
    /// The new store's inventory, without its chunks and warnings.
    inventory: Inventory,
    shard: Shard,
    source: Option<Digest>,
    generation: u64,
    data: File,
    written: Mutex<WrittenChunks>,
    /// Lets one thread at a time save a checkpoint.
    checkpointing: Mutex<()>,
    /// Buffers for reuse, since the page faults of a new one cost as much as encoding a chunk.
    spare_chunks: Mutex<Vec<EncodedChunk>>,
    _lock: File,
}

/// The chunks that the data file holds so far.
#[derive(Default)]
struct WrittenChunks {
    /// Each chunk's offset and digest.
    chunks: BTreeMap<u32, (u64, Digest)>,
    /// The chunks that a resumed writer must write again.
    not_checkpointed: BTreeSet<u32>,
    /// The offset at which the next chunk will be written.
    end: u64,
    /// The number of bytes written since the last automatic checkpoint.
    unsaved_bytes: u64,
    /// The warnings so far, which are checkpointed with the chunks that raised them.
    warnings: Vec<SiteWarning>,
}

impl StoreWriter {
    /// Starts an empty store for the variant list with the digest `list` and the length `variants`.
    ///
    /// It waits while another writer holds the folder's lock.
    ///
    /// # Errors
    ///
    /// Fails if the folder cannot be created, read or written.
    pub fn create(
        dir: &Path,
        list: Digest,
        variants: u32,
        sample_ids: Vec<String>,
        shard: Shard,
    ) -> Result<Self, StoreError> {
        Self::start(dir, Inventory::empty(list, variants, sample_ids), shard, None)
    }

    /// Starts a store as [`create`](Self::create) does, but keeps the chunks that an earlier writer
    /// with the same arguments saved, whether or not it finished.
    ///
    /// `source` must be a digest of everything else that the dosages depend on.
    ///
    /// # Errors
    ///
    /// Fails if the folder cannot be created, read or written.
    pub fn resume(
        dir: &Path,
        list: Digest,
        variants: u32,
        sample_ids: Vec<String>,
        shard: Shard,
        source: Digest,
    ) -> Result<Self, StoreError> {
        let source =
            Digest::of("cofit store source", &(source, list, variants, &sample_ids, shard));
        Self::start(dir, Inventory::empty(list, variants, sample_ids), shard, Some(source))
    }

    fn start(
        dir: &Path,
        inventory: Inventory,
        shard: Shard,
        source: Option<Digest>,
    ) -> Result<Self, StoreError> {
        let lock = lock(dir)?;
        let finished = match StoreIndex::read(&dir.join(INDEX_FILE)) {
            Err(StoreError::Unfinished(_) | StoreError::CorruptIndex(_)) => None,
            index => Some(index?),
        };
        let live = finished.as_ref().map(|index| index.layout.generation);
        let earlier =
            StoreIndex::read(&dir.join(CHECKPOINT_FILE)).ok().into_iter().chain(finished).find(
                |index| {
                    source.is_some()
                        && index.source == source
                        && index.inventory.importer_version == IMPORTER_VERSION
                        && data_path(dir, index.layout.generation).exists()
                },
            );
        let mut written = WrittenChunks::default();
        let generation = match earlier {
            Some(StoreIndex { inventory, layout, .. }) => {
                written.warnings = inventory.warnings;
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

    /// Sets the samples' [FIDs](Inventory::family_ids).
    pub fn with_family_ids(mut self, family_ids: Vec<String>) -> Self {
        self.inventory.family_ids = family_ids;
        self
    }

    /// Records the [panel models](Inventory::panel_models) from which the dosages were imputed.
    pub fn with_panel_models(mut self, models: BTreeSet<String>) -> Self {
        self.inventory.panel_models = models.into_iter().collect();
        self
    }

    /// Keeps a warning with the store, from where it reaches every scan that it concerns.
    pub fn warn(&self, warning: SiteWarning) {
        warning.add_to(&mut self.written.lock().warnings);
    }

    /// Leaves a chunk out of every checkpoint, so that a resumed writer lacks it. Call this before
    /// the chunk is written.
    pub(crate) fn keep_out_of_checkpoints(&self, chunk: u32) {
        self.written.lock().not_checkpointed.insert(chunk);
    }

    /// Returns the shard's chunks that have not been written yet, in ascending order.
    pub fn missing_chunks(&self) -> Vec<u32> {
        let written = self.written.lock();
        let chunks = self.shard.chunks(self.inventory.variants);
        chunks.filter(|chunk| !written.chunks.contains_key(chunk)).collect()
    }

    /// Encodes and writes a chunk, given all its variants in order, with `None` for each that the
    /// site lacks.
    ///
    /// Each variant is encoded as it arrives, so a lazy iterator needs only one in memory.
    ///
    /// # Errors
    ///
    /// Fails as [`EncodedChunk::push`] and [`put_encoded`](Self::put_encoded) do.
    pub fn put_chunk<V: Borrow<Option<Dosages>>>(
        &self,
        chunk: u32,
        variants: impl IntoIterator<Item = V>,
    ) -> Result<(), StoreError> {
        let spare = self.spare_chunks.lock().pop();
        let mut encoded =
            spare.unwrap_or_else(|| EncodedChunk::new(self.inventory.sample_ids.len()));
        encoded.clear();
        encoded.push_all(variants).map_err(|why| self.invalid(format!("chunk {chunk}, {why}")))?;
        self.put_encoded(chunk, &encoded)?;
        self.spare_chunks.lock().push(encoded);
        Ok(())
    }

    /// Writes a chunk that is already encoded.
    ///
    /// # Errors
    ///
    /// Fails if the chunk is not in the shard or has the wrong number of variants, or if the write
    /// fails.
    pub fn put_encoded(&self, chunk: u32, encoded: &EncodedChunk) -> Result<(), StoreError> {
        let (given, expected) = (encoded.variants(), self.inventory.variants_of(chunk).len());
        if !self.shard.holds(chunk) || expected == 0 {
            return Err(StoreError::NotHeld { store: self.dir.clone(), chunk });
        } else if given != expected {
            return Err(self.invalid(format!("chunk {chunk} has {expected} variants, not {given}")));
        }
        let length = encoded.size_bytes();
        let offset = {
            let mut written = self.written.lock();
            written.end += length;
            written.end - length
        };
        encoded.write_at(&self.data, offset).map_err(StoreError::io(&self.dir))?;
        let digest = encoded.digest(chunk);
        let mut written = self.written.lock();
        written.chunks.insert(chunk, (offset, digest));
        written.unsaved_bytes += length;
        if self.source.is_some() && written.unsaved_bytes >= CHECKPOINT_BYTES {
            written.unsaved_bytes = 0;
            drop(written);
            self.checkpoint()?;
        }
        Ok(())
    }

    /// Saves the chunks written so far for [`resume`](Self::resume).
    ///
    /// A resumable writer also does this by itself at intervals.
    ///
    /// # Errors
    ///
    /// Fails if the data file cannot be synced or the checkpoint cannot be written.
    pub fn checkpoint(&self) -> Result<(), StoreError> {
        let _guard = self.checkpointing.lock();
        self.save_index(CHECKPOINT_FILE)
    }

    /// Makes the new store durable, and atomically replaces any older store in the folder.
    ///
    /// # Errors
    ///
    /// Fails if a chunk of the shard has not been written, or on an I/O error.
    pub fn finish(self) -> Result<(), StoreError> {
        if let Some(chunk) = self.missing_chunks().first() {
            return Err(self.invalid(format!("chunk {chunk} was never written")));
        }
        self.save_index(INDEX_FILE)?;
        // The parent is synced too, because the store's folder may itself be new.
        File::open(self.dir.join(".."))
            .and_then(|parent| parent.sync_all())
            .map_err(StoreError::io(&self.dir))?;
        remove_all_but(&self.dir, Some(self.generation))
    }

    fn save_index(&self, name: &str) -> Result<(), StoreError> {
        // The list is copied before the sync, so that the index names only chunks that are on the
        // disk.
        let written = self.written.lock();
        let (chunks, offsets) = (written.chunks.iter())
            .filter(|(chunk, _)| name == INDEX_FILE || !written.not_checkpointed.contains(chunk))
            .map(|(&chunk, &(at, digest))| ((chunk, digest), at))
            .unzip();
        drop(written);
        self.data.sync_data().map_err(StoreError::io(&self.dir))?;
        let warnings = self.written.lock().warnings.clone();
        let inventory = Inventory { chunks, warnings, ..self.inventory.clone() };
        let layout = DataLayout { generation: self.generation, offsets };
        StoreIndex { inventory, layout, source: self.source }.write(&self.dir.join(name))
    }

    fn invalid(&self, problem: String) -> StoreError {
        StoreError::Invalid { store: self.dir.clone(), problem }
    }
}
