//! Reads a worker's chunks: from its store, or from the site's genotype files while it stands in for
//! an absent shard.
//!
//! A chunk from the files is kept beside the store if the disk has room, so the files are read only once.

use std::sync::mpsc::{self, RecvTimeoutError, SendError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, ChunkRequest, Store};

use super::messages::PinnedChunk;
use crate::BoxError;
use cofit_importer::StoreImporter;

/// The files stay open for this long after their last use, and while a chunk is still to be rebuilt. Opening
/// them takes a pass over all variants, and their index takes memory.
const MAX_UNUSED_TIME: Duration = Duration::from_secs(300);

type Request = (ChunkRequest, mpsc::Sender<Result<Chunk, String>>);

/// A worker's store, and the files that it was imported from.
pub(crate) struct ChunkSource {
    pub store: Arc<Store>,
    pub importer: Option<Arc<StoreImporter>>,
    /// Leads to the thread that keeps the files open. Sending fails if there is none.
    requests: Mutex<mpsc::Sender<Request>>,
}

impl ChunkSource {
    pub(crate) fn new(store: Store, importer: Option<Arc<StoreImporter>>) -> Self {
        Self { store: store.into(), importer, requests: Mutex::new(mpsc::channel().0) }
    }

    /// Returns whether the store has `chunk`.
    pub(crate) fn stores(&self, chunk: PinnedChunk) -> bool {
        chunk.is_in(self.store.inventory())
    }

    /// Returns every variant of `chunk`.
    pub(crate) fn variants_of(&self, chunk: PinnedChunk) -> Vec<VariantIndex> {
        self.store.inventory().variants_of(chunk.number).collect()
    }

    /// Reads and verifies the `wanted` variants of `chunk`, which must ascend. This blocks the thread.
    pub(crate) fn read(
        &self,
        chunk: PinnedChunk,
        wanted: &[VariantIndex],
    ) -> Result<Chunk, BoxError> {
        if self.stores(chunk) {
            return Ok(self.store.read(chunk.number, wanted)?.hiding(chunk.hidden));
        }
        let PinnedChunk { number, digest, hidden } = chunk;
        if let Some(rebuilt) = self.store.read_rebuilt(number, digest, wanted) {
            return Ok(rebuilt.hiding(hidden));
        }
        let importer = self.importer.as_ref();
        let importer = importer.ok_or("this worker's store lacks that version of the chunk")?;
        loop {
            let (reply, answer) = mpsc::channel();
            self.send(importer, (ChunkRequest { number, digest, wanted: wanted.into() }, reply));
            // A thread that is just ending drops the request.
            if let Ok(answer) = answer.recv() {
                metrics::counter!("cofit_worker_reads_from_files_total").increment(1);
                return Ok(answer?.hiding(hidden));
            }
        }
    }

    /// Deletes the rebuilt chunks that are no longer wanted, and opens the files unless all these `chunks` have been
    /// rebuilt. This blocks the thread, which for a long variant list can be minutes.
    pub(crate) fn prepare_to_stand_in(&self, chunks: &[PinnedChunk]) -> Result<(), String> {
        self.store.delete_unwanted_rebuilt();
        match chunks.iter().find(|chunk| !self.store.has_rebuilt(chunk.digest)) {
            Some(&chunk) => self.read(chunk, &[]).map(drop).map_err(|error| error.to_string()),
            None => Ok(()),
        }
    }

    fn send(&self, importer: &Arc<StoreImporter>, request: Request) {
        let mut sender = self.requests.lock().expect("no holder panicked");
        let Err(SendError(request)) = sender.send(request) else { return };
        let (new_sender, mut requests) = mpsc::channel();
        *sender = new_sender;
        drop(sender.send(request));
        let (importer, store) = (importer.clone(), self.store.clone());
        std::thread::spawn(move || {
            tracing::warn!("opening the genotype files, to stand in for an absent worker");
            let (waiting, own) = (&mut requests, &*store);
            let waiting = std::iter::from_fn(move || {
                loop {
                    match waiting.recv_timeout(MAX_UNUSED_TIME) {
                        Err(RecvTimeoutError::Timeout) if !own.has_rebuilt_all() => {}
                        received => return received.ok(),
                    }
                }
            });
            let served = importer.read_on_request(&store, waiting, |reply, chunk| {
                drop(reply.send(chunk.map_err(|error| error.to_string())));
            });
            if let Err(error) = served {
                requests.try_iter().for_each(|(_, reply)| drop(reply.send(Err(error.to_string()))));
            }
        });
    }
}
