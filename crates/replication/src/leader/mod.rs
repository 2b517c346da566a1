//! The coordinator's side: being elected, adopting a log, and copying it to the sites.

mod copying;
mod election;
mod reading;

use std::collections::BTreeMap;

use cofit_core::{LedgerPosition, SiteName, SiteSet};

use self::copying::{Copying, Progress};
use self::election::{Adoption, Election};
use self::reading::LastReply;
pub use self::reading::ReadRound;
use crate::voters::Quorum;
use crate::{Reply, ReplyBody, Report, Request, RequestBody, Term, Voters};

/// A coordinator's part in replication.
///
/// After any call that changes it, call [`Leader::poll`] until that returns `None`, and look at
/// [`Leader::status`].
#[derive(Debug)]
pub struct Leader {
    links: Links,
    /// The serial number of the last request.
    serial: u64,
    /// The newest generation that this coordinator knows.
    generation: u64,
    /// The time, in milliseconds since 1970.
    now_ms: u64,
    /// The sites of the coordinator's charter.
    sites: SiteSet,
    /// The voters at the end of this leader's last term.
    last_voters: Option<Voters>,
    phase: Phase,
    /// The serial number at the start of the newest [`ReadRound`].
    read_start: u64,
    last_replies: BTreeMap<SiteName, LastReply>,
}

type Links = BTreeMap<SiteName, Link>;

/// What a site has said on its present link, in this term. It ends with the link, since the site
/// may come back with an old disk.
#[derive(Debug, Default)]
struct Link {
    /// The last request.
    sent: Option<Request>,
    is_answered: bool,
    report: Option<Report>,
    is_steady: bool,
    /// The serial number of the request that `report` answered.
    report_serial: u64,
    /// The leader's serial number when the site's first promise arrived.
    promised_at: Option<u64>,
    progress: Option<Progress>,
}

impl Link {
    /// Returns whether the site is steady, or `None` if it does not count at all.
    fn vote(&self) -> Option<bool> {
        (!self.report.as_ref()?.is_standby).then_some(self.is_steady)
    }

    fn is_standby(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.is_standby)
    }
}

#[derive(Debug)]
enum Phase {
    Electing(Election),
    Adopting(Adoption),
    Leading(Copying),
    Resigned(Voters),
}

/// What the leader needs its caller to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send a request, with the piece that [`Request::entries`] names. If that cannot be done, call
    /// [`Leader::connected`] to start afresh with this site.
    Send {
        /// The recipient.
        site: SiteName,
        /// The message.
        request: Request,
    },
    /// Tell [`Leader::verified`] whether the database has a position, or records its loss.
    Verify {
        /// The site that knows the position to be published.
        site: SiteName,
        /// The position to look for.
        position: LedgerPosition,
        /// The generation in which it was published.
        generation: u64,
    },
}

/// How far a leader has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// Too few sites have promised.
    Electing {
        /// The voters that have no link, have only a standby's, or have not answered the last request.
        missing: SiteSet,
    },
    /// Sites follow another coordinator. [`Leader::start_read`] asks whether they still do.
    Standby {
        /// The last entry of the best log in the sites' latest reports, if as many sites have
        /// reported as an election needs. That log has all that was published before they did.
        best: Option<LedgerPosition>,
        /// The newest entry that any of them knows to be published.
        published: LedgerPosition,
    },
    /// Make the database contain `head`, and then call [`Leader::lead`].
    Adopt {
        /// The last entry of the best log.
        head: LedgerPosition,
        /// The linked sites that have that log. If none is left, call [`Leader::restart`].
        holders: SiteSet,
    },
    /// The log is being copied. Nothing may be served beyond [`Leader::published`].
    Leading,
    /// The adopted log lacks a published entry, so more disks were lost than the rules allow for.
    /// Nothing is copied or published while this site is linked.
    Behind {
        /// The site that knows of the entry.
        site: SiteName,
        /// The entry.
        position: LedgerPosition,
    },
    /// The term is over. [`Leader::restart`] tries for another.
    Resigned,
}

impl Leader {
    /// Starts an election. `nonce` must be random. The generation and the charter's `sites` may be
    /// out of date, since what the sites have stored takes precedence.
    pub fn new(nonce: u64, generation: u64, sites: SiteSet) -> Self {
        let phase = Phase::Electing(Election::new(nonce, generation, SiteSet::default()));
        Self {
            links: Links::new(),
            serial: 0,
            generation,
            now_ms: 0,
            sites,
            last_voters: None,
            phase,
            read_start: 0,
            last_replies: BTreeMap::new(),
        }
    }

    /// Starts a new election. It must be called whenever the database lacks anything that was
    /// given to [`Leader::lead`] or [`Leader::extend`].
    pub fn restart(&mut self, nonce: u64) {
        self.restart_without(nonce, SiteSet::default());
    }

    /// Starts an election that needs every voter but the `waived` ones, so the entries that only those
    /// have may be lost. Until a round counts, the charter's sites are then the voters, and all pass
    /// for steady.
    pub fn restart_without(&mut self, nonce: u64, waived: SiteSet) {
        self.enter(Phase::Electing(Election::new(nonce, self.generation, waived)));
    }

    /// Sets the generation of later elections. Only a higher one can make void what the sites know to
    /// be published.
    pub fn raise_generation(&mut self, generation: u64) {
        self.generation = self.generation.max(generation);
    }

    /// Sets the time by which the next term is numbered, in milliseconds since 1970.
    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    /// Ends the term, and tells the sites that they may follow another coordinator.
    pub fn resign(&mut self) {
        if !matches!(self.phase, Phase::Resigned(_)) {
            self.enter(Phase::Resigned(self.voters()));
        }
    }

    fn enter(&mut self, phase: Phase) {
        if matches!(self.phase, Phase::Adopting(_) | Phase::Leading(_)) {
            self.last_voters = Some(self.voters());
        }
        self.phase = phase;
        self.links.values_mut().for_each(|link| *link = Link::default());
    }

    /// Notes a new link to `site`, and forgets what the site said on any earlier one.
    pub fn connected(&mut self, site: &SiteName) {
        self.links.insert(site.clone(), Link::default());
        self.advance();
    }

    /// Notes that the link to `site` has ended, and forgets what the site said on it.
    pub fn disconnected(&mut self, site: &SiteName) {
        self.links.remove(site);
        self.advance();
    }

    /// Takes a reply that arrived on the present link to `site`.
    pub fn receive(&mut self, site: &SiteName, reply: Reply) {
        let term = self.term();
        let Some(link) = self.links.get_mut(site) else { return };
        let Some(sent) = link.sent.as_ref().filter(|sent| sent.serial == reply.serial) else {
            return;
        };
        let is_standby = matches!(&reply.body, ReplyBody::Report(report) if report.is_standby);
        if !is_standby && !link.is_standby() {
            self.last_replies.insert(site.clone(), LastReply::new(sent, &reply));
        }
        link.is_answered = true;
        link.is_steady |= reply.is_steady;
        match (reply.body, &sent.body, &mut link.progress) {
            (ReplyBody::Report(_), RequestBody::Store(_), _) => return self.resign(),
            (ReplyBody::Report(report), ..) => {
                if term.is_some_and(|term| report.state.promised > term) {
                    return self.resign();
                }
                if term == Some(report.state.promised) {
                    link.promised_at.get_or_insert(self.serial);
                }
                (link.report, link.report_serial) = (Some(*report), reply.serial);
            }
            (ReplyBody::Stored(upto), RequestBody::Store(store), Some(progress)) => {
                progress.record_stored(reply.serial, store, upto);
            }
            (ReplyBody::Mismatch, _, Some(progress)) => progress.record_mismatch(),
            (ReplyBody::Stored(_) | ReplyBody::Mismatch, ..) => {}
        }
        self.advance();
    }

    /// Answers an [`Action::Verify`].
    pub fn verified(&mut self, site: &SiteName, is_contained: bool) {
        if let Some(progress) = self.links.get_mut(site).and_then(|link| link.progress.as_mut()) {
            progress.record_check(is_contained);
        }
        self.advance();
    }

    /// Starts copying, once the database contains the head of [`Status::Adopt`]. The database ends
    /// at `head`, and `sites` are those of the charter at that entry.
    pub fn lead(&mut self, head: LedgerPosition, sites: SiteSet) {
        if let Phase::Adopting(adoption) = &self.phase {
            self.phase = Phase::Leading(Copying::new(adoption, head));
            self.extend(head, sites);
        }
    }

    /// Notes that the database has grown to `head`, where the charter has these `sites`. Before
    /// [`Leader::lead`], only the sites are noted.
    pub fn extend(&mut self, head: LedgerPosition, sites: SiteSet) {
        self.sites = sites;
        if let Phase::Leading(copying) = &mut self.phase
            && !copying.extend(head)
        {
            self.resign();
        }
        self.advance();
    }

    fn advance(&mut self) {
        match &mut self.phase {
            Phase::Electing(election) => {
                let presumed = presumed_voters(&self.links, &self.last_voters, &self.sites);
                if let Some(adoption) =
                    election.advance(&self.links, &presumed, self.serial, self.now_ms)
                {
                    self.generation = adoption.term.generation;
                    self.phase = Phase::Adopting(adoption);
                }
            }
            Phase::Leading(copying) => copying.advance(&mut self.links, &self.sites, self.serial),
            Phase::Adopting(_) | Phase::Resigned(_) => {}
        }
    }

    /// Returns the next thing to do. An idle leader sends nothing.
    pub fn poll(&mut self) -> Option<Action> {
        for (site, link) in &mut self.links {
            if let Some(report) = &link.report
                && let Some(position) = link.progress.as_mut().and_then(Progress::start_check)
            {
                let generation = report.state.generation;
                return Some(Action::Verify { site: site.clone(), position, generation });
            }
        }
        let has_quorum = self.has_quorum();
        let is_verified = copying::is_verified(&self.links);
        let mut idle =
            self.links.iter_mut().filter(|(_, link)| link.is_answered || link.sent.is_none());
        let (site, link, body) = idle.find_map(|(site, link)| {
            let has_news = link
                .sent
                .as_ref()
                .is_none_or(|sent| sent.has_quorum != has_quorum || sent.serial <= self.read_start);
            let promise = |term| has_news.then_some(RequestBody::Promise(term));
            let body = match &self.phase {
                Phase::Electing(election) => election.request(link, self.read_start),
                Phase::Adopting(adoption) => promise(adoption.term),
                Phase::Leading(copying) if !copying.voters.contains(site) => {
                    link.sent.as_ref().and_then(|_| promise(copying.term))
                }
                Phase::Leading(copying) if is_verified && link.progress.is_some() => {
                    copying.request(link, has_news, self.now_ms).map(RequestBody::Store)
                }
                Phase::Leading(copying) => promise(copying.term),
                Phase::Resigned(_) => has_news.then_some(RequestBody::Probe),
            };
            Some((site, link, body?))
        })?;
        self.serial += 1;
        let request = Request { serial: self.serial, has_quorum, body };
        (link.sent, link.is_answered) = (Some(request.clone()), false);
        Some(Action::Send { site: site.clone(), request })
    }

    /// Returns whether a round would count, once the sites that follow this leader have the log.
    fn has_quorum(&self) -> bool {
        let voters = match &self.phase {
            Phase::Adopting(Adoption { voters, .. }) | Phase::Leading(Copying { voters, .. }) => {
                voters
            }
            Phase::Electing(_) | Phase::Resigned(_) => return false,
        };
        voters.reach(Quorum::Copies, |site| self.links.get(site)?.vote())
    }

    /// Returns how far the leader has come.
    pub fn status(&self) -> Status {
        match &self.phase {
            Phase::Electing(_) if reports(&self.links).any(|(_, report)| report.follows_rival) => {
                election::standby(&self.links, &self.voters())
            }
            Phase::Electing(_) => {
                let is_awaited = |site: &&_| {
                    self.links.get(*site).is_none_or(|it| !it.is_answered || it.is_standby())
                };
                Status::Electing {
                    missing: self.voters().all().iter().filter(is_awaited).cloned().collect(),
                }
            }
            &Phase::Adopting(Adoption { head, .. }) => {
                let holders = reports(&self.links).filter(|(_, report)| report.state.head == head);
                Status::Adopt { head, holders: holders.map(|(site, _)| site.clone()).collect() }
            }
            Phase::Leading(_) => {
                let behind = self.links.iter().find_map(|(site, link)| {
                    let position = link.progress.as_ref()?.missing()?;
                    Some(Status::Behind { site: site.clone(), position })
                });
                behind.unwrap_or(Status::Leading)
            }
            Phase::Resigned(_) => Status::Resigned,
        }
    }

    /// Returns the sequence number up to which the log is published, once a round has counted in
    /// this term. It passes a change of the sites only when the old ones are no longer needed.
    pub fn published(&self) -> Option<u64> {
        match &self.phase {
            Phase::Leading(copying) => copying.published.map(|position| position.sequence),
            _ => None,
        }
    }

    /// Returns the present term, if one has been chosen.
    pub fn term(&self) -> Option<Term> {
        match &self.phase {
            Phase::Electing(election) => election.term,
            Phase::Adopting(Adoption { term, .. }) | Phase::Leading(Copying { term, .. }) => {
                Some(*term)
            }
            Phase::Resigned(_) => None,
        }
    }

    /// Returns the sites that count. They need links even if the charter does not list them.
    pub fn voters(&self) -> Voters {
        match &self.phase {
            Phase::Electing(_) => presumed_voters(&self.links, &self.last_voters, &self.sites),
            Phase::Adopting(Adoption { voters, .. })
            | Phase::Leading(Copying { voters, .. })
            | Phase::Resigned(voters) => voters.clone(),
        }
    }

    /// Returns whether `site` is steady, and holds all that this leader has published.
    pub fn is_caught_up(&self, site: &SiteName) -> bool {
        self.is_steady(site) && self.published().is_some() && self.stored(site) >= self.published()
    }

    /// Returns how many entries of this leader's log `site` has confirmed on its present link.
    pub fn stored(&self, site: &SiteName) -> Option<u64> {
        self.links.get(site)?.progress.as_ref()?.stored
    }

    /// Returns whether the link to `site` is that of its standby gateway, so that it counts as absent.
    pub fn is_on_standby(&self, site: &SiteName) -> bool {
        self.links.get(site).is_some_and(Link::is_standby)
    }

    /// Returns whether `site` is linked, and has stored the log in a round that counted.
    pub fn is_steady(&self, site: &SiteName) -> bool {
        self.links.get(site).is_some_and(|link| link.is_steady)
    }
}

/// Returns the newest voters that any site reports, or else the `last` ones. The charter's `sites`
/// come third, since they may be those of an edition that was never published.
fn presumed_voters(links: &Links, last: &Option<Voters>, sites: &SiteSet) -> Voters {
    let founders = || Voters { version: 1, sites: sites.clone(), next: None };
    election::newest_voters(
        election::states(links.values()),
        &last.clone().unwrap_or_else(founders),
    )
}

fn reports(links: &Links) -> impl Iterator<Item = (&SiteName, &Report)> {
    links.iter().filter_map(|(site, link)| Some((site, link.report.as_ref()?)))
}
