//! The sender that has every message in the audit log, on the disk, before it leaves the site.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cofit_protocol::site::{AnyId, FromSite, PairStatus, Reply};
use cofit_transport::{AbortOnDrop, Frame, Precedence, Reservation, Sender, spawn};
use metrics::counter;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

use super::GatewayState;
use crate::audit_log::CLOSING_INTERVAL;
use crate::blocking::run_blocking;

/// A disk that takes longer than this to sync counts as failing. The site could send nothing meanwhile,
/// and would look sound.
const MAX_SYNC_TIME: Duration = Duration::from_secs(60);

/// The sending half of a link to a coordinator. Every message of a session leaves through it.
#[derive(Clone)]
pub(super) struct AuditedSender {
    pub site: Arc<GatewayState>,
    /// The coordinator's name, for the logs.
    pub coordinator: Arc<str>,
    /// The link itself, against whose budget jobs reserve memory. Never send on it directly.
    pub link: Sender,
    /// The messages whose lines have been written, and may not be on the disk yet.
    logged: UnboundedSender<(Frame, Reservation)>,
}

impl AuditedSender {
    /// Returns a sender, and the task that passes its messages to the link.
    pub(super) fn new(
        site: Arc<GatewayState>,
        coordinator: &str,
        link: Sender,
    ) -> (Self, AbortOnDrop<()>) {
        let (logged, waiting) = unbounded_channel();
        let sender = Self { site, coordinator: coordinator.into(), link, logged };
        (sender.clone(), spawn(sender.send_once_synced(waiting)))
    }

    /// Sends each message once its line is on the disk. Those that wait together share one sync.
    async fn send_once_synced(self, mut waiting: UnboundedReceiver<(Frame, Reservation)>) {
        let mut messages = Vec::new();
        while waiting.recv_many(&mut messages, usize::MAX).await > 0 {
            let site = self.site.clone();
            let synced = timeout(MAX_SYNC_TIME, run_blocking(move || site.audit.sync())).await;
            if let Err(error) = synced.unwrap_or_else(|late| Err(late.into())) {
                return self.disconnect(&error);
            }
            for (frame, reservation) in messages.drain(..) {
                drop(reservation);
                self.link.send_frame(&frame);
            }
        }
    }

    /// Writes a description of `message` to the audit log, and sends it only if that succeeded.
    pub(super) fn send(&self, message: &FromSite) {
        self.send_with(Precedence::InOrder, message);
    }

    /// Does the same for a message that need not keep its order.
    pub(super) fn send_with(&self, precedence: Precedence, message: &FromSite) {
        if self.audit(&describe(message)) {
            update_metrics(message);
            let frame = Frame::of(message).with(precedence);
            let reservation = self.link.reserve(frame.size_bytes());
            self.logged.send((frame, reservation)).ok();
        }
    }

    /// Sends a reply about the epoch or job `id`.
    pub(super) fn reply(&self, id: impl Into<AnyId>, reply: Reply) {
        self.send(&FromSite::Reply(id.into(), reply));
    }

    /// Appends a line to the audit log, and returns whether it was written.
    ///
    /// Nothing may leave unrecorded, so a failure closes the link. A site with a full disk
    /// therefore stays offline until space is freed.
    pub(super) fn audit(&self, line: &str) -> bool {
        self.record(line, false)
    }

    /// Does the same as [`Self::audit`], and also syncs the log. The record of what was requested,
    /// and of which sites, must survive a power loss before any round runs.
    pub(super) fn audit_durably(&self, line: &str) -> bool {
        self.record(line, true)
    }

    fn record(&self, line: &str, must_sync: bool) -> bool {
        // If this sync hangs, the report of it is a message whose own sync times out.
        let _sync = must_sync.then(|| self.site.reads.begin());
        let written = self.site.audit.write(&self.coordinator, line);
        let written =
            written.and_then(|()| if must_sync { self.site.audit.sync() } else { Ok(()) });
        written.inspect_err(|error| self.disconnect(error)).is_ok()
    }

    /// Tells the coordinator that the site cannot write to its disk, and closes the link.
    ///
    /// This is the only message that is sent without being logged. It has no content.
    pub(super) fn disconnect(&self, error: &io::Error) {
        let directory = self.site.settings.state_dir.display();
        tracing::error!("cannot write in {directory}: {error}; free disk space there");
        counter!("cofit_write_failures_total").increment(1);
        self.link.send(&FromSite::DiskError);
        self.link.close();
    }
}

/// Closes the file that the last process left open, and then each hour's. It never returns.
pub(super) async fn close_files_regularly(site: Arc<GatewayState>) {
    let started = site.clone();
    run_blocking(move || started.audit.close_earlier_file()).await;
    loop {
        sleep(CLOSING_INTERVAL).await;
        let site = site.clone();
        run_blocking(move || site.audit.close_file()).await;
    }
}

/// Counts a message in the metrics. They show only what the coordinator could count too.
fn update_metrics(message: &FromSite) {
    let FromSite::Reply(_, reply) = message else { return };
    match reply {
        Reply::Upload { masked, .. } => {
            counter!("cofit_uploads_total").increment(1);
            counter!("cofit_upload_bytes_total").increment(masked.size_bytes() as u64);
        }
        Reply::Offer(_) => counter!("cofit_epochs_total").increment(1),
        Reply::Finished(_) => counter!("cofit_jobs_total", "outcome" => "signed").increment(1),
        Reply::Declined(_) | Reply::DeclinedMembers(_) => {
            counter!("cofit_jobs_total", "outcome" => "declined").increment(1)
        }
        Reply::CheckFailed(_) => counter!("cofit_jobs_total", "outcome" => "broken").increment(1),
        Reply::KeyShares(_)
        | Reply::AwaitsOthers(_)
        | Reply::FewRowsLeft
        | Reply::Steps(_)
        | Reply::GaveWay
        | Reply::CannotResume
        | Reply::Busy
        | Reply::LacksChunks
        | Reply::NoRoom(_) => {}
    }
}

/// Returns the audit log's line for a message.
fn describe(message: &FromSite) -> String {
    let (id, reply) = match message {
        FromSite::Log(message) => return super::ledger_log::describe(message),
        FromSite::Capacity(threads) => return format!("sent its worker threads: {threads}"),
        FromSite::Room(room) => return format!("sent its room for scans: {}", room.models()),
        FromSite::WorkersSilent(are) => {
            return format!("sent whether its workers are silent: {are}");
        }
        FromSite::Computing(is) => {
            return format!("sent whether it makes a long computation: {is}");
        }
        FromSite::ReadOverdue(is) => {
            return format!("sent whether a read of its files is overdue: {is}");
        }
        FromSite::MissingChunks(missing) => {
            return format!("sent which chunks its workers lack, {} in all", missing.chunks.len());
        }
        FromSite::Paired(PairStatus { role, is_serving, is_sound }) => {
            return format!(
                "sent its role, {role}, whether it serves: {is_serving}, and whether its disk works: {is_sound}"
            );
        }
        FromSite::WorkerProtocol(version) => {
            return format!(
                "sent whether workers of another release try to join: {}",
                version.is_some()
            );
        }
        FromSite::Instance(_) => return "sent the random number of this process".into(),
        FromSite::Charter(charter) => {
            return format!("sent that it has accepted charter {}", charter.fingerprint());
        }
        FromSite::Withdrawals(part) => {
            return format!("sent withdrawals that only it can decrypt, {} bytes", part.0.len());
        }
        FromSite::WithdrawalsLabel(_) => return "sent the label of its withdrawals".into(),
        FromSite::Stopped(stopped) => {
            return format!("sent that withdrawals have stopped {} scans", stopped.scans.len());
        }
        FromSite::Keep(message) => return super::keeper::describe(message),
        FromSite::DiskError => return "sent that it cannot write".into(),
        FromSite::OverBudget => return "sent that its last link needed too much memory".into(),
        FromSite::Reply(id, reply) => (id, reply),
    };
    let what = match reply {
        Reply::Offer(_) => "a fresh public key".into(),
        Reply::KeyShares(_) => "a key share for each later site".into(),
        Reply::Upload { round, masked } => {
            format!("round {round}: {} masked words", masked.words())
        }
        Reply::Finished(signed) => match signed.records.iter().map(|record| record.len()).sum() {
            0_usize => "its signature".into(),
            bytes => format!("its signature and the pooled result, {bytes} bytes"),
        },
        Reply::DeclinedMembers(declines) => {
            let describe = |(member, reason): &(usize, _)| {
                format!("{reason} (scan {} of the job)", member + 1)
            };
            format!("a refusal: {}", declines.iter().map(describe).collect::<Vec<_>>().join("; "))
        }
        Reply::AwaitsOthers(true) => "that it waits behind a job that waits for others".into(),
        Reply::AwaitsOthers(false) => "that it no longer waits for others".into(),
        Reply::Busy => "that it has too many such jobs at present".into(),
        Reply::NoRoom(rooms) => {
            let rows = Vec::from_iter(rooms.iter().map(|room| room.rows().to_string()));
            format!(
                "that the job does not fit, and its room for each scan's rows: {}",
                rows.join(", ")
            )
        }
        Reply::LacksChunks => "that the job needs a worker that is absent".into(),
        Reply::FewRowsLeft => "that few of the job's rows are left".into(),
        Reply::Steps(steps) => format!("that its polygenic offsets have taken {steps} steps"),
        Reply::GaveWay => "that another job goes first".into(),
        Reply::CannotResume => "that it cannot go on from its saved rounds".into(),
        Reply::Declined(reason) => format!("a refusal: {reason}"),
        Reply::CheckFailed(reason) => format!("an error: {reason}"),
    };
    format!("#{id} sent {what}")
}
