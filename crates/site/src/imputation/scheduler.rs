//! The gateway's side of imputation.

use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_genotypes::{
    EncodedChunk, HaplotypeFile, Shard, StoreError, StoreRepair, StoreWriter, VariantList,
};
use cofit_protocol::{Charter, Custodian};
use cofit_transport::{Dial, Link, handshake};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::chunk_assigner::Rota;
use super::{BoxError, Imputed, Inputs, model_path};
use crate::backoff::Redial;
use crate::worker::messages::FRAME_LIMIT;

/// A run has at most this many chunks, and this many dosages unless one chunk has more.
const RUN_CHUNKS: usize = 32;
const RUN_DOSAGES: usize = 64 << 20;
/// Keeps a worker that cannot impute from taking run after run.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub struct ImputationScheduler {
    custodian: Custodian,
    charter: Digest,
    dialer: Arc<dyn Dial>,
    campaign: watch::Sender<Option<Arc<Campaign>>>,
}

/// Some chunks that are wanted, for a new store or for a damaged one.
struct Campaign {
    inputs: Inputs,
    rota: Mutex<Rota>,
    deliveries: mpsc::Sender<Delivery>,
}

enum Delivery {
    Chunks(Vec<(u32, EncodedChunk)>, oneshot::Sender<()>),
    /// A worker failed, perhaps because the site's copy of the model is damaged.
    Failure,
}

struct SiteFiles<'a> {
    array: &'a Path,
    list: &'a VariantList,
    store: &'a Path,
    people: &'a [String],
}

impl ImputationScheduler {
    /// `None` if the charter names no custodian.
    pub fn new(charter: &Charter, dialer: Arc<dyn Dial>) -> Option<Self> {
        let (custodian, campaign) = (charter.custodian.clone()?, watch::Sender::new(None));
        Some(Self { custodian, charter: charter.digest(), dialer, campaign })
    }

    pub(crate) fn model(&self) -> &str {
        &self.custodian.model
    }

    /// Must run for anything to be imputed. `arrivals` brings the links that workers open to impute.
    pub async fn run(self: Arc<Self>, mut arrivals: mpsc::Receiver<Link>) {
        let mut workers = JoinSet::new();
        for worker in 0.. {
            let Some(mut link) = arrivals.recv().await else { return };
            while workers.try_join_next().is_some() {}
            let mut campaigns = self.campaign.subscribe();
            workers.spawn(async move {
                handshake(&mut link, None).await.ok()?;
                let campaign = tokio::select! {
                    biased;
                    _ = link.receiver.recv::<()>() => return None,
                    campaign = campaigns.wait_for(Option::is_some) => campaign.ok()?.clone()?,
                };
                tokio::select! {
                    biased;
                    () = campaign.deliveries.closed() => {}
                    Err(trouble) = campaign.employ(worker, &mut link) => {
                        tracing::warn!(worker, "a worker stopped imputing: {trouble}");
                        campaign.rota().leave(worker);
campaign.deliveries.send(Delivery::Failure).await.ok();
                        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    }
                }
                Some(())
            });
        }
    }

    /// Blocks until the store is whole. It keeps the chunks that an earlier try saved from the same `source`.
    pub(crate) fn fill(
        &self,
        array: &Path,
        list: &VariantList,
        store: &Path,
        source: Digest,
    ) -> Result<(), BoxError> {
        let people = HaplotypeFile::open(array)?.sample_ids().to_vec();
        let writer = StoreWriter::resume(
            store,
            list.digest(),
            list.len(),
            people.clone(),
            Shard::WHOLE,
            source,
        )?;
        let missing = writer.missing_chunks();
        tracing::info!(chunks = list.chunks(), missing = missing.len(), "imputing on the workers");
        let site = SiteFiles { array, list, store, people: &people };
        let mut next_save = Instant::now();
        self.collect(&site, missing, |chunks, remaining| {
            chunks.iter().try_for_each(|(chunk, encoded)| writer.put_encoded(*chunk, encoded))?;
            let began = Instant::now();
            if began >= next_save {
                writer.checkpoint()?;
                tracing::info!(missing = remaining, "saved imputed chunks");
                // A large store's index is slow to write, and gets at most half of the time.
                next_save = began + 2 * began.elapsed();
            }
            Ok(())
        })?;
        Ok(writer.finish()?)
    }

    /// Imputes a damaged chunk again, and every other damaged one if it seems not to be alone.
    pub(crate) fn repair(
        &self,
        array: &Path,
        list: &VariantList,
        store: &Path,
        chunk: u32,
    ) -> Result<(), BoxError> {
        let mender = StoreRepair::open(store)?;
        let suspects = if mender.damage_is_widespread(chunk)? {
            mender.chunks().collect()
        } else {
            vec![chunk]
        };
        let damaged = suspects
            .into_iter()
            .filter_map(|c| mender.is_damaged(c).map(|is| is.then_some(c)).transpose());
        let damaged = damaged.collect::<Result<Vec<u32>, StoreError>>()?;
        let people = HaplotypeFile::open(array)?.sample_ids().to_vec();
        let site = SiteFiles { array, list, store, people: &people };
        self.collect(&site, damaged, |chunks, _| {
            for (chunk, encoded) in chunks {
                if !mender.restore(*chunk, encoded)? {
                    return Err(format!(
                        "chunk {chunk} now imputes to other dosages; put back {}",
                        array.display()
                    )
                    .into());
                }
            }
            Ok(())
        })?;
        Ok(mender.finish()?)
    }

    /// Waits for as long as the custodian is away, unless the model is here already.
    fn fetch_model(&self, store: &Path) -> Digest {
        let (path, mut redial) = (model_path(store), Redial::new(&self.custodian.name));
        loop {
            if let Some(model) = cofit_custodian::open_whole(&path, self.model()) {
                return model.manifest().digest();
            }
            Handle::current().block_on(async {
                if let Err(trouble) =
                    cofit_custodian::fetch(&*self.dialer, &self.custodian, self.charter, &path)
                        .await
                {
                    redial.after(trouble.to_string()).await;
                }
            });
        }
    }

    /// Has the workers impute `chunks`, and gives each to `write` once, with how many are still to come.
    fn collect(
        &self,
        &SiteFiles { array, list, store, people }: &SiteFiles,
        chunks: Vec<u32>,
        mut write: impl FnMut(&[(u32, EncodedChunk)], usize) -> Result<(), BoxError>,
    ) -> Result<(), BoxError> {
        let inputs = Inputs::new(self.fetch_model(store), list.digest(), people, array)?;
        let run_chunks =
            (RUN_DOSAGES / (people.len() * CHUNK_VARIANTS as usize)).clamp(1, RUN_CHUNKS);
        let (deliveries, mut inbox) = mpsc::channel(1);
        let campaign = Arc::new(Campaign {
            inputs,
            rota: Mutex::new(Rota::new(chunks, run_chunks)),
            deliveries,
        });
        self.campaign.send_replace(Some(campaign.clone()));
        let mut outcome = Ok(());
        while outcome.is_ok() && campaign.rota().remaining() > 0 {
            let Some(Delivery::Chunks(mut chunks, accepted)) = inbox.blocking_recv() else {
                self.fetch_model(store);
                continue;
            };
            chunks.retain(|(chunk, _)| campaign.rota().is_missing(*chunk));
            chunks.iter().for_each(|(chunk, _)| campaign.rota().finish(*chunk));
            accepted.send(()).ok();
            let remaining = campaign.rota().remaining();
            outcome = write(&chunks, remaining);
        }
        self.campaign.send_replace(None);
        outcome
    }
}

impl Campaign {
    fn rota(&self) -> MutexGuard<'_, Rota> {
        self.rota.lock().expect("no holder panicked")
    }

    async fn employ(&self, worker: u64, link: &mut Link) -> Result<Infallible, BoxError> {
        link.receiver.set_frame_limit(FRAME_LIMIT);
        link.sender.send(&self.inputs);
        loop {
            let run = self.rota().next_run(worker);
            if run.is_empty() {
                return std::future::pending().await;
            }
            link.sender.send(&run);
            let encoded = link.receiver.recv::<Imputed>().await??;
            if encoded.len() != run.len() {
                return Err("the answer has the wrong shape".into());
            }
            let (accepted, wait) = oneshot::channel();
            let delivery = Delivery::Chunks(run.into_iter().zip(encoded).collect(), accepted);
            self.deliveries.send(delivery).await.ok();
            wait.await.ok();
        }
    }
}
