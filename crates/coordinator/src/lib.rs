//! The coordinator schedules jobs at the sites, adds their masked vectors, and publishes the rows
//! that they sign.
//!
//! It is not trusted with data: it never sees an unmasked total, and computes no statistics. All of
//! its durable state is in the ledger, so it can be restarted at any time, and several coordinators
//! can share one ledger.
//!
//! A request enters through `api`, which appends it to the ledger. `ledger_view` reads it back,
//! `supervisor` takes a lease on the scan, and `scan` runs its jobs through `sites`. Rows are
//! served once `replication` has copied their entries to half of the sites.
//!
//! ```
//! use std::sync::Arc;
//!
//! use cofit_coordinator::{Coordinator, NotInCharter};
//! use cofit_ledger::MemoryLedger;
//! use cofit_masking::Identity;
//! use cofit_protocol::CharterChain;
//! use cofit_transport::Link;
//! use tokio::sync::mpsc;
//!
//! /// Serves the authenticated links that a listener has accepted.
//! async fn serve(
//!     charter: CharterChain,
//!     identity: Identity,
//!     links: mpsc::Receiver<Link>,
//! ) -> Result<(), NotInCharter> {
//!     let coordinator = Coordinator::new(charter, identity, Arc::new(MemoryLedger::new()))?;
//!     coordinator.limit_peer_memory(1 << 30);
//!     coordinator.run(links).await;
//!     Ok(())
//! }
//! ```

mod admission;
mod api;
mod charter;
mod completions;
mod control;
mod earlier_freezes;
mod excerpts;
mod exchange;
mod hand_over;
mod health;
mod incoming;
mod keepers;
mod lease;
mod ledger_view;
mod lookup;
mod loss;
mod pacing;
mod pause;
mod peer_memory;
mod peers;
mod published;
mod queued_scans;
mod quota;
mod recording;
mod refill;
mod relays;
mod replication;
mod request_key;
mod request_limits;
mod retirement;
mod returning_sites;
mod scan;
mod site_charters;
mod site_records;
mod sites;
mod slots;
mod stored_event;
mod study;
mod submission;
mod supervisor;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::Ledger;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_protocol::analyst::{Request, Response};
use cofit_transport::{Link, Live};
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use admission::AdmissionQueues;
use lease::Leases;
use ledger_view::LedgerView;
use peer_memory::PeerMemory;
use replication::Replication;
use scan::{FreezeCache, SharedByScans};
use site_charters::SiteCharters;
use site_records::SiteRecords;
use sites::{EpochManager, SiteConnections};

/// Makes a login link to the web page for the analyst with the given key, or says why it cannot.
type WebLoginFn =
    Box<dyn Fn(PublicKey) -> BoxFuture<'static, Result<String, String>> + Send + Sync>;

/// One coordinator of a consortium. [`Coordinator::run`] serves its sites and analysts.
pub struct Coordinator {
    name: String,
    identity: Live<Identity>,
    charter: Live<CharterChain>,
    site_charters: SiteCharters,
    /// The key that a gateway has last claimed for each site, if no edition listed it.
    unknown_keys: std::sync::Mutex<BTreeMap<SiteName, PublicKey>>,

    view: Arc<LedgerView>,
    replication: Arc<Replication>,
    leases: Arc<Leases>,
    keepers: Arc<keepers::Keepers>,
    freezes: FreezeCache,
    excerpts: excerpts::ExcerptCache,

    site_connections: Arc<SiteConnections>,
    site_records: SiteRecords,
    epochs: EpochManager,
    relays: relays::Relays,
    peer_memory: PeerMemory,

    /// Held while a submission takes its place in the ledger.
    submitting: tokio::sync::Mutex<()>,
    request_permits: request_limits::RequestPermits,
    web_login: OnceLock<WebLoginFn>,
    admissions: AdmissionQueues,
    scans: SharedByScans,
}

/// The error for a coordinator whose key the charter does not list as a coordinator's.
#[derive(Debug, thiserror::Error)]
#[error(
    "this coordinator's key {0} is no coordinator's key in the charter; \
     check the `key` setting, or have the charter list this key"
)]
pub struct NotInCharter(PublicKey);

impl Coordinator {
    /// Creates a coordinator, which does nothing until [`Coordinator::run`] is called. The caller may
    /// later add editions to the charter, or replace the key.
    ///
    /// # Errors
    ///
    /// Fails if the charter has no coordinator with the key of `identity`.
    pub fn new(
        charter: impl Into<Live<CharterChain>>,
        identity: impl Into<Live<Identity>>,
        ledger: Arc<dyn Ledger>,
    ) -> Result<Arc<Self>, NotInCharter> {
        let (charter, identity) = (charter.into(), identity.into());
        let (key, first) = (identity.get().public(), charter.get().with_proof_by(&identity.get()));
        let Some(("coordinator", name)) = first.user_of(&key) else {
            return Err(NotInCharter(key));
        };
        let keepers = Arc::new(keepers::Keepers::new(charter.clone()));
        let site_connections = Arc::new(SiteConnections::new(&first.site_set(), keepers.clone()));
        let view = Arc::new(LedgerView::new(ledger, charter.clone()));
        let replication = Arc::<Replication>::default();
        Ok(Arc::new(Self {
            name: name.into(),
            identity,
            site_charters: SiteCharters::new(charter.clone()),
            unknown_keys: Default::default(),
            leases: Arc::new(Leases::new(name, view.clone(), replication.clone())),
            replication,
            keepers,
            freezes: FreezeCache::new(view.clone(), site_connections.clone()),
            excerpts: Default::default(),
            site_records: SiteRecords::new(view.clone()),
            epochs: EpochManager::new(site_connections.clone(), charter.clone()),
            relays: Default::default(),
            peer_memory: Default::default(),
            submitting: Default::default(),
            request_permits: Default::default(),
            web_login: OnceLock::new(),
            admissions: Default::default(),
            scans: Default::default(),
            charter,
            view,
            site_connections,
        }))
    }

    /// Lets the coordinator start without these sites' copies of the ledger.
    ///
    /// This is for sites that are gone for good. A start that depends on it is recorded in the
    /// ledger as a possible loss. If half of the sites or more are unheard, an approver must accept
    /// that.
    pub fn skip_witnesses(&self, skipped_sites: SiteSet) {
        *lock(&self.replication.skipped_sites) = skipped_sites;
    }

    /// Has short scans join their batches in the ledger as long ones do. It gains them nothing, and is for
    /// the simulation, all of whose scans are short; see `journal/ledger-growth.md`.
    pub fn gather_short_scans(&self) {
        self.scans.schedulers.always_gathers.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Returns a description of each loss that the ledger records, oldest first. Rows that were read
    /// before the last of them may no longer be in the ledger.
    pub fn recorded_losses(&self) -> Vec<String> {
        self.view.registry.borrow().accepted_losses.clone()
    }

    /// Limits the memory for one member's messages, and separately for one analyst's stored
    /// requests.
    ///
    /// The default is 4 GiB. Only the first call has an effect, and only before
    /// [`Coordinator::run`].
    pub fn limit_peer_memory(&self, bytes: usize) {
        self.peer_memory.set_limit(bytes);
    }

    /// Registers the function that makes login links, once a web page is being served. Only the
    /// first call has an effect.
    pub fn set_web_login(&self, web_login: WebLoginFn) {
        self.web_login.get_or_init(|| web_login);
    }

    /// Runs scans, and serves the links that sites and analysts open, until `arrivals` closes.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future stops the coordinator's tasks. That is as safe as a crash: its scans
    /// continue from the ledger.
    pub async fn run(self: Arc<Self>, mut arrivals: mpsc::Receiver<Link>) {
        let mut tasks = JoinSet::new();
        tasks.spawn(replication::run(self.clone()));
        tasks.spawn(charter::run(self.clone()));
        tasks.spawn(supervisor::run(self.clone()));
        tasks.spawn(self.leases.clone().renew_regularly());
        tasks.spawn(excerpts::preload(self.clone()));
        tasks.spawn(admission::check_earlier_holds(self.clone()));
        tasks.spawn(returning_sites::resume_studies(self.clone()));
        tasks.spawn(keepers::run(self.clone()));
        tasks.spawn(keepers::delete_retired(self.clone()));
        tasks.spawn(keepers::watch_archives(self.clone()));
        tasks.spawn(retirement::settle_regularly(self.clone()));
        tasks.spawn(refill::run(self.clone()));
        tasks.spawn(refill::scrub_regularly(self.clone()));
        let rejections = Arc::<incoming::Rejections>::default();
        while let Some(link) = arrivals.recv().await {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(incoming::serve(self.clone(), rejections.clone(), link));
        }
    }

    /// Answers one request from the analyst with this key, whom the caller must have authenticated.
    ///
    /// # Errors
    ///
    /// The response is `Rejected` if the request is not allowed or the ledger is invalid or full,
    /// and `Unavailable` if a retry may succeed.
    ///
    /// # Cancel safety
    ///
    /// If the future is dropped, the request may or may not have taken effect.
    pub async fn answer(&self, analyst: &PublicKey, request: Request) -> Response {
        request_limits::answer(self, analyst, request).await
    }
}

/// Locks a mutex. Poisoning is a bug, because no lock in this crate is held across code that a peer
/// can cause to panic.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder panicked")
}
