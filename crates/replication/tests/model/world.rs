//! Two coordinators and their sites, joined by links that deliver one message at a time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;

use cofit_core::{Digest, LedgerPosition, SiteName, SiteSet};
use cofit_replication::{Action, Follower, Leader, Reply, ReplyBody, Request, SiteState, Status};
use fastrand::Rng;

/// The broken promise that ends a schedule.
pub(crate) type Checked = Result<(), &'static str>;

#[derive(Clone)]
pub(crate) struct Entry {
    pub position: LedgerPosition,
    /// The sites of the charter as of this entry.
    pub sites: Rc<SiteSet>,
    pub written_at: u32,
}

/// A log, whose element 0 stands for the empty ledger.
#[derive(Clone)]
pub(crate) struct Log(pub Vec<Entry>);

impl Log {
    pub(crate) fn last(&self) -> &Entry {
        self.0.last().expect("element 0 stays")
    }

    pub(crate) fn head(&self) -> LedgerPosition {
        self.last().position
    }

    pub(crate) fn sites(&self) -> SiteSet {
        SiteSet::clone(&self.last().sites)
    }

    pub(crate) fn contains(&self, position: LedgerPosition) -> bool {
        self.0.get(position.sequence as usize).is_some_and(|entry| entry.position == position)
    }
}

#[derive(Clone)]
pub(crate) struct Disk {
    pub state: SiteState,
    pub log: Log,
}

pub(crate) struct Site {
    pub name: SiteName,
    pub disk: Disk,
    pub follower: Follower,
    /// The disk and the process of the site's gateway that does not serve.
    idle: (Disk, Follower),
    pub is_on_standby: bool,
    pub is_running: bool,
    /// When the site got an old or empty disk, unless it has caught up since.
    pub behind_since: Option<u32>,
    /// Whether messages pass between the site and each coordinator.
    pub reaches: [bool; 2],
    links: [Option<Link>; 2],
}

#[derive(Default)]
struct Link {
    id: u64,
    requests: VecDeque<(Request, Vec<Entry>)>,
    replies: VecDeque<Reply>,
    /// When the coordinator notices that the site's end has closed.
    noticed_at: Option<u32>,
}

pub(crate) struct Coordinator {
    pub leader: Leader,
    pub database: Log,
    /// The head that the leader was last told of.
    sent: LedgerPosition,
    /// What had been published when the present election began.
    must_have: LedgerPosition,
}

pub(crate) struct World {
    pub rng: Rng,
    pub now: u32,
    pub sites: Vec<Site>,
    pub coordinators: [Coordinator; 2],
    /// The longest log that any leader has called published.
    pub published: Log,
    pub empty: Log,
    pub messages: u64,
    /// Whether half of the messages wait in each step.
    pub is_slow: bool,
    /// For how many steps a coordinator may go on trusting a dead link.
    pub max_notice_steps: u32,
}

impl World {
    /// Makes a consortium of `members` sites, beside `others` that may join.
    pub(crate) fn new(members: usize, others: usize, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let names = (0..members + others).map(|i| SiteName::from(format!("s{i:02}").as_str()));
        let sites = Rc::new(names.clone().take(members).collect());
        let empty = Log(vec![Entry { position: LedgerPosition::default(), sites, written_at: 0 }]);
        let site = |name| Site {
            name,
            disk: Disk { state: SiteState::default(), log: empty.clone() },
            follower: Follower::new(SiteState::default()),
            idle: (
                Disk { state: SiteState::default(), log: empty.clone() },
                Follower::new(SiteState::default()),
            ),
            is_on_standby: false,
            is_running: true,
            behind_since: None,
            reaches: [true; 2],
            links: [None, None],
        };
        let coordinators = [(); 2].map(|()| Coordinator {
            leader: Leader::new(rng.u64(..), 0, empty.sites()),
            database: empty.clone(),
            sent: empty.head(),
            must_have: empty.head(),
        });
        let (sites, published) = (names.map(site).collect(), empty.clone());
        Self {
            rng,
            now: 0,
            sites,
            coordinators,
            published,
            empty,
            messages: 0,
            is_slow: false,
            max_notice_steps: 0,
        }
    }

    pub(crate) fn empty_disk(&self) -> Disk {
        Disk { state: SiteState::default(), log: self.empty.clone() }
    }

    /// Appends an entry to a coordinator's database. With `sites`, it is an edition of the charter.
    pub(crate) fn append(&mut self, coordinator: usize, sites: Option<SiteSet>) {
        let database = &mut self.coordinators[coordinator].database;
        let mut hash = Digest::default();
        self.rng.fill(&mut hash.0[..8]);
        let position = LedgerPosition { sequence: database.head().sequence + 1, hash };
        let sites = sites.map_or_else(|| database.last().sites.clone(), Rc::new);
        database.0.push(Entry { position, sites, written_at: self.now });
    }

    pub(crate) fn restart_site(&mut self, site: usize) {
        self.sites[site].follower = Follower::new(self.sites[site].disk.state.clone());
        (0..2).for_each(|coordinator| self.close_link(site, coordinator));
    }

    /// Lets the site's other gateway serve. Neither restarts, so each is as steady as it last was.
    pub(crate) fn switch_gateway(&mut self, index: usize) {
        (0..2).for_each(|coordinator| self.close_link(index, coordinator));
        let site = &mut self.sites[index];
        site.is_on_standby ^= true;
        let (disk, follower) = &mut site.idle;
        std::mem::swap(disk, &mut site.disk);
        std::mem::swap(follower, &mut site.follower);
    }

    /// Closes the site's end of a link. Replies that are under way still arrive.
    pub(crate) fn close_link(&mut self, site: usize, coordinator: usize) {
        let site = &mut self.sites[site];
        if let Some(link) = &mut site.links[coordinator] {
            site.follower.disconnected(link.id);
            link.noticed_at.get_or_insert(self.now + self.rng.u32(..=self.max_notice_steps));
        }
    }

    /// Starts a coordinator's process again, with a charter file that lists `sites`.
    pub(crate) fn restart_coordinator(&mut self, index: usize, sites: SiteSet) {
        let coordinator = &mut self.coordinators[index];
        coordinator.leader = Leader::new(self.rng.u64(..), 0, sites);
        (coordinator.sent, coordinator.must_have) = (self.empty.head(), self.published.head());
        for site in &mut self.sites {
            site.links[index].take().inspect(|link| site.follower.disconnected(link.id));
        }
    }

    pub(crate) fn run(&mut self, steps: u32) -> Checked {
        for _ in 0..steps {
            self.now += 1;
            for coordinator in 0..2 {
                for site in 0..self.sites.len() {
                    self.carry(site, coordinator)?;
                }
                self.decide(coordinator);
                self.send(coordinator);
                self.check_published(coordinator)?;
            }
        }
        Ok(())
    }

    /// Opens or ends one link, and delivers a message each way.
    fn carry(&mut self, site: usize, coordinator: usize) -> Checked {
        let (site, leader) = (&mut self.sites[site], &mut self.coordinators[coordinator].leader);
        let slot = &mut site.links[coordinator];
        if slot.take_if(|link| link.noticed_at.is_some_and(|at| at <= self.now)).is_some() {
            leader.disconnected(&site.name);
        }
        if !site.reaches[coordinator] {
            return Ok(());
        }
        let is_closed = slot.as_ref().is_none_or(|link| link.noticed_at.is_some());
        if is_closed && site.is_running && self.rng.u8(..4) == 0 {
            *slot = Some(Link { id: self.rng.u64(..), ..Link::default() });
            leader.connected(&site.name);
        }
        let Some(link) = slot.as_mut().filter(|_| !self.is_slow || self.rng.bool()) else {
            return Ok(());
        };
        if let Some(reply) = link.replies.pop_front() {
            leader.receive(&site.name, reply);
        }
        let Some((request, piece)) =
            link.requests.pop_front().filter(|_| link.noticed_at.is_none())
        else {
            return Ok(());
        };
        let Disk { state, log } = &mut site.disk;
        let positions: Vec<_> = piece.iter().map(|entry| entry.position).collect();
        let contains = |position| Ok::<_, Infallible>(log.contains(position));
        let Ok(mut step) = site.follower.handle(link.id, &request, &positions, contains);
        if let ReplyBody::Report(report) = &mut step.reply.body {
            report.is_standby = site.is_on_standby;
        }
        if let Some(write) = step.write {
            if write.keep < state.floor && write.state.generation == state.generation {
                return Err("a site set aside what it knew to be published");
            }
            let added = write.keep + 1..=write.state.head.sequence;
            log.0.truncate(write.keep as usize + 1);
            log.0
                .extend(piece.into_iter().filter(|entry| added.contains(&entry.position.sequence)));
            *state = write.state;
            assert_eq!(log.head(), state.head);
        }
        link.replies.push_back(step.reply);
        // This does not ask whether the site is steady, so a wrong rule earns no extra faults.
        let newest_published = log.0[state.floor as usize].written_at;
        site.behind_since.take_if(|&mut since| newest_published > since && !site.is_on_standby);
        Ok(())
    }

    /// Does what a leader's status asks of its coordinator, some of it only after a while.
    fn decide(&mut self, index: usize) {
        let Coordinator { leader, database, sent, must_have } = &mut self.coordinators[index];
        let mut restarts = !database.contains(*sent);
        match leader.status() {
            _ if restarts => {}
            Status::Leading | Status::Behind { .. } => {
                *sent = database.head();
                leader.extend(*sent, database.sites());
            }
            _ if self.rng.u8(..4) > 0 => {}
            Status::Electing { .. } => {}
            Status::Standby { .. } => _ = leader.start_read(),
            Status::Resigned => restarts = true,
            Status::Adopt { head, holders } => {
                let can_give = |site: &&Site| {
                    holders.contains(&site.name)
                        && site.reaches[index]
                        && site.disk.log.contains(head)
                };
                if !database.contains(head)
                    && let Some(holder) = self.sites.iter().find(can_give)
                {
                    database.0 = holder.disk.log.0[..=head.sequence as usize].to_vec();
                }
                restarts = !database.contains(head);
                if !restarts {
                    *sent = database.head();
                    leader.lead(*sent, database.sites());
                }
            }
        }
        if restarts {
            leader.restart(self.rng.u64(..));
            (*sent, *must_have) = (self.empty.head(), self.published.head());
        }
    }

    fn send(&mut self, index: usize) {
        let Coordinator { leader, database, .. } = &mut self.coordinators[index];
        while let Some(action) = leader.poll() {
            match action {
                Action::Verify { site, position, generation } => {
                    let is_void = leader.term().is_some_and(|term| generation < term.generation);
                    leader.verified(&site, is_void || database.contains(position))
                }
                Action::Send { site, request } => {
                    let piece = request.entries().map_or(&[][..], |(after, upto)| {
                        let length = 1 << self.rng.u8(..7);
                        &database.0[after as usize..=upto.min(after + length) as usize]
                    });
                    self.messages += 1;
                    let site = self.sites.iter_mut().find(|other| other.name == site);
                    if let Some(link) = &mut site.expect("it has connected").links[index] {
                        link.requests.push_back((request, piece.to_vec()));
                    }
                }
            }
        }
    }

    fn check_published(&mut self, index: usize) -> Checked {
        let Coordinator { leader, database, must_have, .. } = &self.coordinators[index];
        let Some(sequence) = leader.published() else { return Ok(()) };
        let served = &database.0[..=sequence as usize];
        if sequence < must_have.sequence || !database.contains(*must_have) {
            return Err("a new leader lacks a published entry");
        }
        if !self.published.contains(served[served.len() - 1].position) {
            if !database.contains(self.published.head()) {
                return Err("two histories were published");
            }
            self.published.0.extend_from_slice(&served[self.published.0.len()..]);
        }
        Ok(())
    }
}
