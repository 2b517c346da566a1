//! Keeps the site's copy of the ledger's log, and gives it back to a coordinator that has lost it.

mod lost;
mod saved;
mod stored;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::LedgerPosition;
use cofit_protocol::log::{FromFollower, ToFollower};
use cofit_protocol::site::FromSite;
use cofit_replication::{ReplyBody, RequestBody, Term};
use cofit_transport::{Reservation, Sender};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use self::lost::LostPosition;
use self::stored::{LogError, StoredFollower, read_piece};
use super::GatewayState;
use super::audit::AuditedSender;
use crate::blocking::run_blocking;
use crate::ledger_copy::CopyError;

/// How long the leader's link may be silent before the site listens to another coordinator. Links
/// send a heartbeat every second.
const MAX_LEADER_SILENCE: Duration = Duration::from_secs(4);
/// How often the links to the other coordinators look for that silence.
const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The site's part in replication, which its links to all coordinators share.
#[derive(Default)]
pub(super) struct LedgerLog {
    /// It is `None` until it has been read from the disk, and again after any error there.
    follower: Mutex<Option<StoredFollower>>,
    links: Mutex<BTreeMap<u64, Sender>>,
    link_counter: AtomicU64,
    leadership: watch::Sender<Leadership>,
    lost: LostPosition,
}

/// What a coordinator must hear of when another one changes it.
#[derive(Clone, Copy, Default, PartialEq)]
struct Leadership {
    /// The link of the leader whose rounds count.
    leader: Option<u64>,
    promised: Term,
    accepted: Term,
    published: LedgerPosition,
    is_steady: bool,
}

/// Lists a link in [`LedgerLog::links`] until it is dropped.
struct ListedLink<'a>(&'a LedgerLog, u64);

impl Drop for ListedLink<'_> {
    fn drop(&mut self) {
        self.0.links.lock().remove(&self.1);
        self.0.leadership.send_modify(|_| {});
    }
}

/// Answers one coordinator's messages about the log. This is a task of its own, so that a slow disk
/// does not delay the rounds of jobs.
pub(super) async fn serve(
    sender: AuditedSender,
    mut messages: mpsc::UnboundedReceiver<(ToFollower, Reservation)>,
) {
    let log = &sender.site.ledger_log;
    let link = log.link_counter.fetch_add(1, Relaxed);
    log.links.lock().insert(link, sender.link.clone());
    let _listed = ListedLink(log, link);
    let mut changes = log.leadership.subscribe();
    // What the last reply was based on, unless the coordinator has been told of a change since.
    let mut reported = None::<Leadership>;
    let mut lost = log.lost.subscribe(&sender.site).await;
    loop {
        if let Some(position) = lost.unshown() {
            sender.send(&FromSite::Log(FromFollower::Lost(position.into())));
        }
        let follows_rival = reported.and_then(|it| it.leader).is_some_and(|leader| leader != link);
        let message = tokio::select! {
            biased;
            Some(message) = messages.recv() => Some(message),
            _ = changes.changed() => None,
            () = lost.changed() => None,
            () = tokio::time::sleep(SILENCE_POLL_INTERVAL), if follows_rival => None,
        };
        if let Some((message, _reservation)) = message {
            let site = sender.site.clone();
            match run_blocking(move || answer(&site, link, message)).await {
                Ok((reply, leadership)) => {
                    reply.into_iter().for_each(|reply| sender.send(&FromSite::Log(reply)));
                    reported = leadership.or(reported);
                }
                Err(LogError::Disk(CopyError::Damaged(_))) => return,
                Err(LogError::Disk(error)) => {
                    let directory = &sender.site.settings.history_dir;
                    return sender.disconnect_for(directory, &io::Error::other(error));
                }
                Err(error @ (LogError::Malformed | LogError::FutureTerm)) => {
                    let coordinator = &sender.coordinator;
                    tracing::warn!(%coordinator, "rejected a request about the ledger: {error}");
                    return sender.link.close();
                }
            }
        }
        let mut now = *changes.borrow_and_update();
        now.leader.take_if(|&mut leader| !log.is_alive(leader));
        if reported.take_if(|reported| *reported != now).is_some() {
            sender.send(&FromSite::Log(FromFollower::Changed));
        }
    }
}

/// Answers one message, and blocks meanwhile. After an error of the disk the site behaves as if it
/// had restarted: its links end, and it is unsteady.
fn answer(
    site: &GatewayState,
    link: u64,
    message: ToFollower,
) -> Result<(Option<FromFollower>, Option<Leadership>), LogError> {
    let log = &site.ledger_log;
    let mut follower = log.follower.lock();
    let answered = answer_with(&mut follower, site, link, message);
    if let Err(LogError::Disk(error)) = &answered {
        *follower = None;
        let is_damaged = matches!(error, CopyError::Damaged(_));
        // Unless the damage heals, this link reports the error before it ends.
        let ends = |&(&id, _): &(&u64, &Sender)| is_damaged || id != link;
        log.links.lock().iter().filter(ends).for_each(|(_, sender)| sender.close());
        if is_damaged {
            tracing::error!("{error}; it is set aside, and a coordinator sends the log again");
            site.settings.ledger_copy.log.reset()?;
        }
    }
    answered
}

fn answer_with(
    follower: &mut Option<StoredFollower>,
    site: &GatewayState,
    link: u64,
    message: ToFollower,
) -> Result<(Option<FromFollower>, Option<Leadership>), LogError> {
    let (log, store, charter) = (&site.ledger_log, &site.settings.ledger_copy.log, site.charter());
    let stored = match follower {
        Some(stored) => stored,
        None => {
            let position_file = site.settings.state_dir.join("ledger-position");
            follower.insert(StoredFollower::load(store, &position_file, charter)?)
        }
    };
    let request = match message {
        ToFollower::Request { request, piece, proofs } => (*request, piece, proofs),
        ToFollower::Fetch { id, after, upto } => {
            let piece = read_piece(store, after, upto)?.filter(|_| !stored.has_foreign_log);
            return Ok((Some(FromFollower::Fetched(id, piece)), None));
        }
        ToFollower::Lost(position) => {
            log.lost.keep(site, *position);
            return Ok((None, None));
        }
    };
    let gone = stored.follower.leader().filter(|&leader| leader != link && !log.is_alive(leader));
    // A probe is answered from a copy, so that a leader which was only slow keeps this site.
    let mut copy = (gone.is_some() && request.0.body == RequestBody::Probe).then(|| stored.clone());
    let answering = copy.as_mut().unwrap_or(stored);
    if let Some(leader) = gone {
        answering.follower.disconnected(leader);
    }
    let reply = answering.handle(store, charter, link, request)?;
    let reported = Leadership::of(answering);
    log.leadership.send_replace(Leadership::of(stored));
    Ok((Some(reply), Some(reported)))
}

impl LedgerLog {
    fn is_alive(&self, link: u64) -> bool {
        let is_heard = |link: &Sender| !link.is_closed() && link.silent_for() < MAX_LEADER_SILENCE;
        self.links.lock().get(&link).is_some_and(is_heard)
    }
}

impl Leadership {
    fn of(StoredFollower { follower, .. }: &StoredFollower) -> Self {
        let state = follower.state();
        let (promised, accepted, published) = (state.promised, state.accepted, state.published);
        Self {
            leader: follower.leader(),
            promised,
            accepted,
            published,
            is_steady: follower.is_steady(),
        }
    }
}

/// Returns the audit log's line for a message.
pub(super) fn describe(message: &FromFollower) -> String {
    match message {
        FromFollower::Reply(reply, _) => match &reply.body {
            ReplyBody::Report(report) => {
                format!("sent the ledger position it remembers: {}", report.state.head.sequence)
            }
            ReplyBody::Stored(sequence) => {
                format!("sent the ledger position it remembers: {sequence}")
            }
            ReplyBody::Mismatch => "sent that its copy of the ledger lacks an entry".into(),
        },
        FromFollower::Fetched(_, piece) => {
            let count = piece.as_ref().map_or(0, |piece| piece.entries.len());
            format!("sent {count} entries of its copy of the ledger")
        }
        FromFollower::Lost(lost) => {
            format!("sent the ledger position that was once lost: {}", lost.body.position.sequence)
        }
        FromFollower::Changed => "sent that it has news of another coordinator".into(),
    }
}
