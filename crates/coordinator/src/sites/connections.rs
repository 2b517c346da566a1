//! Holds the connection to each site, and routes the messages that arrive on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::CharterChain;
use cofit_protocol::analyst::{LossyLink, SiteHealth};
use cofit_protocol::room::Room;
use cofit_protocol::site::{
    AnyId, FromSite, GatewayInstance, GatewayRole, MissingChunks, Reply, ToSite,
};
use cofit_transport::{Frame, Link, LinkError, OtherProtocol, PacketLoss, Reservation, Sender};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::census::{LastCensus, SiteState};
use super::debts::{DebtId, Debts};
use super::look_ups::RunningLookUps;
use super::steadiness::Steadiness;
use crate::keepers::Keepers;
use crate::lock;
use crate::replication::{LogLink, Replication};
use crate::site_records::WithdrawalReports;

/// How long a site may be silent and still count as reachable. Links send a heartbeat every second,
/// so a longer silence means that the site is paused or cut off.
pub(crate) const MAX_SILENCE: Duration = Duration::from_millis(2500);
/// How long after its last attempt to connect a duplicate gateway is still reported.
const DUPLICATE_REPORT_TIME: Duration = Duration::from_secs(5);
/// How many of a site's gateway processes are remembered, in order to recognise a duplicate.
const MAX_INSTANCES: usize = 16;

/// The current connection of every site, and the channels that replies are routed to by id.
pub(crate) struct SiteConnections {
    counters: Mutex<BTreeMap<SiteName, Arc<SiteCounters>>>,
    connections: watch::Sender<BTreeMap<SiteName, Arc<SiteConnection>>>,
    reply_channels: Mutex<BTreeMap<AnyId, mpsc::UnboundedSender<RoutedReply>>>,
    id_counter: AtomicU64,
    debt_counter: AtomicU64,
    keepers: Arc<Keepers>,
    pub(super) last_census: LastCensus,
    pub look_ups: RunningLookUps,
}

/// One link to one site. A site that reconnects gets a new one.
pub(crate) struct SiteConnection {
    pub id: ConnectionId,
    pub site: SiteName,
    pub sender: Sender,
    pub counters: Arc<SiteCounters>,
    /// The replies that exchanges are waiting for on this connection.
    pub debts: Mutex<Debts>,
    role: Option<GatewayRole>,
    worker_threads: AtomicU32,
    worker_protocol: Mutex<Option<u32>>,
    missing_chunks: Mutex<MissingChunks>,
    are_workers_silent: AtomicBool,
    has_overdue_read: AtomicBool,
    is_computing: AtomicBool,
    is_open: AtomicBool,
}

/// A gateway's process, with its role if the site has two.
type Process = (GatewayInstance, Option<GatewayRole>);

/// The statistics of a site that are kept across its connections.
#[derive(Default)]
pub(crate) struct SiteCounters {
    /// Counts replies that took a job further than any earlier attempt had.
    pub useful_uploads: AtomicU64,
    disconnections: AtomicU64,
    steadiness: Mutex<Steadiness>,
    bytes_up: AtomicU64,
    overruns: Mutex<Overruns>,
    room: Mutex<Option<Room>>,
    last_disk_error: Mutex<Option<Instant>>,
    /// The gateway processes that have been accepted, with the current one last.
    instances: Mutex<VecDeque<Process>>,
    pub(super) last_duplicate: Mutex<Option<Instant>>,
    /// When the site's other gateway was last heard standing by.
    pub(super) last_spare: Mutex<Option<Instant>>,
    /// When its standby last took over from a primary that could not use its disk.
    pub(super) last_unsound_primary: Mutex<Option<Instant>>,
    pub other_protocol: OtherProtocol,
}

/// Counts a site's links that ended because their work needed more memory than a node allows.
#[derive(Clone, Copy, Default)]
pub(super) struct Overruns {
    pub at_gateway: u64,
    pub at_coordinator: u64,
}

/// A message for the exchange that registered an id.
pub(crate) enum RoutedReply {
    /// A site's reply, with its size and its share of the site's memory budget.
    Reply { connection: ConnectionId, reply: Reply, bytes: usize, reservation: Reservation },
    /// A connection closed, which may or may not be one of the exchange's.
    AnyConnectionClosed,
}

/// Identifies one connection, so that replies on a replaced connection can be ignored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ConnectionId(u64);

impl SiteConnection {
    pub(crate) fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    /// Returns the threads of the site's workers, whether or not those can read all of its genotypes.
    fn working_threads(&self) -> u32 {
        self.worker_threads.load(Relaxed).max(lock(&self.missing_chunks).threads)
    }
}

impl SiteConnections {
    pub(crate) fn new(sites: &SiteSet, keepers: Arc<Keepers>) -> Self {
        Self {
            keepers,
            last_census: LastCensus::default(),
            look_ups: RunningLookUps::default(),
            counters: Mutex::new(sites.iter().map(|site| (site.clone(), Arc::default())).collect()),
            connections: watch::Sender::default(),
            reply_channels: Mutex::default(),
            id_counter: AtomicU64::new(1),
            debt_counter: AtomicU64::default(),
        }
    }

    /// Returns an id that is higher than all earlier ones.
    pub(crate) fn next_id(&self) -> AnyId {
        AnyId(self.id_counter.fetch_add(1, Relaxed))
    }

    pub(super) fn next_debt_id(&self) -> DebtId {
        DebtId(self.debt_counter.fetch_add(1, Relaxed))
    }

    pub(crate) fn counters_of(&self, site: &SiteName) -> Arc<SiteCounters> {
        lock(&self.counters).entry(site.clone()).or_default().clone()
    }

    /// Makes `link` the site's current connection, and routes its messages until it closes. It takes the
    /// gateway's role, if it has one, and the first message of its session.
    pub(crate) async fn serve(
        &self,
        site: SiteName,
        link: Link,
        (role, first): (Option<GatewayRole>, FromSite),
        replication: &Replication,
        withdrawals: &WithdrawalReports,
        hear_charter: impl Fn(CharterChain),
    ) {
        let Link { sender, mut receiver, .. } = link;
        let instance = match first {
            FromSite::Instance(instance) => instance,
            // A site that cannot write its audit log gets no further than this, and any other
            // fault of its disk can overtake its first message.
            FromSite::DiskError => {
                let health = self.health(&site);
                if !health.reachable {
                    self.keepers.connect(site.clone(), sender).receive_disk_error();
                } else if health.gateway_role.is_some() {
                    return; // The site's other gateway serves.
                }
                return *lock(&self.counters_of(&site).last_disk_error) = Some(Instant::now());
            }
            _ => return,
        };
        if !self.accept_instance(&site, (instance, role), &sender) {
            return;
        }
        let connection = Arc::new(SiteConnection {
            id: ConnectionId(self.next_id().0),
            counters: self.counters_of(&site),
            site,
            sender,
            debts: Mutex::default(),
            role,
            worker_threads: AtomicU32::new(0),
            worker_protocol: Mutex::default(),
            missing_chunks: Mutex::default(),
            are_workers_silent: AtomicBool::default(),
            has_overdue_read: AtomicBool::default(),
            is_computing: AtomicBool::default(),
            is_open: AtomicBool::new(true),
        });
        tracing::info!(site = %connection.site, gateway = role.map(tracing::field::display), "connected");
        let mut replaced = None;
        self.connections.send_modify(|connections| {
            replaced = connections.insert(connection.site.clone(), connection.clone())
        });
        replaced.inspect(|old| self.close(old));
        let log = LogLink::open(replication, connection.site.clone(), connection.sender.clone());

        let mut keeper = self.keepers.connect(connection.site.clone(), connection.sender.clone());
        let mut _missing_chunks_memory = None;
        let error = loop {
            let message = match receiver.recv().await {
                Ok(message) => message,
                Err(error) => break error,
            };
            let bytes = receiver.last_frame_bytes();
            connection.counters.bytes_up.fetch_add(bytes as u64, Relaxed);
            match message {
                FromSite::Log(message) => log.deliver(message, receiver.keep_last()),
                FromSite::Instance(_) | FromSite::Paired(_) => {}
                FromSite::WorkerProtocol(version) => *lock(&connection.worker_protocol) = version,
                FromSite::OverBudget => lock(&connection.counters.overruns).at_gateway += 1,
                FromSite::Charter(charter) => hear_charter(*charter),
                FromSite::Withdrawals(part) => drop(withdrawals.lacking.send_replace(Some(part))),
                FromSite::WithdrawalsLabel(label) => {
                    withdrawals.label.send_replace(Some(label));
                }
                FromSite::Stopped(scans) => drop(withdrawals.stopped.send_replace(Some(scans))),
                FromSite::DiskError => {
                    keeper.receive_disk_error();
                    *lock(&connection.counters.last_disk_error) = Some(Instant::now())
                }
                FromSite::Keep(message) => keeper.receive(message, receiver.keep_last()),
                FromSite::WorkersSilent(are) => connection.are_workers_silent.store(are, Relaxed),
                FromSite::ReadOverdue(is) => connection.has_overdue_read.store(is, Relaxed),
                FromSite::Computing(is) => connection.is_computing.store(is, Relaxed),
                FromSite::Room(room) => *lock(&connection.counters.room) = Some(room),
                FromSite::Capacity(threads) => {
                    self.connections
                        .send_modify(|_| connection.worker_threads.store(threads, Relaxed));
                }
                FromSite::MissingChunks(missing) => {
                    _missing_chunks_memory = Some(receiver.keep_last());
                    self.connections.send_modify(|_| *lock(&connection.missing_chunks) = missing);
                }
                FromSite::Reply(id, reply) => {
                    if let Some(channel) = lock(&self.reply_channels).get(&id) {
                        let reservation = receiver.keep_last();
                        drop(channel.send(RoutedReply::Reply {
                            connection: connection.id,
                            reply,
                            bytes,
                            reservation,
                        }));
                    }
                }
            }
        };
        tracing::warn!(site = %connection.site, "lost its link: {error}");
        if matches!(error, LinkError::OverBudget { .. }) {
            lock(&connection.counters.overruns).at_coordinator += 1;
        }
        self.close(&connection);
    }

    /// Returns whether a connection from this gateway process should replace the site's current one.
    ///
    /// A process that has not been seen before is accepted, since the gateway may have restarted
    /// without closing its link. If a process returns after it was replaced, two are running. Both
    /// are warned, and the current one stays while it is ready, so that scans continue.
    fn accept_instance(&self, site: &SiteName, instance: Process, sender: &Sender) -> bool {
        let (counters, health) = (self.counters_of(site), self.health(site));
        let mut instances = lock(&counters.instances);
        let last_role = instances.back().and_then(|(_, role)| *role);
        if last_role.zip(instance.1).is_some_and(|(last, role)| last != role) {
            // The site's two gateways take turns, and the other one's faults end with its turn.
            instances.clear();
        }
        if instances.back() == Some(&instance) {
            return true;
        }
        if instance.1.is_some() {
            // Another process's disk error must not have this one displaced.
            *lock(&counters.last_disk_error) = None;
        }
        if instances.contains(&instance) {
            *lock(&counters.last_duplicate) = Some(Instant::now());
            sender.send(&ToSite::DuplicateGateway);
            if !health.has_duplicate_gateway {
                tracing::error!(%site, "two gateways are using this site's key; stop the duplicate");
                if let Some(current) = self.connections.borrow().get(site) {
                    current.sender.send(&ToSite::DuplicateGateway);
                }
            }
            if health.is_ready() {
                return false;
            }
        }
        instances.retain(|&known| known != instance);
        instances.push_back(instance);
        if instances.len() > MAX_INSTANCES {
            instances.pop_front();
        }
        true
    }

    fn close(&self, connection: &SiteConnection) {
        connection.sender.close();
        if connection.is_open.swap(false, Relaxed) {
            connection.counters.disconnections.fetch_add(1, Relaxed);
            lock(&connection.counters.steadiness).record_break();
            self.connections.send_modify(|connections| {
                connections.retain(|_, current| current.id != connection.id)
            });
            lock(&self.reply_channels)
                .values()
                .for_each(|channel| drop(channel.send(RoutedReply::AnyConnectionClosed)));
        }
    }

    /// Returns a channel for the replies with this id. Replies without a channel are discarded.
    pub(crate) fn register_replies(&self, id: AnyId) -> mpsc::UnboundedReceiver<RoutedReply> {
        let (channel, replies) = mpsc::unbounded_channel();
        lock(&self.reply_channels).insert(id, channel);
        replies
    }

    pub(crate) fn unregister_replies(&self, id: AnyId) {
        lock(&self.reply_channels).remove(&id);
    }

    /// Waits until all of `sites` are connected and have workers, and returns their connections in
    /// site order.
    pub(crate) async fn ready_connections(&self, sites: &SiteSet) -> Vec<Arc<SiteConnection>> {
        self.connections_once(sites, |connection| connection.worker_threads.load(Relaxed) > 0).await
    }

    /// Does the same, but also takes a site whose workers can read only some of its genotypes.
    pub(super) async fn working_connections(&self, sites: &SiteSet) -> Vec<Arc<SiteConnection>> {
        self.connections_once(sites, |connection| connection.working_threads() > 0).await
    }

    async fn connections_once(
        &self,
        sites: &SiteSet,
        is_ready: impl Fn(&SiteConnection) -> bool,
    ) -> Vec<Arc<SiteConnection>> {
        let mut connections = self.connections.subscribe();
        loop {
            let ready: Option<Vec<_>> = {
                let connections = connections.borrow_and_update();
                let ready = |site| connections.get(site).filter(|connection| is_ready(connection));
                sites.iter().map(|site| ready(site).cloned()).collect()
            };
            if let Some(ready) = ready {
                return ready;
            }
            connections.changed().await.expect("the sender outlives this borrow");
        }
    }

    pub(crate) fn broadcast(&self, message: &ToSite) {
        let frame = Frame::of(message);
        self.connections
            .borrow()
            .values()
            .for_each(|connection| connection.sender.send_frame(&frame));
    }

    pub(super) fn overruns(&self, site: &SiteName) -> Overruns {
        lock(&self.counters).get(site).map(|site| *lock(&site.overruns)).unwrap_or_default()
    }

    /// Returns the least room that any of `sites` last reported.
    pub(crate) fn room(&self, sites: &SiteSet) -> Room {
        let counters = lock(&self.counters);
        let reported = |site| counters.get(site).and_then(|site| *lock(&site.room));
        let rooms = sites.iter().map(|site| reported(site).unwrap_or(Room::ASSUMED));
        rooms.min().unwrap_or(Room::ASSUMED)
    }

    /// Returns the most worker threads at any of `sites`, and the chunks that any of them cannot read.
    pub(crate) fn workers_of(&self, sites: &SiteSet) -> (u32, BTreeSet<u32>) {
        let (connections, mut threads, mut missing) =
            (self.connections.borrow(), 0, BTreeSet::new());
        for connection in sites.iter().filter_map(|site| connections.get(site)) {
            threads = threads.max(connection.working_threads());
            missing.extend(&lock(&connection.missing_chunks).chunks);
        }
        (threads, missing)
    }

    pub(crate) fn connected_sites(&self) -> usize {
        self.connections.borrow().len()
    }

    /// Returns how many sites are connected over a link that does not keep breaking.
    pub(crate) fn steady_sites(&self) -> usize {
        let connections: Vec<_> = self.connections.borrow().values().cloned().collect();
        connections.iter().filter(|link| lock(&link.counters.steadiness).is_steady()).count()
    }

    /// Notes that this coordinator gives up its scans, so that its bad links are about to fall idle.
    pub(crate) fn record_yield(&self) {
        let sites: Vec<_> = lock(&self.counters).values().cloned().collect();
        sites.iter().for_each(|site| lock(&site.steadiness).record_yield());
    }

    /// Returns the sites of the first charter, and all that have connected since.
    pub(super) fn known_sites(&self) -> Vec<SiteName> {
        lock(&self.counters).keys().cloned().collect()
    }

    /// Observes a site now.
    pub(crate) fn state(&self, site: &SiteName) -> SiteState {
        let connection = self.connections.borrow().get(site).cloned();
        let counters = lock(&self.counters).get(site).cloned().unwrap_or_default();
        let has_overdue_read =
            connection.as_ref().is_some_and(|it| it.has_overdue_read.load(Relaxed));
        let health = self.health(site);
        SiteState {
            is_computing: health.is_computing,
            health,
            disconnections: counters.disconnections.load(Relaxed),
            are_workers_silent: connection
                .as_ref()
                .is_some_and(|it| it.are_workers_silent.load(Relaxed)),
            has_overdue_read,
            connection,
        }
    }

    pub(crate) fn health(&self, site: &SiteName) -> SiteHealth {
        let connection = self.connections.borrow().get(site).cloned();
        let counters = lock(&self.counters).get(site).cloned().unwrap_or_default();
        let has_disk_error = lock(&counters.last_disk_error)
            .is_some_and(|reported| reported.elapsed() < MAX_SILENCE);
        let has_duplicate_gateway = lock(&counters.last_duplicate)
            .is_some_and(|seen| seen.elapsed() < DUPLICATE_REPORT_TIME);
        SiteHealth {
            has_disk_error,
            has_duplicate_gateway,
            gateway_role: connection.as_ref().and_then(|connection| connection.role),
            has_spare_gateway: lock(&counters.last_spare)
                .is_some_and(|at| at.elapsed() < MAX_SILENCE),
            other_protocol: match &connection {
                Some(connection) => *lock(&connection.worker_protocol),
                None => counters.other_protocol.get(),
            },
            is_catching_up: connection.is_some() && self.keepers.is_catching_up(site),
            ledger_space: self.keepers.space(site),
            name: site.clone(),
            reachable: connection
                .as_ref()
                .is_some_and(|connection| connection.sender.silent_for() < MAX_SILENCE),
            worker_threads: connection
                .as_ref()
                .map_or(0, |connection| connection.worker_threads.load(Relaxed)),
            pending_rounds: connection
                .as_ref()
                .map_or(0, |connection| lock(&connection.debts).count()),
            is_computing: connection.as_ref().is_some_and(|it| {
                it.is_computing.load(Relaxed)
                    && !it.are_workers_silent.load(Relaxed)
                    && !it.has_overdue_read.load(Relaxed)
            }),
            useful_uploads: counters.useful_uploads.load(Relaxed),
            bytes_up: counters.bytes_up.load(Relaxed),
            lossy_link: connection.and_then(|it| it.sender.packet_loss()).map(
                |PacketLoss { resent_per_mille, connections }| LossyLink {
                    resent_per_mille,
                    connections,
                },
            ),
        }
    }
}
