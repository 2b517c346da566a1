//! Sends messages to a fixed set of site connections, and collects one reply from each.

use std::collections::BTreeSet;
use std::sync::Arc;

use cofit_core::SiteName;
use cofit_protocol::room::RowRoom;
use cofit_protocol::site::{AnyId, DeclineReason, Reply, Resumption, ToSite};
use cofit_transport::{Frame, Precedence, Reservation};
use tokio::sync::mpsc;

use super::connections::{RoutedReply, SiteConnection, SiteConnections};
use super::debts::{DebtId, Purpose, Queue, Receipt};
use super::job_progress::JobProgress;
use crate::lock;

/// A function that tells the owner of a job about its progress.
pub(crate) type Callback = Arc<dyn Fn() + Send + Sync>;

/// The messages and replies of one job or key exchange. Dropping it tells the sites that its id has
/// ended.
pub(crate) struct Exchange {
    pub id: AnyId,
    pub connections: Arc<[Arc<SiteConnection>]>,
    /// Whether each site has answered the coming round in an earlier attempt, in site order.
    pub repeats: Vec<bool>,
    /// Whether another attempt will need the rounds that the sites have saved.
    will_resume: bool,
    /// Is called once every site has said that few of the job's rows are left.
    pub on_few_rows_left: Option<Callback>,
    /// The indices of the sites that have said so.
    with_few_rows_left: BTreeSet<usize>,
    /// Is told how far the job has come.
    pub progress: Option<Arc<JobProgress>>,
    site_connections: Arc<SiteConnections>,
    replies: mpsc::UnboundedReceiver<RoutedReply>,
    /// Whether each site's reply is outstanding, in site order.
    awaited: Vec<bool>,
    /// Each site's debt to this exchange. A site whose reply is outstanding has none while it waits
    /// for other sites itself.
    debts: Vec<Option<DebtId>>,
    purpose: Arc<Purpose>,
    is_for_look_up: bool,
}

/// A job whose work the sites keep for its next attempt. Dropping it tells them that none will come.
pub(crate) struct SuspendedJob {
    resumption: Resumption,
    connections: Option<Arc<[Arc<SiteConnection>]>>,
}

impl SuspendedJob {
    /// Notes that the next attempt has begun.
    pub(super) fn resume(mut self) -> Resumption {
        self.connections = None;
        self.resumption
    }
}

impl Drop for SuspendedJob {
    fn drop(&mut self) {
        for connection in self.connections.iter().flat_map(|all| all.iter()) {
            connection.sender.send(&ToSite::End(self.resumption.first.into()));
        }
    }
}

/// The reason that an exchange cannot finish.
pub(crate) enum ExchangeError {
    /// One of its connections closed.
    ConnectionClosed,
    /// A site has let another job use its history first.
    GaveWay,
    /// Some site cannot replay the rounds of the job's earlier attempts.
    CannotResume,
    /// A site has no room for another job of this kind at present.
    Busy,
    /// A site has no memory for a batch job's rows, and has this room for each member's.
    NoRoom(Vec<RowRoom>),
    /// A batch job has variants in a chunk that this site's workers lack.
    LacksChunks(SiteName),
    /// A site declined to take part.
    Declined(SiteName, DeclineReason),
    /// A site declined these members of a scan group, which it names by their index in the job.
    DeclinedMembers(SiteName, Vec<(usize, DeclineReason)>),
    /// A site or the coordinator found a message to be inconsistent.
    CheckFailed(String),
}

impl Exchange {
    pub(crate) fn open(
        site_connections: &Arc<SiteConnections>,
        connections: Arc<[Arc<SiteConnection>]>,
        purpose: Arc<Purpose>,
    ) -> Self {
        let id = site_connections.next_id();
        let (replies, awaited) =
            (site_connections.register_replies(id), vec![false; connections.len()]);
        let (site_connections, debts) = (site_connections.clone(), vec![None; connections.len()]);
        let repeats = vec![false; connections.len()];
        Self {
            is_for_look_up: site_connections.look_ups.wait_for(&purpose),
            id,
            connections,
            repeats,
            will_resume: false,
            on_few_rows_left: None,
            progress: None,
            with_few_rows_left: BTreeSet::new(),
            site_connections,
            replies,
            awaited,
            debts,
            purpose,
        }
    }

    pub(crate) fn broadcast(&self, message: &ToSite) {
        let is_batch = matches!(*self.purpose, Purpose::Job { queue: Some(Queue::Batches(_)), .. });
        // A total answers the sites' uploads, and only the job's end can follow it before their next.
        let frame = Frame::of(message).with(match message {
            ToSite::Total { .. } if is_batch && !self.is_for_look_up => Precedence::GivesWay,
            ToSite::Total { .. } => Precedence::Urgent,
            _ => Precedence::InOrder,
        });
        if self.is_for_look_up {
            self.connections.iter().for_each(|connection| connection.sender.make_way());
        }
        self.connections.iter().for_each(|connection| connection.sender.send_frame(&frame));
    }

    /// Waits for one reply from each of the first `site_count` sites.
    ///
    /// `accept` gets the site's index, the reply and its size in bytes. It returns whether this is
    /// the awaited reply, as opposed to a stale or repeated one.
    pub(crate) async fn collect(
        &mut self,
        site_count: usize,
        mut accept: impl FnMut(usize, Reply, usize) -> Result<bool, ExchangeError>,
    ) -> Result<(), ExchangeError> {
        self.check_connections()?;
        (0..site_count).for_each(|site_index| self.set_awaited(site_index, true));
        let mut missing = site_count;
        // `accept` keeps about one reply's worth of memory (a running total or a record), so the
        // largest reservation is held until the end.
        let mut largest: Option<Reservation> = None;
        // A site that has signed is not needed again. If it restarts, it may have stored the job's result already,
        // and could then not replay the job.
        let mut has_signed = vec![false; self.connections.len()];
        while missing > 0 {
            let Some(RoutedReply::Reply { connection, reply, bytes, reservation }) =
                self.replies.recv().await
            else {
                let mut sites = self.connections.iter().zip(&has_signed);
                if sites.any(|(connection, &has_signed)| !has_signed && !connection.is_open()) {
                    return Err(ExchangeError::ConnectionClosed);
                }
                continue;
            };
            let Some(site_index) =
                self.connections.iter().position(|member| member.id == connection)
            else {
                continue;
            };
            let site = &self.connections[site_index].site;
            match reply {
                Reply::Declined(reason) => {
                    return Err(ExchangeError::Declined(site.clone(), reason));
                }
                Reply::DeclinedMembers(declines) => {
                    return Err(ExchangeError::DeclinedMembers(site.clone(), declines));
                }
                Reply::CheckFailed(reason) => {
                    return Err(ExchangeError::CheckFailed(format!(
                        "site {site}: {}",
                        sanitise(reason)
                    )));
                }
                Reply::Busy => return Err(ExchangeError::Busy),
                Reply::NoRoom(rooms) => return Err(ExchangeError::NoRoom(rooms)),
                Reply::LacksChunks => return Err(ExchangeError::LacksChunks(site.clone())),
                Reply::GaveWay => return Err(ExchangeError::GaveWay),
                Reply::CannotResume => return Err(ExchangeError::CannotResume),
                Reply::FewRowsLeft => {
                    self.with_few_rows_left.insert(site_index);
                    let is_unanimous = self.with_few_rows_left.len() == self.connections.len();
                    self.on_few_rows_left.take_if(|_| is_unanimous).inspect(|notify| notify());
                }
                Reply::Steps(steps) => {
                    self.progress.iter().for_each(|it| it.note_steps(site, steps))
                }
                Reply::AwaitsOthers(awaits_others) => {
                    self.set_owed(site_index, self.awaited[site_index] && !awaits_others);
                }
                reply => {
                    let is_signature = matches!(reply, Reply::Finished(_));
                    if self.awaited[site_index] && accept(site_index, reply, bytes)? {
                        has_signed[site_index] = is_signature;
                        self.set_awaited(site_index, false);
                        missing -= 1;
                        largest.take_if(|largest| largest.bytes() < reservation.bytes());
                        largest.get_or_insert(reservation);
                    }
                }
            }
        }
        Ok(())
    }

    /// Ends this attempt, and has the sites keep their work for one that goes on from `resumption`.
    pub(super) fn suspend(mut self, resumption: Resumption) -> SuspendedJob {
        self.will_resume = true;
        SuspendedJob { resumption, connections: Some(self.connections.clone()) }
    }

    /// Discards further replies, without ending the id at the sites.
    pub(crate) fn stop_listening(&self) {
        self.site_connections.unregister_replies(self.id);
    }

    pub(crate) fn check_connections(&self) -> Result<(), ExchangeError> {
        if self.connections.iter().all(|connection| connection.is_open()) {
            Ok(())
        } else {
            Err(ExchangeError::ConnectionClosed)
        }
    }

    /// Awaits a new reply from a site, or notes that the awaited one has come.
    fn set_awaited(&mut self, site_index: usize, awaited: bool) {
        self.awaited[site_index] = awaited;
        self.set_owed(site_index, awaited);
    }

    fn set_owed(&mut self, site_index: usize, is_owed: bool) {
        let mut debts = lock(&self.connections[site_index].debts);
        let debt = &mut self.debts[site_index];
        if let Some(id) = debt.take_if(|_| !is_owed) {
            debts.remove(id).inspect(Receipt::mark_answered);
        } else if is_owed && debt.is_none() {
            let id = *debt.insert(self.site_connections.next_debt_id());
            debts.insert(id, self.id, self.purpose.clone(), self.repeats[site_index]);
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        for (connection, debt) in self.connections.iter().zip(&self.debts) {
            debt.and_then(|id| lock(&connection.debts).remove(id));
        }
        self.stop_listening();
        self.broadcast(&match self.will_resume {
            true => ToSite::Suspend(self.id.into()),
            false => ToSite::End(self.id),
        });
    }
}

/// Removes control characters from a site's text and limits its length, because it will be stored
/// in the ledger.
pub(super) fn sanitise(text: String) -> String {
    text.chars().filter(|c| !c.is_control()).take(1000).collect()
}
