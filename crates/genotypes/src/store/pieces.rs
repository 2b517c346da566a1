//! Carries a chunk from one shard to another in pieces.
//!
//! A piece is small enough to stay in the processor's cache and in memory that the allocator uses again. Each
//! whole copy of a large chunk would fault in new pages, which costs more than the copying.

use std::ops::Range;

use cofit_core::{Digest, VariantIndex};
use serde::{Deserialize, Serialize};

use super::chunk::{Chunk, TableEntry, table_digest};
use super::reader::Store;
use crate::StoreError;

/// The records of some adjacent variants, with the table of their chunk.
#[derive(Default, Serialize, Deserialize)]
pub struct ChunkPiece {
    /// The size of all the chunk's records.
    pub chunk_bytes: u64,
    variants: Range<VariantIndex>,
    #[serde(with = "serde_bytes")]
    table: Vec<u8>,
    #[serde(with = "serde_bytes")]
    records: Vec<u8>,
}

impl ChunkPiece {
    /// Makes a piece without records, of a chunk of this size.
    pub fn empty(chunk_bytes: u64) -> Self {
        Self { chunk_bytes, ..Self::default() }
    }
}

impl Store {
    /// Reads and verifies those of some `variants` that are in `chunk`.
    ///
    /// # Errors
    ///
    /// Fails as [`read`](Self::read) does.
    pub fn export_piece(
        &self,
        chunk: u32,
        variants: Range<VariantIndex>,
    ) -> Result<ChunkPiece, StoreError> {
        let all = self.inventory().variants_of(chunk);
        let variants = variants.start.max(all.start)..variants.end.min(all.end);
        let read = self.read(chunk, &Vec::from_iter(variants.clone()))?;
        Ok(ChunkPiece {
            chunk_bytes: read.entries.iter().map(|entry| u64::from(entry.length)).sum(),
            variants,
            table: read.entries.iter().copied().flat_map(TableEntry::to_bytes).collect(),
            records: read.bytes[..read.size_bytes()].to_vec(),
        })
    }

    /// Verifies a piece that another shard of the same genotypes has exported, and adds it to the `earlier` pieces
    /// of its chunk. Nothing is written to the disk.
    ///
    /// # Errors
    ///
    /// Fails unless `piece` has the contents that `digest` stands for.
    pub fn adopt_piece(
        &self,
        (number, digest): (u32, Digest),
        earlier: Option<Chunk>,
        piece: &ChunkPiece,
    ) -> Result<Chunk, StoreError> {
        let damaged = || self.corrupt(number, "another worker's copy of it is damaged".into());
        let samples = self.inventory().sample_ids.len();
        let mut chunk = match earlier {
            Some(chunk) => chunk,
            None if table_digest(number, samples, &piece.table) == digest => {
                self.unread_chunk(number, &piece.table)
            }
            None => return Err(damaged()),
        };
        let (mut start, mut records) = (0, &piece.records[..]);
        for (slot, variant) in chunk.variants().enumerate() {
            let entry = chunk.entries[slot];
            let span = start..start + entry.length as usize;
            start = span.end;
            if piece.variants.contains(&variant) {
                let record = records.split_off(..span.len()).filter(|record| entry.matches(record));
                chunk.bytes[span.clone()].copy_from_slice(record.ok_or_else(damaged)?);
                chunk.spans[slot] = Some(span);
            }
        }
        Ok(chunk)
    }
}
