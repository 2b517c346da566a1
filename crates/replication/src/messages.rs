//! Defines what a leader and a site say to each other. Each request gets exactly one reply.

use cofit_core::LedgerPosition;
use serde::{Deserialize, Serialize};

use crate::{SiteState, Term, Voters};

/// A leader's message to one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Rises with every request of this leader, to whichever site.
    pub serial: u64,
    /// Whether enough sites follow the leader for its rounds to count. While they do, the site
    /// promises nothing to a rival.
    pub has_quorum: bool,
    /// What the leader asks for.
    pub body: RequestBody,
}

/// What a leader asks of a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    /// Asks for a report without a promise, so that a standby disturbs nobody (a pre-vote).
    Probe,
    /// Asks the site to refuse all lower terms, and for a report.
    Promise(Term),
    /// Asks the site to store the piece of the log that comes with the request.
    Store(Store),
}

/// Describes a piece of the leader's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    /// The leader's term.
    pub term: Term,
    /// The piece follows this entry.
    pub after: u64,
    /// The length of the leader's log. The piece may end sooner.
    pub head: u64,
    /// The site accepts the term and the voters only with a piece that reaches this entry.
    pub required: u64,
    /// The voters, unless the site has already stored them in this term.
    pub voters: Option<Voters>,
    /// The newest entry that this leader has published.
    pub published: LedgerPosition,
    /// The leader's time, in milliseconds since 1970, which dates `published` if the site learns of it now.
    pub now_ms: u64,
    /// Whether the site has stored the log in a round that counted.
    pub is_steady: bool,
}

impl Request {
    /// Returns the range `after < sequence <= upto` of the entries to send with this request.
    ///
    /// The piece consists of the leader's position at `after`, and of as many of the first entries
    /// of the range as suit one message. That must be at least one, unless the range is empty.
    pub fn entries(&self) -> Option<(u64, u64)> {
        match &self.body {
            RequestBody::Store(store) => Some((store.after, store.head)),
            RequestBody::Probe | RequestBody::Promise(_) => None,
        }
    }

    /// Returns the position that the leader says is published, if the request has one.
    pub fn published(&self) -> Option<LedgerPosition> {
        let RequestBody::Store(store) = &self.body else { return None };
        Some(store.published)
    }

    /// Returns the leader's term, if it has chosen one.
    pub fn term(&self) -> Option<Term> {
        match &self.body {
            RequestBody::Probe => None,
            RequestBody::Promise(term) | RequestBody::Store(Store { term, .. }) => Some(*term),
        }
    }
}

/// A site's answer to one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The serial number of the request.
    pub serial: u64,
    /// Whether the site has stored the log in a round that counted since it started.
    pub is_steady: bool,
    /// The answer.
    pub body: ReplyBody,
}

impl Reply {
    /// Returns the site's state, if the reply is a report.
    pub fn state(&self) -> Option<&SiteState> {
        let ReplyBody::Report(report) = &self.body else { return None };
        Some(&report.state)
    }
}

/// What a site answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyBody {
    /// Answers a probe or a request for a promise. In answer to a piece, it is a refusal.
    Report(Box<Report>),
    /// The site's log equals the leader's up to this entry, and is on disk.
    Stored(u64),
    /// The site's log lacks the position that the piece follows.
    Mismatch,
}

/// A site's account of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// What is on the site's disk.
    pub state: SiteState,
    /// Whether the site follows another leader, whose rounds count.
    pub follows_rival: bool,
    /// Whether damage has cost the site some entries before its head. The site sets this itself.
    pub has_gap: bool,
    /// Whether this is the site's standby gateway, whose disk no quorum counts. The site sets this too.
    pub is_standby: bool,
}
