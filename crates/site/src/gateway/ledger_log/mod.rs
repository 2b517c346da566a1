//! Keeps the site's copy of the ledger's log, and gives it back to a coordinator that has lost it.
//!
//! Whenever the log's health changes, the site behaves as if it had restarted: its links end, and it
//! is unsteady. While the log has a fault, the site answers only fetches, and so counts as absent.

mod lost;
mod saved;
mod stored;

use std::collections::BTreeMap;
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
use self::saved::SavedState;
use self::stored::{LogError, StoredFollower};
use super::GatewayState;
use super::audit::AuditedSender;
use crate::blocking::run_blocking;
use crate::ledger_copy::{CopyError, Verdict};

/// How long the leader's link may be silent before the site listens to another coordinator. Links
/// send a heartbeat every second.
const MAX_LEADER_SILENCE: Duration = Duration::from_secs(4);
/// How often the links to the other coordinators look for that silence.
const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The site's part in replication, which its links to all coordinators share.
#[derive(Default)]
pub(super) struct LedgerLog {
    /// It is `None` until it has been read from the disk.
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
    let now = sender.site.settings.clock_start.map_or_else(stored::now, |start| start.elapsed());
    sender.send(&FromSite::Log(FromFollower::Clock(now.as_millis() as u64)));
    let mut changes = log.leadership.subscribe();
    // What the last reply was based on, unless the coordinator has been told of a change since.
    let mut reported = None::<Leadership>;
    let mut lost = log.lost.subscribe();
    let mut health = sender.site.settings.ledger_copy.log.health().subscribe();
    let revision = health.borrow_and_update().revision;
    loop {
        let follows_rival = reported.and_then(|it| it.leader).is_some_and(|leader| leader != link);
        let message = tokio::select! {
            biased;
            _ = health.changed() => return sender.link.close(),
            Some(message) = messages.recv() => Some(message),
            _ = changes.changed() => None,
            () = lost.changed() => None,
            () = tokio::time::sleep(SILENCE_POLL_INTERVAL), if follows_rival => None,
        };
        let mut reply = None;
        if let Some((message, _reservation)) = message {
            let site = sender.site.clone();
            match run_blocking(move || answer(&site, link, revision, message)).await {
                Ok((answer, leadership)) => (reply, reported) = (answer, leadership.or(reported)),
                // The log's health has the error.
                Err(LogError::Disk(_)) => {}
                Err(error @ (LogError::Malformed | LogError::FutureTerm)) => {
                    let coordinator = &sender.coordinator;
                    tracing::warn!(%coordinator, "rejected a request about the ledger: {error}");
                    return sender.link.close();
                }
            }
        }
        let position = lost.unshown().map(|position| FromFollower::Lost(position.into()));
        position.into_iter().chain(reply).for_each(|it| sender.send(&FromSite::Log(it)));
        let mut now = *changes.borrow_and_update();
        now.leader.take_if(|&mut leader| !log.is_alive(leader));
        if reported.take_if(|reported| *reported != now).is_some() {
            sender.send(&FromSite::Log(FromFollower::Changed));
        }
    }
}

/// Makes one periodic check of the log and of the lost position. It returns whether that has completed a
/// pass over the log, and blocks the thread.
pub(super) fn verify(site: &GatewayState) -> Result<bool, CopyError> {
    // A file that cannot be chosen yet may need the repair that the check makes.
    choose_file(site).ok();
    let has_passed = site.settings.ledger_copy.log.verify()?;
    site.ledger_log.lost.keep_newest(site, None).map(|()| has_passed)
}

fn choose_file(site: &GatewayState) -> Result<(), CopyError> {
    let (store, charter) = (&site.settings.ledger_copy.log, site.charter());
    store.choose_file(charter.root(), |state| SavedState::is_foreign(state, charter))
}

/// Answers one message on a link that began at `revision` of the log's health, and blocks meanwhile.
fn answer(
    site: &GatewayState,
    link: u64,
    revision: u64,
    message: ToFollower,
) -> Result<(Option<FromFollower>, Option<Leadership>), LogError> {
    let (log, store, charter) =
        (&site.ledger_log, &site.settings.ledger_copy.log, &site.ledger_charter());
    let request = match message {
        ToFollower::Request { request, piece, proofs } => (*request, piece, proofs),
        ToFollower::Fetch { id, after, upto } => {
            let piece = choose_file(site).and_then(|()| store.piece(after, upto));
            return Ok((Some(FromFollower::Fetched(id, piece.unwrap_or_default())), None));
        }
        ToFollower::Lost(position) => {
            log.lost.keep_newest(site, Some(*position))?;
            return Ok((None, None));
        }
    };
    let mut follower = log.follower.lock();
    if store.health().verdict() != (Verdict { fault: None, revision }) {
        return Ok((None, None));
    }
    let stored = match &mut *follower {
        Some(stored) if stored.revision == revision => stored,
        _ => {
            choose_file(site)?;
            log.lost.keep_newest(site, None)?;
            let position_file = site.settings.state_dir.join("ledger-position");
            follower.insert(StoredFollower::load(store, revision, &position_file, charter)?)
        }
    };
    let gone = stored.follower.leader().filter(|&leader| leader != link && !log.is_alive(leader));
    // A probe is answered from a copy, so that a leader which was only slow keeps this site.
    let mut copy = (gone.is_some() && request.0.body == RequestBody::Probe).then(|| stored.clone());
    let answering = copy.as_mut().unwrap_or(stored);
    if let Some(leader) = gone {
        answering.follower.disconnected(leader);
    }
    let mut reply = answering.handle(store, charter, link, request)?;
    if let FromFollower::Reply(reply, _) = &mut reply
        && let ReplyBody::Report(report) = &mut reply.body
    {
        report.is_standby = site.settings.role == Some(cofit_protocol::site::GatewayRole::Standby);
    }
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
        FromFollower::Clock(_) => "sent its time".into(),
        FromFollower::Changed => "sent that it has news of another coordinator".into(),
    }
}
