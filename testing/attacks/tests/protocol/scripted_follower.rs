//! A site that takes part in replication and in nothing else, truthfully or not.

use std::sync::{Arc, Mutex};

use cofit_core::{LedgerPosition, LogEntry};
use cofit_protocol::keeping::{FromKeeper, Space};
use cofit_protocol::log::{Claim, FromFollower, Piece, Proof, ToFollower};
use cofit_protocol::site::{FromSite, GatewayInstance, ToSite};
use cofit_protocol::{CharterChain, WitnessedPosition};
use cofit_replication::{Follower, SiteState};
use cofit_transport::Link;

use crate::testbed::identity;

/// Whether a scripted site stores the entries that it is sent.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Disk {
    Saves,
    Hangs,
    /// It does not even store a promise.
    Frozen,
    /// Each answer takes this long.
    Slow(std::time::Duration),
}

#[derive(Clone)]
pub(crate) struct ScriptedFollower {
    pub follower: Follower,
    /// The whole log, which a test may falsify.
    pub log: Piece,
    /// An entry that the site hands out in place of the one at this index, with the true positions.
    pub substitute: Option<(usize, LogEntry)>,
    pub proofs: Vec<Proof>,
    /// Whether the site says that it is steady, whatever it has stored.
    pub is_steady: bool,
    /// The time that the site gives on a new link.
    pub clock: Option<u64>,
}

/// Returns a site that has just started, and has stored nothing.
pub(crate) fn restarted() -> ScriptedFollower {
    let follower = Follower::new(SiteState::default());
    ScriptedFollower {
        follower,
        log: Piece::default(),
        substitute: None,
        proofs: Vec::new(),
        is_steady: false,
        clock: None,
    }
}

/// Returns a site that has stayed up, and has stored nothing.
pub(crate) fn caught_up() -> ScriptedFollower {
    ScriptedFollower { is_steady: true, ..restarted() }
}

/// Returns a site that remembers a published position which nobody has the entries of.
pub(crate) fn remembering(signer: &str, charter: &CharterChain) -> ScriptedFollower {
    let position = LedgerPosition { sequence: 1000, ..LedgerPosition::default() };
    let claim = Claim::Published(WitnessedPosition { position, ..WitnessedPosition::default() });
    ScriptedFollower {
        follower: Follower::new(SiteState::witnessed(0, position)),
        proofs: vec![claim.prove(&identity(signer), charter)],
        ..caught_up()
    }
}

impl ScriptedFollower {
    pub(crate) fn state(&self) -> &SiteState {
        self.follower.state()
    }

    /// Adds an entry that no coordinator has sent, and signs the new position as `signer`.
    pub(crate) fn forge(&mut self, entry: LogEntry, signer: &str, charter: &CharterChain) {
        self.log.entries.push(entry);
        let head = self.log.end();
        self.proofs.push(Claim::Position(head).prove(&identity(signer), charter));
        self.follower = Follower::new(SiteState { head, ..self.state().clone() });
    }

    pub(crate) fn answer(&mut self, message: ToFollower, disk: Disk) -> Option<FromFollower> {
        let held = self.log.positions();
        match message {
            ToFollower::Fetch { id, after, upto } => {
                let mut entries = self.log.entries.clone();
                if let Some((index, entry)) = self.substitute.clone() {
                    entries[index] = entry;
                }
                let entries =
                    entries.into_iter().take(upto as usize).skip(after as usize).collect();
                let piece = held.get(after as usize).map(|&after| Piece { after, entries });
                Some(FromFollower::Fetched(id, piece))
            }
            ToFollower::Lost(_) => None,
            ToFollower::Request { request, .. }
                if disk == Disk::Frozen && request.term().is_some() =>
            {
                None
            }
            ToFollower::Request { piece: Some(_), .. } if disk == Disk::Hangs => None,
            ToFollower::Request { request, piece, proofs } => {
                let piece = piece.unwrap_or_default();
                let contains = |position| Ok::<_, ()>(held.contains(&position));
                let mut step =
                    self.follower.handle(0, &request, &piece.positions(), contains).ok()?;
                if let Some(write) = step.write {
                    let new = piece.entries.into_iter().zip(piece.after.sequence + 1..);
                    let new = new.filter(|(_, sequence)| *sequence > write.keep);
                    self.log.entries.truncate(write.keep as usize);
                    self.log.entries.extend(new.map(|(entry, _)| entry));
                }
                self.proofs.extend(proofs);
                step.reply.is_steady |= self.is_steady;
                Some(FromFollower::Reply(step.reply, self.proofs.clone()))
            }
        }
    }
}

/// Answers a coordinator's messages about the log until the link ends.
pub(crate) async fn serve(site: Arc<Mutex<ScriptedFollower>>, mut link: Link, disk: Disk) {
    link.sender.send(&FromSite::Instance(GatewayInstance([0; 16])));
    link.sender.send(&FromSite::Keep(FromKeeper::Report(Vec::new(), Space::default())));
    if let Some(seconds) = site.lock().unwrap().clock {
        link.sender.send(&FromSite::Log(FromFollower::Clock(1000 * seconds)));
    }
    while let Ok(message) = link.receiver.recv().await {
        let ToSite::Log(message) = message else { continue };
        let Some(answer) = site.lock().unwrap().answer(message, disk) else { continue };
        if let Disk::Slow(time) = disk {
            tokio::time::sleep(time).await;
        }
        link.sender.send(&FromSite::Log(answer));
    }
}
