//! Lets the site keep published rows, and give them back to a coordinator that lacks them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use cofit_core::Digest;
use cofit_protocol::bundle::{self, Span};
use cofit_protocol::keeping::{
    FromKeeper, KeeperReply, KeeperRequest, Receipt, RowSet, SentBatch, Space,
};
use cofit_protocol::site::FromSite;
use cofit_protocol::{Batch, Certified};
use cofit_transport::Reservation;
use metrics::gauge;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, interval_at};

use super::GatewayState;
use super::archive::{self, Step};
use super::audit::AuditedSender;
use super::copy_check::report_faults;
use crate::blocking::run_blocking;
use crate::ledger_copy::{CopyError, RowStore};

/// A reply takes no further body once it has this size, so that it does not delay the rounds.
pub(super) const MAX_REPLY_BYTES: usize = 1 << 20;
/// The most requests that share one sync of the disk.
const MAX_REQUESTS_PER_SYNC: usize = 16;
/// The memory for records that the site has just signed. Derived: a pass of 256 scans gathers 90 MB of them
/// before its bundles are full.
const MAX_RECENT_BYTES: usize = 128 << 20;
/// How long such a record is kept while others are signed. It is twice the time that a batch may be gathered.
const MAX_RECENT_AGE: Duration = Duration::from_secs(60);
/// The most bytes of records that the site adds to one request.
const MAX_ADDED_BYTES: usize = 8 << 20;
/// How often a site looks whether it has become full, as the log can make it, or has room again.
const ROOM_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A request with its number, and its share of the coordinator's memory budget.
pub(super) type NumberedRequest = (u64, KeeperRequest, Reservation);

/// The records that this site has signed most recently. A coordinator need not send these back.
#[derive(Default)]
pub(super) struct RecentRecords(Mutex<RecordQueue>);

#[derive(Default)]
struct RecordQueue {
    records: BTreeMap<Digest, Vec<u8>>,
    /// The digests of `records`, oldest first.
    order: VecDeque<(Digest, Instant)>,
    bytes: usize,
}

impl RecentRecords {
    pub(super) fn insert(&self, digest: Digest, record: &[u8]) {
        let queue = &mut *self.0.lock().expect("no holder panicked");
        if queue.records.insert(digest, record.to_vec()).is_none() {
            queue.bytes += record.len();
            queue.order.push_back((digest, Instant::now()));
        }
        while let Some(&(oldest, signed)) = queue.order.front()
            && (queue.bytes > MAX_RECENT_BYTES || signed.elapsed() > MAX_RECENT_AGE)
        {
            queue.order.pop_front();
            queue.bytes -= queue.records.remove(&oldest).map_or(0, |record| record.len());
        }
    }

    /// Returns a batch's body, unless it was sent without a record that is no longer here.
    fn body_of(&self, batch: SentBatch) -> Option<Vec<u8>> {
        match batch {
            SentBatch::Whole(body) => Some(body.into_vec()),
            SentBatch::Signatures(digest, signatures, path) => {
                let queue = self.0.lock().expect("no holder panicked");
                let record = queue.records.get(&digest)?;
                Some(Certified::<Batch>::in_tree(record.clone(), signatures, path).to_bytes())
            }
        }
    }
}

/// Tells one coordinator what the site keeps, and answers its requests in order, except those for the archive.
///
/// This is a task of its own, so that a slow disk does not delay the rounds.
pub(super) async fn serve(sender: AuditedSender, requests: UnboundedReceiver<NumberedRequest>) {
    let (to_archive, for_archive) = unbounded_channel();
    // In one task, the news of a fault cannot follow the report that ends it.
    tokio::join!(
        biased;
        report_faults(&sender),
        report_and_answer(&sender, requests, to_archive),
        answer_in_turn(&sender, for_archive)
    );
}

/// Answers for a gateway that stands by. It may have the last copy of rows from a time when it served, so it gives
/// those back. It stores and deletes nothing.
pub(super) async fn serve_reads(
    sender: AuditedSender,
    mut requests: UnboundedReceiver<NumberedRequest>,
) {
    use KeeperRequest::{Fetch, FetchArchived, VerifyArchive};
    let ((to_rows, for_rows), (to_archive, for_archive)) =
        (unbounded_channel(), unbounded_channel());
    let sorting = async {
        while let Some(request) = requests.recv().await {
            match request.1 {
                Fetch(_) => drop(to_rows.send(request)),
                VerifyArchive(..) | FetchArchived(..) => drop(to_archive.send(request)),
                _ => {}
            }
        }
    };
    tokio::join!(biased; sorting, answer_in_turn(&sender, for_rows), answer_in_turn(&sender, for_archive));
}

/// Answers requests one at a time. Those that use the site's archive have a queue of their own, since it may be slow or hang.
async fn answer_in_turn(sender: &AuditedSender, mut requests: UnboundedReceiver<NumberedRequest>) {
    while let Some(request) = requests.recv().await {
        let site = sender.site.clone();
        for message in run_blocking(move || answer(&site, vec![request])).await {
            sender.send(&FromSite::Keep(message));
        }
    }
}

async fn report_and_answer(
    sender: &AuditedSender,
    mut requests: UnboundedReceiver<NumberedRequest>,
    to_archive: UnboundedSender<NumberedRequest>,
) {
    let mut health = sender.site.settings.ledger_copy.rows.health().subscribe();
    health.mark_changed();
    let mut room_checks = interval_at(Instant::now() + ROOM_CHECK_INTERVAL, ROOM_CHECK_INTERVAL);
    room_checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut is_full = false;
    loop {
        let (site, mut waiting) = (sender.site.clone(), Vec::new());
        let messages = tokio::select! {
            biased;
            _ = health.changed() => Vec::from_iter(run_blocking(move || report(&site)).await),
            1.. = requests.recv_many(&mut waiting, MAX_REQUESTS_PER_SYNC) => {
                let to_archive = to_archive.clone();
                run_blocking(move || {
                    let for_archive = waiting.extract_if(.., |it| prepare_for_archive(&site, &it.1));
                    for_archive.for_each(|it| drop(to_archive.send(it)));
                    answer(&site, waiting)
                })
                .await
            }
            _ = room_checks.tick() => {
                Vec::from_iter(run_blocking(move || report_if_changed(&site, is_full)).await)
            }
        };
        for message in messages {
            is_full = space_of(&message).free_bytes == 0;
            sender.send(&FromSite::Keep(message));
        }
    }
}

/// Returns whether a request goes to the archive's queue. A deletion may wait there until after a recall, so
/// the marks that would stop it are forgotten now, and any that a later request makes still does.
fn prepare_for_archive(site: &GatewayState, request: &KeeperRequest) -> bool {
    use KeeperRequest::{Archive, FetchArchived, Retire, VerifyArchive};
    if let Retire(retirement, _) = request {
        // The deletion fails too if this does.
        site.settings.ledger_copy.rows.forget_marks(&retirement.body.scan.0).ok();
    }
    matches!(request, Archive(..) | Retire(..) | VerifyArchive(..) | FetchArchived(..))
}

fn space_of(message: &FromKeeper) -> Space {
    let (FromKeeper::Report(_, space) | FromKeeper::Reply(.., space)) = message;
    *space
}

/// Returns the space to report. A site whose disk fails has no room.
pub(super) fn measure(rows: &RowStore) -> Space {
    let mut space = rows.space().unwrap_or_default();
    if rows.health().verdict().fault.is_some() {
        space.free_bytes = 0;
    }
    gauge!("cofit_ledger_copy_bytes").set(space.used_bytes as f64);
    gauge!("cofit_ledger_copy_free_bytes").set(space.free_bytes as f64);
    space
}

/// Returns what the site keeps, unless its copy is failing. A coordinator counts on it from then on.
fn report(site: &GatewayState) -> Option<FromKeeper> {
    let copy = &site.settings.ledger_copy;
    let sets = copy.rows.row_sets().ok().filter(|_| !copy.is_failing())?;
    Some(FromKeeper::Report(sets, measure(&copy.rows)))
}

/// Returns a report, unless the site is full exactly if it `was_full`.
fn report_if_changed(site: &GatewayState, was_full: bool) -> Option<FromKeeper> {
    let has_changed = |space: Space| (space.free_bytes == 0) != was_full;
    let space = site.settings.ledger_copy.rows.space().unwrap_or_default();
    has_changed(space).then(|| report(site))?.filter(|report| has_changed(space_of(report)))
}

/// Answers `requests`. All of their batches are stored in one transaction.
fn answer(site: &GatewayState, requests: Vec<NumberedRequest>) -> Vec<FromKeeper> {
    let rows = &site.settings.ledger_copy.rows;
    let (mut replies, mut storing, mut bodies) = (Vec::new(), Vec::new(), Vec::new());
    let mut wants_report = false;
    for (number, request, _reservation) in requests {
        let reply = match request {
            KeeperRequest::Store(batches) => match bodies_of(site, batches) {
                None => Ok(KeeperReply::NeedsRecords),
                Some(whole) => {
                    storing.push(number);
                    bodies.extend(whole);
                    continue;
                }
            },
            KeeperRequest::Fetch(digests) => rows.bodies(&digests, MAX_REPLY_BYTES).map(|bodies| {
                KeeperReply::Bodies(bodies.into_iter().map(|body| body.map(Into::into)).collect())
            }),
            KeeperRequest::Check(list) => {
                rows.check(&list).map(|(mark, missing)| KeeperReply::Checked(mark, missing))
            }
            KeeperRequest::Report => {
                wants_report = true;
                Ok(KeeperReply::Done)
            }
            KeeperRequest::Challenge => Ok(KeeperReply::Challenge(rows.challenge())),
            KeeperRequest::Vouch(challenge, digests) => {
                rows.can_vouch_for(&digests).map(|has_all| match has_all {
                    true => {
                        KeeperReply::Receipt(Receipt::new(challenge, &digests, site.identity()))
                    }
                    false => KeeperReply::Refused,
                })
            }
            KeeperRequest::Retire(retirement, bodies) => {
                archive::take(Step::Delete, site, &retirement, bodies)
            }
            KeeperRequest::Archive(retirement, bodies) => {
                archive::take(Step::Write, site, &retirement, bodies)
            }
            KeeperRequest::VerifyArchive(scan, bodies, max_age) => {
                archive::verify(site, scan, bodies, max_age)
            }
            KeeperRequest::FetchArchived(scan, bodies, wanted) => {
                archive::fetch(site, scan, bodies, &wanted)
            }
            KeeperRequest::Discard(discard) => {
                let own = site.identity().public();
                let is_proven = |challenge| discard.is_proven(challenge, &own, site.charter());
                let reply =
                    |is_done| if is_done { KeeperReply::Done } else { KeeperReply::Refused };
                rows.discard(&discard, is_proven).map(reply)
            }
        };
        replies.push((number, reply));
    }
    if !storing.is_empty() {
        let reply = |had_room| if had_room { KeeperReply::Stored } else { KeeperReply::NoRoom };
        let reply = rows.keep(&bodies).map(reply);
        replies.extend(storing.into_iter().map(|number| (number, reply.clone())));
    }
    let space = measure(rows);
    let message = |(number, reply): (_, Result<_, CopyError>)| {
        FromKeeper::Reply(number, reply.unwrap_or(KeeperReply::DiskError), space)
    };
    replies.into_iter().map(message).chain(wants_report.then(|| report(site)).flatten()).collect()
}

/// Adds the records to batches that came without them, and joins the batches of each body. A short request could name one record very
/// often, so it gets no more of them than the site has.
fn bodies_of(
    site: &GatewayState,
    bodies: Vec<(RowSet, Vec<(Span, SentBatch)>)>,
) -> Option<Vec<(RowSet, Vec<u8>)>> {
    let mut added_bytes = 0;
    let mut whole = |(span, batch)| {
        let is_whole = matches!(batch, SentBatch::Whole(_));
        let body = site.recent_records.body_of(batch)?;
        added_bytes += if is_whole { 0 } else { body.len() };
        (added_bytes <= MAX_ADDED_BYTES).then_some((span, body))
    };
    let join = |(set, batches): (_, Vec<_>)| {
        Some((set, bundle::join(batches.into_iter().map(&mut whole).collect::<Option<_>>()?)))
    };
    bodies.into_iter().map(join).collect()
}

/// Returns the audit log's line for a keeper's message.
pub(super) fn describe(message: &FromKeeper) -> String {
    let what = match message {
        FromKeeper::Report(sets, _) => format!("which rows it keeps, in {} sets", sets.len()),
        FromKeeper::Reply(_, reply, _) => match reply {
            KeeperReply::Stored => "that it has stored signed rows".into(),
            KeeperReply::NeedsRecords => "that it needs whole records".into(),
            KeeperReply::NoRoom => "that it has no room for rows".into(),
            KeeperReply::DiskError => "that it cannot use its copy of the ledger".into(),
            KeeperReply::Bodies(bodies) => {
                format!("{} batches of published rows", bodies.iter().flatten().count())
            }
            KeeperReply::Checked(_, missing) => format!("that it lacks {} batches", missing.len()),
            KeeperReply::Challenge(_) => "a random number, for other sites' receipts".into(),
            KeeperReply::Receipt(_) => "a signed receipt for published rows".into(),
            KeeperReply::Done => "that it has deleted copies of rows, or has reported".into(),
            KeeperReply::Unfinished => "that it has deleted some rows of a retired scan".into(),
            KeeperReply::Archived(lacking) => {
                format!("that its archive lacks {} batches of a scan", lacking.len())
            }
            KeeperReply::Refused => {
                "that it will not vouch for some rows, archive them or delete them, or has no archive".into()
            }
        },
    };
    format!("sent {what}, and its free space")
}
