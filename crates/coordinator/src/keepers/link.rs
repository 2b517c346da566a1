//! Matches a keeper's replies with their requests, on one link.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use cofit_core::SiteName;
use cofit_protocol::keeping::{KeeperReply, KeeperRequest};
use cofit_protocol::site::ToSite;
use cofit_transport::{HEARTBEAT_INTERVAL, Sender};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::store::MAX_REPLY_TIME;
use crate::lock;
use crate::sites::MAX_SILENCE;

/// How long a keeper that was slow is passed over for new batches.
const SLOW_TIME: Duration = Duration::from_secs(60);

/// One link to one site, as far as it concerns kept rows.
pub(super) struct KeeperLink {
    pub site: SiteName,
    sender: Sender,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    last_number: u64,
    unanswered: BTreeMap<u64, oneshot::Sender<KeeperReply>>,
    was_slow: Option<Instant>,
    /// The number of the last request for the site's archive that was given up.
    overdue: Option<u64>,
    /// Whether it takes no further request, although the connection may go on.
    is_given_up: bool,
}

impl KeeperLink {
    pub(super) fn new(site: SiteName, sender: Sender) -> Self {
        Self { site, sender, state: Mutex::default() }
    }

    /// Sends `request` at once. The future gives its reply, or `None` if the link ends first.
    pub(super) fn ask(
        &self,
        request: KeeperRequest,
    ) -> impl Future<Output = Option<KeeperReply>> + use<> {
        let (_, reply) = self.send(request);
        async { reply.await.ok() }
    }

    fn send(&self, request: KeeperRequest) -> (u64, oneshot::Receiver<KeeperReply>) {
        let (mut state, (to_caller, reply)) = (lock(&self.state), oneshot::channel());
        if self.is_open() && !state.is_given_up {
            state.last_number += 1;
            let number = state.last_number;
            state.unanswered.insert(number, to_caller);
            self.sender.send(&ToSite::Keep(number, request));
        }
        (state.last_number, reply)
    }

    /// Returns the reply to a request for the site's archive, unless it is late. No further one is sent until a
    /// late one is answered, since they would pile up behind an archive that hangs.
    pub(super) async fn ask_archive(&self, request: KeeperRequest) -> Option<KeeperReply> {
        let is_stuck =
            |state: &LinkState| state.overdue.is_some_and(|it| state.unanswered.contains_key(&it));
        if is_stuck(&lock(&self.state)) || !self.is_reachable() {
            return None;
        }
        let (number, reply) = self.send(request);
        tokio::select! {
            biased;
            reply = reply => return reply.ok(),
            () = self.wait_until_unreachable() => {}
            () = sleep(MAX_REPLY_TIME) => {}
        }
        lock(&self.state).overdue = Some(number);
        None
    }

    pub(super) fn deliver(&self, number: u64, reply: KeeperReply) {
        if let Some(to_caller) = lock(&self.state).unanswered.remove(&number) {
            drop(to_caller.send(reply));
        }
    }

    pub(super) fn unanswered(&self) -> usize {
        lock(&self.state).unanswered.len()
    }

    pub(super) fn close(&self) {
        self.sender.close();
        self.give_up();
    }

    /// Ends all requests, and leaves the connection open.
    pub(super) fn give_up(&self) {
        let mut state = lock(&self.state);
        state.is_given_up = true;
        state.unanswered.clear();
    }

    pub(super) fn is_open(&self) -> bool {
        !self.sender.is_closed()
    }

    /// Returns whether the site is connected, and neither paused nor cut off.
    pub(super) fn is_reachable(&self) -> bool {
        self.is_open() && self.sender.silent_for() < MAX_SILENCE
    }

    pub(super) async fn wait_until_unreachable(&self) {
        while self.is_reachable() {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    pub(super) fn record_slowness(&self) {
        lock(&self.state).was_slow = Some(Instant::now());
    }

    /// Returns whether the site is reachable, and has not lately been slow to store a batch.
    pub(super) fn is_prompt(&self) -> bool {
        self.is_reachable() && lock(&self.state).was_slow.is_none_or(|at| at.elapsed() > SLOW_TIME)
    }
}
