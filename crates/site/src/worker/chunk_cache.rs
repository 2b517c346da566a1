//! The chunks that a worker has lately read, for the other scans of a pass and their later rounds.

use std::collections::VecDeque;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_genotypes::Chunk;

/// Several scans have about four batches under way, which this holds for 300,000 people.
const BYTES_PER_THREAD: usize = 320 << 20;
/// With the designs, so that many scans do not take a worker past a gigabyte a thread.
const BYTES_IN_ALL_PER_THREAD: usize = 800 << 20;
/// Finding a chunk takes a look at each.
const MOST_CHUNKS: usize = 1024;

#[derive(Default)]
pub struct Shelf {
    most_bytes: usize,
    /// The least lately used first.
    chunks: VecDeque<Arc<Chunk>>,
}

impl Shelf {
    /// A lone scan has more chunks under way than would fit, so it keeps none.
    pub fn resize(&mut self, threads: u32, scans: usize, design_bytes: usize) {
        let threads = threads as usize;
        let room = (threads * BYTES_IN_ALL_PER_THREAD).saturating_sub(design_bytes);
        self.most_bytes = if scans > 1 { room.min(threads * BYTES_PER_THREAD) } else { 0 };
        self.trim();
    }

    pub fn find(&mut self, number: u32, wanted: &[VariantIndex]) -> Option<Arc<Chunk>> {
        let serves = |chunk: &Arc<Chunk>| {
            chunk.number() == number && wanted.iter().all(|&variant| chunk.holds(variant))
        };
        let chunk = self.chunks.remove(self.chunks.iter().rposition(serves)?)?;
        self.chunks.push_back(chunk.clone());
        Some(chunk)
    }

    /// A few stragglers' records are not worth a place.
    pub fn keep(&mut self, chunk: &Arc<Chunk>, variants: usize) {
        if variants < CHUNK_VARIANTS as usize / 4 {
            return;
        }
        self.chunks.push_back(chunk.clone());
        self.trim();
    }

    fn trim(&mut self) {
        let mut bytes: usize = self.chunks.iter().map(|chunk| chunk.memory_bytes()).sum();
        while (bytes > self.most_bytes || self.chunks.len() > MOST_CHUNKS)
            && let Some(oldest) = self.chunks.pop_front()
        {
            bytes -= oldest.memory_bytes();
        }
    }
}
