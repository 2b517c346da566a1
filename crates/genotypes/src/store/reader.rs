//! Reads chunks from a finished store, and verifies them against its inventory.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use cofit_core::{Digest, VariantIndex};
use parking_lot::Mutex;

use super::chunk::{Chunk, EncodedChunk, SpareBuffers, TableEntry, VariantSummary, table_digest};
use super::index::{DataLayout, INDEX_FILE, Inventory, StoreIndex, data_path};
use super::rebuilt::RebuiltChunks;
use crate::StoreError;

/// Adjacent records are read by one system call until they reach this size. They are then still in the
/// L2 cache when their checksums are computed.
const MAX_JOINED_READ_BYTES: usize = 128 << 10;

/// A finished store, open for reading.
///
/// All data that it returns has been verified against the inventory that it was opened with. It
/// keeps no file open, so it immediately sees a repair, or a new import of the same genotypes.
pub struct Store {
    pub(super) dir: Arc<Path>,
    inventory: Inventory,
    /// The current layout, and a version number that increases whenever the layout is reloaded.
    layout: Mutex<(DataLayout, u64)>,
    spare_buffers: Arc<SpareBuffers>,
    pub(super) rebuilt: RebuiltChunks,
}

/// A chunk whose table has been read and verified.
pub(super) struct OpenChunk {
    file: File,
    records_offset: u64,
    table: Vec<u8>,
    entries: Vec<TableEntry>,
}

impl Store {
    /// Opens the store in `dir`. This reads the index but none of the chunks.
    ///
    /// # Errors
    ///
    /// Fails if the index is missing, damaged or unreadable.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let StoreIndex { inventory, layout, .. } = StoreIndex::read(&dir.join(INDEX_FILE))?;
        Ok(Self {
            dir: dir.into(),
            inventory,
            layout: Mutex::new((layout, 0)),
            spare_buffers: Arc::default(),
            rebuilt: RebuiltChunks::default(),
        })
    }

    /// Returns the description of the store's contents.
    pub fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// Returns a bound on the stored size of any chunk, or `None` if the data file is gone.
    pub fn largest_chunk_bytes(&self) -> Option<u64> {
        let DataLayout { generation, mut offsets } = self.layout.lock().0.clone();
        offsets.push(data_path(&self.dir, generation).metadata().ok()?.len());
        offsets.sort_unstable();
        offsets.windows(2).map(|pair| pair[1] - pair[0]).max()
    }

    /// Returns the counts for each variant of a chunk. This reads only the chunk's table.
    ///
    /// # Errors
    ///
    /// Fails if the store does not hold the chunk, the table is damaged or unreadable, or the store
    /// has been replaced with other genotypes.
    pub fn summary(&self, chunk: u32) -> Result<Vec<VariantSummary>, StoreError> {
        Ok(self.read(chunk, &[])?.summary())
    }

    /// Reads and verifies the records of the `wanted` variants of one chunk, given in any order.
    ///
    /// # Errors
    ///
    /// Fails as [`summary`](Self::summary) does, and also if a wanted variant is not in the chunk
    /// or its record is damaged.
    pub fn read(&self, chunk: u32, wanted: &[VariantIndex]) -> Result<Chunk, StoreError> {
        let is_wanted = self.flag_variants(chunk, wanted)?;
        self.retry_after_reimport(|| self.read_records(chunk, self.open_chunk(chunk)?, &is_wanted))
    }

    /// Returns whether each of a chunk's variants is `wanted`.
    pub(super) fn flag_variants(
        &self,
        chunk: u32,
        wanted: &[VariantIndex],
    ) -> Result<Vec<bool>, StoreError> {
        let variants = self.inventory.variants_of(chunk);
        let mut is_wanted = vec![false; variants.len()];
        for &variant in wanted {
            if !variants.contains(&variant) {
                return Err(StoreError::NotRead { variant, chunk });
            }
            is_wanted[(variant - variants.start) as usize] = true;
        }
        Ok(is_wanted)
    }

    /// Frees the buffers of dropped chunks, which are otherwise kept for later reads. Returns whether there was any.
    pub fn free_spare_memory(&self) -> bool {
        self.spare_buffers.free()
    }

    /// Reads and verifies every record of a chunk.
    ///
    /// # Errors
    ///
    /// Fails as [`read`](Self::read) does.
    pub fn check(&self, chunk: u32) -> Result<(), StoreError> {
        self.read(chunk, &self.inventory.variants_of(chunk).collect::<Vec<_>>()).map(drop)
    }

    /// Reads and verifies a whole chunk, in the form in which it was encoded.
    ///
    /// # Errors
    ///
    /// Fails as [`read`](Self::read) does.
    pub(crate) fn export(&self, chunk: u32) -> Result<EncodedChunk, StoreError> {
        let mut copy = EncodedChunk::new(self.inventory.sample_ids.len());
        copy.table = self.retry_after_reimport(|| self.open_chunk(chunk))?.table;
        let read = self.read(chunk, &Vec::from_iter(self.inventory.variants_of(chunk)))?;
        copy.records = read.bytes[..read.size_bytes()].to_vec();
        Ok(copy)
    }

    /// Verifies a `copy` of the records that `is_held` accepts, and returns them as if they had been read here.
    /// `table` is that of the whole chunk.
    pub(crate) fn adopt_some(
        &self,
        chunk: u32,
        digest: Digest,
        table: &[u8],
        is_held: impl Fn(VariantIndex) -> bool,
        copy: &EncodedChunk,
    ) -> Option<Chunk> {
        let samples = self.inventory.sample_ids.len();
        if table_digest(chunk, samples, table) != digest {
            return None;
        }
        let entries = Vec::from_iter(table.as_chunks().0.iter().map(TableEntry::parse));
        let (mut spans, mut end) = (vec![None; entries.len()], 0);
        let slots = self.inventory.variants_of(chunk).zip(entries.iter().zip(&mut spans));
        for (_, (entry, span)) in slots.filter(|&(variant, _)| is_held(variant)) {
            let span = span.insert(end..end + entry.length as usize);
            copy.records.get(span.clone()).filter(|record| entry.matches(record))?;
            end = span.end;
        }
        let mut bytes = self.spare_buffers.take(end);
        bytes[..end].copy_from_slice(&copy.records[..end]);
        let (store, spare_buffers) = (self.dir.clone(), self.spare_buffers.clone());
        let sample_count = samples as u32;
        Some(Chunk { store, number: chunk, sample_count, entries, spans, bytes, spare_buffers })
    }

    /// Returns a chunk with this verified `table` and room for all its records, of which it has none yet.
    pub(super) fn unread_chunk(&self, number: u32, table: &[u8]) -> Chunk {
        let entries = Vec::from_iter(table.as_chunks().0.iter().map(TableEntry::parse));
        Chunk {
            store: self.dir.clone(),
            number,
            sample_count: self.inventory.sample_ids.len() as u32,
            spans: vec![None; entries.len()],
            bytes: self.spare_buffers.take(entries.iter().map(|it| it.length as usize).sum()),
            entries,
            spare_buffers: self.spare_buffers.clone(),
        }
    }

    pub(super) fn read_records(
        &self,
        chunk: u32,
        open: OpenChunk,
        is_wanted: &[bool],
    ) -> Result<Chunk, StoreError> {
        let OpenChunk { file, records_offset: mut offset, entries, .. } = open;
        let wanted = entries.iter().zip(is_wanted).filter(|&(_, &wanted)| wanted);
        let length: u64 = wanted.map(|(entry, _)| u64::from(entry.length)).sum();
        // The table of an imputed chunk came from a worker, so its lengths are checked before any
        // memory is allocated for them.
        if length > file.metadata().map_err(|error| self.unreadable(chunk, error))?.len() {
            return Err(self.corrupt(chunk, "the data file is cut short".into()));
        }
        let mut bytes = self.spare_buffers.take(length as usize);
        let mut spans = vec![None; entries.len()];
        let (mut checked, mut filled) = (0, 0);
        for (slot, entry) in entries.iter().enumerate() {
            if is_wanted[slot] {
                let span = checked..checked + entry.length as usize;
                if span.end > filled {
                    for later in (slot..entries.len()).take_while(|&later| is_wanted[later]) {
                        filled += entries[later].length as usize;
                        if filled - checked >= MAX_JOINED_READ_BYTES {
                            break;
                        }
                    }
                    let read = file.read_exact_at(&mut bytes[checked..filled], offset);
                    read.map_err(|error| self.unreadable(chunk, error))?;
                }
                if !entry.matches(&bytes[span.clone()]) {
                    return Err(self.corrupt(chunk, format!("record {slot} fails its checksum")));
                }
                checked = span.end;
                spans[slot] = Some(span);
            }
            offset += u64::from(entry.length);
        }
        let sample_count = self.inventory.sample_ids.len() as u32;
        Ok(Chunk {
            store: self.dir.clone(),
            number: chunk,
            sample_count,
            entries,
            spans,
            bytes,
            spare_buffers: self.spare_buffers.clone(),
        })
    }

    fn open_chunk(&self, chunk: u32) -> Result<OpenChunk, StoreError> {
        let not_held = || StoreError::NotHeld { store: self.dir.to_path_buf(), chunk };
        let position = self.inventory.position_of(chunk).ok_or_else(not_held)?;
        let (path, offset) = {
            let (layout, _) = &*self.layout.lock();
            (data_path(&self.dir, layout.generation), layout.offsets[position])
        };
        let file = File::open(path).map_err(|error| self.unreadable(chunk, error))?;
        self.open_at(chunk, self.inventory.chunks[position].1, file, offset)
    }

    /// Reads the table at `offset` in `file`, and verifies it against `digest`.
    pub(super) fn open_at(
        &self,
        chunk: u32,
        digest: Digest,
        file: File,
        offset: u64,
    ) -> Result<OpenChunk, StoreError> {
        let mut table = vec![0; self.inventory.variants_of(chunk).len() * TableEntry::BYTES];
        file.read_exact_at(&mut table, offset).map_err(|error| self.unreadable(chunk, error))?;
        if table_digest(chunk, self.inventory.sample_ids.len(), &table) != digest {
            return Err(self.corrupt(chunk, "it does not match the index".into()));
        }
        let entries = table.as_chunks().0.iter().map(TableEntry::parse).collect();
        Ok(OpenChunk { file, records_offset: offset + table.len() as u64, table, entries })
    }

    /// Runs `read`, and runs it again if it failed only because a new import has moved the chunks.
    ///
    /// To a reader with the old layout, a move looks like damage.
    fn retry_after_reimport<T>(
        &self,
        read: impl Fn() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        loop {
            let version = self.layout.lock().1;
            let error = match read() {
                Err(error) if error.is_corrupt() => error,
                result => return result,
            };
            // The lock is held while the index is read, so that an older layout never replaces a
            // newer one.
            let mut layout = self.layout.lock();
            if layout.1 == version {
                let Ok(index) = StoreIndex::read(&self.dir.join(INDEX_FILE)) else {
                    return Err(error);
                };
                if index.inventory != self.inventory {
                    return Err(StoreError::Replaced(self.dir.to_path_buf()));
                } else if index.layout == layout.0 {
                    return Err(error);
                }
                *layout = (index.layout, version + 1);
            }
        }
    }

    pub(super) fn corrupt(&self, chunk: u32, problem: String) -> StoreError {
        StoreError::CorruptChunk { store: self.dir.to_path_buf(), chunk, problem }
    }

    /// Classifies an I/O error as damage, which a repair can fix, or as any other failure.
    fn unreadable(&self, chunk: u32, error: io::Error) -> StoreError {
        const EIO: i32 = 5;
        match error.kind() {
            ErrorKind::UnexpectedEof => self.corrupt(chunk, "the data file is cut short".into()),
            ErrorKind::NotFound => self.corrupt(chunk, "the data file is gone".into()),
            _ if error.raw_os_error() == Some(EIO) => self.corrupt(chunk, error.to_string()),
            _ => StoreError::io(&self.dir)(error),
        }
    }
}
