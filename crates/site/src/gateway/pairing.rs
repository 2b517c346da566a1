//! Lets a site run two gateways with one key, of which one serves and the other stands by.
//!
//! The two never talk, and share only what is in the ledger. Each coordinator chooses between them, and the one that takes
//! over first catches up. Only the primary counts towards the ledger's quorums. `journal/standby-gateway.md` has
//! the reasons.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cofit_protocol::site::{FromSite, GatewayRole, PairStatus, ToSite};
use cofit_transport::{Link, LinkError, Receiver, Sender, spawn};
use futures::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::GatewayState;
use super::audit::AuditedSender;

/// How often a gateway that waits looks whether its status has changed.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a gateway keeps its workers while it serves no coordinator, since the other may serve one. The
/// value is a choice: a coordinator's restart takes less, and then costs the workers nothing.
const MAX_TIME_WITHOUT_COORDINATOR: Duration = Duration::from_secs(10);

/// What the coordinators have told this gateway, and whether it could serve them.
#[derive(Default)]
pub(super) struct Pairing {
    turns: watch::Sender<Turns>,
    /// Whether the store that it imports, if any, is ready.
    pub has_store: AtomicBool,
    /// Whether it could last open the phenotype file and read the withdrawal list.
    pub has_files: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Turns {
    /// The number of links on which it serves.
    serving: usize,
    /// The number on which it stands by.
    waiting: usize,
}

impl Turns {
    fn is_passive(&self) -> bool {
        self.serving == 0 && self.waiting > 0
    }
}

/// Counts one link among the [`Turns`] until it is dropped.
pub(super) struct Turn<'a>(&'a Pairing, fn(&mut Turns) -> &mut usize);

impl Pairing {
    /// Returns whether a coordinator has told this gateway to stand by, and it serves no other.
    pub(super) fn is_passive(&self) -> bool {
        self.turns.borrow().is_passive()
    }

    fn begin(&self, count: fn(&mut Turns) -> &mut usize) -> Turn<'_> {
        self.turns.send_modify(|turns| *count(turns) += 1);
        Turn(self, count)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.turns.send_modify(|turns| *self.1(turns) -= 1);
    }
}

/// Stands by until the coordinator at the other end of a new link chooses this gateway.
pub(super) async fn await_turn<'a>(
    site: &'a GatewayState,
    role: GatewayRole,
    sender: &AuditedSender,
    receiver: &mut Receiver,
) -> Result<Turn<'a>, LinkError> {
    let (pairing, mut reported, mut waiting) = (&site.pairing, None, None);
    let (to_keeper, requests) = mpsc::unbounded_channel();
    let _keeping = spawn(super::keeper::serve_reads(sender.clone(), requests));
    loop {
        let is_serving = pairing.turns.borrow().serving > 0;
        let is_sound = !site.settings.ledger_copy.is_failing()
            && pairing.has_store.load(Ordering::SeqCst)
            && pairing.has_files.load(Ordering::SeqCst);
        let status = PairStatus { role, is_serving, is_sound };
        if reported.replace(status) != Some(status) {
            sender.send(&FromSite::Paired(status));
        }
        match timeout(STATUS_POLL_INTERVAL, receiver.recv()).await.ok().transpose()? {
            Some(ToSite::Serve) => {
                tracing::info!(coordinator = %sender.coordinator, "serves this site");
                return Ok(pairing.begin(|turns| &mut turns.serving));
            }
            Some(ToSite::StandBy) if waiting.is_none() => {
                tracing::info!(coordinator = %sender.coordinator, "stands by for the other gateway");
                waiting = Some(pairing.begin(|turns| &mut turns.waiting));
            }
            Some(ToSite::Charter(shown)) => site.settings.membership.consider(*shown),
            Some(ToSite::Keep(number, request)) => {
                drop(to_keeper.send((number, request, receiver.keep_last())));
            }
            _ => {}
        }
    }
}

/// Passes the workers' links on to the `pool`, but ends them all while the gateway only stands by, or has
/// served no coordinator for a while. The workers then try the other gateway.
pub(super) async fn admit_workers(
    site: Arc<GatewayState>,
    mut workers: mpsc::Receiver<Link>,
    pool: mpsc::Sender<Link>,
) {
    let (mut turns, mut admitted) = (site.pairing.turns.subscribe(), Vec::<Sender>::new());
    let mut release_at = Some(Instant::now() + MAX_TIME_WITHOUT_COORDINATOR);
    loop {
        let link = tokio::select! {
            biased;
            _ = turns.changed() => None,
            Some(()) = OptionFuture::from(release_at.map(sleep_until)), if !admitted.is_empty() => None,
            link = workers.recv() => match link {
                None => return,
                link => link,
            },
        };
        admitted.retain(|sender| !sender.is_closed());
        admitted.extend(link.as_ref().map(|link| link.sender.clone()));
        let now = *turns.borrow_and_update();
        release_at = (now.serving == 0)
            .then(|| release_at.unwrap_or(Instant::now() + MAX_TIME_WITHOUT_COORDINATOR));
        if now.is_passive() || release_at.is_some_and(|at| at <= Instant::now()) {
            admitted.drain(..).for_each(|sender| sender.close());
        } else if let Some(link) = link {
            pool.send(link).await.ok();
        }
    }
}
