//! A coordinator schedules jobs, adds masked vectors, and publishes what the sites sign.
//! It sees no total and knows no statistics. All that it must remember is in the ledger.

mod api;
mod health;
mod lease;
mod ledger_view;
mod scan;
mod sites;
mod supervisor;
mod witness;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use cofit_core::SiteSet;
use cofit_ledger::Ledger;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::Charter;
use cofit_protocol::analyst::{Request, Response};
use cofit_transport::{HandshakeError, Link, MemoryBudget, handshake};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use ledger_view::LedgerView;
use scan::{BatchSchedulers, FreezeCache};
use sites::{Epochs, SiteConnections};
use witness::WitnessTracker;

/// Room for a piece of a variant list, or for a scan of six million scattered variants.
const MAX_REQUEST_BYTES: usize = 64 << 20;
const DEFAULT_PEER_MEMORY_BYTES: usize = 4 << 30;

/// Makes a link to the web page for the analyst with this key.
type Invite = Box<dyn Fn(&PublicKey) -> String + Send + Sync>;

pub struct Coordinator {
    name: String,
    charter: Arc<Charter>,
    identity: Identity,
    book: LedgerView,
    notary: WitnessTracker,
    switchboard: Arc<SiteConnections>,
    epochs: Epochs,
    freezes: FreezeCache,
    passes: BatchSchedulers,
    /// Sites admit one scan at a time, so scans queue here for their turn.
    admission: tokio::sync::Mutex<()>,
    /// Why, by member. A gateway tries again every second, and is logged only once.
    turned_away: std::sync::Mutex<BTreeMap<PublicKey, String>>,
    invite: OnceLock<Invite>,
    peer_memory_bytes: OnceLock<usize>,
    /// By member, since each can open any number of links.
    allowances: std::sync::Mutex<BTreeMap<PublicKey, MemoryBudget>>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "this coordinator's key {0} is no coordinator's key in the charter; \
     check the `key` setting, or have the charter list this key"
)]
pub struct NotInCharter(PublicKey);

impl Coordinator {
    pub fn new(
        charter: Arc<Charter>,
        identity: Identity,
        ledger: Arc<dyn Ledger>,
    ) -> Result<Arc<Self>, NotInCharter> {
        let key = identity.public();
        let name = charter.coordinator_with_key(&key).ok_or(NotInCharter(key))?.name.clone();
        let switchboard = Arc::new(SiteConnections::new(&charter.site_set()));
        Ok(Arc::new(Self {
            name,
            identity,
            book: LedgerView::new(ledger, charter.clone()),
            notary: WitnessTracker::default(),
            epochs: Epochs::new(switchboard.clone(), charter.clone()),
            switchboard,
            charter,
            freezes: FreezeCache::default(),
            passes: BatchSchedulers::default(),
            admission: tokio::sync::Mutex::default(),
            turned_away: std::sync::Mutex::default(),
            invite: OnceLock::new(),
            peer_memory_bytes: OnceLock::new(),
            allowances: std::sync::Mutex::default(),
        }))
    }

    /// Lets the coordinator start without hearing what these sites remember of the ledger.
    pub fn skip_witnesses(&self, skipped_sites: SiteSet) {
        *lock(&self.notary.skipped_sites) = skipped_sites;
    }

    /// What one member's messages may take, and again one analyst's requests. Call it before `run`.
    pub fn limit_peer_memory(&self, bytes: usize) {
        self.peer_memory_bytes.get_or_init(|| bytes);
    }

    fn peer_memory_bytes(&self) -> usize {
        *self.peer_memory_bytes.get_or_init(|| DEFAULT_PEER_MEMORY_BYTES)
    }

    /// Says that a web page is being served, and how to let an analyst in.
    pub fn set_web_login(&self, invite: Invite) {
        self.invite.get_or_init(|| invite);
    }

    /// Serves the links that sites and analysts open, until `arrivals` closes.
    pub async fn run(self: Arc<Self>, mut arrivals: mpsc::Receiver<Link>) {
        let mut tasks = JoinSet::new();
        tasks.spawn(witness::run(self.clone()));
        tasks.spawn(supervisor::run(self.clone()));
        while let Some(link) = arrivals.recv().await {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(self.clone().welcome(link));
        }
    }

    /// Answers for the analyst with this key, who must be in the charter.
    pub async fn answer(&self, analyst: &PublicKey, request: Request) -> Response {
        api::answer(self, analyst, request).await
    }

    async fn welcome(self: Arc<Self>, mut link: Link) {
        let site = self.charter.site_with_key(&link.peer);
        let holder = self.charter.holder_of(&link.peer);
        let Some((role @ ("site" | "analyst" | "coordinator"), name)) = holder else { return };
        let allowance = || MemoryBudget::new(self.peer_memory_bytes());
        link.set_budget(lock(&self.allowances).entry(link.peer).or_insert_with(allowance));
        match handshake(&mut link, Some(self.charter.digest())).await {
            Ok(()) if role == "coordinator" => return,
            Ok(()) => drop(lock(&self.turned_away).remove(&link.peer)),
            Err(HandshakeError::Unpinned) => return link.sender.send(&self.checkup(site.as_ref())),
            Err(error) => {
                let before = lock(&self.turned_away).insert(link.peer, error.to_string());
                if before != Some(error.to_string()) {
                    tracing::warn!("turned {role} {name} away: {error}");
                }
                return;
            }
        }
        match site {
            Some(site) => self.switchboard.attend(site, link, &self.notary).await,
            None => {
                link.receiver.set_frame_limit(MAX_REQUEST_BYTES);
                while let Ok(request) = link.receiver.recv().await {
                    link.sender.send(&self.answer(&link.peer, request).await);
                }
            }
        }
    }
}

/// No lock here is held across code that can panic on a peer's account.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder panicked")
}
