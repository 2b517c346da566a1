//! Reads chunks straight from a site's genotype files, for a worker that stands in for another shard.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use cofit_core::{Digest, VariantIndex};
use rayon::prelude::*;

use super::Import;
use super::encoder::ChunkEncoder;
use super::site_files::SiteFiles;
use crate::ImportError;
use crate::store::{Chunk, Store};

/// After the disk has refused a chunk, it is not read whole again for this long. That covers one job's visits.
const KEEPING_RETRY_PAUSE: Duration = Duration::from_secs(300);

/// Asks for some variants of a chunk that the store lacks.
pub struct ChunkRequest {
    /// The chunk's number.
    pub number: u32,
    /// The digest that the chunk must have.
    pub digest: Digest,
    /// The variants that are needed, in ascending order.
    pub wanted: Vec<VariantIndex>,
}

impl Import<'_> {
    /// Opens the files and answers each of the `requests`, as if `store` had had its chunk. The answer
    /// goes to `reply`, with the rest of its request.
    ///
    /// A request reads all of its chunk, and keeps it for [`Store::read_rebuilt`]. If the disk cannot take
    /// it, the next requests read only the variants that they want, and verify those against its table.
    ///
    /// # Errors
    ///
    /// Fails before it takes a request if the files do not open as an import needs.
    pub fn read_on_request<T: Send>(
        &self,
        store: &Store,
        requests: impl Iterator<Item = (ChunkRequest, T)> + Send,
        reply: impl Fn(T, Result<Chunk, ImportError>) + Sync,
    ) -> Result<(), ImportError> {
        self.on_threads(|| {
            let (site, tables) = (SiteFiles::open(self)?, Mutex::new(BTreeMap::new()));
            let (encoder, tables) =
                (ChunkEncoder::new(&site), || tables.lock().expect("no thread panicked"));
            let read = |ChunkRequest { number, digest, wanted }| {
                let failed: Option<(Instant, Vec<u8>)> = tables().get(&digest).cloned();
                let known = failed.filter(|it| it.0.elapsed() < KEEPING_RETRY_PAUSE).map(|it| it.1);
                let is_wanted = |variant| known.is_none() || wanted.binary_search(&variant).is_ok();
                let mut encoded = encoder.buffer();
                encoder.encode_some(number, is_wanted, &mut encoded)?;
                let table = known.as_deref().unwrap_or(encoded.table());
                let chunk = store.adopt_some(number, digest, table, is_wanted, &encoded);
                let changed = ImportError::FilesChanged { store: self.store.into(), chunk: number };
                let chunk = chunk.ok_or(changed)?;
                if known.is_none() && store.keep_rebuilt(digest, &encoded).is_err() {
                    tables().insert(digest, (Instant::now(), table.to_vec()));
                }
                Ok(chunk)
            };
            requests.par_bridge().for_each(|(request, rest)| reply(rest, read(request)));
            Ok(())
        })
    }
}
