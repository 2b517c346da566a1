//! The custodian's side of the protocol, which builds the panel's model and serves it to sites.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::SiteName;
use cofit_imputation::model::Model;
use cofit_imputation::panel::{Build, ReleaseLog};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_transport::{Link, Live, MemoryBudget, handshake};
use serde_bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};

use crate::{Error, disk_error, open_verified};

/// The unsent bytes on a link at which the custodian pauses, if a site requests faster than it
/// reads.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// The largest message from a site, which sends only its handshake and chunk numbers.
const MAX_FRAME_BYTES: usize = 256;
/// The memory budget for all of one site's links. Each may hold its backlog and one more chunk.
const MAX_BYTES_PER_SITE: usize = 1 << 30;

/// The settings of a custodian, which [`CustodianNode::run`] starts.
pub struct CustodianNode {
    /// The consortium's charter, which names the custodian's key and pins the model's digest.
    pub charter: Live<CharterChain>,
    /// The newest charter that a coordinator has shown, which tells of the sites' later keys. It is
    /// trusted only as far as the sites have endorsed it.
    pub shown_charter: Live<CharterChain>,
    /// The custodian's key, with which it signs the model.
    pub identity: Identity,
    /// The file of phased reference haplotypes.
    pub panel: PathBuf,
    /// The genetic map.
    pub map: PathBuf,
    /// The minimum number of panel members behind any count in the model. 1 turns pooling off.
    pub min_pool: u32,
    /// The number of threads that build the model.
    pub threads: usize,
    /// The log of the models that have been released. Unlike `state_dir`, it cannot be rebuilt.
    pub release_log: PathBuf,
    /// The directory that holds the model. It may be emptied, since the same panel always gives the
    /// same model.
    pub state_dir: PathBuf,
}

/// Returns where a custodian with this state directory keeps its model.
pub fn model_path(state_dir: &Path) -> PathBuf {
    state_dir.join("model")
}

/// Returns the site that may fetch the model with `key`.
///
/// The custodian's `own` charter says which sites it serves. The later editions of `shown` can
/// change a site's key or name or remove the site, but cannot add one.
pub fn site_using(own: &CharterChain, shown: &CharterChain, key: &PublicKey) -> Option<SiteName> {
    // Strangers are turned away before any signature is checked.
    let mut editions = own.editions().iter().chain(shown.editions());
    editions.find(|edition| edition.charter.site_with_key(key).is_some())?;
    let followed = own.following_sites(shown);
    let name = followed.site_using(key)?;
    let mut keys = followed.site(&name)?.keys();
    let is_known = own.site(&name).is_some() || keys.any(|key| own.site_with_key(key).is_some());
    is_known.then_some(name)
}

impl CustodianNode {
    /// Serves the model on each of the `links` that comes from one of the charter's sites, until
    /// that channel closes. The model is built first if it is missing, and again if it is found
    /// damaged.
    ///
    /// # Errors
    ///
    /// Fails if the charter does not name this custodian, or if the model that it pins cannot be
    /// built. An error on one link ends only that link.
    ///
    /// # Panics
    ///
    /// Panics on a single-threaded runtime.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future closes every link. Sites keep the chunks that they have received.
    pub async fn run(self, mut links: mpsc::Receiver<Link>) -> Result<(), Error> {
        let mut model = Arc::new(block_in_place(|| self.model())?);
        let (mut sites, mut budgets) = (JoinSet::new(), BTreeMap::new());
        loop {
            tokio::select! {
                biased;
                Some(ended) = sites.join_next() => if let Ok(Err(Error::Model(damage))) = ended {
                    tracing::warn!("{damage}");
                    model = Arc::new(block_in_place(|| self.model())?);
                },
                link = links.recv() => {
                    let Some(link) = link else { return Ok(()) };
                    if let Some(site) = site_using(&self.charter.get(), &self.shown_charter.get(), &link.peer) {
                        tracing::info!(%site, "serving the model");
                        let new_budget = || MemoryBudget::new(MAX_BYTES_PER_SITE);
                        link.set_budget(budgets.entry(site).or_insert_with(new_budget));
                        let charters = [self.charter.clone(), self.shown_charter.clone()];
                        sites.spawn(serve(link, charters, model.clone()));
                    }
                }
            }
        }
    }

    /// Opens the charter's model, after building it if it is missing or damaged.
    fn model(&self) -> Result<Model, Error> {
        let key = self.identity.public();
        let charter = self.charter.get();
        let pinned = charter.custodian.as_ref().filter(|custodian| custodian.key == key);
        let pinned = &pinned.ok_or(Error::NotInCharter(key))?.model;
        let path = model_path(&self.state_dir);
        if let Some(model) = open_verified(&path, pinned).filter(|m| m.release().custodian == key) {
            return Ok(model);
        }
        tracing::info!(panel = %self.panel.display(), "building the model");
        cofit_core::private_folder::create_dir_all(&self.state_dir)
            .map_err(disk_error(&self.state_dir))?;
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
        open_verified(&path, pinned)
            .ok_or_else(|| Error::OtherModel { found, pinned: pinned.clone() })
    }
}

/// Sends one site the release, and then each chunk that it requests, until the link fails or
/// its key is no longer the site's.
async fn serve(
    mut link: Link,
    [own, shown]: [Live<CharterChain>; 2],
    model: Arc<Model>,
) -> Result<Infallible, Error> {
    link.receiver.set_frame_limit(MAX_FRAME_BYTES);
    handshake(&mut link, Some(own.get().root())).await?;
    let mut checked = None;
    link.sender.send(model.release());
    loop {
        let chunk = link.receiver.recv::<u32>().await? as usize;
        let charters = (own.get(), shown.get());
        if checked.as_ref() != Some(&charters) {
            site_using(&charters.0, &charters.1, &link.peer)
                .ok_or(Error::Peer("its key has been replaced or revoked"))?;
            checked = Some(charters);
        }
        if chunk >= model.manifest().chunks.len() {
            return Err(Error::Peer("it asked for a chunk that the model does not have"));
        }
        while link.sender.backlog_bytes() > MAX_BACKLOG_BYTES && !link.sender.is_closed() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        link.sender.send(Bytes::new(&block_in_place(|| model.chunk_bytes(chunk))?));
    }
}
