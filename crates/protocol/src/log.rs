//! Defines the messages with which a coordinator copies the ledger's log to the sites, and gets it
//! back. `cofit_replication` has the rules.
//!
//! A coordinator adopts a log on the word of one site. So it signs every term and position that it
//! gives to a site, and believes only reports that show such a signature for each.

use cofit_core::{Digest, LedgerPosition, LogEntry};
use cofit_masking::{Identity, PublicKey, Signature};
use cofit_replication::{Reply, Request, RequestBody, SiteState, Term, Voters};
use serde::{Deserialize, Serialize};

use crate::{CharterChain, LedgerGeneration, Signable, Signed, WitnessedPosition};

/// A coordinator's message about the log.
#[derive(Clone, Serialize, Deserialize)]
pub enum ToFollower {
    /// Asks for a report, for a promise or to store a piece. It gets a [`FromFollower::Reply`].
    Request {
        /// What is asked.
        request: Box<Request>,
        /// The entries to store, if any are.
        piece: Option<Piece>,
        /// A proof of each claim that the request may add to the site's state.
        proofs: Vec<Proof>,
    },
    /// Asks for the first entries with `after < sequence <= upto`.
    Fetch {
        /// Identifies the answer.
        id: u64,
        /// The entry that the piece follows.
        after: u64,
        /// The last entry that the piece may have.
        upto: u64,
    },
    /// Leaves a published position that the ledger lacks with the site, in place of any earlier one.
    Lost(Box<Signed<WitnessedPosition>>),
}

/// A site's message about the log.
#[derive(Clone, Serialize, Deserialize)]
pub enum FromFollower {
    /// Answers a request. A report comes with the proofs of its claims.
    Reply(Reply, Vec<Proof>),
    /// Answers the fetch with this id. The piece ends before any damaged entry, and there is none if
    /// the site lacks the position that it follows.
    Fetched(u64, Option<Piece>),
    /// Says that the last reply is out of date, because another coordinator has led or has gone.
    Changed,
    /// Shows the position of the last [`ToFollower::Lost`]. On a new link, it precedes every reply.
    Lost(Box<Signed<WitnessedPosition>>),
    /// Gives the site's clock on a new link, in milliseconds since 1970. Terms are numbered by it, and
    /// the site refuses one whose generation is far ahead of it.
    Clock(u64),
}

/// The most bytes of entries in a piece, unless one entry is larger. The value is a choice: on a
/// link of 10 Mbit/s, a piece delays a job's round by less than a second.
pub const MAX_PIECE_BYTES: usize = 1 << 20;

/// Consecutive entries of the log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Piece {
    /// The position that the first entry follows.
    pub after: LedgerPosition,
    /// The entries, in order.
    pub entries: Vec<LogEntry>,
}

impl Piece {
    /// Returns `after`, and then the position of each entry in the hash chain.
    pub fn positions(&self) -> Vec<LedgerPosition> {
        let mut positions = vec![self.after];
        let room = usize::try_from(u64::MAX - self.after.sequence).unwrap_or(usize::MAX);
        for entry in self.entries.iter().take(room) {
            positions.push(entry.position_after(positions[positions.len() - 1]));
        }
        positions
    }

    /// Returns the position of the last entry, or `after` if there is none.
    pub fn end(&self) -> LedgerPosition {
        self.positions().pop().unwrap_or(self.after)
    }
}

/// Something that a coordinator has told a site or an analyst about the log.
#[derive(Serialize)]
pub enum Claim<'a> {
    /// A coordinator has used this term.
    Term(Term),
    /// A coordinator's database has had this position.
    Position(LedgerPosition),
    /// The leader of this term has counted these sites.
    Voters(Term, &'a Voters),
    /// The log is published up to this position.
    Published(WitnessedPosition),
    /// A leader announced this position at this time, in milliseconds since 1970.
    PublishedAt(WitnessedPosition, u64),
}

/// A coordinator's signature on a [`Claim`]. It covers the charter's first edition too, so it means
/// nothing to another consortium with the same keys.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proof {
    /// The [`Claim::digest`].
    pub claim: Digest,
    /// The key that is said to have signed.
    pub signer: PublicKey,
    /// The signature.
    pub signature: Signature,
}

impl<'a> Claim<'a> {
    /// Returns what a site with this state must prove.
    pub fn of_state(state: &'a SiteState) -> Vec<Self> {
        let mut claims = vec![
            Self::Term(state.promised),
            Self::Term(state.accepted),
            Self::Position(state.head),
            Self::Voters(state.accepted, &state.voters),
            Self::Published(WitnessedPosition::published_in(state)),
            Self::PublishedAt(WitnessedPosition::published_in(state), state.published_ms),
        ];
        claims.retain(|claim| !claim.is_true_of_empty_log());
        claims
    }

    /// Returns what a request may add to a site's state. Its piece, if it has one, ends at `end`.
    pub fn of_request(request: &'a Request, end: LedgerPosition) -> Vec<Self> {
        let mut claims = Vec::from_iter(request.term().map(Self::Term));
        if let RequestBody::Store(store) = &request.body {
            let generation = LedgerGeneration(store.term.generation);
            claims.push(Self::Position(end));
            claims.extend(store.voters.as_ref().map(|voters| Self::Voters(store.term, voters)));
            let published = WitnessedPosition { generation, position: store.published };
            claims.extend([Self::Published(published), Self::PublishedAt(published, store.now_ms)]);
        }
        claims.retain(|claim| !claim.is_true_of_empty_log());
        claims
    }

    fn is_true_of_empty_log(&self) -> bool {
        match self {
            Self::Term(term) => *term == Term::default(),
            Self::Position(position) => *position == LedgerPosition::default(),
            Self::Voters(_, voters) => **voters == Voters::default(),
            Self::Published(published) => *published == WitnessedPosition::default(),
            Self::PublishedAt(_, time) => *time == 0,
        }
    }

    /// Returns the digest by which a proof names this claim.
    pub fn digest(&self) -> Digest {
        Digest::of("cofit log claim", self)
    }

    fn statement(&self, charter: &CharterChain) -> Digest {
        Digest::of("cofit log statement", &(charter.root(), self.digest()))
    }

    /// Signs the claim as a coordinator of `charter`.
    pub fn prove(&self, identity: &Identity, charter: &CharterChain) -> Proof {
        let signature = identity.sign(&self.statement(charter));
        Proof { claim: self.digest(), signer: identity.public(), signature }
    }

    /// Returns the first of `proofs` that names this claim, if a coordinator of some edition of the
    /// charter has signed it. With it comes that coordinator's name.
    pub fn proof_in<'c>(
        &self,
        proofs: &[Proof],
        charter: &'c CharterChain,
    ) -> Option<(Proof, &'c str)> {
        let digest = self.digest();
        let proof = *proofs.iter().find(|proof| proof.claim == digest)?;
        let mut statements = vec![self.statement(charter)];
        // Releases before 0.3.0 signed a position by itself, in one of two formats.
        if let Self::Published(published) = self {
            statements.push(published.digest());
            statements.extend(published.digest_in_format_1());
        }
        let name = charter.past_coordinator(&proof.signer)?;
        let is_signed = |statement| proof.signer.verify(statement, &proof.signature);
        statements.iter().any(is_signed).then_some((proof, name))
    }
}

impl WitnessedPosition {
    /// Returns the newest position that a site with this state knows to be published.
    pub fn published_in(state: &SiteState) -> Self {
        Self { generation: LedgerGeneration(state.generation), position: state.published }
    }

    fn digest_in_format_1(&self) -> Option<Digest> {
        let bytes = postcard::to_stdvec(&(self.position.sequence, self.position.hash.0)).ok()?;
        (self.generation.0 == 0).then(|| Self::digest_of(1, &bytes))
    }
}

impl Signed<WitnessedPosition> {
    /// Signs that the log is published up to `position`, in the form that an analyst keeps.
    pub fn published(
        position: WitnessedPosition,
        identity: &Identity,
        charter: &CharterChain,
    ) -> Self {
        Self::proven(position, Claim::Published(position).prove(identity, charter))
    }

    /// Joins a position and the proof that it is published.
    pub fn proven(position: WitnessedPosition, proof: Proof) -> Self {
        Self::from_parts(position, proof.signer, proof.signature)
    }

    /// Returns the signature as a proof, with its coordinator's name, if it is valid.
    pub fn proof<'c>(&self, charter: &'c CharterChain) -> Option<(Proof, &'c str)> {
        let claim = Claim::Published(self.body);
        let proof = Proof { claim: claim.digest(), signer: self.signer, signature: self.signature };
        claim.proof_in(&[proof], charter)
    }
}
