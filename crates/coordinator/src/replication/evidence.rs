//! Keeps the positions that a site, an analyst or this coordinator knows to be published.
//!
//! A ledger that lacks one has lost more copies than replication allows for. It is not served until
//! it has the position again, or records that an approver has accepted the loss. Meanwhile every
//! site is given the position, so that no other coordinator serves that ledger, nor this one after a
//! restart.
//!
//! An acceptance gives up only what was published before it. Sites that it skipped, or whose disks went
//! back, can go on publishing in the old generation, and only another acceptance can give that up.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use cofit_core::{Digest, LedgerPosition};
use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::lacks_hash;
use cofit_protocol::log::{Claim, Proof};
use cofit_protocol::{CharterChain, DatedPosition, LedgerGeneration, Signed, WitnessedPosition};
use cofit_replication::SiteState;

use crate::ledger_view::{LedgerStatus, LedgerView};
use crate::{Coordinator, lock};

/// The most positions that are kept, of which the oldest go first. A standby is shown new ones all
/// the time.
const MAX_POSITIONS: usize = 256;

type Key = (LedgerGeneration, u64, Digest);
/// A position, with who remembers it and any signature that they have shown.
type Testimony = (Publication, String, Option<Proof>);

/// A published position, with what its witness knows of the log that had it.
#[derive(Clone, Copy, Default)]
pub(super) struct Publication {
    pub seen: WitnessedPosition,
    /// A time, in milliseconds since 1970, at which a leader still had that log, or zero.
    pub time_ms: u64,
    /// The end of that log.
    pub head: Option<LedgerPosition>,
}

impl Publication {
    /// Returns the newest one that a site with this state knows.
    pub(super) fn known_to(state: &SiteState) -> Self {
        Self {
            seen: WitnessedPosition::published_in(state),
            time_ms: state.published_ms,
            head: Some(state.head),
        }
    }
}

impl From<WitnessedPosition> for Publication {
    fn from(seen: WitnessedPosition) -> Self {
        Self { seen, ..Self::default() }
    }
}

/// The published positions that have not been found in the database yet.
#[derive(Default)]
pub(crate) struct Evidence {
    unsettled: Mutex<BTreeMap<Key, Testimony>>,
    /// The newest of them, once the sites' best log has been found to lack it too.
    lost: Mutex<Option<WitnessedPosition>>,
    /// The latest date of any that an analyst has shown, in milliseconds since 1970.
    pub(super) latest_shown_ms: AtomicU64,
}

fn key(seen: WitnessedPosition) -> Key {
    (seen.generation, seen.position.sequence, seen.position.hash)
}

impl Evidence {
    pub(super) fn add(&self, known: impl Into<Publication>, witness: String) {
        self.insert(known.into(), witness, None);
    }

    fn insert(&self, known: Publication, witness: String, proof: Option<Proof>) {
        let mut unsettled = lock(&self.unsettled);
        let (kept, ..) = unsettled.entry(key(known.seen)).or_insert((known, witness, proof));
        if known.time_ms > kept.time_ms {
            *kept = known;
        }
        if unsettled.len() > MAX_POSITIONS {
            unsettled.pop_first();
        }
    }

    /// An invented position looks like a lost one, so the witness's description names the signer.
    pub(super) fn add_signed(&self, known: Publication, witness: &str, by: (Proof, &str)) {
        let (proof @ Proof { signer, .. }, name) = by;
        let witness = format!("{witness}, with the signature of {name} (key {signer}),");
        self.insert(known, witness, Some(proof));
    }

    /// Returns the newest position that is not settled. The watermark takes the place of any newer
    /// ones that the database has.
    pub(super) async fn newest_missing(
        &self,
        view: &LedgerView,
    ) -> Result<Option<(WitnessedPosition, String)>, LedgerError> {
        loop {
            let generation = view.registry.borrow().generation;
            let newest = lock(&self.unsettled).last_key_value().map(|(_, newest)| newest.clone());
            match newest {
                Some((known @ Publication { seen, .. }, ..)) if view.settles(known).await? => {
                    if view.witnessed_form(seen.position) == seen {
                        view.publish(seen.position.sequence).await?;
                    }
                    lock(&self.unsettled).remove(&key(seen));
                    lock(&self.lost).take_if(|lost| *lost == seen);
                }
                // Sites and other coordinators are shown no term, so it joins the present generation.
                Some((Publication { seen, .. }, witness, _)) if seen.generation < generation => {
                    self.add(view.witnessed_form(seen.position), witness);
                    lock(&self.unsettled).remove(&key(seen));
                    lock(&self.lost).take_if(|lost| *lost == seen);
                }
                missing => return Ok(missing.map(|(known, witness, _)| (known.seen, witness))),
            }
        }
    }

    /// Returns how many of the database's entries somebody knows to be published.
    pub(super) async fn known_entries(&self, view: &LedgerView) -> Result<u64, LedgerError> {
        let mut known = *view.witnessed.borrow();
        let positions: Vec<_> =
            lock(&self.unsettled).values().map(|(known, ..)| known.seen.position).collect();
        for position in positions {
            if position.sequence > known && view.has_position(position).await? {
                known = position.sequence;
            }
        }
        Ok(known)
    }

    /// Stops serving, because no site that is linked can make up for the lack of `seen`.
    pub(super) fn declare_lost(&self, view: &LedgerView, seen: WitnessedPosition, witness: &str) {
        *lock(&self.lost) = Some(seen);
        let (entry, entries) = (seen.position.sequence, view.head.borrow().sequence);
        let what = match entry {
            0 => "an accepted loss".into(),
            _ => format!("entry {entry}"),
        };
        let choice = match seen.position {
            LedgerPosition { sequence: 0, .. } => String::new(),
            position if lacks_hash(position) => String::new(),
            LedgerPosition { hash, .. } => format!(
                ". If such a site is back, but other entries have been published since, `--keep \
                 {hash:.16}` gives up those instead"
            ),
        };
        view.invalidate(format!(
            "the ledger cannot be trusted: it was rolled back: {witness} remembers {what}, which is \
             not among its {entries} entries. Nothing is served from it: bring back a site that has \
             the newest copy of the ledger, or restore that or, if there is none, have an approver \
             run `cofit ledger accept-loss`{choice}"
        ));
    }

    /// Returns the position whose loss an approver would accept.
    pub(crate) fn lost(&self) -> Option<WitnessedPosition> {
        *lock(&self.lost)
    }

    /// Starts serving, unless a position has been added since the last was settled.
    pub(super) fn verify_if_settled(&self, view: &LedgerView) {
        let unsettled = lock(&self.unsettled);
        if unsettled.is_empty() {
            view.verify();
        }
    }
}

impl LedgerView {
    /// Returns whether the ledger records a decision that covers the loss of `known`.
    pub(super) fn gives_up(&self, known: Publication) -> bool {
        let registry = self.registry.borrow();
        let is_named = known.head.is_some() && known.head == registry.given_up;
        known.seen.generation < registry.generation
            && (known.time_ms <= registry.decided_ms || is_named)
    }

    /// Returns whether the ledger has `known`, or gives it up.
    async fn settles(&self, known: Publication) -> Result<bool, LedgerError> {
        let (seen, generation) = (known.seen, self.registry.borrow().generation);
        let is_reached =
            lacks_hash(seen.position) && self.head.borrow().sequence >= seen.position.sequence;
        Ok(self.gives_up(known)
            || seen.generation == generation
                && (is_reached || self.has_position(seen.position).await?))
    }
}

impl Coordinator {
    /// Returns a lost position with its signature. This coordinator signs only what nobody has shown it
    /// signed, so that revoking a stolen key still has its effect.
    pub(super) fn signed_evidence(&self, seen: WitnessedPosition) -> Signed<WitnessedPosition> {
        let shown = lock(&self.replication.evidence.unsettled).get(&key(seen)).and_then(|it| it.2);
        let own = || Claim::Published(seen).prove(&self.identity.get(), &self.charter());
        Signed::proven(seen, shown.unwrap_or_else(own))
    }

    /// Returns the proof of a position that somebody has kept, and its signer's name, if it counts.
    ///
    /// One that no coordinator signed does not, or any member could stop the ledger.
    pub(super) fn proof_of<'c>(
        &self,
        signed: &Signed<WitnessedPosition>,
        charter: &'c CharterChain,
    ) -> Option<(Proof, &'c str)> {
        // The thief of a key could have named a generation that no acceptance would ever pass.
        let is_later = signed.body.generation > self.view.registry.borrow().generation;
        signed.proof(charter).filter(|_| !is_later || charter.lists_coordinator_key(&signed.signer))
    }

    /// Takes the position that `analyst` remembers. If the database lacks it, nothing more is served
    /// until the replication task has settled it.
    pub(crate) async fn hear_position(
        &self,
        dated: &DatedPosition,
        analyst: &str,
    ) -> Result<(), LedgerError> {
        let (view, charter) = (&self.view, self.charter());
        let Some(by) = self.proof_of(&dated.signed, &charter) else { return Ok(()) };
        let is_verified = *view.status.borrow() == LedgerStatus::Verified;
        let time_ms = dated.time_ms(&charter).unwrap_or_default();
        let known = Publication { seen: dated.signed.body, time_ms, head: None };
        let failed = |error| view.invalidate_if_corrupt(error);
        if !(is_verified && view.settles(known).await.map_err(failed)?) {
            self.replication.evidence.latest_shown_ms.fetch_max(time_ms, SeqCst);
            self.replication.evidence.add_signed(known, &format!("analyst {analyst}"), by);
            view.suspend();
            self.replication.wake.notify_one();
        }
        Ok(())
    }
}
