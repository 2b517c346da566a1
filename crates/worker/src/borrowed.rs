//! Keeps the chunks that a worker has borrowed from other shards.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_genotypes::{Chunk, ChunkPiece, Store};

use super::messages::PinnedChunk;

/// The borrowed chunks, which stay until the gateway releases them.
#[derive(Default)]
pub(crate) struct Borrowed {
    arriving: BTreeMap<PinnedChunk, Chunk>,
    whole: BTreeMap<PinnedChunk, Arc<Chunk>>,
}

impl Borrowed {
    /// Adds a piece to its chunk. If it is damaged, a request for the chunk fails, and the gateway asks another worker.
    pub(crate) fn add(&mut self, store: &Store, pinned: PinnedChunk, piece: &ChunkPiece) {
        let earlier = self.arriving.remove(&pinned);
        match store.adopt_piece((pinned.number, pinned.digest), earlier, piece) {
            Ok(chunk) if chunk.variants().all(|variant| chunk.holds(variant)) => {
                self.whole.insert(pinned, chunk.hiding(pinned.hidden).into());
            }
            Ok(chunk) => drop(self.arriving.insert(pinned, chunk)),
            Err(error) => tracing::warn!("{error}"),
        }
    }

    /// Returns a chunk of which all pieces have arrived.
    pub(crate) fn get(&self, pinned: PinnedChunk) -> Option<Arc<Chunk>> {
        self.whole.get(&pinned).cloned()
    }

    pub(crate) fn remove(&mut self, pinned: PinnedChunk) {
        self.arriving.remove(&pinned);
        self.whole.remove(&pinned);
    }
}
