//! Serves each link that a member opens, according to that member's role in the charter.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cofit_core::SiteName;
use cofit_masking::PublicKey;
use cofit_protocol::history::ConsentGiven;
use cofit_protocol::peer::FromRelay;
use cofit_protocol::site::{FromSite, GatewayRole, ToSite};
use cofit_transport::{HandshakeError, Link, handshake};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::site_records::WithdrawalReports;
use crate::{Coordinator, lock, relays};

/// The largest request from an analyst. It fits one part of a variant list, or a scan of six
/// million scattered variants.
const MAX_REQUEST_BYTES: usize = 64 << 20;

/// Why each member's last handshake failed. A gateway retries every second, so a reason is logged only
/// when it changes.
pub(crate) type Rejections = Mutex<BTreeMap<PublicKey, String>>;

/// Serves one link until it closes. A member that pins no charter, as `cofit doctor` does, gets
/// only a health report, and a site can then report its operator's consent.
pub(crate) async fn serve(
    coordinator: Arc<Coordinator>,
    rejections: Arc<Rejections>,
    mut link: Link,
) {
    let charter = coordinator.charter();
    let (site, holder) = (charter.site_using(&link.peer), charter.user_of(&link.peer));
    let leaving = charter.former_site(&link.peer).filter(|_| coordinator.admits(&link.peer));
    let former = leaving.as_ref().map(|(name, _)| ("former site", name.as_str()));
    let Some((role, name)) = holder.or(former) else { return };
    let members = charter.sites.len() + charter.analysts.len() + charter.coordinators.len();
    coordinator.peer_memory.charge(&mut link, members);
    match handshake(&mut link, Some(charter.root())).await {
        Ok(()) => drop(lock(&rejections).remove(&link.peer)),
        Err(HandshakeError::Unpinned) if matches!(role, "custodian" | "former site") => return,
        Err(HandshakeError::Unpinned) => {
            link.sender.send(&coordinator.health_report(site.as_ref()).await);
            if site.is_some() && link.receiver.recv::<ConsentGiven>().await.is_ok() {
                link.sender.send(&coordinator.note_consent().await);
            }
            return;
        }
        Err(error) => {
            if let Some(site) = &site {
                coordinator.site_connections.counters_of(site).other_protocol.note(&error);
            }
            let before = lock(&rejections).insert(link.peer, error.to_string());
            if before != Some(error.to_string()) {
                tracing::warn!("turned {role} {name} away: {error}");
            }
            return;
        }
    }
    if let Some((site, removal)) = leaving {
        return coordinator.serve_former_site(link, site, removal).await;
    }
    match site {
        Some(site) => {
            let Some(opening) = await_session(&coordinator, &site, &mut link).await else { return };
            let sending = coordinator.send_charters(
                link.sender.clone(),
                link.peer,
                Some(&site),
                ToSite::Charter,
            );
            let showing = coordinator.send_controls(link.sender.clone());
            let reports = WithdrawalReports::default();
            let keeping =
                coordinator.site_records.keep_in_step(&site, link.sender.clone(), &reports);
            let hear = |charter| coordinator.site_charters.hear(&site, charter);
            // This polls each of them only when it is woken, and not for every message of the site.
            let mut rare =
                FuturesUnordered::from_iter([sending.boxed(), showing.boxed(), keeping.boxed()]);
            tokio::select! {
                biased;
                _ = rare.next() => {}
                () = coordinator.site_connections.serve(site.clone(), link, opening, &coordinator.replication, &reports, hear) => {}
            }
        }
        None if role == "coordinator" => {
            tokio::select! {
                biased;
                () = coordinator.send_charters(link.sender.clone(), link.peer, None, FromRelay::Charter) => {}
                _ = relays::serve(&coordinator, link) => {}
            }
        }
        None if role == "custodian" => {
            tokio::select! {
                biased;
                () = coordinator.send_charters(link.sender.clone(), link.peer, None, ToSite::Charter) => {}
                _ = link.receiver.recv::<()>() => {}
            }
        }
        None => {
            link.receiver.set_frame_limit(MAX_REQUEST_BYTES);
            coordinator.serve_analyst(link).await;
        }
    }
}

/// Returns a gateway's role and the first message of its session. One of a pair may first stand by, and is
/// meanwhile only shown the charter's editions and asked for missing rows.
async fn await_session(
    coordinator: &Coordinator,
    site: &SiteName,
    link: &mut Link,
) -> Option<(Option<GatewayRole>, FromSite)> {
    let (mut role, mut message) = (None, link.receiver.recv().await.ok()?);
    while let FromSite::Paired(status) = message {
        if role.is_none() {
            let (sender, peer) = (link.sender.clone(), link.peer);
            let has_decisions = || coordinator.view.has_sealed_parts(site);
            let keeper = coordinator.keepers.connect_waiting(site.clone(), sender.clone());
            let take_reply = |reply| keeper.receive(reply);
            role = Some(tokio::select! {
                biased;
                role = coordinator.site_connections.await_turn(site, link, status, has_decisions, take_reply) => role?,
                () = coordinator.send_charters(sender, peer, Some(site), ToSite::Charter) => return None,
            });
        }
        message = link.receiver.recv().await.ok()?;
        // These answer requests from the time when it stood by.
        while matches!(message, FromSite::Keep(_)) {
            message = link.receiver.recv().await.ok()?;
        }
    }
    Some((role, message))
}
