use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use cofit_core::VariantIndex;

use super::chunk::{Chunk, Entry, SpareBuffers, VariantSummary, table_digest};
use super::index::{INDEX, Index, Inventory, Layout, data_path};
use super::locked;
use crate::StoreError;

/// A finished store. Whatever it returns has been checked against the inventory it opened with.
///
/// It keeps no file open, so it sees a repair or a fresh import of the same genotypes at once.
pub struct Store {
    dir: Arc<Path>,
    inventory: Inventory,
    /// With the number of times that it has changed.
    layout: Mutex<(Layout, u64)>,
    spare_buffers: Arc<SpareBuffers>,
}

/// A chunk whose table has been checked.
struct OpenChunk {
    file: File,
    records_offset: u64,
    entries: Vec<Entry>,
}

impl Store {
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let Index { inventory, layout, .. } = Index::read(&dir.join(INDEX))?;
        Ok(Self {
            dir: dir.into(),
            inventory,
            layout: Mutex::new((layout, 0)),
            spare_buffers: Arc::default(),
        })
    }

    pub fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    pub fn summary(&self, chunk: u32) -> Result<Vec<VariantSummary>, StoreError> {
        let open = self.following_imports(|| self.open_chunk(chunk))?;
        let summary = |e: &Entry| VariantSummary {
            present: e.length > 0,
            carriers: e.carriers,
            missing: e.missing,
        };
        Ok(open.entries.iter().map(summary).collect())
    }

    /// Reads the records of the `wanted` variants (in any order) of one chunk, and no others.
    pub fn read(&self, chunk: u32, wanted: &[VariantIndex]) -> Result<Chunk, StoreError> {
        let variants = self.inventory.variants_of(chunk);
        let mut is_wanted = vec![false; variants.len()];
        for &variant in wanted {
            if !variants.contains(&variant) {
                return Err(StoreError::NotRead { variant, chunk });
            }
            is_wanted[(variant - variants.start) as usize] = true;
        }
        self.following_imports(|| self.read_records(chunk, &is_wanted))
    }

    /// Gives back the memory of dropped chunks, which is otherwise kept for the next to be read.
    pub fn free_spare_memory(&self) {
        self.spare_buffers.free();
    }

    /// Reads and checks a whole chunk.
    pub fn check(&self, chunk: u32) -> Result<(), StoreError> {
        self.read(chunk, &self.inventory.variants_of(chunk).collect::<Vec<_>>()).map(drop)
    }

    fn read_records(&self, chunk: u32, is_wanted: &[bool]) -> Result<Chunk, StoreError> {
        let OpenChunk { file, records_offset: mut offset, entries } = self.open_chunk(chunk)?;
        let wanted = entries.iter().zip(is_wanted).filter(|&(_, &wanted)| wanted);
        let length: u64 = wanted.map(|(entry, _)| u64::from(entry.length)).sum();
        // A chunk that a worker imputed has a table of the worker's own making.
        if length > file.metadata().map_err(|error| self.unreadable(chunk, error))?.len() {
            return Err(self.corrupt(chunk, "the data file is cut short".into()));
        }
        let mut bytes = self.spare_buffers.take(length as usize);
        let mut spans = vec![None; entries.len()];
        let mut filled = 0;
        for (slot, entry) in entries.iter().enumerate() {
            if is_wanted[slot] {
                let span = filled..filled + entry.length as usize;
                let record = &mut bytes[span.clone()];
                file.read_exact_at(record, offset).map_err(|e| self.unreadable(chunk, e))?;
                if !entry.matches(record) {
                    return Err(self.corrupt(chunk, format!("record {slot} fails its checksum")));
                }
                filled = span.end;
                spans[slot] = Some(span);
            }
            offset += u64::from(entry.length);
        }
        let people = self.inventory.sample_ids.len() as u32;
        Ok(Chunk {
            store: self.dir.clone(),
            number: chunk,
            people,
            entries,
            spans,
            bytes,
            spare_buffers: self.spare_buffers.clone(),
        })
    }

    fn open_chunk(&self, chunk: u32) -> Result<OpenChunk, StoreError> {
        let not_held = || StoreError::NotHeld { store: self.dir.to_path_buf(), chunk };
        let place = self.inventory.place_of(chunk).ok_or_else(not_held)?;
        let (path, offset) = {
            let (layout, _) = &*locked(&self.layout);
            (data_path(&self.dir, layout.generation), layout.offsets[place])
        };
        let file = File::open(path).map_err(|error| self.unreadable(chunk, error))?;
        let mut table = vec![0; self.inventory.variants_of(chunk).len() * Entry::BYTES];
        file.read_exact_at(&mut table, offset).map_err(|error| self.unreadable(chunk, error))?;
        if table_digest(chunk, self.inventory.sample_ids.len(), &table)
            != self.inventory.chunks[place].1
        {
            return Err(self.corrupt(chunk, "it does not match the index".into()));
        }
        let entries = table.as_chunks().0.iter().map(Entry::parse).collect();
        Ok(OpenChunk { file, records_offset: offset + table.len() as u64, entries })
    }

    /// What looks like damage may be a fresh import that has moved the chunks.
    fn following_imports<T>(
        &self,
        read: impl Fn() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        loop {
            let moves = locked(&self.layout).1;
            let error = match read() {
                Err(error) if error.is_corrupt() => error,
                result => return result,
            };
            // Held while the index is read, so that an older one never replaces a newer.
            let mut layout = locked(&self.layout);
            if layout.1 == moves {
                let Ok(index) = Index::read(&self.dir.join(INDEX)) else { return Err(error) };
                if index.inventory != self.inventory {
                    return Err(StoreError::Replaced(self.dir.to_path_buf()));
                } else if index.layout == layout.0 {
                    return Err(error);
                }
                *layout = (index.layout, moves + 1);
            }
        }
    }

    fn corrupt(&self, chunk: u32, problem: String) -> StoreError {
        StoreError::CorruptChunk { store: self.dir.to_path_buf(), chunk, problem }
    }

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
