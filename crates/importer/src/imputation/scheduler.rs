//! The gateway's side of imputation, which fetches the model, assigns runs and writes the store.

use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_genotypes::{
    EncodedChunk, HaplotypeFile, Shard, StoreError, StoreRepair, StoreWriter, VariantList,
};
use cofit_imputation::model::Model;
use cofit_imputation::site::{ArrayGenotypes, Imputer};
use cofit_protocol::{CharterChain, Custodian};
use cofit_transport::{Dial, Link, Live, handshake};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::chunk_assigner::ChunkAssigner;
use super::{ImputationInputs, ImputedRun, SiteArray, model_path};
use crate::BoxError;
use crate::worker_link::{MAX_FRAME_BYTES, WorkerId};
use cofit_transport::backoff::Backoff;

/// The most chunks in a run, which bounds the work that is lost with a worker.
const MAX_RUN_CHUNKS: usize = 32;
/// The most dosages in a run, unless a single chunk has more. It bounds the size of an answer.
const MAX_RUN_DOSAGES: usize = 64 << 20;
/// How long the gateway holds a failed worker's link before closing it. The pause keeps a worker
/// that cannot impute from reconnecting at once and taking run after run.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Has a site's workers impute chunks whenever its [`StoreImporter`](crate::StoreImporter) needs
/// them.
pub struct ImputationScheduler {
    /// The charter that the site has accepted, which names the custodian and pins the model.
    charter: Live<CharterChain>,
    /// The custodian at the gateway's start, which is kept if an amendment names none.
    first_custodian: Custodian,
    dialer: Arc<dyn Dial>,
    /// What is being imputed now. Workers wait while it is `None`.
    wanted: watch::Sender<Option<Arc<WantedChunks>>>,
}

/// The chunks that one import or one repair needs, shared with the task of each worker's link.
struct WantedChunks {
    inputs: ImputationInputs,
    assigner: Mutex<ChunkAssigner>,
    outcomes: mpsc::Sender<RunOutcome>,
}

/// What a worker's link reports to the thread that writes the store.
enum RunOutcome {
    /// A run's chunks by number, with a signal that is sent once they are marked as finished.
    Chunks(Vec<(u32, EncodedChunk)>, oneshot::Sender<()>),
    /// A worker failed, perhaps because the site's copy of the model is damaged.
    Failure,
}

/// The site's inputs to imputation, and the store that receives the result.
struct ImputationFiles<'a> {
    array: &'a SiteArray<'a>,
    list: &'a VariantList,
    store: &'a Path,
    model: &'a str,
    samples: &'a [String],
    /// Says whether an input has changed since it was read. No worker can succeed after that.
    has_changed: &'a dyn Fn() -> bool,
}

impl ImputationScheduler {
    /// Creates a scheduler that fetches the model through `dialer`. Returns `None` if the charter
    /// names no custodian.
    pub fn new(charter: Live<CharterChain>, dialer: Arc<dyn Dial>) -> Option<Self> {
        let custodian = charter.get().custodian.clone()?;
        Some(Self { charter, first_custodian: custodian, dialer, wanted: watch::Sender::new(None) })
    }

    /// Returns the digest of the panel model that the charter pins now.
    pub(crate) fn model(&self) -> String {
        self.custodian().model
    }

    fn custodian(&self) -> Custodian {
        self.charter.get().custodian.as_ref().unwrap_or(&self.first_custodian).clone()
    }

    /// Serves the `links` that workers open for imputation, until that channel closes. Nothing is
    /// imputed unless this future is running.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future closes the workers' links. An import in progress then waits for ever.
    pub async fn run(self: Arc<Self>, mut links: mpsc::Receiver<Link>) {
        let mut workers = JoinSet::new();
        for worker in (0..).map(WorkerId) {
            let Some(mut link) = links.recv().await else { return };
            while workers.try_join_next().is_some() {}
            let mut updates = self.wanted.subscribe();
            workers.spawn(async move {
                handshake(&mut link, None).await.ok()?;
                let wanted = tokio::select! {
                    biased;
                    _ = link.receiver.recv::<()>() => return None,
                    wanted = updates.wait_for(Option::is_some) => wanted.ok()?.clone()?,
                };
                tokio::select! {
                    biased;
                    () = wanted.outcomes.closed() => {}
                    Err(error) = wanted.serve_worker(worker, &mut link) => {
                        tracing::warn!(worker = worker.0, "a worker stopped imputing: {error}");
                        wanted.assigner().remove_worker(worker);
                        wanted.outcomes.send(RunOutcome::Failure).await.ok();
                        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    }
                }
                Some(())
            });
        }
    }

    /// Checks the array, imputes every chunk that the store lacks, and blocks until the store is complete. Chunks
    /// that an interrupted attempt saved from the same `source` are kept.
    pub(crate) fn fill(
        &self,
        array: &SiteArray,
        list: &VariantList,
        store: &Path,
        source: Digest,
        pinned: &str,
        has_changed: &dyn Fn() -> bool,
    ) -> Result<(), BoxError> {
        cofit_core::private_folder::create_dir_all(store)?;
        let digest = self.fetch_model(store, pinned)?;
        let model = Model::open(&model_path(store))?;
        let checked = ArrayGenotypes::read(array.path, &array.declared, &model, store)?;
        let samples = checked.people().to_vec();
        checked.matching().notices().iter().for_each(|notice| tracing::info!("{notice}"));
        let warnings = {
            let mut imputer = Imputer::new(model, checked, list)?;
            imputer.exclude(&array.excluded);
            imputer.store_warnings(list, array.path)?
        };
        let writer = StoreWriter::resume(
            store,
            list.digest(),
            list.len(),
            samples.clone(),
            Shard::WHOLE,
            source,
        )?
        .with_panel_models([digest.to_string()].into());
        warnings.into_iter().for_each(|warning| writer.warn(warning));
        let missing = writer.missing_chunks();
        tracing::info!(chunks = list.chunks(), missing = missing.len(), "imputing on the workers");
        let site =
            ImputationFiles { array, list, store, model: pinned, samples: &samples, has_changed };
        let mut next_save = Instant::now();
        self.collect(&site, missing, |chunks, remaining| {
            chunks.iter().try_for_each(|(chunk, encoded)| writer.put_encoded(*chunk, encoded))?;
            let began = Instant::now();
            if began >= next_save {
                writer.checkpoint()?;
                tracing::info!(missing = remaining, "saved imputed chunks");
                // A large store's index is slow to write, so spend at most half of the time on it.
                next_save = began + 2 * began.elapsed();
            }
            Ok(())
        })?;
        Ok(writer.finish()?)
    }

    /// Imputes a damaged chunk again. If the damage seems widespread, it checks the whole store and
    /// imputes every damaged chunk.
    pub(crate) fn repair(
        &self,
        array: &SiteArray,
        list: &VariantList,
        store: &Path,
        chunk: u32,
        has_changed: &dyn Fn() -> bool,
    ) -> Result<(), BoxError> {
        let repair = StoreRepair::open(store)?;
        let suspects = if repair.damage_is_widespread(chunk)? {
            repair.chunks().collect()
        } else {
            vec![chunk]
        };
        let damaged = suspects
            .into_iter()
            .filter_map(|c| repair.is_damaged(c).map(|is| is.then_some(c)).transpose());
        let damaged = damaged.collect::<Result<Vec<u32>, StoreError>>()?;
        let samples = HaplotypeFile::open(array.path)?.sample_ids().to_vec();
        let model = &self.model();
        let site = ImputationFiles { array, list, store, model, samples: &samples, has_changed };
        self.collect(&site, damaged, |chunks, _| {
            for (chunk, encoded) in chunks {
                if !repair.restore(*chunk, encoded)? {
                    return Err(format!(
                        "chunk {chunk} now imputes to other dosages; put back {}",
                        array.path.display()
                    )
                    .into());
                }
            }
            Ok(())
        })?;
        Ok(repair.finish()?)
    }

    /// Makes sure that the site has an undamaged copy of the `pinned` model, and returns its digest.
    /// If it has none, this blocks until the custodian has supplied one, or the charter pins another.
    fn fetch_model(&self, store: &Path, pinned: &str) -> Result<Digest, BoxError> {
        let (path, mut backoff) = (model_path(store), Backoff::new(&self.custodian().name));
        loop {
            let (custodian, root) = (self.custodian(), self.charter.get().root());
            if custodian.model != pinned {
                return Err("the charter now pins another panel model".into());
            }
            if let Some(model) = cofit_custodian::open_verified(&path, pinned) {
                return Ok(model.manifest().digest());
            }
            Handle::current().block_on(async {
                if let Err(error) =
                    cofit_custodian::fetch(&*self.dialer, &custodian, root, &path).await
                {
                    backoff.wait(error.to_string()).await;
                }
            });
        }
    }

    /// Has the workers impute `chunks`, and passes each to `write` exactly once, together with the
    /// number still to come.
    fn collect(
        &self,
        &ImputationFiles { array, list, store, model: pinned, samples, has_changed }: &ImputationFiles,
        chunks: Vec<u32>,
        mut write: impl FnMut(&[(u32, EncodedChunk)], usize) -> Result<(), BoxError>,
    ) -> Result<(), BoxError> {
        let model = self.fetch_model(store, pinned)?;
        let inputs = ImputationInputs::new(model, list.digest(), samples, array)?;
        let max_run_chunks =
            (MAX_RUN_DOSAGES / (samples.len() * CHUNK_VARIANTS as usize)).clamp(1, MAX_RUN_CHUNKS);
        let (outcomes, mut inbox) = mpsc::channel(1);
        let wanted = Arc::new(WantedChunks {
            inputs,
            assigner: Mutex::new(ChunkAssigner::new(chunks, max_run_chunks)),
            outcomes,
        });
        self.wanted.send_replace(Some(wanted.clone()));
        let mut outcome = Ok(());
        while outcome.is_ok() && wanted.assigner().remaining() > 0 {
            let Some(RunOutcome::Chunks(mut chunks, accepted)) = inbox.blocking_recv() else {
                outcome = self.fetch_model(store, pinned).map(drop);
                if has_changed() {
                    outcome = Err("an input changed while the store was imputed".into());
                }
                continue;
            };
            chunks.retain(|(chunk, _)| wanted.assigner().is_missing(*chunk));
            chunks.iter().for_each(|(chunk, _)| wanted.assigner().finish(*chunk));
            accepted.send(()).ok();
            let remaining = wanted.assigner().remaining();
            outcome = write(&chunks, remaining);
        }
        self.wanted.send_replace(None);
        outcome
    }
}

impl WantedChunks {
    fn assigner(&self) -> MutexGuard<'_, ChunkAssigner> {
        self.assigner.lock().expect("no holder panicked")
    }

    /// Sends one worker run after run, until it fails.
    async fn serve_worker(
        &self,
        worker: WorkerId,
        link: &mut Link,
    ) -> Result<Infallible, BoxError> {
        link.receiver.set_frame_limit(MAX_FRAME_BYTES);
        link.sender.send(&self.inputs);
        loop {
            let run = self.assigner().next_run(worker);
            if run.is_empty() {
                return std::future::pending().await;
            }
            link.sender.send(&run);
            let encoded = link.receiver.recv::<ImputedRun>().await??;
            if encoded.len() != run.len() {
                return Err("it returned another number of chunks than it was asked for".into());
            }
            let (accepted, acceptance) = oneshot::channel();
            let outcome = RunOutcome::Chunks(run.into_iter().zip(encoded).collect(), accepted);
            self.outcomes.send(outcome).await.ok();
            acceptance.await.ok();
        }
    }
}
