//! Keeps the gateway connected under the charter that its site has accepted, and with its key.
//!
//! When either changes, the gateway closes its links and opens them again. So no job, epoch or
//! verified request outlives the edition under which it was checked.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};

use cofit_masking::{Identity, PublicKey};
use cofit_protocol::site::Reply;
use cofit_protocol::{CharterChain, Coordinator};
use cofit_transport::{Dial, Live, UnexpectedKey, spawn};
use tokio::task::JoinSet;

use super::charter_exchange::Exchanger;
use super::{GatewayState, session};
use crate::backoff::Backoff;
use crate::blocking::run_blocking;

/// The charter and the key of a running gateway, which its caller may replace at any time.
#[derive(Clone)]
pub struct Membership {
    /// The editions that the site has accepted. The gateway endorses the newest, and adds only
    /// those that it finds it has endorsed before.
    pub charter: Live<CharterChain>,
    /// The site's key. A replacement must be a rotation, with the same long-term secret.
    pub identity: Live<Identity>,
    /// The newest charter that a coordinator has shown. Its further editions are not trusted.
    pub proposed: Live<CharterChain>,
}

impl Membership {
    /// Starts from this charter and key, with nothing proposed.
    pub fn new(charter: &CharterChain, identity: Identity) -> Self {
        let (charter, proposed) = (charter.clone().into(), charter.clone().into());
        Self { charter, identity: identity.into(), proposed }
    }

    /// Takes the endorsements from a coordinator's charter, and keeps the rest as a proposal. That
    /// may be another branch than the one that this site has accepted.
    pub(super) fn consider(&self, shown: CharterChain) {
        self.recover_from(&shown);
        self.propose(shown);
    }

    /// Does the same for a charter that no coordinator vouches for, but proposes only the editions
    /// that half of the sites have endorsed.
    pub(super) fn consider_from_anybody(&self, shown: &CharterChain) {
        let shown = self.charter.get().screen(shown);
        self.recover_from(&shown);
        let accepted = self.charter.get();
        let endorsed = accepted.following_sites(&shown);
        if endorsed.extends(&accepted) {
            self.propose(endorsed);
        }
    }

    /// Takes the endorsements in `shown`, and the editions that this site had itself accepted.
    fn recover_from(&self, shown: &CharterChain) {
        let key = self.identity.get().public();
        self.charter.update(|accepted| {
            accepted.with_endorsements_of(shown).following_own_endorsement(shown, key)
        });
    }

    fn propose(&self, shown: CharterChain) {
        let accepted = self.charter.get();
        if (shown.includes(&accepted) || shown.diverges_from(&accepted))
            && !self.proposed.get().extends(&shown)
        {
            self.proposed.set(shown);
        }
    }

    /// Returns the editions whose coordinators are trusted by a site that has `accepted` these.
    ///
    /// A site that has accepted its own removal runs no jobs, and only hands over its copy of the ledger.
    /// So it follows the later editions as a reader does, once half of the remaining sites have endorsed them.
    pub(super) fn for_coordinators(&self, accepted: Arc<CharterChain>) -> Arc<CharterChain> {
        match accepted.former_site(&self.identity.get().public()) {
            Some(_) => accepted.following_sites(&self.proposed.get()).into(),
            None => accepted,
        }
    }

    /// Returns the keys that may answer at the address of `coordinator`.
    fn coordinator_keys(&self, coordinator: &Coordinator) -> Vec<PublicKey> {
        let trusted = self.for_coordinators(self.charter.get());
        let successor = trusted.coordinators.iter().find(|it| it.address == coordinator.address);
        let is_replaced = !trusted.coordinators.contains(coordinator);
        trusted.coordinator_keys(successor.filter(|_| is_replaced).unwrap_or(coordinator))
    }

    /// Returns whether a coordinator has shown an amendment that this site has not accepted.
    pub(super) fn is_behind(&self) -> bool {
        let (proposed, accepted) = (self.proposed.get(), self.charter.get());
        proposed.extends(&accepted) || proposed.diverges_from(&accepted)
    }

    /// Returns the reply to a message that failed a check. While an amendment awaits this site's
    /// decision, that is the likely cause, so the scan is asked to wait.
    pub(super) fn rejection(&self, error: String) -> Reply {
        if !self.is_behind() {
            return Reply::CheckFailed(error);
        }
        let remedy = "it has not accepted the newest charter; its operator decides on that with \
                      `cofit charter accept`";
        Reply::Declined(format!("{error}, and {remedy}").into())
    }
}

/// The charters and keys that the gateway has worked with, as a list that only grows. Jobs can
/// therefore borrow the newest for as long as they like.
pub(super) struct Credentials {
    pub charter: Arc<CharterChain>,
    pub identity: Arc<Identity>,
    next: OnceLock<Box<Self>>,
}

impl Credentials {
    /// Takes the charter and the key as they are now, and endorses the one with the other.
    pub(super) fn of(membership: &Membership) -> Self {
        let identity = membership.identity.get();
        let mut charter = membership.charter.get();
        Arc::make_mut(&mut charter).endorse_as_node(&identity);
        membership.charter.update(|accepted| accepted.with_endorsements_of(&charter));
        Self { charter, identity, next: OnceLock::new() }
    }

    pub(super) fn newest(&self) -> &Self {
        let all = std::iter::successors(Some(self), |older| older.next.get().map(Box::as_ref));
        all.last().unwrap_or(self)
    }
}

/// Serves every coordinator of the accepted charter, and connects again after any error.
pub(super) async fn serve_coordinators(
    site: Arc<GatewayState>,
    dialer: Arc<dyn Dial>,
) -> Infallible {
    let membership = &site.settings.membership;
    let exchanger = Exchanger { site: site.clone(), dialer };
    loop {
        let (current, cleared) = (site.credentials.newest(), site.clone());
        run_blocking(move || cleared.delete_unneeded_values()).await;
        let mut sessions = JoinSet::new();
        for coordinator in &current.charter.coordinators {
            sessions.spawn(keep_connected(exchanger.clone(), coordinator.clone()));
            sessions.spawn(exchanger.clone().tell_former_address(coordinator.clone()));
        }
        sessions.spawn(exchanger.clone().tell_custodian());
        let (edition, key) = (current.charter.fingerprint(), current.identity.public());
        tokio::select! {
            biased;
            () = membership.charter.wait_for(|charter| charter.fingerprint() != edition) => {}
            () = membership.identity.wait_for(|identity| identity.public() != key) => {}
        }
        sessions.shutdown().await;
        current.next.get_or_init(|| Box::new(Credentials::of(membership)));
    }
}

async fn keep_connected(exchanger: Exchanger, coordinator: Coordinator) {
    let Exchanger { site, dialer } = &exchanger;
    let mut backoff = Backoff::new(&coordinator.name);
    let mut was_over_budget = false;
    let mut mending = None;
    loop {
        let keys = site.settings.membership.coordinator_keys(&coordinator);
        let Err(error) = match dialer.dial_any(&coordinator.address, &keys).await {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let found = UnexpectedKey::found_in(&error);
                if mending.as_ref().is_none_or(|(earlier, _)| *earlier != found) {
                    let task = spawn(exchanger.clone().mend_keys(coordinator.clone(), found));
                    mending = Some((found, task));
                }
                Err(error.into())
            }
            Err(error) => {
                mending = None;
                Err(error.into())
            }
            Ok(link) => {
                mending = None;
                session::serve(site, &coordinator, link, &mut was_over_budget).await
            }
        };
        backoff.wait(error.to_string()).await;
    }
}
