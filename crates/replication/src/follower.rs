//! The site's side: what to promise, what to store and what to set aside.

use cofit_core::LedgerPosition;

use crate::{Reply, ReplyBody, Report, Request, RequestBody, SiteState, Store};

/// A site's part in replication. It lives as long as the site's process.
#[derive(Clone, Debug)]
pub struct Follower {
    state: SiteState,
    is_steady: bool,
    /// The link of the leader whose rounds count.
    leader: Option<u64>,
}

/// What a site must do about a request: first commit `write`, and then send `reply`.
///
/// If the write fails, the site must end its links and make a new [`Follower`] from its disk.
#[derive(Clone, Debug)]
#[must_use]
pub struct Step {
    /// The change to the site's disk, if there is one.
    pub write: Option<Write>,
    /// The answer to the leader.
    pub reply: Reply,
}

/// One transaction on a site's disk.
#[derive(Clone, Debug)]
pub struct Write {
    /// The new state.
    pub state: SiteState,
    /// The site sets aside its entries after this one. It then appends the piece's entries with
    /// `keep < sequence <= state.head.sequence`.
    pub keep: u64,
}

impl Follower {
    /// Starts from what is on disk. The site is unsteady, since that disk may be an old one.
    pub fn new(state: SiteState) -> Self {
        Self { state, is_steady: false, leader: None }
    }

    /// Returns the state as of the last write.
    pub fn state(&self) -> &SiteState {
        &self.state
    }

    /// Returns whether the site has stored the log in a round that counted since it started.
    pub fn is_steady(&self) -> bool {
        self.is_steady
    }

    /// Returns the link of the leader whose rounds count, if there is one.
    pub fn leader(&self) -> Option<u64> {
        self.leader
    }

    /// Notes that a link has ended. If it was the leader's, the site listens to rivals again.
    pub fn disconnected(&mut self, link: u64) {
        self.leader.take_if(|leader| *leader == link);
    }

    /// Answers a request that arrived on `link`, which is any number unique to a connection.
    ///
    /// For a [`Store`], `piece` has the position that the entries follow, and then the position of
    /// each entry. The caller must have checked that they form a chain. `contains` says whether the
    /// site's log has a position.
    ///
    /// # Errors
    ///
    /// Passes on an error of `contains`, and then nothing has changed.
    pub fn handle<E>(
        &mut self,
        link: u64,
        request: &Request,
        piece: &[LedgerPosition],
        contains: impl FnMut(LedgerPosition) -> Result<bool, E>,
    ) -> Result<Step, E> {
        let follows_rival = self.leader.is_some_and(|leader| leader != link);
        let is_current = request.term().is_some_and(|term| term >= self.state.promised);
        let promise = |promised| Write {
            state: SiteState { promised, ..self.state.clone() },
            keep: self.state.head.sequence,
        };
        let (write, body) = match &request.body {
            RequestBody::Promise(term) if is_current && !follows_rival => {
                (Some(promise(*term)), None)
            }
            RequestBody::Store(store) if is_current => match self.count_held(piece, contains)? {
                0 => (Some(promise(store.term)), Some(ReplyBody::Mismatch)),
                held => {
                    let write = self.store(store, piece, held);
                    self.is_steady |= write.is_some() && store.is_steady;
                    let stored = ReplyBody::Stored(piece[piece.len() - 1].sequence);
                    let body = write.is_some().then_some(stored);
                    (write, body)
                }
            },
            _ => (None, None),
        };
        if write.is_some() {
            self.leader = request.has_quorum.then_some(link);
        } else {
            self.disconnected(link);
        }
        let write = write.filter(|write| write.state != self.state);
        if let Some(write) = &write {
            self.state = write.state.clone();
        }
        let body = body.unwrap_or_else(|| {
            ReplyBody::Report(Box::new(Report {
                state: self.state.clone(),
                follows_rival,
                has_gap: false,
                is_standby: false,
            }))
        });
        Ok(Step { write, reply: Reply { serial: request.serial, is_steady: self.is_steady, body } })
    }

    /// Counts the first positions of `piece` that the log has. In a hash chain it has no others.
    fn count_held<E>(
        &self,
        piece: &[LedgerPosition],
        mut contains: impl FnMut(LedgerPosition) -> Result<bool, E>,
    ) -> Result<usize, E> {
        let (head, mut failure) = (self.state.head, None);
        let held = piece.partition_point(|&position| {
            position == head
                || position == LedgerPosition::default()
                || position.sequence < head.sequence
                    && contains(position).map_err(|error| failure = Some(error)) == Ok(true)
        });
        failure.map_or(Ok(held), Err)
    }

    /// Plans to store a piece of which the first `held` positions are in the log. It returns `None`
    /// if the piece contradicts what is published, or what the same leader sent before.
    fn store(&self, store: &Store, piece: &[LedgerPosition], held: usize) -> Option<Write> {
        let mut state = SiteState { promised: store.term, ..self.state.clone() };
        if store.term.generation > state.generation {
            (state.generation, state.floor) = (store.term.generation, 0);
            (state.published, state.published_ms) = (LedgerPosition::default(), 0);
        }
        let (shared, end) = (piece[held - 1], piece[piece.len() - 1]);
        let is_whole = end.sequence >= store.required;
        let is_new_term = store.term != state.accepted;
        // Entries beyond the piece may be published, so they stay until the adopted log is whole.
        // Then they must go, or they would pass for entries of the new term.
        let keeps_tail = shared == end && !(is_whole && is_new_term);
        let keep = if keeps_tail { state.head.sequence } else { shared.sequence };

        let published = state.published;
        let lacks_published = store.term.generation < state.generation
            || keep < state.floor
            || store.head < published.sequence
            || piece.iter().any(|at| at.sequence == published.sequence && *at != published);
        if lacks_published || (!is_new_term && keep < state.head.sequence) {
            return None;
        }

        if !keeps_tail {
            state.head = end;
        }
        if is_whole {
            state.accepted = store.term;
            if let Some(voters) = &store.voters
                && (is_new_term || voters.version > state.voters.version)
            {
                state.voters = voters.clone();
            }
        }
        if store.published.sequence > published.sequence {
            (state.published, state.published_ms) = (store.published, store.now_ms);
        }
        state.floor = state.floor.max(store.published.sequence.min(end.sequence));
        Some(Write { state, keep })
    }
}
