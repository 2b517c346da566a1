use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cofit_imputation::model::Model;
use cofit_imputation::panel::{Build, ReleaseLog};
use cofit_masking::Identity;
use cofit_protocol::Charter;
use cofit_transport::{Link, MemoryBudget, handshake};
use serde_bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};

use crate::{Error, disk, open_whole};

/// A site that asks faster than it reads is made to wait at this backlog.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// A site sends nothing but its greeting and chunk numbers.
const FRAME_LIMIT: usize = 256;
/// Over all of a site's links, each with its backlog and the largest chunk.
const SITE_BYTES: usize = 1 << 30;

pub struct Custodian {
    pub charter: Arc<Charter>,
    pub identity: Identity,
    pub panel: PathBuf,
    pub map: PathBuf,
    pub min_pool: u32,
    /// For building the model.
    pub threads: usize,
    /// The record of releases, which unlike the state directory cannot be made again.
    pub release_log: PathBuf,
    /// Holds the model. It may be emptied, since the same panel always gives the same model.
    pub state_dir: PathBuf,
}

pub fn model_path(state_dir: &Path) -> PathBuf {
    state_dir.join("model")
}

impl Custodian {
    /// Needs a runtime with several threads.
    pub async fn run(self, mut arrivals: mpsc::Receiver<Link>) -> Result<(), Error> {
        let mut model = Arc::new(block_in_place(|| self.model())?);
        let (mut sites, mut allowances) = (JoinSet::new(), BTreeMap::new());
        loop {
            tokio::select! {
                biased;
                Some(ended) = sites.join_next() => if let Ok(Err(Error::Model(damage))) = ended {
                    tracing::warn!("{damage}");
                    model = Arc::new(block_in_place(|| self.model())?);
                },
                link = arrivals.recv() => {
                    let Some(link) = link else { return Ok(()) };
                    if let Some(site) = self.charter.site_with_key(&link.peer) {
                        tracing::info!(%site, "serving the model");
                        link.set_budget(allowances.entry(site).or_insert_with(|| MemoryBudget::new(SITE_BYTES)));
                        sites.spawn(serve(link, self.charter.clone(), model.clone()));
                    }
                }
            }
        }
    }

    /// Opens the charter's model, after building it if it is missing or damaged.
    fn model(&self) -> Result<Model, Error> {
        let key = self.identity.public();
        let pinned = self.charter.custodian.as_ref().filter(|custodian| custodian.key == key);
        let pinned = &pinned.ok_or(Error::NotInCharter(key))?.model;
        let path = model_path(&self.state_dir);
        if let Some(model) = open_whole(&path, pinned).filter(|m| m.release().custodian == key) {
            return Ok(model);
        }
        tracing::info!(panel = %self.panel.display(), "building the model");
        std::fs::create_dir_all(&self.state_dir).map_err(disk(&self.state_dir))?;
        let build = Build {
            panel: &self.panel,
            map: &self.map,
            out: &path,
            min_pool: self.min_pool,
            identity: &self.identity,
            release_log: &ReleaseLog::open(&self.release_log)?,
            allow_second_release: false,
        };
        let found =
            cofit_imputation::with_threads(self.threads, || build.run())?.digest.to_string();
        open_whole(&path, pinned).ok_or_else(|| Error::OtherModel { found, pinned: pinned.clone() })
    }
}

async fn serve(
    mut link: Link,
    charter: Arc<Charter>,
    model: Arc<Model>,
) -> Result<Infallible, Error> {
    link.receiver.set_frame_limit(FRAME_LIMIT);
    handshake(&mut link, Some(charter.digest())).await?;
    link.sender.send(model.release());
    loop {
        let chunk = link.receiver.recv::<u32>().await? as usize;
        if chunk >= model.manifest().chunks.len() {
            return Err(Error::Peer("it asked for a chunk that the model does not have"));
        }
        while link.sender.backlog_bytes() > MAX_BACKLOG_BYTES && !link.sender.is_closed() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        link.sender.send(Bytes::new(&block_in_place(|| model.chunk_bytes(chunk))?));
    }
}
