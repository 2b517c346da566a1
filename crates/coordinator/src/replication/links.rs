//! Carries the leader's requests to the sites, and their replies back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use cofit_core::{Digest, LedgerPosition, SiteName, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::log::{Claim, FromFollower, MAX_PIECE_BYTES, Piece, Proof, ToFollower};
use cofit_protocol::site::ToSite;
use cofit_protocol::{CharterChain, LedgerGeneration, Signed, WitnessedPosition};
use cofit_replication::{Action, Leader, Reply, ReplyBody, Request, SiteState, Status, Term};
use cofit_transport::{Reservation, Sender};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::evidence::Publication;
use super::{POLL_INTERVAL, Replication, Replicator};
use crate::lock;

/// How long a site may be silent and still count as linked. It is less than the silence after which
/// a site follows another coordinator.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// How long the entries that a damaged log lacks are sought, before its site counts as having lost its
/// disk. The value is a choice: it is half of the time for which a client keeps trying.
const MAX_GAP_SEARCH: Duration = Duration::from_secs(30);

/// What has arrived from the sites, and has not been handled yet.
#[derive(Default)]
pub(super) struct Inbox {
    events: Mutex<Vec<(u64, LinkEvent)>>,
    /// The fetches that are waiting for their pieces, by link and id.
    fetches: Mutex<BTreeMap<(u64, u64), PieceSender>>,
    id_counter: AtomicU64,
}

type PieceSender = oneshot::Sender<Option<Piece>>;

enum LinkEvent {
    Opened(SiteName, Sender),
    Reply { reply: Reply, proofs: Vec<Proof>, _reservation: Reservation },
    Changed { _reservation: Reservation },
    Lost { position: Box<Signed<WitnessedPosition>>, _reservation: Reservation },
    Clock { reading: (u64, Instant), _reservation: Reservation },
    Closed,
}

/// One site's link, which takes part in replication until this is dropped.
pub(crate) struct LogLink<'a> {
    replication: &'a Replication,
    id: u64,
}

impl<'a> LogLink<'a> {
    /// Replaces any earlier link of `site`.
    pub(crate) fn open(replication: &'a Replication, site: SiteName, sender: Sender) -> Self {
        let link = Self { replication, id: replication.inbox.id_counter.fetch_add(1, Relaxed) };
        link.push(LinkEvent::Opened(site, sender));
        link
    }

    /// Passes on a message of the site, which counts against its budget until it is handled.
    pub(crate) fn deliver(&self, message: FromFollower, _reservation: Reservation) {
        match message {
            FromFollower::Reply(reply, proofs) => {
                self.push(LinkEvent::Reply { reply, proofs, _reservation })
            }
            FromFollower::Changed => self.push(LinkEvent::Changed { _reservation }),
            FromFollower::Lost(position) => self.push(LinkEvent::Lost { position, _reservation }),
            FromFollower::Clock(now_ms) => {
                self.push(LinkEvent::Clock { reading: (now_ms, Instant::now()), _reservation })
            }
            FromFollower::Fetched(id, piece) => {
                if let Some(waiting) = lock(&self.replication.inbox.fetches).remove(&(self.id, id))
                {
                    waiting.send(piece).ok();
                }
            }
        }
    }

    fn push(&self, event: LinkEvent) {
        lock(&self.replication.inbox.events).push((self.id, event));
        self.replication.wake.notify_one();
    }
}

impl Drop for LogLink<'_> {
    fn drop(&mut self) {
        self.push(LinkEvent::Closed);
    }
}

/// The open links, as the replication task knows them.
#[derive(Default)]
pub(super) struct Links {
    open: BTreeMap<u64, OpenLink>,
    /// The link for each name that the leader knows. A renamed site also answers for its old name.
    names: BTreeMap<SiteName, u64>,
    /// The leader's actions that an error of the database has held up.
    actions: VecDeque<Action>,
    /// The charter under which the reports were checked.
    edition: Option<Digest>,
    /// Whether a site has reported since this was last reset.
    pub has_news: bool,
    /// The position that a site has last shown as lost.
    pub shown_as_lost: Option<LedgerPosition>,
    /// When a refill first failed to reach each of these hashes, since this coordinator last led.
    pub failed_refills: BTreeMap<Digest, Instant>,
}

struct OpenLink {
    site: SiteName,
    sender: Sender,
    /// The site's last report.
    state: Option<SiteState>,
    /// Whether the site has reported something that no known coordinator has signed.
    is_doubted: bool,
    /// The lost position that the site was last given on this link.
    given: Option<WitnessedPosition>,
    /// The site's clock in milliseconds since 1970, and when that was heard.
    clock: Option<(u64, Instant)>,
}

impl Links {
    fn get(&self, site: &SiteName) -> Option<&OpenLink> {
        self.open.get(self.names.get(site)?)
    }

    pub(super) fn record_failed_refill(&mut self, target: LedgerPosition) {
        self.failed_refills.entry(target.hash).or_insert_with(Instant::now);
    }

    pub(super) fn forget_requests(&mut self) {
        self.actions.clear();
    }

    /// Returns the sites that have been heard from lately.
    pub(super) fn alive(&self) -> SiteSet {
        let is_alive = |link: &OpenLink| is_alive(&link.sender);
        self.names.keys().filter(|site| self.get(site).is_some_and(is_alive)).cloned().collect()
    }

    /// Returns whether any of `sites` has reported on its present link.
    pub(super) fn has_reported(&self, sites: &SiteSet) -> bool {
        sites
            .iter()
            .any(|site| self.get(site).is_some_and(|link| link.state.is_some() && !link.is_doubted))
    }

    /// Returns the median of the sites' clocks, in milliseconds since 1970.
    ///
    /// No single clock may date anything ahead. So this machine's decides between two middle ones, and
    /// bounds a lone one.
    pub(super) fn median_clock_ms(&self) -> Option<u64> {
        let readings = self.open.values().filter_map(|link| link.clock);
        let mut clocks = Vec::from_iter(
            readings.map(|(then, at)| then.saturating_add(at.elapsed().as_millis() as u64)),
        );
        clocks.sort_unstable();
        let upper = *clocks.get(clocks.len() / 2)?;
        let lower = if clocks.len() == 1 { 0 } else { clocks[(clocks.len() - 1) / 2] };
        let own = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Some(own.clamp(lower, upper))
    }

    pub(super) fn doubted(&self) -> SiteSet {
        self.open.values().filter(|link| link.is_doubted).map(|link| link.site.clone()).collect()
    }

    /// Iterates over the last report on each link.
    pub(super) fn states(&self) -> impl Iterator<Item = &SiteState> {
        self.open.values().filter_map(|link| link.state.as_ref())
    }

    /// Returns `elected`, unless a site that was too slow for the election has a log of a later generation.
    /// Every election must offer an approver the same history, whichever sites answer first.
    pub(super) fn in_newest_generation(&self, elected: LedgerPosition) -> LedgerPosition {
        let logs = self.states().filter(|it| !self.failed_refills.contains_key(&it.head.hash));
        let holders = self.states().filter(|it| it.head == elected);
        let generation = holders.map(|it| it.accepted.generation).max().unwrap_or(u64::MAX);
        let later = logs.filter(|it| it.accepted.generation > generation);
        later.max_by_key(|it| (it.accepted, it.head.sequence)).map_or(elected, |it| it.head)
    }

    /// Returns the newest term that a site has accepted, the last entry that it has published, and the
    /// sites that have that entry.
    pub(super) fn newest_published(&self) -> Option<(Term, LedgerPosition, SiteSet)> {
        let held = self.states().filter(|it| it.published.sequence <= it.head.sequence);
        let newest = held.max_by_key(|it| (it.accepted, it.published.sequence))?;
        let has_it = |state: &SiteState| {
            state.accepted == newest.accepted && state.head.sequence >= newest.published.sequence
        };
        let holders = self.open.values().filter(|link| link.state.as_ref().is_some_and(has_it));
        Some((newest.accepted, newest.published, holders.map(|link| link.site.clone()).collect()))
    }

    /// Returns the length of a site's log, as it has reported it to a standby.
    pub(super) fn reported_length(&self, leader: &Leader, site: &SiteName) -> Option<u64> {
        let state =
            self.get(site)?.state.as_ref().filter(|_| leader.status() != Status::Leading)?;
        Some(state.head.sequence)
    }
}

fn is_alive(link: &Sender) -> bool {
    !link.is_closed() && link.silent_for() < MAX_SILENCE
}

fn is_proven(state: &SiteState, proofs: &[Proof], charter: &CharterChain) -> bool {
    Claim::of_state(state).iter().all(|claim| claim.proof_in(proofs, charter).is_some())
}

impl Replicator<'_> {
    /// Gives the leader everything that has arrived.
    pub(super) fn hear_sites(&mut self) {
        let charter = self.coordinator.charter();
        if self.links.edition.replace(charter.fingerprint()) != Some(charter.fingerprint()) {
            // The new edition may list the key that signed what a site has reported.
            let doubted = self.links.open.iter().filter(|(_, link)| link.is_doubted);
            for id in Vec::from_iter(doubted.map(|(&id, _)| id)) {
                self.forget_link(id);
            }
        }
        let events = std::mem::take(&mut *lock(&self.coordinator.replication.inbox.events));
        // Links end first, since nothing that was said on them counts afterwards.
        let mut messages = Vec::new();
        for (id, event) in events {
            match event {
                LinkEvent::Opened(site, sender) => {
                    let earlier = self.links.open.iter().find(|(_, link)| link.site == site);
                    if let Some((&earlier, _)) = earlier {
                        self.close_link(earlier);
                    }
                    let link = OpenLink {
                        site,
                        sender,
                        state: None,
                        is_doubted: false,
                        given: None,
                        clock: None,
                    };
                    self.links.open.insert(id, link);
                }
                LinkEvent::Clock { reading, .. } => {
                    self.links.open.entry(id).and_modify(|link| link.clock = Some(reading));
                }
                LinkEvent::Closed => self.close_link(id),
                message => messages.push((id, message)),
            }
        }
        self.leader.set_time(self.links.median_clock_ms().unwrap_or_default());
        for (id, message) in messages {
            match message {
                LinkEvent::Reply { reply, proofs, .. } => self.hear(id, reply, &proofs, &charter),
                LinkEvent::Lost { position, .. } => self.hear_lost(id, &position, &charter),
                _ => self.forget_link(id),
            }
        }
        self.name_links(&charter);
    }

    fn hear(&mut self, id: u64, mut reply: Reply, proofs: &[Proof], charter: &CharterChain) {
        let Some(link) = self.links.open.get_mut(&id) else { return };
        if let Some(state) = reply.state().filter(|&state| link.state.as_ref() != Some(state)) {
            link.is_doubted = !is_proven(state, proofs, charter);
            if link.is_doubted {
                let site = &link.site;
                tracing::warn!(%site, "reports a ledger that no coordinator of the charter signed");
                return;
            }
            link.state = Some(state.clone());
            self.links.has_news = true;
            let published = WitnessedPosition::published_in(state);
            if let Some(signed) = Claim::Published(published).proof_in(proofs, charter) {
                let witness = format!("site {}", link.site);
                let evidence = &self.coordinator.replication.evidence;
                evidence.add_signed(Publication::known_to(state), &witness, signed);
            }
        }
        // Whoever has left the lead to another need not wait once that one has it.
        if matches!(&reply.body, ReplyBody::Report(report) if report.follows_rival) {
            self.restart_at = self.restart_at.map(|at| at.min(Instant::now() + POLL_INTERVAL));
        }
        // The only copy of an unpublished tail may be damaged, and must not block every election.
        if let ReplyBody::Report(report) = &mut reply.body
            && report.has_gap
            && let Some(first_failure) = self.links.failed_refills.get(&report.state.head.hash)
            && first_failure.elapsed() > MAX_GAP_SEARCH
        {
            report.state = report.state.clone().cut_to(LedgerPosition::default());
        }
        for (name, _) in self.links.names.iter().filter(|&(_, &link)| link == id) {
            self.leader.receive(name, reply.clone());
        }
    }

    fn hear_lost(&mut self, id: u64, position: &Signed<WitnessedPosition>, charter: &CharterChain) {
        if let Some(link) = self.links.open.get(&id)
            && let Some(by) = self.coordinator.proof_of(position, charter)
        {
            let witness = format!("site {}", link.site);
            self.coordinator.replication.evidence.add_signed(position.body.into(), &witness, by);
            self.links.shown_as_lost = Some(position.body.position).filter(|at| at.sequence > 0);
        }
    }

    /// Leaves the position that the ledger has lost, if there is one, with every site.
    pub(super) fn share_loss(&mut self) {
        let Some(lost) = self.coordinator.replication.lost() else { return };
        for link in self.links.open.values_mut() {
            if link.given.replace(lost) != Some(lost) {
                let signed = self.coordinator.signed_evidence(lost);
                link.sender.send(&ToSite::Log(ToFollower::Lost(signed.into())));
            }
        }
    }

    fn close_link(&mut self, id: u64) {
        self.links.open.remove(&id);
        self.forget_link(id);
    }

    /// Makes the leader forget what was said on a link. If that is still open, it starts afresh.
    fn forget_link(&mut self, id: u64) {
        let Links { names, actions, .. } = &mut self.links;
        for (name, _) in names.extract_if(.., |_, link| *link == id) {
            self.leader.disconnected(&name);
            actions
                .retain(|(Action::Send { site, .. } | Action::Verify { site, .. })| *site != name);
        }
    }

    /// Tells the leader of each link, under its site's name and any former one that still counts.
    fn name_links(&mut self, charter: &CharterChain) {
        let former: SiteSet =
            self.leader.voters().all().difference(&charter.site_set()).cloned().collect();
        for (&id, link) in &self.links.open {
            let earlier = if former.is_empty() { Vec::new() } else { charter.names_of(&link.site) };
            let earlier = earlier.iter().map(|(_, name)| name).filter(|name| former.contains(name));
            for name in earlier.chain([&link.site]) {
                if !self.links.names.contains_key(name) {
                    self.links.names.insert(name.clone(), id);
                    self.leader.connected(name);
                }
            }
        }
    }

    /// Does all that the leader asks for. After an error, the next call goes on from there.
    pub(super) async fn send_requests(&mut self) -> Result<(), LedgerError> {
        let mut pieces = BTreeMap::new();
        loop {
            self.send_plain_requests();
            match self.links.actions.front().cloned() {
                None => return Ok(()),
                Some(Action::Verify { site, position, generation }) => {
                    let state = self.links.get(&site).and_then(|link| link.state.as_ref());
                    let seen =
                        WitnessedPosition { generation: LedgerGeneration(generation), position };
                    let known = Publication {
                        seen,
                        ..state.map(Publication::known_to).unwrap_or_default()
                    };
                    let view = &self.coordinator.view;
                    let is_settled = view.gives_up(known) || view.ledger.contains(position).await?;
                    self.leader.verified(&site, is_settled);
                }
                Some(Action::Send { site, request }) => {
                    let range = request.entries().unwrap_or_default();
                    let piece = match pieces.remove(&range) {
                        Some(piece) => piece,
                        None => self.read_piece(range).await?,
                    };
                    self.send(&site, request, Some(piece.clone()));
                    pieces.insert(range, piece);
                }
            }
            self.links.actions.pop_front();
        }
    }

    /// Sends the requests that need no database, and queues the leader's other actions.
    pub(super) fn send_plain_requests(&mut self) {
        while let Some(action) = self.leader.poll() {
            match action {
                Action::Send { site, request } if request.entries().is_none() => {
                    self.send(&site, request, None)
                }
                action => self.links.actions.push_back(action),
            }
        }
    }

    fn send(&self, site: &SiteName, request: Request, piece: Option<Piece>) {
        let Some(link) = self.links.get(site) else { return };
        let (identity, charter) = (self.coordinator.identity.get(), self.coordinator.charter());
        let claims =
            Claim::of_request(&request, piece.as_ref().map(Piece::end).unwrap_or_default());
        let proofs = claims.iter().map(|claim| claim.prove(&identity, &charter)).collect();
        link.sender.send(&ToSite::Log(ToFollower::Request {
            request: request.into(),
            piece,
            proofs,
        }));
    }

    async fn read_piece(&self, (after, upto): (u64, u64)) -> Result<Piece, LedgerError> {
        let view = &self.coordinator.view;
        let head = *view.head.borrow();
        if after == head.sequence {
            return Ok(Piece { after: head, entries: Vec::new() });
        }
        let position = view.ledger.position_at(after).await?;
        let entries = match after < upto {
            true => view.ledger.log(after, upto, MAX_PIECE_BYTES).await?,
            false => Vec::new(),
        };
        // A database that was replaced meanwhile must not be copied under this term.
        view.require_position(head).await?;
        let entries = entries.into_iter().map(|(_, entry)| entry).collect();
        let missing = || LedgerError::Corrupt(format!("entry {after} is missing"));
        Ok(Piece { after: position.ok_or_else(missing)?, entries })
    }

    /// Asks a site for the first entries of a range. It returns `None` if the site lacks them, falls
    /// silent or takes longer than `limit`.
    pub(super) async fn fetch(
        &self,
        site: &SiteName,
        (after, upto): (u64, u64),
        limit: Duration,
    ) -> Option<Piece> {
        let (inbox, deadline) = (&self.coordinator.replication.inbox, Instant::now() + limit);
        let (link, id) = (*self.links.names.get(site)?, inbox.id_counter.fetch_add(1, Relaxed));
        let (sender, (waiting, mut piece)) = (&self.links.get(site)?.sender, oneshot::channel());
        lock(&inbox.fetches).retain(|_, earlier| !earlier.is_closed());
        lock(&inbox.fetches).insert((link, id), waiting);
        sender.send(&ToSite::Log(ToFollower::Fetch { id, after, upto }));
        while is_alive(sender) && Instant::now() < deadline {
            if let Ok(piece) = timeout(POLL_INTERVAL, &mut piece).await {
                return piece.ok().flatten().filter(|piece| piece.after.sequence == after);
            }
        }
        None
    }
}
