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
mod excerpts;
mod exchange;
mod hand_over;
mod health;
mod keepers;
mod lease;
mod ledger_view;
mod lookup;
mod loss;
mod pacing;
mod pause;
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
mod scan;
mod site_records;
mod sites;
mod slots;
mod stored_event;
mod study;
mod submission;
mod supervisor;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::Ledger;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_protocol::analyst::{Request, Response};
use cofit_protocol::history::ConsentGiven;
use cofit_protocol::peer::FromRelay;
use cofit_protocol::site::{StoppedScans, ToSite};
use cofit_transport::{HandshakeError, Link, Live, MemoryBudget, MemoryPool, Sender, handshake};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use admission::AdmissionQueues;
use ledger_view::LedgerView;
use replication::Replication;
use scan::{BatchSchedulers, FreezeCache};
use site_records::WithdrawalReports;
use sites::{EpochManager, SiteConnections};

/// The largest request from an analyst. It fits one part of a variant list, or a scan of six
/// million scattered variants.
const MAX_REQUEST_BYTES: usize = 64 << 20;
const DEFAULT_PEER_MEMORY_BYTES: usize = 4 << 30;

/// Makes a login link to the web page for the analyst with the given key, or says why it cannot.
type WebLoginFn =
    Box<dyn Fn(PublicKey) -> BoxFuture<'static, Result<String, String>> + Send + Sync>;

/// One coordinator of a consortium. [`Coordinator::run`] serves its sites and analysts.
pub struct Coordinator {
    name: String,
    charter: Live<CharterChain>,
    /// The charter that each site last reported.
    site_charters: std::sync::Mutex<BTreeMap<SiteName, CharterChain>>,
    /// The key that a gateway has last claimed for each site, if no edition listed it.
    unknown_keys: std::sync::Mutex<BTreeMap<SiteName, PublicKey>>,
    /// The scans that each site last said a withdrawal has stopped, and the link on which it said so.
    stopped_scans: watch::Sender<BTreeMap<SiteName, (StoppedScans, Sender)>>,
    /// Held while a submission takes its place in the ledger.
    submitting: tokio::sync::Mutex<()>,
    identity: Live<Identity>,
    view: LedgerView,
    replication: Replication,
    /// The last term in which this process has logged that it was replaced.
    replaced_in_term: AtomicU64,
    site_connections: Arc<SiteConnections>,
    keepers: Arc<keepers::Keepers>,
    epochs: EpochManager,
    relays: relays::Relays,
    freezes: FreezeCache,
    excerpts: excerpts::ExcerptCache,
    publications: scan::PublicationTimes,
    schedulers: BatchSchedulers,
    admissions: AdmissionQueues,
    completions: completions::Completions,
    slots: slots::Slots,
    held_leases: lease::HeldLeases,
    plan_turns: scan::PlanTurns,
    quality_permits: scan::QualityPermits,
    heterogeneity_permits: tokio::sync::Semaphore,
    request_permits: request_limits::RequestPermits,
    /// Why each member's last handshake failed. A gateway retries every second, so a reason is
    /// logged only when it changes.
    last_rejections: std::sync::Mutex<BTreeMap<PublicKey, String>>,
    web_login: OnceLock<WebLoginFn>,
    peer_memory_bytes: OnceLock<usize>,
    /// One budget for each member rather than each link, since a member can open any number of
    /// links.
    memory_budgets: std::sync::Mutex<BTreeMap<PublicKey, MemoryBudget>>,
    /// The memory that all peers make it hold together.
    peers_memory: Arc<MemoryPool>,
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
        Ok(Arc::new(Self {
            name: name.into(),
            identity,
            view: LedgerView::new(ledger, charter.clone()),
            replication: Replication::default(),
            replaced_in_term: AtomicU64::default(),
            epochs: EpochManager::new(site_connections.clone(), charter.clone()),
            relays: Default::default(),
            site_connections,
            keepers,
            charter,
            site_charters: std::sync::Mutex::default(),
            unknown_keys: std::sync::Mutex::default(),
            stopped_scans: watch::Sender::default(),
            submitting: tokio::sync::Mutex::default(),
            freezes: FreezeCache::default(),
            excerpts: Default::default(),
            publications: Default::default(),
            slots: Default::default(),
            held_leases: Default::default(),
            plan_turns: Default::default(),
            quality_permits: Default::default(),
            heterogeneity_permits: tokio::sync::Semaphore::new(scan::MAX_HETEROGENEITY_JOBS),
            request_permits: Default::default(),
            schedulers: BatchSchedulers::default(),
            admissions: AdmissionQueues::default(),
            completions: Default::default(),
            last_rejections: std::sync::Mutex::default(),
            web_login: OnceLock::new(),
            peer_memory_bytes: OnceLock::new(),
            peers_memory: Arc::default(),
            memory_budgets: std::sync::Mutex::default(),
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
        self.peer_memory_bytes.get_or_init(|| bytes);
    }

    fn peer_memory_bytes(&self) -> usize {
        *self.peer_memory_bytes.get_or_init(|| DEFAULT_PEER_MEMORY_BYTES)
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
        tasks.spawn(lease::renew_regularly(self.clone()));
        tasks.spawn(excerpts::preload(self.clone()));
        tasks.spawn(admission::check_earlier_holds(self.clone()));
        tasks.spawn(keepers::run(self.clone()));
        tasks.spawn(refill::run(self.clone()));
        tasks.spawn(refill::scrub_regularly(self.clone()));
        while let Some(link) = arrivals.recv().await {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(self.clone().handle_connection(link));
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

    /// Serves one link until it closes. A member that pins no charter, as `cofit doctor` does, gets
    /// only a health report, and a site can then report its operator's consent.
    async fn handle_connection(self: Arc<Self>, mut link: Link) {
        let charter = self.charter();
        let (site, holder) = (charter.site_using(&link.peer), charter.user_of(&link.peer));
        let leaving = charter.former_site(&link.peer).filter(|_| self.admits(&link.peer));
        let former = leaving.as_ref().map(|(name, _)| ("former site", name.as_str()));
        let Some((role, name)) = holder.or(former) else { return };
        let members = charter.sites.len() + charter.analysts.len() + charter.coordinators.len();
        self.peers_memory.set_peers(members);
        let new_budget = || MemoryBudget::within(self.peer_memory_bytes(), &self.peers_memory);
        link.set_budget(lock(&self.memory_budgets).entry(link.peer).or_insert_with(new_budget));
        match handshake(&mut link, Some(charter.root())).await {
            Ok(()) => drop(lock(&self.last_rejections).remove(&link.peer)),
            Err(HandshakeError::Unpinned) if matches!(role, "custodian" | "former site") => return,
            Err(HandshakeError::Unpinned) => {
                link.sender.send(&self.health_report(site.as_ref()).await);
                if site.is_some() && link.receiver.recv::<ConsentGiven>().await.is_ok() {
                    link.sender.send(&self.note_consent().await);
                }
                return;
            }
            Err(error) => {
                let before = lock(&self.last_rejections).insert(link.peer, error.to_string());
                if before != Some(error.to_string()) {
                    tracing::warn!("turned {role} {name} away: {error}");
                }
                return;
            }
        }
        if let Some((site, removal)) = leaving {
            return self.serve_former_site(link, site, removal).await;
        }
        match site {
            Some(site) => {
                let sending = self.send_charters(
                    link.sender.clone(),
                    link.peer,
                    Some(&site),
                    ToSite::Charter,
                );
                let showing = self.send_controls(link.sender.clone());
                let reports = WithdrawalReports::default();
                let keeping = self.keep_in_step(&site, link.sender.clone(), &reports);
                let hear = |charter| self.hear_charter(&site, charter);
                // This polls each of them only when it is woken, and not for every message of the site.
                let mut rare = FuturesUnordered::from_iter([
                    sending.boxed(),
                    showing.boxed(),
                    keeping.boxed(),
                ]);
                tokio::select! {
                    biased;
                    _ = rare.next() => {}
                    () = self.site_connections.serve(site.clone(), link, &self.replication, &reports, hear) => {}
                }
            }
            None if role == "coordinator" => {
                tokio::select! {
                    biased;
                    () = self.send_charters(link.sender.clone(), link.peer, None, FromRelay::Charter) => {}
                    _ = relays::serve(&self, link) => {}
                }
            }
            None if role == "custodian" => {
                tokio::select! {
                    biased;
                    () = self.send_charters(link.sender.clone(), link.peer, None, ToSite::Charter) => {}
                    _ = link.receiver.recv::<()>() => {}
                }
            }
            None => {
                link.receiver.set_frame_limit(MAX_REQUEST_BYTES);
                self.serve_analyst(link).await;
            }
        }
    }
}

/// Locks a mutex. Poisoning is a bug, because no lock in this crate is held across code that a peer
/// can cause to panic.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder panicked")
}
