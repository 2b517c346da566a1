//! Applies the rules of replication to the site's disk. Every function here blocks.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use cofit_protocol::CharterChain;
use cofit_protocol::log::{Claim, FromFollower, Piece, Proof};
use cofit_replication::{Follower, ReplyBody, Request, Term, Write};

use super::saved::SavedState;
use crate::ledger_copy::{CopyError, Gap, LogStore};

/// The reason why a request about the log gets no answer.
#[derive(Debug, thiserror::Error)]
pub(super) enum LogError {
    #[error(transparent)]
    Disk(#[from] CopyError),
    #[error("it lacks its entries, or a coordinator's signature")]
    Malformed,
    #[error("its term is from the future; check this machine's clock")]
    FutureTerm,
}

/// A [`Follower`] whose state is on the disk, with the proofs of that state.
#[derive(Clone)]
pub(super) struct StoredFollower {
    pub follower: Follower,
    proofs: Vec<Proof>,
    gap: Option<Gap>,
    /// The revision of the log's health at which this was read.
    pub revision: u64,
}

impl StoredFollower {
    /// Reads the state. The site is unsteady, as after a restart.
    pub(super) fn load(
        store: &LogStore,
        revision: u64,
        position_file: &Path,
        charter: &CharterChain,
    ) -> Result<Self, CopyError> {
        let (saved, gap) = store.load()?;
        let saved = saved.map(|bytes| minicbor::decode::<SavedState>(&bytes)).transpose();
        let saved = saved
            .map_err(|error| CopyError::Unavailable(format!("its format is unknown ({error})")))
            .inspect_err(|error| store.health().record_fault(error))?;
        let saved = saved.unwrap_or_else(|| SavedState::without_log(position_file, charter));
        Ok(Self { proofs: saved.proofs(), follower: Follower::new(saved.state), gap, revision })
    }

    /// Carries out a request that came on `link`, and returns the reply once that is on the disk.
    ///
    /// While the log has a gap, only a piece that continues its sound start matches. The leader so
    /// steps back to before the damage, and its entries take the place of the unproven ones.
    pub(super) fn handle(
        &mut self,
        store: &LogStore,
        charter: &CharterChain,
        link: u64,
        (request, piece, proofs): (Request, Option<Piece>, Vec<Proof>),
    ) -> Result<FromFollower, LogError> {
        if request.entries().map(|(after, _)| after) != piece.as_ref().map(|it| it.after.sequence) {
            return Err(LogError::Malformed);
        }
        if request
            .term()
            .is_some_and(|term| term > self.follower.state().promised && is_future(term))
        {
            return Err(LogError::FutureTerm);
        }
        let piece = piece.unwrap_or_default();
        let (positions, mut follower) = (piece.positions(), self.follower.clone());
        let unproven = self.gap.map_or(0, |gap| gap.last_unproven);
        let may_match = self.gap.is_none_or(|gap| piece.after.sequence <= gap.sound_upto)
            && (self.gap.is_none() || store.has_position(piece.after)?);
        let offered = if may_match { &positions[..] } else { &[] };
        let mut step = follower.handle(link, &request, offered, |position| {
            Ok::<_, CopyError>(position.sequence <= unproven || store.has_position(position)?)
        })?;
        match &mut step.reply.body {
            ReplyBody::Report(report) => report.has_gap = self.gap.is_some(),
            ReplyBody::Stored(_) if self.gap.is_some() => {
                let state = follower.state().clone();
                step.write.get_or_insert(Write { keep: state.head.sequence, state });
            }
            _ => {}
        }
        if let Some(Write { state, keep }) = step.write {
            let proof_of = |claim: &Claim| {
                let digest = claim.digest();
                let held = self.proofs.iter().find(|proof| proof.claim == digest).copied();
                held.or_else(|| Some(claim.proof_in(&proofs, charter)?.0))
            };
            let proofs: Option<Vec<_>> = Claim::of_state(&state).iter().map(proof_of).collect();
            let proofs = proofs.ok_or(LogError::Malformed)?;
            let head = state.head;
            let fills_gap = self.gap.is_some() && matches!(step.reply.body, ReplyBody::Stored(_));
            let entries: Vec<_> = (positions[1..].iter().copied().zip(&piece.entries))
                .filter(|(at, _)| (fills_gap || keep < at.sequence) && at.sequence <= head.sequence)
                .collect();
            let saved = minicbor::to_vec(SavedState::new(state, &proofs, charter));
            let saved = saved.expect("a vector takes any bytes");
            let cut_after = (keep < self.follower.state().head.sequence).then_some(keep);
            self.gap = store.write(cut_after, &entries, (head, saved))?;
            self.proofs = proofs;
        }
        self.follower = follower;
        let proofs = step.reply.state().map(|_| self.proofs.clone());
        Ok(FromFollower::Reply(step.reply, proofs.unwrap_or_default()))
    }
}

/// Returns whether a term's generation or number is too far ahead. Without a limit that rises, the thief
/// of a key could take a term that nobody can ever outrank.
///
/// A number never falls, so its limit is a thousand times the present. Clocks that were once wrong
/// would otherwise stop the ledger when they are set.
fn is_future(term: Term) -> bool {
    let tomorrow = now() + Duration::from_secs(24 * 3600);
    term.generation > tomorrow.as_secs() || u128::from(term.number) > 1000 * tomorrow.as_millis()
}

/// Returns the time since 1970.
pub(super) fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
