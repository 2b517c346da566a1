//! Chooses a term, collects promises and picks the log to adopt.
//!
//! An election has three rounds. The first only asks for reports, so that a coordinator which cannot
//! win leaves the present leader alone. The second asks for promises. The third asks for them again:
//! a link can be dead for some seconds before anybody notices, and its site may by then have come
//! back without its promise. Two answers on each link show that all promises held at one moment.

use cofit_core::{LedgerPosition, SiteSet};

use super::{Link, Links, Status};
use crate::voters::Quorum;
use crate::{RequestBody, SiteState, Term, Voters};

/// An election in progress.
#[derive(Debug)]
pub(super) struct Election {
    pub term: Option<Term>,
    nonce: u64,
    generation: u64,
    /// The voters that this election may do without, although they may have published entries.
    waived: SiteSet,
    /// The leader's serial number when it last began to ask every site for a promise.
    round_start: u64,
}

/// The outcome of an election.
#[derive(Debug)]
pub(super) struct Adoption {
    pub term: Term,
    pub head: LedgerPosition,
    pub voters: Voters,
    pub waived: SiteSet,
}

impl Election {
    pub(super) fn new(nonce: u64, generation: u64, waived: SiteSet) -> Self {
        Self { term: None, nonce, generation, waived, round_start: 0 }
    }

    /// Returns what to ask of a site that has no request to answer.
    pub(super) fn request(&self, link: &Link, read_start: u64) -> Option<RequestBody> {
        let is_due =
            link.sent.as_ref().is_none_or(|sent| sent.serial <= self.round_start.max(read_start));
        is_due.then(|| self.term.map_or(RequestBody::Probe, RequestBody::Promise))
    }

    /// Starts the next round if it is due, and returns the outcome once there is one. Sites that
    /// know no voters need a quorum of the `presumed` ones.
    pub(super) fn advance(
        &mut self,
        links: &Links,
        presumed: &Voters,
        serial: u64,
        now_ms: u64,
    ) -> Option<Adoption> {
        let Some(term) = self.term else {
            let is_free =
                |link: &Link| link.report.as_ref().is_some_and(|report| !report.follows_rival);
            if self.is_quorum(links, presumed, is_free) {
                (self.term, self.round_start) = (Some(self.next_term(links, now_ms)), serial);
            }
            return None;
        };
        let start = self.round_start;
        let promised_earlier = |link: &Link| link.promised_at.is_some_and(|at| at <= start);
        let promised_twice = |link: &Link| promised_earlier(link) && link.report_serial > start;
        if self.is_quorum(links, presumed, promised_twice) {
            let promised = || states(links.values().filter(|link| promised_twice(link)));
            let head = best_head(promised());
            let voters = newest_voters(promised(), presumed);
            return Some(Adoption { term, head, voters, waived: self.waived.clone() });
        }
        let has_promised = |link: &Link| link.promised_at.is_some();
        if links.values().any(|link| has_promised(link) && !promised_earlier(link))
            && self.is_quorum(links, presumed, has_promised)
        {
            self.round_start = serial;
        }
        None
    }

    /// Returns whether the chosen sites are a quorum of the newest voters that any of them knows.
    /// If some voters are waived, all of the others are a quorum too.
    fn is_quorum(
        &self,
        links: &Links,
        presumed: &Voters,
        is_chosen: impl Fn(&Link) -> bool,
    ) -> bool {
        let voters = newest_voters(states(links.values().filter(|link| is_chosen(link))), presumed);
        let is_steady = |site: &_| links.get(site).filter(|link| is_chosen(link))?.vote();
        voters.reach(Quorum::Promises, is_steady) || voters.all_but(&self.waived, is_steady)
    }

    fn next_term(&self, links: &Links, now_ms: u64) -> Term {
        let first = Term { generation: self.generation, number: now_ms.max(1), nonce: self.nonce };
        states(links.values()).fold(first, |term, state| Term {
            generation: term.generation.max(state.generation).max(state.promised.generation),
            number: term.number.max(state.promised.number.saturating_add(1)),
            ..term
        })
    }
}

/// Sums up the reports for a coordinator that the sites do not follow.
pub(super) fn standby(links: &Links, voters: &Voters) -> Status {
    let is_quorum = voters.reach(Quorum::Promises, |site| links.get(site)?.vote());
    let newest =
        states(links.values()).max_by_key(|state| (state.generation, state.published.sequence));
    Status::Standby {
        best: is_quorum.then(|| best_head(states(links.values()))),
        published: newest.map(|state| state.published).unwrap_or_default(),
    }
}

/// Returns the last entry of the best log that these sites report.
pub(super) fn best_head<'a>(states: impl Iterator<Item = &'a SiteState>) -> LedgerPosition {
    let best = states.max_by_key(|state| (state.accepted, state.head.sequence));
    best.map(|state| state.head).unwrap_or_default()
}

/// Returns the newest voters that these sites report, or the `presumed` ones if none has any.
pub(super) fn newest_voters<'a>(
    states: impl Iterator<Item = &'a SiteState>,
    presumed: &Voters,
) -> Voters {
    let known = states.filter(|state| state.voters.version > 0);
    let newest = known.max_by_key(|state| (state.accepted, state.voters.version));
    newest.map_or(presumed, |state| &state.voters).clone()
}

pub(super) fn states<'a>(
    links: impl Iterator<Item = &'a Link>,
) -> impl Iterator<Item = &'a SiteState> {
    links.filter_map(|link| link.report.as_ref()).map(|report| &report.state)
}
