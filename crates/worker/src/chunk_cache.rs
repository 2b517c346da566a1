//! A worker's least-recently-used cache of chunks.
//!
//! Concurrent scans visit the same chunks at about the same time, and each visits them again in its
//! later rounds. The cache lets one read from the store serve all those visits.

use std::collections::VecDeque;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::Chunk;

use super::messages::PinnedChunk;

/// The cache may take this much for each of the worker's threads, however small the chunks are.
/// Tuned by counting how often ten scans read the store: see `journal/shared-pass.md`.
const USEFUL_BYTES_PER_THREAD: usize = 320 << 20;
/// It may also hold this many chunks for each thread, however large they are. Derived: the jobs of a week at full
/// size have up to 27 chunks in progress at each thread, and a smaller cache drops each before its next visit.
const USEFUL_CHUNKS_PER_THREAD: usize = 32;
/// The limit on the number of cached chunks, which matters because a lookup is a linear search.
const MAX_CHUNKS: usize = 1024;

/// The chunks that a worker has read recently.
pub(crate) struct ChunkCache {
    threads: usize,
    max_bytes: usize,
    /// Whether it takes new chunks. A single scan has more chunks in progress than would fit.
    pub is_enabled: bool,
    /// The memory that the cached chunks take.
    bytes: usize,
    /// The cached chunks, with the least recently used first.
    chunks: VecDeque<(PinnedChunk, Arc<Chunk>)>,
}

impl ChunkCache {
    /// Creates the cache of a worker with these `threads`. It takes at most a third of the worker's `budget_bytes`,
    /// since the system's page cache has only what the worker does not take.
    pub(crate) fn new(threads: usize, budget_bytes: usize) -> Self {
        let chunks = VecDeque::new();
        Self { threads, max_bytes: budget_bytes / 3, is_enabled: false, bytes: 0, chunks }
    }

    /// Returns a cached copy of the `pinned` chunk that holds all the `wanted` variants.
    pub(crate) fn get(
        &mut self,
        pinned: PinnedChunk,
        wanted: &[VariantIndex],
    ) -> Option<Arc<Chunk>> {
        let serves = |(other, chunk): &(_, Arc<Chunk>)| {
            *other == pinned && wanted.iter().all(|&variant| chunk.holds(variant))
        };
        let (_, chunk) = self.chunks.remove(self.chunks.iter().rposition(serves)?)?;
        self.chunks.push_back((pinned, chunk.clone()));
        Some(chunk)
    }

    /// Caches a chunk of which `variants` variants were read, unless they are under a quarter of
    /// it. Such small reads serve a few slowly converging variants, and are cheap to repeat.
    pub(crate) fn insert(&mut self, pinned: PinnedChunk, chunk: &Arc<Chunk>, variants: usize) {
        if !self.is_enabled || variants < CHUNK_VARIANTS as usize / 4 {
            return;
        }
        self.bytes += chunk.memory_bytes();
        self.chunks.push_back((pinned, chunk.clone()));
        while self.is_larger_than_useful() && self.evict() {}
    }

    fn is_larger_than_useful(&self) -> bool {
        self.bytes > self.max_bytes
            || self.chunks.len() > MAX_CHUNKS
            || self.bytes > self.threads * USEFUL_BYTES_PER_THREAD
                && self.chunks.len() > self.threads * USEFUL_CHUNKS_PER_THREAD
    }

    /// Drops the least recently used chunk, and returns whether there was one.
    pub(crate) fn evict(&mut self) -> bool {
        self.chunks.pop_front().inspect(|(_, oldest)| self.bytes -= oldest.memory_bytes()).is_some()
    }
}
