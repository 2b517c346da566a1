//! Keeps a link to each other coordinator, which shows its charter and serves as a [relay](crate::relays).
//!
//! The ledger carries an edition only to a coordinator that reads it, and only while the sites confirm
//! it and its disk has room. A revocation must not wait for any of that. Trusting another coordinator
//! adds no risk, since it could write the same edition to the ledger.
//!
//! A coordinator that has lost its sites also dials its own address, where its replacement may answer.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use cofit_protocol::peer::FromRelay;
use cofit_protocol::{CharterChain, Coordinator as Peer};
use cofit_transport::{Dial, handshake};
use futures::future::join_all;

use crate::Coordinator;
use crate::charter::logged;
use crate::relays::POLL_INTERVAL;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a link to the coordinator's own address is kept. It may lead back to this process, and
/// would then outlast the address's move to a replacement.
const OWN_LINK_LIFETIME: Duration = Duration::from_secs(10);

impl Coordinator {
    /// Keeps a link to every other coordinator of the charter, to take the editions that it shows
    /// and to share jobs with it. It never returns.
    pub async fn follow_peers(self: Arc<Self>, dialer: Arc<dyn Dial>) {
        loop {
            let listed = self.charter().coordinators.clone();
            let following = join_all(listed.iter().map(|peer| self.follow_peer(peer, &*dialer)));
            tokio::select! {
                biased;
                () = self.charter.wait_for(|charter| charter.coordinators != listed) => {}
                _ = following, if !listed.is_empty() => {}
            }
        }
    }

    async fn follow_peer(&self, peer: &Peer, dialer: &dyn Dial) {
        let mut last_error = String::new();
        loop {
            while peer.name == self.name && self.replication.cut_off().is_none() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            if let Err(error) = self.listen_to(peer, dialer).await
                && std::mem::replace(&mut last_error, error.to_string()) != last_error
            {
                tracing::info!(
                    "cannot hear of amendments from {}, or share jobs: {error}",
                    peer.name
                );
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn listen_to(
        &self,
        peer: &Peer,
        dialer: &dyn Dial,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let charter = self.charter();
        // Expecting any other key of itself would look like a member's refusal of the one in use.
        let (mut keys, in_use) = (charter.coordinator_keys(peer), self.identity.get().public());
        keys.sort_by_key(|key| *key != in_use);
        let mut link = dialer.dial_any(&peer.address, &keys).await?;
        link.set_budget(&self.peer_memory.new_budget());
        handshake(&mut link, Some(charter.root())).await?;
        let is_rival = peer.name != self.name;
        let relay = is_rival.then(|| self.relays.connect(&peer.name, link.sender.clone()));
        let mut poll = tokio::time::interval(POLL_INTERVAL);
        let began = tokio::time::Instant::now();
        while is_rival || began.elapsed() < OWN_LINK_LIFETIME {
            let message = tokio::select! {
                biased;
                _ = poll.tick() => {
                    relay.iter().for_each(|relay| relay.end_unused_contexts());
                    continue;
                }
                message = link.receiver.recv() => message?,
            };
            if !matches!(self.charter().user_of(&link.peer), Some(("coordinator", _))) {
                return Err("its key is no longer in use".into());
            }
            match (message, &relay) {
                (FromRelay::Charter(shown), _) => {
                    self.charter.update(|own| with_editions_of(own, &shown))
                }
                (FromRelay::ReadySites(sites), Some(relay)) => relay.set_ready_sites(sites),
                (FromRelay::Finished(id, rows), Some(relay)) => relay.finish(id, rows),
                (_, None) => {}
            }
        }
        Ok(())
    }
}

/// Returns `own` with the later editions of `shown` or, if the two diverge, with its revocations.
fn with_editions_of(own: &CharterChain, shown: &CharterChain) -> CharterChain {
    let merged = own.merged_with(shown);
    logged(&merged, merged.with_revocations_of(shown))
}
