//! Copies the ledger's log to the sites, and refills the database from them.
//!
//! Every coordinator runs a [`Leader`], and the sites decide which of them leads. An entry is
//! published once half of the sites have stored it. A coordinator answers requests only while its
//! database is known to have every published entry: it leads, or it shares the leader's database.
//!
//! - `links` connects the leader to the sites, and signs and checks its messages;
//! - `roles` acts on the outcome of an election, and decides whether the ledger may be served;
//! - `reading` asks the sites before each answer whether another coordinator has published more;
//! - `adoption` takes up the elected log, and sets aside a database that is forked or damaged;
//! - `refilling` fetches the entries that the database lacks, from the `sources` that have them;
//! - `following` keeps a standby's own database up to date;
//! - `yielding` gives up the lead while the database hangs or is full;
//! - `decision` carries out an approver's decision to give up published entries;
//! - `sharing` finds the coordinators that use the same database;
//! - `evidence` keeps the published positions that the database must have.

mod adoption;
mod decision;
mod evidence;
mod following;
mod links;
mod reading;
mod refilling;
mod roles;
mod sharing;
mod sources;
mod yielding;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{Digest, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::WitnessedPosition;
use cofit_replication::{Leader, ReadRound, Status, Term};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use self::adoption::Damage;
pub(crate) use self::decision::Decision;
use self::decision::{Fork, PendingDecision};
pub(crate) use self::evidence::Evidence;
use self::following::Following;
pub(crate) use self::links::LogLink;
use self::links::{Inbox, Links};
use self::reading::{PendingRead, Reader};
use self::sharing::Sharers;
use self::yielding::Patience;
use crate::ledger_view::ScanRegistry;
use crate::{Coordinator, lock};

const WAITING: &str = "is waiting for the sites to confirm the ledger's position";
/// How often to check for entries that other coordinators wrote.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest time between two steps, so that a burst of replies is handled together.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The shortest time between two rounds of batches, unless a task is waiting for one. Each round
/// costs every site two synchronous writes.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// The state that the rest of the coordinator shares with the replication task, [`run`].
#[derive(Default)]
pub(crate) struct Replication {
    inbox: Inbox,
    pub evidence: Evidence,
    /// The sites whose promise the operator has chosen not to wait for.
    pub skipped_sites: Mutex<SiteSet>,
    decision: Mutex<Option<PendingDecision>>,
    /// The term that this process has last begun in its database.
    pub term: AtomicU64,
    /// The sites' time when they last published or confirmed this log, in milliseconds since 1970.
    confirmed_ms: AtomicU64,
    summary: Mutex<Summary>,
    /// The requests for which no round has been started yet.
    readers: Mutex<Vec<Reader>>,
    /// How long the last of those rounds took that succeeded.
    last_read_time: Mutex<Duration>,
    wake: Notify,
}

/// What the replication task last found.
#[derive(Clone, Default)]
pub(crate) struct Summary {
    /// What keeps the ledger from being verified, as the end of a sentence about the coordinator.
    obstacle: Option<String>,
    /// Whether so many sites are skipped that an approver must accept a possible loss.
    pub needs_approver: bool,
    /// The skipped sites that alone hold up the election, or that the term does without.
    pub skipped: SiteSet,
    fork: Option<Fork>,
    /// Whether the sites follow a coordinator that has another database.
    pub is_standby: bool,
    /// Whether this coordinator leads.
    pub is_leading: bool,
    /// The sites that count. A removed site is among them until its removal is published.
    pub voters: SiteSet,
    /// The voters that have stored all of the database's entries in this term.
    pub holders: SiteSet,
    /// The voters that lack some of the database's entries, or do not count yet.
    pub lagging: SiteSet,
    /// The voters that lack some of the published entries, or do not count yet.
    pub catching_up: SiteSet,
    /// Since when too few sites have counted to confirm an answer, and those that do not.
    cut_off: Option<(Instant, SiteSet)>,
}

impl Replication {
    pub(crate) fn summary(&self) -> Summary {
        lock(&self.summary).clone()
    }

    /// Returns a time at which the sites still followed this log, in milliseconds since 1970. The
    /// present would not do, since a coordinator that is cut off may have been given up meanwhile.
    pub(crate) fn confirmed_ms(&self) -> u64 {
        self.confirmed_ms.load(SeqCst)
    }

    /// Returns the published position that the sites' log lacks, whether or not the database has it.
    pub(crate) fn lost(&self) -> Option<WitnessedPosition> {
        let fork = lock(&self.summary).fork;
        fork.map(|fork| fork.published).or(self.evidence.lost())
    }

    /// Says why the ledger is not verified yet, in words that follow "the coordinator".
    pub(crate) fn obstacle(&self) -> String {
        lock(&self.summary).obstacle.clone().unwrap_or_else(|| WAITING.into())
    }

    fn set_obstacle(&self, obstacle: impl Into<Option<String>>) {
        lock(&self.summary).obstacle = obstacle.into();
    }
}

impl Coordinator {
    /// Returns whether the charter lists another coordinator.
    pub(crate) fn has_rivals(&self) -> bool {
        self.charter().coordinators.iter().any(|other| other.name != self.name)
    }
}

/// The state of the replication task.
struct Replicator<'a> {
    coordinator: &'a Coordinator,
    leader: Leader,
    /// The charter's sites when `leader` was last given them.
    charter_sites: SiteSet,
    links: Links,
    registry: watch::Receiver<ScanRegistry>,
    damage: Damage,
    /// The newest generation that `leader` has been told of.
    generation: u64,
    /// The length of the log that was adopted in this term.
    adopted: u64,
    /// What [`Leader::published`] returned last.
    published: Option<u64>,
    /// The skipped sites that this term does without.
    waived: Option<SiteSet>,
    /// Since when only skipped sites have been missing.
    only_skipped_since: Option<Instant>,
    /// When to try for a new term, after the last has ended.
    restart_at: Option<Instant>,
    elections: u64,
    reads: Vec<PendingRead>,
    /// A published position that the database lacks, and the round that shows whether the sites do too.
    doubt: Option<(WitnessedPosition, ReadRound)>,
    /// The last term that led before this coordinator let the others go first, because it was behind.
    yielded_after: Option<Term>,
    /// The view's number of resets and the database's term when that was last marked as behind.
    marked_at: Option<(u64, u64)>,
    /// The term in which this coordinator has last removed that mark.
    unmarked_in: Option<Term>,
    /// When the leader's mark is next renewed, or `None` if the database is known to have none.
    next_leader_mark: Option<Instant>,
    /// Whether this process has written that mark.
    has_leader_mark: bool,
    sharers: Sharers,
    following: Following,
    next_round: Instant,
    next_recheck: Instant,
    next_offer: Instant,
    patience: Patience,
}

/// Leads or follows, and keeps the ledger's status and watermark up to date. It never returns.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let (view, now) = (&coordinator.view, Instant::now());
    let mut head = view.head.subscribe();
    let mut replicator = Replicator {
        coordinator: &coordinator,
        leader: Leader::new(nonce(&coordinator), 0, coordinator.charter().site_set()),
        charter_sites: coordinator.charter().site_set(),
        links: Links::default(),
        registry: view.registry.subscribe(),
        damage: Damage::default(),
        generation: 0,
        adopted: 0,
        published: None,
        waived: None,
        only_skipped_since: None,
        restart_at: None,
        elections: 0,
        reads: Vec::new(),
        doubt: None,
        yielded_after: None,
        marked_at: None,
        unmarked_in: None,
        next_leader_mark: Some(now),
        has_leader_mark: false,
        sharers: Sharers::new(&coordinator),
        following: Following::default(),
        next_round: now,
        next_recheck: now,
        next_offer: now,
        patience: Patience::default(),
    };
    let mut last_error = None;
    loop {
        let error = replicator.step().await.err().map(|error| view.invalidate_if_corrupt(error));
        if let Some(error) = &error {
            if last_error.as_ref() != Some(error) {
                tracing::warn!("{error}");
            }
            coordinator.replication.set_obstacle(format!("cannot start serving: {error}"));
            // Another coordinator may reach the database, or add entries that a failover then loses.
            match (error, replicator.leader.status()) {
                _ if !replicator.has_rivals() => {}
                (LedgerError::Unavailable(_), _) => replicator.stand_down(),
                (_, Status::Adopt { .. }) => replicator.yield_lead(),
                _ => {}
            }
        }
        last_error = error;
        let idle_since = Instant::now();
        sleep(MIN_POLL_INTERVAL).await;
        tokio::select! {
            biased;
            () = coordinator.replication.wake.notified() => {}
            _ = head.changed() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
        // A process that was paused has probably been replaced, and should drive no more scans.
        if replicator.has_rivals() && idle_since.elapsed() > replicator.patience.limit() {
            replicator.stand_down();
        }
    }
}

impl Replicator<'_> {
    async fn step(&mut self) -> Result<(), LedgerError> {
        self.hear_sites();
        self.start_reads();
        self.watch_decision();
        self.reread_after_fault().await;
        let limit = if self.has_rivals() { self.patience.limit() } else { Duration::MAX };
        let routine = async {
            self.follow_database().await?;
            self.send_requests().await?;
            self.act_on_status().await?;
            self.finish_reads().await
        };
        match timeout(limit, routine).await {
            Ok(outcome) => outcome?,
            Err(_) => return self.wait_for_database().await,
        }
        self.summarise();
        self.note_if_cut_off();
        self.yield_if_full();
        let Coordinator { scans, view, site_connections, .. } = self.coordinator;
        scans.completions.announce(view, site_connections);
        // This precedes giving up the lead, so the sites tell the next leader before they report.
        self.share_loss();
        self.adopt().await
    }

    /// Reads the database's new entries, and gives them to the leader if a round is due.
    async fn follow_database(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        if !self.awaits_new_database() {
            view.catch_up().await?;
            if self.has_rivals() {
                self.sharers.poll(self.coordinator).await?;
            }
        }
        // The head is read first, so that the generation and the sites are no older than it.
        let head = *view.head.borrow();
        let generation = view.registry.borrow().generation.0;
        if generation > self.generation {
            self.generation = generation;
            lock(&self.coordinator.replication.summary).fork = None;
            self.leader.raise_generation(generation);
            self.restart();
        }
        // If no site knows the voters, an election presumes the charter's sites. It takes new ones just as a
        // restart of the coordinator would, which is safe at any moment.
        let sites = self.coordinator.charter().site_set();
        if std::mem::replace(&mut self.charter_sites, sites.clone()) != sites
            && matches!(self.leader.status(), Status::Electing { .. })
        {
            self.restart();
            self.leader.extend(head, sites);
        }
        let has_events = self.registry.borrow_and_update().has_changed();
        if has_events || view.has_waiters() || Instant::now() >= self.next_round {
            self.next_round = Instant::now() + MIN_ROUND_INTERVAL;
            self.leader.extend(head, self.wanted_voters());
        }
        Ok(())
    }

    /// Returns the sites that should count. One that is added counts once it has connected, so that
    /// nothing waits for it before. If others are leaving, it is needed at once.
    fn wanted_voters(&self) -> SiteSet {
        let (recorded, voters) = (self.coordinator.recorded_sites(), self.leader.voters());
        let (is_growing, linked) = (voters.sites.is_subset(&recorded), self.links.alive());
        let counts = |site: &&_| !is_growing || voters.contains(site) || linked.contains(site);
        recorded.iter().filter(counts).cloned().collect()
    }

    fn summarise(&self) {
        let (leader, head) = (&self.leader, self.coordinator.view.head.borrow().sequence);
        let voters = leader.voters().all();
        let mut summary = lock(&self.coordinator.replication.summary);
        let without = |entries: u64| {
            let held = |site| leader.stored(site).or(self.links.reported_length(leader, site));
            let lacks = |site| !leader.is_steady(site) || held(site) < Some(entries);
            voters.iter().filter(|&site| lacks(site)).cloned().collect()
        };
        summary.holders =
            voters.iter().filter(|site| leader.stored(site) >= Some(head)).cloned().collect();
        summary.lagging = without(head);
        summary.catching_up = without(*self.coordinator.view.witnessed.borrow());
        summary.voters = voters;
        summary.is_leading = leader.status() == Status::Leading;
        if let Some(waived) = &self.waived {
            summary.skipped = waived.clone();
        }
    }

    fn has_rivals(&self) -> bool {
        self.coordinator.has_rivals()
    }

    /// Returns whether the database cannot be read, and is about to be set aside.
    fn awaits_new_database(&self) -> bool {
        let end = self.coordinator.view.readable_end();
        self.damage.is_found() || end.is_some() && self.decision().is_some_and(|it| it.keep == end)
    }

    /// Starts a new election.
    fn restart(&mut self) {
        self.leader.restart(nonce(self.coordinator));
        self.elections += 1;
        (self.waived, self.restart_at) = (None, None);
        self.links.forget_requests();
        self.coordinator.replication.wake.notify_one();
    }

    /// Ends the term, and tells the sites so. This needs no database.
    fn resign(&mut self) {
        self.leader.resign();
        self.links.forget_requests();
        self.send_plain_requests();
    }

    /// Stops serving until the sites have been asked again.
    fn stand_down(&mut self) {
        self.coordinator.view.suspend();
        self.resign();
    }
}

/// Draws the nonce of a term. Its first byte depends only on the coordinator, so that a tie between
/// two coordinators always goes the same way, and a simulation can be replayed.
fn nonce(coordinator: &Coordinator) -> u64 {
    let mut bytes = [Digest::of("cofit term order", &coordinator.name).0[0]; 8];
    getrandom::fill(&mut bytes[1..]).expect("the operating system gives random bytes");
    u64::from_be_bytes(bytes)
}
