//! Finds how far a coordinator must have published before it may answer a request.
//!
//! This is Raft's read index (Ongaro 2014, section 6.4), and needs no clock. Each site is asked after
//! the request has arrived. If half of them still follow a leader, no later one can have been elected.
//! Any other coordinator needs more than half, of which one has every published entry.

use std::collections::BTreeMap;

use cofit_core::{LedgerPosition, SiteName};

use super::{Leader, Phase, election};
use crate::voters::Quorum;
use crate::{Reply, ReplyBody, Request, SiteState, Term};

/// A moment after which every site is asked again. See [`Leader::start_read`].
#[derive(Clone, Copy, Debug)]
pub struct ReadRound(u64);

/// What a site said last. It outlasts its link, since it only has to be true at one moment of a round.
#[derive(Debug)]
pub(super) struct LastReply {
    serial: u64,
    is_steady: bool,
    promised: Option<Term>,
    state: Option<SiteState>,
}

impl LastReply {
    pub(super) fn new(request: &Request, reply: &Reply) -> Self {
        let state = reply.state().cloned();
        let promised = match &reply.body {
            ReplyBody::Report(report) => Some(report.state.promised),
            ReplyBody::Stored(_) => request.term(),
            ReplyBody::Mismatch => None,
        };
        Self { serial: reply.serial, is_steady: reply.is_steady, promised, state }
    }
}

impl Leader {
    /// Has every site asked once more, for the requests that have arrived until now.
    pub fn start_read(&mut self) -> ReadRound {
        self.read_start = self.serial;
        ReadRound(self.serial)
    }

    /// Returns the end of a log that has all that anybody had published before `round`, once enough
    /// sites have answered.
    pub fn read_position(&self, round: ReadRound) -> Option<LedgerPosition> {
        let fresh = self.last_replies.iter().filter(|(_, reply)| reply.serial > round.0);
        if let Phase::Leading(copying) = &self.phase {
            let loyal = BTreeMap::from_iter(fresh.filter(|it| it.1.promised == Some(copying.term)));
            let is_followed = copying.is_followed(|site| Some(loyal.get(site)?.is_steady));
            return is_followed.then(|| copying.read_position());
        }
        let reports = BTreeMap::from_iter(fresh.filter(|(_, reply)| reply.state.is_some()));
        let states = || reports.values().filter_map(|reply| reply.state.as_ref());
        election::newest_voters(states(), &self.voters())
            .reach(Quorum::Promises, |site| Some(reports.get(site)?.is_steady))
            .then(|| election::best_head(states()))
    }

    /// Returns whether some sites could complete a [`ReadRound`]. `is_steady` gives `None` for the others.
    pub fn may_read_with(&self, is_steady: impl Fn(&SiteName) -> Option<bool>) -> bool {
        let is_steady = |site: &_| is_steady(site).filter(|_| !self.is_on_standby(site));
        match &self.phase {
            Phase::Leading(copying) => copying.is_followed(is_steady),
            _ => self.voters().reach(Quorum::Promises, is_steady),
        }
    }
}
