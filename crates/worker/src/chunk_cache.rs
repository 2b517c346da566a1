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

/// The chunks that a worker has read recently. It keeps none until it is [resized](Self::resize).
#[derive(Default)]
pub(crate) struct ChunkCache {
    threads: usize,
    max_bytes: usize,
    /// The memory that the cached chunks take.
    bytes: usize,
    /// The cached chunks, with the least recently used first.
    chunks: VecDeque<(PinnedChunk, Arc<Chunk>)>,
}

impl ChunkCache {
    /// Sets the size limit for a worker that holds the designs of `scans` scans, in `design_bytes`, and
    /// has `max_bytes` for those and the cache. Half of the rest is left to the system's page cache.
    ///
    /// A single scan has more chunks in progress than would fit, so the cache is then turned off.
    pub(crate) fn resize(
        &mut self,
        threads: usize,
        scans: usize,
        design_bytes: usize,
        max_bytes: usize,
    ) {
        self.threads = threads;
        self.max_bytes = if scans > 1 { max_bytes.saturating_sub(design_bytes) / 2 } else { 0 };
        self.evict();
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
        if variants < CHUNK_VARIANTS as usize / 4 {
            return;
        }
        self.bytes += chunk.memory_bytes();
        self.chunks.push_back((pinned, chunk.clone()));
        self.evict();
    }

    fn is_larger_than_useful(&self) -> bool {
        self.chunks.len() > MAX_CHUNKS
            || self.bytes > self.threads * USEFUL_BYTES_PER_THREAD
                && self.chunks.len() > self.threads * USEFUL_CHUNKS_PER_THREAD
    }

    fn evict(&mut self) {
        while (self.bytes > self.max_bytes || self.is_larger_than_useful())
            && let Some((_, oldest)) = self.chunks.pop_front()
        {
            self.bytes -= oldest.memory_bytes();
        }
    }
}
